//! A node's access line: the paced uplink and the downlink that all of its links share.
//!
//! Neither schedules an event per packet. Like a real node's, the uplink sends one Bulk message at a
//! time, so the protocol's order decides each link's share. The other lanes suspend that message.

use std::collections::VecDeque;
use std::time::Duration;

use vesna_link::timing::MAX_PRIORITY_BACKLOG;

/// The share of the line that a node's pacer uses.
const PACED_SHARE: f64 = 0.95;

/// The longest queue in a modem's downlink. Beyond it, the senders' windows keep the data back.
const MAX_DOWNLINK_QUEUE: Duration = Duration::from_millis(40);

/// The sending side of a line. `T` is a Bulk message with its destination.
pub(crate) struct Uplink<T> {
    bytes_per_s: f64,
    priority_until: Duration,
    updated_at: Duration,
    /// Only injected messages wait behind the first.
    transfers: VecDeque<Transfer<T>>,
}

struct Transfer<T> {
    remaining_bytes: f64,
    item: T,
}

impl<T> Uplink<T> {
    pub(crate) fn new(line_kbit: f64) -> Self {
        let mut uplink = Self {
            bytes_per_s: 0.0,
            priority_until: Duration::ZERO,
            updated_at: Duration::ZERO,
            transfers: VecDeque::new(),
        };
        uplink.set_line_rate(line_kbit);
        uplink
    }

    pub(crate) fn set_line_rate(&mut self, line_kbit: f64) {
        self.bytes_per_s = line_kbit * 1000.0 / 8.0 * PACED_SHARE;
    }

    pub(crate) fn get_paced_bits_per_s(&self) -> u64 {
        (self.bytes_per_s * 8.0) as u64
    }

    /// Serves the Bulk message up to `now`. Must precede every other call that takes `now`.
    pub(crate) fn advance(&mut self, now: Duration) {
        let elapsed = now.saturating_sub(self.updated_at.max(self.priority_until));
        if let Some(transfer) = self.transfers.front_mut() {
            transfer.remaining_bytes -= elapsed.as_secs_f64() * self.bytes_per_s;
        }
        self.updated_at = now;
    }

    /// Returns the time from which the pacer takes another Control or Search message.
    pub(crate) fn get_priority_ready_time(&self) -> Duration {
        self.priority_until.saturating_sub(MAX_PRIORITY_BACKLOG)
    }

    /// Sends `wire_len` bytes ahead of all Bulk messages, and returns when the last has left.
    pub(crate) fn send_priority(&mut self, now: Duration, wire_len: usize) -> Duration {
        self.priority_until = self.priority_until.max(now)
            + Duration::from_secs_f64(wire_len as f64 / self.bytes_per_s);
        self.priority_until
    }

    pub(crate) fn is_sending_bulk(&self) -> bool {
        !self.transfers.is_empty()
    }

    pub(crate) fn start_bulk(&mut self, wire_len: usize, item: T) {
        self.transfers.push_back(Transfer { remaining_bytes: wire_len as f64, item });
    }

    /// Returns the Bulk message, if its last packet has left.
    pub(crate) fn pop_finished_bulk(&mut self) -> Option<T> {
        self.transfers.pop_front_if(|transfer| transfer.remaining_bytes < 1.0).map(|it| it.item)
    }

    pub(crate) fn retain_bulk(&mut self, keep: impl Fn(&T) -> bool) {
        self.transfers.retain(|transfer| keep(&transfer.item));
    }

    /// Returns when the Bulk message finishes, if nothing else is sent before then.
    pub(crate) fn get_next_finish_time(&self) -> Option<Duration> {
        let seconds = self.transfers.front()?.remaining_bytes.max(0.0) / self.bytes_per_s;
        let rounding = Duration::from_nanos(1);
        Some(self.updated_at.max(self.priority_until) + Duration::from_secs_f64(seconds) + rounding)
    }
}

/// The receiving side of a line.
pub(crate) struct Downlink {
    bytes_per_s: f64,
    busy_until: Duration,
}

impl Downlink {
    pub(crate) fn new(line_kbit: f64) -> Self {
        Self { bytes_per_s: line_kbit * 1000.0 / 8.0, busy_until: Duration::ZERO }
    }

    /// Returns when a Control or Search message that reaches the modem at `now` has passed it.
    pub(crate) fn receive_priority(&mut self, now: Duration, wire_len: usize) -> Duration {
        let duration = self.get_duration(wire_len);
        self.busy_until = self.busy_until.max(now) + duration;
        self.busy_until.min(now + MAX_DOWNLINK_QUEUE + duration)
    }

    /// Passes a Bulk message whose packets reached the modem during the `spread` before `now`.
    ///
    /// Returns when it has passed, and how long other messages made it wait.
    pub(crate) fn receive_bulk(
        &mut self,
        now: Duration,
        spread: Duration,
        wire_len: usize,
    ) -> (Duration, Duration) {
        let duration = self.get_duration(wire_len);
        self.busy_until = self.busy_until.max(now.saturating_sub(spread)) + duration;
        (self.busy_until.max(now), self.busy_until.saturating_sub(now + duration))
    }

    fn get_duration(&self, wire_len: usize) -> Duration {
        Duration::from_secs_f64(wire_len as f64 / self.bytes_per_s)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A line on which the pacer sends 1,000 bytes a millisecond.
    const LINE_KBIT: f64 = 8000.0 / PACED_SHARE;

    fn finish_next(uplink: &mut Uplink<&'static str>) -> (u128, &'static str) {
        let now = uplink.get_next_finish_time().unwrap();
        uplink.advance(now);
        ((now.as_micros() + 500) / 1000, uplink.pop_finished_bulk().unwrap())
    }

    #[test]
    fn bulk_message_yields_to_priority() {
        let mut uplink = Uplink::new(LINE_KBIT);
        uplink.start_bulk(10_000, "first");
        let now = Duration::from_millis(5);
        uplink.advance(now);
        assert_eq!(uplink.send_priority(now, 3000).as_millis(), 8);
        assert_eq!(finish_next(&mut uplink), (13, "first"));
        uplink.start_bulk(30_000, "second");
        assert_eq!(finish_next(&mut uplink), (43, "second"));
    }

    #[test]
    fn downlink_delays_only_what_exceeds_its_rate() {
        let mut downlink = Downlink::new(8000.0);
        let now = Duration::from_secs(1);
        let slow_spread = Duration::from_millis(50);
        assert_eq!(downlink.receive_bulk(now, slow_spread, 10_000), (now, Duration::ZERO));
        downlink.receive_bulk(now, Duration::ZERO, 10_000);
        let (passed_at, wait) = downlink.receive_bulk(now, Duration::ZERO, 10_000);
        assert_eq!((passed_at.as_millis(), wait.as_millis()), (1020, 10));
    }
}
