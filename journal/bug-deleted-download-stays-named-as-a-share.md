# A deleted download stayed named as a missing share (partly fixed)

**Found by** an independent test of the command line and the API.

**Symptom.** A download was added to the library, moved and deleted. Its name stayed in `shares.vesna`.

**Cause.** Delete removed only the shares at the download's current path.

**Fix.** It also removes a missing share of a single file that has the download's identifier.

**Cost.** None. The share stays, listed as missing, if an editor has replaced the moved file's inode, or if it was that of a renamed
directory.

**Test.** `renamed_shares::deleting_a_moved_download_erases_the_share_of_its_former_path`. Before, the share was still listed.
`known_issue_deleting_a_moved_and_resaved_download_leaves_its_share` shows what is open.
