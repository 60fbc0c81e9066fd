# A catalog listed the old version of an edited file without a question

**Found by** [the trial of a catalog's review](../trials/catalog-review.md).

**Symptom.** `catalog add` of a collection from before an edit listed the old version, and so did `catalog restore HASH` after it was unlisted.

**Cause.** The library forgot a content that an edit had replaced.

**Fix.** The library excludes it. `catalog add` skips it with its edition, and the review asks after a restore.

**Cost.** Such a collection has to be created again before its link is listed.

**Test.** `collection_that_predates_an_edit_and_a_rename_does_not_list_the_old_version` and `restored_edition_with_the_old_version_of_an_edited_file_needs_a_decision`.
