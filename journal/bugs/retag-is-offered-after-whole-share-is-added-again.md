# Adding a removed share again offers a retag of an unreviewed file (ended in 0.3.0)

**Found by** an independent test of the library.

**Symptom.** A file was withheld for a comment that named a person. Its whole share was removed, its title was changed, and the share was
added again. A stranger fetched it with the comment. In a terminal or the page, the preview lists the file with its flagged comment, and
asks. With `--yes`, `--json` or no terminal, nothing is shown.

**Cause.** A new share accepts the metadata of each hash that was not withheld before. Removing a whole share withdraws nothing, so it
stores no sketch, and the next scan deletes its entries. Only the old hash remains, and the retag has another.

**Fix.** None was attempted in code. Three were considered:

- A mark on the path or the inode would leave a lasting record of the files of a removed share, and miss an editor that saves under a new
  name.
- A sketch would identify the retag. But sketches belong to restrictions, and no scan visits a removed share, so the removal would have to
  read every unreviewed file, and would still miss one on an absent disk. The preview of a new share compares no sketches, so it would list
  as offered what is then withheld.
- Accepting no flagged metadata in a share that was removed would withhold every tagged file that the user had accepted, since acceptances
  are erased with the entries.

**Test.** `restrictions::known_issue_unreviewed_file_is_retagged_while_its_share_is_removed` in `vesna-store`.
