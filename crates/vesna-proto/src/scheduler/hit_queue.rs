//! One link's queue of hits: the most informative one leaves first, and the least is dropped.
//!
//! Hits are ordered by their class, and then by a *rank* that counts what the queue already holds
//! of their query, of their file and from their friend. So a narrow query never loses its hit to a
//! broad one, nor a rare file to a popular one. The counts go with the queued hits.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use super::hit_filter::Classification;
use crate::wire::hit::{FILE_TAG_COUNT, HitClass};
use crate::wire::{Cell, Label};
use crate::{LinkId, MAX_QUEUE_DELAY, Time};

/// The most hits of one class that wait for one file of a query from one friend.
const MAX_FILE_COUNT: u32 = 6;

/// The hits of one class from one friend that raise the rank of its next by one.
const HITS_PER_FRIEND_PENALTY: u32 = 64;

/// A set of queued hits of one class from one friend.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Group {
    File(Label, u32),
    /// With whether the hits repeat a file, so that those never take the room of a first hit.
    Query(Label, bool),
    All,
}

struct QueuedHit {
    queued_at: Time,
    groups: [(Group, LinkId, HitClass); 3],
    cell: Cell,
}

#[derive(Default)]
pub(super) struct HitQueue {
    /// By class and rank, and then in the order of arrival.
    hits: BTreeMap<(HitClass, u32, u64), Box<QueuedHit>>,
    counts: BTreeMap<(Group, LinkId, HitClass), u32>,
    sequence: u64,
    queued_bytes: usize,
}

/// Returns the most hits of `class` that wait for one query from one friend, and how many of them
/// raise the rank of the next by one.
fn get_query_limits(class: HitClass, is_saturated: bool) -> (u32, u32) {
    match class {
        HitClass::Narrow => (48, 8),
        HitClass::Page => (48, 2),
        // Only the first relay tells a forger's hits from others, so it must pass few of them.
        HitClass::Redundant if is_saturated => (2, 1),
        HitClass::Redundant => (24, 1),
        HitClass::Broad | HitClass::Background => (12, 1),
    }
}

impl HitQueue {
    /// Erases the count of the hits that have passed, unless some are still queued.
    pub(super) fn erase_if_empty(&mut self) {
        if self.hits.is_empty() {
            *self = Self::default();
        }
    }

    /// Adds a hit, keeps the queue within `max_bytes`, and returns the number of dropped hits.
    pub(super) fn push(
        &mut self,
        now: Time,
        arrival: LinkId,
        cell: Cell,
        Classification { class, duplicate_count, is_saturated, is_prioritized }: Classification,
        max_bytes: usize,
    ) -> u64 {
        // The limit for a saturated query covers first hits and duplicates together.
        let query_group = Group::Query(cell.label, duplicate_count > 0 && !is_saturated);
        let groups = [Group::File(cell.label, cell.counter), query_group, Group::All]
            .map(|group| (group, arrival, class));
        let [file_count, query_count, friend_count] =
            groups.map(|group| self.counts.get(&group).copied().unwrap_or(0));
        let (position, copy_count) = match class {
            // The lowest tags pass, from which the searcher estimates the number of holders.
            HitClass::Background => {
                (query_count * (cell.counter % FILE_TAG_COUNT) / FILE_TAG_COUNT, 0)
            }
            _ => (query_count, file_count.max(duplicate_count)),
        };
        let (max_position, hits_per_penalty) = get_query_limits(class, is_saturated);
        if file_count >= MAX_FILE_COUNT || position >= max_position {
            return 1;
        }
        let penalty =
            position / hits_per_penalty + copy_count + friend_count / HITS_PER_FRIEND_PENALTY;
        let rank = if is_prioritized { 0 } else { 1 + penalty };
        groups.into_iter().for_each(|group| *self.counts.entry(group).or_default() += 1);
        self.queued_bytes += cell.get_encoded_len();
        self.sequence += 1;
        let hit = QueuedHit { queued_at: now, groups, cell };
        self.hits.insert((class, rank, self.sequence), Box::new(hit));

        let mut dropped_count = 0;
        while self.queued_bytes > max_bytes {
            self.drop_last();
            dropped_count += 1;
        }
        dropped_count
    }

