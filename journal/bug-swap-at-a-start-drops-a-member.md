# A swap at a start or a stop dropped a member (partly fixed)

## Found by

The model-based test of editions, on a loaded machine.

## Symptom

Two episodes were swapped while the node was stopped, and two more as it started. One of them left the list, and kept another's signed name.

## Cause

The list takes its paths from the library's records at a start, and then gets the moves that the library had reported before. Such an
outdated move took a path from the download that had it by then.

From reading the code: a stop cancels the hash that confirms a move, so the record then accepted the identity of the other file.

## Fix

A move takes no path from the content that the library has recorded there. A check changes no record once the node is stopping.

What stays open: a loop that swaps files just before each stop, after it, and in the first 25 ms of each start still loses track of a file
in about 1 of 900 rounds. The cause is not known, and no test shows it reliably.

## Cost

None.

## Test

`editions::outdated_move_takes_no_path_from_its_latest_download` and `saving::check_during_a_stop_marks_no_swapped_download_as_altered`.
