//! A [`Socket`] that passes another's datagrams through an emulated line.
//!
//! On the real network, a datagram holds as many frames as fit the MTU. A frame is the sender's
//! clock and the remaining delay, in microseconds (4 bytes each), the packet's length (2 bytes),
//! all little-endian, and the packet.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Wake, Waker};
use std::time::{Duration, Instant};

use bytes::{Buf, BytesMut};
use rand::RngExt;
use rand::rngs::StdRng;
use vesna_link::{ReceivedBatch, SendBatch, Socket};
use vesna_scenario::{DropTailQueue, IP_OVERHEAD, Line};

use super::transit::{MachineClock, TransitFilter};
use super::{Counter, LineControl};

const FRAME_HEADER_LEN: usize = 10;

/// The packets that one call of [`Socket::receive`] delivers.
const MAX_DELIVERY_COUNT: usize = 512;

/// The reads of the real socket in one pass, which bounds the pass when a sender keeps up with it.
const MAX_READ_COUNT: usize = 32;

/// A socket behind an emulated line.
pub(crate) struct EmulatedSocket<S> {
    inner: S,
    line: Line,
    delay: Duration,
    control: LineControl,
    friends: Vec<SocketAddr>,
    transit_filters: Vec<TransitFilter>,
    clock: MachineClock,
    mtu: usize,
    rng: StdRng,
    uplink: DropTailQueue,
    downlink: DropTailQueue,
    /// Packets that have not reached the downlink's queue yet.
    in_flight: BinaryHeap<Reverse<Packet>>,
    /// Packets that the downlink accepted, in the order of their exit.
    queued: VecDeque<Packet>,
    packet_count: u64,
    frames: Vec<u8>,
    wake_flag: Arc<WakeFlag>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Packet {
    /// When the packet leaves the stage that holds it.
    due: Instant,
    /// Keeps packets with equal times in order.
    number: u64,
    source: SocketAddr,
    contents: BytesMut,
}

/// Tells a return of the inner `wait` that a waker caused from one that a datagram caused.
struct WakeFlag {
    is_set: AtomicBool,
    inner: Waker,
}

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.is_set.store(true, Ordering::Release);
        self.inner.wake_by_ref();
    }
}

impl<S: Socket> EmulatedSocket<S> {
    /// Wraps `inner`. The upload rate and the cuts to `friends` are read from `control`.
    pub(crate) fn new(
        inner: S,
        line: Line,
        control: LineControl,
        friends: Vec<SocketAddr>,
        mtu: usize,
    ) -> Self {
        let now = Instant::now();
        let wake_flag = WakeFlag { is_set: AtomicBool::new(false), inner: inner.create_waker() };
        Self {
            inner,
            line,
            delay: Duration::from_secs_f64(line.delay_ms / 1e3),
            control,
            transit_filters: vec![TransitFilter::default(); friends.len()],
            friends,
            clock: MachineClock::new(),
            mtu,
            rng: rand::make_rng(),
            uplink: DropTailQueue::new(now),
            downlink: DropTailQueue::new(now),
            in_flight: BinaryHeap::new(),
            queued: VecDeque::new(),
            packet_count: 0,
            frames: Vec::new(),
            wake_flag: Arc::new(wake_flag),
        }
    }

    fn is_cut(&self, address: SocketAddr) -> bool {
        self.control.is_cut(self.friends.iter().position(|&friend| friend == address))
    }

