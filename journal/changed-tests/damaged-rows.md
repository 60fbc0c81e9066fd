# Tests of damaged state

[The rule](../damaged-rows.md) replaces the behaviour that these tests asserted.

| Test | Asserted | Now |
| --- | --- | --- |
| `damage_is_an_error_or_changes_no_row` | A flipped bit or a truncation fails the start, or changes no row. | `flipped_bit_costs_at_most_its_row_and_is_reported` and the four tests after it: the start succeeds, no row is altered, and each table that has lost one is reported. A file without an intact row, and a missing one, still fail. |
| `lost_or_damaged_irreplaceable_file_is_named` | A damaged identity or list of friends is an error. | The same, with its copy damaged too. |
