//! A session that is up: its liveness, its acknowledgments and its rate.

mod black_hole;
mod liveness;
mod peak_rate;
mod send;
mod stale_bulk;
mod throttling;

use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use vesna_proto::{Lane, LinkId};

use black_hole::BlackHoleDetector;
use liveness::Liveness;
use peak_rate::PeakRate;
pub(crate) use send::MAX_SEND_QUOTA;
use stale_bulk::{StaleBulk, StaleBulkAction};
use throttling::{MAX_THROTTLED_RATE, MIN_SHARED_RATE, ThrottleDetector};

use super::Context;
use super::carrier::Carrier;
use super::quic::endpoint::AckCounters;
use super::quic::envelope::Envelope;
use super::quic::framing::get_stream_index;
use super::quic::migration::Migration;
use super::quic::session::{Reception, Session};
use super::signal::Signal;
use crate::congestion::capacity_probe::{ProbeReceiver, ProbeReport};
use crate::congestion::delay::{Stamp, Trailer};
use crate::congestion::path::{Feedback, Path};
use crate::congestion::uplink::Uplink;
use crate::event::{Event, OfflineReason, Transport};
use crate::io::socket::Socket;
use crate::timing::{BULK_LINGER, LINK_TIMEOUT};

/// QUIC's timers run this much late, because a busy friend reads its socket only once a tick.
const TIMER_LAG: Duration = Duration::from_millis(50);

/// TCP's slow start and its retransmissions lower a probe's result, so the first measurement is
/// repeated, and the best result counts.
const TCP_PROBE_REPEAT_COUNT: u8 = 3;

/// The pause of the probes after a policer has dropped one, or many messages. Each one displaces a
/// second of messages, and a short one passes at the rate of the line.
const POLICED_PROBE_INTERVAL: Duration = Duration::from_secs(30);

/// A pause of the probes of a slow line ends once its estimate is this many times its former peak.
const RESUMING_GROWTH: f64 = 1.15;

/// The least change of the round trip that is reported.
const ROUND_TRIP_RESOLUTION: Duration = Duration::from_millis(100);

pub(crate) struct Connection {
    pub(crate) link: LinkId,
    pub(crate) session: Session,
    pub(crate) path: Path,
    migration: Migration,
    counters: AckCounters,
    /// An estimate of the bytes that QUIC holds unsent: lost data and this iteration's bulk.
    quic_backlog: usize,
    pub(crate) stale_bulk: StaleBulk,
    are_resets_permitted: bool,
    /// The bytes of `quic_backlog` that may leave in this iteration.
    send_quota: usize,
    /// Packets that must leave in this iteration whatever the pacers say: pings and loss probes.
    forced_packet_count: usize,
    /// When the oldest packet arrived that we have not acknowledged.
    unacked_time: Option<Instant>,
    /// The message bytes that we have not acknowledged.
    unacked_len: usize,
    /// Whether a packet has arrived, or a timer has run, since [`Self::advance`].
    pub(crate) has_input: bool,
    liveness: Liveness,
    throttling: ThrottleDetector,
    /// The friend's last [`Signal::UdpThrottled`].
    pub(crate) is_friend_throttled: bool,
    /// The last [`Signal::UdpThrottled`] sent on UDP.
    is_throttling_reported: bool,
    /// Whether throttling is ignored, because TCP has lately been no better.
    pub(crate) is_throttling_ignored: bool,
    /// Absent on TCP.
    black_hole: Option<BlackHoleDetector>,
    /// When the link came up, or bulk last moved on it in either direction.
    last_bulk_time: Instant,
    repeated_probe_count: u8,
    /// No probe leaves before this time.
    next_probe_time: Instant,
    /// Nor before this time, unless the line's rate exceeds this estimate.
    slow_probe_pause: (Instant, f64),
    last_send_time: Instant,
    /// When the last packet without bulk left, and whether bulk has left since.
    last_priority_time: Instant,
    is_sample_needed: bool,
    probe_receiver: ProbeReceiver,
    pub(crate) receive_rate: PeakRate,
    /// The bytes of the search messages that have arrived.
    pub(crate) received_search_bytes: u64,
    /// The last [`Event::RoundTrip`].
    reported_round_trip: Duration,
    /// Our address as the friend sees it.
    pub(crate) observed_address: Option<SocketAddr>,
    /// The address of this machine at which the last UDP packet arrived.
    pub(crate) arrival_ip: Option<IpAddr>,
    /// When `arrival_ip` last changed.
    arrival_change_time: Instant,
    /// The value of `arrival_ip` for which `observed_address` is known to hold.
    pub(crate) report_arrival_ip: Option<IpAddr>,
    /// The last [`Signal::Addresses`] sent.
    pub(crate) advertisement: Option<Signal>,
}

