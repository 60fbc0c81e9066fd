//! `--auto`: the standing choice to accept the new recordings of one share.
//!
//! It accepts only finished, unflagged recordings at new, unexcluded paths on the share's own disk.
//! A renamed or copied file of the library is not new, nor is anything in a renamed withdrawn
//! directory. It records each path that it declines, so
//! that an edit of that file is not new either.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use vesna_proto::ContentHash;

use super::acceptance::{HashedFile, ShareDevices};
use super::file_stat::FileStat;
use super::file_table::FileTable;
use super::former_shares::RootWithdrawal;
use super::hidden_names::HiddenNameGuard;
use super::state::{KnownPath, ShareRule};
use super::status::Observation;
use super::{Library, names};
use crate::platform;

impl FileTable {
    /// Returns the share that decides automatically on a file without an entry at `path`.
    pub(super) fn find_auto_share(&self, path: &Path) -> Option<&ShareRule> {
        let share = self.rules().find_share(path).filter(|share| share.is_auto)?;
        let is_eligible = names::is_recording(path)
            && share.takes_path(path)
            && self.find_known_path(path).is_none();
        is_eligible.then_some(share)
    }

    /// An empty file is what a recorder creates before it begins.
    fn find_auto_candidate(&self, path: &OsStr) -> Option<(HashedFile, ShareRule)> {
        let facts = &self.find_by_path(path)?.facts;
        if facts.entry.is_some() || facts.observation != Observation::Current {
            return None;
        }
        let file = facts.scanned.as_ref().filter(|file| file.stat.size > 0)?;
        Some((file.into(), self.find_auto_share(Path::new(path))?.clone()))
    }
}

/// For how long a content that has left its path is at least remembered.
const VANISHED_RETENTION: Duration = Duration::from_secs(60);

/// The contents that have recently left their paths, so that `--auto` declines a renamed pending file.
#[derive(Default)]
pub(super) struct VanishedContents {
    hashes: BTreeSet<ContentHash>,
    /// The identifiers of their files, which an edit in place keeps.
    file_ids: BTreeSet<u64>,
    updated_at: Option<Instant>,
}

impl VanishedContents {
    pub(super) fn insert(&mut self, hash: ContentHash, stat: FileStat) {
        self.file_ids.extend(stat.get_exact_id());
        self.hashes.insert(hash);
        self.updated_at = Some(Instant::now());
    }

    /// Call it only while no file waits for a decision.
    pub(super) fn remove_expired(&mut self) {
        if self.updated_at.is_some_and(|time| time.elapsed() >= VANISHED_RETENTION) {
            *self = Self::default();
        }
    }
}

impl Library {
    /// Returns whether the path of `share` leads to the directory that was shared, or to one that
    /// has a file which was accepted there.
    fn is_own_directory(&self, share: &ShareRule) -> bool {
        let counts = self.table.read().get_share_counts(share.id);
        let is_same_directory = match share.directory_id {
            Some(id) => ShareRule::read_directory_id(&share.path) == Some(id),
            None => counts.entry_count == 0,
        };
        is_same_directory || counts.offered.file_count > 0
    }

    fn is_new_content(&self, hash: &ContentHash) -> bool {
        let has_entry = self.table.read().find_entries(hash).next().is_some();
        !has_entry && !self.vanished_contents.lock().hashes.contains(hash)
    }

    /// Returns whether `file` has come from elsewhere into its place in `share`: it has left another
    /// path, it or a directory above it is a withdrawn one, or one of them is mounted there.
    fn has_other_origin(&self, share: &ShareRule, file: &HashedFile) -> bool {
        let key = self.get_rules().key;
        let is_withdrawn = |id| self.table.read().known_paths.contains_key(&key.hash_file_id(id));
        let has_vanished = |id| self.vanished_contents.lock().file_ids.contains(&id);
        let mut paths = Path::new(&file.path).ancestors().take_while(|path| *path != share.path);
        file.stat.get_exact_id().is_some_and(has_vanished)
            || paths.any(|path| {
                platform::is_mount_root(path)
                    || FileStat::read_exact_id(path).is_some_and(is_withdrawn)
            })
    }

    /// Accepts or declines those of `paths` that are hashed, new, and in a share with `--auto`.
    pub(super) fn accept_automatically(&self, mut paths: BTreeSet<Arc<OsStr>>) {
        paths.retain(|path| self.table.read().find_auto_candidate(path).is_some());
        if paths.is_empty() {
            return;
        }
        let result = self.restrict_former_paths(paths.iter().map(Path::new), RootWithdrawal::Kept);
        let mut transaction = self.begin_transaction();
        if result.is_err() || self.has_suspension() || self.has_unread_withdrawal() {
            // Any of them may be the copy of a withdrawn file that is not hashed yet.
            return paths.iter().for_each(|path| self.schedule.request_retry(Path::new(path)));
        }
        let mut devices = ShareDevices::default();
        let mut guards = BTreeMap::new();
        for key in &paths {
            let path = Path::new(key);
            let candidate = self.table.read().find_auto_candidate(key);
            let Some((file, share)) = candidate else { continue };
            // A command may be about to exclude the content, and scans its root again at its end.
            if self.schedule.has_command(|root| path.starts_with(root)) {
                continue;
            }
            let Some(stat) = FileStat::read(path) else { continue };
            if stat.state() != file.stat.state() {
                continue;
            }
            let rules = &transaction.rules;
            let guard = guards.entry(share.id).or_insert_with(|| {
                let outermost_share = rules.iter_enclosing_shares(&share.path).last();
                HiddenNameGuard::new(self, rules, &outermost_share.unwrap_or(&share).path)
            });
            let is_accepted = !file.is_flagged
                && !rules.is_scheduled(path, Some(file.hash))
                && devices.get_device(&share) == Some(stat.device)
                && self.is_own_directory(&share)
                && self.is_new_content(&file.hash)
                && !self.has_other_origin(&share, &file)
                && guard.find_moved_share(rules, path).is_none()
                && transaction.find_exclusion(&file.hash).is_none()
                && !self.is_download(path, Some(&file.hash));
            if is_accepted {
                transaction.insert_entry(&file, &mut devices);
                transaction.effect.is_auto = true;
            } else {
                let key = transaction.rules.key.hash_path(path);
                transaction.known_paths.push((key, Some(KnownPath { accepted_content: None })));
            }
        }
        let is_stored = transaction.commit().is_ok();
        for path in paths.iter().map(Path::new) {
            if is_stored {
                self.describe_accepted_files(path);
            } else {
                self.schedule.request_retry(path);
            }
        }
    }
}
