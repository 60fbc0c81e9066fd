# The page said that the custodian had everything, and did not warn of an undelivered cancellation

**Found by:** an independent test of the page.

**Symptom.** For up to 5 s after a change, the card said "has your whole library". An episode that was cancelled while the custodian was offline vanished from the dialog, and was
released at its time.

**Cause.** A change of the library did not refresh the deposit, and only a count showed the pending withdrawal.

**Fix.** Each change refreshes it. The card and the dialog for episodes say that the changes have not arrived, and what that means.

**Tests.** `tests/browser/deposit-card.test.js`.
