//! A session that is up: its liveness, its acknowledgments and its rate.

mod send;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use vesna_proto::{Lane, LinkId};

pub(crate) use send::MAX_GRANT;

use crate::context::Context;
use crate::envelope::Envelope;
use crate::event::{Event, OfflineReason};
use crate::framing::get_stream_index;
use crate::mask::Trailer;
use crate::migration::Migration;
use crate::pacer::Pacer;
use crate::quic::AckCounters;
use crate::rate::{Load, RateController, Sample, Scope};
use crate::session::Session;
use crate::signal::Signal;
use crate::train::{REMEASURE_GROWTH, TrainReceiver, TrainReport, TrainSender};

/// A link is down when nothing has been acknowledged for this long. That also covers a path that
/// is dead in one direction.
const LINK_TIMEOUT: Duration = Duration::from_secs(5);

/// An idle link is pinged in any turn after the first interval, and wakes the node after the
/// second, so that the pings of all links share wake-ups.
const PING_INTERVALS: [Duration; 2] = [Duration::from_millis(1000), Duration::from_millis(1500)];

/// QUIC's timers run this much late, because a busy friend reads its socket only once a tick.
const TIMER_LAG: Duration = Duration::from_millis(50);

/// A link's rate until its first train has been reported: 6 Mbit/s.
const INITIAL_RATE: f64 = 750e3;

/// The lowest share of its download limit that a friend can impose: 8 kbit/s.
pub(crate) const MIN_FRIEND_LIMIT: f64 = 1e3;

/// How many trains in a row may give no final result.
const MAX_TRAIN_COUNT: u8 = 6;

pub(crate) struct Connection {
    pub(crate) link: LinkId,
    pub(crate) session: Session,
    pub(crate) controller: RateController,
    migration: Migration,
    pacer: Pacer,
    /// Keeps searches to half of `friend_limit`.
    search_pacer: Pacer,
    /// Our share of the friend's download limit, in IP bytes per second.
    friend_limit: f64,
    counters: AckCounters,
    in_flight_bytes: usize,
    /// An estimate of the bytes that QUIC holds unsent: lost data and this turn's bulk.
    quic_backlog: usize,
    /// The bytes of `quic_backlog` that may leave in this turn.
    grant: usize,
    /// Packets that must leave in this turn whatever the pacers say: pings and loss probes.
    forced_packet_count: usize,
    /// When the oldest packet arrived that we have not acknowledged.
    unacked_time: Option<Instant>,
    /// The message bytes that we have not acknowledged.
    unacked_len: usize,
    has_input: bool,
    last_ack_time: Instant,
    last_ping_time: Instant,
    last_send_time: Instant,
    train_sender: TrainSender,
    train_receiver: TrainReceiver,
    /// The trains that this link may still send to complete a measurement.
    remaining_train_count: u8,
    /// The capacity after the last measurement.
    measured_capacity: Option<f64>,
    /// Our address as the friend sees it.
    pub(crate) observed_address: Option<SocketAddr>,
    /// The last [`Signal::Addresses`] sent.
    pub(crate) advertisement: Option<Signal>,
}

impl Connection {
    pub(crate) fn new(now: Instant, link: LinkId, session: Session) -> Self {
        Self {
            link,
            counters: session.quic.get_ack_counters(),
            session,
            controller: RateController::new(now, INITIAL_RATE),
            migration: Migration::default(),
            pacer: Pacer::new(now, INITIAL_RATE),
            search_pacer: Pacer::new(now, INITIAL_RATE),
            friend_limit: f64::INFINITY,
            in_flight_bytes: 0,
            quic_backlog: 0,
            grant: 0,
            forced_packet_count: 1,
            unacked_time: None,
            unacked_len: 0,
            has_input: true,
            last_ack_time: now,
            last_ping_time: now,
            last_send_time: now,
            train_sender: TrainSender::default(),
            train_receiver: TrainReceiver::default(),
            remaining_train_count: MAX_TRAIN_COUNT,
            measured_capacity: None,
            observed_address: None,
            advertisement: None,
        }
    }

