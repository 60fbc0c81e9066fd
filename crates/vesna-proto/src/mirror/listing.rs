//! What the catalog in force asks of one mirror, as far as the mirror has fetched it.
//!
//! An edition or a shard replaces its predecessor only when it has been fetched and read. So one
//! that is withheld or malformed removes nothing.
//!
//! A listing has the descriptions only of the files that need work. A *settled* file, whose copy is
//! offered as it is listed, and a missing one in the [`Backlog`] take 12 bytes each.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{DefaultHasher, Hasher};
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use crate::mirror::catalog::{ShardEntry, ShortHash, get_link_tag};
use crate::mirror::omission::{has_same_signer, is_recording};
use crate::mirror::placement::Placement;
use crate::mirror::queue::{CopyClass, WINDOW_LEN};
use crate::mirror::{
    Catalog, CopyState, MirrorState, Publication, Shard, Space, StoredCopy, TaskStorage,
};
use crate::{ContentHash, FileInfo};

/// The most bytes of encoded shards that are kept in memory. A mirror of 100 GB has 0.5 MB.
const MAX_CACHED_SIZE: usize = if cfg!(test) { 1 << 16 } else { 2 << 20 };

/// A mirror's copies at one time, without settled ones.
pub(super) type Copies = BTreeMap<ContentHash, StoredCopy>;

/// The footprint of the other copies, by generation.
pub(super) type SettledBytes = BTreeMap<u64, u64>;

/// Reads the catalog and the shards from the mirror's copies.
#[derive(Default)]
pub(super) struct ListingReader {
    /// The hash of the edition in force, and its catalog.
    catalog: Option<(ContentHash, Catalog)>,
    shards: ShardCache,
}

#[derive(Default)]
struct ShardCache {
    /// Each with the length of its encoding.
    shards: BTreeMap<ContentHash, (Arc<Shard>, usize)>,
    size: usize,
    /// Whether a stored shard could not be read since this was last reset.
    has_failed: bool,
}

/// The ordinary shards whose missing files are not queued yet: the rank of each, and their number.
/// The last is the next.
#[derive(Default)]
pub(super) struct Backlog(Vec<(usize, usize)>);

/// The rank of each listed file, by 8 bytes of a keyed hash. A collision only keeps a copy.
#[derive(Default)]
struct RankTable {
    secret: [u8; 32],
    /// One table would need half as much again while it grows.
    tables: [HashMap<[u32; 2], u32>; 16],
}

/// The version in force of a selected shard.
#[derive(Clone, Copy)]
struct ShardSummary {
    entry: ShardEntry,
    /// Of the files that no earlier shard lists: the footprint of the settled ones, and the number
    /// of the missing ones that are not in [`Listing::files`].
    settled_bytes: u64,
    missing_count: usize,
}

/// The copies that a mirror should have.
#[derive(Default)]
pub(super) struct Listing {
    pub(super) placement: Placement,
    /// The edition in force.
    edition: Option<ContentHash>,
    /// The newest edition, the edition in force, the selected shards in both, and the selected nodes
    /// of the index in force: the size of each.
    pub(super) metadata: BTreeMap<ContentHash, (u64, CopyClass)>,
    /// The files that are neither settled nor in the backlog.
    pub(super) files: BTreeMap<ContentHash, ListedFile>,
    ranks: RankTable,
    /// By rank.
    summaries: BTreeMap<usize, ShardSummary>,
    pub(super) withdrawals: BTreeSet<ShortHash>,
    /// The files of the last shards of dropped slots, and whether one of those shards is unreadable.
    dropped_files: BTreeSet<ContentHash>,
    has_unreadable_dropped_shard: bool,
    /// The files that an outdated maintainer may have omitted.
    omitted_files: BTreeSet<ShortHash>,
    /// Whether a file that is not in `ranks` is known to be unlisted. It is not without a catalog,
    /// nor while a shard that was read before is lost.
    pub(super) is_complete: bool,
    /// Whether the newest version of a selected shard has yet to arrive.
    pub(super) has_pending_shard: bool,
    /// Whether the catalog has files in shards that the quota does not select.
    pub(super) is_partial: bool,
    /// The value of [`MirrorState::has_partial_selection`].
    has_partial_selection: bool,
    /// Whether a stored shard is malformed, or its read has failed.
    pub(super) has_unreadable_shard: bool,
    /// Whether the newest edition has arrived, and holds no catalog that this version can read.
    pub(super) has_unreadable_edition: bool,
}

