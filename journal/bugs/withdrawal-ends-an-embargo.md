# Sharing a directory again publishes a scheduled episode

**Found by** a review of the causes of known bugs.

**Symptom.** `share remove` and `share add` of a share, or of any directory with the episode or a copy of it, offered the episode three days early.

**Cause.** A withdrawal erased the row of the publication, which was all that kept other commands from accepting the file.

**Fix.** A cancelled publication that still waits becomes a withdrawal of its own path and content, which only a command that names the file ends. Every exclusion of a
content cancels its publications, in `exclude_content`. Before, one that came from hashing an unread copy, or from `deposit withdraw`, left the row, and the row then
ended the withdrawal.

**Rejected.** Keeping the row as a restore does. It would leave the name of a withdrawn file in the database and in backups.

**Cost.** A cancelled episode returns only by `publish FILE` or `share add FILE`.

**Test.** `programmes::withdrawal_of_a_directory_or_a_copy_does_not_end_an_embargo`, `model::library_with_publications_agrees_with_the_model`.
