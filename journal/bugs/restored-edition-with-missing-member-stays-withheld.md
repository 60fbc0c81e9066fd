# After a restore, an edition with a missing member did not return with its names

**Found by:** an independent test of recent fixes.

**Symptom.** The stable link opened nothing after directory names were hidden and sent again.

**Cause.** Only a deleted member was excused from the check of paths, and an adopted one is not known to be deleted.

**Fix.** An adopted member that is not withheld is excused too, if a present member has its directory.

**Test.** `restored_edition_with_a_missing_member_returns_with_its_directory_names`.
