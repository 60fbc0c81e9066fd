//! The friend list, and which of its links exist.
//!
//! A name has one record, except when two people have invited each other, which is how two nodes
//! behind NATs both come to dial. Then it has the invite and the accepted code, the list shows the
//! better one, and once the invite of the lower fingerprint has connected, both nodes keep only that.

mod addresses;
mod backup;
mod deposits;
mod description;
mod discovery;
pub(crate) mod format;
mod invites;
mod presence;
mod proxies;
mod trust;

use std::collections::VecDeque;
use std::time::{Duration, Instant, SystemTime};

use unicode_normalization::UnicodeNormalization;
use vesna_link::{Fingerprint, Identity, Proxy};
use vesna_proto::LinkId;

pub(crate) use self::deposits::DepositFriend;
use self::discovery::Discovery;
pub(crate) use self::discovery::DiscoveryRun;
pub use self::discovery::DiscoveryState;
use self::format::{FriendRecord, StoredFriends, Trust};
pub use self::invites::{FriendName, Invite};
use self::presence::UsualQueryRate;
pub use self::proxies::ProxyRequest;
use self::trust::InstanceHistory;
use crate::Error;
use crate::context::Context;
use crate::documents::Document;
use crate::error::friends::FriendError;
use crate::friend_status::Friend;

/// How long a link whose new keys could not be saved stays closed.
const UNSAVED_KEYS_DELAY: Duration = Duration::from_secs(10);

pub(crate) struct Friends {
    identity: Identity,
    states: Vec<FriendState>,
    trust: Trust,
    usual_query_rate: UsualQueryRate,
    pub(crate) discovery: Discovery,
    node_proxy: Option<Proxy>,
    proved_interfaces: Option<Vec<String>>,
    /// The time up to which the running means are updated, and when they were last saved.
    sampled_at: Instant,
    presence_saved_at: Instant,
    /// Whether the monthly quota has closed every link.
    is_over_quota: bool,
    actions: VecDeque<FriendAction>,
}

/// What [`Friends`] asks of another component.
pub(crate) enum FriendAction {
    /// The friend is known to be waiting for this node.
    SendBeacon(LinkId),
    /// The link was removed.
    CancelBeacon(LinkId),
}

pub(crate) struct FriendState {
    record: FriendRecord,
    /// Whether the link layer and the protocol have the link.
    is_linked: bool,
    is_online: bool,
    /// Whether the last attempt to resolve the friend's host name failed.
    pub(crate) is_host_unresolved: bool,
    /// When the link was added, or went down.
    offline_since: Instant,
    /// When the save of the first connection's keys last failed.
    save_failed_at: Option<Instant>,
    instances: InstanceHistory,
}

/// What undoes [`Friends::update_link`].
pub(crate) struct LinkUpdate {
    previous_link: vesna_link::Friend,
    previous_trust: Trust,
    updated_trust: Trust,
}

impl FriendState {
    fn new(now: Instant, record: FriendRecord) -> Self {
        Self {
            record,
            is_linked: false,
            is_online: false,
            is_host_unresolved: false,
            offline_since: now,
            save_failed_at: None,
            instances: InstanceHistory::default(),
        }
    }

    pub(crate) fn get_link(&self) -> LinkId {
        self.record.link.get_link()
    }

    /// Returns whether the link is down, and it is for this node to look for the friend.
    pub(crate) fn needs_beacon(&self) -> bool {
        self.is_linked && !self.is_online && (self.is_established() || !self.record.is_inviter)
    }

    /// Returns whether the user has accepted the friend's invite, which is neither used nor expired.
    pub(crate) fn is_accepted_invite_open(&self) -> bool {
        !self.record.is_inviter && !self.is_established() && self.record.link.is_invite_open()
    }

    /// Returns whether the two nodes have ever connected.
    fn is_established(&self) -> bool {
        self.record.link.get_invite_expiry_time().is_none()
    }

