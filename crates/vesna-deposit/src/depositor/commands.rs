//! The user's commands to a depositor.

use std::io;

use vesna_proto::{ContentHash, FileKind};

use super::replica::{DepositHeader, Presence, Replica, Standing};
use super::session::Session;
use super::{Deposit, Depositor};
use crate::manifest::{Phase, Visibility};
use crate::message::Purpose;
use crate::{CustodianLink, DepositorStorage, Schedule};

/// Why the custodian was not changed.
#[derive(Debug, thiserror::Error)]
pub enum ChoiceError {
    /// The deposit would end, and has this many files that the library does not.
    #[error("the custodian has {0} files that are missing from the library")]
    MissingFiles(usize),
    /// The deposit would end, and it is unknown which files it has.
    #[error("the manifest is lost, and the custodian has not sent it")]
    ListLost,
    /// The new custodian could not get this released edition, whose successor waits.
    #[error("only the custodian has the released edition {0}")]
    MissingEdition(ContentHash),
    /// Without a custodian, the node would serve the withheld collection or catalog with this name.
    /// The hashes are those of the hidden or withdrawn files that the catalogs list.
    #[error("the library offers the withheld collection {0}")]
    WithheldEdition(String, Vec<ContentHash>),
    /// Without a custodian, the node would serve this file, which is or names a withdrawn one.
    #[error("the library offers the withdrawn file {0}")]
    WithdrawnFile(ContentHash),
    /// The choice could not be saved.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Depositor {
    /// Replaces the custodian. The earlier one stops serving as soon as both are online, and deletes
    /// each copy after the local one was hashed in full. After an error, nothing has changed.
    pub fn set_custodian(
        &mut self,
        storage: &mut impl DepositorStorage,
        custodian: Option<CustodianLink>,
    ) -> Result<(), ChoiceError> {
        let id = custodian.map(|custodian| custodian.key.to_id());
        self.update_all_files(storage);
        if self.find_current().map(|deposit| deposit.replica.id) == id {
            self.renew_request();
            return Ok(());
        }
        if let Some(Deposit { replica, .. }) = self.find_current() {
            check_ending(replica, storage, custodian.is_some(), |hash| self.has_former_copy(hash))?;
        }
        let mut replicas = Vec::from_iter(self.iter_replicas().cloned());
        let mut new_replica = custodian.map(|custodian| {
            let former = replicas.extract_if(.., |replica| Some(replica.id) == id).last();
            let header = DepositHeader::new(custodian, Phase::Backlog);
            let mut replica = former.unwrap_or_else(|| Replica::new(&self.secret, header));
            if let Some(previous) = self.iter_replicas().next() {
                replica.inherit_withdrawals(previous);
            }
            replica.header.custodian = custodian;
            replica.open_deposit();
            replica
        });
        if let Some(old) = replicas.iter_mut().find(|replica| !replica.is_closed()) {
            if let Some(new) = &mut new_replica {
                new.inherit_entries(old);
            }
            old.close_deposit();
        }
        if let Some(mut new) = new_replica {
            new.update_all_files(storage);
            replicas.insert(0, new);
        }
        self.commit_replicas(storage, self.schedule, replicas)?;
        for Deposit { session, .. } in &mut self.deposits {
            session.has_notice = true;
            session.uploader.cancel_batch();
        }
        self.renew_request();
        Ok(())
    }

    /// Sets when files are released, those of an unreleased backlog too. After an error, nothing
    /// has changed.
    pub fn set_schedule(
        &mut self,
        storage: &mut impl DepositorStorage,
        schedule: Schedule,
    ) -> io::Result<()> {
        self.modify_current(storage, schedule, |replica| replica.header.phase = Phase::Scheduled)
    }

    /// Releases the stored files now, and the queued ones when they arrive. After an error, nothing
    /// has changed.
    pub fn release_files(&mut self, storage: &mut impl DepositorStorage) -> io::Result<()> {
        self.modify_current(storage, self.schedule, |replica| replica.release_entries(|_| true))
    }

    /// Sets whether `hash` is served while it is missing. Returns whether the deposit has it.
    /// After an error, a file is not pinned.
    pub fn set_pinned(
        &mut self,
        storage: &mut impl DepositorStorage,
        hash: &ContentHash,
        is_pinned: bool,
    ) -> io::Result<bool> {
        if !self.apply_pin(hash, is_pinned) {
            return Ok(false);
        }
        let result = self.save(storage);
        if result.is_err() {
            self.apply_pin(hash, false);
        }
        result.map(|()| true)
    }

    /// Makes every custodian delete `hashes`, and each collection that names one. They stay out
    /// until [`Self::readmit_files`]. After an error, that applies, and is saved by a later retry.
    pub fn withdraw_files(
        &mut self,
        storage: &mut impl DepositorStorage,
        hashes: &[ContentHash],
    ) -> io::Result<()> {
        self.modify_all(storage, |replica, storage| replica.withdraw_files(storage, hashes))
    }

    /// Makes every custodian hide and keep `hashes`, until [`Self::readmit_files`]. After an error,
    /// that applies, and is saved by a later retry.
    pub fn withhold_files(
        &mut self,
        storage: &mut impl DepositorStorage,
        hashes: &[ContentHash],
    ) -> io::Result<()> {
        self.modify_all(storage, |replica, storage| replica.withhold_files(storage, hashes))
    }

    /// Makes every custodian delete those of `hashes` that it was never told and claims to have. Only
    /// for files that the user has chosen from the deposit's list, since it confirms the hashes.
    pub fn delete_claimed_copies(
        &mut self,
        storage: &mut impl DepositorStorage,
        hashes: &[ContentHash],
    ) -> io::Result<()> {
        self.modify_all(storage, |replica, _| replica.delete_claimed_copies(hashes))
    }

