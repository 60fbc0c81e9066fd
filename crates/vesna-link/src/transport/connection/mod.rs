//! A session that is up: its liveness, its acknowledgments and its rate.

mod send;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use vesna_proto::{Lane, LinkId};

pub(crate) use send::MAX_SEND_QUOTA;

use super::quic::endpoint::AckCounters;
use super::quic::envelope::Envelope;
use super::quic::framing::get_stream_index;
use super::quic::migration::Migration;
use super::quic::session::Session;
use super::signal::Signal;
use crate::congestion::capacity_probe::ProbeReceiver;
use crate::congestion::delay::Trailer;
use crate::congestion::path::{Feedback, Path};
use crate::context::Context;
use crate::event::{Event, OfflineReason};

/// A link is down when nothing has been acknowledged for this long. That also covers a path that
/// is dead in one direction.
const LINK_TIMEOUT: Duration = Duration::from_secs(5);

/// An idle link is pinged in any iteration after the first interval, and wakes the node after the
/// second, so that the pings of all links share wake-ups.
const PING_INTERVALS: [Duration; 2] = [Duration::from_millis(1000), Duration::from_millis(1500)];

/// QUIC's timers run this much late, because a busy friend reads its socket only once a tick.
const TIMER_LAG: Duration = Duration::from_millis(50);

pub(crate) struct Connection {
    pub(crate) link: LinkId,
    pub(crate) session: Session,
    pub(crate) path: Path,
    migration: Migration,
    counters: AckCounters,
    /// An estimate of the bytes that QUIC holds unsent: lost data and this iteration's bulk.
    quic_backlog: usize,
    /// The bytes of `quic_backlog` that may leave in this iteration.
    send_quota: usize,
    /// Packets that must leave in this iteration whatever the pacers say: pings and loss probes.
    forced_packet_count: usize,
    /// When the oldest packet arrived that we have not acknowledged.
    unacked_time: Option<Instant>,
    /// The message bytes that we have not acknowledged.
    unacked_len: usize,
    has_input: bool,
    last_ack_time: Instant,
    last_ping_time: Instant,
    last_send_time: Instant,
    probe_receiver: ProbeReceiver,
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
            path: Path::new(now, link),
            migration: Migration::default(),
            quic_backlog: 0,
            send_quota: 0,
            forced_packet_count: 1,
            unacked_time: None,
            unacked_len: 0,
            has_input: true,
            last_ack_time: now,
            last_ping_time: now,
            last_send_time: now,
            probe_receiver: ProbeReceiver::default(),
            observed_address: None,
            advertisement: None,
        }
    }

    pub(crate) fn get_address(&self) -> SocketAddr {
        self.session.addresses[0]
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
            self.path.record_delay(departure, delay, &mut context.uplink);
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
                self.probe_receiver.handle_probe(time, probe);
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
        if let Some(report) = self.probe_receiver.poll_report(now, &self.session.delays) {
            self.session.push_signal(&Signal::ProbeReport(report));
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
        [quic_time, self.get_ack_time(context), self.probe_receiver.get_report_time()]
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

    fn send_ping(&mut self, now: Instant) {
        if let Some(connection) = &mut self.session.quic.connection {
            connection.ping();
        }
        self.last_ping_time = now;
        self.forced_packet_count = self.forced_packet_count.max(1);
    }

    fn update_counters(&mut self, context: &mut Context) {
        let old = std::mem::replace(&mut self.counters, self.session.quic.get_ack_counters());
        let feedback = Feedback {
            acked_bytes: self.counters.acked_bytes - old.acked_bytes,
            lost_bytes: self.counters.lost_bytes - old.lost_bytes,
            in_flight_bytes: self.counters.in_flight_bytes,
        };
        self.path.record_feedback(feedback, &mut context.uplink);
        self.quic_backlog += feedback.lost_bytes as usize;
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
