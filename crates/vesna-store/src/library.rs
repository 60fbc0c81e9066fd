//! The complete files that a node holds: its shares and its finished downloads.
//!
//! The index is only a hint. A file's stamp is checked before it is offered, and every chunk is
//! verified before it is served, so a change that no scan has seen yet gives no wrong answer.
//!
//! Locks are taken in this order: `open_files`, the schedule, the index's writer, the catalog.

mod catalog;
mod entry;
mod hashing;
mod index;
mod indexer;
mod log;
mod reader;
mod rules;
mod scan;
mod schedule;
mod tags;
pub(crate) mod term_index;
mod watcher;

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};

use parking_lot::Mutex;
use vesna_proto::mirror::Region;
use vesna_proto::{ContentHash, FileInfo, Locator, Matches, ReadError, Tags, Term, terms};

pub use self::catalog::Totals;
use self::catalog::{Slot, State};
use self::entry::{Entry, Stamp};
use self::index::Index;
use self::reader::OpenFile;
use self::schedule::{Schedule, ShareState};
use crate::error::IoResultExt;
use crate::event::EventQueue;
use crate::lru::Lru;
use crate::{DataDirectory, Error, Event, Progress, SHARES};

/// The most files that one query may find changed on disk before it gives up. This bounds its time
/// when a large share has just been unmounted.
const MAX_CHANGED_FILE_COUNT: usize = 16;

/// A shared directory or file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Share {
    /// The canonical path.
    pub path: PathBuf,
    /// The number of files that are offered.
    pub file_count: u64,
    /// Their size, in bytes.
    pub size: u64,
    /// Whether the path does not exist now, as when its disk is unplugged.
    pub is_missing: bool,
    /// Present while the share is being indexed.
    pub progress: Option<Progress>,
}

/// A complete file on this node's disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LocalFile {
    /// What other nodes learn about it.
    pub file: FileInfo,
    /// Where it is. This need not be valid Unicode.
    pub path: PathBuf,
}

impl From<&Entry> for LocalFile {
    fn from(entry: &Entry) -> Self {
        Self { file: entry.to_file_info(), path: entry.path().to_owned() }
    }
}

/// A part of the list of shared files.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Page {
    /// The number of files that match the filter, on all pages.
    pub total_count: u64,
    /// The files of this page, in the order of their paths.
    pub files: Vec<LocalFile>,
}

pub(crate) struct Library {
    index: Index,
    events: Arc<EventQueue>,
    /// The files that are being served, and the catalog's revision when they were opened.
    open_files: Mutex<(Lru<OpenFile>, u64)>,
    schedule: Arc<Schedule>,
    share_downloads: AtomicBool,
}

impl Library {
    /// Loads the index, and starts the thread that scans until [`Self::stop_indexer`].
    pub(crate) fn open(
        directory: DataDirectory,
        share_downloads: bool,
        events: Arc<EventQueue>,
    ) -> Result<(Arc<Self>, JoinHandle<()>), Error> {
        let roots: Vec<PathBuf> = directory.load(SHARES)?.unwrap_or_default();
        let library = Arc::new(Self {
            index: Index::load(directory.clone(), roots.clone(), share_downloads),
            events,
            open_files: Mutex::new((Lru::new(), 0)),
            schedule: Arc::new(Schedule::new(roots)),

            share_downloads: AtomicBool::new(share_downloads),
        });
        let indexer = library.clone();
        let thread = thread::Builder::new().name("index".into()).spawn(|| indexer.run_indexer());
        Ok((library, thread.add_context("start indexing in", directory.path())?))
    }

    pub(crate) fn stop_indexer(&self) {
        self.schedule.restart_scan(|control| control.is_stopping = true);
    }

    pub(crate) fn add_share(&self, path: &Path) -> Result<PathBuf, Error> {
        let root = rules::check_share(path, &self.index.directory)?;
        let mut roots = self.schedule.lock().list_roots();
        if !roots.contains(&root) {
            roots.push(root.clone());
            self.save_roots(roots)?;
        }
        self.schedule.restart_scan(|control| {
            match control.shares.iter_mut().find(|share| share.root == root) {
                Some(share) => share.is_pending = true,
                None => control.shares.push(ShareState::new(root.clone())),
            }
            // The caller must not take the end of an earlier scan for the end of this one.
            self.events.retain(
                |event| !matches!(event, Event::ShareProgress { path, .. } if *path == root),
            );
        });
        Ok(root)
    }

