# A waiting download ignored a file that joined the library

**Found by** an independent test of the previous release.

**Symptom.** It stayed `not_found`.

**Cause.** The library was consulted only when a transfer started.

**Fix.** A second after a change of the library, each stalled download that may use a local copy looks again.

**Cost.** None.

**Test.** `download_identity::waiting_download_completes_from_a_file_that_is_added_to_the_library`. Before, it timed out.
