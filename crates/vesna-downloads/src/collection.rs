//! Accepts a collection, and gives it a directory.
//!
//! A directory belongs to one collection and its later editions, for as long as a file of theirs is
//! in it. The storage saves nothing else there, so no stranger's file passes for a signed one.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, Time};

use crate::edition::Fingerprint;
use crate::request::Request;
use crate::signed_names::NameCheckStage;
use crate::{
    Action, Change, DownloadFailure, DownloadState, Downloads, FailureCause, Label,
    MAX_UNFINISHED_COUNT, Selection, Target,
};

/// How often a collection may list one file, as it may a cover in each episode's directory. The
/// work on a hash grows with the square of its requests.
const MAX_COPY_COUNT: usize = 500;

/// The content of a valid collection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CollectionListing {
    /// The title. Untrusted text.
    pub title: String,
    /// The key whose signature is valid, if the collection is signed.
    pub publisher_key: Option<String>,
    /// Orders the editions that have one key and one title.
    pub serial: u64,
    /// Whether `publisher_key` is revoked or redirected, so that anyone may have signed with it.
    pub is_key_retired: bool,
    /// Who has chosen the files.
    pub origin: CollectionOrigin,
    /// The files, in order.
    pub members: Vec<Member>,
    /// The sanitized path and the hash of each member that is not saved under its listed path.
    pub sanitized_files: Vec<(String, ContentHash)>,
}

/// One file of a [`CollectionListing`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    /// The content.
    pub hash: ContentHash,
    /// The path in the collection, and the size.
    pub label: Label,
}

/// Who has chosen the files of a collection, and so might use it to test which the node holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CollectionOrigin {
    /// Anyone. Its members are fetched even if the node holds them elsewhere, and are not offered.
    #[default]
    Stranger,
    /// A publisher whom the user knows. Its members are offered like any other download.
    KnownPublisher,
    /// A friend that has deposited it here. Its members may be copied from deposits, and from nothing else.
    Depositor,
    /// Anyone whose collection the mirror stores. Its members may be copied from the mirror alone.
    Catalog,
    /// The user. Its members may also be copied from the node's files.
    Local,
}

/// What a request for a collection stores once the collection has been read.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Collection {
    #[serde(with = "crate::path_format")]
    pub(crate) directory: PathBuf,
    pub(crate) publisher_key: Option<String>,
    pub(crate) serial: u64,
    pub(crate) origin: CollectionOrigin,
    /// Whether the node has opened an edition with a higher serial.
    pub(crate) is_superseded: bool,
    /// The number of files that the collection lists. Not all of them need be members.
    pub(crate) listed_file_count: usize,
    /// Of every path and every hash that the collection lists.
    pub(crate) fingerprints: BTreeSet<Fingerprint>,
    /// Of every directory that a [`Selection`] may name. Earlier releases did not store them.
    pub(crate) directory_fingerprints: Option<BTreeSet<Fingerprint>>,
    /// For each of `directory_fingerprints`, the number of listed files below it, if the collection
    /// is unsigned. Earlier releases did not store them.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) file_counts_by_directory: BTreeMap<Fingerprint, usize>,
    /// For the fingerprint of each path that a signed collection lists, that of its hash.
    pub(crate) hashes_by_path: BTreeMap<Fingerprint, Fingerprint>,
    /// The fingerprints of [`CollectionListing::sanitized_files`], if the collection is signed.
    pub(crate) sanitized_files: Vec<(Fingerprint, Fingerprint)>,
    /// Whether no [`crate::NameCheck`] has passed since the last request for the collection.
    pub(crate) needs_name_check: bool,
    #[serde(skip)]
    pub(crate) name_check_stage: Option<NameCheckStage>,
    /// Whether the collection is signed, and `directory` was absent when a file was last found gone.
    pub(crate) is_directory_deleted: bool,
    /// Whether the last check has found `directory` absent from its mounted disk.
    #[serde(skip)]
    pub(crate) is_directory_absent: bool,
    /// Of the signed paths whose files have vanished without a command. Any other listed file that
    /// is neither a member nor cancelled is declined, and so are these in the next edition.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub(crate) lost_paths: BTreeSet<Fingerprint>,
    /// Of the hashes and paths of the files that were cancelled when the collection left the list.
    /// They are no members, but are not declined, in later editions too.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub(crate) cancelled_fingerprints: BTreeSet<Fingerprint>,
    /// Whether the pending reload selects `lost_paths`.
    pub(crate) selects_lost_paths: bool,
    /// The earlier form of `lost_paths`: whether that has every path that is no member.
    #[serde(skip_serializing)]
    pub(crate) lacks_only_lost_files: bool,
    /// Whether the collection is being fetched again, to request more of its files.
    pub(crate) is_reloading: bool,
    /// Whether no lookup of its stable link has been completed and stored since it was opened.
    pub(crate) needs_lookup: bool,
}

