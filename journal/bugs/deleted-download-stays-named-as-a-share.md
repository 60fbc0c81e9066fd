# A deleted download stayed named as a missing share

**Found by** an independent test of the command line and the API.

**Symptom.** A download was added to the library, moved and deleted. Its name stayed in `shares.vesna`.

**Cause.** Delete removed only the shares at the download's current path.

**Fix.** A record keeps a keyed hash of each share that its file or its directory has left. Delete removes such a share if it is missing:
that of a directory with the directory's last file. A first fix compared inodes, which an editor replaces.

**Cost.** A field in restrictions.vesna.

**Test.** `renamed_shares::deleting_a_moved_download_erases_the_share_of_its_former_path`,
`deleting_a_moved_and_resaved_download_erases_its_share` and
`edition_directory::deleting_a_renamed_collection_erases_the_share_of_its_former_directory`.
