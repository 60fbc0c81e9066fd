# `friend restore` hung a script that ran in a terminal

**Found by** an independent test of the operator's tools.

**Symptom.** A restore script of release 0.2.0 waited for an answer.

**Cause.** The new question about an entry was asked whenever stdin and stderr were a terminal, which a script inherits.

**Fix.** It is asked only if stdout is a terminal too and, on Unix, the command leads its process group, as it does under an interactive
shell.

**Cost.** A command behind a wrapper that does not `exec` keeps the entry without a question, as in 0.2.0. On Windows, a script must
redirect stdout or give `--json`.

**Test.** `terminal::script_in_a_terminal_restores_a_friend_without_a_question`.
