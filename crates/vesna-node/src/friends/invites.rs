//! Makes and accepts invites, and keeps two people from sharing a name.

use serde::{Deserialize, Serialize};
use vesna_link::{Address, Fingerprint, Proxy};
use vesna_proto::LinkId;

use super::format::FriendRecord;
use super::{FriendAction, FriendState, Friends, ProxyRequest};
use crate::context::{Context, get_unix_time};
use crate::error::friends::FriendError;
use crate::friend_status::Friend;
use crate::{Error, StableLink};

/// Short, because a code stays in a messenger, where whoever reads it first can redeem it.
const INVITE_LIFETIME_S: u64 = 24 * 60 * 60;

/// A clock that has gone back by more than this no longer tells the age of an invite.
const MAX_CLOCK_STEP_S: u64 = 10 * 60;

/// While an invite is open, the time of its last check is stored this often, to outlast a crash.
const CHECK_SAVE_INTERVAL_S: u64 = 60;

const MAX_NAME_CHAR_COUNT: usize = 64;

/// Every link costs search traffic, and a trial decryption for each packet from a stranger.
const MAX_FRIEND_COUNT: usize = 200;

/// The name under which a new friend will be listed, and how it is to be contacted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FriendName {
    /// The local name. It never leaves the node.
    pub name: String,
    /// Whether an open invite in the other direction under `name` is for this same person.
    #[serde(default)]
    pub is_same_person: bool,
    /// The proxy for this friend alone, from the first dial on.
    #[serde(default)]
    pub proxy: ProxyRequest,
}

impl From<&str> for FriendName {
    fn from(name: &str) -> Self {
        Self { name: name.to_owned(), ..Self::default() }
    }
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
    /// Whether one of them may be dialed from outside the local network.
    pub has_public_address: bool,
}

impl Invite {
    /// Makes the code suggest the catalog `link`, which whoever reads the code then knows.
    pub fn suggest_catalog(&mut self, link: &StableLink) -> Result<(), Error> {
        let mut invite: vesna_link::Invite = self.code.parse().map_err(FriendError::from)?;
        invite.suggestion = link.to_bytes();
        self.code = invite.to_string();
        Ok(())
    }
}

impl Friends {
    pub(crate) fn create_invite(
        &mut self,
        context: &mut Context,
        name: &FriendName,
        mut addresses: Vec<Address>,
    ) -> Result<Invite, Error> {
        if self.select_proxy(name, None)?.is_some() {
            addresses.retain(Address::is_onion);
        }
        let address_texts = addresses.iter().map(ToString::to_string).collect();
        let has_public_address = !addresses.iter().all(Address::is_private);
        let expiry_time = get_unix_time() + INVITE_LIFETIME_S;
        let (link, invite) = vesna_link::Friend::create_invite(
            &self.identity,
            addresses,
            expiry_time,
            &mut context.rng,
        );
        let Friend { name, .. } = self.add_record(context, name, true, link)?;
        let code = invite.to_string();
        Ok(Invite {
            name,
            code,
            expires_at_unix_s: expiry_time,
            addresses: address_texts,
            has_public_address,
        })
    }

    pub(crate) fn accept_invite(
        &mut self,
        context: &mut Context,
        name: &FriendName,
        code: &str,
    ) -> Result<Friend, Error> {
        let invite: vesna_link::Invite = code.parse().map_err(FriendError::from)?;
        let time = get_unix_time();
        let link =
            vesna_link::Friend::accept_invite(&self.identity, &invite, time, &mut context.rng)
                .map_err(FriendError::from)?;
        let same_node = self.states.iter().find(|state| {
            state.record.link.get_fingerprint() == Some(invite.get_fingerprint())
                && (state.is_established() || !state.has_name(&name.name))
        });
        if let Some(state) = same_node {
            return Err(FriendError::InviteFromFriend { name: state.record.name.clone() }.into());
        }
        let link_id = link.get_link();
        let friend = self.add_record(context, name, false, link)?;
        self.actions.push_back(FriendAction::SendBeacon(link_id));
        Ok(friend)
    }

    /// Erases the secrets of the invites that have expired, so that no clock can open them again.
    /// Returns whether the records must be saved. [`Self::sync_links`] links those that can still
    /// connect.
    pub(super) fn expire_invites(&mut self, context: &mut Context) -> bool {
        let (unix_s, mut is_changed) = (get_unix_time(), false);
        for state in &mut self.states {
            let record = &mut state.record;
            let checked_at = record.invite_checked_at_unix_s.take();
            let expiry_time = record.link.get_invite_expiry_time();
            let Some(expiry_time) = expiry_time.filter(|_| record.link.is_invite_open()) else {
                continue;
            };
            // The expiry time of an accepted code is from the inviter's clock.
            let checked_at = (record.is_inviter)
                .then(|| checked_at.unwrap_or(expiry_time.saturating_sub(INVITE_LIFETIME_S)));
            if unix_s < expiry_time && checked_at <= Some(unix_s + MAX_CLOCK_STEP_S) {
                record.invite_checked_at_unix_s = checked_at.map(|time| time.max(unix_s));
                is_changed |= checked_at.is_some_and(|time| {
                    time / CHECK_SAVE_INTERVAL_S < unix_s / CHECK_SAVE_INTERVAL_S
                });
            } else {
                record.link.expire_invite();
                state.set_linked(context, false);
                self.actions.push_back(FriendAction::CancelBeacon(state.get_link()));
                is_changed = true;
            }
        }
        is_changed
    }

