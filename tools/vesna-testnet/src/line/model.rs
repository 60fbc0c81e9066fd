//! One direction of an access line, as arithmetic on packet times.

use std::time::{Duration, Instant};

use rand::RngExt;
use rand::rngs::StdRng;
use vesna_scenario::Line;

/// A drop-tail queue in front of a transmitter, followed by jitter that keeps packets in order.
pub(super) struct Direction {
    buffer_s: f64,
    jitter_ns: u64,
    /// When the transmitter has sent everything that it accepted.
    idle_from: Instant,
    last_exit: Instant,
}

impl Direction {
    pub(super) fn new(line: &Line, now: Instant) -> Self {
        let jitter_ns = (line.jitter_ms * 1e6) as u64;
        Self { buffer_s: line.buffer_ms / 1e3, jitter_ns, idle_from: now, last_exit: now }
    }

    /// Returns when a packet of `ip_len` bytes that enters at `entry` leaves, or `None` if the
    /// queue drops it. Calls must be in the order of `entry`.
    ///
    /// An idle transmitter accepts a packet that is longer than the buffer.
    pub(super) fn enqueue(
        &mut self,
        entry: Instant,
        ip_len: usize,
        rate_kbit: f64,
        rng: &mut StdRng,
    ) -> Option<Instant> {
        /// At a rate this low, 0 included, the line carries nothing.
        const MAX_SERIALIZATION_S: f64 = 1000.0;

        let serialization_s = ip_len as f64 * 0.008 / rate_kbit;
        let backlog_s = self.idle_from.saturating_duration_since(entry).as_secs_f64();
        let is_full = backlog_s > 0.0 && backlog_s + serialization_s > self.buffer_s;
        if is_full || serialization_s > MAX_SERIALIZATION_S {
            return None;
        }
        let serialization = Duration::from_nanos((serialization_s * 1e9) as u64);
        self.idle_from = self.idle_from.max(entry) + serialization;
        let jitter = Duration::from_nanos(rng.random_range(0..=self.jitter_ns));
        self.last_exit = self.last_exit.max(self.idle_from + jitter);
        Some(self.last_exit)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    /// Offers 1,250-byte packets, which take 10 ms each, and returns their exit times in ms.
    fn offer_packets(jitter_ms: f64, buffer_ms: f64, entries_ms: &[u64]) -> Vec<Option<u128>> {
        let line = Line {
            up_kbit: 1000.0,
            down_kbit: 1000.0,
            delay_ms: 0.0,
            jitter_ms,
            loss_percent: 0.0,
            buffer_ms,
        };
        let (start, mut rng) = (Instant::now(), StdRng::seed_from_u64(1));
        let mut direction = Direction::new(&line, start);
        (entries_ms.iter().map(|&ms| start + Duration::from_millis(ms)))
            .map(|entry| direction.enqueue(entry, 1250, line.up_kbit, &mut rng))
            .map(|exit| exit.map(|exit| (exit - start + Duration::from_micros(1)).as_millis()))
            .collect()
    }

    #[test]
    fn queue_serializes_and_drops_its_tail() {
        let exits = offer_packets(0.0, 35.0, &[0, 0, 0, 0, 10, 10, 100]);
        assert_eq!(exits, [Some(10), Some(20), Some(30), None, Some(40), None, Some(110)]);
    }

    #[test]
    fn line_without_buffer_carries_one_packet_at_a_time() {
        assert_eq!(offer_packets(0.0, 0.0, &[0, 5, 10]), [Some(10), None, Some(20)]);
    }

    #[test]
    fn jitter_is_bounded_and_keeps_order() {
        let entries: Vec<u64> = (0..1000).map(|index| index * 12).collect();
        let exits: Vec<u128> = offer_packets(30.0, 50.0, &entries).into_iter().flatten().collect();
        assert!(exits.len() == 1000 && exits.is_sorted());
        let delays: Vec<_> =
            exits.iter().zip(entries).map(|(to, from)| to - from as u128).collect();
        assert!(delays.iter().all(|delay| (10..=40).contains(delay)));
        assert!(delays.iter().any(|&delay| delay < 14) && delays.iter().any(|&delay| delay > 37));
    }
}
