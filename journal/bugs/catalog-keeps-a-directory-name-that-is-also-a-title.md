# A catalog keeps the name of a directory that is also a title

**Found by** an independent test of the fixes to publishing.

**Symptom.** A listed file left a directory that had a collection with the default title. The review did not ask, and the catalog kept the directory's name.

**Cause.** Any of the user's titles was accepted in front of any file.

**Fix.** A title that is the name of its collection's directory is accepted only for the files in that directory.

**Test.** `catalog_review::editions::file_that_leaves_a_directory_whose_name_is_a_title_is_outdated`.
