# The waiting files of an unmounted share were withheld

**Found by** an independent test of deposits and mirrors.

**Symptom.** It happened if the share was the mount point.

**Cause.** The empty mount point counted as a present share.

**Fix.** Each file's device is compared with that of its nearest existing directory, which also covers a disk inside a share.

**Cost.** None.

**Test.** `tests/disk/cases/publisher.sh`, which fails on the old code.
