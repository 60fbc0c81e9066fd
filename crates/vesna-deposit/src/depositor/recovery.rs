//! Reads deposited files back from a custodian, which serves a hidden one to nobody else.

use std::collections::VecDeque;

use vesna_proto::{ContentHash, tree};

use super::{Depositor, SessionState};
use crate::message::Response;

/// Why a chunk was not recovered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryError {
    /// No deposit has such a file, or the file has no such chunk.
    NotStored,
    /// The custodian is offline, or has refused the deposit.
    Unavailable,
    /// The custodian speaks the protocol before 0.3.0.
    Outdated,
    /// The custodian cannot read the chunk, or has sent other content.
    Damaged,
}

/// The chunks to recover. Their results have the order of their requests.
#[derive(Default)]
pub(super) struct Recovery {
    requests: VecDeque<(ContentHash, u32)>,
    results: VecDeque<Result<Vec<u8>, RecoveryError>>,
}

impl Depositor {
    /// Requests chunk `index` of the deposited file `hash`, for [`Self::poll_recovered_chunk`].
    pub fn recover_chunk(&mut self, hash: ContentHash, index: u32) {
        self.recovery.requests.push_back((hash, index));
    }

    /// Returns the verified content for the oldest unanswered [`Self::recover_chunk`], or its error.
    pub fn poll_recovered_chunk(&mut self) -> Option<Result<Vec<u8>, RecoveryError>> {
        if let Some(result) = self.recovery.results.pop_front() {
            return Some(result);
        }
        let &(hash, index) = self.recovery.requests.front()?;
        if self.is_reading() {
            return None;
        }
        let error = self.find_source(&hash, index).err()?;
        self.recovery.requests.pop_front();
        Some(Err(error))
    }

    /// Returns the chunk that the deposit at `deposit_index` is to read now, if any.
    pub(super) fn get_next_read(&self, deposit_index: usize) -> Option<(ContentHash, u32)> {
        let &(hash, index) = self.recovery.requests.front().filter(|_| !self.is_reading())?;
        (self.find_source(&hash, index) == Ok(deposit_index)).then_some((hash, index))
    }

    pub(super) fn handle_read_response(&mut self, response: Response) {
        let Some((hash, index)) = self.recovery.requests.pop_front() else { return };
        let result = match (self.get_file(&hash).map(|it| it.file.size), response) {
            (None, _) => Err(RecoveryError::NotStored),
            (Some(size), Response::Chunk(mut chunk))
                if tree::verify_chunk(&hash, size, index, &chunk).is_ok() =>
            {
                Ok(chunk.split_off(tree::get_proof_len(size, index)))
            }
            _ => Err(RecoveryError::Damaged),
        };
        self.recovery.results.push_back(result);
    }

    fn is_reading(&self) -> bool {
        self.deposits.iter().any(|deposit| deposit.session.is_reading())
    }

    /// Returns the index of a deposit from which the chunk can be read.
    fn find_source(&self, hash: &ContentHash, index: u32) -> Result<usize, RecoveryError> {
        let mut error = RecoveryError::NotStored;
        for (deposit_index, deposit) in self.deposits.iter().enumerate() {
            let replica = &deposit.replica;
            let stored_entry = replica.find_slot(hash).and_then(|slot| {
                let is_stored = replica.is_stored(slot);
                let entry = slot.entry().filter(|_| is_stored || slot.record.was_stored)?;
                Some((entry.file.size, is_stored))
            });
            let claim = replica.find_claim(hash).map(|claim| (claim.file.size, true));
            let Some((size, is_stored)) = stored_entry.or(claim) else { continue };
            if index >= tree::count_chunks(size) {
                continue;
            }
            let session = &deposit.session;
            if is_stored && session.report.is_some() && !session.has_failed() {
                return Ok(deposit_index);
            }
            if !replica.is_closed() && self.get_state() == SessionState::Complete {
                error = RecoveryError::Damaged;
                continue;
            }
            let is_outdated = self.list_outdated_links().contains(&replica.header.custodian.link());
            error = if is_outdated { RecoveryError::Outdated } else { RecoveryError::Unavailable };
        }
        Err(error)
    }
}
