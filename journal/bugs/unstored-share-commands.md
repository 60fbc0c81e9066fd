# Two share commands misbehaved on a failing disk

**Found by** a review of the commands that confirm a change.

**Symptom.** `share remove` exited with 0 although a restart would undo it. After a failed `share add`, the repeated command sent the
directory names that the former share had hidden.

**Cause.** The first only printed a warning. The second deleted the record of the former share, and then failed to store the new one.

**Fix.** `share remove` still takes effect at once, but exits with 1. The record of a former share stays until that share is removed again.

**Cost.** None. The API still answers with `is_saved: false`, beside the list of copies.

**Test.** `withdrawals::command_that_cannot_store_its_change_fails`, over 11 commands, and
`share_that_cannot_be_stored_does_not_forget_its_hidden_directory_names`. Before, the status was 0, and `Anna/song.mp3` was offered.
