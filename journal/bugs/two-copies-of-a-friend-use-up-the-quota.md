# Two copies of a friend used up the monthly quota

**Found by** an independent test of connections between friends.

**Symptom.** The copies took the link from each other several times a second, which cost an idle node 1 GB an hour.

**Cause.** The copy that lost the link dialed at once, every dial was answered, and every connection probed.

**Fix.** Once a replaced process returns, its connection is held against dials for a time that doubles from 1 s to 30 minutes. The node that pays enforces that, so it holds for copies of any release. A restart has a new number and is not held, and the copy is noticed before the first hold.

**Cost.** While both run, either copy can be without that link for 30 minutes. A hold also postpones a change between UDP and TCP.

**Test.** `two_copies_replace_each_other_ever_more_rarely_and_the_one_that_stays_gets_the_link`.
