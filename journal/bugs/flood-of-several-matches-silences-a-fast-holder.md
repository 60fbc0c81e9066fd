# A flood of queries with several matches silenced a fast holder

**Found by** [a review](../reviews/unfixed-promises.md) of the claim that a holder on 7 Mbit/s can answer one flooder's whole allowance. That had been measured with one match for each query.

**How it showed.** In the simulator, a flooder's queries each matched 8 of a sole holder's files, and rarely repeated. Others then found 46 to 48% of its files on 10 Mbit/s, and 53 to 56% on 50 Mbit/s.

**Cause.** A holder sends all matches while its budget has that many hits, one if it has fewer, and none if it is empty. Answers of eight emptied it again and again.

**Fix.** An answer of several hits leaves 0.6 s of the budget to answers of one. Recall is then 100% on both lines.

**Cost.** In a burst, a holder throttles after 40% of its budget, and not all of it. Beside such a flood, an honest query with several matches gets one, and its search says that it is incomplete.

**Still open.** A holder on 1 Mbit/s cannot send one hit for each query, and keeps a recall of about 20%.

**Test.** `flood_of_queries_with_8_matches_hides_no_file_of_a_fast_holder`.
