# A directory that cannot be created was accepted

**Found by** an independent test of the page.

**Symptom.** A download directory with a name of 300 characters was accepted, and downloads failed after their transfer.

**Cause.** Only the existing part of the path was examined.

**Fix.** The file system is asked about each absent name.

**Cost.** None.

**Test.** `download_identity::output_directory_with_a_name_that_is_too_long_is_refused_at_once`. Before, the request was accepted.