    /// Reads the real socket once. Returns the last arrival time, and whether it may hold more.
    fn read_frames(&mut self) -> io::Result<(Option<Instant>, bool)> {
        let mut arrival_time = None;
        let mut handle_batch = |batch: ReceivedBatch<'_>| {
            arrival_time = Some(batch.arrival_time);
            let friend_index = self.friends.iter().position(|&friend| friend == batch.source);
            let arrival_us = self.clock.to_timestamp(batch.arrival_time);
            // No frame spans two datagrams, so the packets of a batch share one allocation.
            let mut frames = BytesMut::from(&*batch.contents);
            while let Some((sent_us, delay, contents)) = split_frame(&mut frames) {
                let excess = friend_index.map_or(Duration::ZERO, |index| {
                    let difference_us = arrival_us.wrapping_sub(sent_us);
                    self.transit_filters[index].measure_excess(batch.arrival_time, difference_us)
                });
                let lateness = excess.saturating_sub(delay);
                self.control.add(Counter::TransitCount, 1);
                self.control.add(Counter::TransitExcessUs, excess.as_micros() as u64);
                self.control.add(Counter::TransitLatenessUs, lateness.as_micros() as u64);
                self.packet_count += 1;
                self.in_flight.push(Reverse(Packet {
                    due: batch.arrival_time + delay.saturating_sub(excess) + self.delay,
                    number: self.packet_count,
                    source: batch.source,
                    contents,
                }));
            }
        };
        let has_more = self.inner.receive(&mut handle_batch)?;
        Ok((arrival_time, has_more))
    }

    /// Passes the packets that reach the downlink by `horizon` to its queue.
    ///
    /// Every packet that reaches it by then must have been read.
    fn fill_downlink(&mut self, horizon: Instant) {
        while self.in_flight.peek().is_some_and(|Reverse(packet)| packet.due <= horizon)
            && let Some(Reverse(packet)) = self.in_flight.pop()
        {
            let Line { down_kbit, buffer_ms, jitter_ms, .. } = self.line;
            if !self.is_cut(packet.source)
                && self
                    .downlink
                    .push(packet.due, packet.contents.len(), down_kbit, buffer_ms)
                    .is_some()
            {
                let due = self.downlink.add_jitter(jitter_ms * self.rng.random::<f64>());
                self.queued.push_back(Packet { due, ..packet });
            }
        }
    }

    /// Reads the real socket and fills the downlink. Returns the time at which it started, and
    /// whether the real socket may hold more.
    ///
    /// A node that falls behind leaves its packets in the kernel's buffer, as on a real line.
    fn advance(&mut self) -> io::Result<(Instant, bool)> {
        let now = Instant::now();
        for _ in 0..MAX_READ_COUNT {
            if self.queued.get(MAX_DELIVERY_COUNT).is_some_and(|packet| packet.due <= now) {
                break;
            }
            let (arrival_time, has_more) = self.read_frames()?;
            // Whatever is unread arrives after `read_until`, and takes at least this line's delay.
            if let Some(read_until) = if has_more { arrival_time } else { Some(now) } {
                self.fill_downlink(read_until + self.delay);
            }
            if !has_more {
                return Ok((now, false));
            }
        }
        Ok((now, true))
    }
}

impl<S: Socket> Socket for EmulatedSocket<S> {
    fn send(&mut self, batch: &SendBatch<'_>) -> io::Result<()> {
        let now = Instant::now();
        let (up_kbit, is_cut) = (self.control.get_up_kbit(), self.is_cut(batch.destination));
        let mut sent_bytes = 0;
        self.frames.clear();
        for packet in batch.contents.chunks(batch.segment_len) {
            sent_bytes += (packet.len() + IP_OVERHEAD) as u64;
            let exit = (self.uplink.push(now, packet.len(), up_kbit, self.line.buffer_ms))
                .map(|_| self.uplink.add_jitter(self.line.jitter_ms * self.rng.random::<f64>()));
            // A packet that is lost on the line has used its share of the uplink.
            if let Some(exit) = exit
                && !is_cut
                && !self.rng.random_bool(self.line.loss_percent / 100.0)
            {
                let delay_us = (exit + self.delay - now).as_micros().try_into().unwrap_or(u32::MAX);
                self.frames.extend_from_slice(&self.clock.to_timestamp(now).to_le_bytes());
                self.frames.extend_from_slice(&delay_us.to_le_bytes());
                self.frames.extend_from_slice(&(packet.len() as u16).to_le_bytes());
                self.frames.extend_from_slice(packet);
            }
        }
        self.control.add(Counter::SentBytes, sent_bytes);
        if self.frames.is_empty() {
            return Ok(());
        }
        let frame_len = FRAME_HEADER_LEN + batch.segment_len;
        let segment_len = frame_len * ((self.mtu - IP_OVERHEAD) / frame_len).max(1);
        let segment_len = segment_len.min(self.frames.len());
        self.inner.send(&SendBatch { contents: &self.frames, segment_len, ..*batch })
    }

