//! Sends the content of a manifest's files, in batches that cost two round trips each.

use std::collections::{BTreeSet, VecDeque};

use vesna_proto::{ContentHash, tree};

use super::replica::{Presence, Replica};
use crate::DepositorStorage;
use crate::manifest::{RowKey, Visibility};
use crate::message::{CHUNK_HEADER_LEN, Chunk, MAX_BATCH_FILE_COUNT, MAX_PAYLOAD_LEN, Refusal};

/// A batch ends with the file that takes it beyond this many bytes.
const BATCH_BYTES: u64 = 8 << 20;

/// The files that are sent are committed before one that has more than this many chunks to go.
const MAX_COMMIT_DELAY_CHUNK_COUNT: u32 = 64;

/// The uploads of one connection.
#[derive(Default)]
pub(super) struct Uploader {
    /// The started files that have chunks to send.
    files: VecDeque<Upload>,
    /// The files to commit.
    sent_keys: Vec<RowKey>,
    /// The number of messages with chunks that are not acknowledged.
    pub(super) unacknowledged_count: usize,
    /// The size from which files do not fit.
    refused_size: Option<u64>,
    /// The files that set `refused_size`. A replacement edition may fit although a smaller file does not.
    refused_keys: BTreeSet<RowKey>,
    unreadable_keys: BTreeSet<RowKey>,
    /// [`Replica::change_count`] when no file was left to start.
    drained_at: Option<u64>,
    /// Whether a visible file could not be read by then.
    pub(super) has_unreadable_files: bool,
    /// [`Replica::urgent_upload_count`] when the batch was selected.
    urgent_upload_count: u64,
}

pub(super) struct Upload {
    pub(super) key: RowKey,
    hash: ContentHash,
    size: u64,
    next_index: u32,
}

impl Uploader {
    /// Returns whether no file is started, and none can be.
    pub(super) fn is_drained(&self, replica: &Replica) -> bool {
        self.is_idle() && self.drained_at == Some(replica.change_count)
    }

    pub(super) fn get_sent_bytes(&self) -> u64 {
        self.files.front().map_or(0, |file| tree::get_chunk_offset(file.next_index).min(file.size))
    }

    pub(super) fn has_refused_files(&self) -> bool {
        self.refused_size.is_some()
    }

    pub(super) fn has_failed_reads(&self) -> bool {
        !self.unreadable_keys.is_empty()
    }

    /// Lets the next batch include the files that were refused or unreadable.
    pub(super) fn clear_failures(&mut self) {
        self.refused_size = None;
        self.refused_keys.clear();
        self.unreadable_keys.clear();
        self.drained_at = None;
    }

    /// Drops the batch. The next one resumes its partial copies.
    pub(super) fn cancel_batch(&mut self) {
        self.files.clear();
        self.sent_keys.clear();
        self.drained_at = None;
    }

    /// Returns the files to start, if the last batch has ended.
    pub(super) fn select_batch(&mut self, replica: &Replica) -> Option<Vec<Upload>> {
        if !self.is_idle() || self.is_drained(replica) {
            return None;
        }
        self.urgent_upload_count = replica.urgent_upload_count;
        self.has_unreadable_files = false;
        let mut batch = Vec::new();
        let mut batch_bytes = 0;
        for &(_, key) in &replica.uploads {
            let slot = &replica.slots[&key];
            let Some(entry) = slot.entry() else { continue };
            if slot.presence == Presence::Absent || self.unreadable_keys.contains(&key) {
                self.has_unreadable_files |= entry.visibility == Visibility::Visible;
            } else if self.refused_size.is_none_or(|size| entry.file.size < size)
                || (entry.is_replacement() && !self.refused_keys.contains(&key))
            {
                batch.push(Upload {
                    key,
                    hash: entry.file.hash,
                    size: entry.file.size,
                    next_index: 0,
                });
                batch_bytes += entry.file.size;
            }
            if batch_bytes > BATCH_BYTES || batch.len() == MAX_BATCH_FILE_COUNT {
                break;
            }
        }
        if batch.is_empty() {
            self.drained_at = Some(replica.change_count);
            return None;
        }
        Some(batch)
    }

