//! From the protocol to the friend's modem.

use std::time::Duration;

use rand::RngExt;
use vesna_link::timing::{BULK_LINGER, BULK_TICK};
use vesna_proto::Lane;

use super::{Node, READ_TICK};
use crate::packet::{Header, PACKET_OVERHEAD, PACKET_PAYLOAD_LEN, Packet, Payload, Scheduled};
use crate::{Message, Verdict};

/// The bytes that frame one message within its lane.
const FRAME_OVERHEAD: usize = 8;

/// The acknowledgements of one Bulk message: about two packets.
const ACK_LEN: usize = 2 * PACKET_OVERHEAD;

/// The jitter of a good line, on which a friend times this node's packets.
const FRIEND_JITTER_MS: f64 = 0.5;

/// A Bulk message that is leaving on the uplink.
pub(super) struct BulkTransfer {
    pub(super) link_index: usize,
    message: Message,
    wire_len: usize,
    started_at: Duration,
}

impl Node {
    /// Sends what the line allows, and returns when it allows more.
    pub(super) fn send_messages(&mut self) -> Duration {
        self.links.iter_mut().for_each(|link| link.packet_free_len = 0);
        if let Some(transfer) = self.uplink.pop_finished_bulk() {
            let BulkTransfer { link_index, message, wire_len, started_at } = transfer;
            self.transmit_message(link_index, message, wire_len, started_at, self.now);
        }
        for lane in Lane::ALL {
            while self.is_uplink_ready(lane) {
                let Some((link_index, mut message)) = self.poll_message(lane) else { break };
                let friend = self.links[link_index].friend;
                let verdict =
                    self.intercept(|hook, context| hook.on_send(context, friend, &mut message));
                if verdict != Some(Verdict::Drop) {
                    self.send_message(link_index, message);
                }
            }
        }
        self.send_injected();
        for link_index in 0..self.links.len() {
            if self.links[link_index].connection.is_heartbeat_due(self.now) {
                self.send_heartbeat(link_index);
            }
        }
        let priority_at = Some(self.uplink.get_priority_ready_time()).filter(|&at| at > self.now);
        priority_at
            .into_iter()
            .chain(self.uplink.get_next_finish_time())
            .min()
            .unwrap_or(Duration::MAX)
    }

    /// Draws the variable delay of a packet to a friend. It is the least that a pacer can achieve:
    /// jitter, and the wait for a Bulk packet that is on the wire.
    pub(crate) fn draw_packet_delay_s(&self, rng: &mut impl rand::Rng) -> f64 {
        let packet_s = (PACKET_PAYLOAD_LEN + PACKET_OVERHEAD) as f64 / (self.line.up_kbit * 125.0);
        let wait_s =
            if self.uplink.is_sending_bulk() { packet_s * rng.random::<f64>() } else { 0.0 };
        wait_s + (self.line.jitter_ms + FRIEND_JITTER_MS) / 1000.0 * rng.random::<f64>()
    }

    fn is_uplink_ready(&self, lane: Lane) -> bool {
        match lane {
            Lane::Control | Lane::Search => self.uplink.get_priority_ready_time() <= self.now,
            Lane::Bulk => !self.uplink.is_sending_bulk(),
        }
    }

    fn poll_message(&mut self, lane: Lane) -> Option<(usize, Message)> {
        let session = self.process.open_session(self.now)?;
        let find_index = |link_id| self.links.iter().position(|link| link.id == link_id);
        let is_ready = |link_id| {
            find_index(link_id).map(|index| &self.links[index]).is_some_and(|link| {
                link.connection.is_up() && (lane != Lane::Bulk || link.window.is_open())
            })
        };
        let (link_id, bytes) = session.protocol.poll_message(session.uptime, lane, is_ready)?;
        assert!(is_ready(link_id), "node {} chose a link that is not ready for {lane:?}", self.id);
        Some((find_index(link_id)?, self.tracer.label_departure(self.id, lane, bytes)))
    }

    fn send_injected(&mut self) {
        for (friend, lane, bytes) in std::mem::take(&mut self.injected) {
            let link_index = self.links.iter().position(|link| link.friend == friend);
            if let Some(link_index) =
                link_index.filter(|&index| self.links[index].connection.is_up())
            {
                let message = self.tracer.label_departure(self.id, lane, bytes);
                self.send_message(link_index, message);
            }
        }
    }

