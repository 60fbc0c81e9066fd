//! The entries and their indexes. No change of one entry costs more than a few look-ups.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use vesna_proto::ContentHash;

use crate::DownloadState;
use crate::entry::{DownloadEntry, Role};
use crate::members::Members;
use crate::playbacks::Playbacks;

#[derive(Default)]
pub(crate) struct EntryList {
    entries: BTreeMap<u64, Box<DownloadEntry>>,
    by_hash: BTreeSet<(ContentHash, u64)>,
    by_saved_path: BTreeSet<(PathBuf, u64)>,
    /// The unfinished requests whose output path names a file.
    by_output_file: BTreeSet<(PathBuf, u64)>,
    /// By the ID of their collection.
    members: BTreeMap<u64, Members>,
    pub(crate) collections_by_directory: BTreeMap<PathBuf, u64>,
    pub(crate) running_collection_ids: BTreeSet<u64>,
    /// The requests for a stable link whose collection has not arrived.
    pub(crate) link_request_ids: BTreeSet<u64>,
    /// The finished requests in the list, each with the number of its files.
    pub(crate) finished_file_counts: BTreeMap<u64, usize>,
    /// The sum of `finished_file_counts`.
    pub(crate) finished_file_count: usize,
    pub(crate) unfinished_count: usize,
    /// The number of running entries for files.
    pub(crate) running_count: usize,
    /// The collections of which a member has changed since they were last refreshed.
    pub(crate) stale_collections: BTreeSet<u64>,
    pub(crate) playbacks: Playbacks,
}

impl EntryList {
    pub(crate) fn insert(&mut self, entry: impl Into<Box<DownloadEntry>>) {
        let entry = entry.into();
        let id = entry.id;
        self.by_hash.insert((entry.hash, id));
        self.by_saved_path.extend(entry.get_saved_path().map(|path| (path.to_owned(), id)));
        self.by_output_file.extend(find_output_file(&entry).map(|path| (path.to_owned(), id)));
        if let Some(membership) = entry.get_membership() {
            self.members.entry(membership.id).or_default().insert(&entry, membership.index);
            self.stale_collections.insert(membership.id);
        }
        let is_running = entry.state == DownloadState::Running;
        if let Some(collection) = entry.get_collection() {
            self.collections_by_directory.insert(collection.directory.clone(), id);
            self.running_collection_ids.extend(is_running.then_some(id));
        } else {
            self.running_count += usize::from(is_running);
        }
        if entry.get_waiting_request().is_some_and(|request| request.stable_link.is_some()) {
            self.link_request_ids.insert(id);
        }
        if let Some(file_count) = count_finished_files(&entry) {
            self.finished_file_counts.insert(id, file_count);
            self.finished_file_count += file_count;
        }
        self.unfinished_count += usize::from(is_unfinished(&entry));
        self.entries.insert(id, entry);
    }

    pub(crate) fn remove(&mut self, id: u64) -> Option<Box<DownloadEntry>> {
        let entry = self.entries.remove(&id)?;
        self.by_hash.remove(&(entry.hash, id));
        self.playbacks.mark_stale(id, entry.hash);
        if let Some(path) = entry.get_saved_path() {
            self.by_saved_path.remove(&(path.to_owned(), id));
        }
        if let Some(path) = find_output_file(&entry) {
            self.by_output_file.remove(&(path.to_owned(), id));
        }
        if let Some(membership) = entry.get_membership()
            && let Some(members) = self.members.get_mut(&membership.id)
        {
            members.remove(&entry, membership.index);
            if members.count_all() == 0 {
                self.members.remove(&membership.id);
            }
            self.stale_collections.insert(membership.id);
        }
        if let Some(collection) = entry.get_collection() {
            self.collections_by_directory.remove(&collection.directory);
            self.running_collection_ids.remove(&id);
        } else {
            self.running_count -= usize::from(entry.state == DownloadState::Running);
        }
        self.link_request_ids.remove(&id);
        self.finished_file_count -= self.finished_file_counts.remove(&id).unwrap_or(0);
        self.unfinished_count -= usize::from(is_unfinished(&entry));
        Some(entry)
    }