    /// Records the custodian's `results` for `batch`. Returns a reason why a file did not fit.
    pub(super) fn start_batch(
        &mut self,
        batch: Vec<Upload>,
        results: Vec<Result<u32, Refusal>>,
    ) -> Option<Refusal> {
        let mut refusal = None;
        for (file, result) in batch.into_iter().zip(results) {
            match result {
                Ok(next_index) if next_index >= tree::count_chunks(file.size) => {
                    self.sent_keys.push(file.key);
                }
                Ok(next_index) => self.files.push_back(Upload { next_index, ..file }),
                // A full disk also refuses the files behind the one that did not fit.
                Err(Refusal::DiskFull) if refusal == Some(Refusal::DiskFull) => {}
                Err(reason) => {
                    self.refused_size = Some(file.size.min(self.refused_size.unwrap_or(u64::MAX)));
                    self.refused_keys.insert(file.key);
                    refusal = Some(reason);
                }
            }
        }
        refusal
    }

    /// Returns the files to commit, once all their chunks are acknowledged.
    pub(super) fn take_commit(&mut self) -> Option<Vec<RowKey>> {
        let is_ready = self.is_commit_due() && self.unacknowledged_count == 0;
        is_ready.then(|| std::mem::take(&mut self.sent_keys))
    }

    /// Drops the files that are no longer to be sent, or that an urgent one overtakes.
    pub(super) fn prune_batch(&mut self, replica: &Replica) {
        if self.urgent_upload_count != replica.urgent_upload_count {
            self.files.clear();
        }
        while self.files.front().is_some_and(|file| !is_sendable(replica, file)) {
            self.files.pop_front();
        }
    }

    pub(super) fn has_chunks(&self) -> bool {
        !self.files.is_empty() && !self.is_commit_due()
    }

    /// Reads the next chunks that fit into one message. Several small files share one.
    pub(super) fn read_chunks(
        &mut self,
        replica: &Replica,
        storage: &mut impl DepositorStorage,
    ) -> Vec<Chunk> {
        let mut chunks = Vec::new();
        let mut payload_len = 0;
        while self.has_chunks()
            && let Some(file) = self.files.front_mut().filter(|file| is_sendable(replica, file))
        {
            let (key, index) = (file.key, file.next_index);
            let len = tree::get_proof_len(file.size, index) + tree::get_chunk_len(file.size, index);
            payload_len += CHUNK_HEADER_LEN + len;
            if payload_len > MAX_PAYLOAD_LEN {
                break;
            }
            // One damaged file would otherwise make the custodian refuse each batch.
            let is_intact =
                |chunk: &Vec<u8>| tree::verify_chunk(&file.hash, file.size, index, chunk).is_ok();
            match storage.read_library_chunk(&file.hash, index).filter(is_intact) {
                Some(encoded_chunk) => {
                    chunks.push(Chunk { key, index, encoded_chunk });
                    file.next_index += 1;
                    if file.next_index == tree::count_chunks(file.size) {
                        self.sent_keys.push(key);
                        self.files.pop_front();
                    }
                }
                None => {
                    self.unreadable_keys.insert(key);
                    self.files.pop_front();
                }
            }
        }
        if !chunks.is_empty() {
            self.unacknowledged_count += 1;
        }
        chunks
    }

    fn is_idle(&self) -> bool {
        self.files.is_empty() && self.sent_keys.is_empty() && self.unacknowledged_count == 0
    }

    fn is_commit_due(&self) -> bool {
        let is_long = |file: &Upload| {
            tree::count_chunks(file.size) - file.next_index > MAX_COMMIT_DELAY_CHUNK_COUNT
        };
        !self.sent_keys.is_empty() && self.files.front().is_none_or(is_long)
    }
}

fn is_sendable(replica: &Replica, file: &Upload) -> bool {
    replica.slots[&file.key].record.row.is_visible()
}
