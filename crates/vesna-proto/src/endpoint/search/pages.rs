//! The pages that a holder is sending.
//!
//! Each match is on a page or not by its own random draw, so no page shows that two files have one
//! holder. Pages with different matches share the line round-robin, so repeating a common word
//! delays a series and does not hide it.
//!
//! The last hit of a page says whether the holder has sent all that was asked. It names any match, even one that the
//! query leaves out: a choice among the others would show which of them this holder lacks.

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::hit_delivery::{Delivery, send_hit};
use super::replies::{Replies, Reply};
use crate::endpoint::Context;
use crate::rate::TokenBucket;
use crate::wire::Query;
use crate::wire::hit::{HitClass, HitFlags};
use crate::wire::page::PageRequest;
use crate::{LinkId, Time};

/// The time over which a page's hits are spread, so that those of many holders fit into one queue.
pub(super) const PAGE_SPREAD: Duration = Duration::from_millis(2000);

/// The most hits of one page, and how long they may wait for the line.
const MAX_PAGE_LEN: usize = 600;
const PAGE_TIMEOUT: Duration = Duration::from_secs(20);

/// The most pages at a time, and the most of them that have the same matches.
const MAX_PAGE_COUNT: usize = 12;
const MAX_DUPLICATE_PAGE_COUNT: usize = 3;

/// The most hits per second for all pages together.
const MAX_HIT_RATE: f64 = 300.0;

/// The hits that leave together.
const HIT_BURST: f64 = 16.0;

struct Page {
    /// A digest of the matching files, equal for all queries that match the same ones.
    match_digest: u64,
    link: LinkId,
    query: Query,
    replies: Vec<Reply>,
    last_hit: Option<(Reply, HitFlags)>,
    is_common: bool,
    expires_at: Time,
}

pub(super) struct Pages {
    /// The first one sends the next hit.
    pages: VecDeque<Page>,
    hit_budget: TokenBucket,
}

impl Pages {
    pub(super) fn new() -> Self {
        Self { pages: VecDeque::new(), hit_budget: TokenBucket::new(MAX_HIT_RATE, HIT_BURST) }
    }

    pub(super) fn set_hit_rate(&mut self, rate: f64) {
        self.hit_budget.set_rate(rate.min(MAX_HIT_RATE), HIT_BURST);
    }

    /// Starts the page for a query from the entry `link`. Returns `false` if too many are running.
    pub(super) fn start_page(
        &mut self,
        context: &mut Context<'_>,
        (link, query): (LinkId, &Query),
        request: &PageRequest<'_>,
        Replies { mut replies, is_truncated }: Replies,
        is_common: bool,
    ) -> bool {
        let digests = replies
            .iter()
            .map(|reply| u64::from_be_bytes(reply.description.to_key().0.as_chunks().0[0]));
        let match_digest = if is_truncated { 0 } else { digests.fold(0, u64::wrapping_add) };
        let last_reply = replies.choose(context.rng).cloned();

        select_page_replies(context, request, &mut replies);
        let has_more = is_truncated || replies.len() > MAX_PAGE_LEN;
        let is_end = !has_more;
        let flags = HitFlags { has_more, is_common, is_end, is_throttled: false };
        let last_hit = last_reply.map(|reply| (reply, flags));
        if !self.try_reserve(match_digest, replies.len()) {
            return false;
        }
        replies.truncate(MAX_PAGE_LEN);
        replies.shrink_to_fit();
        let (query, expires_at) = (query.clone(), context.now + PAGE_TIMEOUT);
        let page = Page { match_digest, link, query, replies, last_hit, is_common, expires_at };
        self.pages.push_back(page);
        true
    }

    /// Sends the hits that the line has capacity for.
    pub(super) fn handle_timeout(&mut self, context: &mut Context<'_>) {
        self.pages.retain(|page| context.now < page.expires_at);
        while !self.pages.is_empty()
            && self.hit_budget.try_take_one(context.now)
            && let Some(mut page) = self.pages.pop_front()
        {
            let class = if page.is_common { HitClass::Redundant } else { HitClass::Page };
            if let Some(reply) = page.replies.pop() {
                let flags = HitFlags { is_common: page.is_common, ..HitFlags::default() };
                let delivery = Delivery {
                    is_prioritized: false,
                    class,
                    delay: PAGE_SPREAD.mul_f64(context.rng.random()),
                };
                send_hit(context, (page.link, &page.query), reply, flags, &delivery);
                self.pages.push_back(page);
            } else if let Some((reply, flags)) = page.last_hit {
                let delivery = Delivery { is_prioritized: false, class, delay: PAGE_SPREAD };
                send_hit(context, (page.link, &page.query), reply, flags, &delivery);
            }
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<Time> {
        (!self.pages.is_empty()).then(|| self.hit_budget.get_ready_time(HIT_BURST / 2.0))
    }

    /// Returns whether a page of `len` hits may start. It displaces a longer one if it must.
    fn try_reserve(&mut self, match_digest: u64, len: usize) -> bool {
        if self.pages.iter().filter(|page| page.match_digest == match_digest).count()
            >= MAX_DUPLICATE_PAGE_COUNT
        {
            return false;
        }
        if self.pages.len() == MAX_PAGE_COUNT
            && let Some((index, longest)) =
                self.pages.iter().enumerate().max_by_key(|(_, page)| page.replies.len())
            && longest.replies.len() > len
        {
            self.pages.remove(index);
        }
        self.pages.len() < MAX_PAGE_COUNT
    }
}

/// Keeps those of `replies` that are on the page for `request`.
pub(super) fn select_page_replies(
    context: &mut Context<'_>,
    request: &PageRequest<'_>,
    replies: &mut Vec<Reply>,
) {
    replies.retain(|reply| {
        context.rng.random_bool(request.share) && !request.excludes(&reply.description.to_key())
    });
}
