//! The hits for files that are not being downloaded, so that starting a download needs no search.
//!
//! The download of a file whose hits were evicted floods a locator.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::Source;
use crate::wire::list::get_text_len;
use crate::{ContentHash, FileInfo, SearchId, Time};

/// About 4,000 hits for one file each, or 7,000 files in lists. Further ones evict the oldest.
const MAX_BYTES: usize = 3_500_000;

/// What the two trees take for a hit, and the allocator for a route and for a description's texts.
const ENTRY_BYTES: usize = 120;
const ROUTE_BYTES: usize = size_of::<Source<()>>() + 32;
const DESCRIPTION_BYTES: usize = size_of::<FileInfo>() + 64;

/// The many hits of a popular file replace each other, and not those of other files.
const MAX_SOURCES_PER_FILE: usize = 16;

/// The newest entries that are searched for an equal route. The holders of a list alternate.
const RECENT_COUNT: usize = 4;

/// The holders of a file share its description, and the files of a list their holder's route.
struct Entry {
    file: Arc<FileInfo>,
    route: Arc<Source<()>>,
}

#[derive(Default)]
pub(super) struct HitCache {
    /// By serial number, and so roughly oldest first.
    entries: BTreeMap<u64, Entry>,
    serials_by_hash: BTreeSet<(ContentHash, u64)>,
    next_serial: u64,
    used_bytes: usize,
}

impl HitCache {
    /// Adds `source`, which must not be borrowed.
    pub(super) fn insert(&mut self, source: Source) {
        let (file, route) = source.replace_file((), ContentHash([0; 32]));
        let (hash, serials) = (file.hash, self.list_serials(file.hash));
        let entry = Entry {
            file: intern_value(file, serials.iter().map(|serial| &self.entries[serial].file)),
            route: intern_value(
                route,
                self.entries.values().rev().take(RECENT_COUNT).map(|entry| &entry.route),
            ),
        };
        self.used_bytes += entry.count_exclusive_bytes();
        self.serials_by_hash.insert((hash, self.next_serial));
        self.entries.insert(self.next_serial, entry);
        self.next_serial += 1;
        if serials.len() == MAX_SOURCES_PER_FILE {
            self.remove(serials[0]);
        }
        while self.used_bytes > MAX_BYTES
            && let Some(&oldest) = self.entries.keys().next()
        {
            self.remove(oldest);
        }
    }

    /// Removes and returns the sources of one file.
    pub(super) fn take_sources(&mut self, hash: ContentHash) -> Vec<Source> {
        let entries = self.list_serials(hash).into_iter().filter_map(|serial| self.remove(serial));
        let to_source = |Entry { file, route }| {
            Arc::unwrap_or_clone(route).replace_file(Arc::unwrap_or_clone(file), hash).1
        };
        entries.map(to_source).collect()
    }

    pub(super) fn list_files(&self, hash: ContentHash) -> Vec<FileInfo> {
        self.list_serials(hash).iter().map(|serial| (*self.entries[serial].file).clone()).collect()
    }

    /// Returns the search and the visible directory of the oldest hit for `hash` that has both.
    pub(super) fn find_series(&self, hash: ContentHash) -> Option<(SearchId, &str)> {
        let entries = self.list_serials(hash).into_iter().map(|serial| &self.entries[&serial]);
        let mut entries = entries.filter(|entry| !entry.file.directory.is_empty());
        entries.find_map(|entry| Some((entry.route.search?, entry.file.directory.as_str())))
    }

    pub(super) fn remove_expired(&mut self, now: Time) {
        while let Some((&serial, entry)) = self.entries.first_key_value()
            && entry.route.get_expiry_time() <= now
        {
            self.remove(serial);
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<Time> {
        self.entries.values().next().map(|entry| entry.route.get_expiry_time())
    }

    fn list_serials(&self, hash: ContentHash) -> Vec<u64> {
        self.serials_by_hash
            .range((hash, 0)..=(hash, u64::MAX))
            .map(|&(_, serial)| serial)
            .collect()
    }

    /// The caller must drop the returned entry before it removes another, or their shared part stays
    /// counted.
    fn remove(&mut self, serial: u64) -> Option<Entry> {
        let entry = self.entries.remove(&serial)?;
        self.serials_by_hash.remove(&(entry.file.hash, serial));
        self.used_bytes -= entry.count_exclusive_bytes();
        Some(entry)
    }
}

impl Entry {
    /// Returns the bytes that this entry shares with no other.
    fn count_exclusive_bytes(&self) -> usize {
        let file_bytes = DESCRIPTION_BYTES + get_text_len(&self.file);
        ENTRY_BYTES
            + usize::from(Arc::strong_count(&self.file) == 1) * file_bytes
            + usize::from(Arc::strong_count(&self.route) == 1) * ROUTE_BYTES
    }
}

/// Returns the one of `candidates` that equals `value`, or else `value`.
fn intern_value<'a, T: PartialEq + 'a>(
    value: T,
    mut candidates: impl Iterator<Item = &'a Arc<T>>,
) -> Arc<T> {
    candidates.find(|candidate| ***candidate == value).cloned().unwrap_or_else(|| value.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LinkId;
    use crate::endpoint::Path;
    use crate::route::VirtualHops;
    use crate::wire::frame::AccessToken;
    use crate::wire::route::Route;
    use crate::wire::{Marks, Reader};

    fn create_source(file_index: usize, holder_index: usize, name_len: usize) -> Source {
        let hash = ContentHash::from_content(&file_index.to_be_bytes());
        let file = FileInfo { name: "x".repeat(name_len), ..FileInfo::new_unnamed(hash, 1) };
        let token = AccessToken::decode(&mut Reader::new(&holder_index.to_be_bytes().repeat(8)));
        let (link, route) = (LinkId::from_bytes([2; 6]), Route([0; Route::LEN]).into());
        let path = Path { link, route, hops: VirtualHops::default() };
        Source::new(Time::ZERO, file, token.unwrap(), path, Marks::new(1.0))
    }

    #[test]
    fn hits_of_distinct_holders_and_long_descriptions_evict_the_oldest() {
        for (name_len, expected_counts) in [(80, 3500..4500), (15_000, 200..234)] {
            let mut cache = HitCache::default();
            let sources = Vec::from_iter((0..5000).map(|it| create_source(it, it, name_len)));
            sources.iter().for_each(|source| cache.insert(source.clone()));
            let kept = sources.iter().flat_map(|source| cache.take_sources(source.file.hash));
            let kept = Vec::from_iter(kept);
            assert!(expected_counts.contains(&kept.len()), "{} hits are kept", kept.len());
            assert!(sources.ends_with(&kept));
        }
    }

    #[test]
    fn lists_of_four_holders_are_kept_for_4000_files() {
        let mut cache = HitCache::default();
        let list_sources = |index| Vec::from_iter((0..4).map(|it| create_source(index, it, 80)));
        (0..4000).flat_map(list_sources).for_each(|source| cache.insert(source));
        for expected in (0..4000).map(list_sources) {
            assert!(cache.take_sources(expected[0].file.hash) == expected);
        }
        assert_eq!(cache.used_bytes, 0);
    }
}