    /// Returns the friend's identity once the two nodes have connected.
    fn get_proved_fingerprint(&self) -> Option<Fingerprint> {
        self.record.link.get_fingerprint().filter(|_| self.is_established())
    }

    /// Returns whether the invite has expired before anybody redeemed it.
    fn is_expired(&self) -> bool {
        !self.record.link.has_secret()
    }

    fn has_name(&self, name: &str) -> bool {
        is_same_name(&self.record.name, name)
    }

    /// Returns whether this is a record of the friend that has `name` or the identity `fingerprint`.
    fn is_friend(&self, name: &str, fingerprint: Option<Fingerprint>) -> bool {
        self.has_name(name)
            || (fingerprint.is_some() && self.record.link.get_fingerprint() == fingerprint)
    }

    fn set_linked(&mut self, context: &mut Context, is_linked: bool) {
        self.is_linked = is_linked;
        self.is_online = false;
        self.offline_since = context.now;
        if is_linked {
            context.protocol.add_link(self.get_link());
            context.links.add_friend(context.now, self.record.link.clone());
            context.links.set_friend_proxy(context.now, self.get_link(), self.record.proxy.clone());
        } else {
            context.links.remove_friend(context.now, self.get_link());
            context.protocol.remove_link(context.time, self.get_link());
        }
    }
}

impl Friends {
    /// Creates the list. [`Self::sync_links`] starts dialing.
    pub(crate) fn new(now: Instant, identity: Identity, stored: StoredFriends) -> Self {
        Self {
            identity,
            states: stored
                .records
                .into_iter()
                .map(|record| FriendState::new(now, record))
                .collect(),
            trust: stored.trust,
            usual_query_rate: stored.usual_query_rate,
            discovery: Discovery::new(stored.discovery_networks),
            node_proxy: stored.node_proxy,
            proved_interfaces: stored.proved_interfaces,
            sampled_at: now,
            presence_saved_at: now,
            is_over_quota: false,
            actions: VecDeque::new(),
        }
    }

    pub(crate) fn poll_action(&mut self) -> Option<FriendAction> {
        self.actions.pop_front()
    }

    pub(crate) fn iter_states(&self) -> impl Iterator<Item = &FriendState> {
        self.states.iter()
    }

    pub(crate) fn to_document(&self) -> StoredFriends {
        let records = self.states.iter().map(|state| state.record.clone()).collect();
        StoredFriends {
            records,
            trust: self.trust.clone(),
            usual_query_rate: self.usual_query_rate,
            discovery_networks: self.discovery.networks.clone(),
            node_proxy: self.node_proxy.clone(),
            proved_interfaces: self.proved_interfaces.clone(),
        }
    }

    pub(crate) fn count_online_friends(&self) -> usize {
        self.states.iter().filter(|state| state.is_online).count()
    }

    /// Returns whether a later [`Self::sync_links`] may open a link without the user's action.
    pub(crate) fn has_suspended_link(&self) -> bool {
        self.is_over_quota
            || self.states.iter().any(|state| state.save_failed_at.is_some() && !state.is_linked)
    }

    pub(crate) fn clear_lookup_failures(&mut self) {
        self.states.iter_mut().for_each(|state| state.is_host_unresolved = false);
    }

    pub(crate) fn find_friend_mut(&mut self, link: LinkId) -> Option<&mut FriendState> {
        self.states.iter_mut().find(|state| state.get_link() == link)
    }

