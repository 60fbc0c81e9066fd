//! Finds the new files that may be edits of withheld ones, although no exact identifier shows that.
//!
//! An editor may replace a file's inode and change its name, in steps that different scans see.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::Scan;
use crate::library::OmissionReason;
use crate::library::entry::{Entry, Stamp};
use crate::library::file_table::State;
use crate::library::fingerprint::Subject;
use crate::library::index::Index;
use crate::library::job::Job;

/// For how long an editor that has renamed a file to a backup may take to create its edit.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(120);

/// A shorter unfinished file may be only a header, with which unrelated files begin too.
const MIN_DISTINCT_SIZE: u64 = 4096;

/// The withheld files that earlier scans have seen, and that have no entry.
#[derive(Default)]
pub(in crate::library) struct Predecessors {
    /// The files that are withheld once they are read.
    unread_files: HashMap<Arc<OsStr>, Stamp>,
    /// The paths that a withheld file has left, and when.
    vacated_paths: HashMap<Arc<OsStr>, Instant>,
    /// Whether `unread_files` is known. Until then, only the marks of the last run are.
    is_initialized: bool,
}

impl Predecessors {
    /// Returns the paths of the withheld files of `jobs` that `index` does not have. Only an entry
    /// records such a file across a restart, so it is read without a quiet period, unless it is
    /// shorter than [`MIN_DISTINCT_SIZE`].
    pub(in crate::library) fn set_unread_files(
        &mut self,
        jobs: &[Job],
        index: &Index,
    ) -> HashSet<Arc<OsStr>> {
        let is_withheld = |job: &&Job| {
            job.is_new_content
                && (job.related_withdrawal.is_some() || job.is_restricted_edit(index))
        };
        let files = jobs.iter().filter(is_withheld).map(|job| (job.path.clone(), job.stamp));
        (self.unread_files, self.is_initialized) = (files.collect(), true);
        self.mark_short_files(index);
        (self.unread_files.iter())
            .filter(|(_, stamp)| stamp.size >= MIN_DISTINCT_SIZE)
            .map(|(path, _)| path.clone())
            .filter(|path| index.get_entry(path).is_none())
            .collect()
    }

    /// Records the short files that are still unread for the next run, without their content.
    pub(in crate::library) fn mark_short_files(&mut self, index: &Index) {
        self.remove_obsolete(index);
        let (mut subjects, mut file_counts) = (Vec::new(), HashMap::new());
        for (path, stamp) in self.unread_files.iter().filter(|file| file.1.size < MIN_DISTINCT_SIZE)
        {
            if let Some((parent, id)) = Path::new(path).parent().zip(stamp.get_any_id()) {
                let file_count = file_counts.entry(parent).or_default();
                subjects
                    .extend([Subject::UnreadFile(id), Subject::UnreadParent(parent, *file_count)]);
                *file_count += 1;
            }
        }
        index.update_restrictions(OsStr::new(""), None, |restrictions| {
            restrictions.set_unread_marks(subjects)
        });
    }

    /// Removes the files that `index` has by now, and the paths whose timeout has passed.
    pub(super) fn remove_obsolete(&mut self, index: &Index) {
        self.unread_files.retain(|path, stamp| {
            index.get_entry(path).is_none_or(|entry| entry.stamp.state() != stamp.state())
        });
        self.vacated_paths.retain(|path, vacated_at| {
            vacated_at.elapsed() < REPLACEMENT_TIMEOUT && index.get_entry(path).is_none()
        });
    }
}

