//! The one record of each completed download, and the rule that says which files are downloads.
//!
//! A file is a download if it has a downloaded hash, and is at its recorded path or in a directory
//! that the node created. It is none if it was there before its request, or if the user has accepted
//! it into the library under another path. See `journal/download-record.md`.
//!
//! Only the very file that the node created is deleted without a confirmation.
//!
//! A record is durable before its file has a name, and is erased only after the file is gone.

mod check;
mod deletion;
mod download_stat;
mod inventory;
mod record;
mod renaming;
mod saving;
mod series;
mod state;
mod tombstone;
mod trash;

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::UNIX_EPOCH;

use parking_lot::{Mutex, RwLock, RwLockWriteGuard};
use serde::{Deserialize, Serialize};
use vesna_downloads::Presence;
use vesna_proto::ContentHash;

pub use self::check::CheckScope;
pub(super) use self::deletion::UnstoredRemoval;
pub use self::download_stat::DownloadStat;
use self::download_stat::ObservedFile;
pub use self::inventory::{DownloadInventory, InventoryFile};
pub use self::record::{DayCount, DownloadOrigin, DownloadRecord};
pub(super) use self::saving::NewFile;
pub use self::series::SeriesContent;
use self::state::{Edit, State, TrackedRecord};
pub use self::tombstone::{Tombstone, TombstoneLocation};
use crate::event::{DownloadChange, EventQueue};
use crate::library::{CommandEffect, CommandListener, DownloadLookup, Library};
use crate::saved_download::SavedDownload;
use crate::{Changeset, DataDirectory, DownloadEvent, Error, Event, Table};

/// The record of each download, by [`DataDirectory::to_stored_path`].
pub const DOWNLOADS: Table<StoredPath, DownloadRecord> = Table::new("downloads");

/// What remains of each download whose file is gone, and for how long it has been.
pub const DOWNLOAD_TOMBSTONES: Table<Tombstone, DayCount> = Table::new("download_tombstones");

/// Until when `share_downloads` offers a download, in seconds since the Unix epoch.
pub const DOWNLOAD_OFFERS: Table<StoredPath, u64> = Table::new("download_offers");

/// See [`vesna_downloads::StoredRequests::completions`]. Each value is a [`StoredPath::compute_digest`].
pub(crate) const REQUEST_COMPLETIONS: Table<u64, [u8; 32]> = Table::new("request_completions");

/// A path as the key of a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredPath(#[serde(with = "crate::path_format")] pub PathBuf);

impl StoredPath {
    /// Identifies the record with this key and `created_ns`, and reveals no name once that is erased.
    pub(crate) fn compute_digest(&self, created_ns: u64) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&created_ns.to_le_bytes()).update(self.0.as_os_str().as_encoded_bytes());
        hasher.finalize().into()
    }
}

/// The records of the completed downloads. Only the methods that say so read the disk.
pub struct DownloadRecords {
    directory: DataDirectory,
    library: Arc<Library>,
    events: Arc<EventQueue>,
    /// It is never locked during I/O.
    state: RwLock<State>,
    /// Held from reading `state` until the resulting edits are applied. Deletions share it, since an
    /// unlink can wait for the disk, and those of one hash never run concurrently.
    writer: RwLock<()>,
    /// Held during a check, so that two never report one change.
    checker: Mutex<()>,
    /// The hashes of files under signed names that no record describes.
    cached_hashes: Mutex<HashMap<PathBuf, (ObservedFile, ContentHash)>>,
    is_stopping: AtomicBool,
}

