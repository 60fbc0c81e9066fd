# Measuring against Tor

## Problem

Every other benchmark runs on a line emulator that we wrote. If it flatters the transport, all of those figures are wrong together.
`bench/line.py` runs the release binary over the kernel's UDP stack, `tc tbf` and `wirefilter` instead, with the parameters of the
Tor measurement. The current figures are in `docs/internals/peers.md`.

## Checking the links first

| | Round trip | Loss in 2,000 pings | One TCP stream |
| --- | --- | --- | --- |
| Tor's driver | 49.53 ms | 1% | 18.6 Mbit/s |
| `bench/line.py` | 49.54 ms | 1% | 18.8 Mbit/s |

The script re-executes itself in private PID, mount and network namespaces, so it has no code to remove processes or devices.

## What it found

The script makes friends by invite, as users do. On its first run, the first download of a new network was more than three times
slower than the second: 19.2 s against 5.4 s for 5 MB, and 17.3 s with no shaping at all. The link layer rejected its rate probes on
connections made by invite, so a new node kept its initial estimate of 1.6 Mbit/s for too long. The first download is therefore
part of every figure.

| New network, from the hit | 5 MB | 20 MB | 200 MB | Relay CPU at 200 MB |
| --- | --- | --- | --- | --- |
| First end-to-end version (one run each) | 19.2 s | 7.0 Mbit/s | 13.3 Mbit/s | 15.1 s/GB |
| With the probes fixed, `6e387a2` (medians of 3) | 6.4 s | 11.2 Mbit/s | 15.4 Mbit/s | 14.0 s/GB |
| `bddd226` (medians of 3) | 4.3 s | 14.4 Mbit/s | 17.3 Mbit/s | 14.4 s/GB |

Each row includes other commits, so the steps are not the gain of one change.

## Wrong guesses

- At `6e387a2`, 5 MB took 6.2 to 7.0 s on the kernel's links and 5.4 to 5.5 s in the test network, a gap of 16%. The suspect was the
  token bucket's burst, which passes a probe at the speed of memory. Ten more runs of each gave medians of 5.39 s and 5.45 s, both with
  a range of 5.2 to 7.2 s. It was noise: the virtual hops are drawn anew for each file, and a small file lasts only a few round trips.
- At a load average above 120, unshaped Tor with the `Vanilla` scheduler measured 88 Mbit/s and Vesna 123, which looked like a win.
  At a load of 20 to 50, Tor reached 228 and Vesna 114. Tor was short of CPU, while Vesna is limited by its round trip. Only the second pair is
  published.

## The earlier figures

Vesna ran at a load average of 1 to 3, and Tor at another time, at 10 to 70. The first table has home links, and the second unshaped ones.

| File | System | Runs | Time, s | Rate, Mbit/s | CPU s per relayed GB | RSS, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 5 MB | Vesna | 3 | 3.8 (3.6–5.6) | 10.6 (7.2–11.0) | 18 (18–22) | 16 |
| | Tor | 5 | 13.5 (11.5–21.2) | 3.0 (1.9–3.5) | 126 (109–147) | 76 |
| 20 MB | Vesna | 3 | 10.4 (10.3–10.8) | 15.4 (14.8–15.5) | 15.5 (15.5–16.0) | 16 |
| | Tor | 4 | 42 (37–45) | 3.8 (3.6–4.4) | 95 (92–98) | 79 |
| 200 MB | Vesna | 3 | 91.3 (90.1–91.4) | 17.5 (17.5–17.8) | 14.1 (14.0–14.2) | 17 |
| | Tor | 3 | 527 (505–562) | 3.0 (2.8–3.2) | 123 (123–123) | 101 |

| File | System | Runs | Rate, Mbit/s | CPU s per relayed GB | RSS, MB |
| --- | --- | --- | --- | --- | --- |
| 5 MB | Vesna | 3 | 22 (19–24) | 9 (8–10) | 20 |
| 20 MB | Vesna | 3 | 56 (54–56) | 6.0 (5.8–7.0) | 21 |
| 200 MB | Vesna | 3 | 209 (202–222) | 5.0 (5.0–5.1) | 22 |
| | Tor | 3 | 33 (30–38) | 41 (35–43) | 111 |
| | Tor with `Schedulers Vanilla` | 5 | 228 (148–286) | 24 (23–26) | 101 |

## The runs of 0.3.0

A `dist` build of ed61707 and Tor ran in turn, in three rounds, at a raised priority beside other work. Each cell is one new network, with the rates of its downloads in Mbit/s, then
the median relay's CPU s per GB. An accidental signal to the machine's processes voided one run of `idle-hops`, which was repeated. It had 11.2, 15.9 and 17.9.

| Links, file | System | Round 1, load 28 to 97 | Round 2, load 68 to 179 | Round 3, load 66 to 147 |
| --- | --- | --- | --- | --- |
| Home, 5 MB | Vesna | 7.4, 10.9; 14, 10 | 10.5, 11.2; 11, 10 | 10.4, 11.4; 14, 14 |
| | Tor | 3.5, 3.9; 65, 46 | 3.9, 3.0; 40, 54 | 4.3, 2.8; 43, 61 |
| Home, 20 MB | Vesna | 15.1, 15.5; 10, 9.5 | 15.1, 15.2; 9.5, 9.5 | 14.0, 15.6; 13.5, 12 |
| | Tor | 3.4, 3.5; 61, 69 | 3.0, 3.0; 55, 64 | 3.6, 5.0; 60, 54 |
| Unshaped, 200 MB | Vesna | 152, 205; 4.5, 4.4 | 172, 151; 4.0, 4.1 | 102, 128; 5.0, 5.1 |
| | Tor | 40; 21.6 | 38; 18.8 | 38; 21.9 |
| | Tor with `Vanilla` | 263, 293; 16.2, 15.1 | 75, 76; 14.4, 13.9 | 71, 69; 16.6, 16.3 |
| `idle-hops`: 5, 20 and 200 MB, from the hit | Vesna | 11.1, 15.9, 17.8 | 10.6, 15.4, 17.9 | 10.6, 15.9, 17.9 |

Tor's CPU time on home links is about half of its earlier figure, and Vesna's two thirds, so only figures of one series compare. Tor did not fetch 200 MB on home links again.
