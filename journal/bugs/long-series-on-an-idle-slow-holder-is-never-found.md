# A long series on an idle, slow holder was never found

**Found by** an independent test of large libraries on slow lines.

**Symptom.** A programme of 1,000 episodes at a holder of 800 kbit/s gave no result, also with `more`.

**Cause.** The holder drops requests beyond its budget, which is 64 kB and then a fifth of its uplink. The attempt timed out, its pages were discarded, and the next one
started at page 0 and failed at the same page.

**Fix.** A [suspended attempt](long-name-is-never-downloaded-over-a-slow-route.md) resumes at its first absent page, and each page earns the list one more attempt.

**Cost.** A holder that sends a page now and then keeps its list pending for longer. The list's other holders are asked in between.

**Test.** `list_beyond_the_burst_of_a_slow_holder_resumes_at_its_first_absent_page`.
