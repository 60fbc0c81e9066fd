//! Looks up the stable link of each signed collection that is downloaded.
//!
//! Anyone can pass on the hash link of an edition that is superseded, or that a seized key has
//! signed. So until a lookup has succeeded, an edition takes over no files of an earlier one, and
//! until its result is stored, the edition is not verified. Its request stores that a
//! lookup is due, so a restart or a failure only postpones it.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use vesna_downloads::{FoundDirectory, Listing};
use vesna_proto::{ContentHash, Time};
use vesna_store::Collection;

use super::DownloadDriver;
use crate::context::Context;
use crate::resolver::ResolutionId;
use crate::{PublisherKey, Resolution, Resolved, StableLink};

/// The wait before a failed lookup, or the failed save of its result, is repeated.
const RETRY_DELAY: Duration = Duration::from_secs(10);

/// The content of the request `id`, which the state machine has not been given yet.
pub(super) struct ReadCollection {
    pub(super) id: u64,
    pub(super) hash: ContentHash,
    pub(super) collection: Collection,
    pub(super) listing: Arc<Listing>,
    pub(super) content: Vec<u8>,
    pub(super) vacant_directory: PathBuf,
    pub(super) found_directory: Option<FoundDirectory>,
}

/// The unfinished lookups, by the hash of the collection.
pub(super) type Lookups = HashMap<ContentHash, Lookup>;

pub(super) struct Lookup {
    link: StableLink,
    stage: Stage,
    /// The edition that replaces another, and is opened when the lookup has succeeded.
    waiting: Option<ReadCollection>,
}

enum Stage {
    /// It starts at this time, or when an entry is online after that.
    Due(Time),
    Running(ResolutionId),
    /// The library is storing the result.
    Saving,
    /// The disk has refused the result, which is saved again at this time.
    Unsaved(Time),
}

impl Lookup {
    /// Returns whether the lookup neither waits for an entry nor has failed.
    pub(super) fn is_running(&self) -> bool {
        matches!(self.stage, Stage::Running(_) | Stage::Saving)
    }

    /// Returns whether the request `id` is opened only after this lookup.
    pub(super) fn blocks_request(&self, id: u64) -> bool {
        self.waiting.as_ref().is_some_and(|waiting| waiting.id == id)
    }
}

impl DownloadDriver {
    /// Schedules the lookups that the last run of the node has not finished.
    pub(super) fn restore_lookups(&mut self, context: &Context) {
        for id in self.machine.list_unchecked_collections() {
            if let Some((hash, link, _)) = self.find_edition(id) {
                let lookup = Lookup { link, stage: Stage::Due(context.time), waiting: None };
                self.lookups.insert(hash, lookup);
            }
        }
    }

    /// Returns the hash, the stable link and the serial of the signed collection that `id` is or belongs to.
    pub(super) fn find_edition(&self, id: u64) -> Option<(ContentHash, StableLink, u64)> {
        let (hash, listing) = self.machine.find_listing(id)?;
        let key = PublisherKey::from_stored(listing.publisher_key.as_ref()?)?;
        Some((hash, StableLink::new(key, &listing.title), listing.serial))
    }

    /// Looks up `link`, the stable link of the collection `hash`, and then opens `waiting`.
    pub(super) fn start_lookup(
        &mut self,
        context: &mut Context,
        (hash, link): (ContentHash, StableLink),
        waiting: Option<ReadCollection>,
    ) {
        let due = Lookup { link, stage: Stage::Due(context.time), waiting: None };
        self.lookups.entry(hash).or_insert(due).waiting = waiting;
        self.advance_lookup(context, hash);
    }

