//! What a library on an old or empty disk takes from the manifest, besides its withdrawals.

use std::collections::{BTreeSet, HashMap};

use vesna_deposit::{Depositor, FileState};
use vesna_proto::{ContentHash, FileInfo};

use super::{DepositStore, Location};
use crate::library::{EntryState, LibraryEntry};

/// The served or waiting recordings that have no entry and whose paths are in no share, by their
/// public directory and name.
#[derive(Default)]
pub(super) struct DetachedRecordings(HashMap<(String, String), BTreeSet<ContentHash>>);

impl DetachedRecordings {
    /// Returns whether it lacked `file`.
    fn insert(&mut self, file: FileInfo) -> bool {
        self.0.entry((file.directory, file.name)).or_default().insert(file.hash)
    }

    /// Removes and returns those with the directory and the name of `entry`, if that is offered.
    fn take_namesakes(&mut self, entry: LibraryEntry) -> BTreeSet<ContentHash> {
        let key = (entry.file.directory, entry.file.name);
        (entry.state == EntryState::Offered)
            .then(|| self.0.remove(&key))
            .flatten()
            .unwrap_or_default()
    }
}

impl DepositStore {
    /// Gives the library the release time of each of `hashes` that only the manifest has. Otherwise
    /// every later edition would name that file, and wait for its time.
    pub(super) fn repeat_embargoes(&self, depositor: &Depositor, hashes: &[ContentHash]) {
        let library = &self.sources.library;
        let now_unix_s = library.get_unix_time();
        for hash in hashes {
            if let Some(unix_s) = depositor.find_embargo_end(hash).filter(|&end| end > now_unix_s)
                && let Some(location) = depositor.get_location(hash).and_then(|it| Location::decode(&it))
                // A command in transit may have cancelled it.
                && self.commands.is_empty()
            {
                // After a failure, the next start tries again.
                let _ = library.restore_publication(location.path, *hash, unix_s);
            }
        }
    }

    /// Hides each deposited recording whose public name the library now gives to another content,
    /// although its share has another path than before a restore. `hashes` have changed.
    pub(super) fn hide_replaced_recordings(
        &mut self,
        depositor: &mut Depositor,
        hashes: &[ContentHash],
    ) {
        let library = self.sources.library.clone();
        let mut has_new_recording = false;
        for hash in hashes.iter().filter(|hash| self.feed.is_unlisted(hash)) {
            if let Some(deposited) = depositor.get_file(hash)
                && matches!(deposited.state, FileState::Waiting | FileState::Released)
                && let Some(location) =
                    depositor.get_location(hash).and_then(|it| Location::decode(&it))
                && library.list_enclosing_shares(&location.path).is_empty()
            {
                has_new_recording |= self.detached_recordings.insert(deposited.file);
            }
        }
        if self.detached_recordings.0.is_empty() {
            return;
        }
        let (recordings, mut replaced_hashes) = (&mut self.detached_recordings, Vec::new());
        let mut visit = |entry| replaced_hashes.extend(recordings.take_namesakes(entry));
        if has_new_recording {
            library.visit_entries(None, visit);
        } else {
            hashes.iter().filter_map(|hash| library.find_entry(hash)).for_each(&mut visit);
        }
        replaced_hashes.retain(|hash| self.feed.is_unlisted(hash));
        self.hide_replaced_files(depositor, &replaced_hashes);
    }
}
