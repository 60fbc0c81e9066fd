//! The guessers: which records each one reads, and which of their features.

use super::case::Feature::{self, *};
use super::case::Role::{Downloader, Searcher, Source};
use super::case::{Case, Log, Role};

pub(super) struct Guesser {
    pub(super) role: Role,
    name: &'static str,
    pub(super) log: Log,
    /// Groups of features, in addition to [`CONTEXT`].
    pub(super) features: &'static [&'static [Feature]],
}

impl Guesser {
    pub(super) fn accepts(&self, case: &Case) -> bool {
        (case.log, case.role) == (self.log, self.role)
    }

    pub(super) fn get_title(&self) -> String {
        format!("{:?}: {}", self.role, self.name)
    }
}

pub(super) const CONTEXT: &[Feature] =
    &[Uplink, Downlink, LinkDelay, LinkJitter, FriendCount, MutualFriendCount];

const OFFERS: &[Feature] = &[
    OfferRank,
    OfferCount,
    LeadOverFirst,
    LeadOverSecond,
    LeadOverMean,
    LeadOverLast,
    LeadOverMutualFriends,
    LeadOverStrangers,
    ExcessLead,
    OtherGap,
];
const LIFETIMES: &[Feature] =
    &[Lifetime, ExpiryLeadOverFirst, ExpiryLeadOverMean, ExpiryLeadOverMutualFriends];
const SLOTS: &[Feature] = &[ErasedSlots];
const HIT_TIMING: &[Feature] = &[HitDelay];
const ROUND_TRIPS: &[Feature] = &[MinRoundTrip, MedianJitter, HighJitter];
const RATES: &[Feature] = &[PeakRate, PeakRateOverUplink, PeakRateOverDownlink];
const MARKS: &[Feature] = &[HitSpareClass, MaxSpareClass, MeanDelayClass];
const WHOLE_CIRCUIT: &[&[Feature]] = &[OFFERS, SLOTS, HIT_TIMING, ROUND_TRIPS, RATES, MARKS];
const REPEATS: &[Feature] = &[
    LinkShare,
    MutualShare,
    RepeatMinSlots,
    RepeatSlotRange,
    RepeatMinDelay,
    RepeatMeanDelay,
    RepeatDelayRange,
];
const SERIES: &[Feature] =
    &[SeriesLinkShare, SeriesMinSlots, SeriesMeanSlots, SeriesMaxSlots, SeriesMeanDelay];

const FINGERPRINT: &[Feature] = &[ExcessSlots, ExcessDelay];

const fn define(
    role: Role,
    name: &'static str,
    log: Log,
    features: &'static [&'static [Feature]],
) -> Guesser {
    Guesser { role, name, log, features }
}

pub(super) const GUESSERS: &[Guesser] = &[
    define(Searcher, "offer timing", Log::PassiveOffers, &[OFFERS]),
    define(Searcher, "offer timing, withholding", Log::WithheldOffers, &[OFFERS]),
    define(Searcher, "lifetime", Log::WithheldOffers, &[LIFETIMES]),
    define(Searcher, "all together", Log::WithheldOffers, &[OFFERS, LIFETIMES]),
    define(Searcher, "four linked searches", Log::LinkedOffers, &[OFFERS, LIFETIMES]),
    define(Source, "frequent fingerprint", Log::Hit, &[&[SlotShare, FingerprintShare]]),
    define(Downloader, "offer timing", Log::Circuit, &[OFFERS]),
    define(Downloader, "intact slots", Log::Circuit, &[SLOTS]),
    define(Downloader, "round trips", Log::Circuit, &[ROUND_TRIPS]),
    define(Downloader, "rate", Log::Circuit, &[RATES]),
    define(Downloader, "all together", Log::Circuit, WHOLE_CIRCUIT),
    define(Source, "intact slots", Log::Circuit, &[SLOTS]),
    define(Source, "hit timing", Log::Circuit, &[HIT_TIMING]),
    define(Source, "round trips", Log::Circuit, &[ROUND_TRIPS]),
    define(Source, "rate", Log::Circuit, &[RATES]),
    define(Source, "marks", Log::Circuit, &[MARKS]),
    define(Source, "all together", Log::Circuit, WHOLE_CIRCUIT),
    define(Source, "altered slots", Log::Probes, &[&[UsedSlots]]),
    define(Source, "errors", Log::Probes, &[&[ErrorCount]]),
    define(Source, "route expiry", Log::Probes, &[&[RouteAge, KeyMargin]]),
    define(Source, "repeats for one file", Log::Holder, &[REPEATS]),
    define(Source, "series of files", Log::Holder, &[SERIES]),
    define(Source, "repeats and series", Log::Holder, &[REPEATS, SERIES, MARKS]),
    define(Source, "the same, with a log", Log::Holder, &[REPEATS, SERIES, MARKS, FINGERPRINT]),
];