    fn send_message(&mut self, link_index: usize, message: Message) {
        let link = &mut self.links[link_index];
        link.connection.record_message(self.now);
        let framed_len = message.bytes.len() + FRAME_OVERHEAD;
        let packet_count =
            framed_len.saturating_sub(link.packet_free_len).div_ceil(PACKET_PAYLOAD_LEN);
        link.packet_free_len =
            link.packet_free_len + packet_count * PACKET_PAYLOAD_LEN - framed_len;
        let wire_len = framed_len + packet_count * PACKET_OVERHEAD;
        let sent_len = (wire_len as f64 / (1.0 - self.get_loss().min(0.9))) as usize;
        self.traffic.record_message(&message, sent_len);
        if message.lane == Lane::Bulk {
            self.links[link_index].window.handle_sent(wire_len);
            self.bulk_mode_until = self.now + BULK_LINGER;
            let transfer = BulkTransfer { link_index, message, wire_len, started_at: self.now };
            self.uplink.start_bulk(sent_len, transfer);
        } else {
            let left_at = self.uplink.send_priority(self.now, sent_len);
            self.transmit_message(link_index, message, wire_len, left_at, left_at);
        }
    }

    fn get_loss(&self) -> f64 {
        self.line.loss_percent / 100.0
    }

    /// Delivers a message whose packets left between `started_at` and `left_at`.
    fn transmit_message(
        &mut self,
        link_index: usize,
        message: Message,
        wire_len: usize,
        started_at: Duration,
        left_at: Duration,
    ) {
        // The sender notices a loss when later packets are acknowledged: after a round trip, and a
        // tick at each end.
        let tick = if message.lane == Lane::Bulk { BULK_TICK } else { READ_TICK };
        let detection_delay = 2 * (self.links[link_index].delay + tick);
        let packet_count = wire_len.div_ceil(PACKET_PAYLOAD_LEN + PACKET_OVERHEAD);
        let mut loss = 1.0 - (1.0 - self.get_loss()).powi(packet_count as i32);
        let mut repair_delay = Duration::ZERO;
        while loss > 0.0 && repair_delay.as_secs() < 60 && self.rng.random::<f64>() < loss {
            repair_delay += detection_delay;
            loss = self.get_loss();
        }
        let payload = Payload::Message { message, spread: left_at - started_at, repair_delay };
        let header = self.links[link_index].connection.prepare_header(self.now);
        self.transmit(Packet { link_index, header, wire_len, payload }, left_at);
    }

    pub(super) fn send_heartbeat(&mut self, link_index: usize) {
        let header = self.links[link_index].connection.prepare_header(self.now);
        let wire_len = PACKET_OVERHEAD;
        let left_at = self.send_signal(wire_len);
        if left_at >= self.links[link_index].cut_until {
            self.transmit(
                Packet { link_index, header, wire_len, payload: Payload::Heartbeat },
                left_at,
            );
        }
    }

    /// Acknowledges a Bulk message that has passed the downlink at `passed_at`.
    pub(super) fn send_ack(
        &mut self,
        link_index: usize,
        header: Header,
        passed_at: Duration,
        acked_len: usize,
        wait: Duration,
    ) {
        self.send_signal(ACK_LEN);
        let link = &self.links[link_index];
        let left_at = (passed_at + BULK_TICK).max(link.cut_until).max(self.paused_until);
        let (friend, time) = (link.friend, left_at + link.delay);
        let payload = Payload::Ack { acked_len, wait };
        let item = Packet { link_index: link.remote_index, header, wire_len: ACK_LEN, payload };
        let serial = self.take_serial();
        self.outbox.push((friend, Scheduled { time, serial, item }));
    }

    fn send_signal(&mut self, wire_len: usize) -> Duration {
        self.traffic.signal_bytes += wire_len as u64;
        self.uplink.advance(self.now);
        self.uplink.send_priority(self.now, wire_len)
    }

    /// Schedules the arrival of `packet`, whose `link_index` is this node's.
    ///
    /// A packet sent during a cut is retransmitted after it, and counts if the connection survived.
    fn transmit(&mut self, mut packet: Packet, left_at: Duration) {
        let serial = self.take_serial();
        let link = &mut self.links[packet.link_index];
        let delay = link.delay + link.jitter.mul_f64(self.rng.random());
        link.last_arrival = link.last_arrival.max(left_at.max(link.cut_until) + delay);
        packet.link_index = link.remote_index;
        self.outbox
            .push((link.friend, Scheduled { time: link.last_arrival, serial, item: packet }));
    }
}
