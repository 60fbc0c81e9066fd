# Sharing a withdrawn directory again offered an edit of a file that stayed withdrawn

**Found by** an independent test of the library.

**Symptom.** A retag of a separately withdrawn file or of a download, saved in a withdrawn directory, was offered after `share add
DIRECTORY`.

**Cause.** Content with any restriction was not compared with the sketches, also if the command was about to end that restriction. The grant
for the directory would have accepted the review anyway.

**Fix.** The comparison ignores only the withdrawals that the file's grants end. A match with any other restriction is marked as withheld
before, which such a grant does not accept. An edit that was accepted earlier stays so.

**Cost.** The files of the directory are read twice. One that resembles a withdrawn file needs `share accept`, even if it was offered before
that withdrawal. The preview lists the edit as offered, as for a new share.

**Test.** `similar_files::edit_of_a_withdrawn_file_needs_a_review_when_its_directory_is_shared_again`.
