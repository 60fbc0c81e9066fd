//! The library in memory, indexed by path, locator and term.
//!
//! Each entry carries the policy's decision on it. Entries that are not offered are kept so that
//! they need no hashing later.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::ops::Bound;
use std::sync::Arc;

use vesna_proto::{ContentHash, Locator, Term};

use super::OmissionReason;
use super::entry::Entry;
use super::path_key::PathKey;
use super::policy::{Offer, Policy};
use super::restrictions::Restrictions;
use super::term_index::{FileId, FileTerms, TermIndex};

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
    /// How the file is offered while it is present.
    pub(super) offer: Offer,
    /// Why the file is not offered by name even if a share takes its path.
    pub(super) reason: Option<OmissionReason>,
    /// Whether a download was saved at its path.
    pub(super) is_download: bool,
}

impl Slot {
    fn decide_offer(&mut self, policy: &Policy, restrictions: &Restrictions) {
        self.reason = restrictions.find_reason(&self.entry);
        self.is_download = restrictions.get_download(&self.entry.path).is_some();
        self.offer = policy.decide_offer(&self.entry, self.reason, restrictions);
    }

    /// Returns whether the entry has all the tags and terms that it needs in a share.
    pub(super) fn is_described(&self) -> bool {
        self.entry.has_current_tags() || self.reason == Some(OmissionReason::Download)
    }

    pub(super) fn current_offer(&self) -> Offer {
        if self.state == State::Present { self.offer } else { Offer::None }
    }
}

#[derive(Default)]
pub(super) struct FileTable {
    slots: Vec<Option<Slot>>,
    by_path: BTreeMap<PathKey, FileId>,
    /// Keyed by a prefix of the locator. Copies of a file have the same one.
    by_locator: BTreeSet<(u64, FileId)>,
    by_term: TermIndex,
    policy: Arc<Policy>,
    /// The totals of the files that are offered by name, in each share and in all.
    share_totals: Vec<Totals>,
    totals: Totals,
    /// No download is offered after this time, in seconds since the Unix epoch.
    last_offer_end_unix_s: u64,
    /// Changes whenever a file's offer does.
    revision: u64,
}

impl FileTable {
    /// Decides anew how each entry is offered.
    pub(super) fn set_policy(&mut self, policy: Arc<Policy>, restrictions: &Restrictions) {
        if policy != self.policy {
            self.share_totals = vec![Totals::default(); policy.shares().len()];
            (self.policy, self.totals) = (policy, Totals::default());
            self.revision += 1;
            self.slots.iter_mut().flatten().for_each(|slot| slot.offer = Offer::None);
        }
        (0..self.next_id()).for_each(|id| self.decide_offer(id, restrictions));
    }

    /// Decides anew how the entry at `path` and the entries with `hash` are offered.
    pub(super) fn decide_offers(
        &mut self,
        path: &OsStr,
        hash: Option<ContentHash>,
        restrictions: &Restrictions,
    ) {
        let copies = hash.into_iter().flat_map(|hash| self.find_ids(&hash.to_locator()));
        for id in Vec::from_iter(copies.chain(self.by_path.get(&path.into()).copied())) {
            self.decide_offer(id, restrictions);
        }
    }

    fn decide_offer(&mut self, id: FileId, restrictions: &Restrictions) {
        let policy = self.policy.clone();
        self.update(id, |slot| slot.decide_offer(&policy, restrictions));
    }

    /// Adds a present file, and returns the entry that it replaces.
    pub(super) fn insert(
        &mut self,
        entry: Entry,
        terms: impl IntoIterator<Item = Term>,
        restrictions: &Restrictions,
    ) -> Option<Entry> {
        let id = self.next_id();
        let replaced_id = self.by_path.insert(PathKey(entry.path.clone()), id);
        let replaced = replaced_id.and_then(|id| self.clear_slot(id));
        self.by_locator.insert((get_prefix(&entry.hash().to_locator()), id));
        self.by_term.insert(id, terms);
        let (state, offer) = (State::Present, Offer::None);
        self.slots.push(Some(Slot { entry, state, offer, reason: None, is_download: false }));
        self.decide_offer(id, restrictions);
        replaced
    }

    pub(super) fn remove(&mut self, path: &OsStr) -> Option<Entry> {
        let id = self.by_path.remove(&path.into())?;
        self.clear_slot(id)
    }

