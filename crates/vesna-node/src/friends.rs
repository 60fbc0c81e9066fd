//! The friend list: names, invites, and why a friend is offline.
//!
//! A name has one record, except when two people have invited each other, which is how two nodes
//! behind NATs both come to dial. Then it has the invite and the accepted code, the list shows the
//! better one, and if both connect, both nodes keep the same one.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use vesna_link::{Address, Identity, OfflineReason};
use vesna_proto::LinkId;

use crate::context::{Context, get_unix_time};
use crate::error::friends::FriendError;
use crate::{ConnectionProblem, Error, Event, Friend, Invite};

/// Long enough for a friend who reads messages once a week.
const INVITE_LIFETIME_S: u64 = 7 * 24 * 60 * 60;

const MAX_NAME_CHAR_COUNT: usize = 64;

/// Every link costs search traffic, and a trial decryption for each packet from a stranger.
const MAX_FRIEND_COUNT: usize = 200;

/// How long a friend that has not answered is reported as connecting.
const CONNECTING_DURATION: Duration = Duration::from_secs(10);

pub(crate) struct Friends {
    identity: Identity,
    entries: Vec<FriendEntry>,
    actions: VecDeque<FriendAction>,
}

/// What [`Friends`] asks of another component.
pub(crate) enum FriendAction {
    /// The friend is known to be waiting for this node.
    SendBeacon(LinkId),
    /// The link was removed.
    CancelBeacon(LinkId),
}

/// What is stored about a friend.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FriendRecord {
    pub(crate) name: String,
    pub(crate) is_inviter: bool,
    pub(crate) link: vesna_link::Friend,
}

pub(crate) struct FriendEntry {
    pub(crate) record: FriendRecord,
    pub(crate) is_online: bool,
    /// Whether the last attempt to resolve the friend's host name failed.
    pub(crate) is_host_unresolved: bool,
    /// When the friend was added, or the link went down.
    pub(crate) offline_since: Instant,
    /// Whether the invite expired unused. Such a record has no link.
    is_expired: bool,
}

impl FriendEntry {
    pub(crate) fn get_link(&self) -> LinkId {
        self.record.link.get_link()
    }

    /// Returns whether the two nodes have ever connected.
    fn is_established(&self) -> bool {
        self.record.link.get_invite_expiry_time().is_none()
    }

    /// Returns whether the link is down, and it is for this node to look for the friend.
    pub(crate) fn needs_beacon(&self) -> bool {
        !self.is_online && !self.is_expired && (self.is_established() || !self.record.is_inviter)
    }
}

impl Friends {
    pub(crate) fn new(identity: Identity) -> Self {
        Self { identity, entries: Vec::new(), actions: VecDeque::new() }
    }

    pub(crate) fn poll_action(&mut self) -> Option<FriendAction> {
        self.actions.pop_front()
    }

    pub(crate) fn iter_entries(&self) -> impl Iterator<Item = &FriendEntry> {
        self.entries.iter()
    }

    /// Returns the links of the first two friends.
    pub(crate) fn list_first_links(&self) -> Vec<LinkId> {
        let established = self.entries.iter().filter(|entry| entry.is_established());
        established.take(2).map(FriendEntry::get_link).collect()
    }

    /// Returns the stored document.
    pub(crate) fn list_records(&self) -> Vec<FriendRecord> {
        self.entries.iter().map(|entry| entry.record.clone()).collect()
    }

    /// Adds a friend, new or stored, and dials it.
    pub(crate) fn insert_friend(&mut self, context: &mut Context, record: FriendRecord) {
        context.protocol.add_link(record.link.get_link());
        context.links.add_friend(context.now, record.link.clone());
        self.entries.push(FriendEntry {
            record,
            is_online: false,
            is_host_unresolved: false,
            offline_since: context.now,
            is_expired: false,
        });
    }

    pub(crate) fn create_invite(
        &mut self,
        context: &mut Context,
        name: &str,
        addresses: Vec<Address>,
    ) -> Result<Invite, Error> {
        let name = self.reserve_name(context, name, true)?;
        let address_texts = addresses.iter().map(ToString::to_string).collect();
        let expiry_time = get_unix_time() + INVITE_LIFETIME_S;
        let (link, invite) = vesna_link::Friend::create_invite(
            &self.identity,
            addresses,
            expiry_time,
            &mut context.rng,
        );
        self.insert_friend(context, FriendRecord { name: name.clone(), is_inviter: true, link });
        self.publish_friend(context, &name);
        let code = invite.to_string();
        Ok(Invite { name, code, expires_at_unix_s: expiry_time, addresses: address_texts })
    }

