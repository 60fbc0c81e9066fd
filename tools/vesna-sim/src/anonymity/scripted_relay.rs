//! A relay that forwards nothing, logs what its friends send, and sends what it is told to.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use foldhash::HashSet;
use vesna_proto::Lane;
use vesna_proto::wire::{
    Answer, Batch, Channel, MAX_LIST_LEN, Query, QueryId, Scope, SearchMessage, Target,
};

use crate::{Context, Interceptor, Message, NodeId, Verdict};

/// What a [`ScriptedRelay`] has received, each with its time and the friend that sent it.
#[derive(Default)]
pub struct Log {
    /// The offered IDs.
    pub offers: Vec<(Duration, NodeId, QueryId)>,
    /// The first copy of each query.
    pub queries: Vec<(Duration, NodeId, Query)>,
    /// The targets of the summaries.
    pub summaries: Vec<(Duration, NodeId, Target)>,
    /// Cells and errors.
    pub cells: Vec<(Duration, NodeId, Message)>,
    /// The answers to its own offers, and the time that each took. A second request counts as *send*.
    pub answers: Vec<(Duration, NodeId, Answer, Duration)>,
}

/// An offer, and the query that follows after `delay` if the friend requests it.
struct Offer {
    sent_at: Duration,
    query: Option<Box<Query>>,
    delay: Duration,
}

enum Step {
    Offer(QueryId, Offer),
    Send(Lane, Vec<u8>),
}

/// Takes the place of a node's relay. The node's endpoint works as before.
#[derive(Default)]
pub struct ScriptedRelay {
    /// Everything since the start, or since the caller took it.
    pub log: Log,
    /// Whether it requests and logs the first copy of each query.
    pub requests_queries: bool,
    /// By time, and then in the order of their insertion.
    steps: BTreeMap<(Duration, usize), (NodeId, Step)>,
    step_count: usize,
    unanswered: BTreeMap<NodeId, VecDeque<Offer>>,
    /// The offers that a friend may still request, if another friend is overdue.
    deferred: BTreeMap<(NodeId, QueryId), Offer>,
    requested_ids: HashSet<QueryId>,
}

impl ScriptedRelay {
    /// Offers `query` to `friend` at `time`, and delivers it `delay` after a request.
    pub fn offer_query(&mut self, time: Duration, friend: NodeId, query: &Query, delay: Duration) {
        let offer = Offer { sent_at: time, query: Some(Box::new(query.clone())), delay };
        self.add_step(time, friend, Step::Offer(query.body.compute_id(), offer));
    }

    /// Offers `id` to `friend` at `time`, and never delivers a query.
    pub fn offer_id(&mut self, time: Duration, friend: NodeId, id: QueryId) {
        let offer = Offer { sent_at: time, query: None, delay: Duration::ZERO };
        self.add_step(time, friend, Step::Offer(id, offer));
    }

    /// Becomes a client of `friend` at `time`, and asks for summaries of samples and locators.
    pub fn attach(&mut self, time: Duration, friend: NodeId) {
        let message = SearchMessage::Attach([Scope::SAMPLE, Scope::LOCATOR].into_iter().collect());
        self.send_message(time, friend, Channel::ToEntry, &message);
    }

    /// Sends a message of the search lane at `time`.
    pub fn send_message(
        &mut self,
        time: Duration,
        friend: NodeId,
        channel: Channel,
        message: &SearchMessage,
    ) {
        let mut bytes = message.encode();
        channel.write(&mut bytes);
        self.send_bytes(time, friend, Lane::Search, bytes);
    }

    /// Sends `bytes` at `time`.
    pub fn send_bytes(&mut self, time: Duration, friend: NodeId, lane: Lane, bytes: Vec<u8>) {
        self.add_step(time, friend, Step::Send(lane, bytes));
    }

    fn add_step(&mut self, time: Duration, friend: NodeId, step: Step) {
        self.step_count += 1;
        self.steps.insert((time, self.step_count), (friend, step));
    }

    fn send_batch(&mut self, time: Duration, friend: NodeId, batch: Batch) {
        self.send_message(time, friend, Channel::Relay, &SearchMessage::Batch(batch));
    }

    fn handle_answer(&mut self, now: Duration, friend: NodeId, offer: Offer, answer: Answer) {
        self.log.answers.push((now, friend, answer, now - offer.sent_at));
        match (answer, &offer.query) {
            (Answer::Send, Some(query)) => {
                let batch = Batch { queries: vec![Query::clone(query)], ..Batch::default() };
                self.send_batch(now + offer.delay, friend, batch);
            }
            (Answer::Later, Some(query)) => {
                self.deferred.insert((friend, query.body.compute_id()), offer);
            }
            _ => {}
        }
    }

    fn handle_batch(&mut self, now: Duration, friend: NodeId, batch: Batch) {
        self.log.offers.extend(batch.offers.iter().map(|&id| (now, friend, id)));
        self.log.queries.extend(batch.queries.into_iter().map(|query| (now, friend, query)));
        for answer in batch.answers {
            let Some(offer) = self.unanswered.entry(friend).or_default().pop_front() else { break };
            self.handle_answer(now, friend, offer, answer);
        }
        for id in batch.requests {
            if let Some(offer) = self.deferred.remove(&(friend, id)) {
                self.handle_answer(now, friend, offer, Answer::Send);
            }
        }
        let answer_offer = |id| match self.requests_queries && self.requested_ids.insert(id) {
            true => Answer::Send,
            false => Answer::Drop,
        };
        let answers: Vec<_> = batch.offers.into_iter().map(answer_offer).collect();
        if !answers.is_empty() {
            self.send_batch(now, friend, Batch { answers, ..Batch::default() });
        }
    }
}

impl Interceptor for ScriptedRelay {
    fn on_receive(
        &mut self,
        context: &mut Context,
        friend: NodeId,
        message: &mut Message,
    ) -> Verdict {
        let (now, channel) = (context.now, message.get_channel());
        match message.parse_search() {
            Some(SearchMessage::Batch(batch)) => self.handle_batch(now, friend, batch),
            Some(SearchMessage::Summaries(summaries)) => {
                self.log
                    .summaries
                    .extend(summaries.iter().map(|summary| (now, friend, summary.target)));
            }
            None if channel == Some(Channel::Relay) => {
                self.log.cells.push((now, friend, message.clone()))
            }
            _ => {}
        }
        if channel == Some(Channel::ToClient) { Verdict::Pass } else { Verdict::Drop }
    }

    fn on_iteration(&mut self, context: &mut Context) {
        let mut offers = BTreeMap::<NodeId, Vec<QueryId>>::new();
        while let Some(entry) = self.steps.first_entry().filter(|step| step.key().0 <= context.now)
        {
            match entry.remove() {
                (friend, Step::Send(lane, bytes)) => context.send(friend, lane, bytes),
                (friend, Step::Offer(id, offer)) => {
                    offers.entry(friend).or_default().push(id);
                    self.unanswered.entry(friend).or_default().push_back(offer);
                }
            }
        }
        for (friend, ids) in offers {
            for ids in ids.chunks(MAX_LIST_LEN) {
                let batch = Batch { offers: ids.to_vec(), ..Batch::default() };
                context.send(friend, Lane::Search, SearchMessage::Batch(batch).encode());
            }
        }
    }

    fn poll_timeout(&self) -> Option<Duration> {
        self.steps.first_key_value().map(|((time, _), _)| *time)
    }
}
