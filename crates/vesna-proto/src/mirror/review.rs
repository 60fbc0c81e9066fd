//! The comparison of a mirror's copies with its catalog.
//!
//! It takes time in proportion to both, so it runs as a [`Task`](super::Task), on the thread that
//! writes the copies. The policy waits for it, and gets back what it has lent.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use rand::rngs::StdRng;

use crate::mirror::listing::{Backlog, Copies, Listing, ListingReader, SettledBytes};
use crate::mirror::queue::{CopyClass, CopyQueue};
use crate::mirror::removal::{select_evicted, select_replaced_nodes};
use crate::mirror::{CopyState, MirrorState, Publication, Space, StoredCopy, TaskStorage};
use crate::{ContentHash, FileInfo};

/// What only one of the policy and its running review can have.
#[derive(Default)]
pub(super) struct Workspace {
    pub(super) reader: ListingReader,
    pub(super) queue: CopyQueue,
    pub(super) backlog: Backlog,
    pub(super) unlisted: UnlistedCopies,
    /// The edition under which the storage's generation began.
    generation_edition: Option<ContentHash>,
    /// Whether nothing tells which shards have listed the stored copies.
    pub(super) has_lost_state: bool,
}

/// The complete and the damaged copies that the last review found unlisted.
#[derive(Default)]
pub(super) struct UnlistedCopies {
    pub(super) hashes: Vec<ContentHash>,
    /// The complete ones, and those of them that are hidden.
    pub(super) file_count: usize,
    pub(super) hidden_count: usize,
}

pub(super) struct Review {
    pub(super) workspace: Workspace,
    pub(super) state: MirrorState,
    pub(super) listing: Arc<Listing>,
    pub(super) publication: Publication,
    pub(super) space: Space,
    pub(super) rng: StdRng,
    /// The running copies that are no longer missing.
    pub(super) stopped_hashes: Vec<ContentHash>,
}

impl Review {
    /// Reads the catalog, removes what it may, and queues what is missing.
    pub(super) fn compare_copies(&mut self, storage: &mut dyn TaskStorage) {
        let Self { workspace, state, publication, space, rng, .. } = self;
        let Workspace { reader, queue, .. } = workspace;
        if std::mem::take(&mut workspace.has_lost_state) {
            storage.visit_copies(&mut |copy| {
                let offered = (copy.state == CopyState::Offered).then_some(&copy.file);
                state.omissions.add_files(offered.into_iter());
            });
        }
        let (mut listing, mut backlog) =
            reader.read_listing(storage, publication, state, space.quota_bytes);
        let (mut copies, settled_bytes) = collect_unsettled(storage, &listing, state, *space);
        reader.fill_window(
            storage,
            &mut listing,
            &mut backlog,
            &queue.collect_shards(),
            state,
            rng,
        );
        let edition = state.edition.as_ref().map(|edition| edition.hash);
        if std::mem::replace(&mut workspace.generation_edition, edition) != edition {
            let generations = copies.values().map(|copy| copy.generation);
            let last_generation = generations.chain(settled_bytes.keys().copied()).max();
            state.generation = state.generation.max(last_generation.unwrap_or(0)) + 1;
        }

        let metadata = (listing.metadata.iter())
            .map(|(&hash, &(size, kind))| (Cow::Owned(FileInfo::new_unnamed(hash, size)), kind));
        let listed =
            (listing.files.values().map(|it| (Cow::Borrowed(&it.file), it.kind))).chain(metadata);
        // A partial copy has reserved the space for the size with which it was started.
        let resized = listed.clone().filter(|(file, _)| {
            let is_resized = |copy: &StoredCopy| {
                copy.state == CopyState::Partial && !copy.is_damaged && copy.file.size != file.size
            };
            copies.get(&file.hash).is_some_and(is_resized)
        });
        let mut deleted: Vec<_> = resized.map(|(file, _)| file.hash).collect();
        // A crash or a failing disk may have interrupted a purge.
        deleted.extend(copies.keys().filter(|hash| state.is_purged(hash)));
        // Until an edition has been read, as after a lost state or link, it may name any node.
        if reader.catalog().is_some() || (publication.is_revoked && publication.edition.is_none()) {
            deleted.extend(select_replaced_nodes(storage, &copies, &listing));
        }
        delete_copies(storage, &mut copies, deleted);
        let evicted =
            select_evicted(&copies, &settled_bytes, &listing, *space, &mut state.arrivals);
        // The next review drops the retained shards that have lost their last file.
        queue.has_new_listing = evicted.iter().any(|hash| listing.find_rank(hash).is_some());
        evicted.iter().for_each(|hash| _ = state.omissions.files.remove(&hash.into()));
        delete_copies(storage, &mut copies, evicted);
        let replaced_edition = state.announced_edition;
        // After a redirect, the announced edition is what the new key restores the catalog from.
        let awaits_edition = publication.edition.is_none()
            && !publication.statements.is_empty()
            && !publication.is_revoked;
        if !awaits_edition {
            announce_edition(storage, &mut copies, &listing, state);
        }
        let MirrorState { removal, uptime, .. } = state;
        if publication.is_revoked {
            removal.restore_hidden(storage, *uptime, &copies)
        } else {
            removal.apply_listing(storage, *uptime, &copies, &settled_bytes, &listing)
        }
        if let Some(catalog) = reader.catalog() {
            state.repair.start_round(state.uptime, catalog, &listing.placement, rng);
        }
        storage.save_state(state);
        let needed = listing.metadata.iter().filter(|(_, (_, kind))| *kind != CopyClass::IndexNode);
        storage.set_metadata_hashes(needed.map(|(hash, _)| *hash).collect());

        let deferred = listing.select_deferred(&copies, *space);
        let missing = listed.filter(|(file, _)| {
            // A copy of another size would discard the chunks of a damaged one.
            copies
                .get(&file.hash)
                .is_none_or(|copy| copy.state == CopyState::Partial && copy.file.size == file.size)
                && !state.is_purged(&file.hash)
                && !deferred.contains(&file.hash)
        });
        queue.mark_urgent(
            missing.clone().map(|(file, kind)| (file.hash, kind)),
            edition.is_some(),
            listing.placement.newest_priority_shard,
        );
        let missing = missing.map(|(file, kind)| {
            let shard = listing.find_list(&file.hash);
            (file.into_owned(), kind, shard)
        });
        self.stopped_hashes = queue.set_missing(rng, missing);
        let editions = [state.announced_edition, replaced_edition];
        workspace.unlisted = find_unlisted(storage, &copies, &listing, editions);
        workspace.backlog = backlog;
        self.listing = Arc::new(listing);
    }

