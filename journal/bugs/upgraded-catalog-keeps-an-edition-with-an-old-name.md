# After the upgrade, a listed edition keeps a renamed file's old name without a question

**Found by** an independent test of the catalog's review.

**Symptom.** With 0.3.0, a file was withdrawn, kept listed and shared again. After the upgrade and a rename, the review asked about the recording, but not about the edition that names it.

**Cause.** The migration took the files in the edition's row for its members, and 0.3.0 had removed those whose loss was kept.

**Fix.** The migration adds them, from the edition's content if the library has it. That alone failed, since the withdrawal had replaced the edition. So it otherwise adds each recording under the edition's title whose loss was kept.

**Cost.** The review may ask about an earlier edition that does not name such a file.

**Limit.** The edition is still not questioned if its title is the directory's name, and the file was absent or had another name at the upgrade. Nor is a version that 0.3.0 itself has replaced after that decision.

**Test.** `catalog_review::rename_after_the_upgrade_outdates_an_edition_whose_withdrawn_file_was_kept`.