    fn receive(&mut self, handle: &mut dyn FnMut(ReceivedBatch<'_>)) -> io::Result<bool> {
        let (now, has_more) = self.advance()?;
        for _ in 0..MAX_DELIVERY_COUNT {
            let Some(mut packet) = self.queued.pop_front_if(|packet| packet.due <= now) else {
                return Ok(has_more);
            };
            let segment_len = packet.contents.len();
            let ip_len = (segment_len + IP_OVERHEAD) as u64;
            self.control.add(Counter::ReceivedBytes, ip_len);
            let (source, arrival_time) = (packet.source, packet.due);
            handle(ReceivedBatch {
                source,
                local_ip: None,
                contents: &mut packet.contents,
                segment_len,
                arrival_time,
            });
        }
        Ok(true)
    }

    fn wait(&mut self, deadline: Option<Instant>, wake_on_arrival: bool) -> io::Result<()> {
        if !wake_on_arrival {
            self.inner.wait(deadline, false)?;
            self.wake_flag.is_set.swap(false, Ordering::AcqRel);
            return Ok(());
        }
        let mut now = Instant::now();
        loop {
            let next_packet = self.queued.front().or(self.in_flight.peek().map(|entry| &entry.0));
            let wake_time = deadline.into_iter().chain(next_packet.map(|packet| packet.due)).min();
            // A datagram that arrives from now on is not due within this line's delay.
            let is_imminent = wake_time.is_some_and(|time| time <= now + self.delay);
            self.inner.wait(wake_time, !is_imminent)?;
            let is_due = is_imminent || wake_time.is_some_and(|time| time <= Instant::now());
            if self.wake_flag.is_set.swap(false, Ordering::AcqRel) || is_due {
                return Ok(());
            }
            (now, _) = self.advance()?;
        }
    }

    fn create_waker(&self) -> Waker {
        self.wake_flag.clone().into()
    }

    fn get_local_address(&self) -> SocketAddr {
        self.inner.get_local_address()
    }
}

/// Removes the first frame from `frames`, and returns its timestamp, delay and packet.
fn split_frame(frames: &mut BytesMut) -> Option<(u32, Duration, BytesMut)> {
    let sent_us = frames.try_get_u32_le().ok()?;
    let delay = Duration::from_micros(frames.try_get_u32_le().ok()?.into());
    let len = usize::from(frames.try_get_u16_le().ok()?);
    (1..=frames.len()).contains(&len).then(|| (sent_us, delay, frames.split_to(len)))
}

#[cfg(test)]
mod tests {
    use vesna_link::UdpSocket;

    use super::*;

    /// A packet of `PACKET_LEN` takes 1 ms.
    const LINE: Line = Line {
        up_kbit: 8000.0,
        down_kbit: 8000.0,
        delay_ms: 20.0,
        jitter_ms: 0.0,
        loss_percent: 0.0,
        buffer_ms: 1000.0,
    };
    const PACKET_LEN: usize = 1000 - IP_OVERHEAD;

    fn create_pair(lines: [Line; 2], mtu: usize) -> [EmulatedSocket<UdpSocket>; 2] {
        let sockets =
            lines.map(|line| (UdpSocket::bind(([127, 0, 0, 1], 0).into()).unwrap(), line));
        let addresses = sockets.each_ref().map(|(socket, _)| socket.get_local_address());
        sockets.map(|(socket, line)| {
            let file = tempfile::NamedTempFile::new().unwrap();
            let control = LineControl::open(file.path(), 2).unwrap();
            control.set_up_kbit(line.up_kbit);
            EmulatedSocket::new(socket, line, control, addresses.to_vec(), mtu)
        })
    }

