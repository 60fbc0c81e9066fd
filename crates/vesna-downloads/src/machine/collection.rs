//! Opens a collection, gives it a directory, and creates the entries of its files.
//!
//! A directory belongs to one collection and then to its later editions. The storage saves nothing
//! else there, so no stranger's file passes for a signed one.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use vesna_proto::{ContentHash, Time};

use crate::collection::{Collection, CollectionOrigin};
use crate::entry::{DownloadEntry, Role};
use crate::plan::EarlierEdition;
use crate::{
    Action, Change, Choices, DownloadFailure, DownloadState, Downloads, FailureCause, FileRecord,
    Label, Listing, MAX_UNFINISHED_COUNT, Membership, Pending, Request, SavedCollection, Selection,
    get_retracted_directory,
};

/// How often a collection may list one file, as it may a cover in each episode's directory. The
/// work on a hash grows with the square of its entries.
const MAX_COPY_COUNT: usize = 500;

/// The limit of [`SavedCollection::replaced_ids`].
const MAX_REPLACED_ID_COUNT: usize = 100;

/// See [`NewEdition::found_directory`].
#[derive(Clone, Debug)]
pub struct FoundDirectory {
    /// The directory.
    pub path: PathBuf,
    /// The edition takes it only if each download in it has one of these hashes.
    pub hashes: HashSet<ContentHash>,
}

/// A collection that has arrived.
#[derive(Clone, Debug)]
pub struct NewEdition {
    /// Its content.
    pub listing: Arc<Listing>,
    /// Its stable link, if it is signed.
    pub stable_link: Option<String>,
    /// Who has chosen the files.
    pub origin: CollectionOrigin,
    /// Whether its key is revoked or redirected, so that anyone may have signed with it.
    pub is_key_retired: bool,
    /// A followed link of a known publisher that leads to this edition.
    pub followed_link: Option<String>,
    /// The collections under other keys whose links now lead to this edition through redirects,
    /// each with that link.
    pub redirected_links: BTreeMap<u64, String>,
    /// The directory that the storage has reserved, for the case that it follows no other edition.
    pub vacant_directory: PathBuf,
    /// The directory that it prefers to `vacant_directory`, since that has files of its series.
    pub found_directory: Option<FoundDirectory>,
}

impl Downloads {
    /// Handles the answer to [`Action::Publish`] if the content of `id` is a collection, and
    /// returns the collection's directory unless it is refused or no longer requested.
    pub fn handle_collection(
        &mut self,
        now: Time,
        id: u64,
        edition: NewEdition,
    ) -> Option<PathBuf> {
        let hash = self.publishing_hashes.remove(&id)?;
        let mut directory = None;
        if self.entries.get(id).is_some_and(DownloadEntry::is_active) {
            match self.open_edition(now, id, &edition) {
                Ok(opened) => directory = opened,
                Err(failure) => self.fail_entry(id, failure),
            }
        }
        if directory.as_ref() != Some(&edition.vacant_directory) {
            self.actions.push_back(Action::ReleaseDirectory(edition.vacant_directory));
        }
        self.end_publication(now, hash);
        self.refresh_collections(now);
        directory
    }

