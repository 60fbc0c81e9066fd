//! Assigning a friend's datagrams to its connection and its handshakes.

use std::net::SocketAddr;
use std::time::Instant;

use vesna_proto::wire::DecodeError;

use super::Peer;
use crate::context::Context;
use crate::event::{OfflineReason, Transport};
use crate::transport::carrier::Carrier;
use crate::transport::quic::envelope::{ENVELOPE_VERSION, Envelope};
use crate::transport::tcp::group::StreamGroup;
use crate::transport::tcp::stream::TlsStream;

impl Peer {
    /// Returns whether the UDP `datagram` is from this friend.
    pub(crate) fn handle_datagram(
        &mut self,
        time: Instant,
        source: SocketAddr,
        datagram: &mut [u8],
        context: &mut Context,
    ) -> bool {
        if let Some(connection) = &mut self.connection
            && connection.get_transport() == Transport::Udp
            && let Some(trailer) = connection.session.handle_masked(time, datagram)
        {
            if let Some(trailer) = trailer {
                connection.handle_trailer(time, trailer, context);
                if connection.follow_source(time, source, trailer.send_stamp) {
                    self.learn_addresses(None, context);
                }
            }
            return true;
        }
        let mut handshakes = self.handshakes.iter_mut();
        if handshakes
            .any(|one| one.get_transport() == Transport::Udp && one.handle_masked(time, datagram))
        {
            return true;
        }
        let mut buffer = std::mem::take(&mut context.buffers[0]);
        let is_sealed = self.handle_sealed(time, source, datagram, &mut buffer, context);
        context.buffers[0] = buffer;
        is_sealed
    }

    /// Takes an accepted TCP connection whose first `datagram` is a new dial of this friend, or a
    /// new packet of its connection. Otherwise returns `stream`.
    pub(crate) fn claim_stream(
        &mut self,
        now: Instant,
        datagram: &mut [u8],
        stream: TlsStream,
        context: &mut Context,
    ) -> Option<TlsStream> {
        if let Some(connection) = &mut self.connection
            && connection.get_transport() == Transport::Tcp
            && let Some(Some(trailer)) = connection.session.handle_masked(now, datagram)
        {
            connection.handle_trailer(now, trailer, context);
            if let Carrier::Tcp(group) = &mut connection.session.carrier {
                group.add_stream(stream);
            }
            return None;
        }
        let mut buffer = Vec::new();
        if let Some((secret, true)) = self.keys.open_datagram(datagram, &mut buffer)
            && let Ok(Envelope::Handshake(packet)) = Envelope::decode(&buffer)
            && self.is_new_dial(&packet)
        {
            let carrier = Carrier::Tcp(StreamGroup::accept(stream));
            self.accept_dial(now, &secret, packet.serial, carrier, context)
                .handle_packet(now, packet);
            return None;
        }
        Some(stream)
    }

    /// Returns whether this friend sealed `datagram`.
    fn handle_sealed(
        &mut self,
        time: Instant,
        source: SocketAddr,
        datagram: &[u8],
        buffer: &mut Vec<u8>,
        context: &mut Context,
    ) -> bool {
        // A first connection keeps the invite's keys after the record has dropped them.
        if let Some(connection) = &mut self.connection
            && connection.get_transport() == Transport::Udp
            && connection.handle_sealed(time, datagram, buffer)
        {
            return true;
        }
        let Some((secret, is_dial_allowed)) = self.keys.open_datagram(datagram, buffer) else {
            return false;
        };
        match Envelope::decode(buffer) {
            Ok(Envelope::Handshake(packet)) => {
                if is_dial_allowed && self.is_new_dial(&packet) {
                    self.accept_dial(
                        time,
                        &secret,
                        packet.serial,
                        Carrier::Udp(vec![source]),
                        context,
                    );
                }
                let handshakes = self.handshakes.iter_mut();
                for handshake in handshakes.filter(|one| one.get_transport() == Transport::Udp) {
                    handshake.handle_udp_packet(time, source, packet);
                }
            }
            Err(DecodeError::UnsupportedVersion(..ENVELOPE_VERSION)) => {
                self.set_offline_reason(time, OfflineReason::FriendOutdated)
            }
            Ok(Envelope::Probe { .. }) | Err(_) => {}
        }
        true
    }
}
