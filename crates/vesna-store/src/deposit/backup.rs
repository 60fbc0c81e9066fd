//! The part of a backup that concerns deposits.

use std::collections::{BTreeMap, HashSet};
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::{fs, io, mem};

use serde::{Deserialize, Serialize};
use vesna_deposit::{Account, DepositId, Record};
use vesna_proto::mirror::CopyState;

use super::commands::COMMANDS;
use super::copies::get_deposit_path;
use super::recovery::NAME as RECOVERY_DOCUMENT;
use super::tables::{ACCOUNTS, COPY_KEYS, CopyKey, DEPOSITOR, HELD_ROWS, RECORDS, RETRACTED_FILES};
use crate::directory::StateReader;
use crate::directory::{DEPOSIT_DIRECTORY, list_content_files};
use crate::error::IoResultExt;
use crate::library::CollectionBackup;
use crate::{BackupWriter, Changeset, CopyStore, DataDirectory, Error, Snapshot, platform};

/// A depositor's manifests, and a custodian's consents.
#[derive(Default, Serialize, Deserialize)]
pub struct DepositBackup {
    /// Without it, a restored publisher would serve its library itself.
    own: Snapshot,
    /// `own` deletes the editions that a withdrawal has replaced, so their replacements must last.
    #[serde(default)]
    collections: CollectionBackup,
    /// The manifests are left out: their depositors send the current ones, and the files.
    accepted: Vec<AcceptedDeposit>,
    /// The accounts, keys and manifests of the replaced node. Without its manifest, a deposit is not
    /// served until its depositor connects, which may be never.
    #[serde(skip)]
    stored: Snapshot,
    /// The second copy of the replaced node's header and keys, which its database may have lost.
    #[serde(skip)]
    recovery: Option<serde_json::Value>,
}

#[derive(Serialize, Deserialize)]
struct AcceptedDeposit {
    id: DepositId,
    quota_bytes: u64,
    /// It opens the copies, if their disk has survived.
    key: Option<CopyKey>,
}

impl DepositBackup {
    /// Reads the deposits in a data directory.
    pub fn read(reader: &StateReader) -> Result<Self, Error> {
        Self::export(reader, None)
    }

    /// Like [`Self::read`]. With a `writer`, the manifests go there in place of the result.
    pub fn export(reader: &StateReader, writer: Option<&mut BackupWriter>) -> Result<Self, Error> {
        let own_tables =
            [DEPOSITOR.name(), RECORDS.name(), RETRACTED_FILES.name(), COMMANDS.name()];
        let mut hashes = HashSet::new();
        let own = reader.export_tables(&own_tables, RECORDS, writer, |record| {
            hashes.extend(record.get_unstored_replacement());
        })?;
        let collections = CollectionBackup::read(reader, &hashes)?;
        let stored = reader.read_tables(&[ACCOUNTS.name(), COPY_KEYS.name()])?;
        let keys = stored.load_rows(COPY_KEYS)?;
        let mut accepted = Vec::new();
        for (id, account) in stored.load_rows(ACCOUNTS)? {
            let key = keys.iter().find(|(other_id, _)| *other_id == id).map(|(_, key)| key.clone());
            accepted.push(AcceptedDeposit { id, quota_bytes: account.quota_bytes(), key });
        }
        Ok(Self { own, collections, accepted, ..Self::default() })
    }

    /// Takes from `rows` what [`Self::export`] gave to its writer.
    pub fn take_exported_rows(&mut self, rows: &mut Snapshot) {
        self.own.take_table(RECORDS, rows);
    }

    /// Adds the deposits of `replaced`, a state of the same identity. Its accounts prevail. Where
    /// the keys of a deposit differ, its copies under the backup's key are stored again under the other.
    pub fn merge(&mut self, replaced: &StateReader) -> Result<(), Error> {
        let mut current = Self::read(replaced)?;
        self.merge_depositor(&mut current)?;
        for own in &self.accepted {
            let other = current.accepted.iter().find(|other| other.id == own.id);
            if let (Some(old_key), Some(new_key)) = (&own.key, other.and_then(|it| it.key.as_ref()))
                && old_key != new_key
            {
                let path = replaced.path().join(DEPOSIT_DIRECTORY).join(own.id.to_string());
                reencrypt_copies(&path, old_key, new_key).add_context("write", &path)?;
            }
        }
        self.accepted.retain(|own| {
            current.accepted.iter().all(|other| other.id != own.id || other.key.is_none())
        });
        self.stored =
            replaced.read_tables(&[ACCOUNTS.name(), COPY_KEYS.name(), HELD_ROWS.name()])?;
        self.recovery = replaced.load(RECOVERY_DOCUMENT)?;
        Ok(())
    }

