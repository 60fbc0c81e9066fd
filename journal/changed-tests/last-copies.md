# Tests of what a full disk or a lost database deletes

[The rule](../last-copies.md) replaces the behaviour that these tests asserted.

| Test | Asserted | Now |
| --- | --- | --- |
| `disk_that_fills_again_before_the_next_review_is_noticed` | A full disk evicts about half of the copies. | `full_disk_stops_the_copying_and_deletes_no_file` has the same steps, expects every copy, and also a withdrawal on that disk. |
| `mirror_gives_way_to_a_large_deposited_file` | The mirror evicts copies for a deposit's file. | `deposited_file_that_exceeds_the_disk_evicts_no_copy`: the file is refused, and starts when the disk grows. |
| `mirror_import_survives_a_full_disk` | The imported copy is evicted. | It stays, and the status reports the disk. |
| `custodian_that_has_lost_its_database_still_reads_an_only_copy` | The deposit is served after a second `deposit accept`. | It is served without one, and keeps its quota. |
| `mirror_on_a_nearly_full_disk_that_is_mounted_late_keeps_its_copies` | Before the mount, the mirror has loaded the empty mount point. | It reports the absent disk. The result after the mount is the same. |
