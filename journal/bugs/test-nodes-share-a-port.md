# Two nodes of the end-to-end tests got the same port

**Found by** a run of the library's tests.

**Symptom.** A test timed out after 120 s, and passed in 800 later runs. In 3 of 150 starts of 44 tests, a node exited with "cannot listen
on port".

**Cause.** `init` chooses a random port that is unbound, as is that of another test's node before it starts and while it is stopped.

**Fix.** The harness gives each node a port that it has given to no other, from a range that `init` does not use.

**Cost.** None. Two test processes on one machine can still collide.

**Test.** Afterwards, 300 such starts, each in its own network namespace, had no such error. A first version, which probed the port by
binding it, had one in 150 starts beside other test processes.
