# Copies of retagged downloads were offered

**Found by** an independent test of 6f22137.

**Symptom.** 40 downloads were retagged and copied into a share while the node was stopped. After its start, 8 to 16 copies were offered.

**Cause.** An edit of a download was not restricted if a share had its content. A copy that the same scan had committed earlier counted as
the user's own file.

**Fix.** That exception is reverted. Every edit of a download is restricted under every path.

**Cost.** [A shared file that is copied over a download](own-file-copied-over-a-download-is-unshared.md) is left out again. As before,
a copy is restricted only from the moment at which the edited download has been hashed.

**Test.** `edited_downloads::copy_of_a_retagged_download_is_left_out_if_it_is_indexed_first`.
