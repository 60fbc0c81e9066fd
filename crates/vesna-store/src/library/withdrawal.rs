//! The commands that offer less.

mod changes;
mod unread;

use std::collections::{BTreeSet, HashSet};
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, MAX_FILE_SIZE};
use walkdir::{DirEntry, WalkDir};

pub(super) use self::unread::UnreadWithdrawals;
use super::file_stat::{FileStat, StatKey};
use super::log::MAX_BATCH_LEN;
use super::paths::decode_path;
use super::state::{AcceptedFile, KnownPath};
use super::status::{EntryState, Observation};
use super::{Library, LocalFile, OmissionReason, Visibility, compute_file_hash, names};
use crate::Error;

/// For how long a withdrawal hashes the files that no scan has read, before it returns.
const HASHING_TIMEOUT: Duration = Duration::from_secs(20);

/// The result of [`Library::remove_share`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareRemoval {
    /// The number of files that were offered at or below the path.
    pub file_count: u64,
    /// The number of files elsewhere that have the same content, and are still offered.
    pub copy_count: u64,
    /// The files that `copy_count` counts, ordered by path.
    pub copies: Vec<LocalFile>,
    /// The number of files elsewhere that have the same content, and were withdrawn with it.
    pub withdrawn_copy_count: u64,
    /// The contents of the files at or below the path.
    #[serde(skip)]
    pub hashes: BTreeSet<ContentHash>,
    /// Those of `hashes` that the node's mirror still offers. The library leaves it empty.
    #[serde(default)]
    pub mirror_hashes: Vec<ContentHash>,
    /// The number of files that are not hashed yet. Their copies are withdrawn once they are.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub unread_count: u64,
    /// Whether the removal survives a restart. If not, it is stored as soon as the disk allows.
    pub is_saved: bool,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// Returns the paths that have a name in a legacy encoding, and differ from `displayed` only in those.
fn list_legacy_spellings(displayed: &Path) -> Vec<PathBuf> {
    let mut paths = vec![PathBuf::new()];
    for name in displayed {
        // A legacy name is never displayed as ASCII.
        if name.is_ascii() {
            paths.iter_mut().for_each(|path| path.push(name));
            continue;
        }
        let entries = paths.iter().flat_map(std::fs::read_dir).flatten().flatten();
        let is_possible_match = |own: &OsStr| own == name || own.to_str().is_none();
        paths = entries
            .filter(|entry| is_possible_match(&entry.file_name()))
            .map(|entry| entry.path())
            .collect();
    }
    paths.retain(|path| path.to_str().is_none());
    paths
}

/// What [`Transaction::withdraw_paths`] has found.
#[derive(Default)]
pub(super) struct WithdrawnFiles {
    offered_count: u64,
    /// Sorted, and without repetitions.
    hashes: Vec<ContentHash>,
    /// The states of the files whose hashes were known.
    pub(super) read_states: Vec<StatKey>,
}

/// What was known about a path before [`Library::suspend_files`].
struct SuspendedFile {
    path: Arc<OsStr>,
    entry: Option<AcceptedFile>,
    content: Option<(ContentHash, FileStat)>,
    was_offered: bool,
    may_be_flagged: bool,
}

impl Library {
    /// Takes the files at and below `root` offline, since preparing the withdrawal of a million
    /// takes a minute. If its transaction fails, the next scan offers them by name again.
    ///
    /// The result is in batches, so that the caller frees it as its own lists grow.
    fn suspend_files(&self, root: &Path) -> Vec<Vec<SuspendedFile>> {
        let mut files = self.iter_slots(Some(root), |slot| {
            let scanned = slot.facts.scanned.as_ref();
            let is_clean = scanned
                .zip(slot.facts.entry)
                .is_some_and(|(file, entry)| file.describes(&entry) && !file.needs_review);
            Some(SuspendedFile {
                path: slot.path.clone(),
                entry: slot.facts.entry,
                content: scanned.map(|file| (file.hash(), file.stat)),
                was_offered: self.resolve_offer(slot.status.offer) != Visibility::None,
                may_be_flagged: !is_clean,
            })
        });
        let batches = Vec::from_iter(std::iter::from_fn(|| {
            Some(Vec::from_iter(files.by_ref().take(MAX_BATCH_LEN))).filter(|it| !it.is_empty())
        }));
        self.update_table(batches.iter().flatten(), |table, file| {
            table.update_slot(&file.path, |facts| match &mut facts.held {
                Some(held) => held.offered_until_unix_s = None,
                None if file.was_offered => facts.observation = Observation::Outdated,
                None => {}
            });
        });
        self.announce_changes();
        batches
    }

    /// Stops offering everything at and below `path` at once, even if the disk is full. The files
    /// stay on disk.
    pub fn remove_share(&self, path: &Path) -> Result<ShareRemoval, Error> {
        self.remove_known_paths(path, vec![self.resolve_known_path(path)])
    }