impl Downloads {
    /// Handles the answer to [`Action::Publish`] if the content of `id` is a collection, and
    /// returns the collection's directory unless it is refused.
    ///
    /// The storage has reserved `vacant_directory`, for the case that no earlier edition has one.
    pub fn handle_collection(
        &mut self,
        now: Time,
        id: u64,
        listing: CollectionListing,
        vacant_directory: PathBuf,
    ) -> Option<PathBuf> {
        self.merge_duplicate_selections(id);
        let request = self.requests.get(id)?;
        let hash = request.hash;
        let directory = self.find_directory(request, &listing, &vacant_directory).to_owned();
        let is_accepted = request.needs_content()
            && (self.check_listing(request, &listing, &directory))
                .map_err(|failure| self.fail_request(id, failure))
                .is_ok();
        if is_accepted {
            self.open_edition(now, id, listing, &directory);
            self.mark_superseded_editions(id);
            // After a crash, only the stored list says whose the files in the directory are.
            self.store_edition(id);
        }
        if !is_accepted || directory != vacant_directory {
            self.actions.push_back(Action::ReleaseDirectory(vacant_directory));
        }
        self.end_publication(now, hash);
        self.refresh_collections(now);
        is_accepted.then_some(directory)
    }

    /// Returns whether [`Self::handle_collection`] would give `listing` another edition's files.
    pub fn replaces_edition(
        &self,
        id: u64,
        listing: &CollectionListing,
        vacant_directory: &Path,
    ) -> bool {
        self.requests.get(id).is_some_and(|request| {
            request.collection.is_none()
                && self.find_directory(request, listing, vacant_directory) != vacant_directory
        })
    }

    /// Replaces [`Self::handle_collection`] for a request for `hash` that is no longer active.
    pub fn skip_collection(&mut self, now: Time, hash: ContentHash, vacant_directory: PathBuf) {
        self.actions.push_back(Action::ReleaseDirectory(vacant_directory));
        self.end_publication(now, hash);
        self.refresh_collections(now);
    }

    /// Gives each running collection of another author the origin that `find_origin` has for its hash.
    pub fn update_origins(
        &mut self,
        find_origin: impl Fn(ContentHash) -> Option<CollectionOrigin>,
    ) {
        let origins = (self.iter_collections())
            .filter(|(request, collection)| {
                request.state == DownloadState::Running
                    && collection.origin != CollectionOrigin::Local
            })
            .filter_map(|(request, _)| Some((request.id, find_origin(request.hash)?)));
        for (id, origin) in Vec::from_iter(origins) {
            self.update_collection(id, |collection| collection.origin = origin);
        }
    }

    /// Returns the IDs of the collections whose stable links have yet to be looked up.
    pub fn list_unchecked_collections(&self) -> Vec<u64> {
        let unchecked = self.iter_collections().filter(|(_, collection)| collection.needs_lookup);
        unchecked.map(|(request, _)| request.id).collect()
    }

    /// Returns whether the stable link of a collection with `hash` has yet to be looked up.
    pub fn needs_lookup(&self, hash: ContentHash) -> bool {
        let mut requests = self.requests.iter_by_hash(hash);
        requests.any(|request| request.collection.as_ref().is_some_and(|found| found.needs_lookup))
    }

    /// Sets whether the stable link of the collections with `hash` has yet to be looked up.
    pub fn set_needs_lookup(&mut self, hash: ContentHash, needs_lookup: bool) {
        for id in self.requests.list_ids(hash, |request| request.collection.is_some()) {
            self.update_collection(id, |collection| collection.needs_lookup = needs_lookup);
        }
    }

    /// Keeps the collection `id` from starting a member and from completing until the list is stored.
    pub(crate) fn store_edition(&mut self, id: u64) {
        self.unstored_ids.insert(id);
        self.actions.push_back(Action::StoreEdition(id));
    }

    /// Handles the answer to [`Action::StoreEdition`].
    pub fn handle_edition_stored(&mut self, now: Time, id: u64) {
        self.unstored_ids.remove(&id);
        self.requests.stale_collections.insert(id);
        self.refresh_collections(now);
    }

    /// Returns the key that has signed the collection that `id` is or belongs to, unless a later
    /// edition has withdrawn that signature.
    pub fn find_publisher_key(&self, id: u64) -> Option<&str> {
        let request = self.requests.get(id).filter(|request| !request.is_retracted)?;
        self.find_collection(request)
            .filter(|collection| !collection.is_superseded)?
            .publisher_key
            .as_deref()
    }

    /// Returns the hash, the key, the title and the serial of the signed collection `id`.
    pub fn find_edition(&self, id: u64) -> Option<(ContentHash, &str, &str, u64)> {
        let request = self.requests.get(id)?;
        let collection = request.collection.as_ref()?;
        let key = collection.publisher_key.as_ref()?;
        Some((request.hash, key, &request.label.name, collection.serial))
    }

    /// Returns the directory of each collection in the list.
    pub fn list_collection_directories(&self) -> Vec<PathBuf> {
        self.iter_collections().map(|(_, collection)| collection.directory.clone()).collect()
    }

    /// Returns the targets of the requests that the transfer of `hash` serves.
    pub fn list_targets(&self, hash: ContentHash) -> Vec<Target> {
        let requests = self.requests.iter_by_hash(hash).filter(|request| request.is_active());
        requests.map(|request| self.build_target(request)).collect()
    }

