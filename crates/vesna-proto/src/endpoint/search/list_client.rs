//! Fetching the lists that hits have named and had no room for.
//!
//! Each distinct list is fetched once, from the first of its holders that answers. Anyone can forge
//! a hit, so a list that is never sent must not delay the others: requests are paced, but none
//! waits for the answer to another list's.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::RngExt;

use crate::endpoint::transfer::{AccessToken, DropReason};
use crate::endpoint::{Context, Path, Payload};
use crate::rate::TokenBucket;
use crate::route::Origin;
use crate::terms::list_fields;
use crate::wire::frame::{CircuitId, CircuitNonce, FrameKey};
use crate::wire::list::{List, ListId, ListRequest, MAX_DECOMPRESSED_LEN};
use crate::wire::{Body, Cell, Kind, Label, Marks, Target};
use crate::{ContentHash, FileInfo, SearchId, Time};

/// The time after which an attempt without a new page fails.
const PAGE_TIMEOUT: Duration = Duration::from_secs(4);

/// The attempts that a list gets beyond one for each of its holders.
const EXTRA_ATTEMPT_COUNT: usize = 3;

/// The pages of one list that are requested at a time.
const WINDOW_LEN: u8 = 4;

/// The share of the uplink that the first requests of attempts take at most, and their highest rate
/// per second and burst.
const UPLINK_SHARE: f64 = 0.15;
const MAX_ATTEMPT_RATE: f64 = 200.0;
const ATTEMPT_BURST: f64 = 24.0;

/// The bytes that a request takes of an uplink.
const REQUEST_LEN: f64 = 500.0;

/// The most holders that wait for one list. A download keeps no more.
const MAX_HOLDER_COUNT: usize = 16;

/// The most lists of one owner, and the most bytes of text that they deliver, each counted for each
/// of its holders.
const MAX_LIST_COUNT: usize = 8192;
const MAX_TEXT_LEN: usize = 4 << 20;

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

/// What a hit provides besides its descriptions.
#[derive(Clone)]
pub(super) struct Holder {
    /// The file that the access token is for.
    pub(super) hash: ContentHash,
    pub(super) token: AccessToken,
    pub(super) path: Path,
    pub(super) marks: Marks,
    pub(super) arrived_at: Time,
    /// The distinct hits for that file that the query has had.
    pub(super) source_count: u32,
}

/// A list, and the holders for which it has not been delivered before.
pub(super) struct Delivery {
    pub(super) files: Vec<FileInfo>,
    pub(super) holders: Vec<Holder>,
}

/// The state of all lists of one owner.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ListStatus {
    Pending,
    Complete,
    /// No holder has sent some list, or a limit was reached.
    Incomplete,
}

type FetchKey = (ListOwner, ListId);

struct OwnerLists {
    terms: Target,
    fetches: BTreeMap<ListId, Fetch>,
    pending_count: usize,
    failed_count: usize,
    text_len: usize,
    is_over_limit: bool,
}

struct Fetch {
    /// The owner's lists that were named earlier.
    index: usize,
    /// The first one is asked next.
    holders: VecDeque<Holder>,
    attempt_count: usize,
    state: FetchState,
}

enum FetchState {
    Pending,
    Fetched(Vec<FileInfo>),
    Failed,
}

/// The requests to one holder for one list.
struct Attempt {
    key: FetchKey,
    holder: Holder,
    terms: Target,
    nonce: CircuitNonce,
    /// The parts of the list, by page index.
    pages: BTreeMap<u8, Vec<u8>>,
    requested_count: u8,
    expires_at: Time,
}

pub(super) struct ListClient {
    owners: BTreeMap<ListOwner, OwnerLists>,
    /// The fetches that wait for an attempt, by their attempt counts and indexes.
    queue: BTreeSet<(usize, usize, FetchKey)>,
    attempts: BTreeMap<Label, Attempt>,
    expiry_times: BTreeSet<(Time, Label)>,
    attempt_budget: TokenBucket,
}

impl ListClient {
    pub(super) fn new() -> Self {
        Self {
            owners: BTreeMap::new(),
            queue: BTreeSet::new(),
            attempts: BTreeMap::new(),
            expiry_times: BTreeSet::new(),
            attempt_budget: TokenBucket::new(MAX_ATTEMPT_RATE, ATTEMPT_BURST),
        }
    }

