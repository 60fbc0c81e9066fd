# One vanished copy blocked every release

**Found by:** an independent test of deposits and mirrors. After one waiting copy was removed from the disk, nothing was released until
a restart.

**Cause.** The commit failed at that file and kept its index entry, so each retry failed too.

**Fix.** A commit drops a copy that is gone, and goes on with the others. The publisher sends it again, and it is offered on arrival if
its batch was released.

Cost: a commit opens each file by its path.

**Tests.** `vanished_copy_blocks_no_other_commit` in `crates/vesna-store/tests/store/copy_faults.rs`.
