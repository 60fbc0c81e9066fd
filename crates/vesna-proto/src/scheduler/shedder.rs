//! Shedding whole circuits from an overloaded link, without a list of them.

use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::quality::FixedState;

use super::Class;
use crate::Time;
use crate::wire::Cell;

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

const MIN_THRESHOLD: f64 = 1e-4;

/// Admits the circuits whose rank is below a threshold that follows the load.
///
/// The rank is a keyed hash of the label, so all cells of a circuit get the same answer. A circuit
/// with a low weight has other routes beside it, and meets a lower threshold.
pub(super) struct Shedder {
    hasher: FixedState,
    threshold: f64,
    tally: Tally,
    previous_sent_count: u32,
    updated_at: Time,
}

/// What has happened since the last update.
#[derive(Default)]
struct Tally {
    /// The data cells that were sent.
    sent_count: u32,
    /// The flows of data that left the queue without sending a cell.
    starved_count: u32,
    /// Whether a cell of any class was sent.
    is_alive: bool,
}

impl Shedder {
    pub(super) fn new(now: Time, seed: u64) -> Self {
        let (hasher, tally) = (FixedState::with_seed(seed), Tally::default());
        Self { hasher, threshold: 1.0, tally, previous_sent_count: 0, updated_at: now }
    }

    pub(super) fn is_admitted(&self, cell: &Cell) -> bool {
        let rank = (self.hasher.hash_one(cell.label) >> 11) as f64 / (1u64 << 53) as f64;
        rank < self.threshold.powi(1 + i32::from(cell.marks.get_weight_class()))
    }

    pub(super) fn record_sent(&mut self, class: Class) {
        self.tally.is_alive = true;
        self.tally.sent_count = self.tally.sent_count.saturating_add((class == Class::Bulk).into());
    }

    pub(super) fn record_starved(&mut self, class: Class, flow_count: u32) {
        if class == Class::Bulk {
            self.tally.starved_count += flow_count;
        }
    }

    /// Lowers the threshold to the share of circuits that the link has served, or raises it.
    pub(super) fn update(&mut self, now: Time, is_idle: bool) {
        let interval_count = (now - self.updated_at).div_duration_f64(UPDATE_INTERVAL);
        let Tally { sent_count, starved_count, is_alive } = self.tally;
        // A link that gets a small share of a slow uplink needs longer to show its overload.
        let is_undecided = (1..MIN_STARVED_COUNT).contains(&starved_count);
        if interval_count < if is_undecided { MAX_INTERVAL_COUNT } else { 1.0 } {
            return;
        }
        // A link that has stalled is about to go down or to recover. Shedding helps in neither case.
        let factor = if starved_count >= MIN_STARVED_COUNT && is_alive {
            let served_count = f64::from(sent_count.max(self.previous_sent_count).max(1));
            let served_share = served_count / (served_count + f64::from(starved_count));
            (served_share / MIN_SERVED_SHARE).min(BUSY_GROWTH)
        } else {
            (if is_idle { IDLE_GROWTH } else { BUSY_GROWTH }).powf(interval_count)
        };
        self.threshold = (self.threshold * factor).clamp(MIN_THRESHOLD, 1.0);
        self.previous_sent_count = if interval_count < 2.0 { sent_count } else { 0 };
        (self.tally, self.updated_at) = (Tally::default(), now);
    }
}
