//! Builds the state of both sides from that of a release without manifests.

use vesna_proto::{ContentHash, FileInfo, FileKind};

use crate::depositor::{DepositHeader, Standing, build_entry};
use crate::key::ManifestKeys;
use crate::manifest::{Body, Cause, ManifestEntry, Phase, Timing, Visibility};
use crate::{
    Account, CustodianLink, DepositId, DepositorHeader, FileState, HeldRow, LibraryFile,
    ManifestSecret, Record, Schedule,
};

/// A complete copy at a custodian.
pub struct ImportedCopy {
    /// Its description.
    pub file: FileInfo,
    /// `Released`, `Waiting` or `Withheld`.
    pub state: FileState,
}

/// Returns a deposit that serves what it served, and releases nothing more until a manifest lists
/// it or the user resumes it. `copies` are in their order of release.
pub fn import_account(
    quota_bytes: u64,
    schedule: Schedule,
    copies: Vec<ImportedCopy>,
) -> (Account, Vec<HeldRow>) {
    let mut rows = Vec::new();
    let mut last_waiting_key = None;
    for (order, ImportedCopy { file, state }) in (1..).zip(copies) {
        let kind = FileKind::from_name(&file.name);
        let mut entry = ManifestEntry::new(file, kind, order);
        if !matches!(state, FileState::Released | FileState::Waiting) {
            entry.visibility = Visibility::Missing;
        }
        // The members of a list are unknown, so it waits for everything before it.
        if entry.is_list() {
            entry.members.extend(last_waiting_key);
        }
        let row = HeldRow::from_unlisted_entry(entry, state == FileState::Released);
        if state == FileState::Waiting {
            last_waiting_key = Some(row.key());
        }
        rows.push(row);
    }
    (Account { schedule, is_paused: true, ..Account::new(quota_bytes) }, rows)
}

/// What a friend is to the depositor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ImportedRole {
    /// Its custodian. At most one friend is.
    Current,
    /// An earlier custodian that has not confirmed the deletion.
    Former,
    /// An earlier custodian that has.
    Ended,
}

/// A deposit of the node's own library.
pub struct ImportedDeposit {
    /// The friend that stores it.
    pub custodian: CustodianLink,
    /// Whether it has been ended.
    pub role: ImportedRole,
    /// Whether its first transfer has not ended.
    pub has_backlog: bool,
    /// Whether the custodian has ever accepted it.
    pub was_accepted: bool,
    /// Whether the custodian may have files that `files` lacks.
    pub is_list_lost: bool,
    /// Whether the padding after the last chunk has not ended.
    pub is_padding: bool,
    /// Its files, in their order of release.
    pub files: Vec<ImportedFile>,
    /// The withdrawals that the custodian has not confirmed.
    pub withdrawn_hashes: Vec<ContentHash>,
}

/// A file of an [`ImportedDeposit`].
pub struct ImportedFile {
    /// Its description, location and members.
    pub file: LibraryFile,
    /// Its state when the custodian last reported.
    pub state: FileState,
    /// Whether it was released before it was withheld or lost.
    pub was_released: bool,
    /// Whether it is served while it is missing.
    pub is_pinned: bool,
}

/// Returns the state of a depositor that has yet to send the first manifest of each of `deposits`.
pub fn import_depositor(
    secret: &ManifestSecret,
    schedule: Schedule,
    mut deposits: Vec<ImportedDeposit>,
) -> (DepositorHeader, Vec<(DepositId, Record)>) {
    deposits.sort_by_key(|deposit| deposit.role != ImportedRole::Current);
    let header =
        DepositorHeader { schedule, deposits: deposits.iter().map(build_header).collect() };
    let mut records = Vec::new();
    for deposit in deposits {
        let id = deposit.custodian.key.to_id();
        let keys = ManifestKeys::derive(secret, id);
        let withdrawn_hashes = std::collections::BTreeSet::from_iter(deposit.withdrawn_hashes);
        for (order, file) in (1..).zip(deposit.files) {
            if !withdrawn_hashes.contains(&file.file.file.hash) {
                records.push((id, build_record(&keys, file, order)));
            }
        }
        for hash in withdrawn_hashes {
            let body = Body::Tombstone(Cause::Withdrawn);
            let mut record = Record::new(keys.compute_row_key(&hash), body);
            record.was_disclosed = true;
            record.row.was_disclosed = true;
            records.push((id, record));
        }
    }
    (header, records)
}

fn build_header(deposit: &ImportedDeposit) -> DepositHeader {
    let (phase, standing) = match deposit.role {
        ImportedRole::Former => (Phase::Closed, Standing::Accepted),
        ImportedRole::Ended => (Phase::Closed, Standing::Deleted),
        ImportedRole::Current => (
            if deposit.has_backlog { Phase::Backlog } else { Phase::Scheduled },
            if deposit.was_accepted { Standing::Accepted } else { Standing::Requested },
        ),
    };
    DepositHeader {
        standing,
        is_list_lost: deposit.is_list_lost,
        is_padding: deposit.is_padding,
        ..DepositHeader::new(deposit.custodian, phase)
    }
}

fn build_record(keys: &ManifestKeys, file: ImportedFile, order: u64) -> Record {
    let key = keys.compute_row_key(&file.file.file.hash);
    let was_released = file.was_released || file.state == FileState::Released;
    let mut entry = build_entry(keys, file.file, order);
    entry.pin_change_count = file.is_pinned.into();
    if file.state == FileState::Withheld {
        entry.visibility = Visibility::Missing;
    }
    if was_released {
        entry.timing = Timing::Released;
    }
    let was_stored = file.state != FileState::Queued;
    Record {
        is_newer_than_restore: false,
        was_disclosed: was_stored || was_released,
        was_stored,
        was_released,
        ..Record::new(key, Body::Entry(entry.into()))
    }
}
