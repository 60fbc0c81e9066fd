# An own file that an earlier release had found was deleted (ended in 0.3.0)

## Found by

An independent test of the operator's tools.

## Symptom

After an upgrade, Delete or the wipe deleted an unshared own file that a request had found at its destination.

## Cause

The records of earlier releases do not tell a found file from a download of 12702c6.

## Fix

The list of fb2d487 says whether the last completion created the file. If it did not, and the record has no completion, the origin is
unknown, also in the wipe of a node that has not started since. So is that of a file which is older than the first release. A run with the
binary of fb2d487 confirmed Delete and both wipes.

The origin is also unknown if the index of 12702c6 has no mark for a listed file, or the end of its offer shows that the request came long
after the file's last write. That holds for the time in the index and for the one on disk, which differ if an original has replaced the
download. A wipe before the first start reads the old index for this too.

What stays open: a file that 12702c6 found within 10 to 50 minutes of its last write has the same records as a download, and so has one whose
entry left the list under fb2d487. Keeping those would make the wipe leave every download of 12702c6. A wipe before the first start finds
no entry for a download that has moved with the data directory.

No other metadata decides. Downloads have the usual permissions. A download is renamed after its last write, so its change time is later,
but by as little as 35 µs in a run of fb2d487, which most kernels' timestamps do not resolve. An own file that was moved there has a later
one too.

An attempt gave every such record an unknown origin. It was not kept: Delete would refuse, and the wipe would leave, every recording that
anyone has fetched with 12702c6.

## Cost

A new variant in restrictions.vesna. A single download of 12702c6 that was requested again under fb2d487, and one that an earlier release
saved with a clock before 2027, are named by the wipe and not deleted.

## Test

`saving::own_file_that_an_earlier_release_has_listed_as_found_is_kept` and `imported_file_that_predates_every_release_is_kept`.
`recent_own_file_that_only_the_list_of_12702c6_has_is_kept` and `migration::tests::own_file_that_is_older_than_its_offer_is_kept`.
`upgrade_12702c6::own_file_that_is_hours_older_than_its_request_is_named_and_kept`.
`known_issue_own_file_that_12702c6_found_just_after_its_last_write_is_deleted` shows what remains.
