# A holder on a line of 64 kbit/s delivers almost nothing (open)

**Found by** an independent test of slow lines.

**Symptom.** With a buffer of 1 s, 0 to 72 kB arrive in 90 s, where 720 kB fit. The download can show `not_found` for a while. With
`upload_limit_kbit = 48`, 399 kB arrive.

**Cause.** The node sends over 90 kbit/s into the line. The estimate's floor, `MIN_RATE`, is the whole line, but that is not the only cause.

**Failed attempt.** With half that floor, nothing arrived either, with or without TCP.

**Test.** `known_issue_line_of_64_kbit_is_overloaded`.
