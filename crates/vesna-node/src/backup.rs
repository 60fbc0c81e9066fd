//! An identity, its friends, its settings and its publishing key as one encrypted file.
//!
//! A backup cannot know whom the user removed after it was made. So an import contacts no friend
//! until the user has confirmed that friend, and drops the open invites. Where it replaces a state
//! that can be read, it keeps that state's keys and restrictions too.

use std::io::Read;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vesna_link::Identity;
use vesna_proto::mirror::MirrorState;
use vesna_store::{
    BackupWriter, CopyBackup, DataDirectory, DepositBackup, DownloadInventory, IDENTITY_FORMAT,
    LibraryBackup, PublisherBackup, PublisherKey, Replacement, Snapshot, Spool, StateReader,
};

use crate::command::Command;
use crate::context::get_unix_time;
use crate::documents::{Document, FRIENDS_FORMAT};
use crate::friends::format::StoredFriends;
use crate::node::import_old_files;
use crate::quota::{StoredUsage, USAGE};
use crate::{Cause, Error, ErrorKind, Handle, Reply};

/// The content of a backup. `friends` is version 2 of that document.
#[derive(Serialize, Deserialize)]
struct Backup {
    identity: Identity,
    friends: StoredFriends,
    #[serde(default)]
    publishers: PublisherBackup,
    #[serde(default)]
    deposits: DepositBackup,
    /// Before release 0.3.0, the documents of those names stood for `deposits`.
    custodian: Option<serde_json::Value>,
    accounts: Option<serde_json::Value>,
    /// The catalog that the mirror follows, as any version of that document.
    mirror_catalog: Option<serde_json::Value>,
    /// Without them, a restored mirror would copy the files that its user has purged.
    mirror_purges: Option<MirrorState>,
    /// Absent up to release 0.3.0.
    #[serde(default)]
    copies: CopyBackup,
    /// Absent before release 0.2.0, as `usage` is.
    settings: Option<String>,
    #[serde(default)]
    usage: StoredUsage,
    /// Without it, a restored node would offer what was withdrawn, and trust revoked keys.
    #[serde(default)]
    library: LibraryBackup,
    /// The downloads without their names, so that a later wipe finds them.
    #[serde(default)]
    downloads: DownloadInventory,
    /// Whether `downloads` has every download until the restore, and not only until the backup.
    #[serde(skip)]
    has_all_downloads: bool,
}

#[derive(Debug, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
enum BackupError {
    #[error("{path:?} is not a backup of Vesna")]
    NotBackup { path: PathBuf },
}

impl Cause for BackupError {
    fn kind(&self) -> ErrorKind {
        ErrorKind::InvalidInput
    }
}

/// A decrypted backup.
pub struct OpenedBackup(Backup);

/// What a replaced state has, and the restored one would not, although it may have no other copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestoreLoss {
    /// A friend's deposit.
    Deposit,
    /// A publishing key that was never exported.
    PublishingKey,
}

/// Returns a backup of `data_directory`, whose node may be running, encrypted under
/// `backup_passphrase`. `passphrase` is the directory's own, and `settings` is the caller's stored
/// form of its [`crate::Config`]. It fails unless [`check_backup`] reads the result.
pub fn export_backup(
    data_directory: &Path,
    passphrase: Option<&str>,
    backup_passphrase: &str,
    settings: Option<String>,
) -> Result<Spool, Error> {
    import_old_files(data_directory, passphrase)?;
    let reader = &StateReader::open(data_directory, passphrase)?;
    let identity = (reader.load(IDENTITY_FORMAT)?)
        .ok_or_else(|| vesna_store::Error::NotInitialized { path: data_directory.to_owned() })?;
    let mut usage = read_usage(reader)?;
    usage.updated_at_unix_s = get_unix_time();
    let mut writer = BackupWriter::new(backup_passphrase, data_directory)?;
    let backup = Backup {
        identity,
        friends: reader.load(FRIENDS_FORMAT)?.unwrap_or_default(),
        publishers: PublisherBackup::read(reader)?,
        deposits: DepositBackup::export(reader, Some(&mut writer))?,
        custodian: None,
        accounts: None,
        mirror_catalog: reader.load(Document::Mirror.get_format())?,
        mirror_purges: CopyBackup::read_purges(reader)?,
        copies: CopyBackup::read(reader)?,
        settings,
        usage,
        library: LibraryBackup::export(reader, Some(&mut writer))?,
        downloads: read_downloads(reader)?.erase_names()?,
        has_all_downloads: false,
    };
    let mut content = writer.finish(&backup)?;
    drop(backup);
    check_backup(&mut content, data_directory, backup_passphrase)?;
    content.rewind();
    Ok(content)
}

