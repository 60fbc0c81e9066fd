//! A node's counters.

use vesna_proto::wire::SearchMessage;

use crate::{Message, MessageKind};

/// More hops than a route has slots.
const HOP_LIMIT: usize = 34;

const KIND_COUNT: usize = MessageKind::ALL.len();

/// What a node has sent since time 0, or since [`Network::reset_traffic`](crate::Network::reset_traffic).
#[derive(Clone, Debug)]
pub struct Traffic {
    /// IP bytes, with retransmissions, for each [`MessageKind`].
    pub sent_bytes: [u64; KIND_COUNT],
    /// For each [`MessageKind`] and each hop count, the messages that left as that hop.
    pub counts_by_hop: [[u32; HOP_LIMIT]; KIND_COUNT],
    /// IP bytes of acknowledgements and heartbeats.
    pub signal_bytes: u64,
    /// The offers in the batches.
    pub offer_count: u64,
    /// The queries in the batches.
    pub query_count: u64,
    /// The wake-ups.
    pub iteration_count: u64,
    /// The times that a link went down.
    pub link_down_count: u64,
    /// The messages that the protocol rejected as malformed.
    pub malformed_count: u64,
}

impl Default for Traffic {
    fn default() -> Self {
        Self {
            sent_bytes: [0; KIND_COUNT],
            counts_by_hop: [[0; HOP_LIMIT]; KIND_COUNT],
            signal_bytes: 0,
            offer_count: 0,
            query_count: 0,
            iteration_count: 0,
            link_down_count: 0,
            malformed_count: 0,
        }
    }
}

impl Traffic {
    /// Returns the IP bytes of everything that was sent.
    pub fn count_sent_bytes(&self) -> u64 {
        self.sent_bytes.iter().sum::<u64>() + self.signal_bytes
    }

    /// Returns the IP bytes of the Search lane and of hits.
    pub fn count_search_bytes(&self) -> u64 {
        let kinds = [MessageKind::Batch, MessageKind::Client, MessageKind::Hit];
        kinds.into_iter().map(|kind| self.sent_bytes[kind as usize]).sum()
    }

    /// Returns the number of messages of `kind` that were sent, own and relayed.
    pub fn count_messages(&self, kind: MessageKind) -> u64 {
        self.counts_by_hop[kind as usize].iter().copied().map(u64::from).sum()
    }

    pub(crate) fn record_message(&mut self, message: &Message, sent_len: usize) {
        let kind = message.get_kind() as usize;
        self.sent_bytes[kind] += sent_len as u64;
        self.counts_by_hop[kind][usize::from(message.hop_count).min(HOP_LIMIT - 1)] += 1;
        if let Some(SearchMessage::Batch(batch)) = message.parse_search() {
            self.offer_count += batch.offers.len() as u64;
            self.query_count += batch.queries.len() as u64;
        }
    }
}
