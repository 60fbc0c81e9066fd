//! The library's groups: its visible directories, and the collections that it offers.
//!
//! Only a file that is offered by name is a member, so never a served download. Nothing here reads
//! the disk.

use std::collections::HashSet;
use std::ffi::OsString;
use std::path::Path;

use vesna_proto::{
    ContentHash, FileInfo, GroupClaim, GroupId, GroupKind, GroupMatches, Matches, Term,
};

use super::cache::ScannedFile;
use super::file_table::{FileTable, Slot};
use super::{Library, Visibility};

/// The name of this store in its groups' IDs.
pub(super) const STORE: &[u8] = b"library";

impl Library {
    /// Returns the group of the offered file that has the description `file`.
    pub(crate) fn find_group(&self, file: &FileInfo) -> Option<GroupId> {
        match GroupKind::from_file(file)? {
            GroupKind::List => self.find_collection_group(&file.hash),
            GroupKind::Directory => self.find_named_copy(&file.hash, |copy| {
                get_directory_group(copy)
                    .filter(|_| copy.to_file_info().directory == file.directory)
            }),
        }
    }

    /// Returns whether the claimed file is offered in a directory or a collection with that ID.
    pub(crate) fn is_member(&self, claim: &GroupClaim) -> bool {
        if claim.group == GroupId::for_list(STORE, &claim.anchor) {
            return self.is_collection_member(&claim.anchor, &claim.hash);
        }
        self.has_named_copy(&claim.hash, |copy| get_directory_group(copy) == Some(claim.group))
    }

    /// Returns the first `limit` files with `terms` in the directory `group`, if it has `anchor`.
    pub(crate) fn find_in_group(
        &self,
        group: GroupId,
        anchor: &ContentHash,
        terms: &[Term],
        limit: usize,
    ) -> Option<GroupMatches> {
        let directory = self.find_named_copy(anchor, |copy| {
            let directory = copy.path().parent().map(Path::to_owned);
            directory.filter(|_| get_directory_group(copy) == Some(group))
        })?;
        let prefix = OsString::from(directory.join("")).as_os_str().into();
        let table = self.table.read();
        let mut slots =
            table.iter_after(&prefix).take_while(|slot| slot.path().starts_with(&directory));
        let (mut hashes, mut visited_count) = (HashSet::new(), 0);
        let mut members = (slots.by_ref().take(GroupMatches::MAX_VISITED_COUNT))
            .inspect(|_| visited_count += 1)
            .filter(|slot| slot.path().parent() == Some(&directory))
            .filter_map(|slot| self.get_named_copy(&table, slot))
            .filter(|copy| table.has_terms(&copy.path, terms))
            .filter(|copy| get_directory_group(copy) == Some(group) && hashes.insert(copy.hash));
        let files = members.by_ref().take(limit).map(ScannedFile::to_file_info).collect();
        let is_truncated = members.next().is_some() || slots.next().is_some();
        Some(GroupMatches { matches: Matches { files, is_truncated }, visited_count })
    }

    /// Returns the descriptions of the first `limit` copies of `hash` that are offered by name.
    pub(crate) fn list_descriptions(&self, hash: &ContentHash, limit: usize) -> Vec<FileInfo> {
        let table = self.table.read();
        let copies = table.find_by_hash(hash).filter_map(|slot| self.get_named_copy(&table, slot));
        copies
            .filter(|copy| copy.hash() == *hash)
            .take(limit)
            .map(ScannedFile::to_file_info)
            .collect()
    }

    /// Returns whether the content `hash` is offered by name at any path.
    pub(crate) fn is_offered_by_name(&self, hash: &ContentHash) -> bool {
        self.has_named_copy(hash, |_| true)
    }

    pub(super) fn has_named_copy(
        &self,
        hash: &ContentHash,
        is_match: impl Fn(&ScannedFile) -> bool,
    ) -> bool {
        self.find_named_copy(hash, |copy| is_match(copy).then_some(())).is_some()
    }

    /// Returns the first result of `convert` for the copies of `hash` that are offered by name.
    fn find_named_copy<T>(
        &self,
        hash: &ContentHash,
        convert: impl Fn(&ScannedFile) -> Option<T>,
    ) -> Option<T> {
        let table = self.table.read();
        let copies = table.find_by_hash(hash).filter_map(|slot| self.get_named_copy(&table, slot));
        copies.filter(|copy| copy.hash() == *hash).find_map(convert)
    }

    fn get_named_copy<'a>(&self, table: &FileTable, slot: &'a Slot) -> Option<&'a ScannedFile> {
        slot.facts
            .get_content()
            .filter(|_| self.resolve_served_offer(table, slot) == Visibility::ByName)
    }
}

/// Returns the group of the directory of `file`, if searchers see its name. The ID is that of the
/// path, since directories of two shares can have one name.
fn get_directory_group(file: &ScannedFile) -> Option<GroupId> {
    let directory = file.path().parent().filter(|_| file.directory_depth > 0)?;
    Some(GroupId::for_directory(STORE, directory.as_os_str().as_encoded_bytes()))
}
