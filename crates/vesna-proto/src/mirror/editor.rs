//! How a maintainer's files are divided into shards.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;

use serde::{Deserialize, Serialize};

use crate::mirror::catalog::{
    MAX_ENTRY_COUNT, MAX_SHARD_COUNT, ShardEntry, ShardIndex, ShardSource, ShortHash, get_link_tag,
};
use crate::mirror::index_list::Index;
use crate::mirror::placement::PRIORITY_DIVISOR;
use crate::mirror::{Catalog, CopyState, IndexStore, Shard};
use crate::{ContentHash, FileInfo};

/// The footprint at which a shard is full, unless that gives the planned size fewer than
/// [`MIN_PLANNED_SHARD_COUNT`] shards, or more than [`MAX_PLANNED_SHARD_COUNT`].
const SHARD_BYTES: u64 = 2_000_000_000;
const MIN_PLANNED_SHARD_COUNT: u64 = 256;
const MAX_PLANNED_SHARD_COUNT: u64 = 70_000;

/// Replaces [`MIN_PLANNED_SHARD_COUNT`] for priority shards, so that about ten fill their share.
const MIN_PRIORITY_SHARD_COUNT: u64 = 10 * PRIORITY_DIVISOR;

/// The entries that a shard leaves free for the successors of each edition in it.
const RESERVED_ENTRY_COUNT: usize = 2;

/// The size of a catalog.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogTotals {
    /// The number of listed files.
    pub file_count: u64,
    /// The sum of their sizes, in bytes.
    pub total_size: u64,
}

/// Changes a [`Catalog`]. It keeps 17 bytes for each file, and reads only the shards that change.
///
/// After an error it is inconsistent, and the caller opens the last finished catalog again.
pub struct CatalogEditor {
    catalog: Catalog,
    totals: CatalogTotals,
    /// The ordinary shard of each file, and whether the file is listed there or withdrawn.
    locations: BTreeMap<ShortHash, (ShardIndex, bool)>,
    priority_locations: BTreeMap<ShortHash, ShardIndex>,
    /// The ordinary shard with the editions of each stable link, by its title tag.
    link_locations: BTreeMap<String, ShardIndex>,
    /// The newest ordinary shard and the newest priority shard.
    last_indexes: [Option<ShardIndex>; 2],
    /// The newest [list of withdrawals](ShardEntry::is_withdrawal_list). No list expires.
    withdrawal_index: Option<ShardIndex>,
    /// The shards that have changed since the last [`Self::finish`], and whether each has priority.
    changed: BTreeMap<ShardIndex, (Shard, bool)>,
}

impl CatalogEditor {
    /// Reads every shard of `catalog`, and passes each listed file to `inspect`.
    pub fn open(
        catalog: Catalog,
        source: &dyn ShardSource,
        mut inspect: impl FnMut(&FileInfo),
    ) -> io::Result<Self> {
        let mut editor = Self::new(0);
        for (index, entry) in catalog.iter_entries() {
            let Shard { files, withdrawals } = source.read_shard(&entry.hash)?;
            if entry.is_withdrawal_list() {
                editor.withdrawal_index = Some(index)
            } else {
                editor.last_indexes[usize::from(entry.is_priority)] = Some(index)
            }
            if entry.is_priority {
                editor
                    .priority_locations
                    .extend(files.iter().map(|file| ((&file.hash).into(), index)));
                continue;
            }
            editor.locations.extend(withdrawals.into_iter().map(|file| (file, (index, false))));
            for file in &files {
                inspect(file);
                editor.record_listed(file, index);
            }
        }
        Ok(Self { catalog, ..editor })
    }

    /// Starts an empty catalog.
    pub fn new(planned_bytes: u64) -> Self {
        Self {
            catalog: Catalog { planned_bytes, ..Catalog::default() },
            totals: CatalogTotals::default(),
            locations: BTreeMap::new(),
            priority_locations: BTreeMap::new(),
            link_locations: BTreeMap::new(),
            last_indexes: [None; 2],
            withdrawal_index: None,
            changed: BTreeMap::new(),
        }
    }

    /// Returns the catalog as of the last [`Self::finish`].
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// Returns the totals of the listed files.
    pub fn totals(&self) -> CatalogTotals {
        self.totals
    }

    /// Returns whether the file `hash` is listed.
    pub fn is_listed(&self, hash: &ContentHash) -> bool {
        matches!(self.locations.get(&hash.into()), Some((_, true)))
    }

    /// Returns whether the file `hash` was withdrawn, and has not been added since.
    pub fn is_withdrawn(&self, hash: &ContentHash) -> bool {
        matches!(self.locations.get(&hash.into()), Some((_, false)))
    }

