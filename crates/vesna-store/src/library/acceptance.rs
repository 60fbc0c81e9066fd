//! The commands that accept files.
//!
//! A command first stores its share and all that offers less. It then hashes its files without a
//! lock, and accepts them in one transaction. If it is interrupted, they are pending. A large
//! transaction is rolled back for a withdrawal, and repeated after it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ffi::OsStr;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;

use super::cache::ScannedFile;
use super::file_stat::FileStat;
use super::former_shares::RootWithdrawal;
use super::hashing::Progress;
use super::hidden_names::HiddenNameGuard;
use super::moves::read_directory_id;
use super::plan::PreviewedFiles;
use super::request::{Candidate, Request, RequestKind};
use super::rules::Rules;
use super::scan::{Absence, classify_absence};
use super::schedule::CommandScope;
use super::state::{AcceptedFile, Exclusion, ShareRule};
use super::status::{Observation, Visibility};
use super::transaction::Transaction;
use super::writers::compute_settling_time;
use super::{Library, OmissionReason, ShareOptions, Totals};
use crate::{Error, Event, IndexProgress};

/// The result of [`Library::add_share`] and [`Library::accept_files`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    /// The canonical form of the path that was named.
    #[serde(serialize_with = "super::paths::serialize_path_lossily")]
    pub path: PathBuf,
    /// The share that takes it.
    pub share_path: PathBuf,
    /// The files that this command has accepted.
    pub accepted: Totals,
    /// The files that are now offered at and below `path`.
    pub offered: Totals,
    /// The number of paths there that are not, for each reason.
    pub skipped: BTreeMap<OmissionReason, u64>,
    /// The value for [`ShareOptions::command_id`].
    #[serde(skip)]
    pub command_id: u64,
    /// The final progress.
    #[serde(skip)]
    pub progress: IndexProgress,
}

/// Whoever has sent a command that accepts files.
pub trait CommandClient: Sync {
    /// Is first called once the share is stored.
    fn report_progress(&self, progress: IndexProgress);

    /// Returns whether nobody waits for the result any more.
    fn is_disconnected(&self) -> bool {
        false
    }
}

impl<F: Fn(IndexProgress) + Sync> CommandClient for F {
    fn report_progress(&self, progress: IndexProgress) {
        self(progress);
    }
}

/// A hashed file, without its tags.
pub(super) struct HashedFile {
    pub(super) path: Arc<OsStr>,
    pub(super) hash: ContentHash,
    pub(super) stat: FileStat,
    pub(super) is_flagged: bool,
}

impl From<&ScannedFile> for HashedFile {
    fn from(file: &ScannedFile) -> Self {
        Self {
            path: file.path.clone(),
            hash: file.hash(),
            stat: file.stat,
            is_flagged: file.needs_review,
        }
    }
}

/// The result of [`ShareRule::read_device`] for each share that a transaction has looked at.
#[derive(Default)]
pub(super) struct ShareDevices(HashMap<u32, Option<u64>>);

impl ShareDevices {
    pub(super) fn get_device(&mut self, share: &ShareRule) -> Option<u64> {
        *self.0.entry(share.id).or_insert_with(|| share.read_device())
    }
}

impl Library {
    /// Shares a directory or a file, or changes the options of its share, and accepts its pending
    /// files. It returns when they are hashed, stored and offered.
    pub fn add_share(&self, path: &Path, options: ShareOptions) -> Result<Acceptance, Error> {
        self.add_share_with_progress(path, options, &|_| {})
    }

    /// Like [`Self::add_share`], with a `client` that follows the command.
    pub fn add_share_with_progress(
        &self,
        path: &Path,
        options: ShareOptions,
        client: &dyn CommandClient,
    ) -> Result<Acceptance, Error> {
        self.run_request(self.resolve_request(RequestKind::Share, path, options)?, client)
    }

    /// Accepts the pending files at and below `path`, which a share must take.
    pub fn accept_files(
        &self,
        path: &Path,
        options: ShareOptions,
        client: &dyn CommandClient,
    ) -> Result<Acceptance, Error> {
        self.restrict_former_paths([&*self.resolve_known_path(path)], RootWithdrawal::Kept)?;
        self.run_request(self.resolve_request(RequestKind::Accept, path, options)?, client)
    }

