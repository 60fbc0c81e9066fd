# When a list is complete

## Problem

A relay that paused for 8 s after the first hit left a search `complete` with 1 of 300 episodes. A holder that has nothing more was
silent, and so is one that cannot be reached. The searcher allowed for one silent round, and the pause covered two.

## Options

| Option | Verdict |
| --- | --- |
| More silent rounds | Any longer pause gives the same wrong answer. |
| A holder says "done" only if its page is empty | Exact, but a filter that admits one file then shows whether the holder of another has it. |
| **Each page for all matches ends with a hit that names a random match** | Chosen. It shows no more than the first round's hit. It leaves after the page, so a pause cannot pass it and hold back the rest. |

Hits do not identify their holder, so the searcher compares counts: the last round needs as many ends as any round has had holders.
A series on thousands of mirrors would never be complete by that rule. So 16 ends are enough if they also outnumber an eighth of the
files, which proves that the holders repeat each other. Three rounds without a new file or a confirmation make the list incomplete.

A holder of at most 8 matches never says that it has more, and a second round for every search would double the flood. Its lost hits
are noticed only if 24 others arrive, or if a hit follows 4 s of silence.

## Long lists

A filter of 4 KB held 2,729 files at 12 bits each, and `get --search` stopped near 1,200 with status 0. Ranges of the hash space
would lift the limit, but earlier holders would misread the request. The filter is keyed by its query, so an overfull one only costs
rounds: at 5,000 files it hides one file in 16, and three confirmed rounds bring that below one in 1,000. At 10,000 it would hide
half, and need ten. The limit is 5,000.
