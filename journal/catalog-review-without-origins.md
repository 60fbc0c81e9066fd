# The catalog's review compares, and does not remember where a name came from

## Problem

[The first review](catalog-review.md) stored an *origin* for each entry that had its path from the library. Four commands wrote those rows, and so did the review itself. An absent or emptied row meant
"somebody else's", so each omission was a leak. Two trials and two independent tests found twelve: a restore before a share, a title with `/`, a kept withdrawal, a collection that predates an edit, and so on.
It also knew nothing of other publishers' editions, although an edition publishes the names of its files.

## Options

| Option | Why not |
| --- | --- |
| Add the missing rows | The next omission leaks again. A row for each restored entry needs 3 million paths in memory. |
| Question every path that differs from the library's, without any row | An editor who gives `--files` a layout on purpose is asked to publish that of the disk. |
| Take each file below a programme's title that its edition lacks for retracted | An archive's older episodes, listed by `--files` in the same directory, would all be proposed for deletion. |
| Store the files of each listed edition in the state database | Two editions of each programme are twice the catalog, about 500 MB, and each start verifies every row. |
| Unlist what a publisher retracts | A stranger's key would erase recordings, and so would a publisher who keeps only the last 30 episodes. |
| Let `--apply` unlist only named hashes | `share remove` of a directory would need thousands. |
| **Compare the shards with the library and with the listed editions, and store only decisions** | Chosen. |

## The rule

An entry has *findings*, which are a function of the shards, the library and the contents of the listed collections. A decision is a set of findings that the user has accepted for one listed path.
Each finding has a digest of the state that caused it, so a further change is a new finding. An absent row is an open question.

- The library records a replaced version as an exclusion. Two events leave no trace there, and get a row in the library's own transaction: a removed title, and a deleted download that a catalog lists.
- A title that the library does not know is allowed if a listed collection has it. Otherwise a restore would propose to strip every title.
- The contents of listed collections are hidden copies beside the shards. A row records each file that an edition has dropped, since its predecessor leaves the catalog two nights later.
- The node remembers in memory what the command line has last shown. A decision without hashes covers only that.
- The deposit's thread needs the result after each change of the library. It is cached for each shard, with 8 bytes for each file, and a shard is read again only if one of its files has changed.

## Cost

- One question for each own file that was listed under another path before the library had it, and after a restore on another disk. The upgrade asks those once, and a custodian holds the catalog until then.
- The first look after a start reads every shard, on the deposit's thread if that asks first. A removed title reads those with own files.
- A digest of each removed title stays in the database, where a seized disk confirms a guess of it.
- `catalog restore` also fetches the listed collections.

## Limits

- An edition whose content no online node has is reviewed only by its title.
- A removal of a title is not in a backup.
- A new directory with the name of another listed collection hides the rename of a directory that had that name.
