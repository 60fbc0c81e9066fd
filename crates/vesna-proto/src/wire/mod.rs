//! The layout of every message, and the reader behind every decoder. Fields are big-endian.
//!
//! A network upgrades node by node, so what a later version may add is never an error. Relays flood
//! unknown scopes and forward unknown kinds of cell. Unknown types of message and bytes
//! after the last known field are skipped.

use std::ops::RangeInclusive;

mod announcement;
mod cell;
mod channel;
pub(crate) mod frame;
pub(crate) mod hit;
pub(crate) mod list;
mod marks;
pub(crate) mod page;
pub(crate) mod query;
mod reader;
pub(crate) mod route;
mod search;
#[cfg(test)]
mod tests;
mod text;
#[cfg(test)]
mod vectors;

pub use self::route::{QueryRoute, Route};
pub use announcement::{derive_edition_words, derive_statement_words};
pub(crate) use cell::{Body, Cell, RouteError, Routed};
pub use cell::{CellHeader, Kind, Label};
pub use channel::Channel;
pub use channel::strip_channel;
pub use hit::fits_into_hit;
pub use marks::Marks;
pub use query::{EPOCH_S, MAX_ID, Query, QueryBody, QueryId, Scope, ScopeSet, Target, to_epoch};
pub use reader::{DecodeError, Reader};
pub use search::{Answer, Batch, EntryStatus, MAX_LIST_LEN, RelayStatus, SearchMessage, Summary};

/// The versions of the wire protocol that this release speaks.
pub const VERSIONS: RangeInclusive<u8> = 3..=3;
