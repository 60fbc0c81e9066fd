# Reading tags

## Problem

An MP3 with the year `25.06.1974` lost all of its tags. Only one artist was kept. WMA, WebM and Ogg FLAC had no tags. Legacy text
was guessed to be Windows-1251 if it had three high bytes in a row, so `Пётр`, KOI8-R and CP866 were garbled.

## Parsers

Files from FFmpeg, and MP3 files with one odd frame each, were read with both libraries.

| Input | lofty 0.25 | Symphonia 0.6 |
| --- | --- | --- |
| Year `25.06.1974`; a bad encoding byte; bad UTF-16 in a comment | fails on the file | keeps the other frames, and the year |
| Year `19740625` or `1974-75` | drops the year | keeps it |
| Two artist frames | keeps the last | keeps both |
| 8-bit text with the bytes 0x80 to 0x9f | keeps them | replaces them |
| WAV `INFO` | drops text that is not UTF-8 | no tags |
| Ogg FLAC | fails | reads it |
| WebM | fails | omits the title |
| WavPack | reads it | fails |
| WMA | fails | fails |

The first attempt read MP3 with Symphonia alone, and lost all CP866 text: its capitals are in that range of bytes. Both libraries
now read MP3 and Ogg, and each field comes from the first result that has it undamaged. Symphonia is under the MPL 2.0.

The `matroska` crate has the title, but allocates whatever length a file declares. A failed allocation cannot be caught, so a
downloaded file could end the node at every scan. WMA, WebM and WAV `INFO` are all lists of ID, length and body, and one bounded
reader serves the three.

## Encodings

Share of texts decoded correctly. Each figure is from 2,000 texts of one or of three random words among wordfreq's first 20,000.

| Text | The guess of 0.1.0 | chardetng | chardetng with the hint `ru` |
| --- | --- | --- | --- |
| Russian, Windows-1251 | 99.9 / 100 | 94.2 / 98.5 | 98.5 / 99.9 |
| Ukrainian, Windows-1251 | 96.8 / 100 | 94.7 / 99.5 | 98.6 / 100 |
| Russian, KOI8-R | 0 / 0 | 98.0 / 99.7 | 99.4 / 100 |
| Russian, CP866 | 0 / 0 | 97.2 / 100 | 98.5 / 100 |
| French, Windows-1252 | 100 / 100 | 96.0 / 96.2 | 89.5 / 93.3 |
| German, Windows-1252 | 100 / 100 | 100 / 100 | 82.8 / 86.2 |
| Polish, Windows-1250 | 7.8 / 5.1 | 86.2 / 88.9 | 1.6 / 1.1 |

Without the hint, the archive's most common case gets worse. With it, one German title in seven turns Cyrillic, even from a
Unicode tag, since the parsers do not say which encoding a frame declared. So the hint is given when most letters are not ASCII.
A lone Windows-1251 word and French text are still decoded a little worse than before, and `Пётр` alone in CP866 is wrong either
way. That is why the detector gets all of a file's tags at once.

## Lyrics, XMP and embedded objects

A new file with these was offered without a review. lofty and Symphonia expose lyrics and ID3's `GEOB`, `SYLT` and `PRIV` frames,
but not the chunks and boxes in which WAV, AIFF and MP4 keep XMP or iXML. Lyrics are now shown as a comment. The others are found by
their IDs and flagged as unchecked, which needs no XML parser. `PRIV` frames of up to 16 bytes pass, since players put volume levels
and GUIDs there.
