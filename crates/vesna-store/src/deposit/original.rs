//! What the original directory of a deposit has missed while a [substitute](super::substitute) was in use.
//!
//! The exact record of that is erased when the substitute expires. This one identifies no deleted
//! file, and so stays until the disk returns.

use std::collections::BTreeMap;
use std::io;

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;
use vesna_proto::deposit::DepositId;

use super::covered::CoveredChanges;
use super::substitute::Change;
use super::{DepositStore, convert_error};
use crate::{CopyDescription, CopyStore};

const ORIGINALS: &str = "deposit-originals";

type Originals = BTreeMap<DepositId, Original>;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Original {
    changes: CoveredChanges,
    /// Whether the exact record is erased, so that `changes` applies.
    is_expired: bool,
}

impl DepositStore {
    /// Records `changes`. Call it before they are made.
    pub(super) fn record_original_changes(
        &self,
        id: DepositId,
        changes: &[(ContentHash, Change)],
    ) -> io::Result<()> {
        let (key, store) = (self.load_key()?, self.find_store(id)?);
        self.update_original(id, |original| {
            for change in changes {
                match change {
                    // The absent disk may have a newly stored file under any path.
                    (hash, Change::Describe(stored))
                        if store
                            .get_description(hash)
                            .is_none_or(|copy| copy.file != stored.file) =>
                    {
                        original.changes.record_path(&key, stored, &store)
                    }
                    _ => original.changes.record_change(&key, change, &store),
                }
            }
        })
    }

    /// Returns the changes that the original directory of `id` lacks, if its substitute has expired.
    pub(super) fn load_original_changes(
        &self,
        id: DepositId,
    ) -> io::Result<Option<CoveredChanges>> {
        let original = self.load_originals()?.remove(&id).unwrap_or_default();
        Ok(original.is_expired.then_some(original.changes))
    }

    /// Returns whether the original directory of `id` has a record, expired or not.
    pub(super) fn has_original_changes(&self, id: DepositId) -> bool {
        self.load_originals().is_ok_and(|originals| originals.contains_key(&id))
    }

    /// Applies the recorded paths and serials to `store`, which has the original directory of `id`.
    pub(super) fn update_original_copies(
        &self,
        id: DepositId,
        store: &CopyStore,
    ) -> io::Result<()> {
        let Some(original) = self.load_originals()?.remove(&id) else { return Ok(()) };
        original.changes.update_copies(&*self.load_key()?, store)
    }

    /// Returns the copies in `store` that were renamed in another directory of `id`.
    pub(super) fn list_renamed_copies(
        &self,
        id: DepositId,
        store: &CopyStore,
    ) -> io::Result<Vec<CopyDescription>> {
        let Some(original) = self.load_originals()?.remove(&id) else { return Ok(Vec::new()) };
        let (key, mut copies) = (self.load_key()?, store.list_copies());
        copies.retain(|copy| original.changes.is_renamed(&key, &copy.file));
        Ok(copies)
    }

    pub(super) fn activate_original_changes(&self, id: DepositId) -> io::Result<()> {
        self.update_original(id, |original| original.is_expired = true)
    }

    pub(super) fn erase_original_changes(&self, id: DepositId) -> io::Result<()> {
        self.update_original(id, |original| *original = Original::default())
    }

    fn load_originals(&self) -> io::Result<Originals> {
        Ok(self.directory.load_replaceable(ORIGINALS).map_err(convert_error)?.unwrap_or_default())
    }

    fn update_original(&self, id: DepositId, update: impl FnOnce(&mut Original)) -> io::Result<()> {
        let old = self.load_originals()?;
        let mut new = old.clone();
        update(new.entry(id).or_default());
        new.retain(|_, original| *original != Original::default());
        if new == old { Ok(()) } else { self.save_map(ORIGINALS, &new) }
    }
}
