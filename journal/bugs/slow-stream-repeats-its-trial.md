# A stream from a slow holder repeated its trial for ever

**Found by** an independent test of the clients. The repeated [trial](../backlog.md#what-an-independent-test-broke) had caused it.

**Symptom.** While a recording played from a holder of 200 kbit/s, eight downloads from another holder of 1.5 Mbit/s got about 300 kbit/s, and the stream gained nothing.

**Cause.** A slow stream began another trial as soon as one had shown that it shares no line, so the others always paused.

**Fix.** The result keeps the stream's rate. The next trial needs congestion, or the loss of a third of that rate. Until then the stream defers nothing.

**Cost.** None was seen.

**Test.** `very_slow_recording_from_another_holder_stops_no_download`, in which they had 311 to 319 kbit/s before.
