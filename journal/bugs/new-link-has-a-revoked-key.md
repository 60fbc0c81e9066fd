# New links have the revoked root key

**Found by** an independent test of publishing keys.

**Symptom.** After the root key was revoked, every link that the node printed still had it, and opened nothing.

**Cause.** A link always had the first key of the redirects.

**Fix.** It has the first key after the last revoked one.

**Cost.** None.

**Test.** `programmes::link_has_the_working_key_once_the_root_key_is_revoked`.
