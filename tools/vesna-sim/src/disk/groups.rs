//! The groups of a simulated node: its visible directories, its collections and its shards.

use std::collections::BTreeSet;

use vesna_proto::mirror::ShardSource;
use vesna_proto::{ContentHash, FileInfo, GroupClaim, GroupId, GroupKind, Matches, Term};

use super::Disk;
use crate::catalog::CatalogEntry;

const LIBRARY: &[u8] = b"library";
const COPIES: &[u8] = b"copies";

impl Disk {
    /// Makes the shared file `list`, whose name ends in `.vesna-collection`, list `members`.
    pub fn set_collection_members(&mut self, list: ContentHash, members: BTreeSet<ContentHash>) {
        self.collections.insert(list, members);
    }

    pub(super) fn find_file_group(&self, file: &FileInfo) -> Option<GroupId> {
        let (kind, store) = (GroupKind::from_file(file)?, self.find_store(&file.hash)?);
        Some(match kind {
            GroupKind::List => GroupId::for_list(store, &file.hash),
            GroupKind::Directory => GroupId::for_directory(store, file.directory.as_bytes()),
        })
    }

    pub(super) fn is_member(&self, GroupClaim { group, anchor, hash }: &GroupClaim) -> bool {
        let Some(store) = self.find_store(hash) else { return false };
        if *group != GroupId::for_list(store, anchor) {
            let entry = self.catalog.find_index(hash).map(|index| self.catalog.get_entry(index));
            return entry.is_some_and(|entry| self.find_file_group(&entry.info) == Some(*group));
        }
        let is_in_shard = || {
            let shard = self.mirror.catalog.read_shard(anchor).unwrap_or_default();
            shard.files().iter().any(|file| file.hash == *hash)
        };
        self.find_store(anchor) == Some(store)
            && (anchor == hash
                || self.collections.get(anchor).map_or_else(is_in_shard, |it| it.contains(hash)))
    }

    pub(super) fn list_group(&self, group: GroupId, terms: &[Term], limit: usize) -> Matches {
        let postings = terms.first().map_or(&[][..], |&term| self.find_postings(term));
        let is_match = |entry: &&CatalogEntry| {
            terms.iter().all(|term| entry.terms.contains(term))
                && !entry.info.directory.is_empty()
                && self.find_file_group(&entry.info) == Some(group)
        };
        let entries = postings.iter().map(|&(_, file_index)| self.catalog.get_entry(file_index));
        let mut members = entries.filter(is_match);
        let files = members.by_ref().take(limit).map(|entry| self.describe(&entry.info)).collect();
        Matches { files, is_truncated: members.next().is_some() }
    }

    /// Returns the store that offers `hash`, unless it is a served download.
    fn find_store(&self, hash: &ContentHash) -> Option<&'static [u8]> {
        let locator = hash.to_locator();
        let is_own = match self.copies.get(&locator) {
            Some(copy) => copy.is_named.then_some(!copy.is_downloaded)?,
            None => self.catalog_parts.contains_key(&locator).then_some(self.is_maintainer)?,
        };
        Some(if is_own { LIBRARY } else { COPIES })
    }
}