impl DownloadRecords {
    /// Loads the records, and registers them with `library`, which must not have scanned yet.
    pub(crate) fn open(
        directory: DataDirectory,
        library: Arc<Library>,
        events: Arc<EventQueue>,
    ) -> Result<Arc<Self>, Error> {
        let mut state = State::new()?;
        let offers = directory.load_rows(DOWNLOAD_OFFERS)?.into_iter();
        let offers: HashMap<_, _> = offers.map(|(path, end_unix_s)| (path.0, end_unix_s)).collect();
        directory.visit_rows(DOWNLOADS, |StoredPath(path), mut record| {
            record.mount_point = record.mount_point.map(|path| directory.to_actual_path(&path));
            let entry =
                TrackedRecord { offer_end_unix_s: offers.get(&path).copied(), ..record.into() };
            state.apply_edit(Edit::Put(directory.to_actual_path(&path), entry));
        })?;
        directory.visit_rows(DOWNLOAD_TOMBSTONES, |tombstone, age| {
            // Each further key would slow every lookup.
            state.key = tombstone.key;
            state.apply_edit(Edit::PutTombstone(tombstone, age));
        })?;
        let (state, writer, checker) = (state.into(), RwLock::new(()), Mutex::new(()));
        let (cached_hashes, is_stopping) = Default::default();
        let records = Arc::new(Self {
            directory,
            library,
            events,
            state,
            writer,
            checker,
            cached_hashes,
            is_stopping,
        });
        records.resolve_pending_records();
        records.resolve_renames();
        for (path, entry) in records.state.read().iter_entries() {
            records.update_held_file(None, Some((path, entry)));
        }
        let weak: Weak<Self> = Arc::downgrade(&records);
        records.library.set_download_lookup(weak.clone());
        records.library.add_listener(weak);
        Ok(records)
    }

    /// Returns every download, in the order of their paths.
    pub fn list_downloads(&self) -> Vec<SavedDownload> {
        let state = self.state.read();
        let entries = state.iter_entries().filter(|(_, entry)| !entry.record.is_pending());
        entries.map(|(path, entry)| self.describe_download(path, entry)).collect()
    }

    /// Returns the download that was saved as `path`.
    pub fn get_download(&self, path: &Path) -> Option<SavedDownload> {
        let state = self.state.read();
        let entry = state.get_entry(path).filter(|entry| !entry.record.is_pending())?;
        Some(self.describe_download(path, entry))
    }

    /// Returns the downloads of `hash`, whatever has become of their files.
    pub fn find_downloads(&self, hash: &ContentHash) -> Vec<SavedDownload> {
        let paths = self.state.read().list_paths(hash);
        paths.iter().filter_map(|path| self.get_download(path)).collect()
    }

    /// Returns whether the library knows the download of `hash` by the canonical `path`.
    pub fn is_download_path(&self, path: &Path, hash: &ContentHash) -> bool {
        let state = self.state.read();
        state.list_paths(hash).iter().any(|own| state.get_canonical_path(own) == path)
    }

    /// Returns whether the user has accepted the download at `path` into the library.
    pub fn is_in_library(&self, download: &SavedDownload) -> bool {
        let path = self.state.read().get_canonical_path(&download.file.path).to_owned();
        self.is_accepted(&path, &download.hash)
    }

    /// Returns whether a download was saved on a disk that was mounted at the canonical `path`.
    pub(super) fn has_mount_point(&self, path: &Path) -> bool {
        let state = self.state.read();
        state.iter_entries().any(|(_, entry)| entry.record.mount_point.as_deref() == Some(path))
    }

    /// Returns whether the node has created `directory` for a download that it still knows.
    pub(super) fn is_created_directory(&self, directory: &Path) -> bool {
        self.state.read().is_created_directory(directory)
    }

    /// Makes every running and later hash of a file fail.
    pub(super) fn stop_hashing(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }

    fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    fn is_accepted(&self, canonical_path: &Path, hash: &ContentHash) -> bool {
        self.library.get_entry(canonical_path).is_some_and(|entry| entry.file.hash == *hash)
    }

    fn get_entry(&self, path: &Path) -> Option<TrackedRecord> {
        self.state.read().get_entry(path).cloned()
    }

    fn describe_download(&self, path: &Path, entry: &TrackedRecord) -> SavedDownload {
        let TrackedRecord { record, presence, offer_end_unix_s, .. } = entry;
        let is_offered = |end_unix_s: &u64| {
            *presence == Presence::Present && self.library.is_offer_running(*end_unix_s)
        };
        SavedDownload {
            file: record.to_saved_file(path),
            hash: record.hash,
            presence: *presence,
            saved_at_unix_s: record.saved_at_unix_s,
            offered_until_unix_s: offer_end_unix_s.filter(is_offered),
            is_own: record.origin == DownloadOrigin::Found,
            is_unproven: record.origin == DownloadOrigin::Unproven,
        }
    }

