# A moved collection lost its positions and marks

**Found by** an independent test of the clients.

**Symptom.** A collection was moved out of the download directory, and located with `get LINK --output`. Its episodes had no position and no mark.

**Cause.** A playback was erased as soon as its content had no file, which is so between the move and the command.

**Fix.** A collection in the list that has no file at all keeps the playbacks of what it lists, except of the files that the user has deleted in Vesna. They are erased with the collection.

**Cost.** If the user deletes all of a collection's files in a file manager, their positions stay until the collection, which is listed as missing, is removed.
One that has left the list keeps nothing, since the user could not erase that.

**Test.** `collection_without_any_file_keeps_its_positions_until_it_is_removed`, and `position_is_erased_with_the_last_file_that_the_user_deletes_from_a_collection`.
