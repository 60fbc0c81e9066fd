//! The answers to one survey.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Position, Region};
use crate::{FileInfo, Time};

/// How long answers are collected. One that comes later is not counted, which costs an extra copy.
pub(super) const ANSWER_TIMEOUT: Duration = Duration::from_secs(8);

/// The files that a survey should cover. It sets the floods per file.
const TARGET_FILE_COUNT: usize = 64;

/// The most files for which a node answers one survey. A survey that reaches this is too wide,
/// so the next is narrower and its counts are complete.
pub const MAX_ANSWERED_FILE_COUNT: usize = 3 * TARGET_FILE_COUNT;

/// The most answers that are kept for one survey, and for one file.
const MAX_ANSWER_COUNT: usize = 1024;
pub(super) const MAX_COPY_COUNT: usize = 16;

/// Identifies one of this node's surveys. It never leaves the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SurveyId(pub(super) u64);

/// One node's claim to have a file. `S` is what a download needs to reach that node.
#[derive(Clone, Debug)]
pub struct Answer<S> {
    /// That node's description of the file.
    pub file: FileInfo,
    /// Whether that node has a fast line.
    pub is_fast: bool,
    /// Whether that node is a mirror which is still downloading the file.
    pub is_pending: bool,
    /// The spare capacity of the route, in bytes per second. Zero if it is saturated.
    pub spare_rate: f64,
    /// The way to that node.
    pub source: S,
}

/// Why a region is surveyed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    /// To copy the files that have too few copies.
    Repair,
    /// The same, and to copy one file whatever its count, which may be a lie.
    Audit,
    /// To copy the region's one file, which is in demand.
    Demand,
    /// To find new sources for a running copy.
    Resume,
}

pub(super) struct Survey<S> {
    pub(super) id: SurveyId,
    /// The part of the flooded region whose answers are kept.
    pub(super) region: Region,
    /// A secret position in the region, around which it shrinks.
    center: Position,
    pub(super) purpose: Purpose,
    pub(super) ends_at: Time,
    pub(super) answers: BTreeMap<Position, Vec<Answer<S>>>,
    answer_count: usize,
}

impl<S> Survey<S> {
    /// Creates a survey of the region of `depth` around `center`.
    pub(super) fn new(
        now: Time,
        id: SurveyId,
        center: Position,
        depth: u8,
        purpose: Purpose,
    ) -> Self {
        let (region, ends_at) = (Region::new(center, depth), now + ANSWER_TIMEOUT);
        Self { id, region, center, purpose, ends_at, answers: BTreeMap::new(), answer_count: 0 }
    }

    /// Adds an answer. Too many halve the region, so that the remaining counts stay complete.
    pub(super) fn add_answer(&mut self, answer: Answer<S>) {
        let position = Position::from(&answer.file.hash);
        if !self.region.contains(position) {
            return;
        }
        let answers = self.answers.entry(position).or_default();
        if answers.len() < MAX_COPY_COUNT {
            answers.push(answer);
            self.answer_count += 1;
        }
        while self.answer_count > MAX_ANSWER_COUNT {
            self.region = Region::new(self.center, self.region.depth() + 1);
            self.answers.retain(|&position, _| self.region.contains(position));
            self.answer_count = self.answers.values().map(Vec::len).sum();
        }
    }

    /// Returns the depth at which a region has about [`TARGET_FILE_COUNT`] files.
    pub(super) fn estimate_depth(&self) -> u8 {
        let ratio = self.answers.len().max(1) as f64 / TARGET_FILE_COUNT as f64;
        self.region.depth().saturating_add_signed(ratio.log2().round() as i8)
    }
}
