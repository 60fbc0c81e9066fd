# The unlisted code of mutual invites could take an entry vacancy

**Found by** an independent test of the clients.

**Symptom.** Two people had invited each other, and one code was enough. A third party that redeemed the other was sometimes told that it had connected. It used up a vacancy, so the next real friend was no entry.

**Cause.** The own invite stayed open to anybody, and a third party's record was dropped only after its first connection.

**Fix.** While a code is accepted under the same name, the handshake of the own invite admits only that code's maker. That is not stored in the record, where a fingerprint would keep the invite from expiring.

**Cost.** None.

**Test.** `third_party_cannot_redeem_the_own_code_of_mutual_invites`.
