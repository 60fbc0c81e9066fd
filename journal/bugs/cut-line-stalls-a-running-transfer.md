# A line that is cut to 64 kbit/s stalls a running transfer (open)

**Found by** the measurement of [throttled lines](../throttled-lines.md).

**Symptom.** A shaper falls from 8 Mbit/s to 64 kbit/s during a download. On real processes, the download got no byte for 33 to 44 s in four runs, and for over 40 and over 50 s in two shorter ones.
Its circuit breaks as `timeout`. 53be5599 does the same. A cut to 256 kbit/s, or a policer of 128, stalls it for at most 4 s.

**Cause.** The window that was in flight, about 300 kB, is lost, and the link repairs all of it before any new bulk. That takes 40 s, and those chunks belong to the broken circuit.
Why its keepalives do not pass meanwhile was not established. The modem's buffer stays full, and QUIC finishes a bulk message before it repairs a control message.

**Not attempted.** The sender could abandon old bulk by a reset of its streams. Earlier releases take that for a malformed link, so it needs an option in `Hello`.

**Test.** `known_issue_cut_to_64_kbit_stalls_a_running_transfer`.
