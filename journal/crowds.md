# A crowd for one file

120 users fetch one recording of 25 MB from one holder on fiber. Rates are median / slowest 5% in Mbit/s. Unless marked *real*, they are simulated, with
`--max-rate-error 0.2`, against 53be5599.

## False spare capacity

On real processes, `bench-news` had 0.18 / 0.07 and 31,962 breaks in three seeds, where the holder's line allows 0.33 for each. The simulator had 0.28 / 0.23 and no break.

A real node raises the estimate of its uplink until a queue forms, so its full line delivers less than the estimate. The holder's hits promised the difference, up to 4 Mbit/s,
while its queue was 2 s long. Each user receives five hits a second, and opened further circuits on the highest marks: up to 645 for 120 downloads. The queue of 3 MiB cannot
hold a cell for each, so the holder shed circuits. Its line then idled, which raised the marks again.

The simulator had told each node its exact rate. `--max-rate-error 0.2` now adds 0 to 20%, drawn every second. That range was chosen around a constant 12%, which had
reproduced the collapse, and not from a trace of real estimates. It is off by default, so that earlier results stay comparable.

**The rule.** For 10 s after a link's data was marked with a delay of 1 s, its hits promise only a fair share.

| `bench-news` | Before | Breaks | With the rule | Breaks |
| --- | --- | --- | --- | --- |
| Real, seeds 1 to 3, on 311cb78 with the rule as a patch | 0.18 / 0.07 | 31,962 | 0.31 / 0.21 | 0 |
| The same at dilation 2 | 0.31 / 0.16 | 4,109 | 0.34 / 0.24 | 0 |
| Seeds 1 and 2, with the code as built | 0.23 / 0.07 | 27,888 | 0.32 / 0.23 | 0 |
| Real, seed 1 once, with the code as built, at dilation 3 and a load average of 13 to 45 | 0.28 / 0.18 | 1,892 | 0.28 / 0.23 | 0 |
| A star of 120 users, each with three searches a second | 0.22 / 0.12 | 7,561 | 0.29 / 0.17 | 0 |
| Seeds 1 and 2 with a twentieth of the searches, which do not collapse | 0.31 / 0.22 | 0 | 0.33 / **0.17** | 0 |

Seed 1 has the slowest holder. Two runs in real time at a load average of 70 to 220 delivered nothing, with the harness 47 and 57 s late. A third, of seed 2 with the code as built,
had 0 / 0 and 9,237 breaks at 98% CPU, a load average of 91 to 127 and a harness 7 s late. So that code has no valid run in real time yet.
`crowd_breaks_no_circuit_at_a_holder_that_overestimates_its_uplink` has 6,000 to 8,500 breaks without the rule.

The last row is a cost. False marks had made downloads try other routes, and so leave a slow one.

### Why the slowest 5% miss 0.25

In seed 1, 16% of the holder's uplink carries its own data a second time: the query passed the holder's relay on its way to the entry. That leaves 32 Mbit/s, or 0.27 for each.
In the run whose flows were read, 14 of the 16 slowest circuits take that loop, and then one link. A relay's circuits on one link weigh at most as much as four, against 32 for the
endpoint's 120, so each gets about half of a share. Avoiding the loop would show a friend who the holder is. Every hit has the same low mark, so no download sees a better route.

| Option, on seed 1 with a twentieth of the searches | Rate | Star of 120, limit 0.33 |
| --- | --- | --- |
| **The rule** | **0.26 / 0.15** | **0.33 / 0.23** |
| An overload from 0.4 s | 0.27 / 0.16 | |
| Cached hits promise no more than the best hit of the last 3 s | 0.29 / 0.15 | |
| A queued circuit's pacer adds one chunk a second, and not a quarter | 0.26 / 0.18 | |
| Those three, and a fair share in the marks of data too | 0.29 / 0.15 | |
| A flow's last queued cell is not marked for lack of memory | 0.27 / 0.12 | 0.33 / 0.26 |
| That mark is 30% as high | | 0.33 / 0.24 |
| The window is rounded at random; with the pacer's option | | 0.33 / 0.23; 0.32 / 0.26 |
| The source gives four times the weight to circuits below its mean | | 0.32 / 0.24 |

None was kept: each has one seed, and none moves the slowest 5% in both networks. The cap on cached hits helps only a user who repeats the search, as this benchmark's do.
**Wrong guess:** that the slowest are held at a small window by its rounding. That costs a tenth in the star, and the loop costs half.

## A crowd that shares

Only new holders give a factor. In `bench-shared-news`, a fifth of the crowd shares its downloads, and about half of those have 25 Mbit/s. The table's *quiet* scenarios have only the
crowd's fetches, and another fifth than the preset. Each row adds to the one above.

