//! The first half of an iteration: reading the socket, and the periodic work.

use std::collections::HashMap;
use std::io;
use std::net::Ipv4Addr;
use std::time::Instant;

use super::{Links, iter_unpaused, may_answer_from};
use crate::congestion::rate::EPOCH;
use crate::event::{Event, Transport};
use crate::io::socket::{ReceivedBatch, Socket, TcpMode};
use crate::links::download_limit::{DIVISION_INTERVAL, divide_limit};
use crate::peer::{Arrival, Peer};
use crate::transport::carrier::get_udp_header_len;
use crate::transport::quic::session::Reception;
use crate::transport::signal::Signal;

/// An iteration stops reading after this many bytes or calls, so that a flood of datagrams cannot
/// keep the node from sending.
const MAX_ITERATION_LEN: usize = 512 << 10;
const MAX_ITERATION_READ_COUNT: usize = 64;

/// While a queue is suspected, this many quiet links are pinged to show whose queue it is.
const PINGED_LINK_COUNT: usize = 2;

impl Links {
    /// Reads the socket and runs the timers. Follow it with [`Links::poll_event`].
    pub fn receive(&mut self, now: Instant, socket: &mut impl Socket) -> io::Result<()> {
        self.context.packet_pool.rewind();
        self.context.uplink.charge_handshake_share(now);
        let (mut batch_count, mut len) = (0, 0);
        for _ in 0..MAX_ITERATION_READ_COUNT {
            self.context.is_iteration_due = socket.receive(&mut |batch| {
                batch_count += 1;
                len += batch.contents.len();
                self.handle_batch(batch);
                if self.context.packet_pool.is_read_due() {
                    for peer in iter_unpaused(&mut self.peers, &self.paused_links) {
                        peer.read_lanes(now, &mut self.context);
                    }
                    self.context.packet_pool.rewind();
                }
            })?;
            if !self.context.is_iteration_due || len >= MAX_ITERATION_LEN {
                break;
            }
        }
        self.read_schedule.record_iteration(now, batch_count, len, self.context.stats);
        self.advance_tcp(now, socket);
        for peer in iter_unpaused(&mut self.peers, &self.paused_links) {
            peer.advance(now, socket, &mut self.context);
        }
        self.start_due_dials(now, socket);
        let is_topology_changed = std::mem::take(&mut self.context.is_topology_changed);
        if is_topology_changed {
            self.confirm_interfaces();
            self.advertise_addresses();
        }
        if is_topology_changed || (self.download_limit.is_some() && now >= self.next_division_time)
        {
            self.next_division_time = now + DIVISION_INTERVAL;
            divide_limit(now, self.download_limit, &mut self.peers);
        }
        if now >= self.next_epoch_time {
            // Early by a tenth, so that two search ticks make an epoch.
            self.next_epoch_time = now + EPOCH - EPOCH / 10;
            self.end_epoch(now);
        }
        self.report_rates();
        Ok(())
    }

    /// Under an upload limit, one UDP dial starts at a time, and the friend that has waited longest
    /// is next.
    fn start_due_dials(&mut self, now: Instant, socket: &mut impl Socket) {
        let context = &mut self.context;
        let is_limited = context.uplink.handshakes.is_limited();
        let mut next = None;
        for peer in iter_unpaused(&mut self.peers, &self.paused_links) {
            let udp_time = peer.get_dial_time(Transport::Udp, context).filter(|&time| time <= now);
            if !is_limited {
                peer.start_due_dial(now, Transport::Udp, socket, context);
            }
            peer.start_due_dial(now, Transport::Tcp, socket, context);
            if let Some(time) = udp_time.filter(|_| is_limited)
                && next.as_ref().is_none_or(|(earliest, _)| time < *earliest)
            {
                next = Some((time, peer));
            }
        }
        if let Some((_, peer)) =
            next.filter(|_| context.uplink.handshakes.get_dial_time().is_none())
        {
            peer.start_due_dial(now, Transport::Udp, socket, context);
        }
    }

    fn advance_tcp(&mut self, now: Instant, socket: &mut impl Socket) {
        let Self { peers, context, listener, is_over_quota, .. } = self;
        socket.set_tcp_mode(match context.proxy {
            _ if *is_over_quota => TcpMode::Closed,
            None => TcpMode::Direct,
            Some(_) if context.has_onion_service => TcpMode::OnionService,
            Some(_) => TcpMode::Proxied,
        });
        let has_more = listener.advance(socket, &mut |stream| {
            peers
                .iter_mut()
                .try_fold(stream, |stream, peer| peer.claim_stream(now, stream, context))
        });
        context.is_iteration_due |= has_more;
        let connections = peers.iter().filter_map(|peer| peer.connection.as_ref());
        context.tcp_link_count =
            connections.filter(|connection| connection.get_transport() == Transport::Tcp).count();
        context.handshake_stream_count = peers.iter_mut().map(Peer::count_handshake_streams).sum();
    }

