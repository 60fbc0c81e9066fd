//! The library in memory, indexed by path, locator and term.
//!
//! Each slot carries the result of [`compute_status`], which every change computes again. No method
//! takes time in proportion to the library, since the event loop waits for the table's lock.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::ffi::OsStr;
use std::num::NonZeroU32;
use std::ops::Bound;
use std::path::Path;
use std::sync::Arc;

use parking_lot::{RwLock, RwLockUpgradableReadGuard};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use vesna_proto::{ContentHash, Locator, Term};

use super::OmissionReason;
use super::cache::{Record, ScannedFile};
use super::fingerprint::Fingerprint;
use super::path_key::PathKey;
use super::rules::{Coverage, Rules};
use super::state::{Exclusion, KnownPath};
use super::status::{Observation, Offer, PathFacts, Status, compute_status};
use super::term_index::{FileId, TermIndex};

/// The most changes that [`FileTable::list_changes`] can return.
const MAX_CHANGE_COUNT: usize = 4096;

/// The number and the size of a set of files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// The number of files.
    pub file_count: u64,
    /// Their size, in bytes.
    pub size: u64,
}

impl Totals {
    pub(super) fn add_file(&mut self, size: u64) {
        self.file_count += 1;
        self.size += size;
    }
}

#[derive(Clone)]
pub(super) struct Slot {
    pub(super) path: Arc<OsStr>,
    pub(super) facts: PathFacts,
    pub(super) status: Status,
    /// The number of the last scan that found the path.
    pub(super) scan_number: u32,
    /// The share whose [`Counts`] have the slot.
    share_id: Option<u32>,
}

impl Slot {
    pub(super) fn path(&self) -> &Path {
        Path::new(&*self.path)
    }

    /// Returns the hashes of the entry and of the scanned file.
    fn list_hashes(&self) -> SmallVec<[ContentHash; 2]> {
        let mut hashes: SmallVec<_> = self.facts.entry.iter().map(|entry| entry.hash).collect();
        hashes.extend(self.facts.scanned.as_ref().map(ScannedFile::hash));
        hashes.dedup();
        hashes
    }
}

/// The sums over the slots of one share, without the shares inside it, or over all slots.
#[derive(Clone, Default)]
pub(super) struct Counts {
    pub(super) offered: Totals,
    pub(super) omitted: BTreeMap<OmissionReason, u64>,
    pub(super) entry_count: u64,
    pub(super) indexing_count: u64,
}

impl Counts {
    /// Adds `slot` if `sign` is 1, and subtracts it if `sign` is -1.
    fn add_slot(&mut self, slot: &Slot, sign: i64) {
        let add = |sum: &mut u64, value: u64| *sum = sum.wrapping_add_signed(sign * value as i64);
        if let Some(entry) = &slot.facts.entry {
            add(&mut self.entry_count, 1);
            if slot.status.offer == Offer::ByName {
                add(&mut self.offered.file_count, 1);
                add(&mut self.offered.size, entry.size);
            }
        }
        if let Some(reason) = slot.status.reason {
            add(self.omitted.entry(reason).or_default(), 1);
        }
        add(&mut self.indexing_count, slot.status.is_indexing.into());
    }
}

/// The slots, and the indexes that refer to them by [`FileId`].
#[derive(Default)]
struct Slots {
    by_id: Vec<Option<Slot>>,
    by_path: BTreeMap<PathKey, FileId>,
    /// Keyed by a prefix of the locator. Copies of a file have the same one.
    by_locator: BTreeSet<(u64, FileId)>,
    by_term: TermIndex,
}

