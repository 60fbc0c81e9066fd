//! The user's decisions about the deposits of friends.

use vesna_deposit::DepositId;

use super::DepositWorker;
use super::commands::find_friend;
use crate::Error;
use crate::error::deposits::DepositError;
use crate::friends::DepositFriend;

/// The fewest digits of its ID by which a deposit is named, so that a slip matches none.
const MIN_ID_LEN: usize = 8;

impl DepositWorker {
    /// Accepts a request or changes a quota. That also replaces a lost disk by an empty directory.
    pub(crate) fn accept_deposit(
        &mut self,
        friends: &[DepositFriend],
        name: &str,
        quota_bytes: u64,
    ) -> Result<(), Error> {
        let friend = find_friend(friends, name)?;
        let custodian = &mut self.deposits.custodian;
        let Some(id) = custodian.get_presented_id(friend.link) else {
            return Err(DepositError::DepositNotRequested { name: friend.name.clone() }.into());
        };
        let max_bytes = custodian.mirror_quota_bytes();
        if max_bytes == 0 {
            return Err(DepositError::DepositNeedsMirror.into());
        }
        if !(1..=max_bytes).contains(&quota_bytes) {
            let max_gigabytes = max_bytes as f64 / 1e9;
            return Err(DepositError::InvalidDepositQuota { max_gigabytes }.into());
        }
        (self.store.create_deposit_directory(id))
            .and_then(|()| custodian.accept_deposit(&mut self.store, id, quota_bytes))
            .map_err(|cause| self.create_write_error(cause))
    }

    pub(crate) fn decline_request(
        &mut self,
        friends: &[DepositFriend],
        name: &str,
    ) -> Result<(), Error> {
        let friend = find_friend(friends, name)?;
        let result = self.deposits.custodian.decline_request(&mut self.store, friend.link);
        if !result.map_err(|cause| self.create_write_error(cause))? {
            return Err(DepositError::DepositNotRequested { name: friend.name.clone() }.into());
        }
        Ok(())
    }

    pub(crate) fn resume_releases(&mut self, prefix: &str) -> Result<(), Error> {
        let id = self.find_stored_deposit(prefix)?;
        let result = self.deposits.custodian.resume_releases(&mut self.store, id);
        result.map_err(|cause| self.create_write_error(cause))
    }

    pub(crate) fn delete_deposit(&mut self, prefix: &str) -> Result<(), Error> {
        let id = self.find_stored_deposit(prefix)?;
        let result = self.deposits.custodian.delete_deposit(&mut self.store, id);
        result.map_err(|cause| self.create_write_error(cause))
    }

    /// Returns the one stored deposit whose ID starts with `prefix`.
    fn find_stored_deposit(&self, prefix: &str) -> Result<DepositId, DepositError> {
        let prefix = prefix.trim().to_lowercase();
        let mut matches = self.deposits.custodian.list_deposits();
        matches.retain(|summary| {
            prefix.len() >= MIN_ID_LEN && summary.id.to_string().starts_with(&prefix)
        });
        match matches[..] {
            [summary] => Ok(summary.id),
            _ => Err(DepositError::UnknownDeposit { id: prefix }),
        }
    }
}
