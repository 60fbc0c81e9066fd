# The checker's rule for months

| Test | Change | Reason |
| --- | --- | --- |
| `MatchingResults` | A month that a year follows in the query may match a numeric date in that month of that year. | The manual says that `январь 1987` finds `1987-01-09`, `19870109` and `9.1.1987`. The rule demanded the month's letters. |

In the simulator, `bench-evening` seed 3 had 126 violations for one query, `march 2001`. All 126 names have a date in March 2001:
56 as `2001-03-DD`, 39 as `200103DD` and 31 as `DD.03.2001`. The new rule accepts them, and still reports that history's one other violation.

The rule was written from the manual, without reading the node's parser. It still rejects another month, another year, a day of 03, a
year that is not the date's, and a month without a year. `result_must_have_date_in_queried_month` fails with the old rule.

That other violation, `тосонейко дороги` for `Мавалников, дороги`, belongs to the simulator, whose client records candidates without
ranking them. A real node with that file lists nothing for that query. Its search ends as `complete`, and one for another absent name
as `incomplete`, so a hit did arrive: the two words appear to share a 32-bit term.

## Review

A second model, which did not write the change, read it and accepted it as no less strict.