impl Connection {
    pub(crate) fn new(now: Instant, link: LinkId, session: Session) -> Self {
        let counters = session.quic.get_ack_counters();
        let can_split = session.carrier.get_transport() == Transport::Udp;
        // A TCP connection never moves.
        let report_arrival_ip = match &session.carrier {
            Carrier::Tcp(group) => group.get_local_ip(),
            Carrier::Udp(_) => None,
        };
        Self {
            link,
            counters,
            black_hole: can_split.then(|| BlackHoleDetector::new(now, counters)),
            session,
            path: Path::new(now, link),
            migration: Migration::default(),
            quic_backlog: 0,
            are_resets_permitted: false,
            stale_bulk: StaleBulk::default(),
            send_quota: 0,
            forced_packet_count: 1,
            unacked_time: None,
            unacked_len: 0,
            has_input: true,
            liveness: Liveness::new(now),
            throttling: ThrottleDetector::new(now),
            is_friend_throttled: false,
            is_throttling_reported: false,
            is_throttling_ignored: false,
            last_bulk_time: now,
            repeated_probe_count: 0,
            next_probe_time: now,
            slow_probe_pause: (now, 0.0),
            last_send_time: now,
            last_priority_time: now,
            is_sample_needed: false,
            probe_receiver: ProbeReceiver::default(),
            receive_rate: PeakRate::default(),
            received_search_bytes: 0,
            reported_round_trip: Duration::ZERO,
            observed_address: None,
            arrival_ip: None,
            arrival_change_time: now,
            report_arrival_ip,
            advertisement: None,
        }
    }

    pub(crate) fn get_transport(&self) -> Transport {
        self.session.carrier.get_transport()
    }

    /// On a dormant link, the friend's ping counts as an acknowledgment.
    pub(crate) fn get_last_ack_time(&self) -> Instant {
        self.liveness.get_last_proof_time()
    }

    /// See [`Carrier::get_address`].
    pub(crate) fn get_address(&self) -> Option<SocketAddr> {
        self.session.carrier.get_address()
    }

    /// Takes the feedback of a packet that QUIC has authenticated.
    pub(crate) fn handle_trailer(
        &mut self,
        time: Instant,
        trailer: Trailer,
        context: &mut Context,
    ) {
        self.has_input = true;
        self.unacked_time.get_or_insert(time);
        self.liveness.record_arrival(time);
        if let Some((departure, delay)) = self.session.delays.record_arrival(time, trailer) {
            self.path.record_delay(departure, delay, &mut context.uplink);
        }
    }

    /// Records the `source` of an authentic UDP packet. Returns whether the connection has moved
    /// there.
    pub(crate) fn follow_source(
        &mut self,
        time: Instant,
        (source, local_ip): (SocketAddr, Option<IpAddr>),
        stamp: Stamp,
    ) -> bool {
        if Some(source) == self.get_address() {
            self.migration.record_current(time, stamp);
        } else if self.migration.record_other(time, source, stamp) {
            self.session.carrier = Carrier::Udp(vec![source]);
            self.session.local_ip = self.session.local_ip.and(local_ip);
            self.session.delays.reset_base();
            self.send_ping(time);
            return true;
        }
        false
    }

