//! One link's queue of hits: the most informative one leaves first, and the least is dropped.
//!
//! A hit's *rank* counts what the queue already holds of its query, of its file and from its
//! friend. So a narrow query never loses its hit to a broad one, nor a rare file to a popular one.
//! The counts describe queued hits only, and go with them.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use crate::wire::{Cell, Label};
use crate::{LinkId, MAX_QUEUE_DELAY, Time};

/// The most hits that wait for one file of a query.
const MAX_FILE_COUNT: u32 = 6;

/// For each weight class, the most hits that wait for one query from one friend, and how many of
/// them raise the rank of the next by one. The classes are narrow queries, pages, broad samples
/// and background.
const QUERY_LIMITS: [(u32, u32); 4] = [(48, 8), (48, 2), (12, 1), (24, 1)];

/// What a rank gains for each queued hit of the same file, and for less than the full weight.
const FILE_PENALTY: u32 = 32;
const CLASS_PENALTY: u32 = 24;

/// The lowest weight class ranks below all other hits.
const BACKGROUND_CLASS: usize = QUERY_LIMITS.len() - 1;
const BACKGROUND_PENALTY: u32 = 1 << 16;

/// The hits of one class from one friend that raise the rank of its next by one.
const HITS_PER_FRIEND_PENALTY: u32 = 64;

/// Which part of the uplink a hit may use.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    /// The only queued hit of its file for a narrow query. Losing it would lose a result.
    Essential,
    Normal,
    /// Of the lowest weight: for a common word.
    Background,
}

/// A set of queued hits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Group {
    File(Label, u32),
    Query(Label, LinkId),
    Friend(LinkId, u8),
}

struct QueuedHit {
    queued_at: Time,
    groups: [Group; 3],
    priority: Priority,
    cell: Cell,
}

#[derive(Default)]
pub(super) struct HitQueue {
    /// By rank, and then in the order of arrival.
    hits: BTreeMap<(u32, u64), Box<QueuedHit>>,
    counts: BTreeMap<Group, u32>,
    sequence: u64,
    queued_bytes: usize,
    pub(super) essential_bytes: usize,
}

impl HitQueue {
    /// Adds a hit, keeps the queue within `max_bytes`, and returns the number of dropped hits.
    pub(super) fn push(&mut self, now: Time, arrival: LinkId, cell: Cell, max_bytes: usize) -> u64 {
        let class = cell.marks.get_weight_class().min(QUERY_LIMITS.len() as u8 - 1);
        let groups = [
            Group::File(cell.label, cell.counter),
            Group::Query(cell.label, arrival),
            Group::Friend(arrival, class),
        ];
        let [file_count, query_count, friend_count] =
            groups.map(|group| self.counts.get(&group).copied().unwrap_or(0));
        let (max_query_count, hits_per_query_penalty) = QUERY_LIMITS[usize::from(class)];
        if file_count >= MAX_FILE_COUNT || query_count >= max_query_count {
            return 1;
        }
        let rank = query_count / hits_per_query_penalty
            + FILE_PENALTY * file_count
            + CLASS_PENALTY * u32::from(class > 0)
            + friend_count / HITS_PER_FRIEND_PENALTY;
        let (priority, rank) = match (usize::from(class), file_count) {
            (0, 0) => (Priority::Essential, rank),
            (BACKGROUND_CLASS, _) => (Priority::Background, rank + BACKGROUND_PENALTY),
            _ => (Priority::Normal, rank),
        };
        self.essential_bytes +=
            usize::from(priority == Priority::Essential) * cell.get_encoded_len();
        groups.into_iter().for_each(|group| *self.counts.entry(group).or_default() += 1);
        self.queued_bytes += cell.get_encoded_len();
        self.sequence += 1;
        self.hits.insert(
            (rank, self.sequence),
            Box::new(QueuedHit { queued_at: now, groups, priority, cell }),
        );

        let mut dropped_count = 0;
        while self.queued_bytes > max_bytes
            && let Some((_, hit)) = self.hits.pop_last()
        {
            self.release(&hit);
            dropped_count += 1;
        }
        dropped_count
    }

    /// Returns the rank of the next hit, and when it was queued.
    pub(super) fn peek(&self) -> Option<(u32, Time)> {
        self.hits.first_key_value().map(|(&(rank, _), hit)| (rank, hit.queued_at))
    }

    /// Returns the priority of the next hit.
    pub(super) fn peek_priority(&self) -> Option<Priority> {
        self.hits.first_key_value().map(|(_, hit)| hit.priority)
    }

    pub(super) fn pop(&mut self) -> Option<Cell> {
        let (_, hit) = self.hits.pop_first()?;
        self.release(&hit);
        Some(hit.cell)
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
        let len = hit.cell.get_encoded_len();
        self.queued_bytes -= len;
        self.essential_bytes -= usize::from(hit.priority == Priority::Essential) * len;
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
    use crate::wire::{Body, Kind, Marks, Route};

    const FRIENDS: [LinkId; 2] = [LinkId::from_bytes([1; 6]), LinkId::from_bytes([2; 6])];

    /// Room for 200 hits.
    const MAX_BYTES: usize = 200 * Cell::HEADER_LEN;

    fn push(queue: &mut HitQueue, friend: usize, (label, file_tag): (Label, u32), weight: f64) {
        let (forward, reverse) = (Route([0; Route::LEN]), Route([0; Route::LEN]));
        let (marks, body) = (Marks::new(weight), Body::with_capacity(0));
        let cell =
            Cell { kind: Kind::Hit, label, counter: file_tag, forward, reverse, marks, body };
        queue.push(Time::ZERO, FRIENDS[friend], cell, MAX_BYTES);
    }

    fn find_position(queue: &mut HitQueue, hit: (Label, u32)) -> Option<usize> {
        std::iter::from_fn(|| queue.pop()).position(|cell| (cell.label, cell.counter) == hit)
    }

    #[test]
    fn narrow_query_precedes_a_full_queue_of_broad_ones() {
        let queue = &mut HitQueue::default();
        (1..1000).for_each(|label| push(queue, 0, (label, 0), 0.25));
        (0..8).for_each(|file_tag| push(queue, 0, (0, file_tag), 1.0));
        assert_eq!(find_position(queue, (0, 7)), Some(7));
    }

    #[test]
    fn rare_file_precedes_the_further_holders_of_a_popular_one() {
        let queue = &mut HitQueue::default();
        (0..1000).for_each(|_| push(queue, 0, (0, 1), 1.0));
        push(queue, 0, (0, 2), 1.0);
        assert_eq!(find_position(queue, (0, 2)), Some(1));
    }

    #[test]
    fn friend_that_fills_the_queue_displaces_no_hit_of_another() {
        let queue = &mut HitQueue::default();
        (1..1000).for_each(|label| push(queue, 0, (label, 0), 1.0));
        push(queue, 1, (0, 0), 1.0);
        assert_eq!(find_position(queue, (0, 0)), Some(HITS_PER_FRIEND_PENALTY as usize));
    }

    #[test]
    fn nothing_remains_of_expired_hits() {
        let queue = &mut HitQueue::default();
        (0..10).for_each(|label| push(queue, 0, (label, 0), 1.0));
        assert_eq!(queue.drop_expired(Time::ZERO + MAX_QUEUE_DELAY), 10);
        assert!(queue.counts.is_empty() && queue.get_queued_bytes() == 0);
    }
}
