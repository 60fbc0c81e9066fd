//! The decisions of one mirror.

use std::collections::{BTreeMap, BTreeSet};
use std::task::{Poll, ready};
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use serde::{Deserialize, Serialize};

use super::catalog::{ShardEntry, ShardIndex};
use super::listing::{Copies, Listing, ListingReader};
use super::omission::Omissions;
use super::queue::CopyQueue;
use super::removal::{RemovalState, select_evicted};
use super::repair::Repair;
use super::{CopyState, Load, MirrorStorage, Space, StoredCopy};
use crate::{ContentHash, FileInfo, ListEntry, Resume, Time};

/// The interval between two checks while there are copies to make, and otherwise.
const ACTIVE_INTERVAL: Duration = Duration::from_millis(250);
const IDLE_INTERVAL: Duration = Duration::from_secs(4);

/// The most uptime that one check adds, so that a suspended machine ends no grace period.
const MAX_ELAPSED: Duration = Duration::from_mins(10);

/// The longest time between two comparisons of the copies with the catalog.
const REVIEW_INTERVAL: Duration = Duration::from_hours(4);

/// The bounds of the delay of a review after a read or a write has failed. It doubles each time.
const MIN_REVIEW_RETRY_DELAY: Duration = Duration::from_secs(4);
const MAX_REVIEW_RETRY_DELAY: Duration = Duration::from_mins(5);

/// The most uptime, with its probes, that a restart loses.
const SAVE_INTERVAL: Duration = Duration::from_mins(10);

/// What the signatures behind the followed link say. The default is that there is no catalog.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Publication {
    /// The announcement of the newest edition. Without one, nothing is copied or removed.
    pub edition: Option<FileInfo>,
    /// The announcements of the redirects that lead to it, and of a revocation.
    pub statements: Vec<FileInfo>,
    /// Whether a key is revoked, so that its removals are undone.
    pub is_revoked: bool,
}

/// What a mirror remembers across restarts, beside its copies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorState {
    /// Determines the weights of the shards.
    pub(super) secret: [u8; 32],
    /// The time for which the mirror has been online.
    uptime: Duration,
    /// The edition in force, and the version in force of each selected shard.
    pub(super) edition: Option<FileInfo>,
    pub(super) shards: BTreeMap<ShardIndex, ShardEntry>,
    /// The ordinary shards that were in force once, and the version of each that was last found to
    /// list no stored file. Another version may list the copies again, as after `catalog restore`.
    #[serde(default)]
    pub(super) former_shards: BTreeMap<ShardIndex, Option<ContentHash>>,
    #[serde(default)]
    pub(super) omissions: Omissions,
    /// The last generation that has begun. The copies cannot tell it while their disk is absent.
    #[serde(default)]
    generation: u64,
    /// The edition that is offered under its announcement.
    announced_edition: Option<ContentHash>,
    /// The stored editions and shards, the oldest first.
    arrivals: Vec<ContentHash>,
    pub(super) repair: Repair,
    removal: RemovalState,
    /// Keyed hashes of the files that the user has purged.
    purged: BTreeSet<ContentHash>,
}

impl MirrorState {
    /// Returns the part that outlasts the mirror's copies: its purges, if there are any.
    pub fn extract_purges(&self) -> Option<Self> {
        let purged = Some(self.purged.clone()).filter(|purged| !purged.is_empty())?;
        Some(Self { secret: self.secret, purged, ..Self::default() })
    }

    /// Returns this state with the `purges` that [`Self::extract_purges`] has returned.
    pub fn merge_purges(mut self, purges: Self) -> Self {
        if self.secret != purges.secret {
            return purges;
        }
        self.purged.extend(purges.purged);
        self
    }

    /// Makes the next review read `former_shards` again. Their files may have been on an absent disk.
    fn invalidate_former_shards(&mut self) {
        self.former_shards.values_mut().for_each(|hash| *hash = None);
    }

