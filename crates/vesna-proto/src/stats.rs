//! The counters of a node.

use serde::{Deserialize, Serialize};

use crate::wire::Kind;
use crate::{DecodeError, Lane};

/// Totals since the node started, and current levels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    /// The queries that the relay has flooded, without its own beacons.
    pub seen_query_count: u64,
    /// 1 while the relay takes part in the whole flood, and otherwise 0.
    pub in_flood_count: u64,
    /// The queries that this node has flooded, without beacons.
    pub own_query_count: u64,
    /// The locators among those.
    pub own_locator_count: u64,
    /// The bytes of cells that passed through this node.
    pub relayed_bytes: u64,
    /// What this node has sent, its own messages and others'.
    #[serde(flatten)]
    pub sent: SentBytes,
    /// The cells that transmit queues have dropped.
    pub dropped_cell_count: u64,
    /// The input that the endpoint has discarded, by reason.
    #[serde(flatten)]
    pub drops: DropCounts,
    /// The bytes of cells in transmit queues.
    pub queued_bytes: usize,
    /// The circuits on which this node is the source.
    pub upload_count: usize,
    /// The circuits on which this node is the downloader.
    pub download_circuit_count: usize,
}

/// The bytes of the messages that a node has handed to its links, by kind, without deposits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SentBytes {
    /// Cells with a chunk.
    pub sent_data_bytes: u64,
    /// A downloader's cells before its source has replied.
    pub sent_open_bytes: u64,
    /// A downloader's other cells: requests, keepalives and closes.
    pub sent_request_bytes: u64,
    /// A source's cells without a chunk: keepalives, tickets and closes.
    pub sent_status_bytes: u64,
    /// Relays' errors.
    pub sent_error_bytes: u64,
    /// The flood, hits and lists.
    pub sent_search_bytes: u64,
}

impl SentBytes {
    pub(crate) fn record_message(&mut self, lane: Lane, message: &[u8]) {
        let bytes = match Kind::read(message) {
            _ if lane == Lane::Search => &mut self.sent_search_bytes,
            Some(Kind::Data) => &mut self.sent_data_bytes,
            Some(Kind::Open) => &mut self.sent_open_bytes,
            Some(Kind::Request) => &mut self.sent_request_bytes,
            Some(Kind::Status) => &mut self.sent_status_bytes,
            Some(_) => &mut self.sent_search_bytes,
            None => &mut self.sent_error_bytes,
        };
        *bytes += message.len() as u64;
    }
}

/// The cells and errors that this node discarded as an end of a circuit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DropCounts {
    /// Messages whose body does not follow its format.
    pub malformed_drop_count: u64,
    /// Messages whose ticket is expired or was not issued here.
    pub invalid_ticket_drop_count: u64,
    /// Messages that belong to no open circuit.
    pub unknown_circuit_drop_count: u64,
    /// Messages whose route was issued for another circuit.
    pub wrong_route_drop_count: u64,
    /// Messages whose authentication tag is wrong.
    pub unauthenticated_drop_count: u64,
    /// Messages whose counter is not new.
    pub replayed_drop_count: u64,
    /// Messages beyond a ticket's circuits or the input queue's capacity.
    pub over_limit_drop_count: u64,
}

impl DropCounts {
    pub(crate) fn record_outcome(&mut self, outcome: Result<(), DropReason>) {
        let Err(reason) = outcome else { return };
        let count = match reason {
            DropReason::Malformed => &mut self.malformed_drop_count,
            DropReason::InvalidTicket => &mut self.invalid_ticket_drop_count,
            DropReason::UnknownCircuit => &mut self.unknown_circuit_drop_count,
            DropReason::WrongRoute => &mut self.wrong_route_drop_count,
            DropReason::Unauthenticated => &mut self.unauthenticated_drop_count,
            DropReason::Replayed => &mut self.replayed_drop_count,
            DropReason::OverLimit => &mut self.over_limit_drop_count,
        };
        *count += 1;
    }
}

/// Why an end of a circuit discarded a cell or an error. The sender is never told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DropReason {
    /// The body does not follow its format.
    Malformed,
    /// The ticket is expired or was not issued here.
    InvalidTicket,
    /// No circuit has the cell's ID.
    UnknownCircuit,
    /// The route was issued for another circuit.
    WrongRoute,
    /// The authentication tag is wrong.
    Unauthenticated,
    /// The counter is not that of a new cell.
    Replayed,
    /// The ticket has all its circuits, or the input queue is full.
    OverLimit,
}

impl From<DecodeError> for DropReason {
    fn from(_: DecodeError) -> Self {
        Self::Malformed
    }
}
