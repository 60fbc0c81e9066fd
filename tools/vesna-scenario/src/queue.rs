//! One direction of an access line, as arithmetic on packet times.

use std::time::{Duration, Instant};

/// The bytes that the IPv4 and UDP headers add to a datagram.
pub const IP_OVERHEAD: usize = 28;

/// A drop-tail queue in front of a transmitter, followed by jitter that keeps packets in order.
pub struct DropTailQueue {
    idle_time: Instant,
    last_exit_time: Instant,
    drop_count: u64,
}

impl DropTailQueue {
    /// Creates a queue that is empty at `now`.
    pub fn new(now: Instant) -> Self {
        Self { idle_time: now, last_exit_time: now, drop_count: 0 }
    }

    /// Returns when the transmitter has sent a datagram of `len` bytes that enters at `now`, or
    /// `None` if the queue drops it. Calls must be in the order of `now`.
    ///
    /// An idle transmitter accepts a datagram that takes longer than `buffer_ms`.
    pub fn push(
        &mut self,
        now: Instant,
        len: usize,
        rate_kbit: f64,
        buffer_ms: f64,
    ) -> Option<Instant> {
        /// At a rate this low, 0 included, the line carries nothing.
        const MAX_SERIALIZATION_S: f64 = 1000.0;

        let serialization_s = (len + IP_OVERHEAD) as f64 * 0.008 / rate_kbit;
        let backlog_s = self.idle_time.saturating_duration_since(now).as_secs_f64();
        let is_full = backlog_s > 0.0 && backlog_s + serialization_s > buffer_ms / 1e3;
        if is_full || serialization_s > MAX_SERIALIZATION_S {
            self.drop_count += 1;
            return None;
        }
        self.idle_time = self.idle_time.max(now) + Duration::from_secs_f64(serialization_s);
        Some(self.idle_time)
    }

    /// Delays the newest datagram by `jitter_ms`, and returns when it leaves the line.
    pub fn add_jitter(&mut self, jitter_ms: f64) -> Instant {
        let exit_time = self.idle_time + Duration::from_secs_f64(jitter_ms / 1e3);
        self.last_exit_time = self.last_exit_time.max(exit_time);
        self.last_exit_time
    }

    /// Returns when the transmitter has sent every datagram that it accepted.
    pub fn get_idle_time(&self) -> Instant {
        self.idle_time
    }

    /// Returns how many datagrams the queue has dropped.
    pub fn get_drop_count(&self) -> u64 {
        self.drop_count
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Sends 1,250-byte packets, which take 10 ms each, and returns their exit times in ms.
    fn send_packets(jitter_ms: f64, buffer_ms: f64, entries_ms: &[u64]) -> Vec<Option<u128>> {
        let (start, mut rng) = (Instant::now(), StdRng::seed_from_u64(1));
        let mut queue = DropTailQueue::new(start);
        let send_packet = |&entry_ms: &u64| {
            let now = start + Duration::from_millis(entry_ms);
            queue.push(now, 1250 - IP_OVERHEAD, 1000.0, buffer_ms)?;
            let exit_time = queue.add_jitter(jitter_ms * rng.random::<f64>());
            Some((exit_time - start + Duration::from_micros(1)).as_millis())
        };
        entries_ms.iter().map(send_packet).collect()
    }

    #[test]
    fn queue_serializes_and_drops_its_tail() {
        let exits = send_packets(0.0, 35.0, &[0, 0, 0, 0, 10, 10, 100]);
        assert_eq!(exits, [Some(10), Some(20), Some(30), None, Some(40), None, Some(110)]);
    }

    #[test]
    fn line_without_buffer_carries_one_packet_at_a_time() {
        assert_eq!(send_packets(0.0, 0.0, &[0, 5, 10]), [Some(10), None, Some(20)]);
    }

    #[test]
    fn jitter_is_bounded_and_keeps_order() {
        let entries: Vec<u64> = (0..1000).map(|index| index * 12).collect();
        let exits: Vec<u128> = send_packets(30.0, 50.0, &entries).into_iter().flatten().collect();
        assert!(exits.len() == 1000 && exits.is_sorted());
        let delays: Vec<_> =
            exits.iter().zip(entries).map(|(to, from)| to - from as u128).collect();
        assert!(delays.iter().all(|delay| (10..=40).contains(delay)));
        assert!(delays.iter().any(|&delay| delay < 14) && delays.iter().any(|&delay| delay > 37));
    }
}
