//! Passes collections from the store to the state machine.

use std::path::{Path, PathBuf};

use vesna_downloads::{CollectionListing, Label, Member, Origin};
use vesna_proto::FileInfo;
use vesna_store::{Collection, CollectionMember};

use super::Downloads;
use super::actions::to_failure_cause;
use crate::context::Context;

impl Downloads {
    /// Requests the members of `collection`, the content of `id`.
    pub(super) fn open_collection(
        &mut self,
        context: &Context,
        id: u64,
        collection: Collection,
        vacant_directory: PathBuf,
    ) {
        let listing = CollectionListing {
            origin: self.find_origin(context, id, &collection),
            title: collection.title,
            publisher_key: collection.publisher_key.map(|key| key.to_string()),
            serial: collection.serial,
            members: collection.members.into_iter().map(to_member).collect(),
        };
        self.machine.handle_collection(context.time, id, listing, vacant_directory);
    }

    /// Handles a `directory` that belongs to no collection any more.
    pub(super) fn release_directory(&self, context: &Context, directory: &Path) {
        context.protocol.storage().release_directory(directory);
    }

    fn find_origin(&self, context: &Context, id: u64, collection: &Collection) -> Origin {
        let store = context.protocol.storage();
        let is_served =
            |hash| store.library().read_collection(&hash).is_some() || store.has_mirror_copy(&hash);
        let is_known = |key| store.library().publishers().find_name(&key).is_some();
        let hash = self.machine.get_download(id).ok().map(|download| download.hash);
        if hash.is_some_and(is_served) {
            Origin::Local
        } else if hash.is_some_and(|hash| store.has_deposited_copy(&hash)) {
            Origin::Depositor
        } else if collection.publisher_key.is_some_and(is_known) {
            Origin::KnownPublisher
        } else {
            Origin::Stranger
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

    /// Returns the user's name for the publisher of the collection that `id` is or belongs to.
    pub(super) fn find_publisher_name(&self, context: &Context, id: u64) -> Option<String> {
        let key = self.machine.find_publisher_key(id)?.parse().ok()?;
        context.protocol.storage().library().publishers().find_name(&key)
    }
}

fn to_member(CollectionMember { path, size, hash }: CollectionMember) -> Member {
    let (directory, name) = path.rsplit_once('/').unwrap_or(("", &path));
    Member {
        hash,
        label: Label { name: name.into(), directory: directory.into(), size: Some(size) },
    }
}
