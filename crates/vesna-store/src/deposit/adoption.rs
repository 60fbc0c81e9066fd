//! Reads back the user's signed collections that only the custodian has, as after a restore.
//!
//! The manifest authenticates each one's hash and directory, and the library verifies its signature.

use std::collections::HashSet;
use std::io;
use std::path::{Path, PathBuf};

use vesna_deposit::{AbsentCollection, Depositor, RecoveryError};
use vesna_proto::ContentHash;

use super::{DepositStore, Location};
use crate::Announcement;
use crate::library::compute_markers;

#[derive(Default)]
pub(super) struct Adoption {
    /// Whether the manifest or the library has changed since the last selection.
    pub(super) needs_selection: bool,
    /// The number of each `collection remove` that the custodian has not confirmed, and its directory.
    pub(super) removals: Vec<(u64, PathBuf)>,
    /// The edition that is being read.
    current: Option<AbsentCollection>,
    /// The editions that could not be read or stored. The next start tries again.
    failed_hashes: HashSet<ContentHash>,
}

impl DepositStore {
    /// Continues the adoption. Returns whether that has changed the library.
    pub(super) fn import_editions(&mut self, depositor: &mut Depositor) -> bool {
        loop {
            if std::mem::take(&mut self.adoption.needs_selection) {
                self.delete_removed_editions(depositor);
                self.adoption.current = self.select_edition(depositor);
            }
            let file = self.adoption.current.as_ref().map(|edition| &edition.file);
            let Some(result) = depositor.poll_edition(file) else { return false };
            let Some(edition) = self.adoption.current.take() else { return false };
            self.adoption.needs_selection = true;
            if self.import_edition(depositor, &edition, result).is_some() {
                return true;
            }
            self.adoption.failed_hashes.insert(edition.file.hash);
        }
    }

    /// Returns whether an edition is being read back.
    pub(super) fn is_adopting(&self) -> bool {
        self.adoption.current.is_some()
    }

    /// Deletes the editions of the removed collections that an old disk did not know.
    pub(super) fn delete_removed_editions(&mut self, depositor: &mut Depositor) {
        if self.adoption.removals.is_empty() {
            return;
        }
        let is_removed = |edition: &AbsentCollection| {
            let location = Location::decode(&edition.location);
            location
                .is_some_and(|it| self.adoption.removals.iter().any(|(_, path)| *path == it.path))
                && !self.lists.contains(&edition.file.hash)
        };
        let editions = depositor.list_absent_collections().into_iter().filter(is_removed);
        let hashes = Vec::from_iter(editions.map(|edition| edition.file.hash));
        if !hashes.is_empty() {
            // A failed save is repeated.
            let _ = self.delete_deposited_files(depositor, &hashes, true);
        }
    }

    /// Removes the collection of `directory` that only the custodian has, as after a restore.
    /// Returns whether there is one. After an error, that applies but is not saved.
    pub fn remove_absent_collection(
        &mut self,
        depositor: &mut Depositor,
        directory: &Path,
    ) -> io::Result<bool> {
        let library = &self.sources.library;
        let mut hashes = Vec::new();
        for AbsentCollection { file, location, .. } in depositor.list_absent_collections() {
            let has_moved =
                || library.find_own_title(&file).is_some_and(|it| library.has_own_collection(&it));
            if Location::decode(&location).is_some_and(|it| it.path == directory) && !has_moved() {
                hashes.push(file.hash);
                hashes.extend(compute_markers(directory, Announcement::from_file(&file).as_ref()));
            }
        }
        if hashes.is_empty() {
            return Ok(false);
        }
        self.delete_deposited_files(depositor, &hashes, true).map(|()| true)
    }

    /// Returns the first edition whose collection the library has, or that names a withdrawn file.
    fn select_edition(&mut self, depositor: &mut Depositor) -> Option<AbsentCollection> {
        let library = self.sources.library.clone();
        for edition in depositor.list_absent_collections() {
            let hash = edition.file.hash;
            if self.lists.contains(&hash) || self.adoption.failed_hashes.contains(&hash) {
                continue;
            }
            let Some(title) = library.find_own_title(&edition.file) else { continue };
            let is_withdrawn = |member: &ContentHash| {
                let location = depositor.get_location(member).and_then(|it| Location::decode(&it));
                library.is_content_withdrawn(member)
                    || location.is_some_and(|location| library.is_path_withdrawn(&location.path))
            };
            if is_removed(depositor, &edition) {
                // An old disk has removed it under an earlier path. A failed save is repeated.
                let _ = self.delete_deposited_files(depositor, &[hash], true);
            } else if edition.is_discarded {
                // An old disk has deposited it again, behind the successor that was released.
                let _ = depositor.remove_files(self, &[hash]);
            } else if library.has_own_collection(&title)
                || edition.has_withdrawn_member
                || edition.excluded_members.iter().any(is_withdrawn)
            {
                return Some(edition);
            }
        }
        None
    }

    fn import_edition(
        &mut self,
        depositor: &mut Depositor,
        edition: &AbsentCollection,
        content: Result<Vec<u8>, RecoveryError>,
    ) -> Option<()> {
        let directory = Location::decode(&edition.location)?.path;
        let library = &self.sources.library;
        library.import_signed_edition(&directory, edition.file.clone(), &content.ok()?).ok()?;
        let hash = edition.file.hash;
        if library.list_deposit_lists().iter().all(|list| list.file.hash != hash) {
            // The library has signed it again. A failed save is repeated.
            let _ = self.delete_deposited_files(depositor, &[hash], true);
        }
        // The next update reads the lists, even if the library already had this one.
        self.feed.invalidate_lists();
        Some(())
    }
}

/// Returns whether the manifest withdraws the marker that identifies the collection of `edition`.
fn is_removed(depositor: &Depositor, edition: &AbsentCollection) -> bool {
    Location::decode(&edition.location).is_some_and(|Location { path, .. }| {
        let markers = compute_markers(&path, Announcement::from_file(&edition.file).as_ref());
        depositor.has_withdrawal(&markers[0])
    })
}
