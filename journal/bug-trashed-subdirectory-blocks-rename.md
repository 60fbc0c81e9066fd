# A trashed subdirectory kept a renamed collection from being followed

**Found by** an independent test of the fixes to restores.

**Symptom.** An episode was moved into a new subdirectory, which was trashed, and the collection was renamed. The next edition was saved
under the old name, with that episode.

**Cause.** A regression of ad4a387: `is_trashed_directory` takes any trashed directory for the collection's.

**Fix.** The directory in which a file was saved is older than that file. So the rename is followed if the trashed directory has another
name and is newer than its episode, and the renamed one is not. A test of the name alone would [save editions in another
directory](bug-trashed-collection-adopts-another-directory.md).

**Cost.** Without creation times, the rename is not followed.

**Test.** `edition_directory::rename_is_followed_after_a_subdirectory_of_the_user_was_trashed`, with
`directory_with_one_episode_of_a_renamed_and_trashed_collection_gets_no_edition` as its control.
