//! The storage of a running node.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::task::Poll;
use std::time::Instant;

use vesna_deposit::{Deposits, ManifestSecret};
use vesna_downloads::{CollectionOrigin, Deletion, SavedFile, SignedDirectory, Target, TargetKind};
use vesna_proto::mirror::MirrorStorage;
use vesna_proto::{
    ContentHash, FileInfo, GroupClaim, GroupId, GroupMatches, Locator, Matches, ReadError, Storage,
    Term, WriteError, WriteStatus,
};

use crate::chunk_io::ChunkReader;
use crate::deposit::{DepositStore, Sources, load_has_custodian};
use crate::download::{DownloadRecords, DownloadStore};
use crate::event::EventQueue;
use crate::library::Library;
use crate::mirror::{Mirror, MirrorImporter, StagedFile};
use crate::open_deposits::OpenDeposits;
use crate::{
    Announcement, Catalogs, CopyStore, DataDirectory, Error, Event, JobQueue, LocalFile, Output,
    Totals,
};

/// A node's library, partial downloads and mirror.
///
/// Every method is meant for the event loop. Work that grows with the size of a file runs on other
/// threads and ends in an [`Event`]. Dropping the store stops those threads and waits for them.
pub struct Store {
    directory: DataDirectory,
    library: Arc<Library>,
    sources: Arc<Sources>,
    downloads: DownloadStore,
    mirror: Mirror,
    reader: ChunkReader,
    key_jobs: JobQueue,
    key_results: Arc<EventQueue<io::Result<()>>>,
    events: Arc<EventQueue>,
}

impl Store {
    /// Loads the library and starts a scan of the shares.
    ///
    /// `wake` is called, from any thread, when [`Self::poll_event`] has something to return.
    pub fn open(
        directory: DataDirectory,
        share_downloads: bool,
        wake: impl Fn() + Send + Sync + 'static,
    ) -> Result<Self, Error> {
        let has_custodian = load_has_custodian(&directory)?;
        let events = Arc::new(EventQueue::new(wake));
        let library = Library::open(directory.clone(), share_downloads, events.clone())?;
        let catalogs = Arc::new(Catalogs::open(directory.clone(), library.clone())?);
        let deposits = Arc::new(OpenDeposits::default());
        let mirror = Mirror::new(directory.clone(), catalogs.clone(), deposits.clone());
        let sources = Arc::new(Sources::new(
            library.clone(),
            catalogs,
            mirror.shared().clone(),
            deposits,
            has_custodian,
        ));
        let downloads = DownloadStore::new(directory.clone(), library.clone(), events.clone())?;
        library.start_indexer()?;
        let source = sources.clone();
        let read_chunk =
            move |hash: &_, index, output: &mut _| source.read_chunk(hash, index, output);
        let key_events = events.clone();
        Ok(Self {
            directory,
            library,
            sources,
            downloads,
            mirror,
            reader: ChunkReader::new(events.clone(), Box::new(read_chunk)),
            key_jobs: JobQueue::new("keys", 1),
            key_results: EventQueue::new(move || key_events.wake_loop()).into(),
            events,
        })
    }

