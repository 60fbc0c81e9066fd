//! A custodian's `accounts.vesna`, its key, and the states in its copies.
//!
//! A disk that is absent at the import is read at the first start with it. The only files that are
//! changed are copies whose deletion the custodian had confirmed without that disk.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::atomic::AtomicBool;

use serde::{Deserialize, Serialize};
use vesna_deposit::{Account, DepositId, FileState, ImportedCopy, Schedule, import_account};
use vesna_proto::mirror::CopyState;
use vesna_proto::{ContentHash, FileInfo};
use vesna_store::deposit_tables::{ACCOUNTS, COPY_KEYS, CopyKey, HELD_ROWS};
use vesna_store::{Changeset, CopyStore, DataDirectory, Error, Table, get_deposit_path};

use super::depositor::WITHHELD_SERIAL;
use super::load_duplicated;
use super::retractions::{DirectoryKind, Retraction, Retractions};

/// The deposits that have a directory which the import has not seen.
const UNREAD_DISKS: Table<DepositId, UnreadDisk> = Table::new("imported_deposit_disks");

#[derive(Deserialize)]
struct OldAccount {
    quota_bytes: u64,
    schedule: Schedule,
    /// The last serial of a batch that was decided, and whose files may not all be offered yet.
    due_serial: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct UnreadDisk {
    /// The directories that were read so far.
    read_kinds: Vec<DirectoryKind>,
    /// Their copies. The first directory's state of a file prevails.
    copies: BTreeMap<ContentHash, OldCopy>,
    retractions: Retractions,
    schedule: Schedule,
    due_serial: u64,
}

#[derive(Serialize, Deserialize)]
struct OldCopy {
    file: FileInfo,
    serial: u64,
    state: FileState,
}

pub(super) fn import(directory: &DataDirectory, changes: &mut Changeset) -> Result<(), Error> {
    let accounts: BTreeMap<DepositId, OldAccount> = directory.load("accounts")?.unwrap_or_default();
    let key = match load_duplicated(directory, ["deposit-key", "deposit-key-copy"]) {
        // The copies under a lost key stay, and are sent again.
        Err(Error::Damaged { .. }) => None,
        result => result?.map(CopyKey),
    };
    for (id, OldAccount { quota_bytes, schedule, due_serial }) in accounts {
        // A backup has no key, and its depositors send everything again.
        let Some(key) = &key else {
            changes.put(ACCOUNTS, &id, &Account::new(quota_bytes));
            continue;
        };
        let mut disk = UnreadDisk {
            read_kinds: Vec::new(),
            copies: BTreeMap::new(),
            retractions: Retractions::load(directory, id)?,
            schedule,
            due_serial: due_serial.unwrap_or(0),
        };
        let path = get_deposit_path(directory, id);
        if let Some(kind) = read_directory_kind(&path) {
            disk.read_directory(&path, kind, key);
        }
        changes.put(COPY_KEYS, &id, key);
        disk.put_account(id, quota_bytes, key, changes).map_err(create_error(&path))?;
        if !disk.is_complete() {
            changes.put(UNREAD_DISKS, &id, &disk);
        }
    }
    Ok(())
}

/// Imports each deposit's directory that was absent at the import, and is present now.
pub(crate) fn import_returned_disks(directory: &DataDirectory) -> Result<(), Error> {
    let mut changes = Changeset::default();
    for (id, mut disk) in directory.load_rows(UNREAD_DISKS)? {
        let account = directory.get_row(ACCOUNTS, &id)?;
        let Some((account, key)) = account.zip(directory.get_row(COPY_KEYS, &id)?) else {
            changes.delete(UNREAD_DISKS, &id);
            continue;
        };
        let path = get_deposit_path(directory, id);
        let Some(kind) = read_directory_kind(&path).filter(|kind| !disk.read_kinds.contains(kind))
        else {
            continue;
        };
        // `deposit accept` creates an empty directory, which is not the absent disk.
        if path.read_dir().is_ok_and(|mut entries| entries.next().is_none()) {
            continue;
        }
        disk.read_directory(&path, kind, &key);
        if !account.has_manifest() {
            disk.put_account(id, account.quota_bytes(), &key, &mut changes)
                .map_err(create_error(&path))?;
        }
        if disk.is_complete() {
            changes.delete(UNREAD_DISKS, &id);
        } else {
            changes.put(UNREAD_DISKS, &id, &disk);
        }
    }
    directory.commit(changes)
}

impl UnreadDisk {
    fn is_complete(&self) -> bool {
        self.read_kinds.contains(&DirectoryKind::Original)
            && (self.read_kinds.contains(&DirectoryKind::Substitute)
                || !self.retractions.has_covered_substitute())
    }

    /// Applies the retractions to the copies in `path`, and adds the remaining ones. An unreadable
    /// directory counts as absent.
    fn read_directory(&mut self, path: &Path, kind: DirectoryKind, CopyKey(key): &CopyKey) {
        let store = CopyStore::new(path.to_owned(), key);
        if store.load(&AtomicBool::new(false)).is_err() {
            return;
        }
        let mut copies = store.list_copies();
        copies.retain(|copy| copy.state != CopyState::Partial);
        let offered = copies.iter().filter(|copy| copy.state.is_offered());
        let released_serial = offered.map(|copy| copy.owner_data).fold(self.due_serial, u64::max);
        for copy in copies {
            let mut serial = copy.owner_data;
            if !copy.state.is_offered() {
                serial = self.retractions.get_waiting_serial(key, kind, &copy);
            }
            let retraction = self.retractions.find_retraction(key, kind, &copy);
            // On a read-only disk, the copy stays and is withheld.
            if retraction == Some(Retraction::Delete) && store.delete_copy(&copy.file.hash).is_ok()
            {
                continue;
            }
            let state = if retraction.is_some() || serial == WITHHELD_SERIAL {
                FileState::Withheld
            } else if serial <= released_serial {
                FileState::Released
            } else {
                FileState::Waiting
            };
            self.copies.entry(copy.file.hash).or_insert(OldCopy { file: copy.file, serial, state });
        }
        // A deleted copy that returns after a power loss has no row, and so is not served.
        let _ = store.flush_deletions();
        self.read_kinds.push(kind);
    }

    fn put_account(
        &self,
        id: DepositId,
        quota_bytes: u64,
        key: &CopyKey,
        changes: &mut Changeset,
    ) -> io::Result<()> {
        let mut copies: Vec<_> = self.copies.values().collect();
        copies.sort_by_key(|copy| copy.serial);
        let copies = copies
            .into_iter()
            .map(|copy| ImportedCopy { file: copy.file.clone(), state: copy.state });
        let (account, rows) = import_account(quota_bytes, self.schedule, copies.collect());
        changes.put(ACCOUNTS, &id, &account);
        for row in &rows {
            changes.put(HELD_ROWS, &(id, row.key()), &key.seal_row(row)?);
        }
        Ok(())
    }
}

fn create_error(path: &Path) -> impl FnOnce(io::Error) -> Error {
    |cause| Error::Io { action: "import", path: path.to_owned(), cause }
}

/// Returns which of a deposit's directories is at `path`, if one is.
fn read_directory_kind(path: &Path) -> Option<DirectoryKind> {
    let marker_path = path.join(ContentHash([0; 32]).to_string());
    if ["substitute", "expired"].iter().any(|name| marker_path.with_extension(name).exists()) {
        return Some(DirectoryKind::Substitute);
    }
    path.is_dir().then_some(DirectoryKind::Original)
}
