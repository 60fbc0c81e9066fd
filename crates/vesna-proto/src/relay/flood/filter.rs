//! The duplicate filter: a node's only memory of the searches that it has relayed.
//!
//! Its size is fixed. An entry holds a keyed fingerprint of a query ID, a coarse time, one flag and
//! a keyed checksum of the query's route. It names no link. Entries are overwritten with zeros
//! within 56 s. A full bucket refuses new queries and never evicts a seen one, because a forgotten
//! query would flood again.

use std::hash::Hasher;
use std::time::Duration;

use siphasher::sip::SipHasher13;

use crate::Time;
use crate::route::Carry;
use crate::wire::QueryId;

/// The unit of an entry's time.
const STEP: Duration = Duration::from_millis(250);

/// The steps for which a query counts as requested, and as seen.
const REQUESTED_STEP_COUNT: u64 = 4;
const SEEN_STEP_COUNT: u64 = 52 * 4;

const SWEEP_INTERVAL: Duration = Duration::from_secs(4);

/// An entry is `fingerprint (22 bits) | seen (1) | step modulo 512 (9)`, or zero if free.
const STEP_MASK: u32 = 0x1ff;
const SEEN_FLAG: u32 = 0x200;
const FINGERPRINT_MASK: u32 = !0x3ff;

/// The entries of a bucket, and of each of its two halves.
const BUCKET_LEN: usize = 16;
const HALF_LEN: usize = BUCKET_LEN / 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lookup {
    /// The query is unknown, or the friend that was asked for it did not deliver in time.
    Absent,
    Requested,
    /// The query was seen, or there is no room to record it.
    Refused,
}

pub(super) struct Filter {
    /// The first halves of all buckets, and then the second ones. Only an overload writes to those,
    /// so their pages otherwise take no memory.
    halves: Vec<[u32; HALF_LEN]>,
    /// For each entry of a seen query, the checksum of its ID and the carry of its route.
    /// Those of all buckets' first entries come first, for the same reason.
    checksums: Vec<u32>,
    hasher: SipHasher13,
    /// When the last sweep was. `None` while the filter is empty.
    swept_at: Option<Time>,
}

impl Filter {
    pub(super) fn new(bucket_count: usize, key: [u8; 16]) -> Self {
        let halves = vec![[0; HALF_LEN]; 2 * bucket_count];
        let checksums = vec![0; BUCKET_LEN * bucket_count];
        Self { halves, checksums, hasher: SipHasher13::new_with_key(&key), swept_at: None }
    }

    pub(super) fn look_up(&mut self, now: Time, id: QueryId) -> Lookup {
        match self.find_entry(now, id).map(|(index, _)| self.halves.as_flattened()[index]) {
            None => Lookup::Refused,
            Some(entry) if entry == 0 || is_stale_request(entry, to_step(now)) => Lookup::Absent,
            Some(_) => Lookup::Requested,
        }
    }

    /// Marks a query as requested, unless it has been before: repeating an offer and withholding
    /// the query must not keep other friends from delivering it.
    ///
    /// Returns whether it has marked it.
    pub(super) fn mark_requested(&mut self, now: Time, id: QueryId) -> bool {
        let Some((index, fingerprint)) = self.find_entry(now, id) else { return false };
        let entry = &mut self.halves.as_flattened_mut()[index];
        let is_new = *entry & FINGERPRINT_MASK != fingerprint;
        if is_new {
            *entry = fingerprint | to_step(now) as u32 & STEP_MASK;
        }
        is_new
    }

    /// Marks a query whose route has `carry` as seen, and returns whether it is new.
    pub(super) fn mark_seen(&mut self, now: Time, id: QueryId, carry: &Carry) -> bool {
        let Some((index, fingerprint)) = self.find_entry(now, id) else { return false };
        self.halves.as_flattened_mut()[index] =
            fingerprint | SEEN_FLAG | to_step(now) as u32 & STEP_MASK;
        let checksum_index = to_checksum_index(index, self.get_bucket_count());
        self.checksums[checksum_index] = self.compute_checksum(id, carry);
        true
    }

