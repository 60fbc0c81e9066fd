//! Compares the shares with the catalog, and lists the files that need hashing.
//!
//! Every scan covers the whole library. A move, even between shares, is then simply a file that
//! vanished and a file that appeared with the same stamp.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use vesna_proto::MAX_FILE_SIZE;
use walkdir::WalkDir;

use super::catalog::{Slot, State};
use super::entry::{Entry, Stamp};
use super::index::Index;
use super::log::Record;
use super::reader::OpenFile;
use super::rules;
use super::term_index::FileId;
use crate::Progress;

/// A file that is new or has changed.
pub(super) struct Job {
    pub(super) path: Arc<OsStr>,
    pub(super) stamp: Stamp,
    /// The position of its share among the roots, or `None` for a download outside the shares.
    pub(super) share: Option<usize>,
}

pub(super) struct Scan<'a> {
    index: &'a Index,
    roots: &'a [PathBuf],
    /// Whether each entry that existed at the start was found unchanged.
    is_seen: Vec<bool>,
    unreadable_paths: Vec<PathBuf>,
    pub(super) jobs: Vec<Job>,
    /// One element for each root.
    pub(super) progress: Vec<Progress>,
}

impl<'a> Scan<'a> {
    /// Applies all moves and deletions to `index`. Returns `None` if `is_cancelled` was set.
    pub(super) fn run(
        index: &'a Index,
        roots: &'a [PathBuf],
        is_cancelled: &AtomicBool,
    ) -> Option<Self> {
        let mut scan = Self {
            index,
            roots,
            is_seen: vec![false; index.catalog.read().next_id() as usize],
            unreadable_paths: Vec::new(),
            jobs: Vec::new(),
            progress: vec![Progress::default(); roots.len()],
        };
        // The share that was added last is the one that the user is waiting for.
        for share in (0..roots.len()).rev() {
            scan.walk_share(share, is_cancelled)?;
        }
        scan.visit_downloads();
        scan.drop_repeated_jobs();
        let moved = scan.remove_moved();
        scan.apply_deletions();
        // Freeing the old entries first keeps a move of the whole library from doubling its memory.
        index.catalog.write().compact();
        index.commit(moved.into_iter().map(Record::from_entry));
        for job in &scan.jobs {
            if let Some(share) = job.share {
                scan.progress[share].total_bytes += job.stamp.size;
            }
        }
        Some(scan)
    }

    fn walk_share(&mut self, share: usize, is_cancelled: &AtomicBool) -> Option<()> {
        for item in WalkDir::new(&self.roots[share]).into_iter().filter_entry(rules::is_scanned) {
            if is_cancelled.load(Ordering::Relaxed) {
                return None;
            }
            let file = item.and_then(|item| match item.file_type().is_file() {
                true => Ok(Some((Stamp::new(&item.metadata()?), item))),
                false => Ok(None),
            });
            match file {
                Ok(Some((stamp, item))) => self.visit_file(item.path(), stamp, Some(share)),
                Ok(None) => {}
                Err(error)
                    if error.io_error().map(io::Error::kind) == Some(io::ErrorKind::NotFound) => {}
                Err(error) => {
                    self.progress[share].total_file_count += 1;
                    self.progress[share].skipped_file_count += 1;
                    self.unreadable_paths.push(error.path().unwrap_or(&self.roots[share]).into());
                }
            }
        }
        Some(())
    }

    fn visit_downloads(&mut self) {
        let downloads: Vec<_> =
            self.iter_unseen(|slot| slot.entry.download_name.is_some()).collect();
        for (_, entry) in downloads {
            if let Some(stamp) = Stamp::read(entry.path()) {
                self.visit_file(entry.path(), stamp, None);
            }
        }
    }

    fn visit_file(&mut self, path: &Path, stamp: Stamp, share: Option<usize>) {
        let is_unchanged = self.mark_if_unchanged(path, stamp);
        let is_too_large = stamp.size > MAX_FILE_SIZE;
        if let Some(share) = share {
            self.progress[share].total_file_count += 1;
            self.progress[share].indexed_file_count += u64::from(is_unchanged);
            self.progress[share].skipped_file_count += u64::from(is_too_large);
        }
        if !is_unchanged && !is_too_large {
            self.jobs.push(Job { path: path.as_os_str().into(), stamp, share });
        }
    }

    fn mark_if_unchanged(&mut self, path: &Path, stamp: Stamp) -> bool {
        let catalog = self.index.catalog.upgradable_read();
        let Some((id, slot)) = catalog.find_by_path(path.as_os_str()) else { return false };
        if slot.state == State::Unverified || slot.entry.stamp.identity() != stamp.identity() {
            return false;
        }
        if slot.state == State::Missing || slot.entry.stamp.device != stamp.device {
            parking_lot::RwLockUpgradableReadGuard::upgrade(catalog).update(id, |slot| {
                (slot.state, slot.entry.stamp) = (State::Present, stamp);
            });
        }
        if let Some(is_seen) = self.is_seen.get_mut(id as usize) {
            *is_seen = true;
        }
        true
    }

