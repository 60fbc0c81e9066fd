//! The sending half of a connection.
//!
//! An iteration has two phases. First the scheduler pushes messages and grants bytes; then
//! [`Connection::flush`] sends them in one batch. QUIC is given no bulk beyond the quota, because
//! data that it holds would ride on, and inflate, every acknowledgment.

use std::time::{Duration, Instant};

use vesna_proto::{Lane, MAX_MESSAGE_LEN};

use super::Connection;
use crate::congestion::pacer::Lead;
use crate::event::Transport;
use crate::io::socket::Socket;
use crate::timing::BULK_LINGER;
use crate::transport::Context;
use crate::transport::datagram::{Class, MAX_SEALED_LEN};
use crate::transport::quic::framing::{ORDERED_STREAM_COUNT, get_stream_index};
use crate::transport::quic::lengths::sample_probe_len;

/// QUIC's header, its tag and one stream frame's header.
const PACKET_OVERHEAD: usize = 28;

/// The bytes of a batch for an ACK frame and the other streams' frame headers.
const BATCH_OVERHEAD: usize = 24;

/// A small send quota is exceeded by at most one UDP packet.
const MAX_FILL_LEN: usize = 1452;

/// Keeps an iteration's data in the processor's cache, and other links' waits short. A link that
/// reaches it gets another iteration at once.
pub(crate) const MAX_SEND_QUOTA: usize = 256 << 10;

/// With this much unacknowledged, an ACK is not delayed, since the friend's window may be full.
const MAX_UNACKED_LEN: usize = 192 << 10;

/// More unacknowledged data than this is a transfer, whose losses must be reported quickly.
const TRANSFER_LEN: usize = 4 << 10;

/// An ACK waits for a packet to ride on: in a transfer, and otherwise, when the next search batch
/// is at most a tick away. On a slow uplink it waits for as long as that many bytes take to send.
const TRANSFER_ACK_DELAY: (Duration, f64) = (Duration::from_millis(15), 4e3);
const SPARSE_ACK_DELAY: (Duration, f64) = (Duration::from_millis(60), 12e3);
const MAX_ACK_DELAY: Duration = Duration::from_secs(1);

/// With half of the smallest window unacknowledged, only the owner's limit delays an ACK for longer.
/// A node that only receives may keep the estimate of a line whose throttling has ended.
const HALF_WINDOW_ACK_DELAY: (Duration, usize) = (Duration::from_millis(100), 16 << 10);

/// While bulk moves on TCP, the first connection carries a packet this often. Unlike the others it
/// has no backlog, so that packet's delay is the line's own.
const TCP_SAMPLE_INTERVAL: Duration = Duration::from_millis(40);

impl Connection {
    pub(crate) fn start_iteration(&mut self, now: Instant, lead: Lead) {
        let round_trip = self.session.quic.connection.as_ref().map(|quic| quic.min_rtt());
        let has_bulk = self.get_ungranted_len() > 0 || now < self.last_bulk_time + BULK_LINGER;
        self.path.advance(now, round_trip.unwrap_or_default(), lead, has_bulk);
    }

    /// Returns whether the link can take a message on `lane` in this iteration.
    pub(crate) fn is_ready(&self, lane: Lane) -> bool {
        match lane {
            Lane::Control => self.path.has_control_budget(self.get_priority_len()),
            Lane::Search => self.path.has_search_budget(self.get_priority_len()),
            Lane::Bulk => self.get_ungranted_len() == 0 && self.get_bulk_budget() > 0,
        }
    }

    pub(crate) fn push_message(&mut self, now: Instant, lane: Lane, message: Vec<u8>) {
        self.liveness.record_message(now);
        if lane == Lane::Search {
            self.path.charge_search(message.len());
        }
        match get_stream_index(lane) {
            Some(index) => self.session.streams.push(index, &message),
            None => {
                self.session.streams.push_bulk(message);
                self.last_bulk_time = now;
            }
        }
    }

    /// Lets waiting bulk and lost data use at most `budget` bytes. Returns how many they use.
    pub(crate) fn grant_bulk(&mut self, budget: usize) -> usize {
        let budget = self.get_bulk_budget().min(budget);
        let repair_len = (self.quic_backlog - self.send_quota).min(budget);
        // Only what QUIC takes counts, or a friend that withholds credit would block the uplink.
        let written_len = self.session.write_bulk(budget - repair_len);
        self.quic_backlog += written_len;
        self.send_quota += repair_len + written_len;
        repair_len + written_len
    }

    /// Lets one packet of lost data pass bulk, since it may hold up control or search messages.
    pub(crate) fn grant_repair(&mut self) {
        if self.is_ready(Lane::Control) {
            self.send_quota = self.send_quota.max(self.quic_backlog.min(MAX_SEALED_LEN));
        }
    }

    /// Returns when the link's own pacer will have budget again, if that is what holds it back.
    pub(crate) fn get_resume_time(&self) -> Option<Instant> {
        self.path.get_resume_time(self.get_ungranted_len() > 0)
    }

    /// Returns the bytes of bulk and of lost data that will leave in this iteration.
    pub(crate) fn get_send_quota(&self) -> usize {
        self.send_quota
    }

    /// On TCP, sends the control and search messages before any bulk is granted, so that they share
    /// no packet with it.
    pub(crate) fn flush_priority(
        &mut self,
        now: Instant,
        socket: &mut dyn Socket,
        context: &mut Context,
    ) {
        if self.get_transport() == Transport::Tcp {
            if self.is_sample_needed && now >= self.last_priority_time + TCP_SAMPLE_INTERVAL {
                self.send_ping(now);
            }
            if self.quic_backlog > 0 && self.get_priority_len() > 0 {
                // quinn first finishes the bulk message that it is retransmitting.
                let len = MAX_MESSAGE_LEN + self.get_priority_len();
                self.forced_packet_count =
                    len.div_ceil(self.session.quic.get_mtu() - PACKET_OVERHEAD);
            }
            self.flush(now, socket, context);
        }
    }