    /// Records that a packet has arrived at `local_ip`. Returns whether an advertisement may change.
    pub(crate) fn record_arrival_ip(&mut self, time: Instant, local_ip: Option<IpAddr>) -> bool {
        if self.arrival_ip != local_ip {
            self.arrival_change_time = time;
            // A later change is not advertised at once, since it may come with each packet.
            return std::mem::replace(&mut self.arrival_ip, local_ip).is_none();
        }
        // The friend repeats no unchanged report, and a changed one would have arrived by now.
        time >= self.arrival_change_time + LINK_TIMEOUT
            && std::mem::replace(&mut self.report_arrival_ip, local_ip) != local_ip
    }

    /// Reads the TCP connections, if there are any, and opens those that bulk needs.
    pub(crate) fn receive_tcp(
        &mut self,
        now: Instant,
        socket: &mut dyn Socket,
        context: &mut Context,
    ) {
        for mut datagram in self.session.receive_tcp(now, context).into_iter().flatten() {
            self.receive_rate.record_packet(now, datagram.len());
            match self.session.handle_masked(now, &mut datagram, context) {
                Some(Some(trailer)) => self.handle_trailer(now, trailer, context),
                Some(None) => {}
                None => _ = self.handle_sealed(now, &datagram, &mut Vec::new(), context),
            }
        }
        if let Carrier::Tcp(group) = &mut self.session.carrier {
            let changed_limit = group.update_own_limit(context.tcp_link_count);
            group.adjust_streams(
                now,
                self.last_bulk_time,
                &mut context.dial_limit,
                socket,
                &mut context.rng,
            );
            if let Some(limit) = changed_limit {
                self.session.push_signal(&Signal::StreamLimit(limit));
            }
        }
    }

    /// Returns `None` unless `datagram` is a sealed one of this connection. `buffer` is scratch space.
    /// The trailer is that of a masked datagram that came in halves, and is left to the caller.
    pub(crate) fn handle_sealed(
        &mut self,
        time: Instant,
        datagram: &[u8],
        buffer: &mut Vec<u8>,
        context: &mut Context,
    ) -> Option<(Reception, Option<Trailer>)> {
        match self.session.open_envelope(datagram, buffer)? {
            Envelope::Handshake(packet) if self.session.sealer.is_addressee(&packet) => {
                let result = self.session.handle_fragment(time, packet.fragment, context);
                self.has_input |= matches!(result.0, Reception::Fresh { .. });
                Some(result)
            }
            Envelope::Probe { serial, probe } if self.session.sealer.get_serial() == serial => {
                let is_fresh =
                    self.probe_receiver.handle_probe(time, probe, *datagram.first_chunk()?);
                Some((Reception::for_datagram(datagram, is_fresh), None))
            }
            _ => None,
        }
    }

