//! Answering queries from the node's library.
//!
//! A hit names one file or one directory, and has no field by which to recognize its holder.

use std::time::Duration;

use rand::RngExt;
use rand::seq::SliceRandom;

use super::hit_delivery::{Delivery, send_hit};
use super::pages::{PAGE_SPREAD, Pages, select_page_replies};
use super::recent::RecentTargets;
use super::replies::{MAX_SAMPLE_LEN, Replies, ReplyFinder};
use crate::endpoint::Context;
use crate::rate::TokenBucket;
use crate::scheduler::Scheduler;
use crate::wire::hit::{HitClass, HitFlags};
use crate::wire::page::PageRequest;
use crate::wire::{Query, Scope, Summary, Target};
use crate::{LinkId, Locator, Matches, Time};

/// The most hits that a node seals per second for targets with few matches. In breaking news, one
/// holder must answer most searches of the network.
const MAX_NARROW_HIT_RATE: f64 = 2500.0;

/// The rate of hits that retries get first, relative to that of narrow hits. Anyone can claim a retry.
const RETRY_SHARE: f64 = 0.2;

/// The retry count as which a saturated holder takes a check. Its narrow hits leave none for a page.
const CHECK_RETRY_COUNT: u8 = 2;

/// The bytes that a typical hit takes of an uplink.
const HIT_LEN: f64 = 400.0;

/// The most samples with many matches that a node answers per second, except for common words: the
/// searches of the reference peak.
const MAX_TRUNCATED_SAMPLE_RATE: f64 = 400.0;

/// The most hits per second that say that the node has many matches, and either are
/// [`HitClass::Broad`] or answer a common word or a page query.
const MAX_BROAD_HIT_RATE: f64 = 30.0;

/// The least burst of each budget, in hits. Otherwise a burst is one second of its rate.
const MIN_HIT_BURST: f64 = 60.0;

/// The seconds of a budget's rate that answers of several hits leave to those of one. Otherwise a flood
/// of queries with [`MAX_SAMPLE_LEN`] matches would keep it empty. It exceeds any repeat's reserve.
const SINGLE_HIT_RESERVE_S: f64 = 0.6;

pub(crate) struct Responder {
    narrow_budget: AnswerBudget,
    /// For the narrow hits of retries, which precede the others in the endpoint's queue.
    retry_budget: AnswerBudget,
    truncated_sample_budget: AnswerBudget,
    broad_budget: AnswerBudget,
    /// For saying *more* to a retry or a check. A searcher takes a second silence for the absence of
    /// a holder. Other holders' hits spare it that query, so a common word causes few of them.
    confirmation_budget: AnswerBudget,
    /// For requesting samples with many matches. A summary does not show which of them are retries.
    request_budget: AnswerBudget,
    recent_targets: RecentTargets,
    finder: ReplyFinder,
    pages: Pages,
}

/// Limits the hits that are sealed. Frequent targets yield to rare ones.
struct AnswerBudget {
    bucket: TokenBucket,
    rate: f64,
    max_reserve: f64,
}

impl Responder {
    pub(crate) const SCOPES: [Scope; 3] = [Scope::SAMPLE, Scope::PAGE, Scope::LOCATOR];

    pub(crate) fn new() -> Self {
        Self {
            narrow_budget: AnswerBudget::new(),
            retry_budget: AnswerBudget::new(),
            truncated_sample_budget: AnswerBudget::new(),
            broad_budget: AnswerBudget::new(),
            confirmation_budget: AnswerBudget::new(),
            request_budget: AnswerBudget::new(),
            recent_targets: RecentTargets::default(),
            finder: ReplyFinder::new(),
            pages: Pages::new(),
        }
    }

    /// Follows a change of the capacity for hits. A hit beyond it would be sealed in vain.
    pub(crate) fn update_rates(&mut self, scheduler: &Scheduler) {
        let get_hit_rate = |class| scheduler.get_hit_capacity(class) / HIT_LEN;
        let narrow_rate = get_hit_rate(HitClass::Narrow).min(MAX_NARROW_HIT_RATE);
        self.narrow_budget.set_rate(narrow_rate);
        self.retry_budget.set_rate(narrow_rate * RETRY_SHARE);
        // All but the first of a broad query's hits are redundant.
        let redundant_rate = get_hit_rate(HitClass::Redundant);
        self.truncated_sample_budget.set_rate(redundant_rate.min(MAX_TRUNCATED_SAMPLE_RATE));
        self.broad_budget.set_rate(redundant_rate.min(MAX_BROAD_HIT_RATE));
        let broad_rate = get_hit_rate(HitClass::Broad);
        self.confirmation_budget.set_rate(broad_rate.min(MAX_TRUNCATED_SAMPLE_RATE));
        // A first query may precede each retry.
        self.request_budget.set_rate((2.0 * broad_rate).min(MAX_TRUNCATED_SAMPLE_RATE));
        self.pages.set_hit_rate(get_hit_rate(HitClass::Page));
    }

