# Tests that changed with the late-delivery probe

No assertion changed.

| Test | Change | Reason |
| --- | --- | --- |
| All of `tools/vesna-sim/tests/anonymity.rs` | The classifier has four folds, and smaller leaves for the entry. | It missed entries that the features showed with certainty. |
| Those that read `HOLDERS` | Each friend gets four late probes that adapt, one a second, in place of four fixed ones every 3 s. | The fixed ones understated the probe. |
| Those that use `ScriptedRelay` | It answers a second request. | It ignored them, and so was weaker than a real observer. |

## Review

By a model that wrote none of these changes, from the diffs. No limit or seed changed, and the controls without defences keep their lower limits.
The tests set `late_probe_count` to 4, as many probes as before, where the benchmark's default is 12. So their limit on the late delivery
guards against a regression, and is no bound on that attack: the threat model has the higher figures.
