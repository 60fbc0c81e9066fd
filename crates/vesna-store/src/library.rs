//! The complete files that a node offers: an allow-list, which only commands write.
//!
//! | Part | Modules |
//! | --- | --- |
//! | What the user has decided, in the state database | [`state`], [`rules`] |
//! | The commands that change it | [`request`], [`acceptance`], [`auto`], [`withdrawal`], [`transaction`] |
//! | What is on disk, as a cache | [`scanner`], [`scan`], [`hasher`], [`hashing`], [`cache`] |
//! | The function of both that says what is offered | [`status`], kept for each path in [`file_table`] |
//! | Its readers | [`serving`], [`listing`], [`shares`], [`entries`] |
//!
//! A file's stat is checked before it is offered, and every chunk is verified before it is served,
//! so a change that no scan has seen yet gives no wrong answer.
//!
//! The event loop takes only the locks of the file table, the schedule and the open files. The file
//! table is locked last, for one batch of paths, and never during I/O.

mod acceptance;
mod auto;
mod backup;
mod cache;
mod cache_maintenance;
mod collections;
mod content;
mod entries;
pub(crate) mod file_stat;
mod file_table;
mod former_shares;
mod groups;
mod hasher;
mod hashing;
mod held_files;
mod hidden_names;
mod keyed_hash;
mod listing;
mod log;
pub(crate) mod lost_rows;
mod markers;
mod moves;
mod names;
mod omission;
mod path_key;
mod paths;
mod plan;
mod prepared_terms;
mod preview;
mod provision;
mod publications;
mod reader;
mod request;
mod rules;
mod scan;
mod scanner;
mod schedule;
mod search_index;
mod serving;
mod shares;
mod stat_checker;
pub mod state;
mod status;
mod successors;
mod suspension;
mod tags;
pub(crate) mod term_index;
mod timeline;
mod transaction;
mod unindexed_copies;
mod walk;
mod watcher;
mod withdrawal;
mod writers;

use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::{Mutex, RwLock, RwLockWriteGuard};

pub use self::acceptance::{Acceptance, CommandClient};
use self::auto::VanishedContents;
pub use self::backup::LibraryBackup;
pub use self::cache::write_scan_cache;
use self::cache::{Record, ScanCache, ScannedFile};
use self::collections::Collections;
pub(crate) use self::collections::{CollectionBackup, DepositList, ListState, compute_markers};
pub use self::collections::{
    CollectionCause, CollectionState, Follow, ImportPlan, OwnCollection, Prefetch,
};
pub use self::content::ContentReader;
pub use self::entries::LibraryEntry;
pub use self::file_table::Totals;
use self::file_table::{FileTable, Slot};
use self::hasher::HashQueue;
pub(crate) use self::hashing::compute_file_hash;
pub use self::held_files::DownloadLookup;
pub use self::listing::{LocalFile, Page};
use self::log::MAX_BATCH_LEN;
pub(crate) use self::markers::copy_markers;
pub use self::names::{RECORDING_EXTENSIONS, is_hidden, is_recording};
pub use self::omission::{Omission, OmissionPage, OmissionReason};
pub(crate) use self::paths::serialize_path_lossily;
use self::plan::{PlannedFile, PreviewedFiles, SharePlan};
pub use self::preview::{Preview, PreviewFile, PreviewItem};
pub use self::provision::provision_shares;
pub use self::publications::{PublicationStage, PublicationStatus, PublishOptions, PublishOutcome};
use self::reader::OpenFile;
pub use self::request::{CollectionOptions, ShareOptions};
use self::rules::Rules;
use self::scan::ScanHistory;
use self::schedule::Schedule;
pub use self::shares::Share;
use self::stat_checker::StatChecker;
pub use self::state::ShareRule;
pub use self::status::{EntryState, Visibility};
pub use self::suspension::Suspension;
pub use self::tags::{
    Disclosure, DisclosureKind, StreamHeader, build_stream_header, isolate_tag_parsers,
    serve_tag_requests,
};
use self::transaction::Journal;
pub use self::transaction::{CommandEffect, CommandListener};
pub use self::withdrawal::ShareRemoval;
use crate::error::IoResultExt;
use crate::event::EventQueue;
use crate::lru::Lru;
use crate::{DataDirectory, Error, Event};

/// The time after which a writer of the file table lets its readers in.
const MAX_LOCK_DURATION: Duration = Duration::from_millis(1);