    pub(crate) fn remove_share(&self, path: &Path) -> Result<(), Error> {
        let mut roots = self.schedule.lock().list_roots();
        // The share itself may be gone, and one of its ancestors may be a symbolic link.
        let canonical_path = path.ancestors().find_map(|ancestor| {
            Some(ancestor.canonicalize().ok()?.join(path.strip_prefix(ancestor).ok()?))
        });
        let position = (roots.iter().position(|root| root == path))
            .or_else(|| roots.iter().position(|root| Some(root) == canonical_path.as_ref()))
            .ok_or_else(|| Error::NotShared { path: path.to_owned() })?;
        roots.remove(position);
        self.save_roots(roots)?;
        self.schedule.restart_scan(|control| {
            control.shares.remove(position);
            control.is_purge_requested = true;
        });
        Ok(())
    }

    fn save_roots(&self, roots: Vec<PathBuf>) -> Result<(), Error> {
        self.index.directory.save(SHARES, &roots)?;
        self.index.catalog.write().set_scope(roots, self.share_downloads.load(Ordering::Relaxed));
        Ok(())
    }

    pub(crate) fn set_share_downloads(&self, share_downloads: bool) {
        if self.share_downloads.swap(share_downloads, Ordering::Relaxed) != share_downloads {
            let roots = self.schedule.lock().list_roots();
            self.index.catalog.write().set_scope(roots, share_downloads);
            self.events.push(Event::LibraryChanged);
        }
    }

    pub(crate) fn list_shares(&self) -> Vec<Share> {
        let control = self.schedule.lock();
        let describe_share = |share: &ShareState| {
            let Totals { file_count, size } =
                self.index.catalog.read().get_share_totals(&share.root);
            let progress = share.progress.or(share.is_pending.then(Progress::default));
            Share {
                path: share.root.clone(),
                file_count,
                size,
                is_missing: !share.root.exists(),
                progress,
            }
        };
        control.shares.iter().map(describe_share).collect()
    }

    pub(crate) fn is_indexing(&self) -> bool {
        self.schedule.lock().shares.iter().any(|share| share.is_pending || share.progress.is_some())
    }

    pub(crate) fn get_totals(&self) -> Totals {
        self.index.catalog.read().offered()
    }

    pub(crate) fn list_files(&self, filter: &str, offset: usize, limit: usize) -> Page {
        let terms = terms::extract_terms(filter);
        let catalog = self.index.catalog.read();
        let (total_count, entries) = catalog.list_offered(&terms);
        Page { total_count, files: entries.skip(offset).take(limit).map(LocalFile::from).collect() }
    }

    /// Returns an offered file or a completed download with `hash`.
    pub(crate) fn find_file(&self, hash: &ContentHash) -> Option<LocalFile> {
        let is_held = |slot: &Slot| {
            slot.is_offered()
                || (slot.state == State::Present && slot.entry.download_name.is_some())
        };
        Some((&self.find_copy(hash.to_locator(), is_held)?).into())
    }

    pub(crate) fn find_by_locator(&self, locator: &Locator) -> Option<FileInfo> {
        Some(self.find_copy(*locator, Slot::is_offered)?.to_file_info())
    }

    fn find_copy(&self, locator: Locator, is_eligible: fn(&Slot) -> bool) -> Option<Entry> {
        let find_next = || {
            let catalog = self.index.catalog.read();
            Some(catalog.find_by_locator(locator).find(|slot| is_eligible(slot))?.entry.clone())
        };
        std::iter::from_fn(find_next)
            .take(MAX_CHANGED_FILE_COUNT)
            .find(|entry| self.check_entry(entry))
    }

    pub(crate) fn find_by_terms(&self, terms: &[Term], limit: usize, seed: u64) -> Matches {
        let mut matches = Matches::default();
        let mut changed_entries = Vec::new();
        for entry in self.index.catalog.read().find_by_terms(terms, seed) {
            if matches.files.iter().any(|file| file.hash == entry.hash()) {
                continue;
            }
            if matches.files.len() == limit || changed_entries.len() == MAX_CHANGED_FILE_COUNT {
                matches.is_truncated = true;
                break;
            }
            match entry.is_unchanged_on_disk() {
                true => matches.files.push(entry.to_file_info()),
                false => changed_entries.push(entry.clone()),
            }
        }
        for entry in &changed_entries {
            self.withdraw_entry(entry, State::Missing);
        }
        matches
    }

