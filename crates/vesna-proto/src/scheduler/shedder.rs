//! Shedding whole circuits from an overloaded link, without a list of them.

use std::collections::BTreeMap;
use std::time::Duration;

use siphasher::sip::SipHasher13;

use super::Class;
use super::queue::FairQueue;
use crate::rate::is_idle;
use crate::wire::{Cell, Kind, Label};
use crate::{LinkId, Time};

/// About one round trip, the time that circuits need to slow down by themselves.
const UPDATE_INTERVAL: Duration = Duration::from_secs(2);

/// The most intervals for which evidence is collected. One circuit starves less often than
/// [`MIN_STARVED_COUNT`] in that time.
const MAX_INTERVAL_COUNT: f64 = 4.0;

/// Fewer starved flows than this are chance, or a few circuits on a very slow line.
const MIN_STARVED_COUNT: u32 = 6;

/// A link on which flows starve is overloaded if it sends fewer cells than this share of those sent
/// and starved.
const MIN_SERVED_SHARE: f64 = 0.6;

/// It is also overloaded if it has more status cells than this for each data cell. Its circuits then
/// get under a chunk in 3 s, and their keepalives take over 5% of a line that carries both directions.
const MAX_STATUS_LOAD: f64 = 1.0;

/// The status load that remains after such an overload, so that the next is minutes away.
const SHED_STATUS_LOAD: f64 = 0.6;

/// The intervals of overload that shed nothing. When a relay returns, all of its circuits request
/// a chunk at once, and a link that carried them before serves that burst in this time.
const BURST_INTERVAL_COUNT: u32 = 3;

/// Beyond this status load, one chunk for each circuit would take far longer than that.
const MAX_BURST_STATUS_LOAD: f64 = 6.0;

/// The limits of the served share and of the status load within which a [`Gate`] widens.
const MIN_OPEN_SERVED_SHARE: f64 = 0.75;
const MAX_OPEN_STATUS_LOAD: f64 = 0.5;

/// It also widens below this wait in the queue, since idle circuits raise the status load too.
const MAX_OPEN_DELAY: Duration = Duration::from_secs(1);

/// The least allowance of a [`Gate`], as a share of the data cells sent. Without it, long downloads
/// would keep all others out for hours. With it, they are shed first, since their weights are lower.
const MIN_OPEN_SHARE: f64 = 0.005;

/// The share of the opens that must be refused further on for this relay to refuse some itself,
/// before they and their errors cross a full line.
const MIN_REFUSED_SHARE: f64 = 0.4;

/// The opens per interval that a [`Gate`] expects after an interval with fewer.
const MIN_OPEN_COUNT: f64 = 0.5;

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
    /// From an overload, here or further on, until there is capacity for every new circuit again.
    gate: Option<Gate>,
    counts: Counts,
    /// The data cells that were sent in the interval before the last update.
    previous_sent_count: u32,
    /// Rises with each interval of overload, and falls with each other one.
    overload_count: u32,
    /// Whether the last update lowered `value`.
    is_lowered: bool,
    updated_at: Time,
}

/// A second threshold, for new circuits only. It spares the open ones the overload that thousands
/// of retries would cause again and again, and each shed circuit wastes the data on its way.
#[derive(Clone, Copy)]
struct Gate {
    /// The circuits that may open in one interval.
    allowance: f64,
    /// The share of the opens that this amounts to.
    value: f64,
}

/// What has happened since the last update.
#[derive(Clone, Copy, Default)]
struct Counts {
    /// The data cells that were sent.
    sent_count: u32,
    /// The flows of data that have left the queue without sending a cell.
    starved_count: u32,
    /// The status cells of admitted circuits. Each source sends one in every keepalive interval.
    status_count: u32,
    /// The open cells that were otherwise admissible.
    open_count: u32,
    /// The `Congested` errors from further on that exceeded their share of the arrival link.
    refusal_count: u32,
}