pub(super) struct ListedFile {
    pub(super) file: FileInfo,
    pub(super) kind: CopyClass,
    /// The position of its first shard in [`Placement::shards`].
    pub(super) rank: usize,
}

impl Backlog {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn count_files(&self) -> usize {
        self.0.iter().map(|(_, file_count)| file_count).sum()
    }
}

impl RankTable {
    /// Returns the index of the table for `hash`, and its key there.
    fn derive_key(&self, hash: &ContentHash) -> (usize, [u32; 2]) {
        let mut hasher = DefaultHasher::new();
        hasher.write(&self.secret);
        hasher.write(&hash.0);
        let key = hasher.finish();
        (key as usize % self.tables.len(), [key as u32, (key >> 32) as u32])
    }

    fn get(&self, hash: &ContentHash) -> Option<usize> {
        let (index, key) = self.derive_key(hash);
        self.tables[index].get(&key).map(|&rank| rank as usize)
    }

    /// Gives `rank` to `hash`, or returns the one that it has.
    fn insert(&mut self, hash: &ContentHash, rank: usize) -> Option<usize> {
        let (index, key) = self.derive_key(hash);
        let table = &mut self.tables[index];
        let known = table.get(&key).map(|&rank| rank as usize);
        table.entry(key).or_insert(rank as u32);
        known
    }
}

impl Listing {
    /// Returns the position in [`Placement::shards`] of the first shard that lists the file `hash`.
    pub(super) fn find_rank(&self, hash: &ContentHash) -> Option<usize> {
        self.ranks.get(hash)
    }

    /// Returns the version in force of that shard.
    pub(super) fn find_entry(&self, hash: &ContentHash) -> Option<ShardEntry> {
        Some(self.summaries.get(&self.find_rank(hash)?)?.entry)
    }

    /// Returns the hashes of the versions in force.
    pub(super) fn list_shards(&self) -> Vec<ContentHash> {
        self.summaries.values().map(|summary| summary.entry.hash).collect()
    }

    pub(super) fn count_files(&self) -> usize {
        self.ranks.tables.iter().map(HashMap::len).sum()
    }

    /// Returns the rank from which the settled copies have `excess_bytes`. Eviction takes the last
    /// shards first, and so reaches no earlier one.
    pub(super) fn find_evictable_rank(&self, mut excess_bytes: u64) -> usize {
        for (&rank, summary) in self.summaries.iter().rev() {
            if excess_bytes == 0 {
                return rank + 1;
            }
            excess_bytes = excess_bytes.saturating_sub(summary.settled_bytes);
        }
        0
    }

    /// Returns the newest version of the shard at `rank`.
    pub(super) fn get_shard(&self, rank: usize) -> Option<ContentHash> {
        Some(self.placement.shards.get(rank)?.1.hash)
    }

    /// Returns whether `copy` is listed. Naming a file as a shard does not list it, or a signer
    /// could keep any number of files hidden.
    pub(super) fn contains(&self, copy: &StoredCopy) -> bool {
        let hash = copy.file.hash;
        self.find_rank(&hash).is_some()
            || self.edition == Some(hash)
            || (copy.file.name.is_empty() && self.metadata.contains_key(&hash))
    }

    pub(super) fn is_index_node(&self, copy: &StoredCopy) -> bool {
        !copy.is_file()
            && matches!(self.metadata.get(&copy.file.hash), Some((_, CopyClass::IndexNode)))
    }

