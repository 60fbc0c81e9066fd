# A collection names a withdrawn recording that was retagged under a new name (ended in 0.3.0)

**Found by** an independent test of the library.

**Symptom.** A listed file was retagged into a new file and deleted. After `share remove` of the retag, a stranger still read the old name
and hash.

**Cause.** [Edits are linked](collection-names-a-renamed-edited-and-withdrawn-file.md) only by path or inode.

**Failed attempt.** A scan linked each deleted, listed file to up to 32 unread new files in its directory. It was undone, since a second
independent test found that it broke the ordinary rotation of episodes:

- Each chain of links always reached a present file, so none expired. With 24 files replaced daily, 168 files took 139 MB of memory after
  315 days, instead of 24.
- After 3,900 deletions beside 30 new files, a stranger's lookup stopped the holder for 12 s.
- Withdrawing an unrelated new episode ended the stable link, also for later editions.

**What remains.** A true link needs the sketch of the deleted file, so every listed file would have to be sketched beforehand. That was not
attempted. `collection create` removes the name.

**Test.** `known_issue_collection_names_a_deleted_file_whose_replacement_is_withdrawn` and
`known_issue_collection_names_a_file_that_was_deleted_after_its_edit_was_indexed` in the store.
`withdrawing_an_unlisted_episode_after_a_rotation_keeps_the_collection_offered` fails with the attempt.
