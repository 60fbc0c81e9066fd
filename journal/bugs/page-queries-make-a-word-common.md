# A word that was searched every 4 s got incomplete lists (fixed)

**Found by** two independent records of clients' requests, checked against the promises.

**Symptom.** Eight of 3,986 searches, each for one word, ended as `incomplete` with 3 of about 40 or 200 files. One had no fault nearby. The
manual expects that only for a word that is searched several times a second. Each list said that it was incomplete.

**Cause.** The queries for further pages counted toward a common word like new searches, and a common sample ends a search for one word. In the four cases that were
examined, 6 to 11 searches for the word were open. In the simulator, with one search a second for 60 files on three holders, 25 to 28 of 40 lists were whole on eight seeds.

**Fix.** Only samples make a sample common, and all 40 lists are whole on each seed. All queries still make a page common, and still count for the holder's budgets.
Counting only samples there too was not tried: a flood of page queries would then keep the class of an honest series.

**Cost.** A word that is searched up to about three times a second is now paged by each of its searches, within the limits of a busy network. `searches-only --nodes 150 --broad-share 0.1` had the same
traffic before and after on two seeds, but it sends no page query. The wire is unchanged. Every holder still counts
the same queries, so the flag tells no holders apart, and anyone could already set it with six samples. The anonymity benchmark was not run again.

**Test.** `page_queries_of_other_searches_do_not_make_a_word_common`.