#[derive(Default)]
pub(super) struct FileTable {
    slots: Slots,
    omissions: BTreeSet<(OmissionReason, PathKey)>,
    rules: Arc<Rules>,
    exclusions: BTreeMap<Fingerprint, Exclusion>,
    /// The [`Exclusion::size`] and the key of each exclusion.
    excluded_sizes: BTreeSet<(Fingerprint, Fingerprint)>,
    pub(super) known_paths: BTreeMap<Fingerprint, KnownPath>,
    counts: Counts,
    counts_by_share: HashMap<u32, Counts>,
    scanned_count: usize,
    /// No download is offered after this time, in seconds since the Unix epoch.
    last_offer_end_unix_s: u64,
    /// Changes with every status, entry, exclusion and rule.
    revision: u64,
    /// The hashes that have changed after `oldest_revision`, each with its revision.
    changes: VecDeque<(u64, ContentHash)>,
    oldest_revision: u64,
    unsaved_records: Vec<Record>,
    /// The contents with trees that slots have lost.
    dropped_hashes: Vec<ContentHash>,
}

impl FileTable {
    pub(super) fn new(rules: Rules) -> Self {
        Self { rules: Arc::new(rules), revision: 1, oldest_revision: 1, ..Self::default() }
    }

    /// Replaces the rules. The caller must update each slot that they concern.
    pub(super) fn set_rules(&mut self, rules: Arc<Rules>) {
        self.rules = rules;
        self.revision += 1;
    }

    /// Applies `change` to the slot at `path`, which is created and removed as needed. `change` may
    /// remove the scanned file, but only [`Self::insert_scanned_file`] sets one.
    pub(super) fn update_slot(&mut self, path: &Arc<OsStr>, change: impl FnOnce(&mut PathFacts)) {
        self.replace_slot(path, None, change);
    }

    /// Sets the scanned file of a slot and its `terms`, and applies `change` to the slot.
    pub(super) fn insert_scanned_file(
        &mut self,
        mut file: ScannedFile,
        terms: Vec<NonZeroU32>,
        change: impl FnOnce(&mut PathFacts),
    ) {
        if let Some(slot) = self.find_by_path(&file.path) {
            file.path = slot.path.clone();
        }
        let (path, record_terms) = (file.path.clone(), terms.clone());
        self.unsaved_records.push(Record::Insert(file.clone(), record_terms));
        self.replace_slot(&path, Some(terms), |facts| {
            facts.scanned = Some(file);
            change(facts);
        });
    }

    /// With `new_terms`, the slot gets a new identifier, since the term index only appends.
    fn replace_slot(
        &mut self,
        path: &Arc<OsStr>,
        new_terms: Option<Vec<NonZeroU32>>,
        change: impl FnOnce(&mut PathFacts),
    ) {
        let old_id = self.slots.by_path.get(&PathKey(path.clone())).copied();
        let old_slot = old_id.and_then(|id| self.slots.by_id[id as usize].take());
        let mut slot = old_slot.unwrap_or_else(|| Slot {
            path: path.clone(),
            facts: PathFacts::default(),
            status: Status::default(),
            scan_number: 0,
            share_id: None,
        });
        self.count_slot(&slot, -1);
        let (old_entry, old_status, old_hashes) =
            (slot.facts.entry, slot.status, slot.list_hashes());
        let old_content = slot.facts.scanned.as_ref().map(|file| (file.hash(), file.stamp));

        change(&mut slot.facts);
        let (coverage, share) = self.rules.classify_path(slot.path());
        slot.share_id = share.map(|share| share.id);
        let is_needed = discard_obsolete_facts(&mut slot.facts, coverage);
        slot.status = compute_status(&slot.facts, coverage, |hash| self.find_exclusion(hash));
        if !is_needed {
            slot.status = Status::default();
        }
        self.count_slot(&slot, 1);

        let new_hash = slot.facts.scanned.as_ref().map(ScannedFile::hash);
        if new_hash.is_none() && (old_content.is_some() || new_terms.is_some()) {
            self.unsaved_records.push(Record::Remove(slot.path.clone()));
        }
        if let Some((hash, stamp)) = old_content
            && stamp.has_stored_tree()
            && new_hash != Some(hash)
        {
            self.dropped_hashes.push(hash);
        }
        if slot.status != old_status || slot.facts.entry != old_entry || new_terms.is_some() {
            self.record_change(&slot, old_status, old_entry.map(|entry| entry.hash));
        }

        let id = match old_id {
            Some(id) if new_terms.is_none() => id,
            _ => self.slots.by_id.len() as FileId,
        };
        let key = PathKey(slot.path.clone());
        if is_needed && old_id == Some(id) && old_hashes == slot.list_hashes() {
            self.slots.by_id[id as usize] = Some(slot);
            return;
        }
        for (hash, old_id) in old_hashes.iter().filter_map(|hash| Some((hash, old_id?))) {
            self.slots.by_locator.remove(&(get_prefix(&hash.to_locator()), old_id));
        }
        if !is_needed {
            self.slots.by_path.remove(&key);
            return;
        }
        for hash in slot.list_hashes() {
            self.slots.by_locator.insert((get_prefix(&hash.to_locator()), id));
        }
        if old_id != Some(id) {
            self.slots.by_path.insert(key, id);
            self.slots.by_term.insert(id, new_terms.into_iter().flatten().map(Term));
            self.slots.by_id.push(None);
        }
        self.slots.by_id[id as usize] = Some(slot);
    }

