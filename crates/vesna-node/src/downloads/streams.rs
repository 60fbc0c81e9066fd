//! Answers the reads of streams when their bytes have arrived.
//!
//! A read asks the store, which verifies what it returns. If the store lacks the byte, the read
//! waits for as long as a download of the content is running. So it needs no knowledge of whether
//! the content is partial, being saved or saved.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Weak;
use std::time::{Duration, Instant};

use vesna_proto::{ContentHash, StallReason};
use vesna_store::StreamBlock;

use super::DownloadDriver;
use crate::channel::Responder;
use crate::context::Context;
use crate::error::downloads::DownloadCommandError;
use crate::{Download, DownloadState, Error, Playback};

/// The longest wait of one read.
const READ_TIMEOUT: Duration = Duration::from_secs(60);

/// How long after a timeout a read of the same byte does not wait. A client repeats its request to
/// learn why a response was cut short, and must not wait [`READ_TIMEOUT`] again for that.
const REPEAT_INTERVAL: Duration = Duration::from_secs(5);

/// How often a read asks the store while the protocol cannot tell what that has.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// The identity of one stream. The loop forgets the stream when this is dropped.
pub(crate) struct StreamToken {
    pub(crate) hash: ContentHash,
    /// Whether it reads a complete file only if a download has saved one.
    pub(crate) is_network_only: bool,
}

pub(crate) struct StreamRead {
    pub(crate) token: Weak<StreamToken>,
    pub(crate) offset: u64,
    pub(crate) max_len: u64,
    pub(crate) responder: Responder<StreamBlock>,
}

#[derive(Default)]
pub(super) struct Streams {
    waiting_reads: Vec<WaitingRead>,
    /// The streams that have had to wait, each with the offset at which it last did.
    offsets_by_hash: BTreeMap<ContentHash, Vec<(Weak<StreamToken>, u64)>>,
    /// The hash and offset of each read that has timed out, with the end of its [`REPEAT_INTERVAL`].
    timeouts: BTreeMap<(ContentHash, u64), Instant>,
}

struct WaitingRead {
    read: StreamRead,
    hash: ContentHash,
    deadline: Instant,
    /// Set if the protocol was not the cause of the wait: the byte had arrived, or no transfer ran.
    retry_time: Option<Instant>,
}

impl Streams {
    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.waiting_reads.iter().map(|read| read.retry_time.unwrap_or(read.deadline)).min()
    }

    /// Returns until when a read of `hash` at `offset` that begins at `now` waits.
    fn compute_deadline(&self, now: Instant, hash: ContentHash, offset: u64) -> Instant {
        let is_repeated = self.timeouts.get(&(hash, offset)).is_some_and(|&end| now < end);
        if is_repeated { now } else { now + READ_TIMEOUT }
    }

    /// A repeated read does not extend the interval, so a client that retries waits again after it.
    fn record_timeout(&mut self, now: Instant, hash: ContentHash, offset: u64) {
        self.erase_old_timeouts(now);
        self.timeouts.entry((hash, offset)).or_insert(now + REPEAT_INTERVAL);
    }

    fn erase_old_timeouts(&mut self, now: Instant) {
        self.timeouts.retain(|_, end| now < *end);
    }
}

impl DownloadDriver {
    pub(crate) fn read_stream(&mut self, context: &mut Context, read: StreamRead) {
        let Some(token) = read.token.upgrade() else { return };
        self.machine.claim_prefetched(token.hash);
        let deadline = self.streams.compute_deadline(context.now, token.hash, read.offset);
        self.start_read(
            context,
            WaitingRead { read, hash: token.hash, deadline, retry_time: None },
        );
    }

