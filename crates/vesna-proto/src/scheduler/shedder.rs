//! Shedding whole circuits from an overloaded link, without a list of them.

use std::collections::BTreeMap;
use std::time::Duration;

use siphasher::sip::SipHasher13;

use super::Class;
use crate::rate::is_idle;
use crate::wire::Cell;
use crate::{LinkId, Time};

/// About one round trip, the time that circuits need to slow down by themselves.
const UPDATE_INTERVAL: Duration = Duration::from_secs(2);

/// The most intervals for which evidence is collected. One circuit starves less often than
/// [`MIN_STARVED_COUNT`] in that time.
const MAX_INTERVAL_COUNT: f64 = 4.0;

/// Fewer starved flows than this are chance, or a few circuits on a very slow line.
const MIN_STARVED_COUNT: u32 = 6;

/// The link is overloaded if it sends fewer cells than this share of those sent and starved.
const MIN_SERVED_SHARE: f64 = 0.6;

/// The growth of the threshold per interval while cells are queued, and while none are.
const BUSY_GROWTH: f64 = 1.2;
const IDLE_GROWTH: f64 = 2.0;

/// A link that refuses data for this long has stalled. One of 90 kbit/s takes as long for a cell.
const STALL_TIME: Duration = Duration::from_millis(1500);

const MIN_THRESHOLD: f64 = 1e-4;

/// Admits the circuits whose rank is below a threshold that follows the load.
///
/// The rank is a keyed hash of the label, so all cells of a circuit get the same answer. A circuit
/// with a low weight has other routes beside it, and meets a lower threshold. Each link on which
/// data arrives has its own threshold, so one friend's cells shed no circuit of another friend.
pub(super) struct Shedder {
    hasher: SipHasher13,
    /// For the arrival links that have lately sent data, or that are being shed.
    thresholds: BTreeMap<LinkId, Threshold>,
    /// Since when the link has refused the data that waits for it.
    blocked_at: Option<Time>,
}

struct Threshold {
    value: f64,
    /// The data cells that were sent since the last update, and in the interval before it.
    sent_count: u32,
    previous_sent_count: u32,
    /// The flows of data that have since left the queue without sending a cell.
    starved_count: u32,
    updated_at: Time,
}

impl Shedder {
    pub(super) fn new(key: u128) -> Self {
        let hasher = SipHasher13::new_with_key(&key.to_be_bytes());
        Self { hasher, thresholds: BTreeMap::new(), blocked_at: None }
    }

    /// Returns whether the circuit of `cell`, whose data arrives on `arrival`, may use this link.
    pub(super) fn is_admitted(&self, arrival: LinkId, cell: &Cell) -> bool {
        self.thresholds.get(&arrival).filter(|threshold| threshold.value < 1.0).is_none_or(
            |threshold| {
                let rank = self.hasher.hash(&cell.label.to_be_bytes()) as f64 / u64::MAX as f64;
                rank < threshold.value.powi(1 + i32::from(cell.marks.get_weight_class()))
            },
        )
    }

    /// Records whether the link accepts the data that waits for it.
    pub(super) fn record_readiness(&mut self, now: Time, is_ready: bool) {
        self.blocked_at = (!is_ready).then(|| self.blocked_at.unwrap_or(now));
        if self.is_stalled(now) {
            self.thresholds.values_mut().for_each(|threshold| threshold.starved_count = 0);
        }
    }

    pub(super) fn record_sent(&mut self, now: Time, class: Class, arrival: LinkId) {
        if class == Class::Bulk {
            self.get_threshold(now, arrival).sent_count += 1;
        }
    }

    pub(super) fn record_starved(&mut self, now: Time, class: Class, arrival: LinkId) {
        if class == Class::Bulk && !self.is_stalled(now) {
            self.get_threshold(now, arrival).starved_count += 1;
        }
    }

    /// Moves the thresholds, and forgets the arrival links that need none.
    pub(super) fn update(&mut self, now: Time, is_idle: bool) {
        self.thresholds.retain(|_, threshold| {
            threshold.update(now, is_idle);
            threshold.value < 1.0
                || threshold.sent_count + threshold.previous_sent_count + threshold.starved_count
                    > 0
        });
    }

    pub(super) fn is_empty(&self) -> bool {
        self.thresholds.is_empty()
    }

    /// Erases the time of a stall on an idle link, and returns whether it is erased.
    pub(super) fn erase_if_idle(&mut self, now: Time) -> bool {
        self.blocked_at.take_if(|blocked_at| is_idle(now, *blocked_at));
        self.blocked_at.is_none()
    }

    /// A link that has stalled is about to go down or to recover. Shedding helps in neither case.
    fn is_stalled(&self, now: Time) -> bool {
        self.blocked_at.is_some_and(|blocked_at| now - blocked_at >= STALL_TIME)
    }

    fn get_threshold(&mut self, now: Time, arrival: LinkId) -> &mut Threshold {
        self.thresholds.entry(arrival).or_insert(Threshold {
            value: 1.0,
            sent_count: 0,
            previous_sent_count: 0,
            starved_count: 0,
            updated_at: now,
        })
    }
}

impl Threshold {
    /// Lowers the value to the share of circuits that the link has served, or raises it.
    fn update(&mut self, now: Time, is_idle: bool) {
        let interval_count = (now - self.updated_at).div_duration_f64(UPDATE_INTERVAL);
        let Self { sent_count, starved_count, .. } = *self;
        // A link that gets a small share of a slow uplink needs longer to show its overload.
        let is_undecided = (1..MIN_STARVED_COUNT).contains(&starved_count);
        if interval_count < if is_undecided { MAX_INTERVAL_COUNT } else { 1.0 } {
            return;
        }
        let factor = if starved_count >= MIN_STARVED_COUNT {
            let served_count = f64::from(sent_count.max(self.previous_sent_count).max(1));
            let served_share = served_count / (served_count + f64::from(starved_count));
            (served_share / MIN_SERVED_SHARE).min(BUSY_GROWTH)
        } else {
            (if is_idle { IDLE_GROWTH } else { BUSY_GROWTH }).powf(interval_count)
        };
        self.value = (self.value * factor).clamp(MIN_THRESHOLD, 1.0);
        self.previous_sent_count = if interval_count < 2.0 { sent_count } else { 0 };
        self.sent_count = 0;
        self.starved_count = 0;
        self.updated_at = now;
    }
}
