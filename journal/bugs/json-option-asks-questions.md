# Commands asked questions in spite of `--json`

**Found by:** an independent test of the command line.

**Symptom.** In a terminal, `collection create`, `friend verify`, `wipe`, `search` and `get` waited for an answer with `--json`, so a script hung.

**Cause.** Only the commands for shares checked the format. All others asked whenever there was a terminal.

**Fix.** `--json` turns off `can_prompt`, on which every question depends. A missing argument or passphrase is then an error, as without a terminal.

**Test.** `command_with_json_reads_no_answer` in `crates/vesna/tests/end_to_end/terminal.rs`.
