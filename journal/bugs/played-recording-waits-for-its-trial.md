# A played recording had a fifth of a slow line for its first seconds

**Found by** `played_recording_gets_the_line_before_any_number_of_downloads`, on seeds that CI did not run.

**How it shows.** Beside 20 downloads from a holder with 800 kbit/s, a recording got 97 to 123 kbit/s in its first 10 s on 17 of 120 seeds. The test requires 128.

**Cause.** The other downloads paused only when the recording's circuit was 4 s old, and their requested chunks took 2 s more. If the hit came after 2 s,
the recording had the line for only the last 2 of those 10 s.

**Fix.** The trial starts when the circuit is 2 s old. Then 1 of the 120 seeds fails that limit.

**Cost.** The trial's base rate rests on fewer chunks. The tests of recordings from another holder pass on 30 to 60 seeds, as before.

**Open.** That one seed, and two on which the downloads have under 70% of the line from 15 to 45 s after the recording has stopped. Before, six failed that limit.

**Test.** That test now has nine seeds for this case, and not two. Seeds 4 and 8 failed before.