    /// Repeats the reads that may now succeed, and tells the protocol where streams wait.
    pub(crate) fn advance_streams(&mut self, context: &mut Context) {
        self.streams.erase_old_timeouts(context.now);
        let mut streamed_hashes = BTreeSet::new();
        for waiting in std::mem::take(&mut self.streams.waiting_reads) {
            let is_due = match waiting.retry_time {
                _ if waiting.read.token.strong_count() == 0 => continue,
                Some(retry_time) => retry_time <= context.now,
                None => waiting.deadline <= context.now || !is_in_transit(context, &waiting),
            };
            if is_due {
                self.start_read(context, waiting);
            } else {
                streamed_hashes.insert(waiting.hash);
                self.streams.waiting_reads.push(waiting);
            }
        }
        for hash in streamed_hashes {
            self.machine.prioritize_member(context.time, hash);
            self.run_actions(context);
        }
        // A download that has restarted has lost its offsets, so they are set in every iteration.
        self.streams.offsets_by_hash.retain(|&hash, streams| {
            streams.retain(|(token, _)| token.strong_count() > 0);
            let offsets = Vec::from_iter(streams.iter().map(|&(_, offset)| offset));
            context.protocol.set_read_offsets(context.time, hash, &offsets);
            !streams.is_empty()
        });
    }

    fn start_read(&mut self, context: &mut Context, waiting: WaitingRead) {
        let WaitingRead { hash, read: StreamRead { offset, max_len, .. }, .. } = waiting;
        // Both may change during the read, and its failure then says nothing about the new state.
        let was_running = self.is_content_running(hash);
        let was_in_transit = is_in_transit(context, &waiting);
        let is_network_only = waiting.read.token.upgrade().is_none_or(|own| own.is_network_only);
        let is_partial_only = is_network_only && !self.is_content_saved(hash);
        let send_block = self.jobs.create_callback(move |downloads, context, block| match block {
            // The name may be that of a shared copy.
            Some(block) if is_network_only => {
                downloads.answer_read(waiting, StreamBlock { name: None, ..block });
            }
            Some(block) => downloads.answer_read(waiting, block),
            None if (was_running || downloads.is_content_running(hash))
                && context.now < waiting.deadline =>
            {
                let retry_time = (!was_in_transit).then_some(context.now + RETRY_INTERVAL);
                downloads.defer_read(WaitingRead { retry_time, ..waiting });
            }
            None => {
                if waiting.deadline <= context.now {
                    downloads.streams.record_timeout(context.now, hash, offset);
                }
                waiting.read.responder.send(Err(downloads.classify_failed_read(context, hash)));
            }
        });
        let store = context.protocol.storage_mut();
        store.read_stream_block(hash, offset, max_len, is_partial_only, send_block);
    }

    /// Sends the block at `offset` if that has arrived. It neither waits nor affects the download.
    pub(crate) fn read_arrived_block(
        &self,
        context: &mut Context,
        StreamToken { hash, is_network_only }: StreamToken,
        offset: u64,
        max_len: u64,
        responder: Responder<Option<StreamBlock>>,
    ) {
        let is_partial_only = is_network_only && !self.is_content_saved(hash);
        let send_block = move |block| responder.send(Ok(block));
        let store = context.protocol.storage_mut();
        store.read_stream_block(hash, offset, max_len, is_partial_only, send_block);
    }

    fn is_content_saved(&self, hash: ContentHash) -> bool {
        let download = self.find_playable_download(hash);
        download.is_some_and(|download| download.state == DownloadState::Completed)
    }

    fn answer_read(&self, waiting: WaitingRead, mut block: StreamBlock) {
        block.name = block.name.or_else(|| self.machine.find_playable_download(waiting.hash)?.name);
        waiting.read.responder.send(Ok(block));
    }

    fn defer_read(&mut self, waiting: WaitingRead) {
        let StreamRead { token, offset, .. } = &waiting.read;
        let streams = self.streams.offsets_by_hash.entry(waiting.hash).or_default();
        streams.retain(|(other, _)| !other.ptr_eq(token));
        streams.push((token.clone(), *offset));
        self.streams.waiting_reads.push(waiting);
    }

    fn is_content_running(&self, hash: ContentHash) -> bool {
        let downloads = self.machine.list_by_hash(hash);
        downloads.iter().any(|download| download.state == DownloadState::Running)
    }