    /// Durably applies `edits`. After a failure, nothing has changed.
    fn commit_edits(
        &self,
        _writer: &RwLockWriteGuard<'_, ()>,
        edits: Vec<Edit>,
    ) -> Result<(), Error> {
        let mut changes = Changeset::default();
        for edit in &edits {
            edit.add_changes(&self.directory, &mut changes);
        }
        self.directory.commit(changes)?;
        self.apply_edits(edits);
        Ok(())
    }

    fn apply_edits(&self, edits: impl IntoIterator<Item = Edit>) {
        let mut state = self.state.write();
        edits.into_iter().for_each(|edit| state.apply_edit(edit));
    }

    fn report_changes(&self, changes: Vec<DownloadChange>) {
        if !changes.is_empty() {
            self.events.push(Event::Download(DownloadEvent::RecordsChanged(changes)));
        }
    }

    /// Returns the paths of the offered downloads at and below the paths that `command` withdraws.
    fn list_withdrawn_offers(&self, command: &CommandEffect) -> Vec<PathBuf> {
        if command.withdrawn_paths.is_empty() {
            return Vec::new();
        }
        let state = self.state.read();
        let offers = state.iter_entries().filter(|(path, entry)| {
            let path = entry.record.canonical_path.as_deref().unwrap_or(path);
            entry.offer_end_unix_s.is_some()
                && command.withdrawn_paths.iter().any(|root| path.starts_with(root))
        });
        offers.map(|(path, _)| path.to_owned()).collect()
    }
}

impl DownloadLookup for DownloadRecords {
    fn is_download(&self, path: &Path, hash: Option<&ContentHash>) -> bool {
        self.state.read().is_download(path, hash)
    }

    fn has_download_size(&self, size: u64) -> bool {
        self.state.read().has_size(size)
    }

    fn rehash_download(&self, hash: &ContentHash) -> bool {
        let paths = self.state.read().list_paths(hash);
        paths.iter().any(|path| self.rehash_file(path))
    }

    fn is_download_directory(&self, directory: &Path) -> bool {
        self.state.read().iter_entries().any(|(path, TrackedRecord { record, .. })| {
            let count = match record.origin {
                DownloadOrigin::Unproven => record.directory_count,
                _ => record.created_directory_count,
            };
            let path = record.canonical_path.as_deref().unwrap_or(path);
            path.ancestors().skip(1).take(count).any(|ancestor| ancestor == directory)
        })
    }
}

impl CommandListener for DownloadRecords {
    fn prepare(&self, command: &CommandEffect, changes: &mut Changeset) {
        for path in self.list_withdrawn_offers(command) {
            Edit::EndOffer(path).add_changes(&self.directory, changes);
        }
    }

    fn apply(&self, command: &CommandEffect) {
        self.apply_edits(self.list_withdrawn_offers(command).into_iter().map(Edit::EndOffer));
    }
}

impl DataDirectory {
    /// Returns `path` as a table stores it: relative if it is inside the data directory, so that it
    /// stays valid when that is moved.
    pub fn to_stored_path(&self, path: &Path) -> PathBuf {
        match path.strip_prefix(self.path()) {
            Ok(rest) if has_trailing_separator(path) => rest.join(""),
            Ok(rest) => rest.to_owned(),
            Err(_) => path.to_owned(),
        }
    }

    /// Reverses [`Self::to_stored_path`].
    pub(crate) fn to_actual_path(&self, stored_path: &Path) -> PathBuf {
        self.path().join(stored_path)
    }
}

pub(super) fn has_trailing_separator(path: &Path) -> bool {
    let last_byte = path.as_os_str().as_encoded_bytes().last();
    last_byte.is_some_and(|&byte| std::path::is_separator(byte.into()))
}

fn get_unix_time() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