    /// Returns the class and the rank of the next hit, and when it was queued.
    pub(super) fn peek(&self) -> Option<(HitClass, u32, Time)> {
        self.hits.first_key_value().map(|(&(class, rank, _), hit)| (class, rank, hit.queued_at))
    }

    pub(super) fn pop(&mut self) -> Option<Cell> {
        let (_, hit) = self.hits.pop_first()?;
        self.release(&hit);
        Some(hit.cell)
    }

    /// Drops the least informative hit.
    pub(super) fn drop_last(&mut self) {
        if let Some((_, hit)) = self.hits.pop_last() {
            self.release(&hit);
        }
    }

    /// Drops the hits that have waited too long, and returns their number.
    pub(super) fn drop_expired(&mut self, now: Time) -> u64 {
        let expired = self.hits.extract_if(.., |_, hit| now - hit.queued_at >= MAX_QUEUE_DELAY);
        let expired: Vec<_> = expired.collect();
        expired.iter().for_each(|(_, hit)| self.release(hit));
        expired.len() as u64
    }

    pub(super) fn get_queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    fn release(&mut self, hit: &QueuedHit) {
        self.queued_bytes -= hit.cell.get_encoded_len();
        for group in hit.groups {
            if let Entry::Occupied(mut count) = self.counts.entry(group) {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
        }
        debug_assert_eq!(self.hits.is_empty() && self.queued_bytes == 0, self.counts.is_empty());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{Body, Kind, QueryRoute, Route};

    const FRIENDS: [LinkId; 2] = [LinkId::from_bytes([1; 6]), LinkId::from_bytes([2; 6])];

    /// The length of 200 hits.
    const MAX_BYTES: usize = 200 * Cell::HEADER_LEN;

    fn push(queue: &mut HitQueue, friend: usize, (label, file_tag): (Label, u32), class: HitClass) {
        let (forward, reverse) = (QueryRoute([0; QueryRoute::LEN]).into(), Route([0; Route::LEN]));
        let (marks, body) = (class.to_marks(), Body::with_capacity(0));
        let cell =
            Cell { kind: Kind::Hit, label, counter: file_tag, forward, reverse, marks, body };
        queue.push(Time::ZERO, FRIENDS[friend], cell, class.into(), MAX_BYTES);
    }

    fn find_position(queue: &mut HitQueue, hit: (Label, u32)) -> Option<usize> {
        std::iter::from_fn(|| queue.pop()).position(|cell| (cell.label, cell.counter) == hit)
    }

    #[test]
    fn narrow_query_precedes_a_full_queue_of_broad_ones() {
        let queue = &mut HitQueue::default();
        (1..1000).for_each(|label| push(queue, 0, (label, 0), HitClass::Broad));
        (0..8).for_each(|file_tag| push(queue, 0, (0, file_tag), HitClass::Narrow));
        assert_eq!(find_position(queue, (0, 7)), Some(7));
    }

    #[test]
    fn rare_file_precedes_the_further_holders_of_a_popular_one() {
        let queue = &mut HitQueue::default();
        (0..1000).for_each(|_| push(queue, 0, (0, 1), HitClass::Narrow));
        push(queue, 0, (0, 2), HitClass::Narrow);
        assert_eq!(find_position(queue, (0, 2)), Some(1));
    }

    #[test]
    fn friend_that_fills_the_queue_displaces_no_hit_of_another() {
        let queue = &mut HitQueue::default();
        (1..1000).for_each(|label| push(queue, 0, (label, 0), HitClass::Narrow));
        push(queue, 1, (0, 0), HitClass::Narrow);
        assert_eq!(find_position(queue, (0, 0)), Some(HITS_PER_FRIEND_PENALTY as usize));
    }

    #[test]
    fn nothing_remains_of_expired_hits() {
        let queue = &mut HitQueue::default();
        (0..10).for_each(|label| push(queue, 0, (label, 0), HitClass::Narrow));
        assert_eq!(queue.drop_expired(Time::ZERO + MAX_QUEUE_DELAY), 10);
        assert!(queue.counts.is_empty() && queue.get_queued_bytes() == 0);
    }
}
