//! The highest rate at which the lines of its two ends allow a fetch.
//!
//! The bound ignores relays, searches and other fetches, so no protocol exceeds it. Any node that
//! could have a copy counts as a source: a holder, a mirror or another downloader of the file.

use std::collections::{BTreeSet, HashMap};

use super::to_mbit;
use crate::{Fetch, File, Id, NodeId, Scenario};

/// Two round trips across the network: the search and the first request.
const SETUP_S: f64 = 0.4;

/// The share of a line's rate that headers leave for content.
const PAYLOAD_SHARE: f64 = 0.9;

/// The uplinks that could serve each fetched file.
pub(super) struct SourceUplinks<'a> {
    scenario: &'a Scenario,
    /// The sum over the mirrors.
    mirror_kbit: f64,
    downloaders: HashMap<&'a Id, Vec<NodeId>>,
}

impl<'a> SourceUplinks<'a> {
    pub(super) fn new(scenario: &'a Scenario) -> Self {
        let mirrors = scenario.mirror_bytes.keys();
        let mirror_kbit = mirrors.map(|&node| scenario.lines[node as usize].up_kbit).sum();
        let mut downloaders: HashMap<_, Vec<_>> = HashMap::new();
        scenario
            .fetches()
            .for_each(|fetch| downloaders.entry(&fetch.file).or_default().push(fetch.node));
        Self { scenario, mirror_kbit, downloaders }
    }

    /// Returns the bound on the fetch rate of `fetch`, which downloads `file`.
    pub(super) fn compute_bound_mbit(&self, fetch: &Fetch, file: &File) -> f64 {
        let get_line = |node: NodeId| self.scenario.lines[node as usize];
        let sources: BTreeSet<_> = (file.holders.iter().chain(&self.downloaders[&file.id]))
            .filter(|&&node| node != fetch.node)
            .collect();
        let source_kbit: f64 = sources.into_iter().map(|&node| get_line(node).up_kbit).sum();
        let line_kbit = get_line(fetch.node).down_kbit.min(source_kbit + self.mirror_kbit);
        compute_line_bound_mbit(file.size, line_kbit)
    }
}

/// Returns the highest fetch rate of a file of `size` bytes that crosses a line of `line_kbit`.
pub fn compute_line_bound_mbit(size: u64, line_kbit: f64) -> f64 {
    let transfer_s = size as f64 * 8.0 / (PAYLOAD_SHARE * line_kbit * 1000.0);
    to_mbit(size as f64, SETUP_S + transfer_s)
}
