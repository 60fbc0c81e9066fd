# Every place that destroys something, and every command that confirms

Two rounds fixed listed bugs and missed their relatives. So the source was searched for each call that deletes, truncates or renames a file
or a copy, and the API for each route that changes something. Each was read against two rules:

- Only a stored, explicit command destroys anything, and only the content that it named. Unknown deletes nothing.
- A command replies only when its change is durable, and otherwise fails.

Reading was not enough: independent tests later found bugs in places that had passed. [The list of bugs](../bugs/README.md) has all of them.

## The user's files

| Place | What it does | Condition | Was wrong in |
| --- | --- | --- | --- |
| `RecordedFile::delete` | Deletes a download, for Delete and the wipe | The node created it, it has the hash, and its disk is present. | [origin](../bugs/wipe-deletes-own-shared-original.md), [hash](../bugs/wipe-deletes-changed-file-of-equal-size.md), [swap](../bugs/swapped-downloads-delete-wrong-file.md) |
| `delete_saved_file`, forced | Deletes an altered download | `--force`, or the dialog listed that file | [dialog](../bugs/delete-dialog-omits-hidden-files.md) |
| `remove_empty_directories`, `clean_up_directory` | Remove directories | `rmdir`, so only empty ones | |
| `rename_to_destination` | Gives a download its name | Verified and flushed, and the intent is recorded. It replaces nothing. | [kill](../bugs/kill-before-rename-loses-download.md), [absent disk](../bugs/download-saved-below-unmounted-disk.md); [open on exFAT](../bugs/rename-race-without-noreplace.md) |
| `move_saved_file` | Renames or retracts an episode | It has the hash, and the edition's key is not revoked. It replaces nothing. | [restart](../bugs/restart-during-edition-renames-misnames-files.md), [key](../bugs/revoked-key-replaces-genuine-episodes.md) |
| `delete_recorded_files` | Deletes a temporary file in a destination | A flushed record has its random name. | |
| `create_file` | Writes a backup, a key, a revocation or a recovered file | It replaces nothing. | [flush](../bugs/exported-backup-lost-at-power-loss.md) |

## Copies for others

| Place | What it does | Condition | Was wrong in |
| --- | --- | --- | --- |
| `Request::Withdraw` | Deletes deposited files | The ledger has a command for that hash, or a successor of the edition is released. An edit only withholds. | [restart](../bugs/restart-withdraws-deposited-catalog-shards.md), [name](../bugs/reused-file-name-deletes-only-deposited-copy.md), [lost list](../bugs/lost-share-list-deletes-the-whole-deposit.md), [missing file](../bugs/share-remove-deletes-missing-only-copy.md) |
| `Request::End` | Deletes a deposit | `deposit stop`, and the custodian has no recording that the publisher lacks when it lists the deposit, except withdrawn ones. The content is not hashed. | [later loss](../bugs/former-custodian-deletes-a-file-lost-after-the-command.md), [damage](../bugs/deposit-stop-deletes-only-intact-copy.md), [scan](../bugs/deposit-stop-before-scan-deletes-only-copy.md), [old disk](../bugs/stop-from-old-disk-deletes-unknown-files.md) |
| `Custodian::delete_deposit` | The same, and the key after the last | Also the custodian's own command. The accounts and the directory both show no other deposit. | [key](../bugs/ending-one-deposit-destroys-key-of-others.md) |
| The start of a deposited file | Deletes that deposit's other partial copies | They were never confirmed. | |
| `purge_files`, `purge_unlisted` | Delete a mirror's copies | A command. The second is refused until the catalog is read. | [read-only](../bugs/mirror-purge-reports-success-on-read-only-disk.md) |
| `mirror/removal.rs` | Hides, then deletes unlisted copies | 30 days of uptime, within 5% of the bytes | [seized key](../bugs/seized-key-fills-mirror-to-hide-more.md), [old catalog](../bugs/outdated-maintainer-signs-old-catalog.md) |
| `select_evicted` | Frees space | The quota or the disk requires it. | [full size](../bugs/full-size-mirror-drops-listed-files.md), [quota](../bugs/thousands-comma-divides-quota.md), [other disk](../bugs/full-deposit-disk-evicts-mirror-on-other-disk.md) |
| `mirror/queue.rs`, and resized copies | Delete a partial copy | It has no chunk, or another size than the catalog's. | |
| `CopyStore::delete_directory` | Deletes the mirror and its key | A quota of 0 that is written in `config.toml` | [default](../bugs/lost-configuration-destroys-mirror-copies.md), [unsaved](../bugs/unsaved-setting-is-applied.md) |
| `CopyStore::load_files` | Deletes a copy's file | It ends before its first chunk, or a whole copy has the same hash. One under another key stays. | [damage](../bugs/one-damaged-chunk-deletes-the-only-copy.md) |
| `catalogs.rs` | Deletes the maintainer's old shards | The new edition is stored, and no edition names them. | |

