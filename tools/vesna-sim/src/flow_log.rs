//! Where each circuit's data went and waited, and what each uplink carried.
//!
//! `bench/bottlenecks.py` joins these records with a history, to show what limited each fetch.

use std::collections::BTreeMap;

use serde::Serialize;
use vesna_proto::wire::{Channel, Label};

use crate::{Context, Interceptor, Message, MessageKind, NodeId, Verdict};

/// The data cells of one circuit at one node.
#[derive(Default, Serialize)]
struct Flow {
    source: NodeId,
    /// The friend that they were sent to. The downloader has none.
    next: Option<NodeId>,
    /// The links that they had crossed on arrival.
    hop_count: u8,
    cell_count: u32,
    /// The sum of their delay marks, each of which is the longest wait up to this node.
    delay_s: f64,
    first_s: f64,
    last_s: f64,
}

/// What an uplink is used for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Purpose {
    OwnData,
    RelayedData,
    Hits,
    Flood,
    Control,
}

/// The [`Interceptor`] that records one node's flows.
#[derive(Default, Serialize)]
pub struct FlowLog {
    /// The scenario's time 0 on the network's clock.
    #[serde(skip)]
    origin_s: f64,
    /// By label and position, since a route can cross a node twice.
    #[serde(serialize_with = "serialize_entries")]
    flows: BTreeMap<(Label, u8), Flow>,
    /// For each purpose, the bytes of the messages that were sent in each second.
    sent_bytes: BTreeMap<Purpose, Vec<usize>>,
}

impl FlowLog {
    /// Creates a log whose times count from `origin_s`.
    pub fn new(origin_s: f64) -> Self {
        Self { origin_s, ..Self::default() }
    }

    fn record_cell(&mut self, context: &Context, next: Option<NodeId>, message: &Message) {
        let header = message.parse_header().filter(|_| message.get_kind() == MessageKind::Data);
        let Some((label, marks)) = header.and_then(|it| Some((it.label, it.read_rest().ok()?.1)))
        else {
            return;
        };
        let (now_s, hop_count) = (
            context.now.as_secs_f64() - self.origin_s,
            message.hop_count - u8::from(next.is_some()),
        );
        let create_flow =
            || Flow { source: message.origin, next, hop_count, first_s: now_s, ..Flow::default() };
        let flow = self.flows.entry((label, hop_count)).or_insert_with(create_flow);
        flow.cell_count += 1;
        flow.delay_s += marks.get_queue_delay().as_secs_f64();
        flow.last_s = now_s;
    }
}

impl Interceptor for FlowLog {
    fn on_receive(&mut self, context: &mut Context, _: NodeId, message: &mut Message) -> Verdict {
        if message.get_channel() == Some(Channel::ToClient) {
            self.record_cell(context, None, message);
        }
        Verdict::Pass
    }

    fn on_send(&mut self, context: &mut Context, friend: NodeId, message: &mut Message) -> Verdict {
        let purpose = match message.get_kind() {
            MessageKind::Data if message.hop_count == 1 => Purpose::OwnData,
            MessageKind::Data => Purpose::RelayedData,
            MessageKind::Hit | MessageKind::List => Purpose::Hits,
            MessageKind::Batch | MessageKind::Client => Purpose::Flood,
            _ => Purpose::Control,
        };
        let second = (context.now.as_secs_f64() - self.origin_s) as usize;
        let series = self.sent_bytes.entry(purpose).or_default();
        series.resize(second + 1, 0);
        series[second] += message.bytes.len();
        self.record_cell(context, Some(friend), message);
        Verdict::Pass
    }
}

fn serialize_entries<S: serde::Serializer>(
    flows: &BTreeMap<(Label, u8), Flow>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(flows.iter().map(|((label, _), flow)| (label, flow)))
}
