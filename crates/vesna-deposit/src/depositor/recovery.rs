//! Reads deposited files back from a custodian, which serves a hidden one to nobody else.

use std::collections::VecDeque;

use vesna_proto::{ContentHash, FileInfo, FileKind, tree};

use super::replica::{Presence, Slot};
use super::{Deposit, Depositor, SessionState};
use crate::manifest::Visibility;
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

/// A collection of which the current custodian has a copy, and the library may have none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AbsentCollection {
    /// Its description.
    pub file: FileInfo,
    /// The location that the library gave it.
    pub location: Vec<u8>,
    /// Whether the library has dropped it for a released successor.
    pub is_discarded: bool,
    /// Whether it names a file that has the tombstone of a withdrawal.
    pub has_withdrawn_member: bool,
    /// The files that it names and that the user's rules leave out.
    pub excluded_members: Vec<ContentHash>,
}

/// The progress of [`Depositor::poll_edition`].
struct EditionRead {
    hash: ContentHash,
    size: u64,
    next_index: u32,
    content: Result<Vec<u8>, RecoveryError>,
}

impl EditionRead {
    fn get_next_chunk(&self) -> Option<(ContentHash, u32)> {
        let is_incomplete = self.content.is_ok() && self.next_index < tree::count_chunks(self.size);
        is_incomplete.then_some((self.hash, self.next_index))
    }
}

/// The chunks to recover. Their results have the order of their requests.
#[derive(Default)]
pub(super) struct Recovery {
    requests: VecDeque<(ContentHash, u32)>,
    results: VecDeque<Result<Vec<u8>, RecoveryError>>,
    edition: Option<EditionRead>,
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

    /// Returns the absent collections that the depositor itself has listed, in their order.
    pub fn list_absent_collections(&self) -> Vec<AbsentCollection> {
        let Some(Deposit { replica, .. }) = self.find_current() else { return Vec::new() };
        let mut collections = Vec::new();
        for (slot, entry) in replica.iter_editions() {
            if entry.kind != FileKind::Collection
                || slot.presence != Presence::Absent
                || !replica.is_stored(slot)
                || entry.members.is_empty()
            {
                continue;
            }
            let members = entry.members.iter().filter_map(|key| replica.slots.get(key));
            let excluded_members =
                members.filter_map(Slot::entry).filter(|it| it.visibility == Visibility::Excluded);
            collections.push(AbsentCollection {
                file: entry.file.to_file_info(),
                location: replica.keys.open_location(&entry.sealed_location),
                is_discarded: entry.visibility == Visibility::Missing,
                has_withdrawn_member: replica.names_withdrawn_file(entry),
                excluded_members: excluded_members.map(|member| member.file.hash).collect(),
            });
        }
        collections
    }

    /// Reads all of `file` back, and returns its verified content once that has arrived. It waits
    /// for a custodian that is offline. Another `file`, or none, cancels the read.
    pub fn poll_edition(
        &mut self,
        file: Option<&FileInfo>,
    ) -> Option<Result<Vec<u8>, RecoveryError>> {
        let edition = &mut self.recovery.edition;
        edition.take_if(|read| file.is_none_or(|file| file.hash != read.hash));
        let &FileInfo { hash, size, .. } = file?;
        edition.get_or_insert(EditionRead { hash, size, next_index: 0, content: Ok(Vec::new()) });
        edition.take_if(|read| read.get_next_chunk().is_none()).map(|read| read.content)
    }

    /// Returns the chunk that the deposit at `deposit_index` is to read now, if any.
    pub(super) fn get_next_read(&self, deposit_index: usize) -> Option<(ContentHash, u32)> {
        let edition_read = self.recovery.edition.as_ref().and_then(EditionRead::get_next_chunk);
        let mut reads = edition_read.into_iter().chain(self.recovery.requests.front().copied());
        let read = reads.find(|(hash, index)| self.find_source(hash, *index) == Ok(deposit_index));
        read.filter(|_| !self.is_reading())
    }

    pub(super) fn handle_read_response(&mut self, read: (ContentHash, u32), response: Response) {
        let (hash, index) = read;
        let result = match (self.get_file(&hash).map(|it| it.file.size), response) {
            (None, _) => Err(RecoveryError::NotStored),
            (Some(size), Response::Chunk(mut chunk))
                if tree::verify_chunk(&hash, size, index, &chunk).is_ok() =>
            {
                Ok(chunk.split_off(tree::get_proof_len(size, index)))
            }
            _ => Err(RecoveryError::Damaged),
        };
        let Recovery { requests, results, edition } = &mut self.recovery;
        if let Some(edition) = edition.as_mut().filter(|it| it.get_next_chunk() == Some(read)) {
            edition.next_index += 1;
            match (&mut edition.content, result) {
                (Ok(content), Ok(chunk)) => content.extend(chunk),
                (content, result) => *content = result,
            }
        } else if requests.front() == Some(&read) {
            requests.pop_front();
            results.push_back(result);
        }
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