    /// Returns the next result of background work.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.reader.remove_expired(Instant::now());
        let event = self.events.pop()?;
        if matches!(event, Event::LibraryChanged) {
            self.reader.discard_chunks();
        }
        Some(event)
    }

    /// Like [`Storage::read_chunk`], but waits for the disk. Not for the event loop.
    pub fn read_chunk_blocking(
        &mut self,
        hash: &ContentHash,
        index: u32,
        output: &mut Vec<u8>,
    ) -> Result<(), ReadError> {
        self.reader.read_chunk_blocking(hash, index, output)
    }

    /// Blocks until [`Storage::poll_saved_keys`] is ready. For a node that starts or stops.
    pub fn wait_for_keys(&self) {
        self.key_jobs.wait_until_idle();
    }

    /// Returns the library, whose commands and lists are meant for another thread.
    pub fn library(&self) -> &Arc<Library> {
        &self.library
    }

    /// Sets whether completed downloads are offered by hash for their first 20 to 60 minutes.
    pub fn set_share_downloads(&mut self, share_downloads: bool) {
        self.library.set_share_downloads(share_downloads);
    }

    /// Returns whether a share is being hashed, or has not been scanned since it was added or loaded.
    pub fn is_indexing(&self) -> bool {
        self.library.is_indexing()
    }

    /// Returns the number and the size of the offered files.
    pub fn get_totals(&self) -> Totals {
        self.library.get_totals()
    }

    /// Returns a shared file or a completed download with `hash`. Never a partial download.
    pub fn find_file(&self, hash: &ContentHash) -> Option<LocalFile> {
        self.library.find_file(hash)
    }

    /// Sets the mirror's quota. Zero turns the mirror off and destroys its copies.
    pub fn set_mirror_quota(&mut self, quota_bytes: u64) {
        self.sources.set_has_mirror(quota_bytes > 0);
        self.mirror.set_quota(quota_bytes);
    }

    /// Loads the deposits and their storage, which are meant for another thread. Call it once,
    /// before the library's first command. `seed` must be secret and random.
    pub fn open_deposits(
        &self,
        secret: ManifestSecret,
        seed: [u8; 32],
    ) -> Result<(DepositStore, Deposits), Error> {
        let (directory, sources) = (self.directory.clone(), self.sources.clone());
        DepositStore::open(directory, sources, self.events.clone(), secret, seed)
    }

    /// Returns whether a friend's deposit has a released copy of `hash`.
    pub fn has_deposited_copy(&self, hash: &ContentHash) -> bool {
        self.sources.deposits.find_released(hash).is_some()
    }

    /// Returns whether the node's own deposit has `hash`, and the library no longer does.
    pub fn has_missing_deposited_file(&self, hash: &ContentHash) -> bool {
        self.has_custodian() && self.sources.missing_hashes.read().contains(hash)
    }

    /// Returns whether a custodian serves the library in place of this node.
    pub fn has_custodian(&self) -> bool {
        self.sources.get_served_library().is_none()
    }

    /// Returns whether the mirror is on, and stores a friend's deposit.
    pub fn has_deposits(&self) -> bool {
        self.sources.has_deposits()
    }

    /// Returns the mirror's quota, in bytes.
    pub fn mirror_quota(&self) -> u64 {
        self.mirror.quota_bytes()
    }

    /// Lets the mirror notice a change of the free disk space. Call it every few seconds.
    pub fn check_mirror_disk(&mut self) {
        if !self.mirror.is_busy() {
            self.mirror.check_disk();
        }
    }

    /// Measures the mirror's free disk space after its queued changes, and before its next review.
    pub fn measure_mirror_disk(&mut self) {
        self.mirror.check_disk();
    }

    /// Returns the mirror for reading.
    pub fn mirror_storage(&self) -> &dyn MirrorStorage {
        &self.mirror
    }

    /// Returns the mirror's copies, unless it is off.
    pub fn get_mirror_copies(&self) -> Option<Arc<CopyStore>> {
        self.mirror.shared().get_copies()
    }

    /// Returns what reads files for the mirror on another thread, unless the mirror is off.
    pub fn create_mirror_importer(&self) -> Option<MirrorImporter> {
        MirrorImporter::new(self.mirror.shared().clone())
    }

    /// Offers `staged` after the mirror's earlier changes, and calls `notify` on another thread with
    /// whether that has added a copy.
    pub fn commit_mirror_copy(
        &mut self,
        staged: StagedFile,
        notify: impl FnOnce(Result<bool, Error>) + Send + 'static,
    ) {
        self.mirror.commit_staged_copy(staged, notify);
    }

    /// Returns why the mirror's copies cannot be loaded.
    pub fn get_mirror_load_failure(&self) -> Option<String> {
        self.mirror.get_load_failure()
    }

    /// Returns the failed write because of which the mirror offers nothing.
    pub fn get_mirror_write_failure(&self) -> Option<String> {
        self.mirror.get_write_failure()
    }

    /// Returns whether the mirror has a copy of `hash`, complete or not.
    pub fn has_mirror_copy(&self, hash: &ContentHash) -> bool {
        self.mirror.get_state(hash).is_some()
    }

    /// Returns the copies of a deposit that has released `hash`, or else the mirror's if it has it.
    pub fn find_copy_store(&self, hash: &ContentHash) -> Option<Arc<CopyStore>> {
        let mirrored = || self.get_mirror_copies().filter(|_| self.has_mirror_copy(hash));
        self.sources.deposits.find_released(hash).or_else(mirrored)
    }

    /// Calls `notify` on another thread when all changes of the mirror have taken effect.
    pub fn notify_after_mirror_changes(&mut self, notify: impl FnOnce() + Send + 'static) {
        self.mirror.notify_after_changes(notify);
    }

    /// Calls `notify` on another thread when the mirror's purges and deletions would survive a
    /// power loss, or with the error that prevents that.
    pub fn flush_mirror(&mut self, notify: impl FnOnce(Result<(), Error>) + Send + 'static) {
        self.mirror.flush_changes(notify);
    }

    /// Returns the catalogs that the user maintains, whose commands are meant for another thread.
    pub fn catalogs(&self) -> &Arc<Catalogs> {
        &self.sources.catalogs
    }

    /// Sets where a download without an output path is saved.
    pub fn set_download_directory(&mut self, directory: &Path) {
        self.downloads.set_download_directory(directory);
    }

    /// Returns a blocking function that interprets an output path, or else the download directory,
    /// and refuses an unusable one.
    pub fn create_output_check(&self) -> impl Fn(Option<&Path>) -> Result<Output, Error> + use<> {
        self.downloads.create_output_check()
    }

    /// Returns the records of the saved downloads.
    pub fn download_records(&self) -> &Arc<DownloadRecords> {
        self.downloads.records()
    }

    /// Looks at the file of every download and at the names in `directories`, and answers with
    /// [`crate::DownloadEvent::Checked`].
    pub fn check_downloads(&mut self, directories: Vec<SignedDirectory>) {
        self.downloads.check_files(directories);
    }

    /// Renames the intact downloads of `targets`, and answers with [`crate::DownloadEvent::Renamed`].
    pub fn rename_downloads(&mut self, directory: SignedDirectory, targets: Vec<Target>) {
        self.downloads.rename_files(directory, targets);
    }

    /// Finds what is stored of a download, and answers with [`crate::DownloadEvent::Recovered`].
    ///
    /// Call it, and wait for the answer, each time before chunks of the hash start to be written.
    pub fn recover_download(&mut self, target: Target) {
        if let Some(copies) = self.find_import_source(&target) {
            self.downloads.import_copy(target.hash, copies);
        }
        let uses_library = self.uses_library(&target);
        self.downloads.recover(target, uses_library);
    }

    /// Takes the content of downloads from `source` before any other, until that is dropped.
    pub fn add_import_source(&self, source: &Arc<crate::ImportSource>) {
        self.downloads.add_import_source(source);
    }

    /// Returns whether a source of [`Self::add_import_source`] has `hash`.
    pub fn is_importing(&self, hash: &ContentHash) -> bool {
        self.downloads.is_importing(hash)
    }

    /// Returns the copies of a deposit or of the mirror from which `target` may be taken.
    pub fn find_import_source(&self, target: &Target) -> Option<Arc<CopyStore>> {
        // A node's own queries never reach its mirror, which may have the only copy.
        let allows_import = match target.kind {
            _ if target.is_network_only => false,
            TargetKind::Member(CollectionOrigin::Depositor) => {
                self.has_deposited_copy(&target.hash)
            }
            TargetKind::Member(CollectionOrigin::Catalog) => self.has_mirror_copy(&target.hash),
            _ => target.allows_local_copy(),
        };
        allows_import.then(|| self.find_copy_store(&target.hash))?
    }

    /// Returns whether a file in the library can take the place of the transfer for `target`. It
    /// does not read the disk.
    pub fn can_copy_from_library(&self, target: &Target) -> bool {
        self.uses_library(target) && self.library().has_file(&target.hash)
    }

    /// Whoever gave a depositor the link to its own file would notice the missing locator.
    fn uses_library(&self, target: &Target) -> bool {
        target.allows_local_copy() && !self.has_custodian()
    }

    /// Saves a complete download of `size` bytes, or a copy of a file in the library, and answers
    /// with [`crate::DownloadEvent::Published`]. A collection is read instead.
    pub fn publish_download(&mut self, target: Target, size: u64) {
        self.downloads.publish(target, size);
    }

    /// Saves nothing in the directory `path` from now on but the members of its collection.
    pub fn reserve_directory(&self, path: PathBuf) {
        self.downloads.reserve_directory(path);
    }

    /// Ends the reservation of the directory `path`.
    pub fn release_directory(&self, path: &Path) {
        self.downloads.release_directory(path);
    }

    /// Deletes `file` and its records, or ends its offer, after all earlier operations on `hash`.
    /// Answers with [`crate::DownloadEvent::Removed`], after [`Self::commit_removals`].
    pub fn remove_download(
        &mut self,
        id: u64,
        hash: ContentHash,
        file: Option<SavedFile>,
        deletion: Option<Deletion>,
    ) {
        self.downloads.remove(id, hash, file, deletion);
    }

    /// Stores all removals since the last call in one transaction, when the last has taken effect.
    pub fn commit_removals(&mut self) {
        self.downloads.commit_removals();
    }

    /// Returns how many of the bytes that the download of `hash` has written a power loss may undo.
    pub fn count_unflushed_bytes(&self, hash: &ContentHash) -> u64 {
        self.downloads.count_unflushed_bytes(hash)
    }

    /// Reads up to `max_len` bytes at `offset` of a complete file or a partial download, and calls
    /// `send_block` on another thread. It gets `None` if the byte at `offset` is not stored.
    /// With `is_partial_only`, no complete file counts.
    pub fn read_stream_block(
        &mut self,
        hash: ContentHash,
        offset: u64,
        max_len: u64,
        is_partial_only: bool,
        send_block: impl FnOnce(Option<crate::StreamBlock>) + Send + 'static,
    ) {
        self.downloads.read_stream_block(hash, offset, max_len, is_partial_only, send_block);
    }

    /// Deletes the partial download of `hash`, if there is one.
    pub fn discard_download(&mut self, hash: ContentHash) {
        self.downloads.discard(hash);
    }

    /// Deletes every partial download but those of `hashes`. Call it before any download starts,
    /// to finish what a crash has interrupted.
    pub fn discard_downloads_except(&mut self, hashes: impl IntoIterator<Item = ContentHash>) {
        for path in self.downloads.list_partials_except(hashes) {
            let _ = std::fs::remove_file(path);
        }
    }

    /// Returns whether there is a partial download of another hash than `hashes`.
    pub fn has_downloads_except(&self, hashes: impl IntoIterator<Item = ContentHash>) -> bool {
        !self.downloads.list_partials_except(hashes).is_empty()
    }
}

