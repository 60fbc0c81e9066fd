# Tests that the second round of fixes to losses and leaks has changed

| Test | Change | Reason |
| --- | --- | --- |
| `catalog_review::withdrawal_of_a_corrected_file_outdates_its_kept_earlier_version` | It expected an empty review after the last version was renamed. It now expects the entry, keeps it, and goes on as before. | That expectation was [a leak](../bugs/catalog-keeps-the-old-name-of-a-kept-earlier-version.md). |
| `pending::refused_collection_reports_the_files_that_it_has_accepted`, now `refused_collection_accepts_no_file` | It expected the refused command to accept a file and say so. It now expects that none is offered. | That acceptance was [a leak](../bugs/failed-collection-create-offers-pending-files.md). |
| `deposits::restored_custodian_is_filled_again_and_a_restored_publisher_renames_and_withdraws` | The custodian with a new disk now runs `deposit accept`. All assertions stay. | [A consent in a backup](../bugs/restore-resumes-a-deleted-deposit.md) no longer resumes a deposit without its copies. |
| `directory::lost_or_damaged_irreplaceable_file_is_named` | It damages the copy of `passphrase.vesna` too, as it does those of the identity and the friends. | [That file has a copy now](../bugs/damaged-master-key-loses-everything.md), and a new test damages only one of the two. |
