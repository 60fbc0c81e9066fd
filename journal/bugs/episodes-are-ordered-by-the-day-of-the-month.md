# Episodes were ordered by the day of the month

**Found by** an independent test with outside programs.

**Symptom.** The feed and Download ahead took `31.12.2026` for newer than `02.01.2027`.

**Cause.** Within one edition, the order was that of the names.

**Fix.** Files whose first number is a date with a year are ordered by it. The signed order is unchanged, so the same files keep their link.

**Cost.** A followed link keeps its stored order until its next edition.

**Test.** `programme_identity::episodes_of_one_edition_are_listed_by_their_dates`.
