//! What an observer sees of the circuits on its links.
//!
//! An end answers along the newest reverse route that it has received. So the observer finds its
//! own route in the answer, which gives both a round trip and the number of erased slots.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use vesna_proto::Lane;
use vesna_proto::wire::{Channel, Kind, Label, Marks, QueryRoute, Route};

use super::case::{Feature, Features, Role, Samples};
use super::fields::{count_erased_slots, is_same_route};
use crate::{Context, Interceptor, Message, NodeId, Verdict};

/// The time over which the peak rate is measured.
const RATE_WINDOW: Duration = Duration::from_secs(1);

/// Longer than any hit takes.
const HIT_TIMEOUT: Duration = Duration::from_secs(10);

/// One circuit on one link.
pub(super) struct Flow {
    /// The end that lies in the direction of the friend.
    pub(super) role: Role,
    /// Not visible to the observer: that end, and the other one.
    pub(super) user: Option<NodeId>,
    pub(super) other_end: Option<NodeId>,
    /// Whether it fetches a list, and not a file.
    pub(super) is_list: bool,
    /// The time from the query to the hit on whose route the circuit was opened.
    hit_delay: Option<Duration>,
    /// The reverse routes that were sent and have not returned.
    sent_routes: VecDeque<(Duration, Route)>,
    erased_slot_count: f32,
    round_trips: Vec<f32>,
    /// The times and lengths of the data cells in the last [`RATE_WINDOW`].
    window: VecDeque<(Duration, usize)>,
    peak_window_bytes: usize,
    marks: Vec<Marks>,
}

impl Flow {
    fn new(role: Role) -> Self {
        Self {
            role,
            user: None,
            other_end: None,
            is_list: false,
            hit_delay: None,
            sent_routes: VecDeque::new(),
            erased_slot_count: f32::NAN,
            round_trips: Vec::new(),
            window: VecDeque::new(),
            peak_window_bytes: 0,
            marks: Vec::new(),
        }
    }

    /// Combines the measurements of `flows`, which lead to one end. Each has its own peak rate.
    pub(super) fn merge<'a>(role: Role, flows: impl Iterator<Item = &'a Self>) -> Self {
        let mut merged = Self::new(role);
        for flow in flows {
            merged.hit_delay = merged.hit_delay.into_iter().chain(flow.hit_delay).min();
            merged.erased_slot_count = merged.erased_slot_count.min(flow.erased_slot_count);
            merged.round_trips.extend(&flow.round_trips);
            merged.peak_window_bytes = merged.peak_window_bytes.max(flow.peak_window_bytes);
            merged.marks.extend(&flow.marks);
        }
        merged
    }

    /// Writes what was measured on the circuit's cells.
    pub(super) fn write_features(&self, features: &mut Features) {
        use Feature::*;
        let round_trips: Samples = self.round_trips.iter().copied().collect();
        features[MinRoundTrip] = round_trips.get_min() - 2.0 * features[LinkDelay];
        features[MedianJitter] = round_trips.get_quantile(0.5) - round_trips.get_min();
        features[HighJitter] = round_trips.get_quantile(0.9) - round_trips.get_min();

        let collect_marks =
            |get: fn(Marks) -> f32| self.marks.iter().copied().map(get).collect::<Samples>();
        features[MaxSpareRate] =
            collect_marks(|marks| marks.get_spare_rate() as f32 * 8e-6).get_quantile(1.0);
        features[MeanQueueDelay] =
            collect_marks(|marks| marks.get_queue_delay().as_secs_f32()).compute_mean();
        features[PeakRate] = self.peak_window_bytes as f32 * 8e-6 / RATE_WINDOW.as_secs_f32();
    }

    /// Writes that, and what was measured on the routes and on the hit.
    pub(super) fn write_all_features(&self, features: &mut Features) {
        self.write_features(features);
        features[Feature::ErasedSlots] = self.erased_slot_count;
        features[Feature::MinHitDelay] =
            self.hit_delay.map_or(f32::NAN, |delay| delay.as_secs_f32());
    }

    fn record_returned_route(&mut self, now: Duration, route: &[u8]) {
        let index = self.sent_routes.iter().position(|(_, sent)| is_same_route(&sent.0, route));
        if let Some((sent_at, sent)) =
            index.and_then(|index| self.sent_routes.drain(..=index).next_back())
        {
            self.round_trips.push((now - sent_at).as_secs_f32());
            self.erased_slot_count = count_erased_slots(&sent.0, route);
        }
    }

    fn record_data(&mut self, now: Duration, marks: Marks, len: usize) {
        self.marks.push(marks);
        while self.window.pop_front_if(|(time, _)| now - *time >= RATE_WINDOW).is_some() {}
        self.window.push_back((now, len));
        let window_bytes = self.window.iter().map(|&(_, len)| len).sum();
        self.peak_window_bytes = self.peak_window_bytes.max(window_bytes);
    }
}