    /// A file is visited twice if one share contains another, or if it is a changed download.
    fn drop_repeated_jobs(&mut self) {
        let mut paths = HashSet::new();
        self.jobs.retain(|job| {
            let is_first = paths.insert(job.path.clone());
            if let Some(share) = job.share.filter(|_| !is_first) {
                self.progress[share].indexed_file_count += 1;
            }
            is_first
        });
    }

    /// Removes the entries whose files were renamed, moved or remounted, and their jobs. Returns
    /// the entries with their new paths and stamps.
    fn remove_moved(&mut self) -> Vec<Entry> {
        if self.jobs.is_empty() {
            return Vec::new();
        }
        // Keys are 64-bit digests, because a whole library may move at once.
        let hasher = RandomState::new();
        let digest_identity = |stamp: &Stamp| hasher.hash_one(stamp.identity());
        let digest_version = |stamp: &Stamp, path: &OsStr| {
            hasher.hash_one((stamp.version(), Path::new(path).file_name()))
        };
        let (mut by_identity, mut by_version) = (HashMap::new(), HashMap::new());
        for (id, entry) in self.iter_unseen(|slot| slot.state != State::Unverified) {
            by_identity.insert(digest_identity(&entry.stamp), id);
            by_version.insert(digest_version(&entry.stamp, &entry.path), id);
        }
        let mut moved = Vec::new();
        let mut old_paths = Vec::new();
        self.jobs.retain(|job| {
            let same_file = by_identity.get(&digest_identity(&job.stamp));
            let id = same_file.or(by_version.get(&digest_version(&job.stamp, &job.path)));
            let Some(old) =
                id.and_then(|&id| Some(self.index.catalog.read().get(id)?.entry.clone()))
            else {
                return true;
            };
            let mut entry = Entry { path: job.path.clone(), stamp: job.stamp, ..old.clone() };
            if entry.path().file_name() != old.path().file_name() {
                entry.download_name = None;
            }
            // Another inode with the same name, size and time is almost certainly a copy.
            let is_same_content = same_file.is_some()
                || OpenFile::open(entry.clone(), self.index)
                    .is_ok_and(|mut file| file.verify_sample());
            // Outside the shares, a path stays in the library only while it holds its download.
            if !is_same_content || (job.share.is_none() && entry.path != old.path) {
                return true;
            }
            if let Some(share) = job.share {
                self.progress[share].indexed_file_count += 1;
            }
            old_paths.push(old.path);
            moved.push(entry);
            false
        });
        self.index.commit(old_paths.into_iter().map(Record::Remove));
        moved
    }

    fn apply_deletions(&self) {
        let mut pending_paths = None;
        let deleted = self.iter_unseen(|_| true).filter_map(|(_, entry)| {
            let pending_paths: &HashSet<&OsStr> = pending_paths
                .get_or_insert_with(|| self.jobs.iter().map(|job| &*job.path).collect());
            if pending_paths.contains(&*entry.path) || self.is_unreachable(&entry) {
                self.index.set_state(&entry, State::Missing);
                return None;
            }
            Some(Record::Remove(entry.path))
        });
        self.index.commit(deleted);
    }

    /// Returns whether the absence of `entry` may be that of its disk.
    fn is_unreachable(&self, entry: &Entry) -> bool {
        let path = entry.path();
        let share = self.roots.iter().position(|root| rules::is_in_share(root, path));
        if share.is_none() && entry.download_name.is_none() {
            return false;
        }
        let is_on_other_device = || {
            let ancestor = path.ancestors().find_map(|ancestor| fs::metadata(ancestor).ok());
            ancestor.is_none_or(|metadata| Stamp::new(&metadata).device != entry.stamp.device)
        };
        share.is_some_and(|share| self.progress[share].total_file_count == 0)
            || self.unreadable_paths.iter().any(|unreadable| path.starts_with(unreadable))
            || is_on_other_device()
    }

    /// Returns copies of the selected entries that were not found unchanged.
    fn iter_unseen(&self, is_selected: fn(&Slot) -> bool) -> impl Iterator<Item = (FileId, Entry)> {
        (0..).zip(&self.is_seen).filter(|(_, is_seen)| !**is_seen).filter_map(move |(id, _)| {
            let catalog = self.index.catalog.read();
            Some((id, catalog.get(id).filter(|slot| is_selected(slot))?.entry.clone()))
        })
    }
}
