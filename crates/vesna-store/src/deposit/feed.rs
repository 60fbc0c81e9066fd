//! Carries the library's changes and commands into the manifest, at a constant cost for each file.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashSet};
use std::io;
use std::path::{Path, PathBuf};

use vesna_deposit::{Depositor, DepositorStorage, FileState, LibraryState, SessionState};
use vesna_proto::ContentHash;

use super::commands::{COMMANDS, Command};
use super::tables::RETRACTED_FILES;
use super::verification::{UnverifiedFile, Verifier};
use super::{DepositStore, Location};
use crate::library::EntryState;
use crate::{Changeset, DataDirectory, Error, Library};

#[derive(Default)]
pub(super) struct Feed {
    library_revision: u64,
    collections_revision: Option<u64>,
    /// The files without entries that are to be hidden, even if they are pinned.
    pub(super) excluded_hashes: HashSet<ContentHash>,
    /// The files that are hidden while their withdrawal waits for an acceptance.
    pub(super) suspended_hashes: HashSet<ContentHash>,
    /// The old versions of the edits that the command which is being applied has accepted.
    pub(super) replaced_hashes: HashSet<ContentHash>,
    /// The numbers of the applied commands whose rows are not erased yet.
    applied_numbers: Vec<u64>,
    verifier: Verifier,
    /// Whether the depositor has saved anything since the lists were last pruned.
    pub(super) has_new_records: bool,
    /// The deposited files that have a location and no entry. The library reports no change of them.
    unlisted_hashes: RefCell<BTreeSet<ContentHash>>,
    /// The files that may have gone missing, or returned, since the last update.
    changed_hashes: RefCell<Vec<ContentHash>>,
}

impl Feed {
    pub(super) fn load(directory: &DataDirectory) -> Result<Self, Error> {
        let rows = directory.load_rows(RETRACTED_FILES)?;
        let excluded_hashes = rows.into_iter().map(|(hash, ())| hash).collect();
        Ok(Self { excluded_hashes, ..Self::default() })
    }

    /// Returns whether `library` has changed since the last update.
    pub(super) fn is_behind(&self, library: &Library) -> bool {
        library.get_revision() != self.library_revision
            || Some(library.get_collections_revision()) != self.collections_revision
    }

    /// Makes the next update read the library's lists.
    pub(super) fn invalidate_lists(&mut self) {
        self.collections_revision = None;
    }

    /// Returns whether the deposited file `hash` had a location and no entry at its last look-up.
    pub(super) fn is_unlisted(&self, hash: &ContentHash) -> bool {
        self.unlisted_hashes.borrow().contains(hash)
    }

    pub(super) fn record_look_up(&self, hash: &ContentHash, is_unlisted: bool) {
        self.changed_hashes.borrow_mut().push(*hash);
        if is_unlisted {
            self.unlisted_hashes.borrow_mut().insert(*hash);
        } else {
            self.unlisted_hashes.borrow_mut().remove(hash);
        }
    }
}

impl DepositStore {
    /// Makes [`Self::update_depositor`] follow the library. Call it before the first custodian is set.
    pub fn follow_library(&mut self) {
        self.commands.enable();
    }

    /// Tells `depositor` what has changed in the library. It is cheap if nothing has.
    pub fn update_depositor(&mut self, depositor: &mut Depositor) {
        if !self.commands.is_enabled() || self.hide_suspended_files(depositor) {
            return;
        }
        self.apply_library_changes(depositor);
        while self.import_editions(depositor) {
            self.apply_library_changes(depositor);
        }
        let is_current =
            depositor.custodian().is_none() || depositor.get_state() == SessionState::Complete;
        if is_current && !self.adoption.removals.is_empty() {
            // The last report may have come after the last selection.
            self.delete_removed_editions(depositor);
            self.adoption.removals.clear();
            self.erase_applied_commands(depositor);
        }
    }

