# The first day of a range was not found

**Found by** an independent test of an archivist's work.

**Symptom.** `путч 19 августа 1991` missed `Путч 19-21 августа 1991`, and `выпуск 13` missed `выпуски 12, 13`.

**Cause.** Only the number next to the month or the label made a value.

**Fix.** Rising numbers that a dash, a comma or a conjunction joins to it make values too. A hyphen with spaces does not, since it follows a track's number.

**Cost.** A library derives its tags and terms again once, without hashing. A holder of an earlier release does not answer such a query.

**Test.** `each_number_of_a_range_or_a_list_is_a_day_or_a_part`.