    /// Applies `change` to the entry `id`, if there is one. This is the only way to change an
    /// entry, so the indexes are always up to date.
    pub(crate) fn update<T>(
        &mut self,
        id: u64,
        change: impl FnOnce(&mut DownloadEntry) -> T,
    ) -> Option<T> {
        let mut entry = self.remove(id)?;
        let result = change(&mut entry);
        self.insert(entry);
        Some(result)
    }

    pub(crate) fn get(&self, id: u64) -> Option<&DownloadEntry> {
        self.entries.get(&id).map(Box::as_ref)
    }

    /// Returns the members of the collection `id`, unless it has none.
    pub(crate) fn get_members(&self, id: u64) -> Option<&Members> {
        self.members.get(&id)
    }

    /// Returns the entries in the order of their IDs.
    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = &DownloadEntry> {
        self.entries.values().map(Box::as_ref)
    }

    /// Returns the entries for `hash`, oldest first.
    pub(crate) fn iter_by_hash(&self, hash: ContentHash) -> impl Iterator<Item = &DownloadEntry> {
        self.by_hash.range((hash, 0)..=(hash, u64::MAX)).map(|(_, id)| &*self.entries[id])
    }

    /// Returns the entries whose file is at `path` or below it.
    pub(crate) fn iter_below(&self, path: &Path) -> impl Iterator<Item = &DownloadEntry> + use<'_> {
        let path = path.to_owned();
        (self.by_saved_path.range((path.clone(), 0)..))
            .take_while(move |(other, _)| other.starts_with(&path))
            .map(|(_, id)| &*self.entries[id])
    }

    /// Returns the entries whose file is at `path`.
    pub(crate) fn iter_by_path(
        &self,
        path: &Path,
    ) -> impl Iterator<Item = &DownloadEntry> + use<'_> {
        let range = (path.to_owned(), 0)..=(path.to_owned(), u64::MAX);
        self.by_saved_path.range(range).map(|(_, id)| &*self.entries[id])
    }

    /// Returns the unfinished requests whose output path is the file `path`.
    pub(crate) fn iter_by_output_file(
        &self,
        path: &Path,
    ) -> impl Iterator<Item = &DownloadEntry> + use<'_> {
        let range = (path.to_owned(), 0)..=(path.to_owned(), u64::MAX);
        self.by_output_file.range(range).map(|(_, id)| &*self.entries[id])
    }

    /// Returns the members of the collection `id`, by stage and then in the collection's order.
    pub(crate) fn iter_members(&self, id: u64) -> impl Iterator<Item = &DownloadEntry> {
        self.get_members(id).into_iter().flat_map(Members::iter_ids).map(|id| &*self.entries[&id])
    }

    pub(crate) fn list_member_ids(&self, id: u64) -> Vec<u64> {
        self.iter_members(id).map(|member| member.id).collect()
    }

    /// Returns the IDs of the entries for `hash` that satisfy `predicate`.
    pub(crate) fn list_ids(
        &self,
        hash: ContentHash,
        predicate: impl Fn(&DownloadEntry) -> bool,
    ) -> Vec<u64> {
        self.iter_by_hash(hash).filter(|entry| predicate(entry)).map(|entry| entry.id).collect()
    }
}

fn is_unfinished(entry: &DownloadEntry) -> bool {
    !entry.state.is_finished() && entry.state != DownloadState::Cancelled
}

fn find_output_file(entry: &DownloadEntry) -> Option<&Path> {
    let request = entry.get_request().filter(|_| entry.needs_content())?;
    request.output_path.as_deref().filter(|_| !request.has_output_directory())
}

/// Returns the number of files of `entry`, if that is a finished request in the list.
fn count_finished_files(entry: &DownloadEntry) -> Option<usize> {
    match &entry.role {
        _ if !entry.state.is_finished() || entry.removal.is_some() => None,
        Role::Request(_) => Some(1),
        Role::Collection(collection) if !collection.is_cleared => Some(collection.member_count),
        _ => None,
    }
}
