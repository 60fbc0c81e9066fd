//! Sending the endpoint's queries, and opening their hits.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use rand::RngExt;

use super::budget::{self, RESULT_BYTES};
use super::list_client::{ListClient, ListOwner};
use super::lists::{Delivery, Holder, ListStatus};
use super::paging::Paging;
use super::replies::MAX_SAMPLE_LEN;
use crate::endpoint::transfer::Source;
use crate::endpoint::{Context, Path};
use crate::rate::TokenBucket;
use crate::route::{Origin, VirtualHops};
use crate::stats::DropReason;
use crate::terms::{extract_file_terms, extract_terms, is_cut};
use crate::wire::hit::{Description, Hit, HitFlags, QueryKey};
use crate::wire::query::MAX_RETRY_COUNT;
use crate::wire::{Cell, QueryBody, QueryId, Scope, Summary, Target};
use crate::{ContentHash, Event, LinkId, SearchId, SearchState, Term, Time};

/// The longest search text, in bytes.
pub const MAX_SEARCH_LEN: usize = 1024;

/// How long the key of a query is kept for its hits.
const HIT_TIMEOUT: Duration = Duration::from_secs(40);

/// How long a search waits for an entry, or for the user to ask for more.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10 * 60);

/// The age below which a query is repeated when its entry is lost. It covers the silence after
/// which a link counts as down, and a search before that.
const MAX_RESENT_AGE: Duration = Duration::from_secs(12);

/// A search that has waited this long for an entry may reach it before its other friends do.
const MIN_ENTRY_WAIT: Duration = Duration::from_millis(500);

/// When such a search asks once more, after the entry's return. The time is random, so that a friend
/// of the entry cannot tell the query from those of distant nodes.
const RETRY_DELAY_S: Range<f64> = 20.0..30.0;

/// The queries per second in the network from which a sample is confirmed only on request, and only a
/// series is paged through: half of the reference peak, so that the checks never exceed it.
const MAX_CHECKING_QUERY_RATE: f64 = 200.0;

/// The time after which a query that a monitored entry has not summarized has not reached it.
const SUMMARY_TIMEOUT: Duration = Duration::from_millis(3500);

/// The most own queries that wait for hits. One more ends the oldest.
const MAX_QUERY_COUNT: usize = 8192;

/// The most hits that are opened for one query. A popular file's holders count against it, and
/// must not exclude a rare file that matches too.
const MAX_HIT_COUNT: usize = 8192;

/// Bounds the work of counting one file's hits.
const MAX_COUNTED_SOURCES: usize = 99;

/// The most of the node's own files that a search reports.
const MAX_OWN_RESULT_COUNT: usize = 1000;

/// The own files that all searches report per second, and in a burst. The node keeps about 1 KB for
/// each result of a search.
const OWN_RESULT_RATE: f64 = 200.0;
const OWN_RESULT_BURST: f64 = 3000.0;

/// The own files that a search reports while that budget is spent.
const MIN_OWN_RESULT_COUNT: usize = 64;

/// Why a search was not started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SearchError {
    /// The text has no letter or digit.
    #[error("the search text has no word")]
    NoTerms,
    /// The text is longer than [`MAX_SEARCH_LEN`].
    #[error("the search text is longer than {MAX_SEARCH_LEN} bytes")]
    TooLong,
}

#[derive(Clone)]
enum QueryPurpose {
    Terms { search: SearchId, terms: Vec<Term> },
    File(ContentHash),
}

/// A query that waits for its hits.
struct OwnQuery {
    purpose: QueryPurpose,
    scope: Scope,
    target: Target,
    key: QueryKey,
    hops: VirtualHops,
    entry: LinkId,
    sent_at: Time,
    /// The monitored entries that have summarized its target.
    reached_entries: Vec<LinkId>,
    /// The first bytes of the key and of the ticket of each hit that was opened.
    hits: BTreeMap<([u8; 8], [u8; 8]), HitFlags>,
}

