//! The complete files that a node holds: its shares and its finished downloads.
//!
//! [`policy`] alone decides how a file is offered. The file table caches that decision for each file,
//! and the lists, the totals and the answers to queries all read it there.
//!
//! [`restrictions`] is the one record of downloads and of what the user left out.
//! The index is only a cache. A file's stamp is checked before it is offered, and every chunk is
//! verified before it is served, so a change that no scan has seen yet gives no wrong answer.
//!
//! Locks are taken in this order: the collections' writer, a transaction, `open_files`, the schedule,
//! the index's writer, the restrictions, the file table.

mod backup;
mod collections;
mod content;
mod deposit;
mod downloads;
mod draft;
mod entry;
mod expected_content;
mod file_table;
mod fingerprint;
mod hashing;
mod index;
mod indexer;
mod job;
mod listing;
mod log;
mod migration;
mod moved_shares;
mod omission;
mod open;
mod path_key;
mod paths;
mod persistence;
mod policy;
mod presence;
mod preview;
mod private_directories;
mod reader;
mod recorded_files;
mod report;
mod restrictions;
mod rules;
mod saved_version;
mod scan;
mod schedule;
mod serving;
mod shares;
mod similarity;
mod sketch;
mod stamp_checker;
mod suspected_directories;
mod tags;
pub(crate) mod term_index;
mod unindexed_copies;
mod walk;
mod watcher;
mod withdrawals;
mod writers;

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::SystemTime;

use parking_lot::{Mutex, RwLock};
use vesna_proto::ContentHash;
use vesna_proto::deposit::Removal;

pub use self::backup::LibraryBackup;
use self::collections::Collections;
pub(crate) use self::collections::is_successor;
pub use self::collections::{CollectionState, Follow, OwnCollection};
pub use self::content::ContentReader;
pub(crate) use self::downloads::Completion;
pub use self::downloads::SavedDownload;
pub use self::expected_content::ExpectedContent;
pub(crate) use self::expected_content::compute_file_hash;
pub use self::file_table::Totals;
use self::index::Index;
pub use self::listing::{LocalFile, Page};
pub use self::omission::{Omission, OmissionPage, OmissionReason};
use self::policy::Rules;
pub use self::policy::{Offer, ShareOptions, provision_shares};
pub use self::presence::{DownloadChange, Presence};
use self::preview::PreviewedFiles;
pub use self::preview::{Preview, PreviewFile, PreviewItem};
use self::reader::OpenFile;
pub use self::recorded_files::DetachedDownloads;
pub(crate) use self::recorded_files::predates_all_downloads;
pub use self::rules::RECORDING_EXTENSIONS;
use self::schedule::Schedule;
pub use self::shares::{Share, ShareRemoval};
pub use self::similarity::UnsketchedFile;
use self::stamp_checker::StampChecker;
pub use self::tags::{Disclosure, DisclosureKind};
use crate::error::IoResultExt;
use crate::event::EventQueue;
use crate::lru::Lru;
use crate::{DataDirectory, Error, Event};

/// A node's shares and completed downloads. Any thread may call any method.
pub struct Library {
    index: Index,
    events: Arc<EventQueue>,
    /// Locked for a [`persistence::Transaction`].
    has_unsaved_rules: Mutex<bool>,
    /// The files that are being served, and the file table's revision when they were opened.
    open_files: Mutex<(Lru<OpenFile>, u64)>,
    collections: Collections,
    /// The files that the last preview showed.
    previewed_files: Mutex<Arc<PreviewedFiles>>,
    /// The commands that the deposit has not seen.
    removals: Mutex<Vec<Removal>>,
    /// The files that are being written, as of the last scan.
    unread_edits: Mutex<deposit::UnreadEdits>,
    /// The content whose old entries the running scan has removed, until it commits the new ones.
    moving_hashes: Mutex<HashSet<ContentHash>>,
    schedule: Arc<Schedule>,
    stamp_checker: StampChecker,
    share_downloads: AtomicBool,
    clock: RwLock<fn() -> SystemTime>,
}

impl Library {
    /// Loads the index, and starts the thread that scans until [`Self::stop_indexer`].
    pub(crate) fn open(
        directory: DataDirectory,
        share_downloads: bool,
        events: Arc<EventQueue>,
    ) -> Result<(Arc<Self>, JoinHandle<()>), Error> {
        let rules = Rules::load(&directory)?;
        let has_unsaved_rules = Mutex::new(rules.withdrawals.is_some());
        let (index, policy) = Index::load(directory.clone(), rules)?;
        index.remember_unreviewed();
        let library = Arc::new(Self {
            index,
            events,
            has_unsaved_rules,
            open_files: Mutex::new((Lru::new(), 0)),
            collections: Collections::load(&directory)?,
            previewed_files: Mutex::default(),
            removals: Mutex::default(),
            unread_edits: Mutex::default(),
            moving_hashes: Mutex::default(),
            stamp_checker: StampChecker::new(),
            schedule: Arc::new(Schedule::new(policy)),
            share_downloads: AtomicBool::new(share_downloads),
            clock: RwLock::new(SystemTime::now),
        });
        // After a failure, `add_share` repeats this before it hides directory names.
        let _ = library.migrate_title_approvals();
        let indexer = library.clone();
        let thread = thread::Builder::new().name("index".into()).spawn(|| indexer.run_indexer());
        Ok((library, thread.add_context("start indexing in", directory.path())?))
    }

    pub(crate) fn stop_indexer(&self) {
        self.schedule.restart_scan(|control| {
            control.is_stopping = true;
            control.shares.iter_mut().for_each(|share| share.remove_observers());
        });
    }

    pub(crate) fn shares_downloads(&self) -> bool {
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

    fn get_unix_time(&self) -> u64 {
        self.clock.read()().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
    }

    /// Returns what remains of `offer` at this time and with the current settings.
    fn resolve_offer(&self, offer: Offer) -> Offer {
        match offer {
            Offer::ByHash { .. } if !self.shares_downloads() => Offer::None,
            Offer::ByHash { .. } => offer.expire(self.get_unix_time()),
            Offer::None | Offer::ByName => offer,
        }
    }
}