    /// Delivers what has arrived and runs the timers. Leaves signals in the session.
    pub(crate) fn advance(
        &mut self,
        now: Instant,
        context: &mut Context,
    ) -> Result<(), OfflineReason> {
        if self.session.handle_timeout(now.checked_sub(TIMER_LAG).unwrap_or(now)) {
            self.forced_packet_count = 2;
            self.has_input = true;
        }
        if std::mem::take(&mut self.has_input) {
            self.update_counters(context);
            self.report_round_trip(context);
            self.read_lanes(now, context)?;
            self.session.poll_signals()?;
        }
        if let Some(report) = self.probe_receiver.poll_report(now, &self.session.delays) {
            self.session.push_signal(&Signal::ProbeReport(report));
        }
        if self.liveness.is_expired(now) || self.session.carrier.is_closed() {
            return Err(OfflineReason::NoReply);
        }
        let line_rate = self.path.get_line_rate(&context.uplink);
        self.throttling.queueless_loss_time = self.path.get_queueless_loss_time(&context.uplink);
        self.throttling.advance(now, &self.counters, line_rate);
        match self.stale_bulk.advance(now, self.quic_backlog, line_rate) {
            Some(StaleBulkAction::RequestPermission) => {
                self.session.push_signal(&Signal::ResetRequest)
            }
            Some(StaleBulkAction::Abandon) => {
                self.session.abandon_bulk();
                // What QUIC still holds leaves with the next packets.
                self.quic_backlog = 1;
            }
            None => {}
        }
        if line_rate > self.slow_probe_pause.1 {
            self.slow_probe_pause.0 = now;
        }
        if let Some(time) = self.throttling.get_policing_time() {
            self.next_probe_time = self.next_probe_time.max(time + POLICED_PROBE_INTERVAL);
        }
        let is_throttled = self.may_move_to_tcp() && self.throttling.is_throttled();
        if std::mem::replace(&mut self.is_throttling_reported, is_throttled) != is_throttled {
            self.session.push_signal(&Signal::UdpThrottled(is_throttled));
        }
        if let Some(detector) = &mut self.black_hole {
            let has_counted_losses = !detector.is_length_suspect(&self.counters);
            let is_splitting = detector.advance(now, self.counters);
            if is_splitting
                && !self.session.is_splitting
                && (has_counted_losses || !self.path.is_measured())
            {
                // The losses have said nothing of the line's rate.
                self.path.restart_probes();
            }
            self.session.is_splitting = is_splitting;
        }
        if self.liveness.is_ping_due(now) {
            self.send_ping(now);
        }
        Ok(())
    }

    /// Returns when a node that wakes on every arrival must run this link again.
    pub(crate) fn get_timeout(&mut self, context: &Context) -> Instant {
        let quic_time = self.session.get_timeout().map(|time| time + TIMER_LAG);
        let dial_time = self.session.carrier.as_tcp().and_then(|group| group.get_dial_time());
        [quic_time, dial_time, self.get_ack_time(context), self.probe_receiver.get_report_time()]
            .into_iter()
            .flatten()
            .fold(self.liveness.get_timeout(), Instant::min)
    }

    pub(crate) fn handle_probe_report(
        &mut self,
        now: Instant,
        report: ProbeReport,
        context: &mut Context,
    ) {
        // A policer passes the head of a probe at the rate of the line, which the link cannot use.
        if self.get_transport() == Transport::Udp
            && (self.path.get_line_rate(&context.uplink) < MAX_THROTTLED_RATE
                || report.is_short_burst())
            && self.path.discard_dropped_probe(report, &mut context.uplink)
        {
            self.next_probe_time = now + POLICED_PROBE_INTERVAL;
            return;
        }
        self.path.handle_probe_report(report, &self.session.delays, &mut context.uplink);
        // The shortest probe takes a second of 64 kbit/s, and its queue would lower the estimate again.
        // A line that has been faster is still probed, so that the end of its throttling is noticed.
        let peak = self.path.get_line_peak(&context.uplink);
        if self.throttling.get_throttled_rate().is_some() && peak < MIN_SHARED_RATE {
            self.slow_probe_pause = (now + POLICED_PROBE_INTERVAL, RESUMING_GROWTH * peak);
        }
        if self.get_transport() == Transport::Tcp
            && !self.path.is_probe_pending()
            && self.repeated_probe_count < TCP_PROBE_REPEAT_COUNT
        {
            self.repeated_probe_count += 1;
            self.path.restart_probes();
        }
    }

    /// Answers only the first request, so that a friend cannot fill the outbox of signals.
    pub(crate) fn permit_resets(&mut self) {
        if !std::mem::replace(&mut self.are_resets_permitted, true) {
            self.session.push_signal(&Signal::ResetPermission);
        }
    }

    pub(crate) fn has_tcp_bulk(&self, now: Instant) -> bool {
        self.get_transport() == Transport::Tcp && now < self.last_bulk_time + BULK_LINGER
    }

    pub(crate) fn is_receiving_probe(&self) -> bool {
        self.probe_receiver.get_report_time().is_some()
    }

