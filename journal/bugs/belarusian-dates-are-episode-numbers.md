# Belarusian dates were read as episode numbers

**Found by** an independent test of an archivist's work.

**Symptom.** `Навіны 9 студзеня 1994` was listed among the ninths of other months, and `09.01.1994` did not find it.

**Cause.** The table of months had no Belarusian.

**Fix.** A name's month may be Belarusian. A query's stays an ordinary word: as a date it would have other terms, and would miss every holder of an earlier release without a notice.

**Cost.** `9 жніўня 2020` finds the names that have those words, and not `2020-08-09`.

**Test.** `belarusian_month_makes_a_date_of_a_name`.
