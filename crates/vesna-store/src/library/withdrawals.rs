//! Keeps the restrictions on their files after each walk, and expires those that have none.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use vesna_proto::ContentHash;
use walkdir::WalkDir;

use super::draft::read_file_id;
use super::entry::Stamp;
use super::file_table::Slot;
use super::fingerprint::{Fingerprint, Subject};
use super::index::Index;
use super::job::{Job, Work};
use super::open::open_regular_file;
use super::policy::{Policy, Rule};
use super::private_directories::{PrivateDirectories, read_parent_id, read_sample};
use super::restrictions::{DecisionId, Restrictions, Verdict};
use super::scan::Scan;
use super::sketch::MIN_SKETCHED_LEN;
use super::suspected_directories::{follow_directories, migrate_identifiers, read_directory_hint};
use super::{Library, OmissionReason, rules};

/// A withdrawn file or directory, as a walk has found it.
pub(super) struct Withdrawal {
    path: PathBuf,
    stamp: Stamp,
    share_index: usize,
    /// The files at and below `path` of which the share would take a copy.
    pub(super) files: Vec<(PathBuf, Stamp)>,
}

impl Withdrawal {
    pub(super) fn read(policy: &Policy, path: &Path, stamp: Stamp, share_index: usize) -> Self {
        let all_files = policy.shares().iter().any(|share| share.all_files && !share.is_file);
        let is_included = |entry: &walkdir::DirEntry| {
            !matches!(policy.get_rule(entry.path().as_os_str()), Some(Rule::Share(_)))
                && match entry.file_type().is_dir() {
                    true => !rules::is_data_directory(entry.path()),
                    false => entry.depth() == 0 || all_files || rules::is_recording(entry.path()),
                }
        };
        let entries = WalkDir::new(path).follow_root_links(false).into_iter();
        let files = (entries.filter_entry(is_included).flatten())
            .filter_map(|entry| Some((Stamp::read(entry.path())?, entry.into_path())))
            .filter(|(stamp, _)| (1..=vesna_proto::MAX_FILE_SIZE).contains(&stamp.size))
            .map(|(stamp, path)| (path, stamp));
        Self { path: path.into(), stamp, share_index, files: files.collect() }
    }

    /// Marks the current path and identifier, and adds a job for each file that is not read yet.
    fn update_marks(
        &self,
        policy: &Policy,
        name_hints: &[Subject<'_>],
        restrictions: &mut Restrictions,
        jobs: &mut Vec<Job>,
    ) {
        let identifiers = || Subject::iter_identifiers(&self.path, self.stamp.file_id());
        for id in restrictions.find_ids(Verdict::Withdrawn, identifiers()) {
            (identifiers().chain([Subject::Name(&self.path)]).chain(read_parent_id(&self.path)))
                .chain(self.stamp.file_id_hint().map(Subject::FileIdHint))
                .chain(read_directory_hint(&self.path))
                .chain(name_hints.iter().copied())
                .for_each(|subject| restrictions.add_mark(id, subject));
            restrictions.add_mark(id, Subject::Share(&policy.shares()[self.share_index].path));
            for &(ref path, stamp) in &self.files {
                restrictions.mark_withdrawn_file(id, stamp);
                let is_hashed = restrictions.has_mark(id, Subject::State(stamp));
                let member = Subject::Member { directory: &self.path, path, size: stamp.size };
                if *path != self.path
                    && !(is_hashed && restrictions.has_mark(id, member))
                    && let Some(sample) = read_sample(path, stamp.size)
                {
                    restrictions.add_mark(id, member);
                    restrictions.add_mark(id, Subject::Sample(&sample));
                }
                let is_sketched = stamp.size < MIN_SKETCHED_LEN
                    || restrictions.has_mark(id, Subject::SketchedState(stamp));
                if !(is_hashed && is_sketched) {
                    let job = Job::new(path, stamp, Some(self.share_index), 0);
                    jobs.push(Job { work: Work::Withdraw(id), is_new_content: false, ..job });
                }
            }
        }
    }
}

/// The number of withdrawn files with each name.
#[derive(Default)]
struct NameCounts<'a>(HashMap<Option<&'a OsStr>, u64>);

