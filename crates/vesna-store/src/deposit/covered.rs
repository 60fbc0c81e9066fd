//! What has become of the copies in a [substitute](super::substitute) that a mount covers.
//!
//! The node cannot reach those copies, and they return at the next start without the disk. So the
//! changes are recorded until then, however long that takes. The record identifies no deleted file.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use serde::{Deserialize, Serialize};
use vesna_proto::deposit::{DepositId, StoredFile};
use vesna_proto::mirror::CopyState;
use vesna_proto::{ContentHash, FileInfo};

use super::substitute::{Change, Retraction, compute_fingerprint};
use super::{DepositStore, convert_error};
use crate::directory::Cipher;
use crate::{CopyDescription, CopyStore};

const SUBSTITUTES: &str = "deposit-substitutes";

const PATH_LABEL: &str = "deposit path";

/// The deposits that have a substitute. The value is `None` while that is in use.
type Substitutes = BTreeMap<DepositId, Option<CoveredChanges>>;

/// The changes since a substitute was last in use.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct CoveredChanges {
    /// The stored files that were withheld, renamed or stored again, by their fingerprints.
    files: BTreeMap<ContentHash, ChangedFile>,
    /// The serial of each deleted file, and one byte of its fingerprint.
    tombstones: BTreeSet<(u64, u8)>,
    /// Two bytes of the fingerprint of each retracted file whose serial is unknown.
    prefixes: BTreeSet<[u8; 2]>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct ChangedFile {
    /// The serial before the first change.
    serial: Option<u64>,
    /// The fingerprint of the directory and the name, unless the file is withheld.
    path: Option<ContentHash>,
    /// The directory and the name, encrypted. Without them, a copy under another path is withheld.
    #[serde(default, skip_serializing_if = "Vec::is_empty", with = "hex")]
    sealed_path: Vec<u8>,
    /// The serial of the last description, if the file was postponed and is not withheld.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    last_serial: Option<u64>,
}

impl ChangedFile {
    fn new(serial: Option<u64>) -> Self {
        Self { serial, path: None, sealed_path: Vec::new(), last_serial: None }
    }

    fn set_description(&mut self, key: &[u8; 32], stored: &StoredFile, is_postponed: bool) {
        let file = &stored.file;
        self.last_serial = is_postponed.then_some(stored.serial);
        let path = Some(compute_path_fingerprint(key, file));
        if std::mem::replace(&mut self.path, path) != path {
            let plaintext = serde_json::to_vec(&(&file.directory, &file.name)).ok();
            let sealed = plaintext.and_then(|text| derive_cipher(key).seal(PATH_LABEL, &text).ok());
            self.sealed_path = sealed.unwrap_or_default();
        }
    }
}

impl CoveredChanges {
    /// Returns what the substitute has to do with `copy`. `key` is that of the deposits.
    pub(super) fn find_retraction(
        &self,
        key: &[u8; 32],
        copy: &CopyDescription,
    ) -> Option<Retraction> {
        let fingerprint = compute_fingerprint(key, &copy.file.hash);
        let prefix = get_prefix(&fingerprint);
        let is_outdated = match self.files.get(&fingerprint) {
            Some(changed) => changed.path != Some(compute_path_fingerprint(key, &copy.file)),
            None if self.tombstones.contains(&(copy.owner_data, prefix[0])) => {
                return Some(Retraction::Delete);
            }
            // A prefix may be that of another file, so it deletes nothing.
            None => self.prefixes.contains(&prefix),
        };
        is_outdated.then_some(Retraction::Withhold)
    }

    /// Returns whether `file` has another path than the last recorded one.
    pub(super) fn is_renamed(&self, key: &[u8; 32], file: &FileInfo) -> bool {
        let changed = self.files.get(&compute_fingerprint(key, &file.hash));
        (changed.and_then(|changed| changed.path))
            .is_some_and(|path| path != compute_path_fingerprint(key, file))
    }

    /// Returns whether `stored` was postponed: `store` has it withheld or under another serial, or
    /// has deleted it. Any other file may have a serial that a restored publisher has reissued, which
    /// has no order relative to those of an absent disk.
    fn is_postponed(&self, key: &[u8; 32], stored: &StoredFile, store: &CopyStore) -> bool {
        let fingerprint = compute_fingerprint(key, &stored.file.hash);
        let has_other_serial = store.get_description(&stored.file.hash).is_some_and(|copy| {
            copy.state != CopyState::Partial && copy.owner_data != stored.serial
        });
        has_other_serial
            || match self.files.get(&fingerprint) {
                Some(changed) => changed.last_serial.is_some(),
                None => self.tombstones.iter().any(|&(_, byte)| byte == fingerprint.0[0]),
            }
    }

    /// Records the path of `stored`, and its serial unless the file has a record.
    pub(super) fn record_path(&mut self, key: &[u8; 32], stored: &StoredFile, store: &CopyStore) {
        let fingerprint = compute_fingerprint(key, &stored.file.hash);
        let is_postponed = self.is_postponed(key, stored, store);
        let changed =
            self.files.entry(fingerprint).or_insert(ChangedFile::new(Some(stored.serial)));
        changed.set_description(key, stored, is_postponed);
    }