    /// Returns up to `limit` distinct offered files in `region`.
    pub(crate) fn find_in_region(&self, region: Region, limit: usize) -> Vec<FileInfo> {
        let mut entries: Vec<Entry> =
            self.index.catalog.read().find_in_region(region).take(limit).cloned().collect();
        entries.retain(|entry| self.check_entry(entry));
        entries.dedup_by_key(|entry| entry.hash);
        entries.iter().map(Entry::to_file_info).collect()
    }

    /// Returns whether the file of `entry` is unchanged, and withdraws it if not.
    fn check_entry(&self, entry: &Entry) -> bool {
        let is_unchanged = entry.is_unchanged_on_disk();
        if !is_unchanged {
            self.withdraw_entry(entry, State::Missing);
        }
        is_unchanged
    }

    /// Stops offering `entry` until a scan has examined its file.
    fn withdraw_entry(&self, entry: &Entry, state: State) {
        self.index.set_state(entry, state);
        self.schedule.report_change();
    }

    /// Stops offering the file at `path`, which was found not to match its hash.
    pub(crate) fn report_corruption(&self, path: &Path) {
        let catalog = self.index.catalog.read();
        let entry = catalog.find_by_path(path.as_os_str()).map(|(_, slot)| slot.entry.clone());
        drop(catalog);
        entry.into_iter().for_each(|entry| self.withdraw_entry(&entry, State::Unverified));
    }

    pub(crate) fn prefetch_chunks(&self, hash: &ContentHash, chunks: Range<u32>) {
        let _ = self.use_file(hash, |file| {
            file.prefetch_chunks(chunks.clone());
            Ok(())
        });
    }

    pub(crate) fn read_chunk(
        &self,
        hash: &ContentHash,
        index: u32,
        output: &mut Vec<u8>,
    ) -> Result<(), ReadError> {
        // An index out of range is the peer's error, and must not withdraw the file.
        self.use_file(hash, |file| {
            file.has_chunk(index).then(|| file.read_chunk(index, output)).transpose()
        })?
        .ok_or(ReadError::Unavailable)
    }

    /// Applies `operation` to each offered copy of `hash` until it succeeds, and withdraws the
    /// copies for which it fails.
    fn use_file<T>(
        &self,
        hash: &ContentHash,
        mut operation: impl FnMut(&mut OpenFile) -> Result<T, ReadError>,
    ) -> Result<T, ReadError> {
        let (files, revision) = &mut *self.open_files.lock();
        let current_revision = self.index.catalog.read().revision();
        if std::mem::replace(revision, current_revision) != current_revision {
            files.clear();
        }
        if files.is_empty() {
            self.schedule.request_close();
        }
        let mut last_error = ReadError::Unavailable;
        for _ in 0..MAX_CHANGED_FILE_COUNT {
            let open_copy = || {
                let entry = self.find_copy(hash.to_locator(), Slot::is_offered).ok_or(None)?;
                OpenFile::open(entry.clone(), &self.index).map_err(|error| Some((entry, error)))
            };
            let result = files.get_or_open(hash, open_copy).and_then(|file| {
                operation(file).map_err(|error| Some((file.entry.clone(), error)))
            });
            let (entry, error) = match result {
                Ok(value) => return Ok(value),
                Err(Some(failure)) => failure,
                Err(None) => break,
            };
            files.remove(hash);
            // If the stamp has not changed, only hashing can tell what is wrong.
            let state =
                if entry.is_unchanged_on_disk() { State::Unverified } else { State::Missing };
            self.withdraw_entry(&entry, state);
            last_error = error;
        }
        Err(last_error)
    }

    fn close_files(&self) {
        self.open_files.lock().0.clear();
    }

    /// Records the completed download at `path`. `tree_path` is its tree, which is moved, or
    /// `None` if it is a copy of a file in the library.
    pub(crate) fn add_download(
        &self,
        path: &Path,
        file: FileInfo,
        tree_path: Option<&Path>,
    ) -> io::Result<()> {
        let path = path.canonicalize()?;
        let entry = Entry {
            stamp: Stamp::read(&path).ok_or(io::ErrorKind::NotFound)?,
            path: path.into_os_string().into(),
            hash: file.hash.0,
            tags: (file.tags != Tags::default()).then(|| Box::new(file.tags)),
            download_name: Some(file.name.into()),
        };
        self.index.commit_download(entry, tree_path)?;
        self.events.push(Event::LibraryChanged);
        Ok(())
    }

    /// Makes the recorded downloads survive a power loss. No scan would find them again.
    pub(crate) fn flush(&self) -> io::Result<()> {
        self.index.flush()
    }
}
