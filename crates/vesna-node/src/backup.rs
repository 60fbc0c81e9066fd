//! An identity, its friends, its settings and its publishing key as one encrypted file.
//!
//! A backup cannot know whom the user removed after it was made. So an import contacts no friend
//! until the user has confirmed that friend, and drops the open invites.

use std::path::Path;

use serde::{Deserialize, Serialize};
use vesna_link::Identity;
use vesna_proto::mirror::MirrorState;
use vesna_store::{
    DataDirectory, DepositBackup, DetachedDocument, DownloadInventory, IDENTITY_FORMAT,
    LibraryBackup, PUBLISHERS, SealedSnapshot,
};
use zeroize::Zeroizing;

use crate::command::Command;
use crate::context::get_unix_time;
use crate::documents::{Document, FRIENDS_FORMAT};
use crate::error::system::SystemError;
use crate::friends::format::StoredFriends;
use crate::node::import_old_files;
use crate::quota::{StoredUsage, USAGE};
use crate::{Error, Handle, Reply};

/// The content of a backup of version 1. `friends` is version 2 of that document.
#[derive(Serialize, Deserialize)]
struct Backup {
    identity: Identity,
    friends: StoredFriends,
    /// The publishing key and the known publishers, as any version of that document.
    publishers: Option<serde_json::Value>,
    #[serde(default)]
    deposits: DepositBackup,
    /// Before release 0.3.0, the documents of those names stood for `deposits`.
    custodian: Option<serde_json::Value>,
    accounts: Option<serde_json::Value>,
    /// The catalog that the mirror follows, as any version of that document.
    mirror_catalog: Option<serde_json::Value>,
    /// Without them, a restored mirror would copy the files that its user has purged.
    mirror_purges: Option<MirrorState>,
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

/// A decrypted backup.
pub struct OpenedBackup(Backup);

/// Returns a backup of `data_directory`, whose node may be running, encrypted under
/// `backup_passphrase`. `passphrase` is the directory's own, and `settings` is the caller's stored
/// form of its [`crate::Config`].
pub fn export_backup(
    data_directory: &Path,
    passphrase: Option<&str>,
    backup_passphrase: &str,
    settings: Option<String>,
) -> Result<Vec<u8>, Error> {
    import_old_files(data_directory, passphrase)?;
    let identity = DetachedDocument::load(data_directory, IDENTITY_FORMAT, passphrase)?
        .ok_or_else(|| vesna_store::Error::NotInitialized { path: data_directory.to_owned() })?;
    let friends =
        DetachedDocument::load(data_directory, FRIENDS_FORMAT, passphrase)?.unwrap_or_default();
    let publishers = DetachedDocument::load(data_directory, PUBLISHERS, passphrase)?;
    let mirror_catalog =
        DetachedDocument::load(data_directory, Document::Mirror.get_format(), passphrase)?;
    let table_names = [&[USAGE.name()][..], &DownloadInventory::TABLE_NAMES];
    let snapshot = SealedSnapshot::read(data_directory, &table_names.concat())?.open(passphrase)?;
    let ((), mut usage) = snapshot.load_rows(USAGE)?.pop().unwrap_or_default();
    usage.updated_at_unix_s = get_unix_time();
    let json = serde_json::to_vec(&Backup {
        identity,
        friends,
        publishers,
        deposits: DepositBackup::read(data_directory, passphrase)?,
        custodian: None,
        accounts: None,
        mirror_catalog,
        mirror_purges: vesna_store::read_mirror_purges(data_directory, passphrase)?,
        settings,
        usage,
        library: LibraryBackup::read(data_directory, passphrase)?,
        downloads: DownloadInventory::from_snapshot(&snapshot, data_directory)?.erase_names()?,
        has_all_downloads: false,
    })
    .map_err(|error| SystemError::from_failure("encode the backup", error))?;
    Ok(vesna_store::seal_archive(&Zeroizing::new(json), backup_passphrase, data_directory)?)
}

impl Handle {
    /// Returns whether the node has a publishing key that neither `backup` nor a key file has.
    pub fn has_only_key_copy(&self, backup: &OpenedBackup) -> Reply<bool> {
        let document = backup.0.publishers.clone();
        self.query_library(move |library| {
            Ok(library.publishers().has_only_key_copy(document.as_ref()))
        })
    }

