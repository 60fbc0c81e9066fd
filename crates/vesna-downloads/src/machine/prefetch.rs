//! Fetches files of a signed collection that no command has asked for.
//!
//! Such a file is *prefetched* until a command names it. Only then may the caller delete it by itself.

use std::collections::HashSet;
use std::path::PathBuf;
use std::time::Duration;

use vesna_proto::{ContentHash, Time};

use crate::entry::{DownloadEntry, Role};
use crate::{
    Change, Download, Downloads, Label, NewRequest, Presence, Removal, RequestError, SeriesId,
};

/// An argument of [`Downloads::start_prefetch`].
#[derive(Clone, Debug)]
pub struct NewPrefetch {
    /// The hash of the edition.
    pub hash: ContentHash,
    /// The name of the edition's own file.
    pub name: String,
    /// Where the disk of the download directory is mounted, unless that is the root.
    pub mount_point: Option<PathBuf>,
    /// The files to fetch. One that has ever been selected is skipped.
    pub file_hashes: Vec<ContentHash>,
}

impl Downloads {
    /// Opens the edition of `new` unless it is open, selects its files, and returns its ID.
    ///
    /// The request is not stored until the edition has arrived, and no command repeats it.
    pub fn start_prefetch(&mut self, now: Time, new: NewPrefetch) -> Result<u64, RequestError> {
        self.check_capacity(1 + new.file_hashes.len())?;
        let is_open = |entry: &DownloadEntry| {
            entry.get_collection().is_some_and(|own| own.listing.erased_files.is_empty())
                && entry.removal.is_none()
        };
        let id = if let Some(id) = self.entries.list_ids(new.hash, is_open).pop() {
            self.select_prefetched(now, id, &new.file_hashes);
            id
        } else {
            let label = Some(Label { name: new.name, ..Label::default() });
            let mount_point = new.mount_point;
            let id = self.add_request(&NewRequest { label, mount_point, ..new.hash.into() });
            self.waiting_prefetches.insert(id, new.file_hashes);
            self.mark_unstored(id, Duration::ZERO);
            self.resume_entry(now, id);
            id
        };
        self.refresh_collections(now);
        Ok(id)
    }

    /// Selects one file of the collection `id` for each of `hashes` that has never been selected.
    pub(super) fn select_prefetched(&mut self, now: Time, id: u64, hashes: &[ContentHash]) {
        for &hash in hashes {
            let Some(collection) = self.get_collection(id) else { return };
            let files = collection.listing.files.iter().enumerate();
            let indexes =
                Vec::from_iter(files.filter(|(_, file)| file.hash == hash).map(|own| own.0));
            let is_new = |index: &usize| {
                collection.never_selected.contains(index)
                    && self.entries.get(collection.get_member_id(*index)).is_none()
            };
            if let Some(&index) = indexes.first().filter(|_| indexes.iter().all(is_new)) {
                let member_id = collection.get_member_id(index);
                self.show_collection(id);
                self.select_indexes(now, id, vec![index]);
                self.update_collection(id, |collection| _ = collection.prefetched.insert(hash));
                self.notify_user(member_id, Change::State);
            }
        }
    }

    /// Returns the prefetched files of `series_id`, except those that are gone.
    pub fn list_prefetched(&self, series_id: SeriesId) -> Vec<Download> {
        let entries = self.iter_prefetched().filter(|entry| {
            self.find_collection(entry)
                .is_some_and(|own| own.listing.compute_series_id() == series_id)
        });
        entries.map(|entry| self.describe_entry(entry)).collect()
    }

    /// Makes the prefetched files with `hash` ordinary downloads.
    pub fn claim_prefetched(&mut self, hash: ContentHash) {
        for id in self.entries.list_ids(hash, |entry| self.is_prefetched(entry)) {
            self.claim_member(id);
            self.report_change(id, Change::State);
        }
    }

    /// Makes the entry `id` an ordinary download, if it is prefetched.
    pub(super) fn claim_member(&mut self, id: u64) {
        let entry = self.entries.get(id).filter(|entry| self.is_prefetched(entry));
        if let Some((own, hash)) =
            entry.and_then(|entry| Some((entry.get_membership()?, entry.hash)))
        {
            self.update_collection(own.id, |collection| _ = collection.prefetched.remove(&hash));
            self.mark_unstored(own.id, Duration::ZERO);
        }
    }

    /// Claims the prefetched files that the user has edited or renamed.
    pub fn claim_changed_files(&mut self) {
        let changed = self.iter_prefetched().filter(|entry| {
            entry.presence == Presence::Altered
                || matches!(entry.role, Role::Member { is_renamed: true, .. })
        });
        for hash in Vec::from_iter(changed.map(|entry| entry.hash)) {
            self.claim_prefetched(hash);
        }
    }

    /// Cancels or deletes the file `id`, if it is still prefetched. It is not declined by that.
    pub fn discard_prefetched(&mut self, now: Time, id: u64) {
        let Some(entry) = self.entries.get(id).filter(|entry| self.is_prefetched(entry)) else {
            return;
        };
        if let Role::Member { membership, .. } = entry.role {
            self.update_collection(membership.id, |collection| {
                collection.never_selected.insert(membership.index);
            });
        }
        // `id` has an entry.
        let _ = self.remove_requests(now, &[id], Removal::DeleteFile);
    }

    /// Ends the prefetching of each series but `series_ids`. Its saved files become ordinary downloads.
    pub fn retain_prefetches(&mut self, now: Time, series_ids: &HashSet<SeriesId>) {
        let ended = self.iter_prefetched().filter(|entry| {
            let collection = self.find_collection(entry);
            collection.is_some_and(|own| !series_ids.contains(&own.listing.compute_series_id()))
        });
        for (id, hash, has_file) in
            Vec::from_iter(ended.map(|own| (own.id, own.hash, own.has_file())))
        {
            if has_file { self.claim_prefetched(hash) } else { self.discard_prefetched(now, id) }
        }
    }

    /// Cancels the request `id` of [`Self::start_prefetch`], if its edition has not arrived.
    pub fn cancel_waiting_prefetch(&mut self, now: Time, id: u64) {
        if self.waiting_prefetches.contains_key(&id) {
            let _ = self.remove_requests(now, &[id], Removal::KeepFile);
        }
    }

    /// Returns whether the transfer of `hash` serves no command.
    pub fn is_only_prefetched(&self, hash: ContentHash) -> bool {
        let mut entries = self.entries.iter_by_hash(hash).filter(|entry| entry.is_active());
        entries.all(|own| self.is_prefetched(own) || self.waiting_prefetches.contains_key(&own.id))
    }

    pub(super) fn is_prefetched(&self, entry: &DownloadEntry) -> bool {
        let collection = entry.get_membership().and_then(|own| self.get_collection(own.id));
        collection.is_some_and(|collection| collection.prefetched.contains(&entry.hash))
    }

    fn iter_prefetched(&self) -> impl Iterator<Item = &DownloadEntry> {
        self.iter_collections().flat_map(move |(parent, collection)| {
            let entries =
                collection.prefetched.iter().flat_map(|&own| self.entries.iter_by_hash(own));
            entries.filter(move |entry| {
                entry.get_membership().is_some_and(|own| own.id == parent.id)
                    && entry.removal.is_none()
                    && (entry.has_file() || entry.needs_content() || entry.failure.is_some())
            })
        })
    }
}
