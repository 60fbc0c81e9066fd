//! Assigning a friend's datagrams to its connection and its handshakes.

use std::net::SocketAddr;
use std::time::Instant;

use vesna_proto::wire::DecodeError;

use super::Peer;
use crate::context::Context;
use crate::event::{OfflineReason, Transport};
use crate::friend::identity::Secret;
use crate::transport::carrier::Carrier;
use crate::transport::quic::envelope::{ENVELOPE_VERSION, Envelope};
use crate::transport::tcp::group::StreamGroup;
use crate::transport::tcp::listener::UnclaimedStream;
use crate::transport::tcp::tls::OuterTls;
use crate::transport::tcp::token::Token;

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
            && let Some(trailer) = connection.session.handle_masked(time, datagram, context)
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
        if handshakes.any(|handshake| {
            handshake.get_transport() == Transport::Udp
                && handshake.handle_masked(time, datagram, context)
        }) {
            return true;
        }
        let mut buffer = std::mem::take(&mut context.buffers[0]);
        let is_sealed = self.handle_sealed(time, source, datagram, &mut buffer, context);
        context.buffers[0] = buffer;
        is_sealed
    }

    /// Takes `stream` if it has a new token of this friend: that of a dial, or of a further
    /// connection of the link. Otherwise returns it.
    pub(crate) fn claim_stream(
        &mut self,
        now: Instant,
        mut stream: UnclaimedStream,
        context: &mut Context,
    ) -> Option<UnclaimedStream> {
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
            Some((Token { serial, stream_number: 0 }, tls, secret)) if self.is_new_dial(serial) => {
                let group = StreamGroup::accept(now, stream, (tls, serial))?;
                self.accept_dial(now, &secret, serial, Carrier::Tcp(group), context);
                None
            }
            _ => Some(stream),
        }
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
                if is_dial_allowed && packet.is_from_dialer && self.is_new_dial(packet.serial) {
                    self.accept_dial(
                        time,
                        &secret,
                        packet.serial,
                        Carrier::Udp(vec![source]),
                        context,
                    );
                }
                let handshakes = self.handshakes.iter_mut();
                for handshake in
                    handshakes.filter(|handshake| handshake.get_transport() == Transport::Udp)
                {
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
