//! Circuits, and the downloads and uploads that use them.
//!
//! A circuit is state at its two ends only. The downloader pulls chunks with requests, the first
//! of which also opens the circuit, and verifies each chunk before it is stored. Every cell
//! delivers a fresh route back to its sender, so a circuit outlives any number of key rotations.

use crate::wire::frame::{DATA_OVERHEAD, SHORT_CHUNK_LEN};
use crate::wire::{Cell, DecodeError};

mod access_token;
mod download;
mod downloads;
mod hit_cache;
mod liveness;
mod locator_budget;
#[cfg(test)]
mod tests;
mod upload;

pub(crate) use access_token::AccessToken;
pub use download::Resume;
pub(crate) use download::{Owner, Source};
pub(crate) use downloads::Downloads;
pub(crate) use upload::Uploads;

/// The length of most data cells, in bytes.
const CELL_LEN: f64 = (Cell::HEADER_LEN + DATA_OVERHEAD + SHORT_CHUNK_LEN) as f64;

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