impl Storage for Store {
    fn find_by_terms(&mut self, terms: &[Term], limit: usize, seed: u64) -> Matches {
        let matches = self.sources.find_by_terms(terms, limit, seed);
        matches.reduce(|merged, next| merge_matches(merged, next, limit, seed)).unwrap_or_default()
    }

    fn count_by_terms(&mut self, terms: &[Term], max_count: usize) -> usize {
        self.sources.count_by_terms(terms, max_count)
    }

    fn has_files(&self) -> bool {
        self.sources.has_files()
    }

    fn shares_downloads(&self) -> bool {
        self.library.shares_downloads()
    }

    fn find_by_locator(&mut self, locator: &Locator) -> Option<FileInfo> {
        self.sources.find_by_locator(locator)
    }

    fn list_descriptions(&mut self, hash: &ContentHash, limit: usize) -> Vec<FileInfo> {
        let library = self.sources.get_served_library();
        library.map_or_else(Vec::new, |library| library.list_descriptions(hash, limit))
    }

    fn find_group(&mut self, file: &FileInfo) -> Option<GroupId> {
        self.sources.find_group(file)
    }

    fn poll_membership(&mut self, claim: &GroupClaim) -> Poll<bool> {
        self.sources.poll_membership(claim)
    }

    fn find_in_group(
        &mut self,
        group: GroupId,
        anchor: &ContentHash,
        terms: &[Term],
        limit: usize,
    ) -> GroupMatches {
        self.sources.find_in_group(group, anchor, terms, limit).unwrap_or_default()
    }

