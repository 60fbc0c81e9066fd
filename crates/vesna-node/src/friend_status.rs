//! What the user is told about friends and entries.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use vesna_link::{Proxy, Transport};

/// A friend, or an invite that has not been redeemed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Friend {
    /// The local name. It never leaves the node.
    pub name: String,
    /// Whether the link is up.
    pub online: bool,
    /// The address that the user has given for the friend, if the invite lacks it.
    #[serde(default)]
    pub typed_address: Option<String>,
    /// The digits that both friends compare. Absent until both keys are known.
    pub safety_number: Option<String>,
    /// Whether the user has confirmed `safety_number`.
    pub is_verified: bool,
    /// Whether the friend's identity has run in two places at once since it was last verified.
    pub is_duplicated: bool,
    /// Whether the friend is on the list of entries.
    pub is_entry: bool,
    /// Whether that entry is neither verified nor chosen, and so is used only while no other is online.
    #[serde(default)]
    pub is_fallback_entry: bool,
    /// Whether the friend carries this node's searches and downloads now.
    pub is_active_entry: bool,
    /// Whether the friend relays, which an entry must. Absent while the link is down.
    pub can_be_entry: Option<bool>,
    /// The uplink that the friend announces, in kbit/s and bounded by this node's measurement, while
    /// it is online and relays.
    pub uplink_kbit: Option<u64>,
    /// The share of this node's running time in which the friend was online. Absent at first.
    pub online_percent: Option<u8>,
    /// When the invite expires, in seconds since the Unix epoch. Absent after the first connection.
    pub invite_expires_at_unix_s: Option<u64>,
    /// Why the link is down. Its `Display` says what to try.
    pub problem: Option<ConnectionProblem>,
    /// The link's round-trip time in milliseconds, while it is up.
    pub round_trip_ms: Option<u64>,
    /// What carries the link, while it is up.
    pub transport: Option<Transport>,
    /// Whether the link keeps freezing, as [`ConnectionProblem::Filtered`] says, even if it is up now.
    pub is_filtered: bool,
    /// The proxy for this friend alone.
    pub proxy: Option<ProxyDescription>,
}

/// The friends that may carry this node's own traffic.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryList {
    /// The entries, sorted by name.
    pub entries: Vec<Friend>,
    /// A friend that is much faster than every entry that is online.
    pub suggestion: Option<Friend>,
}

