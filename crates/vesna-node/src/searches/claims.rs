//! The descriptions under which the user last saw files. Searches that find one again share it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use vesna_proto::{ContentHash, FileInfo};

/// How long a result can give its name to a download: as long as its route is valid.
const CLAIM_LIFETIME: Duration = Duration::from_secs(10 * 60);

/// The results whose names are remembered. The oldest is forgotten first.
const MAX_CLAIM_COUNT: usize = 4000;

#[derive(Default)]
pub(super) struct Claims {
    /// By serial number, and so oldest first, with their expiry times.
    files: BTreeMap<u64, (Instant, Arc<FileInfo>)>,
    serial_by_hash: BTreeMap<ContentHash, u64>,
    next_serial: u64,
}

impl Claims {
    /// Records `file` as the latest description of its hash.
    pub(super) fn insert(&mut self, now: Instant, file: Arc<FileInfo>) {
        if let Some(serial) = self.serial_by_hash.insert(file.hash, self.next_serial) {
            self.files.remove(&serial);
        }
        self.files.insert(self.next_serial, (now + CLAIM_LIFETIME, file));
        self.next_serial += 1;
        self.remove_expired(now);
    }

    pub(super) fn find_file(&self, hash: &ContentHash) -> Option<&Arc<FileInfo>> {
        Some(&self.files[self.serial_by_hash.get(hash)?].1)
    }

    /// Returns the recorded description if it equals `file`, and otherwise a new one.
    pub(super) fn intern_file(&self, file: FileInfo) -> Arc<FileInfo> {
        let known = self.find_file(&file.hash).filter(|known| ***known == file);
        known.cloned().unwrap_or_else(|| file.into())
    }

    pub(super) fn iter_newest_first(&self) -> impl Iterator<Item = &FileInfo> {
        self.files.values().rev().map(|(_, file)| &**file)
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.files.values().next().map(|&(expiry_time, _)| expiry_time)
    }

    /// Removes the expired descriptions, and those beyond [`MAX_CLAIM_COUNT`].
    pub(super) fn remove_expired(&mut self, now: Instant) {
        while (self.files.len() > MAX_CLAIM_COUNT
            || self.poll_timeout().is_some_and(|at| at <= now))
            && let Some((_, (_, file))) = self.files.pop_first()
        {
            self.serial_by_hash.remove(&file.hash);
        }
    }
}