    /// Gives `backup` the proxies of this node, which it may be older than.
    pub fn copy_proxies(&self, backup: &mut OpenedBackup) -> Result<(), Error> {
        let current = self.call(Command::Friends, |friends, _| Ok(friends.to_document())).wait()?;
        backup.0.friends.merge_proxies(current);
        Ok(())
    }

    /// Returns whether `backup` has the identity of this node.
    pub fn is_own_backup(&self, backup: &OpenedBackup) -> Reply<bool> {
        let fingerprint = backup.0.identity.get_fingerprint();
        self.call(Command::Friends, move |friends, _| {
            Ok(friends.get_own_fingerprint() == fingerprint)
        })
    }
}

impl OpenedBackup {
    /// Decrypts the backup `content`, which was read from `path`.
    pub fn open(content: &[u8], path: &Path, passphrase: &str) -> Result<Self, Error> {
        let json = vesna_store::unseal_archive(content, passphrase, path)?;
        let damaged = |_| vesna_store::Error::Damaged { path: path.to_owned() };
        let mut backup: Backup = serde_json::from_slice(&json).map_err(damaged)?;
        if let Some(restrictions) = &backup.library.restrictions {
            // A restore wipes first, so it must not find this out later.
            if vesna_migrate::import_backup_exclusions(restrictions).is_none() {
                return Err(vesna_store::Error::Damaged { path: path.to_owned() }.into());
            }
            backup.downloads = vesna_migrate::read_backup_downloads(restrictions);
        }
        Ok(Self(backup))
    }

    /// Returns the `settings` that were passed to [`export_backup`], for the caller to store.
    pub fn get_settings(&self) -> Option<&str> {
        self.0.settings.as_deref()
    }

    /// Leaves out the catalog that the mirror followed.
    pub fn remove_catalog(&mut self) {
        self.0.mirror_catalog = None;
    }

    /// Takes the downloads `current` of the node that the restore replaces. With `is_own_backup`,
    /// they include all that the backup knows.
    pub fn merge_downloads(&mut self, mut current: DownloadInventory, is_own_backup: bool) {
        if !is_own_backup {
            current.tombstones.append(&mut self.0.downloads.tombstones);
        }
        self.0.downloads = current;
        self.0.has_all_downloads = is_own_backup;
    }

    /// Saves all but the settings in the newly created `directory`, with the identity last.
    /// Returns the number of friends.
    pub fn restore(self, directory: &DataDirectory) -> Result<usize, Error> {
        let Backup {
            identity,
            mut friends,
            publishers,
            deposits,
            custodian,
            accounts,
            mirror_catalog,
            mirror_purges,
            settings: _,
            usage,
            library,
            downloads,
            has_all_downloads,
        } = self.0;
        friends.records.iter_mut().for_each(|record| record.link.expire_invite());
        friends.records.retain(|record| record.link.has_secret());
        for record in &mut friends.records {
            record.is_held = true;
            record.link.skip_used_serials();
        }
        // The vacancies of that time may have been filled since.
        if !friends.records.is_empty() {
            friends.trust.entry_vacancy_count = 0;
        }

        directory.save(FRIENDS_FORMAT, &friends)?;
        publishers.map_or(Ok(()), |document| directory.save(PUBLISHERS, &document))?;
        custodian.map_or(Ok(()), |document| directory.save("custodian", &document))?;
        accounts.map_or(Ok(()), |document| directory.save("accounts", &document))?;
        deposits.restore(directory)?;
        mirror_catalog
            .map_or(Ok(()), |document| directory.save(Document::Mirror.get_format(), &document))?;
        mirror_purges
            .map_or(Ok(()), |purges| directory.save(vesna_store::MIRROR_PURGES, &purges))?;
        let mut changes = usage.to_changes();
        downloads.add_changes(directory, &mut changes);
        directory.commit(changes)?;
        if !has_all_downloads {
            directory.mark_unrecorded_downloads()?;
        }
        if let Some(restrictions) = &library.restrictions {
            let damaged = || vesna_store::Error::Damaged { path: directory.path().to_owned() };
            directory.commit(
                vesna_migrate::import_backup_exclusions(restrictions).ok_or_else(damaged)?,
            )?;
        }
        library.restore(directory)?;
        directory.save(IDENTITY_FORMAT, &identity)?;
        Ok(friends.records.len())
    }
}
