# A friend that was refused as an entry became one

**Found by** an independent test of friends and entries.

**Symptom.** Two people had invited each other. One verified the other with `--no-entry`. About 50 s later, with no command, that friend
was a verified, active entry, and so could learn what the user searched for.

**Cause.** Each record's first connection filled an entry vacancy. The second record of the mutual invites connected after the refusal,
and filled the remaining one.

**Fix.** A fingerprint that another record has proved fills no vacancy. That also covers one person under two names. A merge keeps an
established record, and so the refusal, and a restore ends all vacancies.

Nothing is stored of a removed friend, so the removal of one that was verified and is no entry ends all vacancies too. Before, that friend filled
one when invited again (`refused_entry_that_is_removed_and_invited_again_fills_no_vacancy`).

**Limits.** By reading, a friend fills a vacancy as a fallback entry if its
second record cannot be saved just after the first was dropped. An entry that this bug has made stays one, since it is stored like a
first friend that was verified without an answer.

**Cost.** None.

**Test.** `refused_entry_fills_no_vacancy_when_its_second_link_connects`.