/// A search whose results are reported.
struct Search {
    terms: Vec<Term>,
    paging: Paging,
    phase: Phase,
    /// The state after the last round, without regard to the lists and the node's own files.
    state: Option<SearchState>,
    list_status: ListStatus,
    reported_state: Option<SearchState>,
    /// Whether this node has more matches than were reported, so that the list is never complete.
    has_more_own_files: bool,
    /// Since when the round's query has waited for an entry.
    waiting_since: Option<Time>,
    /// When a search that has waited for an entry asks again, for the holders that connected later.
    retry_at: Option<Time>,
    /// The entries for which the search has started again, since its queries had not reached them. The
    /// last one gets its queries.
    separate_entries: Vec<LinkId>,
    /// Whether the search sends no query, since nobody reads its results.
    is_paused: bool,
    expires_at: Time,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// The round's query waits for an entry.
    Due,
    Collecting,
    /// The search is complete or incomplete, or has found nothing and waits for its retry.
    Idle,
}

pub(crate) struct Searcher {
    queries: BTreeMap<QueryId, OwnQuery>,
    /// When each query was sent, oldest first.
    send_times: VecDeque<(Time, QueryId)>,
    searches: BTreeMap<SearchId, Search>,
    lists: ListClient,
    /// The locators that wait for an entry.
    due_locators: Vec<ContentHash>,
    /// No search needs attention before this time.
    poll_at: Option<Time>,
    own_result_budget: TokenBucket,
    search_count: u64,
    pub(crate) sent_query_count: u64,
    pub(crate) sent_locator_count: u64,
}

impl Searcher {
    pub(crate) fn new() -> Self {
        Self {
            queries: BTreeMap::new(),
            send_times: VecDeque::new(),
            searches: BTreeMap::new(),
            lists: ListClient::new(),
            due_locators: Vec::new(),
            poll_at: None,
            own_result_budget: TokenBucket::new(OWN_RESULT_RATE, OWN_RESULT_BURST),
            search_count: 0,
            sent_query_count: 0,
            sent_locator_count: 0,
        }
    }

    pub(crate) fn start_search(
        &mut self,
        context: &mut Context<'_>,
        text: &str,
        is_network_only: bool,
    ) -> Result<SearchId, SearchError> {
        if text.len() > MAX_SEARCH_LEN {
            return Err(SearchError::TooLong);
        }
        let terms = extract_terms(text);
        if terms.is_empty() {
            return Err(SearchError::NoTerms);
        }
        self.search_count += 1;
        let id = SearchId(self.search_count);
        let balance = self.own_result_budget.refill(context.now) as usize;
        let limit = balance.clamp(MIN_OWN_RESULT_COUNT, MAX_OWN_RESULT_COUNT);
        let own_matches = if is_network_only {
            Default::default()
        } else {
            context.storage.find_by_terms(&terms, limit, 0)
        };
        self.own_result_budget.take(own_matches.files.len().min(balance) as f64);
        let to_event = |file| Event::SearchResult { search: id, file, source_count: 0 };
        context.events.extend(own_matches.files.into_iter().map(to_event));
        let expires_at = context.now + IDLE_TIMEOUT;
        let search = Search {
            paging: Paging::new(terms.len()),
            terms,
            phase: Phase::Due,
            state: None,
            list_status: ListStatus::Complete,
            reported_state: None,
            has_more_own_files: own_matches.is_truncated,
            waiting_since: None,
            retry_at: None,
            separate_entries: Vec::new(),
            is_paused: false,
            expires_at,
        };
        self.searches.insert(id, search);
        self.advance_search(context, id);
        Ok(id)
    }

    /// Resumes a paused or incomplete search, and returns whether it can find more.
    pub(crate) fn continue_search(&mut self, context: &mut Context<'_>, id: SearchId) -> bool {
        let Some(search) = self.searches.get_mut(&id) else { return false };
        search.is_paused = false;
        let owner = ListOwner::Search(id);
        if search.reported_state == Some(SearchState::Incomplete) {
            // Another holder may have a list that has failed, or its holder another route.
            let failed_keys = self.lists.renew_allowance(owner);
            search.paging.clear_requested_keys(&failed_keys);
            search.list_status = self.lists.get_status(owner);
            if (search.state == Some(SearchState::Incomplete) || !failed_keys.is_empty())
                && !self.lists.is_exhausted(owner)
                && search.paging.renew_allowances()
            {
                search.set_state(context, id, SearchState::Paging);
                // An empty sample is sent again instead, since saturated relays pass retries first.
                if search.paging.is_sampling() && !search.paging.is_empty() {
                    search.phase = Phase::Collecting;
                }
            }
            search.report_change(context, id);
        }
        let is_running =
            search.phase != Phase::Idle || search.reported_state == Some(SearchState::Paging);
        self.advance_search(context, id);
        is_running
    }

