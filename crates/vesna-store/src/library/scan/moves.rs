//! Recognizes known files among the jobs of a scan, so that they need no hashing.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::hash::{BuildHasher, RandomState};
use std::path::Path;

use super::Scan;
use crate::library::catalog::State;
use crate::library::entry::{Entry, Stamp};
use crate::library::job::{Job, Work};
use crate::library::log::Record;

impl Scan<'_> {
    /// Moves the entries whose files were renamed, and sets the work that each job still needs.
    pub(super) fn match_jobs_with_entries(&mut self) {
        if self.jobs.is_empty() {
            return;
        }
        // Keys are 64-bit digests, because a whole library may move at once.
        let hasher = RandomState::new();
        let digest_identity = |stamp: &Stamp| hasher.hash_one(stamp.identity());
        let digest_version = |stamp: &Stamp, path: &OsStr| {
            hasher.hash_one((stamp.version(), Path::new(path).file_name()))
        };
        let (mut by_identity, mut by_version) = (HashMap::new(), HashMap::new());
        for (id, entry) in self.iter_unseen(|_| true) {
            by_identity.insert(digest_identity(&entry.stamp), id);
            by_version.insert(digest_version(&entry.stamp, &entry.path), id);
        }
        let (mut old_paths, mut kept_paths) = (Vec::new(), HashSet::new());
        let mut jobs = std::mem::take(&mut self.jobs);
        jobs.retain_mut(|job| {
            let catalog = self.index.catalog.read();
            let in_place = catalog.find_by_path(&job.path).map(|(_, slot)| slot);
            // Outside the shares, a path stays in the library only while it holds its download.
            let get_moved =
                |id: Option<&_>| catalog.get(*id?).filter(|_| job.share_index.is_some());
            let known = (in_place
                .filter(|slot| slot.entry.stamp.identity() == job.stamp.identity()))
            .or_else(|| get_moved(by_identity.get(&digest_identity(&job.stamp))))
            .or(in_place.filter(|slot| slot.entry.stamp.version() == job.stamp.version()))
            .or_else(|| get_moved(by_version.get(&digest_version(&job.stamp, &job.path))));
            let Some((old, state)) = known.map(|slot| (slot.entry.clone(), slot.state)) else {
                return true;
            };
            drop(catalog);
            job.work = choose_work(job, &old, state);
            job.is_new_content = false;
            if old.path == job.path {
                kept_paths.insert(old.path);
                return true;
            }
            old_paths.push(old.path.clone());
            self.move_entry(old, job)
        });
        self.jobs = jobs;
        // A new hard link has the identity of a file that is still there.
        old_paths.retain(|path| !kept_paths.contains(path));
        self.index.commit(old_paths.into_iter().map(Record::Remove));
    }

    /// Gives `old` the path of `job`, and returns whether the file must still be read.
    fn move_entry(&mut self, old: Entry, job: &Job) -> bool {
        // Renaming a directory touches none of the files in it.
        let is_untouched = old.stamp.state() == job.stamp.state() && old.is_described();
        let mut entry = Entry {
            path: job.path.clone(),
            stamp: job.stamp,
            directory_depth: job.directory_depth,
            // Moving a download into a share is the user's way of adding it to the library.
            download: old.download.filter(|_| self.policy.find_rule(old.path()).is_some()),
            ..old
        };
        let is_done = is_untouched && entry.is_described();
        match job.share_index {
            Some(share_index) if is_done => self.reports[share_index].add_unchanged(&entry),
            _ => entry.description_version = 0,
        }
        self.redescribed.push(entry);
        !is_done
    }
}

/// Returns the work for a file that has the size and the modification time of `old`.
fn choose_work(job: &Job, old: &Entry, state: State) -> Work {
    // A rename explains a new change time. Without one, the file may have been written to.
    let may_be_rewritten = old.path == job.path && old.stamp.was_touched(&job.stamp);
    if state == State::Unverified || old.is_withheld {
        Work::Hash
    } else if !may_be_rewritten {
        Work::Sample
    } else if old.download.is_some() {
        Work::Hash
    } else {
        Work::SampleThenHash
    }
}
