# A restore over an older state undid a postponed release time

**Found by** an independent test of the operator's tools.

**Symptom.** An episode that was postponed by nine days got its former time back, after which `share add` offered it.

**Cause.** For one path and content, the replaced state's publication always prevailed.

**Fix.** The later time prevails. A restored publication only holds its file back, so that is the safe one.

**Cost.** An episode that was moved to an earlier time is held until the later one, or until `publish` names it.

**Test.** `backup::both_orders::restore_keeps_a_postponed_release_time`.