    /// Queues the missing files of the next shards of the backlog.
    pub(super) fn refill_queue(&mut self, storage: &mut dyn TaskStorage) {
        let Self { workspace, state, listing, rng, .. } = self;
        let Workspace { reader, queue, backlog, .. } = workspace;
        queue.drop_unavailable();
        let files = reader.read_backlog(storage, listing, backlog, state);
        let files = files.into_iter().filter(|(file, _)| !listing.files.contains_key(&file.hash));
        let missing = files.map(|(file, rank)| (file, CopyClass::File, listing.get_shard(rank)));
        queue.add_missing(rng, missing);
    }
}

/// Returns the copies on which a rule may act, and the footprint of the others.
fn collect_unsettled(
    storage: &dyn TaskStorage,
    listing: &Listing,
    state: &MirrorState,
    space: Space,
) -> (Copies, SettledBytes) {
    let evictable_rank =
        listing.find_evictable_rank(space.used_bytes.saturating_sub(space.allotted_bytes));
    let tracked: BTreeSet<_> = state.removal.iter_hashes().chain(state.announced_edition).collect();
    let (mut copies, mut settled_bytes) = (Copies::new(), SettledBytes::new());
    storage.visit_copies(&mut |copy| {
        let hash = copy.file.hash;
        let is_settled = copy.state == CopyState::Offered
            && listing.find_rank(&hash).is_some_and(|rank| rank < evictable_rank)
            && !listing.files.contains_key(&hash)
            && !listing.metadata.contains_key(&hash)
            && !tracked.contains(&hash);
        if is_settled {
            *settled_bytes.entry(copy.generation).or_default() += copy.compute_footprint()
        } else {
            _ = copies.insert(hash, copy)
        }
    });
    (copies, settled_bytes)
}

fn find_unlisted(
    storage: &dyn TaskStorage,
    copies: &Copies,
    listing: &Listing,
    editions: [Option<ContentHash>; 2],
) -> UnlistedCopies {
    let mut unlisted = UnlistedCopies::default();
    let hashes = copies.iter().filter(|(_, copy)| !listing.contains(copy)).map(|(hash, _)| hash);
    for copy in hashes.filter_map(|hash| storage.find_copy(hash)) {
        unlisted.hashes.extend((copy.is_file() || copy.is_damaged).then_some(copy.file.hash));
        if copy.is_file() && !editions.contains(&Some(copy.file.hash)) {
            unlisted.file_count += 1;
            unlisted.hidden_count += usize::from(!copy.state.is_offered());
        }
    }
    unlisted
}

fn delete_copies(storage: &mut dyn TaskStorage, copies: &mut Copies, hashes: Vec<ContentHash>) {
    for hash in hashes {
        copies.remove(&hash);
        storage.delete_copy(&hash);
    }
}

/// Lets the catalog's link find the edition in force and no earlier one, if this mirror is one of
/// those that offer it. Another mirror deletes the editions that it no longer needs.
fn announce_edition(
    storage: &mut dyn TaskStorage,
    copies: &mut Copies,
    listing: &Listing,
    state: &mut MirrorState,
) {
    let announced = state.edition.clone().filter(|_| listing.placement.offers_catalog);
    let previous =
        std::mem::replace(&mut state.announced_edition, announced.as_ref().map(|file| file.hash));
    // After a lost state or a late mount, other editions than `previous` have their announcements.
    let is_edition = |file: &FileInfo| {
        let has_same_link =
            |edition: &FileInfo| edition.name == file.name && edition.tags.title == file.tags.title;
        Some(file.hash) == previous
            || (state.edition.as_ref().is_some_and(has_same_link)
                && listing.find_rank(&file.hash).is_none())
    };
    let replaced = (copies.values().map(|copy| &copy.file))
        .filter(|file| Some(file.hash) != state.announced_edition && is_edition(file))
        .map(|file| FileInfo::new_unnamed(file.hash, file.size));
    for file in Vec::from_iter(replaced.chain(announced)) {
        if let Some(copy) = copies.get_mut(&file.hash)
            && copy.state != CopyState::Partial
            && (&copy.file, copy.state) != (&file, CopyState::Offered)
        {
            storage.commit_copy(file.clone(), true);
            copy.file = file;
            copy.state = CopyState::Offered;
        }
    }
    copies.retain(|hash, copy| {
        let is_kept =
            copy.state != CopyState::Hidden || copy.is_signed_file() || listing.contains(copy);
        if !is_kept {
            storage.delete_copy(hash);
        }
        is_kept
    });
}
