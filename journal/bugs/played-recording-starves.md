# A played recording got nothing beside 200 other downloads

**Found by** an independent test of the core.

**Symptom.** Beside 200 downloads from one holder on ADSL, seven of ten played recordings failed with `stream_stalled`. A played one whose route was silent also deferred all other slow downloads.

**Cause.** The deferred downloads filled the line, the holder shed circuits at random, and a stream waited as long after a refusal as any download. Its precedence also ended as soon as it had worked.

**Fix.** The others wait in a [backlog](../backlog.md) without circuits. A stream keeps its precedence if a trial shows a gain, has none while its requests time out, and retries a congested route after 2 s.

**Cost.** Slow downloads from another holder pause once for 20 s when a slow recording starts to play.

**Tests.** `played_recording_gets_the_line_before_any_number_of_downloads`, `played_recording_from_another_holder_stops_no_download` and `played_recording_whose_route_is_silent_defers_no_download`.
