# After a pause and a resume, a long series completes no episode (open)

**Found by** an independent test of the core.

**Symptom.** 300 episodes of 3 MB from a holder of 1,000 kbit/s are paused for 2 s. In the next 180 s none completes, about 250 are `congested`, the node floods about 900 locators, and it receives 1.56 times
the verified bytes. Without the pause, four complete, with 2 locators and 1.10 times. **Download all** 640 s after the search did the same in one run.

**Cause.** A pause removes a download from its batch, and the last member removes the batch with its routes. Only a cached hit of a search joins a batch, so each resumed episode floods its own locator and
opens its own circuit. A restart leads to the same state, but storing the batch on disk would not fix this case.

**Fix.** None was attempted.

**Cost.** None.

**Test.** `tests/known-issues/pause_and_resume_stops_a_series_from_completing.py`, expected to fail.
