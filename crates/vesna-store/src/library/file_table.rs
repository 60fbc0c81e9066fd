//! The library in memory, indexed by path, locator and term.
//!
//! Each slot carries the result of [`compute_status`], which every change computes again. No method
//! takes time in proportion to the library, since the event loop waits for the table's lock.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::ffi::OsStr;
use std::num::NonZeroU32;
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::{RwLock, RwLockUpgradableReadGuard};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use vesna_proto::{ContentHash, Locator, Term};

use super::OmissionReason;
use super::cache::{Record, ScannedFile};
use super::keyed_hash::KeyedHash;
use super::path_key::PathKey;
use super::prepared_terms::PreparedTerms;
use super::rules::{Coverage, Rules};
use super::search_index::{SearchIndex, SlotId};
use super::state::{AcceptedFile, Exclusion, KnownPath};
use super::status::{Observation, PathFacts, Status, Visibility, compute_status};
use super::term_index::{FileId, FileTerms, SHARD_COUNT};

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
            if slot.status.offer == Visibility::ByName {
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

#[derive(Default)]
pub(super) struct FileTable {
    /// By [`SlotId`].
    slots: Vec<Option<Box<Slot>>>,
    free_ids: Vec<SlotId>,
    by_path: BTreeMap<PathKey, SlotId>,
    /// Keyed by a prefix of the locator. Copies of a file have the same one.
    by_locator: BTreeSet<(u64, SlotId)>,
    search_index: SearchIndex,
    pub(super) prepared_terms: PreparedTerms,
    omissions: BTreeSet<(OmissionReason, PathKey)>,
    rules: Arc<Rules>,
    exclusions: BTreeMap<KeyedHash, Exclusion>,
    /// The [`Exclusion::size`] and the key of each exclusion.
    excluded_sizes: BTreeSet<(KeyedHash, KeyedHash)>,
    pub(super) known_paths: BTreeMap<KeyedHash, KnownPath>,
    pub(super) suspended_paths: Vec<Arc<SuspendedPath>>,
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
        self.change_slot(path, None, change);
    }

    /// Sets the scanned file of a slot, and applies `change` to the slot.
    pub(super) fn insert_scanned_file(
        &mut self,
        file: ScannedFile,
        change: impl FnOnce(&mut PathFacts),
    ) {
        self.change_slot(&file.path.clone(), Some((file, Vec::new())), change);
    }

    /// Sets a scanned file from the cache's log, with the `terms` that it had if it was offered.
    pub(super) fn load_scanned_file(&mut self, file: ScannedFile, terms: Vec<NonZeroU32>) {
        self.change_slot(&file.path.clone(), Some((file, terms)), |_| {});
        self.unsaved_records.pop();
    }

    fn change_slot(
        &mut self,
        path: &Arc<OsStr>,
        new_file: Option<(ScannedFile, Vec<NonZeroU32>)>,
        change: impl FnOnce(&mut PathFacts),
    ) {
        let (id, mut slot) = self.take_slot(path);
        self.count_slot(&slot, -1);
        let old_entry = slot.facts.entry;
        let old_status = slot.status;
        let old_hashes = slot.list_hashes();
        let old_content = slot.facts.scanned.as_ref().map(|file| (file.hash(), file.stat));

        let mut is_file_new = new_file.is_some();
        let mut terms = Vec::new();
        if let Some((file, cached_terms)) = new_file {
            slot.facts.scanned = Some(ScannedFile { path: slot.path.clone(), ..file });
            terms = cached_terms;
        }
        change(&mut slot.facts);
        if let Some((entry, file)) = slot.facts.entry.zip(slot.facts.scanned.as_mut())
            && file.directory_depth != entry.directory_depth
        {
            file.directory_depth = entry.directory_depth;
            is_file_new = true;
            terms.clear();
        }
        let (coverage, share) = self.rules.classify_path(slot.path());
        slot.share_id = share.map(|share| share.id);
        let is_needed = discard_obsolete_facts(&mut slot.facts, coverage);
        slot.status = Status::default();
        if is_needed {
            let hash = slot.facts.get_content().map(ScannedFile::hash);
            let is_scheduled = self.rules.is_scheduled(slot.path(), hash);
            slot.status = compute_status(&slot.facts, coverage, is_scheduled, |hash| {
                self.find_exclusion(hash)
            });
        }
        self.count_slot(&slot, 1);

        let is_offered = slot.status.offer == Visibility::ByName;
        if !is_offered {
            self.search_index.remove(id);
        }
        match &slot.facts.scanned {
            Some(file) if is_file_new || (is_offered && old_status.offer != Visibility::ByName) => {
                if is_offered {
                    if terms.is_empty() {
                        terms = self.prepared_terms.take_terms(file);
                    }
                    self.search_index.insert(id, &terms);
                }
                self.unsaved_records.push(Record::Insert(file.clone(), terms));
            }
            None if old_content.is_some() => {
                self.unsaved_records.push(Record::Remove(slot.path.clone()))
            }
            _ => {}
        }
        if let Some((hash, stat)) = old_content
            && stat.has_stored_tree()
            && slot.facts.scanned.as_ref().map(ScannedFile::hash) != Some(hash)
        {
            self.dropped_hashes.push(hash);
        }
        if slot.status != old_status || slot.facts.entry != old_entry || is_file_new {
            self.record_change(&slot, old_status, old_entry.map(|entry| entry.hash));
        }
        self.update_locators(id, &old_hashes, &slot.list_hashes());
        if is_needed {
            self.slots[id as usize] = Some(slot);
        } else {
            self.by_path.remove(&PathKey(slot.path));
            self.free_ids.push(id);
        }
    }

    /// Moves the slot at `path` out of `slots`, or allocates an empty one.
    fn take_slot(&mut self, path: &Arc<OsStr>) -> (SlotId, Box<Slot>) {
        let id = *self.by_path.entry(PathKey(path.clone())).or_insert_with(|| {
            self.free_ids.pop().unwrap_or_else(|| {
                self.slots.push(None);
                self.slots.len() as SlotId - 1
            })
        });
        let create_slot = || Slot {
            path: path.clone(),
            facts: PathFacts::default(),
            status: Status::default(),
            scan_number: 0,
            share_id: None,
        };
        (id, self.slots[id as usize].take().unwrap_or_else(|| Box::new(create_slot())))
    }

    fn update_locators(&mut self, id: SlotId, old_hashes: &[ContentHash], hashes: &[ContentHash]) {
        for hash in old_hashes.iter().filter(|hash| !hashes.contains(hash)) {
            self.by_locator.remove(&(get_prefix(&hash.to_locator()), id));
        }
        for hash in hashes.iter().filter(|hash| !old_hashes.contains(hash)) {
            self.by_locator.insert((get_prefix(&hash.to_locator()), id));
        }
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
        if let Visibility::ByHash { until_unix_s } = slot.status.offer {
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
        if let Some(&id) = self.by_path.get(&PathKey(path.clone()))
            && let Some(slot) = &mut self.slots[id as usize]
        {
            slot.scan_number = scan_number;
        }
    }

    /// Sets a stored exclusion, before there is any slot.
    pub(super) fn load_exclusion(&mut self, content: KeyedHash, exclusion: Exclusion) {
        self.excluded_sizes.extend(exclusion.size.map(|size| (size, content)));
        self.exclusions.insert(content, exclusion);
    }

    /// Replaces the exclusion of `hash`, and updates the slots with that hash.
    pub(super) fn set_exclusion(&mut self, hash: &ContentHash, exclusion: Option<Exclusion>) {
        for content in self.rules.iter_keys().map(|key| key.hash_content(hash)) {
            if let Some(size) = self.exclusions.remove(&content).and_then(|old| old.size) {
                self.excluded_sizes.remove(&(size, content));
            }
        }
        if let Some(exclusion) = exclusion {
            self.load_exclusion(self.rules.key.hash_content(hash), exclusion);
        }
        self.revision += 1;
        self.push_change(*hash);
        for path in Vec::from_iter(self.find_by_hash(hash).map(|slot| slot.path.clone())) {
            self.update_slot(&path, |_| {});
        }
    }

    pub(super) fn iter_exclusions(&self) -> impl Iterator<Item = (&KeyedHash, &Exclusion)> {
        self.exclusions.iter()
    }

    /// Returns the exclusion of `hash`. Of its rows under several keys, that is the strictest.
    pub(super) fn find_exclusion(&self, hash: &ContentHash) -> Option<&Exclusion> {
        if self.exclusions.is_empty() {
            return None;
        }
        (self.iter_exclusion_rows(hash))
            .max_by_key(|row| (row.covers_copies(), row.is_withdrawal(), !row.is_kept_listed))
    }

    /// Returns the one exclusion that can replace the rows of `hash` under every key.
    pub(super) fn merge_exclusion_rows(&self, hash: &ContentHash) -> Option<Exclusion> {
        if self.exclusions.is_empty() {
            return None;
        }
        let mut rows = self.iter_exclusion_rows(hash);
        let first = rows.next()?.clone();
        Some(rows.fold(first, Exclusion::merge))
    }

    fn iter_exclusion_rows(&self, hash: &ContentHash) -> impl Iterator<Item = &Exclusion> {
        let hash = *hash;
        self.rules.iter_keys().filter_map(move |key| self.exclusions.get(&key.hash_content(&hash)))
    }

    /// Returns the keyed hash of the last version that has replaced the content of `exclusion`.
    pub(super) fn find_last_successor(&self, exclusion: &Exclusion) -> Option<KeyedHash> {
        let find_successor = |key: &KeyedHash| self.exclusions.get(key)?.successor;
        // Rows from two backups may form a cycle.
        std::iter::successors(exclusion.successor, find_successor)
            .take(self.exclusions.len())
            .last()
    }

    /// Returns whether a version that has replaced the content of `exclusion` is withdrawn.
    pub(super) fn has_withdrawn_successor(&self, exclusion: &Exclusion) -> bool {
        let find_successor = |exclusion: &Exclusion| self.exclusions.get(&exclusion.successor?);
        // Rows from two backups may form a cycle.
        std::iter::successors(find_successor(exclusion), |it| find_successor(it))
            .take(self.exclusions.len())
            .any(Exclusion::is_withdrawal)
    }

    pub(super) fn has_excluded_size(&self, size: u64) -> bool {
        self.rules.iter_keys().map(|key| key.hash_size(size)).any(|size| {
            let mut later = self.excluded_sizes.range((size, KeyedHash(Default::default()))..);
            later.next().is_some_and(|found| found.0 == size)
        })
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

    /// Compacts the search index if that is due. Readers go on meanwhile, since it works on a copy.
    pub(super) fn compact(table: &RwLock<Self>) {
        let table = table.upgradable_read();
        if let Some(mut index) = table.search_index.compact() {
            std::mem::swap(&mut RwLockUpgradableReadGuard::upgrade(table).search_index, &mut index);
        }
    }

    /// Returns the terms of the offered files, and locks `table` for one shard at a time. They are
    /// valid for [`Self::find_file_id`] until the next [`Self::compact`].
    pub(super) fn collect_file_terms(table: &RwLock<Self>) -> FileTerms {
        let file_count = table.read().search_index.file_count();
        let copy_shard = |index| table.read().search_index.terms().get_shard(index).clone();
        FileTerms::from_shards(&Vec::from_iter((0..SHARD_COUNT).map(copy_shard)), file_count)
    }

    /// Returns the identifier that the offered file at `path` has in the search index.
    pub(super) fn find_file_id(&self, path: &Arc<OsStr>) -> Option<FileId> {
        self.search_index.get_file_id(*self.by_path.get(&PathKey(path.clone()))?)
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

    fn get_slot(&self, id: SlotId) -> Option<&Slot> {
        self.slots.get(id as usize)?.as_deref()
    }

    pub(super) fn find_by_path(&self, path: &OsStr) -> Option<&Slot> {
        self.get_slot(*self.by_path.get(&path.into())?)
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
        let ids = self.by_locator.range((prefix, 0)..=(prefix, SlotId::MAX));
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
        let ids = self.search_index.find_slots(terms, seed);
        ids.filter_map(|id| self.get_slot(id)?.facts.scanned.as_ref())
    }

    /// Returns whether the offered file at `path` has all of `terms`, of which there is at least one.
    pub(super) fn has_terms(&self, path: &Arc<OsStr>, terms: &[Term]) -> bool {
        let id = self.by_path.get(&PathKey(path.clone()));
        id.is_some_and(|&id| self.search_index.has_terms(id, terms))
    }

    /// Returns the slots whose paths follow `path`, in the order of their paths.
    pub(super) fn iter_after(&self, path: &Arc<OsStr>) -> impl Iterator<Item = &Slot> + use<'_> {
        let range = (Bound::Excluded(PathKey(path.clone())), Bound::Unbounded);
        self.by_path.range(range).filter_map(|(_, &id)| self.get_slot(id))
    }

    /// Returns the omissions from `start` on, by reason and then by path.
    pub(super) fn iter_omissions(
        &self,
        start: Bound<(OmissionReason, PathKey)>,
    ) -> impl Iterator<Item = &(OmissionReason, PathKey)> {
        self.omissions.range((start, Bound::Unbounded))
    }

    pub(super) fn is_suspended(&self, file: &ScannedFile) -> bool {
        let hash = file.hash();
        self.suspended_paths.iter().any(|suspended| {
            let is_covered = |path: &Path| path.starts_with(&suspended.root);
            is_covered(file.path())
                || (suspended.covers_copies
                    && self.find_by_hash(&hash).any(|slot| is_covered(slot.path())))
        })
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

pub(super) struct SuspendedPath {
    pub(super) root: PathBuf,
    /// Whether the withdrawal will exclude the contents below `root` in other paths too.
    pub(super) covers_copies: bool,
}

impl Slot {
    /// Returns the file as `entry` would offer it, unless it is offered like that already.
    pub(super) fn describe_new_offer(&self, entry: &AcceptedFile) -> Option<ScannedFile> {
        let file = self.facts.get_content().filter(|file| file.describes(entry))?;
        (self.status.offer != Visibility::ByName || file.directory_depth != entry.directory_depth)
            .then(|| ScannedFile { directory_depth: entry.directory_depth, ..file.clone() })
    }
}
