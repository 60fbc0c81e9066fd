# Delete removed the wrong one of two swapped downloads

**Found by** an independent test of downloads and editions.

**Symptom.** After two downloads of one size had exchanged their names, both entries had one path, and Delete removed the other
recording.

**Cause.** The list applied renames one at a time, and chose the request by path and size.

**Fix.** The library reports simultaneous changes together, each with its content, and the list finds all requests before it changes
one. A request loses a path that other content has taken. No deletion, even a forced one, touches a path that is recorded with other
content.

**Cost.** None.

**Test.** `download_identity::delete_follows_downloads_that_take_the_names_of_others` and
`download_that_was_overwritten_by_another_deletes_nothing`. Before, each lost the other file.
