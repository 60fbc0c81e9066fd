//! Compares the shares with the file table, and lists the files that have to be read.
//!
//! Every scan covers the whole library. A move, even between shares, is then simply a file that
//! vanished and a file that appeared with the same stamp.

mod moves;
mod successors;

use std::collections::{BTreeSet, HashSet};
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::RwLockUpgradableReadGuard;

pub(super) use self::successors::Predecessors;
use super::entry::{Entry, Record, Stamp, find_absent_mount_point};
use super::file_table::State;
use super::index::Index;
use super::job::Job;
use super::omission::Omissions;
use super::policy::Policy;
use super::term_index::FileId;
use super::walk::{Item, Walk};
use super::withdrawals::Withdrawal;
use super::{Library, OmissionReason, rules};

/// The most mount points that are polled.
const MAX_MOUNT_POINT_COUNT: usize = 32;

/// What a scan found in one share, without the shares inside it.
#[derive(Clone, Default)]
pub(super) struct ShareReport {
    /// The files that are offered without being read.
    pub(super) unchanged_count: u64,
    pub(super) omissions: Omissions,
    pub(super) is_missing: bool,
    has_items: bool,
}

pub(super) struct Scan<'a> {
    library: &'a Library,
    index: &'a Index,
    policy: &'a Policy,
    /// Whether each entry that existed at the start was found unchanged.
    is_seen: Vec<bool>,
    unreadable_paths: Vec<PathBuf>,
    has_moved_share: bool,
    /// Entries with a new path or directory depth, whose terms must be derived again.
    redescribed: Vec<Entry>,
    /// The unchanged entries whose disks have other device numbers now, with their new stamps.
    renumbered: Vec<(FileId, Stamp)>,
    /// The old and the new number of each disk on which a known file was found under another.
    device_changes: HashSet<(u64, u64)>,
    pub(super) jobs: Vec<Job>,
    /// One element for each share.
    pub(super) reports: Vec<ShareReport>,
    pub(super) withdrawals: Vec<Withdrawal>,
    /// See [`Walk::hinted_directories`].
    pub(super) hinted_directories: Vec<(PathBuf, u64)>,
    /// The directories below which the files of an absent disk were.
    pub(super) mount_points: BTreeSet<PathBuf>,
    /// Whether something was left out for a reason that may pass without a notification.
    pub(super) needs_retry: bool,
}

impl<'a> Scan<'a> {
    /// Applies all moves and deletions to the index. Returns `None` if the scan was cancelled.
    pub(super) fn run(
        library: &'a Library,
        policy: &'a Policy,
        predecessors: &mut Predecessors,
    ) -> Option<Self> {
        let index = &library.index;
        predecessors.remove_obsolete(index);
        library.update_share_ids(false);
        let mut scan = Self {
            library,
            index,
            policy,
            is_seen: vec![false; index.table.read().next_id() as usize],
            unreadable_paths: Vec::new(),
            has_moved_share: false,
            redescribed: Vec::new(),
            renumbered: Vec::new(),
            device_changes: HashSet::new(),
            jobs: Vec::new(),
            reports: vec![ShareReport::default(); policy.shares().len()],
            withdrawals: Vec::new(),
            hinted_directories: Vec::new(),
            mount_points: BTreeSet::new(),
            needs_retry: false,
        };
        // The share that was added last is the one that the user is waiting for.
        for share_index in (0..policy.shares().len()).rev() {
            let mut walk = Walk::new(policy, share_index);
            for item in &mut walk {
                if library.schedule.is_cancelled.load(Ordering::Relaxed) {
                    return None;
                }
                scan.visit_item(item, share_index);
            }
            scan.hinted_directories.append(&mut walk.hinted_directories);
        }
        if scan.has_moved_share {
            library.update_share_ids(true);
        }
        if library.schedule.is_cancelled.load(Ordering::Relaxed) {
            return None;
        }
        scan.visit_downloads();
        let moved_entries = scan.match_jobs_with_entries();
        scan.suspect_successors(&moved_entries, predecessors);
        scan.link_edits();
        scan.apply_deletions();
        // A scan that was cancelled before this has left the old numbers for the next.
        for (id, stamp) in std::mem::take(&mut scan.renumbered) {
            let mut table = index.table.write();
            if table.get(id).is_some_and(|slot| slot.entry.stamp.state() == stamp.state()) {
                table.update(id, |slot| slot.entry.stamp = stamp);
            }
        }
        // Freeing the old entries first keeps a move of the whole library from doubling its memory.
        index.table.write().compact();
        index.commit(scan.redescribed.drain(..).map(Record::from_entry));
        *library.moving_hashes.lock() = HashSet::new();
        Some(scan)
    }

    /// Returns whether every file of every share is in the index.
    pub(super) fn is_complete(&self) -> bool {
        self.jobs.is_empty()
            && self.unreadable_paths.is_empty()
            && self.mount_points.is_empty()
            && self.reports.iter().all(|report| report.has_items)
    }

    fn visit_item(&mut self, item: Item, share_index: usize) {
        self.reports[share_index].has_items = true;
        let (path, reason) = match item {
            Item::File(path, stamp) => return self.visit_file(&path, stamp, Some(share_index)),
            Item::Omitted(path, reason) => (path, reason),
            Item::Withdrawn(path, stamp) => {
                self.withdrawals.push(Withdrawal::read(self.policy, &path, stamp, share_index));
                (path, OmissionReason::Withdrawn)
            }
            Item::MovedShare(share) => {
                self.has_moved_share = true;
                (share.path, OmissionReason::Unreadable)
            }
            Item::Unreadable(path, is_transient) => {
                self.needs_retry |= is_transient;
                self.unreadable_paths.push(path.clone());
                (path, OmissionReason::Unreadable)
            }
        };
        // Its entry is kept, so that asking for all files later hashes nothing.
        if reason == OmissionReason::NotRecording
            && let Some((id, slot)) = self.index.table.read().find_by_path(path.as_os_str())
            && !slot.is_download
            && let Some(is_seen) = self.is_seen.get_mut(id as usize)
        {
            *is_seen = true;
        }
        self.reports[share_index].omissions.add(&path, reason);
    }

