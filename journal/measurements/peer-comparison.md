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