    fn is_purged(&self, hash: &ContentHash) -> bool {
        self.purged.contains(&self.compute_purge_key(hash))
    }

    fn compute_purge_key(&self, hash: &ContentHash) -> ContentHash {
        ContentHash(blake3::keyed_hash(&self.secret, &hash.0).into())
    }
}

/// How far a mirror is from what its catalog asks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorProgress {
    /// The complete copies of files, without the catalog and its shards.
    pub copy_count: usize,
    /// The complete copies that the catalog does not list for this mirror.
    pub unlisted_count: usize,
    /// The unlisted copies that are no longer offered.
    pub hidden_count: usize,
    /// The listed files and shards that have no complete copy.
    pub missing_count: usize,
    /// The shards that the quota would hold, and that are not read or copied because the mirror's
    /// list of files has reached its limit. Their files do not count as missing.
    #[serde(default)]
    pub skipped_shard_count: usize,
    /// The missing files and shards that are being downloaded.
    pub running_count: usize,
    /// The attempts since the start that ended without a complete copy.
    pub failed_count: u64,
    /// Whether a catalog is in force, and whatever is missing has no source or does not fit.
    pub is_idle: bool,
    /// Whether the newest edition is malformed, or needs a newer version of Vesna.
    pub has_unreadable_edition: bool,
}

/// What the policy knows about its node, borrowed for one call.
pub struct Environment<'a> {
    /// The current time.
    pub now: Time,
    /// The mirror's copies.
    pub storage: &'a mut dyn MirrorStorage,
    /// Whether the node can reach the network.
    pub is_online: bool,
    /// What copying competes with.
    pub load: Load,
    /// Returns whether the node has a route that has delivered other files like this one.
    pub has_route: &'a dyn Fn(&ListEntry) -> bool,
    /// Returns whether a started copy waits for its turn on such a route.
    pub is_queued: &'a dyn Fn(ContentHash) -> bool,
    /// The node's generator.
    pub rng: &'a mut StdRng,
    /// Receives what the caller is to do, in order.
    pub actions: &'a mut Vec<Action>,
}

/// What the policy asks its caller to do.
#[derive(Debug)]
pub enum Action {
    /// Download the missing chunks into the storage, and then call [`Policy::handle_verified`].
    /// With an entry, the download shares its routes with the other files of that shard.
    StartCopy(ContentHash, Resume, Option<ListEntry>),
    /// End that download, if it is running.
    StopCopy(ContentHash),
    /// Flood a locator, and pass each of its hits to [`Policy::handle_hit`].
    Probe(ContentHash),
}

/// Decides what one mirror copies, offers and deletes.
pub struct Policy {
    state: MirrorState,
    publication: Publication,
    reader: ListingReader,
    listing: Listing,
    queue: CopyQueue,
    /// The space at the last review, with the greatest capacity since.
    space: Space,
    /// The storage's count of lost and found copies at the last review.
    external_change_count: u64,
    /// The storage's count of failed writes before those of the last review.
    failed_write_count: u64,
    /// When a review is due if a read or a write has failed, and the delay of that.
    retry_at: Time,
    retry_delay: Duration,
    /// The edition that was announced before the last review. It keeps its name until the storage
    /// has written the change.
    replaced_edition: Option<ContentHash>,
    /// The edition under which the storage's generation began.
    generation_edition: Option<ContentHash>,
    saved_uptime: Duration,
    checked_at: Time,
    check_at: Time,
    /// `None` while a review is due.
    review_at: Option<Time>,
}

