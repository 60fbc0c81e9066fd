//! What a publisher's user sees of the deposit.

use serde::{Deserialize, Serialize};

use super::{FormerState, Publisher};
use crate::deposit::session::Transfer;
use crate::deposit::{DepositedFile, FileState, Refusal};
use crate::{ContentHash, LinkId};

/// What a publisher and its custodian are doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SessionState {
    /// The custodian is no longer an entry or only a fallback, and perhaps no longer a friend.
    NotEntry,
    /// The link is down.
    Offline,
    /// The custodian has not answered yet. A version without deposits never does.
    Unanswered,
    /// Files or changes are on their way.
    Sending,
    /// The custodian has the whole library.
    Complete,
    /// The custodian had accepted the deposit, and no longer has it.
    Deleted,
    /// The custodian has refused the deposit or a part of it.
    #[serde(untagged)]
    Refused(Refusal),
}

/// The number and the total size of some files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileTotals {
    /// The number of files.
    pub file_count: u64,
    /// Their size, in bytes.
    pub size: u64,
}

/// The state of a publisher's deposit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepositProgress {
    /// What the two sides are doing.
    pub state: SessionState,
    /// The files of the library that the custodian does not have.
    pub queued: FileTotals,
    /// The bytes of the current one of those that are sent.
    pub sent_bytes: u64,
    /// The files that the custodian has verified and flushed, and does not offer yet.
    pub waiting: FileTotals,
    /// The files that it offers.
    pub released: FileTotals,
    /// The files that the library no longer has, although the user has not withdrawn them.
    pub missing: FileTotals,
    /// The files that the custodian keeps, and neither offers nor releases.
    pub withheld: FileTotals,
    /// Whether the ledger was lost, so that the totals lack files until the custodian connects
    /// with its disk.
    pub is_list_lost: bool,
    /// The number of withdrawals that the custodian has not confirmed. That of a lost list counts as one.
    pub withdrawal_count: usize,
    /// The number of files that the custodian is to withhold or to rename, and has not confirmed.
    #[serde(default)]
    pub pending_change_count: usize,
    /// Whether the waiting files are released as soon as none is queued, and not by the schedule.
    pub has_backlog: bool,
    /// Whether padding hides the end of the last transfer while the custodian is online.
    pub is_padding: bool,
    /// The deposit's quota, in bytes. It and `used_bytes` are known while the custodian is online.
    pub quota_bytes: Option<u64>,
    /// The part of the quota that is used, in bytes.
    pub used_bytes: Option<u64>,
}

impl Publisher {
    /// Returns the state of the deposit.
    pub fn get_progress(&self) -> DepositProgress {
        let count_files = |is_counted: fn(FileState, bool) -> bool| {
            let files = self
                .ledger
                .iter_files()
                .filter(|&(_, state, is_missing)| is_counted(state, is_missing));
            files.fold(FileTotals::default(), |totals, (file, ..)| FileTotals {
                file_count: totals.file_count + 1,
                size: totals.size + file.size,
            })
        };
        let report = self.session.report;
        DepositProgress {
            state: self.get_state(),
            queued: count_files(|state, is_missing| state == FileState::Queued && !is_missing),
            sent_bytes: self.session.transfer.as_ref().map_or(0, Transfer::get_sent_bytes),
            waiting: count_files(|state, _| state == FileState::Waiting),
            released: count_files(|state, _| state == FileState::Released),
            missing: count_files(|_, is_missing| is_missing),
            withheld: count_files(|state, _| state == FileState::Withheld),
            is_list_lost: self.ledger.may_lack_files(),
            withdrawal_count: self.ledger.withdrawals.len()
                + usize::from(self.ledger.is_list_abandoned),
            pending_change_count: self.ledger.count_pending_changes(),
            has_backlog: self.ledger.has_backlog(),
            is_padding: self.ledger.is_padding,
            quota_bytes: report.map(|report| report.quota_bytes),
            used_bytes: report.map(|report| report.used_bytes),
        }
    }

    /// Returns the withdrawn or excluded files that a withheld catalog lists.
    pub fn list_catalog_blocking_hashes(&self) -> Vec<ContentHash> {
        self.ledger
            .find_withheld_edition()
            .map_or_else(Vec::new, |_| self.ledger.list_secret_hashes())
    }

    /// Returns the files of the deposit: first the missing ones, and then by state and name.
    pub fn iter_files(&self) -> impl ExactSizeIterator<Item = DepositedFile> {
        let mut files =
            Vec::from_iter(self.ledger.iter_files().filter(|_| self.choice.custodian.is_some()));
        files.sort_by_key(|&(file, state, is_missing)| (!is_missing, state as u8, &file.name));
        (files.into_iter()).map(|(file, state, is_missing)| DepositedFile {
            file: file.clone(),
            state,
            is_missing,
        })
    }

    /// Returns the links of the earlier custodians that have not confirmed their deletions.
    pub fn iter_former_links(&self) -> impl Iterator<Item = LinkId> {
        let links = self.choice.former_custodians.iter().map(|former| former.custodian.link());
        links.filter(|&link| self.get_former_state(link) == Some(FormerState::Pending))
    }

    /// Returns what the two sides are doing.
    pub fn get_state(&self) -> SessionState {
        if !self.is_custodian_entry() {
            return SessionState::NotEntry;
        }
        let Some(connection) = self.find_connection() else { return SessionState::Offline };
        let is_idle = self.session.is_idle() && connection.unanswered_count == 0;
        match self.session.refusal {
            Some(Refusal::NotAccepted) if self.ledger.was_accepted => SessionState::Deleted,
            Some(refusal) => SessionState::Refused(refusal),
            None if self.session.report.is_none() => SessionState::Unanswered,
            None if is_idle && !self.is_library_changed && !self.ledger.is_awaiting_disk() => {
                SessionState::Complete
            }
            None => SessionState::Sending,
        }
    }
}