| Quiet, 150 s | Seeds 1 to 3 | The worst seed | Refusals at downloaders |
| --- | --- | --- | --- |
| Before | 2.02 / 1.12 | 1.94 / 0.96 | 12,330 |
| The rule above. The first sharer weighs four times all listeners, and those search again after 8 s. | 2.64 / 2.28 | 2.53 / 2.24 | 8,706 |
| Three sharers are never refused, and listeners that ramp up keep none out | 2.75 / 2.28 | 2.53 / 2.19 | 5,707 |
| A sharer is refused only for the rate of other sharers, and listeners that are furthest ahead weigh more | 2.95 / 2.36 | 2.81 / 2.29 | 5,950 |
| A preferred circuit is not marked for lack of memory, and no three are exempt from refusal | 3.09 / 2.55 | 2.94 / 2.38 | 5,744 |

The first copy had taken 11 s where the line needs 5. The listeners' cells filled the queue's memory, so every cell was marked with a long delay, and the sharer's controller did not grow
although its cells hardly waited. And a sharer behind a slow relay kept all others out, because listeners filled the rest of the line, which then counted as full.

| Left out | Rate | Why |
| --- | --- | --- |
| More weight for the listeners that are furthest ahead: without; with; also at relays (seeds 1 and 2) | 3.01 / 2.59; 3.02 and 3.23 / 2.58; 3.12 / 2.53 | 3% of the median does not pay for a weight that any downloader can claim by its requests. |
| A preferred circuit's marks count the listeners' rate as spare | 3.14 / 2.56 | 2% |
| That, and listeners are refused once sharers use 15% of the uplink | 3.19 / 2.57 | It idles the line, which was [a bug](bugs/slow-listeners-lock-out-a-fast-one.md). |
| Listeners are refused beside any sharer, in place of the last row above | 2.96 / 2.44 | The same |
| The first sharer weighs 16 times all listeners, and each next one a tenth, in place of that row | 2.86 / 2.33 | Worse |

**The search hint.** A slow download repeated its locator after 180 s, so listeners stayed on the first holder beside idle new ones. Searching sooner everywhere had cost the evening 58% more
locators. So the source says when another downloader claims to share, by a keepalive of a new type and the same length, which 0.3.0 takes for a plain one. The interval then starts at 8 s,
and grows by a quarter, or by up to twice at the network's budget of locators. A false hint so causes fewer locators than withholding cells does.

**What was built,** on seeds 4 to 6, which nothing was tuned on:

| Quiet | Seed 4 | Seed 5 | Seed 6 | Pooled | Wait for the first byte, median |
| --- | --- | --- | --- | --- | --- |
| Before | 2.15 / 0.84 | 2.19 / 1.89 | 2.67 / 1.66 | 2.29 / 1.06 | 24 s |
| After | 2.59 / 2.25 | 2.83 / 2.46 | 3.31 / 2.82 | 2.86 / 2.32 | 14 s |
| Before, real | | 2.49 / 1.25 | | | 21 s |
| After, real | | 2.99 / 2.59 | | | 17 s |

Each real run was made once, at dilation 2, for 105 s after the news, and at a load average of 48 to 122. `listeners_move_to_a_new_holder_that_started_after_them` fails without the hint.

**Why the median misses 3.2.** In those seeds, the crowd's rate levels off at 400, 460 and 550 Mbit/s, 45 to 55 s after the news. The 24,000 Mbit then need 44 to 60 s, and equal shares end
all downloads together. The first 30 s deliver under a tenth, because a copy takes 10 to 20 s and [only a whole file](../docs/internals/protocol.md#invariants) is served.

## On an idle machine

311cb78 and 992aeb6b alternately, on the same scenario files, with real processes in real time, the `release` profile and 32 cores. The second also has the backlog and the rules for a full line.

| Seed | `bench-news`, before | Breaks | After | Breaks | `bench-slow-lines`, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.17 / 0.06 | 10,409 | 0.25 / 0.19 | 0 | 0.97 / 0.30 | 1.03 / 0.26 |
| 2 | 0.30 / 0.18 | 5,194 | 0.33 / 0.24 | 0 | 2.08 / 0.34 | 2.04 / 0.44 |
| 3 | 0.30 / 0.14 | 5,921 | 0.34 / 0.27 | 0 | 1.28 / 0.16 | 1.04 / 0.34 |
| Pooled | 0.269 / 0.101 | 21,524 | **0.307 / 0.220** | **0** | 1.30 / 0.22 | 1.30 / 0.32 |

The crowd misses 0.31 / 0.25. Both versions miss the 1.4 of slow lines in these runs, whose slowest 5% rest on five fetches. The runs took 6% more CPU time, within their spread.
One fetch of 200 MB on loopback took 8.2 to 8.7 s after. Before, it took 17.6 s, and twice exceeded a limit of 20 s that included the set-up.

## Anonymity

`vesna-sim anonymity --experiment circuits --nodes 1000`, seed 1. The second row also has the changes of other parts up to that time, such as the backlog.

| The guesser that reads everything | Downloaders named, % | Their entry found, % | Sources named, % | Their entry found, % | The fetches' rate |
| --- | --- | --- | --- | --- | --- |
| Before | 0 | 47.5 | 0.58 | 51.0 | 5.02 / 0.93 |
| After | 0 | 46.0 | 0.54 | 41.7 | 5.03 / 0.93 |

That workload has no crowd, so it tests the marks and not the hint. The [threat model](../docs/internals/threat-model.md#what-an-upload-shows) says what both show.
