# Every place that destroys something, and every command that confirms

Two rounds fixed listed bugs and missed their relatives. So the source was searched for each call that deletes, truncates or renames a file
or a copy, and the API for each route that changes something. Each was read against two rules:

- Only a stored, explicit command destroys anything, and only the content that it named. Unknown deletes nothing.
- A command replies only when its change is durable, and otherwise fails.

Reading was not enough: independent tests later found bugs in places that had passed. [The list of bugs](bugs.md) has all of them.

## The user's files

| Place | What it does | Condition | Was wrong in |
| --- | --- | --- | --- |
| `RecordedFile::delete` | Deletes a download, for Delete and the wipe | The node created it, it has the hash, and its disk is present. | [origin](bug-wipe-deletes-own-shared-original.md), [hash](bug-wipe-deletes-changed-file-of-equal-size.md), [swap](bug-swapped-downloads-delete-wrong-file.md) |
| `delete_saved_file`, forced | Deletes an altered download | `--force`, or the dialog listed that file | [dialog](bug-delete-dialog-omits-hidden-files.md) |
| `remove_empty_directories`, `clean_up_directory` | Remove directories | `rmdir`, so only empty ones | |
| `rename_to_destination` | Gives a download its name | Verified and flushed, and the intent is recorded. It replaces nothing. | [kill](bug-kill-before-rename-loses-download.md), [absent disk](bug-download-saved-below-unmounted-disk.md); [open on exFAT](bug-rename-race-without-noreplace.md) |
| `move_saved_file` | Renames or retracts an episode | It has the hash, and the edition's key is not revoked. It replaces nothing. | [restart](bug-restart-during-edition-renames-misnames-files.md), [key](bug-revoked-key-replaces-genuine-episodes.md) |
| `delete_recorded_files` | Deletes a temporary file in a destination | A flushed record has its random name. | |
| `create_file` | Writes a backup, a key, a revocation or a recovered file | It replaces nothing. | [flush](bug-exported-backup-lost-at-power-loss.md) |

## Copies for others

| Place | What it does | Condition | Was wrong in |
| --- | --- | --- | --- |
| `Request::Withdraw` | Deletes deposited files | The ledger has a command for that hash, or a successor of the edition is released. An edit only withholds. | [restart](bug-restart-withdraws-deposited-catalog-shards.md), [name](bug-reused-file-name-deletes-only-deposited-copy.md), [lost list](bug-lost-share-list-deletes-the-whole-deposit.md), [missing file](bug-share-remove-deletes-missing-only-copy.md) |
| `Request::End` | Deletes a deposit | `deposit stop`, and the custodian has no recording that the publisher lacks when it lists the deposit, except withdrawn ones. The content is not hashed. | [later loss](bug-former-custodian-deletes-a-file-lost-after-the-command.md), [damage](bug-deposit-stop-deletes-only-intact-copy.md), [scan](bug-deposit-stop-before-scan-deletes-only-copy.md), [old disk](bug-stop-from-old-disk-deletes-unknown-files.md) |
| `Custodian::delete_deposit` | The same, and the key after the last | Also the custodian's own command. The accounts and the directory both show no other deposit. | [key](bug-ending-one-deposit-destroys-key-of-others.md) |
| The start of a deposited file | Deletes that deposit's other partial copies | They were never confirmed. | |
| `purge_files`, `purge_unlisted` | Delete a mirror's copies | A command. The second is refused until the catalog is read. | [read-only](bug-mirror-purge-reports-success-on-read-only-disk.md) |
| `mirror/removal.rs` | Hides, then deletes unlisted copies | 30 days of uptime, within 5% of the bytes | [seized key](bug-seized-key-fills-mirror-to-hide-more.md), [old catalog](bug-outdated-maintainer-signs-old-catalog.md) |
| `select_evicted` | Frees space | The quota or the disk requires it. | [full size](bug-full-size-mirror-drops-listed-files.md), [quota](bug-thousands-comma-divides-quota.md), [other disk](bug-full-deposit-disk-evicts-mirror-on-other-disk.md) |
| `mirror/queue.rs`, and resized copies | Delete a partial copy | It has no chunk, or another size than the catalog's. | |
| `CopyStore::delete_directory` | Deletes the mirror and its key | A quota of 0 that is written in `config.toml` | [default](bug-lost-configuration-destroys-mirror-copies.md), [unsaved](bug-unsaved-setting-is-applied.md) |
| `CopyStore::load_files` | Deletes a copy's file | It ends before its first chunk, or a whole copy has the same hash. One under another key stays. | [damage](bug-one-damaged-chunk-deletes-the-only-copy.md) |
| `catalogs.rs` | Deletes the maintainer's old shards | The new edition is stored, and no edition names them. | |

