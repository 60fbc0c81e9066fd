//! The protocol's promises, each checked on many seeded networks.
//!
//! A failure names its seed. `VESNA_SEED=N` runs that seed alone, and `VESNA_SEED_FACTOR=N` runs
//! `N` times as many. In every test, the simulated disks also reject a chunk that is wrong or is
//! stored twice.

#![expect(clippy::unwrap_used, reason = "the helpers are test code too")]

mod backlog;
mod batches;
mod breaks;
mod completeness;
mod deposits;
mod directories;
mod engine;
mod entries;
mod flood;
mod full_line;
mod fuzz;
mod integrity;
mod lists;
mod mirrors;
mod omissions;
mod overload;
mod participation;
mod priority;
mod probes;
mod queues;
mod reasons;
mod recorder;
mod recovery;
mod routes;
mod scale;
mod series;
mod sharing;
mod slow_links;
mod support;
mod versions;
