# Tags in editions

## Problem

A catalog that listed a collection knew only each file's path, size and hash. Its mirrors answered without title, date or duration, and a
search for a word of the tags missed their copies.

## Options

| Option | Result |
| --- | --- |
| The maintainer looks each file up by its hash | One flood for each of up to 10,000 files. A stranger who answers while the holder is offline would get false tags signed into the catalog. |
| Each mirror reads the tags from its verified copy | True tags. But the parsers need a plain file, and copies are encrypted; and the catalog itself still could not show a duration. |
| **The publisher signs the tags into the edition** | 12 bytes and the texts for each file, and no lookup. |

None was measured; the first two fail on their properties.

## Decision

An edition of files is format 3 if any has tags, so an older edition that is signed again after a withdrawal does not grow. An unsigned
collection stays format 1, since the same files must keep giving the same link; the maintainer then lists the tags of its own copies, if it
has any. A file that a catalog has already listed keeps its description.
