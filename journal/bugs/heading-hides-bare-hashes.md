# The word `Vesna:` before a list of hashes hid all but the first

**Found by** an independent test of the clients.

**Symptom.** `get` saved one of the three files of a message that began with `Записи в Vesna:`, and exited with 0.

**Cause.** A link may be broken after its scheme, so the heading and the first hash counted as a link, and a text with a link has no bare
hashes.

**Fix.** If white space follows every scheme, the bare hashes count too.

**Cost.** A link that is broken exactly after its scheme also brings the bare hashes of its message.

**Test.** `heading_that_ends_with_the_scheme_hides_no_bare_hash`
