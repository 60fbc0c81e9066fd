# Download requests

## Problem

The first release kept its requests in the node's one state struct, beside the clock and the store. So the logic ran only in real
time, the simulator had a second copy of it, and its rare cases had no tests. On running nodes:

- a download failed for good when its holder was away for 25 s;
- the page could not delete a recording, and a Cancel that arrived just after completion left the file served;
- a file deleted by hand stayed "verified", with its name on disk;
- a source chose the saved name, even against a link.

## A state machine that returns actions

| Option | Verdict |
| --- | --- |
| A storage trait that the machine calls | The store answers on other threads, so each call needs a callback anyway, and a test cannot hold an answer back. |
| Actions out, answers in | Chosen. The node executes them on threads and the simulator at once, in 35 lines. A test answers when it likes, so a cancellation during a rename is an ordinary case. The crate's 23 tests take 0.05 s. |

The simulated disk offers a finished download by hash only, as the store does, but never ends the offer. The simulator still
fetches a file that its node holds, since an instant copy would raise the fetch rate.

## Waiting

A download without a holder keeps running, and only copies that fail verification fail it. Scripts expect `get` to end, so `get`
gives up watching while the download goes on. That had a trap: a second `get` found the stall of the first and gave up at once,
although a holder might have returned in the search's backoff. A repeated request therefore restarts the search.

After 250 s without a path, a download with chunks moved 11 s after two new links were accepted, and one without chunks after 1.7 s.
That is one run each, on real nodes.

## Deleting

The request leaves the list last, after the store has erased the file, so a crash leaves a row without a file and never the reverse.
What to delete was the hard part, since the path may have changed hands.

| Test before deleting | Fault |
| --- | --- |
| None | Deletes a user's file that replaced the download. |
| The hash | Refuses a recording with one damaged byte, which is as dangerous as before. |
| The size | Chosen. A retagged file is refused, with the cause. A download that takes the path of a deleted one removes that path from the older request. |

A missing file leaves the stored list at once, and the displayed one after 2 minutes. The price is that a disk which is away for
longer loses its rows, though no file. Telling the library to forget the file then was wrong: if it lay in a share and came back,
a scan would offer it by name. The library is only asked to look, and it knows an absent disk from a deleted file.

## Batches

| 500 files of 100 kB, three runs, old and new alternately | First release | Now |
| --- | --- | --- |
| Requesting them one at a time | 1.4–5.4 s | 7.3–9.8 s |
| The same, in four later runs | 2.8–8.1 s | 4.7–9.5 s |
| Requesting them in one batch | | 0.015–0.039 s |
| Fetching them | 112.6–113.5 s | 11.2–13.4 s |

    bench/downloads.py BINARY [--one-at-a-time]

One at a time, the flushes dominate, and the disk was shared with other work. Each request now also creates an unnamed file, to
test its directory; the runs are too noisy to show what that costs. The gain in fetching is the protocol's larger budget of
searches by hash, not this change. Pausing everything in the page took 2.6–3.2 s for 500 downloads, and takes 0.3 s for 5,000.

The list is still rewritten whole, at most once a second unless a command waits for it. Fetching 5,000 files costs 3 ms of CPU each.