    /// Fails the request `id`, whose content is not an acceptable collection.
    pub fn refuse_collection(&mut self, now: Time, id: u64, cause: FailureCause) {
        let Some(hash) = self.requests.get(id).map(|request| request.hash) else { return };
        self.fail_request(id, DownloadFailure::InvalidCollection(cause));
        self.advance_transfer(now, hash);
    }

    /// Returns the collection that `request` is or belongs to.
    pub(crate) fn find_collection(&self, request: &Request) -> Option<&Collection> {
        let id = request.member_of.map_or(request.id, |membership| membership.id);
        self.requests.get(id)?.collection.as_deref()
    }

    pub(crate) fn iter_collections(&self) -> impl Iterator<Item = (&Request, &Collection)> {
        let requests = self.requests.iter_top_level();
        requests.filter_map(|request| Some((request, request.collection.as_deref()?)))
    }

    pub(crate) fn update_collection(&mut self, id: u64, change: impl FnOnce(&mut Collection)) {
        self.requests.update(id, |request| request.collection.as_deref_mut().map(change));
    }

    /// Returns the directory of the edition that `listing` follows, or else `vacant_directory`.
    ///
    /// Editions have one title and one key. Anyone can make an unsigned collection, so those must
    /// also list a file in common. Whether the user has kept that file must not matter, since the
    /// author of `listing` sees which files are then requested. An edition under a retired key
    /// follows no other.
    fn find_directory<'a>(
        &'a self,
        request: &'a Request,
        listing: &CollectionListing,
        vacant_directory: &'a Path,
    ) -> &'a Path {
        let is_signed = listing.publisher_key.is_some();
        let earlier_editions = self.iter_collections().filter(|&(old_request, old)| {
            let may_be_elsewhere =
                is_signed && request.output_path.is_none() && request.hash != old_request.hash;
            let is_common =
                |member: &Member| old.fingerprints.contains(&Fingerprint::new(&member.hash.0));
            old_request.label.name == listing.title
                && old.publisher_key == listing.publisher_key
                && old.serial <= listing.serial
                && (!listing.is_key_retired || request.hash == old_request.hash)
                && (may_be_elsewhere || old.directory.parent() == vacant_directory.parent())
                && (is_signed || listing.members.iter().any(is_common))
        });
        (request.collection.as_deref())
            .or_else(|| earlier_editions.map(|(_, old)| old).max_by_key(|old| old.serial))
            .map_or(vacant_directory, |collection| &collection.directory)
    }

    /// Returns whether the collection in `directory` has a member with `hash`.
    pub(crate) fn has_member(&self, directory: &Path, hash: ContentHash) -> bool {
        let members =
            self.requests.iter_by_hash(hash).filter(|request| request.member_of.is_some());
        members
            .filter_map(|member| self.find_collection(member))
            .any(|collection| collection.directory == directory)
    }

    fn check_listing(
        &self,
        request: &Request,
        listing: &CollectionListing,
        directory: &Path,
    ) -> Result<(), DownloadFailure> {
        let mut hashes: Vec<ContentHash> =
            listing.members.iter().map(|member| member.hash).collect();
        hashes.sort_unstable();
        if hashes.chunk_by(PartialEq::eq).any(|copies| copies.len() > MAX_COPY_COUNT) {
            return Err(DownloadFailure::RepeatedFile { max_count: MAX_COPY_COUNT });
        }
        let selection = request.selection.as_deref().unwrap_or(&Selection::All);
        let labels = listing.members.iter().map(|member| &member.label);
        // One command's unknown path must not fail the others. Each checks its own selection.
        let serves_other_command = request.is_selection_merged
            && (request.other_selection.is_some()
                || labels.clone().any(|label| selection.contains(label)));
        if let Some(path) = selection.find_unmatched_path(labels).filter(|_| !serves_other_command)
        {
            return Err(DownloadFailure::UnknownMember { path: path.to_owned() });
        }
        let is_new = |member: &&Member| {
            selection.contains(&member.label) && !self.has_member(directory, member.hash)
        };
        self.check_capacity(listing.members.iter().filter(is_new).count())
            .map_err(|_| DownloadFailure::TooManyDownloads { max_count: MAX_UNFINISHED_COUNT })
    }

    /// Marks all but the newest among the editions of the collection `id`.
    fn mark_superseded_editions(&mut self, id: u64) {
        let Some(request) = self.requests.get(id) else { return };
        let key = request.collection.as_ref().map(|collection| &collection.publisher_key);
        let editions: Vec<(u64, u64)> = (self.iter_collections())
            .filter(|(other, collection)| {
                other.label.name == request.label.name && Some(&collection.publisher_key) == key
            })
            .map(|(other, collection)| (collection.serial, other.id))
            .collect();
        let max_serial = editions.iter().map(|&(serial, _)| serial).max();
        for (_, id) in editions.into_iter().filter(|&(serial, _)| Some(serial) < max_serial) {
            self.update_collection(id, |collection| collection.is_superseded = true);
            self.report_change(id, Change::State);
        }
    }
}