    pub(crate) fn pause_search(&mut self, search: SearchId) {
        self.searches.entry(search).and_modify(|search| search.is_paused = true);
    }

    pub(crate) fn stop_search(&mut self, search: SearchId) {
        self.searches.remove(&search);
        self.lists.remove_owner(ListOwner::Search(search));
    }

    pub(crate) fn send_locator(&mut self, context: &mut Context<'_>, hash: ContentHash) {
        if self.try_send_locator(context, hash).is_none() {
            self.due_locators.push(hash);
        }
    }

    /// Floods a locator for `hash`, unless there is no entry.
    pub(crate) fn try_send_locator(
        &mut self,
        context: &mut Context<'_>,
        hash: ContentHash,
    ) -> Option<QueryId> {
        let (key, public_key) = QueryKey::generate(context.rng);
        let body = QueryBody::new(Scope::LOCATOR, public_key, Target(hash.to_locator().0));
        let entry = list_separate_entries(&self.queries, context, body.target).pop();
        let id = self.send_query(context, entry, QueryPurpose::File(hash), key, body)?;
        self.sent_locator_count += 1;
        Some(id)
    }

    /// Returns the number of distinct hits for `hash` that the query `id` has had, until it expires.
    pub(crate) fn count_hits(&self, id: QueryId, hash: &ContentHash) -> Option<usize> {
        let file_key = *hash.0.first_chunk()?;
        let hits = &self.queries.get(&id)?.hits;
        Some(hits.range((file_key, [0; 8])..=(file_key, [u8::MAX; 8])).count())
    }

    /// Records which own queries have reached the monitored `entry`.
    pub(crate) fn record_summaries(&mut self, entry: LinkId, summaries: &[Summary]) {
        for OwnQuery { target, reached_entries, .. } in self.queries.values_mut() {
            if !reached_entries.contains(&entry) && summaries.iter().any(|it| it.target == *target)
            {
                reached_entries.push(entry);
            }
        }
    }

    /// Schedules again the recent queries whose hits would have come through `entry`.
    pub(crate) fn handle_entry_lost(&mut self, now: Time, entry: LinkId) {
        for (_, id) in self.send_times.iter().rev().take_while(|(at, _)| now - *at < MAX_RESENT_AGE)
        {
            match self
                .queries
                .get(id)
                .filter(|query| query.entry == entry)
                .map(|query| &query.purpose)
            {
                Some(QueryPurpose::File(hash)) if !self.due_locators.contains(hash) => {
                    self.due_locators.push(*hash);
                }
                Some(QueryPurpose::Terms { search, .. }) => {
                    self.searches.entry(*search).and_modify(|search| search.phase = Phase::Due);
                }
                _ => {}
            }
        }
    }

    /// Sends what has waited for an entry, if there is one now.
    pub(crate) fn handle_entry_change(&mut self, context: &mut Context<'_>) {
        self.poll_at = Some(context.now);
        for hash in std::mem::take(&mut self.due_locators) {
            self.send_locator(context, hash);
        }
    }

