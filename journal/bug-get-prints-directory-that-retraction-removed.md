# `get` printed a directory that a retraction had removed

**Found by** an independent test of the clients.

**Symptom.** An edition dropped the only episode that the user had. `get` exited with 0, and printed the directory, which no longer existed.

**Cause.** The move of the last file removes the empty directory.

**Fix.** The check that ends a request creates it again. Delete and the wipe remove it, if it is empty, with `Title (retracted)`.

**Cost.** The empty directory stays if the user moves the retracted files away.

**Test.** `edition_directory::collection_with_only_retracted_files_has_a_directory_until_it_is_deleted`.