impl<'a> NameCounts<'a> {
    /// Counts the files of `withdrawal`, and returns the [`Subject::NameHint`] of each.
    fn add_files(&mut self, withdrawal: &'a Withdrawal) -> Vec<Subject<'a>> {
        let add_file = |(path, _): &'a (PathBuf, Stamp)| {
            let count = self.0.entry(path.file_name()).or_default();
            *count += 1;
            Subject::NameHint(path, *count - 1)
        };
        withdrawal.files.iter().map(add_file).collect()
    }

    fn get_count(&self, path: &Path) -> u64 {
        self.0.get(&path.file_name()).copied().unwrap_or(0)
    }
}

impl Library {
    /// Applies the findings of `scan` to the restrictions. Returns `None` if the scan is outdated.
    pub(super) fn update_restrictions(&self, policy: &Policy, scan: &mut Scan<'_>) -> Option<()> {
        let mut transaction = self.begin_transaction();
        // A command since the start of the scan may have marked what the walk has not seen.
        if self.schedule.is_cancelled.load(Ordering::Relaxed) {
            return None;
        }
        let mut draft = self.create_draft();
        if draft.restrictions.has_decisions() {
            let mut name_counts = NameCounts::default();
            for withdrawal in &scan.withdrawals {
                let name_hints = name_counts.add_files(withdrawal);
                withdrawal.update_marks(
                    policy,
                    &name_hints,
                    &mut draft.restrictions,
                    &mut scan.jobs,
                );
            }
            self.withdraw_successors(policy, scan, &mut draft.restrictions);
            let paths = scan.withdrawals.iter().map(|found| Subject::from_path(&found.path));
            let found_ids = draft.restrictions.find_ids(Verdict::Withdrawn, paths);
            suspect_replacements(
                scan,
                &self.index,
                &found_ids,
                &name_counts,
                &mut draft.restrictions,
            );
            migrate_identifiers(scan, &mut draft.restrictions);
            follow_directories(scan, &found_ids, &mut draft.restrictions);
            self.mark_private_parents(scan, &mut draft.restrictions);
            self.require_reviews(policy, &mut scan.jobs, &mut draft.restrictions);
            let seen = self.list_seen_fingerprints(policy, scan, &draft.restrictions);
            let has_erased = draft.restrictions.has_erased_decisions();
            let has_unread_file = has_erased && scan.jobs.iter().any(may_be_edit);
            let (is_complete, now_unix_s) = (scan.is_complete(), self.get_unix_time());
            draft.restrictions.expire_decisions(&seen, is_complete, has_unread_file, now_unix_s);
            transaction.apply_draft(draft);
            self.schedule.lock().is_purge_requested |= has_erased && !has_unread_file;
        }
        Some(())
    }

    /// Marks the directory of each withdrawal for as long as it has no other known file.
    fn mark_private_parents(&self, scan: &Scan<'_>, restrictions: &mut Restrictions) {
        if scan.withdrawals.is_empty() {
            return;
        }
        let parents = scan.withdrawals.iter().filter_map(|withdrawal| withdrawal.path.parent());
        let mut private_parents: HashSet<&Path> = parents.collect();
        self.index.visit_slots(&[], |slot, _| {
            if slot.reason.is_none() && !private_parents.is_empty() {
                slot.entry.path().ancestors().for_each(|path| _ = private_parents.remove(path));
            }
        });
        let unread_directories: HashSet<&Path> = (scan.jobs.iter())
            .filter(|job| !matches!(job.work, Work::Withdraw(_)))
            .flat_map(|job| job.path().ancestors().skip(1))
            .collect();
        for Withdrawal { path, .. } in &scan.withdrawals {
            let Some(parent) = path.parent() else { continue };
            for id in restrictions.find_ids(Verdict::Withdrawn, [Subject::from_path(path)]) {
                if !private_parents.contains(parent) {
                    restrictions.remove_mark(id, Subject::PrivateParent(parent));
                } else if !unread_directories.contains(parent) {
                    restrictions.add_mark(id, Subject::PrivateParent(parent));
                }
            }
        }
    }

