# A hit's cut removed the word that had matched

**Found by** an independent test of search and the clients. A recording whose fourteenth speaker was the one searched for was listed as
`unconfirmed`, and so **Download all** and `get --search` left it out.

**Cause.** A hit has 480 bytes of text, and the holder cut each field without regard to the query.

**Fix.** If the cut would lose a term of the query, the holder repeats the matching words at the start of each long tag. The searcher
learns only how a word that it asked for is spelled in a tag that is public anyway. The hit's length is the same.

The name and the directory are cut as before: a download is saved under them, and they must not depend on the query. A word that only
their cut part has, or a date of several words, still gives `partial` or `unconfirmed`.

**Cost.** A holder parses the text of each hit that it cuts once or twice more.

**Test.** `cut_tag_keeps_the_matched_words` in `terms/tests.rs`. Without the repetition, it finds no rank or a lower one.