    /// Returns whether to request the query of `summary`.
    pub(crate) fn handle_summary(&mut self, context: &mut Context<'_>, summary: &Summary) -> bool {
        let Summary { scope, target, .. } = *summary;
        let match_count = count_matches(context, scope, target);
        if scope == Scope::LOCATOR || match_count == 0 {
            return match_count > 0;
        }
        let repeats = self.recent_targets.record_target(context.now, scope, target);
        scope == Scope::PAGE
            || match_count <= MAX_SAMPLE_LEN
            || self.request_budget.try_take(context.now, 1, repeats.query_count)
    }

    /// Sends the hits for a query that was requested from the entry `link`.
    pub(crate) fn handle_query(&mut self, context: &mut Context<'_>, link: LinkId, query: &Query) {
        let (now, scope, target) = (context.now, query.body.scope, query.body.target);
        let repeats = self.recent_targets.count_repeats(target);
        let (repeat_count, is_common) = (repeats.query_count, repeats.is_common(scope));
        let terms = target.to_terms();
        let is_common_word = is_common && terms.len() == 1;
        let Replies { mut replies, is_truncated } = match scope {
            Scope::LOCATOR => {
                let files = Vec::from_iter(context.storage.find_by_locator(&Locator(target.0)));
                Replies::from_matches(context, Matches { files, is_truncated: false })
            }
            Scope::SAMPLE | Scope::PAGE if !terms.is_empty() => {
                self.finder.find_sample(context, &terms, !is_common_word)
            }
            _ => return,
        };
        // The class of a hit that says *more*, if it has been charged.
        let mut truncated_class = None;
        let mut retry_count = query.body.get_retry_count();
        if scope == Scope::SAMPLE && is_truncated {
            let budget = if is_common_word {
                &mut self.broad_budget
            } else {
                &mut self.truncated_sample_budget
            };
            if retry_count > 0 && self.confirmation_budget.try_take(now, 1, repeat_count) {
                truncated_class = Some(HitClass::Broad);
            } else if !budget.try_take(now, 1, repeat_count) {
                return;
            }
        } else if scope == Scope::PAGE {
            let Some(request) = PageRequest::decode(&query.body.extension, &query.body.public_key)
            else {
                return;
            };
            if !is_truncated {
                if request.is_check && self.narrow_budget.is_depleted(now) {
                    retry_count = CHECK_RETRY_COUNT;
                }
                select_page_replies(context, &request, &mut replies);
                // Queues drop a query's last hits first, and a probe must have the same risk as any file.
                replies.shuffle(context.rng);
            } else if request.is_check {
                if !self.confirmation_budget.try_take(now, 1, repeat_count) {
                    return;
                }
                truncated_class = Some(HitClass::Broad);
            } else {
                let all_replies = self.finder.find_all(context, &terms);
                if self.pages.start_page(context, (link, query), &request, all_replies, is_common)
                    || !self.broad_budget.try_take(now, 1, repeat_count)
                {
                    return;
                }
                truncated_class =
                    Some(if is_common { HitClass::Background } else { HitClass::Broad });
            }
        }
        let is_prioritized = !is_truncated
            && self.retry_budget.has_retry_budget(now, retry_count)
            && self.retry_budget.try_take(now, replies.len(), repeat_count);
        let is_throttled = !is_truncated
            && !is_prioritized
            && !self.narrow_budget.try_take(now, replies.len(), repeat_count);
        if is_throttled && !self.narrow_budget.try_take(now, 1, repeat_count) {
            return;
        }
        if is_truncated || is_throttled {
            replies.truncate(1);
        }
        let class = match (is_truncated, is_common) {
            // A common word has few matches in a small library, and is broad all the same.
            (false, _) if is_common_word => HitClass::Background,
            (false, _) if scope == Scope::PAGE && !is_prioritized => HitClass::Page,
            (false, _) => HitClass::Narrow,
            (true, _) if let Some(class) = truncated_class => class,
            (true, false) if self.broad_budget.try_take(now, 1, repeat_count) => HitClass::Broad,
            (true, _) => HitClass::Background,
        };
        let spread = if scope == Scope::PAGE { PAGE_SPREAD } else { Duration::ZERO };
        let flags = HitFlags { has_more: is_truncated, is_common, is_end: false, is_throttled };
        let is_only_match = replies.len() == 1;
        for (index, reply) in replies.into_iter().enumerate() {
            // A searcher that gets none of the background hits would take its empty list for complete.
            // An only match may be the news that makes the word common. Relays pass one such hit.
            let is_broad = class == HitClass::Background
                && !is_truncated
                && index == 0
                && (is_only_match || self.broad_budget.try_take(now, 1, repeat_count));
            let class = if is_broad { HitClass::Broad } else { class };
            let delivery =
                Delivery { class, is_prioritized, delay: spread.mul_f64(context.rng.random()) };
            let hit_len = send_hit(context, (link, query), reply, flags, &delivery);
            // A hit beyond the capacity of this line or the entry's would be dropped from a queue,
            // without a sign for its searcher.
            if let Some(hit_len) = hit_len.filter(|_| !is_truncated && !is_prioritized) {
                self.narrow_budget.correct_charge(
                    context.scheduler.compute_hit_time(hit_len, context.network.entry_rate),
                );
            }
        }
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context<'_>) {
        self.recent_targets.remove_expired(context.now);
        self.pages.handle_timeout(context);
    }

