//! Ends the deposits of former custodians.
//!
//! The publisher lists such a deposit before it ends it, and leaves the files that it does not know:
//! its own disk may be old. It repeats that on every connection, since the custodian's may be.
//! A recording that the library lacks by then is only withheld, unless a command has withdrawn it.
//! A deposit that exists after its confirmed end may also be a later one, so no withdrawal applies.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Choice, CustodianLink, Publisher};
use crate::deposit::message::{Refusal, Request, Response};
use crate::deposit::{FileKind, FileState, Ledger, MAX_FILE_COUNT, PublisherStorage, StoredFile};
use crate::{ContentHash, LinkId, Time};

/// An earlier custodian, and what the user has told it to delete.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerCustodian {
    #[serde(flatten)]
    pub(super) custodian: CustodianLink,
    /// The highest serial of the files to delete. `None` if the user has given up an unknown list.
    pub(super) last_serial: Option<u64>,
    /// The withdrawals that it had not confirmed.
    #[serde(default)]
    pub(super) withdrawals: BTreeSet<ContentHash>,
    /// Whether it has confirmed the deletion.
    #[serde(default)]
    pub(super) is_ended: bool,
}

/// What a former custodian has done with its deposit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FormerState {
    /// It has not confirmed the deletion.
    Pending,
    /// It keeps files that this node does not know, or that the library has lost.
    HasUnknownFiles,
    /// It has confirmed the deletion.
    Ended,
}

/// The next request on a connection to a former custodian.
#[derive(Default)]
pub(super) enum Step {
    #[default]
    Hello,
    List(Vec<StoredFile>),
    /// Withholds `files`, of which there is at least one, and then deletes `hashes`.
    Withhold {
        files: Vec<StoredFile>,
        hashes: Vec<ContentHash>,
    },
    /// Deletes the known files of a deposit that has others.
    Withdraw(Vec<ContentHash>),
    End {
        last_serial: u64,
    },
    /// Waits for a notice or for the next connection.
    Failed,
    Done,
}

impl FormerCustodian {
    pub(super) fn new(custodian: CustodianLink, ledger: &Ledger) -> Self {
        Self {
            custodian,
            last_serial: ledger.get_last_known_serial(),
            withdrawals: ledger.withdrawals.clone(),
            is_ended: false,
        }
    }

    fn has_serial(&self, stored: &StoredFile) -> bool {
        self.last_serial.is_none_or(|serial| stored.serial <= serial)
    }

    /// Returns whether a command has withdrawn `stored`, and `ledger` has not recorded it again since.
    fn is_withdrawn(
        &self,
        storage: &impl PublisherStorage,
        ledger: &Ledger,
        stored: &StoredFile,
    ) -> bool {
        let hash = &stored.file.hash;
        ledger.find_file(hash).is_none()
            && (self.withdrawals.contains(hash)
                || self.last_serial.is_none()
                || (self.has_serial(stored)
                    && (ledger.is_retracted(stored) || storage.is_withdrawn(hash))))
    }

    fn may_delete(
        &self,
        storage: &impl PublisherStorage,
        ledger: &Ledger,
        stored: &StoredFile,
    ) -> bool {
        let StoredFile { file, .. } = stored;
        let is_recording = FileKind::from_name(&file.name) == FileKind::Recording;
        match self.is_ended {
            true => self.has_serial(stored) && (!is_recording || storage.has_file(&file.hash)),
            false if is_recording => {
                storage.has_file(&file.hash) || self.is_withdrawn(storage, ledger, stored)
            }
            false => {
                self.has_serial(stored)
                    || self.withdrawals.contains(&file.hash)
                    || storage.has_file(&file.hash)
            }
        }
    }
}

impl Step {
    fn from_remaining_files(files: Vec<StoredFile>, hashes: Vec<ContentHash>) -> Self {
        if files.is_empty() { Self::Withdraw(hashes) } else { Self::Withhold { files, hashes } }
    }
}

impl Choice {
    /// Returns this choice for a node that is restored from it. A former custodian may be the current
    /// one by now, so it deletes only what was withdrawn or is in the library, and shows if more is left.
    pub fn into_restored(mut self) -> Self {
        self.former_custodians.iter_mut().for_each(|former| former.last_serial = Some(0));
        self
    }
}

