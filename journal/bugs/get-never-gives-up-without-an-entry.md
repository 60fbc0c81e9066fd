# `get` never gave up without an online entry

**Found by** an independent test of the operator's tools.

**Symptom.** Without `--wait`, `get` still ran after 90 s.

**Cause.** Only the stall `not_found` ended the wait.

**Fix.** So do 25 s without an entry. The download stays.

**Cost.** A script that starts `get` before the node is online needs `--wait`.

**Test.** `entries::get_gives_up_while_no_entry_is_online`.
