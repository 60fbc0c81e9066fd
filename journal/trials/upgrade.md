# Trial of the import, the database and the restore

Model-run tests, by a tester who wrote none of this code. Real nodes on loopback, in private namespaces, with a debug build.

## What broke

| Find | How it showed | Change | Test |
| --- | --- | --- | --- |
| The import committed before it locked earlier releases out. | On a full disk, 6 of 13 nodes committed and then failed to write `identity.vesna`. The old binary would still run, and the next upgrade erased its files unread, with any withdrawal and deposit key in them. An old image that was copied over an upgraded directory was erased likewise. | The identity gets version 2 before the transaction. An identity of version 1 beside a database is then always a mixture, and the error lets the user choose. | `old_files_that_are_copied_over_the_database_need_a_choice`, disk `import_waits_for_a_writable_disk` |
| A custodian that lost `state.vesna` lost its only copies. | Their key was only in the database, which one flipped bit in any row makes unusable. After `deposit accept`, 3 of 13 files were gone for good. Release 0.2.1 had the key twice. | `deposit-recovery.vesna` | `custodian_that_has_lost_its_database_still_reads_an_only_copy` |
| A publisher that lost `state.vesna` forgot its custodian. | After `share add`, it served two embargoed files and a withdrawn one itself. Release 0.2.1 had the choice twice. | The same document restores the header as a backup does, and the custodian returns the manifest. | `publisher_that_has_lost_its_database_keeps_its_custodian_and_its_withdrawals` |

All four tests failed before their change. Options that were not taken:

- For a mixture, importing again or keeping the database. Each silently drops the other's withdrawals.
- Deriving a deposit's key from the identity. Ending a deposit would no longer make the copies on an absent disk unreadable, and imported keys are random.
- Salvaging the intact rows of a damaged database. A lost row may be a withdrawal, and it does nothing for a lost file.

## What held

| Trial | Result |
| --- | --- |
| Six fresh nodes of 4fc8f42: nested, hidden-name and absent shares, withdrawn, flagged, edited and deleted files, paths that are not UTF-8, three collections, a catalog and its mirror, a deposit, 16 requests, a follow, passphrases. Stopped, and killed. | A stranger found the same 41 hashes, and fetched them and the three links. No file on disk changed. Files of absent disks returned with them. The library's lists were equal. |
| Files added, edited, renamed, swapped and deleted between the stop and the upgrade | Pending or missing. The custodian withheld and kept its two. |
| SIGKILL at each `fsync`, `unlink` and `rename`, and each third `pwrite64`, of 13 nodes of the four releases | 700 kills; the lists and files equalled those of an undisturbed import. CI has a sample, with a power loss at `fsync`. That test was not seen to fail. |
| 0 to 300 KiB free, or a read-only disk, and then a repair | The same. The import needs up to 300 KiB, since a failed commit fills the reserve. |
| Each old file of those nodes lost, or with one bit flipped | Nothing more was offered, and no deposited copy or user's file was deleted. |
| `backup export`, `passphrase` and `wipe --downloads` before the import; the old backups | All worked. The wipe names the downloads of releases that kept no proof. |
| The old binary on an upgraded directory | It refuses. It rewrites `api.spare`, and creates empty markers, which are harmless. |
| A search of the data directory for withdrawn names, and with a passphrase for five known words | None found |
| A mirror that starts on a read-only disk, with a purge and a kill | It offers nothing, says so, and recovers without the purged file. A remount under a running node was refused as busy, so that was not tried. |
| A mirror on a full disk | It deletes its copies, by the rule of 1 GiB. It reports no write failure. |
| A restore over a locked node of either release | A wrong passphrase, a key or a deposit, also on an absent disk, changes nothing. |
| The wipe with `deposits/` mounted or absent, in either release | It empties a mounted disk, names the directory, and exits with 1. |
| 32 scripts of earlier bugs: mirrors, backups, restores, passphrases, locks, friends | 31 passed. `lost-share-list-deletes-the-whole-deposit` stops in its set-up: a deleted file is now withheld, and `shares.vesna` is gone. |

## Limits

- If the old `index.vesna` is lost or damaged, the files that it no longer lists are pending after the upgrade, and a shared download needs `--downloads` again.
- The files of a partly fetched collection can get other download IDs, and those that were already gone leave the list.
- A custodian has no tombstone for a withdrawal that it confirmed before the upgrade. If the publisher later loses its database, `share add` of the directory accepts that file.
