# A word that is searched every 4 s gets incomplete lists (open)

**Found by** two independent records of clients' requests, checked against the promises.

**Symptom.** Eight of 3,986 searches, each for one word, ended as `incomplete` with 3 of about 40 or 200 files. One had no fault nearby. The
manual expects that only for a word that is searched several times a second. Each list said that it was incomplete.

**Cause.** By reading: the queries for further pages count toward `is_common_word` like new searches. In the four cases that were examined,
6 to 11 searches for the word were open.

**Fix.** None was tried.

**Cost.** None.

**Test.** None. No script shows it on its own.
