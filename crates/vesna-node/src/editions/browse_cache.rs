//! What browsing has fetched, so that opening the next directory fetches only its own node.
//!
//! It shows what the user has browsed, so it is in memory only, and expires.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use vesna_proto::{ContentHash, Time};

use crate::{Resolution, StableLink};

/// For this long, a catalog is browsed without a search for a newer edition or a revocation.
const RESOLUTION_LIFETIME: Duration = Duration::from_mins(10);

/// The time without a use after which everything is dropped.
const IDLE_TIMEOUT: Duration = Duration::from_hours(1);

/// The most links, and the most bytes of contents. The least recently used go first.
const MAX_RESOLUTION_COUNT: usize = 20;
const MAX_SIZE: usize = 2 << 20;

/// A hash, and the length of the start of its content. One catalog's false size affects no other.
type ContentKey = (ContentHash, u64);

#[derive(Default)]
pub(crate) struct BrowseCache {
    /// Each with the time from which its link needs another lookup.
    resolutions: VecDeque<(Time, Resolution)>,
    /// Nodes of indexes, and the first chunks of editions.
    contents: VecDeque<(ContentKey, Arc<[u8]>)>,
    used_at: Time,
}

impl BrowseCache {
    /// Returns the last resolution of `link`, and whether it is recent enough to need no other.
    pub(crate) fn find_resolution(
        &self,
        now: Time,
        link: &StableLink,
    ) -> Option<(Resolution, bool)> {
        let (time, resolution) = self.resolutions.iter().find(|(_, it)| it.link == *link)?;
        Some((resolution.clone(), now < *time))
    }

    /// Keeps the result of a lookup. Even one that has not `succeeded` may have found a revocation.
    pub(crate) fn insert_resolution(
        &mut self,
        now: Time,
        mut resolution: Resolution,
        succeeded: bool,
    ) {
        let index = self.resolutions.iter().position(|(_, other)| other.link == resolution.link);
        if let Some((_, old)) = index.and_then(|index| self.resolutions.remove(index)) {
            resolution.merge(old.iter_announcements());
        }
        self.resolutions
            .push_front((if succeeded { now + RESOLUTION_LIFETIME } else { now }, resolution));
        self.resolutions.truncate(MAX_RESOLUTION_COUNT);
        self.used_at = now;
    }

    pub(crate) fn find_content(&mut self, now: Time, key: ContentKey) -> Option<Arc<[u8]>> {
        let index = self.contents.iter().position(|(other, _)| *other == key)?;
        let (_, content) = self.contents.remove(index)?;
        Some(self.insert_content(now, key, content))
    }

    pub(crate) fn insert_content(
        &mut self,
        now: Time,
        key: ContentKey,
        content: Arc<[u8]>,
    ) -> Arc<[u8]> {
        self.contents.push_front((key, content.clone()));
        let mut size = 0;
        self.contents.retain(|(_, content)| {
            size += content.len().next_multiple_of(4096);
            size <= MAX_SIZE
        });
        self.used_at = now;
        content
    }

    pub(super) fn remove_expired(&mut self, now: Time) {
        if now >= self.used_at + IDLE_TIMEOUT {
            *self = Self { used_at: now, ..Self::default() };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cache_is_bounded_and_expires() {
        let (mut cache, start) = (BrowseCache::default(), Time::ZERO);
        let key = vesna_store::SigningKey::from_seed(&[1; 32]).public_key();
        let link = StableLink::new(key, "Archive");
        cache.insert_resolution(start, Resolution::new(link.clone()), true);
        for number in 0..40 {
            cache.insert_content(start, (ContentHash([number; 32]), 0), vec![0; 128 << 10].into());
            assert!(cache.find_content(start, (ContentHash([0; 32]), 0)).is_some());
        }
        assert_eq!(cache.contents.len(), 16);
        assert!(cache.find_resolution(start, &link).unwrap().1);
        cache.remove_expired(start + RESOLUTION_LIFETIME);
        assert!(!cache.find_resolution(start + RESOLUTION_LIFETIME, &link).unwrap().1);
        cache.remove_expired(start + IDLE_TIMEOUT);
        assert!(cache.contents.is_empty() && cache.resolutions.is_empty());
    }
}
