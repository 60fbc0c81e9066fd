//! The counts of a survey, flooded so that holders learn them without asking.
//!
//! ```text
//! extension: for each file: the 24 bits of its position after the region's prefix (3) | count (1)
//! ```

use std::collections::BTreeMap;

use super::{MAX_ANSWERED_FILE_COUNT, Position, Region};

const ENTRY_LEN: usize = 4;

/// The number of copies that one survey saw of each file in its region.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    region: Region,
    entries: Vec<[u8; ENTRY_LEN]>,
}

impl Report {
    pub(super) fn new(region: Region, counts: impl IntoIterator<Item = (Position, usize)>) -> Self {
        let entries = counts.into_iter().take(MAX_ANSWERED_FILE_COUNT).map(|(position, count)| {
            let [a, b, c] = get_fingerprint(region, position);
            [a, b, c, u8::try_from(count).unwrap_or(u8::MAX)]
        });
        Self { region, entries: entries.collect() }
    }

    /// Returns the region that was surveyed.
    pub fn region(&self) -> Region {
        self.region
    }

    /// Returns the extension of the report's query.
    pub fn encode(&self) -> &[u8] {
        self.entries.as_flattened()
    }

    /// Decodes the extension of a query for `region`. Bytes after the last entry are ignored.
    pub fn decode(region: Region, extension: &[u8]) -> Self {
        Self { region, entries: extension.as_chunks().0.to_vec() }
    }

    fn find_count(&self, position: Position) -> Option<u8> {
        let fingerprint = get_fingerprint(self.region, position);
        self.entries.iter().find(|entry| entry.starts_with(&fingerprint)).map(|&[.., count]| count)
    }
}

fn get_fingerprint(region: Region, position: Position) -> [u8; 3] {
    let [a, b, c, ..] = position.0.checked_shl(region.depth().into()).unwrap_or(0).to_be_bytes();
    [a, b, c]
}

/// The latest reported number of copies of each file that this node holds, its own included.
#[derive(Default)]
pub struct CopyCounts(BTreeMap<Position, u8>);

impl CopyCounts {
    /// Records what `report` says about `held_files`, which are in its region.
    pub fn apply_report(
        &mut self,
        report: &Report,
        held_files: impl IntoIterator<Item = Position>,
    ) {
        let counts = held_files.into_iter().filter_map(|at| Some((at, report.find_count(at)?)));
        self.0.extend(counts);
    }

    /// Returns the count, or `None` if no report has named the file since the node started.
    pub fn get(&self, position: Position) -> Option<u8> {
        self.0.get(&position).copied()
    }

    pub(super) fn remove(&mut self, position: Position) {
        self.0.remove(&position);
    }
}
