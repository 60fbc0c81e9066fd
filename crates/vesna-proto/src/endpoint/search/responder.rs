//! Answering queries from the node's library.
//!
//! A hit names one file and has no field that depends on the library or on the node's load, so
//! nothing in two hits shows that they have one holder.

use std::time::Duration;

use rand::RngExt;

use super::recent::Recent;
use crate::endpoint::transfer::Grant;
use crate::endpoint::{Context, Path, Payload};
use crate::rate::TokenBucket;
use crate::wire::hit::{Hit, HitFlags, compute_file_tag};
use crate::wire::page::PageRequest;
use crate::wire::{Kind, Marks, Query, Scope, Summary, Target};
use crate::{ContentHash, FileInfo, LinkId, Locator, Matches, Role, Time};

/// The most matches that a holder sends for a sample. If it has more, it sends one.
const MAX_SAMPLE_LEN: usize = 8;

/// The share of the uplink and the most hits per second for narrow queries.
const NARROW_SHARE: f64 = 0.43;
const MAX_NARROW_HIT_RATE: f64 = 500.0;

/// The seconds of those in a burst. The hits wait in a queue for about as long.
const NARROW_BURST_S: f64 = 1.5;

/// The weight in queues of a page's hits, and of a sample that half of the network may answer.
const PAGE_WEIGHT: f64 = 0.5;
const BROAD_WEIGHT: f64 = 0.25;

/// The bytes that a typical hit takes of an uplink.
pub(crate) const HIT_LEN: f64 = 800.0;

/// The share of the uplink and the most hits per second for broad samples. Pages have the same.
const BROAD_SHARE: f64 = 0.1;
const MAX_BROAD_HIT_RATE: f64 = 30.0;

/// The hits for broad samples in a burst, and those for pages.
const BROAD_HIT_BURST: f64 = 60.0;
const PAGE_HIT_BURST: f64 = 1400.0;

/// The share of the uplink at which a page is sent, and the least time for a whole quota.
const PAGE_SHARE: f64 = 0.3;
const MIN_PAGE_TIME: Duration = Duration::from_secs(3);

/// The files that are examined for the cost of one hit.
const FILES_PER_HIT: f64 = 32.0;

/// The share of a budget that a repeat leaves to others.
const REPEAT_RESERVE: f64 = 0.5;

/// The repeats within 2 s that make a target common. Every holder counts the same ones.
const COMMON_COUNT: u32 = 6;

pub(crate) struct Responder {
    narrow_budget: TokenBucket,
    broad_budget: TokenBucket,
    page_budget: TokenBucket,
    narrow_burst: f64,
    /// A repeated target gets only half of a budget, so one common word cannot use it up.
    recent_targets: Recent<(Scope, Target)>,
    /// So does a repeated file, which is the likeliest to have other holders.
    recent_files: Recent<ContentHash>,
}

/// How hits are sent.
pub(crate) struct Delivery {
    pub(crate) weight: f64,
    /// Each leaves at a random time within this.
    pub(crate) spread: Duration,
}

impl Responder {
    pub(crate) const SCOPES: [Scope; 3] = [Scope::SAMPLE, Scope::PAGE, Scope::LOCATOR];

    pub(crate) fn new() -> Self {
        Self {
            narrow_budget: TokenBucket::new(0.0, MAX_NARROW_HIT_RATE),
            narrow_burst: 0.0,
            broad_budget: TokenBucket::new(0.0, BROAD_HIT_BURST),
            page_budget: TokenBucket::new(0.0, PAGE_HIT_BURST),
            recent_targets: Recent::new(),
            recent_files: Recent::new(),
        }
    }

    pub(crate) fn set_uplink_rate(&mut self, rate: f64) {
        let hit_rate = (rate * NARROW_SHARE / HIT_LEN).min(MAX_NARROW_HIT_RATE);
        self.narrow_burst = (hit_rate * NARROW_BURST_S).max(2.0 * MAX_SAMPLE_LEN as f64);
        self.narrow_budget.set_rate(hit_rate, self.narrow_burst);
        let hit_rate = (rate * BROAD_SHARE / HIT_LEN).min(MAX_BROAD_HIT_RATE);
        self.broad_budget.set_rate(hit_rate, BROAD_HIT_BURST);
        self.page_budget.set_rate(hit_rate, PAGE_HIT_BURST);
    }

    /// Returns whether to request the query of `summary`.
    pub(crate) fn handle_summary(&mut self, context: &mut Context<'_>, summary: &Summary) -> bool {
        let Summary { scope, target, .. } = *summary;
        let matches = find_matches(context, scope, target, MAX_SAMPLE_LEN);
        if scope != Scope::SAMPLE || !matches.is_truncated {
            return !matches.files.is_empty();
        }
        let reserve = self.get_reserve(context.now, scope, target) * BROAD_HIT_BURST;
        self.broad_budget.refill(context.now) >= reserve
            && self.broad_budget.try_take_one(context.now)
    }