    /// Ends the withdrawals of `hashes`, which a command has named. Each deleted one waits for a new
    /// release.
    pub fn readmit_files(
        &mut self,
        storage: &mut impl DepositorStorage,
        hashes: &[ContentHash],
    ) -> io::Result<()> {
        self.modify_all(storage, |replica, storage| replica.readmit_files(storage, hashes))
    }

    /// Makes every custodian delete the missing `hashes`. Each is deposited again if it returns.
    /// After an error, that applies, and is saved by a later retry.
    pub fn remove_files(
        &mut self,
        storage: &mut impl DepositorStorage,
        hashes: &[ContentHash],
    ) -> io::Result<()> {
        self.modify_all(storage, |replica, _| replica.remove_files(hashes))
    }

    /// Lets the deposit end although its manifest is lost. That deletes no file.
    pub fn abandon_lost_list(&mut self, storage: &mut impl DepositorStorage) -> io::Result<()> {
        self.modify_all(storage, |replica, _| replica.header.is_list_lost = false)
    }

    /// Ends the padding until the next chunk. A friend that pings the node can see that moment.
    pub fn stop_padding(&mut self) {
        self.deposits.iter_mut().for_each(|deposit| deposit.replica.header.is_padding = false);
    }

    /// Shows the deposit to the custodian's user again, if that user has declined or deleted it.
    fn renew_request(&mut self) {
        if let Some(Deposit { replica, session }) = self.deposits.first_mut()
            && !replica.is_closed()
        {
            if replica.header.standing == Standing::Deleted {
                replica.header.standing = Standing::Requested;
            }
            session.purpose = Purpose::Request;
            session.has_notice = true;
        }
    }

    fn apply_pin(&mut self, hash: &ContentHash, is_pinned: bool) -> bool {
        let Some(Deposit { replica, .. }) = self.deposits.first_mut() else { return false };
        let key = replica.keys.compute_row_key(hash);
        if is_pinned && !replica.is_closed() {
            replica.import_claimed_recording(key);
        }
        if replica.is_closed() || !replica.has_entry(&key) {
            return false;
        }
        replica.modify_entry(key, |entry| entry.set_pinned(is_pinned));
        true
    }

    /// Saves `schedule` and what `modify` makes of the current deposit, and then applies both.
    fn modify_current(
        &mut self,
        storage: &mut impl DepositorStorage,
        schedule: Schedule,
        modify: impl FnOnce(&mut Replica),
    ) -> io::Result<()> {
        let mut replicas = Vec::from_iter(self.iter_replicas().cloned());
        if let Some(replica) = replicas.first_mut().filter(|replica| !replica.is_closed()) {
            modify(replica);
        }
        self.commit_replicas(storage, schedule, replicas)
    }

    /// Saves `schedule` and `replicas`, and then replaces the current ones. The sessions continue.
    fn commit_replicas(
        &mut self,
        storage: &mut impl DepositorStorage,
        schedule: Schedule,
        mut replicas: Vec<Replica>,
    ) -> io::Result<()> {
        self.saved_header = super::save_replicas(storage, schedule, replicas.iter_mut().collect())?;
        self.schedule = schedule;
        let mut old_deposits = std::mem::take(&mut self.deposits);
        for replica in replicas {
            let is_same =
                |old: &mut Deposit| old.replica.header.custodian == replica.header.custodian;
            let old = old_deposits.extract_if(.., is_same).last();
            let session = old.map_or_else(Session::default, |old| old.session);
            self.deposits.push(Deposit { replica, session });
        }
        Ok(())
    }
}

/// Fails if ending the deposit of `replica` would take a file offline that only it has, or without
/// a new custodian make the node serve what it withholds.
fn check_ending(
    replica: &Replica,
    storage: &impl DepositorStorage,
    has_new_custodian: bool,
    has_former_copy: impl Fn(&ContentHash) -> bool,
) -> Result<(), ChoiceError> {
    let mut missing_count = replica.iter_claims().count();
    let mut missing_edition = None;
    for (slot, entry) in replica.iter_entries().filter(|(slot, _)| replica.is_only_copy(slot)) {
        let was_sent = slot.record.was_stored || replica.is_stored(slot);
        if entry.kind == FileKind::Shard || (!was_sent && has_former_copy(&entry.file.hash)) {
            continue;
        }
        if !entry.is_list() || replica.find_successor(storage, entry, |_| true).is_none() {
            missing_count += 1;
        } else if has_new_custodian && slot.record.was_released && entry.is_visible() {
            missing_edition = Some(entry.file.hash);
        }
    }
    if missing_count > 0 {
        return Err(ChoiceError::MissingFiles(missing_count));
    }
    if replica.header.is_list_lost {
        return Err(ChoiceError::ListLost);
    }
    if has_new_custodian {
        return missing_edition.map_or(Ok(()), |hash| Err(ChoiceError::MissingEdition(hash)));
    }
    if let Some(file) = replica.refused_files.values().next() {
        return Err(ChoiceError::WithdrawnFile(file.hash));
    }
    let hashes = replica.list_blocking_hashes(storage, |member| {
        member.record.is_tombstone() || !member.record.was_released
    });
    let withheld_edition = replica.iter_editions().find(|(slot, entry)| {
        let is_blocked =
            entry.kind == FileKind::Catalog && (!hashes.is_empty() || entry.rename_digest != 0);
        slot.presence == Presence::Offered
            && (is_blocked || entry.visibility == Visibility::Excluded)
    });
    match withheld_edition {
        Some((_, entry)) => Err(ChoiceError::WithheldEdition(entry.file.name().to_owned(), hashes)),
        None => Ok(()),
    }
}
