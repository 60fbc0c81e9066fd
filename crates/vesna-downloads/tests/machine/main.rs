//! Tests of the state machine, with a scripted storage and protocol.
#![expect(clippy::unwrap_used, reason = "a failed step fails the test")]

mod collections;
mod editions;
mod harness;
mod imports;
mod links;
mod model;
mod pacing;
mod playback;
mod prefetch;
mod removal;
mod requests;
