//! Describes friends and entries, and diagnoses why a friend is offline.

use std::time::Duration;

use vesna_link::{Fingerprint, OfflineReason};

use super::{FriendState, Friends};
use crate::context::Context;
use crate::friend_status::{ConnectionProblem, EntryList, Friend, FriendSummary};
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
            Some(OfflineReason::Closed | OfflineReason::FriendOverQuota) => {
                ConnectionProblem::Stopped
            }
            Some(OfflineReason::WrongIdentity) => ConnectionProblem::WrongIdentity,
            Some(OfflineReason::ProxyUnreachable) => ConnectionProblem::ProxyUnreachable,
            Some(OfflineReason::ProxyNotSocks5) => ConnectionProblem::ProxyNotSocks5,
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

pub(crate) fn is_filtered(context: &Context, state: &FriendState) -> bool {
    context.links.get_status(state.get_link()).is_some_and(|status| status.is_filtered)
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