    /// Returns the newest version of the first shard that lists the file `hash`.
    pub(super) fn find_shard(&self, hash: &ContentHash) -> Option<ContentHash> {
        let listed = self.files.get(hash).filter(|listed| listed.kind > CopyClass::Shard)?;
        self.get_shard(listed.rank)
    }

    /// Returns the shard or the edition whose routes may open `hash`. A mirror with a part of the
    /// catalog uses none for its shards, since they would show their source which part that is.
    pub(super) fn find_list(&self, hash: &ContentHash) -> Option<ContentHash> {
        let is_part =
            matches!(self.metadata.get(hash), Some((_, CopyClass::Shard | CopyClass::IndexNode)));
        self.find_shard(hash).or(self.edition.filter(|_| is_part && !self.has_partial_selection))
    }

    /// Returns whether the file `hash` may be unlisted only because its maintainer lost the shard.
    pub(super) fn is_dropped(&self, hash: &ContentHash) -> bool {
        self.has_unreadable_dropped_shard || self.dropped_files.contains(hash)
    }

    /// Returns whether an outdated maintainer may have unlisted the file `hash`.
    pub(super) fn is_omitted(&self, hash: &ContentHash) -> bool {
        self.omitted_files.contains(&hash.into())
    }

    /// Returns the title tags of the links that have listed editions, and no complete copy of those.
    pub(super) fn collect_unserved_links(&self, copies: &Copies) -> BTreeSet<&str> {
        let mut links = BTreeMap::<_, bool>::new();
        for ListedFile { file, .. } in self.files.values() {
            if let Some(tag) = get_link_tag(file) {
                *links.entry(tag).or_default() |= is_complete_copy(copies.get(&file.hash), file);
            }
        }
        links.into_iter().filter(|(_, has_copy)| !has_copy).map(|(link, _)| link).collect()
    }

    /// Returns the missing files that only a priority shard lists, and that would take reserved
    /// space. Expired ones leave slowly, so a fast turnover would otherwise fill the mirror.
    pub(super) fn select_deferred(&self, copies: &Copies, space: Space) -> BTreeSet<ContentHash> {
        let mut used_bytes = space.used_bytes + self.placement.compute_reserved_bytes();
        let is_deferred = |ListedFile { file, rank, .. }: &&ListedFile| {
            let shard = self.placement.shards.get(*rank);
            if copies.contains_key(&file.hash) || !shard.is_some_and(|(_, entry)| entry.is_priority)
            {
                return false;
            }
            let footprint = CopyState::Offered.compute_footprint(file.size);
            let has_space = used_bytes + footprint <= space.quota_bytes;
            used_bytes += if has_space { footprint } else { 0 };
            !has_space
        };
        let files = self.files.values().filter(|listed| listed.kind == CopyClass::PriorityFile);
        files.filter(is_deferred).map(|listed| listed.file.hash).collect()
    }

    fn add_metadata(&mut self, file: &FileInfo, kind: CopyClass) {
        self.metadata.insert(file.hash, (file.size, kind));
    }

    fn add_file(&mut self, file: &FileInfo, kind: CopyClass, rank: usize) {
        let rank = self.ranks.insert(&file.hash, rank).unwrap_or(rank);
        let create_entry = || ListedFile { file: file.clone(), kind, rank };
        let listed = self.files.entry(file.hash).or_insert_with(create_entry);
        listed.kind = listed.kind.min(kind);
    }

