//! A publisher's `custodian.vesna` and `ledger.vesna`. A backup has only the first.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::path::Path;

use serde::Deserialize;
use serde::de::IgnoredAny;
use vesna_deposit::{
    CustodianLink, DepositId, DepositKey, FileKind, FileState, ImportedDeposit, ImportedFile,
    ImportedRole, LibraryFile, ManifestSecret, Schedule, import_depositor,
};
use vesna_link::Identity;
use vesna_proto::{ContentHash, FileInfo, LinkId};
use vesna_store::deposit_tables::{
    DEPOSITOR, RECORDS, RETAINED_LISTS, RETRACTED_FILES, RetainedList,
};
use vesna_store::{Changeset, Collection, DataDirectory, DepositLocation, Error, IDENTITY_FORMAT};

use super::load_duplicated;

/// The serial of a stored file that no release includes.
pub(super) const WITHHELD_SERIAL: u64 = u64::MAX;

#[derive(Clone, Deserialize)]
struct Choice {
    custodian: Option<Friend>,
    schedule: Schedule,
    former_custodians: Vec<Friend>,
    /// The files whose deletion or withholding the custodian has not confirmed.
    #[serde(default)]
    retracted_hashes: BTreeSet<ContentHash>,
}

#[derive(Clone, Deserialize)]
struct Friend {
    #[serde(with = "hex")]
    link: [u8; LinkId::LEN],
    key: DepositKey,
    /// The withdrawals that a former custodian has not confirmed.
    #[serde(default)]
    withdrawals: BTreeSet<ContentHash>,
    #[serde(default)]
    is_ended: bool,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Ledger {
    id: Option<DepositId>,
    records: BTreeMap<ContentHash, Record>,
    withdrawals: BTreeSet<ContentHash>,
    choice: Option<Choice>,
    released_serial: u64,
    peak_released_serial: u64,
    /// The files up to it were released by a former custodian, if `inherited_serial` is set.
    inherited_due_serial: u64,
    inherited_serial: Option<u64>,
    is_backlog_closed: bool,
    is_list_lost: bool,
    has_unknown_files: bool,
    is_padding: bool,
    was_accepted: bool,
    inherited_retractions: BTreeSet<ContentHash>,
    /// The recordings that were taken back before their release, while a waiting shard lists them.
    secret_hashes: BTreeSet<ContentHash>,
}

#[derive(Deserialize)]
struct Record {
    file: FileInfo,
    origin: Option<Origin>,
    /// The position in the library, while that has the file.
    rank: Option<usize>,
    serial: Option<u64>,
    /// Present while the custodian has the file.
    digest: Option<IgnoredAny>,
    is_superseded: bool,
    is_withheld: bool,
    #[serde(default)]
    is_hidden: bool,
    #[serde(default)]
    names_withdrawn_file: bool,
    #[serde(default)]
    is_disk_absent: bool,
    #[serde(default)]
    was_blocked: bool,
    /// The serial under which a withheld file was released.
    former_serial: Option<u64>,
    members: Option<Vec<Member>>,
    #[serde(default, with = "hex")]
    content: Vec<u8>,
}

#[derive(Deserialize)]
struct Member {
    hash: ContentHash,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Origin {
    Path(String),
    RawPath(OsString),
    Collection { directory: Option<String> },
    RawCollection { directory: OsString },
}

pub(super) fn import(directory: &DataDirectory, changes: &mut Changeset) -> Result<(), Error> {
    let mut ledger: Ledger = directory.load_replaceable("ledger")?.unwrap_or_default();
    let choice: Option<Choice> = load_duplicated(directory, ["custodian", "custodian-copy"])?;
    let Some(choice) = choice.or(ledger.choice.take()) else { return Ok(()) };
    let identity: Identity = (directory.load(IDENTITY_FORMAT)?)
        .ok_or_else(|| Error::NotInitialized { path: directory.path().to_owned() })?;

    let mut deposits = Vec::new();
    for former in &choice.former_custodians {
        let role = if former.is_ended { ImportedRole::Ended } else { ImportedRole::Former };
        let mut deposit = former.describe_deposit(role);
        if role == ImportedRole::Former && ledger.id == Some(former.key.to_id()) {
            ledger.fill_deposit(&mut deposit);
        }
        deposits.push(deposit);
    }
    let mut retracted_hashes = choice.retracted_hashes.clone();
    if let Some(custodian) = &choice.custodian {
        let mut deposit = custodian.describe_deposit(ImportedRole::Current);
        // A kill during a change of custodian leaves the ledger of the former one.
        let has_ledger = ledger.id == Some(custodian.key.to_id())
            || deposits.iter().any(|former| !former.files.is_empty());
        if has_ledger {
            ledger.fill_deposit(&mut deposit);
            ledger.retain_lists(changes);
            retracted_hashes = ledger.inherited_retractions.clone();
        } else {
            deposit.is_list_lost = true;
        }
        deposits.push(deposit);
    }

    let secret = ManifestSecret(identity.derive_manifest_secret());
    let (header, records) = import_depositor(&secret, choice.schedule, deposits);
    changes.put(DEPOSITOR, &(), &header);
    for (id, record) in &records {
        changes.put(RECORDS, &(*id, record.key()), record);
    }
    // These include the old versions of edits, which may be only copies, so they are only hidden.
    retracted_hashes.iter().for_each(|hash| changes.put(RETRACTED_FILES, hash, &()));
    Ok(())
}

impl Friend {
    fn describe_deposit(&self, role: ImportedRole) -> ImportedDeposit {
        ImportedDeposit {
            custodian: CustodianLink::new(LinkId::from_bytes(self.link), self.key),
            role,
            has_backlog: false,
            was_accepted: false,
            is_list_lost: false,
            is_padding: false,
            files: Vec::new(),
            withdrawn_hashes: self.withdrawals.iter().copied().collect(),
        }
    }
}

impl Ledger {
    fn fill_deposit(&self, deposit: &mut ImportedDeposit) {
        let mut records: Vec<_> = self.records.values().collect();
        records
            .sort_by_key(|record| (record.get_release_serial().unwrap_or(u64::MAX), record.rank));
        deposit.files = records.into_iter().map(|record| self.describe_file(record)).collect();
        deposit.has_backlog = !self.is_backlog_closed;
        // Release fb2d487 did not record it.
        deposit.was_accepted =
            self.was_accepted || self.records.values().any(|record| record.digest.is_some());
        deposit.is_list_lost = self.is_list_lost || self.has_unknown_files;
        deposit.is_padding = self.is_padding && deposit.role == ImportedRole::Current;
        deposit.withdrawn_hashes.extend(&self.withdrawals);
        // Their tombstones keep the shards that list them from being released.
        let secret_hashes =
            self.secret_hashes.iter().filter(|hash| !self.records.contains_key(hash));
        deposit.withdrawn_hashes.extend(secret_hashes);
    }

