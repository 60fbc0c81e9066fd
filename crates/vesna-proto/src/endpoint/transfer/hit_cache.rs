//! The hits for files that are not being downloaded, so that starting a download needs no search.

use std::collections::{BTreeMap, BTreeSet};

use super::Source;
use crate::{ContentHash, FileInfo, Time};

/// Twice the hits of one query, and about 6 MB. One more evicts the oldest.
const MAX_SOURCE_COUNT: usize = 8192;

/// The many hits of a popular file replace each other, and not those of other files.
const MAX_SOURCES_PER_FILE: usize = 16;

#[derive(Default)]
pub(super) struct HitCache {
    /// By serial number, and so roughly oldest first. Ascending keys leave the tree's nodes half
    /// empty, so a node holds pointers and not sources.
    sources: BTreeMap<u64, Box<Source>>,
    serials_by_hash: BTreeSet<(ContentHash, u64)>,
    next_serial: u64,
}

impl HitCache {
    pub(super) fn insert(&mut self, source: Source) {
        let hash = source.file.hash;
        let serials = self.list_serials(hash);
        if serials.len() == MAX_SOURCES_PER_FILE {
            self.remove(serials[0]);
        } else if self.sources.len() == MAX_SOURCE_COUNT
            && let Some(&oldest) = self.sources.keys().next()
        {
            self.remove(oldest);
        }
        self.serials_by_hash.insert((hash, self.next_serial));
        self.sources.insert(self.next_serial, Box::new(source));
        self.next_serial += 1;
    }

    /// Removes and returns the sources of one file.
    pub(super) fn take_sources(&mut self, hash: ContentHash) -> Vec<Source> {
        self.list_serials(hash).into_iter().filter_map(|serial| self.remove(serial)).collect()
    }

    pub(super) fn list_files(&self, hash: ContentHash) -> Vec<FileInfo> {
        self.list_serials(hash).iter().map(|serial| self.sources[serial].file.clone()).collect()
    }

    pub(super) fn remove_expired(&mut self, now: Time) {
        while let Some((&serial, source)) = self.sources.first_key_value()
            && source.get_expiry_time() <= now
        {
            self.remove(serial);
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<Time> {
        self.sources.values().next().map(|source| source.get_expiry_time())
    }

    fn list_serials(&self, hash: ContentHash) -> Vec<u64> {
        self.serials_by_hash
            .range((hash, 0)..=(hash, u64::MAX))
            .map(|&(_, serial)| serial)
            .collect()
    }

    fn remove(&mut self, serial: u64) -> Option<Source> {
        let source = self.sources.remove(&serial)?;
        self.serials_by_hash.remove(&(source.file.hash, serial));
        Some(*source)
    }
}
