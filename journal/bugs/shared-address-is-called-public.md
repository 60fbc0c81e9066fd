# A provider's shared address was called public

**Found by** an independent test of connections between friends.

**Symptom.** An invite with only an address in 100.64.0.0/10 had no warning.

**Cause.** Only the ranges of RFC 1918 and link-local ones counted as private.

**Fix.** That range counts too, for an invite.

**Cost.** None.

**Test.** `address_that_a_provider_shares_is_not_public`.