    /// Adds the files of `shard`, which is the version `entry` of the one at `rank`.
    fn add_shard(
        &mut self,
        storage: &dyn TaskStorage,
        state: &MirrorState,
        (rank, entry): (usize, ShardEntry),
        shard: &Shard,
    ) {
        let kind = if entry.is_priority { CopyClass::PriorityFile } else { CopyClass::File };
        let mut summary = ShardSummary { entry, settled_bytes: 0, missing_count: 0 };
        for file in &shard.files {
            let first_rank = self.ranks.insert(&file.hash, rank);
            if self.files.contains_key(&file.hash) {
                self.add_file(file, kind, rank);
                continue;
            }
            let (copy, is_purged) = (storage.find_copy(&file.hash), state.is_purged(&file.hash));
            match (first_rank, copy) {
                (_, None) if is_purged => {}
                (Some(first_rank), None) if entry.is_priority => {
                    if let Some(first) = self.summaries.get_mut(&first_rank) {
                        first.missing_count = first.missing_count.saturating_sub(1);
                    }
                    self.add_file(file, kind, rank);
                }
                (Some(_), _) => {}
                // The rules for editions and statements need their descriptions.
                (None, _) if is_purged || !is_recording(file) => self.add_file(file, kind, rank),
                (None, None) if !entry.is_priority => summary.missing_count += 1,
                (None, Some(copy)) if copy.state == CopyState::Offered && copy.file == *file => {
                    summary.settled_bytes += copy.compute_footprint();
                }
                (None, _) => self.add_file(file, kind, rank),
            }
        }
        self.summaries.insert(rank, summary);
        self.withdrawals.extend(&shard.withdrawals);
    }

    /// Keeps `entry`, the last version of a dropped slot, and its files. They may have no other copy.
    fn add_dropped_shard(&mut self, entry: &ShardEntry, shard: Option<&Shard>) {
        self.add_metadata(&entry.to_file_info(), CopyClass::Shard);
        self.has_unreadable_dropped_shard |= shard.is_none();
        if let Some(shard) = shard {
            self.dropped_files.extend(shard.files.iter().map(|file| file.hash));
            self.withdrawals.extend(&shard.withdrawals);
        }
    }
}

impl ShardCache {
    /// Returns the shard `entry`, if it is cached or stored.
    fn read_shard(&mut self, storage: &dyn TaskStorage, entry: &ShardEntry) -> Option<Arc<Shard>> {
        if let Some((shard, _)) = self.shards.get(&entry.hash) {
            return Some(shard.clone());
        }
        if !is_complete_copy(storage.find_copy(&entry.hash).as_ref(), &entry.to_file_info()) {
            return None;
        }
        let shard = storage.read_shard(&entry.hash).map(Arc::new);
        self.has_failed |= shard.is_none();
        let size = entry.size as usize;
        if let Some(shard) = shard.clone().filter(|_| self.size + size <= MAX_CACHED_SIZE) {
            self.size += size;
            self.shards.insert(entry.hash, (shard, size));
        }
        shard
    }

    fn retain_listed(&mut self, listing: &Listing) {
        self.shards.retain(|hash, _| listing.metadata.contains_key(hash));
        self.size = self.shards.values().map(|(_, size)| size).sum();
    }
}

impl ListingReader {
    pub(super) fn catalog(&self) -> Option<&Catalog> {
        self.catalog.as_ref().map(|(_, catalog)| catalog)
    }

