//! The library in memory, indexed by path, locator and term.
//!
//! A file is *offered* to the network if it is present and either lies in a share or is a download
//! while those are shared. Other entries are kept only so that they need no hashing later.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use vesna_proto::mirror::{Position, Region};
use vesna_proto::{ContentHash, Locator, Term};

use super::entry::Entry;
use super::rules;
use super::term_index::{FileId, TermIndex};

/// The number and the size of a set of files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    /// The number of files.
    pub file_count: u64,
    /// Their size, in bytes.
    pub size: u64,
}

/// What is known about an entry's file now.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    Present,
    /// It was not found, or its stamp differed. It is present again when its stamp is seen.
    Missing,
    /// It did not verify, and must be hashed again whatever its stamp.
    Unverified,
}

pub(super) struct Slot {
    pub(super) entry: Entry,
    pub(super) state: State,
    is_in_scope: bool,
}

impl Slot {
    pub(super) fn is_offered(&self) -> bool {
        self.is_in_scope && self.state == State::Present
    }
}

#[derive(Default)]
pub(super) struct Catalog {
    slots: Vec<Option<Slot>>,
    by_path: BTreeMap<Arc<OsStr>, FileId>,
    /// Keyed by a prefix of the locator. Copies of a file have the same one.
    by_locator: BTreeSet<(u64, FileId)>,
    by_term: TermIndex,
    /// Each share, and the totals of its offered files.
    shares: Vec<(PathBuf, Totals)>,
    share_downloads: bool,
    offered: Totals,
    /// Changes whenever a file starts or stops being offered.
    revision: u64,
}

impl Catalog {
    /// Sets which entries may be offered.
    pub(super) fn set_scope(&mut self, roots: Vec<PathBuf>, share_downloads: bool) {
        self.shares = roots.into_iter().map(|root| (root, Totals::default())).collect();
        (self.share_downloads, self.offered) = (share_downloads, Totals::default());
        self.revision += 1;
        for id in 0..self.next_id() {
            let Some(is_in_scope) = self.get(id).map(|slot| self.is_in_scope(&slot.entry)) else {
                continue;
            };
            self.slots[id as usize].iter_mut().for_each(|slot| slot.is_in_scope = false);
            self.update(id, |slot| slot.is_in_scope = is_in_scope);
        }
    }

    fn is_in_scope(&self, entry: &Entry) -> bool {
        let is_shared_download = self.share_downloads
            && entry.download_name.is_some()
            && !entry.path().file_name().is_some_and(rules::is_hidden);
        is_shared_download
            || self.shares.iter().any(|(root, _)| rules::is_in_share(root, entry.path()))
    }

    /// Adds a present file, and returns the entry that it replaces.
    pub(super) fn insert(
        &mut self,
        entry: Entry,
        terms: impl IntoIterator<Item = Term>,
    ) -> Option<Entry> {
        let replaced = self.remove(&entry.path);
        let id = self.next_id();
        self.by_path.insert(entry.path.clone(), id);
        self.by_locator.insert((get_prefix(&entry.hash().to_locator()), id));
        self.by_term.insert(id, terms);
        let is_in_scope = self.is_in_scope(&entry);
        self.slots.push(Some(Slot { entry, state: State::Missing, is_in_scope }));
        self.update(id, |slot| slot.state = State::Present);
        replaced
    }

    pub(super) fn remove(&mut self, path: &OsStr) -> Option<Entry> {
        let id = self.by_path.remove(path)?;
        self.update(id, |slot| slot.state = State::Missing);
        let entry = self.slots[id as usize].take()?.entry;
        self.by_locator.remove(&(get_prefix(&entry.hash().to_locator()), id));
        Some(entry)
    }

    /// Applies `change`, which must keep the path, the hash and the size, to the slot `id`.
    pub(super) fn update(&mut self, id: FileId, change: impl FnOnce(&mut Slot)) {
        let Some(slot) = &mut self.slots[id as usize] else { return };
        let was_offered = slot.is_offered();
        change(slot);
        let sign = i64::from(slot.is_offered()) - i64::from(was_offered);
        if sign == 0 {
            return;
        }
        let shares = self.shares.iter_mut();
        let shares = shares.filter(|(root, _)| rules::is_in_share(root, slot.entry.path()));
        for totals in shares.map(|(_, totals)| totals).chain([&mut self.offered]) {
            totals.file_count = totals.file_count.wrapping_add_signed(sign);
            totals.size = totals.size.wrapping_add_signed(sign * slot.entry.stamp.size as i64);
        }
        self.revision += 1;
    }

