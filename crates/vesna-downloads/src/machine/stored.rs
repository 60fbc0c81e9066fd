//! The rows in which requests are stored, and the list that is computed from them at a start.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, Time};

use crate::collection::{Collection, SavedCollection};
use crate::entry::{DownloadEntry, Role};
use crate::playbacks::Playbacks;
use crate::{
    Action, Downloads, FileRecord, Label, Listing, Pending, Playback, Presence, Request, Selection,
};

/// All that [`Downloads::restore`] needs beside the records of the saved files.
#[derive(Clone, Default)]
pub struct StoredRequests {
    /// The highest ID that was ever given out.
    pub last_id: u64,
    /// The requests, by ID.
    pub rows: BTreeMap<u64, RequestRow>,
    /// The lists of the collections, by the ID of their request. They change only when
    /// their names are erased.
    pub listings: BTreeMap<u64, Arc<Listing>>,
    /// The file of each [`crate::Target::id`] that was completed after its row was stored. The storage
    /// adds it in the transaction of the file's record, so no kill repeats a completed download.
    /// It is `None` if that record has been erased since.
    pub completions: BTreeMap<u64, Option<PathBuf>>,
    /// The position and the mark of each download that has one, by its content.
    pub playbacks: BTreeMap<ContentHash, Playback>,
}

/// What has changed since the last [`Downloads::take_changes`]. It is stored as one transaction.
#[derive(Clone, Default)]
pub struct RequestChanges {
    /// See [`StoredRequests::last_id`].
    pub last_id: u64,
    /// The new rows. `None` erases the row and the listing of that ID.
    pub rows: Vec<(u64, Option<RequestRow>)>,
    /// The new listings.
    pub listings: Vec<(u64, Arc<Listing>)>,
    /// The keys of [`StoredRequests::completions`] to erase, since `rows` include them.
    pub completion_ids: Vec<u64>,
    /// The new [`StoredRequests::playbacks`]. `None` erases one.
    pub playbacks: Vec<(ContentHash, Option<Playback>)>,
}

/// One stored request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RequestRow {
    /// The content.
    pub hash: ContentHash,
    /// Its name.
    pub label: Label,
    /// What was asked.
    pub request: Arc<Request>,
    /// What is known of the content.
    pub content: RowContent,
}

/// See [`RequestRow::content`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RowContent {
    /// A file, or a collection that has not arrived.
    File {
        /// Absent once the request is completed.
        pending: Option<Pending>,
        /// The key of the record of its file. A completed request ends with that record.
        #[serde(
            default,
            with = "crate::path_format::optional",
            skip_serializing_if = "Option::is_none"
        )]
        record_path: Option<PathBuf>,
    },
    /// A collection that has a [`Listing`].
    Collection(Box<SavedCollection>),
}

impl StoredRequests {
    /// Applies `changes`, as a database would.
    pub fn apply_changes(&mut self, changes: RequestChanges) {
        self.last_id = changes.last_id;
        self.listings.extend(changes.listings);
        changes.completion_ids.iter().for_each(|id| _ = self.completions.remove(id));
        for (hash, playback) in changes.playbacks {
            self.playbacks.remove(&hash);
            self.playbacks.extend(playback.map(|playback| (hash, playback)));
        }
        for (id, row) in changes.rows {
            if let Some(row) = row {
                self.rows.insert(id, row);
            } else {
                self.rows.remove(&id);
                self.listings.remove(&id);
            }
        }
    }
}

impl RequestRow {
    /// Replaces each path with what `convert_path` returns for it. A trailing separator stays.
    pub fn replace_paths(&mut self, convert_path: impl Fn(&Path) -> PathBuf) {
        let content_path = match &mut self.content {
            RowContent::File { record_path, .. } => record_path.as_mut(),
            RowContent::Collection(collection) => Some(&mut collection.directory),
        };
        for path in Arc::make_mut(&mut self.request).output_path.iter_mut().chain(content_path) {
            let is_directory = path.to_string_lossy().ends_with(std::path::is_separator);
            *path = convert_path(path);
            if is_directory {
                path.push("");
            }
        }
    }
}

impl Downloads {
    /// Computes the list from the requests and the `records`, and starts its work.
    pub fn restore(now: Time, mut stored: StoredRequests, records: Vec<FileRecord>) -> Self {
        let mut downloads = Self { last_id: stored.last_id, ..Self::default() };
        downloads.entries.playbacks = Playbacks::restore(stored.playbacks);
        records.into_iter().for_each(|record| downloads.apply_record(now, record));
        downloads.unstored_completion_ids.extend(stored.completions.keys());
        let mut collections = Vec::new();
        for (id, RequestRow { hash, label, request, content }) in stored.rows {
            match (content, stored.listings.remove(&id)) {
                (RowContent::File { mut pending, mut record_path }, _) => {
                    if let Some(path) = stored.completions.get(&id) {
                        pending = None;
                        record_path = path.clone();
                        downloads.mark_unstored(id, Duration::ZERO);
                    }
                    let entry = DownloadEntry::new(
                        id,
                        hash,
                        label,
                        Role::Request(downloads.share_request(request)),
                    );
                    downloads.restore_file_request(now, entry, pending, record_path);
                }
                (RowContent::Collection(saved), Some(listing)) => {
                    let (collection, mut selected) =
                        Collection::from_saved(Arc::unwrap_or_clone(request), *saved, listing);
                    let selected_count = selected.len();
                    selected.retain(|&index, _| {
                        !stored.completions.contains_key(&collection.get_member_id(index))
                    });
                    if selected.len() < selected_count {
                        downloads.mark_unstored(id, Duration::ZERO);
                    }
                    let entry =
                        DownloadEntry::new(id, hash, label, Role::Collection(collection.into()));
                    collections.push((entry, selected));
                }
                (RowContent::Collection(_), None) => downloads.mark_unstored(id, Duration::ZERO),
            }
        }
        for (entry, selected) in collections {
            let id = entry.id;
            let directory = entry.get_collection().map(|collection| collection.directory.clone());
            downloads.actions.extend(directory.map(Action::ReserveDirectory));
            downloads.entries.insert(entry);
            downloads.create_members(id, selected);
        }
        downloads.refresh_collections(now);
        downloads.actions.retain(|action| !matches!(action, Action::Notify(..)));
        downloads
    }

