//! The library as a deposit sees it.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::time::Duration;

use vesna_proto::ContentHash;
use vesna_proto::deposit::{Absence, AbsentFile, FileOrigin, LibraryFile, Removal};

use super::entry::{Entry, FileState, Stamp, find_absent_mount_point};
use super::file_table::{Slot, State};
use super::fingerprint::Subject;
use super::job::Job;
use super::policy::{Policy, Rule};
use super::restrictions::Verdict;
use super::{Library, Offer, compute_file_hash, rules};
use crate::{Error, Event};

/// What is known about the files that a scan has postponed, because they may still be written.
#[derive(Clone, Default, PartialEq)]
pub(super) struct UnreadEdits {
    /// The paths that no longer have the content of their entries.
    overwritten_paths: HashSet<PathBuf>,
    /// The identifiers of the non-empty files whose paths have no entry.
    unindexed_ids: HashSet<u64>,
    /// The files that have a new time, and still the content of their entries.
    unchanged_states: HashSet<FileState>,
}

impl Library {
    /// Returns whether a file that is offered by name differs from its entry. It reads each stamp.
    pub fn has_changed_files(&self) -> bool {
        self.iter_changed_entries().next().is_some()
    }

    /// Scans the shares, and returns whether the index is current. After `timeout`, it only stops
    /// offering the files that have changed.
    pub fn refresh_index(&self, timeout: Duration) -> bool {
        let is_scanned = self.schedule.wait_for_new_scan(timeout);
        if !is_scanned {
            self.iter_changed_entries()
                .for_each(|entry| self.suspend_entry(&entry, State::Missing));
        }
        is_scanned
    }

    fn iter_changed_entries(&self) -> impl Iterator<Item = Entry> {
        self.index.iter_entries().filter(|entry| {
            let is_offered = (self.index.table.read().find_by_path(&entry.path))
                .is_some_and(|(_, slot)| slot.current_offer() == Offer::ByName);
            is_offered && !entry.is_unchanged_on_disk()
        })
    }

    /// Records which of the postponed `jobs` replace indexed content, so that a deposit withholds
    /// that before the quiet period ends. A file that has the size of its entry is hashed.
    pub(super) fn record_unread_edits(&self, jobs: &[Job]) {
        let (previous, mut edits) = (self.unread_edits.lock().clone(), UnreadEdits::default());
        let is_cancelled = || self.schedule.is_cancelled.load(Ordering::Relaxed);
        for job in jobs.iter().filter(|job| job.share_index.is_some() && job.stamp.size > 0) {
            let Some(entry) = self.index.get_entry(&job.path) else {
                edits.unindexed_ids.extend(job.stamp.file_id());
                continue;
            };
            let is_unchanged = if entry.stamp.size != job.stamp.size
                || previous.overwritten_paths.contains(job.path())
            {
                Ok(false)
            } else if previous.unchanged_states.contains(&job.stamp.state()) {
                Ok(true)
            } else {
                compute_file_hash(job.path(), is_cancelled).map(|hash| hash == entry.hash())
            };
            match is_unchanged {
                Ok(true) => _ = edits.unchanged_states.insert(job.stamp.state()),
                Ok(false) => _ = edits.overwritten_paths.insert(job.path().into()),
                // The next scan tries again.
                Err(_) => {}
            }
        }
        if edits != previous {
            *self.unread_edits.lock() = edits;
            self.events.push(Event::LibraryChanged);
        }
    }

    /// Returns the files that are offered by name, in the order of their paths.
    pub(crate) fn list_deposit_files(&self) -> Vec<LibraryFile> {
        let mut files = Vec::new();
        self.index.visit_slots(&[], |slot @ Slot { entry, .. }, _| {
            if slot.current_offer() == Offer::ByName {
                let file =
                    LibraryFile::new(entry.to_file_info(), FileOrigin::from_path(entry.path()));
                files.push(LibraryFile { file_id: entry.stamp.file_id(), ..file });
            }
        });
        files
    }

    /// Returns the shares at and below `path` that are gone from their disks.
    pub fn list_missing_shares(&self, path: &Path) -> Vec<PathBuf> {
        let root = self.resolve_known_path(path);
        let shares = self.list_shares().into_iter().filter(|share| share.is_missing);
        shares.map(|share| share.path).filter(|path| path.starts_with(&root)).collect()
    }