impl Publisher {
    /// Returns the state of the deposit at `link`, if that friend is a former custodian.
    pub fn get_former_state(&self, link: LinkId) -> Option<FormerState> {
        let is_ended = self.find_former(link)?.is_ended;
        Some(match self.connections.get(&link).map(|connection| &connection.former_step) {
            Some(Step::Withdraw(hashes)) if hashes.is_empty() => FormerState::HasUnknownFiles,
            _ if is_ended => FormerState::Ended,
            _ => FormerState::Pending,
        })
    }

    pub(super) fn find_former(&self, link: LinkId) -> Option<&FormerCustodian> {
        let mut formers = self.choice.former_custodians.iter();
        formers.find(|former| former.custodian.link() == link && !self.is_custodian(link))
    }

    /// Lists the deposits again in which former custodians keep files.
    pub(super) fn review_former_deposits(&mut self) {
        for connection in self.connections.values_mut() {
            if matches!(&connection.former_step, Step::Withdraw(hashes) if hashes.is_empty()) {
                connection.former_step = Step::Hello;
            }
        }
    }

    /// Returns whether a connected former custodian has listed a file that it may not delete.
    pub(super) fn has_remaining_files(&self) -> bool {
        self.connections.values().any(|connection| !connection.remaining_hashes.is_empty())
    }

    /// Lists a former deposit again if one of its remaining files has returned or was withdrawn.
    pub(super) fn review_remaining_files(&mut self, storage: &mut impl PublisherStorage) {
        let mut needs_save = false;
        for former in self.choice.former_custodians.iter_mut().filter(|former| !former.is_ended) {
            let Some(connection) = self.connections.get_mut(&former.custodian.link()) else {
                continue;
            };
            let hashes = &connection.remaining_hashes;
            for hash in hashes.intersection(&self.ledger.withdrawals) {
                needs_save |= former.withdrawals.insert(*hash);
            }
            let is_withdrawn =
                |hash| former.withdrawals.contains(hash) && self.ledger.find_file(hash).is_none();
            let has_returned = |hash| !self.is_library_changed && storage.has_file(hash);
            if matches!(&connection.former_step, Step::Withdraw(hashes) if hashes.is_empty())
                && hashes.iter().any(|hash| is_withdrawn(hash) || has_returned(hash))
            {
                connection.former_step = Step::Hello;
            }
        }
        if needs_save {
            // After a failure and a restart, the former custodian goes on withholding the files.
            storage.save_choice(&self.choice).ok();
        }
    }

    /// Returns whether the user may return to `custodian` although files are missing: it may have
    /// their only copies, and the current custodian would keep each of them that it has.
    pub(super) fn may_return_to(&self, custodian: CustodianLink) -> bool {
        self.get_former_state(custodian.link()) == Some(FormerState::HasUnknownFiles)
            && self.ledger.iter_files().all(|(file, state, is_missing)| {
                !is_missing
                    || state == FileState::Queued
                    || FileKind::from_name(&file.name) == FileKind::Recording
            })
    }

    pub(super) fn poll_former_request(&self) -> Option<(LinkId, Request)> {
        self.connections.iter().find_map(|(&link, connection)| {
            let key = self.find_former(link)?.custodian.key;
            let request = match &connection.former_step {
                _ if connection.unanswered_count > 0 => return None,
                Step::Hello => Request::Hello { key, schedule: self.choice.schedule },
                Step::List(files) => {
                    Request::List { after: files.last().map(|stored| stored.file.hash) }
                }
                Step::Withhold { files, .. } => Request::Commit(Box::new(StoredFile {
                    file: files.last()?.file.clone(),
                    serial: StoredFile::WITHHELD_SERIAL,
                })),
                Step::Withdraw(hashes) if !hashes.is_empty() => {
                    Request::Withdraw(hashes.iter().copied().take(u8::MAX.into()).collect())
                }
                Step::End { .. } => Request::End { key },
                Step::Withdraw(_) | Step::Failed | Step::Done => return None,
            };
            Some((link, request))
        })
    }

