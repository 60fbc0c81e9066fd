//! When a mirror surveys, and which region.
//!
//! Every mirror sees every flood, so mirrors share the network's budget as stations share a
//! carrier: each listens first, and backs off while it is in use. Floods of strangers can slow a
//! mirror down to its audits, which wait for nothing.

use std::collections::VecDeque;
use std::time::Duration;

use rand::{Rng, RngExt};

use super::survey::{ANSWER_TIMEOUT, Purpose};
use super::{Position, Region};
use crate::Time;
use crate::rate::RateMeter;

/// The users' queries per second at which the budget for mirrors has fallen to zero.
const PEAK_QUERY_RATE: f64 = 300.0;

const RATE_TIME_CONSTANT: Duration = Duration::from_secs(4);

/// The mean interval between a mirror's surveys while they find work.
const MIN_INTERVAL: Duration = Duration::from_secs(2);

/// The interval is the time since a survey last found work, divided by this.
const QUIET_TIME_DIVISOR: u32 = 32;

/// The mean interval between audits.
pub(super) const AUDIT_INTERVAL: Duration = Duration::from_secs(600);

/// How long others avoid a surveyed region: until the copies that it starts answer as pending.
const EXCLUSION_TIME: Duration = ANSWER_TIMEOUT.saturating_add(Duration::from_secs(1));

/// A survey that is seen this soon after an own one was sent before the own one arrived there.
const COLLISION_TIME: Duration = Duration::from_secs(3);

/// How long and how many surveyed regions are remembered.
const HISTORY_TIME: Duration = EXCLUSION_TIME.saturating_add(ANSWER_TIMEOUT);
const MAX_HISTORY_LEN: usize = 4096;

/// The extra depths of the regions that are drawn in search of one that is not excluded. The last
/// keeps a mirror whose surveys are wider than the others' from starving.
const DRAWS: [u8; 4] = [0, 0, 0, 1];

/// A query of another node, as its summary describes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traffic {
    /// A user's keyword search.
    Search,
    /// A user's search for one file.
    Locator(Position),
    /// A mirror's survey.
    Survey(Region),
    /// A mirror's report.
    Report,
}

/// The limits that depend on the size of the network. A model at a smaller scale lowers them.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The surveys and reports per second in the whole network while nobody searches.
    pub max_flood_rate: f64,
    /// The depth of the narrowest survey. Invented files cannot make surveys narrower.
    pub max_depth: u8,
}

impl Default for Limits {
    /// The depth suits up to 8 million files.
    fn default() -> Self {
        Self { max_flood_rate: 200.0, max_depth: 17 }
    }
}

pub(super) struct Pace {
    limits: Limits,
    /// The depth of the next survey. It starts where no network answers too much.
    depth: u8,
    user_queries: RateMeter,
    mirror_floods: RateMeter,
    /// The regions of other mirrors' recent surveys, and when each was seen, oldest first.
    history: VecDeque<(Time, Region)>,
    found_work_at: Time,
    /// The least interval. It doubles when the budget is in use, and halves when it is not.
    backoff: Duration,
    survey_at: Time,
    audit_at: Time,
}

impl Pace {
    pub(super) fn new(now: Time, limits: Limits, rng: &mut impl Rng) -> Self {
        Self {
            limits,
            depth: limits.max_depth,
            user_queries: RateMeter::new(RATE_TIME_CONSTANT),
            mirror_floods: RateMeter::new(RATE_TIME_CONSTANT),
            history: VecDeque::new(),
            found_work_at: now,
            backoff: MIN_INTERVAL,
            survey_at: now + draw_delay(RATE_TIME_CONSTANT, rng),
            audit_at: now + draw_delay(AUDIT_INTERVAL, rng),
        }
    }

    pub(super) fn record_traffic(&mut self, now: Time, traffic: Traffic) {
        match traffic {
            Traffic::Search | Traffic::Locator(_) => self.user_queries.record(now, 1),
            Traffic::Survey(_) | Traffic::Report => self.mirror_floods.record(now, 1),
        }
        if let Traffic::Survey(region) = traffic {
            self.remove_expired(now);
            if self.history.len() == MAX_HISTORY_LEN {
                self.history.pop_front();
            }
            self.history.push_back((now, region));
        }
    }