impl Scan<'_> {
    /// Makes each new file wait for a review that has the path or the identifier of a withheld
    /// file, or the directory or the name of one that has vanished. `moved_entries` are the former
    /// entries of the files that were found under other paths.
    pub(super) fn suspect_successors(
        &self,
        moved_entries: &[Entry],
        predecessors: &mut Predecessors,
    ) {
        let new_jobs = self.jobs.iter().filter(|job| job.is_new_content);
        let mut files = predecessors.unread_files.clone();
        for job in new_jobs.clone() {
            if files.get(&job.path).is_some_and(|stamp| stamp.state() == job.stamp.state()) {
                files.remove(&job.path);
            }
        }
        let mut files = Vec::from_iter(files);
        for (id, entry) in self.iter_unseen().filter(|(_, entry)| self.withholds_edits(entry)) {
            let was_present =
                self.index.table.read().get(id).is_some_and(|slot| slot.state != State::Missing);
            if !self.is_unreadable(entry.path())
                && !entry.is_unchanged_on_disk()
                && (was_present || self.find_absent_disk(&entry).is_none())
            {
                files.push((entry.path, entry.stamp));
            }
        }
        let moved_entries = moved_entries.iter().filter(|entry| self.withholds_edits(entry));
        let vacated_paths = &mut predecessors.vacated_paths;
        vacated_paths.extend(moved_entries.map(|entry| (entry.path.clone(), Instant::now())));
        vacated_paths.extend(files.iter().map(|(path, _)| (path.clone(), Instant::now())));
        let mut parents = match predecessors.is_initialized {
            true => HashSet::new(),
            false => self.list_vacated_parents(),
        };
        if vacated_paths.is_empty() && parents.is_empty() {
            return;
        }

        let new_ids: HashSet<_> = new_jobs.clone().filter_map(|job| job.stamp.file_id()).collect();
        let file_ids: HashSet<_> = files.iter().filter_map(|file| file.1.get_any_id()).collect();
        let vanished_files = (files.iter())
            .filter(|(_, stamp)| stamp.file_id().is_none_or(|id| !new_ids.contains(&id)))
            .map(|(path, stamp)| (Path::new(path), stamp))
            .filter(|(path, _)| Stamp::read(path).is_none());
        let mut stamps_by_name = HashMap::<_, Vec<_>>::new();
        for (path, stamp) in vanished_files {
            parents.insert(path.parent());
            stamps_by_name.entry(path.file_name()).or_default().push(stamp);
        }
        for job in new_jobs.filter(|job| job.share_index.is_some()) {
            let mut namesakes = stamps_by_name.get(&job.path().file_name()).into_iter().flatten();
            let matches_vanished_file = parents.contains(&job.path().parent())
                || namesakes.any(|stamp| !job.stamp.is_older_than(stamp));
            let is_successor = vacated_paths.contains_key(&job.path)
                || job.stamp.get_any_id().is_some_and(|id| file_ids.contains(&id))
                || (matches_vanished_file && !job.is_in_place_edit(self.index));
            if is_successor && !job.is_restricted_edit(self.index) {
                self.index.update_restrictions(&job.path, None, |restrictions| {
                    restrictions.suspect_file(job.stamp);
                });
            }
        }
    }

    /// Returns the directories of jobs that have lost a file of [`Predecessors::mark_short_files`].
    fn list_vacated_parents(&self) -> HashSet<Option<&Path>> {
        let restrictions = self.index.restrictions.read();
        let is_marked = |subject| !restrictions.find_decisions(subject).is_empty();
        let mut file_counts = HashMap::new();
        for job in &self.jobs {
            let was_unread = job.stamp.get_any_id().map(Subject::UnreadFile).is_some_and(is_marked);
            *file_counts.entry(job.path().parent()).or_default() += u64::from(was_unread);
        }
        file_counts.retain(|parent, count| {
            parent.is_some_and(|parent| is_marked(Subject::UnreadParent(parent, *count)))
        });
        file_counts.into_keys().collect()
    }

    /// Returns whether `entry` is withheld because it may be private, as may each edit of it.
    fn withholds_edits(&self, entry: &Entry) -> bool {
        let restrictions = self.index.restrictions.read();
        restrictions.find_reason(entry).is_some_and(|reason| {
            !matches!(reason, OmissionReason::Unreviewed | OmissionReason::Changed)
                || restrictions.is_suspected(entry.hash())
        })
    }
}