    /// Opens a hit that arrived on `link`. If its description is known, reports that, and adds the
    /// way to its holder to `sources`.
    pub(crate) fn handle_hit(
        &mut self,
        context: &mut Context<'_>,
        link: LinkId,
        mut cell: Cell,
        sources: &mut Vec<Source>,
    ) -> Option<()> {
        let query =
            self.queries.get_mut(&cell.label).filter(|query| query.hits.len() < MAX_HIT_COUNT)?;
        let Hit { description, token, flags } = Hit::open(cell.body.as_mut_slice(), &query.key)?;
        let (hash, key) = (description.get_hash(), description.to_key());
        let file_key = *key.0.first_chunk()?;
        // Any relay can repeat a hit.
        if query.hits.insert((file_key, *token.ticket.first_chunk()?), flags).is_some() {
            return None;
        }
        let (owner, terms) = match &query.purpose {
            QueryPurpose::File(expected) if *expected != key => return None,
            QueryPurpose::File(_) => (ListOwner::Locator(hash), &[][..]),
            QueryPurpose::Terms { search, terms, .. } => (ListOwner::Search(*search), &terms[..]),
        };
        let mut is_expected = true;
        if let ListOwner::Search(id) = owner {
            is_expected = self.searches.contains_key(&id);
            let is_refused = is_over_budget(&self.searches, &self.lists, id, &key);
            // The files of a list that returns as a probe have been reported.
            let is_reported = self.searches.get(&id).is_some_and(|search| {
                matches!(description, Description::Listed(_, list) if list.is_directory())
                    && search.list_status == ListStatus::Complete
                    && search.paging.is_checked_again(&key)
            });
            if let Some(search) = self.searches.get_mut(&id) {
                // The next round's query must not show the true round trip to the hit's sender.
                let arrived_at = context.now + query.hops.sample_hit_delay(context.rng);
                search.paging.record_hit(arrived_at, (cell.label, cell.counter), key, flags);
                search.paging.record_named_file(cell.label, hash);
                // A lost list may be a lost series, so a long one is checked in a busy network too.
                if matches!(description, Description::Listed(_, list) if list.file_count > MAX_SAMPLE_LEN)
                {
                    search.paging.mark_unreliable();
                }
                if is_refused {
                    search.paging.record_refusal(key);
                }
                search.reopen_list(context, id);
                self.poll_at =
                    self.poll_at.into_iter().chain([search.get_timeout(context.now)]).min();
            }
            if is_refused || is_reported {
                return None;
            }
        }
        let file_hits = query.hits.range((file_key, [0; 8])..=(file_key, [u8::MAX; 8]));
        // The last hit of a page names any match, which may have a hit of its own on that page.
        let is_page = query.scope == Scope::PAGE;
        let counted_hits = (file_hits.take(MAX_COUNTED_SOURCES))
            .filter(|(_, flags)| !(is_page && (flags.is_end || flags.has_more)));
        let holder = Holder {
            hash,
            token,
            path: Path::from_reverse(link, cell.reverse, query.hops, context.rng),
            marks: cell.marks,
            arrived_at: context.now,
            source_count: counted_hits.count().max(1) as u32,
        };
        match description {
            Description::Inline(file) => {
                let (files, holders) = (vec![file], vec![holder]);
                let delivery = Delivery { directory_list: None, files, holders };
                report_files(context, (owner, is_expected), terms, delivery, sources);
            }
            Description::Listed(..) if !is_expected => {}
            Description::Listed(_, id) => {
                let search = owner.to_search().and_then(|id| self.searches.get(&id));
                let search = search.filter(|_| !has_spare_capacity(context));
                let is_broad = |list_count| {
                    search.is_some_and(|search| search.paging.is_beyond_series(list_count))
                };
                let terms = Target::from_terms(terms);
                self.lists.add_holder((owner, id), terms, holder, is_broad, context.rng);
            }
        }
        self.update_list_status(context, owner);
        Some(())
    }

    pub(crate) fn handle_list_page(
        &mut self,
        context: &mut Context<'_>,
        origin: &Origin,
        cell: Cell,
    ) -> Result<(), DropReason> {
        if let Some(owner) = self.lists.handle_page(context, origin, cell)? {
            self.update_list_status(context, owner);
        }
        Ok(())
    }