## The node's own state

| Place | What it does | Condition | Was wrong in |
| --- | --- | --- | --- |
| `atomic_file::write_file` | Replaces each document, and `config.toml` | A flushed copy is renamed, and the directory flushed. Only the test network's set-up skips the flush. | [proxy](../bugs/proxy-setting-lost-at-power-loss.md) |
| `delete_state` | The wipe, and the cleanup of an interrupted `init` | The command, or its exact mark. Only the node's own names. | [lock](../bugs/damaged-lock-file-destroys-identity.md), [backup](../bugs/import-deletes-the-backup-file.md), [restore](../bugs/page-restore-deletes-deposits.md) |
| `resolve_interrupted`, `encrypt_old_partials` | Overwrite plaintext when a passphrase is added | The encrypted copy is committed. | [lost file](../bugs/passphrase-hides-lost-files-and-races.md) |
| `discard_download`, `discard_downloads_except` | Delete partial downloads | Cancelled, or absent from a list that was not lost | [lost list](../bugs/lost-list-deletes-partial-downloads.md) |
| `Partial::open` | Starts a download again | Its tree is damaged, and not merely unreadable. | |
| `library/index.rs`, `library/log.rs` | Delete hash trees, and cut a log after its last intact batch | Trees and the index are computed again. | |
| A redirect | Replaces the signing key | Its export is confirmed. | [export](../bugs/failed-key-export-lets-redirect-erase-the-key.md) |
| The reserves, `api.json`, the login file, the lock and process files, the proxy's marker | Replaced or deleted | They hold nothing of the user's. | [marker](../bugs/setting-change-erases-lost-proxy-guard.md) |

## Commands that confirm a change

A change that takes something back applies in memory even if it cannot be saved, and the command then fails.

| Commands | Was wrong in |
| --- | --- |
| Settings, `init`, `backup import` | [flush](../bugs/restored-settings-lost-at-power-loss.md), [edited file](../bugs/confirmed-setting-is-not-saved-after-an-edit.md) |
| `passphrase` | [race](../bugs/passphrase-hides-lost-files-and-races.md) |
| `friend` and `entry` | [expiry](../bugs/confirmed-friendship-expires-with-the-invite.md) |
| `share`, `collection`, `publisher` and `follow` | [status](../bugs/unstored-share-commands.md), [repetition](../bugs/repeated-removal-hides-a-failed-save.md), [full disk](../bugs/follower-misses-revocation-on-full-disk.md) |
| `get` and `download` | [path](../bugs/download-moved-to-non-utf8-path-breaks-list.md), [progress](../bugs/verified-bytes-lost-at-power-loss.md) |
| `deposit`, at both ends | [publisher](../bugs/deposit-withdraw-on-full-disk-is-lost.md), [custodian](../bugs/read-only-custodian-confirms-withdrawal-and-serves-again.md), [release](../bugs/full-disk-at-release-time-releases-second-batch.md) |
| `mirror` and `catalog` | [flush](../bugs/purged-unlisted-copies-return-after-power-loss.md) |
| `wipe` | [status](../bugs/wipe-exits-0-with-missing-downloads.md), [read-only](../bugs/wipe-on-read-only-disk-leaves-node-serving.md) |
