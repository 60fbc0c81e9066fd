# Downloads stayed on a slow holder beside a fast one

**Found by** an independent test of the core.

**Symptom.** Thirty downloads from a holder of 1,000 kbit/s opened no circuit to one of 50 Mbit/s that came online, in 300 s.

**Cause.** With half of the node's circuits open, a download could neither add one nor replace one, and deferred downloads kept theirs.

**Fix.** A replacement is subject to no limit, and deferred circuits do not count toward that half.

**Cost.** None seen. A slow download still searches only every few minutes, so the move takes up to three, and [six for a few](../backlog.md#cost).

**Tests.** `downloads_move_to_a_fast_holder_that_comes_online` and `waiting_downloads_find_a_fast_holder_that_comes_online`.
