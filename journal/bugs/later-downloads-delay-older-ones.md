# Later downloads sometimes delay the older ones (open)

**Found by** `downloads_behind_one_bottleneck_finish_one_after_another`, on seeds that CI does not run.

**How it shows.** Of 24 downloads behind one line of 2 Mbit/s, the twelfth should end within 170 s. On 2 of 40 seeds it ends after 171 and 177 s.

**Cause.** More than four downloads share the line for a while. On seed 14, ten have ended after 135 s, and then five advance at about the same rate, and several
others by more than one chunk in 15 s. So the next ones end together, after 169 s and later. Why those are not deferred again was not traced. Probably the line has
spare capacity while the successors of finished downloads start, and a deferred download whose chunk is marked so no longer counts as slow.

**Attempts.** None.

**Test.** `known_issue_later_downloads_sometimes_delay_the_older_ones`, which tries seeds until one fails.