/// Decrypts and parses all of `input`, as [`OpenedBackup::open`] does, but keeps no row. Returns the
/// user's own publishing key, if the backup has one.
pub fn check_backup(
    input: impl Read,
    path: &Path,
    passphrase: &str,
) -> Result<Option<PublisherKey>, Error> {
    Ok(read_backup(input, path, passphrase, |_, _| {})?.publishers.get_own_key())
}

fn read_backup(
    input: impl Read,
    path: &Path,
    passphrase: &str,
    visit_row: impl FnMut(&str, &str),
) -> Result<Backup, Error> {
    let backup = vesna_store::read_backup(input, passphrase, path, visit_row)?;
    Ok(backup.ok_or_else(|| BackupError::NotBackup { path: path.to_owned() })?)
}

/// Like [`Handle::confirm_backup`], for the stopped node in `data_directory`.
pub fn confirm_backup(
    data_directory: &Path,
    passphrase: Option<&str>,
    key: PublisherKey,
) -> Result<(), Error> {
    Ok(vesna_store::confirm_backup(&DataDirectory::open(data_directory, passphrase)?, key)?)
}

fn read_usage(reader: &StateReader) -> Result<StoredUsage, Error> {
    let ((), usage) =
        reader.read_tables(&[USAGE.name()])?.load_rows(USAGE)?.pop().unwrap_or_default();
    Ok(usage)
}

fn read_downloads(reader: &StateReader) -> Result<DownloadInventory, Error> {
    let snapshot = reader.read_tables(&DownloadInventory::TABLE_NAMES)?;
    Ok(DownloadInventory::from_snapshot(&snapshot, reader.path())?)
}

impl Handle {
    /// Records that the user has a backup with the publishing key `key`.
    pub fn confirm_backup(&self, key: PublisherKey) -> Reply<()> {
        self.query_library(move |library| Ok(library.publishers().confirm_backup(key)?))
    }

    /// Returns the withdrawals and release times that are in force, for [`OpenedBackup::merge`].
    /// It blocks, but waits for no command.
    pub fn export_restrictions(&self) -> Result<LibraryBackup, Error> {
        Ok(self.get_library().wait()?.export_restrictions()?)
    }

    /// Returns a reader of the node's data directory, which also works after the node has stopped.
    pub fn create_state_reader(&self) -> Reply<StateReader> {
        self.call(Command::Friends, |_, context| Ok(context.documents.directory.create_reader()))
    }
}

impl OpenedBackup {
    /// Decrypts the backup `content`, which was read from `path`.
    pub fn open(content: &[u8], path: &Path, passphrase: &str) -> Result<Self, Error> {
        let mut rows = Snapshot::default();
        let mut backup =
            read_backup(content, path, passphrase, |name, row| rows.add_exported_row(name, row))?;
        backup.deposits.take_exported_rows(&mut rows);
        backup.library.take_exported_rows(&mut rows);
        let damaged = || vesna_store::Error::Damaged { path: path.to_owned() };
        if let Some(restrictions) = backup.library.restrictions.take() {
            let rows =
                vesna_migrate::import_backup_exclusions(&restrictions).ok_or_else(damaged)?;
            backup.library.add_rows(rows);
            backup.downloads = vesna_migrate::read_backup_downloads(&restrictions);
        }
        backup.publishers = std::mem::take(&mut backup.publishers).mark_key_saved();
        // They may be another machine's. Only a replaced state has those of this one.
        backup.friends.proved_interfaces = None;
        Ok(Self(backup))
    }

