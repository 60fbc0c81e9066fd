//! What the catalog in force asks of one mirror, as far as the mirror has fetched it.
//!
//! An edition or a shard replaces its predecessor only when it has been fetched and read. So one
//! that is withheld or malformed removes nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::task::{Poll, ready};

use super::catalog::{Fingerprint, ShardEntry, get_link_tag};
use super::omission::has_same_signer;
use super::placement::Placement;
use super::queue::CopyClass;
use super::{
    Catalog, CopyState, MirrorState, MirrorStorage, Publication, Shard, Space, StoredCopy,
};
use crate::{ContentHash, FileInfo};

/// A mirror's copies at one time.
pub(super) type Copies = BTreeMap<ContentHash, StoredCopy>;

/// Reads the catalog and the shards from the mirror's copies, and caches them.
#[derive(Default)]
pub(super) struct ListingReader {
    /// The hash of the edition in force, and its catalog.
    catalog: Option<(ContentHash, Catalog)>,
    /// `None` for a copy that holds no shard.
    shards: BTreeMap<ContentHash, Option<Shard>>,
    /// The editions that could not be read in the running [`Self::poll_listing`].
    unreadable_editions: Vec<ContentHash>,
}

/// The copies that a mirror should have.
#[derive(Default)]
pub(super) struct Listing {
    pub(super) placement: Placement,
    /// The edition in force.
    edition: Option<ContentHash>,
    /// The newest edition, the edition in force, and the selected shards in both, without names.
    pub(super) metadata: BTreeMap<ContentHash, (FileInfo, CopyClass)>,
    pub(super) files: BTreeMap<ContentHash, ListedFile>,
    pub(super) withdrawals: BTreeSet<Fingerprint>,
    /// The files of the last shards of dropped slots, and whether one of those shards is unreadable.
    dropped_files: BTreeSet<ContentHash>,
    has_unreadable_dropped_shard: bool,
    /// The files that an outdated maintainer may have omitted.
    omitted_files: BTreeSet<Fingerprint>,
    /// Whether a file that is not in `files` is known to be unlisted. It is not without a catalog,
    /// nor while a shard that was read before is lost.
    pub(super) is_complete: bool,
    /// Whether the newest version of a selected shard has yet to arrive.
    pub(super) has_pending_shard: bool,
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

impl Listing {
    /// Returns whether `copy` is listed. Naming a file as a shard does not list it, or a signer
    /// could keep any number of files hidden.
    pub(super) fn contains(&self, copy: &StoredCopy) -> bool {
        let hash = copy.file.hash;
        self.files.contains_key(&hash)
            || self.edition == Some(hash)
            || (copy.file.name.is_empty() && self.metadata.contains_key(&hash))
    }

    /// Returns the newest version of the first shard that lists the file `hash`.
    pub(super) fn find_shard(&self, hash: &ContentHash) -> Option<ContentHash> {
        let listed = self.files.get(hash).filter(|listed| listed.kind > CopyClass::Shard)?;
        Some(self.placement.shards.get(listed.rank)?.1.hash)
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
                *links.entry(tag).or_default() |= has_complete_copy(copies, file);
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
        self.metadata.insert(file.hash, (FileInfo::new_unnamed(file.hash, file.size), kind));
    }

    fn add_file(&mut self, file: &FileInfo, kind: CopyClass, rank: usize) {
        let create_entry = || ListedFile { file: file.clone(), kind, rank };
        let listed = self.files.entry(file.hash).or_insert_with(create_entry);
        listed.kind = listed.kind.min(kind);
    }
}

impl ListingReader {
    pub(super) fn catalog(&self) -> Option<&Catalog> {
        self.catalog.as_ref().map(|(_, catalog)| catalog)
    }

