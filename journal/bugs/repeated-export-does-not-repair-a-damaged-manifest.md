# A repeated export did not repair a damaged manifest

**Found by** an independent test of publishing.

**Symptom.** With a damaged `edition.vesna-export`, a repeated export wrote a second copy of every file into `Evening (2)`, and the import of the stick then failed.

**Cause.** The export skipped a directory whose manifest it could not read, and the import counted it.

**Fix.** The export takes such a directory over if that has a file of the edition, by its hash. It still skips one with only other files, and one whose manifest is of a later release.

**Cost.** The files of that directory are hashed twice.

**Test.** `repeated_export_repairs_a_damaged_manifest_but_not_that_of_other_files`.
