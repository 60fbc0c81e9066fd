# Starting without the list deleted the partial downloads

**Found by** a review of what a lost document deletes.

**Symptom.** Without `requests.vesna`, the start deleted every partial file.

**Cause.** A missing list read as an empty one.

**Fix.** Partial files that a new list finds are kept, also at later starts, until requests have taken them all. Repeating a request
resumes its file.

**Cost.** Those that nobody requests stay until the wipe.

**Test.** `download_identity::partial_downloads_outlast_the_loss_of_their_list`. Before, the file was gone.
