//! A second copy of the facts about deposits that no friend can send again.
//!
//! Without its header, a publisher would serve its library itself. Without its key, a stored
//! deposit's copies could never be read, and they may be the only ones. The database may be lost or
//! replaced by an older one, so both are also in a document. The two are merged, and only the
//! deletion of a deposit takes its key out of the document.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vesna_deposit::{Account, DepositId, DepositorHeader};

use super::tables::{ACCOUNTS, COPY_KEYS, CopyKey, DEPOSITOR};
use crate::directory::DEPOSIT_DIRECTORY;
use crate::{Changeset, CopyStore, DataDirectory, Error};

pub(super) const NAME: &str = "deposit-recovery";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Recovery {
    /// As after a restore of a backup.
    header: Option<DepositorHeader>,
    keys: BTreeMap<DepositId, CopyKey>,
    /// The quota of each accepted deposit, in bytes. Release 0.3.0 wrote none.
    #[serde(default)]
    quotas: BTreeMap<DepositId, u64>,
}

/// Adds to the database what only the document has. A deposit that the database lacks is accepted
/// again, and serves its files once its depositor has sent the manifest.
pub(super) fn restore_rows(directory: &DataDirectory) -> Result<(), Error> {
    let Recovery { header, keys, quotas } = directory.load_replaceable(NAME)?.unwrap_or_default();
    let mut changes = Changeset::default();
    if let Some(header) = header
        && directory.get_row(DEPOSITOR, &())?.is_none()
    {
        changes.put(DEPOSITOR, &(), &header);
    }
    for (id, key) in keys {
        // The keys differ if the deposit was deleted and accepted again between the two files.
        let path = directory.path().join(DEPOSIT_DIRECTORY).join(id.to_string());
        let is_current =
            |stored: CopyKey| stored == key || CopyStore::new(path, &stored.0).has_readable_file();
        if !directory.get_row(COPY_KEYS, &id)?.is_some_and(is_current) {
            changes.put(COPY_KEYS, &id, &key);
        }
        if directory.get_row(ACCOUNTS, &id)?.is_none() {
            changes.put(ACCOUNTS, &id, &Account::new(quotas.get(&id).copied().unwrap_or(0)));
        }
    }
    directory.commit(changes)
}

/// Adds the rows to the document. After a failure, the next call or start tries again.
pub(super) fn update_document(directory: &DataDirectory) {
    let result = modify_document(directory, |recovery| {
        if let Some(mut header) = directory.get_row(DEPOSITOR, &())? {
            header.prepare_restore();
            recovery.header = Some(header);
        }
        recovery.keys.extend(directory.load_rows(COPY_KEYS)?);
        directory.visit_rows(ACCOUNTS, |id, account| {
            if !account.needs_consent() {
                recovery.quotas.insert(id, account.quota_bytes());
            }
        })
    });
    if let Err(error) = result {
        tracing::warn!(cause = ?error.kind(), "cannot save the second copy of the deposits' keys");
    }
}

/// Takes the key and the quota of the deleted deposit `id` out of the document.
pub(super) fn delete_key(directory: &DataDirectory, id: DepositId) -> Result<(), Error> {
    modify_document(directory, |recovery| {
        recovery.keys.remove(&id);
        recovery.quotas.remove(&id);
        Ok(())
    })
}

fn modify_document(
    directory: &DataDirectory,
    modify: impl FnOnce(&mut Recovery) -> Result<(), Error>,
) -> Result<(), Error> {
    let old: Recovery = directory.load_replaceable(NAME)?.unwrap_or_default();
    let mut new = old.clone();
    modify(&mut new)?;
    if new == Recovery::default() {
        directory.destroy_document(NAME)
    } else if new != old {
        directory.save(NAME, &new)
    } else {
        Ok(())
    }
}
