# The service restarted a node that the user had stopped

**Found by** a reading of the code. The exit status was reproduced; the unit was not run under systemd.

**Symptom.** If the login entry had started the node, the unit retried every 5 s, and so started the node again after **Stop Vesna**.

**Cause.** `vesna run` exits with status 1 if a node already runs, and the unit has `Restart=on-failure`.

**Fix.** The unit runs `vesna run --skip-if-running`, which exits with status 0 if a live process has published its endpoint.

**Cost.** A unit that was copied by hand needs the new option.

**Test.** `commands::service_command_succeeds_if_a_node_already_runs`.