    fn run_request(
        &self,
        mut request: Request,
        client: &dyn CommandClient,
    ) -> Result<Acceptance, Error> {
        let report_progress = |progress| client.report_progress(progress);
        let progress = &Progress::new(&report_progress);
        let root = request.root.clone();
        let shown_files = request.options.preview_id.map(|_| self.previewed_files.lock().clone());
        if shown_files.as_ref().map(|files| files.id) != request.options.preview_id {
            return Err(Error::PreviewExpired);
        }
        let scope = CommandScope { root: root.clone(), named_paths: request.named_paths.clone() };
        let command = self.schedule.start_command(scope);

        let mut transaction = self.begin_transaction();
        request.first_serial = transaction.serial();
        let old_rules = self.get_rules();
        transaction.record_replacement(&root, None);
        let share = request.update_rules(&mut transaction.rules)?;
        let named_root = (request.kind == RequestKind::Share).then_some(&root);
        for path in named_root.into_iter().chain(&request.options.include) {
            transaction.set_file_id_withdrawn(path, false);
        }
        let mut read_states =
            BTreeSet::from_iter(transaction.withdraw_paths(&request.options.exclude).read_states);
        if transaction.rules != *old_rules {
            transaction.apply_share_options(&root, &old_rules);
            transaction.changed_roots.push(root.clone());
        }
        transaction.commit()?;
        progress.update(|_| {});

        // An excluded file may have moved since the preview showed it.
        let mut excluded_files = Vec::new();
        if let Some(shown_files) = &shown_files {
            excluded_files = shown_files.find_moved_files(&root, &request.options.exclude);
        }
        for path in &request.options.exclude {
            excluded_files.extend(
                self.list_unread_files(path, &mut read_states).map(|file| (path.clone(), file)),
            );
        }
        self.exclude_unread_files(excluded_files, || self.schedule.is_stopping());
        self.maintain_collections();
        // A file that the command names is accepted even if it is the copy of a withdrawn one.
        while !root.is_file() && self.has_unread_withdrawal() && !self.schedule.is_stopping() {
            self.read_withdrawn_files();
        }
        self.index_path(&root, progress)?;
        if request.options.cancels_on_disconnect && client.is_disconnected() {
            return Err(Error::ShareIsIndexing { path: root });
        }

        let accepted = loop {
            match self.commit_acceptance(&request, shown_files.as_deref()) {
                Err(Error::Preempted) if !self.schedule.is_stopping() => {
                    self.wait_for_withdrawals()
                }
                result => break result?,
            }
        };
        self.describe_accepted_files(&root);
        self.maintain_collections();
        drop(command);
        self.events.push(Event::LibraryChanged);
        let command_id = request.options.command_id.unwrap_or(request.first_serial);
        let summary = self.summarize_path(root, share.path, accepted, progress.get_sums());
        Ok(Acceptance { command_id, ..summary })
    }

    /// Accepts the hashed files of `request` in one transaction, and returns their totals.
    fn commit_acceptance(
        &self,
        request: &Request,
        shown_files: Option<&PreviewedFiles>,
    ) -> Result<Totals, Error> {
        let mut totals = Totals::default();
        if let Some(options) = &request.options.collection {
            self.publish_accepted_files(&request.root, options, |transaction| {
                let mut paths = Vec::new();
                self.stage_acceptance(transaction, request, shown_files, |file| {
                    totals.add_file(file.stat.size);
                    paths.push(file.path.clone());
                })?;
                Ok(paths)
            })?;
        } else {
            let mut transaction = self.begin_transaction();
            self.stage_acceptance(&mut transaction, request, shown_files, |file| {
                totals.add_file(file.stat.size);
            })?;
            transaction.commit()?;
        }
        Ok(totals)
    }

    /// Adds the hashed files of `request` to `transaction`, and passes `visit` those that it offers anew.
    fn stage_acceptance(
        &self,
        transaction: &mut Transaction<'_>,
        request: &Request,
        shown_files: Option<&PreviewedFiles>,
        mut visit: impl FnMut(&HashedFile),
    ) -> Result<(), Error> {
        let root = &request.root;
        transaction.is_preemptible = true;
        let files = self.iter_slots(Some(root), |slot| {
            let is_current = slot.facts.observation == Observation::Current;
            let file = slot.facts.scanned.as_ref().filter(|_| is_current)?;
            let is_unchanged =
                slot.facts.entry.is_some_and(|entry| entry.modified_ns == file.stat.modified_ns);
            (slot.status.offer != Visibility::ByName
                || !is_unchanged
                || request.is_named(slot.path()))
            .then(|| HashedFile::from(file))
        });
        let is_shown = |file: &HashedFile| {
            shown_files.is_none_or(|shown| shown.contains(Path::new(&file.path), file.stat))
        };
        let mut devices = ShareDevices::default();
        // `--directory-names` asks for the names of its own path, whatever has moved there.
        let outermost_share = transaction.rules.iter_enclosing_shares(root).last();
        let guarded_root = match outermost_share {
            Some(share) if request.options.directory_names != Some(true) => &share.path,
            _ => root,
        };
        let mut guard = HiddenNameGuard::new(self, &transaction.rules, guarded_root);
        for file in files.filter(is_shown) {
            transaction.check_preemption()?;
            if !transaction.accept_candidate(request, &file, &mut devices) {
                continue;
            }
            if shown_files.is_none()
                && let Some(path) =
                    guard.find_moved_share(&transaction.rules, Path::new(&file.path))
            {
                return Err(Error::UnnamedShareMissing { path });
            }
            visit(&file);
        }
        if request.options.auto == Some(true)
            && let Some(share) = transaction.rules.get_share(root).filter(|share| !share.is_file)
        {
            let share = ShareRule { is_auto: true, ..share.clone() };
            transaction.rules.insert_share(share);
        }
        Ok(())
    }

