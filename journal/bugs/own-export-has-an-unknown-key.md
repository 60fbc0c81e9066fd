# An own export was "signed by an unknown key"

**Found by** an independent test of exports.

**Symptom.** A publisher who imported the stick to check it was told to compare the link.

**Cause.** Only the list of known publishers was consulted.

**Fix.** The summary has `is_own_key`, and says so.

**Cost.** None.

**Test.** `exports::own_export_is_signed_with_the_own_key`.
