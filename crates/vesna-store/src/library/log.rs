//! The library on disk: an append-only log of checksummed batches.
//!
//! The log is a cache. Loading stops at the first damaged batch, and the next scan hashes whatever
//! that loses. After a failed write, the library stays correct in memory and the log is rewritten.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use vesna_proto::terms;

use super::entry::{Entry, EntryV1};
use crate::DataDirectory;
use crate::directory::{Format, HEADER_LEN};

/// The most records in a batch, which bounds both a buffer and the time that the catalog is locked.
pub(super) const MAX_BATCH_LEN: usize = 256;

/// How long the names of deleted files may stay in the log, for each entry that a rewrite must
/// copy: under a second in a small library, and 10 minutes with 100,000 files.
const PURGE_DELAY_PER_ENTRY: Duration = Duration::from_millis(6);

#[derive(Serialize, Deserialize)]
pub(super) enum Record {
    /// The terms are stored because extracting them would dominate the time to start.
    Insert(Entry, Vec<NonZeroU32>),
    Remove(Arc<OsStr>),
}

impl Record {
    pub(super) fn from_entry(entry: Entry) -> Self {
        let terms = match entry.has_current_tags() {
            true => terms::extract_file_terms(&entry.to_file_info()),
            false => Vec::new(),
        };
        Self::Insert(entry, terms.into_iter().map(|term| term.0).collect())
    }
}

/// A [`Record`] in version 1 of the index.
#[derive(Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly all records are insertions")]
enum RecordV1 {
    Insert(EntryV1, #[expect(dead_code, reason = "the terms have changed")] Vec<NonZeroU32>),
    Remove(Arc<OsStr>),
}

impl From<RecordV1> for Record {
    fn from(old: RecordV1) -> Self {
        match old {
            RecordV1::Insert(entry, _) => Self::from_entry(entry.into()),
            RecordV1::Remove(path) => Self::Remove(path),
        }
    }
}

pub(super) struct Log {
    directory: DataDirectory,
    name: &'static str,
    /// The length of the intact part, where the next batch goes.
    len: u64,
    record_count: usize,
    needs_rewrite: bool,
    /// Whether the file is of version 1. Nothing is appended to it before it is rewritten.
    is_outdated: bool,
    rewritten_at: Instant,
}

impl Log {
    /// Passes each record of the file `name` to `apply`.
    pub(super) fn load(
        directory: DataDirectory,
        name: &'static str,
        mut apply: impl FnMut(Record),
    ) -> Self {
        let mut log = Self {
            directory,
            name,
            len: 0,
            record_count: 0,
            needs_rewrite: false,
            is_outdated: false,
            rewritten_at: Instant::now(),
        };
        let path = log.directory.get_file_path(name);
        let Ok(file) = File::open(&path) else { return log };
        let mut reader = BufReader::new(file);
        let mut header = [0; HEADER_LEN];
        if reader.read_exact(&mut header).is_ok()
            && let Ok((version, _)) = Format::INDEX.split_header(&header, &path)
        {
            log.is_outdated = version == 1;
            log.len = HEADER_LEN as u64;
            while let Some(records) = log.read_batch(&mut reader) {
                log.record_count += records.len();
                records.into_iter().for_each(&mut apply);
            }
        }
        log
    }

    fn read_batch(&mut self, reader: &mut impl Read) -> Option<Vec<Record>> {
        let mut prefix = [0; size_of::<u32>()];
        reader.read_exact(&mut prefix).ok()?;
        let mut sealed = Vec::new();
        reader.take(u32::from_le_bytes(prefix).into()).read_to_end(&mut sealed).ok()?;
        let plaintext = self.directory.cipher().open(self.name, &sealed)?;
        let records = match self.is_outdated {
            true => {
                let records: Vec<RecordV1> = postcard::from_bytes(&plaintext).ok()?;
                records.into_iter().map(Record::from).collect()
            }
            false => postcard::from_bytes(&plaintext).ok()?,
        };
        self.len += (prefix.len() + sealed.len()) as u64;
        Some(records)
    }

    fn encode_batch(&self, records: &[Record]) -> io::Result<Vec<u8>> {
        let plaintext =
            postcard::to_vec(records).map_err(|error| io::Error::other(error.to_string()))?;
        let sealed = self.directory.cipher().seal(self.name, &plaintext)?;
        Ok([&(sealed.len() as u32).to_le_bytes()[..], &sealed].concat())
    }

    pub(super) fn is_outdated(&self) -> bool {
        self.is_outdated
    }

    pub(super) fn append(&mut self, records: &[Record]) {
        if !self.is_outdated
            && let Err(error) = self.write_batch(records)
        {
            tracing::warn!(cause = %error.kind(), "cannot write the library index");
            self.needs_rewrite = true;
        }
    }

    fn write_batch(&mut self, records: &[Record]) -> io::Result<()> {
        let mut bytes =
            if self.len == 0 { Format::INDEX.build_header().to_vec() } else { Vec::new() };
        bytes.extend(self.encode_batch(records)?);
        let mut file = self.open_file()?;
        // Intact batches after a damaged one must not come back to life.
        if file.metadata()?.len() > self.len {
            file.set_len(self.len)?;
        }
        positioned_io::WriteAt::write_all_at(&mut file, self.len, &bytes)?;
        self.len += bytes.len() as u64;
        self.record_count += records.len();
        Ok(())
    }

    pub(super) fn open_file(&self) -> io::Result<File> {
        crate::platform::build_private_options().open(self.directory.get_file_path(self.name))
    }

    /// Makes a rewrite due, which drops the records of removed files.
    pub(super) fn request_rewrite(&mut self) {
        self.needs_rewrite = true;
    }

    /// Returns whether the log is incomplete, or has too many records for `entry_count` entries.
    pub(super) fn is_rewrite_due(&self, entry_count: usize) -> bool {
        let may_purge = self.rewritten_at.elapsed() >= PURGE_DELAY_PER_ENTRY * entry_count as u32;
        let max_record_count = if may_purge { entry_count } else { 2 * entry_count };
        self.needs_rewrite || self.is_outdated || self.record_count > max_record_count
    }

    /// Replaces the log by the `entry_count` `records`.
    pub(super) fn rewrite(
        &mut self,
        entry_count: usize,
        records: impl Iterator<Item = Record>,
    ) -> io::Result<()> {
        let mut records = records.peekable();
        let mut len = 0;
        self.directory.replace_with(self.name, true, |file| {
            file.write_all(&Format::INDEX.build_header())?;
            while records.peek().is_some() {
                let batch: Vec<Record> = records.by_ref().take(MAX_BATCH_LEN).collect();
                file.write_all(&self.encode_batch(&batch)?)?;
            }
            len = file.metadata()?.len();
            Ok(())
        })?;
        (self.len, self.record_count, self.needs_rewrite) = (len, entry_count, false);
        (self.is_outdated, self.rewritten_at) = (false, Instant::now());
        Ok(())
    }
}
