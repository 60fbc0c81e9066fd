//! A node's downloads, of which only a bounded number are polled at each timeout.
//!
//! Thousands may wait for a circuit or a locator, and only the first of them can get one soon. The
//! others are *parked* until the next *review*, which polls all. Reviews are rarer the more are
//! parked, so waiting downloads cost a constant share of the CPU.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::time::Duration;

use super::download::{BatchId, Download, DownloadKey, round_up_to_poll};
use crate::Time;

/// The idle downloads that are not parked: the oldest of each batch, and as many that are next for
/// a locator. That is more than start on one route at once, or get a locator between two reviews.
pub(super) const SHORTLIST_LEN: usize = 192;

/// The parked downloads of each batch that can join the shortlist before another review is needed.
const MAX_SUCCESSOR_COUNT: usize = 1024;

/// What each parked download adds to the interval between reviews, and the longest interval.
const REVIEW_DELAY: Duration = Duration::from_micros(200);
const MAX_REVIEW_INTERVAL: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct DownloadSet {
    polled: BTreeMap<DownloadKey, Box<Download>>,
    parked: BTreeMap<DownloadKey, Box<Download>>,
    /// The oldest downloads of each batch that the last review parked, in reverse order.
    successors: BTreeMap<Option<BatchId>, Vec<DownloadKey>>,
    review_at: Time,
}

impl DownloadSet {
    pub(super) fn insert(&mut self, key: DownloadKey, download: Download) {
        self.polled.insert(key, Box::new(download));
    }

    pub(super) fn get(&self, key: &DownloadKey) -> Option<&Download> {
        self.polled.get(key).or_else(|| self.parked.get(key)).map(Box::as_ref)
    }

    /// Returns a download for a change, after which it is not parked.
    pub(super) fn get_mut(&mut self, key: &DownloadKey) -> Option<&mut Download> {
        self.unpark(key);
        self.polled.get_mut(key).map(Box::as_mut)
    }

    /// Removes a download. The oldest parked one of its batch replaces it on the shortlist.
    pub(super) fn remove(&mut self, key: &DownloadKey) -> Option<Box<Download>> {
        let Some(download) = self.polled.remove(key) else { return self.parked.remove(key) };
        let batch_id = download.get_batch_id();
        while let Some(successors) = self.successors.get_mut(&batch_id) {
            let Some(next) = successors.pop() else {
                self.successors.remove(&batch_id);
                self.request_review();
                break;
            };
            if self.unpark(&next) {
                break;
            }
        }
        Some(download)
    }

    pub(super) fn iter_all(&mut self) -> impl Iterator<Item = &mut Download> {
        self.polled.values_mut().chain(self.parked.values_mut()).map(Box::as_mut)
    }

    pub(super) fn iter_polled(&mut self) -> impl Iterator<Item = &mut Download> {
        self.polled.values_mut().map(Box::as_mut)
    }

    /// Makes the next timeout a review.
    pub(super) fn request_review(&mut self) {
        self.review_at = Time::ZERO;
    }

    pub(super) fn is_review_due(&self, now: Time) -> bool {
        now >= self.review_at
    }

    /// Returns the downloads that are due, and of the parked ones only those of a review.
    pub(super) fn list_due(&mut self, now: Time) -> Vec<&mut Download> {
        let count = if self.is_review_due(now) { usize::MAX } else { self.polled.len() };
        self.iter_all().take(count).filter(|download| download.poll_at <= now).collect()
    }

    /// Parks the idle downloads that are neither the oldest of their batch nor among `searching_keys`,
    /// and no others.
    pub(super) fn finish_review(&mut self, now: Time, searching_keys: &BTreeSet<DownloadKey>) {
        let mut oldest: BTreeMap<_, BinaryHeap<_>> = BTreeMap::new();
        for download in self.iter_all().filter(|download| download.is_idle(now)) {
            let heap = oldest.entry(download.get_batch_id()).or_default();
            heap.push((download.serial, (download.owner, download.hash)));
            if heap.len() > SHORTLIST_LEN + MAX_SUCCESSOR_COUNT {
                heap.pop();
            }
        }
        let mut first_parked_serials = BTreeMap::new();
        self.successors.clear();
        for (batch_id, heap) in oldest.into_iter().filter(|(_, heap)| heap.len() > SHORTLIST_LEN) {
            let successors = &heap.into_sorted_vec()[SHORTLIST_LEN..];
            first_parked_serials.insert(batch_id, successors[0].0);
            self.successors.insert(batch_id, successors.iter().rev().map(|it| it.1).collect());
        }
        let is_parked = |key: &DownloadKey, download: &Download| {
            let first_serial = first_parked_serials.get(&download.get_batch_id());
            first_serial.is_some_and(|&serial| download.serial >= serial)
                && download.is_idle(now)
                && !searching_keys.contains(key)
        };
        self.polled.extend(self.parked.extract_if(.., |key, download| !is_parked(key, download)));
        self.parked.extend(self.polled.extract_if(.., |key, download| is_parked(key, download)));
        let interval = (REVIEW_DELAY * self.parked.len() as u32).min(MAX_REVIEW_INTERVAL);
        self.review_at = round_up_to_poll(now + interval);
    }

    /// Returns when a download or a review is next due.
    pub(super) fn poll_timeout(&self) -> Option<Time> {
        let review_at = Some(self.review_at).filter(|_| !self.parked.is_empty());
        self.polled.values().map(|download| download.poll_at).chain(review_at).min()
    }

    /// Ends the parking of a download, and returns whether it was parked.
    pub(super) fn unpark(&mut self, key: &DownloadKey) -> bool {
        let entry = self.parked.remove_entry(key);
        entry.map(|(key, download)| self.polled.insert(key, download)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ContentHash;
    use crate::endpoint::transfer::Owner;
    use crate::endpoint::transfer::tests::testbed::Node;

    #[test]
    fn only_the_shortlist_is_polled_between_reviews() {
        let (mut node, mut set) = (Node::new(1), DownloadSet::default());
        let create_key =
            |serial: u64| (Owner::User, ContentHash::from_content(&serial.to_be_bytes()));
        for serial in 0..20_000 {
            let key @ (owner, hash) = create_key(serial);
            set.insert(key, Download::new(&mut node.borrow_context(), hash, serial, owner, None));
        }
        let list_polled =
            |set: &mut DownloadSet| BTreeSet::from_iter(set.iter_polled().map(|it| it.serial));
        set.finish_review(Time::ZERO, &[create_key(9000)].into());
        assert_eq!(list_polled(&mut set), (0..192).chain([9000]).collect());

        set.get_mut(&create_key(192));
        set.remove(&create_key(0));
        assert_eq!(list_polled(&mut set), (1..194).chain([9000]).collect());
        assert_eq!(set.list_due(Time::from_micros(3_900_000)).len(), 194);
        assert_eq!(set.list_due(Time::from_micros(4_000_000)).len(), 19_999);

        (1..=1023).for_each(|serial| _ = set.remove(&create_key(serial)));
        assert!(set.is_review_due(Time::ZERO));
    }
}