    pub(crate) fn poll_timeout(&self) -> Option<Time> {
        let timeouts = [self.recent_targets.poll_timeout(), self.pages.poll_timeout()];
        timeouts.into_iter().flatten().min()
    }
}

impl AnswerBudget {
    fn new() -> Self {
        Self { bucket: TokenBucket::new(0.0, MAX_NARROW_HIT_RATE), rate: 0.0, max_reserve: 0.0 }
    }

    fn set_rate(&mut self, rate: f64) {
        let burst = rate.max(MIN_HIT_BURST);
        self.bucket.set_rate(rate, burst);
        self.rate = rate;
        self.max_reserve = burst / 2.0;
    }

    /// Replaces the charge for a typical hit by that for one which takes `line_time_s` of its line.
    fn correct_charge(&mut self, line_time_s: f64) {
        self.bucket.take(self.rate * line_time_s.max(1.0 / MAX_NARROW_HIT_RATE) - 1.0);
    }

    /// Returns whether the balance is down to what repeated targets leave to others.
    fn is_depleted(&mut self, now: Time) -> bool {
        self.bucket.refill(now) < self.max_reserve
    }

    /// Returns whether the balance exceeds what a retry with `retry_count` leaves to later retries.
    fn has_retry_budget(&mut self, now: Time, retry_count: u8) -> bool {
        retry_count > 0
            && self.bucket.refill(now) >= self.max_reserve / f64::from(retry_count).powi(2)
    }

    /// Takes `hit_count` hits, if that leaves as many as the target's recent repeats have asked for.
    fn try_take(&mut self, now: Time, hit_count: usize, repeat_count: u32) -> bool {
        let amount = hit_count as f64;
        let reserve = (amount * f64::from(repeat_count)).min(self.max_reserve);
        let reserve = match hit_count {
            ..=1 => reserve,
            _ => reserve.max(SINGLE_HIT_RESERVE_S * self.rate),
        };
        let is_allowed = self.bucket.refill(now) >= amount + reserve;
        self.bucket.take(if is_allowed { amount } else { 0.0 });
        is_allowed
    }
}

/// Returns the number of matches, up to one more than [`MAX_SAMPLE_LEN`].
fn count_matches(context: &mut Context<'_>, scope: Scope, target: Target) -> usize {
    match (scope, &target.to_terms()[..]) {
        (Scope::LOCATOR, _) => context.storage.find_by_locator(&Locator(target.0)).is_some().into(),
        (Scope::SAMPLE | Scope::PAGE, terms @ [_, ..]) => {
            context.storage.count_by_terms(terms, MAX_SAMPLE_LEN + 1)
        }
        _ => 0,
    }
}
