# Tests changed with the grammar of times

`times_are_read_as_people_type_them` no longer has the forms that [were removed](../bugs/typed-time-has-two-readings.md): `18.00`, `18h`, `-0500`, `7:05 tomorrow`, `2027-01-11T07:05`, `11.01.27`, names of
months and `+1h30m`. The manual listed none of them. Its two times in a change of the clocks moved to `doubtful_and_past_times_are_refused`.

`time_in_any_notation_is_read_as_it_was_meant_or_refused` generates such forms, and fails if one is ever read as another time.
