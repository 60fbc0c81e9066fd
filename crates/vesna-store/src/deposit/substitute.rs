//! A deposit's directory that was created while the disk of the deposits was absent or empty.
//!
//! The publisher refills such a *substitute*, since the disk may be lost. The disk may also return
//! with files that were taken back meanwhile, so those retractions are recorded until then.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;
use vesna_proto::deposit::{DepositId, StoredFile};
use vesna_proto::mirror::CopyState;

use super::{DepositStore, KEY_DOCUMENTS, convert_error};
use crate::directory::DEPOSIT_DIRECTORY;
use crate::{CopyDescription, CopyStore, platform};

const RETRACTIONS: &str = "deposit-retractions";

/// The age from which a substitute no longer counts as an absent disk, and the exact record is erased.
const MAX_SUBSTITUTE_AGE: Duration = Duration::from_hours(30 * 24);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Retraction {
    Delete,
    Withhold,
}

/// What a publisher does to a stored file.
pub(super) enum Change<'a> {
    /// It is released, now or in its turn, under this description.
    Describe(&'a StoredFile),
    Retract(Retraction),
}

/// By the ID of the deposit, and by a keyed hash of the file's hash.
type Retractions = BTreeMap<DepositId, BTreeMap<ContentHash, Retraction>>;

/// The stem makes it a content file, which is deleted with the directory.
fn get_marker_path(directory: &Path) -> PathBuf {
    directory.join(format!("{}.substitute", ContentHash([0; 32])))
}

fn get_expired_marker_path(directory: &Path) -> PathBuf {
    get_marker_path(directory).with_extension("expired")
}

/// Which of a deposit's directories is in use.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum DirectoryKind {
    #[default]
    Original,
    Substitute,
    /// A substitute that has reached [`MAX_SUBSTITUTE_AGE`].
    Expired,
}

impl DepositStore {
    pub(super) fn read_directory_kind(&self, id: DepositId) -> DirectoryKind {
        if self.is_substitute(id) {
            DirectoryKind::Substitute
        } else if get_expired_marker_path(&self.get_path(id)).exists() {
            DirectoryKind::Expired
        } else {
            DirectoryKind::Original
        }
    }

    pub(super) fn get_loaded_kind(&self, id: DepositId) -> DirectoryKind {
        self.loaded_kinds.get(&id).copied().unwrap_or_default()
    }

    pub(super) fn is_substitute(&self, id: DepositId) -> bool {
        get_marker_path(&self.get_path(id)).exists()
    }

    /// Creates the directory of `id`, as a substitute if the deposits have a key but no directory.
    pub(super) fn create_directory(&self, id: DepositId) -> io::Result<()> {
        let path = self.get_path(id);
        if path.exists() {
            return Ok(());
        }
        let entries = fs::read_dir(self.directory.path().join(DEPOSIT_DIRECTORY));
        let has_disk = entries.into_iter().flatten().flatten().any(|entry| {
            entry.file_name().len() == id.to_string().len()
                && !get_marker_path(&entry.path()).exists()
        });
        let has_key = KEY_DOCUMENTS.iter().any(|name| self.directory.get_file_path(name).exists());
        platform::create_durable_directory(&path)?;
        if has_key && !has_disk {
            File::create(get_marker_path(&path))?;
            platform::sync_directory(&path)?;
        }
        Ok(())
    }

    /// Calls `apply`, which makes `changes` in the directory of `id` that is in use, and records
    /// them for its other directory. A failure of the record does not prevent the changes.
    pub(super) fn apply_changes<'a>(
        &self,
        id: DepositId,
        changes: impl Iterator<Item = (ContentHash, Change<'a>)>,
        apply: impl FnOnce(&CopyStore) -> io::Result<()>,
    ) -> io::Result<()> {
        let (store, changes) = (self.find_store(id)?, Vec::from_iter(changes));
        // Until the next check, `store` has the index of a substitute that a mount has covered.
        let kinds @ [kind, _] = [self.read_directory_kind(id), self.get_loaded_kind(id)];
        let mut covered_result = Ok(());
        // A record that could not be erased follows the changes, or it would undo a later rename.
        if kind == DirectoryKind::Original || matches!(self.load_covered_changes(id), Ok(Some(_))) {
            covered_result = self.record_covered_changes(id, &changes);
        }
        if kinds != [DirectoryKind::Original; 2] || self.has_original_changes(id) {
            covered_result = self.record_original_changes(id, &changes).and(covered_result);
        }
        apply(&store)?;
        match kinds.contains(&DirectoryKind::Substitute) {
            true => self.record_retractions(id, &changes).and(covered_result),
            false => covered_result,
        }
    }

    /// Turns a recorded deletion of `hash`, which is being sent again, into a withholding. That
    /// spares the partial copy, and the commit ends it.
    pub(super) fn cancel_deletion(&self, id: DepositId, hash: &ContentHash) -> io::Result<()> {
        let Some(retractions) = self.load_retractions()?.remove(&id) else { return Ok(()) };
        match retractions.contains_key(&compute_fingerprint(&*self.load_key()?, hash)) {
            true => self.record_retractions(id, &[(*hash, Change::Retract(Retraction::Withhold))]),
            false => Ok(()),
        }
    }