    /// Stores `resolution`, a successful lookup for the collection `hash`, and reports the mark.
    pub(super) fn save_lookup(
        &mut self,
        context: &Context,
        hash: ContentHash,
        resolution: Resolution,
    ) {
        let link = resolution.link.clone();
        let lookup = self.lookups.entry(hash);
        let lookup = lookup.or_insert(Lookup { link, stage: Stage::Saving, waiting: None });
        match lookup.stage {
            // The running lookup is newer than `resolution`, and its result must be taken.
            Stage::Running(_) => return,
            _ => lookup.stage = Stage::Saving,
        }
        let notify = self.jobs.create_callback(move |downloads, context, is_saved: bool| {
            let Some(lookup) = downloads.lookups.get_mut(&hash) else { return };
            match (&lookup.stage, is_saved, &lookup.waiting) {
                (Stage::Saving, _, Some(_)) => lookup.stage = Stage::Due(context.time),
                (Stage::Saving, false, None) => {
                    lookup.stage = Stage::Unsaved(context.time + RETRY_DELAY);
                }
                (Stage::Saving, true, None) => {
                    downloads.lookups.remove(&hash);
                    downloads.machine.handle_lookup_stored(hash);
                }
                _ => {}
            }
            downloads.machine.report_collection(hash);
        });
        self.fetched_collections.record_resolution(context, resolution, Some(hash), notify);
    }

    pub(super) fn advance_lookups(&mut self, context: &mut Context) {
        for hash in Vec::from_iter(self.lookups.keys().copied()) {
            self.advance_lookup(context, hash);
        }
    }

    /// A lookup that waits only for an entry needs no timer, since the entry's link wakes the loop.
    pub(super) fn poll_lookup_timeout(&self) -> Option<Time> {
        let times = self.lookups.values().filter_map(|lookup| match lookup.stage {
            Stage::Unsaved(time) => Some(time),
            _ => None,
        });
        times.min()
    }

    fn advance_lookup(&mut self, context: &mut Context, hash: ContentHash) {
        let Some(lookup) = self.lookups.get_mut(&hash) else { return };
        let is_stopped = |waiting: &mut ReadCollection| {
            self.machine.list_targets(hash).iter().all(|target| target.id != waiting.id)
        };
        if let Some(stopped) = lookup.waiting.take_if(is_stopped) {
            // This only releases its directory.
            self.accept_collection(context, stopped, None);
        }
        let Some(lookup) = self.lookups.get_mut(&hash) else { return };
        // An import is for a node without a network. Its plan has checked what the node knows.
        if context.protocol.get_active_entry().is_none()
            && context.protocol.storage().is_importing(&hash)
            && let Some(imported) = lookup.waiting.take()
        {
            self.accept_collection(context, imported, None);
        }
        let Some(lookup) = self.lookups.get_mut(&hash) else { return };
        let Context { resolver, protocol, time: now, .. } = context;
        match lookup.stage {
            Stage::Due(_) if lookup.waiting.is_none() && !self.machine.needs_lookup(hash) => {
                self.lookups.remove(&hash);
            }
            Stage::Due(time) if time <= *now && protocol.get_active_entry().is_some() => {
                let unknown = Resolution::new(lookup.link.clone());
                lookup.stage = Stage::Running(resolver.start(protocol, *now, unknown));
                self.machine.report_collection(hash);
            }
            Stage::Running(id) => {
                if let Some(resolved) = resolver.take_result(id) {
                    lookup.stage = Stage::Due(*now + RETRY_DELAY);
                    self.finish_lookup(context, hash, resolved);
                }
            }
            Stage::Unsaved(time) if time <= *now && lookup.waiting.is_some() => {
                lookup.stage = Stage::Due(*now);
            }
            // The library has the result in memory.
            Stage::Unsaved(time) if time <= *now => {
                let resolution = Resolution::new(lookup.link.clone());
                self.save_lookup(context, hash, resolution);
            }
            Stage::Due(_) | Stage::Saving | Stage::Unsaved(_) => {}
        }
    }

    fn finish_lookup(&mut self, context: &mut Context, hash: ContentHash, resolved: Resolved) {
        if !resolved.is_online {
            // Even a failed lookup may have found a revocation.
            let notify = self.jobs.create_callback(move |downloads, _, _| {
                downloads.machine.report_collection(hash);
            });
            return self.fetched_collections.record_resolution(
                context,
                resolved.resolution,
                None,
                notify,
            );
        }
        if let Some(waiting) = self.lookups.get_mut(&hash).and_then(|found| found.waiting.take()) {
            self.accept_collection(context, waiting, Some(&resolved.resolution));
        }
        self.save_lookup(context, hash, resolved.resolution);
    }
}