    pub(crate) fn accept_invite(
        &mut self,
        context: &mut Context,
        name: &str,
        code: &str,
    ) -> Result<Friend, Error> {
        let invite: vesna_link::Invite = code.parse().map_err(FriendError::from)?;
        let time = get_unix_time();
        let link =
            vesna_link::Friend::accept_invite(&self.identity, &invite, time, &mut context.rng)
                .map_err(FriendError::from)?;
        let same_node = self.entries.iter().find(|entry| {
            entry.record.link.get_fingerprint() == Some(invite.get_fingerprint())
                && (entry.is_established() || !is_same_name(&entry.record.name, name))
        });
        if let Some(entry) = same_node {
            return Err(FriendError::InviteFromFriend { name: entry.record.name.clone() }.into());
        }
        let name = self.reserve_name(context, name, false)?;
        let link_id = link.get_link();
        self.insert_friend(context, FriendRecord { name: name.clone(), is_inviter: false, link });
        self.actions.push_back(FriendAction::SendBeacon(link_id));
        self.publish_friend(context, &name);
        self.describe_friend(context, &name)
    }

    pub(crate) fn remove_friend(&mut self, context: &mut Context, name: &str) -> Result<(), Error> {
        self.describe_friend(context, name)?;
        self.remove_friends_where(context, |entry| is_same_name(&entry.record.name, name));
        Ok(())
    }

    pub(crate) fn list_friends(&self, context: &Context) -> Vec<Friend> {
        let mut names: Vec<&str> = self.entries.iter().map(|entry| &*entry.record.name).collect();
        names.sort_by_cached_key(|name| name.to_lowercase());
        names.dedup();
        names.into_iter().filter_map(|name| self.describe_friend(context, name).ok()).collect()
    }

    /// Returns the number of friends, without open invites.
    pub(crate) fn count_friends(&self) -> usize {
        self.entries.iter().filter(|entry| entry.is_established()).count()
    }

    pub(crate) fn count_online_friends(&self) -> usize {
        self.entries.iter().filter(|entry| entry.is_online).count()
    }

    pub(crate) fn find_friend_mut(&mut self, link: LinkId) -> Option<&mut FriendEntry> {
        self.entries.iter_mut().find(|entry| entry.get_link() == link)
    }

    pub(crate) fn set_online(&mut self, context: &mut Context, link: LinkId, is_online: bool) {
        if let Some(entry) = self.find_friend_mut(link) {
            (entry.is_online, entry.offline_since, entry.is_host_unresolved) =
                (is_online, context.now, false);
            let name = entry.record.name.clone();
            self.publish_friend(context, &name);
            tracing::info!(online_friend_count = self.count_online_friends(), "a link changed");
        }
    }

    fn publish_friend(&self, context: &mut Context, name: &str) {
        if let Ok(friend) = self.describe_friend(context, name) {
            context.events.publish(Event::FriendChanged(friend));
        }
    }

    /// Takes over a record that the link layer has changed.
    pub(crate) fn update_friend(&mut self, context: &mut Context, link: vesna_link::Friend) {
        let Some(entry) = self.find_friend_mut(link.get_link()) else { return };
        let was_established = entry.is_established();
        entry.record.link = link;
        if entry.is_established() && !was_established {
            let name = entry.record.name.clone();
            self.resolve_mutual_invites(context, &name);
            self.publish_friend(context, &name);
        }
    }

    /// Ends the links of the invites that have expired. The records stay, to tell the user why.
    pub(crate) fn expire_invites(&mut self, context: &mut Context) {
        let unix_time = get_unix_time();
        for entry in self.entries.iter_mut().filter(|entry| !entry.is_expired) {
            if entry.record.link.get_invite_expiry_time().is_some_and(|time| time <= unix_time) {
                (entry.is_expired, entry.is_online) = (true, false);
                context.links.remove_friend(context.now, entry.get_link());
                context.protocol.remove_link(context.time, entry.get_link());
            }
        }
    }

    /// Removes one of the two records of `name` if both have connected.
    fn resolve_mutual_invites(&mut self, context: &mut Context, name: &str) {
        let find_fingerprint = |is_inviter| {
            let mut entries = self.entries.iter().filter(|entry| entry.is_established());
            entries
                .find(|entry| entry.record.name == name && entry.record.is_inviter == is_inviter)
                .and_then(|entry| entry.record.link.get_fingerprint())
        };
        if let (Some(acceptor), Some(inviter)) = (find_fingerprint(true), find_fingerprint(false)) {
            // If the two differ, a third party took our invite, and the accepted code is kept.
            let keeps_own_invite = acceptor == inviter && self.identity.get_fingerprint() < inviter;
            self.remove_friends_where(context, |entry| {
                entry.record.name == name && entry.record.is_inviter != keeps_own_invite
            });
        }
    }

