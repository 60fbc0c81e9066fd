//! A second copy of the two facts about deposits that no friend can send again.
//!
//! Without its header, a publisher would serve its library itself. Without its key, a stored
//! deposit's copies could never be read, and they may be the only ones. Damage to any row makes the
//! whole database unusable, so both are also in a document.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vesna_deposit::{DepositId, DepositorHeader};

use super::tables::{COPY_KEYS, CopyKey, DEPOSITOR};
use crate::{Changeset, DataDirectory, Error};

const NAME: &str = "deposit-recovery";

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Recovery {
    /// As after a restore of a backup.
    header: Option<DepositorHeader>,
    keys: BTreeMap<DepositId, CopyKey>,
}

impl Recovery {
    fn read_rows(directory: &DataDirectory) -> Result<Self, Error> {
        let mut header = directory.get_row(DEPOSITOR, &())?;
        header.iter_mut().for_each(DepositorHeader::prepare_restore);
        Ok(Self { header, keys: BTreeMap::from_iter(directory.load_rows(COPY_KEYS)?) })
    }
}

/// Restores the rows from the document, if the database has none of them.
pub(super) fn restore_rows(directory: &DataDirectory) -> Result<(), Error> {
    if Recovery::read_rows(directory)? != Recovery::default() {
        return Ok(());
    }
    let Recovery { header, keys } = directory.load_replaceable(NAME)?.unwrap_or_default();
    let mut changes = Changeset::default();
    header.iter().for_each(|header| changes.put(DEPOSITOR, &(), header));
    keys.iter().for_each(|(id, key)| changes.put(COPY_KEYS, id, key));
    directory.commit(changes)
}

/// Makes the document equal to the rows. After a failure, the next call or start tries again.
pub(super) fn update_document(directory: &DataDirectory) {
    let result = Recovery::read_rows(directory).and_then(|recovery| {
        if recovery == Recovery::default() {
            directory.destroy_document(NAME)
        } else if directory.load_replaceable(NAME)?.as_ref() != Some(&recovery) {
            directory.save(NAME, &recovery)
        } else {
            Ok(())
        }
    });
    if let Err(error) = result {
        tracing::warn!(cause = ?error.kind(), "cannot save the second copy of the deposits' keys");
    }
}
