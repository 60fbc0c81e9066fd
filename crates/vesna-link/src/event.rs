//! What [`Links`](crate::Links) reports to its caller.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vesna_proto::{Lane, LinkId};

use crate::friend::record::Friend;

/// Something that the caller must act on.
#[derive(Debug)]
pub enum Event {
    /// A connection is ready. For each link, `Up` and `Down` alternate.
    Up(LinkId),
    /// The connection has ended, and its undelivered messages are lost.
    Down(LinkId),
    /// A friend's message, complete and, except for bulk, in its lane's order.
    Message {
        /// The link that it arrived on.
        link: LinkId,
        /// The lane that it arrived on.
        lane: Lane,
        /// Its contents.
        message: Vec<u8>,
    },
    /// The pacer's rate has changed, in bits of IP packets per second.
    UplinkRate(u64),
    /// The rate that one link could carry by itself has changed.
    LinkRate {
        /// The link.
        link: LinkId,
        /// Its rate, in bits of IP packets per second.
        bits_per_s: u64,
    },
    /// A link's smoothed round trip has changed by more than 100 ms. It starts at zero.
    RoundTrip {
        /// The link.
        link: LinkId,
        /// The round trip, with the queues on the way and the friend's delay of acknowledgments.
        duration: Duration,
    },
    /// A friend's packets have arrived faster than before on this connection.
    ReceiveRate {
        /// The link.
        link: LinkId,
        /// The highest rate so far, in bits of datagrams per second.
        bits_per_s: u64,
    },
    /// A friend's record has changed and must be stored.
    FriendChanged {
        /// The new record.
        friend: Box<Friend>,
        /// Whether its keys changed. If so, it must be on disk before the link sends again, for
        /// which there is [`Links::set_paused`](crate::Links::set_paused). Otherwise the link need
        /// not wait for it.
        is_urgent: bool,
    },
    /// A dial has used a serial number. The record replaces the caller's, and needs no write of its
    /// own.
    FriendDialed(Box<Friend>),
    /// A friend is about to be dialed by name. Resolve it off the loop and pass the result to
    /// [`Links::add_candidates`](crate::Links::add_candidates).
    ResolveHost {
        /// The friend's link.
        link: LinkId,
        /// The host name.
        host: String,
        /// The port.
        port: u16,
    },
}

impl Event {
    pub(crate) fn get_link(&self) -> Option<LinkId> {
        match self {
            Self::Up(link)
            | Self::Down(link)
            | Self::Message { link, .. }
            | Self::LinkRate { link, .. }
            | Self::ReceiveRate { link, .. }
            | Self::RoundTrip { link, .. }
            | Self::ResolveHost { link, .. } => Some(*link),
            Self::FriendChanged { friend, .. } | Self::FriendDialed(friend) => {
                Some(friend.get_link())
            }
            Self::UplinkRate(_) => None,
        }
    }
}

/// What carries a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Transport {
    /// Datagrams that look random.
    Udp,
    /// TLS connections, while UDP does not get through or a proxy is set.
    Tcp,
}

impl Transport {
    /// In the order of preference.
    pub(crate) const ALL: [Self; 2] = [Self::Udp, Self::Tcp];
}

/// Why a friend is not connected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OfflineReason {
    /// Nobody has redeemed the invite yet.
    #[error("the invite has not been accepted yet")]
    InviteOpen,
    /// There is no address to dial.
    #[error("no address is known for this friend")]
    NoAddress,
    /// Nothing has arrived from the friend.
    #[error("no reply from any known address")]
    NoReply,
    /// No SOCKS5 proxy answers at the proxy's address.
    #[error("the proxy does not answer")]
    ProxyUnreachable,
    /// A program at the proxy's address answers in another protocol, as an HTTP proxy does.
    #[error("the proxy does not answer in SOCKS5")]
    ProxyNotSocks5,
    /// The proxy takes no client without authentication.
    #[error("the proxy requires authentication")]
    ProxyNeedsAuthentication,
    /// The proxy has refused the user name or the password.
    #[error("the proxy rejects the user name or the password")]
    ProxyRejectsCredentials,
    /// The proxy does not allow or support a connection to any of the friend's addresses.
    #[error("the proxy refuses to connect to the friend")]
    ProxyRefused,
    /// The friend has a proxy for this node, so it is not dialed directly.
    #[error("the friend connects only through its proxy")]
    FriendHasProxy,
    /// The friend's packets arrive, but no handshake completes.
    #[error("the friend's packets arrive, but ours do not reach the friend")]
    OneWay,
    /// The other end knows the link's secret but has another identity.
    #[error("the other end has a different identity, or the invite was already used")]
    WrongIdentity,
    /// All of the friend's wire versions are older than ours.
    #[error("the friend runs a version that is too old to connect")]
    FriendOutdated,
    /// All of our wire versions are older than the friend's.
    #[error("this node runs a version that is too old to connect to the friend")]
    NodeOutdated,
    /// The friend's node closed the connection, usually to shut down.
    #[error("the friend's node closed the connection")]
    Closed,
    /// The friend's node closed the connection because its monthly quota is used up.
    #[error("the friend's monthly quota is used up")]
    FriendOverQuota,
    /// One end closed the connection because of a malformed message.
    #[error("the connection was closed after a malformed message")]
    Malformed,
}

/// The state of one link, for display.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkStatus {
    /// `None` while the link is up.
    pub offline_reason: Option<OfflineReason>,
    /// Whether several connections in a row have gone silent within seconds, as behind a filter.
    pub is_filtered: bool,
    /// `None` while the link is down.
    pub transport: Option<Transport>,
    /// The friend's address, while the link is up. The port is 0 if the friend dialed over TCP.
    pub address: Option<SocketAddr>,
    /// A number that the friend's node draws at each start, while the link is up.
    pub instance: Option<u64>,
    /// The smoothed round-trip time, while the link is up.
    pub round_trip_time: Option<Duration>,
    /// Bytes of IP packets sent since the start.
    pub sent_bytes: u64,
    /// Bytes of IP packets received since the start.
    pub received_bytes: u64,
}

/// Totals over all links since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Bytes of IP packets sent.
    pub sent_bytes: u64,
    /// Bytes of friends' IP packets received.
    pub received_bytes: u64,
    /// The pacer's rate, in bits of IP packets per second.
    pub uplink_bits_per_s: u64,
    /// How many times a link has gone down.
    pub down_count: u64,
}

/// The owner's limits, in bits of IP packets per second. `None` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RateLimits {
    /// The limit on what the node sends.
    pub upload_bits_per_s: Option<u64>,
    /// The limit on what friends send, which the node divides among them.
    pub download_bits_per_s: Option<u64>,
}
