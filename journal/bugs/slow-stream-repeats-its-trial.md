# A stream from a slow holder repeated its trial for ever

**Found by** an independent test of the clients. The repeated [trial](../backlog.md#what-an-independent-test-broke) had caused it.

**Symptom.** While a recording played from a holder of 200 kbit/s, eight downloads from another holder of 1.5 Mbit/s got about 300 kbit/s, and the stream gained nothing.

**Cause.** A slow stream began another trial as soon as one had shown that it shares no line, so the others always paused.

**Fix.** The result keeps the stream's rate. The next trial needs congestion, or the loss of a third of that rate. Until then the stream defers nothing.

**What the first version broke.** It repeated a trial only while some download was deferred, and then deferred none. A second independent test found that a stream on 300 kbit/s lost three quarters of its
rate to three downloads for good. The loss of rate now suffices: `played_recording_keeps_a_very_slow_line_beside_a_few_downloads`.
That still failed on 2 of 12 seeds, because the result was read at the trial's end, just when the deferred downloads took their next chunk. It now uses the trial's peak. On 200 kbit/s, the stream then has 105 or more on 12 seeds, so the bound of that test is half of the line.
Deferring whatever the result brought the first bug back, and repeating the trial every 80 s cost the others a further sixth of their rate.

**Test.** `very_slow_recording_from_another_holder_stops_no_download`, in which they had 311 to 319 kbit/s before.
