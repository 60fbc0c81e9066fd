//! Whether a surveyed file needs a copy, and from which sources.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::survey::MAX_COPY_COUNT;
use super::{Answer, Position};
use crate::FileInfo;

/// The copies on fast lines that every file should have.
const FAST_COPY_TARGET: usize = 3;

/// The copies on any line, the holder's included. Four survive the loss of 30% of the nodes with
/// a probability of 99.2%.
pub(super) const COPY_TARGET: usize = 4;

/// The largest file that is copied, so that no single claim reserves a whole quota.
const MAX_COPY_SIZE: u64 = 4 << 30;

/// The sources of one ordinary copy. The second takes over if the first fails.
const SOURCE_COUNT: usize = 2;

/// Why a file is copied, the most urgent reason first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Need {
    /// It has one copy, or none on a fast line.
    Urgent,
    /// It has two copies, or one on a fast line.
    High,
    /// It lacks one copy.
    Normal,
    /// Many downloads search for it.
    Demand,
    /// It was drawn at random, because its copies may be false claims.
    Audit,
}

impl Need {
    /// Returns the share of the capacity up to which such copies are made. When space is short in
    /// the whole network, every file gets a first copy before any gets a third.
    pub(super) fn get_fill_limit(self) -> f64 {
        match self {
            Self::Urgent => 1.0,
            Self::High => 0.95,
            Self::Normal => 0.9,
            Self::Demand => 0.8,
            Self::Audit => 0.66,
        }
    }

    /// Returns whether the file has fewer copies than the targets.
    pub(super) fn is_deficit(self) -> bool {
        self <= Self::Normal
    }
}

/// Returns what a copy on this node, whose line `is_fast` or not, would do for a file.
pub(super) fn assess_deficit<S>(answers: &[Answer<S>], is_fast: bool) -> Option<Need> {
    let fast_count = answers.iter().filter(|answer| answer.is_fast).count();
    let fast_deficit = if is_fast { FAST_COPY_TARGET.saturating_sub(fast_count) } else { 0 };
    match COPY_TARGET.saturating_sub(answers.len()).max(fast_deficit) {
        0 => None,
        1 => Some(Need::Normal),
        2 => Some(Need::High),
        _ => Some(Need::Urgent),
    }
}

/// A file that this mirror should copy.
pub(super) struct Candidate<S> {
    pub(super) position: Position,
    pub(super) need: Need,
    pub(super) file: FileInfo,
    /// The answers to download from. Empty if the copy must wait for a later survey.
    pub(super) sources: Vec<Answer<S>>,
}

impl<S> Candidate<S> {
    pub(super) fn new(
        position: Position,
        need: Need,
        mut answers: Vec<Answer<S>>,
        rng: &mut impl Rng,
    ) -> Option<Self> {
        if need == Need::Demand && answers.len() == MAX_COPY_COUNT {
            return None;
        }
        answers.shuffle(rng);
        let count_votes = |file: &&FileInfo| answers.iter().filter(|it| it.file == **file).count();
        let file = match need {
            // A liar has the majority if it wants to.
            Need::Audit => &answers.choose(rng)?.file,
            _ => answers.iter().map(|answer| &answer.file).max_by_key(count_votes)?,
        };
        let file = (file.size <= MAX_COPY_SIZE).then(|| file.clone())?;
        answers.retain(|answer| answer.file.hash == file.hash && answer.file.size == file.size);
        let is_being_copied = answers.iter().any(|answer| answer.is_pending);
        answers.retain(|answer| !answer.is_pending);
        if need != Need::Audit {
            // A slow holder uploads a file once, and the first fast copy serves the others.
            if is_being_copied || answers.iter().any(|answer| answer.is_fast) {
                answers.retain(|answer| answer.is_fast);
            }
            answers.retain(|answer| answer.spare_rate > 0.0 || need == Need::Demand);
            answers.truncate(SOURCE_COUNT);
        }
        Some(Self { position, need, file, sources: answers })
    }

    /// Returns whether the download would take longer than `duration` on its best route.
    pub(super) fn takes_longer_than(&self, duration: Duration) -> bool {
        let rate = self.sources.iter().map(|answer| answer.spare_rate).fold(0.0, f64::max);
        self.file.size as f64 > rate * duration.as_secs_f64()
    }
}