    /// Like [`Self::remove_share`], but also for each path in a legacy encoding that is displayed
    /// as `path`, since the user cannot tell those apart.
    pub fn remove_displayed_path(&self, path: &Path) -> Result<ShareRemoval, Error> {
        self.remove_known_paths(path, self.resolve_displayed_path(path))
    }

    /// Returns the canonical paths that the user names with `path`.
    pub(super) fn resolve_displayed_path(&self, path: &Path) -> Vec<PathBuf> {
        let target = self.resolve_known_path(path);
        let displayed = decode_path(&target);
        let mut targets = BTreeSet::from([target]);
        for namesake in list_legacy_spellings(&displayed) {
            let mut paths = self
                .iter_slots(Some(&namesake), |slot| slot.facts.entry.map(|_| slot.path.clone()));
            if paths.any(|path| decode_path(Path::new(&path)).starts_with(&displayed)) {
                targets.insert(namesake.clone());
            }
        }
        targets.into_iter().collect()
    }

    /// Withdraws each entry with `hash`, and excludes the hash even if there is none.
    pub fn withdraw_content(&self, hash: &ContentHash) -> Result<ShareRemoval, Error> {
        let mut transaction = self.begin_transaction();
        transaction.withdrawn_content = Some(*hash);
        let table = self.table.read();
        let slots = table.find_entries(hash);
        // A path that has another content by now is not what the user has named.
        let (entries, paths): (Vec<_>, Vec<_>) = slots
            .filter_map(|slot| {
                Some((slot.path.clone(), slot.facts.entry?, slot.status.entry_state))
            })
            .partition(|&(_, _, state)| state == Some(EntryState::Missing));
        drop(table);
        let paths: Vec<PathBuf> =
            paths.into_iter().map(|(path, ..)| PathBuf::from(&*path)).collect();
        let mut files = transaction.withdraw_paths(&paths);
        for (path, ..) in entries {
            transaction.known_paths.push((
                transaction.rules.key.hash_path(Path::new(&path)),
                Some(KnownPath { accepted_content: None }),
            ));
            transaction.entries.push((path, None));
        }
        if !files.hashes.contains(hash) {
            transaction.exclude_content(
                *hash,
                None,
                Some(transaction.rules.key.hash_content(hash)),
            );
            files.hashes.push(*hash);
        }
        let is_saved = transaction.commit_withdrawal();
        self.request_purge();
        self.maintain_collections();
        Ok(ShareRemoval {
            file_count: files.offered_count,
            hashes: files.hashes.into_iter().collect(),
            is_saved,
            ..ShareRemoval::default()
        })
    }

    /// Excludes those of `files`, each a hash and a size, that have no entry, as the removal of `root`
    /// would if they had one. That takes them out of the collections. An unsaved exclusion applies,
    /// and is stored later.
    pub(crate) fn exclude_unlisted_contents(&self, root: &Path, files: &[(ContentHash, u64)]) {
        let mut transaction = self.begin_transaction();
        let rules = &transaction.rules;
        let withdrawn_path = rules.is_withdrawn(root).then(|| rules.key.hash_path(root));
        for &(hash, size) in files {
            let is_excluded = (transaction.find_exclusion(&hash))
                .is_some_and(|old| withdrawn_path.is_none_or(|path| old.paths.contains(&path)));
            if !is_excluded && self.find_entry(&hash).is_none() {
                transaction.exclude_content(hash, Some(size), withdrawn_path);
            }
        }
        transaction.commit_withdrawal();
        // After a failure, the collections are withheld until the next maintenance.
        let _ = self.prune_collections();
    }

    /// Withdraws the canonical `targets`, which the user has named as `path`.
    fn remove_known_paths(
        &self,
        path: &Path,
        mut targets: Vec<PathBuf>,
    ) -> Result<ShareRemoval, Error> {
        targets.retain(|target| self.is_known_path(target));
        if targets.is_empty() {
            return Err(Error::NotShared { path: path.to_owned() });
        }
        Ok(self.remove_paths(targets, HASHING_TIMEOUT))
    }

    /// Like [`Self::remove_share`], for a path of which only a custodian knows, as after a restore.
    pub fn remove_unknown_path(&self, path: &Path) -> ShareRemoval {
        self.remove_paths(vec![self.resolve_known_path(path)], HASHING_TIMEOUT)
    }