    pub(crate) fn is_udp_throttled(&self) -> bool {
        self.may_move_to_tcp() && (self.throttling.is_throttled() || self.is_friend_throttled)
    }

    /// See [`ThrottleDetector::get_policed_rate`].
    pub(crate) fn get_policed_rate(&self) -> Option<f64> {
        self.throttling.get_policed_rate()
    }

    /// Returns the rate that TCP must exceed, if this connection runs on throttled UDP. The estimates
    /// cover a link that is idle, or shares its line with others.
    pub(crate) fn get_throttled_udp_rate(&self, context: &Context) -> Option<f64> {
        let rate = self.throttling.get_throttled_rate()?;
        let estimates = self.path.get_estimates(&context.uplink).into_iter();
        (self.get_transport() == Transport::Udp).then(|| {
            estimates.filter(|&estimate| estimate < MAX_THROTTLED_RATE).fold(rate, f64::max)
        })
    }

    fn may_move_to_tcp(&self) -> bool {
        self.get_transport() == Transport::Udp && !self.is_throttling_ignored
    }

    /// Returns whether the link has carried a message lately.
    pub(crate) fn is_active(&self, now: Instant) -> bool {
        self.liveness.is_active(now)
    }

    /// Pings the friend if nothing has been sent for `idle_time`, to get a delay sample.
    pub(crate) fn request_sample(&mut self, now: Instant, idle_time: Duration, uplink: &Uplink) {
        // Lost data fills each ping, and ten full packets a second keep a throttled line's queue full.
        if self.quic_backlog > 0 && self.path.get_line_rate(uplink) < MIN_SHARED_RATE {
            return;
        }
        if now >= self.last_send_time + idle_time
            || now >= self.liveness.get_last_ack_time() + 2 * idle_time
        {
            self.send_ping(now);
        }
    }

    fn send_ping(&mut self, now: Instant) {
        if let Some(connection) = &mut self.session.quic.connection {
            connection.ping();
        }
        self.liveness.record_ping(now);
        self.forced_packet_count = self.forced_packet_count.max(1);
    }

    fn report_round_trip(&mut self, context: &mut Context) {
        if let Some(duration) = self.session.quic.connection.as_ref().map(|quic| quic.rtt())
            && duration.abs_diff(self.reported_round_trip) > ROUND_TRIP_RESOLUTION
        {
            self.reported_round_trip = duration;
            context.events.push_back(Event::RoundTrip { link: self.link, duration });
        }
    }

    fn update_counters(&mut self, context: &mut Context) {
        let old = std::mem::replace(&mut self.counters, self.session.quic.get_ack_counters());
        let lost_bytes = self.counters.lost_bytes - old.lost_bytes;
        let is_length_suspect =
            self.black_hole.as_ref().is_some_and(|detector| detector.is_length_suspect(&old));
        // On TCP, a loss is a connection that has stalled or closed, and says nothing of the line.
        let is_congestion = self.get_transport() == Transport::Udp && !is_length_suspect;
        let feedback = Feedback {
            acked_bytes: self.counters.acked_bytes - old.acked_bytes,
            lost_bytes: if is_congestion { lost_bytes } else { 0 },
            in_flight_bytes: self.counters.in_flight_bytes,
        };
        self.path.record_feedback(feedback, &mut context.uplink);
        self.quic_backlog += lost_bytes as usize;
        if let Some(time) = self.counters.last_ack_time {
            self.liveness.record_ack(time);
        }
    }

    /// Delivers the messages that are complete.
    pub(crate) fn read_lanes(
        &mut self,
        now: Instant,
        context: &mut Context,
    ) -> Result<(), OfflineReason> {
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
            if read_len > 0 {
                self.liveness.record_message(now);
            }
            if lane == Lane::Search {
                self.received_search_bytes += read_len as u64;
            }
            if lane == Lane::Bulk && read_len > 0 {
                self.last_bulk_time = now;
                context.last_bulk_time = Some(now);
            }
        }
        Ok(())
    }
}