    fn record_retractions(
        &self,
        id: DepositId,
        changes: &[(ContentHash, Change)],
    ) -> io::Result<()> {
        let (key, old) = (self.load_key()?, self.load_retractions()?);
        let mut new = old.clone();
        let retractions = new.entry(id).or_default();
        for (hash, change) in changes {
            let fingerprint = compute_fingerprint(&key, hash);
            match *change {
                Change::Describe(_) => retractions.remove(&fingerprint),
                Change::Retract(retraction) => retractions.insert(fingerprint, retraction),
            };
        }
        new.retain(|_, retractions| !retractions.is_empty());
        if new == old { Ok(()) } else { self.save_map(RETRACTIONS, &new) }
    }

    /// Applies the records of `id` to `store`, and erases the one that was kept for it. A disk that
    /// was empty at the creation of the directory has a substitute too.
    pub(super) fn apply_retractions(&self, id: DepositId, store: &CopyStore) -> io::Result<()> {
        if !store.path().exists() {
            return Ok(());
        }
        let is_substitute = self.read_directory_kind(id) != DirectoryKind::Original;
        let retractions = self.load_retractions()?.remove(&id).unwrap_or_default();
        let covered_changes = match is_substitute {
            true => self.load_covered_changes(id)?,
            false => self.load_original_changes(id)?,
        };
        // A copy whose rename fails is withheld below.
        let _ = match &covered_changes {
            _ if !is_substitute => self.update_original_copies(id, store),
            Some(changes) => self.load_key().and_then(|key| changes.update_copies(&key, store)),
            None => Ok(()),
        };
        let rename_result =
            self.list_renamed_copies(id, store).and_then(|copies| withhold_copies(store, copies));
        if retractions.is_empty() && covered_changes.is_none() {
            rename_result?;
            if !is_substitute {
                // The next call tries again.
                let _ = self.erase_original_changes(id);
            }
            return Ok(());
        }
        let load_result = store.load_new_files();
        let (key, mut deleted, mut withheld) = (self.load_key()?, Vec::new(), Vec::new());
        for copy in store.list_copies() {
            let retraction = retractions.get(&compute_fingerprint(&key, &copy.file.hash)).copied();
            match retraction.or_else(|| covered_changes.as_ref()?.find_retraction(&key, &copy)) {
                Some(Retraction::Delete) => deleted.push(copy.file.hash),
                Some(Retraction::Withhold) => withheld.push(copy),
                None => {}
            }
        }
        let deletion_result =
            if deleted.is_empty() { Ok(()) } else { store.delete_copies(&deleted) };
        deletion_result.and(withhold_copies(store, withheld)).and(rename_result)?;
        // While a record stays, an unreadable file gets it when it is loaded.
        if !is_substitute {
            return load_result
                .and_then(|()| self.erase_retractions(id))
                .and_then(|()| self.erase_original_changes(id));
        }
        if covered_changes.is_some() {
            // The time below the mount does not count towards `MAX_SUBSTITUTE_AGE`.
            File::create(get_marker_path(store.path()))?.set_modified(SystemTime::now())?;
            return load_result.map_or(Ok(()), |()| self.register_substitute(id));
        }
        Ok(())
    }

    /// Marks the substitute of `id` as expired after [`MAX_SUBSTITUTE_AGE`].
    pub(super) fn expire_substitute(&self, id: DepositId, store: &CopyStore) -> io::Result<()> {
        let path = get_marker_path(&self.get_path(id));
        if path.metadata()?.modified()?.elapsed().is_ok_and(|age| age > MAX_SUBSTITUTE_AGE)
            && self.load_covered_changes(id)?.is_none()
        {
            self.apply_retractions(id, store)?;
            self.activate_original_changes(id)?;
            self.erase_retractions(id)?;
            fs::rename(path, get_expired_marker_path(&self.get_path(id)))?;
        }
        Ok(())
    }

    pub(super) fn erase_retractions(&self, id: DepositId) -> io::Result<()> {
        let mut retractions = self.load_retractions()?;
        retractions.remove(&id).map_or(Ok(()), |_| self.save_map(RETRACTIONS, &retractions))
    }

    fn load_retractions(&self) -> io::Result<Retractions> {
        Ok(self.directory.load_replaceable(RETRACTIONS).map_err(convert_error)?.unwrap_or_default())
    }

    /// Replaces the document `name` by `map`, or erases it if `map` is empty.
    pub(super) fn save_map(
        &self,
        name: &'static str,
        map: &BTreeMap<DepositId, impl Serialize>,
    ) -> io::Result<()> {
        match map.is_empty() {
            true => self.directory.destroy_document(name).map_err(convert_error),
            false => self.save_document(name, map),
        }
    }
}

fn withhold_copies(store: &CopyStore, mut copies: Vec<CopyDescription>) -> io::Result<()> {
    copies.retain(|copy| {
        copy.state != CopyState::Partial && copy.owner_data != StoredFile::WITHHELD_SERIAL
    });
    for copy in &mut copies {
        (copy.state, copy.owner_data) = (CopyState::Hidden, StoredFile::WITHHELD_SERIAL);
    }
    store.commit_copies(&copies)
}

pub(super) fn compute_fingerprint(key: &[u8; 32], hash: &ContentHash) -> ContentHash {
    let key = blake3::derive_key("vesna 3 deposit retraction", key);
    ContentHash(blake3::keyed_hash(&key, &hash.0).into())
}