/// A node's shares. Any thread may call any method, but a command waits for the disk.
pub struct Library {
    directory: DataDirectory,
    events: Arc<EventQueue>,
    table: RwLock<FileTable>,
    /// The file table's revision at the last [`Event::LibraryChanged`].
    announced_revision: AtomicU64,
    /// Locked for a [`transaction::Transaction`].
    journal: Mutex<Journal>,
    /// Whether `journal` has unsaved changes, for readers that must not wait for it.
    has_unsaved_withdrawal: AtomicBool,
    pending_withdrawals: Mutex<suspension::PendingWithdrawals>,
    unread_withdrawals: withdrawal::UnreadWithdrawals,
    cache: ScanCache,
    schedule: Arc<Schedule>,
    scan_history: Mutex<ScanHistory>,
    jobs: HashQueue,
    vanished_contents: Mutex<VanishedContents>,
    /// The last stat of each entry's file that a scan has since found absent.
    vanished_stats: Mutex<std::collections::HashMap<Arc<std::ffi::OsStr>, file_stat::FileStat>>,
    successor_index: Mutex<successors::SuccessorIndex>,
    threads: Mutex<Vec<JoinHandle<()>>>,
    /// The files that are being served, and the file table's revision when they were opened.
    open_files: Mutex<(Lru<OpenFile>, u64)>,
    stat_checker: StatChecker,
    collections: Collections,
    /// The file table's revision for which the collections are in order.
    pruned_revision: AtomicU64,
    /// The files that the last preview showed.
    previewed_files: Mutex<Arc<PreviewedFiles>>,
    /// Locked while publications are changed. It has the time before which none is completed.
    publication_retry_time: Mutex<Option<Instant>>,
    /// Held while a deposit ends.
    custodian_lock: Mutex<()>,
    network_time: Mutex<Option<publications::NetworkTime>>,
    download_lookup: RwLock<Option<Weak<dyn DownloadLookup>>>,
    /// The cached files outside the shares, until [`Self::start_indexer`].
    unclaimed_files: Mutex<HashMap<Arc<OsStr>, ScannedFile>>,
    share_downloads: AtomicBool,
    clock: RwLock<fn() -> SystemTime>,
}

impl Library {
    /// Loads the library. It is not scanned before [`Self::start_indexer`].
    pub(crate) fn open(
        directory: DataDirectory,
        share_downloads: bool,
        events: Arc<EventQueue>,
    ) -> Result<Arc<Self>, Error> {
        let mut table = FileTable::new(Rules::load(&directory)?);
        directory.visit_rows(state::EXCLUSIONS, |key, value| table.load_exclusion(key, value))?;
        table.known_paths.extend(directory.load_rows(state::KNOWN_PATHS)?);
        directory.visit_rows(state::ENTRIES, |path, entry| {
            table.update_slot(&path.0.as_os_str().into(), |facts| facts.entry = Some(entry));
        })?;
        let mut unclaimed_files = HashMap::new();
        let cache = ScanCache::load(&directory, |record| match record {
            Record::Insert(file, _) if table.rules().find_share(file.path()).is_none() => {
                unclaimed_files.insert(file.path.clone(), file);
            }
            Record::Insert(file, terms) => table.load_scanned_file(file, terms),
            Record::Remove(path) => {
                unclaimed_files.remove(&path);
                table.update_slot(&path, |facts| facts.scanned = None);
                table.take_unsaved_records();
            }
        });
        Ok(Arc::new(Self {
            collections: Collections::load(&directory)?,
            unread_withdrawals: withdrawal::UnreadWithdrawals::load(&directory)?,
            pruned_revision: AtomicU64::new(0),
            directory,
            events,
            announced_revision: AtomicU64::new(table.revision()),
            table: RwLock::new(table),
            journal: Mutex::default(),
            pending_withdrawals: Mutex::default(),
            has_unsaved_withdrawal: AtomicBool::new(false),
            cache,
            schedule: Arc::default(),
            scan_history: Mutex::default(),
            jobs: HashQueue::default(),
            vanished_contents: Mutex::default(),
            vanished_stats: Mutex::default(),
            successor_index: Mutex::default(),
            threads: Mutex::default(),
            open_files: Mutex::new((Lru::new(), 0)),
            stat_checker: StatChecker::new(),
            previewed_files: Mutex::default(),
            publication_retry_time: Mutex::default(),
            custodian_lock: Mutex::default(),
            network_time: Mutex::default(),
            download_lookup: RwLock::default(),
            unclaimed_files: Mutex::new(unclaimed_files),
            share_downloads: AtomicBool::new(share_downloads),
            clock: RwLock::new(SystemTime::now),
        }))
    }

    /// Starts the threads that scan and hash until [`Self::stop_indexer`]. The cache forgets each
    /// file outside the shares that is not held by now.
    pub(crate) fn start_indexer(self: &Arc<Self>) -> Result<(), Error> {
        let unclaimed_files = std::mem::take(&mut *self.unclaimed_files.lock());
        self.update_table(unclaimed_files, |table, (path, file)| {
            if table.find_by_path(&path).is_some_and(|slot| slot.facts.scanned.is_none()) {
                table.load_scanned_file(file, Vec::new());
            }
        });
        for (name, run) in [("scan", Self::run_scanner as fn(&Self)), ("index", Self::run_hasher)] {
            let library = self.clone();
            match thread::Builder::new().name(name.into()).spawn(move || run(&library)) {
                Ok(thread) => self.threads.lock().push(thread),
                Err(error) => {
                    self.stop_indexer();
                    return Err(error).add_context("start indexing in", self.directory.path());
                }
            }
        }
        Ok(())
    }

