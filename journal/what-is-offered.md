# What a node offers

## Problem

In 0.1.0, whether a file was offered was decided in three places: the walk skipped some names, the catalog tested others, and a
download was in scope wherever it lay. Running nodes showed the results. One click published a passport scan and an SSH key. A
subdirectory could not be withdrawn. A file with one flipped byte was hashed again and published as a new recording. Every download
was offered for ever under its source's name, so a source could mark a downloader with a unique tag.

## One decision

`Policy::decide_offer` maps an entry to *none*, *by hash* or *by name*, from rules on paths. The longest path wins, so a nested
share, a withdrawal and a share inside a withdrawal need no code of their own. The catalog caches the decision, and the lists, the
totals, the hits and the chunks all read that cache. The preview runs the scan's own walk under the rules that would be stored.

| Question | Options | Choice |
| --- | --- | --- |
| Removing a share that contains another | Keep the inner one, as 0.1.0 did; remove both | Both. "Stop sharing" must leave nothing below that path fetchable. |
| Withdrawing a file that has a copy elsewhere | Withdraw by hash; by path | By path, and list the copies. By hash, removing a directory of duplicates would silently withdraw the originals. |
| A withdrawn file is renamed | By path alone it is offered again. | The rule also holds the inode and the creation time, and the scan moves it. |
| A download saved inside a share | Offer it by name | By hash only. Otherwise sharing the download directory once would restore the old behaviour. |
| The end of a download's offer | A timer in the indexer; a comparison at each lookup | The comparison. The indexer may be hashing for hours. It uses the wall clock, so a suspend counts, and an end more than an hour ahead is void. |
| Metadata that names the user | Strip it when serving; show it first | Show it. Stripping changes the hash, so the same recording would have two links, and a parser's mistake would damage it. |

## Changes that keep the size and the time

The stamp now has the inode's change time, which no program can restore. A hit is refused as soon as it differs, so a name removed
from a tag is never sent again. The change time also moves for `chmod`, a hard link and a rename, so it cannot mean "hash again
before offering": one `chmod -R` would take a terabyte off the network for hours.

| Finding | Work |
| --- | --- |
| New path, same inode; or a new version of tags or terms | Three chunks and the tags |
| Same path, new change time | The same, so it is offered at once; then a full hash after all other jobs |
| A sample or a served chunk fails | A full hash. Another hash with the same size and time is withheld. |

The first row is also the upgrade path. The entries of 0.1.0 have description version 0, and the `upgrade` tests check that no tree
changes. Damage that moves no time at all is still found only when that chunk is served.

## Files that are still being written

| Option | Verdict |
| --- | --- |
| A quiet period alone | Any period is shorter than some pause. Applied to `share add`, it would also slow every script. |
| A read lease, `F_SETLEASE` | Exact and cheap, but it needs `unsafe`, and a writer that arrives during it raises `SIGIO`. Not built. |
| `CLOSE_WRITE` from inotify | Blind to a writer that began before the watch. Not built. |
| `/proc/*/fd`, and a quiet period of 10 s for files that nobody asked for | Chosen. The first finds a paused copy of any length; the second finds a writer that closes between steps, or is remote. |

## Symbolic links

The walk never followed links below the root, but did follow the root, and opening a file followed any. Comparing the path with its
canonical form leaves a window between the check and the open. Each name is now opened relative to the one before it, with
`O_NOFOLLOW`. A test replaces the share, its parent and its child in turn.

## The preview

The tag libraries miss the case that matters most. FFmpeg writes an M4A's location into a `loci` box, and phones into `©xyz` or a
keyed list, none of which lofty's generic tag reports. A small box reader covers those, and WAV's `bext`. The samples in
`crates/vesna-store/tests/samples/disclosures` come from FFmpeg; no file from a real phone was tried.

Trying it on running nodes changed two things. The first version flagged a file but gave no way to leave it out, so the user had to
share it and then withdraw it; exclusions are now stored in the same write as the share. And files that were merely not checked
pushed a flagged picture off the terminal's list of ten, so they now rank below it.

## Cost

`cargo run --release -p vesna-store --example benchmark -- /tmp`, with 100,000 tiny files. Three runs of each, alternating with
0.1.0, on 32 cores at a load average of 70 to 130 from other work. Search terms changed in the same period: a name now has 20 instead
of 15, which take 41 to 56 µs instead of 23 to 29.

| | 0.1.0 | First version | Now | Change |
| --- | --- | --- | --- | --- |
| Restart until searchable | 0.37–0.39 s | 0.79–0.89 s | 0.47–0.63 s | Look up only the ancestors that some rule is as long as. |
| Peak memory of the first scan | 60–62 MB | 78–85 MB | 68–69 MB | Split the list of jobs in place, instead of copying it twice. |
| Move every file | 3.7–4.0 s | 13.4–13.7 s | 6.2–8.0 s | Rewrite the log from the inverted index, instead of deriving every term again. |
| Look up 8 of 50,000 matches | 18–21 µs | | 28–33 µs | |

The three changes were measured together; each row names the one that touches its path. The rewrite mattered most, because it
holds the writer's lock, which a completing download waits for, and it follows every withdrawal.

A lookup still checks every file that it returns on disk, so a page that has to skip 3,000 known files takes 9 to 14 ms of the event
loop. The filter by a part of a word reads every name, in 0.4 to 0.7 s. It runs off the loop, and locks the catalog for 256 entries
at a time. It first matched digits anywhere, so `1968` also found episode 519680; they now match from the start of a number.
