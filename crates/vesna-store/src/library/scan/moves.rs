//! Recognizes known files among the jobs of a scan, so that they need no hashing.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::hash::{BuildHasher, RandomState};
use std::path::Path;

use super::Scan;
use crate::library::OmissionReason;
use crate::library::entry::{Entry, Record, Stamp};
use crate::library::file_table::{Slot, State};
use crate::library::fingerprint::Subject;
use crate::library::job::{Job, Work};

impl Scan<'_> {
    /// Moves the entries whose files were renamed, and sets the work that each job still needs.
    /// Returns the former entries of the withheld files that it has moved.
    pub(super) fn match_jobs_with_entries(&mut self) -> Vec<Entry> {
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
        for (id, entry) in self.iter_unseen() {
            by_identity.insert(digest_identity(&entry.stamp), id);
            by_version.insert(digest_version(&entry.stamp, &entry.path), id);
        }
        let (mut old_paths, mut kept_paths) = (Vec::new(), HashSet::new());
        let (mut moved_downloads, mut moved_entries) = (Vec::new(), Vec::new());
        let mut jobs = std::mem::take(&mut self.jobs);
        jobs.retain_mut(|job| {
            let table = self.index.table.read();
            let in_place = table.find_by_path(&job.path).map(|(_, slot)| slot);
            let get_moved = |id: Option<&_>| table.get(*id?);
            let find_by_identity = || get_moved(by_identity.get(&digest_identity(&job.stamp)));
            // Without an exact identifier, the name is the better evidence.
            let has_file_id = job.stamp.file_id().is_some();
            let known = (in_place
                .filter(|slot| slot.entry.stamp.identity() == job.stamp.identity()))
            .or_else(|| find_by_identity().filter(|_| has_file_id))
            .or(in_place.filter(|slot| slot.entry.stamp.version() == job.stamp.version()))
            .or_else(|| get_moved(by_version.get(&digest_version(&job.stamp, &job.path))))
            .or_else(find_by_identity);
            let Some(slot) = known else { return true };
            job.work = choose_work(job, slot);
            let (old, is_download) = (slot.entry.clone(), slot.is_download);
            // Renaming a directory touches none of the files in it.
            let is_done = old.stamp.state() == job.stamp.state()
                && (has_file_id || old.path().file_name() == job.path().file_name())
                && slot.state != State::Unverified
                && slot.reason.is_none()
                && slot.is_described();
            if slot.reason.is_some() && old.path != job.path {
                moved_entries.push(old.clone());
            }
            drop(table);
            job.is_new_content = false;
            if old.path == job.path {
                self.device_changes.insert((old.stamp.device, job.stamp.device));
                kept_paths.insert(old.path);
                return true;
            }
            old_paths.push(old.path.clone());
            moved_downloads.extend(is_download.then(|| (old.path.clone(), job.path.clone())));
            self.move_entry(old, job, is_done);
            !is_done
        });
        self.jobs = jobs;
        // A new hard link has the identity of a file that is still there.
        old_paths.retain(|path| !kept_paths.contains(path));
        moved_downloads.retain(|(path, _)| !kept_paths.contains(path));
        *self.library.moving_hashes.lock() = self.redescribed.iter().map(Entry::hash).collect();
        self.index.commit(old_paths.into_iter().map(Record::Remove));
        self.library.follow_downloads(&moved_downloads);
        self.restrict_renamed_edits();
        moved_entries
    }

    /// Gives `old` the path of `job`. Unless `is_done`, it is not offered before the job has run.
    fn move_entry(&mut self, old: Entry, job: &Job, is_done: bool) {
        if let Some(share_index) = job.share_index.filter(|_| is_done) {
            self.reports[share_index].add_unchanged(job.path(), None);
        }
        self.redescribed.push(Entry {
            path: job.path.clone(),
            stamp: job.stamp,
            directory_depth: job.directory_depth,
            description_version: if is_done { old.description_version } else { 0 },
            ..old
        });
    }

    /// Links each file of a collection to the new content that has its path or its identifier.
    pub(super) fn link_edits(&self) {
        if self.iter_unseen().next().is_none() {
            return;
        }
        let listed_hashes = self.library.list_member_hashes();
        if listed_hashes.is_empty() {
            return;
        }
        let new_jobs = self.jobs.iter().filter(|job| job.is_new_content);
        let withdrawn_files = self.withdrawals.iter().flat_map(|withdrawal| &withdrawal.files);
        let by_path: HashMap<_, _> = (new_jobs.map(|job| (job.path(), job.stamp)))
            .chain(withdrawn_files.map(|(path, stamp)| (path.as_path(), *stamp)))
            .collect();
        let by_id: HashMap<_, _> = (by_path.iter())
            .filter_map(|(path, stamp)| Some((stamp.get_any_id()?, (path, stamp))))
            .collect();
        for (_, entry) in self.iter_unseen() {
            // A hint alone may be that of another file.
            let renamed =
                (entry.stamp.get_any_id().and_then(|id| by_id.get(&id))).filter(|(path, stamp)| {
                    stamp.file_id().is_some() || path.parent() == entry.path().parent()
                });
            if let Some(&stamp) = renamed.map(|file| file.1).or(by_path.get(entry.path()))
                && Stamp::read(entry.path())
                    .is_none_or(|own| own.version() != entry.stamp.version())
            {
                let hash = entry.hash();
                self.index.update_restrictions(&entry.path, None, |restrictions| {
                    restrictions.link_edit(hash, listed_hashes.contains(&hash), stamp)
                });
            }
        }
    }

    /// Marks each restricted or approved file with both a new name and new content, as after a retag.
    fn restrict_renamed_edits(&self) {
        let new_jobs = self.jobs.iter().filter(|job| job.is_new_content);
        let file_ids: HashSet<u64> = new_jobs.filter_map(|job| job.stamp.get_any_id()).collect();
        for (_, entry) in self.iter_unseen() {
            let Some(file_id) = entry.stamp.get_any_id().filter(|id| file_ids.contains(id)) else {
                continue;
            };
            let subject =
                entry.stamp.file_id().map_or(Subject::FileIdHint(file_id), Subject::FileId);
            self.index.update_restrictions(&entry.path, None, |restrictions| {
                restrictions.link_renamed_edit(&entry);
                for id in restrictions.find_restrictions(Subject::Content(entry.hash())) {
                    restrictions.add_mark(id, subject);
                }
            });
        }
    }
}

/// Returns the work for a file that has the size and the modification time of `old`.
fn choose_work(job: &Job, old: &Slot) -> Work {
    let was_touched = old.entry.stamp.was_touched(&job.stamp);
    if old.state == State::Unverified
        || (was_touched && old.reason == Some(OmissionReason::Changed))
    {
        Work::Hash
    } else if !was_touched || old.entry.path != job.path {
        // A rename explains a new change time. Without one, the file may have been written to.
        Work::Sample
    } else if old.reason.is_some() {
        Work::Hash
    } else {
        Work::SampleThenHash
    }
}
