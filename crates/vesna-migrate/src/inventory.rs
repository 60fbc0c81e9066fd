//! Reads the downloads of a data directory for its wipe, whether or not it has been imported.

use std::path::{Path, PathBuf};
use std::time::Duration;

use serde_json::Value;
use vesna_store::library_state::SHARES;
use vesna_store::{
    DocumentFormat, DownloadInventory, Error, ErrorKind, SealedFiles, SealedSnapshot,
};

use crate::IMPORTED;
use crate::downloads::Sources;
use crate::old::index::{self, Index};
use crate::old::restrictions::{self, Restrictions};
use crate::requests::document;

/// How long a transaction may delay a wipe. A node that runs gives its own list of the downloads.
const LOCK_TIMEOUT: Duration = Duration::from_millis(500);

/// The old shares, of which only the version matters: 0.2.0 removed their member `withdrawals`.
const OLD_SHARES: DocumentFormat = DocumentFormat::new("shares", &[Some, Some]);

/// The records of the downloads in memory, to be opened after a wipe has destroyed their files.
pub struct SealedInventory {
    data_directory: PathBuf,
    snapshot: Result<SealedSnapshot, Error>,
    old_files: Result<SealedFiles, Error>,
}

impl SealedInventory {
    /// Reads them without the lock of `data_directory`. Nothing may prevent a wipe, so a failure
    /// shows only in [`Self::open`].
    pub fn read(data_directory: &Path) -> Self {
        let data_directory = data_directory.canonicalize().unwrap_or(data_directory.to_owned());
        let table_names = [&DownloadInventory::TABLE_NAMES[..], &[SHARES.name(), IMPORTED.name()]];
        let mut file_names = vec![restrictions::NAME, "requests", "shares"];
        // A later index marks no download, and would only delay the wipe.
        if index::read_version(&data_directory).is_some_and(|version| version <= 2) {
            file_names.push(index::NAME);
        }
        Self {
            snapshot: SealedSnapshot::read_within(
                &data_directory,
                &table_names.concat(),
                LOCK_TIMEOUT,
            ),
            old_files: SealedFiles::read(&data_directory, &file_names),
            data_directory,
        }
    }

    /// Returns the downloads, and the message of an error that may hide others. Only an absent or
    /// wrong passphrase is a failure, since the caller can ask for that.
    pub fn open(
        &self,
        passphrase: Option<&str>,
    ) -> Result<(DownloadInventory, Option<String>), Error> {
        let mut damage = None;
        let current = match &self.snapshot {
            Ok(sealed) => record_damage(self.open_snapshot(sealed, passphrase), &mut damage)?,
            Err(error) => return Ok((DownloadInventory::default(), Some(error.to_string()))),
        };
        let (mut inventory, is_imported) = current.unwrap_or_default();
        let old = match &self.old_files {
            Ok(sealed) if !is_imported && !sealed.is_empty() => {
                record_damage(open_old_files(sealed, passphrase), &mut damage)?
            }
            Ok(_) => None,
            Err(error) => return Ok((inventory, Some(error.to_string()))),
        };
        if let Some((old, old_damage)) = old {
            inventory.files.extend(old.files);
            inventory.tombstones.extend(old.tombstones);
            inventory.share_paths.extend(old.share_paths);
            damage = damage.or(old_damage);
        }
        Ok((inventory, damage))
    }

    /// Returns the downloads in the database, and whether it has those of the old files.
    fn open_snapshot(
        &self,
        sealed: &SealedSnapshot,
        passphrase: Option<&str>,
    ) -> Result<(DownloadInventory, bool), Error> {
        let snapshot = sealed.open(passphrase)?;
        let mut inventory = DownloadInventory::from_snapshot(&snapshot, &self.data_directory)?;
        let shares = snapshot.load_rows(SHARES)?.into_iter();
        inventory.share_paths = shares.map(|(_, share)| share.path).collect();
        Ok((inventory, !snapshot.load_rows(IMPORTED)?.is_empty()))
    }
}

/// Returns the downloads that the intact ones of the old files know, and why others may be unknown.
fn open_old_files(
    sealed: &SealedFiles,
    passphrase: Option<&str>,
) -> Result<(DownloadInventory, Option<String>), Error> {
    let (files, mut damage) = (sealed.open(passphrase)?, None);
    let restrictions = record_damage(Restrictions::read(&files), &mut damage)?.flatten();
    let requests = record_damage(document::read(&files), &mut damage)?.unwrap_or_default();
    let shares = record_damage(files.load::<Value>(OLD_SHARES), &mut damage)?.flatten();
    let share_rules = shares.as_ref().map(|shares| &shares["shares"]).and_then(Value::as_array);
    if restrictions.is_none()
        && share_rules.is_some()
        && shares.as_ref().is_some_and(|shares| shares["withdrawals"].is_null())
    {
        let path = files.path().join("restrictions.vesna");
        damage.get_or_insert(Error::Damaged { path }.to_string());
    }
    let (restrictions, index) = (restrictions.unwrap_or_default(), Index::read(&files));
    let mut inventory =
        Sources::new(files.path(), &restrictions, &index, &requests).build_inventory();
    let share_paths = share_rules.into_iter().flatten().filter_map(|rule| rule["path"].as_str());
    inventory.share_paths = share_paths.map(PathBuf::from).collect();
    Ok((inventory, damage))
}

/// Stores the message of the first error in `damage`, unless the error is about the passphrase.
fn record_damage<T>(
    result: Result<T, Error>,
    damage: &mut Option<String>,
) -> Result<Option<T>, Error> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(error) if error.kind() == ErrorKind::Passphrase => Err(error),
        Err(error) => {
            damage.get_or_insert(error.to_string());
            Ok(None)
        }
    }
}
