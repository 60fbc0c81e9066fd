# Tests changed for version 3 of the wire

| Test | Change | Reason | Covered now by |
| --- | --- | --- | --- |
| `promises::versions::holder_packs_its_hits_only_for_an_entry_that_unpacks_them` | Deleted | Every entry of version 3 unpacks hits, so the status has no such flag. | Each test that finds a file sends a packed hit. `unpacked_hit_keeps_its_body_up_to_the_fixed_length` checks the bytes. |
| `wire::vectors::search_messages` | The entry status lacks that flag. | The same | Itself |
