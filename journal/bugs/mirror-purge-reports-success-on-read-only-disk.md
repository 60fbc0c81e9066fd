# A purge reported a deletion that did not happen

**Found by:** an independent test of deposits and mirrors. `mirror purge` succeeded on a read-only disk, and the file was served after
a restart.

**Cause.** The reply waited for the mirror's jobs, whose failures were only logged.

**Fix.** The mirror keeps an unsaved state and failed unlinks. A flush repeats them, flushes the directory, and gives its result to the
reply. `mirror purge`, `--unlisted`, `mirror quota 0` and `download delete --all-copies` use it. `mirror follow`, `deposit accept`,
`deposit delete` and the catalog's commands already replied after their writes.

Cost: one flush for each command.

**Tests.** `purge_fails_until_it_is_saved` and `deletion_of_all_copies_fails_if_the_purge_is_not_saved` in
`end_to_end/mirror_faults.rs`, and `read_only_custodian_confirms_no_deletion` in `tests/disk/cases/custodian.sh`. On fb2d487 each
command succeeded.
