# A signed edition renames intact downloads

## The problem

The first version of the rule of requests moved no file. A correction was saved as `01 (2).mp3`, and `get` exited with status 1 for every later edition,
until the user deleted the old file. A programme that reuses `latest.mp3` failed each night. The check of signed names ran in the command line, on saved
files only, so the page said "completed" beside a false name, and nobody looked at the name of a deleted episode.

## The rule

An intact download that the opened signed edition no longer lists at its path is renamed: to its listed path, or else into `Title (retracted)`. Any other
file stays. While a listed name has other content, the collection fails with `name_conflict`.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where is the plan? | Stored moves, as in 0.2.1; or computed from the records | Computed, at each opening, repetition and start. A kill only interrupts it. |
| An episode that the user has renamed | Rename it back; a flag in its record; or store which paths an edition has changed | The paths. The first breaks a promise of 0.2.1, and imported records would lack the flag. A path is erased when no record has it. |
| A swap or a chain | Temporary names; an order; or the first free numbered name, repeated until nothing changes | The last. Each intermediate name is one that a download could have got anyway, so no state needs recovery. A chain costs up to two renames for each file. |
| A kill between a rename and its commit | A pending record at the new path; the search for renamed files; or the new path in the old record | The last. A pending record would turn an unproven file into a proven one, and the search does not leave the directory. The wipe reads the field too. |
| Whose are the files in `Title (retracted)`? | A stored list; or the directory's name | The name. No stranger's directory gets that ending, and no collection gets `Title` while the other has files. |
| Who checks the signed names? | The command line; or the storage | The storage, after the renames and in each check of the downloads. It costs one `stat` for each listed file, and one hash of an unrecorded file of the right size. |

**A completion is one transaction.** The request's row was stored up to a second after the record, or a minute for a large collection. If the user removed
the file and the node was killed in between, it fetched the file again. Storing the row with each record would rewrite a collection's selection for each of its
files, which is quadratic. So the record's transaction adds one small row to `request_completions`, and the next commit of the request erases it.

## Results

The model of `vesna-downloads` now renames files (1,316 times in 1,500 seeds), and is killed between two renames. It asserts that a completed collection has no
false name, and that each intact download ends at its listed path or among the retracted files. It found one fault: an original that arrived while the next edition
was opened counted as retracted beside its edited file, so it was moved away and fetched again.

## Wrong guesses

- The row of a completion first held the path. A test of the store found that name after a deletion, so the row now has a digest of the path and the creation time.
- I expected all four scripts that had been dropped to pass again. `altered-file-keeps-signed-name` needs an edited file to be moved, which the rule forbids.
- The model first demanded the listed names after an old database too. A file that has lost its record, or that a later edition has named, looks like the user's choice, and stays.
