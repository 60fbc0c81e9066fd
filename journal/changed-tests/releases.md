# Tests of a custodian's clock and of a backlog that does not fit

| Test | Asserted | Now |
| --- | --- | --- |
| `clock_jumps_release_one_batch_and_pause_nothing` | A jump of the custodian's clock releases one batch. | `jumps_of_one_clock_release_nothing_and_pause_nothing`: no jump of either clock releases any, and each day still has its batch. |
| `backlog_that_fits_late_releases_no_later_file` | The part that fits is released, and a later file is not. | `backlog_that_fits_late_is_released_together_and_without_a_later_file`: nothing is released until all of it fits, with a full quota or disk. A file after that release waits. |
| `overdue_release_waits_for_the_disk`, and the two tests that use `pass_one_day` | They shifted the custodian's clock alone to let days pass. | They shift its listener's too, and assert the same. |
| `two_deposits_share_the_mirrors_quota_and_neither_changes_the_other` | The part of a backlog that fits is released by itself. | It waits, and `deposit release` then leads to the same state. |
