//! The copies that an edition omits although its signer may never have known of them.
//!
//! A maintainer withdraws each recording that it removes. So if an edition lacks a recording of an
//! earlier one with the same key and title, and has no withdrawal for it, it was signed from an
//! outdated disk. Such a copy stays offered. Another key's edition does unlist it, since that is how
//! a successor undoes the additions of a seized key.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::FileKind;
use crate::mirror::catalog::{ShardEntry, ShardIndex, ShortHash};
use crate::mirror::{Catalog, Shard};
use crate::{ContentHash, FileInfo};

/// The most entries of [`Omissions::replaced_shards`].
const MAX_REPLACED_COUNT: usize = 512;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Omissions {
    /// The stored files that only a withdrawal removes.
    pub(super) files: BTreeSet<ShortHash>,
    /// The replaced ordinary shards that have yet to be compared, as while their disk is absent.
    pub(super) replaced_shards: Vec<(ShardIndex, ShardEntry)>,
    /// The shards in force that only an earlier key or title has listed.
    foreign_shards: BTreeSet<ContentHash>,
}

/// Returns whether two announcements have one key and one title, which their title tags identify.
pub(super) fn has_same_signer(left: &FileInfo, right: &FileInfo) -> bool {
    !left.tags.title.is_empty() && left.tags.title == right.tags.title
}

pub(super) fn is_recording(file: &FileInfo) -> bool {
    FileKind::from_name(&file.name) == FileKind::Recording
}

impl Omissions {
    /// Starts anew under another key or title, while `shards` are still in force.
    pub(super) fn reset_signer(&mut self, shards: &BTreeMap<ShardIndex, ShardEntry>) {
        let foreign_shards = shards.values().map(|entry| entry.hash).collect();
        *self = Self { foreign_shards, ..Self::default() };
    }

    /// Adds `files`, apart from collections, whose old editions leave without a withdrawal.
    pub(super) fn add_files<'a>(&mut self, files: impl Iterator<Item = &'a FileInfo>) {
        let files = files.filter(|file| is_recording(file));
        self.files.extend(files.map(|file| ShortHash::from(&file.hash)));
    }

    /// Adds the files that `has_copy` accepts, that the shards `previous` list, and their successors in
    /// `current` do not.
    pub(super) fn compare_shards(
        &mut self,
        catalog: &Catalog,
        previous: BTreeMap<ShardIndex, ShardEntry>,
        current: &BTreeMap<ShardIndex, ShardEntry>,
        has_copy: impl Fn(&ContentHash) -> bool,
        withdrawals: &BTreeSet<ShortHash>,
        mut get_shard: impl FnMut(&ShardEntry) -> Option<Arc<Shard>>,
    ) {
        let mut replaced = std::mem::take(&mut self.replaced_shards);
        let earlier_count = replaced.len();
        for item @ (index, entry) in previous {
            if !entry.is_priority
                && current.get(&index) != Some(&entry)
                && !self.foreign_shards.contains(&entry.hash)
                && !replaced[..earlier_count].contains(&item)
            {
                replaced.push(item);
            }
        }
        for (index, entry) in replaced {
            let Some(shard) = get_shard(&entry) else {
                self.replaced_shards.push((index, entry));
                continue;
            };
            let successor = current.get(&index).and_then(&mut get_shard);
            let listed = successor.as_deref().map_or(&[][..], Shard::files);
            let listed = BTreeSet::from_iter(listed.iter().map(|file| file.hash));
            let (stored, absent): (Vec<_>, Vec<_>) = (shard.files.iter())
                .filter(|file| is_recording(file) && !listed.contains(&file.hash))
                .filter(|file| !withdrawals.contains(&(&file.hash).into()))
                .partition(|file| has_copy(&file.hash));
            self.add_files(stored.into_iter());
            // Their copies may be on an absent disk.
            self.replaced_shards.extend((!absent.is_empty()).then_some((index, entry)));
        }
        let excess_count = self.replaced_shards.len().saturating_sub(MAX_REPLACED_COUNT);
        self.replaced_shards.drain(..excess_count);
        self.files.retain(|file| !withdrawals.contains(file));
        if !self.foreign_shards.is_empty() {
            let outdated = (current.iter())
                .filter(|&(&index, &entry)| catalog.get_entry(index) != Some(entry));
            let outdated = BTreeSet::from_iter(outdated.map(|(_, entry)| entry.hash));
            self.foreign_shards.retain(|hash| outdated.contains(hash));
        }
    }
}
