//! Snapshots of a node's state.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use vesna_link::Transport;

use crate::CircuitBreak;

/// The state of a node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The address of the UDP socket and of the TCP listener.
    pub listen: SocketAddr,
    /// The addresses that an invite would name.
    pub addresses: Vec<String>,
    /// The state of the router's port mapping.
    pub port_mapping: PortMapping,
    /// The seconds since the node started.
    pub uptime_s: u64,
    /// The number of friends, without open invites.
    pub friend_count: usize,
    /// The number of friends that are connected.
    pub online_friend_count: usize,
    /// The number of shared files.
    pub shared_file_count: u64,
    /// The size of the shared files, in bytes.
    pub shared_bytes: u64,
    /// Whether a share is being indexed.
    pub is_indexing: bool,
    /// The number of downloads that are running or queued.
    pub active_download_count: usize,
    /// The number of circuits on which this node is the source.
    pub upload_count: usize,
    /// The rate at which the node allows itself to send, in kbit/s.
    pub uplink_kbit: u64,
    /// The IP bytes sent since the node started.
    pub sent_bytes: u64,
    /// The IP bytes received since the node started.
    pub received_bytes: u64,
    /// The latest circuit breaks of the last 10 minutes, at either end, oldest first.
    pub recent_breaks: Vec<CircuitBreak>,
    /// The protocol's aggregate counters, for diagnosis. Their names are not stable.
    pub counters: BTreeMap<String, u64>,
}

/// The state of the router's port mapping.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum PortMapping {
    /// `Config::port_mapping` is off.
    Disabled,
    /// The router has not answered yet.
    Pending,
    /// The router forwards the port.
    Mapped {
        /// The router's external address.
        address: SocketAddr,
    },
    /// The request failed, and will be repeated.
    Failed {
        /// The cause.
        message: String,
    },
}

/// The traffic of one second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrafficSample {
    /// The IP bytes sent.
    pub sent_bytes: u64,
    /// The IP bytes received.
    pub received_bytes: u64,
}

/// A single-use invitation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invite {
    /// The name under which the friend will be listed.
    pub name: String,
    /// The text to send to the friend.
    pub code: String,
    /// When the code stops working, in seconds since the Unix epoch.
    pub expires_at_unix_s: u64,
    /// The addresses that the code names.
    pub addresses: Vec<String>,
}

/// A friend, or an invite that has not been redeemed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Friend {
    /// The local name. It never leaves the node.
    pub name: String,
    /// Whether the link is up.
    pub online: bool,
    /// The digits that both friends compare. Absent until both keys are known.
    pub safety_number: Option<String>,
    /// When the invite expires, in seconds since the Unix epoch. Absent after the first connection.
    pub invite_expires_at_unix_s: Option<u64>,
    /// Why the link is down. Its `Display` says what to try.
    pub problem: Option<ConnectionProblem>,
    /// The link's round-trip time in milliseconds, while it is up.
    pub round_trip_ms: Option<u64>,
    /// What carries the link, while it is up.
    pub transport: Option<Transport>,
}

/// Why a friend is not connected. The message says what to try.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum ConnectionProblem {
    #[error("connecting")]
    Connecting,
    #[error(
        "the invite has not been used yet; if your friend has accepted it, they cannot reach this \
         computer: ask them to invite you instead, or turn on port mapping"
    )]
    InvitePending,
    #[error("the invite has expired; remove this friend and make a new invite")]
    InviteExpired,
    #[error(
        "the inviter does not answer; check that their node is running and that the code is \
         unused; if both of you are behind routers, remove the invite, set `advertised_addresses` to \
         each router's public IP address, and invite each other, or turn on port mapping"
    )]
    InviterUnreachable,
    #[error("the friend's host name does not resolve; check the name and your DNS settings")]
    HostNotFound,
    #[error(
        "the friend does not answer at any known address; their node may be stopped, or both \
         routers may block incoming packets: turn on port mapping or forward the port"
    )]
    NoResponse,
    #[error(
        "no friend answers; check that this computer is online; if its network blocks UDP, a friend \
         must open a port, and if it blocks their addresses, set `proxy`"
    )]
    NetworkUnreachable,
    #[error("the friend's node was shut down; it connects again when it starts")]
    Stopped,
    #[error(
        "the friend's packets arrive, but ours do not reach them; check the firewall at both ends"
    )]
    OneWay,
    #[error(
        "the other end has a different identity, or the invite was already used; remove this \
         friend and exchange a new invite"
    )]
    WrongIdentity,
    #[error("the proxy does not answer; start it, or correct `proxy` in the settings")]
    ProxyUnreachable,
    #[error("the friend has not upgraded Vesna; the two of you connect again once they have")]
    FriendOutdated,
    #[error("the friend runs a newer version of Vesna; upgrade yours to connect again")]
    NodeOutdated,
    #[error("the friend sent invalid data; check that both of you run the same version")]
    ProtocolViolation,
}
