# The unit of a program below an apostrophe was invalid

**Found by** an independent test of the operator's tools.

**Symptom.** `service install` wrote a unit that systemd refused.

**Cause.** systemd takes no quotation mark, apostrophe or backslash in a program's path, however it is escaped.

**Fix.** The command refuses such a path, and names it.

**Cost.** The program must be moved.

**Test.** `program_path_that_systemd_refuses_is_refused`.
