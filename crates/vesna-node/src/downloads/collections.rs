//! Passes collections from the store to the state machine.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use vesna_downloads::{CollectionOrigin, NewEdition, Target, TargetKind};
use vesna_proto::{ContentHash, FileInfo, StallReason};
use vesna_store::Collection;

use super::DownloadDriver;
use super::actions::to_failure_cause;
use super::lookups::{Lookup, ReadCollection};
use crate::context::Context;
use crate::{Download, EditionStatus, Link, PublisherKey, Resolution, StableLink};

impl DownloadDriver {
    /// Opens `collection`, the content of `id`, once the files of its earlier editions are checked.
    pub(super) fn handle_collection_read(
        &mut self,
        context: &mut Context,
        id: u64,
        collection: Collection,
        content: Vec<u8>,
        vacant_directory: PathBuf,
    ) {
        let (hash, listing) = (ContentHash::from_content(&content), collection.to_listing().into());
        let read = ReadCollection {
            id,
            hash,
            collection,
            listing,
            content,
            vacant_directory,
            found_directory: None,
        };
        self.run_query(context, None, |downloads, context| {
            downloads.locate_collection(context, read);
            downloads.run_actions(context);
        });
    }

    /// Opens `read`. An edition that would take over another's files waits for the lookup of its link.
    pub(super) fn open_collection(&mut self, context: &mut Context, read: ReadCollection) {
        let hash = read.hash;
        let Some(link) = read.collection.to_stable_link() else {
            return self.accept_collection(context, read, None);
        };
        if let Some(resolution) = context.resolver.find_recent(&hash, &link).cloned() {
            self.accept_collection(context, read, Some(&resolution));
            return self.save_lookup(context, hash, resolution);
        }
        let edition = self.build_edition(context, &read, None);
        let earlier = self.machine.find_earlier_edition(read.id, &edition);
        let earlier_hash =
            earlier.and_then(|id| self.machine.find_listing(id)).map(|(hash, _)| hash);
        if edition.origin != CollectionOrigin::Local
            && earlier_hash.map_or(read.found_directory.is_some(), |earlier| earlier != hash)
        {
            return self.start_lookup(context, (hash, link), Some(read));
        }
        self.accept_collection(context, read, None);
        self.start_lookup(context, (hash, link), None);
    }

    /// Gives the state machine `read`. `resolution` is the result of its lookup, if that has ended.
    pub(super) fn accept_collection(
        &mut self,
        context: &Context,
        read: ReadCollection,
        resolution: Option<&Resolution>,
    ) {
        let edition = self.build_edition(context, &read, resolution);
        if let Some(directory) = self.machine.handle_collection(context.time, read.id, edition) {
            self.fetched_collections.keep_collection(context, directory, read.content);
        }
    }

    pub(super) fn build_edition(
        &self,
        context: &Context,
        read: &ReadCollection,
        resolution: Option<&Resolution>,
    ) -> NewEdition {
        let collection = &read.collection;
        let is_key_retired = collection.to_stable_link().is_some_and(|link| {
            context.protocol.storage().library().is_key_retired(&link, collection.serial)
                || resolution.is_some_and(|resolution| resolution.is_key_retired(link.key))
        });
        let is_superseded =
            collection.to_stable_link().zip(resolution).is_some_and(|(link, found)| {
                found.get_status(link.key, collection.serial) != EditionStatus::Current
            });
        let mut found_directory = read.found_directory.clone();
        // It must not retract the files of a newer edition.
        if let Some(found) = found_directory.as_mut().filter(|_| is_superseded) {
            found.hashes = read.listing.files.iter().map(|file| file.hash).collect();
        }
        let library = context.protocol.storage().library();
        let own_link = collection.to_stable_link();
        let lookup =
            resolution.or_else(|| context.resolver.find_recent(&read.hash, own_link.as_ref()?));
        let opens_edition = |link: &StableLink| {
            own_link.as_ref().filter(|own| own.title == link.title).is_some_and(|own| {
                let mut known = library.get_resolution(link.clone());
                known.merge(lookup.into_iter().flat_map(Resolution::iter_announcements));
                known.get_status(own.key, collection.serial) == EditionStatus::Current
            })
        };
        let mut follows = library.list_follows();
        follows.retain(|follow| library.publishers().find_name(&follow.link.key).is_some());
        let followed_link =
            follows.iter().map(|follow| &follow.link).find(|link| opens_edition(link));
        NewEdition {
            listing: read.listing.clone(),
            stable_link: collection.to_stable_link().map(|link| link.to_string()),
            origin: match find_origin(context, read) {
                CollectionOrigin::KnownPublisher if is_key_retired => CollectionOrigin::Stranger,
                origin => origin,
            },
            is_key_retired,
            followed_link: followed_link.map(|link| link.to_string()),
            redirected_links: self.find_redirected_collections(context, read, opens_edition),
            vacant_directory: read.vacant_directory.clone(),
            found_directory,
        }
    }