impl Shedder {
    pub(super) fn new(key: u128) -> Self {
        let hasher = SipHasher13::new_with_key(&key.to_be_bytes());
        Self { hasher, thresholds: BTreeMap::new(), blocked_at: None }
    }

    /// Returns whether the circuit of `cell`, whose data arrives on `arrival`, may use this link.
    pub(super) fn try_admit(&mut self, arrival: LinkId, cell: &Cell) -> bool {
        let Some(threshold) = self.thresholds.get_mut(&arrival) else { return true };
        let is_below = |domain: u8, value: f64| {
            value >= 1.0 || {
                let input = u128::from(domain) << Label::BITS | u128::from(cell.label);
                let rank = self.hasher.hash(&input.to_be_bytes()) as f64 / u64::MAX as f64;
                rank < value.powi(1 + i32::from(cell.marks.get_weight_class()))
            }
        };
        if !is_below(0, threshold.value) {
            return false;
        }
        threshold.counts.status_count += u32::from(cell.kind == Kind::Status);
        threshold.counts.open_count += u32::from(cell.kind == Kind::Open);
        // An independent rank keeps the ranks of the admitted circuits spread below `value`.
        cell.kind != Kind::Open || threshold.gate.is_none_or(|gate| is_below(1, gate.value))
    }

    /// Returns whether the node's own endpoint may serve the new circuit of the open `cell`.
    pub(super) fn try_admit_upload(&mut self, cell: &Cell) -> bool {
        let arrivals = Vec::from_iter(self.thresholds.keys().copied());
        arrivals.into_iter().all(|arrival| self.try_admit(arrival, cell))
    }

    /// Records whether the link accepts the data that waits for it.
    pub(super) fn record_readiness(&mut self, now: Time, is_ready: bool) {
        self.blocked_at = (!is_ready).then(|| self.blocked_at.unwrap_or(now));
        if self.is_stalled(now) {
            self.thresholds.values_mut().for_each(|threshold| threshold.counts.starved_count = 0);
        }
    }

    pub(super) fn record_sent(&mut self, now: Time, class: Class, arrival: LinkId) {
        if class == Class::Bulk {
            self.get_threshold(now, arrival).counts.sent_count += 1;
        }
    }

    pub(super) fn record_starved(&mut self, now: Time, class: Class, arrival: LinkId) {
        if class == Class::Bulk && !self.is_stalled(now) {
            self.get_threshold(now, arrival).counts.starved_count += 1;
        }
    }

    /// Records a `Congested` error for which `arrival` has no capacity to spare.
    pub(super) fn record_refusal(&mut self, now: Time, arrival: LinkId) {
        self.get_threshold(now, arrival).counts.refusal_count += 1;
    }