    /// Ends the running commands, and waits for the threads.
    pub(crate) fn stop_indexer(&self) {
        self.schedule.stop();
        self.jobs.add_jobs(Vec::new());
        let threads = std::mem::take(&mut *self.threads.lock());
        for thread in threads {
            let _ = thread.join();
        }
        self.collect_garbage(true);
    }

    /// Returns whether held files are offered by hash.
    pub fn shares_downloads(&self) -> bool {
        self.share_downloads.load(Ordering::Relaxed)
    }

    pub(crate) fn set_share_downloads(&self, share_downloads: bool) {
        if self.share_downloads.swap(share_downloads, Ordering::Relaxed) != share_downloads {
            self.events.push(Event::LibraryChanged);
        }
    }

    /// Replaces the clock by which the offers of downloads end, which is [`SystemTime::now`].
    pub fn set_clock(&self, clock: fn() -> SystemTime) {
        *self.clock.write() = clock;
    }

    fn get_time(&self) -> SystemTime {
        self.clock.read()()
    }

    pub(crate) fn get_unix_time(&self) -> u64 {
        self.get_time().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
    }

    /// Returns what remains of `offer` at this time and with the current settings.
    fn resolve_offer(&self, offer: Visibility) -> Visibility {
        match offer {
            Visibility::ByHash { .. } if !self.shares_downloads() => Visibility::None,
            Visibility::ByHash { .. } => offer.expire(self.get_unix_time()),
            Visibility::None | Visibility::ByName => offer,
        }
    }

    fn get_rules(&self) -> Arc<Rules> {
        self.table.read().rules().clone()
    }

    /// Lets the collections store what has changed. After a failure, the next call tries again.
    fn maintain_collections(&self) {
        let revision = self.get_revision();
        if self.pruned_revision.load(Ordering::Relaxed) != revision
            && self.prune_collections().is_ok()
        {
            self.pruned_revision.store(revision, Ordering::Relaxed);
        }
        let _ = self.save_resolutions();
    }

    fn announce_changes(&self) {
        let revision = self.table.read().revision();
        if self.announced_revision.fetch_max(revision, Ordering::Relaxed) < revision {
            self.events.push(Event::LibraryChanged);
        }
    }

    /// Applies `update` to the file table for each of `items`, and lets readers in between batches.
    fn update_table<T>(
        &self,
        items: impl IntoIterator<Item = T>,
        mut update: impl FnMut(&mut FileTable, T),
    ) {
        let mut items = items.into_iter();
        loop {
            let batch: Vec<T> = items.by_ref().take(MAX_BATCH_LEN).collect();
            if batch.is_empty() {
                return;
            }
            let mut table = self.table.write();
            let mut locked_at = Instant::now();
            for item in batch {
                if locked_at.elapsed() >= MAX_LOCK_DURATION {
                    RwLockWriteGuard::bump(&mut table);
                    locked_at = Instant::now();
                }
                update(&mut table, item);
            }
            RwLockWriteGuard::unlock_fair(table);
        }
    }

    /// Returns the results of `convert` for the slots at and below `root`, in the order of their
    /// paths. The file table is locked only while `convert` runs for a batch.
    fn iter_slots<T>(
        &self,
        root: Option<&Path>,
        mut convert: impl FnMut(&Slot) -> Option<T>,
    ) -> impl Iterator<Item = T> {
        self.iter_table(root, move |_, slot| convert(slot))
    }

    /// Like [`Self::iter_slots`], but `convert` gets the file table too.
    fn iter_table<T>(
        &self,
        root: Option<&Path>,
        mut convert: impl FnMut(&FileTable, &Slot) -> Option<T>,
    ) -> impl Iterator<Item = T> {
        let table = self.table.read();
        let root_slot = root.and_then(|root| table.find_by_path(root.as_os_str()));
        let first = root_slot.and_then(|slot| convert(&table, slot));
        drop(table);
        let prefix: OsString = root.map(|root| root.join("").into()).unwrap_or_default();
        let mut last_path: Arc<OsStr> = prefix.as_os_str().into();
        let batches = std::iter::from_fn(move || {
            let table = self.table.read();
            let is_below =
                |slot: &&Slot| slot.path.as_encoded_bytes().starts_with(prefix.as_encoded_bytes());
            let slots: Vec<&Slot> =
                table.iter_after(&last_path).take_while(is_below).take(MAX_BATCH_LEN).collect();
            last_path = slots.last()?.path.clone();
            Some(Vec::from_iter(slots.into_iter().filter_map(|slot| convert(&table, slot))))
        });
        first.into_iter().chain(batches.flatten())
    }
}
