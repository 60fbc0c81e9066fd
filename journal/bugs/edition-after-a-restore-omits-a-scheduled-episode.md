# After a restore, an edition omits an episode that the custodian has released (open)

**Found by** the fault tests in `tests/faults`.

**Symptom.** A publisher with a custodian scheduled an episode, lost the disk, restored a backup, and shared the directory before the episode's time. The custodian released the episode.
The next `publish` signed an edition without it, so listeners saw it retracted.

**Cause.** A publication from a backup or from the manifest is *restored*: it keeps its file out of the library until its time, and nothing accepts the file then. Editions list only accepted files.
Once the time has passed, `publish --list` no longer shows it. `publish` of that file accepts it, and so does `share add` or `collection create` after its time.

**Not fixed.** Two designs were examined, and neither was built:

| Design | What it lacks |
| --- | --- |
| Accept the file once the custodian has released it | An edition that is signed before that time still omits the episode. |
| Make it an ordinary publication once the manifest confirms it | The manifest has neither the programme's key nor the reviewed metadata. A custodian on an old disk would confirm an episode that the user has cancelled since. |

**Test.** `tests/known-issues/edition_after_a_restore_omits_a_scheduled_episode.py`.
