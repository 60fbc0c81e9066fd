//! Reads the list.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use vesna_proto::{ContentHash, FileInfo};

use crate::collection::Collection;
use crate::entry::{Activity, DownloadEntry, Role};
use crate::{Download, Downloads, Label, Listing, NewRequest, RequestError, Target, TargetKind};

impl Downloads {
    /// Returns the entry `id`, or the collection that has replaced it.
    pub fn get_download(&self, id: u64) -> Result<Download, RequestError> {
        Ok(self.describe_entry(self.get_entry(self.resolve_id(id))?))
    }

    /// Returns the entries in the list, oldest first.
    pub fn list_downloads(&self) -> Vec<Download> {
        let mut downloads = Vec::with_capacity(self.entries.iter().len());
        let listed = self.entries.iter().filter(|entry| !self.is_cleared(entry));
        downloads.extend(listed.map(|entry| self.describe_entry(entry)));
        downloads
    }

    /// Returns the saved files that have been taken off the list.
    pub fn list_cleared_downloads(&self) -> Vec<Download> {
        let cleared =
            self.entries.iter().filter(|entry| self.is_cleared(entry) && entry.has_file());
        cleared.map(|entry| self.describe_entry(entry)).collect()
    }

    /// Returns the entries for the file `hash`, cleared or not, oldest first.
    pub fn list_by_hash(&self, hash: ContentHash) -> Vec<Download> {
        let files =
            self.entries.iter_by_hash(hash).filter(|entry| entry.get_collection().is_none());
        files.map(|entry| self.describe_entry(entry)).collect()
    }

    /// Returns the [series](crate::NewRequest::series) of a waiting request for `hash`, and the size
    /// that its search has given.
    pub fn find_series(&self, hash: ContentHash) -> Option<(u64, u64)> {
        let mut entries = self.entries.iter_by_hash(hash);
        entries.find_map(|entry| entry.get_waiting_request()?.series.zip(entry.label.size))
    }

    /// Returns the IDs of the entries, cleared or not, whose file is at `path`.
    pub fn list_ids_by_path(&self, path: &Path) -> Vec<u64> {
        self.entries.iter_by_path(path).map(|entry| entry.id).collect()
    }

    /// Returns the paths of the files of the entry `id` and of its members.
    pub fn iter_saved_paths(&self, id: u64) -> impl Iterator<Item = &Path> {
        let id = self.resolve_id(id);
        let entries = self.entries.get(id).into_iter().chain(self.entries.iter_members(id));
        entries.filter_map(DownloadEntry::get_saved_path)
    }

    /// Returns the ID of each entry, cleared or not, and the text by which a search would find it.
    /// One that is saved under another name has a second item, right after its first, with that name.
    pub fn list_descriptions(&self) -> Vec<(u64, FileInfo)> {
        let get_saved_name = |entry: &DownloadEntry| {
            let name = self.get_listed_path(entry)?;
            // The number that a taken name gets would match an episode's.
            Some(remove_name_number(&name.file_name()?.to_string_lossy()))
        };
        let describe_file =
            |entry: &DownloadEntry, get_name: &dyn Fn(&DownloadEntry) -> Option<String>| {
                let Label { name, mut directory, size } = entry.label.clone();
                let name = get_name(entry).unwrap_or(name);
                if let Some(collection) =
                    entry.get_membership().and_then(|own| self.entries.get(own.id))
                {
                    let title =
                        get_name(collection).unwrap_or_else(|| collection.label.name.clone());
                    directory = format!("{title}/{directory}");
                }
                let tags = entry.get_request().and_then(|request| request.tags.as_deref()).cloned();
                FileInfo {
                    hash: entry.hash,
                    name,
                    directory,
                    size: size.unwrap_or(0),
                    tags: tags.unwrap_or_default(),
                }
            };
        let mut descriptions = Vec::with_capacity(self.entries.iter().len());
        for entry in self.entries.iter().filter(|entry| entry.has_file() || !self.is_cleared(entry))
        {
            let labelled = describe_file(entry, &|_| None);
            let saved =
                Some(describe_file(entry, &get_saved_name)).filter(|saved| *saved != labelled);
            descriptions.extend([labelled].into_iter().chain(saved).map(|file| (entry.id, file)));
        }
        descriptions
    }

    /// Returns the number of running entries for files.
    pub fn count_running(&self) -> usize {
        self.entries.running_count
    }

    /// Returns the hashes whose partial downloads must be kept.
    pub fn iter_unfinished_hashes(&self) -> impl Iterator<Item = ContentHash> {
        self.entries.iter().filter(|entry| entry.needs_content()).map(|entry| entry.hash)
    }

