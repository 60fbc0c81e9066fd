# Long tags split a series into several directories (ended in 0.3.0)

**Found by** an independent test of search and the clients. `get --search` saved six tagged parts of one directory in two directories,
one of which ended in `…`, and with cut names.

**Cause.** A hit cut all six texts to one length, so the directory's cut depended on each file's name and tags.

**Fix.** Each text still gets 79 bytes. The remaining bytes go to the name and the directory alike, and last to the tags. With a year as the
date, a name or directory of up to 116 bytes is always whole.

**Tried.** A directory that is always whole leaves a tag as little as 27 bytes, too few for
[the words that have matched](cut-tag-loses-the-matched-word.md).
Serving the directory before the name cut the episodes' numbers from the names, as an independent test of the fix showed.

**Cost.** Tags are cut earlier. The format is the same.

**Test.** `hit_cuts_tags_first_and_then_the_longer_of_name_and_directory`.
`known_issue_long_directory_is_cut_differently_for_each_tagged_file` shows what remains.
