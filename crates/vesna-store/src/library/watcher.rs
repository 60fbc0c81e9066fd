//! Learns from the operating system which paths in the shares have changed.
//!
//! Without a watcher, which a limit on inotify instances or watches may deny, changes are found by
//! more frequent scans.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use notify::{Config, EventKindMask, RecommendedWatcher, RecursiveMode, Watcher as _};

use super::file_stat::FileStat;
use super::rules::Rules;
use super::schedule::Schedule;
use crate::DOWNLOAD_DIRECTORY;
use crate::regular_file::is_canonical;

/// Where a path leads. A mount, an unmount or a replacement changes that without any notification,
/// and ends the watches below it.
type Location = Option<(u64, u64)>;

pub(super) struct Watcher {
    /// It may lie in a share, and every chunk of a download changes it.
    data_directory: PathBuf,
    schedule: Arc<Schedule>,
    /// The outermost shares.
    watched_roots: BTreeSet<PathBuf>,
    /// All shares, as they were when their watches began.
    shares: BTreeMap<PathBuf, Location>,
    /// The directories inside the shares at which an absent disk may return.
    mount_points: BTreeMap<PathBuf, Location>,
    watcher: Option<RecommendedWatcher>,
    is_incomplete: Arc<AtomicBool>,
    /// When the shares are scanned if some part of them is not watched.
    fallback_scan_at: Instant,
}

impl Watcher {
    pub(super) fn new(data_directory: PathBuf, schedule: Arc<Schedule>) -> Self {
        Self {
            data_directory,
            schedule,
            watched_roots: BTreeSet::new(),
            shares: BTreeMap::new(),
            mount_points: BTreeMap::new(),
            watcher: None,
            is_incomplete: Arc::default(),
            fallback_scan_at: Instant::now(),
        }
    }

    /// Watches the shares of `rules`. Returns the paths that were not watched until now, and so
    /// have to be scanned.
    pub(super) fn update_watches(&mut self, rules: &Rules) -> Vec<PathBuf> {
        let shares: BTreeMap<PathBuf, Location> = rules
            .iter_shares()
            .map(|share| (share.path.clone(), read_location(&share.path)))
            .collect();
        let moved_shares = (self.shares.iter())
            .filter(|(path, old)| shares.get(*path).is_some_and(|new| new != *old));
        let moved_mount_points =
            self.mount_points.iter().filter(|(path, old)| read_location(path) != **old);
        let moved_paths: Vec<PathBuf> =
            moved_shares.chain(moved_mount_points).map(|(path, _)| path.clone()).collect();
        let mut roots: Vec<&PathBuf> = shares.keys().collect();
        roots.dedup_by(|path, earlier| path.starts_with(earlier));

        let is_obsolete = |root: &PathBuf| {
            roots.binary_search(&root).is_err()
                || moved_paths.iter().any(|path| path.starts_with(root))
        };
        for root in self.watched_roots.extract_if(.., is_obsolete) {
            // The watch of a deleted directory has ended by itself.
            let _ = self.watcher.as_mut().map(|watcher| watcher.unwatch(&root));
        }
        if self.watched_roots.is_empty() {
            self.watcher = None;
            self.is_incomplete = Arc::default();
        }
        let new_roots: Vec<PathBuf> =
            roots.into_iter().filter(|root| !self.watched_roots.contains(*root)).cloned().collect();
        new_roots.iter().for_each(|root| self.watch_root(root));
        self.shares = shares;
        self.mount_points.retain(|path, _| !moved_paths.contains(path));
        new_roots
    }

    fn watch_root(&mut self, root: &Path) {
        self.watched_roots.insert(root.to_owned());
        if !is_canonical(root) {
            return;
        }
        if self.watcher.is_none() {
            let config =
                Config::default().with_follow_symlinks(false).with_event_kinds(EventKindMask::CORE);
            self.watcher = RecommendedWatcher::new(self.build_handler(), config).ok();
        }
        let result =
            self.watcher.as_mut().map(|watcher| watcher.watch(root, RecursiveMode::Recursive));
        if !matches!(result, Some(Ok(()))) {
            tracing::debug!("cannot watch a share; changes are found by periodic scans");
            self.is_incomplete.store(true, Ordering::Relaxed);
        }
    }

    fn build_handler(&self) -> impl Fn(notify::Result<notify::Event>) + Send + use<> {
        let data_directory = self.data_directory.clone();
        let download_directory = data_directory.join(DOWNLOAD_DIRECTORY);
        let (schedule, is_incomplete) = (self.schedule.clone(), self.is_incomplete.clone());
        move |result| match result {
            Ok(event) if event.need_rescan() => schedule.report_overflow(),
            Ok(event) => {
                for path in &event.paths {
                    if !path.starts_with(&data_directory) || path.starts_with(&download_directory) {
                        schedule.report_change(path);
                    }
                }
            }
            // The limit on watches can also be reached later, when a directory is created.
            Err(_) => {
                is_incomplete.store(true, Ordering::Relaxed);
                schedule.report_overflow();
            }
        }
    }

    pub(super) fn set_mount_points(&mut self, paths: BTreeSet<PathBuf>) {
        self.mount_points.retain(|path, _| paths.contains(path));
        for path in paths {
            self.mount_points.entry(path).or_insert_with_key(|path| read_location(path));
        }
    }

    pub(super) fn set_fallback_scan(&mut self, time: Instant) {
        self.fallback_scan_at = time;
    }

    pub(super) fn is_fallback_scan_due(&self) -> bool {
        self.is_incomplete.load(Ordering::Relaxed) && self.fallback_scan_at <= Instant::now()
    }
}

fn read_location(path: &Path) -> Location {
    path.symlink_metadata().ok().map(|metadata| FileStat::new(&metadata).location())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn watch_limit_that_is_reached_later_makes_the_watcher_incomplete() {
        let watcher = Watcher::new("/data".into(), Arc::default());
        let handle_event = watcher.build_handler();
        handle_event(Ok(notify::Event::default().add_path("/share/new".into())));
        assert!(!watcher.is_fallback_scan_due());
        handle_event(Err(notify::Error::new(notify::ErrorKind::MaxFilesWatch)));
        assert!(watcher.is_fallback_scan_due());
    }
}