    /// Hides the files of each withdrawal that waits for an acceptance, which may take a minute.
    /// Returns whether no earlier command waits too: the manifest is then sent without that acceptance's files.
    fn hide_suspended_files(&mut self, depositor: &mut Depositor) -> bool {
        let is_accepting = self.commands.is_accepting();
        if !is_accepting && self.feed.suspended_hashes.is_empty() {
            return false;
        }
        let Some(mut hashes) = self.sources.library.list_suspended_hashes() else {
            let hashes = Vec::from_iter(std::mem::take(&mut self.feed.suspended_hashes));
            if !hashes.is_empty() {
                self.apply_library_changes(depositor);
                depositor.update_files(self, &hashes);
            }
            return false;
        };
        hashes.retain(|&hash| self.feed.suspended_hashes.insert(hash));
        if !hashes.is_empty() {
            depositor.update_files(self, &hashes);
        }
        is_accepting && !self.commands.has_queued_command()
    }

    fn apply_library_changes(&mut self, depositor: &mut Depositor) {
        if std::mem::take(&mut self.feed.has_new_records) {
            self.adoption.needs_selection = true;
            self.prune_lists(depositor);
            self.erase_retractions(depositor);
        }
        if self.feed.collections_revision.is_none() {
            self.return_retained_editions(depositor);
        }
        let commands = self.commands.take_commands();
        let library = self.sources.library.clone();
        let (revision, changed_hashes) = library.list_changes(self.feed.library_revision);
        let collections_revision = Some(library.get_collections_revision());
        let mut list_hashes = Vec::new();
        if !commands.is_empty()
            || changed_hashes.is_none()
            || collections_revision != self.feed.collections_revision
        {
            list_hashes = self.read_lists();
            self.adoption.needs_selection = true;
        }
        let has_commands = !commands.is_empty();
        for (number, command) in commands {
            self.apply_command(depositor, number, command);
            self.feed.applied_numbers.push(number);
        }
        match changed_hashes {
            None => depositor.update_all_files(self),
            Some(mut hashes) => {
                hashes.sort_by_cached_key(|hash| library.find_entry(hash).map(|entry| entry.path));
                if has_commands {
                    hashes.extend(self.feed.unlisted_hashes.take());
                }
                hashes.extend(list_hashes);
                if !hashes.is_empty() {
                    depositor.update_files(self, &hashes);
                }
            }
        }
        self.feed.library_revision = revision;
        self.feed.collections_revision = collections_revision;
        if has_commands {
            self.erase_applied_commands(depositor);
        }
        let hashes = self.feed.changed_hashes.borrow().clone();
        self.repeat_embargoes(depositor, &hashes);
        self.hide_replaced_recordings(depositor, &hashes);
        self.publish_missing_hashes(depositor);
        self.repeat_withdrawals(depositor);
    }

    /// Returns whether [`Self::verify_withdrawn_files`] has work left.
    pub fn has_unverified_files(&self) -> bool {
        !self.feed.verifier.is_empty()
    }

    /// Hashes the local copies of withdrawn files for a bounded time, and has every custodian
    /// delete those that are intact.
    pub fn verify_withdrawn_files(&mut self, depositor: &mut Depositor) {
        self.delete_verified_files(depositor);
        self.erase_applied_commands(depositor);
    }

    /// Returns whether a share offers `hash`, or it is a current list or shard.
    pub fn is_offered(&self, hash: &ContentHash) -> bool {
        matches!(self.look_up_file(hash, &[]), LibraryState::Offered(_))
    }

    /// Returns whether the path of a waiting file has changed on the disk, and is not hashed yet.
    pub fn has_unread_waiting_file(&self, depositor: &Depositor) -> bool {
        let files = depositor.iter_files().take_while(|file| file.is_missing);
        let waiting_files =
            files.filter(|file| file.state == FileState::Waiting && !file.is_pinned);
        waiting_files
            .filter_map(|waiting| self.sources.library.find_entry(&waiting.file.hash))
            .any(|entry| entry.state == EntryState::Unknown && entry.path.is_file())
    }

    /// Returns whether a withdrawal or a hidden directory name hides `hash` even if it is pinned.
    pub fn is_excluded(&self, depositor: &Depositor, hash: &ContentHash) -> bool {
        let location = depositor.get_location(hash).unwrap_or_default();
        matches!(self.look_up_file(hash, &location), LibraryState::Excluded)
    }

    /// Has every custodian delete `hashes`. With `leaves_tombstone`, they stay deleted until a
    /// command names them. After an error, that applies but is not saved.
    pub fn delete_deposited_files(
        &mut self,
        depositor: &mut Depositor,
        hashes: &[ContentHash],
        leaves_tombstone: bool,
    ) -> io::Result<()> {
        self.feed.changed_hashes.get_mut().extend(hashes);
        if leaves_tombstone {
            depositor.withdraw_files(self, hashes)
        } else {
            depositor.remove_files(self, hashes)
        }
    }

