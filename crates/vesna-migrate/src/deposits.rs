//! Deposits before manifests: a publisher's choice and ledger, and a custodian's accounts and copies.

mod custodian;
mod depositor;
mod retractions;

use serde::de::DeserializeOwned;
use vesna_store::{Changeset, DataDirectory, Error};

pub(crate) use self::custodian::import_returned_disks;

pub(crate) const FILES: &[&str] = &[
    "accounts",
    "accounts-reserve",
    "custodian",
    "custodian-copy",
    "deposit-key",
    "deposit-key-copy",
    "deposit-originals",
    "deposit-retractions",
    "deposit-substitutes",
    "ledger",
];

pub(crate) fn import(directory: &DataDirectory, changes: &mut Changeset) -> Result<(), Error> {
    depositor::import(directory, changes)?;
    custodian::import(directory, changes)
}

/// Returns the first intact one of two equal documents.
fn load_duplicated<T: DeserializeOwned>(
    directory: &DataDirectory,
    names: [&'static str; 2],
) -> Result<Option<T>, Error> {
    match names.map(|name| directory.load(name)) {
        [Ok(Some(document)), _] | [_, Ok(Some(document))] => Ok(Some(document)),
        [Ok(None), result] | [result, _] => result,
    }
}
