//! Fetching the lists that hits have named.
//!
//! Each distinct list is fetched once, from the first of its holders that answers. Anyone can forge
//! a hit, so a list that is never sent must not delay the others: requests are paced, but none
//! waits for the answer to another list's.
//!
//! An attempt that times out is *suspended*: it keeps its pages, still takes late ones, and resumes at
//! its first absent page when its holder is asked again. So a list arrives over a route of any round
//! trip, and no timeout depends on that of the hit, which would show a holder the searcher's distance.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;

use super::lists::{Delivery, DueList, Holder, ListStatus, Lists};
use crate::endpoint::{Context, Payload};
use crate::rate::TokenBucket;
use crate::route::Origin;
use crate::stats::DropReason;
use crate::wire::frame::{CircuitId, CircuitNonce, FrameKey};
use crate::wire::list::{List, ListId, ListRequest, get_text_len};
use crate::wire::{Body, Cell, Kind, Label, Marks, Target};
use crate::{ContentHash, FileInfo, SearchId, Time};

/// The time after which an attempt without a new page is suspended.
const PAGE_TIMEOUT: Duration = Duration::from_secs(4);

/// That time once a page has arrived twice, which shows that its request was repeated too early.
const SLOW_PAGE_TIMEOUT: Duration = Duration::from_secs(12);

/// The pages of one list that are requested at a time.
const WINDOW_LEN: usize = 4;

/// The share of the uplink that the first requests of attempts take at most, and their highest rate
/// per second and burst.
const UPLINK_SHARE: f64 = 0.15;
const MAX_ATTEMPT_RATE: f64 = 200.0;
const ATTEMPT_BURST: f64 = 24.0;

/// The bytes that a request takes of an uplink.
const REQUEST_LEN: f64 = 500.0;

/// The bytes of text that are delivered at a time, and the interval between those times. They are
/// parsed and ranked on the event loop, in about 2 µs each. A stall would show the searcher to its friends.
const MAX_DELIVERY_LEN: usize = 8192;
const DELIVERY_INTERVAL: Duration = Duration::from_millis(20);

/// The least bytes as which a delivered file counts.
const MIN_FILE_LEN: usize = 128;

/// What the hits of a list answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ListOwner {
    Search(SearchId),
    Locator(ContentHash),
}

impl ListOwner {
    pub(super) fn to_search(self) -> Option<SearchId> {
        match self {
            Self::Search(id) => Some(id),
            Self::Locator(_) => None,
        }
    }
}

type FetchKey = (ListOwner, ListId);

/// The requests to one holder for one list.
struct Attempt {
    key: FetchKey,
    holder: Holder,
    terms: Target,
    nonce: CircuitNonce,
    /// The parts of the list, by page index.
    pages: BTreeMap<u8, Vec<u8>>,
    /// The absent pages that have been requested since the attempt started or resumed.
    requested_indexes: Vec<u8>,
    timeout: Duration,
    /// `None` while the attempt is suspended.
    expires_at: Option<Time>,
}

pub(super) struct ListClient {
    owners: BTreeMap<ListOwner, Lists>,
    queue: BTreeSet<(DueList, ListOwner)>,
    attempts: BTreeMap<Label, Attempt>,
    /// The attempts of each list: at most one that runs, and one that is suspended.
    labels: BTreeSet<(FetchKey, Label)>,
    expiry_times: BTreeSet<(Time, Label)>,
    attempt_budget: TokenBucket,
    deliveries: VecDeque<(ListOwner, Delivery)>,
    deliver_at: Time,
}

impl ListClient {
    pub(super) fn new() -> Self {
        Self {
            owners: BTreeMap::new(),
            queue: BTreeSet::new(),
            attempts: BTreeMap::new(),
            labels: BTreeSet::new(),
            expiry_times: BTreeSet::new(),
            attempt_budget: TokenBucket::new(MAX_ATTEMPT_RATE, ATTEMPT_BURST),
            deliveries: VecDeque::new(),
            deliver_at: Time::ZERO,
        }
    }

