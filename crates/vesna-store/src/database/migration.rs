//! Moves the rows that release 0.3.0 encrypted under their tables' names into their groups.

use std::io;

use super::row::Row;
use super::{Changeset, layout};
use crate::directory::STATE;
use crate::directory::database_file::SHORT_PART_LEN;
use crate::error::IoResultExt;
use crate::{DataDirectory, Error, platform};

/// The rows of one transaction, where many need not be atomic. Padded, they take 4 MB.
pub(super) const BATCH_ROW_COUNT: usize = 4096;

/// The free space that a batch needs for each row: a page in the journal for each of its two places,
/// and its share of pages that may be half full.
const BATCH_BYTES_PER_ROW: usize = 2 * 4096 + 2 * SHORT_PART_LEN;

/// The free space that the migration leaves to the node's other files.
const MIN_FREE_BYTES: u64 = 16 << 20;

impl DataDirectory {
    /// Every row can be used before and after its move, so a failure only defers the rest to the
    /// next start.
    pub(crate) fn move_rows_into_groups(&self) {
        if self.cipher().master_key().is_some()
            && let Err(error) = self.move_batches()
        {
            tracing::warn!(cause = ?error.kind(), "cannot hide the tables of the state database");
        }
    }

    fn move_batches(&self) -> Result<(), Error> {
        let path = self.get_file_path(STATE);
        let last_group = layout::GROUPS[1];
        while !self.has_wipe_mark() {
            let (mut changes, mut row_count) = (Changeset::default(), 0);
            self.lock_database().scan_after(last_group, BATCH_ROW_COUNT, |name, sealed| {
                changes.put_row(name, Row::open(name, sealed, self.cipher(), &path)?);
                row_count += 1;
                Ok(())
            })?;
            if row_count == 0 {
                break;
            }
            let needed_bytes = (row_count * BATCH_BYTES_PER_ROW) as u64 + MIN_FREE_BYTES;
            if platform::get_free_space(self.path()).is_some_and(|bytes| bytes < needed_bytes) {
                return Err(io::Error::from(io::ErrorKind::StorageFull))
                    .add_context("write", &path);
            }
            self.commit(changes)?;
        }
        Ok(())
    }
}