    /// Gives each of this node's invites the addresses of the code that its acceptor sent in return,
    /// since only that has host names. Returns whether any was new.
    fn merge_addresses(&mut self, context: &mut Context) -> bool {
        let mut is_changed = false;
        for index in 0..self.states.len() {
            let own = &self.states[index].record;
            let fingerprint = own.link.get_fingerprint().filter(|_| own.is_inviter);
            let is_accepted = |state: &&FriendState| {
                !state.record.is_inviter && state.record.link.get_fingerprint() == fingerprint
            };
            let accepted = fingerprint.and_then(|_| self.states.iter().find(is_accepted));
            let addresses = accepted.map(|state| state.record.link.addresses.clone());
            if let Some(addresses) = addresses.filter(|addresses| *addresses != own.link.addresses)
            {
                let state = &mut self.states[index];
                state.record.link.addresses = addresses;
                if state.is_linked {
                    context.links.add_friend(context.now, state.record.link.clone());
                }
                is_changed = true;
            }
        }
        is_changed
    }

    /// Removes the second record of each name whose mutual invites are settled, and returns whether
    /// the list has changed.
    pub(super) fn drop_redundant_records(&mut self, context: &mut Context) -> bool {
        let is_merged = self.merge_addresses(context);
        let own_invites = self.states.iter().filter(|state| state.record.is_inviter);
        let find_redundant = |own: &FriendState| {
            let is_accepted = |state: &&FriendState| {
                !state.record.is_inviter && state.record.name == own.record.name
            };
            let accepted = self.states.iter().find(is_accepted)?;
            let inviter = accepted.record.link.get_fingerprint()?;
            if own.get_proved_fingerprint().is_some_and(|acceptor| acceptor != inviter) {
                // A third party has taken our invite.
                return Some(own.get_link());
            }
            // The friend may drop the other record before its first connection is complete.
            let keeps_own_invite = self.identity.get_fingerprint() < inviter;
            let (kept, other) = if keeps_own_invite { (own, accepted) } else { (accepted, own) };
            kept.is_established().then(|| other.get_link())
        };
        let links: Vec<LinkId> = own_invites.filter_map(find_redundant).collect();
        if !links.is_empty() {
            self.remove_records(context, |state| links.contains(&state.get_link()));
        }
        is_merged || !links.is_empty()
    }

    /// Returns the requested proxy, or else that of another record of the same name or identity.
    fn select_proxy(
        &self,
        FriendName { name, proxy, .. }: &FriendName,
        fingerprint: Option<Fingerprint>,
    ) -> Result<Option<Proxy>, Error> {
        let mut others = self.states.iter().filter(|state| state.is_friend(name, fingerprint));
        Ok(proxy.parse()?.or_else(|| others.find_map(|state| state.record.proxy.clone())))
    }

    /// Adds the record of an invite and dials it. It replaces an expired invite of that name, and an
    /// earlier code from the same inviter.
    fn add_record(
        &mut self,
        context: &mut Context,
        request: &FriendName,
        is_inviter: bool,
        link: vesna_link::Friend,
    ) -> Result<Friend, Error> {
        let FriendName { name, is_same_person, .. } = request;
        let proxy = self.select_proxy(request, link.get_fingerprint())?;
        let mut name = name.trim().to_owned();
        if !(1..=MAX_NAME_CHAR_COUNT).contains(&name.chars().count())
            || name.contains(char::is_control)
        {
            return Err(FriendError::InvalidFriendName { max_length: MAX_NAME_CHAR_COUNT }.into());
        }
        self.sync_links(context);
        let mut replaced_links = Vec::new();
        let namesakes: Vec<_> = self.states.iter().filter(|state| state.has_name(&name)).collect();
        let is_known_inviter = !is_inviter
            && namesakes
                .iter()
                .any(|state| state.record.link.get_fingerprint() == link.get_fingerprint());
        for state in namesakes {
            let is_same_direction = state.record.is_inviter == is_inviter;
            let is_redeemed = !state.is_expired() && !state.record.link.is_invite_open();
            if state.is_established() || (is_redeemed && is_same_direction) {
                return Err(FriendError::FriendNameTaken { name }.into());
            } else if state.is_expired() || (is_same_direction && is_known_inviter) {
                replaced_links.push(state.get_link());
            } else if is_same_direction {
                return Err(FriendError::InviteOpen { name }.into());
            } else if *is_same_person || is_known_inviter {
                name.clone_from(&state.record.name);
            } else {
                return Err(FriendError::OppositeInviteOpen { name }.into());
            }
        }
        if self.states.len() - replaced_links.len() >= MAX_FRIEND_COUNT {
            return Err(FriendError::TooManyFriends { max_count: MAX_FRIEND_COUNT }.into());
        }
        self.remove_records(context, |state| replaced_links.contains(&state.get_link()));
        let mut record = FriendRecord::new(name.clone(), is_inviter, link);
        record.created_at_unix_s = Some(get_unix_time());
        self.states.push(FriendState::new(context.now, record));
        self.sync_links(context);
        self.set_friend_proxy(context, &name, proxy)
    }
}