    /// Takes the depositor's rows out of `current`. The later state decides on the custodian, every
    /// other custodian becomes a former one, and each file keeps its later record.
    fn merge_depositor(&mut self, current: &mut Self) -> Result<(), Error> {
        let Some(((), mut later_header)) = current.own.load_rows(DEPOSITOR)?.pop() else {
            return Ok(());
        };
        let mut earlier_header = self.own.load_rows(DEPOSITOR)?.pop().unwrap_or_default().1;
        let (mut earlier, mut later) = (mem::take(&mut self.own), mem::take(&mut current.own));
        let mut collections = [&mut self.collections, &mut current.collections].map(mem::take);
        if earlier_header.is_later_than(&later_header) {
            mem::swap(&mut earlier_header, &mut later_header);
            mem::swap(&mut earlier, &mut later);
            collections.reverse();
        }
        later_header.add_former_deposits(&earlier_header);
        let mut records = BTreeMap::from_iter(later.load_rows(RECORDS)?);
        for (key, record) in earlier.load_rows(RECORDS)? {
            if records.get(&key).is_none_or(|other| record.outranks(other)) {
                records.insert(key, record);
            }
        }
        let mut changes = Changeset::default();
        changes.put(DEPOSITOR, &(), &later_header);
        records.iter().for_each(|(key, record)| changes.put(RECORDS, key, record));
        let hashes = records.values().filter_map(Record::get_unstored_replacement).collect();
        self.collections = CollectionBackup::merge(collections, &hashes);
        // A node that has lost its database has a header without records, until its custodian returns
        // them. The other state then has the only copy of the commands that the manifest lacks.
        self.own = if later.has_rows(RECORDS) { later } else { earlier };
        self.own.retain_tables(&[RETRACTED_FILES.name(), COMMANDS.name()]);
        self.own.append(Snapshot::from_changes(changes));
        Ok(())
    }

    /// Returns the number of accepted deposits.
    pub fn count_accepted(&self) -> usize {
        self.accepted.len()
    }

    /// Returns whether it has the rows of a depositor.
    pub fn has_depositor(&self) -> bool {
        self.own.has_rows(DEPOSITOR)
    }

    /// Returns whether it has the accounts of a replaced state.
    pub fn has_accounts(&self) -> bool {
        self.stored.has_rows(ACCOUNTS)
    }

    /// Returns whether `replaced` has a deposit, on its disk or on an absent one, that is not among
    /// the accepted ones.
    pub fn lacks_deposit_of(&self, replaced: &StateReader) -> Result<bool, Error> {
        let accounts = replaced.read_tables(&[ACCOUNTS.name()])?.load_rows(ACCOUNTS)?;
        let entries = fs::read_dir(replaced.path().join(DEPOSIT_DIRECTORY)).into_iter().flatten();
        let names = entries.flatten().filter(|entry| list_content_files(&entry.path()).count() > 0);
        let mut names = (names.map(|entry| entry.file_name().to_string_lossy().into_owned()))
            .chain(
                accounts.iter().filter(|(_, it)| !it.needs_consent()).map(|(id, _)| id.to_string()),
            );
        Ok(names.any(|name| self.accepted.iter().all(|own| own.id.to_string() != name)))
    }

    /// Stores the deposits in the newly created `directory`, which gets the copies of `replaced`.
    pub fn restore(self, directory: &DataDirectory, replaced: &DataDirectory) -> Result<(), Error> {
        let header = self.own.load_rows(DEPOSITOR)?.pop();
        let mut changes = Changeset::from(self.own);
        self.collections.restore(&mut changes);
        if let Some(((), mut header)) = header {
            header.prepare_restore();
            changes.put(DEPOSITOR, &(), &header);
        }
        for AcceptedDeposit { id, quota_bytes, key } in self.accepted {
            let path = get_deposit_path(directory, id);
            platform::create_durable_directory(&path).add_context("create", &path)?;
            let has_copies = list_content_files(&get_deposit_path(replaced, id)).next().is_some();
            changes.put(ACCOUNTS, &id, &Account::from_backup(quota_bytes, has_copies));
            if let Some(key) = key {
                changes.put(COPY_KEYS, &id, &key);
            }
        }
        changes.append(self.stored.into());
        directory.commit(changes)?;
        self.recovery.map_or(Ok(()), |document| directory.save(RECOVERY_DOCUMENT, &document))
    }
}

/// Adds a copy under `new_key` for each intact one in `path` that only `old_key` opens. It deletes
/// none, so an interrupted restore loses nothing.
fn reencrypt_copies(path: &Path, old_key: &CopyKey, new_key: &CopyKey) -> io::Result<()> {
    let [source, target] = [old_key, new_key].map(|key| CopyStore::new(path.to_owned(), &key.0));
    if !source.has_readable_file() {
        return Ok(());
    }
    source.load(&AtomicBool::new(false))?;
    target.load(&AtomicBool::new(false))?;
    for copy in source.list_copies().into_iter().filter(|copy| copy.state != CopyState::Partial) {
        if target.get_description(&copy.file.hash).is_none_or(|it| it.state == CopyState::Partial) {
            match target.import_copy(&source, copy.file.hash) {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {}
                result => result.and_then(|()| target.commit_copies(&[copy]))?,
            }
        }
    }
    Ok(())
}
