//! What the user has asked so far, by the numbers of the episodes.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use vesna_proto::ContentHash;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Work {
    Running,
    /// Paused or failed.
    Stopped,
    Cancelled,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Expectation {
    /// The index of the opened edition.
    pub(super) edition: Option<usize>,
    pub(super) directory: Option<PathBuf>,
    pub(super) is_listed: bool,
    pub(super) selected: BTreeMap<usize, Work>,
    pub(super) declined: BTreeSet<usize>,
    /// The retracted files that a command has deleted. They are declined if an edition lists them.
    pub(super) deleted_hashes: BTreeSet<ContentHash>,
}

impl Expectation {
    pub(super) fn select(&mut self, number: usize) {
        self.declined.remove(&number);
        self.selected.insert(number, Work::Running);
    }
}