    /// Returns whether the query `id` was seen with a route that has `carry`.
    pub(super) fn has_seen(&self, id: QueryId, carry: &Carry) -> bool {
        let (bucket_index, fingerprint) = self.locate(id);
        let is_match = |entry: u32| entry & !STEP_MASK == fingerprint | SEEN_FLAG;
        self.find_in_bucket(bucket_index, is_match).is_some_and(|index| {
            self.checksums[to_checksum_index(index, self.get_bucket_count())]
                == self.compute_checksum(id, carry)
        })
    }

    pub(super) fn handle_timeout(&mut self, now: Time) {
        let Some(swept_at) = self.swept_at.filter(|&at| now >= at + SWEEP_INTERVAL) else { return };
        // Ages are taken at a step that no entry is newer than, so a long pause cannot wrap them.
        let newest_step = to_step(swept_at + SWEEP_INTERVAL);
        let max_age = SEEN_STEP_COUNT.saturating_sub(to_step(now) - newest_step);
        let (bucket_count, mut has_entries) = (self.get_bucket_count(), false);
        let halves = self.halves.iter_mut().enumerate();
        for (half_index, half) in halves.filter(|(_, half)| **half != [0; HALF_LEN]) {
            for (index, entry) in (half_index * HALF_LEN..).zip(half) {
                if *entry != 0 && get_age(*entry, newest_step) < max_age {
                    has_entries = true;
                } else if *entry != 0 {
                    (*entry, self.checksums[to_checksum_index(index, bucket_count)]) = (0, 0);
                }
            }
        }
        self.swept_at = has_entries.then_some(now);
    }

    pub(super) fn poll_timeout(&self) -> Option<Time> {
        self.swept_at.map(|swept_at| swept_at + SWEEP_INTERVAL)
    }

    pub(super) fn count_entries(&self) -> usize {
        self.halves.as_flattened().iter().filter(|&&entry| entry != 0).count()
    }

    /// Returns the index of the entry that marks `id` as requested, or else of a free one, and the
    /// fingerprint of `id`.
    ///
    /// A request that has timed out is free, so offers without queries cannot fill the filter.
    fn find_entry(&mut self, now: Time, id: QueryId) -> Option<(usize, u32)> {
        self.handle_timeout(now);
        self.swept_at.get_or_insert(now);
        let (bucket_index, fingerprint) = self.locate(id);
        let is_match = |entry| entry & FINGERPRINT_MASK == fingerprint;
        let is_stale = |entry| is_stale_request(entry, to_step(now));
        let index = (self.find_in_bucket(bucket_index, is_match))
            .or_else(|| self.find_in_bucket(bucket_index, |entry| entry == 0))
            .or_else(|| self.find_in_bucket(bucket_index, is_stale))?;
        (self.halves.as_flattened()[index] & SEEN_FLAG == 0).then_some((index, fingerprint))
    }

    /// Returns the index, among all entries, of a bucket's first one for which `is_match` is true.
    fn find_in_bucket(&self, bucket_index: usize, is_match: impl Fn(u32) -> bool) -> Option<usize> {
        [bucket_index, self.get_bucket_count() + bucket_index].into_iter().find_map(|half_index| {
            let offset = self.halves[half_index].iter().position(|&entry| is_match(entry))?;
            Some(half_index * HALF_LEN + offset)
        })
    }

    fn get_bucket_count(&self) -> usize {
        self.halves.len() / 2
    }

    /// Returns the index of the bucket of `id`, and its fingerprint.
    fn locate(&self, id: QueryId) -> (usize, u32) {
        let digest = self.hasher.hash(&id.to_be_bytes());
        let bucket_index = ((digest >> 32) * self.get_bucket_count() as u64) >> 32;
        (bucket_index as usize, (digest as u32 & FINGERPRINT_MASK).max(SEEN_FLAG << 1))
    }

    fn compute_checksum(&self, id: QueryId, carry: &Carry) -> u32 {
        let mut hasher = self.hasher;
        hasher.write(&id.to_be_bytes());
        hasher.write(carry);
        hasher.finish() as u32
    }
}

fn to_checksum_index(entry_index: usize, bucket_count: usize) -> usize {
    let half_index = entry_index / HALF_LEN;
    let index_in_bucket = half_index / bucket_count * HALF_LEN + entry_index % HALF_LEN;
    index_in_bucket * bucket_count + half_index % bucket_count
}