    /// Returns the `settings` that were passed to [`export_backup`], for the caller to store.
    pub fn get_settings(&self) -> Option<&str> {
        self.0.settings.as_deref()
    }

    /// Returns the user's own key, if the backup has one.
    pub fn get_publishing_key(&self) -> Option<PublisherKey> {
        self.0.publishers.get_own_key()
    }

    /// Returns the number of friends' deposits to which the backup consents.
    pub fn count_deposits(&self) -> usize {
        self.0.deposits.count_accepted()
    }

    /// Leaves out the catalog that the mirror followed.
    pub fn remove_catalog(&mut self) {
        self.0.mirror_catalog = None;
    }

    /// Leaves out the key of the mirror's copies, which a node without a quota would delete.
    pub fn remove_mirror_key(&mut self) {
        self.0.copies.remove_mirror_key();
    }

    /// Returns what [`Self::merge`] cannot keep of `replaced`, if anything.
    pub fn find_loss(&self, replaced: &StateReader) -> Result<Option<RestoreLoss>, Error> {
        let (publishers, current) = if self.has_identity_of(replaced)? {
            self.merge_publishers(replaced, &LibraryBackup::read(replaced)?)?
        } else if self.0.deposits.lacks_deposit_of(replaced)? {
            return Ok(Some(RestoreLoss::Deposit));
        } else {
            (self.0.publishers.clone(), PublisherBackup::read(replaced)?)
        };
        Ok(publishers.lacks_only_key_of(&current).then_some(RestoreLoss::PublishingKey))
    }

    /// Returns the merged publishers, and those of `replaced`, whose library is `library`. Neither has
    /// a key that the backup or `replaced` knows to be revoked.
    fn merge_publishers(
        &self,
        replaced: &StateReader,
        library: &LibraryBackup,
    ) -> Result<(PublisherBackup, PublisherBackup), Error> {
        let (mut merged, mut current) =
            (self.0.publishers.clone(), PublisherBackup::read(replaced)?);
        let is_revoked = |key| library.has_revocation(key) || self.0.library.has_revocation(key);
        merged.erase_revoked_key(is_revoked);
        current.erase_revoked_key(is_revoked);
        merged.merge(&current);
        Ok((merged, current))
    }

