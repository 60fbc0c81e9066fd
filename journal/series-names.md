# A file in two series, and a series from two holders

## Problem

A result had one row. So the longer of two series took a shared file, and three rules about anthologies each moved the gap elsewhere. Two holders with
parts 1–80 and 41–120, tagged differently, gave two series and "1 to 40 are missing". With less overlap they gave one directory in which 71 sorted before 1.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| A file of two series | A second row, an *alias*, in each series that lacks its number. That replaced the code that hid such gaps. | A row for every name: two holders with different namings would list a series twice. |
| Overlapping ranges | One series if one range starts four or more episodes later, and the directories have the same numbers | Any different start: two seasons of which one lacks its first episode would merge. |
| A second file of one number | Marked, and included in **Download all** | Leaving it out: a stranger with more forged episodes would then displace the true ones. Equal durations prove nothing for a programme of fixed length. |
| The order on disk | Another holder's episodes get the text that most have before the number. | Renaming within one holder's directory: `Глава 1` and `Часть 1` are different recordings. |
| Tags | A hit without tags never displaces those of another. | |

A result keeps 8 further paths of any rank instead of 3 of its own, and a list 30,000 in all, the same bound on forged hits as before.

## The cut of a directory

A hit has 480 bytes of text, and shared them among name, directory and tags. So a directory of over 116 bytes was cut differently for each file, and
saved as several.

| Fixed length | Result |
| --- | --- |
| 160 or 200 bytes | Cuts directories that arrived whole before, and merges `Volume 1` with `Volume 2` if they differ only after the cut. |
| **255, the most that the field holds** | Cuts nothing that was whole. Beside the longest directory, a name keeps 107 bytes and each tag 28, where each had 79. |

The encoding of a hit is unchanged.
