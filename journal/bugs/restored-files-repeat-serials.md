# Editions lost until midnight after a restore (a limit of the design)

**Found by:** a review of the code. After older files were put back, the day's next editions had serials that were already used.

**Cause.** A restore was noticed only by the creation time of the identity's file, which `rsync` or `cp` over the directory does not change.

**Fix.** Each serial creates `serial-marker.vesna` anew, and records its creation time. Any restore of files leaves another time, and the next
serial is then the time of day. Cost: two more writes for each signature.

**Open.** An image of the whole file system restores that time too. The node is then exactly as it was, and only the clock or the network
could tell it otherwise. A serial that grows with the time shows that time, or with a secret offset the interval between two editions. A
lookup before each signature shows everybody who knows the link when it was signed, which a custodian's delay is meant to hide.
A friend's record cannot tell it either: the serials of dials follow the clock. Using the exact time once after each start or boot would show it for every daily episode.

**Tests.** `files_are_restored_in_place_on_the_day_of_later_editions`, which failed before, and
`known_issue_disk_image_repeats_the_serials_of_the_day`.
