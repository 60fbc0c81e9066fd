# The catalog's review decided entries that nobody had seen, and made wrong proposals

**Found by** [the trial of a catalog's review](../trials/catalog-review.md).

**Symptom.** `--apply` without hashes unlisted whatever was outdated by then, also a file whose name another had taken. After a restore it proposed to strip a collection's title.

**Cause.** The command read the list anew. A title that the library did not know counted as removed.

**Fix.** A decision covers only what a command has shown or what it names, and a question shows every unlisting. A file whose new name is pending needs its hash. A title is outdated only by its recorded removal.

**Cost.** A script has to run `catalog review` before `--apply` or `--keep`, unless the command before has shown the entries.

**Test.** `decision_without_hashes_holds_only_for_the_entries_that_were_shown`, `file_whose_name_another_has_taken_is_not_unlisted_while_its_new_name_is_pending` and `restored_catalog_keeps_a_title_that_the_library_does_not_know_and_reviews_its_edition`.