    fn describe_file(&self, record: &Record) -> ImportedFile {
        let inherited_serial = self.inherited_serial.map_or(0, |_| self.inherited_due_serial);
        let last_released_serial =
            self.released_serial.max(self.peak_released_serial).max(inherited_serial);
        let was_released = !record.was_blocked
            && record.get_release_serial().is_some_and(|serial| serial <= last_released_serial);
        let state = if record.is_retracted() && record.serial.is_some() {
            FileState::Withheld
        } else if record.digest.is_none() {
            FileState::Queued
        } else if was_released {
            FileState::Released
        } else {
            FileState::Waiting
        };
        let kind = match record.origin {
            Some(Origin::Path(_) | Origin::RawPath(_)) => FileKind::Recording,
            _ => FileKind::from_name(&record.file.name),
        };
        // A file on an absent disk stays served without a pin, and follows that disk when it returns.
        let is_pinned = kind == FileKind::Recording
            && was_released
            && record.rank.is_none()
            && !record.is_retracted()
            && !record.is_disk_absent;
        let file = LibraryFile {
            file: record.file.clone(),
            kind,
            location: self.locate_file(record),
            members: self.list_members(record),
            replaces: Vec::new(),
        };
        ImportedFile { file, state, was_released, is_pinned }
    }

    /// A collection whose content is unknown may name any earlier recording of its directory.
    fn list_members(&self, list: &Record) -> Vec<ContentHash> {
        if let Some(members) = &list.members {
            return members.iter().map(|member| member.hash).collect();
        }
        if FileKind::from_name(&list.file.name) != FileKind::Collection {
            return Vec::new();
        }
        if let Ok(collection) = Collection::parse(&list.content) {
            return collection.members.iter().map(|member| member.hash).collect();
        }
        let directory = list.origin.as_ref().and_then(Origin::get_path);
        let may_be_member = |record: &&Record| {
            let path = record.origin.as_ref().and_then(Origin::get_path);
            FileKind::from_name(&record.file.name) == FileKind::Recording
                && record.get_release_serial().is_some_and(|serial| Some(serial) < list.serial)
                && path.zip(directory).is_none_or(|(path, directory)| path.starts_with(directory))
        };
        self.records.values().filter(may_be_member).map(|record| record.file.hash).collect()
    }

    fn locate_file(&self, record: &Record) -> Vec<u8> {
        let Some(path) = record.origin.as_ref().and_then(Origin::get_path) else {
            return Vec::new();
        };
        let members = self.list_members(record).into_iter();
        let files = members.filter_map(|hash| self.records.get(&hash)).chain([record]);
        DepositLocation::encode(path, files.map(|record| &record.file))
    }

    /// Keeps the superseded editions, which are served until their successors are released.
    fn retain_lists(&self, changes: &mut Changeset) {
        for (hash, record) in &self.records {
            if record.is_superseded && !record.content.is_empty() && !record.is_retracted() {
                let list = RetainedList {
                    file: record.file.clone(),
                    content: record.content.clone(),
                    location: self.locate_file(record),
                    members: self.list_members(record),
                };
                changes.put(RETAINED_LISTS, hash, &list);
            }
        }
    }
}

impl Origin {
    /// Returns the path of a recording, or the directory of a collection.
    fn get_path(&self) -> Option<&Path> {
        match self {
            Self::Path(path) => Some(path.as_ref()),
            Self::Collection { directory } => directory.as_ref().map(Path::new),
            Self::RawPath(path) | Self::RawCollection { directory: path } => Some(path.as_ref()),
        }
    }
}

impl Record {
    fn get_release_serial(&self) -> Option<u64> {
        self.serial.filter(|&serial| serial != WITHHELD_SERIAL).or(self.former_serial)
    }

    /// Returns whether the custodian withholds it, or was about to be told to.
    fn is_retracted(&self) -> bool {
        self.is_withheld
            || self.is_hidden
            || self.names_withdrawn_file
            || self.serial == Some(WITHHELD_SERIAL)
    }
}
