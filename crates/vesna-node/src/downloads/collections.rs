//! Passes collections from the store to the state machine.

use std::path::{Path, PathBuf};

use vesna_downloads::{CollectionListing, CollectionOrigin, Label, Member, Target, TargetKind};
use vesna_proto::{ContentHash, FileInfo, StallReason};
use vesna_store::{Collection, CollectionMember, sanitize_path};

use super::DownloadDriver;
use super::actions::to_failure_cause;
use super::lookups::Lookup;
use crate::context::Context;
use crate::editions::to_edition_rank;
use crate::{Download, EditionStatus, Resolution};

/// The content of the request `id`, which the state machine has not been given yet.
pub(super) struct ReadCollection {
    pub(super) id: u64,
    collection: Collection,
    content: Vec<u8>,
    pub(super) vacant_directory: PathBuf,
}

impl DownloadDriver {
    /// Requests the members of `collection`, the content of `id`. An edition that would replace
    /// another, opened or only requested, waits for the lookup of its link.
    pub(super) fn open_collection(
        &mut self,
        context: &mut Context,
        id: u64,
        collection: Collection,
        content: Vec<u8>,
        vacant_directory: PathBuf,
    ) {
        let (hash, link) = (ContentHash::from_content(&content), collection.to_stable_link());
        let read = ReadCollection { id, collection, content, vacant_directory };
        let Some(link) = link else { return self.accept_collection(context, read, None) };
        let replaces_request = !self.machine.list_replaceable_ids(id, &link.to_string()).is_empty();
        // The edition of that request may be newer than a recent result.
        let recent = context.resolver.find_recent(&hash, &link).filter(|_| !replaces_request);
        if let Some(resolution) = recent.cloned() {
            self.accept_collection(context, read, Some(&resolution));
            return self.save_lookup(context, hash, resolution);
        }
        let listing = self.build_listing(context, &read, None);
        if listing.origin != CollectionOrigin::Local
            && (replaces_request
                || self.machine.replaces_edition(id, &listing, &read.vacant_directory))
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
        let listing = self.build_listing(context, &read, resolution);
        let ReadCollection { id, collection, content, vacant_directory } = read;
        let hash = ContentHash::from_content(&content);
        if let Some(resolution @ Resolution { link, edition: Some(newest), .. }) = resolution
            && newest.hash == hash
        {
            for waiting_id in self.machine.list_replaceable_ids(id, &link.to_string()) {
                self.machine.replace_hash(
                    context.time,
                    waiting_id,
                    hash,
                    to_edition_rank(resolution),
                );
            }
        }
        let is_reloaded = self.machine.find_edition(id).is_some();
        let directory = self.machine.handle_collection(context.time, id, listing, vacant_directory);
        if let Some(directory) = directory {
            if let Some(link) = collection.to_stable_link().filter(|_| !is_reloaded) {
                self.machine.discard_fallbacks(id, &link.to_string());
            }
            self.machine.set_needs_lookup(hash, collection.publisher_key.is_some());
            self.fetched_collections.keep_collection(context, directory, content);
        }
    }

    fn build_listing(
        &self,
        context: &Context,
        ReadCollection { id, collection, .. }: &ReadCollection,
        resolution: Option<&Resolution>,
    ) -> CollectionListing {
        let is_key_retired = collection.to_stable_link().is_some_and(|link| {
            context.protocol.storage().library().is_key_retired(&link, collection.serial)
                || resolution.is_some_and(|resolution| resolution.is_key_retired(link.key))
        });
        let members = Vec::from_iter(collection.members.iter().cloned().map(to_member));
        let sanitized_files = (members.iter().zip(&collection.members))
            .map(|(Member { label, .. }, listed)| {
                (sanitize_path(&label.directory, &label.name), listed)
            })
            .filter_map(|(path, listed)| (path != listed.path).then_some((path, listed.hash)))
            .collect();
        CollectionListing {
            origin: match self.find_origin(context, *id, collection) {
                CollectionOrigin::KnownPublisher if is_key_retired => CollectionOrigin::Stranger,
                origin => origin,
            },
            title: collection.title.clone(),
            publisher_key: collection.publisher_key.map(|key| key.to_string()),
            serial: collection.serial,
            is_key_retired,
            members,
            sanitized_files,
        }
    }

    /// Handles a `directory` that belongs to no collection any more.
    pub(super) fn release_directory(&self, context: &Context, directory: &Path) {
        context.protocol.storage().release_directory(directory);
        self.fetched_collections
            .retain_directories(context, self.machine.list_collection_directories());
    }

    fn find_origin(&self, context: &Context, id: u64, collection: &Collection) -> CollectionOrigin {
        let store = context.protocol.storage();
        let is_known = |key| store.library().find_publisher_name(key).is_some();
        let hash = self.machine.get_download(id).ok().map(|download| download.hash);
        if hash.is_some_and(|hash| store.library().is_own_collection(&hash)) {
            CollectionOrigin::Local
        } else if let Some(origin) = hash.and_then(|hash| find_copy_origin(context, hash)) {
            origin
        } else if collection.publisher_key.is_some_and(is_known) {
            CollectionOrigin::KnownPublisher
        } else {
            CollectionOrigin::Stranger
        }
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
        let id = download.member_of.map_or(download.id, |membership| membership.id);
        let (hash, link, serial) = self.find_edition(id)?;
        let library = context.protocol.storage().library();
        match library.get_edition_status(&link, serial) {
            EditionStatus::Current => {
                self.machine.find_publisher_key(download.id)?;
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
                (summary.is_revoked, summary.is_superseded) = (true, false);
            }
        }
        Some(())
    }
}

/// Returns the origin of the collection `hash`, if a deposit or the mirror stores it.
pub(super) fn find_copy_origin(context: &Context, hash: ContentHash) -> Option<CollectionOrigin> {
    let store = context.protocol.storage();
    match store.has_deposited_copy(&hash) {
        true => Some(CollectionOrigin::Depositor),
        false => store.has_mirror_copy(&hash).then_some(CollectionOrigin::Catalog),
    }
}

fn to_member(CollectionMember { path, size, hash }: CollectionMember) -> Member {
    let (directory, name) = path.rsplit_once('/').unwrap_or(("", &path));
    Member {
        hash,
        label: Label { name: name.into(), directory: directory.into(), size: Some(size) },
    }
}
