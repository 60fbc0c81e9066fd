# A missing episode of one programme takes the link of another offline

**Found by** an independent test of the custodian's fixes.

**Symptom.** After `publisher redirect`, the publisher deletes an episode of one programme and withdraws one of another. The second link is offline, also after `deposit release`.

**Cause.** The redirect waits for an edition of every programme, and one that lists a missing file is never released. The withdrawal ends the old edition regardless.

**Fix.** While a redirect waits, a collection with the name and the members of a served one may name the released files that have gone missing, since it shows nothing new. The redirect keeps that edition as its member.
[The same fault with a correction](correction-holds-back-the-redirect-of-another-programme.md) was fixed earlier.

**Rejected.** Sending the new key's editions as replacements would also work with a custodian of 0.3.0, but releases them and the redirect at once, which shows when the publisher is online.
Without the condition that a redirect waits, the model of the deposit protocol found a list that was released before a member.

**Limit.** The rule is the custodian's, so one that runs 0.3.0 lacks it.

**Test.** `deposit_editions::missing_episode_of_another_programme_does_not_hold_back_the_redirect_that_a_withdrawal_needs`.