    fn handle_batch(&mut self, batch: ReceivedBatch<'_>) {
        let ReceivedBatch { source, local_ip, contents, segment_len, arrival_time: time } = batch;
        let Self { peers, context, .. } = self;
        if context.proxy.is_some() {
            // An answer would bypass the proxy.
            return;
        }
        let mut expected_index = peers.iter().position(|peer| {
            peer.connection
                .as_ref()
                .is_some_and(|connection| connection.get_address() == Some(source))
        });
        let answer_ip = local_ip.filter(|&ip| {
            may_answer_from(ip, self.interface_addresses.as_deref().unwrap_or_default())
        });
        let arrival = Arrival { time, source, local_ip, answer_ip };
        for datagram in contents.chunks_mut(segment_len) {
            let result = expected_index.into_iter().chain(0..peers.len()).find_map(|index| {
                Some((index, peers[index].handle_datagram(arrival, datagram, context)?))
            });
            expected_index = result.map(|(index, _)| index);
            if let Some((index, Reception::Fresh { len, datagram_count })) = result {
                let ip_len = (len + datagram_count * get_udp_header_len(source)) as u64;
                peers[index].received_bytes += ip_len;
                context.stats.received_bytes += ip_len;
                if let Some(connection) = &mut peers[index].connection {
                    connection.receive_rate.record_packet(time, len);
                }
            }
        }
    }

    fn advertise_addresses(&mut self) {
        let observations = self.list_observations();
        // Most friends observe the same address.
        let mut selections = HashMap::new();
        for index in 0..self.peers.len() {
            let Some(connection) = &self.peers[index].connection else { continue };
            let view = connection
                .observed_address
                .map_or(Ipv4Addr::UNSPECIFIED.into(), |address| address.ip());
            let interface_name = self.find_interface_name(connection);
            let key = (view, interface_name.map(str::to_owned));
            let own = selections.entry(key).or_insert_with(|| {
                let is_published = |name: &str| Some(name) == interface_name;
                self.select_own_addresses(&observations, Some(view), is_published)
            });
            let peer = &mut self.peers[index];
            let own = if peer.proxy.is_some() { Vec::new() } else { own.clone() };
            let observed = peer.get_address().unwrap_or((Ipv4Addr::UNSPECIFIED, 0).into());
            let signal = Signal::Addresses { observed, own };
            let Some(connection) = &mut peer.connection else { continue };
            if connection.advertisement.as_ref() != Some(&signal) {
                connection.session.push_signal(&signal);
                connection.advertisement = Some(signal);
            }
        }
    }

    fn end_epoch(&mut self, now: Instant) {
        let mut connections: Vec<_> =
            self.peers.iter_mut().filter_map(|peer| peer.connection.as_mut()).collect();
        let uplink = &mut self.context.uplink;
        if uplink.is_queue_suspected()
            && connections.iter().any(|connection| connection.is_active(now))
        {
            for connection in connections.iter_mut().take(PINGED_LINK_COUNT + 1) {
                connection.request_sample(now, EPOCH, uplink);
            }
        }
        let mut paths: Vec<_> =
            connections.into_iter().map(|connection| &mut connection.path).collect();
        uplink.end_epoch(now, &mut paths);
    }

    fn report_rates(&mut self) {
        let context = &mut self.context;
        let uplink_rate = context.uplink.get_capacity();
        if update_rate(&mut context.stats.uplink_bits_per_s, uplink_rate) {
            context.events.push_back(Event::UplinkRate(context.stats.uplink_bits_per_s));
        }
        for peer in &mut self.peers {
            if let Some(connection) = &peer.connection
                && update_rate(
                    &mut peer.reported_rate,
                    connection.path.get_capacity().min(uplink_rate),
                )
            {
                let event = Event::LinkRate { link: peer.link, bits_per_s: peer.reported_rate };
                context.events.push_back(event);
            }
            if let Some(connection) = &mut peer.connection
                && let Some(bits_per_s) = connection.receive_rate.poll_increase()
            {
                context.events.push_back(Event::ReceiveRate { link: peer.link, bits_per_s });
            }
        }
    }
}

/// Replaces `reported_bits_per_s` if `bytes_per_s` differs by more than 5%, and returns whether.
fn update_rate(reported_bits_per_s: &mut u64, bytes_per_s: f64) -> bool {
    let bits_per_s = (bytes_per_s * 8.0) as u64;
    let is_changed = bits_per_s.abs_diff(*reported_bits_per_s) > bits_per_s / 20;
    if is_changed {
        *reported_bits_per_s = bits_per_s;
    }
    is_changed
}