/// The part of [`crate::Status`] that is about friends.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct FriendSummary {
    /// The number of friends that are entries.
    pub entry_count: usize,
    /// The number of entries that are connected, and have not said that they relay nothing.
    pub online_entry_count: usize,
    /// How many of the next new friends become entries.
    pub entry_vacancy_count: usize,
    /// The name of the active entry. Without one, searches and downloads wait.
    pub active_entry: Option<String>,
    /// The names of the entries whose safety number is not confirmed.
    pub unverified_entries: Vec<String>,
    /// The names of those that the user has not chosen either.
    pub fallback_entries: Vec<String>,
    /// Whether the active entry receives far fewer of the network's queries than is usual.
    pub is_partitioned: bool,
    /// The number of friends that are online with a fast uplink.
    pub fast_friend_count: usize,
    /// Whether this node relays on a fast line, and more fast friends would help the network.
    pub needs_fast_friends: bool,
    /// The names of the friends whose identity has run in two places.
    pub duplicated_friends: Vec<String>,
    /// The names of the friends whose link keeps freezing.
    pub filtered_friends: Vec<String>,
    /// The number of friends from a backup that wait for the user's decision.
    pub held_friend_count: usize,
    /// The proxy for the friends that have none of their own.
    pub proxy: Option<ProxyDescription>,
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
         computer: ask them to invite you too, or turn on port mapping"
    )]
    InvitePending,
    #[error("the invite has expired; make a new one, or check this computer's clock")]
    InviteExpired,
    #[error(
        "the inviter does not answer; their node may be stopped, they may have revoked the code, \
         or somebody else may have used it; if both of you are behind routers, turn on port mapping, or remove the invite, set \
         `advertised_addresses` to each router's public IP address, invite each other, and accept \
         with --same-person"
    )]
    InviterUnreachable,
    #[error(
        "the friend's host name does not resolve; check the name and your DNS settings, and that \
         `listen` is an address of the default route; an onion name needs Tor as `proxy`"
    )]
    HostNotFound,
    #[error(
        "the friend does not answer; their node may be stopped, they may have removed you, both \
         addresses may have changed: give theirs to `vesna friend address`; or both routers may \
         block incoming packets: turn on port mapping or forward the port"
    )]
    NoResponse,
    #[error(
        "no friend answers; their nodes may all be stopped, or this computer may be offline; if its \
         network blocks UDP, a friend must open a port, and if it blocks their addresses, set `proxy`; \
         on one local network, run `vesna friend address` or `vesna friend discover`"
    )]
    NetworkUnreachable,
    #[error(
        "the friend closed the connection: their node was stopped, their monthly quota is used \
 up, or they removed you"
    )]
    Stopped,
    #[error(
        "the friend's packets arrive, but ours do not reach them; check the firewall at both ends"
    )]
    OneWay,
    #[error(
        "the link looks filtered: it came up and froze or was reset within seconds, three times in a \
         row; a very bad line does that too; try a proxy or obfs4 with `vesna proxy set`, or another network"
    )]
    Filtered,
    #[error(
        "the other end has a different identity, or the invite was already used; remove this \
         friend and exchange a new invite"
    )]
    WrongIdentity,
    #[error("the proxy does not answer; start it, or give its SOCKS5 port to `vesna proxy set`")]
    ProxyUnreachable,
    #[error(
        "the proxy answers, but not in SOCKS5; give its SOCKS5 port, and not its HTTP port, to \
         `vesna proxy set`"
    )]
    ProxyNotSocks5,
    #[error("the proxy asks for a password; give one with `vesna proxy set --user`")]
    ProxyNeedsPassword,
    #[error("the proxy rejects the user name or the password; correct them with `vesna proxy set`")]
    ProxyRejectsPassword,
    #[error("the proxy refuses to connect to this friend's address; check its rules")]
    ProxyRefused,
    #[error(
        "the friend connects only through a proxy, so this node waits for their dial and needs an \
         open TCP port; if they have removed the proxy, run `vesna friend address`"
    )]
    FriendHasProxy,
    #[error(
        "the invite has no address, as when its maker uses a proxy, and no common friend has found \
         them; remove this friend, and send them an invite of yours"
    )]
    InviteWithoutAddress,
    #[error("the friend has not upgraded Vesna; the two of you connect again once they have")]
    FriendOutdated,
    #[error("the friend runs a newer version of Vesna; upgrade yours to connect again")]
    NodeOutdated,
    #[error("the friend sent invalid data; check that both of you run the same version")]
    ProtocolViolation,
    #[error("the new friendship cannot be saved; free some space on the data directory's disk")]
    NotSaved,
    #[error(
        "restored from a backup, and not contacted yet; if you still trust this friend, run \
         `vesna friend restore NAME`, and otherwise `vesna friend remove NAME`"
    )]
    Held,
    #[error("this month's traffic quota is used up; raise `monthly_quota_gb` to connect again")]
    OverQuota,
}

/// What the user is told about a proxy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProxyDescription {
    /// Where the proxy listens.
    pub address: SocketAddr,
    /// See [`crate::ProxyRequest::target`].
    pub target: Option<String>,
    /// Whether a user name and a password are stored.
    pub has_password: bool,
}

impl From<&Proxy> for ProxyDescription {
    fn from(Proxy { address, credentials, target }: &Proxy) -> Self {
        let target = target.as_ref().map(ToString::to_string);
        Self { address: *address, target, has_password: credentials.is_some() }
    }
}