## The node's own state

| Place | What it does | Condition | Was wrong in |
| --- | --- | --- | --- |
| `atomic_file::write_file` | Replaces each document, and `config.toml` | A flushed copy is renamed, and the directory flushed. Only the test network's set-up skips the flush. | [proxy](bug-proxy-setting-lost-at-power-loss.md) |
| `delete_state` | The wipe, and the cleanup of an interrupted `init` | The command, or its exact mark. Only the node's own names. | [lock](bug-damaged-lock-file-destroys-identity.md), [backup](bug-import-deletes-the-backup-file.md), [restore](bug-page-restore-deletes-deposits.md) |
| `resolve_interrupted`, `encrypt_old_partials` | Overwrite plaintext when a passphrase is added | The encrypted copy is committed. | [lost file](bug-passphrase-hides-lost-files-and-races.md) |
| `discard_download`, `discard_downloads_except` | Delete partial downloads | Cancelled, or absent from a list that was not lost | [lost list](bug-lost-list-deletes-partial-downloads.md) |
| `Partial::open` | Starts a download again | Its tree is damaged, and not merely unreadable. | |
| `library/index.rs`, `library/log.rs` | Delete hash trees, and cut a log after its last intact batch | Trees and the index are computed again. | |
| A redirect | Replaces the signing key | Its export is confirmed. | [export](bug-failed-key-export-lets-redirect-erase-the-key.md) |
| The reserves, `api.json`, the login file, the lock and process files, the proxy's marker | Replaced or deleted | They hold nothing of the user's. | [marker](bug-setting-change-erases-lost-proxy-guard.md) |

## Commands that confirm a change

A change that takes something back applies in memory even if it cannot be saved, and the command then fails.

| Commands | Was wrong in |
| --- | --- |
| Settings, `init`, `backup import` | [flush](bug-restored-settings-lost-at-power-loss.md), [edited file](bug-confirmed-setting-is-not-saved-after-an-edit.md) |
| `passphrase` | [race](bug-passphrase-hides-lost-files-and-races.md) |
| `friend` and `entry` | [expiry](bug-confirmed-friendship-expires-with-the-invite.md) |
| `share`, `collection`, `publisher` and `follow` | [status](bug-unstored-share-commands.md), [repetition](bug-repeated-removal-hides-a-failed-save.md), [full disk](bug-follower-misses-revocation-on-full-disk.md) |
| `get` and `download` | [path](bug-download-moved-to-non-utf8-path-breaks-list.md), [progress](bug-verified-bytes-lost-at-power-loss.md) |
| `deposit`, at both ends | [publisher](bug-deposit-withdraw-on-full-disk-is-lost.md), [custodian](bug-read-only-custodian-confirms-withdrawal-and-serves-again.md), [release](bug-full-disk-at-release-time-releases-second-batch.md) |
| `mirror` and `catalog` | [flush](bug-purged-unlisted-copies-return-after-power-loss.md) |
| `wipe` | [status](bug-wipe-exits-0-with-missing-downloads.md), [read-only](bug-wipe-on-read-only-disk-leaves-node-serving.md) |
