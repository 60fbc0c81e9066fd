//! The user's decisions about deposits.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use vesna_proto::ContentHash;
use vesna_proto::deposit::{
    ChoiceError, CustodianLink, FileState, PublisherStorage, RecoveryError, Schedule,
};

use super::{DepositFriend, DepositWorker};
use crate::Error;
use crate::channel::Responder;
use crate::error::deposits::DepositError;
use crate::error::friends::FriendError;

/// The fewest digits of its ID by which a deposit is deleted, so that a slip matches none.
const MIN_ID_LEN: usize = 8;

impl DepositWorker {
    pub(crate) fn request_deposit(
        &mut self,
        friends: &[DepositFriend],
        name: &str,
    ) -> Result<(), Error> {
        let DepositFriend { name, link, can_be_custodian, key } = find_friend(friends, name)?;
        if !can_be_custodian {
            return Err(DepositError::CustodianNotEntry { name: name.clone() }.into());
        }
        self.set_custodian(Some(CustodianLink::new(*link, *key)))
    }

    pub(crate) fn stop_deposit(&mut self) -> Result<(), Error> {
        self.check_custodian()?;
        self.set_custodian(None)
    }

    pub(crate) fn read_library(&mut self) {
        self.deposits.publisher.handle_library_change();
        self.deposits.publisher.refresh_ledger(&mut self.store);
    }

    /// Without `is_index_current`, it is unknown whether a missing file was deleted or edited.
    pub(crate) fn release_files(&mut self, is_index_current: bool) -> Result<(), Error> {
        self.check_custodian()?;
        self.deposits
            .publisher
            .get_progress()
            .quota_bytes
            .ok_or(DepositError::CustodianUnavailable)?;
        if !is_index_current || self.store.is_indexing() {
            self.read_library();
            let mut files = self.deposits.publisher.iter_files();
            if files.any(|file| file.is_missing && file.state == FileState::Waiting) {
                return Err(DepositError::ReleaseNeedsScan.into());
            }
        }
        let result = self.deposits.publisher.release_files(&mut self.store);
        result.map_err(|cause| self.create_write_error(cause))
    }

    pub(crate) fn stop_padding(&mut self) -> Result<(), Error> {
        self.check_custodian()?;
        self.deposits.publisher.stop_padding();
        Ok(())
    }

    pub(crate) fn set_schedule(&mut self, schedule: Schedule) -> Result<(), Error> {
        self.check_custodian()?;
        if !schedule.is_valid() {
            return Err(DepositError::InvalidSchedule.into());
        }
        let result = self.deposits.publisher.set_schedule(&mut self.store, schedule);
        result.map_err(|cause| self.create_write_error(cause))
    }

    /// Withdraws the missing file `hash`, or else all missing files.
    pub(crate) fn withdraw_missing_files(
        &mut self,
        hash: Option<ContentHash>,
    ) -> Result<(), Error> {
        self.check_custodian()?;
        match (self.deposits.publisher.withdraw_missing_files(&mut self.store, hash), hash) {
            (Ok(0), Some(hash)) => Err(DepositError::FileNotMissing { hash }.into()),
            (result, _) => result.map(drop).or(Err(DepositError::WithdrawalNotSaved.into())),
        }
    }

    /// Withdraws all missing files, unless one of them is not in `confirmed_hashes`.
    pub(crate) fn withdraw_confirmed_files(
        &mut self,
        confirmed_hashes: &BTreeSet<ContentHash>,
    ) -> Result<(), Error> {
        self.check_custodian()?;
        (self.deposits.publisher.withdraw_confirmed_files(&mut self.store, confirmed_hashes))
            .ok_or(DepositError::MissingFilesChanged)?
            .or(Err(DepositError::WithdrawalNotSaved.into()))
    }

    /// Replies with the content of chunk `index` of the deposited file `hash`.
    pub(crate) fn recover_chunk(
        &mut self,
        hash: ContentHash,
        index: u32,
        responder: Responder<Vec<u8>>,
    ) {
        self.deposits.publisher.recover_chunk(hash, index);
        self.recovery_responders.push_back(responder);
    }

