# An import brought back deleted episodes, and declined those that the stick lacked

**Found by:** an independent test of the listener's tools.

**Symptom.** Importing the next edition saved the episodes again that the listener had deleted. After a stick with one of three new episodes, no later `get` fetched the other two.

**Cause.** An import was a request with `--only` and the stick's hashes, which undoes the deletion of each named file and declines all others.

**Fix.** An import is a selection of its own. It opens the edition as a prefetch does, which declines nothing and adds no work, and then selects the stick's files that the user has not deleted. The summary counts the others.
If the user has deleted every file of the stick, the import saves them all, since it could do nothing else.
A second test found that a listener without a network could then not get one removed episode back. `collection import --all` saves the deleted files too; the page only names that command.

**Rejected.** Bringing deleted files back when the same edition is imported twice. A repeated import is the advice after an interruption.

**Tests.** `import_of_all_files_saves_a_deleted_episode_again`, `deleted_episodes_stay_deleted_unless_the_stick_has_no_other` and `partial_stick_neither_fetches_nor_declines_the_other_episodes` in `crates/vesna/tests/end_to_end/exports.rs`.