    /// Gives the copies in `store` their last recorded paths, and raises the serial of a waiting one
    /// to the last recorded one, since the file was postponed. They keep their states.
    pub(super) fn update_copies(&self, key: &[u8; 32], store: &CopyStore) -> io::Result<()> {
        let update_copy = |mut copy: CopyDescription| {
            let changed = self.files.get(&compute_fingerprint(key, &copy.file.hash))?;
            let new_serial = (changed.last_serial)
                .filter(|&serial| copy.state == CopyState::Hidden && serial > copy.owner_data);
            if self.is_renamed(key, &copy.file) {
                let plaintext = derive_cipher(key).open(PATH_LABEL, &changed.sealed_path)?;
                (copy.file.directory, copy.file.name) = serde_json::from_slice(&plaintext).ok()?;
            } else if new_serial.is_none() {
                return None;
            }
            copy.owner_data = new_serial.unwrap_or(copy.owner_data);
            Some(copy)
        };
        let copies = store.list_copies().into_iter().filter(|copy| {
            copy.state != CopyState::Partial && copy.owner_data != StoredFile::WITHHELD_SERIAL
        });
        let copies = Vec::from_iter(copies.filter_map(update_copy));
        if copies.is_empty() { Ok(()) } else { store.commit_copies(&copies) }
    }

    /// Records `change` of the file `hash`, before it is made in `store`.
    pub(super) fn record_change(
        &mut self,
        key: &[u8; 32],
        (hash, change): &(ContentHash, Change),
        store: &CopyStore,
    ) {
        let old_copy = store.get_description(hash).filter(|copy| copy.state != CopyState::Partial);
        let fingerprint = compute_fingerprint(key, hash);
        let is_postponed =
            matches!(change, Change::Describe(stored) if self.is_postponed(key, stored, store));
        let (prefix, recorded) = (get_prefix(&fingerprint), self.files.remove(&fingerprint));
        let old_serial = old_copy.as_ref().map(|copy| copy.owner_data);
        let serial = (recorded.as_ref().map_or(old_serial, |changed| changed.serial))
            .filter(|&serial| serial != StoredFile::WITHHELD_SERIAL);
        match (change, serial) {
            (Change::Describe(stored), _) => {
                let is_changed = match old_copy {
                    Some(copy) => copy.file != stored.file || copy.owner_data != stored.serial,
                    None => {
                        self.prefixes.contains(&prefix)
                            || self.tombstones.iter().any(|&(_, byte)| byte == prefix[0])
                    }
                };
                if is_changed || recorded.is_some() {
                    let mut changed =
                        ChangedFile { serial, ..recorded.unwrap_or(ChangedFile::new(None)) };
                    changed.set_description(key, stored, is_postponed);
                    self.files.insert(fingerprint, changed);
                }
            }
            (Change::Retract(Retraction::Withhold), _) => {
                self.files.insert(fingerprint, ChangedFile::new(serial));
            }
            (Change::Retract(Retraction::Delete), Some(serial)) => {
                self.tombstones.insert((serial, prefix[0]));
            }
            (Change::Retract(Retraction::Delete), None) => _ = self.prefixes.insert(prefix),
        }
    }
}

impl DepositStore {
    /// Records `changes` if `id` has a substitute that is not in use. Call it before they are made.
    pub(super) fn record_covered_changes(
        &self,
        id: DepositId,
        changes: &[(ContentHash, Change)],
    ) -> io::Result<()> {
        self.update_substitutes(|substitutes| {
            if let Some(covered) = substitutes.get_mut(&id) {
                let (key, covered) = (self.load_key()?, covered.get_or_insert_default());
                for change in changes {
                    covered.record_change(&key, change, &*self.find_store(id)?);
                }
            }
            Ok(())
        })
    }

    /// Returns the changes that the substitute of `id` lacks, if a mount has covered it.
    pub(super) fn load_covered_changes(&self, id: DepositId) -> io::Result<Option<CoveredChanges>> {
        Ok(self.load_substitutes()?.remove(&id).flatten())
    }

    /// Records that `id` has a substitute, which is in use and lacks no change.
    pub(super) fn register_substitute(&self, id: DepositId) -> io::Result<()> {
        self.update_substitutes(|substitutes| {
            substitutes.insert(id, None);
            Ok(())
        })
    }

    pub(super) fn unregister_substitute(&self, id: DepositId) -> io::Result<()> {
        self.update_substitutes(|substitutes| {
            substitutes.remove(&id);
            Ok(())
        })
    }

    fn load_substitutes(&self) -> io::Result<Substitutes> {
        Ok(self.directory.load_replaceable(SUBSTITUTES).map_err(convert_error)?.unwrap_or_default())
    }

    fn update_substitutes(
        &self,
        update: impl FnOnce(&mut Substitutes) -> io::Result<()>,
    ) -> io::Result<()> {
        let old = self.load_substitutes()?;
        let mut new = old.clone();
        update(&mut new)?;
        if new == old { Ok(()) } else { self.save_map(SUBSTITUTES, &new) }
    }
}

fn derive_cipher(key: &[u8; 32]) -> Cipher {
    Cipher::from_key(blake3::derive_key("vesna 3 deposit path", key).into())
}

fn get_prefix(fingerprint: &ContentHash) -> [u8; 2] {
    [fingerprint.0[0], fingerprint.0[1]]
}

fn compute_path_fingerprint(key: &[u8; 32], file: &FileInfo) -> ContentHash {
    let path = format!("{}/{}", file.directory, file.name);
    compute_fingerprint(key, &ContentHash::from_content(path.as_bytes()))
}
