//! The contents of the listed collections, which are hidden copies beside the shards.
//!
//! An edition publishes the names of its files, so it has to leave a catalog with them.

use std::collections::{BTreeMap, HashSet};
use std::io;

use vesna_proto::mirror::CopyState;
use vesna_proto::{ContentHash, FileInfo};

use super::Catalogs;
use super::paths::compute_digest;
use super::records::{Members, Records};
use crate::error::IoResultExt;
use crate::{
    Announcement, COLLECTION_SUFFIX, Collection, CopyDescription, CopyStore, Error, Resolution,
};

impl Catalogs {
    /// Returns the collections in the catalog `title` whose files this node does not know.
    pub fn list_unread_collections(&self, title: &str) -> Result<Vec<FileInfo>, Error> {
        let (shards, scan) = (self.open_shards()?, self.scan_catalogs()?);
        let unread = scan.iter_collections().filter(|&(catalog, file)| {
            catalog == title
                && !is_stored(shards, &file.hash)
                && !scan.context.records.members.contains_key(&file.hash)
        });
        Ok(unread.map(|(_, file)| file.clone()).collect())
    }

    /// Stores the `contents` of collections. The next change deletes those that no catalog lists.
    pub(super) fn store_collections(&self, contents: &[Vec<u8>]) -> Result<(), Error> {
        let shards = self.open_shards()?;
        let write_content = |content: &Vec<u8>| {
            let file = FileInfo::new_unnamed(shards.write_content(content)?, content.len() as u64);
            let file = FileInfo { name: COLLECTION_SUFFIX.to_owned(), ..file };
            Ok(CopyDescription::new(file, CopyState::Hidden))
        };
        let new_contents =
            contents.iter().filter(|it| !is_stored(shards, &ContentHash::from_content(it)));
        let descriptions = new_contents.map(write_content).collect::<io::Result<Vec<_>>>();
        let descriptions = descriptions.add_context("write in", shards.path())?;
        if !descriptions.is_empty() {
            shards.commit_copies(&descriptions).add_context("write in", shards.path())?;
            self.scan.lock().invalidate();
            self.retractions.lock().invalidate();
        }
        Ok(())
    }

    /// Deletes the stored collections other than `listed_hashes`. The next change tries again.
    pub(super) fn delete_collections(&self, listed_hashes: &HashSet<ContentHash>) {
        let Some(shards) = self.shards() else { return };
        for copy in shards.list_copies() {
            if is_collection(&copy) && !listed_hashes.contains(&copy.file.hash) {
                let _ = shards.delete_copy(&copy.file.hash);
            }
        }
    }

    pub(super) fn read_collection(&self, hash: &ContentHash) -> Option<Collection> {
        Collection::parse(&self.read_part(hash)?).ok()
    }

    /// Returns the files of the listed collection `hash`, if they are known.
    pub(super) fn read_members(&self, records: &Records, hash: &ContentHash) -> Option<Members> {
        let migrated = records.members.get(hash).cloned();
        migrated.or_else(|| self.read_collection(hash).as_ref().map(list_members))
    }
}

fn is_stored(shards: &CopyStore, hash: &ContentHash) -> bool {
    shards.get_description(hash).is_some_and(|copy| copy.state != CopyState::Partial)
}

pub(super) fn list_members(collection: &Collection) -> Members {
    collection.members.iter().map(|member| (member.hash, compute_digest(&member.path))).collect()
}

/// Returns whether `copy` is a stored collection. A shard and a node of the index have no name.
pub(super) fn is_collection(copy: &CopyDescription) -> bool {
    !copy.file.name.is_empty()
}

/// Returns the hash of each superseded edition in `announcements`, with that of its link's current one.
pub(super) fn find_successors<'a>(
    announcements: impl Iterator<Item = &'a Announcement>,
) -> BTreeMap<ContentHash, ContentHash> {
    let (statements, editions): (Vec<_>, Vec<_>) =
        announcements.partition(|found| found.kind.is_statement());
    let mut by_title = BTreeMap::<_, Vec<_>>::new();
    for edition in editions {
        by_title.entry(edition.to_stable_link().title).or_default().push(edition);
    }
    let mut successors = BTreeMap::new();
    for editions in by_title.values() {
        for edition in editions {
            let mut resolution = Resolution::new(edition.to_stable_link());
            resolution.merge(statements.iter().chain(editions).copied());
            let current = resolution.edition.filter(|current| current.hash != edition.hash);
            successors.extend(current.map(|current| (edition.hash, current.hash)));
        }
    }
    successors
}