    /// Withdraws the canonical `targets`. The hashing thread reads what is unread after `timeout`.
    pub fn remove_paths(&self, targets: Vec<PathBuf>, timeout: Duration) -> ShareRemoval {
        self.expire_preview(&targets);
        let mut transaction = self.begin_transaction();
        // No other file is read, so a custodian keeps its copy of one that no share has.
        let is_shared =
            |target: &&PathBuf| transaction.rules.iter_enclosing_shares(target).next().is_some();
        let shared_targets = Vec::from_iter(targets.iter().filter(is_shared));
        let files = transaction.withdraw_paths(&targets);
        let mut old_copy_count = self.list_offered_copies(&files.hashes, &targets).len();
        let mut is_saved = transaction.commit_withdrawal();
        self.close_files();
        is_saved &= self.withdraw_detached_collections(&targets).is_ok();
        is_saved &= self.remove_former_names(&targets).is_ok();
        self.maintain_collections();

        let deadline = Instant::now() + timeout;
        let rules = self.get_rules();
        let mut unread_files = Vec::new();
        let mut read_states = BTreeSet::from_iter(files.read_states);
        for target in shared_targets {
            self.list_withdrawn_path(target);
            if rules.is_withdrawn(target) {
                let paths = self.list_unread_files(target, &mut read_states);
                unread_files.extend(paths.map(|path| (target.clone(), path)));
            }
        }
        drop(read_states);
        let is_cancelled = || self.schedule.is_stopping() || deadline <= Instant::now();
        let (result, remaining_files) = self.exclude_unread_files(unread_files, is_cancelled);
        is_saved &= self.defer_unread_files(remaining_files);
        old_copy_count += result.withdrawn_copy_count as usize;
        is_saved &= result.is_saved;
        let mut hashes = BTreeSet::from_iter(files.hashes);
        hashes.extend(result.hashes);
        is_saved &= self.withdraw_former_paths(&targets);
        self.request_purge();
        self.maintain_collections();

        let mut copies = self.list_offered_copies(&hashes, &targets);
        copies.sort_unstable_by(|left, right| left.path.cmp(&right.path));
        ShareRemoval {
            file_count: files.offered_count,
            copy_count: copies.len() as u64,
            withdrawn_copy_count: old_copy_count.saturating_sub(copies.len()) as u64,
            copies,
            hashes,
            mirror_hashes: Vec::new(),
            unread_count: result.unread_count,
            is_saved,
        }
    }

    /// Withdraws the entries that have stayed at the former paths of `targets`. Returns whether that
    /// is stored.
    fn withdraw_former_paths(&self, targets: &[PathBuf]) -> bool {
        let paths =
            Vec::from_iter(targets.iter().flat_map(|target| self.list_former_paths(target)));
        if paths.is_empty() {
            return true;
        }
        let mut transaction = self.begin_transaction();
        transaction.remove_former_paths(paths);
        transaction.commit_withdrawal()
    }

    /// Returns the former paths of `path`, and of the directories below it, that have entries.
    fn list_former_paths(&self, path: &Path) -> Vec<PathBuf> {
        let mut paths = self.get_rules().list_former_paths(path);
        paths.extend(self.find_former_directories(path));
        paths.sort_unstable();
        paths.dedup_by(|path, outer| path.starts_with(outer));
        paths.retain(|path| self.iter_slots(Some(path), |slot| slot.facts.entry).next().is_some());
        paths
    }