    /// Sends the iteration's messages, and an acknowledgment if one is due.
    pub(crate) fn flush(&mut self, now: Instant, socket: &mut dyn Socket, context: &mut Context) {
        let send_quota = std::mem::take(&mut self.send_quota);
        let is_ack_due = self.get_ack_time(context).is_some_and(|time| time <= now);
        let min_count = std::mem::take(&mut self.forced_packet_count).max(is_ack_due.into());
        if send_quota + min_count + self.get_priority_len() == 0 {
            return;
        }
        let is_bulk = send_quota > 0 && self.session.carrier.is_bulk_ready();
        let class = if is_bulk { Class::Bulk } else { Class::Priority };
        let payload_len = self.session.quic.get_mtu() - PACKET_OVERHEAD;
        let is_backlog_granted = send_quota == self.quic_backlog;
        let mut written_len: usize =
            (0..ORDERED_STREAM_COUNT).map(|index| self.session.write_stream(index)).sum();
        let total_len = written_len + send_quota + BATCH_OVERHEAD;
        let packet_count = total_len.div_ceil(payload_len);
        if send_quota > 0 && is_backlog_granted {
            // Fills the last packet, but not a long one of TCP on a slow line.
            let fill_len = packet_count * payload_len - total_len;
            written_len += self.session.write_bulk(fill_len.min(send_quota.max(MAX_FILL_LEN)));
        }

        let sent_bytes = self.session.sent_bytes;
        let max_count = packet_count.max(min_count) + usize::from(is_backlog_granted);
        let is_drained = self.session.send_packets(now, max_count, class, socket, context);
        let sent_len = (self.session.sent_bytes - sent_bytes) as usize;
        let data_len = self.quic_backlog + written_len;
        self.path.charge(sent_len, data_len.min(sent_len));
        self.quic_backlog = if is_drained { 0 } else { data_len.saturating_sub(sent_len).max(1) };
        self.unacked_time = None;
        self.unacked_len = 0;
        if sent_len > 0 {
            self.last_send_time = now;
            match class {
                Class::Priority | Class::Handshake { .. } | Class::Trial => {
                    (self.last_priority_time, self.is_sample_needed) = (now, false)
                }
                Class::Bulk => self.is_sample_needed = true,
            }
        }
    }

    /// Returns whether this link has a measurement to complete, and may send a probe for it.
    pub(crate) fn is_probe_pending(&self, now: Instant) -> bool {
        // The first signal shows that the friend is listening, and comes with its limit.
        self.path.is_probe_pending()
            && self.session.carrier.is_probe_ready()
            && self.observed_address.is_some()
            && self.is_active(now)
            && now >= self.next_probe_time.max(self.slow_probe_pause.0)
    }

    pub(crate) fn send_probe(
        &mut self,
        now: Instant,
        socket: &mut dyn Socket,
        context: &mut Context,
    ) {
        let len = sample_probe_len(self.session.is_splitting, &mut context.rng);
        let ip_len = self.session.carrier.count_ip_bytes(len);
        let stamp = self.session.delays.get_stamp(socket.get_time());
        let probe = self.path.start_probe(now, stamp, ip_len, &mut context.uplink);
        // Some queues keep a batch together, so a probe needs many batches to be spread out.
        let batch_count = probe.packet_count.div_ceil(32);
        let mut datagrams = Vec::new();
        for index in 1..=probe.packet_count {
            self.session.sealer.seal_probe(probe, len, &mut context.rng, &mut datagrams);
            if index % batch_count == 0 || index == probe.packet_count {
                self.session.send_datagrams(&datagrams, len, Class::Bulk, socket, context);
                datagrams.clear();
            }
        }
    }

    pub(super) fn get_ack_time(&self, context: &Context) -> Option<Instant> {
        let (min_delay, spacing_len) = match self.unacked_len {
            MAX_UNACKED_LEN.. => return self.unacked_time,
            TRANSFER_LEN.. => TRANSFER_ACK_DELAY,
            _ => SPARSE_ACK_DELAY,
        };
        let time = self.unacked_time?;
        let delay = Duration::from_secs_f64(spacing_len / context.uplink.pacer.get_rate());
        let delay = match self.unacked_len >= HALF_WINDOW_ACK_DELAY.1 {
            true => {
                delay.min(HALF_WINDOW_ACK_DELAY.0.max(context.uplink.get_limit_delay(spacing_len)))
            }
            false => delay,
        };
        Some(time + delay.clamp(min_delay, MAX_ACK_DELAY))
    }

    /// Returns the bytes of signals, control and search messages that wait for the next flush.
    pub(crate) fn get_priority_len(&self) -> usize {
        (0..ORDERED_STREAM_COUNT).map(|index| self.session.streams.get_outbox_len(index)).sum()
    }

    fn get_ungranted_len(&self) -> usize {
        self.quic_backlog + self.session.streams.get_bulk_outbox_len() - self.send_quota
    }

    fn get_bulk_budget(&self) -> usize {
        if !self.session.carrier.is_bulk_ready() {
            return 0;
        }
        let budget = self.path.get_bulk_budget().saturating_sub(self.get_priority_len());
        budget.min(MAX_SEND_QUOTA).saturating_sub(self.send_quota)
    }
}
