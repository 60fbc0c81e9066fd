//! Answering queries from the node's library.
//!
//! A hit names one file, and has no count or other field by which to recognize its holder.

use std::time::Duration;

use rand::RngExt;

use super::pages::Pages;
use super::recent::Recent;
use crate::endpoint::transfer::AccessToken;
use crate::endpoint::{Context, Path, Payload};
use crate::rate::TokenBucket;
use crate::wire::hit::{Hit, HitFlags, compute_file_tag};
use crate::wire::{Kind, Marks, Query, Scope, Summary, Target};
use crate::{ContentHash, FileInfo, LinkId, Locator, Matches, Role, Time};

/// The most matches that a holder sends for a sample. If it has more, it sends one.
const MAX_SAMPLE_LEN: usize = 8;

/// The hits that a node seals per second for narrow queries, and in a burst.
const NARROW_HIT_RATE: f64 = 500.0;

/// The share of the uplink beyond which those are only for files that were not just asked for.
const LINE_SHARE: f64 = 0.4;

/// The weight in queues of a sample that half of the network may answer.
const BROAD_WEIGHT: f64 = 0.25;

/// The weight of samples and pages for a common target. Relays give them what other hits leave.
pub(super) const COMMON_WEIGHT: f64 = 0.0;

/// The bytes that a typical hit takes of an uplink.
pub(crate) const HIT_LEN: f64 = 800.0;

/// The share of the uplink and the most hits per second for broad samples.
const BROAD_SHARE: f64 = 0.1;
const MAX_BROAD_HIT_RATE: f64 = 30.0;

/// Those hits in a burst.
const BROAD_HIT_BURST: f64 = 60.0;

/// The share of a budget that a repeat leaves to others.
const REPEAT_RESERVE: f64 = 0.5;

/// The repeats within 2 s that make a target common. Every holder counts the same ones.
const COMMON_COUNT: u32 = 6;

pub(crate) struct Responder {
    narrow_budget: TokenBucket,
    broad_budget: TokenBucket,
    line_budget: TokenBucket,
    /// A repeated target gets only half of a budget, so one common word cannot use it up.
    recent_targets: Recent<Target>,
    /// A file that is asked for often is the likeliest to have other holders.
    recent_files: Recent<ContentHash>,
    pages: Pages,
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
            narrow_budget: TokenBucket::new(NARROW_HIT_RATE, NARROW_HIT_RATE),
            line_budget: TokenBucket::new(0.0, NARROW_HIT_RATE),
            broad_budget: TokenBucket::new(0.0, BROAD_HIT_BURST),
            pages: Pages::new(),
            recent_targets: Recent::new(),
            recent_files: Recent::new(),
        }
    }

    pub(crate) fn set_uplink_rate(&mut self, rate: f64) {
        let line_rate = rate * LINE_SHARE / HIT_LEN;
        self.line_budget.set_rate(line_rate, line_rate.max(2.0 * MAX_SAMPLE_LEN as f64));
        let hit_rate = (rate * BROAD_SHARE / HIT_LEN).min(MAX_BROAD_HIT_RATE);
        self.broad_budget.set_rate(hit_rate, BROAD_HIT_BURST);
        self.pages.set_uplink_rate(rate);
    }

    /// Returns whether to request the query of `summary`.
    pub(crate) fn handle_summary(&mut self, context: &mut Context<'_>, summary: &Summary) -> bool {
        let Summary { scope, target, .. } = *summary;
        let matches = find_matches(context, scope, target);
        if scope == Scope::LOCATOR || matches.files.is_empty() {
            return !matches.files.is_empty();
        }
        let is_repeat = self.recent_targets.record(context.now, target.normalize());
        scope == Scope::PAGE || !matches.is_truncated || self.try_take_broad(context.now, is_repeat)
    }

    /// Sends the hits for a query that was requested from the entry `link`.
    pub(crate) fn handle_query(&mut self, context: &mut Context<'_>, link: LinkId, query: &Query) {
        let (now, scope, target) = (context.now, query.body.scope, query.body.target);
        let is_common = self.recent_targets.count(&target.normalize()) >= COMMON_COUNT;
        let Matches { mut files, is_truncated } = if scope == Scope::PAGE {
            let refused = self.pages.start_page(context, link, query, is_common);
            let refused = refused.filter(|_| self.try_take_broad(now, true));
            Matches { files: Vec::from_iter(refused), is_truncated: true }
        } else {
            find_matches(context, scope, target)
        };
        if is_truncated {
            files.truncate(1);
        } else {
            files.retain(|file| self.try_take_narrow(now, file.hash));
        }
        let weight = match (is_truncated, is_common) {
            // A common word has few matches in a small library, and is broad all the same.
            (false, true) if target.to_terms().len() == 1 => BROAD_WEIGHT,
            (false, _) => 1.0,
            (true, false) => BROAD_WEIGHT,
            (true, true) => COMMON_WEIGHT,
        };
        let delivery = Delivery { weight, spread: Duration::ZERO };
        let flags = HitFlags { has_more: is_truncated, is_common };
        for file in files {
            send_hit(context, (link, query), file, flags, &delivery);
        }
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context<'_>) {
        self.recent_targets.remove_expired(context.now);
        self.recent_files.remove_expired(context.now);
        self.pages.handle_timeout(context);
    }

    pub(crate) fn poll_timeout(&self) -> Option<Time> {
        let timeouts = [
            self.recent_targets.poll_timeout(),
            self.recent_files.poll_timeout(),
            self.pages.poll_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    fn try_take_broad(&mut self, now: Time, is_repeat: bool) -> bool {
        let reserve = if is_repeat { REPEAT_RESERVE } else { 0.0 };
        self.broad_budget.refill(now) >= reserve * BROAD_HIT_BURST
            && self.broad_budget.try_take_one(now)
    }

    fn try_take_narrow(&mut self, now: Time, hash: ContentHash) -> bool {
        let is_line_full = self.line_budget.refill(now) < 1.0;
        let is_repeat = self.recent_files.record(now, hash);
        let is_allowed = !(is_repeat && is_line_full) && self.narrow_budget.try_take_one(now);
        self.line_budget.take(f64::from(is_allowed && !is_line_full));
        is_allowed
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
    let hit = Hit { token: AccessToken::issue(context, &hash), file, flags };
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
    context.send(&path, hit.token.ticket(), delay, payload);
    Some(())
}

fn find_matches(context: &mut Context<'_>, scope: Scope, target: Target) -> Matches {
    match scope {
        Scope::LOCATOR => {
            let file = context.storage.find_by_locator(&Locator(target.0));
            Matches { files: Vec::from_iter(file), is_truncated: false }
        }
        Scope::SAMPLE | Scope::PAGE => match &target.to_terms()[..] {
            [] => Matches::default(),
            terms => context.storage.find_by_terms(terms, MAX_SAMPLE_LEN, context.rng.random()),
        },
        _ => Matches::default(),
    }
}
