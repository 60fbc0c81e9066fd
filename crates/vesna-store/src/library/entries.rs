//! The accepted files, as the deposit and the collections see them.

use std::path::{Path, PathBuf};
use std::time::Duration;

use vesna_proto::{ContentHash, FileInfo};

use super::Library;
use super::cache::describe_path;
use super::file_table::Slot;
use super::state::Exclusion;
use super::status::{EntryState, Visibility};
use crate::Error;

/// An accepted file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LibraryEntry {
    /// Its description, which has tags only while the scan's cache has the file.
    pub file: FileInfo,
    /// Its canonical path.
    pub path: PathBuf,
    /// What has become of it.
    pub state: EntryState,
}

impl LibraryEntry {
    fn from_slot(slot: &Slot) -> Option<Self> {
        let (entry, state) = slot.facts.entry.zip(slot.status.entry_state)?;
        let mut file = describe_path(slot.path(), entry.directory_depth, entry.hash, entry.size);
        if let Some(scanned) = slot.facts.scanned.as_ref().filter(|file| file.hash() == entry.hash)
        {
            file.tags = scanned.tags.as_deref().cloned().unwrap_or_default();
        }
        Some(Self { file, path: slot.path().to_owned(), state })
    }
}

impl Library {
    /// Returns the entry at the canonical `path`.
    pub fn get_entry(&self, path: &Path) -> Option<LibraryEntry> {
        LibraryEntry::from_slot(self.table.read().find_by_path(path.as_os_str())?)
    }

    /// Returns whether the entry at the canonical `path` has `hash`.
    pub fn is_accepted(&self, path: &Path, hash: &ContentHash) -> bool {
        self.table.read().find_entries(hash).any(|slot| slot.path() == path)
    }

    /// Returns the entry with `hash` that has the first state, and of those the first path.
    pub fn find_entry(&self, hash: &ContentHash) -> Option<LibraryEntry> {
        let table = self.table.read();
        let slots = table.find_entries(hash);
        LibraryEntry::from_slot(slots.min_by_key(|slot| (slot.status.entry_state, &slot.path))?)
    }

    /// Returns the entries with `hash`.
    pub(crate) fn list_entries(&self, hash: &ContentHash) -> Vec<LibraryEntry> {
        self.table.read().find_entries(hash).filter_map(LibraryEntry::from_slot).collect()
    }

    /// Returns the paths of the entries with `hash`.
    pub fn list_own_paths(&self, hash: &ContentHash) -> Vec<PathBuf> {
        self.table.read().find_entries(hash).map(|slot| slot.path().to_owned()).collect()
    }

    /// Passes the path and the directory depth of each offered file with `hash` to `visit`, which
    /// must not use the library.
    pub(super) fn visit_offered_paths(
        &self,
        hash: &ContentHash,
        mut visit: impl FnMut(&Path, u16),
    ) {
        for slot in self.table.read().find_entries(hash) {
            if let Some(entry) =
                slot.facts.entry.filter(|_| slot.status.offer == Visibility::ByName)
            {
                visit(slot.path(), entry.directory_depth);
            }
        }
    }

    /// Passes each entry at and below `root` to `visit`, in the order of the paths, without a lock.
    pub fn visit_entries(&self, root: Option<&Path>, visit: impl FnMut(LibraryEntry)) {
        self.iter_slots(root, LibraryEntry::from_slot).for_each(visit);
    }

    /// Returns whether `hash` is withdrawn, with or without an entry.
    pub fn is_content_withdrawn(&self, hash: &ContentHash) -> bool {
        self.table.read().find_exclusion(hash).is_some_and(Exclusion::is_withdrawal)
    }

