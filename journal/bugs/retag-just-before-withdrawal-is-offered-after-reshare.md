# Sharing a directory again offered an unreviewed file that was retagged just before the withdrawal (ended in 0.3.0)

**Found by** an independent test of the library.

**Symptom.** A file was withheld for a comment that named a person. Its title was changed, and its directory was withdrawn within 10 s and
later shared again. A stranger fetched it with the comment. Without a terminal, `share add` neither showed it nor asked.

**Cause.** The retag was not indexed yet, so only the old hash was marked as unreviewed. Its bytes were gone, so it got no sketch, on
which the [fix for later retags](retag-of-unreviewed-file-is-offered-after-reshare.md) depends.

**Fix.** A withdrawal marks the state of each file that has changed since its unreviewed entry was made. No grant for a directory accepts
the metadata of a file in that state. The scan that hashes the withdrawn file marks its hash too, if it has flagged metadata. An edit
without such metadata is offered.

**Cost.** A withdrawal reads the stamp of each unreviewed file in it. The file is found by its path, so one that was both retagged and
renamed within those 10 s is a new file to the next `share add`.

If the directory is shared again before the withdrawal's scan ends, an edit without metadata is sometimes withheld, although the preview
lists it, and `share accept` sometimes does not find a flagged one. Both were seen only with no pause between the two calls, and the test
leaves them out. The cause is not established. It may be that the scan withdraws the content after the grant, before it is cancelled.
An independent test of the fix showed that this race is older, and more frequent now: 124 of 340 runs against 64, with API calls up to 12 ms
apart, and none of 302 with the command line.

**Regression.** That test also found that accepting the edit does not clear its mark, so a second withdrawal and `share add` of the directory
withhold it again (`known_issue_accepted_edit_is_withheld_after_a_second_withdrawal`). The fix stays, since the leak was worse. Clearing the
mark in `apply_grants` was not tried.

**Test.** `restrictions::unindexed_edit_of_an_unreviewed_file_stays_unreviewed_after_a_withdrawal` in `vesna-store`.
