//! Circuits, and the downloads and uploads that use them.
//!
//! A circuit is state at its two ends only. The downloader pulls chunks with requests, the first
//! of which also opens the circuit, and verifies each chunk before it is stored. Every cell
//! delivers a fresh route back to its sender, so a circuit outlives any number of key rotations.

use crate::wire::Cell;
use crate::wire::frame::{DATA_OVERHEAD, SHORT_CHUNK_LEN};

mod access_token;
mod download;
mod download_set;
mod downloads;
mod hit_cache;
mod liveness;
mod locator_budget;
#[cfg(test)]
mod tests;
mod upload;

pub(crate) use access_token::Grant;
pub(crate) use download::{Owner, Source};
pub(crate) use downloads::DownloadTable;
pub(crate) use upload::Uploads;

/// The length of most data cells, in bytes.
const CELL_LEN: f64 = (Cell::HEADER_LEN + DATA_OVERHEAD + SHORT_CHUNK_LEN) as f64;