    fn send_packets(pair: &mut [EmulatedSocket<UdpSocket>; 2], numbers: std::ops::Range<u8>) {
        let contents: Vec<u8> = numbers.flat_map(|number| [number; PACKET_LEN]).collect();
        let destination = pair[1].get_local_address();
        let batch =
            SendBatch { destination, local_ip: None, contents: &contents, segment_len: PACKET_LEN };
        pair[0].send(&batch).unwrap();
    }

    /// Returns each packet's number and arrival time. Loopback has delivered when `send` returns.
    fn receive_packets(socket: &mut EmulatedSocket<UdpSocket>) -> Vec<(u8, Instant)> {
        let mut packets = Vec::new();
        loop {
            let mut handle_batch = |batch: ReceivedBatch<'_>| {
                assert!(batch.contents.len() == PACKET_LEN && batch.arrival_time <= Instant::now());
                packets.push((batch.contents[0], batch.arrival_time));
            };
            socket.receive(&mut handle_batch).unwrap();
            if socket.queued.is_empty() && socket.in_flight.is_empty() {
                return packets;
            }
            socket.wait(Some(Instant::now() + Duration::from_millis(100)), true).unwrap();
        }
    }

    #[test]
    fn packets_arrive_after_both_delays_at_downlink_rate() {
        for mtu in [1500, 9000] {
            let mut pair = create_pair([LINE, Line { down_kbit: 2000.0, ..LINE }], mtu);
            let start = Instant::now();
            send_packets(&mut pair, 0..20);
            let packets = receive_packets(&mut pair[1]);
            assert!(packets.iter().map(|packet| packet.0).eq(0..20));
            assert!(packets[0].1 - start > Duration::from_millis(44));
            assert!(packets[19].1 - packets[0].1 > Duration::from_millis(75));
            assert_eq!(pair[0].control.get(Counter::SentBytes), 20_000);
            assert_eq!(pair[1].control.get(Counter::ReceivedBytes), 20_000);
        }
    }

    #[test]
    fn full_uplink_queue_and_loss_drop_packets() {
        for (line, expected_count) in
            [(Line { buffer_ms: 10.5, ..LINE }, 10), (Line { loss_percent: 100.0, ..LINE }, 0)]
        {
            let mut pair = create_pair([line, LINE], 1500);
            send_packets(&mut pair, 0..20);
            assert_eq!(receive_packets(&mut pair[1]).len(), expected_count);
        }
    }

    #[test]
    fn cut_at_either_end_drops_packets_until_cleared() {
        for (end, friend_index) in [(0, Some(1)), (1, Some(0)), (1, None)] {
            let mut pair = create_pair([LINE; 2], 1500);
            pair[end].control.get_cut_count(friend_index).fetch_add(1, Ordering::Relaxed);
            send_packets(&mut pair, 0..3);
            assert!(receive_packets(&mut pair[1]).is_empty());
            pair[end].control.clear_cuts();
            send_packets(&mut pair, 3..6);
            assert_eq!(receive_packets(&mut pair[1]).len(), 3);
        }
    }

    #[test]
    fn packets_that_a_slow_node_has_not_taken_stay_in_the_kernel() {
        let line = Line { up_kbit: 1e8, down_kbit: 1e8, delay_ms: 0.0, ..LINE };
        let mut pair = create_pair([line; 2], 1500);
        for _ in 0..500 {
            send_packets(&mut pair, 0..20);
            pair[1].advance().unwrap();
        }
        let held_count = pair[1].queued.len() + pair[1].in_flight.len();
        assert!((MAX_DELIVERY_COUNT..2000).contains(&held_count), "{held_count} packets");
    }

    #[test]
    fn wake_before_wait_is_not_lost() {
        let [mut socket, _] = create_pair([LINE; 2], 1500);
        socket.create_waker().wake();
        socket.wait(None, true).unwrap();
        assert!(!socket.wake_flag.is_set.load(Ordering::Acquire));
    }
}
