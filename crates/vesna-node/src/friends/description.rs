//! What the user is told about friends and entries.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use vesna_link::{Fingerprint, OfflineReason, Transport};

use super::{FriendState, Friends, ProxyDescription};
use crate::context::Context;
use crate::{Config, Error, Event};

/// How long a friend that has not answered is reported as connecting.
const CONNECTING_DURATION: Duration = Duration::from_secs(10);

/// How many times the fastest entry's uplink a friend must have to be suggested. Measured rates
/// vary, and every further entry is one more person who can watch the user.
const SUGGESTION_RATE_FACTOR: u64 = 2;

/// The uplink from which a line is fast, and the fast friends that such a node should have online.
/// With fewer, routes between fast nodes must cross slow lines.
const FAST_UPLINK_BITS_PER_S: u64 = 25_000_000;
const MIN_FAST_FRIEND_COUNT: usize = 3;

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
        "the friend does not answer; their node may be stopped, they may have removed you, or both \
         routers may block incoming packets: turn on port mapping or forward the port"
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
        "the link looks filtered: it came up and froze within seconds, three times in a row; a very \
         bad line does that too; try a proxy or obfs4 with `vesna proxy set`, or another network"
    )]
    Filtered,
    #[error(
        "the other end has a different identity, or the invite was already used; remove this \
         friend and exchange a new invite"
    )]
    WrongIdentity,
    #[error("the proxy does not answer; start it, or correct it with `vesna proxy set`")]
    ProxyUnreachable,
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

impl Friends {
    pub(crate) fn list_friends(&self, context: &Context) -> Vec<Friend> {
        let mut names: Vec<&str> = self.states.iter().map(|state| &*state.record.name).collect();
        names.sort_by_cached_key(|name| name.to_lowercase());
        names.dedup();
        let states = names.into_iter().filter_map(|name| self.find_state(name).ok());
        states.map(|state| self.describe_friend(context, state)).collect()
    }

    pub(crate) fn list_entries(&self, context: &Context) -> EntryList {
        build_entry_list(self.list_friends(context))
    }

    /// Returns the number of friends, without open invites.
    pub(crate) fn count_friends(&self) -> usize {
        self.states.iter().filter(|state| state.is_established()).count()
    }

    pub(crate) fn get_summary(&self, context: &Context, config: &Config) -> FriendSummary {
        let list_names = |predicate: &dyn Fn(&FriendState) -> bool| -> Vec<String> {
            self.states
                .iter()
                .filter(|state| predicate(state))
                .map(|state| state.record.name.clone())
                .collect()
        };
        let (trust, active_link) = (&self.trust, context.protocol.get_active_entry());
        // A new link carries the friend's announcement only after a round trip.
        let may_relay = |state: &FriendState| {
            context.protocol.get_friend_info(state.get_link()).is_none_or(|info| info.can_be_entry)
        };
        let fast_friend_count = (self.states.iter())
            .filter_map(|state| context.protocol.get_friend_info(state.get_link()))
            .filter(|info| info.uplink_bits_per_s >= FAST_UPLINK_BITS_PER_S)
            .count();
        let is_fast_relay = config.relay
            && config.monthly_quota_bytes == 0
            && self.count_online_friends() > 0
            && context.links.get_stats().uplink_bits_per_s >= FAST_UPLINK_BITS_PER_S;
        FriendSummary {
            online_entry_count: list_names(&|state| {
                state.is_online && is_listed(&trust.entries, state) && may_relay(state)
            })
            .len(),
            entry_count: trust.entries.len(),
            entry_vacancy_count: trust.entry_vacancy_count,
            active_entry: list_names(&|state| Some(state.get_link()) == active_link).pop(),
            unverified_entries: list_names(&|state| {
                is_listed(&trust.entries, state) && !is_listed(&trust.verified, state)
            }),
            fallback_entries: list_names(&|state| self.is_fallback_entry(state)),
            is_partitioned: active_link.is_some()
                && self.usual_query_rate.is_far_above(context.protocol.get_network_query_rate()),
            fast_friend_count,
            needs_fast_friends: is_fast_relay && fast_friend_count < MIN_FAST_FRIEND_COUNT,
            duplicated_friends: list_names(&|state| is_listed(&trust.duplicated, state)),
            filtered_friends: list_names(&|state| is_filtered(context, state)),
            held_friend_count: self.states.iter().filter(|state| state.record.is_held).count(),
            proxy: self.node_proxy.as_ref().map(Into::into),
        }
    }

    /// Reports the friend `name` to subscribers, and returns it.
    pub(super) fn publish_change(
        &self,
        context: &mut Context,
        name: &str,
    ) -> Result<Friend, Error> {
        let friend = self.describe_friend(context, self.find_state(name)?);
        context.events.publish(Event::FriendChanged(friend.clone()));
        Ok(friend)
    }

    /// Reports the friend `name` to subscribers, unless it has been removed.
    pub(super) fn publish_friend(&self, context: &mut Context, name: &str) {
        let _ = self.publish_change(context, name);
    }

