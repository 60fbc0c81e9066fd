# A request stores what was asked

## The problem

Up to 0.2.1, `requests.vesna` held derived results: a request for each file of a collection, each with its own copy of the saved file's
path, and five sets of fingerprints in place of the collection's list. The library held a second record of the same file, and
`recovery.rs` reconciled the two after a crash. To keep signed names true, the node moved corrected, renamed and edited files, and it
guessed from the paths of files where a directory had gone. The machine had 4,560 lines, and a request 28 fields. Ten known issues came
from this, among them a `--only DIRECTORY` that succeeded and fetched nothing, and an edition that moved the user's retagged episode out
of a share. Every change rewrote the whole list, and each second of a transfer scanned it.

## The design

A request is one row: the hash or stable link, the output path and the selections. A collection's list is a second row, written once.
The list of downloads is computed from those and from the storage's records. `plan.rs` has the rule as pure functions.

| Question | Options | Choice |
| --- | --- | --- |
| How does a request find its file? | The record carries a request ID; or the request has a path; or both are matched by hash | A collection takes the records below its directory by hash, so a new edition or a new directory needs no bookkeeping. A single request stores the record's key, since the download directory can change. |
| Is the list stored? | Fingerprints, as before, so that no deleted name is stored; or the list | The list. The collection's own file was stored anyway, for serving. Selecting more files now needs no reload, which removed four flags. |
| A file that was deleted by hand | Fetch it again; infer *declined* from whether its directory exists, as before; or take it out of the selection when it is saved | The last. It infers nothing, and can only withhold. `--all` or the repeated hash link restores such files. |
| A correction | Move the old file away; or save the new one beside it | At first beside it, which failed every later `get`. Now an intact file is moved: see `edition-renames.md`. |
| A file that has left the list | A hidden request; or an entry for every record | An entry for every record, with an ID derived from its path. That also covers files from a backup, which have no request. |
| Identity | With the name; or hash and output path | Without the name, so a second holder's name makes no second copy. An episode that two series share is saved once for each output path. |
| A stable link | Shared with a hash link's request; or a request of its own | Its own. It keeps the rank of its last lookup, and ignores a serial that was ahead of the clock. |

A command takes effect in memory before its commit, unlike those of the library. Otherwise a download that has filled the disk could not
be paused or cancelled. The reply still waits for the commit.

## Wrong guesses

- The first version read the rule literally: a plain `get` selected every file that was neither saved nor declined. A listener who
  deletes each episode after hearing it would have got all of them back every night.
- The first version dropped the ranks of lookups, since repeating the command would find the same older edition. But a waiting request is
  not a command: a member who replays an old announcement could then have chosen the edition.
- The first version let `get` succeed with a notice when `01.mp3` was the retracted file. A script that plays `latest.mp3` reads no notice.
- Hash and output path alone are not enough: a collection that was once saved as `song.mp3` then kept its own link from opening it.
- With each request inline in its entry, 12,000 requests in one command took 32.7 MB of a bound of 30 MB. Omitting defaults from the rows
  gave 31.2 MB. The tests pass since equal requests share one allocation, and the rows are dropped before the commit.

## The model test

`crates/vesna-downloads/tests/machine/model.rs` runs 1,500 seeds of 60 steps: editions that add, drop, rename and correct, selections,
pauses, cancellations, deletions by command and by hand, edits, a renamed directory, kills, an old or lost database, and an absent or full
disk. Its model knows episodes by number, and nothing of paths. It found two faults of the first version: resuming a collection fetched a
declined file on an absent disk, and a cancelled file whose record was gone kept a cleared collection for ever.

| Planted fault | First seed that fails |
| --- | --- |
| Naming a file does not clear *declined*. | 0 |
| The next edition forgets *declined*. | 3 |
| A correction has no predecessor. | 1 |
| A restart does not subtract *saved*. | 3 |
| A failed commit is not repeated. | 5 |
| A failed commit loses the list. | 5 |
| A file on an absent disk counts as saved. | 5 |
| An edited file loses its entry. | 37 |
| Clearing a collection declines its files. | 0 |
| Cancelling deletes the file. | 0 |
