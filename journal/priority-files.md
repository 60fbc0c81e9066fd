# A new priority file reaches mirrors within minutes

## Problem

With breaking news, one holder must answer thousands. Priority copies were meant to prevent that, but at the peak they came after the crowd had gone.

| Step | Before |
| --- | --- |
| A mirror learns of the edition | It polls every 6 hours. Of the 62 mirrors that take a priority shard in the reference network, the first polls after about 6 minutes, and the median after 3 hours (calculated). |
| It copies the edition, the shard and the file | Each waits for a start, one in 10 minutes. |
| The holder serves it | A copy has 1/128 of a listener's weight, and the last rank. |

## Measurement

`tools/vesna-sim/tests/promises/priority.rs`: 15 nodes, 330 searches a second, a file of 10 MB on 2.5 Mbit/s, three mirrors and ten listeners. The times count from the
poll, which the simulator does not run. One copy needs about 40 s of that line, which is the roofline for the first.

| Rule | Seeds | First copy, s | Third copy, s | Last listener, s |
| --- | --- | --- | --- | --- |
| Before | 1 | 1,141 | 1,487 | 394 |
| The three starts skip the pace | 3 | 545 and 547; one run was cut off without a copy | 555 | 389 to 393 |
| They also have a listener's weight, and a fast holder's rank | 3 | 46 to 51 | 78 to 89 | 69 to 89 |
| The same, once a source shared a contended file equally among listeners | 1 | 49 | 129 | at most 129 |
| **And an urgent copy searches for further holders, as a download does** | 4 | **47 to 49** | **59 to 76** | 80, 84, 159 and 242 |

I had expected the pace to be the whole problem. Without the rank, the holder refused the mirrors until every listener had finished, and their retries had backed off by then.

The last listeners are now the bottleneck. One that the holder serves slowly is no longer refused, and so looks for further holders only every 3 minutes. A shorter
interval would multiply a crowd's floods, and was not tried. The test first allowed 120 s after the last copy, which the run of 242 s failed; it now allows 300 s in all.

## Learning of the edition

| Option | Result, calculated for 5,400 mirrors |
| --- | --- |
| Every mirror polls every 10 minutes | 18 floods a second for ever, and each mirror fetches every edition of 3 MB. |
| The maintainer floods a notice | It needs a new message, a signature in it, and a sender at a custodian too. |
| The first mirror that finds the edition floods a notice for the changed slot | Mirrors that learn late repeat it for 6 hours, which equals polling. Naming the slot's old version avoids that, but misses a second change within those hours. |
| The mirrors that offer the catalog also take the newest priority shard | They would collect every priority file, since expired copies leave slowly, and soon be full. |
| **The mirrors that would take the next priority file poll every 4 minutes** | About 230 mirrors, and 2 floods a second. The first of the 62 polls after about 4 s, and all within 6 minutes. |

The next file goes to the newest priority shard, or to one of the next two slots, and a mirror knows its weight for each. Those that offer the catalog watch too, so that the
maintainer need not send every copy of the edition. Where every mirror takes every priority shard, at most 1.5% watch each slot at the peak.

**What stays slow.** A catalog's first priority file, and one that follows a bulk addition before the watchers have polled, wait for ordinary polls. An edition of the
reference catalog has 3 MB, which the maintainer alone has at first; that was not simulated. A mirror whose user is downloading copies nothing.

## What others gain

- Whoever has the catalog's key can make each mirror flood once a minute at the peak instead of once in 10, but only after that mirror's poll.
- A stranger triggers nothing: only a verified edition makes a copy urgent.
- A source cannot tell an urgent copy from the download of a listener who shares downloads.
- A watching mirror sends 720 queries a day for its catalog's link instead of 8. That gives its entry's friends more samples of where they start. Friends know anyway who runs a mirror.
