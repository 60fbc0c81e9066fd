# No hit cuts a text

## Problem

A hit had 480 bytes of UTF-8 for six texts, and 255 for each. A name of over 127 Cyrillic letters lost its end, and with it the episode's
number (`long_name_from_a_source_keeps_its_number`). A match in the cut part was ranked `partial` or `unconfirmed`. A hit of 512 bytes leaves
about 150 bytes of text, so most tagged files would have been cut.

## Options

| Option | Result |
| --- | --- |
| Cut the middle of a name, and keep its last number | Fixes the one test. Words are still lost, and the shorter hit makes that the usual case. Kept only for catalogs, whose stored format has 255 bytes for a name. |
| Show the cut text, and complete it when a download starts | Series are ordered and named from the results, so each would need a second, corrected state. A search could still misrank. |
| **A hit has the whole description, or only its digest** | Chosen. The searcher requests the rest before it reports anything, so no later code sees a cut text. It costs a round trip and 1.5 kB for each distinct long description. |
| A binary form for signed announcements | First left out, since a title of 160 bytes does not fit even so. That was a mistake: a lookup lasts 8 s, and a revocation that needs a second round trip can come too late. With the form, statements always fit, and so does an edition with a title of 30 letters. Others are requested. |

A Cyrillic letter takes one byte, and LZ4 removes what the tags repeat of the name and the directory. Deflate was not tried: its encoder
clears a table of several hundred kilobytes for each hit.

## What a liar can do

| Who | Effect |
| --- | --- |
| A forger names lists and never sends them | The search ends `incomplete`, which a forged *more* already achieved. Requests are paced but do not wait for each other, and first attempts go first. |
| A forger copies a true list's digest | One attempt of 4 s is lost. A list that does not match its digest is discarded. |
| A forger sends long texts | A search accepts 4 MiB of listed text, about what 8,192 hits could carry before. [A description has a limit too](reviews/version-3.md#long-descriptions). |
| A forger times the request | It gets a round trip to the searcher without a download, behind the same virtual hops as a circuit's. |
| A relay replays a request | The holder answers under a new nonce, within a fifth of its uplink. A replayed open already showed as much. |
| A relay reads lengths | A page has 1,024 bytes or the length of a data cell, so it shows only that a description is long. |

## Two losses that the new random draws exposed

`list_of_a_common_word_is_whole_or_incomplete` then failed on 1 seed in 40, with 7 of 8 files and the state `complete`. Two of the files had
the same 12-bit tag, so a relay took one for a duplicate, and its share for those was spent. That happens to 0.7% of the lists of 8 files.

| Option | Result |
| --- | --- |
| The holder gives a colliding file the next free tag | Rejected: a searcher can choose a key under which two files collide, and so test whether they have one holder. |
| The first duplicate keeps a higher class | Rejected: it doubles the hits of every popular file on slow lines. |
| **Tags of 16 bits** | 0.04% of such lists. A tag still fits 46 of 3 million files. The failing seed collides in 16 bits too. |
| Tags of 24 bits | Rejected: they name the file to a relay that has the catalog. |
| **A common word's hits are *background*, not *redundant*** | They had filled the class of the duplicates, although their searcher knows that its list is incomplete. |

The first guess was that all of a common word's hits had been dropped, which leaves an empty list that looks complete. That was
not the cause, but can happen. So the first of those hits is now *broad*, up to 30 a second.
