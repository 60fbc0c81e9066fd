# One token, with a checksum

## Problem

A title could have spaces and line breaks, so the parser guessed where it ended, from capitals, extensions, emoticons and list markers. That took over 500
lines, and two cases stayed wrong: `- listen` joined a title, and a line break cut `RadioFree`. Both gave another valid link, which opens nothing.

## Options

| Option | Result |
| --- | --- |
| A checksum after the old forms, as `vesna:KEY/TITLE/CHECKSUM` | A cut link is a valid old link, and old links must open. So the new form must differ *before* its text. |
| `?title=…&check=…` | An unquoted `&` ends a shell command. |
| A version after the scheme | Earlier releases could not even read the hash, and scripts look for `vesna:HASH`. |
| **`vesna:ID:TEXT/CHECKSUM`** | No old link has a colon there. Every cut, line break or changed character inside the text of ten test links is refused. |

The checksum covers the decoded text, so a messenger may decode the letters, and the hash or key, so a mistyped hash is refused too. It has 32 bits and is no
signature: anyone can write any name into a link. A link that is cut right after its hash still names the same content, and opens without a name.

Only the node formats links. The page asks it, instead of computing a second checksum.

## Old links

Their text ends at the first character that the release would have encoded. A sign of a cut, such as an escape in the next word, refuses a stable link and
drops a file's name. Nothing distinguishes `Radio`, a line break and `Free` from a link above a sentence, so [both are refused](bugs/line-break-cuts-a-link-without-a-checksum.md).

**Lost:** links that a mail program has wrapped are refused instead of joined, and a typed title needs `%20`.

**A wrong guess:** that only what releases printed matters. The browser tests build names with `encodeURIComponent`, as a web site would, which leaves
parentheses. So a name may have balanced ones.

## Names

The link of `Book/Volume 2/01.mp3` was named `01.mp3`. A directory field would let a stranger's link create directories, and no rule can tell which
names say enough. So the name always takes in its directories, except those that it starts with.
