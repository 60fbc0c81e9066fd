# A swap at a start or a stop dropped a member

**Found by** the model-based test of editions, on a loaded machine.

**Symptom.** Two episodes were swapped while the node was stopped, and two more as it started. One of them left the list, and kept another's
signed name.

**Cause.** The list got moves that were older than the records from which it had started. A stop cancelled the hash that confirms a move.
The library removed all moved records before it inserted any, so a start could read a state without them. A move was applied even if a
further rename had outdated its checks.

**Fix.** A move takes no path from the content that the library has recorded there. A check changes no record once the node is stopping. All
moves are one update, and none replaces a record if a file or a record has changed since its checks. A loop of swaps around stops and
starts, which had failed once in about 900 rounds, passed 4,200.

**Cost.** A download that is gone is searched for during 10 more seconds, since every search may miss a file that keeps moving.

**Test.** `editions::outdated_move_takes_no_path_from_its_latest_download`,
`saving::check_during_a_stop_marks_no_swapped_download_as_altered` and `downloads_have_their_records_at_every_moment_of_repeated_swaps`.
