# The service's log stored friends' online times

**Found by** an independent test of the operator's tools.

**Symptom.** `vesna run` logged each connection and disconnection with its time. Under systemd that is stored, outside the passphrase and
the wipe.

**Cause.** The line had the default level, `info`.

**Fix.** It has the level `debug`. The only other `info` line is the start; warnings name faults.

**Cost.** None.

**Test.** `relays::default_log_has_no_online_times_of_friends`.