    fn restore_file_request(
        &mut self,
        now: Time,
        entry: DownloadEntry,
        pending: Option<Pending>,
        record_path: Option<PathBuf>,
    ) {
        let (id, hash) = (entry.id, entry.hash);
        let recorded = record_path.and_then(|path| self.entries.iter_by_path(&path).next());
        let record =
            recorded.and_then(DownloadEntry::to_record).filter(|record| record.hash == hash);
        if record.is_none() && pending.is_none() {
            return self.mark_unstored(id, Duration::ZERO);
        }
        self.entries.insert(entry);
        if let Some(record) = record {
            self.assign_file(now, id, record);
        }
        if let Some(pending) = pending {
            self.entries.update(id, |entry| entry.set_pending(pending));
            self.advance_transfer(now, hash);
        }
    }

    /// Returns the rows that have changed since the last call.
    pub fn take_changes(&mut self) -> RequestChanges {
        let ids = std::mem::take(&mut self.unstored_ids).into_iter();
        let rows = ids.map(|id| (id, self.entries.get(id).and_then(|entry| self.build_row(entry))));
        let rows = rows.collect();
        let listing_ids = std::mem::take(&mut self.unstored_listing_ids).into_iter();
        let listings =
            listing_ids.filter_map(|id| Some((id, self.get_collection(id)?.listing.clone())));
        let listings = listings.collect();
        let completion_ids = Vec::from_iter(std::mem::take(&mut self.unstored_completion_ids));
        self.taken_completion_ids = completion_ids.clone();
        self.erase_orphaned_playbacks();
        let playbacks = self.entries.playbacks.take_changes();
        RequestChanges { last_id: self.last_id, rows, listings, completion_ids, playbacks }
    }

    /// Makes the next [`Self::take_changes`] return the rows and the listings of `ids`, whose
    /// commit has failed.
    pub fn handle_store_failure(&mut self, ids: &[u64]) {
        self.unstored_ids.extend(ids);
        self.unstored_listing_ids.extend(ids);
        self.entries.playbacks.handle_store_failure();
        self.unstored_completion_ids.extend(std::mem::take(&mut self.taken_completion_ids));
    }

    /// Makes the next [`Self::take_changes`] return the progress of the running transfers.
    pub fn mark_progress_unstored(&mut self) {
        for hash in Vec::from_iter(self.transfers.keys().copied()) {
            for id in self.entries.list_ids(hash, DownloadEntry::is_active) {
                self.mark_unstored(id, Duration::ZERO);
            }
        }
    }

    /// Has the row of the request that `id` is or belongs to stored, or erased if `id` is unknown.
    pub(super) fn mark_unstored(&mut self, id: u64, extra_delay: Duration) {
        let request_id = match self.entries.get(id).map(|entry| &entry.role) {
            Some(Role::Retracted(_) | Role::Unrequested) => return,
            Some(Role::Member { membership, .. }) => membership.id,
            _ => id,
        };
        self.unstored_ids.insert(request_id);
        let action = Action::StoreRequests { extra_delay };
        if self.actions.back() != Some(&action) {
            self.actions.push_back(action);
        }
    }

    fn build_row(&self, entry: &DownloadEntry) -> Option<RequestRow> {
        let content = match entry.get_collection() {
            Some(collection) => {
                RowContent::Collection(collection.to_saved(self.get_choices(entry.id)).into())
            }
            None if self.waiting_prefetches.contains_key(&entry.id) => return None,
            None if entry.is_import_only() => return None,
            // The name of a file that the user has deleted is not kept.
            None if entry.state.is_finished() && entry.presence == Presence::Gone => return None,
            None => RowContent::File {
                pending: entry.to_pending(),
                record_path: entry.get_saved_path().map(Into::into),
            },
        };
        let mut request = match &entry.role {
            Role::Request(request) => request.clone(),
            _ => entry.get_request()?.clone().into(),
        };
        if request.selections.iter().any(Selection::is_import) {
            Arc::make_mut(&mut request).selections.retain(|own| !own.is_import());
        }
        Some(RequestRow { hash: entry.hash, label: entry.label.clone(), request, content })
    }
}