    pub(super) fn reply_to_recoveries(&mut self) {
        while let Some(result) = self.deposits.publisher.poll_recovered_chunk()
            && let Some(responder) = self.recovery_responders.pop_front()
        {
            responder.send(result.map_err(|error| {
                Error::from(match error {
                    RecoveryError::NotStored => DepositError::FileNotDeposited,
                    RecoveryError::Unavailable => DepositError::CustodianUnavailable,
                    RecoveryError::Unsupported => DepositError::CustodianOutdated,
                    RecoveryError::Damaged => DepositError::DepositedCopyDamaged,
                })
            }));
        }
    }

    /// Withdraws what the user has removed from the library, and returns when that is durable.
    pub(crate) fn save_removals(&mut self) -> Result<(), Error> {
        let result = self.deposits.publisher.save_removals(&mut self.store);
        result.or(Err(DepositError::WithdrawalNotSaved.into()))
    }

    /// Fails if the custodian has the only copies of files from the share at `path`.
    pub(crate) fn check_share_removal(&mut self, path: &Path) -> Result<(), Error> {
        match self.count_only_copies(path) {
            0 => Ok(()),
            count => Err(DepositError::DepositHasMissingFiles { count }.into()),
        }
    }

    pub(crate) fn count_only_copies(&mut self, path: &Path) -> usize {
        self.deposits.publisher.count_only_copies(&mut self.store, path)
    }

    pub(crate) fn accept_deposit(
        &mut self,
        friends: &[DepositFriend],
        name: &str,
        quota_bytes: u64,
    ) -> Result<(), Error> {
        let (friend, custodian) = (find_friend(friends, name)?, &mut self.deposits.custodian);
        let id = custodian.get_presented_id(friend.link);
        let id =
            id.ok_or_else(|| DepositError::DepositNotRequested { name: friend.name.clone() })?;
        match custodian.mirror_quota_bytes() {
            0 => Err(DepositError::DepositNeedsMirror.into()),
            max_bytes if !(1..=max_bytes).contains(&quota_bytes) => {
                Err(DepositError::InvalidDepositQuota { max_gigabytes: max_bytes as f64 / 1e9 }
                    .into())
            }
            _ => (custodian.accept_deposit(&mut self.store, id, quota_bytes))
                .map_err(|cause| self.create_write_error(cause)),
        }
    }

    /// Deletes the one stored deposit whose ID starts with `prefix`.
    pub(crate) fn delete_deposit(&mut self, prefix: &str) -> Result<(), Error> {
        let prefix = prefix.trim().to_lowercase();
        let mut matches = self.deposits.custodian.list_deposits();
        matches.retain(|summary| {
            prefix.len() >= MIN_ID_LEN && summary.id.to_string().starts_with(&prefix)
        });
        let [summary] = matches[..] else {
            return Err(DepositError::UnknownDeposit { id: prefix }.into());
        };
        let result = self.deposits.custodian.delete_deposit(&mut self.store, summary.id);
        result.map_err(|cause| self.create_write_error(cause))
    }

    fn set_custodian(&mut self, custodian: Option<CustodianLink>) -> Result<(), Error> {
        self.deposits.publisher.set_custodian(&mut self.store, custodian).map_err(|error| {
            match error {
                ChoiceError::MissingFiles(count) => {
                    DepositError::DepositHasMissingFiles { count }.into()
                }
                ChoiceError::ListLost => DepositError::DepositListLost.into(),
                ChoiceError::MissingEdition(hash) => {
                    DepositError::DepositHasMissingEdition { hash }.into()
                }
                ChoiceError::WithheldEdition(name, hashes) => {
                    DepositError::DepositHasWithheldEdition { name, hashes }.into()
                }
                ChoiceError::Io(cause) => self.create_write_error(cause),
            }
        })
    }

    pub(crate) fn check_custodian(&self) -> Result<(), DepositError> {
        self.deposits.publisher.choice().custodian.map(drop).ok_or(DepositError::NoCustodian)
    }

    fn create_write_error(&self, cause: io::Error) -> Error {
        vesna_store::Error::Io { action: "write in", path: self.store.data_path().into(), cause }
            .into()
    }
}

fn find_friend<'a>(
    friends: &'a [DepositFriend],
    name: &str,
) -> Result<&'a DepositFriend, FriendError> {
    let friend = crate::find_named_friend(friends, name, |friend| &friend.name);
    friend.ok_or_else(|| FriendError::UnknownFriend { name: name.trim().into() })
}
