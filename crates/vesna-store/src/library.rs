//! The complete files that a node holds: its shares and its finished downloads.
//!
//! [`policy`] alone decides how a file is offered. The catalog caches that decision for each file,
//! and the lists, the totals and the answers to queries all read it there.
//!
//! The index is only a hint. A file's stamp is checked before it is offered, and every chunk is
//! verified before it is served, so a change that no scan has seen yet gives no wrong answer.
//!
//! Locks are taken in this order: the collections' writer, `policy_lock`, `open_files`, the schedule,
//! the index's writer, the catalog.

mod altered;
mod catalog;
mod collections;
mod content;
mod downloads;
mod entry;
mod hashing;
mod index;
mod indexer;
mod job;
mod listing;
mod log;
mod omission;
mod open;
mod paths;
mod policy;
mod preview;
mod reader;
mod report;
mod restrictions;
mod rules;
mod scan;
mod schedule;
mod serving;
mod shares;
mod tags;
pub(crate) mod term_index;
mod walk;
mod watcher;
mod withdrawals;
mod writers;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::SystemTime;

use parking_lot::{Mutex, RwLock};

pub use self::altered::AlteredDownloads;
pub use self::catalog::Totals;
use self::collections::Collections;
pub use self::collections::{CollectionState, Follow, OwnCollection};
pub use self::content::ContentReader;
use self::index::Index;
pub use self::listing::{LocalFile, Page};
pub use self::omission::{Omission, OmissionPage, OmissionReason};
use self::policy::Policy;
pub use self::policy::{Offer, ShareOptions, provision_shares};
pub use self::preview::{Preview, PreviewFile, PreviewItem};
use self::reader::OpenFile;
use self::schedule::Schedule;
pub use self::shares::{Share, ShareRemoval};
pub use self::tags::{Disclosure, DisclosureKind};
use crate::error::IoResultExt;
use crate::event::EventQueue;
use crate::lru::Lru;
use crate::{DataDirectory, Error, Event};

/// A node's shares and completed downloads. Any thread may call any method.
pub struct Library {
    index: Index,
    events: Arc<EventQueue>,
    /// Held while the policy is read, changed and saved.
    policy_lock: Mutex<()>,
    /// The files that are being served, and the catalog's revision when they were opened.
    open_files: Mutex<(Lru<OpenFile>, u64)>,
    collections: Collections,
    schedule: Arc<Schedule>,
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
        let policy = Arc::new(Policy::load(&directory)?);
        let library = Arc::new(Self {
            index: Index::load(directory.clone(), policy.clone()),
            events,
            policy_lock: Mutex::new(()),
            open_files: Mutex::new((Lru::new(), 0)),
            collections: Collections::load(&directory)?,
            schedule: Arc::new(Schedule::new(policy)),
            share_downloads: AtomicBool::new(share_downloads),
            clock: RwLock::new(SystemTime::now),
        });
        library.upgrade_index();
        let indexer = library.clone();
        let thread = thread::Builder::new().name("index".into()).spawn(|| indexer.run_indexer());
        Ok((library, thread.add_context("start indexing in", directory.path())?))
    }

    /// Rewrites an index of version 1, whose downloads were offered for ever.
    fn upgrade_index(&self) {
        if !self.index.is_outdated() {
            return;
        }
        // A full disk must not stop the node. The indexer tries the rewrite again.
        if self.index.iter_entries().any(|entry| entry.download.is_some()) {
            let _ = self.update_rules(|_, rules| rules.has_upgrade_notice = true);
        }
        let _ = self.index.collect_garbage();
    }

    pub(crate) fn stop_indexer(&self) {
        self.schedule.restart_scan(|control| control.is_stopping = true);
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
            Offer::ByHash { .. } if !self.share_downloads.load(Ordering::Relaxed) => Offer::None,
            Offer::ByHash { .. } => offer.expire(self.get_unix_time()),
            Offer::None | Offer::ByName => offer,
        }
    }
}