    /// Gives the link layer and the protocol exactly the links that may connect now, and the
    /// entries among them. The record of an expired invite stays, to tell the user why.
    pub(crate) fn sync_links(&mut self, context: &mut Context) {
        self.sample_presence(context);
        self.sync_proved_interfaces(context);
        context.links.set_wall_clock(context.now, SystemTime::now());
        if self.expire_invites(context) | self.drop_redundant_records(context) {
            Self::save_now(context);
        }
        for index in 0..self.states.len() {
            let state = &mut self.states[index];
            let may_connect = !self.is_over_quota
                && !state.record.is_held
                && !state.is_expired()
                && state.save_failed_at.is_none_or(|time| time + UNSAVED_KEYS_DELAY <= context.now);
            if may_connect != state.is_linked {
                let (link, was_online) = (state.get_link(), state.is_online);
                state.set_linked(context, may_connect);
                self.actions.push_back(FriendAction::CancelBeacon(link));
                if was_online {
                    self.publish_friend(context, &self.states[index].record.name);
                }
            }
        }
        self.restrict_mutual_invites(context);
        self.apply_entries(context);
    }

    /// Lets only the maker of an accepted code redeem the own invite of the same name, which is not listed.
    fn restrict_mutual_invites(&self, context: &mut Context) {
        let records = self.states.iter().map(|state| &state.record);
        for own in records.clone().filter(|own| own.is_inviter && own.link.is_invite_open()) {
            let accepted =
                records.clone().find(|other| !other.is_inviter && other.name == own.name);
            let fingerprint = accepted.and_then(|accepted| accepted.link.get_fingerprint());
            context.links.set_expected_fingerprint(own.link.get_link(), fingerprint);
        }
    }

    /// Gives a new link layer the stored interfaces, and stores those that its links have proved since.
    fn sync_proved_interfaces(&mut self, context: &mut Context) {
        match (context.links.get_proved_interfaces(), &self.proved_interfaces) {
            (None, Some(stored)) => context.links.set_proved_interfaces(stored.clone()),
            (Some(current), stored) if Some(current) != stored.as_deref() => {
                self.proved_interfaces = Some(current.to_vec());
                Self::save_now(context);
            }
            _ => {}
        }
    }

    /// Starts a write of the list that nothing waits for.
    pub(crate) fn save_now(context: &mut Context) {
        context.documents.run_after_save(context.now, Document::Friends, drop);
    }

    pub(crate) fn set_over_quota(&mut self, context: &mut Context, is_over_quota: bool) {
        if is_over_quota != std::mem::replace(&mut self.is_over_quota, is_over_quota) {
            context.links.set_over_quota(is_over_quota);
            self.sync_links(context);
        }
    }

    pub(crate) fn remove_friend(&mut self, context: &mut Context, name: &str) -> Result<(), Error> {
        // Two stored friends can have names that differ only in their Unicode normalization.
        let name = self.find_state(name)?.record.name.to_lowercase();
        self.remove_records(context, |state| state.record.name.to_lowercase() == name);
        self.sync_links(context);
        Ok(())
    }

    /// Connects again to a friend from a backup. The backup may be older than a proxy, so a direct
    /// connection needs `may_dial_directly`.
    pub(crate) fn restore_friend(
        &mut self,
        context: &mut Context,
        name: &str,
        proxy: Option<Proxy>,
        may_dial_directly: bool,
    ) -> Result<Friend, Error> {
        if proxy.is_some() {
            self.set_friend_proxy(context, name, proxy)?;
        }
        let record = &self.find_state(name)?.record;
        let has_proxy = record.proxy.is_some() || self.node_proxy.is_some();
        if record.is_held && !has_proxy && !may_dial_directly {
            return Err(FriendError::RestoreNeedsRoute { name: record.name.clone() }.into());
        }
        let link = record.link.get_link();
        if self.find_friend_mut(link).is_some_and(|state| std::mem::take(&mut state.record.is_held))
        {
            self.sync_links(context);
            self.actions.push_back(FriendAction::SendBeacon(link));
        }
        self.publish_change(context, name)
    }

