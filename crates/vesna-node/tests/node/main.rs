//! Tests of real nodes in one process, on loopback.
#![expect(clippy::unwrap_used, reason = "a panic in a helper fails the test that called it")]

mod downloads;
mod entries;
mod follows;
mod friends;
mod harness;
mod hits;
mod invites;
mod lifecycle;
mod quota;
