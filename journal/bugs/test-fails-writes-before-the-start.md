# A test made writes fail before its node had started

**Found by** the project's CI.

**Symptom.** `command_fails_on_a_failing_disk_and_otherwise_survives_a_kill` lost its node in 7 of 30 runs on a busy machine.

**Cause.** The harness injected the fault once the API's address was published, which precedes the start. A node that cannot save its route
keys refuses to start, and says so.

**Fix.** The harness waits for the node's first answer. The fault and the assertions are the same.

**Cost.** None.

**Test.** That test.
