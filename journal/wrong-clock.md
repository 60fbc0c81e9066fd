# A wrong clock

## Problem

A dial's serial number follows the clock, so that it grows when the stored one is lost. A node that was restored from a backup with a clock
400 days behind sent numbers that its friend had already seen, and was never answered. One start in another month also set the traffic
count to zero.

## Serial numbers

| Option | Verdict |
| --- | --- |
| Jump ahead when dials go unanswered | Most unanswered friends are just offline, so the 64 bits run out. |
| Jump at a restore only if the clock is before the backup's | It misses a node that ran with a clock in the future after the backup. |
| The top 11 bits are an epoch, which every restore raises | Chosen. The rest still follows the clock. |

That broke a test, rightly: the original node's dials now counted as replays, so a stolen backup would have locked its owner out without
the friend's warning that the identity runs twice. A friend therefore keeps the highest number of the previous epoch too.

One case remains: the same backup restored twice, the second time with an earlier clock. It ends when the clock is corrected or the friend
dials, which it can now that a backup keeps the port.

## The monthly count

"Never go back a month" sticks for years after one start in the future. And the months A, B, A, B do not show which one was wrong. So the
node keeps a count for each of the last four months that it has seen. Traffic under a wrong clock counts toward the wrong month.

Under `faketime`, with starts at the true time, 400 days ahead, 400 days behind and the true time again, 12702c6 ended with a count of 0.
This version kept it, and warned in both wrong runs.