    /// Scans `root`, and reads its unread files without a quiet period.
    pub(super) fn index_path(&self, root: &Path, progress: &Progress<'_>) -> Result<(), Error> {
        self.scan_paths(Some(&[root.to_owned()]));
        let (mut unread_paths, mut current_count) = (Vec::new(), 0);
        let (mut settling_time, mut recent_files) = (Duration::ZERO, HashMap::new());
        let slots = self.iter_slots(Some(root), |slot| match &slot.facts.observation {
            Observation::Unread(file) => {
                let remaining_time = compute_settling_time(file.stat);
                if !remaining_time.is_zero() {
                    settling_time = settling_time.max(remaining_time);
                    recent_files.insert(slot.path.clone(), file.stat.state());
                }
                Some(Some(slot.path.clone()))
            }
            Observation::Current => Some(None),
            _ => None,
        });
        for slot in slots {
            match slot {
                Some(path) => unread_paths.push(path),
                None => current_count += 1,
            }
        }
        progress.update(|progress| {
            progress.indexed_file_count = current_count;
            progress.total_file_count = current_count + unread_paths.len() as u64;
        });
        std::thread::sleep(settling_time);
        // A file that has changed meanwhile stays unread, even if a scan has seen its new state.
        unread_paths.retain(|path| {
            let read_state = || FileStat::read(Path::new(path)).map(|stat| stat.state());
            recent_files.get(path).is_none_or(|state| read_state() == Some(*state))
        });
        self.read_files(unread_paths, progress);
        if self.schedule.is_stopping() {
            return Err(Error::ShareIsIndexing { path: root.to_owned() });
        }
        Ok(())
    }

    /// Derives the tags and the terms that the entries at and below `root` lack, as downloads do.
    pub(super) fn describe_accepted_files(&self, root: &Path) {
        let paths: Vec<PathBuf> = self
            .iter_slots(Some(root), |slot| {
                let (entry, file) = slot.facts.entry.zip(slot.facts.get_content())?;
                (entry.hash == file.hash() && !file.describes(&entry))
                    .then(|| slot.path().to_owned())
            })
            .collect();
        if !paths.is_empty() {
            self.scan_paths(Some(&[root.to_owned()]));
            let paths = paths.iter().map(|path| path.as_os_str().into()).collect();
            self.read_files(paths, &Progress::new(&|_| {}));
        }
    }

    fn summarize_path(
        &self,
        path: PathBuf,
        share_path: PathBuf,
        accepted: Totals,
        mut progress: IndexProgress,
    ) -> Acceptance {
        let (mut offered, mut skipped) = (Totals::default(), BTreeMap::new());
        let slots = self.iter_slots(Some(&path), |slot| Some((slot.status, slot.facts.entry)));
        for (status, entry) in slots {
            if let Some(entry) = entry.filter(|_| status.offer == Visibility::ByName) {
                offered.add_file(entry.size);
            } else if let Some(reason) = status.reason {
                *skipped.entry(reason).or_default() += 1;
            }
        }
        progress.indexed_file_count = offered.file_count;
        progress.skipped_file_count = skipped.values().sum();
        progress.total_file_count = offered.file_count + progress.skipped_file_count;
        Acceptance { path, share_path, accepted, offered, skipped, command_id: 0, progress }
    }
}

