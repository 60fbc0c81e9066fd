//! A node's disk, in memory. It holds references into the [`Catalog`] and no content.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;

use foldhash::HashMap;
use vesna_proto::mirror::{CopyTable, MemoryMirror, MirrorStorage};
use vesna_proto::{
    ChunkSet, ContentHash, FileInfo, GroupClaim, GroupId, GroupMatches, Locator, Matches,
    ReadError, Resume, Storage, Term, WriteError, tree,
};
use vesna_scenario::Id;

use crate::catalog::{Catalog, FileIndex};

mod deposit;
mod groups;
mod mirror;

/// The [`Storage`] of a simulated node.
///
/// It checks what the protocol stores, and panics on a chunk that is wrong or already stored.
#[derive(Clone)]
pub struct Disk {
    /// Whether writes of chunks fail with [`WriteError::DiskFull`].
    pub is_full: bool,
    /// Whether completed downloads are offered.
    pub shares_downloads: bool,
    /// The chunk index from which the node serves wrong data without noticing.
    pub lie_from_chunk: Option<u32>,
    /// The size that the node claims for every file, if it lies about that.
    pub claimed_size: Option<u64>,
    /// If set, receives the index of every chunk that the node serves.
    pub read_log: Option<Vec<u32>>,
    /// The copies of other users' files.
    pub mirror: Box<MemoryMirror>,
    /// The chunks that were written since the traffic counters were reset.
    pub(crate) written_count: u64,
    pub(crate) deposits: Box<deposit::DepositDisk>,
    catalog: Arc<Catalog>,
    copies: HashMap<Locator, SharedCopy>,
    /// The editions and shards of the mirrors' catalog that the node offers, and whether it made them.
    catalog_parts: HashMap<Locator, FileInfo>,
    is_maintainer: bool,
    /// The members of each shared collection.
    collections: HashMap<ContentHash, BTreeSet<ContentHash>>,
    /// Each term of each shared file, sorted.
    postings: Vec<(Term, FileIndex)>,
    partials: HashMap<FileIndex, ChunkSet>,
    encoded_keys: Option<Vec<u8>>,
}

#[derive(Clone, Copy)]
struct SharedCopy {
    file_index: FileIndex,
    is_corrupt: bool,
    is_downloaded: bool,
    /// Whether searches find it. A served download is offered by hash only.
    is_named: bool,
}

impl Disk {
    /// Creates a disk that shares `files` and has no route keys.
    pub(crate) fn new(catalog: Arc<Catalog>, files: &[FileIndex]) -> Self {
        let mut disk = Self {
            is_full: false,
            shares_downloads: false,
            lie_from_chunk: None,
            claimed_size: None,
            read_log: None,
            written_count: 0,
            mirror: Box::default(),
            catalog_parts: HashMap::default(),
            is_maintainer: false,
            collections: HashMap::default(),
            deposits: Box::default(),
            catalog,
            copies: HashMap::default(),
            postings: Vec::new(),
            partials: HashMap::default(),
            encoded_keys: None,
        };
        disk.share_files(files, false);
        disk
    }

    /// Damages the middle chunk of this node's copy of `file`, if it has one.
    pub fn corrupt_file(&mut self, file: &Id) {
        let locator = self.catalog.get_entry(self.catalog.get_index(file)).locator;
        self.copies.entry(locator).and_modify(|copy| copy.is_corrupt = true);
    }

    /// Erases everything but the files that were shared at time 0.
    pub fn wipe(&mut self) {
        self.partials.clear();
        self.encoded_keys = None;
        self.mirror.clear();
        self.deposits.wipe();
        self.unshare_files(|copy| copy.is_downloaded);
    }

    /// Erases the chunks of all unfinished downloads.
    pub(crate) fn discard_partials(&mut self) {
        self.partials.clear();
    }

    /// Stops sharing every file, and turns the mirror off.
    pub fn remove_files(&mut self) {
        *self.mirror = MemoryMirror::default();
        self.unshare_files(|_| true);
    }

    pub(crate) fn get_encoded_keys(&self) -> Option<&[u8]> {
        self.encoded_keys.as_deref()
    }

    /// Returns the stored part of a download.
    pub fn get_resume(&self, hash: &ContentHash) -> Option<Resume> {
        let file_index = self.catalog.find_index(hash)?;
        let size = self.catalog.get_entry(file_index).info.size;
        self.partials.get(&file_index).map(|verified| Resume { size, verified: verified.clone() })
    }

    /// Completes a partial download. With `shares_downloads`, it is offered by hash only, as on a
    /// real node, and the offer does not end. Panics if a chunk is missing.
    pub(crate) fn publish_download(&mut self, hash: &ContentHash) {
        let file_index = self.catalog.find_index(hash).expect("a verified hash is known");
        let missing_count = self.partials.remove(&file_index).map(|set| set.count_absent());
        assert_eq!(missing_count, Some(0), "missing chunks of verified file {file_index}");
        let copy =
            SharedCopy { file_index, is_corrupt: false, is_downloaded: true, is_named: false };
        if self.shares_downloads {
            self.copies.entry(hash.to_locator()).or_insert(copy);
        }
    }