    /// Adds the keys and the restrictions of `replaced`, the state of a stopped node, and
    /// `running_restrictions`, which that node had in memory. That state may be older or newer than
    /// the backup.
    ///
    /// Another identity gets only what belongs to the computer: its withdrawals, release times,
    /// proxies, network interfaces, traffic, mirror and downloads.
    pub fn merge(
        &mut self,
        replaced: &StateReader,
        running_restrictions: Option<LibraryBackup>,
    ) -> Result<(), Error> {
        let is_own = self.has_identity_of(replaced)?;
        let friends: StoredFriends = replaced.load(FRIENDS_FORMAT)?.unwrap_or_default();
        let mut downloads = read_downloads(replaced)?;
        let mut library = LibraryBackup::read(replaced)?;
        let publishers = is_own.then(|| self.merge_publishers(replaced, &library)).transpose()?;
        let backup = &mut self.0;
        if let Some((merged, current)) = publishers {
            backup.friends.merge_friends(&friends);
            backup.publishers = merged;
            let own_key = backup.publishers.get_own_key();
            if own_key == current.get_own_key() {
                backup.copies.merge_catalogs(replaced)?;
            }
            backup.deposits.merge(replaced)?;
            // The importer would put these over the newer rows.
            backup.custodian.take_if(|_| backup.deposits.has_depositor());
            backup.accounts.take_if(|_| backup.deposits.has_accounts());
        } else {
            library.remove_statements();
        }
        for library in running_restrictions.into_iter().chain([library]) {
            backup.library.merge(library)?;
        }
        backup.friends.merge_networks(&friends);
        backup.friends.merge_proxies(friends);
        backup.copies.merge_keys(replaced)?;
        let catalog = replaced.load(Document::Mirror.get_format())?;
        backup.mirror_catalog = choose_subscription(backup.mirror_catalog.take(), catalog);
        let purges = [backup.mirror_purges.take(), CopyBackup::read_purges(replaced)?];
        backup.mirror_purges = purges.into_iter().flatten().reduce(MirrorState::merge_purges);
        backup.usage.merge(read_usage(replaced)?);
        backup.has_all_downloads = is_own && !replaced.has_skipped_rows();
        if !backup.has_all_downloads || vesna_store::has_unrecorded_downloads(replaced.path()) {
            downloads.tombstones.append(&mut backup.downloads.tombstones);
        } else {
            downloads.add_found_tombstones(std::mem::take(&mut backup.downloads));
        }
        backup.downloads = downloads;
        Ok(())
    }

    /// Returns whether `replaced` has this identity, or has lost its own, which the restore repairs.
    fn has_identity_of(&self, replaced: &StateReader) -> Result<bool, Error> {
        let identity: Option<Identity> = replaced.load(IDENTITY_FORMAT)?;
        Ok(identity.is_none_or(|it| it.get_fingerprint() == self.0.identity.get_fingerprint()))
    }

    /// Saves all but the settings in the staged state of `replacement`. Returns the number of friends.
    pub fn restore(self, replacement: &Replacement) -> Result<usize, Error> {
        let directory = replacement.staged();
        let Backup {
            identity,
            mut friends,
            publishers,
            deposits,
            custodian,
            accounts,
            mirror_catalog,
            mirror_purges,
            copies,
            settings: _,
            usage,
            library,
            downloads,
            has_all_downloads,
        } = self.0;
        friends.prepare_restore();
        directory.save(FRIENDS_FORMAT, &friends)?;
        publishers.restore(directory)?;
        custodian.map_or(Ok(()), |document| directory.save("custodian", &document))?;
        accounts.map_or(Ok(()), |document| directory.save("accounts", &document))?;
        deposits.restore(directory, replacement.current())?;
        copies.restore(directory)?;
        mirror_catalog
            .filter(|document| !document.is_null())
            .map_or(Ok(()), |document| directory.save(Document::Mirror.get_format(), &document))?;
        mirror_purges
            .map_or(Ok(()), |purges| directory.save(vesna_store::MIRROR_PURGES, &purges))?;
        let mut changes = usage.to_changes();
        downloads.add_changes(replacement.current(), &mut changes);
        directory.commit(changes)?;
        if !has_all_downloads {
            directory.mark_unrecorded_downloads()?;
        }
        library.restore(directory)?;
        directory.save(IDENTITY_FORMAT, &identity)?;
        Ok(friends.records.len())
    }
}

/// Returns the mirror's document with the link that the user has chosen last. That of `replaced`
/// prevails if it has ended the choice, or if the documents have no times.
fn choose_subscription(
    backup: Option<serde_json::Value>,
    replaced: Option<serde_json::Value>,
) -> Option<serde_json::Value> {
    let get_time = |document: &serde_json::Value| document["followed_at_unix_s"].as_u64();
    match (backup, replaced) {
        (Some(backup), Some(replaced))
            if !replaced.is_null() && get_time(&backup) > get_time(&replaced) =>
        {
            Some(backup)
        }
        (backup, replaced) => replaced.or(backup),
    }
}