    /// Returns whether an unfinished request for another hash than `hash` has the file `output_path`.
    pub fn is_output_path_taken(&self, hash: ContentHash, output_path: &Path) -> bool {
        self.entries.iter_by_output_file(output_path).any(|entry| entry.hash != hash)
    }

    /// Returns whether [`Self::start_requests`] would repeat a request instead of adding one.
    pub fn is_requested(&self, new: &NewRequest) -> bool {
        self.find_same_request(new).is_some()
    }

    /// Returns the ID and the link of each running request for a stable link that lacks its collection.
    pub fn iter_link_requests(&self) -> impl Iterator<Item = (u64, &str)> {
        let entries = self.entries.link_request_ids.iter().filter_map(|&id| self.entries.get(id));
        entries
            .filter(|entry| entry.is_active())
            .filter_map(|entry| Some((entry.id, entry.get_request()?.stable_link.as_deref()?)))
    }

    /// Returns the targets of the entries that the transfer of `hash` serves.
    pub fn list_targets(&self, hash: ContentHash) -> Vec<Target> {
        let entries = self.entries.iter_by_hash(hash).filter(|entry| entry.is_active());
        entries.map(|entry| self.build_target(entry)).collect()
    }

    /// Returns the hash and the content of the collection that the entry `id` is or belongs to.
    pub fn find_listing(&self, id: u64) -> Option<(ContentHash, &Listing)> {
        let id = self.entries.get(id)?.get_membership().map_or(id, |membership| membership.id);
        let entry = self.entries.get(id)?;
        Some((entry.hash, &entry.get_collection()?.listing))
    }

    /// Returns whether the entry `id` is, or is listed by, the newest opened edition of a collection.
    pub fn is_in_newest_edition(&self, id: u64) -> bool {
        let entry = self.entries.get(id).filter(|entry| !entry.is_record_only());
        entry.and_then(|entry| self.find_collection(entry)).is_some_and(|own| !own.is_superseded)
    }

    /// Returns the ID and the output path of the collection whose files are saved in `directory`.
    pub fn find_collection_in(&self, directory: &Path) -> Option<(u64, Option<&Path>)> {
        let id = *self.entries.collections_by_directory.get(directory)?;
        Some((id, self.get_collection(id)?.request.output_path.as_deref()))
    }

    /// Returns the directory of a collection with `hash` whose files are not missing.
    pub fn find_collection_directory(&self, hash: ContentHash) -> Option<&Path> {
        let mut entries = self.entries.iter_by_hash(hash);
        let entry = entries.find(|own| {
            own.get_collection().is_some() && own.state != crate::DownloadState::Missing
        })?;
        Some(&entry.get_collection()?.directory)
    }

    /// Returns the directory of each collection, cleared or not, unless its names are erased.
    pub fn list_collection_directories(&self) -> Vec<PathBuf> {
        let collections = self.iter_collections().map(|(_, collection)| collection);
        let named = collections.filter(|collection| collection.listing.erased_files.is_empty());
        named.map(|collection| collection.directory.clone()).collect()
    }

    /// Returns the mount points of the disks for which requests are unfinished.
    pub fn list_requested_mount_points(&self) -> BTreeSet<PathBuf> {
        let entries = self.entries.iter().filter(|entry| !entry.state.is_finished());
        let paths = entries.filter_map(|entry| entry.get_request()?.mount_point.as_ref());
        BTreeSet::from_iter(paths).into_iter().cloned().collect()
    }

    /// Returns the IDs of the collections whose stable links have yet to be looked up.
    pub fn list_unchecked_collections(&self) -> Vec<u64> {
        let unchecked = self.iter_collections().filter(|(_, collection)| collection.needs_lookup);
        unchecked.map(|(entry, _)| entry.id).collect()
    }

    /// Returns whether the stable link of a collection with `hash` has yet to be looked up.
    pub fn needs_lookup(&self, hash: ContentHash) -> bool {
        self.entries
            .iter_by_hash(hash)
            .filter_map(DownloadEntry::get_collection)
            .any(|own| own.needs_lookup)
    }

    /// Returns the entry that a command may name as `id`. A cleared collection is only its files.
    pub(super) fn get_entry(&self, id: u64) -> Result<&DownloadEntry, RequestError> {
        let entry =
            self.entries.get(id).filter(|entry| entry.file.is_some() || !self.is_cleared(entry));
        entry.ok_or(RequestError::UnknownDownload { id })
    }