    /// Returns the deposited files from `paths` and below of which the library has no entries.
    pub fn list_unlisted_files(
        &self,
        depositor: &Depositor,
        paths: &[PathBuf],
    ) -> Vec<ContentHash> {
        let is_below = |path: &Path| paths.iter().any(|root| path.starts_with(root));
        let mut hashes: Vec<_> = self.feed.unlisted_hashes.borrow().iter().copied().collect();
        hashes.retain(|hash| {
            let location = depositor.get_location(hash).and_then(|bytes| Location::decode(&bytes));
            location.is_some_and(|location| is_below(&location.path))
        });
        hashes
    }

    fn hide_unlisted_files(&mut self, depositor: &mut Depositor, paths: &[PathBuf]) {
        let hashes = self.list_unlisted_files(depositor, paths);
        // A hidden file stays hidden while its state is unknown, so the set may forget it.
        let retracted_hashes = self.feed.excluded_hashes.clone();
        self.feed.excluded_hashes.extend(&hashes);
        depositor.update_files(self, &hashes);
        self.feed.excluded_hashes = retracted_hashes;
        let library = &self.sources.library;
        for root in paths {
            let hashes = self.list_unlisted_files(depositor, std::slice::from_ref(root));
            let get_size = |hash| Some(depositor.get_file(hash)?.file.size);
            let files = Vec::from_iter(hashes.iter().filter_map(|it| Some((*it, get_size(it)?))));
            let is_listed = || !depositor.list_collections_naming(&hashes).is_empty();
            if !files.is_empty() && (library.is_path_withdrawn(root) || is_listed()) {
                library.exclude_unlisted_contents(root, &files);
            }
        }
    }

    /// Makes the old versions `hashes` of edited files missing.
    pub(super) fn hide_replaced_files(
        &mut self,
        depositor: &mut Depositor,
        hashes: &[ContentHash],
    ) {
        if !hashes.is_empty() {
            self.feed.replaced_hashes.extend(hashes);
            depositor.update_files(self, hashes);
            self.feed.replaced_hashes.clear();
        }
    }

    /// A failed save leaves the change in `depositor`, which repeats the save.
    fn apply_command(&mut self, depositor: &mut Depositor, number: u64, command: Command) {
        let Command {
            deleted_hashes,
            unverified_files,
            mut kept_hashes,
            withdrawn_paths,
            removed_collections,
            named_hashes,
            replaced_hashes,
        } = command;
        self.adoption.removals.extend(removed_collections.into_iter().map(|path| (number, path)));
        if !named_hashes.is_empty() {
            let _ = depositor.readmit_files(self, &named_hashes);
        }
        self.delete_withdrawn_files(depositor, deleted_hashes);
        kept_hashes.extend(unverified_files.iter().map(|file| file.hash));
        if !unverified_files.is_empty() {
            self.start_verification(depositor, number, unverified_files);
        }
        self.withhold_files(depositor, kept_hashes);
        self.hide_replaced_files(depositor, &replaced_hashes);
        if !withdrawn_paths.is_empty() {
            self.hide_unlisted_files(depositor, &withdrawn_paths);
        }
    }

    /// Queues the `files` of the command `number` for hashing. One of which no custodian has a copy
    /// gets its tombstone at once, so that its name is never sent.
    fn start_verification(
        &mut self,
        depositor: &mut Depositor,
        number: u64,
        files: Vec<UnverifiedFile>,
    ) {
        let mut unstored_hashes = Vec::new();
        for file in files {
            if depositor.may_have_copy(&file.hash) {
                self.feed.verifier.add_file(number, file);
            } else {
                unstored_hashes.push(file.hash);
            }
        }
        self.delete_excluded_files(depositor, unstored_hashes);
        self.delete_verified_files(depositor);
    }

