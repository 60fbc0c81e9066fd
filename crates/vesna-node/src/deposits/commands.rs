//! The user's decisions about the node's own deposit.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use vesna_deposit::{ChoiceError, CustodianLink, DepositorHeader, RecoveryError, Schedule};
use vesna_proto::ContentHash;

use super::DepositWorker;
use crate::Error;
use crate::channel::Responder;
use crate::error::deposits::DepositError;
use crate::error::friends::FriendError;
use crate::friends::DepositFriend;

impl DepositWorker {
    pub(crate) fn request_deposit(
        &mut self,
        friends: &[DepositFriend],
        name: &str,
    ) -> Result<(), Error> {
        let DepositFriend { name, link, can_be_custodian, key, .. } = find_friend(friends, name)?;
        if !can_be_custodian {
            return Err(DepositError::CustodianNotEntry { name: name.clone() }.into());
        }
        self.store.follow_library();
        self.read_library();
        self.set_custodian(Some(CustodianLink::new(*link, *key)))
    }

    pub(crate) fn stop_deposit(&mut self) -> Result<(), Error> {
        self.check_custodian()?;
        self.read_library();
        let library = self.store.library().clone();
        // After a restore, only the manifest may have the time.
        let unix_s = crate::get_unix_time().min(library.get_network_time().unwrap_or(0));
        if let Some(file) = self.deposits.depositor.find_embargoed_file(unix_s) {
            let error =
                vesna_store::PublicationError::PublicationNotDue { path: file.name.clone().into() };
            return Err(vesna_store::Error::from(error).into());
        }
        library.run_unless_embargoed(|| self.set_custodian(None))?
    }

    pub(crate) fn release_files(&mut self) -> Result<(), Error> {
        self.check_custodian()?;
        if self.deposits.depositor.get_progress().quota_bytes.is_none() {
            return Err(DepositError::CustodianUnavailable.into());
        }
        if self.store.has_unread_waiting_file(&self.deposits.depositor) {
            return Err(DepositError::ReleaseNeedsScan.into());
        }
        let result = self.deposits.depositor.release_files(&mut self.store);
        result.map_err(|cause| self.create_write_error(cause))
    }

    pub(crate) fn stop_padding(&mut self) -> Result<(), Error> {
        self.check_custodian()?;
        self.deposits.depositor.stop_padding();
        Ok(())
    }

    pub(crate) fn set_schedule(&mut self, schedule: Schedule) -> Result<(), Error> {
        self.check_custodian()?;
        if !schedule.is_valid() {
            return Err(DepositError::InvalidSchedule.into());
        }
        let result = self.deposits.depositor.set_schedule(&mut self.store, schedule);
        result.map_err(|cause| self.create_write_error(cause))
    }

    pub(crate) fn set_pinned(&mut self, hash: ContentHash, is_pinned: bool) -> Result<(), Error> {
        self.check_custodian()?;
        if is_pinned && self.store.is_excluded(&self.deposits.depositor, &hash) {
            return Err(DepositError::FileExcluded { hash }.into());
        }
        match self.deposits.depositor.set_pinned(&mut self.store, &hash, is_pinned) {
            Ok(true) => Ok(()),
            Ok(false) => Err(DepositError::FileNotDeposited.into()),
            Err(cause) => Err(self.create_write_error(cause)),
        }
    }

    /// Fails unless a custodian has `hash` and the library does not offer it.
    pub(crate) fn check_missing_file(&self, hash: ContentHash) -> Result<(), Error> {
        if self.deposits.depositor.get_file(&hash).is_none() || self.store.is_offered(&hash) {
            return Err(DepositError::FileNotMissing { hash }.into());
        }
        Ok(())
    }

    pub(crate) fn withdraw_file(&mut self, hash: ContentHash) -> Result<(), Error> {
        let depositor = &mut self.deposits.depositor;
        let claim_result = depositor.delete_claimed_copies(&mut self.store, &[hash]);
        let result = self.store.delete_deposited_files(depositor, &[hash], true).and(claim_result);
        result.or(Err(DepositError::WithdrawalNotSaved.into()))
    }

    /// Gives up all missing files, unless one of them is not in `confirmed_hashes`.
    pub(crate) fn remove_missing_files(
        &mut self,
        confirmed_hashes: Option<&BTreeSet<ContentHash>>,
    ) -> Result<(), Error> {
        let hashes = self.deposits.depositor.list_missing_hashes();
        if hashes.is_empty() {
            self.check_custodian()?;
        }
        if confirmed_hashes
            .is_some_and(|confirmed| hashes.iter().any(|hash| !confirmed.contains(hash)))
        {
            return Err(DepositError::MissingFilesChanged.into());
        }
        let is_saved = self.store.withdraw_deleted_members(&hashes)?;
        self.read_library();
        let depositor = &mut self.deposits.depositor;
        let removal_result = self.store.delete_deposited_files(depositor, &hashes, false);
        let result = depositor.abandon_lost_list(&mut self.store).and(removal_result);
        if !is_saved || result.is_err() {
            return Err(DepositError::WithdrawalNotSaved.into());
        }
        Ok(())
    }

