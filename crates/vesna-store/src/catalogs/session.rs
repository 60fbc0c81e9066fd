//! One catalog while it is being changed.

use std::collections::{BTreeSet, HashMap};
use std::io;

use serde::{Deserialize, Serialize};
use vesna_proto::mirror::{Catalog, CatalogEditor, Shard};
use vesna_proto::{ContentHash, FileInfo};

use super::{CatalogError, OwnCatalog};
use crate::error::IoResultExt;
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
    /// Whether the newly listed files and those of `named` get priority.
    pub has_priority: bool,
    /// The files to withdraw. Each must be listed.
    pub removed: Vec<ContentHash>,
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
}

/// The serials and hashes of the listed editions of each link.
type ListedEditions = HashMap<StableLink, BTreeSet<(u64, ContentHash)>>;

pub(super) struct Session {
    pub(super) editor: CatalogEditor,
    editions: ListedEditions,
}

impl Session {
    pub(super) fn open(catalog: Catalog, shards: &CopyStore) -> Result<Self, Error> {
        let mut editions = ListedEditions::new();
        let editor =
            CatalogEditor::open(catalog, shards, |file| record_edition(&mut editions, file));
        Ok(Self { editor: convert_result(editor, shards)?, editions })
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
        if let Some(&hash) = change.removed.iter().find(|hash| !self.editor.is_listed(hash)) {
            return Err(CatalogError::CatalogLacksFile { hash }.into());
        }
        convert_result(self.edit_shards(shards, change), shards)
    }

    fn edit_shards(
        &mut self,
        shards: &CopyStore,
        CatalogChange { mut added, named, has_priority, removed }: CatalogChange,
    ) -> io::Result<(usize, Vec<FileInfo>)> {
        let Self { editor, editions } = self;
        // A nightly script adds the same collection again, and must not undo a withdrawal.
        added.retain(|file| !editor.is_withdrawn(&file.hash));
        added.extend(named.iter().cloned());
        added.iter().for_each(|file| record_edition(editions, file));
        let new_hashes = editor.add_files(shards, added)?;
        if has_priority {
            for hash in new_hashes.iter().chain(named.iter().map(|file| &file.hash)) {
                editor.prioritize_file(shards, hash)?;
            }
        }
        for listed in editions.values_mut().filter(|listed| listed.len() > LISTED_EDITION_COUNT) {
            listed.retain(|(_, hash)| editor.is_listed(hash));
            while listed.len() > LISTED_EDITION_COUNT
                && let Some((_, hash)) = listed.pop_first()
            {
                editor.remove_file(shards, &hash, false)?;
            }
        }
        let withdrawn =
            removed.iter().filter_map(|hash| editor.remove_file(shards, hash, true).transpose());
        Ok((new_hashes.len(), withdrawn.collect::<io::Result<_>>()?))
    }
}

fn record_edition(editions: &mut ListedEditions, file: &FileInfo) {
    if let Some(edition) = Announcement::from_file(file).filter(|found| !found.kind.is_statement())
    {
        editions.entry(edition.to_stable_link()).or_default().insert((edition.serial, file.hash));
    }
}

fn convert_result<T>(result: io::Result<T>, shards: &CopyStore) -> Result<T, Error> {
    let value = result.allow_missing().add_context("update", shards.path())?;
    value.ok_or(CatalogError::CatalogIncomplete.into())
}
