//! The part of a backup that concerns deposits.

use std::path::Path;

use serde::{Deserialize, Serialize};
use vesna_deposit::{Account, DepositId};

use super::commands::COMMANDS;
use super::copies::get_deposit_path;
use super::tables::{ACCOUNTS, COPY_KEYS, CopyKey, DEPOSITOR, RECORDS, RETRACTED_FILES};
use crate::error::IoResultExt;
use crate::library::CollectionBackup;
use crate::{Changeset, DataDirectory, Error, SealedSnapshot, Snapshot, platform};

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
}

#[derive(Serialize, Deserialize)]
struct AcceptedDeposit {
    id: DepositId,
    quota_bytes: u64,
    /// It opens the copies, if their disk has survived.
    key: Option<CopyKey>,
}

impl DepositBackup {
    /// Reads the deposits in the data directory at `path`, whose node may be running.
    pub fn read(path: &Path, passphrase: Option<&str>) -> Result<Self, Error> {
        let own_tables =
            [DEPOSITOR.name(), RECORDS.name(), RETRACTED_FILES.name(), COMMANDS.name()];
        let own = SealedSnapshot::read(path, &own_tables)?.open(passphrase)?;
        let records = own.load_rows(RECORDS)?.into_iter();
        let hashes = records.filter_map(|(_, record)| record.get_unstored_replacement()).collect();
        let collections = CollectionBackup::read(path, passphrase, &hashes)?;
        let stored =
            SealedSnapshot::read(path, &[ACCOUNTS.name(), COPY_KEYS.name()])?.open(passphrase)?;
        let keys = stored.load_rows(COPY_KEYS)?;
        let mut accepted = Vec::new();
        for (id, account) in stored.load_rows(ACCOUNTS)? {
            let key = keys.iter().find(|(other_id, _)| *other_id == id).map(|(_, key)| key.clone());
            accepted.push(AcceptedDeposit { id, quota_bytes: account.quota_bytes(), key });
        }
        Ok(Self { own, collections, accepted })
    }

    /// Stores the deposits in the newly created `directory`.
    pub fn restore(self, directory: &DataDirectory) -> Result<(), Error> {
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
            changes.put(ACCOUNTS, &id, &Account::new(quota_bytes));
            if let Some(key) = key {
                changes.put(COPY_KEYS, &id, &key);
            }
        }
        directory.commit(changes)
    }
}