impl Policy {
    /// Creates the policy of a mirror whose `storage` has been loaded.
    pub fn new(now: Time, storage: &mut dyn MirrorStorage, rng: &mut StdRng) -> Self {
        let create_state = || MirrorState { secret: rng.random(), ..MirrorState::default() };
        let mut state = storage.load_state().unwrap_or_else(create_state);
        state.invalidate_former_shards();
        if state.uptime.is_zero() && state.edition.is_none() {
            // The state was lost, so nothing tells which shards have listed these copies.
            let mut copies = storage.list_copies();
            copies.retain(|copy| copy.state == CopyState::Offered);
            state.omissions.add_files(copies.iter().map(|copy| &copy.file));
        }
        Self {
            state,
            publication: Publication::default(),
            reader: ListingReader::default(),
            listing: Listing::default(),
            queue: CopyQueue::default(),
            space: Space::default(),
            external_change_count: 0,
            failed_write_count: storage.get_failed_write_count(),
            retry_at: now,
            retry_delay: MIN_REVIEW_RETRY_DELAY,
            replaced_edition: None,
            generation_edition: None,
            saved_uptime: Duration::ZERO,
            checked_at: now,
            check_at: now,
            review_at: None,
        }
    }

    /// Sets the catalog to follow. After a restart, call it before [`Self::handle_timeout`].
    pub fn set_publication(&mut self, publication: Publication) {
        if publication != self.publication {
            self.publication = publication;
            self.request_review();
        }
    }

    /// Completes the copy of `hash`, all of whose chunks are stored.
    pub fn handle_verified(&mut self, environment: &mut Environment<'_>, hash: &ContentHash) {
        if !self.state.is_purged(hash) {
            self.queue.handle_verified(environment, hash);
        }
    }

    /// Records that a locator was flooded for the running copy of `hash`.
    pub fn handle_locator(&mut self, hash: &ContentHash, rng: &mut StdRng) {
        self.queue.handle_locator(hash, rng);
    }

    /// Counts a hit for `hash`, if it answers a probe.
    pub fn handle_hit(&mut self, hash: &ContentHash) {
        self.state.repair.handle_hit(hash);
    }

    /// Deletes the copies of the files `hashes` for good, and returns the number of those that
    /// were stored or listed.
    pub fn purge_files(
        &mut self,
        storage: &mut dyn MirrorStorage,
        hashes: &[ContentHash],
    ) -> usize {
        let is_known = |hash: &&ContentHash| {
            self.listing.files.contains_key(hash) || storage.get_state(hash).is_some()
        };
        let known: BTreeSet<_> = hashes.iter().filter(is_known).collect();
        // The catalog may list the others later, or may not have been read yet.
        for hash in hashes {
            self.state.purged.insert(self.state.compute_purge_key(hash));
            self.state.omissions.files.remove(&hash.into());
        }
        storage.save_state(&self.state);
        known.iter().for_each(|hash| storage.delete_copy(hash));
        self.request_review();
        known.len()
    }

    /// Deletes the copies of unlisted files, and returns their number, or `None` while the mirror
    /// is still fetching its part of the catalog and cannot tell which those are.
    pub fn purge_unlisted(&mut self, storage: &mut dyn MirrorStorage) -> Option<usize> {
        let is_fetching = self.listing.metadata.keys().any(|hash| self.queue.contains(hash));
        let is_unread = self.publication.edition.is_some() && !self.listing.is_complete;
        if self.review_at.is_none() || is_fetching || is_unread {
            return None;
        }
        let mut copies = list_files(storage);
        copies.extend(storage.list_copies().into_iter().filter(|copy| copy.is_damaged));
        copies.retain(|copy| !self.listing.contains(copy));
        for StoredCopy { file, .. } in &copies {
            self.state.omissions.files.remove(&(&file.hash).into());
            storage.delete_copy(&file.hash);
        }
        self.queue.retry_all();
        self.request_review();
        Some(copies.len())
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, environment: &mut Environment<'_>) {
        let now = environment.now;
        if now < self.check_at {
            return;
        }
        self.check_at = now + ACTIVE_INTERVAL;
        let space = environment.storage.get_space().filter(|_| !environment.storage.is_busy());
        let Some(space) = space else { return };
        self.space.capacity_bytes = self.space.capacity_bytes.max(space.capacity_bytes);
        let has_shrunk = space.capacity_bytes < self.space.capacity_bytes.min(space.used_bytes);
        let has_changed = std::mem::take(&mut self.queue.has_new_listing)
            || has_shrunk
            || (self.retry_at <= now && self.has_failed_io(environment.storage))
            || environment.storage.get_external_change_count() != self.external_change_count
            || space.quota_bytes != self.space.quota_bytes;
        self.review_at.take_if(|review_at| has_changed || *review_at <= now);
        if self.review_at.is_none() {
            if self.poll_review(environment, space).is_ready() {
                (self.space, self.review_at) = (space, Some(now + REVIEW_INTERVAL));
            }
            return;
        }

        let elapsed = MAX_ELAPSED.min(now - std::mem::replace(&mut self.checked_at, now));
        self.queue.handle_timeout(environment, elapsed);
        if environment.is_online {
            self.state.uptime += elapsed;
            self.advance_repair(environment);
        }
        if self.state.uptime >= self.saved_uptime + SAVE_INTERVAL {
            self.saved_uptime = self.state.uptime;
            environment.storage.save_state(&self.state);
        }
        if !self.queue.is_active() && !self.queue.has_new_listing {
            self.check_at = now + IDLE_INTERVAL;
        }
    }