    /// Visits the downloads that no share has taken, under their own names or new ones.
    fn visit_downloads(&mut self) {
        let mut visited: HashSet<Arc<OsStr>> =
            self.jobs.iter().map(|job| job.path.clone()).collect();
        let records = self.index.restrictions.read().list_downloads();
        let new_paths = self.library.find_moved_downloads().into_iter().map(|(_, path)| path);
        for path in records.into_iter().map(|(path, _)| path).chain(new_paths) {
            if !self.is_path_seen(&path)
                && visited.insert(path.clone())
                && let Some(stamp) = Stamp::read(Path::new(&path))
            {
                self.visit_file(Path::new(&path), stamp, None);
            }
        }
    }

    /// Returns whether the entry at `path` was found unchanged, or is newer than the scan.
    fn is_path_seen(&self, path: &OsStr) -> bool {
        let id = self.index.table.read().find_by_path(path).map(|(id, _)| id);
        id.is_some_and(|id| self.is_seen.get(id as usize).is_none_or(|&is_seen| is_seen))
    }

    fn visit_file(&mut self, path: &Path, stamp: Stamp, share_index: Option<usize>) {
        let directory_depth = self.policy.get_directory_depth(path);
        let restrictions = self.index.restrictions.read();
        let table = self.index.table.upgradable_read();
        let known = table.find_by_path(path.as_os_str()).filter(|(_, slot)| {
            slot.state != State::Unverified
                && slot.entry.stamp.state() == stamp.state()
                && (slot.is_described() || share_index.is_none())
                && !restrictions.has_grant(stamp)
        });
        let Some((id, slot)) = known else {
            return self.jobs.push(Job::new(path, stamp, share_index, directory_depth));
        };
        if let Some(is_seen) = self.is_seen.get_mut(id as usize) {
            *is_seen = true;
        }
        if let Some(share_index) = share_index {
            self.reports[share_index].add_unchanged(path, slot.reason);
            if slot.entry.directory_depth != directory_depth {
                self.redescribed.push(Entry { directory_depth, stamp, ..slot.entry.clone() });
            }
        }
        if slot.entry.stamp.device != stamp.device {
            self.device_changes.insert((slot.entry.stamp.device, stamp.device));
            self.renumbered.push((id, stamp));
        }
        if slot.state == State::Missing {
            RwLockUpgradableReadGuard::upgrade(table)
                .update(id, |slot| slot.state = State::Present);
        }
    }

    fn apply_deletions(&mut self) {
        let pending_paths: HashSet<&OsStr> = self.jobs.iter().map(|job| &*job.path).collect();
        let mut absent_paths = BTreeSet::new();
        let deleted = self.iter_unseen().filter_map(|(_, entry)| {
            if !pending_paths.contains(&*entry.path) && !self.is_unreadable(entry.path()) {
                let Some(mount_point) = self.find_absent_disk(&entry) else {
                    return Some(Record::Remove(entry.path));
                };
                if absent_paths.len() < MAX_MOUNT_POINT_COUNT {
                    absent_paths.insert(mount_point);
                }
            }
            self.index.set_state(&entry, State::Missing);
            None
        });
        self.index.commit(deleted);
        for path in &absent_paths {
            if let Some(share_index) = self.policy.find_share(path) {
                let report = &mut self.reports[share_index];
                match *path == self.policy.shares()[share_index].path {
                    true => report.is_missing = true,
                    false => report.omissions.add(path, OmissionReason::DiskAbsent),
                }
            }
        }
        self.mount_points = absent_paths;
    }

    fn is_unreadable(&self, path: &Path) -> bool {
        self.unreadable_paths.iter().any(|unreadable| path.starts_with(unreadable))
    }

    /// If the absence of `entry` may be that of its disk, returns where that disk would return.
    fn find_absent_disk(&self, entry: &Entry) -> Option<PathBuf> {
        let path = entry.path();
        let record = self.index.restrictions.read().get_download(&entry.path).cloned();
        if !self.policy.is_shared(path) && record.is_none() {
            return None;
        }
        if let Some(share_index) = self.policy.find_share(path)
            && !self.reports[share_index].has_items
        {
            let root = &self.policy.shares()[share_index].path;
            // A share that is a single file has no mount point of its own.
            if root != path || !path.parent().is_some_and(rules::is_canonical) {
                return Some(root.clone());
            }
        }
        let mount_point = find_absent_mount_point(path, entry.stamp.device)?;
        let is_renumbered = |&(old_device, device): &(u64, u64)| {
            old_device == entry.stamp.device && find_absent_mount_point(path, device).is_none()
        };
        (!self.device_changes.iter().any(is_renumbered)).then(|| mount_point.to_owned())
    }

    /// Returns copies of the entries that were not found unchanged.
    fn iter_unseen(&self) -> impl Iterator<Item = (FileId, Entry)> {
        let ids = (0..).zip(&self.is_seen).filter(|(_, is_seen)| !**is_seen);
        ids.filter_map(|(id, _)| Some((id, self.index.table.read().get(id)?.entry.clone())))
    }
}

impl ShareReport {
    fn add_unchanged(&mut self, path: &Path, reason: Option<OmissionReason>) {
        match reason {
            Some(reason) => self.omissions.add(path, reason),
            None => self.unchanged_count += 1,
        }
    }
}
