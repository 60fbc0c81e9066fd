//! The owner's searches. Nothing here is written to disk.
//!
//! A search that ends incomplete, or offline between two pages, is *suspended*: it is kept for a few
//! minutes, so that the user can ask for more, and sends no query until then. Any other is forgotten
//! with its text when its stream ends.

mod claims;
mod editions;
mod naming;
mod order;
mod results;
mod signers;
mod suggestions;
mod updates;

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use vesna_proto::terms::Query;
use vesna_proto::{FileInfo, SearchId, SearchState as PagingState};
use vesna_store::EditionStatus;

use self::claims::Claims;
use self::results::{Hit, Results};
use self::signers::Signers;
pub use self::updates::{
    SearchAlias, SearchOptions, SearchProgress, SearchResult, SearchRow, SearchState, SearchUpdate,
    Suggestion,
};
use crate::channel::{Subscription, SubscriptionSender, create_subscription};
use crate::context::Context;
use crate::error::search::QueryError;
use crate::{Error, Label, Link, LinkError};

/// How long a search without a timeout waits for slow routes, even if its list seems complete.
const MIN_DURATION: Duration = Duration::from_secs(10);

/// The protocol accepts hits for this long.
const MAX_DURATION: Duration = Duration::from_secs(60);

/// How long a new result waits for others to be ordered with it, at least and for each listed one.
/// The second bounds the share of the loop's time that ordering takes.
const ORDER_DELAY: Duration = Duration::from_millis(100);
const ORDER_DELAY_PER_RESULT: Duration = Duration::from_micros(400);

/// The searches that run at once. One node of a small test network issues 50 a second.
const MAX_SEARCH_COUNT: usize = 4096;

/// The suspended searches, and how long each is kept. The protocol keeps one a little longer.
const MAX_SUSPENDED_COUNT: usize = 8;
const SUSPENSION_LIFETIME: Duration = Duration::from_secs(9 * 60);

#[derive(Default)]
pub(crate) struct Searches {
    running: BTreeMap<SearchId, (Search, Subscriber)>,
    /// With their expiry times, oldest first.
    suspended: VecDeque<(Instant, Search)>,
    claims: Claims,
    is_online: bool,
}

struct Search {
    id: SearchId,
    text: String,
    results: Results,
    signers: Signers,
    is_network_only: bool,
    /// `None` until the first round has ended.
    paging_state: Option<PagingState>,
}

struct Subscriber {
    sender: SubscriptionSender<SearchUpdate>,
    reports_progress: bool,
    reported_state: Option<SearchState>,
    /// When the results that were sent since the last order get their positions.
    order_at: Option<Instant>,
    /// The least and the most time for which the stream stays open once it has an entry.
    durations: [Duration; 2],
    /// The stream ends between these times, as soon as no page is awaited.
    earliest_end: Option<Instant>,
    latest_end: Instant,
}

impl Searches {
    /// Adds to `request` the name and the tags under which a recent search showed its hash.
    pub(crate) fn describe_request(&self, request: &mut crate::NewRequest) {
        // The owner's searches list the node's own files too.
        if let Some(file) = self.claims.find_file(&request.hash)
            && !request.is_network_only
        {
            let FileInfo { name, directory, size, tags, .. } = FileInfo::clone(file);
            request.default_label.get_or_insert(Label { name, directory, size: Some(size) });
            request.tags = Some(tags.into());
        }
    }

    /// Removes the text and the results of every search that has ended.
    pub(crate) fn remove_ended(&mut self, context: &mut Context) {
        self.claims = Claims::default();
        self.suspended.drain(..).for_each(|(_, search)| context.protocol.stop_search(search.id));
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        (self.running.values())
            .map(|(search, subscriber)| search.get_timeout(subscriber))
            .chain(self.suspended.front().map(|&(expiry_time, _)| expiry_time))
            .chain(self.claims.poll_timeout())
            .min()
    }

    pub(crate) fn start_search(
        &mut self,
        context: &mut Context,
        text: String,
        options: SearchOptions,
    ) -> Result<Subscription<SearchUpdate>, Error> {
        if self.running.len() == MAX_SEARCH_COUNT {
            return Err(QueryError::TooManySearches { max_count: MAX_SEARCH_COUNT }.into());
        }
        let (search, min_duration) = if options.is_continuation {
            (self.resume_search(context, &text, options)?, Duration::ZERO)
        } else {
            (Search::start(context, text, options.is_network_only)?, MIN_DURATION)
        };
        let (sender, subscription) = create_subscription();
        let durations = [min_duration, MAX_DURATION]
            .map(|duration| options.timeout.unwrap_or(duration).min(MAX_DURATION));
        let subscriber = Subscriber {
            sender,
            reports_progress: options.reports_progress,
            reported_state: None,
            order_at: None,
            durations,
            earliest_end: Some(context.now + durations[0]),
            latest_end: context.now + durations[1],
        };
        let id = search.id;
        self.running.insert(id, (search, subscriber));
        self.publish_updates(context, id);
        Ok(subscription)
    }

