# The wipe's dialog promised to keep what it deleted

**Found by** an independent test of the page.

**Symptom.** It said "Files in your shared folders stay", and deleted the downloads in those folders.

**Cause.** The text described the wipe without its checkbox.

**Fix.** The checkbox, the option and the last screen say that downloads in shares go and own files stay. Keeping downloads in shares
was rejected: a user whose download directory lies in a share, or who has passed a banned series on, would keep exactly what they asked
to destroy.

**Cost.** None.

**Test.** The text has no test of its own. `download_identity::file_that_a_request_has_found_at_its_destination_is_never_deleted`
checks that own files stay.
