//! The storage of a running node.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::JoinHandle;

use vesna_proto::{ContentHash, FileInfo, Locator, Matches, ReadError, Storage, Term, WriteError};

use crate::download::Downloads;
use crate::event::EventQueue;
use crate::library::Library;
use crate::{DataDirectory, Destination, Error, Event, LocalFile, Page, Share, Totals};

/// A node's library and partial downloads.
///
/// Every method is meant for the event loop. Work that grows with the size of a file runs on other
/// threads and ends in an [`Event`]. Dropping the store stops those threads and waits for them.
pub struct Store {
    directory: DataDirectory,
    library: Arc<Library>,
    downloads: Downloads,
    events: Arc<EventQueue>,
    indexer: Option<JoinHandle<()>>,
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
        let events = Arc::new(EventQueue::new(wake));
        let (library, indexer) = Library::open(directory.clone(), share_downloads, events.clone())?;
        let downloads = Downloads::new(directory.clone(), library.clone(), events.clone());
        Ok(Self { directory, library, downloads, events, indexer: Some(indexer) })
    }

    /// Returns the next result of background work.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop()
    }

    /// Shares a directory or a file durably, or scans it again, and returns its canonical path.
    ///
    /// [`Event::ShareProgress`] follows until the share is indexed or removed.
    pub fn add_share(&mut self, path: &Path) -> Result<PathBuf, Error> {
        self.library.add_share(path)
    }

    /// Stops sharing `path`, durably and at once. The files stay on disk.
    pub fn remove_share(&mut self, path: &Path) -> Result<(), Error> {
        self.library.remove_share(path)
    }

    /// Returns the shares, in the order in which they were added.
    pub fn list_shares(&self) -> Vec<Share> {
        self.library.list_shares()
    }

    /// Sets whether completed downloads outside the shares are offered, past ones included.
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

    /// Returns up to `limit` offered files from `offset` on, among those that match `filter`.
    pub fn list_files(&self, filter: &str, offset: usize, limit: usize) -> Page {
        self.library.list_files(filter, offset, limit)
    }

    /// Returns a shared file or a completed download with `hash`. Never a partial download.
    pub fn find_file(&self, hash: &ContentHash) -> Option<LocalFile> {
        self.library.find_file(hash)
    }

    /// Finds the stored chunks of a download, and answers with [`Event::Recovered`].
    ///
    /// Call it, and wait for the answer, each time before chunks of `hash` start to be written.
    pub fn recover_download(&mut self, hash: ContentHash) {
        self.downloads.recover(hash);
    }

    /// Saves a complete download, or a copy of a file in the library, and answers with
    /// [`Event::Published`]. The result is offered as `file`, whatever its path.
    pub fn publish_download(&mut self, request: u64, file: FileInfo, destination: Destination) {
        self.downloads.publish(request, file, destination);
    }

    /// Deletes the partial download of `hash`, if there is one.
    pub fn discard_download(&mut self, hash: ContentHash) {
        self.downloads.discard(hash);
    }

    /// Deletes every partial download but those of `hashes`. Call it before any download starts,
    /// to finish what a crash has interrupted.
    pub fn discard_downloads_except(&mut self, hashes: impl IntoIterator<Item = ContentHash>) {
        self.downloads.discard_except(hashes);
    }
}

impl Storage for Store {
    fn find_by_terms(&mut self, terms: &[Term], limit: usize, seed: u64) -> Matches {
        self.library.find_by_terms(terms, limit, seed)
    }

    fn find_by_locator(&mut self, locator: &Locator) -> Option<FileInfo> {
        self.library.find_by_locator(locator)
    }

    fn prefetch_chunks(&mut self, hash: &ContentHash, chunks: Range<u32>) {
        self.library.prefetch_chunks(hash, chunks);
    }

    fn read_chunk(
        &mut self,
        hash: &ContentHash,
        index: u32,
        output: &mut Vec<u8>,
    ) -> Result<(), ReadError> {
        self.library.read_chunk(hash, index, output)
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

    fn save_keys(&mut self, encoded_keys: &[u8]) -> io::Result<()> {
        self.directory.save_keys(encoded_keys)
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        self.library.stop_indexer();
        if let Some(indexer) = self.indexer.take() {
            let _ = indexer.join();
        }
    }
}
