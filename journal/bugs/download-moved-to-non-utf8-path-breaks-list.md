# A path that is not Unicode broke the list of downloads

**Found by** an independent test of downloads and editions.

**Symptom.** After a download was moved into a directory with a CP1251 name, `download list` and `get` failed, and the list could not
be stored.

**Cause.** Paths were serialized as JSON strings.

**Fix.** `path_format` stores such a path as its bytes: for a saved file, an output path, a collection's directory and the wipe's list.
The API shows it with replacement characters.

**Cost.** An earlier release cannot read a list that has such a path.

**Test.** `download_identity::download_at_a_path_that_is_not_unicode_is_listed_stored_and_deleted`. Before, `download list` failed.