    /// Returns the collections under other keys whose links satisfy `opens_edition`, and those links.
    /// The link of a collection is the one by which it was first requested, or else that of its key.
    /// Anyone can redirect a link to a known publisher's key, so that publisher's collection follows
    /// no stranger's link, even once the publisher has retired that key.
    fn find_redirected_collections(
        &self,
        context: &Context,
        read: &ReadCollection,
        opens_edition: impl Fn(&StableLink) -> bool,
    ) -> BTreeMap<u64, String> {
        let library = context.protocol.storage().library();
        let redirected =
            self.machine.iter_namesakes(&read.listing).filter_map(|(id, key, origin, text)| {
                let key = PublisherKey::from_stored(key)?;
                let requested_link = text.map(|text| text.parse().and_then(Link::into_stable));
                let is_known = |key| library.publishers().find_name(&key).is_some();
                let was_verified = origin == CollectionOrigin::KnownPublisher
                    || is_known(key)
                    || library.find_publisher_name(key).is_some();
                let link = requested_link.transpose().ok()?;
                let link = link.filter(|link| is_known(link.key) || !was_verified);
                let link = link.unwrap_or_else(|| StableLink::new(key, &read.listing.title));
                opens_edition(&link).then(|| (id, link.to_string()))
            });
        redirected.collect()
    }

    /// Handles a `directory` that belongs to no collection any more.
    pub(super) fn release_directory(&self, context: &Context, directory: &Path) {
        context.protocol.storage().release_directory(directory);
        self.fetched_collections
            .retain_directories(context, self.machine.list_collection_directories());
    }

    /// Discards the hits for `hash` if only another's collection requests it. Without a locator, its
    /// author would learn that a search of the user's has just found that file.
    pub(super) fn discard_member_hits(&self, context: &mut Context, hash: ContentHash) {
        let is_chosen_by_other = |target: &Target| matches!(target.kind, TargetKind::Member(origin) if origin != CollectionOrigin::Local);
        if self.machine.list_targets(hash).iter().all(is_chosen_by_other) {
            context.protocol.discard_recent_hits(hash);
        }
    }

    /// Refuses an oversized collection at its first chunk, which has proved `file.size`.
    pub(super) fn check_collection_size(&mut self, context: &Context, file: &FileInfo) {
        let Err(error) = Collection::check_size(file.size) else { return };
        for target in self.machine.list_targets(file.hash) {
            if vesna_store::expects_collection(&target) == Some(true) {
                let cause = to_failure_cause(vesna_store::Error::from(error.clone()));
                self.machine.refuse_collection(context.time, target.id, cause);
            }
        }
    }

    /// Marks `download` as verified if it is or belongs to a known publisher's newest edition.
    pub(super) fn annotate_edition(
        &self,
        context: &Context,
        download: &mut Download,
    ) -> Option<()> {
        let lookup = self.lookups.get(&download.hash);
        if lookup.is_some_and(|lookup| lookup.blocks_request(download.id)) {
            let is_online = context.protocol.get_active_entry().is_some();
            download.stall =
                Some(if is_online { StallReason::Searching } else { StallReason::Offline });
        }
        let (hash, link, serial) = self.find_edition(download.id)?;
        let library = context.protocol.storage().library();
        match library.get_edition_status(&link, serial) {
            EditionStatus::Current if !self.machine.is_in_newest_edition(download.id) => {}
            EditionStatus::Current => {
                let name = library.find_publisher_name(link.key)?;
                if self.machine.needs_lookup(hash) {
                    let summary = download.collection.as_mut()?;
                    summary.is_resolving = self.lookups.get(&hash).is_some_and(Lookup::is_running);
                    summary.is_unchecked = !summary.is_resolving;
                } else {
                    download.publisher_name = Some(name);
                }
            }
            EditionStatus::Superseded => download.collection.as_mut()?.is_superseded = true,
            // The edition with the greater serial may be a thief's.
            EditionStatus::Revoked => {
                let summary = download.collection.as_mut()?;
                summary.is_revoked = true;
                summary.is_superseded = false;
            }
        }
        Some(())
    }
}

/// Returns the origin of the collection `hash`, if a deposit or the mirror stores it.
pub(super) fn find_copy_origin(context: &Context, hash: ContentHash) -> Option<CollectionOrigin> {
    let store = context.protocol.storage();
    if store.has_deposited_copy(&hash) {
        Some(CollectionOrigin::Depositor)
    } else {
        store.has_mirror_copy(&hash).then_some(CollectionOrigin::Catalog)
    }
}

fn find_origin(context: &Context, read: &ReadCollection) -> CollectionOrigin {
    let library = context.protocol.storage().library();
    let is_known = |key| library.find_publisher_name(key).is_some();
    if library.is_own_collection(&read.hash) {
        CollectionOrigin::Local
    } else if let Some(origin) = find_copy_origin(context, read.hash) {
        origin
    } else if read.collection.publisher_key.is_some_and(is_known) {
        CollectionOrigin::KnownPublisher
    } else {
        CollectionOrigin::Stranger
    }
}
