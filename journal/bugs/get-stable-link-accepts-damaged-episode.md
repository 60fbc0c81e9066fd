# `get` accepted an episode that it knew to be damaged

**Found by** an independent test of downloads and editions.

**Symptom.** A repeated `get` of a stable link exited with 0 and `1 of 2 files, completed, verified`.

**Cause.** The selection skipped every finished member, and a completed member decided the collection's state.

**Fix.** Every selection fetches altered members again, and a collection is `missing` while one is altered or on an absent disk. The
check hashes a file whose identity has changed but not its size.

**Cost.** An episode that the user has retagged moves to the retracted directory with the next `get`.

**Test.** `edition_files::damaged_episode_gives_up_the_signed_name`. Before, the truncated file stayed.