    pub(super) fn depth(&self) -> u8 {
        self.depth
    }

    pub(super) fn set_depth(&mut self, depth: u8) {
        self.depth = depth.min(self.limits.max_depth);
    }

    /// Records that a survey saw a file which this mirror should copy, now or later.
    pub(super) fn record_work(&mut self, now: Time) {
        self.found_work_at = now;
        self.survey_at = self.survey_at.min(now + self.backoff);
    }

    /// Returns how far the network is from its peak: 1 without searches, and 0 at the peak.
    pub(super) fn get_headroom(&self, now: Time) -> f64 {
        (1.0 - self.user_queries.get_rate(now) / PEAK_QUERY_RATE).max(0.0)
    }

    /// Returns the center, depth and purpose of the survey that is due, if any.
    ///
    /// `is_ready` says whether a copy could start, and `own_regions` are being surveyed.
    pub(super) fn poll_survey(
        &mut self,
        now: Time,
        is_ready: bool,
        own_regions: impl Iterator<Item = Region> + Clone,
        rng: &mut impl Rng,
    ) -> Option<(Position, u8, Purpose)> {
        self.remove_expired(now);
        if now >= self.audit_at {
            self.audit_at = now + draw_delay(AUDIT_INTERVAL, rng);
            return is_ready.then(|| (Position(rng.random()), self.depth, Purpose::Audit));
        }
        if now < self.survey_at {
            return None;
        }
        let has_budget =
            self.mirror_floods.get_rate(now) < self.limits.max_flood_rate * self.get_headroom(now);
        self.backoff = if has_budget { self.backoff / 2 } else { self.backoff * 2 };
        self.backoff = self.backoff.clamp(MIN_INTERVAL, AUDIT_INTERVAL / 4);
        let interval = self.backoff.max((now - self.found_work_at) / QUIET_TIME_DIVISOR);
        self.survey_at = now + draw_delay(interval, rng);
        if !has_budget || !is_ready {
            return None;
        }
        let recent = self.history.iter().rev().take_while(|(at, _)| now - *at < EXCLUSION_TIME);
        let excluded = recent.map(|&(_, region)| region).chain(own_regions);
        let mut draws = DRAWS.into_iter().map(|extra| (Position(rng.random()), self.depth + extra));
        let (center, depth) = draws.find(|&(center, depth)| {
            let region = Region::new(center, depth);
            !excluded.clone().any(|other| other.overlaps(region) && is_similar(other, self.depth))
        })?;
        Some((center, depth, Purpose::Repair))
    }

    /// Returns the regions in which other mirrors may have started copies that the own survey of
    /// `region`, which ends at `now`, did not see as pending.
    pub(super) fn list_collisions(&self, now: Time, region: Region) -> Vec<Region> {
        let times = ANSWER_TIMEOUT - COLLISION_TIME..HISTORY_TIME;
        (self.history.iter())
            .filter(|(at, other)| times.contains(&(now - *at)) && other.overlaps(region))
            .map(|&(_, other)| other)
            .filter(|other| other.depth() + 1 >= region.depth())
            .collect()
    }

    pub(super) fn poll_timeout(&self) -> Time {
        self.survey_at.min(self.audit_at)
    }

    fn remove_expired(&mut self, now: Time) {
        while self.history.pop_front_if(|(at, _)| now - *at >= HISTORY_TIME).is_some() {}
    }
}

/// A much wider survey would exclude everything, and a much narrower one covers little.
fn is_similar(region: Region, depth: u8) -> bool {
    region.depth().abs_diff(depth) <= 1
}

/// Returns a delay around `mean`, so that no period links a mirror's floods.
fn draw_delay(mean: Duration, rng: &mut impl Rng) -> Duration {
    mean.mul_f64(rng.random_range(0.25..1.75))
}