    /// Records that `holder` has a list for a query with `terms`. Returns the list if it is known.
    pub(super) fn add_holder(
        &mut self,
        key @ (owner, id): FetchKey,
        terms: Target,
        holder: Holder,
    ) -> Option<Delivery> {
        let lists = self.owners.entry(owner).or_insert_with(|| OwnerLists::new(terms));
        let index = lists.fetches.len();
        if index == MAX_LIST_COUNT && !lists.fetches.contains_key(&id) {
            lists.is_over_limit = true;
            return None;
        }
        let fetch = lists.fetches.entry(id).or_insert_with(|| {
            lists.failed_count += 1;
            Fetch { index, holders: VecDeque::new(), attempt_count: 0, state: FetchState::Failed }
        });
        match &fetch.state {
            FetchState::Fetched(files) => {
                let files = files.clone();
                return lists.charge_delivery(Delivery { files, holders: vec![holder] });
            }
            FetchState::Pending => {
                fetch.holders.truncate(MAX_HOLDER_COUNT - 1);
                fetch.holders.push_back(holder);
            }
            FetchState::Failed => {
                fetch.holders = [holder].into();
                self.restart_fetch(key);
            }
        }
        None
    }

    /// Asks again for the lists of `owner` that have failed.
    pub(super) fn retry_failed(&mut self, owner: ListOwner) {
        let fetches = self.owners.get(&owner).into_iter().flat_map(|lists| &lists.fetches);
        let failed = fetches.filter(|(_, fetch)| matches!(fetch.state, FetchState::Failed));
        for id in Vec::from_iter(failed.map(|(&id, _)| id)) {
            self.restart_fetch((owner, id));
        }
    }

    pub(super) fn get_status(&self, owner: ListOwner) -> ListStatus {
        match self.owners.get(&owner) {
            Some(lists) if lists.pending_count > 0 => ListStatus::Pending,
            Some(lists) if lists.failed_count > 0 || lists.is_over_limit => ListStatus::Incomplete,
            _ => ListStatus::Complete,
        }
    }

    pub(super) fn has_owner(&self, owner: ListOwner) -> bool {
        self.owners.contains_key(&owner)
    }

    /// Forgets the lists of `owner`.
    pub(super) fn remove_owner(&mut self, owner: ListOwner) {
        if self.owners.remove(&owner).is_some_and(|lists| lists.pending_count > 0) {
            self.queue.retain(|&(.., (other, _))| other != owner);
            self.attempts.retain(|_, attempt| attempt.key.0 != owner);
            self.expiry_times.retain(|(_, label)| self.attempts.contains_key(label));
        }
    }

    /// Handles a page. If that ends an attempt, returns its owner and what it delivers.
    pub(super) fn handle_page(
        &mut self,
        context: &mut Context<'_>,
        origin: &Origin,
        mut cell: Cell,
    ) -> Result<Option<(ListOwner, Option<Delivery>)>, DropReason> {
        let Cell { kind, label, counter, .. } = cell;
        if !context.router.is_issued_for(origin, &label.to_be_bytes()) {
            return Err(DropReason::WrongRoute);
        }
        let attempt = self.attempts.get_mut(&label).ok_or(DropReason::UnknownCircuit)?;
        let key @ (owner, id) = attempt.key;
        let (nonce, sealed) =
            cell.body.as_mut_slice().split_first_chunk_mut().ok_or(DropReason::Malformed)?;
        let frame_key = FrameKey::derive(&attempt.holder.token.secret, &[attempt.nonce, *nonce]);
        let page = frame_key.open(kind, counter, sealed).ok_or(DropReason::Unauthenticated)?;
        let page_index = u8::try_from(counter).map_err(|_| DropReason::Malformed)?;
        let part = id.get_page_range(page_index).and_then(|range| page.get(..range.len()));
        let part = part.ok_or(DropReason::Malformed)?;
        if attempt.pages.contains_key(&page_index) {
            return Err(DropReason::Replayed);
        }
        attempt.pages.insert(page_index, part.to_vec());
        self.expiry_times.remove(&(attempt.expires_at, label));
        if attempt.pages.len() < id.count_pages().into() {
            attempt.send_requests(context, label);
            self.expiry_times.insert((attempt.expires_at, label));
            return Ok(None);
        }
        let list = List(std::mem::take(&mut attempt.pages).into_values().flatten().collect());
        self.attempts.remove(&label);
        let files = List::decode(&list.0, MAX_DECOMPRESSED_LEN).ok();
        Ok(Some((owner, self.end_attempt(key, files.filter(|_| list.compute_id() == id)))))
    }

    /// Ends the attempts that have timed out and starts new ones. Returns the owners of the former.
    pub(super) fn handle_timeout(&mut self, context: &mut Context<'_>) -> BTreeSet<ListOwner> {
        let mut owners = BTreeSet::new();
        while let Some(&(_, label)) = self.expiry_times.first().filter(|(at, _)| *at <= context.now)
        {
            self.expiry_times.pop_first();
            if let Some(Attempt { key, .. }) = self.attempts.remove(&label) {
                self.end_attempt(key, None);
                owners.insert(key.0);
            }
        }
        let rate = context.scheduler.get_uplink_rate() * UPLINK_SHARE / REQUEST_LEN;
        self.attempt_budget.set_rate(rate.clamp(1.0, MAX_ATTEMPT_RATE), ATTEMPT_BURST);
        while !self.queue.is_empty()
            && self.attempt_budget.try_take_one(context.now)
            && let Some((.., key)) = self.queue.pop_first()
        {
            self.start_attempt(context, key);
        }
        owners
    }