    pub(crate) fn set_online(&mut self, context: &mut Context, link: LinkId, is_online: bool) {
        self.sample_presence(context);
        let Some(state) = self.find_friend_mut(link) else { return };
        state.is_online = is_online;
        state.offline_since = context.now;
        state.is_host_unresolved = false;
        state.save_failed_at = None;
        let name = state.record.name.clone();
        self.check_instance(context, link);
        self.publish_friend(context, &name);
        // A service's log is stored, and by default must not hold the friends' online times.
        tracing::debug!(online_friend_count = self.count_online_friends(), "a link changed");
    }

    /// Takes over a record that the link layer has changed. If its keys have changed, the caller
    /// saves the list and then calls [`Self::finish_update`].
    pub(crate) fn update_link(&mut self, mut link: vesna_link::Friend) -> Option<LinkUpdate> {
        let previous_trust = self.trust.clone();
        let state = self.find_friend_mut(link.get_link())?;
        let was_established = state.is_established();
        // The event may be older than the last change of these.
        link.addresses.clone_from(&state.record.link.addresses);
        let previous_link = std::mem::replace(&mut state.record.link, link);
        if !was_established && let Some(fingerprint) = state.get_proved_fingerprint() {
            // A friend that has another record is not new, and the user may have refused it as an entry.
            let states = self.states.iter();
            if states.filter(|state| state.get_proved_fingerprint() == Some(fingerprint)).count()
                == 1
            {
                self.trust.add_friend(fingerprint);
            }
        }
        Some(LinkUpdate { previous_link, previous_trust, updated_trust: self.trust.clone() })
    }

    /// Unless the new keys are saved, closes the link before it can confirm them to the friend.
    pub(crate) fn finish_update(
        &mut self,
        context: &mut Context,
        update: LinkUpdate,
        is_saved: bool,
    ) {
        let Some(state) = self.find_friend_mut(update.previous_link.get_link()) else { return };
        let name = state.record.name.clone();
        if !is_saved {
            state.record.link = update.previous_link;
            state.save_failed_at = Some(context.now);
            // A later change of the entries or the verified friends must stand.
            if self.trust == update.updated_trust {
                self.trust = update.previous_trust;
            }
            self.drop_unproved_trust();
        }
        self.sync_links(context);
        self.publish_friend(context, &name);
    }

    /// Returns the record that represents `name`.
    fn find_state(&self, name: &str) -> Result<&FriendState, FriendError> {
        (self.states.iter().filter(|state| state.has_name(name)))
            .max_by_key(|state| {
                (
                    state.record.name.to_lowercase() == name.trim().to_lowercase(),
                    state.is_online,
                    state.is_established(),
                    !state.is_expired(),
                    !state.record.is_inviter,
                )
            })
            .ok_or_else(|| FriendError::UnknownFriend { name: name.to_owned() })
    }

    fn remove_records(&mut self, context: &mut Context, predicate: impl Fn(&FriendState) -> bool) {
        for mut state in self.states.extract_if(.., |state| predicate(state)) {
            state.set_linked(context, false);
            self.actions.push_back(FriendAction::CancelBeacon(state.get_link()));
        }
        self.drop_unproved_trust();
    }

    fn drop_unproved_trust(&mut self) {
        let Self { states, trust, .. } = self;
        trust.retain(|&fingerprint| {
            states.iter().any(|state| state.get_proved_fingerprint() == Some(fingerprint))
        });
    }
}

/// Returns the friend that `name` names, preferring the exact spelling.
pub fn find_named_friend<'a, T>(
    friends: &'a [T],
    name: &str,
    get_name: fn(&T) -> &str,
) -> Option<&'a T> {
    let namesakes = friends.iter().filter(|friend| is_same_name(get_name(friend), name));
    namesakes.min_by_key(|friend| get_name(friend).to_lowercase() != name.trim().to_lowercase())
}

/// Compares friends' names, without regard to letter case and Unicode normalization.
fn is_same_name(stored_name: &str, typed_name: &str) -> bool {
    stored_name.to_lowercase().nfc().eq(typed_name.trim().to_lowercase().nfc())
}