    /// Returns when [`Self::handle_timeout`] is next due.
    pub fn poll_timeout(&self) -> Time {
        self.check_at
    }

    /// Counts the copies in `storage` and the missing ones.
    pub fn get_progress(&self, storage: &dyn MirrorStorage) -> MirrorProgress {
        let mut files = list_files(storage);
        let editions = [self.state.announced_edition, self.replaced_edition];
        files.retain(|copy| !editions.contains(&Some(copy.file.hash)));
        let unlisted = || files.iter().filter(|copy| !self.listing.contains(copy));
        let (missing_count, unavailable_count) = self.queue.count_missing();
        let is_current = self.review_at.is_some()
            && !self.queue.has_new_listing
            && storage.get_failed_write_count() == self.failed_write_count
            && storage.get_external_change_count() == self.external_change_count
            && storage.get_space().is_some_and(|space| space.quota_bytes == self.space.quota_bytes);
        MirrorProgress {
            copy_count: files.len(),
            unlisted_count: unlisted().count(),
            hidden_count: unlisted().filter(|copy| !copy.state.is_offered()).count(),
            missing_count,
            skipped_shard_count: self.listing.placement.skipped_shards.len(),
            running_count: self.queue.count_running(),
            failed_count: self.queue.failed_count,
            is_idle: is_current && self.listing.is_complete && missing_count == unavailable_count,
            has_unreadable_edition: self.listing.has_unreadable_edition,
        }
    }

    /// Returns whether a read of the last review, or a write since then, has failed.
    fn has_failed_io(&self, storage: &dyn MirrorStorage) -> bool {
        self.listing.has_unreadable_shard
            || self.listing.has_unreadable_edition
            || storage.get_failed_write_count() != self.failed_write_count
    }

    fn request_review(&mut self) {
        (self.review_at, self.check_at) = (None, Time::ZERO);
    }