    fn describe_friend(&self, context: &Context, state: &FriendState) -> Friend {
        let status = context.links.get_status(state.get_link());
        let reason = status.as_ref().and_then(|status| status.offline_reason);
        let transport = status.as_ref().and_then(|status| status.transport);
        let round_trip_time = status.and_then(|status| status.round_trip_time);
        let info = context.protocol.get_friend_info(state.get_link());
        let fingerprint = state.record.link.get_fingerprint();
        Friend {
            name: state.record.name.clone(),
            online: state.is_online,
            typed_address: state.record.typed_address.as_ref().map(ToString::to_string),
            safety_number: fingerprint
                .map(|other| self.identity.get_fingerprint().format_safety_number(other)),
            is_verified: is_listed(&self.trust.verified, state),
            is_duplicated: is_listed(&self.trust.duplicated, state),
            is_entry: is_listed(&self.trust.entries, state),
            is_fallback_entry: self.is_fallback_entry(state),
            is_active_entry: context.protocol.get_active_entry() == Some(state.get_link()),
            can_be_entry: info.map(|info| info.can_be_entry),
            uplink_kbit: info
                .filter(|info| info.can_be_entry)
                .map(|info| info.uplink_bits_per_s / 1000),
            online_percent: state
                .record
                .online_share
                .get_mean()
                .map(|share| (100.0 * share).round() as u8),
            invite_expires_at_unix_s: state.record.link.get_invite_expiry_time(),
            problem: (!state.is_online).then(|| self.diagnose_problem(context, state, reason)),
            transport,
            is_filtered: is_filtered(context, state),
            proxy: state.record.proxy.as_ref().map(Into::into),
            round_trip_ms: round_trip_time.map(|time| time.as_millis() as u64),
        }
    }

    fn is_fallback_entry(&self, state: &FriendState) -> bool {
        state.get_proved_fingerprint().is_some_and(|entry| self.trust.is_fallback(&entry))
    }

    fn diagnose_problem(
        &self,
        context: &Context,
        state: &FriendState,
        reason: Option<OfflineReason>,
    ) -> ConnectionProblem {
        match reason {
            _ if state.is_expired() => ConnectionProblem::InviteExpired,
            _ if state.record.is_held => ConnectionProblem::Held,
            _ if self.is_over_quota => ConnectionProblem::OverQuota,
            _ if state.save_failed_at.is_some() => ConnectionProblem::NotSaved,
            Some(OfflineReason::InviteOpen) => ConnectionProblem::InvitePending,
            Some(OfflineReason::Closed) => ConnectionProblem::Stopped,
            Some(OfflineReason::WrongIdentity) => ConnectionProblem::WrongIdentity,
            Some(OfflineReason::ProxyUnreachable) => ConnectionProblem::ProxyUnreachable,
            Some(OfflineReason::ProxyNeedsAuthentication) => ConnectionProblem::ProxyNeedsPassword,
            Some(OfflineReason::ProxyRejectsCredentials) => ConnectionProblem::ProxyRejectsPassword,
            Some(OfflineReason::ProxyRefused) => ConnectionProblem::ProxyRefused,
            Some(OfflineReason::FriendOutdated) => ConnectionProblem::FriendOutdated,
            Some(OfflineReason::NodeOutdated) => ConnectionProblem::NodeOutdated,
            Some(OfflineReason::Malformed) => ConnectionProblem::ProtocolViolation,
            _ if is_filtered(context, state) => ConnectionProblem::Filtered,
            _ if state.is_host_unresolved => ConnectionProblem::HostNotFound,
            _ if context.now < state.offline_since + CONNECTING_DURATION => {
                ConnectionProblem::Connecting
            }
            Some(OfflineReason::FriendHasProxy) => ConnectionProblem::FriendHasProxy,
            Some(OfflineReason::OneWay) => ConnectionProblem::OneWay,
            Some(OfflineReason::NoAddress)
                if !state.is_established() && !state.record.is_inviter =>
            {
                ConnectionProblem::InviteWithoutAddress
            }
            _ if !state.is_established() && !state.record.is_inviter => {
                ConnectionProblem::InviterUnreachable
            }
            _ if self.count_friends() > 1 && self.count_online_friends() == 0 => {
                ConnectionProblem::NetworkUnreachable
            }
            _ => ConnectionProblem::NoResponse,
        }
    }
}

fn is_filtered(context: &Context, state: &FriendState) -> bool {
    context.links.get_status(state.get_link()).is_some_and(|status| status.is_filtered)
}

fn is_listed(list: &[Fingerprint], state: &FriendState) -> bool {
    state.get_proved_fingerprint().is_some_and(|fingerprint| list.contains(&fingerprint))
}

/// While no entry is online there is no suggestion, since it would favour whoever is always online.
fn build_entry_list(friends: Vec<Friend>) -> EntryList {
    let (entries, others): (Vec<_>, Vec<_>) =
        friends.into_iter().partition(|friend| friend.is_entry);
    let suggestion =
        entries.iter().filter_map(|entry| entry.uplink_kbit).max().and_then(|entry_kbit| {
            (others.into_iter())
                .filter(|friend| {
                    !friend.is_duplicated
                        && friend.uplink_kbit >= Some(SUGGESTION_RATE_FACTOR * entry_kbit)
                })
                .max_by_key(|friend| (friend.is_verified, friend.uplink_kbit))
        });
    EntryList { entries, suggestion }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_much_faster_friend_is_suggested_and_only_beside_an_online_entry() {
        let suggest = |entry_kbit, other_kbits: [u64; 2]| {
            let entry = Friend { is_entry: true, uplink_kbit: entry_kbit, ..Friend::default() };
            let others =
                other_kbits.map(|kbit| Friend { uplink_kbit: Some(kbit), ..Friend::default() });
            build_entry_list([&[entry], &others[..]].concat()).suggestion?.uplink_kbit
        };
        assert_eq!(suggest(Some(1000), [2000, 9000]), Some(9000));
        assert_eq!(suggest(Some(1000), [500, 1900]), None);
        assert_eq!(suggest(None, [2000, 9000]), None);
    }
}