    /// Records that `holder` has a list for a query with `terms`. See [`Lists::defer_if`] for `is_broad`.
    pub(super) fn add_holder(
        &mut self,
        (owner, id): FetchKey,
        terms: Target,
        holder: Holder,
        is_broad: impl FnOnce(usize) -> bool,
        rng: &mut StdRng,
    ) {
        self.owners.entry(owner).or_insert_with(|| Lists::new(terms)).defer_if(is_broad);
        let delivery = self.update_lists(owner, |lists| lists.add_holder(id, holder, rng));
        self.deliveries.extend(delivery.flatten().map(|delivery| (owner, delivery)));
    }

    /// Returns the next files that are due to be reported.
    pub(super) fn poll_delivery(&mut self, now: Time) -> Option<(ListOwner, Delivery)> {
        let (owner, first) = self.deliveries.front_mut().filter(|_| self.deliver_at <= now)?;
        let (mut file_count, mut len) = (0, 0);
        while let Some(file) = first.files.get(file_count).filter(|_| len < MAX_DELIVERY_LEN) {
            len += get_text_len(file).max(MIN_FILE_LEN);
            file_count += 1;
        }
        // Short deliveries follow each other at once, until they add up to a long one.
        let earliest = self.deliver_at.max(Time::from_micros(
            now.as_micros().saturating_sub(DELIVERY_INTERVAL.as_micros() as u64),
        ));
        self.deliver_at = earliest + DELIVERY_INTERVAL * len as u32 / MAX_DELIVERY_LEN as u32;
        if file_count == first.files.len() {
            return self.deliveries.pop_front();
        }
        let (files, holders) = (first.files.drain(..file_count).collect(), first.holders.clone());
        Some((*owner, Delivery { directory_list: first.directory_list, files, holders }))
    }

    /// Calls [`Lists::renew_allowance`] for `owner`.
    pub(super) fn renew_allowance(&mut self, owner: ListOwner) -> Vec<ContentHash> {
        self.update_lists(owner, Lists::renew_allowance).unwrap_or_default()
    }

    pub(super) fn get_status(&self, owner: ListOwner) -> ListStatus {
        match self.owners.get(&owner) {
            Some(_) if self.deliveries.iter().any(|(other, _)| *other == owner) => {
                ListStatus::Pending
            }
            lists => lists.map_or(ListStatus::Complete, Lists::get_status),
        }
    }

    pub(super) fn is_exhausted(&self, owner: ListOwner) -> bool {
        self.owners.get(&owner).is_some_and(Lists::is_exhausted)
    }

    pub(super) fn count_bytes(&self, owner: ListOwner) -> usize {
        self.owners.get(&owner).map_or(0, Lists::count_bytes)
    }

    pub(super) fn has_owner(&self, owner: ListOwner) -> bool {
        self.owners.contains_key(&owner)
    }

    /// Forgets the lists of `owner`.
    pub(super) fn remove_owner(&mut self, owner: ListOwner) {
        self.deliveries.retain(|(other, _)| *other != owner);
        if self.owners.remove(&owner).is_some_and(|lists| lists.get_status() == ListStatus::Pending)
        {
            self.queue.retain(|&(_, other)| other != owner);
            self.attempts.retain(|_, attempt| attempt.key.0 != owner);
            self.labels.retain(|((other, _), _)| *other != owner);
            self.expiry_times.retain(|(_, label)| self.attempts.contains_key(label));
        }
    }