    /// Moves the thresholds, and forgets the arrival links that need none.
    pub(super) fn update(&mut self, now: Time, queues: &[FairQueue; 2]) {
        self.thresholds.retain(|_, threshold| {
            threshold.update(now, queues);
            threshold.is_needed()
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
        self.thresholds.entry(arrival).or_insert_with(|| Threshold::new(now))
    }
}

impl Threshold {
    fn new(now: Time) -> Self {
        Self {
            value: 1.0,
            gate: None,
            counts: Counts::default(),
            previous_sent_count: 0,
            overload_count: 0,
            is_lowered: false,
            updated_at: now,
        }
    }

    /// Returns whether the threshold differs from a new one.
    fn is_needed(&self) -> bool {
        let Counts { sent_count, starved_count, refusal_count, .. } = self.counts;
        self.value < 1.0
            || self.gate.is_some()
            || sent_count + self.previous_sent_count + starved_count + refusal_count > 0
    }

    /// Ends an interval, if it has enough evidence.
    fn update(&mut self, now: Time, queues: &[FairQueue; 2]) {
        let interval_count = (now - self.updated_at).div_duration_f64(UPDATE_INTERVAL);
        // A link that gets a small share of a slow uplink needs longer to show its overload.
        let is_undecided = (1..MIN_STARVED_COUNT).contains(&self.counts.starved_count);
        if interval_count < if is_undecided { MAX_INTERVAL_COUNT } else { 1.0 } {
            return;
        }
        self.update_value(interval_count, queues.iter().all(FairQueue::is_empty));
        let queued_at = queues[Class::Bulk as usize].find_oldest_time();
        self.update_gate(interval_count, queued_at.map_or(Duration::ZERO, |at| now - at));
        self.previous_sent_count = if interval_count < 2.0 { self.counts.sent_count } else { 0 };
        self.counts = Counts::default();
        self.updated_at = now;
    }

    /// Lowers the value to the share of circuits that the link can serve, or raises it.
    fn update_value(&mut self, interval_count: f64, is_idle: bool) {
        let factor = if self.counts.starved_count >= MIN_STARVED_COUNT {
            let load = self.compute_status_load();
            let max_factor =
                if load > MAX_STATUS_LOAD { SHED_STATUS_LOAD / load } else { BUSY_GROWTH };
            (self.compute_served_share() / MIN_SERVED_SHARE).min(max_factor)
        } else {
            (if is_idle { IDLE_GROWTH } else { BUSY_GROWTH }).powf(interval_count)
        };
        self.overload_count = match factor < 1.0 {
            true => (self.overload_count + interval_count as u32).min(BURST_INTERVAL_COUNT + 1),
            false => self.overload_count.saturating_sub(interval_count as u32),
        };
        let is_burst = self.gate.is_none()
            && self.overload_count <= BURST_INTERVAL_COUNT
            && self.compute_status_load() <= MAX_BURST_STATUS_LOAD;
        // The cells that starve just after a decrease were requested before it.
        let factor = if is_burst || self.is_lowered { factor.max(1.0) } else { factor };
        self.is_lowered = factor < 1.0;
        self.value = (self.value * factor).clamp(MIN_THRESHOLD, 1.0);
    }

    fn update_gate(&mut self, interval_count: f64, queue_delay: Duration) {
        let open_count = f64::from(self.counts.open_count) / interval_count;
        let passed_count = open_count * self.gate.map_or(1.0, |gate| gate.value.min(1.0));
        let refusal_count = f64::from(self.counts.refusal_count) / interval_count;
        let has_capacity = queue_delay.is_zero()
            || (self.counts.starved_count == 0 && queue_delay < MAX_OPEN_DELAY)
            || (self.compute_served_share() >= MIN_OPEN_SERVED_SHARE
                && self.compute_status_load() < MAX_OPEN_STATUS_LOAD);
        let min_allowance = MIN_OPEN_SHARE * self.count_served() / interval_count;
        let allowance = match self.gate {
            _ if self.is_lowered => Some(min_allowance),
            _ if refusal_count > MIN_REFUSED_SHARE * passed_count => {
                Some((passed_count / 2.0).max(MIN_OPEN_COUNT / 2.0))
            }
            Some(gate) if has_capacity => Some((2.0 * gate.allowance).max(MIN_OPEN_COUNT)),
            Some(_) => Some(min_allowance),
            None => None,
        };
        self.gate = allowance
            .filter(|&allowance| allowance <= open_count + self.count_served())
            .map(|allowance| Gate { allowance, value: allowance / open_count.max(MIN_OPEN_COUNT) });
    }

    fn count_served(&self) -> f64 {
        f64::from(self.counts.sent_count.max(self.previous_sent_count).max(1))
    }

    fn compute_served_share(&self) -> f64 {
        self.count_served() / (self.count_served() + f64::from(self.counts.starved_count))
    }

    /// Returns the status cells for each data cell, which rise as each circuit's rate falls.
    fn compute_status_load(&self) -> f64 {
        f64::from(self.counts.status_count) / self.count_served()
    }
}