    pub(super) fn poll_timeout(&self) -> Option<Time> {
        let start_time = (!self.queue.is_empty()).then(|| self.attempt_budget.get_ready_time(1.01));
        self.expiry_times.first().map(|&(at, _)| at).into_iter().chain(start_time).min()
    }

    pub(super) fn count_records(&self) -> usize {
        self.owners.len()
    }

    /// Queues a fetch that has failed.
    fn restart_fetch(&mut self, key @ (owner, id): FetchKey) -> Option<()> {
        let lists = self.owners.get_mut(&owner)?;
        let fetch = lists.fetches.get_mut(&id)?;
        (fetch.state, fetch.attempt_count) = (FetchState::Pending, 0);
        lists.failed_count -= 1;
        lists.pending_count += 1;
        self.queue.insert((0, fetch.index, key));
        Some(())
    }

    fn start_attempt(
        &mut self,
        context: &mut Context<'_>,
        key @ (owner, id): FetchKey,
    ) -> Option<()> {
        let lists = self.owners.get_mut(&owner)?;
        let fetch = lists.fetches.get_mut(&id)?;
        let holder = fetch.holders.front()?.clone();
        fetch.holders.rotate_left(1);
        fetch.attempt_count += 1;
        let nonce: CircuitNonce = context.rng.random();
        let label = CircuitId::derive(&holder.token.ticket, &nonce).label;
        let mut attempt = Attempt {
            key,
            holder,
            terms: lists.terms,
            nonce,
            pages: BTreeMap::new(),
            requested_count: 0,
            expires_at: context.now,
        };
        attempt.send_requests(context, label);
        self.expiry_times.insert((attempt.expires_at, label));
        self.attempts.insert(label, attempt);
        Some(())
    }

    /// Records the `files` that an attempt has fetched, or its failure.
    fn end_attempt(
        &mut self,
        key @ (owner, id): FetchKey,
        files: Option<Vec<FileInfo>>,
    ) -> Option<Delivery> {
        let lists = self.owners.get_mut(&owner)?;
        let fetch = lists.fetches.get_mut(&id)?;
        if files.is_none() && fetch.attempt_count < fetch.holders.len() + EXTRA_ATTEMPT_COUNT {
            self.queue.insert((fetch.attempt_count, fetch.index, key));
            return None;
        }
        lists.pending_count -= 1;
        let Some(files) = files else {
            fetch.state = FetchState::Failed;
            lists.failed_count += 1;
            return None;
        };
        let holders = std::mem::take(&mut fetch.holders).into();
        let delivery = lists.charge_delivery(Delivery { files, holders });
        let files = delivery.as_ref().map(|delivery| delivery.files.clone());
        lists.fetches.get_mut(&id)?.state = FetchState::Fetched(files.unwrap_or_default());
        delivery
    }
}

impl OwnerLists {
    fn new(terms: Target) -> Self {
        Self {
            terms,
            fetches: BTreeMap::new(),
            pending_count: 0,
            failed_count: 0,
            text_len: 0,
            is_over_limit: false,
        }
    }

    /// Returns `delivery`, unless its text exceeds the owner's limit.
    fn charge_delivery(&mut self, delivery: Delivery) -> Option<Delivery> {
        let text_len: usize = delivery.files.iter().flat_map(list_fields).map(str::len).sum();
        let total_len = self.text_len + text_len * delivery.holders.len();
        if total_len > MAX_TEXT_LEN {
            self.is_over_limit = true;
            return None;
        }
        self.text_len = total_len;
        Some(delivery)
    }
}

impl Attempt {
    /// Requests the pages that the window has room for, and restarts the timeout.
    fn send_requests(&mut self, context: &mut Context<'_>, label: Label) {
        let (id, Holder { token, path, .. }) = (self.key.1, &self.holder);
        // The request must not show the true round trip to the sender of the hit or the page.
        let delay = path.hops.draw_round_trip(context.rng);
        self.expires_at = context.now + delay + PAGE_TIMEOUT;
        while self.requested_count < id.count_pages().min(self.pages.len() as u8 + WINDOW_LEN) {
            let (kind, page_index) = (Kind::ListRequest, self.requested_count);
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
            self.requested_count += 1;
        }
    }
}