fn is_stale_request(entry: u32, step: u64) -> bool {
    entry & SEEN_FLAG == 0 && get_age(entry, step) >= REQUESTED_STEP_COUNT
}

fn to_step(time: Time) -> u64 {
    time.as_micros() / STEP.as_micros() as u64
}

fn get_age(entry: u32, step: u64) -> u64 {
    ((step as u32).wrapping_sub(entry) & STEP_MASK).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    const CARRY: Carry = [3; _];

    fn at_millis(millis: u64) -> Time {
        Time::from_micros(millis * 1000)
    }

    #[test]
    fn undelivered_request_does_not_suppress_a_query() {
        let mut filter = Filter::new(16, [1; 16]);
        filter.mark_requested(at_millis(0), 7);
        assert_eq!(filter.look_up(at_millis(500), 7), Lookup::Requested);
        filter.mark_requested(at_millis(1000), 7);
        assert_eq!(filter.look_up(at_millis(1100), 7), Lookup::Absent);
        assert!(filter.mark_seen(at_millis(1200), 7, &CARRY));
        assert!(!filter.mark_seen(at_millis(1300), 7, &CARRY));
        assert_eq!(filter.look_up(at_millis(5000), 7), Lookup::Refused);
    }

    #[test]
    fn offers_without_queries_do_not_fill_the_filter() {
        let mut filter = Filter::new(4, [1; 16]);
        for id in 0..1000 {
            filter.mark_requested(at_millis(0), id);
        }
        assert_eq!(filter.look_up(at_millis(1000), 1000), Lookup::Absent);
    }

    #[test]
    fn entry_outlives_the_query_and_is_erased_within_60_s() {
        for pause_ms in [100, 3900, 50_000, 128_000, 3_600_000] {
            let mut filter = Filter::new(16, [1; 16]);
            assert!(filter.mark_seen(at_millis(0), 7, &CARRY));
            for millis in (0..3_700_000).step_by(pause_ms) {
                filter.handle_timeout(at_millis(millis));
                match millis {
                    ..=51_000 => assert_eq!(filter.count_entries(), 1, "at {millis} ms"),
                    60_000.. => assert_eq!(filter.count_entries(), 0, "at {millis} ms"),
                    _ => {}
                }
            }
        }
    }

    #[test]
    fn query_with_the_fingerprint_of_a_seen_one_is_refused_and_confirms_no_route() {
        let mut filter = Filter::new(1, [1; 16]);
        let mut ids_by_fingerprint = std::collections::HashMap::new();
        let find_pair = |id| Some((ids_by_fingerprint.insert(filter.locate(id), id)?, id));
        let (seen_id, other_id) = (0..).find_map(find_pair).unwrap();
        assert!(filter.mark_seen(Time::ZERO, seen_id, &CARRY));
        assert!(!filter.mark_seen(Time::ZERO, other_id, &CARRY));
        assert!(filter.has_seen(seen_id, &CARRY) && !filter.has_seen(other_id, &CARRY));
        filter.handle_timeout(at_millis(60_000));
        assert_eq!(filter.checksums, [0; BUCKET_LEN]);
    }

    #[test]
    fn reference_peak_leaves_the_second_halves_unwritten() {
        let bucket_count = crate::Tuning::default().filter_bucket_count;
        let mut filter = Filter::new(bucket_count, [1; 16]);
        assert!(
            (0..400 * 56).filter(|&id| filter.mark_seen(Time::ZERO, id, &CARRY)).count() > 22_000
        );
        let is_zero = |values: &[u32]| values.iter().all(|&value| value == 0);
        assert!(is_zero(filter.halves[bucket_count..].as_flattened()));
        assert!(is_zero(&filter.checksums[HALF_LEN * bucket_count..]));
    }

    #[test]
    fn full_filter_refuses_and_never_evicts() {
        let mut filter = Filter::new(4, [1; 16]);
        let accepted: Vec<_> =
            (0..1000).filter(|&id| filter.mark_seen(Time::ZERO, id, &CARRY)).collect();
        assert_eq!(accepted.len(), 4 * BUCKET_LEN);
        assert!(accepted.iter().all(|&id| filter.has_seen(id, &CARRY)));
        assert!(accepted.iter().all(|&id| !filter.mark_seen(at_millis(45_000), id, &CARRY)));
    }
}
