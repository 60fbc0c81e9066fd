# A missing episode of one programme takes the link of another offline (open)

**Found by** an independent test of the custodian's fixes.

**Symptom.** After `publisher redirect`, the publisher deletes an episode of one programme and withdraws one of another. The second link is offline, also after `deposit release`.

**Cause.** The redirect waits for an edition of every programme, and one that lists a missing file is never released. The withdrawal ends the old edition regardless.

**Fix.** None yet. [The same fault with a correction](correction-holds-back-the-redirect-of-another-programme.md) is fixed.

**Test.** `tests/known-issues/withdrawal_takes_a_link_offline_while_a_missing_episode_holds_the_redirect.py`, expected to fail.
