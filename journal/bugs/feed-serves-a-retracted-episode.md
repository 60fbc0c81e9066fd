# The feed served an episode that `get` had retracted

**Found by** an independent test with outside programs.

**Symptom.** `get` moved an episode into `Title (retracted)`. The feed went on listing and serving it, and lacked the new one.

**Cause.** A downloaded edition reached the followed link only if no poll had found one.

**Fix.** The followed link gets each downloaded edition once its lookup has succeeded. Before that, it may be a thief's.

**Cost.** None.

**Test.** `programme_identity::feed_has_the_edition_that_get_has_opened`.
