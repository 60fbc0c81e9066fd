# A hash link completed with another edition

**Found by** an independent test of the fix for replaced editions.

**Symptom.** `get HASH_LINK --wait` exited with 0 and had saved the next edition.

**Cause.** It shared the request of a stable link, whose hash was then replaced.

**Fix.** A request gets its stable link when it is created, and loses it when a hash link repeats it.

**Cost.** The stable link then waits for that edition too.

**Test.** `replacement::request_that_a_hash_link_shares_keeps_its_hash`.
