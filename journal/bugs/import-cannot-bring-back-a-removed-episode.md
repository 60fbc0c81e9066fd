# An import could not bring back a removed episode

**Found by** an independent test of [the fix that keeps a listener's deletions](import-overrides-the-listeners-choices.md).

**Symptom.** A listener without a network removed one episode, and each further import of the stick left it out.

**Cause.** An import overrode a deletion only if every file of the stick was deleted.

**Fix.** `collection import --all` saves the deleted files too, and the notice names it. The page has no control for that, and names the command.

**Test.** `exports::import_of_all_files_saves_a_deleted_episode_again`.