    /// Returns the canonical form of `path`, if that is in a share and does not exist.
    pub fn find_deleted_path(&self, path: &Path) -> Option<PathBuf> {
        let path = self.resolve_known_path(path);
        (!path.exists() && self.get_policy().find_share(&path).is_some()).then_some(path)
    }

    /// Makes the deposit withhold its files from the canonical `path`, which no longer exists.
    pub fn remove_deleted_path(&self, path: PathBuf) {
        self.record_removal(Removal { path, hashes: Vec::new(), has_files: true });
    }

    /// Withdraws each file with `hash` whose disk or share is absent, so that it is not offered when
    /// that returns. Returns whether that is saved.
    pub fn withdraw_absent_content(&self, hash: &ContentHash) -> Result<bool, Error> {
        let (policy, mut is_saved) = (self.get_policy(), true);
        let paths = Vec::from_iter(
            self.index.table.read().find_by_hash(hash).map(|slot| slot.entry.path().to_owned()),
        );
        for path in paths {
            let absence = self.examine_path(&policy, &path, hash);
            if matches!(absence, Absence::DiskAbsent | Absence::ShareDeleted) {
                match self.remove_share(&path) {
                    // The withdrawal of another copy has purged this entry, and covers its content.
                    Err(Error::NotShared { .. }) => {}
                    result => is_saved &= result?.is_saved,
                }
            }
        }
        Ok(is_saved)
    }

    /// Returns the removal of the canonical `path`, with the files that are there now. Those among
    /// `unindexed_files` that were only renamed have entries under their former paths.
    pub(super) fn describe_share_removal(
        &self,
        path: &Path,
        unindexed_files: &[(PathBuf, Stamp)],
    ) -> Removal {
        let stamps = unindexed_files.iter().map(|(_, stamp)| stamp);
        let identities: HashSet<_> =
            stamps.filter(|stamp| stamp.file_id().is_some()).map(Stamp::identity).collect();
        let is_renamed = |entry: &Entry| identities.contains(&entry.stamp.identity());
        let mut entries = Vec::new();
        self.index.visit_slots(&[], |slot, _| {
            if slot.state == State::Present
                && (slot.entry.path().starts_with(path) || is_renamed(&slot.entry))
            {
                entries.push(slot.entry.clone());
            }
        });
        // The custodian may have the only copy of a file that has changed since the last scan.
        let unchanged_entries =
            entries.iter().filter(|entry| is_renamed(entry) || entry.is_unchanged_on_disk());
        let hashes = unchanged_entries.map(|entry| entry.hash()).collect();
        Removal { path: path.to_owned(), hashes, has_files: true }
    }

    /// Passes `removal` to the deposit. The library must no longer offer what it names.
    pub(super) fn record_removal(&self, removal: Removal) {
        self.removals.lock().push(removal);
        self.events.push(Event::LibraryChanged);
    }

    pub(crate) fn take_removals(&self) -> Vec<Removal> {
        std::mem::take(&mut self.removals.lock())
    }

    /// Returns whether the restrictions withdraw the content `hash`.
    pub(crate) fn has_content_withdrawal(&self, hash: &ContentHash) -> bool {
        let restrictions = self.index.restrictions.read();
        !restrictions.find_ids(Verdict::Withdrawn, [Subject::Content(*hash)]).is_empty()
    }

    /// Returns how many of the directories above `path` are named, if a share covers it.
    pub(crate) fn find_directory_depth(&self, path: &Path) -> Option<usize> {
        let policy = self.get_policy();
        policy.find_share(path).map(|_| policy.get_directory_depth(path).into())
    }

    /// Implements [`vesna_proto::deposit::PublisherStorage::has_hidden_directory`].
    pub(crate) fn has_hidden_directory(&self, path: &Path) -> bool {
        let policy = self.get_policy();
        let mut shares = policy.iter_shares(path).map(|index| &policy.shares()[index]);
        shares.any(|share| {
            !share.directory_names && path.parent().is_some_and(|parent| parent != share.path)
        })
    }

