# A holder on a line of 64 kbit/s delivered almost nothing

**Found by** an independent test of slow lines.

**Symptom.** With a buffer of 1 s, 0 to 105 kB arrived in 90 s, where 720 kB fit. The download could show `not_found` for a while.

**Cause.** A probe's packets arrive 150 ms apart on that line, and the receiver reported a probe after 80 ms of silence. So every report had one packet, and no line below
125 kbit/s was ever measured. The link then sent at the initial 1.6 Mbit/s for two seconds, and spent the next 50 s on the repair of those 380 kB. The estimate's floor was the whole line.

**Failed attempt.** Half that floor, alone, changed nothing.

**Fix.** The receiver waits for twice the probe's own gap, and two packets with a long gap are a result. Until a result, the window grows as in slow start. The floor is 24 kbit/s.
[Throttled lines](../throttled-lines.md) has each change's figures.

**Cost.** A new link's bulk starts with 8 KiB in flight until its first measurement. A probe of which only one packet arrives is reported after 400 ms instead of 80.

**Test.** `line_of_64_kbit_is_not_overloaded`.
