//! Passes collections from the store to the state machine.

use std::path::{Path, PathBuf};

use vesna_downloads::{CollectionListing, CollectionOrigin, Label, Member};
use vesna_proto::FileInfo;
use vesna_store::{Collection, CollectionMember};

use super::DownloadDriver;
use super::actions::to_failure_cause;
use crate::context::Context;
use crate::{Download, EditionStatus, PublisherKey, StableLink};

impl DownloadDriver {
    /// Requests the members of `collection`, the content of `id`.
    pub(super) fn open_collection(
        &mut self,
        context: &mut Context,
        id: u64,
        collection: Collection,
        content: Vec<u8>,
        vacant_directory: PathBuf,
    ) {
        let link = collection.to_stable_link();
        let listing = CollectionListing {
            origin: self.find_origin(context, id, &collection),
            title: collection.title,
            publisher_key: collection.publisher_key.map(|key| key.to_string()),
            serial: collection.serial,
            members: collection.members.into_iter().map(to_member).collect(),
        };
        let directory = self.machine.handle_collection(context.time, id, listing, vacant_directory);
        if let Some(directory) = directory {
            self.fetched_collections.keep_collection(context, directory, content, link);
        }
    }

    /// Stores the results for the collections that were fetched by hash, and then reports their marks.
    pub(super) fn record_resolutions(&mut self, context: &mut Context) {
        while let Some((hash, resolution)) = self.fetched_collections.poll_resolution(context) {
            let notify = self.jobs.create_callback(move |downloads, context, _| {
                downloads.fetched_collections.finish_resolution(&hash);
                downloads.machine.report_collection(hash);
                downloads.run_actions(context);
            });
            self.fetched_collections.record_resolution(context, resolution, notify);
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
        } else if hash.is_some_and(|hash| store.has_deposited_copy(&hash)) {
            CollectionOrigin::Depositor
        } else if hash.is_some_and(|hash| store.has_mirror_copy(&hash)) {
            CollectionOrigin::Catalog
        } else if collection.publisher_key.is_some_and(is_known) {
            CollectionOrigin::KnownPublisher
        } else {
            CollectionOrigin::Stranger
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
        let key = PublisherKey::from_stored(self.machine.find_publisher_key(download.id)?)?;
        let id = download.member_of.map_or(download.id, |membership| membership.id);
        let Download { hash, name: title, collection, .. } = self.machine.get_download(id).ok()?;
        let library = context.protocol.storage().library();
        match library.get_edition_status(&StableLink::new(key, &title?), collection?.serial) {
            EditionStatus::Current if self.fetched_collections.is_resolving(&hash) => {
                download.collection.as_mut()?.is_resolving =
                    library.find_publisher_name(key).is_some();
            }
            EditionStatus::Current => download.publisher_name = library.find_publisher_name(key),
            EditionStatus::Superseded => download.collection.as_mut()?.is_superseded = true,
            EditionStatus::Revoked => download.collection.as_mut()?.is_revoked = true,
        }
        Some(())
    }
}

fn to_member(CollectionMember { path, size, hash }: CollectionMember) -> Member {
    let (directory, name) = path.rsplit_once('/').unwrap_or(("", &path));
    Member {
        hash,
        label: Label { name: name.into(), directory: directory.into(), size: Some(size) },
    }
}
