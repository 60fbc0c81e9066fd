# Pacing on a busy computer

## Problem

Above about 85% machine CPU, fetch rates fell by a third. The pacer sent 10 ms of bulk on fiber, slept until that had drained, and
made up at most 3 ms. Every late wake-up left the line idle, while the relay announced that time as spare capacity.

## Bound

With an exponential lateness of mean 10 ms and a queue of Q ms refilled at each wake-up, the line is busy for at most about
`1 − exp(−Q / 10)` of the time: 86% for a full buffer of 20 ms, 98% for 40 ms. Headers leave 95% of that.

## Options

Goodput in percent of the line, with the dropped share in brackets, at a mean lateness of 10 ms. Medians of six seeds, from
`cargo run --release -p vesna-link --example lines wakes`.

| Lead; most of the buffer | Fiber 70, 40 ms | Fiber 100, 20 ms | Fiber 40, 20 ms | Cable 12 | Fiber to one cable friend |
| --- | --- | --- | --- | --- | --- |
| None | 63 | 63 | 61 | 83 | 73 |
| Twice the lateness; 80% | 90 | 72 (1) | 74 (4) | 89 | 89 |
| Three times; 92% | 92 (1) | 72 (2) | 76 (8) | 91 | 90 |
| Three times; 80% | 90 | 69 (1) | 75 (5) | 90 | 91 |
| **Three times; 70%** | 90 | 71 | 73 (2) | 90 | 90 |

A prototype with a fixed lead of 10 ms reached 76%, and overflowed a 20 ms buffer. The buffer's size needs no new measurement: a
capacity probe is a burst of 20 to 35 ms, so the bytes of it that arrive are a lower bound.

The standing lead looks like a queue to the rate controller, so each delay sample has it subtracted. An idle computer has no
lateness, and so no lead. At 20 ms of lateness, fiber 70 goes from 43 to 69%.

Our first runs showed a collapse to 20% at 20 ms. That was the test network, which restarted a pending delay at every step.

## Left

A 20 ms buffer stays at 72%, against a bound of about 82%. The relay still announces its whole line, and not what it can send.
