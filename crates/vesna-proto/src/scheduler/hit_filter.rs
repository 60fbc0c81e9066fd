//! The duplicate filter for hits: how many like this one have passed in the last 2 to 4 s.
//!
//! It has a fixed size, and holds keyed fingerprints of 16 bits, which name no link and no query.
//! A count only lowers a hit's class. If it dropped the hit, a few forged ones could hide a file.

use std::time::Duration;

use siphasher::sip::SipHasher13;

use crate::Time;
use crate::wire::Cell;
use crate::wire::hit::{FILE_TAG_COUNT, HitClass};

/// A collision loses one fingerprint, whose next duplicate then counts as a first hit.
const SLOT_COUNT: usize = 8192;

/// A fingerprint is erased at the second sweep after its first hit.
const SWEEP_INTERVAL: Duration = Duration::from_secs(2);

/// The bytes of the forward route that all hits of one query have in common at a relay.
const ROUTE_PREFIX_LEN: usize = 16;

/// The seconds of the uplink that the narrow hits of one query may take, and the least number of
/// them. A query with more is broad, although each of its holders has few matches.
const NARROW_QUERY_TIME_S: f64 = 0.02;
pub(crate) const MIN_NARROW_HIT_COUNT: u8 = 12;

/// The tags under which all narrow hits of a query are counted, and all broad ones.
const NARROW_QUERY_TAG: u32 = FILE_TAG_COUNT;
const BROAD_QUERY_TAG: u32 = FILE_TAG_COUNT + 1;

/// What the filter knows about a hit.
#[derive(Clone, Copy)]
pub(super) struct Classification {
    /// The class in which the hit waits.
    pub(super) class: HitClass,
    /// The earlier narrow hits of its query for its file.
    pub(super) duplicate_count: u32,
    /// Whether the narrow hits of its query have named more files than a slot counts.
    pub(super) is_saturated: bool,
    /// Whether it precedes the others of its class. Only an endpoint sets this, for its own hits.
    pub(super) is_prioritized: bool,
}

impl From<HitClass> for Classification {
    fn from(class: HitClass) -> Self {
        Self { class, duplicate_count: 0, is_saturated: false, is_prioritized: false }
    }
}

#[derive(Clone, Copy, Default)]
struct Slot {
    fingerprint: u16,
    /// 0 for an empty slot.
    hit_count: u8,
    is_old: bool,
}

#[derive(Default)]
pub(super) struct HitFilter {
    /// Empty while no hits pass.
    slots: Vec<Slot>,
    sweep_at: Option<Time>,
}

impl HitFilter {
    /// Records `hit`, and compares it with the earlier ones.
    pub(super) fn classify_hit(
        &mut self,
        now: Time,
        key: u128,
        hit: &Cell,
        uplink_rate: f64,
    ) -> Classification {
        match HitClass::from_marks(hit.marks) {
            HitClass::Narrow => {
                let duplicate_count =
                    self.add_count(now, key, hit, hit.counter % FILE_TAG_COUNT, 1);
                let is_first = duplicate_count == 0;
                let file_count = self.add_count(now, key, hit, NARROW_QUERY_TAG, is_first.into());
                let max_count = uplink_rate * NARROW_QUERY_TIME_S / hit.get_encoded_len() as f64;
                let is_narrow =
                    is_first && file_count < (max_count as u8).max(MIN_NARROW_HIT_COUNT);
                Classification {
                    class: if is_narrow { HitClass::Narrow } else { HitClass::Redundant },
                    duplicate_count: duplicate_count.into(),
                    is_saturated: file_count == u8::MAX,
                    is_prioritized: false,
                }
            }
            // Whichever file it names, the first one makes the searcher ask for pages.
            HitClass::Broad if self.add_count(now, key, hit, BROAD_QUERY_TAG, 1) > 0 => {
                HitClass::Background.into()
            }
            class => class.into(),
        }
    }

    /// Adds `increment` to the count of `tag` for the query of `hit`, and returns the former count.
    ///
    /// The query is identified by the route and not by the label, which a friend could copy onto a
    /// hit to itself in order to read the count.
    fn add_count(&mut self, now: Time, key: u128, hit: &Cell, tag: u32, increment: u8) -> u8 {
        self.sweep_at.get_or_insert(now + SWEEP_INTERVAL);
        self.slots.resize(SLOT_COUNT, Slot::default());
        let mut bytes = [0; ROUTE_PREFIX_LEN + size_of::<u32>()];
        bytes[..ROUTE_PREFIX_LEN].copy_from_slice(&hit.forward.as_bytes()[..ROUTE_PREFIX_LEN]);
        bytes[ROUTE_PREFIX_LEN..].copy_from_slice(&tag.to_be_bytes());
        let digest = SipHasher13::new_with_key(&key.to_be_bytes()).hash(&bytes);
        let slot = &mut self.slots[(digest >> u16::BITS) as usize % SLOT_COUNT];
        if slot.fingerprint != digest as u16 {
            // Or the many tags of one query would erase the count of that query.
            if slot.hit_count >= MIN_NARROW_HIT_COUNT {
                return 0;
            }
            *slot = Slot { fingerprint: digest as u16, ..Slot::default() };
        }
        let earlier_count = slot.hit_count;
        slot.hit_count = earlier_count.saturating_add(increment);
        earlier_count
    }

    pub(super) fn handle_timeout(&mut self, now: Time) {
        if self.sweep_at.is_none_or(|sweep_at| now < sweep_at) {
            return;
        }
        for slot in self.slots.iter_mut().filter(|slot| slot.hit_count > 0) {
            *slot = if slot.is_old { Slot::default() } else { Slot { is_old: true, ..*slot } };
        }
        self.sweep_at = Some(now + SWEEP_INTERVAL);
        if self.count_entries() == 0 {
            *self = Self::default();
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<Time> {
        self.sweep_at
    }

    pub(super) fn count_entries(&self) -> usize {
        self.slots.iter().filter(|slot| slot.hit_count > 0).count()
    }
}