    /// Lists those of `files` that are not listed, and returns their hashes.
    pub fn add_files(
        &mut self,
        source: &dyn ShardSource,
        mut files: Vec<FileInfo>,
    ) -> io::Result<Vec<ContentHash>> {
        if !files.iter().all(Shard::can_list) {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        // This spreads a series over shards, so that it is not lost at once.
        files.sort_by_key(|file| file.hash);
        let lists = self.catalog.iter_entries().filter(|(_, entry)| entry.is_withdrawal_list());
        let list_indexes =
            BTreeSet::from_iter(lists.map(|(index, _)| index).chain(self.withdrawal_index));
        let mut added = Vec::new();
        for file in files {
            let fingerprint = ShortHash::from(&file.hash);
            let index = match self.locations.get(&fingerprint) {
                Some((_, true)) => continue,
                Some(&(index, false)) => index,
                None => self.select_shard(source, &file)?,
            };
            // Otherwise a withdrawal would count again if the file's slot is dropped.
            for &list_index in &list_indexes {
                self.edit_shard(source, list_index)?.withdrawals.remove(&fingerprint);
            }
            self.record_listed(&file, index);
            added.push(file.hash);
            let shard = self.edit_shard(source, index)?;
            shard.withdrawals.remove(&fingerprint);
            shard.files.push(file);
        }
        Ok(added)
    }

    /// Repeats the listed file `hash` in a priority shard. Returns whether it is listed.
    pub fn prioritize_file(
        &mut self,
        source: &dyn ShardSource,
        hash: &ContentHash,
    ) -> io::Result<bool> {
        let fingerprint = ShortHash::from(hash);
        let Some(&(index, true)) = self.locations.get(&fingerprint) else { return Ok(false) };
        if !self.priority_locations.contains_key(&fingerprint) {
            let files = &self.edit_shard(source, index)?.files;
            let file = files.iter().find(|file| file.hash == *hash).cloned();
            let priority_index = self.find_open_shard(source, true)?;
            self.edit_shard(source, priority_index)?.files.extend(file);
            self.priority_locations.insert(fingerprint, priority_index);
        }
        Ok(true)
    }

    /// Gives the listed file `hash` the description that `describe` returns, if any, and returns that.
    /// The file stays in its shards, and so at its mirrors.
    pub fn replace_file(
        &mut self,
        source: &dyn ShardSource,
        hash: &ContentHash,
        describe: impl Fn(&FileInfo) -> Option<FileInfo>,
    ) -> io::Result<Option<FileInfo>> {
        let fingerprint = ShortHash::from(hash);
        let Some(&(index, true)) = self.locations.get(&fingerprint) else { return Ok(None) };
        let mut replacement = None;
        for index in self.priority_locations.get(&fingerprint).copied().into_iter().chain([index]) {
            for file in &mut self.edit_shard(source, index)?.files {
                if let Some(new) = Some(&*file).filter(|it| it.hash == *hash).and_then(&describe) {
                    *file = replacement.insert(new).clone();
                }
            }
        }
        Ok(replacement)
    }

    /// Removes the file `hash`, and returns its description if it was listed. Mirrors stop offering
    /// a file that `is_withdrawn` before any other that they no longer need.
    pub fn remove_file(
        &mut self,
        source: &dyn ShardSource,
        hash: &ContentHash,
        is_withdrawn: bool,
    ) -> io::Result<Option<FileInfo>> {
        let fingerprint = ShortHash::from(hash);
        let Some(&(index, true)) = self.locations.get(&fingerprint) else { return Ok(None) };
        if is_withdrawn {
            self.locations.insert(fingerprint, (index, false))
        } else {
            self.locations.remove(&fingerprint)
        };
        let mut removed = None;
        for index in self.priority_locations.remove(&fingerprint).into_iter().chain([index]) {
            let shard = self.edit_shard(source, index)?;
            removed = shard.files.extract_if(.., |file| file.hash == *hash).last();
            shard.withdrawals.extend(is_withdrawn.then_some(fingerprint));
        }
        if is_withdrawn {
            self.open_withdrawal_list(source)?.withdrawals.insert(fingerprint);
        }
        self.totals.file_count -= 1;
        self.totals.total_size -= removed.as_ref().map_or(0, |file| file.size);
        Ok(removed)
    }

    /// Withdraws the file `hash`, which is not listed, but may have been in a dropped slot.
    pub fn withdraw_unlisted_file(
        &mut self,
        source: &dyn ShardSource,
        hash: &ContentHash,
    ) -> io::Result<()> {
        self.open_withdrawal_list(source)?.withdrawals.insert(hash.into());
        self.insert_withdrawal(source, hash.into())
    }

    /// Repeats the withdrawals in the readable shards of `replaced`, apart from those of listed files,
    /// since a mirror may have skipped that edition. With `removes_files`, mirrors also remove the
    /// files that only `replaced` lists. Any later addition lists those again.
    pub fn inherit_withdrawals(
        &mut self,
        source: &dyn ShardSource,
        replaced: &Catalog,
        removes_files: bool,
    ) -> io::Result<()> {
        // The value is whether an ordinary shard has the withdrawal, as after `remove_file`.
        let mut withdrawals = BTreeMap::<ShortHash, bool>::new();
        let mut omitted_files = Vec::new();
        let is_unknown = |fingerprint: &ShortHash| !self.locations.contains_key(fingerprint);
        for (_, entry) in replaced.iter_entries() {
            let Ok(shard) = source.read_shard(&entry.hash) else { continue };
            let files = shard.files.iter().map(|file| ShortHash::from(&file.hash));
            omitted_files.extend(files.filter(is_unknown));
            for fingerprint in shard.withdrawals.into_iter().filter(is_unknown) {
                *withdrawals.entry(fingerprint).or_default() |= !entry.is_priority;
            }
        }
        for fingerprint in omitted_files {
            match removes_files {
                true => withdrawals.insert(fingerprint, false),
                // A priority shard keeps the withdrawal of a file that was added again.
                false => withdrawals.remove(&fingerprint),
            };
        }
        for (fingerprint, is_explicit) in withdrawals {
            self.open_withdrawal_list(source)?.withdrawals.insert(fingerprint);
            if is_explicit {
                self.insert_withdrawal(source, fingerprint)?;
            }
        }
        Ok(())
    }

    /// Returns to ordinary shards the files and withdrawals of dropped slots that priority shards repeat.
    pub fn recover_dropped_entries(&mut self, source: &dyn ShardSource) -> io::Result<()> {
        let entries = self.catalog.iter_entries().filter(|(_, entry)| entry.is_priority);
        let mut withdrawals = Vec::new();
        for (_, entry) in Vec::from_iter(entries) {
            let mut shard = source.read_shard(&entry.hash)?;
            shard.files.retain(|file| !self.is_withdrawn(&file.hash));
            self.add_files(source, shard.files)?;
            withdrawals.extend(shard.withdrawals);
        }
        withdrawals.into_iter().try_for_each(|file| self.insert_withdrawal(source, file))
    }

    /// Adds `fingerprint` to the withdrawals of an ordinary shard, unless one has an entry for it.
    fn insert_withdrawal(
        &mut self,
        source: &dyn ShardSource,
        fingerprint: ShortHash,
    ) -> io::Result<()> {
        if !self.locations.contains_key(&fingerprint) {
            let index = self.find_open_shard(source, false)?;
            self.edit_shard(source, index)?.withdrawals.insert(fingerprint);
            self.locations.insert(fingerprint, (index, false));
        }
        Ok(())
    }

    /// Applies the changes to the catalog, and returns the contents of its new shards. The caller
    /// stores them before it publishes the catalog.
    pub fn finish(&mut self) -> Vec<Vec<u8>> {
        let changed = std::mem::take(&mut self.changed);
        let mut contents = Vec::new();
        for (&index, &(ref shard, is_priority)) in &changed {
            let content = shard.encode();
            let (hash, size) = (ContentHash::from_content(&content), content.len() as u32);
            let footprint =
                shard.sum_file_footprints() + CopyState::Offered.compute_footprint(size.into());
            let entry = ShardEntry { hash, size, footprint, is_priority };
            let is_used = shard.count_entries() > 0 || Some(index) == self.withdrawal_index;
            let slot = is_used.then_some(entry);
            if std::mem::replace(&mut self.catalog.slots[index as usize], slot) != slot {
                contents.extend(slot.map(|_| content));
            }
        }
        self.expire_priority_shards(|index| changed.contains_key(&index));
        contents
    }

    /// Brings the index up to date, once `store` has the shards of [`Self::finish`]. It changes that
    /// of `previous`, which is the catalog before those, or builds one if that has none.
    pub fn update_index(
        &mut self,
        store: &mut dyn IndexStore,
        previous: &Catalog,
    ) -> io::Result<()> {
        self.catalog.index = Some(Index::build(&self.catalog, previous, store)?);
        Ok(())
    }

    /// Empties the oldest priority shards with files, apart from those that `is_kept`, until the rest fit.
    fn expire_priority_shards(&mut self, is_kept: impl Fn(ShardIndex) -> bool) {
        let limit_bytes = self.catalog.compute_nominal_bytes() / PRIORITY_DIVISOR;
        let mut priority_bytes = self.catalog.sum_footprints(true);
        for (index, slot) in (0..).zip(&mut self.catalog.slots) {
            let is_expired = priority_bytes > limit_bytes && !is_kept(index);
            if let Some(entry) =
                slot.take_if(|entry| entry.is_priority && !entry.is_withdrawal_list() && is_expired)
            {
                priority_bytes -= entry.footprint;
            }
        }
        self.priority_locations.retain(|_, index| self.catalog.get_entry(*index).is_some());
        self.link_locations.retain(|_, index| self.catalog.get_entry(*index).is_some());
        for last_index in &mut self.last_indexes {
            last_index.take_if(|index| self.catalog.get_entry(*index).is_none());
        }
    }

    fn record_listed(&mut self, file: &FileInfo, index: ShardIndex) {
        self.locations.insert((&file.hash).into(), (index, true));
        self.link_locations.extend(get_link_tag(file).map(|tag| (tag.to_owned(), index)));
        self.totals.file_count += 1;
        self.totals.total_size += file.size;
    }

    /// Returns the ordinary shard for the new `file`. An edition joins its predecessors, so that their
    /// mirrors learn of it, and keep those until they have copied it.
    fn select_shard(
        &mut self,
        source: &dyn ShardSource,
        file: &FileInfo,
    ) -> io::Result<ShardIndex> {
        if let Some(&index) = get_link_tag(file).and_then(|tag| self.link_locations.get(tag))
            && self.edit_shard(source, index)?.count_entries() < MAX_ENTRY_COUNT
        {
            return Ok(index);
        }
        self.find_open_shard(source, false)
    }

    /// Returns the newest shard of a kind, or a new one if that is full.
    fn find_open_shard(
        &mut self,
        source: &dyn ShardSource,
        is_priority: bool,
    ) -> io::Result<ShardIndex> {
        let nominal_bytes = self.catalog.planned_bytes.max(self.totals.total_size);
        let min_count =
            if is_priority { MIN_PRIORITY_SHARD_COUNT } else { MIN_PLANNED_SHARD_COUNT };
        let full_bytes =
            SHARD_BYTES.clamp(nominal_bytes / MAX_PLANNED_SHARD_COUNT, nominal_bytes / min_count);
        if let Some(index) = self.last_indexes[usize::from(is_priority)] {
            let shard = self.edit_shard(source, index)?;
            let reserved_count =
                RESERVED_ENTRY_COUNT * shard.files.iter().filter_map(get_link_tag).count();
            if shard.count_entries() + reserved_count < MAX_ENTRY_COUNT
                && shard.sum_file_footprints() < full_bytes
            {
                return Ok(index);
            }
        }
        let index = self.append_shard(is_priority)?;
        Ok(*self.last_indexes[usize::from(is_priority)].insert(index))
    }

    /// Returns the newest list of withdrawals, or a new one if that is full.
    fn open_withdrawal_list(&mut self, source: &dyn ShardSource) -> io::Result<&mut Shard> {
        if let Some(index) = self.withdrawal_index
            && self.edit_shard(source, index)?.count_entries() < MAX_ENTRY_COUNT
        {
            return self.edit_shard(source, index);
        }
        let index = self.append_shard(true)?;
        self.withdrawal_index = Some(index);
        self.edit_shard(source, index)
    }

    fn append_shard(&mut self, is_priority: bool) -> io::Result<ShardIndex> {
        if self.catalog.slots.len() == MAX_SHARD_COUNT {
            return Err(io::Error::other(format!(
                "a catalog has at most {MAX_SHARD_COUNT} shards"
            )));
        }
        let index = self.catalog.slots.len() as ShardIndex;
        self.catalog.slots.push(None);
        self.changed.insert(index, (Shard::default(), is_priority));
        Ok(index)
    }

    fn edit_shard(
        &mut self,
        source: &dyn ShardSource,
        index: ShardIndex,
    ) -> io::Result<&mut Shard> {
        let (shard, _) = match self.changed.entry(index) {
            Entry::Occupied(occupied) => occupied.into_mut(),
            Entry::Vacant(vacant) => {
                let entry = self.catalog.get_entry(index).ok_or(io::ErrorKind::NotFound)?;
                vacant.insert((source.read_shard(&entry.hash)?, entry.is_priority))
            }
        };
        Ok(shard)
    }
}