    /// `source_count` is 0 for a file of this node.
    pub(crate) fn handle_search_result(
        &mut self,
        context: &mut Context,
        id: SearchId,
        mut file: FileInfo,
        source_count: u32,
    ) {
        let Some(search) = self.find_search(id) else { return };
        let is_network_only = search.is_network_only;
        let store = context.protocol.storage();
        let mut collection = store.library().extract_claim(&mut file).map(Box::new);
        if let Some(claim) = collection.as_mut().filter(|_| is_network_only)
            && let Some(link) = &claim.stable_link
        {
            let known = store.library().get_listener_resolution(link.clone());
            claim.edition_status = known.get_status(link.key, claim.serial);
        }
        let key = (collection.as_ref())
            .filter(|claim| claim.edition_status == EditionStatus::Current)
            .and_then(|claim| claim.publisher_key);
        let publisher = key.and_then(|key| store.library().find_publisher_name(key));
        let is_held = !is_network_only && store.library().has_file(&file.hash);
        let file = self.claims.intern_file(file);
        let Some(search) = self.find_search(id) else { return };
        let hit = Hit { file, collection, publisher, is_held, source_count };
        // A lookup for a hit that does not match would let anyone test for any publisher.
        match key.filter(|_| {
            hit.publisher.is_some() && search.results.query.rank_file(&hit.file).is_ok()
        }) {
            Some(key) => search.signers.add_hit(context, key, hit),
            None => search.results.add_hit(hit),
        }
        self.publish_updates(context, id);
    }

    pub(crate) fn handle_search_progress(
        &mut self,
        context: &mut Context,
        id: SearchId,
        state: PagingState,
    ) {
        let Some(search) = self.find_search(id) else { return };
        search.paging_state = Some(state);
        self.publish_updates(context, id);
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        let now = context.now;
        let is_online = context.protocol.get_active_entry().is_some();
        let has_changed = std::mem::replace(&mut self.is_online, is_online) != is_online;
        let due_searches = self.running.iter().filter(|(_, (search, subscriber))| {
            has_changed
                || search.get_timeout(subscriber) <= now
                || search.signers.has_result(context)
        });
        for id in Vec::from_iter(due_searches.map(|(&id, _)| id)) {
            self.publish_updates(context, id);
        }
        while let Some((_, search)) = self.suspended.pop_front_if(|(expiry, _)| *expiry <= now) {
            context.protocol.stop_search(search.id);
        }
        self.claims.remove_expired(now);
    }

    fn find_search(&mut self, id: SearchId) -> Option<&mut Search> {
        let running = self.running.get_mut(&id).map(|(search, _)| search);
        running.or_else(|| {
            self.suspended.iter_mut().map(|(_, search)| search).find(|search| search.id == id)
        })
    }

    /// Takes the incomplete search `search_id`, or else the latest one for `text` that has no reader,
    /// and asks for its next page.
    fn resume_search(
        &mut self,
        context: &mut Context,
        text: &str,
        SearchOptions { search_id, is_network_only, .. }: SearchOptions,
    ) -> Result<Search, QueryError> {
        let is_requested = |search: &Search| {
            search.text == text
                && search.is_network_only == is_network_only
                && search.can_continue()
                && search_id.is_none_or(|id| id == search.id.0)
        };
        let running = self.running.values().rfind(|(search, subscriber)| {
            is_requested(search) && (search_id.is_some() || subscriber.sender.is_disconnected())
        });
        let mut search = match running.map(|(search, _)| search.id) {
            Some(id) => self.running.remove(&id).map(|(search, _)| search),
            None => (self.suspended.iter().rposition(|(_, search)| is_requested(search)))
                .and_then(|index| self.suspended.remove(index))
                .map(|(_, search)| search),
        }
        .ok_or(QueryError::NoSearchToContinue)?;
        search.results.start_continuation(search_id.is_some());
        if context.protocol.continue_search(context.time, search.id) {
            search.paging_state = Some(PagingState::Paging);
        } else if search.paging_state == Some(PagingState::Incomplete) {
            search.results.mark_exhausted();
        }
        Ok(search)
    }

