# A withdrawn file that an editor saved under a new name was offered

**Found by** a review of the known limits.

**Symptom.** A file whose name, inode and content all changed between two scans counted as a new one.

**Cause.** No mark of the withdrawal matched it.

**Fix.** A new file needs a review if a withdrawn file has vanished from its directory since the last scan. The suspicion is stored on its
identifier, so it outlasts the quiet period and a restart.

**Rejected.** Recognizing an edited copy by samples of its audio would read a megabyte of each new file, would miss a conversion, and could
withhold episodes that share a passage. It was not built.

**Open.** A copy that is edited outside the shares, and a new file that comes with a withdrawn copy into a directory that offers files, are
still offered. So are a new file of an unknown format, and one that a remote writer has not finished at `share add` or at a start. Each has
a `known_issue_` test in `withdrawals.rs`.

**Cost.** An episode that is added while an excluded file beside it is deleted waits for `share accept`.

**Test.** `withdrawals::withdrawn_file_that_is_saved_anew_under_another_name_needs_a_review`. Before, the file was offered.