/// Logs the messages of some channels, and alters nothing.
pub(super) struct CircuitLog {
    /// By label and friend.
    pub(super) flows: BTreeMap<(Label, NodeId), Flow>,
    /// The channel that is logged when sending, and the one when receiving.
    channels: [Channel; 2],
    /// The routes of the queries that were sent.
    queries: VecDeque<(Duration, QueryRoute)>,
    /// The delay of each hit that was received, and its route to the source.
    hits: Vec<(Duration, Route)>,
    /// The time of each hit that was sent, and that route.
    sent_hits: Vec<(Duration, Route)>,
}

impl CircuitLog {
    /// Creates the log of a node's relay.
    pub(super) fn for_relay() -> Self {
        Self::new([Channel::Relay; 2])
    }

    /// Creates the log of a node's own circuits.
    pub(super) fn for_endpoint() -> Self {
        Self::new([Channel::ToEntry, Channel::ToClient])
    }

    fn new(channels: [Channel; 2]) -> Self {
        Self {
            flows: BTreeMap::new(),
            channels,
            queries: VecDeque::new(),
            hits: Vec::new(),
            sent_hits: Vec::new(),
        }
    }

    fn record_queries(&mut self, now: Duration, message: &Message) {
        while self.queries.pop_front_if(|(at, _)| now - *at > HIT_TIMEOUT).is_some() {}
        self.queries.extend(message.list_queries().into_iter().map(|query| (now, query.route)));
    }

    fn record_cell(
        &mut self,
        now: Duration,
        friend: NodeId,
        message: &Message,
        is_received: bool,
    ) -> Option<()> {
        let cell = message.parse_header()?;
        let (kind, (reverse, marks)) = (cell.kind?, cell.read_rest().ok()?);
        let find_time =
            |time: &Duration, route: &[u8]| is_same_route(route, cell.forward).then_some(*time);
        if kind == Kind::Hit && !is_received {
            self.sent_hits.push((now, reverse));
            return None;
        }
        if kind == Kind::Hit {
            let sent_at =
                self.queries.iter().find_map(|(time, route)| find_time(time, &route.0))?;
            self.hits.push((now - sent_at, reverse));
            return None;
        }
        let is_from_source =
            matches!(kind, Kind::Status | Kind::Data | Kind::ShortListPage | Kind::ListPage);
        let role = if is_from_source == is_received { Role::Source } else { Role::Downloader };
        let flow = self.flows.entry((cell.label, friend)).or_insert_with(|| Flow::new(role));
        if kind == Kind::Data {
            flow.record_data(now, marks, message.bytes.len());
        }
        flow.is_list |= kind == Kind::ListRequest;
        if is_received {
            // A searcher requests a list as soon as its hit arrives, which is a round trip too.
            if kind == Kind::ListRequest && flow.user.is_none() {
                let hit =
                    self.sent_hits.iter().find(|(_, route)| is_same_route(&route.0, cell.forward));
                flow.sent_routes.extend(hit.cloned());
            }
            flow.user = Some(message.origin);
            flow.record_returned_route(now, cell.forward);
        } else {
            flow.other_end = Some(message.origin);
            flow.sent_routes.push_back((now, reverse));
            if matches!(kind, Kind::Open | Kind::ListRequest) {
                flow.hit_delay = flow.hit_delay.or_else(|| {
                    self.hits.iter().find_map(|(delay, route)| find_time(delay, &route.0))
                });
            }
        }
        Some(())
    }
}

impl Interceptor for CircuitLog {
    fn on_receive(
        &mut self,
        context: &mut Context,
        friend: NodeId,
        message: &mut Message,
    ) -> Verdict {
        if message.get_channel() == Some(self.channels[1]) {
            self.record_cell(context.now, friend, message, true);
        }
        Verdict::Pass
    }

    fn on_send(&mut self, context: &mut Context, friend: NodeId, message: &mut Message) -> Verdict {
        if message.get_channel() == Some(self.channels[0]) {
            match message.lane {
                Lane::Search => self.record_queries(context.now, message),
                _ => _ = self.record_cell(context.now, friend, message, false),
            }
        }
        Verdict::Pass
    }
}
