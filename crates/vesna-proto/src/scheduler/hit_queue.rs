//! One link's queue of hits: the most informative one leaves first, and the least is dropped.
//!
//! A hit's *rank* counts what the queue already holds of its query, of its file and from its
//! friend. So a narrow query never loses its hit to a broad one, nor a rare file to a popular one.
//! The counts describe queued hits only, and go with them.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use crate::wire::{Cell, Label};
use crate::{LinkId, MAX_QUEUE_DELAY, Time};

/// The most hits that wait for one file of a query, and for one query from one friend.
const MAX_FILE_COUNT: u32 = 6;
const MAX_QUERY_COUNT: u32 = 48;

/// What a rank gains for each queued hit of the same file, and for each weight class.
const FILE_PENALTY: u32 = 4;
const CLASS_PENALTY: u32 = 16;

/// The hits of full weight from one friend that raise the rank of its next by one.
const HITS_PER_FRIEND_PENALTY: u32 = 64;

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
    cell: Cell,
}

#[derive(Default)]
pub(super) struct HitQueue {
    /// By rank, and then in the order of arrival.
    hits: BTreeMap<(u32, u64), Box<QueuedHit>>,
    counts: BTreeMap<Group, u32>,
    sequence: u64,
    queued_bytes: usize,
}

impl HitQueue {
    /// Adds a hit, keeps the queue within `max_bytes`, and returns the number of dropped hits.
    pub(super) fn push(&mut self, now: Time, arrival: LinkId, cell: Cell, max_bytes: usize) -> u64 {
        let class = cell.marks.get_weight_class();
        let groups = [
            Group::File(cell.label, cell.counter),
            Group::Query(cell.label, arrival),
            Group::Friend(arrival, class),
        ];
        let [file_count, query_count, friend_count] =
            groups.map(|group| self.counts.get(&group).copied().unwrap_or(0));
        if file_count >= MAX_FILE_COUNT || query_count >= MAX_QUERY_COUNT {
            return 1;
        }
        let rank = query_count
            + FILE_PENALTY * file_count
            + CLASS_PENALTY * u32::from(class)
            + friend_count / HITS_PER_FRIEND_PENALTY;
        groups.into_iter().for_each(|group| *self.counts.entry(group).or_default() += 1);
        self.queued_bytes += cell.get_encoded_len();
        self.sequence += 1;
        self.hits
            .insert((rank, self.sequence), Box::new(QueuedHit { queued_at: now, groups, cell }));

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