    fn count_slot(&mut self, slot: &Slot, sign: i64) {
        self.counts.add_slot(slot, sign);
        if let Some(share_id) = slot.share_id {
            self.counts_by_share.entry(share_id).or_default().add_slot(slot, sign);
        }
        if slot.facts.scanned.is_some() {
            self.scanned_count = self.scanned_count.wrapping_add_signed(sign as isize);
        }
    }

    fn record_change(&mut self, slot: &Slot, old_status: Status, old_hash: Option<ContentHash>) {
        self.revision += 1;
        if let Some(reason) = old_status.reason {
            self.omissions.remove(&(reason, PathKey(slot.path.clone())));
        }
        if let Some(reason) = slot.status.reason {
            self.omissions.insert((reason, PathKey(slot.path.clone())));
        }
        if let Offer::ByHash { until_unix_s } = slot.status.offer {
            self.last_offer_end_unix_s = self.last_offer_end_unix_s.max(until_unix_s);
        }
        let new_hash = slot.facts.entry.map(|entry| entry.hash);
        for hash in old_hash.into_iter().chain(new_hash.filter(|&hash| Some(hash) != old_hash)) {
            self.push_change(hash);
        }
    }

    fn push_change(&mut self, hash: ContentHash) {
        if self.changes.len() == MAX_CHANGE_COUNT
            && let Some((revision, _)) = self.changes.pop_front()
        {
            self.oldest_revision = revision;
        }
        self.changes.push_back((self.revision, hash));
    }

    /// Returns the hashes whose entries or exclusions have changed after `revision`, if the table
    /// still has all of those.
    pub(super) fn list_changes(&self, revision: u64) -> Option<Vec<ContentHash>> {
        if revision < self.oldest_revision {
            return None;
        }
        let changes = self.changes.iter().rev().take_while(|change| change.0 > revision);
        let hashes: BTreeSet<ContentHash> = changes.map(|change| change.1).collect();
        Some(hashes.into_iter().collect())
    }

    /// Notes that the scan with `scan_number` has found `path`.
    pub(super) fn mark_found(&mut self, path: &Arc<OsStr>, scan_number: u32) {
        if let Some(&id) = self.slots.by_path.get(&PathKey(path.clone()))
            && let Some(slot) = &mut self.slots.by_id[id as usize]
        {
            slot.scan_number = scan_number;
        }
    }

    /// Sets a stored exclusion, before there is any slot.
    pub(super) fn load_exclusion(&mut self, content: Fingerprint, exclusion: Exclusion) {
        self.excluded_sizes.extend(exclusion.size.map(|size| (size, content)));
        self.exclusions.insert(content, exclusion);
    }

