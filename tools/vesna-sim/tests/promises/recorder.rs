//! A log of everything that each node sends, and the check that none of it went astray.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use vesna_proto::wire::{Channel, SearchMessage};
use vesna_proto::{BreakReason, DownloadError, Event};
use vesna_sim::{Context, Interceptor, Message, MessageKind, Network, NodeId, Verdict};

/// The relay of a node, or its endpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Part {
    Relay(NodeId),
    Endpoint(NodeId),
}

/// A sender and a receiver.
pub(crate) type Hop = (Part, Part);

fn get_hop(sender: NodeId, receiver: NodeId, message: &Message) -> Hop {
    match message.get_channel() {
        Some(Channel::ToEntry) => (Part::Endpoint(sender), Part::Relay(receiver)),
        Some(Channel::ToClient) => (Part::Relay(sender), Part::Endpoint(receiver)),
        _ => (Part::Relay(sender), Part::Relay(receiver)),
    }
}

#[derive(Default)]
pub(crate) struct Recorder {
    /// For each query, when its body arrived and on which hop.
    pub(crate) received_queries: BTreeMap<u64, Vec<(Duration, Hop)>>,
    /// For each query, when it was first and last offered.
    pub(crate) offer_spans: BTreeMap<u64, (Duration, Duration)>,
    pub(crate) breaks: Vec<(Duration, BreakReason)>,
    pub(crate) first_result_at: Option<Duration>,
    /// How the node's last download ended.
    pub(crate) outcome: Option<Result<(), DownloadError>>,
    /// The query, the fingerprint and the hop of each hit that was sent.
    sent_hits: Vec<(u64, u64, Hop)>,
    /// For each circuit and each hop, when the first cell or error was sent.
    sent_labels: BTreeMap<(u64, Hop), Duration>,
}

impl Recorder {
    pub(crate) fn get(network: &Network, node: NodeId) -> &Self {
        network.node(node).get_interceptor().unwrap()
    }

    pub(crate) fn iter(network: &Network) -> impl Iterator<Item = (NodeId, &Self)> {
        (0..).zip(network.nodes()).filter_map(|(id, node)| Some((id, node.get_interceptor()?)))
    }
}

impl Interceptor for Recorder {
    fn on_receive(
        &mut self,
        context: &mut Context,
        friend: NodeId,
        message: &mut Message,
    ) -> Verdict {
        let hop = get_hop(friend, context.node, message);
        for id in message.list_queries().iter().map(|query| query.body.compute_id()) {
            self.received_queries.entry(id).or_default().push((context.now, hop));
        }
        Verdict::Pass
    }

    fn on_send(&mut self, context: &mut Context, friend: NodeId, message: &mut Message) -> Verdict {
        let (now, hop) = (context.now, get_hop(context.node, friend, message));
        if let Some(SearchMessage::Batch(batch)) = message.parse_search() {
            for id in batch.offers {
                self.offer_spans.entry(id).or_insert((now, now)).1 = now;
            }
        }
        match (message.get_kind(), message.get_label().zip(message.get_fingerprint())) {
            (MessageKind::Hit, Some((id, fingerprint))) => {
                self.sent_hits.push((id, fingerprint, hop))
            }
            (_, Some((label, _))) => drop(self.sent_labels.entry((label, hop)).or_insert(now)),
            (_, None) => {}
        }
        Verdict::Pass
    }

    fn on_event(&mut self, context: &mut Context, event: &Event) {
        match *event {
            Event::SearchResult { .. } => drop(self.first_result_at.get_or_insert(context.now)),
            Event::CircuitBroken { reason, .. } => self.breaks.push((context.now, reason)),
            Event::DownloadVerified { .. } => self.outcome = Some(Ok(())),
            Event::DownloadUnavailable { error, .. } => self.outcome = Some(Err(error)),
            Event::DownloadStarted { .. }
            | Event::SearchProgress { .. }
            | Event::Beacon(_)
            | Event::ContentFetched { .. }
            | Event::KeySaveFailed(_) => {}
        }
    }
}

/// Checks that every hit retraced its query, and that every circuit kept to the path of one hit.
///
/// Returns the number of hits and of circuits.
pub(crate) fn check_routing(network: &Network) -> (usize, usize) {
    let mut hit_paths: BTreeMap<u64, BTreeSet<Hop>> = BTreeMap::new();
    let mut circuits: BTreeMap<u64, BTreeSet<(Duration, Hop)>> = BTreeMap::new();
    for (_, recorder) in Recorder::iter(network) {
        for &(id, fingerprint, (sender, receiver)) in &recorder.sent_hits {
            let mut arrivals = recorder.received_queries.get(&id).into_iter().flatten();
            let is_retraced = arrivals.any(|&(_, hop)| hop == (receiver, sender));
            assert!(
                is_retraced,
                "{sender:?} sent a hit to {receiver:?}, which did not send the query"
            );
            hit_paths.entry(fingerprint).or_default().insert((sender, receiver));
        }
        for (&(label, hop), &sent_at) in &recorder.sent_labels {
            circuits.entry(label).or_default().insert((sent_at, hop));
        }
    }
    let mut paths_by_hop: BTreeMap<Hop, Vec<&BTreeSet<Hop>>> = BTreeMap::new();
    for path in hit_paths.values() {
        path.iter().for_each(|&hop| paths_by_hop.entry(hop).or_default().push(path));
    }
    for hops in circuits.values() {
        let &(_, (downloader, first_relay)) = hops.first().unwrap();
        let covers_circuit = |path: &&BTreeSet<Hop>| {
            path.iter().all(|&(sender, _)| sender != downloader)
                && hops.iter().all(|&(_, (a, b))| path.contains(&(a, b)) || path.contains(&(b, a)))
        };
        let mut paths = paths_by_hop.get(&(first_relay, downloader)).into_iter().flatten();
        assert!(paths.any(covers_circuit), "no hit took the path of the circuit {hops:?}");
    }
    (hit_paths.len(), circuits.len())
}