    /// Counts the deposited files from `path` and below of which the library has no entries.
    /// Fails if none is known, and the lost manifest may have some.
    pub(crate) fn count_unlisted_files(&self, path: PathBuf) -> Result<usize, Error> {
        let paths = std::slice::from_ref(&path);
        match self.store.list_unlisted_files(&self.deposits.depositor, paths).len() {
            0 => self.check_manifest(&path).map(|()| 0),
            count => Ok(count),
        }
    }

    /// Removes the collection of `path` that only the custodian has. Returns whether there is one.
    pub(crate) fn remove_absent_collection(&mut self, path: &Path) -> Result<bool, Error> {
        self.check_manifest(path)?;
        let result = self.store.remove_absent_collection(&mut self.deposits.depositor, path);
        result.or(Err(DepositError::WithdrawalNotSaved.into()))
    }

    /// Fails if the manifest is lost, so that it is unknown what the custodian serves from `path`.
    fn check_manifest(&self, path: &Path) -> Result<(), Error> {
        if self.deposits.depositor.get_progress().is_list_lost {
            let path = path.display().to_string();
            return Err(DepositError::RemovalNeedsManifest { path }.into());
        }
        Ok(())
    }

    pub(crate) fn list_embargoed_hashes(&self) -> Vec<ContentHash> {
        self.deposits.depositor.list_embargoed_hashes(crate::context::get_unix_time())
    }

    pub(crate) fn list_postponed_hashes(&self, catalog_name: &str) -> Vec<ContentHash> {
        self.deposits.depositor.list_postponed_hashes(catalog_name, crate::context::get_unix_time())
    }

    pub(crate) fn remove_waiting_catalogs(&mut self, title: &str) -> Result<(), Error> {
        let result = self.store.remove_waiting_catalogs(&mut self.deposits.depositor, title);
        result.or(Err(DepositError::WithdrawalNotSaved.into()))
    }

    /// Fails if a custodian cannot get the withdrawals so far until it upgrades.
    pub(crate) fn check_withdrawals(&self, friends: &[DepositFriend]) -> Result<(), Error> {
        match self.list_outdated_custodians(friends).pop() {
            Some(name) => Err(DepositError::WithdrawalNeedsUpgrade { name }.into()),
            None => Ok(()),
        }
    }

    /// Replies with the content of chunk `index` of the deposited file `hash`.
    pub(crate) fn recover_chunk(
        &mut self,
        hash: ContentHash,
        index: u32,
        responder: Responder<Vec<u8>>,
    ) {
        self.deposits.depositor.recover_chunk(hash, index);
        self.recovery_responders.push_back(responder);
    }

    pub(super) fn reply_to_recoveries(&mut self) {
        while let Some(result) = self.deposits.depositor.poll_recovered_chunk()
            && let Some(responder) = self.recovery_responders.pop_front()
        {
            responder.send(result.map_err(|error| {
                Error::from(match error {
                    RecoveryError::NotStored => DepositError::FileNotDeposited,
                    RecoveryError::Unavailable => DepositError::CustodianUnavailable,
                    RecoveryError::Outdated => DepositError::CustodianOutdated,
                    RecoveryError::Damaged => DepositError::DepositedCopyDamaged,
                })
            }));
        }
    }

    fn set_custodian(&mut self, custodian: Option<CustodianLink>) -> Result<(), Error> {
        self.deposits.depositor.set_custodian(&mut self.store, custodian).map_err(|error| {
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
                ChoiceError::WithdrawnFile(hash) => {
                    DepositError::DepositHasWithdrawnFile { hash }.into()
                }
                ChoiceError::Io(cause) => self.create_write_error(cause),
            }
        })
    }

    /// Returns whether a current or a former custodian may have files.
    pub(crate) fn has_deposit(&self) -> bool {
        self.deposits.depositor.build_header() != DepositorHeader::default()
    }

    fn check_custodian(&self) -> Result<(), DepositError> {
        self.deposits.depositor.custodian().map(drop).ok_or(DepositError::NoCustodian)
    }

    pub(super) fn create_write_error(&self, cause: io::Error) -> Error {
        vesna_store::Error::Io { action: "write in", path: self.store.data_path().into(), cause }
            .into()
    }
}

pub(super) fn find_friend<'a>(
    friends: &'a [DepositFriend],
    name: &str,
) -> Result<&'a DepositFriend, FriendError> {
    let friend = crate::find_named_friend(friends, name, |friend| &friend.name);
    friend.ok_or_else(|| FriendError::UnknownFriend { name: name.trim().into() })
}
