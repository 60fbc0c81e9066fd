# Tests that changed with the late-delivery probe

No assertion changed.

| Test | Change | Reason |
| --- | --- | --- |
| All of `tools/vesna-sim/tests/anonymity.rs` | The classifier has four folds, and smaller leaves for the entry. | It missed entries that the features showed with certainty. |
| Those that read `HOLDERS` | Each friend gets four late probes that adapt, one a second, in place of four fixed ones every 3 s. | The fixed ones understated the probe. |
| Those that use `ScriptedRelay` | It answers a second request. | It ignored them, and so was weaker than a real observer. |
