//! The tables of deposits in the state database. They are public for `vesna-migrate`.

use std::io;

use data_encoding::BASE64_NOPAD;
use serde::{Deserialize, Serialize};
use vesna_deposit::{Account, DepositId, DepositorHeader, HeldRow, Record, RowKey};
use vesna_proto::{ContentHash, FileInfo};

use crate::Table;
use crate::cipher::Cipher;

const ROW_LABEL: &str = "manifest row";

/// The user's custodians and schedule. It has a row from the first `deposit request` on.
pub const DEPOSITOR: Table<(), DepositorHeader> = Table::new("depositor");

/// The manifest of each of the user's own deposits.
pub const RECORDS: Table<(DepositId, RowKey), Record> = Table::new("depositor_records");

/// Each deposited list that the library may drop before its successor is released.
pub const RETAINED_LISTS: Table<ContentHash, RetainedList> = Table::new("depositor_lists");

/// The files that an earlier release was to withhold, until the custodian's manifest has arrived.
pub const RETRACTED_FILES: Table<ContentHash, ()> = Table::new("depositor_retractions");

/// The deposits that the user has accepted.
pub const ACCOUNTS: Table<DepositId, Account> = Table::new("custodian_accounts");

/// The manifest and the released set of each accepted deposit.
pub const HELD_ROWS: Table<(DepositId, RowKey), SealedRow> = Table::new("custodian_rows");

/// The key of each deposit's copies. It has a row once the directory of the copies was created.
pub const COPY_KEYS: Table<DepositId, CopyKey> = Table::new("custodian_keys");

/// An edition or a statement.
#[derive(Clone, Serialize, Deserialize)]
pub struct RetainedList {
    /// Its description.
    pub file: FileInfo,
    /// Its content.
    #[serde(with = "hex")]
    pub content: Vec<u8>,
    /// The encoded [`Location`](super::Location) of a collection, and otherwise empty.
    #[serde(with = "hex")]
    pub location: Vec<u8>,
    /// The user's own files that a collection names, or the shards of a catalog.
    pub members: Vec<ContentHash>,
}

/// The key of a [`CopyStore`](crate::CopyStore).
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct CopyKey(#[serde(with = "hex")] pub [u8; 32]);

/// A [`HeldRow`] under its deposit's key, so that no file is named in plain text even without a
/// passphrase.
#[derive(Serialize, Deserialize)]
pub struct SealedRow(String);

impl CopyKey {
    /// Returns `row` as it is stored.
    pub fn seal_row(&self, row: &HeldRow) -> io::Result<SealedRow> {
        let sealed = self.create_cipher().seal(ROW_LABEL, &serde_json::to_vec(row)?)?;
        Ok(SealedRow(BASE64_NOPAD.encode(&sealed)))
    }

    /// Returns `None` if `row` is under another key.
    pub(super) fn open_row(&self, row: &SealedRow) -> Option<HeldRow> {
        let sealed = BASE64_NOPAD.decode(row.0.as_bytes()).ok()?;
        serde_json::from_slice(&self.create_cipher().open(ROW_LABEL, &sealed)?).ok()
    }

    fn create_cipher(&self) -> Cipher {
        Cipher::from_key(self.0.into())
    }
}

impl Drop for CopyKey {
    fn drop(&mut self) {
        zeroize::Zeroize::zeroize(&mut self.0);
    }
}
