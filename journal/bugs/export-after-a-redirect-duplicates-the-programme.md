# An export after a redirect wrote the programme a second time

**Found by** an independent test of publishing.

**Symptom.** After `publisher redirect`, a repeated export of the same link wrote every episode into `News (2)`, and `collection import` of the stick failed with "there are several exported collections".

**Cause.** The export recognized its directory by the signing key, and not by the link.

**Fix.** Two exports are one programme if they have one title, and keys that their redirects connect. The edition of the key that the redirects of both lead to is the newer one.

**Cost.** None. A stick that already has both directories keeps them, and the import needs the name of one.

**Test.** `export_after_a_redirect_updates_the_directory_and_the_retired_key_does_not`.
