//! An append-only file of sealed batches of records.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::time::{Duration, Instant};

use positioned_io::WriteAt;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::DataDirectory;
use crate::cipher::Cipher;
use crate::error::IoResultExt;

/// The most records in a batch, which bounds a buffer and the time that the file table is locked.
pub(super) const MAX_BATCH_LEN: usize = 256;

/// How long the names of deleted files may stay in the log, for each record that a rewrite must
/// copy: under a second in a small library, and 10 minutes with 100,000 files.
const PURGE_DELAY_PER_RECORD: Duration = Duration::from_millis(6);

pub(super) struct Log {
    directory: DataDirectory,
    name: &'static str,
    header: Vec<u8>,
    /// `None` while the file must be rewritten before anything is appended.
    extent: Option<Extent>,
    rewritten_at: Instant,
}

/// The intact batches of a log.
#[derive(Clone, Copy, Default)]
pub(super) struct Extent {
    /// In bytes, without the header.
    len: u64,
    record_count: usize,
}

impl Extent {
    fn add_batch(&mut self, len: usize, record_count: usize) {
        self.len += len as u64;
        self.record_count += record_count;
    }
}

/// Passes each record of the log `name` to `apply`, up to the first damaged batch.
pub(super) fn read_batches<R: DeserializeOwned>(
    mut reader: impl Read,
    name: &str,
    cipher: &Cipher,
    mut apply: impl FnMut(R),
) -> Extent {
    let mut extent = Extent::default();
    let mut read_batch = || {
        let mut prefix = [0; size_of::<u32>()];
        reader.read_exact(&mut prefix).ok()?;
        let mut sealed = Vec::new();
        let len = u32::from_le_bytes(prefix);
        reader
            .by_ref()
            .take(len.into())
            .read_to_end(&mut sealed)
            .ok()
            .filter(|&read| read == len as usize)?;
        let records: Vec<R> = postcard::from_bytes(&cipher.open(name, &sealed)?).ok()?;
        extent.add_batch(prefix.len() + sealed.len(), records.len());
        Some(records)
    };
    while let Some(records) = read_batch() {
        records.into_iter().for_each(&mut apply);
    }
    extent
}

impl Log {
    pub(super) fn new(
        directory: DataDirectory,
        name: &'static str,
        header: Vec<u8>,
        extent: Option<Extent>,
    ) -> Self {
        Self { directory, name, header, extent, rewritten_at: Instant::now() }
    }

    /// Makes a rewrite due, because the file lacks a record.
    pub(super) fn invalidate(&mut self) {
        self.extent = None;
    }

    /// Durably deletes the file, which needs no free space, and makes a rewrite due.
    pub(super) fn delete_file(&mut self) -> io::Result<()> {
        self.invalidate();
        let path = self.directory.get_file_path(self.name);
        fs::remove_file(&path).allow_missing()?;
        crate::platform::sync_parent(&path)
    }

    fn encode_batch<R: Serialize>(&self, records: &[R]) -> io::Result<Vec<u8>> {
        let plaintext =
            postcard::to_vec(records).map_err(|error| io::Error::other(error.to_string()))?;
        let sealed = self.directory.cipher().seal(self.name, &plaintext)?;
        Ok([&(sealed.len() as u32).to_le_bytes()[..], &sealed].concat())
    }

    /// Appends at most [`MAX_BATCH_LEN`] `records`, unless the log waits for a rewrite.
    pub(super) fn append<R: Serialize>(&mut self, records: &[R]) -> io::Result<()> {
        let Some(mut extent) = self.extent else { return Ok(()) };
        let Some(mut file) = self.open_file()? else { return Ok(()) };
        let (batch, offset) = (self.encode_batch(records)?, self.header.len() as u64 + extent.len);
        // Intact batches after a damaged one must not become readable again.
        if file.metadata()?.len() > offset {
            file.set_len(offset)?;
        }
        if extent.len == 0 {
            file.write_all_at(0, &self.header)?;
        }
        file.write_all_at(offset, &batch)?;
        extent.add_batch(batch.len(), records.len());
        self.extent = Some(extent);
        Ok(())
    }

    /// Opens the file for writing, unless a wipe has begun.
    fn open_file(&self) -> io::Result<Option<File>> {
        let path = self.directory.get_file_path(self.name);
        let open = || crate::platform::build_private_options().open(path);
        (!self.directory.has_wipe_mark()).then(open).transpose()
    }

    /// Returns whether the log is incomplete, or has too many records for `live_count` live ones.
    /// If `is_urgent`, one obsolete record is too many.
    pub(super) fn is_rewrite_due(&self, live_count: usize, is_urgent: bool) -> bool {
        let may_purge = self.rewritten_at.elapsed() >= PURGE_DELAY_PER_RECORD * live_count as u32;
        let max_record_count = if is_urgent || may_purge { live_count } else { 2 * live_count };
        self.extent.is_none_or(|extent| extent.record_count > max_record_count)
    }

    /// Durably replaces the log by `records`.
    pub(super) fn rewrite<R: Serialize>(
        &mut self,
        records: impl Iterator<Item = R>,
    ) -> io::Result<()> {
        let (mut records, mut extent) = (records.peekable(), Extent::default());
        let mut is_written = false;
        let result = self.directory.replace_with(self.name, true, |file| {
            file.write_all(&self.header)?;
            while records.peek().is_some() {
                let batch: Vec<R> = records.by_ref().take(MAX_BATCH_LEN).collect();
                let bytes = self.encode_batch(&batch)?;
                file.write_all(&bytes)?;
                extent.add_batch(bytes.len(), batch.len());
            }
            is_written = true;
            Ok(())
        });
        match result {
            Ok(()) => (self.extent, self.rewritten_at) = (Some(extent), Instant::now()),
            // The name may now have either file.
            Err(_) if is_written => self.invalidate(),
            Err(_) => {}
        }
        result
    }
}
