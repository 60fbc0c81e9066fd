//! Sending the lists that this node's hits have named.
//!
//! A request has all that is needed to build its list again, so nothing is kept about it.

use std::task::Poll;

use rand::RngExt;

use super::replies::ReplyFinder;
use crate::endpoint::{Context, Path, Payload};
use crate::rate::TokenBucket;
use crate::route::Origin;
use crate::stats::DropReason;
use crate::wire::frame::{AccessToken, CircuitId, CircuitNonce, FrameKey, Ticket};
use crate::wire::list::{List, ListRequest};
use crate::wire::page::MAX_LISTED_COUNT;
use crate::wire::{Body, Cell, Kind, Marks, Reader};
use crate::{FileInfo, GroupClaim, GroupId, LinkId};

/// The share of the uplink that pages take at most.
const UPLINK_SHARE: f64 = 0.2;

/// The least burst of pages, in bytes. Otherwise a burst is one second of their rate.
const MIN_BURST: f64 = 64_000.0;

/// The bytes of the budget that long pages leave to short ones, beyond the burst. A download by hash may
/// need a short page, and a request for a long one costs its sender a thirtieth of what it takes.
const SHORT_PAGE_RESERVE: f64 = 32_000.0;

pub(crate) struct ListServer {
    byte_budget: TokenBucket,
    finder: ReplyFinder,
}

impl ListServer {
    pub(crate) fn new() -> Self {
        Self {
            byte_budget: TokenBucket::new(MIN_BURST, MIN_BURST + SHORT_PAGE_RESERVE),
            finder: ReplyFinder::new(),
        }
    }

    /// Answers a request with one page, unless the list has changed or the budget is spent.
    pub(crate) fn handle_request(
        &mut self,
        context: &mut Context<'_>,
        link: LinkId,
        origin: &Origin,
        mut cell: Cell,
    ) -> Result<(), DropReason> {
        let Cell { kind, label, counter, .. } = cell;
        let body = cell.body.as_mut_slice();
        let mut reader = Reader::new(body);
        let (ticket, nonce): (Ticket, CircuitNonce) = (reader.read_array()?, reader.read_array()?);
        let sealed_offset = body.len() - reader.into_rest().len();
        if CircuitId::derive(&ticket, &nonce).label != label {
            return Err(DropReason::UnknownCircuit);
        }
        let (token, grant) =
            AccessToken::redeem(context, ticket).ok_or(DropReason::InvalidTicket)?;
        if !context.router.is_issued_for(origin, token.ticket()) {
            return Err(DropReason::WrongRoute);
        }
        let key = FrameKey::derive(&token.secret, &[nonce]);
        let plaintext = key.open(kind, counter, &mut body[sealed_offset..]);
        let request = ListRequest::decode(plaintext.ok_or(DropReason::Unauthenticated)?)?;
        let range = request.id.get_page_range(request.page_index).ok_or(DropReason::Malformed)?;

        let rate = context.scheduler.get_uplink_rate() * UPLINK_SHARE;
        self.byte_budget.set_rate(rate, rate.max(MIN_BURST) + SHORT_PAGE_RESERVE);
        let (page_kind, page_len) = request.id.get_page_format();
        let reserve = if page_kind == Kind::ListPage { SHORT_PAGE_RESERVE } else { 0.0 };
        if self.byte_budget.refill(context.now) <= reserve {
            return Err(DropReason::OverLimit);
        }
        let Some(list) = self.find_list(context, grant.group, &request) else { return Ok(()) };

        // A replayed request gets a new nonce, and so never repeats a key.
        let own_nonce: CircuitNonce = context.rng.random();
        let mut body = Body::with_capacity(page_len + 2 * own_nonce.len());
        body.as_output().extend(own_nonce);
        body.as_output().extend(&list.0[range.clone()]);
        body.as_output().extend(std::iter::repeat_n(0, page_len - range.len()));
        let key = FrameKey::derive(&token.secret, &[nonce, own_nonce]);
        key.seal(page_kind, counter, &mut body, own_nonce.len());
        self.byte_budget.take(body.as_output().len() as f64);

        let hops = context.derive_source_hops(grant.group);
        let path = Path::from_reverse(link, cell.reverse, hops, context.rng);
        let payload = Payload { kind: page_kind, label, counter, marks: Marks::new(1.0), body };
        let delay = hops.sample_round_trip(context.rng);
        context.send(&path, token.ticket(), delay, payload);
        Ok(())
    }

    /// Returns the requested list of a directory, or description of a file, which may have several.
    fn find_list(
        &mut self,
        context: &mut Context<'_>,
        group: GroupId,
        request: &ListRequest,
    ) -> Option<List> {
        let hash = request.hash;
        if context.poll_membership(&GroupClaim { group, anchor: hash, hash }) != Poll::Ready(true) {
            return None;
        }
        let terms = request.terms.to_terms();
        let has_budget = !terms.is_empty() && self.finder.has_budget(context);
        if request.id.is_directory() {
            has_budget.then_some(())?;
            let (files, list) = self.finder.build_list(context, (group, hash), &terms)?;
            return (list.compute_id(files.len()) == request.id).then_some(list);
        }
        // A description from another store would link that store to the ticket's.
        let to_requested_list = |context: &mut Context<'_>, file: FileInfo| {
            let list = List::encode(std::slice::from_ref(&file)).0;
            (list.compute_id(1) == request.id && context.find_group(&file) == group).then_some(list)
        };
        let file = context.storage.find_by_locator(&hash.to_locator())?;
        if let Some(list) = to_requested_list(context, file) {
            return Some(list);
        }
        has_budget.then_some(())?;
        // A search returns one of a file's names at random, so it need not return the hit's again.
        let mut files = self.finder.list_descriptions(context, &hash).into_iter();
        if let Some(list) = files.find_map(|file| to_requested_list(context, file)) {
            return Some(list);
        }
        let files = self.finder.find_matches(context, &terms, MAX_LISTED_COUNT).files;
        let mut files = files.into_iter().filter(|file| file.hash == hash);
        files.find_map(|file| to_requested_list(context, file))
    }
}
