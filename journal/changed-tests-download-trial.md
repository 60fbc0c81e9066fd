# Tests that the trial of downloads has changed

| Test | Change | Reason |
| --- | --- | --- |
| `crates/vesna-downloads/tests/machine/model.rs` | A retracted file that a command has deleted is expected to be declined when an edition lists it, and no longer to be fetched. | Rule 3 of requests. `episode_that_is_deleted_while_it_is_retracted_stays_declined` covers it with real nodes. |