    /// Frees the slots of removed files if they are the majority. This changes every identifier.
    pub(super) fn compact(&mut self) {
        if self.slots.len() <= 2 * self.len() {
            return;
        }
        let mut ids = 0..;
        let new_ids: Vec<Option<FileId>> =
            self.slots.iter().map(|slot| slot.as_ref().and_then(|_| ids.next())).collect();
        self.slots.retain(Option::is_some);
        self.slots.shrink_to_fit();
        self.by_term.renumber(&new_ids);
        self.by_path.retain(|_, id| new_ids[*id as usize].map(|new_id| *id = new_id).is_some());
        self.by_locator = (self.by_locator.iter())
            .filter_map(|&(prefix, id)| Some((prefix, new_ids[id as usize]?)))
            .collect();
    }

    /// Returns the number of entries.
    pub(super) fn len(&self) -> usize {
        self.by_path.len()
    }

    /// Returns a bound on the identifiers so far.
    pub(super) fn next_id(&self) -> FileId {
        self.slots.len() as FileId
    }

    pub(super) fn offered(&self) -> Totals {
        self.offered
    }

    pub(super) fn revision(&self) -> u64 {
        self.revision
    }

    pub(super) fn get(&self, id: FileId) -> Option<&Slot> {
        self.slots.get(id as usize)?.as_ref()
    }

    pub(super) fn find_by_path(&self, path: &OsStr) -> Option<(FileId, &Slot)> {
        let id = *self.by_path.get(path)?;
        Some((id, self.get(id)?))
    }

    pub(super) fn find_by_locator(&self, locator: Locator) -> impl Iterator<Item = &Slot> {
        let prefix = get_prefix(&locator);
        (self.by_locator.range((prefix, 0)..=(prefix, FileId::MAX)))
            .filter_map(|&(_, id)| self.get(id))
            .filter(move |slot| slot.entry.hash().to_locator() == locator)
    }

    /// Returns the offered files in `region`. Copies of one file are adjacent.
    pub(super) fn find_in_region(&self, region: Region) -> impl Iterator<Item = &Entry> {
        let (first, last) = region.to_range().into_inner();
        (self.by_locator.range((first.0, 0)..=(last.0, FileId::MAX)))
            .filter_map(|&(_, id)| self.get(id))
            .filter_map(|slot| slot.is_offered().then_some(&slot.entry))
    }

    pub(super) fn find_by_hash(&self, hash: &ContentHash) -> impl Iterator<Item = &Slot> {
        self.find_by_locator(hash.to_locator())
    }

    /// Returns the offered files that have all of `terms`, from a position that `seed` selects.
    pub(super) fn find_by_terms(&self, terms: &[Term], seed: u64) -> impl Iterator<Item = &Entry> {
        let start = (seed % u64::from(self.next_id().max(1))) as FileId;
        (self.by_term.intersect(terms, start..self.next_id()))
            .chain(self.by_term.intersect(terms, 0..start))
            .filter_map(|id| self.get_offered(id))
    }

    /// Returns the number of offered files that have all of `terms`, and those files in the order of
    /// their paths. Empty `terms` select all.
    pub(super) fn list_offered(&self, terms: &[Term]) -> (u64, impl Iterator<Item = &Entry>) {
        let mut is_selected = vec![terms.is_empty(); self.slots.len()];
        let mut count = if terms.is_empty() { self.offered.file_count } else { 0 };
        for id in self.by_term.intersect(terms, 0..self.next_id()) {
            is_selected[id as usize] = true;
            count += u64::from(self.get_offered(id).is_some());
        }
        let ids = self.by_path.values().filter(move |&&id| is_selected[id as usize]);
        (count, ids.filter_map(|&id| self.get_offered(id)).take(count as usize))
    }

    /// Returns the totals of the offered files in the share `root`.
    pub(super) fn get_share_totals(&self, root: &Path) -> Totals {
        self.shares.iter().find(|share| share.0 == root).map(|share| share.1).unwrap_or_default()
    }

    fn get_offered(&self, id: FileId) -> Option<&Entry> {
        self.get(id).filter(|slot| slot.is_offered()).map(|slot| &slot.entry)
    }
}

fn get_prefix(locator: &Locator) -> u64 {
    Position::from(locator).0
}
