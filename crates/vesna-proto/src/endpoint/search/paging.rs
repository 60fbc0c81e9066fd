//! When a search asks for another page, and when its list is complete.
//!
//! A search goes in *rounds* of one query each. The first is a sample, in which a holder of many
//! matches sends one hit that says so. Each later round excludes the files found so far, and asks
//! for the share of the others that fills a page. A round that brings nothing new ends the search, so a
//! lost hit costs a round and not a result.

use std::collections::BTreeSet;
use std::time::Duration;

use super::pages::PAGE_SPREAD;
use crate::wire::hit::HitFlags;
use crate::wire::page::MAX_EXCLUDED_COUNT;
use crate::{ContentHash, SearchState, Time};

/// The hits that all holders together send for one page.
const PAGE_LEN: usize = 600;

/// The matches that each holder with more is assumed to have until the first page has arrived.
const ASSUMED_MATCH_COUNT: usize = 300;

/// The files and rounds that a search gets by itself, and again whenever the user asks for more.
const FILE_ALLOWANCE: usize = 1000;
const ROUND_ALLOWANCE: u32 = 8;

/// The rounds for a common query. Its hits are the first to be dropped, which looks like few matches.
const COMMON_ROUND_ALLOWANCE: u32 = 3;

/// Above this many holders with more, a query is broad, unless their hits repeat each other.
const MAX_HOLDER_COUNT: usize = 64;

/// The same for a common query, which only a part of its holders answer.
const MAX_COMMON_HOLDER_COUNT: usize = 10;

/// The files in a sample from which the loss of one is likely enough to be checked for.
const MIN_CHECKED_COUNT: usize = 24;

/// A round lasts as long as the first hit took, and this much more, but at least the minimum.
const ROUND_MARGIN: Duration = Duration::from_millis(1500);
const MIN_ROUND_TIME: Duration = Duration::from_millis(3500);

/// The time that the first hit is assumed to take until it has arrived.
const MAX_LATENCY: Duration = Duration::from_secs(8);

#[derive(Default)]
struct Round {
    started_at: Time,
    last_hit_at: Time,
    hit_count: usize,
    new_count: usize,
    /// The hits whose holder has more matches than it has sent, and those of a known file.
    truncated_count: usize,
    repeated_count: usize,
    /// The hits that call the query common.
    common_count: usize,
}

pub(super) struct Paging {
    pub(super) found: BTreeSet<ContentHash>,
    round: Round,
    /// The finished rounds.
    round_count: u32,
    /// The share of the matches that the round asks for, or `None` for the sample.
    pub(super) share: Option<f64>,
    latency: Option<Duration>,
    /// Whether a holder had more in the previous round.
    was_truncated: bool,
    max_file_count: usize,
    max_round_count: u32,
}

impl Paging {
    pub(super) fn new() -> Self {
        Self {
            found: BTreeSet::new(),
            round: Round::default(),
            round_count: 0,
            share: None,
            latency: None,
            was_truncated: false,
            max_file_count: FILE_ALLOWANCE,
            max_round_count: ROUND_ALLOWANCE,
        }
    }

    /// Records that the round's query has been sent, or sent again.
    pub(super) fn start_round(&mut self, now: Time) {
        self.round.started_at = now;
    }

    /// Records a hit that passes the searcher's virtual hops at `now`.
    pub(super) fn record_hit(&mut self, now: Time, hash: ContentHash, flags: HitFlags) {
        let HitFlags { has_more, is_common, .. } = flags;
        self.latency.get_or_insert((now - self.round.started_at).min(MAX_LATENCY));
        let is_new = !self.found.contains(&hash);
        if self.found.len() < MAX_EXCLUDED_COUNT {
            self.found.insert(hash);
        }
        self.round.last_hit_at = self.round.last_hit_at.max(now);
        self.round.hit_count += 1;
        self.round.new_count += usize::from(is_new);
        self.round.truncated_count += usize::from(has_more);
        self.round.common_count += usize::from(is_common);
        self.round.repeated_count += usize::from(has_more && !is_new);
    }

    pub(super) fn get_round_end(&self) -> Time {
        let round_time = (self.latency.unwrap_or(MAX_LATENCY) + ROUND_MARGIN).max(MIN_ROUND_TIME);
        let spread = if self.share.is_some() { PAGE_SPREAD } else { Duration::ZERO };
        (self.round.started_at + round_time + spread).max(self.round.last_hit_at + ROUND_MARGIN)
    }

    /// Judges the round. If the result is [`SearchState::Paging`], the next one is due.
    pub(super) fn end_round(&mut self) -> SearchState {
        let Round { hit_count, new_count, truncated_count, repeated_count, common_count, .. } =
            self.round;
        let is_sample = self.share.is_none();
        let is_settled = match self.share {
            None => new_count < MIN_CHECKED_COUNT,
            // A holder that had more and is now silent may have missed the query.
            Some(share) => share == 1.0 && new_count == 0 && !self.was_truncated,
        };
        if is_settled && truncated_count == 0 {
            return SearchState::Complete;
        }
        let share = match self.share {
            None => PAGE_LEN as f64 / (truncated_count * ASSUMED_MATCH_COUNT) as f64,
            // The more the hits repeat each other, the less is left to find.
            Some(share) => share * (PAGE_LEN * hit_count.max(1)) as f64 / new_count.pow(2) as f64,
        };
        self.share = Some(share.min(1.0));
        let is_common = 2 * common_count > hit_count;
        if is_sample && is_common {
            self.max_round_count = COMMON_ROUND_ALLOWANCE;
        }
        // Among n random draws from m files, about n² / 2m repeat an earlier one.
        let has_many_files = truncated_count.pow(2) > 2 * repeated_count * FILE_ALLOWANCE;
        let is_broad = is_sample
            && match is_common {
                true => truncated_count > MAX_COMMON_HOLDER_COUNT,
                false => truncated_count > MAX_HOLDER_COUNT && has_many_files,
            };
        self.round_count += 1;
        self.was_truncated = truncated_count > 0;
        self.round = Round::default();
        let is_exhausted =
            self.found.len() >= self.max_file_count || self.round_count >= self.max_round_count;
        if is_broad || is_exhausted { SearchState::Incomplete } else { SearchState::Paging }
    }

    /// Renews the allowances, and returns whether another page can exclude all that is found.
    pub(super) fn extend(&mut self) -> bool {
        self.max_file_count = (self.found.len() + PAGE_LEN / 2).min(MAX_EXCLUDED_COUNT);
        self.max_round_count = self.round_count + ROUND_ALLOWANCE;
        self.found.len() < MAX_EXCLUDED_COUNT
    }
}
