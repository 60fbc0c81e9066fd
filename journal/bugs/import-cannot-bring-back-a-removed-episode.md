# An import cannot bring back a removed episode (open)

**Found by** an independent test of the fixes after 0.3.0.

**Symptom.** After an episode is removed by mistake, importing the stick again leaves it out, and names no remedy that works without a network.

**Cause.** The fix that keeps an import from bringing back deleted episodes overrides a deletion only if every file of the stick is deleted.

**Fix.** None yet. The earlier fix stays, since a deleted recording that returns unnoticed is worse than one that has to be copied by hand.

**Test.** `tests/known-issues/import_cannot_bring_back_a_removed_episode.py`, expected to fail.