    fn classify_failed_read(&self, context: &Context, hash: ContentHash) -> Error {
        let download = self.machine.find_playable_download(hash);
        let error = match download.map(|download| self.annotate_download(context, download)) {
            Some(Download { state: DownloadState::Running, stall, .. }) => {
                DownloadCommandError::StreamStalled {
                    timeout_s: READ_TIMEOUT.as_secs(),
                    stall: stall.unwrap_or(StallReason::Connecting),
                }
            }
            Some(Download { state: DownloadState::Paused | DownloadState::Failed, id, .. }) => {
                DownloadCommandError::StreamStopped { id }
            }
            _ => DownloadCommandError::StreamAbsent,
        };
        error.into()
    }

    pub(crate) fn find_playable_download(&self, hash: ContentHash) -> Option<Download> {
        self.machine.find_playable_download(hash)
    }

    /// Resumes an unfinished download of `hash`, and returns it.
    pub(crate) fn resume_for_playback(
        &mut self,
        context: &mut Context,
        hash: ContentHash,
    ) -> Result<Option<Download>, Error> {
        self.streams.timeouts.retain(|&(own_hash, _), _| own_hash != hash);
        let id = self.machine.resume_for_playback(context.time, hash)?;
        self.run_actions(context);
        id.map(|id| self.get_download(context, id)).transpose()
    }

    /// Sends the download of the held file `hash`, once no crash can leave that prefetched.
    pub(crate) fn claim_for_playback(
        &mut self,
        context: &mut Context,
        hash: ContentHash,
        responder: Responder<Option<Download>>,
    ) {
        let was_prefetched = self.machine.list_by_hash(hash).iter().any(|own| own.is_prefetched);
        self.machine.claim_prefetched(hash);
        self.run_actions(context);
        let download = self.machine.find_playable_download(hash);
        let result = Ok(download.map(|download| self.annotate_download(context, download)));
        if was_prefetched {
            self.reply_after_commit(context, responder, result);
        } else {
            responder.send(result);
        }
    }

    pub(crate) fn list_begun_downloads(
        &self,
        context: &Context,
        max_count: usize,
    ) -> Vec<Download> {
        let downloads = self.machine.list_begun_downloads(max_count).into_iter();
        downloads.map(|download| self.annotate_download(context, download)).collect()
    }

    pub(crate) fn set_playback(
        &mut self,
        context: &mut Context,
        hash: ContentHash,
        playback: Playback,
    ) -> Result<(), Error> {
        let has_download = self.machine.set_playback(hash, playback);
        self.run_actions(context);
        has_download.then_some(()).ok_or_else(|| DownloadCommandError::StreamAbsent.into())
    }
}

/// Returns whether the protocol runs the download, and lacks what `waiting` needs.
fn is_in_transit(context: &Context, waiting: &WaitingRead) -> bool {
    let WaitingRead { hash, read: StreamRead { offset, max_len, .. }, .. } = *waiting;
    context.protocol.get_download_status(&hash).is_some_and(|status| match status.size {
        None => true,
        Some(size) if max_len == 0 || offset >= size => false,
        Some(_) => context.protocol.count_readable_bytes(hash, offset, 1) == Some(0),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_prompt_repetition_of_a_read_that_timed_out_does_not_wait() {
        let (mut streams, start, hash) = (Streams::default(), Instant::now(), ContentHash([1; 32]));
        streams.record_timeout(start, hash, 100);
        let now = start + REPEAT_INTERVAL / 2;
        assert_eq!(streams.compute_deadline(now, hash, 100), now);
        assert_eq!(streams.compute_deadline(now, hash, 200), now + READ_TIMEOUT);
        assert_eq!(streams.compute_deadline(now, ContentHash([2; 32]), 100), now + READ_TIMEOUT);

        streams.record_timeout(now, hash, 100);
        let now = start + REPEAT_INTERVAL;
        assert_eq!(streams.compute_deadline(now, hash, 100), now + READ_TIMEOUT);
    }
}
