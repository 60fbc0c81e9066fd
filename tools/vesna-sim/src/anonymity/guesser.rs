//! The guessers: which role each one attributes, and from which features.

use super::case::Feature::{self, *};
use super::case::Role::{self, *};

pub(super) struct Guesser {
    pub(super) role: Role,
    pub(super) name: &'static str,
    /// Whether it is told the entry. That bounds what any further probe for the entry could add.
    pub(super) knows_entry: bool,
    groups: &'static [&'static [Feature]],
}

impl Guesser {
    pub(super) fn list_features(&self) -> Vec<Feature> {
        [CONTEXT, &self.groups.concat()].concat()
    }
}

/// What every observer knows without measuring.
const CONTEXT: &[Feature] =
    &[Uplink, MutualFriendCount, ExpectedClientCount, CandidatePrior, CandidateUplink];

const OFFERS: &[Feature] =
    &[OfferLeadOverFirst, OfferLeadOverMean, OfferLeadOverMutualFriends, OfferLeadOverNonFriends];
const SUMMARIES: &[Feature] = &[
    SummaryLeadOverFirst,
    SummaryLeadOverMean,
    SummaryLeadOverMutualFriends,
    SummaryLeadOverNonFriends,
];
const SLOTS: &[Feature] = &[ErasedSlots];
const TIMING: &[Feature] =
    &[MinHitDelay, MeanHitDelay, MinRoundTrip, MedianJitter, HighJitter, ExcessRoundTrip];
const LISTS: &[Feature] = &[ListRoundTrip, ListErasedSlots, MinHitDelay];
const REPEATS: &[Feature] = &[LinkShare, ErasedSlots, MinHitDelay, MeanHitDelay];
const LATE_DELIVERY: &[Feature] =
    &[LateHitCount, MaxLateDelay, LateHitDelay, LatestHitCount, LatestHitDelay, MissCount];
const MARKS: &[Feature] = &[MaxSpareRate, MeanQueueDelay, SpareRateOverUplink];
const RATES: &[Feature] = &[PeakRate, PeakRateOverUplink, PeakRateOverDownlink];
const ANSWERS: &[Feature] = &[AnswerDelayRise];

const fn define(role: Role, name: &'static str, groups: &'static [&'static [Feature]]) -> Guesser {
    Guesser { role, name, knows_entry: false, groups }
}

const fn grant_entry(role: Role, groups: &'static [&'static [Feature]]) -> Guesser {
    Guesser { role, name: "entry granted", knows_entry: true, groups }
}

pub(super) const GUESSERS: &[Guesser] = &[
    define(Searcher, "offers", &[OFFERS]),
    define(Searcher, "all", &[OFFERS, SUMMARIES]),
    grant_entry(Searcher, &[]),
    define(WaitingDownloader, "all", &[OFFERS, SUMMARIES]),
    grant_entry(WaitingDownloader, &[]),
    define(InducedSearcher, "altered slots", &[&[UsedSlots]]),
    define(Downloader, "slots", &[SLOTS]),
    define(Downloader, "timing", &[TIMING]),
    define(Downloader, "all", &[SLOTS, TIMING, MARKS, RATES]),
    define(Source, "slots", &[SLOTS]),
    define(Source, "timing", &[TIMING]),
    define(Source, "all", &[SLOTS, TIMING, MARKS, RATES]),
    define(DirectoryDownloader, "lists", &[LISTS]),
    define(DirectoryDownloader, "all", &[LISTS, SLOTS, TIMING, MARKS, RATES]),
    define(DirectorySource, "lists", &[LISTS]),
    define(DirectorySource, "all", &[LISTS, SLOTS, TIMING, MARKS, RATES]),
    define(Holder, "repeats", &[REPEATS]),
    define(Holder, "late delivery", &[REPEATS, LATE_DELIVERY]),
    define(Holder, "all", &[REPEATS, LATE_DELIVERY, ANSWERS, TIMING, MARKS, RATES]),
    grant_entry(Holder, &[ANSWERS, TIMING, MARKS, RATES]),
    grant_entry(Depositor, &[ANSWERS, TIMING, MARKS, RATES]),
    grant_entry(InducedDownloader, &[ANSWERS, TIMING, RATES]),
];
