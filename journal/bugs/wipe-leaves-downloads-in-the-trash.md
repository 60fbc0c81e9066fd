# The wipe leaves downloads in the trash

**Found by** the list of the previous release's known issues.

**Symptom.** `wipe --downloads` counted a trashed download as missing, and left it.

**Cause.** It searched only the directories in which it had saved.

**Fix.** It also searches the FreeDesktop trashes of the user and of the download's disk for the very file, by its size, creation time and hash, and
deletes the trash's record of its name. A file that was moved elsewhere is still only counted: the user has chosen to keep it, and finding it would
take a walk of every disk. So is one in the trash of Windows or macOS.

**Cost.** A walk of the trash, if a download is missing.

**Test.** `wipe::wipe_deletes_a_download_in_the_trash_and_keeps_a_copy_there`.
