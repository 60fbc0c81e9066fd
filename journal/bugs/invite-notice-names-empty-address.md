# `friend invite` said that it named an empty address

**Found by** an independent test.

**Symptom.** With a proxy and no advertised address, the notice said "names your address ()".

**Cause.** The text assumed that every invite has an address.

**Fix.** It says "names no address".

**Cost.** None.

**Test.** `invite_behind_a_proxy_says_that_it_names_no_address`.
