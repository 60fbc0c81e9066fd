//! The counters of a node.

use serde::{Deserialize, Serialize};

use crate::DecodeError;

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
