//! Reads deposited files back from the custodian, which offers a withheld one to nobody else.

use std::collections::VecDeque;

use super::Publisher;
use crate::deposit::message::{Refusal, Request, Response};
use crate::{ContentHash, tree};

/// Why a chunk was not recovered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryError {
    /// The deposit has no such file, or the file no such chunk.
    NotStored,
    /// The custodian is offline, or has refused the deposit.
    Unavailable,
    /// The custodian's version of the protocol cannot read a file back.
    Unsupported,
    /// The custodian cannot read the chunk, or has sent other content.
    Damaged,
}

/// The chunks to recover. Their results have the order of their requests.
#[derive(Default)]
pub(super) struct Recovery {
    requests: VecDeque<(ContentHash, u32)>,
    results: VecDeque<Result<Vec<u8>, RecoveryError>>,
}

impl Recovery {
    pub(super) fn has_requests(&self) -> bool {
        !self.requests.is_empty()
    }
}

impl Publisher {
    /// Requests chunk `index` of the deposited file `hash`, for [`Self::poll_recovered_chunk`].
    pub fn recover_chunk(&mut self, hash: ContentHash, index: u32) {
        self.recovery.requests.push_back((hash, index));
    }

    /// Returns the verified content for the oldest unanswered [`Self::recover_chunk`], or its error.
    pub fn poll_recovered_chunk(&mut self) -> Option<Result<Vec<u8>, RecoveryError>> {
        let request = self.find_connection().filter(|connection| connection.unanswered_count > 0);
        let is_reading = request.is_some_and(|it| matches!(it.request, Some(Request::Read { .. })));
        self.recovery.results.pop_front().or_else(|| {
            let error = self.build_read_request().filter(|_| !is_reading)?.err()?;
            self.recovery.requests.pop_front().map(|_| Err(error))
        })
    }

    /// Returns the request for the oldest chunk to recover, or why there can be none.
    pub(super) fn build_read_request(&self) -> Option<Result<Request, RecoveryError>> {
        let &(hash, index) = self.recovery.requests.front()?;
        let size = self.ledger.find_stored_size(&hash);
        Some(match self.session.report {
            _ if size.is_none_or(|size| index >= tree::count_chunks(size)) => {
                Err(RecoveryError::NotStored)
            }
            None => Err(RecoveryError::Unavailable),
            Some(report) if !report.can_read => Err(RecoveryError::Unsupported),
            Some(_) => Ok(Request::Read { hash, index }),
        })
    }

    pub(super) fn handle_read_response(&mut self, response: Result<Response, Refusal>) {
        let Some((hash, index)) = self.recovery.requests.pop_front() else { return };
        let result = match self.ledger.find_stored_size(&hash) {
            None => Err(RecoveryError::NotStored),
            Some(size) => {
                (response.ok().and_then(|response| response.verify_chunk(&hash, size, index)))
                    .ok_or(RecoveryError::Damaged)
            }
        };
        self.recovery.results.push_back(result);
    }
}