    /// Makes the request `id` a collection, in place of the edition that it follows.
    fn open_edition(
        &mut self,
        now: Time,
        id: u64,
        edition: &NewEdition,
    ) -> Result<Option<PathBuf>, DownloadFailure> {
        let Some(entry) = self.entries.get(id) else { return Ok(None) };
        let Some(mut request) = entry.get_request().cloned() else { return Ok(None) };
        let (hash, listing) = (entry.hash, &edition.listing);
        let prefetched_hashes = self.waiting_prefetches.get(&id).cloned();
        if prefetched_hashes.is_some()
            && (edition.is_key_retired || edition.origin == CollectionOrigin::Stranger)
        {
            self.drop_entry(now, id);
            return Ok(None);
        }
        check_copy_counts(listing)?;
        let selections = self.collect_selections(entry, edition)?;
        let earlier_id = self.find_earlier_edition(id, edition);
        let earlier = earlier_id.and_then(|id| self.describe_earlier_edition(id));
        let choices = Choices::for_edition(listing, earlier.as_ref(), &selections);

        let mut directory = edition.vacant_directory.clone();
        let mut former_paths = earlier_id.map(|id| self.list_former_paths(id, listing));
        let replaced_ids = earlier_id.map(|id| self.list_replaced_ids(id));
        if let Some(earlier) = earlier_id.and_then(|id| self.get_collection(id)) {
            directory = earlier.directory.clone();
            request.mount_point = earlier.request.mount_point.clone();
            // Anyone can redirect a link to this key. So a later link gains no control of the
            // directory, and the earlier one loses it unless it is the one that was requested.
            let redirected_link = earlier_id.and_then(|id| edition.redirected_links.get(&id));
            let earlier_link =
                redirected_link.map(String::as_str).or(earlier.request.stable_link.as_deref());
            request.stable_link = match request.stable_link.take() {
                None if redirected_link.is_none() => earlier_link.map(Into::into),
                link => link.filter(|link| Some(&**link) == earlier_link),
            };
            if request.output_path.as_deref() == Some(&directory) || prefetched_hashes.is_some() {
                request.output_path = earlier.request.output_path.clone();
            }
        } else if let Some(found) = self.check_found_directory(edition) {
            directory = found.to_owned();
            former_paths = Some(self.list_dropped_paths(found, listing));
            if directory.parent() != edition.vacant_directory.parent() {
                request.output_path = directory.parent().map(|parent| parent.join(""));
            }
        }
        self.check_edition_capacity(listing, earlier_id, &selections, &choices)?;
        if earlier_id.is_none() && directory != edition.vacant_directory {
            self.actions.push_back(Action::ReserveDirectory(directory.clone()));
        }
        let unfinished_hashes = earlier_id.map(|id| self.remove_edition(id)).unwrap_or_default();

        let saved = SavedCollection {
            directory: directory.clone(),
            first_member_id: self.last_id + 1,
            origin: edition.origin,
            choices,
            former_paths: former_paths.unwrap_or_default(),
            replaced_ids: replaced_ids.unwrap_or_default(),
            needs_lookup: listing.publisher_key.is_some(),
            ..SavedCollection::default()
        };
        self.last_id += listing.files.len() as u64;
        let stable_link = (request.stable_link.take())
            .or_else(|| edition.followed_link.as_deref().map(Into::into));
        let request =
            Request { stable_link, tags: None, series: None, selections: Vec::new(), ..request };
        let (collection, selected) = Collection::from_saved(request, saved, listing.clone());
        let label = Label { name: listing.title.clone(), ..Label::default() };
        let mut entry = DownloadEntry::new(id, hash, label, Role::Collection(collection.into()));
        entry.set_state(DownloadState::Running);
        self.entries.remove(id);
        self.waiting_prefetches.remove(&id);
        self.entries.insert(entry);
        self.create_members(id, selected);
        selections.iter().for_each(|selection| self.select_files(now, id, selection));
        self.select_prefetched(now, id, &prefetched_hashes.unwrap_or_default());
        unfinished_hashes.into_iter().for_each(|hash| self.advance_transfer(now, hash));
        self.mark_superseded_editions(listing);

        // After a crash, only the stored request says whose the files in the directory are.
        self.unstored_listing_ids.insert(id);
        self.unstored_edition_ids.insert(id);
        self.report_change(id, Change::State);
        self.actions.push_back(Action::StoreEdition(id));
        Ok(Some(directory))
    }

    /// Returns the [`SavedCollection::replaced_ids`] of the edition that replaces the collection `id`.
    fn list_replaced_ids(&self, id: u64) -> Vec<u64> {
        let earlier_ids = self.get_collection(id).into_iter().flat_map(|own| &own.replaced_ids);
        [id].into_iter().chain(earlier_ids.copied()).take(MAX_REPLACED_ID_COUNT).collect()
    }

    /// Returns the ID of the collection that has replaced the request `id`, or else `id`.
    pub fn resolve_id(&self, id: u64) -> u64 {
        if self.entries.get(id).is_some() {
            return id;
        }
        let successor = self.iter_collections().find(|(_, own)| own.replaced_ids.contains(&id));
        successor.map_or(id, |(entry, _)| entry.id)
    }