    /// Puts into force, in `state`, what has arrived of `publication`, and returns the listing.
    pub(super) fn poll_listing(
        &mut self,
        storage: &mut dyn MirrorStorage,
        copies: &Copies,
        publication: &Publication,
        state: &mut MirrorState,
    ) -> Poll<Listing> {
        ready!(self.poll_catalog(storage, copies, publication, state));
        let mut listing = Listing::default();
        if let Some((edition, catalog)) = &self.catalog {
            listing.edition = Some(*edition);
            let quota_bytes = storage.get_space().unwrap_or_default().quota_bytes;
            listing.placement =
                Placement::new(catalog, &state.secret, quota_bytes, &state.repair.shards);
            // A stored shard is retained even if the state was lost, or written without this disk.
            let held = catalog.iter_entries().filter(|(index, entry)| {
                copies.contains_key(&entry.hash)
                    || state.shards.contains_key(index)
                    || state.former_shards.get(index).is_some_and(|&hash| hash != Some(entry.hash))
            });
            listing.placement.retain_shards(catalog, held.map(|(index, _)| index));
            let mut dropped = state.shards.clone();
            dropped.retain(|&index, _| catalog.is_dropped(index));
            let previous = state.shards.clone();
            let entries = listing.placement.shards.iter().chain(&state.omissions.replaced_shards);
            let entries = entries.map(|(_, entry)| entry).chain(previous.values());
            ready!(poll_shards(&mut self.shards, storage, copies, entries));
            self.add_shards(&mut listing, copies, state);
            dropped.values().for_each(|entry| self.add_dropped_shard(&mut listing, entry));
            state.shards.extend(dropped);
            let get_shard = |entry: &ShardEntry| self.shards.get(&entry.hash)?.as_ref();
            state.omissions.compare_shards(
                catalog,
                previous,
                &state.shards,
                copies,
                &listing.withdrawals,
                get_shard,
            );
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
        // The failure may have been the disk's, so the next listing reads these again.
        listing.has_unreadable_shard = self.shards.values().any(Option::is_none);
        self.shards.retain(|hash, shard| shard.is_some() && listing.metadata.contains_key(hash));
        listing.has_unreadable_edition = !std::mem::take(&mut self.unreadable_editions).is_empty();
        Poll::Ready(listing)
    }

    fn poll_catalog(
        &mut self,
        storage: &mut dyn MirrorStorage,
        copies: &Copies,
        publication: &Publication,
        state: &mut MirrorState,
    ) -> Poll<()> {
        if publication.edition.is_none() {
            self.catalog = None;
            replace_edition(state, None);
        }
        for edition in publication.edition.iter().cloned().chain(state.edition.clone()) {
            if self.catalog.as_ref().is_some_and(|(hash, _)| *hash == edition.hash) {
                break;
            }
            if has_complete_copy(copies, &edition)
                && !self.unreadable_editions.contains(&edition.hash)
            {
                if let Some(catalog) = ready!(storage.poll_catalog(&edition.hash)) {
                    self.catalog = Some((edition.hash, catalog));
                    replace_edition(state, Some(edition));
                    break;
                }
                self.unreadable_editions.push(edition.hash);
            }
        }
        Poll::Ready(())
    }

    /// Keeps `entry`, the last shard of a dropped slot, and its files. They may have no other copy.
    fn add_dropped_shard(&self, listing: &mut Listing, entry: &ShardEntry) {
        listing.add_metadata(&entry.to_file_info(), CopyClass::Shard);
        let Some(Some(shard)) = self.shards.get(&entry.hash) else {
            listing.has_unreadable_dropped_shard = true;
            return;
        };
        listing.dropped_files.extend(shard.files.iter().map(|file| file.hash));
        listing.withdrawals.extend(&shard.withdrawals);
    }

    /// Adds the newest version that has arrived of each selected shard, and records it in `state`.
    fn add_shards(&self, listing: &mut Listing, copies: &Copies, state: &mut MirrorState) {
        let get_shard = |entry: &ShardEntry| self.shards.get(&entry.hash)?.as_ref();
        let previous = std::mem::take(&mut state.shards);
        listing.is_complete = true;
        let offered = copies.values().filter(|copy| copy.state == CopyState::Offered);
        let offered_links =
            BTreeSet::from_iter(offered.filter_map(|copy| get_link_tag(&copy.file)));
        let has_any_version = |file: &FileInfo| {
            copies.contains_key(&file.hash)
                || get_link_tag(file).is_some_and(|tag| offered_links.contains(tag))
        };
        for (rank, (index, newest)) in listing.placement.shards.clone().into_iter().enumerate() {
            // After a change of catalogs, the same index has other files.
            if let Some(shard) = get_shard(&newest).filter(|_| listing.placement.is_retained(rank))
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
            let arrived = get_shard(&newest).map(|_| newest);
            listing.has_pending_shard |= arrived.is_none();
            let Some(entry) = arrived.or(previous.get(&index).copied()) else { continue };
            state.shards.insert(index, entry);
            listing.add_metadata(&entry.to_file_info(), shard_kind);
            let Some(shard) = get_shard(&entry) else {
                listing.is_complete = false;
                continue;
            };
            let kind = if entry.is_priority { CopyClass::PriorityFile } else { CopyClass::File };
            shard.files.iter().for_each(|file| listing.add_file(file, kind, rank));
            listing.withdrawals.extend(&shard.withdrawals);
        }
        for (&index, _) in previous.iter().filter(|(_, entry)| !entry.is_priority) {
            state.former_shards.entry(index).or_default();
        }
        state.former_shards.retain(|index, _| !state.shards.contains_key(index));
    }
}

/// Reads those of the shards `entries` that are stored into `shards`.
fn poll_shards<'a>(
    shards: &mut BTreeMap<ContentHash, Option<Shard>>,
    storage: &mut dyn MirrorStorage,
    copies: &Copies,
    entries: impl Iterator<Item = &'a ShardEntry>,
) -> Poll<()> {
    let mut result = Poll::Ready(());
    for entry in entries {
        if !shards.contains_key(&entry.hash) && has_complete_copy(copies, &entry.to_file_info()) {
            match storage.poll_shard(&entry.hash) {
                Poll::Ready(shard) => _ = shards.insert(entry.hash, shard),
                Poll::Pending => result = Poll::Pending,
            }
        }
    }
    result
}

fn replace_edition(state: &mut MirrorState, edition: Option<FileInfo>) {
    if let Some(previous) = std::mem::replace(&mut state.edition, edition)
        && !state.edition.as_ref().is_some_and(|edition| has_same_signer(edition, &previous))
    {
        state.omissions.reset_signer(&state.shards);
    }
}

/// The size must match, or a signer could have a large recording read into memory.
fn has_complete_copy(copies: &Copies, file: &FileInfo) -> bool {
    (copies.get(&file.hash))
        .is_some_and(|copy| copy.state != CopyState::Partial && copy.file.size == file.size)
}
