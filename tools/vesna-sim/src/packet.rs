//! What travels between nodes, and the mailboxes through which it crosses threads.

use std::cmp::Ordering;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use crate::{Message, NodeId};

/// The length of a full IP packet.
pub(crate) const PACKET_LEN: usize = 1428;

/// The bytes of a packet that are not stream data: IP, UDP, the mask, and QUIC's header and tag.
pub(crate) const PACKET_OVERHEAD: usize = 76;

/// The stream data in a full packet, in bytes.
pub(crate) const PACKET_PAYLOAD_LEN: usize = PACKET_LEN - PACKET_OVERHEAD;

/// A message or a signal, on its way to a friend. A long message stands for all of its packets.
pub(crate) struct Packet {
    /// The index of the link at the receiver.
    pub(crate) link_index: usize,
    pub(crate) header: Header,
    pub(crate) wire_len: usize,
    pub(crate) payload: Payload,
}

/// The sender's view of the connection.
#[derive(Clone, Copy)]
pub(crate) struct Header {
    pub(crate) generation: u32,
    /// Whether the sender has heard the receiver in this generation.
    pub(crate) has_heard: bool,
}

pub(crate) enum Payload {
    Heartbeat,
    /// Confirms a Bulk message that waited for `wait` in the downlink.
    Ack {
        acked_len: usize,
        wait: Duration,
    },
    /// The message took `spread` to leave the sender, and its lost packets are `repair_delay` late.
    Message {
        message: Message,
        spread: Duration,
        repair_delay: Duration,
    },
}

/// An entry of a `BinaryHeap` that pops the earliest first, in an order that no thread affects.
pub(crate) struct Scheduled<T> {
    pub(crate) time: Duration,
    /// The node that scheduled the item, and the number of items that it scheduled before.
    pub(crate) serial: (NodeId, u64),
    pub(crate) item: T,
}

impl<T> Ord for Scheduled<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.time, other.serial).cmp(&(self.time, self.serial))
    }
}

impl<T> PartialOrd for Scheduled<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Scheduled<T> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl<T> Eq for Scheduled<T> {}

/// The packets that are sent to a node and that it has not collected.
pub(crate) struct Mailbox {
    packets: Mutex<Vec<Scheduled<Packet>>>,
    /// The earliest arrival among `packets`, in nanoseconds. Written only under the lock.
    earliest_ns: AtomicU64,
}

impl Mailbox {
    pub(crate) fn new() -> Self {
        Self { packets: Mutex::default(), earliest_ns: AtomicU64::new(u64::MAX) }
    }

    pub(crate) fn push(&self, packet: Scheduled<Packet>) {
        let mut packets = self.packets.lock().unwrap_or_else(PoisonError::into_inner);
        self.earliest_ns.fetch_min(packet.time.as_nanos() as u64, Relaxed);
        packets.push(packet);
    }

    pub(crate) fn get_earliest_arrival(&self) -> Duration {
        Duration::from_nanos(self.earliest_ns.load(Relaxed))
    }

    pub(crate) fn drain(&self, handle_packet: impl FnMut(Scheduled<Packet>)) {
        let mut packets = self.packets.lock().unwrap_or_else(PoisonError::into_inner);
        self.earliest_ns.store(u64::MAX, Relaxed);
        packets.drain(..).for_each(handle_packet);
    }
}
