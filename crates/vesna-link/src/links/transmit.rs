//! The second half of an iteration: sharing the uplink.
//!
//! The caller owns all queues. This pulls control messages, then search messages, continues the
//! bulk messages that have been started, and pulls new ones only with the budget that is left. So
//! the order in which the caller hands out bulk decides each link's share.

use std::time::Instant;

use vesna_proto::Lane;

use super::{Links, MessageSource, iter_unpaused};
use crate::io::socket::Socket;
use crate::transport::connection::{Connection, MAX_SEND_QUOTA};
use crate::transport::datagram::Class;

impl Links {
    /// Pulls as many messages from `source` as the lines can take now, and sends them.
    pub fn transmit(
        &mut self,
        now: Instant,
        socket: &mut impl Socket,
        source: &mut MessageSource<'_>,
    ) {
        if let Some(lateness) =
            self.wake_time.take().and_then(|time| now.checked_duration_since(time))
        {
            self.context.uplink.record_lateness(lateness);
        }
        self.context.uplink.advance(now);
        self.flush_closed_sessions(now, socket);
        let context = &mut self.context;
        let mut connections = Vec::with_capacity(self.peers.len());
        for peer in iter_unpaused(&mut self.peers, &self.paused_links) {
            peer.flush_handshakes(now, socket, context);
            connections.extend(peer.connection.as_deref_mut());
        }
        let lead = context.uplink.get_lead();
        connections.iter_mut().for_each(|connection| connection.start_iteration(now, lead));

        let pacer = &context.uplink.pacer;
        let (priority_budget, mut used) = (pacer.get_priority_budget(), 0);
        for lane in [Lane::Control, Lane::Search] {
            while used < priority_budget
                && let Some((_, len)) = pull_message(now, lane, &mut connections, source)
            {
                used += len;
            }
        }
        connections
            .iter_mut()
            .for_each(|connection| connection.flush_priority(now, socket, context));
        let queued_len = connections.iter().map(|connection| connection.get_priority_len()).sum();
        if context.uplink.is_probe_allowed(now)
            && let Some(connection) =
                connections.iter_mut().find(|connection| connection.is_probe_pending(now))
        {
            connection.send_probe(now, socket, context);
        }
        let mut budget =
            context.uplink.pacer.get_bulk_budget().saturating_sub(used.min(queued_len));
        for connection in &mut connections {
            budget = budget.saturating_sub(connection.grant_bulk(budget));
            if used < priority_budget {
                connection.grant_repair();
            }
        }
        while budget > 0
            && let Some((connection, _)) = pull_message(now, Lane::Bulk, &mut connections, source)
        {
            budget = budget.saturating_sub(connection.grant_bulk(budget));
            context.last_bulk_time = Some(now);
        }

        connections.sort_by_key(|connection| connection.get_send_quota() > 0);
        for connection in &mut connections {
            context.is_iteration_due |= connection.get_send_quota() >= MAX_SEND_QUOTA;
            connection.flush(now, socket, context);
        }
        let pacer = &context.uplink.pacer;
        self.resume_time = match budget {
            0 => Some(pacer.get_drain_time()),
            _ => connections.iter().filter_map(|connection| connection.get_resume_time()).min(),
        };
    }

    pub(super) fn flush_closed_sessions(&mut self, now: Instant, socket: &mut impl Socket) {
        for mut session in std::mem::take(&mut self.context.closed_sessions) {
            session.send_packets(now, usize::MAX, Class::Priority, socket, &mut self.context);
        }
    }
}

/// Moves one message from `source` to its connection, and returns that and the message's length.
fn pull_message<'a>(
    now: Instant,
    lane: Lane,
    connections: &'a mut [&mut Connection],
    source: &mut MessageSource<'_>,
) -> Option<(&'a mut Connection, usize)> {
    let is_ready = |link| {
        connections.iter().any(|connection| connection.link == link && connection.is_ready(lane))
    };
    let (link, message) = source(lane, &is_ready)?;
    let connection = connections.iter_mut().find(|connection| connection.link == link)?;
    let len = message.len();
    connection.push_message(now, lane, message);
    Some((connection, len))
}
