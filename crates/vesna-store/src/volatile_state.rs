//! Resets a stopped node to what its user has decided.

use std::path::Path;

use crate::directory::{DataDirectory, IRREPLACEABLE, delete_state};
use crate::{Changeset, Error, deposit_tables};

/// Deletes the requests, caches, keys and copies of a stopped node without a passphrase. Its identity,
/// its friends and what its user has shared or agreed to stay.
pub fn discard_volatile_state(path: &Path) -> Result<(), Error> {
    let directory = DataDirectory::open(path, None)?;
    let mut changes = Changeset::default();
    crate::requests::clear_tables(&mut changes);
    changes.clear(deposit_tables::RECORDS);
    changes.clear(deposit_tables::HELD_ROWS);
    changes.clear(deposit_tables::COPY_KEYS);
    directory.commit(changes)?;
    delete_state(path, &IRREPLACEABLE)
}
