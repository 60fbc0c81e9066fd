# The deposit model was slow, and test processes could share a port

**Found by** runs of the model of deposits beside other tests.

**Symptom.** It took 19 minutes, and two seeds timed out while a node started.

**Cause.** Over a third of its searches, at 10 s each, were discarded because the deposit had been incomplete before they began. Its last
downloads met [a bug](retries-postpone-the-locator.md). Ports were reserved only within one test process, so another could take that of
a stopped node. That may have caused the two timeouts, which did not recur.

**Fix.** The model checks the same conditions, and searches last. The models have their own stage in CI. Test processes reserve blocks of
ports with lock files, and a node that exits during its start fails the test at once, with its status.

**Cost.** Empty lock files stay in the temporary directory.

**Test.** `harness::ports::independent_allocators_share_no_port`.
