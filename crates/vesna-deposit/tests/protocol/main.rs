//! Runs one depositor and two custodians in virtual time, through the crate's public interface.

#![expect(clippy::unwrap_used, reason = "a test fails by a panic")]

mod cases;
mod disk;
mod model;
mod network;
