//! The tables of the download requests.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;

use vesna_downloads::{
    ListedFile, Listing, Playback, RequestChanges, RequestRow, RowContent, StoredRequests,
};
use vesna_proto::ContentHash;

use crate::download::{DOWNLOADS, REQUEST_COMPLETIONS};
use crate::{Changeset, Collection, CollectionMember, DataDirectory, Error, Table, sanitize_path};

const LAST_ID: Table<(), u64> = Table::new("last_request_id");
const REQUESTS: Table<u64, RequestRow> = Table::new("requests");
const LISTINGS: Table<u64, Arc<Listing>> = Table::new("request_listings");
const PLAYBACKS: Table<ContentHash, Playback> = Table::new("playbacks");

/// Has a row while the partial downloads of a lost database remain.
const LOST_REQUESTS: Table<(), ()> = Table::new("lost_requests");

/// Adds the deletion of every request to `changes`.
pub(crate) fn clear_tables(changes: &mut Changeset) {
    changes.clear(REQUESTS);
    changes.clear(LISTINGS);
    changes.clear(PLAYBACKS);
}

/// Adds to `changes` what keeps the other requests, and every partial download, whole after the loss
/// of any rows of these tables.
pub(crate) fn adapt_to_lost_rows(
    directory: &DataDirectory,
    changes: &mut Changeset,
) -> Result<(), Error> {
    let stored = directory.load_requests()?;
    let mut last_id = stored.last_id.max(stored.completions.keys().copied().max().unwrap_or(0));
    for (id, row) in &stored.rows {
        last_id = last_id.max(*id);
        if let (RowContent::Collection(saved), Some(listing)) =
            (&row.content, stored.listings.get(id))
        {
            last_id = last_id.max(saved.first_member_id + listing.files.len() as u64 - 1);
        }
    }
    changes.put(LAST_ID, &(), &last_id);
    for id in stored.listings.keys().filter(|id| !stored.rows.contains_key(id)) {
        changes.delete(LISTINGS, id);
    }
    changes.put(LOST_REQUESTS, &(), &());
    Ok(())
}

/// The requests that are encoded and sealed together.
const ROW_BATCH_LEN: usize = 256;

impl DataDirectory {
    /// Returns whether the partial downloads that no request has may be those of lost requests.
    /// That holds from a start without any request until no such download remains.
    pub fn track_lost_requests(&self, has_requests: bool, has_other_partials: bool) -> bool {
        let was_lost = self.get_row(LOST_REQUESTS, &()).is_ok_and(|row| row.is_some());
        let is_lost = has_other_partials && (was_lost || !has_requests);
        if is_lost != was_lost {
            let mut changeset = Changeset::default();
            if is_lost {
                changeset.put(LOST_REQUESTS, &(), &());
            } else {
                changeset.delete(LOST_REQUESTS, &());
            }
            // On a full disk, the next start decides again.
            let _ = self.commit(changeset);
        }
        is_lost
    }

    /// Reads the download requests.
    pub fn load_requests(&self) -> Result<StoredRequests, Error> {
        let mut stored = StoredRequests {
            last_id: self.get_row(LAST_ID, &())?.unwrap_or(0),
            listings: self.load_rows(LISTINGS)?.into_iter().collect(),
            playbacks: self.load_rows(PLAYBACKS)?.into_iter().collect(),
            ..StoredRequests::default()
        };
        self.visit_rows(REQUESTS, |id, mut row| {
            row.replace_paths(|path| self.to_actual_path(path));
            stored.rows.insert(id, row);
        })?;
        let completions = self.load_rows(REQUEST_COMPLETIONS)?;
        let mut paths = HashMap::new();
        if !completions.is_empty() {
            self.visit_rows(DOWNLOADS, |path, record| {
                paths.insert(path.compute_digest(record.created_ns), path);
            })?;
        }
        for (id, digest) in completions {
            stored
                .completions
                .insert(id, paths.get(&digest).map(|path| self.to_actual_path(&path.0)));
        }
        Ok(stored)
    }

    /// Commits `changes` as one transaction, of which only a part is encoded at a time.
    pub fn commit_request_changes(&self, mut changes: RequestChanges) -> Result<(), Error> {
        let (rows, last_id) = (std::mem::take(&mut changes.rows), changes.last_id);
        self.commit_batches(|| {
            let batches = rows.chunks(ROW_BATCH_LEN).map(|rows| RequestChanges {
                last_id,
                rows: rows.to_vec(),
                ..RequestChanges::default()
            });
            let batches = [changes.clone()].into_iter().chain(batches);
            batches.map(|batch| Ok(self.encode_request_changes(batch)))
        })
    }

    /// Returns the rows that store `changes`. Paths inside the data directory move with it.
    pub fn encode_request_changes(&self, changes: RequestChanges) -> Changeset {
        let mut changeset = Changeset::default();
        changeset.put(LAST_ID, &(), &changes.last_id);
        for (id, listing) in &changes.listings {
            changeset.put(LISTINGS, id, listing);
        }
        for (hash, playback) in &changes.playbacks {
            match playback {
                Some(playback) => changeset.put(PLAYBACKS, hash, playback),
                None => changeset.delete(PLAYBACKS, hash),
            }
        }
        for id in &changes.completion_ids {
            changeset.delete(REQUEST_COMPLETIONS, id);
        }
        for (id, row) in changes.rows {
            if let Some(mut row) = row {
                row.replace_paths(|path: &Path| self.to_stored_path(path));
                changeset.put(REQUESTS, &id, &row);
            } else {
                changeset.delete(REQUESTS, &id);
                changeset.delete(LISTINGS, &id);
            }
        }
        changeset
    }
}

impl Collection {
    /// Returns what a request stores of the collection.
    pub fn to_listing(&self) -> Listing {
        Listing {
            title: self.title.clone(),
            publisher_key: self.publisher_key.map(|key| key.to_string()),
            serial: self.serial,
            files: self.members.iter().map(CollectionMember::to_listed_file).collect(),
            unknown_file_count: 0,
            erased_files: Vec::new(),
        }
    }
}

impl CollectionMember {
    /// Returns the member with the path under which a download saves it.
    pub fn to_listed_file(&self) -> ListedFile {
        let (directory, name) = self.path.rsplit_once('/').unwrap_or(("", &self.path));
        let sanitized_path = Some(sanitize_path(directory, name)).filter(|path| *path != self.path);
        ListedFile { hash: self.hash, path: self.path.clone(), size: self.size, sanitized_path }
    }
}