    pub(crate) fn get_address(&self) -> SocketAddr {
        self.session.addresses[0]
    }

    /// Returns the rate that this link could carry by itself, in IP bytes per second.
    pub(crate) fn get_capacity(&self) -> f64 {
        self.controller.get_capacity().min(self.friend_limit)
    }

    /// Takes the feedback of a packet that QUIC has authenticated. Returns whether the connection
    /// has moved to `source`.
    pub(crate) fn handle_trailer(
        &mut self,
        time: Instant,
        source: SocketAddr,
        trailer: Trailer,
        context: &mut Context,
    ) -> bool {
        self.has_input = true;
        self.unacked_time.get_or_insert(time);
        if let Some((departure, delay)) = self.session.delays.record_arrival(time, trailer) {
            let (send_time, delay) = (departure.time, delay.as_secs_f64());
            context.uplink.record_sample(
                self.link,
                Sample { send_time, sent_bytes: departure.node_bytes, delay },
            );
            // A link with few packets would take the other links' bursts for a queue of its own.
            let delay = (delay - departure.burst_delay).max(0.0);
            self.controller.record_sample(Sample {
                send_time,
                sent_bytes: departure.link_bytes,
                delay,
            });
        }
        if source == self.get_address() {
            self.migration.record_current(trailer.send_stamp);
        } else if self.migration.record_other(time, source, trailer.send_stamp) {
            self.session.addresses = vec![source];
            self.session.delays.reset_base();
            self.send_ping(time);
            return true;
        }
        false
    }

    /// Returns whether `envelope` belongs to this connection.
    pub(crate) fn handle_envelope(&mut self, time: Instant, envelope: Envelope<'_>) -> bool {
        match envelope {
            Envelope::Handshake(packet) if self.session.sealer.is_addressee(&packet) => {
                self.has_input |= self.session.handle_fragment(time, packet.fragment);
            }
            Envelope::Probe { serial, probe } if self.session.sealer.get_serial() == serial => {
                self.train_receiver.handle_probe(time, probe);
            }
            _ => return false,
        }
        true
    }

    /// Delivers what has arrived and runs the timers. Leaves signals in the session.
    pub(crate) fn advance(
        &mut self,
        now: Instant,
        context: &mut Context,
    ) -> Result<(), OfflineReason> {
        if self.session.handle_timeout(now.checked_sub(TIMER_LAG).unwrap_or(now)) {
            (self.forced_packet_count, self.has_input) = (2, true);
        }
        if std::mem::take(&mut self.has_input) {
            self.update_counters(context);
            self.read_lanes(now, context)?;
            self.session.poll_signals()?;
        }
        if let Some(report) = self.train_receiver.poll_report(now, &self.session.delays) {
            self.session.push_signal(&Signal::TrainReport(report));
        }
        if now >= self.last_ack_time + LINK_TIMEOUT {
            return Err(OfflineReason::NoReply);
        }
        if now >= self.last_ack_time.max(self.last_ping_time) + PING_INTERVALS[0] {
            self.send_ping(now);
        }
        Ok(())
    }

    /// Returns when a node that wakes on every arrival must run this link again.
    pub(crate) fn get_timeout(&mut self, context: &Context) -> Instant {
        let ping_time = self.last_ack_time.max(self.last_ping_time) + PING_INTERVALS[1];
        let quic_time = self.session.get_timeout().map(|time| time + TIMER_LAG);
        [quic_time, self.get_ack_time(context), self.train_receiver.get_report_time()]
            .into_iter()
            .flatten()
            .fold(ping_time.min(self.last_ack_time + LINK_TIMEOUT), Instant::min)
    }

    /// Pings the friend if nothing has been sent for `idle_time`, to get a delay sample.
    pub(crate) fn request_sample(&mut self, now: Instant, idle_time: Duration) {
        if now >= self.last_send_time + idle_time || now >= self.last_ack_time + 2 * idle_time {
            self.send_ping(now);
        }
    }