    /// Makes the files of `jobs` that are in [`PrivateDirectories`] wait for a review.
    fn require_reviews(&self, policy: &Policy, jobs: &mut [Job], restrictions: &mut Restrictions) {
        let mut directories = PrivateDirectories::new(policy, restrictions);
        let is_unindexed =
            |job: &&Job| job.is_new_content && self.index.get_entry(&job.path).is_none();
        if !jobs.is_empty() && policy.has_withdrawals() {
            self.index.iter_entries().for_each(|entry| directories.add_entry(&entry));
            for job in jobs.iter().filter(|job| !matches!(job.work, Work::Withdraw(_))) {
                directories.add_file(job.path(), job.stamp.size);
            }
            for job in jobs.iter().filter(is_unindexed) {
                directories.add_unindexed_file(job.path(), job.stamp);
            }
        }
        let mut copied_jobs = Vec::new();
        for job in jobs.iter_mut() {
            let find_by_hint =
                || job.is_new_content.then(|| directories.find_by_hint(job.path(), job.stamp))?;
            job.related_withdrawal = directories.find_withdrawal(job.path()).or_else(find_by_hint);
            if job.related_withdrawal.is_none()
                && directories.is_in_copy_target(job.path(), job.stamp)
                && is_unindexed(&&*job)
            {
                copied_jobs.push(job);
            }
        }
        // The mark outlasts this scan, after which the member has an entry.
        for job in copied_jobs {
            job.related_withdrawal = restrictions.suspect_file(job.stamp);
        }
        for job in jobs.iter().filter(|job| job.related_withdrawal.is_some()) {
            restrictions.remove_implied_grant(job.stamp);
        }
    }