    fn describe_earlier_edition(&self, id: u64) -> Option<EarlierEdition<'_>> {
        let members = self
            .entries
            .iter_members(id)
            .filter(|member| member.file.is_some() && !member.is_record_only());
        let presences =
            members.filter_map(|member| Some((member.get_membership()?.index, member.presence)));
        let listing = &self.get_collection(id)?.listing;
        Some(EarlierEdition {
            listing,
            choices: self.get_choices(id),
            presences: presences.collect(),
        })
    }

    fn check_edition_capacity(
        &self,
        listing: &Listing,
        earlier_id: Option<u64>,
        selections: &[Selection],
        choices: &Choices,
    ) -> Result<(), DownloadFailure> {
        let members = earlier_id.into_iter().flat_map(|id| self.entries.iter_members(id));
        let known = members.filter(|member| member.is_saved() || member.needs_content());
        let known_hashes: HashSet<ContentHash> = known.map(|member| member.hash).collect();
        let named = selections.iter().flat_map(|selection| listing.list_named_files(selection));
        let added: BTreeSet<usize> = (named.chain(choices.selected.keys().copied()))
            .filter(|&index| !known_hashes.contains(&listing.files[index].hash))
            .collect();
        self.check_capacity(added.len())
            .map_err(|_| DownloadFailure::TooManyDownloads { max_count: MAX_UNFINISHED_COUNT })
    }

    /// Erases the collection `id`, but not its directory's reservation. Returns the hashes of its
    /// unfinished members, whose transfers the caller must advance.
    fn remove_edition(&mut self, id: u64) -> Vec<ContentHash> {
        // A waiting `get` looks for the successor of a collection that is removed while it runs.
        self.report_change(id, Change::Removed);
        let (records, unfinished_hashes) = self.remove_members(id);
        self.entries.remove(id);
        records.into_iter().for_each(|record| self.add_record_entry(record));
        unfinished_hashes
    }

    /// Removes the members of `id`, and returns their records and the hashes of the unfinished ones.
    pub(super) fn remove_members(&mut self, id: u64) -> (Vec<FileRecord>, Vec<ContentHash>) {
        let (mut records, mut unfinished_hashes) = (Vec::new(), Vec::new());
        for member_id in self.entries.list_member_ids(id) {
            self.report_change(member_id, Change::Removed);
            let Some(mut member) = self.entries.remove(member_id) else { continue };
            if member.removal.is_some() {
                // The storage's answer must find it.
                member.role = Role::Unrequested;
                self.entries.insert(member);
                continue;
            }
            records.extend(member.to_record());
            unfinished_hashes.extend((!member.state.is_finished()).then_some(member.hash));
        }
        (records, unfinished_hashes)
    }

    /// Gives the collection `id`, which has no members, one for each record in its directory and
    /// for each `selected` file that is not saved.
    pub(super) fn create_members(&mut self, id: u64, mut selected: BTreeMap<usize, Pending>) {
        let Some(collection) = self.get_collection(id) else { return };
        let (listing, directory) = (collection.listing.clone(), collection.directory.clone());
        let is_free = |entry: &&DownloadEntry| {
            matches!(entry.role, Role::Unrequested) && entry.removal.is_none()
        };
        let mut free_ids = Vec::from_iter(
            self.entries.iter_below(&directory).filter(is_free).map(|entry| entry.id),
        );
        let mut unusable_ids = Vec::new();
        if collection.is_signed() {
            let retracted_directory = get_retracted_directory(&directory);
            for entry in self.entries.iter_below(&retracted_directory).filter(is_free) {
                // Only an intact file can return from there.
                if entry.is_saved() {
                    free_ids.push(entry.id);
                } else {
                    unusable_ids.push(entry.id);
                }
            }
        }
        for id in unusable_ids {
            if let Some(record) = self.entries.remove(id).and_then(|entry| entry.to_record()) {
                self.add_record_entry(record);
            }
        }
        let records: Vec<FileRecord> =
            free_ids.into_iter().filter_map(|id| self.entries.remove(id)?.to_record()).collect();
        let indexes = listing.match_records(&directory, &records);
        let mut records_by_index = BTreeMap::new();
        for (record, index) in records.into_iter().zip(indexes) {
            match index {
                Some(index) => _ = records_by_index.insert(index, record),
                None => self.add_record_entry(record),
            }
        }
        for index in 0..listing.files.len() {
            let (record, pending) = (records_by_index.remove(&index), selected.remove(&index));
            let Some(collection) = self.get_collection(id) else { return };
            if record.is_none() && pending.is_none() {
                continue;
            }
            let mut member = collection.create_member(id, index, record);
            if let Some(pending) = pending.filter(|_| !member.is_saved()) {
                member.set_pending(pending);
            }
            let member_id = member.id;
            self.entries.insert(member);
            self.notify_user(member_id, Change::State);
        }
        let members = Vec::from_iter(
            self.entries
                .iter_members(id)
                .filter_map(|member| Some((member.get_membership()?.index, member.hash))),
        );
        let hashes: HashSet<ContentHash> = members.iter().map(|&(_, hash)| hash).collect();
        self.update_collection(id, |collection| {
            members.iter().for_each(|(index, _)| _ = collection.never_selected.remove(index));
            collection.prefetched.retain(|hash| hashes.contains(hash));
        });
        self.schedule_renames(id);
        self.entries.stale_collections.insert(id);
    }

    /// Returns the collections of which `edition`, the content of `id`, is the same or a later edition.
    ///
    /// Editions have one title, and one key or keys that redirects connect. Serials order only those
    /// of one key. Anyone can make an unsigned collection, so those must
    /// also list a file in common. Whether the user has kept that file must not matter, since the
    /// author sees which files are then requested. An edition under a retired key follows no other.
    pub(super) fn list_predecessors(
        &self,
        id: u64,
        edition: &NewEdition,
    ) -> Vec<(&DownloadEntry, &Collection)> {
        let (hash, listing) = (self.entries.get(id).map(|entry| entry.hash), &edition.listing);
        let hashes: HashSet<ContentHash> = listing.files.iter().map(|file| file.hash).collect();
        let request = self.entries.get(id).and_then(DownloadEntry::get_request);
        let requested_link = request.and_then(|request| request.stable_link.as_deref());
        let predecessors = self.iter_collections().filter(|(entry, earlier)| {
            let is_redirected = (edition.redirected_links.get(&entry.id))
                .is_some_and(|link| requested_link.is_none_or(|requested| requested == link));
            let has_same_key = earlier.listing.publisher_key == listing.publisher_key;
            earlier.listing.title == listing.title
                && ((has_same_key && earlier.listing.serial <= listing.serial) || is_redirected)
                && entry.removal.is_none()
                && (Some(entry.hash) == hash || !edition.is_key_retired)
                && (Some(entry.hash) == hash
                    || listing.publisher_key.is_some()
                    || earlier.listing.files.iter().any(|file| hashes.contains(&file.hash)))
        });
        predecessors.collect()
    }

    /// Returns the collection whose directory `edition`, the content of `id`, takes over. It is at
    /// the request's output path or, without one, anywhere for a stable link or a later signed edition.
    pub fn find_earlier_edition(&self, id: u64, edition: &NewEdition) -> Option<u64> {
        let entry = self.entries.get(id)?;
        let request = entry.get_request()?;
        let output_path = request.output_path.as_deref();
        let may_be_elsewhere = output_path.is_none() && edition.listing.publisher_key.is_some();
        let is_at_output = |earlier: &Collection| {
            earlier.directory.parent() == edition.vacant_directory.parent()
                || Some(&*earlier.directory) == output_path
        };
        let predecessors = self.list_predecessors(id, edition).into_iter();
        predecessors
            .filter(|(other, earlier)| {
                let is_update = other.hash != entry.hash || request.stable_link.is_some();
                is_at_output(earlier) || (may_be_elsewhere && is_update)
            })
            .max_by_key(|(other, earlier)| {
                let has_same_key = !edition.redirected_links.contains_key(&other.id);
                (has_same_key, earlier.listing.serial, is_at_output(earlier), other.id)
            })
            .map(|(other, _)| other.id)
    }

    /// Returns the collections that have the title of `listing` and another key, each with its ID,
    /// its key, its origin, and the stable link by which it was first requested.
    pub fn iter_namesakes<'a>(
        &'a self,
        listing: &'a Listing,
    ) -> impl Iterator<Item = (u64, &'a str, CollectionOrigin, Option<&'a str>)> {
        self.iter_collections().filter_map(|(entry, other)| {
            let key = other.listing.publisher_key.as_deref()?;
            (other.listing.title == listing.title && listing.publisher_key.as_deref() != Some(key))
                .then_some((entry.id, key, other.origin, other.request.stable_link.as_deref()))
        })
    }

    /// Marks all but the newest among the editions of `listing`.
    fn mark_superseded_editions(&mut self, listing: &Listing) {
        let editions: Vec<(u64, u64)> = (self.iter_collections())
            .filter(|(_, other)| {
                other.listing.title == listing.title
                    && other.listing.publisher_key == listing.publisher_key
            })
            .map(|(entry, other)| (other.listing.serial, entry.id))
            .collect();
        let max_serial = editions.iter().map(|&(serial, _)| serial).max();
        for (_, id) in editions.into_iter().filter(|&(serial, _)| Some(serial) < max_serial) {
            self.update_collection(id, |collection| collection.is_superseded = true);
            self.report_change(id, Change::State);
        }
    }

    /// Handles the answer to [`Action::StoreEdition`].
    pub fn handle_edition_stored(&mut self, now: Time, id: u64) {
        self.unstored_edition_ids.remove(&id);
        self.entries.stale_collections.insert(id);
        self.refresh_collections(now);
    }

    /// Fails the request `id`, whose content is not an acceptable collection.
    pub fn refuse_collection(&mut self, now: Time, id: u64, cause: FailureCause) {
        let Some(hash) = self.entries.get(id).map(|entry| entry.hash) else { return };
        self.fail_entry(id, DownloadFailure::InvalidCollection(cause));
        self.advance_transfer(now, hash);
    }

    /// Gives each running collection of another author the origin that `find_origin` has for its hash.
    pub fn update_origins(
        &mut self,
        find_origin: impl Fn(ContentHash) -> Option<CollectionOrigin>,
    ) {
        for id in self.entries.running_collection_ids.clone() {
            if let Some(entry) = self.entries.get(id)
                && entry.get_collection().is_some_and(|own| own.origin != CollectionOrigin::Local)
                && let Some(origin) = find_origin(entry.hash)
            {
                self.update_collection(id, |collection| collection.origin = origin);
            }
        }
    }

    /// Records that the stable link of the collections with `hash` has been looked up.
    pub fn handle_lookup_stored(&mut self, hash: ContentHash) {
        for id in self.entries.list_ids(hash, |entry| entry.get_collection().is_some()) {
            self.update_collection(id, |collection| collection.needs_lookup = false);
            self.mark_unstored(id, Duration::ZERO);
        }
    }

    /// Reports each collection with `hash` again, as when its status has become known.
    pub fn report_collection(&mut self, hash: ContentHash) {
        for id in self.entries.list_ids(hash, |entry| entry.get_collection().is_some()) {
            self.notify_user(id, Change::State);
        }
    }

    pub(super) fn get_collection(&self, id: u64) -> Option<&Collection> {
        self.entries.get(id)?.get_collection()
    }

    pub(super) fn iter_collections(&self) -> impl Iterator<Item = (&DownloadEntry, &Collection)> {
        let entries =
            self.entries.collections_by_directory.values().filter_map(|&id| self.entries.get(id));
        entries.filter_map(|entry| Some((entry, entry.get_collection()?)))
    }

    pub(super) fn update_collection(&mut self, id: u64, change: impl FnOnce(&mut Collection)) {
        self.entries.update(id, |entry| {
            if let Role::Collection(collection) = &mut entry.role {
                change(collection);
            }
        });
    }
}

fn check_copy_counts(listing: &Listing) -> Result<(), DownloadFailure> {
    let mut hashes: Vec<ContentHash> = listing.files.iter().map(|file| file.hash).collect();
    hashes.sort_unstable();
    if hashes.chunk_by(PartialEq::eq).any(|copies| copies.len() > MAX_COPY_COUNT) {
        return Err(DownloadFailure::RepeatedFile { max_count: MAX_COPY_COUNT });
    }
    Ok(())
}

impl Collection {
    /// Returns a paused entry for the file `index` of this collection, whose ID is `id`.
    pub(super) fn create_member(
        &self,
        id: u64,
        index: usize,
        record: Option<FileRecord>,
    ) -> DownloadEntry {
        let file = &self.listing.files[index];
        let is_renamed = record
            .as_ref()
            .is_some_and(|record| !file.is_saved_as(&self.directory, &record.file.path));
        let role = Role::Member { membership: Membership { id, index }, is_renamed };
        let mut member =
            DownloadEntry::new(self.get_member_id(index), file.hash, file.to_label(), role);
        if let Some(record) = record {
            member.set_record(record);
        }
        member
    }
}
