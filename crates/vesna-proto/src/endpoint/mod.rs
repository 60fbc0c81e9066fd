//! The part of a node that searches, answers, downloads and uploads.

mod context;
pub mod mirror;
pub(crate) mod search;
pub(crate) mod transfer;

pub(crate) use context::{Context, DelayQueue, Path, Payload, Transit};
