# A declined mirror kept the catalog of an old backup

**Found by** an independent test of the operator's tools.

**Symptom.** A backup of fb2d487 was restored without its mirror. A later quota followed that catalog again.

**Cause.** The restore left it to the first start to erase the link, which takes a document of fb2d487 without a mirror for a choice that
awaits its quota.

**Fix.** The restore drops the link whenever it has asked and was declined.

**Cost.** None.

**Test.** `upgrade_fb2d487::declined_mirror_of_an_old_backup_keeps_no_catalog`. Before, the catalog was followed.