    /// Returns the collection that `entry` is or belongs to.
    pub(super) fn find_collection(&self, entry: &DownloadEntry) -> Option<&Collection> {
        self.get_collection(entry.get_membership().map_or(entry.id, |membership| membership.id))
    }

    /// Returns whether `entry` is not in the list.
    pub(super) fn is_cleared(&self, entry: &DownloadEntry) -> bool {
        match (&entry.role, self.find_collection(entry)) {
            (Role::Unrequested, _) => true,
            (Role::Member { membership, .. }, Some(collection)) => {
                collection.is_cleared || collection.declined.contains(&membership.index)
            }
            (_, collection) => collection.is_some_and(|collection| collection.is_cleared),
        }
    }

    pub(super) fn build_target(&self, entry: &DownloadEntry) -> Target {
        let mut target = Target {
            id: entry.id,
            hash: entry.hash,
            output_path: None,
            mount_point: None,
            directory: entry.label.directory.clone(),
            name: entry.label.name.clone(),
            kind: TargetKind::Unknown,
            series_id: None,
            is_prefetched: self.is_prefetched(entry),
            is_network_only: false,
            sibling_path: None,
            saved_file: entry.file.as_deref().filter(|_| entry.is_saved()).cloned(),
        };
        let iter_same_entries =
            || self.entries.iter_by_hash(entry.hash).filter(|other| other.id != entry.id);
        let mut saved_paths = iter_same_entries()
            .filter(|other| other.is_saved())
            .filter_map(DownloadEntry::get_saved_path);
        if let Some(request) = entry.get_request() {
            target.output_path = request.output_path.clone();
            target.mount_point = request.mount_point.clone();
            target.is_network_only = request.is_network_only;
            if request.is_network_only {
                target.sibling_path = saved_paths.next().map(Into::into);
            }
            if request.has_output_directory()
                && iter_same_entries().any(|other| other.get_collection().is_some())
            {
                target.kind = TargetKind::Collection;
            }
        } else if let Some(collection) = self.find_collection(entry) {
            // The trailing separator marks an output path as a directory.
            target.output_path = Some(collection.directory.join(""));
            target.mount_point = collection.request.mount_point.clone();
            target.kind = TargetKind::Member(collection.origin);
            target.series_id = Some(collection.listing.compute_series_id());
            target.is_network_only = collection.request.is_network_only;
            let is_sibling =
                |path: &&Path| entry.is_received || path.starts_with(&collection.directory);
            target.sibling_path = saved_paths.find(is_sibling).map(Into::into);
        }
        target
    }

    pub(super) fn describe_entry(&self, entry: &DownloadEntry) -> Download {
        let Activity { bytes_per_s, circuit_count, stall, .. } = entry.activity;
        let is_cleared = self.is_cleared(entry);
        Download {
            id: entry.id,
            hash: entry.hash,
            name: Some(entry.label.name.clone()).filter(|name| !name.is_empty()),
            directory: entry.label.directory.clone(),
            size: entry.label.size,
            path: self.get_listed_path(entry),
            state: entry.state,
            presence: entry.state.is_finished().then_some(entry.presence),
            verified_bytes: entry.verified_bytes,
            bytes_per_s,
            remaining_s: entry
                .count_remaining_bytes()
                .and_then(|count| count.checked_div(bytes_per_s)),
            circuit_count,
            stall,
            failure: entry.failure.clone(),
            collection: self.summarize_collection(entry).map(Box::new),
            member_of: entry.get_membership().filter(|_| !is_cleared),
            is_retracted: matches!(entry.role, Role::Retracted(_)),
            is_cleared,
            is_prefetched: self.is_prefetched(entry),
            playback: self.entries.playbacks.get(entry.hash),
            offered_until_unix_s: None,
            saved_at_unix_s: None,
            is_in_library: false,
            publisher_name: None,
        }
    }

    fn get_listed_path(&self, entry: &DownloadEntry) -> Option<PathBuf> {
        match (&entry.role, entry.get_saved_path()) {
            (Role::Collection(collection), _) => Some(collection.directory.clone()),
            (_, Some(path)) if entry.state.is_finished() => Some(path.into()),
            (Role::Request(request), _) => request.output_path.clone(),
            _ => self.find_collection(entry).map(|collection| collection.directory.join("")),
        }
    }
}

/// Returns `a.mp3` for the `name` `a (2).mp3`, and any name without such a number as it is.
pub(super) fn remove_name_number(name: &str) -> String {
    if let Some((stem, suffix)) = name.rsplit_once(" (")
        && let Some((number, extension)) = suffix.split_once(')')
        && number.parse::<u8>().is_ok()
    {
        return format!("{stem}{extension}");
    }
    name.to_owned()
}
