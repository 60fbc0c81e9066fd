//! What a custodian confirmed while one of a deposit's two directories was out of reach.
//!
//! Without its disk, a custodian created a *substitute* below the mount point. It recorded each
//! change for the directory that was not in use, under a keyed *fingerprint* of the file's hash.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vesna_deposit::DepositId;
use vesna_proto::{ContentHash, FileInfo};
use vesna_store::{CopyDescription, DataDirectory, Error};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Retraction {
    Delete,
    Withhold,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum DirectoryKind {
    Original,
    Substitute,
}

/// The records of one deposit.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Retractions {
    /// By fingerprint. It was erased 30 days after the substitute was created.
    exact: BTreeMap<ContentHash, Retraction>,
    /// What the original directory has missed.
    original: Original,
    /// What the substitute has missed.
    substitute: Option<Changes>,
}

#[derive(Default, Serialize, Deserialize)]
struct Original {
    changes: Changes,
    /// Whether the exact record is erased, so that `changes` has the retractions too.
    is_expired: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Changes {
    /// By fingerprint.
    files: BTreeMap<ContentHash, ChangedFile>,
    /// The serial of each deleted file, and one byte of its fingerprint.
    tombstones: BTreeSet<(u64, u8)>,
    /// Two bytes of the fingerprint of each retracted file whose serial is unknown.
    prefixes: BTreeSet<[u8; 2]>,
}

#[derive(Serialize, Deserialize)]
struct ChangedFile {
    /// The fingerprint of the directory and the name, unless the file is withheld.
    path: Option<ContentHash>,
    /// The serial of a file that was postponed.
    last_serial: Option<u64>,
}

impl Retractions {
    pub(super) fn load(directory: &DataDirectory, id: DepositId) -> Result<Self, Error> {
        Ok(Self {
            exact: load_record(directory, "deposit-retractions", id)?.unwrap_or_default(),
            original: load_record(directory, "deposit-originals", id)?.unwrap_or_default(),
            substitute: load_record(directory, "deposit-substitutes", id)?.flatten(),
        })
    }

    /// Returns whether a mount has covered a substitute that has missed changes.
    pub(super) fn has_covered_substitute(&self) -> bool {
        self.substitute.is_some()
    }

    /// Returns what has become of `copy`, which is in the directory of `kind`. A copy that has
    /// missed a rename is withheld until the manifest has its name.
    pub(super) fn find_retraction(
        &self,
        key: &[u8; 32],
        kind: DirectoryKind,
        copy: &CopyDescription,
    ) -> Option<Retraction> {
        let fingerprint = compute_fingerprint(key, &copy.file.hash);
        if let Some(&retraction) = self.exact.get(&fingerprint) {
            return Some(retraction);
        }
        let changes = self.get_changes(kind)?;
        let has_retractions = kind == DirectoryKind::Substitute || self.original.is_expired;
        let prefix = [fingerprint.0[0], fingerprint.0[1]];
        let is_outdated = match changes.files.get(&fingerprint).map(|changed| changed.path) {
            Some(Some(path)) => path != compute_path_fingerprint(key, &copy.file),
            _ if !has_retractions => false,
            Some(None) => true,
            None if changes.tombstones.contains(&(copy.owner_data, prefix[0])) => {
                return Some(Retraction::Delete);
            }
            // A prefix may be that of another file, so it deletes nothing.
            None => changes.prefixes.contains(&prefix),
        };
        is_outdated.then_some(Retraction::Withhold)
    }

    /// Returns the serial of the waiting `copy`, which a postponement may have raised.
    pub(super) fn get_waiting_serial(
        &self,
        key: &[u8; 32],
        kind: DirectoryKind,
        copy: &CopyDescription,
    ) -> u64 {
        let fingerprint = compute_fingerprint(key, &copy.file.hash);
        let changed = self.get_changes(kind).and_then(|changes| changes.files.get(&fingerprint));
        changed.and_then(|changed| changed.last_serial).unwrap_or(0).max(copy.owner_data)
    }

    fn get_changes(&self, kind: DirectoryKind) -> Option<&Changes> {
        match kind {
            DirectoryKind::Original => Some(&self.original.changes),
            DirectoryKind::Substitute => self.substitute.as_ref(),
        }
    }
}

fn load_record<T: serde::de::DeserializeOwned>(
    directory: &DataDirectory,
    name: &'static str,
    id: DepositId,
) -> Result<Option<T>, Error> {
    let records: Option<BTreeMap<DepositId, T>> = directory.load_replaceable(name)?;
    Ok(records.unwrap_or_default().remove(&id))
}

fn compute_fingerprint(key: &[u8; 32], hash: &ContentHash) -> ContentHash {
    let key = blake3::derive_key("vesna 3 deposit retraction", key);
    ContentHash(blake3::keyed_hash(&key, &hash.0).into())
}

fn compute_path_fingerprint(key: &[u8; 32], file: &FileInfo) -> ContentHash {
    let path = format!("{}/{}", file.directory, file.name);
    compute_fingerprint(key, &ContentHash::from_content(path.as_bytes()))
}
