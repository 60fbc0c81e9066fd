//! The friend list as deposits see it.

use vesna_proto::deposit::DepositKey;

use super::{FriendState, Friends};
use crate::deposits::DepositFriend;

impl Friends {
    pub(crate) fn list_deposit_friends(&self) -> Vec<DepositFriend> {
        let describe_friend = |state: &FriendState| {
            let key = DepositKey(self.identity.derive_deposit_key(state.get_proved_fingerprint()?));
            Some(DepositFriend { name: state.record.name.clone(), link: state.get_link(), key })
        };
        self.states.iter().filter_map(describe_friend).collect()
    }
}
