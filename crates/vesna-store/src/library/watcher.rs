//! Learns from the operating system that something in a share has changed.
//!
//! A notification only brings the next scan forward. Without a watcher, which a limit on inotify
//! instances or watches may deny, changes are found by more frequent scans.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use notify::{Config, EventKindMask, RecommendedWatcher, RecursiveMode, Watcher as _};

use super::entry::Stamp;
use super::rules;
use super::schedule::Schedule;

/// A path, and where it led. A mount, an unmount or a replacement changes that without any
/// notification, and ends the watches below it.
type Target = (PathBuf, Option<(u64, u64)>);

pub(super) struct Watcher {
    /// It may lie in a share, and every chunk of a download changes it.
    data_directory: PathBuf,
    schedule: Arc<Schedule>,
    /// The shares, as they were when the watch began.
    roots: Vec<Target>,
    /// The directories inside the shares at which an absent disk may return.
    mount_points: Vec<Target>,
    watcher: Option<RecommendedWatcher>,
    is_incomplete: Arc<AtomicBool>,
}

impl Watcher {
    pub(super) fn new(data_directory: PathBuf, schedule: Arc<Schedule>) -> Self {
        Self {
            data_directory,
            schedule,
            roots: Vec::new(),
            mount_points: Vec::new(),
            watcher: None,
            is_incomplete: Arc::default(),
        }
    }

    /// Watches `roots`, unless they are watched already.
    pub(super) fn watch_roots(&mut self, roots: Vec<PathBuf>) {
        if !self.has_target_moved() && self.roots.iter().map(|(root, _)| root).eq(&roots) {
            return;
        }
        self.roots = roots.iter().map(|root| (root.clone(), read_location(root))).collect();
        self.mount_points.clear();
        self.watcher = None;
        self.is_incomplete = Arc::default();
        if roots.is_empty() {
            return;
        }
        let config =
            Config::default().with_follow_symlinks(false).with_event_kinds(EventKindMask::CORE);
        self.watcher = RecommendedWatcher::new(self.build_handler(roots.clone()), config).ok();
        for root in roots.iter().filter(|root| rules::is_canonical(root)) {
            let result =
                self.watcher.as_mut().map(|watcher| watcher.watch(root, RecursiveMode::Recursive));
            if !matches!(result, Some(Ok(()))) {
                tracing::debug!("cannot watch a share; changes are found by periodic scans");
                self.is_incomplete.store(true, Ordering::Relaxed);
            }
        }
    }

    fn build_handler(
        &self,
        roots: Vec<PathBuf>,
    ) -> impl Fn(notify::Result<notify::Event>) + Send + use<> {
        let data_directory = self.data_directory.clone();
        let (schedule, is_incomplete) = (self.schedule.clone(), self.is_incomplete.clone());
        move |result| {
            let is_relevant = |path: &PathBuf| {
                let parent = path.parent().unwrap_or(path);
                let is_in_share = |root: &PathBuf| {
                    path.starts_with(root) && rules::is_visible_below(root, parent)
                };
                !path.starts_with(&data_directory) && roots.iter().any(is_in_share)
            };
            // The limit on watches can also be reached later, when a directory is created.
            is_incomplete.fetch_or(result.is_err(), Ordering::Relaxed);
            if result
                .ok()
                .is_none_or(|event| event.need_rescan() || event.paths.iter().any(is_relevant))
            {
                schedule.report_change();
            }
        }
    }

    pub(super) fn set_mount_points(&mut self, paths: impl IntoIterator<Item = PathBuf>) {
        self.mount_points =
            paths.into_iter().map(|path| (path.clone(), read_location(&path))).collect();
    }

    /// Returns whether a share or a mount point leads elsewhere than when it was recorded.
    pub(super) fn has_target_moved(&self) -> bool {
        let mut targets = self.roots.iter().chain(&self.mount_points);
        targets.any(|(path, location)| read_location(path) != *location)
    }

    /// Returns whether some part of a share is not watched.
    pub(super) fn is_incomplete(&self) -> bool {
        self.is_incomplete.load(Ordering::Relaxed)
    }
}

fn read_location(path: &Path) -> Option<(u64, u64)> {
    path.symlink_metadata().ok().map(|metadata| Stamp::new(&metadata).location())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn watch_limit_that_is_reached_later_makes_the_watcher_incomplete() {
        let watcher = Watcher::new("/data".into(), Arc::new(Schedule::new(Arc::default())));
        let handle_event = watcher.build_handler(vec!["/share".into()]);
        handle_event(Ok(notify::Event::default().add_path("/share/new".into())));
        assert!(!watcher.is_incomplete());
        handle_event(Err(notify::Error::new(notify::ErrorKind::MaxFilesWatch)));
        assert!(watcher.is_incomplete());
    }
}