    /// Handles a page. If that ends an attempt, returns its owner.
    pub(super) fn handle_page(
        &mut self,
        context: &mut Context<'_>,
        origin: &Origin,
        mut cell: Cell,
    ) -> Result<Option<ListOwner>, DropReason> {
        let Cell { kind, label, counter, .. } = cell;
        if !context.router.is_issued_for(origin, &label.to_be_bytes()) {
            return Err(DropReason::WrongRoute);
        }
        let attempt = self.attempts.get_mut(&label).ok_or(DropReason::UnknownCircuit)?;
        let (owner, id) = attempt.key;
        let (nonce, sealed) =
            cell.body.as_mut_slice().split_first_chunk_mut().ok_or(DropReason::Malformed)?;
        let frame_key = FrameKey::derive(&attempt.holder.token.secret, &[attempt.nonce, *nonce]);
        let page = frame_key.open(kind, counter, sealed).ok_or(DropReason::Unauthenticated)?;
        let page_index = u8::try_from(counter).map_err(|_| DropReason::Malformed)?;
        let part = id.get_page_range(page_index).and_then(|range| page.get(..range.len()));
        let part = part.ok_or(DropReason::Malformed)?;
        if attempt.pages.contains_key(&page_index) {
            attempt.timeout = SLOW_PAGE_TIMEOUT;
            return Err(DropReason::Replayed);
        }
        attempt.pages.insert(page_index, part.to_vec());
        attempt.requested_indexes.retain(|&index| index != page_index);
        if attempt.pages.len() < id.count_pages().into() {
            let expires_at = attempt.send_requests(context, label);
            if let Some(old) = attempt.expires_at.as_mut() {
                self.expiry_times.remove(&(std::mem::replace(old, expires_at), label));
                self.expiry_times.insert((expires_at, label));
            }
            self.update_lists(owner, |lists| lists.record_page(id));
            return Ok(None);
        }
        let list = List(std::mem::take(&mut attempt.pages).into_values().flatten().collect());
        let is_running = attempt.expires_at.is_some();
        self.remove_attempt(label);
        let files = List::decode(&list.0, id.get_max_decompressed_len()).ok();
        let files = files.filter(|files| list.compute_id(files.len()) == id);
        if is_running || files.is_some() {
            self.end_attempt((owner, id), files);
        }
        Ok(Some(owner))
    }

    /// Ends the attempts that have timed out and starts new ones. Returns the owners of the former.
    pub(super) fn handle_timeout(&mut self, context: &mut Context<'_>) -> BTreeSet<ListOwner> {
        let mut owners = BTreeSet::new();
        while let Some(&(_, label)) = self.expiry_times.first().filter(|(at, _)| *at <= context.now)
        {
            self.expiry_times.pop_first();
            owners.extend(self.suspend_attempt(label));
        }
        let rate = context.scheduler.get_uplink_rate() * UPLINK_SHARE / REQUEST_LEN;
        self.attempt_budget.set_rate(rate.clamp(1.0, MAX_ATTEMPT_RATE), ATTEMPT_BURST);
        while !self.queue.is_empty()
            && self.attempt_budget.try_take_one(context.now)
            && let Some((due, owner)) = self.queue.pop_first()
        {
            self.start_attempt(context, (owner, due.id));
        }
        owners
    }

    pub(super) fn poll_timeout(&self) -> Option<Time> {
        let start_time = (!self.queue.is_empty()).then(|| self.attempt_budget.get_ready_time(1.01));
        let delivery_time = (!self.deliveries.is_empty()).then_some(self.deliver_at);
        let expiry_time = self.expiry_times.first().map(|&(at, _)| at);
        [expiry_time, start_time, delivery_time].into_iter().flatten().min()
    }

    pub(super) fn count_records(&self) -> usize {
        self.owners.len()
    }

    /// Applies `change` to the lists of `owner`, and queues those that it makes due.
    fn update_lists<T>(
        &mut self,
        owner: ListOwner,
        change: impl FnOnce(&mut Lists) -> T,
    ) -> Option<T> {
        let lists = self.owners.get_mut(&owner)?;
        let result = change(lists);
        self.queue.extend(lists.due.drain(..).map(|due| (due, owner)));
        Some(result)
    }

    /// Returns the labels of the attempts for `key`.
    fn list_labels(&self, key: FetchKey) -> Vec<Label> {
        self.labels.range((key, Label::MIN)..=(key, Label::MAX)).map(|&(_, label)| label).collect()
    }

