//! Learns from the operating system that something in a share has changed.
//!
//! A notification only brings the next scan forward. Without a watcher, which a limit on inotify
//! instances may deny, changes are found by more frequent scans.

use std::path::PathBuf;

use notify::{Config, EventKindMask, RecommendedWatcher, RecursiveMode, Watcher as _};

use super::entry::Stamp;
use super::rules;

/// A share as it was when the watch began. A remount or a replacement ends that watch.
type Target = (PathBuf, Option<(u64, u64)>);

pub(super) struct Watcher {
    /// It may lie in a share, and every chunk of a download changes it.
    data_directory: PathBuf,
    targets: Vec<Target>,
    watcher: Option<RecommendedWatcher>,
    is_incomplete: bool,
}

impl Watcher {
    pub(super) fn new(data_directory: PathBuf) -> Self {
        Self { data_directory, targets: Vec::new(), watcher: None, is_incomplete: false }
    }

    /// Watches `roots`, unless they are watched already. `on_change` runs on another thread.
    pub(super) fn watch_roots(&mut self, roots: &[PathBuf], on_change: impl Fn() + Send + 'static) {
        let identify =
            |root: &PathBuf| root.metadata().ok().map(|data| Stamp::new(&data).location());
        let targets: Vec<Target> =
            roots.iter().map(|root| (root.clone(), identify(root))).collect();
        if targets == self.targets {
            return;
        }
        self.targets = targets;
        self.watcher = None;
        self.is_incomplete = false;
        if roots.is_empty() {
            return;
        }
        let (watched_roots, data_directory) = (roots.to_vec(), self.data_directory.clone());
        let is_relevant = move |event: &notify::Event| {
            let is_shared = |path: &PathBuf| {
                !path.starts_with(&data_directory)
                    && watched_roots.iter().any(|root| rules::is_in_share(root, path))
            };
            event.need_rescan() || event.paths.iter().any(is_shared)
        };
        let handler = move |event: notify::Result<notify::Event>| {
            if event.as_ref().map_or(true, &is_relevant) {
                on_change();
            }
        };
        let config =
            Config::default().with_follow_symlinks(false).with_event_kinds(EventKindMask::CORE);
        self.watcher = RecommendedWatcher::new(handler, config).ok();
        for root in roots {
            let result =
                self.watcher.as_mut().map(|watcher| watcher.watch(root, RecursiveMode::Recursive));
            self.is_incomplete |= !matches!(result, Some(Ok(())));
        }
        if self.is_incomplete {
            tracing::debug!("cannot watch every share; changes are found by periodic scans");
        }
    }

    /// Returns whether some share is not watched.
    pub(super) fn is_incomplete(&self) -> bool {
        self.is_incomplete
    }
}
