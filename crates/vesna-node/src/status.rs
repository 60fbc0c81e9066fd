//! Snapshots of a node's state.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::{CircuitBreak, FriendSummary, QuotaState};

/// The state of a node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The address of the UDP socket and of the TCP listener.
    pub listen: SocketAddr,
    /// What arrives at `listen`.
    pub listen_state: ListenState,
    /// The addresses that an invite can name.
    pub addresses: Vec<String>,
    /// The state of the router's port mapping.
    pub port_mapping: PortMapping,
    /// Whether the node looks for friends on the local network.
    #[serde(default)]
    pub discovery_state: crate::DiscoveryState,
    /// The seconds since the node started.
    pub uptime_s: u64,
    /// The number of friends, without open invites.
    pub friend_count: usize,
    /// The number of friends that are connected.
    pub online_friend_count: usize,
    /// The entries, and the friends that need attention.
    #[serde(flatten)]
    pub friends: FriendSummary,
    /// The number of shared files.
    pub shared_file_count: u64,
    /// The size of the shared files, in bytes.
    pub shared_bytes: u64,
    /// Whether a share is being indexed.
    pub is_indexing: bool,
    /// The state of the library's deposit. Without one, the node serves its library itself.
    pub deposit_state: Option<crate::DepositState>,
    /// The friends that ask this node to be their custodian.
    pub deposit_request_count: usize,
    /// The friends' deposits that are off, because their directory or the state cannot be reached.
    #[serde(default)]
    pub unavailable_deposit_count: usize,
    /// The number of downloads that are running or queued.
    pub active_download_count: usize,
    /// The files that followed links have added since the user last opened them.
    pub new_episode_count: usize,
    /// The number of circuits on which this node is the source.
    pub upload_count: usize,
    /// The rate at which the node allows itself to send, in kbit/s.
    pub uplink_kbit: u64,
    /// The IP bytes sent since the node started.
    pub sent_bytes: u64,
    /// The IP bytes received since the node started.
    pub received_bytes: u64,
    /// The IP bytes sent and received in this calendar month, in UTC, across restarts.
    #[serde(default)]
    pub month_bytes: u64,
    /// What `Config::monthly_quota_bytes` still allows.
    #[serde(default)]
    pub quota_state: QuotaState,
    /// Whether the route keys cannot be saved, as on a read-only disk.
    #[serde(default)]
    pub is_key_save_failing: bool,
    /// Whether a restart would undo a withdrawal, since the data directory has refused it.
    #[serde(default)]
    pub has_unsaved_withdrawal: bool,
    /// Whether the user has a publishing key that is in neither a backup nor a key file.
    #[serde(default)]
    pub has_unsaved_publishing_key: bool,
    /// Whether the computer's clock is hours away from the friends', or has gone back.
    #[serde(default)]
    pub is_clock_wrong: bool,
    /// What the damage of the state database has cost, until the user deletes the damaged file.
    #[serde(default)]
    pub database_damage: Option<crate::DatabaseDamage>,
    /// The latest circuit breaks of the last 10 minutes, at either end, oldest first.
    pub recent_breaks: Vec<CircuitBreak>,
    /// The protocol's aggregate counters, for diagnosis. Their names are not stable.
    pub counters: BTreeMap<String, u64>,
}

/// The transports on which friends can dial the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ListenState {
    /// Both.
    UdpAndTcp,
    /// Only UDP, since the TCP port cannot be opened.
    TcpPortTaken,
    /// None but an onion service, since a proxy is set.
    Proxy,
    /// None, since a proxy is set and the TCP port of the onion service cannot be opened.
    OnionPortTaken,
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
        /// Why it forwards only UDP.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        tcp_failure: Option<String>,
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
