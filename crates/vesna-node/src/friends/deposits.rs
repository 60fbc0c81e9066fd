//! The friend list as deposits see it.

use vesna_proto::deposit::DepositKey;

use super::{FriendState, Friends};
use crate::deposits::DepositFriend;

impl Friends {
    pub(crate) fn list_deposit_friends(&self) -> Vec<DepositFriend> {
        let trust = &self.trust;
        let has_only_fallbacks = trust.entries.iter().all(|entry| trust.is_fallback(entry));
        let describe_friend = |state: &FriendState| {
            let fingerprint = state.get_proved_fingerprint()?;
            Some(DepositFriend {
                name: state.record.name.clone(),
                link: state.get_link(),
                can_be_custodian: trust.entries.contains(&fingerprint)
                    && (has_only_fallbacks || !trust.is_fallback(&fingerprint)),
                key: DepositKey(self.identity.derive_deposit_key(fingerprint)),
            })
        };
        self.states.iter().filter_map(describe_friend).collect()
    }
}
