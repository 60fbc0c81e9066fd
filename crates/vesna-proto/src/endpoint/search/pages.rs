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

use super::responder::{Delivery, send_hit};
use crate::endpoint::Context;
use crate::rate::TokenBucket;
use crate::wire::Query;
use crate::wire::hit::{HitClass, HitFlags};
use crate::wire::page::{MAX_LISTED_COUNT, PageRequest};
use crate::{FileInfo, LinkId, Matches, Time};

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

/// The matches that are listed per second, about 5% of a core, and in a burst.
const LISTED_FILE_RATE: f64 = 15_000.0;

/// The matches that are listed while that budget is spent.
const MIN_LISTED_COUNT: usize = 64;

struct Page {
    /// A digest of the matching files, equal for all queries that match the same ones.
    match_digest: u64,
    link: LinkId,
    query: Query,
    files: Vec<FileInfo>,
    last_hit: Option<(FileInfo, HitFlags)>,
    is_common: bool,
    expires_at: Time,
}

pub(super) struct Pages {
    /// The first one sends the next hit.
    pages: VecDeque<Page>,
    hit_budget: TokenBucket,
    listing_budget: TokenBucket,
}

impl Pages {
    pub(super) fn new() -> Self {
        Self {
            pages: VecDeque::new(),
            hit_budget: TokenBucket::new(MAX_HIT_RATE, HIT_BURST),
            listing_budget: TokenBucket::new(LISTED_FILE_RATE, LISTED_FILE_RATE),
        }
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
        is_common: bool,
    ) -> bool {
        let limit = match self.listing_budget.refill(context.now) > 0.0 {
            true => MAX_LISTED_COUNT + MAX_PAGE_LEN,
            false => MIN_LISTED_COUNT,
        };
        let Matches { mut files, is_truncated } = context.storage.find_by_terms(
            &query.body.target.to_terms(),
            limit,
            context.rng.random(),
        );
        self.listing_budget.take(files.len() as f64);
        let digests = files.iter().map(|file| u64::from_be_bytes(file.hash.0.as_chunks().0[0]));
        let match_digest = if is_truncated { 0 } else { digests.fold(0, u64::wrapping_add) };
        let last_file = files.choose(context.rng).cloned();

        select_page_files(context, request, &mut files);
        let has_more = is_truncated || files.len() > MAX_PAGE_LEN;
        let is_end = !has_more;
        let flags = HitFlags { has_more, is_common, is_end, is_throttled: false };
        let last_hit = last_file.map(|file| (file, flags));
        if !self.try_reserve(match_digest, files.len()) {
            return false;
        }
        files.truncate(MAX_PAGE_LEN);
        files.shrink_to_fit();
        let (query, expires_at) = (query.clone(), context.now + PAGE_TIMEOUT);
        let page = Page { match_digest, link, query, files, last_hit, is_common, expires_at };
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
            if let Some(file) = page.files.pop() {
                let flags = HitFlags { is_common: page.is_common, ..HitFlags::default() };
                let delivery = Delivery {
                    is_prioritized: false,
                    class,
                    delay: PAGE_SPREAD.mul_f64(context.rng.random()),
                };
                send_hit(context, (page.link, &page.query), file, flags, &delivery);
                self.pages.push_back(page);
            } else if let Some((file, flags)) = page.last_hit {
                let delivery = Delivery { is_prioritized: false, class, delay: PAGE_SPREAD };
                send_hit(context, (page.link, &page.query), file, flags, &delivery);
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
                self.pages.iter().enumerate().max_by_key(|(_, page)| page.files.len())
            && longest.files.len() > len
        {
            self.pages.remove(index);
        }
        self.pages.len() < MAX_PAGE_COUNT
    }
}

/// Keeps those of the matching `files` that are on the page for `request`.
pub(super) fn select_page_files(
    context: &mut Context<'_>,
    request: &PageRequest<'_>,
    files: &mut Vec<FileInfo>,
) {
    files.retain(|file| context.rng.random_bool(request.share) && !request.excludes(&file.hash));
}
