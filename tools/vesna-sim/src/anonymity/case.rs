//! What an observer measured about one query, hit, circuit or holder.

use std::ops::{Index, IndexMut};

use vesna_scenario::LineClass;

use super::Experiment;
use crate::NodeId;

/// The end that a suspect may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    Searcher,
    Downloader,
    Source,
}

/// The kind of record that a case comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Log {
    /// The offers of a query to an observer that forwards it.
    PassiveOffers,
    /// The offers and copies of a query at an observer that requests all and forwards none.
    WithheldOffers,
    /// The same for several queries that are known to have one searcher, averaged.
    LinkedOffers,
    /// A relayed hit.
    Hit,
    /// The cells of a circuit.
    Circuit,
    /// The responses to replays of a circuit's first cell.
    Probes,
    /// One holder's hits for the observer's own queries.
    Holder,
}

impl Log {
    pub(super) fn get_experiment(self) -> Experiment {
        match self {
            Self::PassiveOffers | Self::WithheldOffers | Self::LinkedOffers | Self::Hit => {
                Experiment::Floods
            }
            Self::Circuit | Self::Probes => Experiment::Circuits,
            Self::Holder => Experiment::Holders,
        }
    }
}

/// A link, seen from its observer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ObservedLink {
    pub(super) observer: NodeId,
    pub(super) suspect: NodeId,
    /// The suspect's line.
    pub(super) class: LineClass,
}

/// A number that an observer can measure. Times are in seconds, and rates in Mbit/s.
///
/// A *lead* is how far the suspect's value is ahead of those of the observer's other friends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Feature {
    // What friends know about each other. Every guesser gets these.
    Uplink,
    Downlink,
    LinkDelay,
    LinkJitter,
    FriendCount,
    MutualFriendCount,

    OfferRank,
    OfferCount,
    LeadOverFirst,
    LeadOverSecond,
    LeadOverMean,
    LeadOverLast,
    LeadOverMutualFriends,
    LeadOverStrangers,
    /// The lead over the mean, less the link's usual one.
    ExcessLead,
    /// The time between the first two offers of other friends.
    OtherGap,
    Lifetime,
    /// Leads of the time at which a copy of the query expires.
    ExpiryLeadOverFirst,
    ExpiryLeadOverMean,
    ExpiryLeadOverMutualFriends,

    /// The slots at the end of a route that did not return intact.
    ErasedSlots,
    /// The time from a query to its hit.
    HitDelay,
    /// The spare capacity marked on a hit.
    HitSpareClass,
    /// The share of the link's other hits with the same erased slots, and with the same delay too.
    SlotShare,
    FingerprintShare,

    MinRoundTrip,
    /// The median and the 90th percentile of the round trips, less their minimum.
    MedianJitter,
    HighJitter,
    MaxSpareClass,
    MeanDelayClass,
    /// The highest rate over half a second.
    PeakRate,
    PeakRateOverUplink,
    PeakRateOverDownlink,

    /// The first slot of a route whose alteration does not stop a cell.
    UsedSlots,
    /// The altered slots beyond the suspect's first that caused an error.
    ErrorCount,
    /// The age at which a route last worked.
    RouteAge,
    /// The time from then until the suspect erased its key.
    KeyMargin,

    /// The share of a holder's hits that arrive from the suspect, and from mutual friends.
    LinkShare,
    MutualShare,
    RepeatMinSlots,
    RepeatSlotRange,
    RepeatMinDelay,
    RepeatMeanDelay,
    RepeatDelayRange,
    SeriesLinkShare,
    SeriesMinSlots,
    SeriesMeanSlots,
    SeriesMaxSlots,
    SeriesMeanDelay,
    /// The differences from the means of a series that the suspect is known to hold.
    ExcessSlots,
    ExcessDelay,
}

/// A value for each [`Feature`]. One that was not measured is NaN.
#[derive(Clone, Copy, Debug)]
pub(super) struct Features(pub [f32; Feature::ExcessDelay as usize + 1]);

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

/// One occasion to guess.
#[derive(Clone, Debug)]
pub(super) struct Case {
    pub(super) log: Log,
    pub(super) role: Role,
    pub(super) link: ObservedLink,
    /// The truth: the real hops from the suspect to the end. For a searcher, any other node has 1.
    pub(super) depth: u8,
    /// How many cases of an unbiased workload this one stands for.
    pub(super) weight: f64,
    pub(super) features: Features,
}

impl Case {
    pub(super) fn is_end(&self) -> bool {
        self.depth == 0
    }
}

/// Some measurements of one quantity. Every statistic of none is NaN.
pub(super) struct Samples(Vec<f32>);

impl Samples {
    /// Sorts `values`, and leaves out those that are NaN.
    pub(super) fn new(values: impl IntoIterator<Item = f32>) -> Self {
        let mut values: Vec<f32> = values.into_iter().filter(|value| !value.is_nan()).collect();
        values.sort_by(f32::total_cmp);
        Self(values)
    }

    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn count_below(&self, limit: f32) -> usize {
        self.0.partition_point(|&value| value < limit)
    }

    pub(super) fn get_nth(&self, index: usize) -> f32 {
        self.0.get(index).copied().unwrap_or(f32::NAN)
    }

    pub(super) fn get_quantile(&self, share: f32) -> f32 {
        self.get_nth((self.0.len().saturating_sub(1) as f32 * share).round() as usize)
    }

    pub(super) fn get_min(&self) -> f32 {
        self.get_quantile(0.0)
    }

    pub(super) fn get_max(&self) -> f32 {
        self.get_quantile(1.0)
    }

    pub(super) fn compute_mean(&self) -> f32 {
        self.0.iter().sum::<f32>() / self.0.len() as f32
    }
}