    /// Reports the files of fetched lists that are due, and returns the ways to their holders.
    pub(crate) fn deliver_lists(&mut self, context: &mut Context<'_>) -> Vec<Source> {
        let mut sources = Vec::new();
        while let Some((owner, delivery)) = self.lists.poll_delivery(context.now) {
            let mut search = owner.to_search().and_then(|id| self.searches.get_mut(&id));
            if let Some((search, id)) = search.as_mut().zip(delivery.directory_list) {
                search.paging.record_list(id, &delivery.files);
            }
            let terms = search.map_or(&[][..], |search| &search.terms);
            report_files(context, (owner, true), terms, delivery, &mut sources);
            self.update_list_status(context, owner);
        }
        sources
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context<'_>) {
        let now = context.now;
        while let Some((_, id)) = self.send_times.pop_front_if(|(at, _)| now - *at >= HIT_TIMEOUT) {
            self.remove_query(id);
        }
        for owner in self.lists.handle_timeout(context) {
            self.update_list_status(context, owner);
        }
        if self.poll_at.take_if(|poll_at| *poll_at <= now).is_some() {
            // A round ends by itself, also after a pause of the node.
            let is_expired = |_: &SearchId, search: &mut Search| {
                search.phase != Phase::Collecting && now >= search.expires_at
            };
            for (id, _) in self.searches.extract_if(.., is_expired) {
                self.lists.remove_owner(ListOwner::Search(id));
            }
            for id in Vec::from_iter(self.searches.keys().copied()) {
                self.advance_search(context, id);
            }
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<Time> {
        self.send_times
            .front()
            .map(|&(at, _)| at + HIT_TIMEOUT)
            .into_iter()
            .chain(self.poll_at)
            .chain(self.lists.poll_timeout())
            .min()
    }

    pub(crate) fn count_records(&self) -> usize {
        self.queries.len() + self.searches.len() + self.lists.count_records()
    }

    /// Forgets a query, and with the last locator for a file the lists that its hits have named.
    fn remove_query(&mut self, id: QueryId) {
        if let Some(OwnQuery { purpose: QueryPurpose::File(hash), target, .. }) =
            self.queries.remove(&id)
            && self.lists.has_owner(ListOwner::Locator(hash))
            && !self.queries.values().any(|query| query.target == target)
        {
            self.lists.remove_owner(ListOwner::Locator(hash));
        }
    }

    fn update_list_status(&mut self, context: &mut Context<'_>, owner: ListOwner) {
        if let ListOwner::Search(id) = owner
            && let Some(search) = self.searches.get_mut(&id)
        {
            search.list_status = self.lists.get_status(owner);
            search.report_change(context, id);
        }
    }

    /// Ends a search's round if it is over, and starts the next if one is due.
    fn advance_search(&mut self, context: &mut Context<'_>, id: SearchId) -> Option<()> {
        let now = context.now;
        let search = self.searches.get_mut(&id)?;
        if search.phase == Phase::Collecting
            && search.paging.get_repeat_time().is_some_and(|repeat_at| repeat_at <= now)
        {
            let is_repetition = has_spare_capacity(context) || search.paging.is_continued();
            search.paging.record_repetition(is_repetition);
            search.phase = if is_repetition { Phase::Due } else { Phase::Collecting };
        }
        let has_all_hits =
            search.phase == Phase::Collecting && now >= search.paging.get_round_end();
        if has_all_hits && search.paging.get_confirmation_time().is_some_and(|time| now < time) {
            search.report_state(context, id, search.paging.get_waiting_state());
        } else if has_all_hits {
            let mut state = search.paging.end_round(!has_spare_capacity(context));
            if !state.is_finished() && self.lists.is_exhausted(ListOwner::Search(id)) {
                state = SearchState::Incomplete;
            }
            if state == SearchState::Complete
                && let Some(entry) =
                    list_separate_entries(&self.queries, context, Target::from_terms(&search.terms))
                        .into_iter()
                        .find(|entry| !search.separate_entries.contains(entry))
            {
                search.separate_entries.push(entry);
                search.paging = Paging::new(search.terms.len());
                state = SearchState::Paging;
            }
            if state == SearchState::Complete
                && search.retry_at.is_some()
                && search.paging.is_empty()
            {
                search.phase = Phase::Idle;
                search.report_state(context, id, SearchState::Paging);
            } else {
                search.set_state(context, id, state);
            }
        }
        // An incomplete search goes on only at the user's request.
        if search.phase == Phase::Idle
            && search.retry_at.take_if(|retry_at| *retry_at <= now).is_some()
            && search.state != Some(SearchState::Incomplete)
        {
            search.phase = Phase::Due;
        }
        if search.phase == Phase::Due && search.state == Some(SearchState::Complete) {
            // The entry was lost, and with it the hits that were on their way, or the retry is due.
            search.report_state(context, id, SearchState::Paging);
        }
        let mut query = None;
        let is_due = search.phase == Phase::Due && !search.is_paused;
        if is_due && context.entries.get_active().is_none() {
            search.waiting_since.get_or_insert(now);
            if search.state == Some(SearchState::Confirming) {
                search.report_state(context, id, SearchState::Paging);
            }
        } else if is_due {
            let (key, public_key) = QueryKey::generate(context.rng);
            let mut body =
                QueryBody::new(Scope::SAMPLE, public_key, Target::from_terms(&search.terms));
            if let Some(extension) = search.paging.encode_request(&public_key) {
                body.scope = Scope::PAGE;
                body.extension = extension;
            }
            search.phase = Phase::Collecting;
            search.expires_at = now + HIT_TIMEOUT;
            query =
                Some((QueryPurpose::Terms { search: id, terms: search.terms.clone() }, key, body));
        }
        let entry = search.separate_entries.last().copied().filter(|&link| context.is_usable(link));
        let query_id = query
            .and_then(|(purpose, key, body)| self.send_query(context, entry, purpose, key, body));
        let search = self.searches.get_mut(&id)?;
        if let Some(query_id) = query_id {
            search.paging.start_round(now, query_id);
            if search.waiting_since.take().is_some_and(|since| now - since >= MIN_ENTRY_WAIT) {
                search.paging.mark_unreliable();
                let delay = Duration::from_secs_f64(context.rng.random_range(RETRY_DELAY_S));
                search.retry_at = Some(now + delay);
            }
        }
        self.poll_at = self.poll_at.into_iter().chain([search.get_timeout(now)]).min();
        Some(())
    }

    fn send_query(
        &mut self,
        context: &mut Context<'_>,
        entry: Option<LinkId>,
        purpose: QueryPurpose,
        key: QueryKey,
        mut body: QueryBody,
    ) -> Option<QueryId> {
        let (scope, target) = (body.scope, body.target);
        if scope != Scope::PAGE {
            let is_same = |query: &&OwnQuery| (query.scope, query.target) == (scope, target);
            let earlier_queries = self.queries.values().filter(is_same);
            body.set_retry_count(earlier_queries.take(MAX_RETRY_COUNT.into()).count() as u8);
        }
        let (id, entry, hops) = context.flood(body, entry)?;
        self.sent_query_count += 1;
        if self.send_times.len() == MAX_QUERY_COUNT
            && let Some((_, oldest)) = self.send_times.pop_front()
        {
            self.remove_query(oldest);
        }
        self.queries.insert(
            id,
            OwnQuery {
                purpose,
                scope,
                target,
                key,
                hops,
                entry,
                sent_at: context.now,
                reached_entries: Vec::new(),
                hits: BTreeMap::new(),
            },
        );
        self.send_times.push_back((context.now, id));
        Some(id)
    }
}

impl Search {
    fn set_state(&mut self, context: &mut Context<'_>, id: SearchId, state: SearchState) {
        self.phase = if state.is_finished() { Phase::Idle } else { Phase::Due };
        self.report_state(context, id, state);
    }

    /// Lets the round of a complete or unconfirmed search collect a late hit, and withdraws the claim
    /// if it must.
    fn reopen_list(&mut self, context: &mut Context<'_>, id: SearchId) {
        if self.state == Some(SearchState::Incomplete) && !self.paging.is_sampling() {
            return;
        }
        if self.phase == Phase::Idle {
            self.phase = Phase::Collecting;
        }
        if self.state.is_some() && self.paging.needs_next_round() {
            self.report_state(context, id, SearchState::Paging);
        }
    }

    fn report_state(&mut self, context: &mut Context<'_>, id: SearchId, state: SearchState) {
        if state != SearchState::Complete {
            self.expires_at = context.now + IDLE_TIMEOUT;
        }
        self.state = Some(state);
        self.report_change(context, id);
    }

    /// Reports the state of the rounds, the lists and the own files together, if it has changed.
    fn report_change(&mut self, context: &mut Context<'_>, id: SearchId) {
        // A caller with a deadline must know of a pending list before the first round has ended.
        let is_pending = self.list_status == ListStatus::Pending;
        let Some(state) = self.state.or(is_pending.then_some(SearchState::Paging)) else { return };
        let state = match self.list_status {
            _ if state == SearchState::Paging => state,
            ListStatus::Pending => SearchState::Paging,
            _ if state == SearchState::Confirming => state,
            ListStatus::Complete if !self.has_more_own_files => state,
            ListStatus::Complete | ListStatus::Incomplete => SearchState::Incomplete,
        };
        if self.reported_state.replace(state) != Some(state) {
            if state == SearchState::Incomplete {
                self.expires_at = context.now + IDLE_TIMEOUT;
            }
            context.events.push_back(Event::SearchProgress { search: id, state });
        }
    }

    fn get_timeout(&self, now: Time) -> Time {
        match self.phase {
            // Hits extend a round only until its query expires.
            Phase::Collecting => {
                let round_end = self.paging.get_round_end();
                // The state is reported at the end of the hits, before a confirmation is due.
                let confirm_at = self.paging.get_confirmation_time().filter(|_| round_end <= now);
                self.paging.get_repeat_time().or(confirm_at).unwrap_or(round_end)
            }
            Phase::Idle => self.retry_at.unwrap_or(self.expires_at),
            Phase::Due => self.expires_at,
        }
    }
}

/// Returns the monitored entries that two recent queries for `target` have missed, and none has reached.
///
/// No relay is then connected to both them and the active entry. Otherwise, one that got a query
/// through each could intersect their clients.
fn list_separate_entries(
    queries: &BTreeMap<QueryId, OwnQuery>,
    context: &Context<'_>,
    target: Target,
) -> Vec<LinkId> {
    let iter_queries = || queries.values().filter(|query| query.target == target);
    let is_separate = |&link: &LinkId| {
        let missed_queries = iter_queries().filter(|query| {
            query.sent_at + SUMMARY_TIMEOUT <= context.now
                && context.entries.iter_monitored(query.sent_at).any(|other| other == link)
        });
        missed_queries.count() >= 2
            && iter_queries().all(|it| it.entry != link && !it.reached_entries.contains(&link))
    };
    context.entries.iter_monitored(context.now).filter(is_separate).collect()
}

/// Returns whether a hit for `key` is new to the search `id`, and beyond the [`budget`].
fn is_over_budget(
    searches: &BTreeMap<SearchId, Search>,
    lists: &ListClient,
    id: SearchId,
    key: &ContentHash,
) -> bool {
    let count_bytes = |(&id, search): (&SearchId, &Search)| {
        search.paging.count_found() * RESULT_BYTES + lists.count_bytes(ListOwner::Search(id))
    };
    searches.get(&id).is_some_and(|search @ Search { paging, .. }| {
        let get_total_bytes = || searches.iter().map(count_bytes).sum();
        !paging.has_found(key)
            && !budget::has_capacity(
                count_bytes((&id, search)),
                paging.is_continued(),
                get_total_bytes,
            )
    })
}

/// Reports to a running search the delivered files that have all of `terms`, and adds the ways to their
/// holders to `sources`.
fn report_files(
    context: &mut Context<'_>,
    (owner, is_running): (ListOwner, bool),
    terms: &[Term],
    Delivery { directory_list, files, holders }: Delivery,
    sources: &mut Vec<Source>,
) {
    for file in files {
        // The query carried only the first terms, and the source may lie.
        let file_terms = if terms.is_empty() { Vec::new() } else { extract_file_terms(&file) };
        if !is_cut(&file) && !terms.iter().all(|term| file_terms.contains(term)) {
            continue;
        }
        let holders =
            holders.iter().filter(|holder| directory_list.is_some() || holder.hash == file.hash);
        let source_count = holders.clone().map(|holder| holder.source_count).max();
        if let Some((search, source_count)) =
            owner.to_search().filter(|_| is_running).zip(source_count)
        {
            context.events.push_back(Event::SearchResult {
                search,
                file: file.clone(),
                source_count,
            });
        }
        for Holder { token, path, marks, arrived_at, .. } in holders.cloned() {
            let source = Source::new(arrived_at, file.clone(), token, path, marks);
            sources.push(source.with_search(owner.to_search()));
        }
    }
}

/// Returns whether the network can carry a query that only checks a sample.
fn has_spare_capacity(context: &Context<'_>) -> bool {
    context.network.query_rate < MAX_CHECKING_QUERY_RATE
}