    /// Replaces the exclusion of `hash`, and updates the slots with that hash.
    pub(super) fn set_exclusion(&mut self, hash: &ContentHash, exclusion: Option<Exclusion>) {
        let content = self.rules.key.hash_content(hash);
        if let Some(size) = self.exclusions.remove(&content).and_then(|old| old.size) {
            self.excluded_sizes.remove(&(size, content));
        }
        if let Some(exclusion) = exclusion {
            self.load_exclusion(content, exclusion);
        }
        self.revision += 1;
        self.push_change(*hash);
        for path in Vec::from_iter(self.find_by_hash(hash).map(|slot| slot.path.clone())) {
            self.update_slot(&path, |_| {});
        }
    }

    pub(super) fn find_exclusion(&self, hash: &ContentHash) -> Option<&Exclusion> {
        if self.exclusions.is_empty() {
            return None;
        }
        self.exclusions.get(&self.rules.key.hash_content(hash))
    }

    pub(super) fn has_excluded_size(&self, size: u64) -> bool {
        let size = self.rules.key.hash_size(size);
        let mut later = self.excluded_sizes.range((size, Fingerprint(Default::default()))..);
        later.next().is_some_and(|found| found.0 == size)
    }

    pub(super) fn find_known_path(&self, path: &Path) -> Option<KnownPath> {
        if self.known_paths.is_empty() {
            return None;
        }
        self.known_paths.get(&self.rules.key.hash_path(path)).copied()
    }

    pub(super) fn take_unsaved_records(&mut self) -> Vec<Record> {
        std::mem::take(&mut self.unsaved_records)
    }

    pub(super) fn take_dropped_hashes(&mut self) -> Vec<ContentHash> {
        std::mem::take(&mut self.dropped_hashes)
    }

    /// Frees the identifiers of removed slots if they are the majority. Readers go on meanwhile,
    /// since it works on a copy.
    pub(super) fn compact(table: &RwLock<Self>) {
        let table = table.upgradable_read();
        let old = &table.slots;
        if old.by_id.len() <= 2 * old.by_path.len() {
            return;
        }
        let mut ids = 0..;
        let new_ids: Vec<Option<FileId>> =
            old.by_id.iter().map(|slot| slot.as_ref().and_then(|_| ids.next())).collect();
        let mut slots = Slots {
            by_id: old.by_id.iter().filter(|slot| slot.is_some()).cloned().collect(),
            by_path: (old.by_path.iter())
                .filter_map(|(path, &id)| Some((path.clone(), new_ids[id as usize]?)))
                .collect(),
            by_locator: (old.by_locator.iter())
                .filter_map(|&(prefix, id)| Some((prefix, new_ids[id as usize]?)))
                .collect(),
            by_term: old.by_term.clone(),
        };
        slots.by_term.renumber(&new_ids);
        std::mem::swap(&mut RwLockUpgradableReadGuard::upgrade(table).slots, &mut slots);
    }

    pub(super) fn rules(&self) -> &Arc<Rules> {
        &self.rules
    }

    pub(super) fn counts(&self) -> &Counts {
        &self.counts
    }

    pub(super) fn get_share_counts(&self, share_id: u32) -> Counts {
        self.counts_by_share.get(&share_id).cloned().unwrap_or_default()
    }

    pub(super) fn scanned_count(&self) -> usize {
        self.scanned_count
    }

    pub(super) fn last_offer_end_unix_s(&self) -> u64 {
        self.last_offer_end_unix_s
    }

    pub(super) fn revision(&self) -> u64 {
        self.revision
    }

    fn get_slot(&self, id: FileId) -> Option<&Slot> {
        self.slots.by_id.get(id as usize)?.as_ref()
    }

    pub(super) fn find_by_path(&self, path: &OsStr) -> Option<&Slot> {
        self.get_slot(*self.slots.by_path.get(&path.into())?)
    }

    /// Returns the slots whose entries or scanned files have `locator`.
    pub(super) fn find_by_locator(&self, locator: Locator) -> impl Iterator<Item = &Slot> {
        self.find_by_prefix(&locator)
            .filter(move |slot| slot.list_hashes().iter().any(|hash| hash.to_locator() == locator))
    }