    /// Sends what has changed in a running search, and ends its stream if the time has come.
    fn publish_updates(&mut self, context: &mut Context, id: SearchId) {
        let Some((search, subscriber)) = self.running.get_mut(&id) else { return };
        let now = context.now;
        search.signers.poll_hits(context).into_iter().for_each(|hit| search.results.add_hit(hit));
        let mut state = search.get_state(context.protocol.get_active_entry().is_some());
        let is_waiting =
            matches!(state, SearchState::Searching | SearchState::Paging | SearchState::Confirming);
        if is_waiting && subscriber.reported_state == Some(SearchState::Offline) {
            // The time without an entry must not count, or the search would end before any answer.
            let [min_duration, max_duration] = subscriber.durations;
            subscriber.earliest_end = Some(now + min_duration);
            subscriber.latest_end = now + max_duration;
        }
        subscriber.earliest_end.take_if(|end| *end <= now);
        let is_final =
            subscriber.latest_end <= now || (subscriber.earliest_end.is_none() && !is_waiting);
        if is_final && is_waiting {
            state = SearchState::Incomplete;
        }
        if is_final {
            search.cancel_lookups(context);
        }
        let has_changed = subscriber.reported_state.replace(state) != Some(state);
        let order = subscriber.poll_order(now, &mut search.results, has_changed || is_final);

        let mut is_connected = !subscriber.sender.is_disconnected();
        while let Some(result) = search.results.poll_change() {
            self.claims.insert(now, result.file.clone());
            is_connected &= subscriber.sender.send(SearchUpdate::Result(Box::new(result)));
        }
        if let Some(order) = order {
            let has_no_results = search.results.is_empty() && (is_final || !is_waiting);
            let recent_files = self.claims.iter_newest_first();
            let suggestions = if has_no_results && !search.is_network_only {
                suggestions::list_suggestions(context, search, recent_files)
            } else {
                Vec::new()
            };
            let can_continue = state == SearchState::Incomplete && search.can_continue();
            let progress = SearchProgress {
                search_id: id.0,
                state,
                is_final,
                can_continue,
                suggestions,
                order,
            };
            is_connected &= subscriber.sender.send(SearchUpdate::Progress(progress));
        }
        if is_final || !is_connected {
            self.end_search(context, id, state);
        }
    }

    fn end_search(&mut self, context: &mut Context, id: SearchId, state: SearchState) {
        let Some((mut search, _)) = self.running.remove(&id) else { return };
        search.cancel_lookups(context);
        let is_unfinished = match state {
            SearchState::Offline => search.paging_state.is_some(),
            _ => state == SearchState::Incomplete,
        };
        if !is_unfinished || !search.can_continue() {
            return context.protocol.stop_search(id);
        }
        context.protocol.pause_search(id);
        self.suspended.push_back((context.now + SUSPENSION_LIFETIME, search));
        if self.suspended.len() > MAX_SUSPENDED_COUNT
            && let Some((_, oldest)) = self.suspended.pop_front()
        {
            context.protocol.stop_search(oldest.id);
        }
    }
}

impl Subscriber {
    fn get_timeout(&self) -> Instant {
        self.order_at.into_iter().fold(self.earliest_end.unwrap_or(self.latest_end), Instant::min)
    }

    /// Returns the order of `results` if a progress item is due, and otherwise schedules one.
    fn poll_order(
        &mut self,
        now: Instant,
        results: &mut Results,
        is_due: bool,
    ) -> Option<Vec<SearchRow>> {
        if !self.reports_progress {
            return None;
        }
        if is_due || self.order_at.is_some_and(|order_at| order_at <= now) {
            self.order_at = None;
            return Some(results.update_order());
        }
        if results.has_changes() {
            let delay = ORDER_DELAY.max(ORDER_DELAY_PER_RESULT * results.len() as u32);
            self.order_at.get_or_insert(now + delay);
        }
        None
    }
}

impl Search {
    fn start(context: &mut Context, text: String, is_network_only: bool) -> Result<Self, Error> {
        // A query is not secret, so a link in one would tell every node what the user fetches.
        if !Link::find_all(&text)?.is_empty() {
            return Err(LinkError::UnexpectedLink.into());
        }
        let id = (context.protocol.start_scoped_search(context.time, &text, is_network_only))
            .map_err(QueryError::from)?;
        Ok(Self {
            id,
            results: Results::new(Query::parse(&text)),
            signers: Signers::default(),
            text,
            is_network_only,
            paging_state: None,
        })
    }

    fn get_timeout(&self, subscriber: &Subscriber) -> Instant {
        self.signers.poll_timeout().into_iter().fold(subscriber.get_timeout(), Instant::min)
    }

    fn cancel_lookups(&mut self, context: &mut Context) {
        self.signers.cancel_lookups(context).into_iter().for_each(|hit| self.results.add_hit(hit));
    }

    fn get_state(&self, is_online: bool) -> SearchState {
        match self.paging_state {
            Some(_) if is_online && self.signers.has_waiting_hits() => SearchState::Paging,
            Some(PagingState::Complete) if !self.results.has_omissions() => SearchState::Complete,
            Some(PagingState::Complete | PagingState::Incomplete) => SearchState::Incomplete,
            None | Some(PagingState::Paging | PagingState::Confirming) if !is_online => {
                SearchState::Offline
            }
            Some(PagingState::Paging) => SearchState::Paging,
            Some(PagingState::Confirming) => SearchState::Confirming,
            None => SearchState::Searching,
        }
    }

    /// A suspended search may have become complete, and still has results to deliver.
    fn can_continue(&self) -> bool {
        let has_pages = self.paging_state.is_some_and(|state| state != PagingState::Complete);
        (has_pages && !self.results.is_exhausted())
            || self.results.has_changes()
            || self.signers.has_waiting_hits()
    }
}
