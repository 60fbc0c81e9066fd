# `get` dropped the links beyond 4,095 bytes of a pasted line

**Found by** an independent test of the clients.

**Symptom.** Of 30 links on one line, 20 were fetched, with status 0.

**Cause.** Linux discards the rest of an editable line. A cut inside a character was an error, which left further lines to the shell.

**Fix.** The prompts, `get -` and `friend accept -` read everything, and then refuse a line of over 4,000 bytes from a terminal. They also
name the cause for text that is not UTF-8.

**Cost.** Such a line must be split, or come from a file.

**Test.** `terminal::line_that_the_terminal_has_cut_is_refused`.
