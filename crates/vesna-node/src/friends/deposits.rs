//! The friend list as deposits see it.

use vesna_deposit::DepositKey;
use vesna_link::OfflineReason;
use vesna_proto::LinkId;

use super::{FriendState, Friends};
use crate::context::Context;

/// What deposits know of a friend that has connected.
pub(crate) struct DepositFriend {
    pub(crate) name: String,
    pub(crate) link: LinkId,
    /// Whether it is an entry that is verified or chosen, or any entry if none is.
    pub(crate) can_be_custodian: bool,
    /// Whether it cannot connect, because it runs an older protocol.
    pub(crate) is_outdated: bool,
    /// The key of this node's deposit with that friend.
    pub(crate) key: DepositKey,
}

impl Friends {
    /// Returns whether the friend at `link` was last refused because it runs an older protocol.
    pub(crate) fn is_link_outdated(context: &Context, link: LinkId) -> bool {
        let reason = context.links.get_status(link).and_then(|status| status.offline_reason);
        reason == Some(OfflineReason::FriendOutdated)
    }

    pub(crate) fn list_deposit_friends(&self, context: &Context) -> Vec<DepositFriend> {
        let trust = &self.trust;
        let has_only_fallbacks = trust.entries.iter().all(|entry| trust.is_fallback(entry));
        let describe_friend = |state: &FriendState| {
            let fingerprint = state.get_proved_fingerprint()?;
            Some(DepositFriend {
                name: state.record.name.clone(),
                link: state.get_link(),
                can_be_custodian: trust.entries.contains(&fingerprint)
                    && (has_only_fallbacks || !trust.is_fallback(&fingerprint)),
                is_outdated: Self::is_link_outdated(context, state.get_link()),
                key: DepositKey(self.identity.derive_deposit_key(fingerprint)),
            })
        };
        self.states.iter().filter_map(describe_friend).collect()
    }
}
