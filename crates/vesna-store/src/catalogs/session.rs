//! One catalog while it is being changed.

use std::collections::{BTreeSet, HashMap};
use std::io;

use serde::{Deserialize, Serialize};
use vesna_proto::mirror::{Catalog, CatalogEditor, Shard};
use vesna_proto::{ContentHash, FileInfo};

use super::OwnCatalog;
use crate::error::{CatalogError, IoResultExt};
use crate::{Announcement, CopyStore, Error, StableLink};

/// The editions of one link that stay listed. The older one serves the link until mirrors have
/// copied the newer. Each further one would add its copies' hits to every search for the link.
const LISTED_EDITION_COUNT: usize = 2;

/// What one edition changes in a catalog.
#[derive(Clone, Debug, Default)]
pub struct CatalogChange {
    /// The files to list, unless they are listed or were withdrawn.
    pub added: Vec<FileInfo>,
    /// The files that the user has named one by one. These are listed even if they were withdrawn.
    pub named: Vec<FileInfo>,
    /// Editions and statements that match their contents. Each replaces any other description.
    pub announcements: Vec<Announcement>,
    /// Whether the newly listed files and those of `named` get priority.
    pub has_priority: bool,
    /// The files to withdraw. Each must be listed, unless the catalog has a dropped slot.
    pub removed: Vec<ContentHash>,
    /// The listed recordings that get other paths, and those paths.
    pub renamed: Vec<(ContentHash, String)>,
    /// The contents of the collections in `added` and `announcements`, and of earlier listed ones.
    pub collections: Vec<Vec<u8>>,
    /// The new and the renamed files whose paths the user has chosen, whatever the library calls them.
    pub chosen: Vec<ContentHash>,
    /// The files that the library had already excluded when the user named them. No other excluded
    /// file is listed.
    pub relisted: Vec<ContentHash>,
    /// The user's files that wait for a later release. They displace no edition. A change that has `removed`
    /// leaves them out, but does not withdraw them, so `added` lists them again.
    pub embargoed: Vec<ContentHash>,
}

/// The result of a [`CatalogChange`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogUpdate {
    /// The catalog after the change.
    #[serde(flatten)]
    pub catalog: OwnCatalog,
    /// The number of files that were not listed before.
    pub added_count: usize,
    /// The number of files that were withdrawn.
    pub removed_count: usize,
    /// The number of files that were left out, and have to be added again.
    pub postponed_count: usize,
    /// The number of files that were not listed, since the library has withdrawn or replaced them,
    /// or a file that they name.
    pub skipped_count: usize,
}

pub(super) struct EditingSession {
    pub(super) editor: CatalogEditor,
    /// The listed editions and statements.
    pub(super) announcements: HashMap<ContentHash, Announcement>,
}

impl EditingSession {
    pub(super) fn open(catalog: Catalog, shards: &CopyStore) -> Result<Self, Error> {
        let mut announcements = HashMap::new();
        let editor = CatalogEditor::open(catalog, shards, |file| {
            announcements.extend(Announcement::from_file(file).map(|found| (file.hash, found)));
        });
        Ok(Self { editor: convert_result(editor, shards)?, announcements })
    }

    /// Returns `cached` if that is the session of `catalog`, and otherwise opens one.
    pub(super) fn resume(
        cached: Option<Self>,
        catalog: &Catalog,
        shards: &CopyStore,
    ) -> Result<Self, Error> {
        (cached.filter(|session| session.editor.catalog() == catalog))
            .map_or_else(|| Self::open(catalog.clone(), shards), Ok)
    }