    /// Validates `name` for a new record, and removes the unused invite that the record replaces.
    fn reserve_name(
        &mut self,
        context: &mut Context,
        name: &str,
        is_inviter: bool,
    ) -> Result<String, Error> {
        let name = name.trim();
        if name.is_empty()
            || name.chars().count() > MAX_NAME_CHAR_COUNT
            || name.contains(char::is_control)
        {
            return Err(FriendError::InvalidFriendName { max_length: MAX_NAME_CHAR_COUNT }.into());
        }
        let has_name = |entry: &&FriendEntry| is_same_name(&entry.record.name, name);
        if self.entries.iter().filter(has_name).any(FriendEntry::is_established) {
            return Err(FriendError::FriendNameTaken { name: name.to_owned() }.into());
        }
        self.remove_friends_where(context, |entry| {
            has_name(&entry) && entry.record.is_inviter == is_inviter
        });
        if self.entries.len() >= MAX_FRIEND_COUNT {
            return Err(FriendError::TooManyFriends { max_count: MAX_FRIEND_COUNT }.into());
        }
        Ok(self.entries.iter().find(has_name).map_or(name, |entry| &entry.record.name).to_owned())
    }

    fn remove_friends_where(
        &mut self,
        context: &mut Context,
        mut predicate: impl FnMut(&FriendEntry) -> bool,
    ) {
        for entry in self.entries.extract_if(.., |entry| predicate(entry)) {
            context.links.remove_friend(context.now, entry.get_link());
            context.protocol.remove_link(context.time, entry.get_link());
            self.actions.push_back(FriendAction::CancelBeacon(entry.get_link()));
        }
    }

    fn describe_friend(&self, context: &Context, name: &str) -> Result<Friend, Error> {
        let entry = (self.entries.iter())
            .filter(|entry| is_same_name(&entry.record.name, name))
            .max_by_key(|entry| {
                (
                    entry.is_online,
                    entry.is_established(),
                    !entry.is_expired,
                    !entry.record.is_inviter,
                )
            })
            .ok_or_else(|| FriendError::UnknownFriend { name: name.to_owned() })?;
        let status = context.links.get_status(entry.get_link());
        let own_fingerprint = self.identity.get_fingerprint();
        let fingerprint = entry.record.link.get_fingerprint();
        let reason = status.as_ref().and_then(|status| status.offline_reason);
        let transport = status.as_ref().and_then(|status| status.transport);
        let round_trip_time = status.and_then(|status| status.round_trip_time);
        Ok(Friend {
            name: entry.record.name.clone(),
            online: entry.is_online,
            safety_number: fingerprint.map(|other| own_fingerprint.format_safety_number(other)),
            invite_expires_at_unix_s: entry.record.link.get_invite_expiry_time(),
            problem: (!entry.is_online).then(|| self.diagnose_problem(context, entry, reason)),
            transport,
            round_trip_ms: round_trip_time.map(|time| time.as_millis() as u64),
        })
    }

    fn diagnose_problem(
        &self,
        context: &Context,
        entry: &FriendEntry,
        reason: Option<OfflineReason>,
    ) -> ConnectionProblem {
        match reason {
            _ if entry.is_expired => ConnectionProblem::InviteExpired,
            Some(OfflineReason::InviteOpen) => ConnectionProblem::InvitePending,
            Some(OfflineReason::Closed) => ConnectionProblem::Stopped,
            Some(OfflineReason::WrongIdentity) => ConnectionProblem::WrongIdentity,
            Some(OfflineReason::ProxyUnreachable) => ConnectionProblem::ProxyUnreachable,
            Some(OfflineReason::FriendOutdated) => ConnectionProblem::FriendOutdated,
            Some(OfflineReason::NodeOutdated) => ConnectionProblem::NodeOutdated,
            Some(OfflineReason::Malformed) => ConnectionProblem::ProtocolViolation,
            _ if entry.is_host_unresolved => ConnectionProblem::HostNotFound,
            _ if context.now < entry.offline_since + CONNECTING_DURATION => {
                ConnectionProblem::Connecting
            }
            Some(OfflineReason::OneWay) => ConnectionProblem::OneWay,
            _ if !entry.is_established() => ConnectionProblem::InviterUnreachable,
            _ if self.count_friends() > 1 && self.count_online_friends() == 0 => {
                ConnectionProblem::NetworkUnreachable
            }
            _ => ConnectionProblem::NoResponse,
        }
    }
}

fn is_same_name(first: &str, second: &str) -> bool {
    first.trim().to_lowercase() == second.trim().to_lowercase()
}
