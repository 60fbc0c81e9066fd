//! The rows that a withdrawal changes in its transaction.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use vesna_proto::ContentHash;

use super::{SuspendedFile, WithdrawnFiles};
use crate::library::acceptance::ShareDevices;
use crate::library::file_stat::FileStat;
use crate::library::file_table::Slot;
use crate::library::keyed_hash::KeyedHash;
use crate::library::names;
use crate::library::state::{AcceptedFile, KnownPath, Publication};
use crate::library::status::EntryState;
use crate::library::transaction::Transaction;

impl Transaction<'_> {
    /// Removes the shares and the entries at and below `paths`, and excludes them and their contents.
    ///
    /// The path of an outermost shared directory only ends its share: see [`Self::remove_entries`].
    /// That of an offered download outside the shares only ends its offer.
    pub(crate) fn withdraw_paths(&mut self, paths: &[PathBuf]) -> WithdrawnFiles {
        let mut files = WithdrawnFiles::default();
        for root in paths {
            let is_shared_file = self.rules.get_share(root).is_some_and(|share| share.is_file);
            // As after a restore, when only a custodian has it, and its share may be added next.
            let is_unknown = !self.rules.iter_shares().any(|share| share.path.starts_with(root))
                && (self.library.iter_slots(Some(root), |slot| slot.facts.held.as_ref().map(drop)))
                    .next()
                    .is_none();
            self.rules.remove_shares(|share| share.path.starts_with(root));
            let mut withdrawn_path = None;
            if is_shared_file
                || is_unknown
                || self.rules.iter_enclosing_shares(root).next().is_some()
            {
                self.rules.set_withdrawn(root, true);
                withdrawn_path = Some(self.rules.key.hash_path(root));
                self.set_file_id_withdrawn(root, true);
            }
            let (first_index, mut contents) = (self.entries.len(), Vec::new());
            for file in self.library.suspend_files(root).into_iter().flatten() {
                self.withdraw_file(&file, withdrawn_path, &mut files);
                if let Some(AcceptedFile { hash, size, .. }) = file.entry {
                    self.entries.push((file.path, None));
                    contents.extend(withdrawn_path.is_none().then_some((hash, size)));
                }
            }
            self.cancel_publications(|own| own.path.starts_with(root));
            self.exclude_removed_contents(first_index, contents);
            self.changed_roots.push(root.clone());
            self.effect.withdrawn_paths.push(root.clone());
        }
        files.hashes.sort_unstable();
        files.hashes.dedup();
        let unchanged_files = &mut self.effect.unchanged_files;
        unchanged_files.retain(|(hash, _)| self.exclusions.contains_key(hash));
        unchanged_files.sort_unstable();
        unchanged_files.dedup_by_key(|(hash, _)| *hash);
        unchanged_files.sort_unstable_by(|left, right| left.1.cmp(&right.1));
        files
    }

    /// Removes the shares and the entries at and below the former `paths` of a withdrawn directory.
    /// It stores no rule for them, since a file that has left them, or appears there, was not named.
    pub(super) fn remove_former_paths(&mut self, paths: Vec<PathBuf>) {
        for root in paths {
            self.rules.remove_shares(|share| share.path.starts_with(&root));
            let files = self.library.suspend_files(&root).into_iter().flatten();
            self.cancel_publications(|own| own.path.starts_with(&root));
            self.remove_entries(files.filter_map(|file| Some((file.path, file.entry?))).collect());
            self.changed_roots.push(root.clone());
            self.effect.withdrawn_paths.push(root);
        }
    }

    /// Records where the unaccepted file at `path`, which has `hash`, has come from.
    pub(super) fn record_moves(&mut self, hash: &ContentHash, path: &Path) {
        for old_path in self.list_deleted_entries(hash, &mut ShareDevices::default()) {
            self.record_move(&old_path, path);
        }
    }

    /// Sets whether `--auto` declines the file or the directory that is now at `path`, wherever it
    /// moves and whatever it then contains.
    pub(crate) fn set_file_id_withdrawn(&mut self, path: &Path, is_withdrawn: bool) {
        let Some(file_id) = FileStat::read_exact_id(path) else { return };
        let key = self.rules.key.hash_file_id(file_id);
        if is_withdrawn != self.library.table.read().known_paths.contains_key(&key) {
            let known_path = is_withdrawn.then_some(KnownPath { accepted_content: None });
            self.known_paths.push((key, known_path));
        }
    }

    fn withdraw_file(
        &mut self,
        file: &SuspendedFile,
        withdrawn_path: Option<KeyedHash>,
        files: &mut WithdrawnFiles,
    ) {
        let path = Path::new(&file.path);
        files.offered_count += u64::from(file.was_offered);
        let mut contents = Vec::from_iter(file.entry.map(|entry| (entry.hash, entry.size)));
        if let Some((hash, stat)) = file.content {
            if FileStat::read(path).is_some_and(|now| now.state() == stat.state()) {
                files.read_states.push(stat.state());
                self.effect.unchanged_files.push((hash, file.path.clone()));
                if file.entry.is_none() {
                    self.record_moves(&hash, path);
                }
            }
            if stat.size > 0 && !contents.contains(&(hash, stat.size)) {
                contents.push((hash, stat.size));
            }
        }
        for (hash, size) in contents {
            files.hashes.push(hash);
            if withdrawn_path.is_some() {
                self.exclude_content(hash, Some(size), withdrawn_path);
            }
        }
        // A command on the directory accepts any other file again without this record.
        if let Some(entry) = file.entry
            && (file.may_be_flagged
                || !names::is_recording(path)
                || self.library.is_download(path, Some(&entry.hash)))
        {
            let accepted_content = Some(self.rules.key.hash_content(&entry.hash));
            self.known_paths
                .push((self.rules.key.hash_path(path), Some(KnownPath { accepted_content })));
        }
    }

    /// Removes `entries`. Each content that no other entry may offer is excluded until a command
    /// accepts it, so that neither `--auto` nor a custodian goes on offering it.
    pub(crate) fn remove_entries(&mut self, entries: Vec<(Arc<OsStr>, AcceptedFile)>) {
        let first_index = self.entries.len();
        self.entries.extend(entries.iter().map(|(path, _)| (path.clone(), None)));
        let contents = entries.into_iter().map(|(_, entry)| (entry.hash, entry.size));
        self.exclude_removed_contents(first_index, contents);
    }

    /// Completes [`Self::remove_entries`] for the removals from `first_index` on, which had `contents`.
    fn exclude_removed_contents(
        &mut self,
        first_index: usize,
        contents: impl IntoIterator<Item = (ContentHash, u64)>,
    ) {
        self.entries[first_index..].sort_unstable_by(|left, right| left.0.cmp(&right.0));
        let mut kept_hashes = HashSet::new();
        for (hash, size) in contents {
            if self.exclusions.contains_key(&hash) || kept_hashes.contains(&hash) {
                continue;
            }
            let is_kept = |slot: &Slot| {
                matches!(slot.status.entry_state, Some(EntryState::Offered | EntryState::Unknown))
                    && self.entries[first_index..]
                        .binary_search_by_key(&&slot.path, |removed| &removed.0)
                        .is_err()
            };
            let has_other_entry = self.library.table.read().find_entries(&hash).any(is_kept);
            if has_other_entry {
                kept_hashes.insert(hash);
            } else {
                self.exclude_content(hash, Some(size), None);
            }
        }
    }

    /// Excludes `hash`, for the withdrawal with the keyed hash `withdrawn_path`.
    pub(super) fn exclude_content(
        &mut self,
        hash: ContentHash,
        size: Option<u64>,
        withdrawn_path: Option<KeyedHash>,
    ) {
        let mut exclusion = self.find_exclusion(&hash).unwrap_or_default();
        exclusion.paths.extend(withdrawn_path.filter(|path| !exclusion.paths.contains(path)));
        exclusion.paths.shrink_to_fit();
        exclusion.size = size.map(|size| self.rules.key.hash_size(size)).or(exclusion.size);
        exclusion.serial = self.serial();
        exclusion.is_kept_listed = false;
        if self.exclusions.insert(hash, Some(exclusion)).is_none() {
            self.effect.withdrawn.push(hash);
        }
        self.cancel_publications(|own| own.hash == hash);
    }

    /// Erases the publications that `is_selected`. One that waits for its time becomes a withdrawal
    /// of its own path and content, so only a command that names the file offers it.
    fn cancel_publications(&mut self, is_selected: impl Fn(&Publication) -> bool) {
        let cancelled =
            Vec::from_iter(self.rules.publications.extract_if(.., |own| is_selected(own)));
        for Publication { path, hash, .. } in cancelled.into_iter().filter(|own| !own.is_due) {
            self.rules.set_withdrawn(&path, true);
            let size = FileStat::read(&path).map(|stat| stat.size);
            self.exclude_content(hash, size, Some(self.rules.key.hash_path(&path)));
            self.changed_roots.push(path);
        }
    }
}
