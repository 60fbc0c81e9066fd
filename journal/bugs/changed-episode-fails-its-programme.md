# A damaged or retagged episode failed every later `get`

**Found by** a review of the changed tests of 0.3.0.

**Symptom.** The intact episode was saved as `01 (2).mp3`, and `get` failed with `name_conflict` until the user moved the changed file.

**Cause.** No edited file was ever renamed, since 0.2.1 had moved a user's retagged episode out of a share.

**Fix.** Once the signed content is saved beside it, which takes a command, the changed download becomes `01 (changed).mp3` in the same directory, with its record. A file in a share keeps its name,
since its path may be offered, withdrawn or known to `--auto`, and so does a file that the node has not saved. Those are still conflicts.

**Rejected.** Renaming when a check notices the change, which would take a file from under the user's editor without any command. `Title (retracted)`, since the publisher has retracted nothing.

**Changed promise.** "An edited file stays put, and the collection fails" now holds only for shares and the user's own files. Nothing is overwritten or deleted, each signed name is true, and a nightly `get` goes on working.

**Cost.** A playlist that names the episode plays the original, and not the user's version.

**Test.** `edition_files::damaged_episode_is_kept_and_yields_its_name_to_the_original`.
