//! When a download floods a locator, and when it gives up.
//!
//! A flood costs every node in the network one query, so each reason for one has a budget.

use std::time::Duration;

use rand::{Rng, RngExt};

use crate::{BreakReason, DownloadError, Time, Tuning};

/// The wait for a locator's hits. It grows with each locator that leads to no chunk.
const HIT_WAIT: Duration = Duration::from_secs(8);
const MAX_BACKOFF: Duration = Duration::from_secs(120);

/// The locators after which a file that nobody serves counts as missing.
const MAX_FRUITLESS_COUNT: u32 = 3;

/// The remaining time below which the hits of a locator would come too late to help.
const MIN_REMAINING_TIME: Duration = Duration::from_secs(15);

/// The interval between the first locators of a slow download: about one search.
const MIN_EXTRA_FLOOD_INTERVAL: Duration = Duration::from_secs(6);

/// The further time after which a download that is still slow earns another locator.
const EXTRA_FLOOD_INTERVAL: Duration = Duration::from_secs(180);

/// The gain in rate which shows that the bottleneck was a relay, and not an end's own line.
const USEFUL_GAIN: f64 = 1.5;

/// What a download has to work with.
pub(super) enum Supply {
    /// Circuits that are fast enough, or not yet measured.
    Sufficient,
    /// Circuits that are slow. `rate` is in chunks per second.
    Slow { rate: f64, remaining_time: Duration },
    /// Busy sources, whose downloaders will soon be holders, and room in the network's budget.
    Busy,
    /// Routes that have no capacity. Floods would add to the load on them.
    Congested,
    /// Routes that are broken and may recover.
    Broken,
    /// No route.
    Empty,
}

pub(super) struct Discovery {
    /// When the last locator was sent.
    flooded_at: Option<Time>,
    /// Since when no chunk has arrived.
    delivered_at: Time,
    /// The locators since the last chunk.
    fruitless_count: u32,
    /// The locators that were sent for more speed since the last that brought some.
    extra_count: u32,
    /// The highest rate at which such a locator was sent.
    extra_rate: f64,
    /// Scales the waits, so that downloads that break together do not search together.
    jitter: f64,
    /// The error with which the download ends if no source turns up. `None` waits indefinitely.
    error: Option<DownloadError>,
    has_seen_corruption: bool,
}

impl Discovery {
    /// A resumed download waits for its holder to return. A new one may have a mistyped hash.
    pub(super) fn new(now: Time, is_resumed: bool, rng: &mut impl Rng) -> Self {
        Self {
            flooded_at: None,
            delivered_at: now,
            fruitless_count: 0,
            extra_count: 0,
            has_seen_corruption: false,
            extra_rate: 0.0,
            jitter: rng.random_range(1.0..3.0),
            error: (!is_resumed).then_some(DownloadError::NotFound),
        }
    }

    pub(super) fn record_chunk(&mut self, now: Time) {
        (self.delivered_at, self.fruitless_count, self.error) = (now, 0, None);
    }

    pub(super) fn record_break(&mut self, reason: BreakReason) {
        // A source withdraws a rotten copy, so its other circuits find the file unavailable.
        self.has_seen_corruption |= reason == BreakReason::CorruptData;
        if matches!(reason, BreakReason::CorruptData | BreakReason::SourceUnavailable) {
            self.error = Some(match self.has_seen_corruption {
                true => DownloadError::CorruptData,
                false => DownloadError::NotFound,
            });
        }
    }

    /// Returns whether to flood a locator now.
    pub(super) fn is_flood_due(
        &self,
        now: Time,
        supply: &Supply,
        tuning: &Tuning,
    ) -> Result<bool, DownloadError> {
        let since_flood = self.flooded_at.map_or(Duration::MAX, |at| now - at);
        let idle_time = since_flood.min(now - self.delivered_at);
        let backoff = (HIT_WAIT * (1 << self.fruitless_count.min(8))).min(MAX_BACKOFF);
        match (supply, self.error) {
            (Supply::Sufficient, _) => Ok(false),
            (&Supply::Slow { rate, remaining_time }, _) => {
                let wait = match self.count_extra(rate).checked_sub(tuning.max_extra_flood_count) {
                    None => MIN_EXTRA_FLOOD_INTERVAL,
                    Some(_) if tuning.max_extra_flood_count == 0 => return Ok(false),
                    Some(excess_count) => EXTRA_FLOOD_INTERVAL * (excess_count + 1),
                };
                Ok(remaining_time >= MIN_REMAINING_TIME && since_flood >= wait)
            }
            (Supply::Busy, _) => Ok(since_flood >= HIT_WAIT.mul_f64(self.jitter / 2.0)),
            (Supply::Broken, _) => Ok(idle_time >= backoff.mul_f64(self.jitter)),
            (Supply::Congested, _) => Ok(idle_time >= 4 * backoff.mul_f64(self.jitter)),
            (Supply::Empty, _) if since_flood < HIT_WAIT => Ok(false),
            (Supply::Empty, _) if self.fruitless_count < MAX_FRUITLESS_COUNT => Ok(true),
            (Supply::Empty, Some(error)) => Err(error),
            (Supply::Empty, None) => Ok(since_flood >= backoff / 2),
        }
    }

    pub(super) fn record_flood(&mut self, now: Time, supply: &Supply) {
        self.flooded_at = Some(now);
        match *supply {
            Supply::Sufficient | Supply::Busy => {}
            Supply::Slow { rate, .. } => {
                self.extra_count = self.count_extra(rate) + 1;
                self.extra_rate = self.extra_rate.max(rate);
            }
            Supply::Broken | Supply::Congested | Supply::Empty => self.fruitless_count += 1,
        }
    }

    /// Returns the locators that have brought no speed, given the current `rate`.
    fn count_extra(&self, rate: f64) -> u32 {
        if rate >= USEFUL_GAIN * self.extra_rate { 0 } else { self.extra_count }
    }
}