    /// Compares the copies with the catalog, removes what it may, and queues what is missing.
    fn poll_review(&mut self, environment: &mut Environment<'_>, space: Space) -> Poll<()> {
        let is_retry = self.has_failed_io(environment.storage);
        let Self { state, publication, reader, listing, queue, .. } = self;
        let storage = &mut *environment.storage;
        let change_count = storage.get_external_change_count();
        if std::mem::replace(&mut self.external_change_count, change_count) != change_count {
            state.invalidate_former_shards();
        }
        let mut copies: Copies =
            storage.list_copies().into_iter().map(|copy| (copy.file.hash, copy)).collect();
        *listing = ready!(reader.poll_listing(storage, &copies, publication, state));
        self.failed_write_count = storage.get_failed_write_count();
        self.retry_delay = match is_retry {
            true => MAX_REVIEW_RETRY_DELAY.min(2 * self.retry_delay),
            false => MIN_REVIEW_RETRY_DELAY,
        };
        self.retry_at = environment.now + self.retry_delay;
        let edition = state.edition.as_ref().map(|edition| edition.hash);
        if std::mem::replace(&mut self.generation_edition, edition) != edition {
            let last_generation = copies.values().map(|copy| copy.generation).max();
            state.generation = state.generation.max(last_generation.unwrap_or(0)) + 1;
            storage.set_generation(state.generation);
        }

        let listed = (listing.files.values().map(|listed| (&listed.file, listed.kind)))
            .chain(listing.metadata.values().map(|(file, kind)| (file, *kind)));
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
        delete_copies(storage, &mut copies, deleted);
        let evicted = select_evicted(&copies, listing, space, &mut state.arrivals);
        // The next review drops the retained shards that have lost their last file.
        queue.has_new_listing |= evicted.iter().any(|hash| listing.files.contains_key(hash));
        evicted.iter().for_each(|hash| _ = state.omissions.files.remove(&hash.into()));
        delete_copies(storage, &mut copies, evicted);
        self.replaced_edition = state.announced_edition;
        announce_edition(storage, &mut copies, listing, state);
        match publication.is_revoked {
            true => state.removal.restore_hidden(storage, state.uptime, &copies),
            false => state.removal.apply_listing(storage, state.uptime, &copies, listing),
        }
        if let Some(catalog) = reader.catalog() {
            state.repair.start_round(state.uptime, catalog, &listing.placement, environment.rng);
        }
        storage.save_state(state);
        storage.set_metadata_hashes(listing.metadata.keys().copied().collect());

        if space.quota_bytes > self.space.quota_bytes {
            queue.retry_all();
        }
        let deferred = listing.select_deferred(&copies, space);
        let missing = listed.filter(|(file, _)| {
            // A copy of another size would discard the chunks of a damaged one.
            copies
                .get(&file.hash)
                .is_none_or(|copy| copy.state == CopyState::Partial && copy.file.size == file.size)
                && !state.is_purged(&file.hash)
                && !deferred.contains(&file.hash)
        });
        queue.set_missing(
            environment,
            missing.map(|(file, kind)| (file.clone(), kind, listing.find_shard(&file.hash))),
        );
        Poll::Ready(())
    }

    fn advance_repair(&mut self, environment: &mut Environment<'_>) {
        let Some(catalog) = self.reader.catalog() else { return };
        let MirrorState { repair, uptime, .. } = &mut self.state;
        if repair.is_probe_due(*uptime) && self.queue.try_charge_flood(environment.rng) {
            let probe = repair.start_probe(*uptime, catalog, environment.rng);
            environment.actions.extend(probe.map(Action::Probe));
        }
        if repair.finish_round(*uptime, catalog, &self.listing.placement) {
            self.review_at = None;
        }
    }
}

fn delete_copies(storage: &mut dyn MirrorStorage, copies: &mut Copies, hashes: Vec<ContentHash>) {
    for hash in hashes {
        copies.remove(&hash);
        storage.delete_copy(&hash);
    }
}

/// Returns the complete copies that are neither shards nor unannounced editions.
fn list_files(storage: &dyn MirrorStorage) -> Vec<StoredCopy> {
    let mut copies = storage.list_copies();
    copies.retain(|copy| copy.is_signed_file() || copy.state == CopyState::Legacy);
    copies
}

/// Lets the catalog's link find the edition in force and no earlier one, if this mirror is one of
/// those that offer it. Another mirror deletes the editions that it no longer needs.
fn announce_edition(
    storage: &mut dyn MirrorStorage,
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
                && !listing.files.contains_key(&file.hash))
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
            (copy.file, copy.state) = (file, CopyState::Offered);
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
