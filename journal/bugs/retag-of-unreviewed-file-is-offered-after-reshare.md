# Sharing a withdrawn directory again offered a retag of an unreviewed file

**Found by** an independent test of the library.

**Symptom.** A file was withheld for a comment that named a person. Its directory was withdrawn, its title was changed, and the directory
was shared again. A stranger fetched it with the comment.

**Cause.** The grant for a directory accepts the metadata of each hash that was not withheld before, and the retag has a new hash.

**Fix.** It does not accept flagged metadata if the audio matches the sketch of an unreviewed content. A copy without such metadata is
offered.

**Cost.** The tags of such a file are read twice. It needs the original's sketch, which a file below 1 KiB lacks. The preview lists the
retag as offered.

The mark of an unreviewed content outlives its file. So a retag of an accepted file is withheld too when its directory is shared again, if
it has flagged metadata and an unreviewed version of its audio ever existed there, even a deleted one. `share add` names it, and
`share accept` offers it. An independent test of the library found this.

**Test.** `similar_files::retag_of_an_unreviewed_file_stays_unreviewed_when_its_directory_is_shared_again`.