    pub(super) fn handle_former_response(
        &mut self,
        storage: &mut impl PublisherStorage,
        link: LinkId,
        response: Result<Response, Refusal>,
    ) {
        let Some(connection) = self.connections.get_mut(&link) else { return };
        let step = std::mem::take(&mut connection.former_step);
        let Some(former) = self.find_former(link) else { return };
        let mut remaining_hashes = None;
        let step = match (step, response) {
            // The end also takes back the request that the key has made.
            (Step::Hello | Step::List(_), Err(Refusal::NotAccepted)) => {
                Step::End { last_serial: 0 }
            }
            (Step::Hello, _) => Step::List(Vec::new()),
            (Step::List(files), Ok(Response::Page(page))) if page.is_empty() => {
                let serials = files.iter().map(|stored| stored.serial);
                let last_serial =
                    serials.filter(|&serial| serial != StoredFile::WITHHELD_SERIAL).max();
                let (known, mut kept): (Vec<_>, Vec<_>) = files
                    .into_iter()
                    .partition(|stored| former.may_delete(storage, &self.ledger, stored));
                remaining_hashes = Some(kept.iter().map(|stored| stored.file.hash).collect());
                if kept.is_empty() {
                    Step::End { last_serial: last_serial.unwrap_or(0) }
                } else {
                    // A restored node knows no serials, but knows what the user has taken back.
                    let is_retracted = |stored: &StoredFile| {
                        let hash = &stored.file.hash;
                        former.withdrawals.contains(hash)
                            || storage.is_withdrawn(hash)
                            || self.ledger.is_retracted(stored)
                    };
                    // Any collection may name such a file.
                    let has_retraction = known.iter().chain(&kept).any(|stored| {
                        stored.serial != StoredFile::WITHHELD_SERIAL && is_retracted(stored)
                    });
                    let is_collection = |stored: &StoredFile| {
                        FileKind::from_name(&stored.file.name) == FileKind::Collection
                    };
                    kept.retain(|stored| {
                        former.has_serial(stored)
                            || is_retracted(stored)
                            || (has_retraction && is_collection(stored))
                    });
                    // The last is withheld first, so an interruption leaves `has_retraction` true.
                    kept.sort_by_key(is_collection);
                    let hashes = known.iter().map(|stored| stored.file.hash).collect();
                    Step::from_remaining_files(kept, hashes)
                }
            }
            (Step::Withhold { mut files, hashes }, Ok(_)) => {
                files.pop();
                Step::from_remaining_files(files, hashes)
            }
            (Step::List(mut files), Ok(Response::Page(page))) if files.len() < MAX_FILE_COUNT => {
                files.extend(page);
                Step::List(files)
            }
            (Step::Withdraw(hashes), Ok(_)) => {
                Step::Withdraw(hashes.into_iter().skip(u8::MAX.into()).collect())
            }
            (Step::End { last_serial }, Ok(_)) => {
                self.record_end(storage, former.custodian, last_serial);
                Step::Done
            }
            _ => Step::Failed,
        };
        let Some(connection) = self.connections.get_mut(&link) else { return };
        // The library may have changed during the requests that followed the list.
        let needs_review = matches!(&step, Step::Withdraw(hashes) if hashes.is_empty());
        connection.former_step = step;
        if let Some(hashes) = remaining_hashes {
            connection.remaining_hashes = hashes;
        } else if needs_review {
            self.review_remaining_files(storage);
        }
    }

    fn record_end(
        &mut self,
        storage: &mut impl PublisherStorage,
        custodian: CustodianLink,
        last_serial: u64,
    ) {
        let mut formers = self.choice.former_custodians.iter_mut();
        let Some(former) = formers.find(|former| former.custodian == custodian && !former.is_ended)
        else {
            return;
        };
        former.last_serial = former.last_serial.max(Some(last_serial));
        (former.withdrawals, former.is_ended) = (BTreeSet::new(), true);
        // After a failure, the first connection after the next start confirms the end again.
        storage.save_choice(&self.choice).ok();
        if self.ledger.id == Some(custodian.key.to_id()) {
            (self.ledger, self.save_at) = (Ledger::new(None), Some(Time::ZERO));
        }
    }
}
