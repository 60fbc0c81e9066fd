//! The transport boundary: what carries a session's datagrams.

use std::io;
use std::net::{IpAddr, SocketAddr};

use super::Context;
use super::datagram::{Class, MAX_SEALED_LEN};
use super::tcp::group::StreamGroup;
use super::tcp::stream::Route;
use crate::event::Transport;
use crate::friend::address::Address;
use crate::io::socket::{SendBatch, Socket};

pub(crate) enum Carrier {
    /// Every candidate address until the friend replies; from then on exactly one.
    Udp(Vec<SocketAddr>),
    Tcp(StreamGroup),
}

impl Carrier {
    pub(crate) fn get_transport(&self) -> Transport {
        match self {
            Self::Udp(_) => Transport::Udp,
            Self::Tcp(_) => Transport::Tcp,
        }
    }

    pub(crate) fn as_tcp(&mut self) -> Option<&mut StreamGroup> {
        match self {
            Self::Udp(_) => None,
            Self::Tcp(group) => Some(group),
        }
    }

    pub(crate) fn get_udp_address(&self) -> Option<SocketAddr> {
        match self {
            Self::Udp(addresses) => addresses.first().copied(),
            Self::Tcp(_) => None,
        }
    }

    /// Returns the friend's address, unless only a proxy knows it. The port is 0 if the friend does
    /// not listen on it.
    pub(crate) fn get_address(&self) -> Option<SocketAddr> {
        let Self::Tcp(group) = self else { return self.get_udp_address() };
        match *group.get_route() {
            Route::Accepted(source) => Some(SocketAddr::new(source.ip(), 0)),
            Route::Dialed(address) | Route::Proxied { target: Address::Ip(address), .. } => {
                Some(address)
            }
            Route::Proxied { target: Address::Host(..), .. } => None,
        }
    }

    /// Returns the IP bytes that a datagram of `len` bytes takes.
    pub(crate) fn count_ip_bytes(&self, len: usize) -> usize {
        match self {
            Self::Udp(addresses) => count_udp_bytes(addresses[0], len, len),
            Self::Tcp(group) => group.get_route().count_ip_bytes(len),
        }
    }

    pub(crate) fn is_bulk_ready(&self) -> bool {
        match self {
            Self::Udp(_) => true,
            Self::Tcp(group) => group.is_bulk_ready(),
        }
    }

    /// Returns whether a burst would leave at the rate of the line.
    pub(crate) fn is_probe_ready(&self) -> bool {
        match self {
            Self::Udp(_) => true,
            Self::Tcp(group) => group.is_probe_ready(),
        }
    }

    pub(crate) fn is_closed(&self) -> bool {
        matches!(self, Self::Tcp(group) if group.is_closed())
    }

    /// Sends the datagrams of `segment_len` bytes in `contents`, charges the uplink, and returns
    /// the IP bytes. `local_ip` is their source on UDP, and is dropped if it cannot be used.
    pub(crate) fn send(
        &mut self,
        local_ip: &mut Option<IpAddr>,
        contents: &[u8],
        segment_len: usize,
        class: Class,
        socket: &mut dyn Socket,
        context: &mut Context,
    ) -> usize {
        let (mut ip_len, mut unsent_len) = (0, 0);
        match self {
            _ if contents.is_empty() => {}
            Self::Udp(addresses) => {
                for &destination in addresses.iter() {
                    let batch =
                        SendBatch { destination, local_ip: *local_ip, contents, segment_len };
                    match socket.send(&batch) {
                        // A full socket buffer is loss on the line, which the pacers must see.
                        Err(error) if error.kind() != io::ErrorKind::WouldBlock => {
                            tracing::trace!(kind = %error.kind(), "failed to send a batch");
                            unsent_len += count_udp_bytes(destination, contents.len(), segment_len);
                            local_ip.take_if(|_| contents.len() <= MAX_SEALED_LEN);
                        }
                        _ => ip_len += count_udp_bytes(destination, contents.len(), segment_len),
                    }
                }
            }
            Self::Tcp(group) => {
                for datagram in contents.chunks(segment_len) {
                    ip_len += group.send(socket.get_time(), datagram, class);
                }
            }
        }
        context.stats.sent_bytes += ip_len as u64;
        if let Class::Handshake { is_dialer } = class {
            context.uplink.charge_handshake(ip_len, is_dialer);
            return ip_len;
        }
        if class == Class::Trial {
            if context.uplink.handshakes.is_limited() {
                context.uplink.charge_handshake(ip_len, true);
            }
            return ip_len;
        }
        // A connection is paced even while its sends fail, or it would retransmit without pause.
        context.uplink.charge(ip_len + unsent_len);
        ip_len + unsent_len
    }
}

/// Returns the length of a batch with its IP and UDP headers.
fn count_udp_bytes(address: SocketAddr, len: usize, segment_len: usize) -> usize {
    len + len.div_ceil(segment_len) * get_udp_header_len(address)
}

/// Returns the length of the IP and UDP headers.
pub(crate) fn get_udp_header_len(address: SocketAddr) -> usize {
    if address.is_ipv4() { 28 } else { 48 }
}