    fn clear_slot(&mut self, id: FileId) -> Option<Entry> {
        self.update(id, |slot| slot.state = State::Missing);
        let entry = self.slots[id as usize].take()?.entry;
        self.by_locator.remove(&(get_prefix(&entry.hash().to_locator()), id));
        Some(entry)
    }

    /// Applies `change`, which must keep the path, the hash and the size, to the slot `id`.
    pub(super) fn update(&mut self, id: FileId, change: impl FnOnce(&mut Slot)) {
        let Some(slot) = &mut self.slots[id as usize] else { return };
        let old_offer = slot.current_offer();
        change(slot);
        let new_offer = slot.current_offer();
        self.revision += u64::from(new_offer != old_offer);
        if let Offer::ByHash { until_unix_s } = new_offer {
            self.last_offer_end_unix_s = self.last_offer_end_unix_s.max(until_unix_s);
        }
        let sign = i64::from(new_offer == Offer::ByName) - i64::from(old_offer == Offer::ByName);
        if sign == 0 {
            return;
        }
        let update_totals = |totals: &mut Totals| {
            totals.file_count = totals.file_count.wrapping_add_signed(sign);
            totals.size = totals.size.wrapping_add_signed(sign * slot.entry.stamp.size as i64);
        };
        update_totals(&mut self.totals);
        for index in self.policy.iter_shares(slot.entry.path()) {
            update_totals(&mut self.share_totals[index]);
        }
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

    pub(super) fn totals(&self) -> Totals {
        self.totals
    }

    pub(super) fn last_offer_end_unix_s(&self) -> u64 {
        self.last_offer_end_unix_s
    }

    pub(super) fn policy(&self) -> &Policy {
        &self.policy
    }

    pub(super) fn revision(&self) -> u64 {
        self.revision
    }

    pub(super) fn get(&self, id: FileId) -> Option<&Slot> {
        self.slots.get(id as usize)?.as_ref()
    }

    pub(super) fn find_by_path(&self, path: &OsStr) -> Option<(FileId, &Slot)> {
        let id = *self.by_path.get(&path.into())?;
        Some((id, self.get(id)?))
    }

    /// Returns the entries whose locators have the same prefix as `locator`.
    fn find_ids(&self, locator: &Locator) -> impl Iterator<Item = FileId> + use<'_> {
        let prefix = get_prefix(locator);
        self.by_locator.range((prefix, 0)..=(prefix, FileId::MAX)).map(|&(_, id)| id)
    }

    pub(super) fn find_by_locator(&self, locator: Locator) -> impl Iterator<Item = &Slot> {
        (self.find_ids(&locator).filter_map(|id| self.get(id)))
            .filter(move |slot| slot.entry.hash().to_locator() == locator)
    }

    pub(super) fn find_by_hash(&self, hash: &ContentHash) -> impl Iterator<Item = &Slot> {
        self.find_by_locator(hash.to_locator())
    }

    /// Returns the offered files that have all of `terms`, from a position that `seed` selects.
    pub(super) fn find_by_terms(&self, terms: &[Term], seed: u64) -> impl Iterator<Item = &Entry> {
        self.by_term.find_files(terms, self.next_id(), seed).filter_map(|id| self.get_offered(id))
    }

    /// Returns the slots whose paths follow `path`, in the order of their paths.
    pub(super) fn iter_after(
        &self,
        path: &OsStr,
    ) -> impl Iterator<Item = (FileId, &Slot)> + use<'_> {
        let ids = self.by_path.range((Bound::Excluded(PathKey::from(path)), Bound::Unbounded));
        ids.filter_map(|(_, &id)| Some((id, self.get(id)?)))
    }

    /// Returns whether the file `id` has all of `terms`, of which there is at least one.
    pub(super) fn has_terms(&self, id: FileId, terms: &[Term]) -> bool {
        !terms.is_empty() && terms.iter().all(|&term| self.by_term.contains(term, id))
    }

    pub(super) fn list_file_terms(&self) -> FileTerms {
        self.by_term.invert(self.slots.len())
    }

    pub(super) fn get_share_totals(&self, share_index: usize) -> Totals {
        self.share_totals[share_index]
    }

    /// Returns the entry `id` if it is offered by name.
    fn get_offered(&self, id: FileId) -> Option<&Entry> {
        self.get(id).filter(|slot| slot.current_offer() == Offer::ByName).map(|slot| &slot.entry)
    }
}

fn get_prefix(locator: &Locator) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| locator.0[index]))
}