impl Transaction<'_> {
    /// Accepts `file` if `request` does, and returns whether that offers it anew.
    fn accept_candidate(
        &mut self,
        request: &Request,
        file: &HashedFile,
        devices: &mut ShareDevices,
    ) -> bool {
        let path = Path::new(&file.path);
        let Some(share) = self.rules.find_share(path) else { return false };
        let table = self.library.table.read();
        let slot = table.find_by_path(&file.path);
        let entry = slot.and_then(|slot| slot.facts.entry);
        let was_offered = slot.is_some_and(|slot| slot.status.offer == Visibility::ByName);
        let accepted_content = table.find_known_path(path).and_then(|known| known.accepted_content);
        drop(table);
        let candidate = Candidate {
            path,
            stat: file.stat,
            hash: Some(file.hash),
            entry,
            exclusion: self.find_exclusion(&file.hash),
            was_accepted: accepted_content == Some(self.rules.key.hash_content(&file.hash)),
            has_shared_type: share.takes_path(path),
            is_download: self.library.is_download(path, Some(&file.hash)),
            is_scheduled: self.rules.is_scheduled(path, Some(file.hash)),
            is_flagged: file.is_flagged,
        };
        let result = request.check_candidate(&candidate);
        if let Some(old) = &candidate.exclusion {
            let new = request.reduce_exclusion(path, old);
            // Only an accepted file ends the last part of an exclusion.
            let new = new.or_else(|| {
                result.is_err().then(|| Exclusion { paths: Vec::new(), ..old.clone() })
            });
            if new.as_ref() != Some(old) {
                self.exclusions.insert(file.hash, new);
            }
        }
        if result.is_err() {
            return false;
        }
        if request.is_named(path) || candidate.exclusion.is_some() {
            self.effect.named.push(file.hash);
        }
        self.insert_entry(file, devices);
        let is_new =
            entry.is_none_or(|entry| entry.hash != file.hash) || candidate.exclusion.is_some();
        is_new && !was_offered
    }

    /// Adds the entry for `file`. It takes the place of those with its hash whose files are deleted.
    pub(super) fn insert_entry(&mut self, file: &HashedFile, devices: &mut ShareDevices) {
        let path = Path::new(&file.path);
        let share_device = self.rules.find_share(path).and_then(|share| devices.get_device(share));
        let entry = AcceptedFile {
            hash: file.hash,
            size: file.stat.size,
            modified_ns: file.stat.modified_ns,
            directory_depth: self.rules.get_directory_depth(path),
            is_on_inner_disk: share_device.is_some_and(|device| device != file.stat.device),
            directory_id: path.parent().and_then(read_directory_id),
        };
        let table = self.library.table.read();
        let slot = table.find_by_path(&file.path);
        if slot.is_none_or(|slot| slot.status.offer != Visibility::ByName) {
            self.effect.accepted.push(file.hash);
        }
        let old_entry = slot.and_then(|slot| slot.facts.entry).filter(|old| old.hash != file.hash);
        let old_hash = old_entry.map(|old| old.hash);
        self.effect.replaced.extend(old_hash);
        self.corrected_contents.extend(old_entry.map(|old| (old.hash, Some(old.size), file.hash)));
        if table.find_known_path(path).is_some() {
            self.known_paths.push((self.rules.key.hash_path(path), None));
        }
        let has_other_path = table.find_by_hash(&file.hash).nth(1).is_some();
        drop(table);
        self.record_replacement(path, old_hash);
        if has_other_path && self.copied_hashes.insert(file.hash) {
            for old_path in self.list_deleted_entries(&file.hash, devices) {
                self.record_move(&old_path, path);
                self.entries.push((old_path, None));
            }
        }
        self.entries.push((file.path.clone(), Some(entry)));
    }

    /// Returns the paths of the entries with `hash` whose files are deleted.
    pub(super) fn list_deleted_entries(
        &self,
        hash: &ContentHash,
        devices: &mut ShareDevices,
    ) -> Vec<Arc<OsStr>> {
        let mut deleted_paths = Vec::new();
        let table = self.library.table.read();
        let entries: Vec<_> =
            table.find_entries(hash).map(|slot| (slot.path.clone(), slot.facts.entry)).collect();
        drop(table);
        for (key, entry) in entries {
            let path = Path::new(&key);
            if path.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound)
                && let Some(share) = self.rules.find_share(path)
                && let Absence::Deleted =
                    classify_absence(path, entry.as_ref(), devices.get_device(share))
            {
                deleted_paths.push(key);
            }
        }
        deleted_paths
    }

    /// Makes the entries at and below `root` agree with the options that have changed there.
    fn apply_share_options(&mut self, root: &Path, old_rules: &Rules) {
        let entries = self
            .library
            .iter_slots(Some(root), |slot| Some((slot.path.clone(), slot.facts.entry?)));
        let mut dropped_entries = Vec::new();
        for (key, entry) in entries {
            let path = Path::new(&key);
            let Some(share) = self.rules.find_share(path) else { continue };
            let was_taken = old_rules.find_share(path).is_some_and(|old| old.takes_path(path));
            let directory_depth = self.rules.get_directory_depth(path);
            if was_taken && !share.takes_path(path) {
                dropped_entries.push((key, entry));
            } else if directory_depth != entry.directory_depth {
                self.entries.push((key, Some(AcceptedFile { directory_depth, ..entry })));
            }
        }
        self.remove_entries(dropped_entries);
    }
}