    /// Returns the number of newly listed files, and the descriptions of the withdrawn ones.
    pub(super) fn apply_change(
        &mut self,
        shards: &CopyStore,
        change: CatalogChange,
    ) -> Result<(usize, Vec<FileInfo>), Error> {
        if let Some(file) =
            change.added.iter().chain(&change.named).find(|file| !Shard::can_list(file))
        {
            return Err(CatalogError::CatalogInvalidFile { hash: file.hash }.into());
        }
        let has_dropped_slot = self.editor.catalog().has_dropped_slot();
        let can_withdraw = |hash| {
            self.editor.is_listed(hash) || (has_dropped_slot && !self.editor.is_withdrawn(hash))
        };
        if let Some(&hash) = change.removed.iter().find(|hash| !can_withdraw(hash)) {
            return Err(CatalogError::CatalogLacksFile { hash }.into());
        }
        let old_size = self.editor.totals().total_size;
        let result = convert_result(self.edit_shards(shards, change), shards)?;
        // Sizes are claims, and beyond the planned size they would lower every mirror's share.
        let total_size = self.editor.totals().total_size;
        let planned_bytes = self.editor.catalog().planned_bytes;
        if total_size > old_size.max(planned_bytes) {
            return Err(CatalogError::CatalogOverPlannedSize { total_size, planned_bytes }.into());
        }
        Ok(result)
    }

    fn edit_shards(
        &mut self,
        shards: &CopyStore,
        CatalogChange { mut added, named, announcements, has_priority, removed, embargoed, .. }: CatalogChange,
    ) -> io::Result<(usize, Vec<FileInfo>)> {
        let has_announcements = !announcements.is_empty();
        let mut new_hashes = self.add_announcements(shards, announcements)?;
        // A nightly script adds the same collection again, and must not undo a withdrawal.
        added.retain(|file| !self.editor.is_withdrawn(&file.hash));
        added.extend(named.iter().cloned());
        new_hashes.extend(self.editor.add_files(shards, added)?);
        if has_priority {
            for hash in new_hashes.iter().chain(named.iter().map(|file| &file.hash)) {
                self.editor.prioritize_file(shards, hash)?;
            }
        }
        if has_announcements {
            self.remove_old_editions(shards, &embargoed)?;
        }
        let mut withdrawn = Vec::new();
        for hash in &removed {
            self.announcements.remove(hash);
            withdrawn.extend(self.editor.remove_file(shards, hash, true)?);
            if !self.editor.is_withdrawn(hash) {
                self.editor.withdraw_unlisted_file(shards, hash)?;
                withdrawn.push(FileInfo::new_unnamed(*hash, 0));
            }
        }
        for hash in embargoed.iter().filter(|_| !removed.is_empty()) {
            self.announcements.remove(hash);
            self.editor.remove_file(shards, hash, false)?;
        }
        Ok((new_hashes.len(), withdrawn))
    }

    /// Anyone can compute the hash of a revocation, and have it listed or withdrawn as a recording.
    fn add_announcements(
        &mut self,
        shards: &CopyStore,
        announcements: Vec<Announcement>,
    ) -> io::Result<Vec<ContentHash>> {
        let mut files = Vec::new();
        for announcement @ Announcement { hash, kind, .. } in announcements {
            if self.announcements.get(&hash) != Some(&announcement)
                && (kind.is_statement() || !self.editor.is_withdrawn(&hash))
            {
                self.editor.remove_file(shards, &hash, false)?;
                files.push(announcement.to_file_info());
                self.announcements.insert(hash, announcement);
            }
        }
        self.editor.add_files(shards, files)
    }

    fn remove_old_editions(
        &mut self,
        shards: &CopyStore,
        embargoed: &[ContentHash],
    ) -> io::Result<()> {
        let mut editions: HashMap<StableLink, BTreeSet<_>> = HashMap::new();
        for found in self.announcements.values().filter(|found| !found.kind.is_statement()) {
            editions.entry(found.to_stable_link()).or_default().insert((found.serial, found.hash));
        }
        for listed in editions.values() {
            // It serves the link if a withdrawal leaves out the newer ones.
            let current = listed.iter().rfind(|(_, hash)| !embargoed.contains(hash));
            let old = listed.iter().rev().skip(LISTED_EDITION_COUNT);
            for (_, hash) in old.filter(|&edition| Some(edition) != current) {
                self.announcements.remove(hash);
                self.editor.remove_file(shards, hash, false)?;
            }
        }
        Ok(())
    }
}

pub(super) fn convert_result<T>(result: io::Result<T>, shards: &CopyStore) -> Result<T, Error> {
    let value = result.allow_missing().add_context("update", shards.path())?;
    value.ok_or(CatalogError::CatalogIncomplete.into())
}
