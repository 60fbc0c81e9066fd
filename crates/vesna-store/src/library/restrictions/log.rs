//! The restrictions on disk.
//!
//! Unlike the index, they cannot be computed again. So the header counts the batches that were
//! flushed: a torn batch after those is an interrupted write, and any other loss is an error.

use std::io;
use std::path::Path;

use parking_lot::RwLock;
use positioned_io::WriteAt;

use super::{Change, Restrictions};
use crate::directory::{Cipher, Format, RESTRICTIONS};
use crate::library::log::{Extent, Log, MAX_BATCH_LEN, read_batches};
use crate::{DataDirectory, Error};

pub(in crate::library) struct RestrictionLog {
    log: Log,
    /// The changes that are in memory only.
    unsaved: Vec<Change>,
    needs_flush: bool,
}

/// Decodes the `content` of the log, which was read from `path`.
pub(in crate::library) fn decode_restrictions(
    content: &[u8],
    cipher: &Cipher,
    path: &Path,
) -> Result<(Restrictions, Extent), Error> {
    let damaged = || Error::Damaged { path: path.to_owned() };
    let (_, body) = Format::RESTRICTIONS.split_header(content, path)?;
    let (flushed_count, batches) = body.split_first_chunk().ok_or_else(damaged)?;
    let mut restrictions = Restrictions::default();
    let extent =
        read_batches(batches, RESTRICTIONS, cipher, |change| restrictions.apply_change(change));
    // The first batch has the key, and is flushed before the file gets its name.
    match extent.batch_count >= u32::from_le_bytes(*flushed_count).max(1) {
        true => Ok((restrictions, extent)),
        false => Err(damaged()),
    }
}

fn build_header(flushed_count: u32) -> Vec<u8> {
    [&Format::RESTRICTIONS.build_header()[..], &flushed_count.to_le_bytes()].concat()
}

impl RestrictionLog {
    /// Continues the log after `extent`, or starts a new one.
    pub(in crate::library) fn new(directory: DataDirectory, extent: Option<Extent>) -> Self {
        let log = Log::new(directory, RESTRICTIONS, build_header(0), extent);
        Self { log, unsaved: Vec::new(), needs_flush: false }
    }

    /// Queues `changes`, which are already applied, for the next [`Self::write_changes`].
    pub(in crate::library) fn queue_changes(&mut self, changes: Vec<Change>) {
        self.unsaved.extend(changes.into_iter().map(Change::into_stored));
    }

    /// Writes the queued changes. Those that fail stay queued.
    pub(in crate::library) fn write_changes(
        &mut self,
        current: &RwLock<Restrictions>,
    ) -> io::Result<()> {
        if self.log.extent().is_none() {
            return self.rewrite(current);
        }
        let mut written_count = 0;
        let result = self
            .unsaved
            .chunks(MAX_BATCH_LEN)
            .try_for_each(|batch| self.log.append(batch).map(|()| written_count += batch.len()));
        self.unsaved = self.unsaved.split_off(written_count);
        self.needs_flush |= written_count > 0;
        result
    }

    /// Writes and flushes the queued changes and then `changes`, which are not applied yet. After a
    /// failure, the log has none of `changes`.
    pub(in crate::library) fn flush_changes(
        &mut self,
        current: &RwLock<Restrictions>,
        changes: &[Change],
    ) -> io::Result<()> {
        self.write_changes(current)?;
        let extent = self.log.extent();
        self.needs_flush |= !changes.is_empty();
        (changes.chunks(MAX_BATCH_LEN).try_for_each(|batch| self.log.append(batch)))
            .and_then(|()| self.flush_file())
            .inspect_err(|_| self.log.truncate(extent))
    }

    fn flush_file(&mut self) -> io::Result<()> {
        if let Some(extent) = self.log.extent().filter(|_| self.needs_flush)
            && let Some(mut file) = self.log.open_file()?
        {
            file.sync_data()?;
            // The count may lag behind the batches, so neither a failure nor a power loss harms.
            // The batches of version 1 are valid in the current version.
            let _ = file.write_all_at(0, &build_header(extent.batch_count));
        }
        self.needs_flush = false;
        Ok(())
    }

    /// Drops the obsolete records if that is due, or in any case if `is_urgent`.
    pub(in crate::library) fn collect_garbage(
        &mut self,
        current: &RwLock<Restrictions>,
        is_urgent: bool,
    ) -> io::Result<()> {
        self.flush_changes(current, &[])?;
        let record_count = current.read().count_records();
        if self.log.is_rewrite_due(record_count, is_urgent) {
            self.rewrite(current)
        } else {
            Ok(())
        }
    }

    fn rewrite(&mut self, current: &RwLock<Restrictions>) -> io::Result<()> {
        let snapshot = current.read().clone();
        self.log.rewrite(snapshot.iter_snapshot())?;
        (self.unsaved, self.needs_flush) = (Vec::new(), true);
        self.flush_file()
    }
}
