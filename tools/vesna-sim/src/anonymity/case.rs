//! What observers measured, beside the truth.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

use crate::NodeId;

/// What a user does that an observer wants to attribute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    Searcher,
    Downloader,
    /// It serves another node's download.
    Source,
    /// The same two, for whole directories that a search has listed.
    DirectoryDownloader,
    DirectorySource,
    /// It shares a file that the observer asks for.
    Holder,
    /// It downloads a file from the observer.
    InducedDownloader,
    /// It waits for a file that nobody has.
    WaitingDownloader,
    /// It searches for a file that the observer holds, and acts on the hit.
    InducedSearcher,
    /// It has deposited a file that the observer asks for.
    Depositor,
}

/// A number that an observer can measure. Times are in seconds, and rates in Mbit/s.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Feature {
    // The link to the neighbour, and the graph around it.
    Uplink,
    LinkDelay,
    MutualFriendCount,
    /// The number of the neighbour's clients if each node chose a random friend.
    ExpectedClientCount,

    // How far the neighbour is ahead of the observer's other friends.
    OfferLeadOverFirst,
    OfferLeadOverMean,
    OfferLeadOverMutualFriends,
    OfferLeadOverNonFriends,
    SummaryLeadOverFirst,
    SummaryLeadOverMean,
    SummaryLeadOverMutualFriends,
    SummaryLeadOverNonFriends,

    /// The slots at the end of a route that did not return intact.
    ErasedSlots,
    /// The slots of a query's route whose alteration loses a hit.
    UsedSlots,
    /// The least and the mean time from a query to its hit.
    MinHitDelay,
    MeanHitDelay,
    /// The share of the repeats of a query whose hit arrived from the neighbour.
    LinkShare,
    /// The queries that the neighbour got late whose hit still arrived from it, and their longest delay.
    LateHitCount,
    MaxLateDelay,
    /// How much later the holder's hits arrive, on any link, if the neighbour gets the query late.
    LateHitDelay,
    /// The same two for the longest delivery delay alone, and only on the neighbour's link.
    LatestHitCount,
    LatestHitDelay,
    /// The queries that the neighbour took from the observer, and whose hit arrived on another link.
    MissCount,

    MinRoundTrip,
    /// That, and the erased slots, of the requests for lists alone.
    ListRoundTrip,
    ListErasedSlots,
    /// The median and the 90th percentile of the round trips, less their minimum.
    MedianJitter,
    HighJitter,
    /// The spare capacity and the queueing delay that are marked on cells.
    MaxSpareRate,
    MeanQueueDelay,
    /// The highest rate over a second.
    PeakRate,

    // One candidate for the user. Lines are known only for the observer's own friends.
    CandidatePrior,
    CandidateUplink,
    PeakRateOverUplink,
    PeakRateOverDownlink,
    SpareRateOverUplink,
    /// The least round trip, less that of the lines up to the candidate.
    ExcessRoundTrip,
    /// How much later the candidate answered offers during a transfer.
    AnswerDelayRise,
}

/// A value for each [`Feature`]. One that was not measured is NaN.
#[derive(Clone, Copy, Debug)]
pub(super) struct Features([f32; Feature::AnswerDelayRise as usize + 1]);

impl Default for Features {
    fn default() -> Self {
        Self([f32::NAN; _])
    }
}

impl Index<Feature> for Features {
    type Output = f32;

    fn index(&self, feature: Feature) -> &f32 {
        &self.0[feature as usize]
    }
}

impl IndexMut<Feature> for Features {
    fn index_mut(&mut self, feature: Feature) -> &mut f32 {
        &mut self.0[feature as usize]
    }
}

/// One search, fetch or holding of one user.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Act {
    pub(super) index: usize,
    pub(super) user: NodeId,
}

/// What `observer` saw of `act` on its link to `neighbour`.
#[derive(Clone, Debug)]
pub(super) struct Case {
    pub(super) act: Act,
    pub(super) observer: NodeId,
    pub(super) neighbour: NodeId,
    /// How many cases of an unbiased sample this one stands for. It is 1 within 2 hops of the user.
    pub(super) weight: f64,
    pub(super) features: Features,
    /// Only true cases have this, so only the choice among the candidates may read it.
    pub(super) transfer: Option<Box<Transfer>>,
}

/// What an observer measured during a transfer between itself and the user.
#[derive(Clone, Debug)]
pub(super) struct Transfer {
    /// The features of the case and of the circuit.
    pub(super) features: Features,
    /// [`Feature::AnswerDelayRise`] for each of the observer's friends.
    pub(super) answer_delay_rises: BTreeMap<NodeId, f32>,
}

/// The cases of one role.
pub(super) struct Evidence {
    pub(super) role: Role,
    pub(super) cases: Vec<Case>,
    /// Each act with each observer that is a friend of its user, and none of its entries.
    pub(super) watched_acts: Vec<(Act, NodeId)>,
    /// The number of acts, times the share of the nodes that observed each.
    pub(super) coverage: f64,
}

/// Some measurements of one quantity. Every statistic of none is NaN.
pub(super) struct Samples(Vec<f32>);

impl FromIterator<f32> for Samples {
    fn from_iter<I: IntoIterator<Item = f32>>(values: I) -> Self {
        let mut values: Vec<f32> = values.into_iter().filter(|value| !value.is_nan()).collect();
        values.sort_by(f32::total_cmp);
        Self(values)
    }
}

impl Samples {
    pub(super) fn get_quantile(&self, share: f32) -> f32 {
        let index = (self.0.len().saturating_sub(1) as f32 * share).round() as usize;
        self.0.get(index).copied().unwrap_or(f32::NAN)
    }

    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn get_min(&self) -> f32 {
        self.get_quantile(0.0)
    }

    pub(super) fn compute_mean(&self) -> f32 {
        self.0.iter().sum::<f32>() / self.0.len() as f32
    }
}
