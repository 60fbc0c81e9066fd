# What a lost index may offer

## Problem

The index was treated as a cache, but two facts were stored nowhere else: that a file is a download, and that it is withheld
because its content changed. After the index was deleted or damaged, the next scan offered such files in a share by name.
That publishes what the user fetched.

## Options

None was timed. They were compared by what they lose.

| Option | Result |
| --- | --- |
| Refuse to start, or offer nothing until `share add` | Safe, but an unattended node stops serving over data that can mostly be computed. `share add` also shares the downloads. |
| Restore downloads from `requests.vesna` | It has no withheld files, and no downloads that were cleared from the list. |
| Store the paths in `shares.vesna` | Each download rewrites the whole document, so a collection costs quadratic I/O. |
| A second log with only those entries | Chosen. It reuses the index's format, encryption and purge. |

## Cost and limit

Each completed download takes one more append and one more flush, after its completion is reported. At start, each log is
repaired from the other. If both are lost at once, the files are offered by name, as before.

[Remembering private files by content](private-by-content.md) has replaced the second log.
