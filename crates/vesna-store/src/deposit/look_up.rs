//! Answers a depositor's questions about the library, and stores its records.

use std::io;
use std::sync::atomic::Ordering;

use vesna_deposit::{
    DepositId, DepositorHeader, DepositorStorage, FileKind, LibraryFile, LibraryState, Record,
};
use vesna_proto::{ContentHash, FileInfo};

use super::tables::{DEPOSITOR, RECORDS};
use super::{DepositStore, Location, lists};
use crate::Changeset;
use crate::library::EntryState;

impl DepositStore {
    /// Returns the state of a file of which the library has no entry, as after a restore or an edit.
    fn look_up_unlisted_file(
        &self,
        hash: &ContentHash,
        location: Option<Location>,
    ) -> LibraryState {
        let library = &self.sources.library;
        if self.feed.excluded_hashes.contains(hash)
            || library.is_content_withdrawn(hash)
            || location.as_ref().is_some_and(|location| self.is_location_excluded(location))
        {
            return LibraryState::Excluded;
        }
        let has_replacement =
            location.is_some_and(|location| library.get_entry(&location.path).is_some());
        if has_replacement || self.feed.replaced_hashes.contains(hash) {
            return LibraryState::Missing;
        }
        self.find_retained_list(hash).map_or(LibraryState::Unknown, LibraryState::Superseded)
    }

    /// Returns whether the path is withdrawn, or the deposited description has a directory name
    /// that its share hides by now.
    fn is_location_excluded(&self, Location { path, directory_depth }: &Location) -> bool {
        let library = &self.sources.library;
        let hides_names =
            library.list_enclosing_shares(path).iter().any(|share| !share.directory_names);
        library.is_path_withdrawn(path)
            || (hides_names && usize::from(library.get_directory_depth(path)) < *directory_depth)
    }
}

impl DepositorStorage for DepositStore {
    fn save_depositor(
        &mut self,
        header: &DepositorHeader,
        records: &[(DepositId, &Record)],
    ) -> io::Result<()> {
        let build_batches = || {
            let mut header_changes = Changeset::default();
            header_changes.put(DEPOSITOR, &(), header);
            let batches = Changeset::build_batches(records, |changes, &(id, record)| {
                changes.put(RECORDS, &(id, record.key()), record);
            });
            std::iter::once(header_changes).chain(batches).map(Ok)
        };
        self.directory.commit_batches(build_batches).map_err(super::convert_error)?;
        super::recovery::update_document(&self.directory);
        let has_custodian = header.custodian().is_some();
        self.sources.has_custodian.store(has_custodian, Ordering::SeqCst);
        self.sources.library.keep_edition_history(has_custodian);
        self.feed.has_new_records = true;
        Ok(())
    }

    fn is_indexing(&self) -> bool {
        let library = &self.sources.library;
        library.is_indexing()
            || self.feed.is_behind(library)
            || self.has_unverified_files()
            || self.is_adopting()
    }

    fn list_offered_hashes(&self) -> Vec<ContentHash> {
        let mut hashes = Vec::new();
        self.sources.library.visit_entries(None, |entry| {
            if entry.state == EntryState::Offered {
                hashes.push(entry.file.hash);
            }
        });
        hashes.extend(self.lists.list_hashes());
        hashes
    }

    fn look_up_file(&self, hash: &ContentHash, location: &[u8]) -> LibraryState {
        let location = Location::decode(location);
        let entry = self.sources.library.find_entry(hash);
        self.feed.record_look_up(hash, entry.is_none() && location.is_some());
        if let Some(state) = self.look_up_current_list(hash) {
            return state;
        }
        let Some(entry) = entry else { return self.look_up_unlisted_file(hash, location) };
        match entry.state {
            _ if self.feed.suspended_hashes.contains(hash) => LibraryState::Excluded,
            EntryState::Offered => LibraryState::Offered(LibraryFile {
                location: Location::encode(&entry.path, [&entry.file]),
                file: entry.file,
                kind: FileKind::Recording,
                members: Vec::new(),
                replaces: Vec::new(),
            }),
            EntryState::Withdrawn => LibraryState::Excluded,
            _ if location.is_some_and(|location| self.is_location_excluded(&location)) => {
                LibraryState::Excluded
            }
            EntryState::Missing => LibraryState::Missing,
            EntryState::Unknown => LibraryState::Unknown,
        }
    }

    fn exclude_replaced_files(&self, corrections: &[(ContentHash, u64, ContentHash)]) {
        self.sources.library.exclude_replaced_contents(corrections);
    }

    fn find_directory(&self, file: &LibraryFile) -> Option<Vec<u8>> {
        let Location { path, .. } = Location::decode(&file.location)?;
        Some(path.parent()?.as_os_str().as_encoded_bytes().to_vec())
    }

    fn find_release_time(&self, file: &LibraryFile) -> Option<vesna_deposit::ReleaseTime> {
        self.sources.library.find_release_time(&file.file.hash)
    }

    fn has_hidden_directory(&self, file: &LibraryFile) -> bool {
        let Some(Location { path, directory_depth }) = Location::decode(&file.location) else {
            return false;
        };
        self.sources.library.list_enclosing_shares(&path).iter().any(|share| {
            let component_count =
                path.strip_prefix(&share.path).map_or(0, |rest| rest.iter().count());
            !share.directory_names && directory_depth + 1 < component_count
        })
    }

    fn has_moved_member(&self, hash: &ContentHash) -> bool {
        self.lists.has_moved_member(&self.sources, hash)
    }

    fn has_directory_names(&self, hash: &ContentHash) -> bool {
        self.lists.has_directory_names(hash)
    }

    fn can_sign_again(&self, file: &FileInfo) -> bool {
        self.sources.library.find_own_title(file).is_some()
    }

    fn is_successor(&self, new: (&FileInfo, &[u8]), old: (&FileInfo, &[u8])) -> bool {
        lists::is_successor(new, old)
    }

    fn read_library_chunk(&mut self, hash: &ContentHash, index: u32) -> Option<Vec<u8>> {
        if let Some(encoded_chunk) = self.lists.read_chunk(hash, index) {
            return Some(encoded_chunk);
        }
        if index == 0 {
            // The end of a deposit deletes the custodian's copy of each file that can be read.
            self.sources.library.close_file(hash);
        }
        let mut encoded_chunk = Vec::new();
        if self.sources.library.read_chunk(hash, index, &mut encoded_chunk).is_err() {
            // The shard of a superseded edition is hidden.
            let shard = self.sources.catalogs.shards()?.open_copy(hash).ok()?;
            shard.read_chunk(index, &mut encoded_chunk).ok()?;
        }
        Some(encoded_chunk)
    }
}