    /// Sends the hits for a query that was requested from the entry `link`.
    pub(crate) fn handle_query(&mut self, context: &mut Context<'_>, link: LinkId, query: &Query) {
        let (scope, target) = (query.body.scope, query.body.target);
        let mut delivery = Delivery { weight: 1.0, spread: Duration::ZERO };
        let Matches { mut files, is_truncated } = match scope {
            Scope::PAGE => self.select_page(context, query, &mut delivery).unwrap_or_default(),
            _ => find_matches(context, scope, target, MAX_SAMPLE_LEN),
        };
        if scope == Scope::SAMPLE && is_truncated {
            files.truncate(1);
            delivery.weight = BROAD_WEIGHT;
        } else if scope != Scope::PAGE {
            files.retain(|file| self.try_take_narrow(context.now, file.hash));
        }
        let is_common = self.recent_targets.count(&(scope, target)) >= COMMON_COUNT;
        let flags = HitFlags { has_more: is_truncated, is_common, ..HitFlags::default() };
        for file in files {
            send_hit(context, (link, query), file, flags, &delivery);
        }
    }

    pub(crate) fn handle_timeout(&mut self, now: Time) {
        self.recent_targets.remove_expired(now);
        self.recent_files.remove_expired(now);
    }

    pub(crate) fn poll_timeout(&self) -> Option<Time> {
        self.recent_targets.poll_timeout().into_iter().chain(self.recent_files.poll_timeout()).min()
    }

    /// Selects the files that the searcher lacks, as many as its quota and the budget allow.
    fn select_page(
        &mut self,
        context: &mut Context<'_>,
        query: &Query,
        delivery: &mut Delivery,
    ) -> Option<Matches> {
        let (now, body) = (context.now, &query.body);
        let request = PageRequest::decode(&body.extension, &body.public_key)?;
        let reserve = self.get_reserve(now, body.scope, body.target) * PAGE_HIT_BURST;
        let available = self.page_budget.refill(now) - reserve;
        // Even without a budget, one hit tells the searcher that its list is incomplete.
        let max_count = request.quota.min(available as usize).max(1);
        let excluded_count = if available > 0.0 { request.count_excluded() } else { 0 };
        let limit = max_count + excluded_count;
        let Matches { mut files, mut is_truncated } =
            find_matches(context, body.scope, body.target, limit);
        let examined_count = files.len();
        let fallback = files.first().filter(|_| is_truncated).cloned();
        files.retain(|file| !request.excludes(&file.hash));
        is_truncated |= files.len() > max_count;
        files.truncate(max_count);
        files.extend(fallback.filter(|_| files.is_empty()));
        if available > 0.0 {
            self.page_budget.take(files.len() as f64 + examined_count as f64 / FILES_PER_HIT);
        } else if !self.broad_budget.try_take_one(now) {
            return None;
        }

        let line_interval_s = HIT_LEN / (context.scheduler.get_uplink_rate() * PAGE_SHARE);
        let interval_s =
            line_interval_s.max(MIN_PAGE_TIME.as_secs_f64() / request.quota.max(1) as f64);
        let spread = Duration::from_secs_f64(interval_s * files.len().saturating_sub(1) as f64);
        *delivery = Delivery { weight: PAGE_WEIGHT, spread };
        Some(Matches { files, is_truncated })
    }

    /// Returns the share of a budget that a query must leave to others.
    fn get_reserve(&mut self, now: Time, scope: Scope, target: Target) -> f64 {
        if self.recent_targets.record(now, (scope, target)) { REPEAT_RESERVE } else { 0.0 }
    }

    fn try_take_narrow(&mut self, now: Time, hash: ContentHash) -> bool {
        let reserve = if self.recent_files.record(now, hash) { REPEAT_RESERVE } else { 0.0 };
        self.narrow_budget.refill(now) >= reserve * self.narrow_burst
            && self.narrow_budget.try_take_one(now)
    }
}

/// Sends one hit back along the route of a query from the entry `link`.
pub(crate) fn send_hit(
    context: &mut Context<'_>,
    (link, query): (LinkId, &Query),
    file: FileInfo,
    flags: HitFlags,
    delivery: &Delivery,
) -> Option<()> {
    let (hash, public_key) = (file.hash, &query.body.public_key);
    let hit = Hit { grant: Grant::issue(context, &hash), file, flags };
    let payload = Payload {
        kind: Kind::Hit,
        label: query.body.compute_id(),
        counter: compute_file_tag(public_key, &hash),
        marks: Marks::new(delivery.weight),
        body: hit.seal(public_key, context.rng)?,
    };
    let hops = context.router.derive_hops(Role::Source, &hash.0, context.tuning);
    let path = Path::from_reverse(link, query.route.clone(), hops, context.rng);
    let delay = hops.draw_hit_delay(context.rng) + delivery.spread.mul_f64(context.rng.random());
    context.send(&path, hit.grant.ticket(), delay, payload);
    Some(())
}

fn find_matches(context: &mut Context<'_>, scope: Scope, target: Target, limit: usize) -> Matches {
    match scope {
        Scope::LOCATOR => {
            let file = context.storage.find_by_locator(&Locator(target.0));
            Matches { files: Vec::from_iter(file), is_truncated: false }
        }
        Scope::SAMPLE | Scope::PAGE => match &target.to_terms()[..] {
            [] => Matches::default(),
            terms => context.storage.find_by_terms(terms, limit, context.rng.random()),
        },
        _ => Matches::default(),
    }
}