    /// Records the withdrawal of the deposited files among `hashes`, so that no old disk undoes it.
    fn withhold_files(&mut self, depositor: &mut Depositor, mut hashes: Vec<ContentHash>) {
        let library = &self.sources.library;
        hashes.retain(|hash| library.is_content_withdrawn(hash));
        let (stored_hashes, unstored_hashes): (Vec<_>, Vec<_>) = (hashes.into_iter())
            .filter(|hash| depositor.get_location(hash).is_some())
            .partition(|hash| depositor.may_have_copy(hash));
        self.delete_withdrawn_files(depositor, unstored_hashes);
        if !stored_hashes.is_empty() {
            let _ = depositor.withhold_files(self, &stored_hashes);
        }
    }

    fn delete_verified_files(&mut self, depositor: &mut Depositor) {
        let hashes = self.feed.verifier.run_step();
        self.delete_excluded_files(depositor, hashes);
    }

    /// Deletes those of `hashes` whose withdrawal no later command has ended.
    fn delete_excluded_files(&mut self, depositor: &mut Depositor, mut hashes: Vec<ContentHash>) {
        hashes.retain(|hash| self.sources.library.is_content_withdrawn(hash));
        self.delete_withdrawn_files(depositor, hashes);
    }

    fn delete_withdrawn_files(&mut self, depositor: &mut Depositor, mut hashes: Vec<ContentHash>) {
        // A copy in another share, or a later command, may offer it.
        hashes.retain(|hash| !self.is_offered(hash));
        if !hashes.is_empty() {
            let _ = self.delete_deposited_files(depositor, &hashes, true);
        }
    }

    /// Withdraws in the library what only the manifest knows to be withdrawn, as after a restore.
    /// Otherwise every later edition would name that file, and none would be released.
    fn repeat_withdrawals(&self, depositor: &Depositor) {
        let library = &self.sources.library;
        // A merge has withdrawn offers before its save sets `needs_selection`.
        if self.adoption.needs_selection || depositor.iter_withdrawn_offers().next().is_some() {
            // This precedes the files, whose withdrawal would sign such a collection again. A command
            // in transit may create it. After a failure, the next change tries again.
            let _ = library.repeat_collection_removals(|marker, edition| {
                let is_recreated =
                    depositor.was_readmitted(marker) && depositor.is_stale_offer(edition);
                (depositor.has_withdrawal(marker) || is_recreated) && self.commands.is_empty()
            });
        }
        let is_offered = |hash: &ContentHash| {
            library.find_entry(hash).is_some_and(|entry| entry.state == EntryState::Offered)
        };
        // Each is a command, whose event starts the next update. A command in transit may name it.
        if let Some(hash) = depositor.iter_withdrawn_offers().find(is_offered)
            && self.commands.is_empty()
        {
            // An unsaved withdrawal applies, and the library repeats its commit.
            let _ = library.withdraw_content(&hash);
        }
    }

    /// After a failure, the next command tries again. A start repeats what is left, in order.
    fn erase_applied_commands(&mut self, depositor: &mut Depositor) {
        let (unfinished_numbers, finished_numbers): (Vec<u64>, Vec<u64>) =
            (self.feed.applied_numbers.iter()).partition(|&&number| {
                self.feed.verifier.has_command(number)
                    || self.adoption.removals.iter().any(|removal| removal.0 == number)
            });
        if finished_numbers.is_empty() {
            return;
        }
        let mut changes = Changeset::default();
        finished_numbers.iter().for_each(|number| changes.delete(COMMANDS, number));
        if depositor.save(self).and_then(|()| self.commit(changes)).is_ok() {
            self.feed.applied_numbers = unfinished_numbers;
        }
    }

    /// Erases [`RETRACTED_FILES`] once the custodian has confirmed the manifest that hides them.
    fn erase_retractions(&mut self, depositor: &Depositor) {
        if !self.feed.excluded_hashes.is_empty() && depositor.get_state() == SessionState::Complete
        {
            let mut changes = Changeset::default();
            changes.clear(RETRACTED_FILES);
            if self.commit(changes).is_ok() {
                self.feed.excluded_hashes.clear();
            }
        }
    }

    fn publish_missing_hashes(&mut self, depositor: &Depositor) {
        for hash in self.feed.changed_hashes.take() {
            let file = depositor.get_file(&hash);
            if file.is_some_and(|file| file.is_missing && file.state != FileState::Queued) {
                self.sources.missing_hashes.write().insert(hash);
            } else {
                self.sources.missing_hashes.write().remove(&hash);
            }
        }
    }
}