    /// Withdraws each path that has neither the path nor the identifier of a withdrawn one, but its
    /// name, and either its parent or only files of its own. That is a file which was saved anew
    /// while its directory was renamed, or a copy of a directory.
    fn withdraw_successors(
        &self,
        policy: &Policy,
        scan: &Scan<'_>,
        restrictions: &mut Restrictions,
    ) {
        let mut candidates: Vec<(PathBuf, Subject<'_>)> = Vec::new();
        for job in scan.jobs.iter().filter(|job| job.is_new_content && job.share_index.is_some()) {
            if restrictions.is_marked(restrictions.compute_fingerprint(Subject::Name(job.path())))
                && !restrictions.has_grant(job.stamp)
            {
                let parent_id = job.path().parent().and_then(read_file_id).map(Subject::ParentId);
                candidates.extend(parent_id.map(|id| (job.path().into(), id)));
            }
        }
        let directories = self.list_copied_directories(policy).into_iter();
        candidates.extend(directories.map(|(path, hash)| (path, Subject::Content(hash))));
        for (path, subject) in candidates {
            for id in restrictions.find_ids(Verdict::Withdrawn, [Subject::Name(&path)]) {
                if restrictions.has_mark(id, subject) {
                    restrictions.add_mark(id, Subject::from_path(&path));
                }
            }
        }
    }

    /// Returns each directory below a share whose indexed files are all withdrawn copies, with the
    /// hash of one of them.
    fn list_copied_directories(&self, policy: &Policy) -> HashMap<PathBuf, ContentHash> {
        let is_copy = |slot: &Slot| slot.reason == Some(OmissionReason::WithdrawnCopy);
        let mut directories = HashMap::new();
        self.index.visit_slots(&[], |slot, _| {
            if is_copy(slot) {
                let paths = policy.iter_inner_directories(slot.entry.path());
                directories.extend(paths.map(|path| (path.to_owned(), slot.entry.hash())));
            }
        });
        if !directories.is_empty() {
            self.index.visit_slots(&[], |slot, _| {
                if !is_copy(slot) {
                    slot.entry.path().ancestors().for_each(|path| _ = directories.remove(path));
                }
            });
        }
        directories
    }

    fn list_seen_fingerprints(
        &self,
        policy: &Policy,
        scan: &Scan<'_>,
        restrictions: &Restrictions,
    ) -> HashSet<Fingerprint> {
        let shares = policy.shares().iter().map(|share| Subject::Share(&share.path));
        let mut name_counts = NameCounts::default();
        let withdrawals = scan.withdrawals.iter().flat_map(|withdrawal| {
            let states = (withdrawal.files.iter())
                .flat_map(|&(_, stamp)| [Subject::State(stamp), Subject::SketchedState(stamp)]);
            let stamps = withdrawal.files.iter().map(|&(_, stamp)| stamp).chain([withdrawal.stamp]);
            (Subject::iter_identifiers(&withdrawal.path, withdrawal.stamp.file_id()).chain(states))
                .chain(stamps.filter_map(|stamp| stamp.file_id_hint().map(Subject::FileIdHint)))
                .chain(withdrawal.stamp.file_id_hint().map(Subject::DirectoryIdHint))
                .chain(name_counts.add_files(withdrawal))
        });
        let directories =
            scan.hinted_directories.iter().map(|&(_, hint)| Subject::DirectoryIdHint(hint));
        let unread_files = scan.jobs.iter().flat_map(|&Job { stamp, .. }| {
            let subjects = [Subject::State(stamp), Subject::Size(stamp.size)];
            (subjects.into_iter().chain(stamp.file_id().map(Subject::FileId)))
                .chain(Subject::from_suspected_file(stamp))
        });
        // The approval of a copy leaves only the mark on the identifier of its download.
        let downloads = restrictions.list_downloads().into_iter().flat_map(|(_, record)| {
            record
                .extension
                .file_id
                .filter(|_| !record.is_shared)
                .into_iter()
                .chain([record.content])
        });
        let contents = self.index.iter_entries().flat_map(|entry| {
            let is_withheld = entry.needs_review && restrictions.find_reason(&entry).is_some();
            let suspected = is_withheld.then(|| Subject::SuspectedContent(entry.hash()));
            suspected.into_iter().chain([Subject::Content(entry.hash())])
        });
        (shares.chain(withdrawals).chain(directories).chain(unread_files).chain(contents))
            .map(|subject| restrictions.compute_fingerprint(subject))
            .chain(downloads)
            .filter(|&fingerprint| restrictions.is_marked(fingerprint))
            .collect()
    }
}

/// Returns whether the file of `job` has yet to be compared with the sketches, and can be.
fn may_be_edit(job: &Job) -> bool {
    job.is_new_content
        && job.share_index.is_some()
        && job.stamp.size >= MIN_SKETCHED_LEN
        && open_regular_file(job.path()).is_ok()
}

/// Makes the new files wait for a review that have the directory or the name of a withdrawn file
/// which has vanished since the last scan. An editor may have saved that under a new path.
fn suspect_replacements(
    scan: &Scan<'_>,
    index: &Index,
    found_ids: &BTreeSet<DecisionId>,
    name_counts: &NameCounts<'_>,
    restrictions: &mut Restrictions,
) {
    let new_jobs = scan.jobs.iter().filter(|job| job.is_new_content && job.share_index.is_some());
    if new_jobs.clone().next().is_none() {
        return;
    }
    let vanished_ids = &restrictions.list_tracked_withdrawals() - found_ids;
    for job in new_jobs {
        let path = job.path();
        let name_count = name_counts.get_count(path);
        // This index is marked only if the last scan has found more files with the name.
        let has_vanished_name =
            !restrictions.find_decisions(Subject::NameHint(path, name_count)).is_empty();
        let find_ids = || {
            let name_hints = (0..name_count).map(|index| Subject::NameHint(path, index));
            let subjects = read_parent_id(path).into_iter().chain(name_hints);
            restrictions.find_ids(Verdict::Withdrawn, subjects)
        };
        let matches_vanished_file = has_vanished_name
            || !(vanished_ids.is_empty() || find_ids().is_disjoint(&vanished_ids));
        if matches_vanished_file && !job.is_in_place_edit(index) {
            restrictions.suspect_file(job.stamp);
        }
    }
}