    /// Puts into force, in `state`, what has arrived of `publication`, and returns the listing.
    /// Every missing file of an ordinary shard is in the backlog.
    pub(super) fn read_listing(
        &mut self,
        storage: &dyn TaskStorage,
        publication: &Publication,
        state: &mut MirrorState,
        quota_bytes: u64,
    ) -> (Listing, Backlog) {
        let mut listing = Listing::default();
        listing.ranks.secret = state.secret;
        listing.has_unreadable_edition = !self.read_catalog(storage, publication, state);
        // The failure may have been the disk's, so each listing reads these again.
        self.shards.has_failed = false;
        if let Some((edition, catalog)) = &self.catalog {
            listing.edition = Some(*edition);
            listing.placement =
                Placement::new(catalog, &state.secret, quota_bytes, &state.repair.shards);
            // These come first, so that no shard or edition that is also named as a node counts as one.
            for node in listing.placement.index_nodes.clone() {
                listing.metadata.insert(node.hash, (node.size.into(), CopyClass::IndexNode));
            }
            // A stored shard is retained even if the state was lost, or written without this disk.
            let held = catalog.iter_entries().filter(|(index, entry)| {
                state.shards.contains_key(index)
                    || state.former_shards.get(index).is_some_and(|&hash| hash != Some(entry.hash))
                    || storage.find_copy(&entry.hash).is_some()
            });
            listing.placement.retain_shards(catalog, held.map(|(index, _)| index));
            let mut dropped = state.shards.clone();
            dropped.retain(|&index, _| catalog.is_dropped(index));
            let previous = state.shards.clone();
            add_shards(&mut self.shards, storage, &mut listing, state);
            for entry in dropped.values() {
                listing.add_dropped_shard(entry, self.shards.read_shard(storage, entry).as_deref());
            }
            state.shards.extend(dropped);
            state.omissions.compare_shards(
                catalog,
                previous,
                &state.shards,
                |hash| storage.find_copy(hash).is_some(),
                &listing.withdrawals,
                |entry| self.shards.read_shard(storage, entry),
            );
            let selected_count = (listing.placement.shards.iter())
                .filter(|(_, entry)| {
                    entry.has_files() && listing.metadata.contains_key(&entry.hash)
                })
                .count();
            listing.is_partial =
                selected_count < catalog.iter_entries().filter(|(_, it)| it.has_files()).count();
            let is_missing =
                |hash| storage.find_copy(hash).is_none_or(|copy| copy.state == CopyState::Partial);
            state.has_partial_selection = listing.is_partial
                || (state.has_partial_selection && listing.metadata.keys().any(is_missing));
            listing.has_partial_selection = state.has_partial_selection;
            listing.omitted_files = state.omissions.files.clone();
        }
        for edition in publication.edition.iter().chain(&state.edition) {
            listing.add_metadata(edition, CopyClass::Catalog);
        }
        // Nobody polls a key that is known to be revoked, so every mirror can offer its revocation.
        // The keys before it are still polled, and so many hits would bury their next redirect.
        let revocation = publication.statements.last().filter(|_| publication.is_revoked);
        for statement in &publication.statements {
            if listing.placement.offers_catalog || Some(statement) == revocation {
                listing.add_file(statement, CopyClass::Shard, 0);
            }
        }
        listing.has_unreadable_shard = self.shards.has_failed;
        self.shards.retain_listed(&listing);
        let counts = listing.summaries.iter().map(|(&rank, summary)| (rank, summary.missing_count));
        let backlog = Backlog(counts.filter(|&(_, missing_count)| missing_count > 0).collect());
        (listing, backlog)
    }

    /// Moves random shards from `backlog` into `listing`, and first those of `queued_shards`.
    pub(super) fn fill_window(
        &mut self,
        storage: &dyn TaskStorage,
        listing: &mut Listing,
        backlog: &mut Backlog,
        queued_shards: &BTreeSet<ContentHash>,
        state: &MirrorState,
        rng: &mut StdRng,
    ) {
        backlog.0.shuffle(rng);
        backlog.0.sort_by_cached_key(|&(rank, _)| {
            listing.get_shard(rank).is_some_and(|shard| queued_shards.contains(&shard))
        });
        for (file, rank) in self.read_backlog(storage, listing, backlog, state) {
            listing.add_file(&file, CopyClass::File, rank);
        }
    }

    /// Takes about [`WINDOW_LEN`] files from `backlog`, and returns them with their ranks.
    pub(super) fn read_backlog(
        &mut self,
        storage: &dyn TaskStorage,
        listing: &Listing,
        backlog: &mut Backlog,
        state: &MirrorState,
    ) -> Vec<(FileInfo, usize)> {
        let mut files = Vec::new();
        while files.len() < WINDOW_LEN
            && let Some((rank, _)) = backlog.0.pop()
        {
            // A copy that fails to be read is salvaged, which causes a review.
            let shard = self.shards.read_shard(storage, &listing.summaries[&rank].entry);
            let missing = shard.iter().flat_map(|shard| &shard.files).filter(|file| {
                listing.find_rank(&file.hash) == Some(rank)
                    && storage.find_copy(&file.hash).is_none()
                    && !state.is_purged(&file.hash)
            });
            files.extend(missing.map(|file| (file.clone(), rank)));
        }
        files
    }

