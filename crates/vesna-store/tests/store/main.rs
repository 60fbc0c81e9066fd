//! Tests of the store through its public interface, on a real file system.
#![allow(clippy::unwrap_used, reason = "the fixture is test code too")]

mod acceptance;
mod auto;
mod collections;
mod copy_faults;
mod copy_store;
mod directory;
mod downloads;
mod fixture;
mod groups;
mod library;
mod mirror;
mod preview;
mod saving;
mod sharing;
mod suspension;