    /// Returns what the rules, the index and the disk say about each of `files`.
    pub(crate) fn explain_absences(&self, files: &[AbsentFile]) -> Vec<Absence> {
        let (policy, is_indexing) = (self.get_policy(), self.is_indexing());
        let mut contents: HashMap<u64, Option<ContentHash>> =
            files.iter().filter_map(|file| Some((file.file_id?, None))).collect();
        if !contents.is_empty() {
            self.index.visit_slots(&[], |slot, _| {
                if let Some(file_id) = slot.entry.stamp.file_id().filter(|_| has_content(slot)) {
                    contents.entry(file_id).and_modify(|hash| *hash = Some(slot.entry.hash()));
                }
            });
        }
        let edits = self.unread_edits.lock().clone();
        let explain_absence = |AbsentFile { hash, path, file_id }: &AbsentFile| {
            if self.has_content_withdrawal(hash) {
                return Absence::Withdrawn;
            }
            let current_hash = file_id.and_then(|file_id| contents[&file_id]);
            match path.as_ref().map(|path| self.examine_path(&policy, path, hash)) {
                Some(Absence::Deleted | Absence::ShareDeleted | Absence::Overwritten)
                    if current_hash.is_some_and(|current_hash| current_hash != *hash) =>
                {
                    Absence::Edited
                }
                Some(Absence::Unknown)
                    if path.as_ref().is_some_and(|path| edits.overwritten_paths.contains(path)) =>
                {
                    Absence::Overwritten
                }
                Some(Absence::Deleted)
                    if file_id.is_some_and(|id| edits.unindexed_ids.contains(&id)) =>
                {
                    Absence::Edited
                }
                // A scan may yet find it under another name.
                Some(Absence::Deleted) if is_indexing || self.is_content_moved(&policy, hash) => {
                    Absence::Unknown
                }
                absence => absence.unwrap_or(Absence::Unknown),
            }
        };
        files.iter().map(explain_absence).collect()
    }

    /// Returns whether a scan has found `hash` at another path. Such a file is not listed until its
    /// new entry is committed and sampled, which [`Self::is_indexing`] does not report.
    fn is_content_moved(&self, policy: &Policy, hash: &ContentHash) -> bool {
        // A scan clears the set after it has committed the entries, so the set is read first.
        let is_moving = self.moving_hashes.lock().contains(hash);
        let is_offerable = |slot: &Slot| {
            let is_awaiting_sample = has_content(slot)
                && slot.reason.is_none()
                && !slot.is_described()
                && policy.is_shared(slot.entry.path());
            is_awaiting_sample || slot.current_offer() == Offer::ByName
        };
        is_moving || self.index.table.read().find_by_hash(hash).any(is_offerable)
    }

    /// Returns whether a share may have `hash` at `path`: the file is not scanned, or its disk is absent.
    pub(super) fn may_have_content(&self, path: &Path, hash: &ContentHash) -> bool {
        let policy = self.get_policy();
        match self.examine_path(&policy, path, hash) {
            Absence::Unknown => path.exists(),
            // Without an entry, a share that was moved is not distinguishable from an absent disk.
            Absence::DiskAbsent => self.index.table.read().find_by_path(path.as_os_str()).is_some(),
            _ => false,
        }
    }

    /// Returns why the file at `path` no longer offers `hash`.
    fn examine_path(&self, policy: &Policy, path: &Path, hash: &ContentHash) -> Absence {
        let share = match policy.find_rule(path) {
            None => return Absence::Unknown,
            Some(Rule::Share(index)) if policy.is_shared(path) => &policy.shares()[index],
            Some(_) => return Absence::Excluded,
        };
        let indexed = (self.index.table.read().find_by_path(path.as_os_str())).map(|(_, slot)| {
            (has_content(slot) && slot.entry.hash() != *hash, slot.entry.stamp.device)
        });
        let is_share_present =
            share.is_present() || (share.is_file && path.parent().is_some_and(rules::is_canonical));
        match (indexed, fs::symlink_metadata(path)) {
            (Some((true, _)), _) => Absence::Overwritten,
            (_, Ok(metadata)) if metadata.len() == 0 => Absence::Deleted,
            (_, Err(error)) if error.kind() == ErrorKind::NotFound => {
                match indexed.map(|(_, device)| find_absent_mount_point(path, device).is_some()) {
                    Some(true) => Absence::DiskAbsent,
                    _ if is_share_present => Absence::Deleted,
                    Some(false) => Absence::ShareDeleted,
                    None => Absence::DiskAbsent,
                }
            }
            _ => Absence::Unknown,
        }
    }
}

/// An empty file is what a crash or a full disk leaves, and replaces nothing.
fn has_content(slot: &Slot) -> bool {
    slot.state == State::Present && slot.entry.stamp.size > 0
}