    fn mirror(&mut self) -> &mut dyn MirrorStorage {
        self.mirror.reserved_bytes = self.sources.get_deposit_bytes();
        self.mirror.has_custodian = self.has_custodian();
        &mut self.mirror
    }

    fn prefetch_chunks(&mut self, hash: &ContentHash, chunks: Range<u32>) {
        self.reader.prefetch_chunks(hash, chunks);
    }

    fn read_chunk(
        &mut self,
        hash: &ContentHash,
        index: u32,
        output: &mut Vec<u8>,
    ) -> Result<(), ReadError> {
        self.reader.take_chunk(hash, index, output)
    }

    fn write_chunk(
        &mut self,
        hash: &ContentHash,
        size: u64,
        index: u32,
        encoded_chunk: &[u8],
    ) -> Result<(), WriteError> {
        self.downloads.write_chunk(hash, size, index, encoded_chunk)
    }

    fn poll_writes(&mut self, hash: &ContentHash) -> WriteStatus {
        self.downloads.poll_writes(hash)
    }

    fn save_keys(&mut self, encoded_keys: &[u8]) -> io::Result<()> {
        let (directory, results) = (self.directory.clone(), self.key_results.clone());
        let encoded_keys = zeroize::Zeroizing::new(encoded_keys.to_vec());
        self.key_jobs.submit((), move || results.push(directory.save_keys(&encoded_keys)));
        Ok(())
    }

