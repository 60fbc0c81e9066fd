//! The layout of every message, and the reader behind every decoder.

use std::ops::RangeInclusive;

mod cell;
pub(crate) mod frame;
pub(crate) mod hit;
mod marks;
pub(crate) mod query;
mod reader;
#[cfg(test)]
mod tests;

pub(crate) use cell::{Body, Cell, Kind, Label, RouteError, Routed};
pub(crate) use marks::Marks;
pub use reader::{DecodeError, Reader};

/// The versions of the wire protocol that this release speaks.
pub const VERSIONS: RangeInclusive<u8> = 2..=2;
