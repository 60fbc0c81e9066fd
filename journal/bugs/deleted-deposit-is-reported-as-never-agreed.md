# A deleted deposit was reported as never agreed

**Found by** a test of the page.

**Symptom.** The publisher's page said "has not agreed". The same test found that "Released" counts collections without saying so, and that a
deposit's button spoke of a catalog.

**Cause.** One refusal stood for both cases.

**Fix.** The ledger records the first acceptance, and the state is then `deleted`. Both texts are corrected. The third report, that files were in
no count before the custodian agreed, did not repeat once the card had refreshed, which takes up to 5 s.

**Cost.** A new value of `state`.

**Test.** `deposits::publisher_never_serves_whatever_its_custodian_does` and `tests/browser/deposits.test.js`, which expected `not_accepted`
before.