    fn poll_saved_keys(&mut self) -> Poll<io::Result<()>> {
        self.key_results.pop().map_or(Poll::Pending, Poll::Ready)
    }
}

/// Merges the matches of two sources, in an order that does not show which are which.
fn merge_matches(mut merged: Matches, other: Matches, limit: usize, seed: u64) -> Matches {
    if !other.files.is_empty() {
        merged.files.extend(other.files);
        merged.files.sort_by_key(|file| (file.hash.0[0] ^ seed as u8, file.hash));
        // Any depositor can describe the content of another's edition without its signature.
        merged.files.dedup_by(|file, kept| {
            file.hash == kept.hash && (file == kept || Announcement::from_file(file).is_none())
        });
    }
    merged.is_truncated |= other.is_truncated || merged.files.len() > limit;
    merged.files.truncate(limit);
    merged
}

impl Drop for Store {
    fn drop(&mut self) {
        self.sources.catalogs.stop_loading();
        self.library.stop_indexer();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Edition, SigningKey};

    #[test]
    fn forged_description_does_not_displace_a_signed_one() {
        let edition = Edition::sign_revocation(&SigningKey::from_seed(&[1; 32]));
        let signed_file = edition.announcement.to_file_info();
        let mut forged_file = signed_file.clone();
        forged_file.tags.album.clear();
        let matches = [&forged_file, &signed_file, &signed_file]
            .map(|file| Matches { files: vec![file.clone()], is_truncated: false });
        let merged = matches.into_iter().reduce(|merged, next| merge_matches(merged, next, 8, 0));
        assert_eq!(merged.unwrap().files, [forged_file, signed_file]);
    }
}
