# A file is offered while another machine copies it

**Found by** an independent test of shares.

**Symptom.** `share add` offered the part that had arrived.

**Cause.** A command skips the quiet period, and the node cannot see that a remote writer has the file open. Only a write during the hashing was noticed.

**Fix.** A command reads a file only once it has been unchanged for a second for each megabyte, and 3 s at most. A copy that is running is left out as being written. One
that has stalled for longer cannot be told from a finished one, since both have the same content and metadata.

**Cost.** A command directly after a copy takes up to 3 s longer.

**Test.** `acceptance::command_leaves_out_a_file_that_a_copy_extends_without_keeping_it_open` and
`acceptance::known_issue_command_accepts_the_first_part_of_a_stalled_copy` in `vesna-store`.