    fn remove_attempt(&mut self, label: Label) {
        if let Some(Attempt { key, expires_at, .. }) = self.attempts.remove(&label) {
            self.labels.remove(&(key, label));
            expires_at.inspect(|&expires_at| _ = self.expiry_times.remove(&(expires_at, label)));
        }
    }

    /// Calls [`Lists::end_attempt`], and removes the attempts of a list that has arrived or failed.
    fn end_attempt(&mut self, key @ (owner, id): FetchKey, files: Option<Vec<FileInfo>>) {
        let delivery = self.update_lists(owner, |lists| lists.end_attempt(id, files));
        self.deliveries.extend(delivery.flatten().map(|delivery| (owner, delivery)));
        if !self.owners.get(&owner).is_some_and(|lists| lists.is_pending(id)) {
            self.list_labels(key).into_iter().for_each(|label| self.remove_attempt(label));
        }
    }

    /// Suspends an attempt that has timed out, and returns its owner. Of two suspended ones, that with
    /// more pages stays, or else the older, whose pages are due first.
    fn suspend_attempt(&mut self, label: Label) -> Option<ListOwner> {
        let attempt = self.attempts.get_mut(&label)?;
        attempt.expires_at = None;
        let (key, page_count) = (attempt.key, attempt.pages.len());
        if let Some(other) = self.list_labels(key).into_iter().find(|&other| other != label) {
            let is_ahead = page_count > self.attempts.get(&other)?.pages.len();
            self.remove_attempt(if is_ahead { other } else { label });
        }
        self.end_attempt(key, None);
        Some(key.0)
    }

    fn start_attempt(
        &mut self,
        context: &mut Context<'_>,
        key @ (owner, id): FetchKey,
    ) -> Option<()> {
        let lists = self.owners.get_mut(&owner)?;
        let holder = lists.start_attempt(id)?;
        let terms = lists.terms;
        let mut suspended = self.list_labels(key).into_iter().flat_map(|it| self.attempts.get(&it));
        let resumed = suspended.find(|attempt| attempt.holder.token.ticket == holder.token.ticket);
        let nonce = resumed.map_or_else(|| context.rng.random(), |attempt| attempt.nonce);
        let label = CircuitId::derive(&holder.token.ticket, &nonce).label;
        let attempt = self.attempts.entry(label).or_insert_with(|| Attempt {
            key,
            holder,
            terms,
            nonce,
            pages: BTreeMap::new(),
            requested_indexes: Vec::new(),
            timeout: PAGE_TIMEOUT,
            expires_at: None,
        });
        attempt.requested_indexes.clear();
        let expires_at = attempt.send_requests(context, label);
        attempt.expires_at = Some(expires_at);
        self.expiry_times.insert((expires_at, label));
        self.labels.insert((key, label));
        Some(())
    }
}

impl Attempt {
    /// Requests the pages that the window has room for, and returns when they are overdue.
    fn send_requests(&mut self, context: &mut Context<'_>, label: Label) -> Time {
        let (id, Holder { token, path, .. }) = (self.key.1, &self.holder);
        // The request must not show the true round trip to the sender of the hit or the page.
        let delay = path.hops.sample_round_trip(context.rng);
        while self.requested_indexes.len() < WINDOW_LEN
            && let Some(page_index) = (0..id.count_pages()).find(|index| {
                !self.pages.contains_key(index) && !self.requested_indexes.contains(index)
            })
        {
            let kind = Kind::ListRequest;
            let mut body = Body::with_capacity(0);
            body.as_output().extend([&token.ticket[..], &self.nonce].concat());
            let sealed_offset = body.as_mut_slice().len();
            ListRequest { id, hash: self.holder.hash, terms: self.terms, page_index }
                .encode(body.as_output());
            let counter = page_index.into();
            FrameKey::derive(&token.secret, &[self.nonce]).seal(
                kind,
                counter,
                &mut body,
                sealed_offset,
            );
            let payload = Payload { kind, label, counter, marks: Marks::new(1.0), body };
            context.send(path, &label.to_be_bytes(), delay, payload);
            self.requested_indexes.push(page_index);
        }
        context.now + delay + self.timeout
    }
}
