//! The pages that a holder is sending.
//!
//! Each match is on a page or not by its own random draw, so no page shows that two files have one
//! holder. Pages with different matches take turns on the line, so repeating a common word delays
//! a series and does not hide it.

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;

use super::responder::{COMMON_WEIGHT, Delivery, HIT_LEN, send_hit};
use crate::endpoint::Context;
use crate::rate::TokenBucket;
use crate::wire::Query;
use crate::wire::hit::HitFlags;
use crate::wire::page::{MAX_EXCLUDED_COUNT, PageRequest};
use crate::{FileInfo, LinkId, Matches, Time};

/// The time over which a page's hits are spread, so that those of many holders fit into one queue.
pub(super) const PAGE_SPREAD: Duration = Duration::from_millis(2000);

/// The weight of a page's hits in queues.
const PAGE_WEIGHT: f64 = 0.5;

/// The most hits of one page, and how long they may wait for the line.
const MAX_PAGE_LEN: usize = 600;
const PAGE_TIMEOUT: Duration = Duration::from_secs(20);

/// The most pages at a time, and the most of them that have the same matches.
const MAX_PAGE_COUNT: usize = 12;
const MAX_SAME_COUNT: usize = 3;

/// The share of the uplink and the most hits per second for all pages together.
const PAGE_SHARE: f64 = 0.3;
const MAX_HIT_RATE: f64 = 300.0;

/// The hits that leave together.
const HIT_BURST: f64 = 16.0;

/// The matches that are listed per second, about 5% of a core, and in a burst.
const LISTED_FILE_RATE: f64 = 15_000.0;

/// The matches that are listed while that budget is spent.
const MIN_LISTED_COUNT: usize = 64;

struct Page {
    /// The same for all queries that match the same files.
    match_digest: u64,
    link: LinkId,
    query: Query,
    files: Vec<FileInfo>,
    flags: HitFlags,
    expires_at: Time,
}

pub(super) struct Pages {
    /// The first one has the next turn.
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

    pub(super) fn set_uplink_rate(&mut self, rate: f64) {
        self.hit_budget.set_rate((rate * PAGE_SHARE / HIT_LEN).min(MAX_HIT_RATE), HIT_BURST);
    }

    /// Starts the page for a query from the entry `link`.
    ///
    /// If there is no room for it, returns a match with which to tell the searcher so.
    pub(super) fn start_page(
        &mut self,
        context: &mut Context<'_>,
        link: LinkId,
        query: &Query,
        is_common: bool,
    ) -> Option<FileInfo> {
        let request = PageRequest::decode(&query.body.extension, &query.body.public_key)?;
        let limit = match self.listing_budget.refill(context.now) > 0.0 {
            true => MAX_EXCLUDED_COUNT + MAX_PAGE_LEN,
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
        let unlisted = files.first().filter(|_| is_truncated).cloned();

        files
            .retain(|file| context.rng.random_bool(request.share) && !request.excludes(&file.hash));
        if files.is_empty() || !self.make_room(match_digest, files.len()) {
            return files.pop().or(unlisted);
        }
        let has_more = is_truncated || files.len() > MAX_PAGE_LEN;
        let flags = HitFlags { has_more, is_common };
        files.truncate(MAX_PAGE_LEN);
        files.shrink_to_fit();
        let (query, expires_at) = (query.clone(), context.now + PAGE_TIMEOUT);
        self.pages.push_back(Page { match_digest, link, query, files, flags, expires_at });
        None
    }

    /// Sends the hits that the line has room for.
    pub(super) fn handle_timeout(&mut self, context: &mut Context<'_>) {
        self.pages.retain(|page| context.now < page.expires_at);
        while !self.pages.is_empty()
            && self.hit_budget.try_take_one(context.now)
            && let Some(mut page) = self.pages.pop_front()
            && let Some(file) = page.files.pop()
        {
            let weight = if page.flags.is_common { COMMON_WEIGHT } else { PAGE_WEIGHT };
            let delivery = Delivery { weight, spread: PAGE_SPREAD };
            send_hit(context, (page.link, &page.query), file, page.flags, &delivery);
            self.pages.extend(Some(page).filter(|page| !page.files.is_empty()));
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<Time> {
        (!self.pages.is_empty()).then(|| self.hit_budget.get_ready_time(HIT_BURST / 2.0))
    }

    /// Returns whether a page of `len` hits may start. It displaces a longer one if it must.
    fn make_room(&mut self, match_digest: u64, len: usize) -> bool {
        if self.pages.iter().filter(|page| page.match_digest == match_digest).count()
            >= MAX_SAME_COUNT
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