    /// Returns the slots whose entries or scanned files have `hash`.
    pub(super) fn find_by_hash(&self, hash: &ContentHash) -> impl Iterator<Item = &Slot> {
        self.find_by_prefix(&hash.to_locator()).filter(|slot| slot.list_hashes().contains(hash))
    }

    fn find_by_prefix(&self, locator: &Locator) -> impl Iterator<Item = &Slot> + use<'_> {
        let prefix = get_prefix(locator);
        let ids = self.slots.by_locator.range((prefix, 0)..=(prefix, FileId::MAX));
        ids.filter_map(|&(_, id)| self.get_slot(id))
    }

    /// Returns the slots whose entries have `hash`.
    pub(super) fn find_entries(&self, hash: &ContentHash) -> impl Iterator<Item = &Slot> {
        self.find_by_hash(hash).filter(|slot| slot.facts.entry.is_some_and(|own| own.hash == *hash))
    }

    pub(super) fn has_scanned_content(&self, hash: &ContentHash) -> bool {
        let mut files = self.find_by_hash(hash).filter_map(|slot| slot.facts.scanned.as_ref());
        files.any(|file| file.hash() == *hash)
    }

    /// Returns the offered files that have all of `terms`, from a position that `seed` selects.
    pub(super) fn find_by_terms(
        &self,
        terms: &[Term],
        seed: u64,
    ) -> impl Iterator<Item = &ScannedFile> {
        let ids = self.slots.by_term.find_files(terms, self.slots.by_id.len() as FileId, seed);
        (ids.filter_map(|id| self.get_slot(id)))
            .filter(|slot| slot.status.offer == Offer::ByName)
            .filter_map(|slot| slot.facts.scanned.as_ref())
    }

    /// Returns whether the file at `path` has all of `terms`, of which there is at least one.
    pub(super) fn has_terms(&self, path: &Arc<OsStr>, terms: &[Term]) -> bool {
        let Some(&id) = self.slots.by_path.get(&PathKey(path.clone())) else { return false };
        !terms.is_empty() && terms.iter().all(|&term| self.slots.by_term.contains(term, id))
    }

    /// Returns the slots whose paths follow `path`, in the order of their paths.
    pub(super) fn iter_after(&self, path: &Arc<OsStr>) -> impl Iterator<Item = &Slot> + use<'_> {
        let range = (Bound::Excluded(PathKey(path.clone())), Bound::Unbounded);
        self.slots.by_path.range(range).filter_map(|(_, &id)| self.get_slot(id))
    }

    /// Returns the omissions from `start` on, by reason and then by path.
    pub(super) fn iter_omissions(
        &self,
        start: Bound<(OmissionReason, PathKey)>,
    ) -> impl Iterator<Item = &(OmissionReason, PathKey)> {
        self.omissions.range((start, Bound::Unbounded))
    }
}

/// Removes what the cache need not keep about a path, and returns whether anything is left.
fn discard_obsolete_facts(facts: &mut PathFacts, coverage: Coverage) -> bool {
    let is_tracked = coverage == Coverage::Shared || facts.held.is_some();
    let may_return = matches!(
        facts.observation,
        Observation::Omitted(OmissionReason::DiskAbsent | OmissionReason::Unreadable)
    );
    let is_gone = matches!(facts.observation, Observation::Absent | Observation::Omitted(_));
    if !is_tracked || (is_gone && !may_return) {
        facts.scanned = None;
    }
    let is_listed = match facts.observation {
        Observation::Omitted(_) | Observation::Current | Observation::Unread(_) => {
            matches!(coverage, Coverage::Shared | Coverage::Withdrawn)
        }
        _ => false,
    };
    is_listed || facts.entry.is_some() || facts.held.is_some() || facts.scanned.is_some()
}

fn get_prefix(locator: &Locator) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| locator.0[index]))
}