    /// Puts the newest readable edition into force, and returns whether no read has failed.
    fn read_catalog(
        &mut self,
        storage: &dyn TaskStorage,
        publication: &Publication,
        state: &mut MirrorState,
    ) -> bool {
        if publication.edition.is_none() {
            self.catalog = None;
            replace_edition(state, None);
        }
        let mut is_readable = true;
        for edition in publication.edition.iter().cloned().chain(state.edition.clone()) {
            if self.catalog.as_ref().is_some_and(|(hash, _)| *hash == edition.hash) {
                break;
            }
            if is_complete_copy(storage.find_copy(&edition.hash).as_ref(), &edition) {
                if let Some(catalog) = storage.read_catalog(&edition.hash) {
                    self.catalog = Some((edition.hash, catalog));
                    replace_edition(state, Some(edition));
                    break;
                }
                is_readable = false;
            }
        }
        is_readable
    }
}

/// Adds the newest version that has arrived of each selected shard, and records it in `state`.
fn add_shards(
    shards: &mut ShardCache,
    storage: &dyn TaskStorage,
    listing: &mut Listing,
    state: &mut MirrorState,
) {
    let previous = std::mem::take(&mut state.shards);
    listing.is_complete = true;
    let offered_links = LazyCell::new(|| collect_offered_links(storage));
    let has_any_version = |file: &FileInfo| {
        storage.find_copy(&file.hash).is_some()
            || get_link_tag(file).is_some_and(|tag| offered_links.contains(tag))
    };
    for (rank, (index, newest)) in listing.placement.shards.clone().into_iter().enumerate() {
        let arrived = shards.read_shard(storage, &newest);
        // After a change of catalogs, the same index has other files.
        if let Some(shard) = arrived.as_ref().filter(|_| listing.placement.is_retained(rank))
            && !shard.files.iter().any(has_any_version)
        {
            listing.withdrawals.extend(&shard.withdrawals);
            state.former_shards.insert(index, Some(newest.hash));
            continue;
        }
        // Like the edition, it is fetched by every mirror, and must not draw a hit from each.
        let is_hidden = newest.is_withdrawal_list() && !listing.placement.offers_catalog;
        let shard_kind = if is_hidden { CopyClass::HiddenShard } else { CopyClass::Shard };
        listing.add_metadata(&newest.to_file_info(), shard_kind);
        listing.has_pending_shard |= arrived.is_none();
        let entry = if arrived.is_some() { Some(&newest) } else { previous.get(&index) };
        let Some(&entry) = entry else { continue };
        state.shards.insert(index, entry);
        listing.add_metadata(&entry.to_file_info(), shard_kind);
        match arrived.or_else(|| shards.read_shard(storage, &entry)) {
            Some(shard) => listing.add_shard(storage, state, (rank, entry), &shard),
            None => listing.is_complete = false,
        }
    }
    for (&index, _) in previous.iter().filter(|(_, entry)| !entry.is_priority) {
        state.former_shards.entry(index).or_default();
    }
    state.former_shards.retain(|index, _| !state.shards.contains_key(index));
}

/// Returns the title tags of the links that have an offered edition.
fn collect_offered_links(storage: &dyn TaskStorage) -> BTreeSet<String> {
    let mut links = BTreeSet::new();
    storage.visit_copies(&mut |copy| {
        let tag = get_link_tag(&copy.file).filter(|_| copy.state == CopyState::Offered);
        links.extend(tag.map(str::to_owned));
    });
    links
}

fn replace_edition(state: &mut MirrorState, edition: Option<FileInfo>) {
    if let Some(previous) = std::mem::replace(&mut state.edition, edition)
        && !state.edition.as_ref().is_some_and(|edition| has_same_signer(edition, &previous))
    {
        state.omissions.reset_signer(&state.shards);
    }
}

/// The size must match, or a signer could have a large recording read into memory.
fn is_complete_copy(copy: Option<&StoredCopy>, file: &FileInfo) -> bool {
    copy.is_some_and(|copy| copy.state != CopyState::Partial && copy.file.size == file.size)
}
