//! The stored list of friends.

use serde::{Deserialize, Serialize};
use vesna_link::{Fingerprint, Proxy};

use super::presence::{RunningMean, UsualQueryRate};

/// The number of a node's first friends that become its entries.
pub(crate) const DEFAULT_ENTRY_COUNT: usize = 2;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredFriends {
    pub(crate) records: Vec<FriendRecord>,
    pub(crate) trust: Trust,
    #[serde(default)]
    pub(crate) usual_query_rate: UsualQueryRate,
    /// The networks on which `lan_discovery` was turned on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) discovery_networks: Option<Vec<crate::LocalNetwork>>,
    /// The `proxy` setting, with the credentials that the configuration file must not hold.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) node_proxy: Option<Proxy>,
    /// The interfaces that last carried a link to the internet. An invite has no public address of
    /// another one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) proved_interfaces: Option<Vec<String>>,
}

/// What is stored about one link.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FriendRecord {
    pub(crate) name: String,
    pub(crate) is_inviter: bool,
    pub(crate) link: vesna_link::Friend,
    /// Whether the record came from a backup, and the user has not yet agreed to connect again.
    #[serde(default)]
    pub(crate) is_held: bool,
    /// The only way by which this friend is contacted, if there is one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) proxy: Option<Proxy>,
    /// The share of this node's running time in which the link was up.
    #[serde(default)]
    pub(super) online_share: RunningMean,
    /// The latest wall clock at which this node's invite was open, in Unix seconds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) invite_checked_at_unix_s: Option<u64>,
    /// The one of the link's addresses that the user has typed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) typed_address: Option<vesna_link::Address>,
    /// When the invite was made or accepted, by which a restore finds the later of two secrets of one
    /// friend. Release 0.3.0 stored none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) created_at_unix_s: Option<u64>,
}

impl FriendRecord {
    pub(crate) fn new(name: String, is_inviter: bool, link: vesna_link::Friend) -> Self {
        Self {
            name,
            is_inviter,
            link,
            is_held: false,
            proxy: None,
            online_share: RunningMean::default(),
            invite_checked_at_unix_s: None,
            typed_address: None,
            created_at_unix_s: None,
        }
    }
}

/// What is stored about identities. It outlives the choice between the two links of mutual invites.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Trust {
    pub(crate) entries: Vec<Fingerprint>,
    /// How many of the next new friends become entries. It only falls, and is 0 once the user has
    /// edited `entries`.
    pub(crate) entry_vacancy_count: usize,
    /// The entries that the user has chosen, as opposed to those that filled a vacancy.
    #[serde(default)]
    pub(crate) chosen: Vec<Fingerprint>,
    /// The friends whose safety number the user has confirmed.
    #[serde(default)]
    pub(crate) verified: Vec<Fingerprint>,
    /// The friends that have run in two places at once since they were last verified.
    #[serde(default)]
    pub(crate) duplicated: Vec<Fingerprint>,
}

impl Trust {
    /// Returns a list of `entries` that no new friend joins.
    pub(crate) fn with_entries(entries: Vec<Fingerprint>) -> Self {
        Self { chosen: entries.clone(), entries, entry_vacancy_count: 0, ..Self::default() }
    }

    /// Records the first connection with the identity `fingerprint`.
    pub(crate) fn add_friend(&mut self, fingerprint: Fingerprint) {
        if self.entry_vacancy_count > 0 && insert_once(&mut self.entries, fingerprint) {
            self.entry_vacancy_count -= 1;
        }
    }

    /// Records the user's decision whether the friend `fingerprint` is an entry.
    pub(super) fn set_entry(&mut self, fingerprint: Fingerprint, is_entry: bool) {
        for list in [&mut self.entries, &mut self.chosen] {
            if is_entry {
                insert_once(list, fingerprint);
            } else {
                list.retain(|entry| *entry != fingerprint);
            }
        }
    }

    /// Returns whether `fingerprint` is an entry that the user has neither verified nor chosen.
    pub(super) fn is_fallback(&self, fingerprint: &Fingerprint) -> bool {
        self.entries.contains(fingerprint)
            && !self.verified.contains(fingerprint)
            && !self.chosen.contains(fingerprint)
    }

    pub(super) fn retain(&mut self, is_friend: impl Fn(&Fingerprint) -> bool) {
        // Nothing is stored of a removed friend, so one that was refused as an entry could not be
        // told from a new one.
        if self.verified.iter().any(|known| !is_friend(known) && !self.entries.contains(known)) {
            self.entry_vacancy_count = 0;
        }
        for list in [&mut self.entries, &mut self.chosen, &mut self.verified, &mut self.duplicated]
        {
            list.retain(&is_friend);
        }
    }
}

impl Default for Trust {
    fn default() -> Self {
        Self {
            entries: Vec::new(),
            entry_vacancy_count: DEFAULT_ENTRY_COUNT,
            chosen: Vec::new(),
            verified: Vec::new(),
            duplicated: Vec::new(),
        }
    }
}

/// Returns whether `fingerprint` was absent.
pub(super) fn insert_once(list: &mut Vec<Fingerprint>, fingerprint: Fingerprint) -> bool {
    let is_absent = !list.contains(&fingerprint);
    list.extend(is_absent.then_some(fingerprint));
    is_absent
}
