# Long tags split a series into several directories (partly fixed)

**Found by** an independent test of search and the clients. `get --search` saved six tagged parts of one directory in two directories,
one of which ended in `…`, and with cut names.

**Cause.** A hit cut all six texts to one length, so the directory's cut depended on each file's name and tags.

**Fix.** Each text still gets 79 bytes. The remaining bytes go to the directory, then to the name, and last to the tags. With a year as the
date, a directory of up to 154 bytes is always whole.

**Tried.** A directory that is always whole leaves a tag as little as 27 bytes, too few for
[the words that have matched](bug-cut-tag-loses-the-matched-word.md).

**Cost.** Tags are cut earlier, and so is a name in a very long directory. The format is the same.

**Test.** `hit_cuts_tags_before_the_name_and_the_name_before_the_directory`.
`known_issue_long_directory_is_cut_differently_for_each_tagged_file` shows what remains.