    /// Excludes contents as their corrections did on a lost disk, and erases their entries. Each of
    /// `corrections` has a hash, a size and the successor's hash. An unsaved exclusion applies, and
    /// is stored later.
    pub(crate) fn exclude_replaced_contents(
        &self,
        corrections: &[(ContentHash, u64, ContentHash)],
    ) {
        let mut transaction = self.begin_transaction();
        let key = transaction.rules.key;
        for &(hash, size, successor) in corrections.iter().filter(|it| it.1 > 0) {
            let exclusion = Exclusion {
                is_replaced: true,
                size: Some(key.hash_size(size)),
                successor: Some(key.hash_content(&successor)),
                serial: transaction.serial(),
                ..transaction.find_exclusion(&hash).unwrap_or_default()
            };
            transaction.exclusions.insert(hash, Some(exclusion));
            let table = self.table.read();
            transaction.entries.extend(table.find_entries(&hash).map(|it| (it.path.clone(), None)));
        }
        transaction.commit_withdrawal();
    }

    /// Returns whether a correction has replaced `hash`, and no command has named it since.
    pub fn is_content_replaced(&self, hash: &ContentHash) -> bool {
        self.table.read().find_exclusion(hash).is_some_and(|exclusion| exclusion.is_replaced)
    }

    /// Returns whether `hash` may be listed or exported now: it is not withdrawn or replaced, and
    /// does not wait for the time of a publication. No command changes that during a signature.
    pub fn is_content_disclosable(&self, hash: &ContentHash) -> bool {
        let table = self.table.read();
        table.find_exclusion(hash).is_none() && !table.rules().is_embargoed(hash)
    }

    /// Returns whether `hash` is withdrawn or replaced.
    pub(crate) fn is_content_excluded(&self, hash: &ContentHash) -> bool {
        self.table.read().find_exclusion(hash).is_some()
    }

    /// Returns whether `hash` is excluded, and the user has not chosen to keep it in own catalogs
    /// since its own withdrawal or that of a later version.
    pub(crate) fn needs_unlisting(&self, hash: &ContentHash) -> bool {
        let table = self.table.read();
        table.find_exclusion(hash).is_some_and(|exclusion| {
            !exclusion.is_kept_listed
                || (!exclusion.is_kept_without_successor
                    && table.has_withdrawn_successor(exclusion))
        })
    }

    /// Returns whether `hash` is excluded, and the user has chosen that own catalogs go on listing it.
    pub(crate) fn is_kept_listed(&self, hash: &ContentHash) -> bool {
        self.table.read().find_exclusion(hash).is_some_and(|exclusion| exclusion.is_kept_listed)
    }

    /// Returns the keyed hashes of the contents for which [`Self::is_kept_listed`] holds, in order.
    pub(crate) fn list_kept_contents(&self) -> Vec<super::keyed_hash::KeyedHash> {
        let table = self.table.read();
        let kept = table.iter_exclusions().filter(|(_, exclusion)| exclusion.is_kept_listed);
        kept.map(|(content, _)| *content).collect()
    }

    /// Records that own catalogs go on listing those of `hashes` that are excluded.
    pub(crate) fn keep_contents_listed(
        &self,
        hashes: impl Iterator<Item = ContentHash>,
    ) -> Result<(), Error> {
        let mut transaction = self.begin_transaction();
        for hash in hashes {
            if let Some(old) = transaction.find_exclusion(&hash) {
                let is_kept_without_successor = self.table.read().has_withdrawn_successor(&old);
                let exclusion =
                    Exclusion { is_kept_listed: true, is_kept_without_successor, ..old };
                transaction.exclusions.insert(hash, Some(exclusion));
            }
        }
        transaction.commit()
    }

    /// Returns the current revision, and the hashes whose entries, descriptions or exclusions have
    /// changed after `revision`. If those are `None`, any may have.
    pub fn list_changes(&self, revision: u64) -> (u64, Option<Vec<ContentHash>>) {
        let table = self.table.read();
        (table.revision(), table.list_changes(revision))
    }

    /// Walks all shares anew, and returns whether that has finished within `timeout`. It does not
    /// wait for hashing.
    pub fn refresh_index(&self, timeout: Duration) -> bool {
        self.schedule.wait_for_full_scan(timeout)
    }
}