    /// Returns the offered files that have one of `hashes`, other than those at and below `roots`.
    fn list_offered_copies<'a>(
        &self,
        hashes: impl IntoIterator<Item = &'a ContentHash>,
        roots: &[PathBuf],
    ) -> Vec<LocalFile> {
        let mut copies = Vec::new();
        for hash in hashes {
            for slot in self.table.read().find_by_hash(hash) {
                let offer = self.resolve_offer(slot.status.offer);
                if let Some(file) = slot.facts.scanned.as_ref().filter(|file| file.hash() == *hash)
                    && offer != Visibility::None
                    && !roots.iter().any(|root| slot.path().starts_with(root))
                {
                    copies.push(LocalFile::new(file, offer));
                }
            }
        }
        // A file that has just been renamed is no copy.
        copies.retain(|copy| copy.path.exists());
        copies
    }

    /// A mistyped name inside a share must not look like a success.
    fn is_known_path(&self, path: &Path) -> bool {
        let rules = self.get_rules();
        let is_in_share = rules.iter_enclosing_shares(path).next().is_some();
        let mut tracked_files = self.iter_slots(Some(path), |slot| {
            (slot.facts.entry.is_some() || slot.facts.held.is_some()).then_some(())
        });
        (is_in_share && (path.exists() || rules.is_withdrawn(path)))
            || rules.iter_shares().any(|share| share.path.starts_with(path))
            || tracked_files.next().is_some()
            || self.is_listed_path(path)
            || !self.list_former_paths(path).is_empty()
    }

    /// Lists `path` among the omissions without waiting for a scan.
    fn list_withdrawn_path(&self, path: &Path) {
        if self.get_rules().is_withdrawn(path) && path.exists() {
            self.table.write().update_slot(&path.as_os_str().into(), |facts| {
                if facts.held.is_none() {
                    facts.observation = Observation::Omitted(OmissionReason::Withdrawn);
                }
            });
            self.announce_changes();
        }
    }

    /// Returns the files at and below `root` of which a share would take a copy, other than those
    /// in `read_states`.
    pub(super) fn list_unread_files<'a>(
        &self,
        root: &Path,
        read_states: &'a mut BTreeSet<StatKey>,
    ) -> impl Iterator<Item = PathBuf> + use<'a> {
        let all_files =
            self.get_rules().iter_shares().any(|share| share.all_files && !share.is_file);
        let is_included = move |entry: &DirEntry| {
            if entry.file_type().is_dir() {
                return !names::is_data_directory(entry.path());
            }
            entry.depth() == 0 || all_files || names::is_recording(entry.path())
        };
        let entries =
            WalkDir::new(root).follow_root_links(false).into_iter().filter_entry(is_included);
        entries.flatten().map(DirEntry::into_path).filter(|path| {
            FileStat::read(path).is_some_and(|stat| {
                (1..=MAX_FILE_SIZE).contains(&stat.size) && read_states.insert(stat.state())
            })
        })
    }

    /// Hashes `files` until `is_cancelled`, and excludes their contents. Each comes with the
    /// withdrawn path that covers it. It also returns those that the cancellation has left unread.
    pub(super) fn exclude_unread_files(
        &self,
        files: impl IntoIterator<Item = (PathBuf, PathBuf)>,
        is_cancelled: impl Fn() -> bool,
    ) -> (ShareRemoval, Vec<(PathBuf, PathBuf)>) {
        let mut removal = ShareRemoval { is_saved: true, ..ShareRemoval::default() };
        let (mut contents, mut remaining_files) = (Vec::new(), Vec::new());
        for (withdrawn_path, path) in files {
            match FileStat::read(&path).zip(compute_file_hash(&path, &is_cancelled).ok()) {
                Some((stat, hash)) => contents.push((withdrawn_path, path, hash, stat.size)),
                None => {
                    removal.unread_count += 1;
                    remaining_files.extend(is_cancelled().then_some((withdrawn_path, path)));
                }
            }
        }
        if contents.is_empty() {
            return (removal, remaining_files);
        }
        let mut transaction = self.begin_transaction();
        for (withdrawn_path, path, hash, size) in contents {
            // A later command may have named the path again.
            if transaction.rules.is_withdrawn(&withdrawn_path) {
                let fingerprint = transaction.rules.key.hash_path(&withdrawn_path);
                transaction.exclude_content(hash, Some(size), Some(fingerprint));
                transaction.record_moves(&hash, &path);
                removal.hashes.insert(hash);
            }
        }
        let copies = removal.hashes.iter().flat_map(|hash| self.list_copies(hash));
        removal.withdrawn_copy_count = copies
            .filter(|copy| copy.offer != Visibility::None && copy.path.exists())
            .count() as u64;
        transaction.effect.intact = transaction.effect.withdrawn.clone();
        removal.is_saved = transaction.commit_withdrawal();
        (removal, remaining_files)
    }

    /// Records in memory that the file at the canonical `path` is deleted.
    pub(crate) fn report_deleted_file(&self, path: &Path) {
        let key = path.as_os_str().into();
        self.table.write().update_slot(&key, |facts| facts.observation = Observation::Absent);
        self.release_file(path);
    }

    /// Erases all that names the deleted files at the canonical `paths`: their entries, the shares of
    /// only one of them, and the shares above them that were deleted with them. It excludes nothing.
    pub(crate) fn erase_deleted_entries(&self, paths: &HashSet<&Path>) -> Result<(), Error> {
        let mut transaction = self.begin_transaction();
        let mut roots = BTreeSet::new();
        for &path in paths {
            let key: Arc<OsStr> = path.as_os_str().into();
            let entry = self.table.read().find_by_path(&key).and_then(|slot| slot.facts.entry);
            if let Some(entry) = entry {
                transaction.entries.push((key, None));
                transaction.effect.replaced.push(entry.hash);
                transaction.effect.deleted.push(entry.hash);
            }
            let shares = transaction.rules.iter_enclosing_shares(path);
            roots.extend(shares.map(|share| share.path.clone()));
        }
        roots.retain(|root| {
            let mut other_entries = self.iter_slots(Some(root), |slot| {
                slot.facts.entry.filter(|_| !paths.contains(Path::new(&slot.path)))
            });
            !root.exists() && other_entries.next().is_none()
        });
        transaction.rules.remove_shares(|share| roots.contains(&share.path));
        transaction.changed_roots = Vec::from_iter(roots);
        transaction.commit()?;
        self.request_purge();
        Ok(())
    }
}