    fn share_files(&mut self, files: &[FileIndex], is_downloaded: bool) {
        for &file_index in files {
            let entry = self.catalog.get_entry(file_index);
            let copy = SharedCopy { file_index, is_corrupt: false, is_downloaded, is_named: true };
            self.copies.entry(entry.locator).or_insert(copy).is_named = true;
            self.postings.extend(entry.terms.iter().map(|&term| (term, file_index)));
        }
        self.postings.sort();
        self.postings.dedup();
    }

    fn unshare_files(&mut self, is_removed: impl Fn(&SharedCopy) -> bool) {
        self.copies.retain(|_, copy| !is_removed(copy));
        let is_shared = |index| self.copies.contains_key(&self.catalog.get_entry(index).locator);
        self.postings.retain(|&(_, file_index)| is_shared(file_index));
    }

    fn describe(&self, file: &FileInfo) -> FileInfo {
        FileInfo { size: self.claimed_size.unwrap_or(file.size), ..file.clone() }
    }

    fn find_postings(&self, term: Term) -> &[(Term, FileIndex)] {
        let tail = &self.postings[self.postings.partition_point(|posting| posting.0 < term)..];
        match tail.first() {
            Some(first) if first.0 == term => &tail[..tail.partition_point(|next| next.0 == term)],
            _ => &[],
        }
    }
}

impl Storage for Disk {
    fn shares_downloads(&self) -> bool {
        self.shares_downloads
    }

    fn find_by_terms(&mut self, terms: &[Term], limit: usize, seed: u64) -> Matches {
        let Some((&first_term, other_terms)) = terms.split_first() else {
            return Matches::default();
        };
        let candidates = self.find_postings(first_term);
        let (before, after) = candidates.split_at(seed as usize % candidates.len().max(1));
        let mut entries = (after.iter().chain(before))
            .map(|&(_, file_index)| self.catalog.get_entry(file_index))
            .filter(|entry| other_terms.iter().all(|term| entry.terms.contains(term)));
        let files = entries.by_ref().take(limit).map(|entry| self.describe(&entry.info)).collect();
        Matches { files, is_truncated: entries.next().is_some() }
    }

    fn find_by_locator(&mut self, locator: &Locator) -> Option<FileInfo> {
        let Some(copy) = self.copies.get(locator) else {
            return self.catalog_parts.get(locator).cloned();
        };
        Some(self.describe(&self.catalog.get_entry(copy.file_index).info))
    }

    fn find_group(&mut self, file: &FileInfo) -> Option<GroupId> {
        self.find_file_group(file)
    }

    fn poll_membership(&mut self, claim: &GroupClaim) -> Poll<bool> {
        Poll::Ready(self.is_member(claim))
    }

    fn find_in_group(
        &mut self,
        group: GroupId,
        _: &ContentHash,
        terms: &[Term],
        limit: usize,
    ) -> GroupMatches {
        let matches = self.list_group(group, terms, limit);
        GroupMatches { visited_count: matches.files.len(), matches }
    }

    fn mirror(&mut self) -> &mut dyn MirrorStorage {
        self
    }

    fn prefetch_chunks(&mut self, _hash: &ContentHash, _chunks: Range<u32>) {}

    fn read_chunk(
        &mut self,
        hash: &ContentHash,
        index: u32,
        output: &mut Vec<u8>,
    ) -> Result<(), ReadError> {
        let entry = self.catalog.find_index(hash).map(|index| self.catalog.get_entry(index));
        let entry = entry.filter(|entry| index < tree::count_chunks(entry.info.size));
        let Some(entry) = entry else { return self.read_catalog_chunk(hash, index, output) };
        let copy = *self.copies.get(&entry.locator).ok_or(ReadError::Unavailable)?;
        if copy.is_corrupt && index == tree::count_chunks(entry.info.size / 2 + 1) - 1 {
            self.unshare_files(|other| other.file_index == copy.file_index);
            self.mirror.delete_copy(hash);
            return Err(ReadError::Corrupt);
        }
        entry.append_chunk(index, output);
        self.read_log.iter_mut().for_each(|log| log.push(index));
        if self.lie_from_chunk.is_some_and(|first_index| index >= first_index)
            && let Some(last_byte) = output.last_mut()
        {
            *last_byte ^= 1;
        }
        Ok(())
    }

    fn write_chunk(
        &mut self,
        hash: &ContentHash,
        size: u64,
        index: u32,
        encoded_chunk: &[u8],
    ) -> Result<(), WriteError> {
        if self.is_full {
            return Err(WriteError::DiskFull);
        }
        let file_index = self.catalog.find_index(hash).expect("a verified chunk has a known hash");
        let entry = self.catalog.get_entry(file_index);
        let mut expected = Vec::with_capacity(encoded_chunk.len());
        entry.append_chunk(index, &mut expected);
        assert_eq!(size, entry.info.size, "proved size of file {}", entry.content.id);
        assert!(encoded_chunk == expected, "chunk {index} of file {} is wrong", entry.content.id);
        let create_set = || ChunkSet::new(tree::count_chunks(size));
        let is_new = self.partials.entry(file_index).or_insert_with(create_set).insert(index);
        assert!(is_new, "chunk {index} of file {} is stored twice", entry.content.id);
        self.written_count += 1;
        Ok(())
    }

    fn save_keys(&mut self, encoded_keys: &[u8]) -> io::Result<()> {
        self.encoded_keys = Some(encoded_keys.to_vec());
        Ok(())
    }
}