    pub(crate) fn end_epoch(&mut self, now: Instant, uplink_delay: Option<f64>) {
        let load = self.controller.end_epoch(now, Scope::Link { uplink_delay });
        let (capacity, peak) = (self.controller.get_capacity(), self.controller.get_peak());
        match load {
            // The other senders to this friend come and go, so a share that we lost is returned.
            Load::Light => {
                self.controller.set_estimates(peak.clamp(capacity, capacity * 1.05), peak)
            }
            Load::Congested => self.controller.set_estimates(capacity, peak * 0.995),
            Load::Full
                if self.measured_capacity.is_none_or(|old| capacity > REMEASURE_GROWTH * old) =>
            {
                self.measured_capacity = Some(capacity);
                self.restart_trains();
            }
            Load::Full | Load::Unknown => {}
        }
    }

    pub(crate) fn set_friend_limit(&mut self, bytes_per_s: u32) {
        self.friend_limit = f64::from(bytes_per_s).max(MIN_FRIEND_LIMIT);
    }

    pub(crate) fn restart_trains(&mut self) {
        self.remaining_train_count = MAX_TRAIN_COUNT;
    }

    pub(crate) fn handle_train_report(&mut self, report: TrainReport, context: &mut Context) {
        let result = self.train_sender.handle_report(report, &self.session.delays);
        context.uplink.handle_train_result(result);
        if let Some(result) = result.filter(|result| result.is_final) {
            // If our own line spread the train, the friend's line is at least that fast.
            let is_uplink_bound = result.rate > 0.8 * context.uplink.controller.get_capacity();
            let mut rate = result.rate * if is_uplink_bound { 1.2 } else { 1.0 };
            let mut peak = rate;
            if self.measured_capacity.is_some() {
                // A later train may have met other traffic, and the controller finds a real decrease.
                (rate, peak) = (
                    rate.max(self.controller.get_capacity()),
                    rate.max(self.controller.get_peak()),
                );
            }
            self.controller.set_estimates(rate, peak);
            self.measured_capacity = Some(rate);
            self.remaining_train_count = 0;
        }
    }

    fn send_ping(&mut self, now: Instant) {
        if let Some(connection) = &mut self.session.quic.connection {
            connection.ping();
        }
        self.last_ping_time = now;
        self.forced_packet_count = self.forced_packet_count.max(1);
    }

    fn update_counters(&mut self, context: &mut Context) {
        let old = std::mem::replace(&mut self.counters, self.session.quic.get_ack_counters());
        let acked_bytes = self.counters.acked_bytes - old.acked_bytes;
        let lost_bytes = self.counters.lost_bytes - old.lost_bytes;
        for controller in [&mut self.controller, &mut context.uplink.controller] {
            controller.usage.acked += acked_bytes as f64;
            controller.usage.lost += lost_bytes as f64;
        }
        self.quic_backlog += lost_bytes as usize;
        self.in_flight_bytes = match acked_bytes {
            0 => self.in_flight_bytes.saturating_sub(lost_bytes as usize),
            _ => self.counters.in_flight_bytes as usize,
        };
        self.last_ack_time = self.counters.last_ack_time.unwrap_or(self.last_ack_time);
    }

    fn read_lanes(&mut self, now: Instant, context: &mut Context) -> Result<(), OfflineReason> {
        let Session { quic, streams, .. } = &mut self.session;
        let Some(connection) = &mut quic.connection else { return Ok(()) };
        for lane in Lane::ALL {
            let deliver = |message| {
                context.events.push_back(Event::Message { link: self.link, lane, message })
            };
            let read_len = match get_stream_index(lane) {
                Some(index) => streams.read(connection, index, deliver)?,
                None => streams.read_bulk(connection, deliver)?,
            };
            self.unacked_len += read_len;
            if lane == Lane::Bulk && read_len > 0 {
                context.last_bulk_time = Some(now);
            }
        }
        Ok(())
    }
}
