//! Assigning a friend's datagrams to its connection and its handshakes.

use std::net::{IpAddr, SocketAddr};
use std::time::Instant;

use super::Peer;
use crate::congestion::delay::Trailer;
use crate::event::Transport;
use crate::friend::identity::Secret;
use crate::transport::Context;
use crate::transport::carrier::Carrier;
use crate::transport::quic::envelope::Envelope;
use crate::transport::quic::session::Reception;
use crate::transport::tcp::group::StreamGroup;
use crate::transport::tcp::listener::UnclaimedStream;
use crate::transport::tcp::tls::OuterTls;
use crate::transport::tcp::token::Token;

/// When and how a UDP datagram arrived.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub(crate) time: Instant,
    pub(crate) source: SocketAddr,
    /// The address of this machine that it was sent to, if that is known.
    pub(crate) local_ip: Option<IpAddr>,
    /// `local_ip`, if an answer must leave from there and the system may choose another address.
    pub(crate) answer_ip: Option<IpAddr>,
}

impl Peer {
    /// Returns `None` unless the UDP `datagram` is from this friend.
    pub(crate) fn handle_datagram(
        &mut self,
        arrival: Arrival,
        datagram: &mut [u8],
        context: &mut Context,
    ) -> Option<Reception> {
        if self.proxy.is_some() {
            // An answer would bypass the proxy.
            return None;
        }
        let time = arrival.time;
        if let Some(connection) = &mut self.connection
            && connection.get_transport() == Transport::Udp
            && let Some(trailer) = connection.session.handle_masked(time, datagram, context)
        {
            self.handle_trailer(arrival, trailer, context);
            return Some(Reception::for_datagram(datagram, trailer.is_some()));
        }
        let reception = (self.handshakes.iter_mut())
            .filter(|handshake| handshake.get_transport() == Transport::Udp)
            .find_map(|handshake| handshake.handle_masked(time, datagram, context));
        if reception.is_some() {
            return reception;
        }
        let mut buffer = std::mem::take(&mut context.buffers[0]);
        let reception = self.handle_sealed(arrival, datagram, &mut buffer, context);
        context.buffers[0] = buffer;
        reception
    }

    /// Delivers the messages that have arrived so far in this iteration.
    pub(crate) fn read_lanes(&mut self, now: Instant, context: &mut Context) {
        if let Some(connection) = self.connection.as_mut().filter(|connection| connection.has_input)
            && let Err(reason) = connection.read_lanes(now, context)
        {
            self.handle_failure(now, reason, context);
        }
    }

    /// Takes `stream` if it has a new token of this friend: that of a dial, or of a further
    /// connection of the link. Otherwise returns it.
    pub(crate) fn claim_stream(
        &mut self,
        now: Instant,
        mut stream: UnclaimedStream,
        context: &mut Context,
    ) -> Option<UnclaimedStream> {
        let may_be_onion = context.has_onion_service && stream.source.ip().is_loopback();
        if self.get_proxy(context).is_some() && !may_be_onion {
            return Some(stream);
        }
        if let Some(group) =
            self.connection.as_mut().and_then(|connection| connection.session.carrier.as_tcp())
        {
            stream = group.claim_stream(now, stream)?;
        }
        let open_token = |secret: &Secret| {
            let tls = OuterTls::new(secret, !self.friend.is_inviter);
            Some((tls.open_token(&stream.hello)?, tls, secret.clone()))
        };
        let opened = self.keys.iter_accepted_secrets().find_map(open_token);
        match opened {
            Some((Token { serial, stream_number: 0 }, tls, secret))
                if self.may_accept_dial(now, serial, context) =>
            {
                let group = StreamGroup::accept(now, stream, (tls, serial))?;
                self.accept_dial(now, &secret, serial, (Carrier::Tcp(group), None), context);
                None
            }
            _ => Some(stream),
        }
    }

    fn handle_trailer(
        &mut self,
        arrival: Arrival,
        trailer: Option<Trailer>,
        context: &mut Context,
    ) {
        let Arrival { time, source, local_ip, answer_ip } = arrival;
        if let (Some(connection), Some(trailer)) = (&mut self.connection, trailer) {
            connection.handle_trailer(time, trailer, context);
            context.is_topology_changed |= connection.record_arrival_ip(time, local_ip);
            if connection.follow_source(time, (source, answer_ip), trailer.send_stamp) {
                self.update_addresses(None, context);
            }
        }
    }

    /// Returns `None` unless this friend sealed `datagram`.
    fn handle_sealed(
        &mut self,
        arrival: Arrival,
        datagram: &[u8],
        buffer: &mut Vec<u8>,
        context: &mut Context,
    ) -> Option<Reception> {
        let Arrival { time, source, answer_ip, .. } = arrival;
        // A first connection keeps the invite's keys after the record has dropped them.
        if let Some(connection) = &mut self.connection
            && connection.get_transport() == Transport::Udp
            && let Some((reception, trailer)) =
                connection.handle_sealed(time, datagram, buffer, context)
        {
            self.handle_trailer(arrival, trailer, context);
            return Some(reception);
        }
        let (secret, is_dial_allowed) = self.keys.open_datagram(datagram, buffer)?;
        let mut reception = None;
        match Envelope::decode(buffer) {
            Ok(Envelope::Handshake(packet)) => {
                if is_dial_allowed
                    && packet.is_from_dialer
                    && self.may_accept_dial(time, packet.serial, context)
                {
                    let carrier = (Carrier::Udp(vec![source]), answer_ip);
                    self.accept_dial(time, &secret, packet.serial, carrier, context);
                }
                reception = (self.handshakes.iter_mut())
                    .filter(|handshake| handshake.get_transport() == Transport::Udp)
                    .find_map(|handshake| {
                        handshake.handle_udp_packet(time, source, packet, context)
                    });
            }
            Ok(Envelope::Probe { .. }) | Err(_) => {}
        }
        Some(reception.unwrap_or(Reception::Ignored))
    }
}
