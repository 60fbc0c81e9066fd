//! The tables of deposits in the state database. They are public for `vesna-migrate`.

use serde::{Deserialize, Serialize};
use vesna_deposit::{Account, DepositId, DepositorHeader, HeldRow, Record, RowKey};
use vesna_proto::{ContentHash, FileInfo};

use super::commands::Command;
use crate::Table;

/// The user's custodians and schedule. It has a row from the first `deposit request` on.
pub const DEPOSITOR: Table<(), DepositorHeader> = Table::new("depositor");

/// The manifest of each of the user's own deposits.
pub const RECORDS: Table<(DepositId, RowKey), Record> = Table::new("depositor_records");

/// Each deposited list that the library may drop before its successor is released.
pub const RETAINED_LISTS: Table<ContentHash, RetainedList> = Table::new("depositor_lists");

/// The files that an earlier release was to withhold, until the custodian's manifest has arrived.
pub const RETRACTED_FILES: Table<ContentHash, ()> = Table::new("depositor_retractions");

/// The library's commands that the manifest lacks, by their sequence numbers.
pub(super) const COMMANDS: Table<u64, Command> = Table::new("depositor_commands");

/// The deposits that the user has accepted.
pub const ACCOUNTS: Table<DepositId, Account> = Table::new("custodian_accounts");

/// The manifest and the released set of each accepted deposit.
pub const HELD_ROWS: Table<(DepositId, RowKey), HeldRow> = Table::new("custodian_rows");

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
#[derive(Clone, Serialize, Deserialize)]
pub struct CopyKey(#[serde(with = "hex")] pub [u8; 32]);

impl Drop for CopyKey {
    fn drop(&mut self) {
        zeroize::Zeroize::zeroize(&mut self.0);
    }
}
