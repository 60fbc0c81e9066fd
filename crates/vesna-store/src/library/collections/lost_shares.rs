//! Keeps the loss of a share's row from being taken for the withdrawal of its collections.

use std::path::Path;

use super::record::{Origin, Record};
use super::storage::RECORDS;
use crate::{Changeset, DataDirectory, Error};

/// Adds to `changes` that each of the user's collections is detached unless its directory `has_share`.
pub(in crate::library) fn detach_collections(
    directory: &DataDirectory,
    changes: &mut Changeset,
    has_share: impl Fn(&Path) -> bool,
) -> Result<(), Error> {
    directory.visit_rows(RECORDS, |key, record| {
        if matches!(record.origin, Origin::Own { .. })
            && record.path.as_deref().is_some_and(|path| !has_share(path))
        {
            changes.put(RECORDS, &key, &Record { is_detached: true, ..record });
        }
    })
}
