//! Takes a hash from its stored chunks, through the network, to each request's destination.
//!
//! ```text
//! Recovering -> Receiving -> Publishing (once for each request) <-> AwaitingSpace
//! ```
//!
//! A file that the node already holds starts at `Publishing`. Every path to a completed request
//! goes through that stage, which hashes the whole file once more.

use std::collections::HashMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use vesna_proto::{ChunkSet, ContentHash, DownloadError, FileInfo, Resume, StallReason, Tags};
use vesna_store::Destination;

use super::{Downloads, Driver, Request};
use crate::command::Call;
use crate::documents::Document;
use crate::{Download, DownloadFailure, DownloadState, Event};

const REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// The time constant of the displayed rate: a few round trips of a circuit.
const RATE_SMOOTHING_S: f64 = 4.0;

/// The wait before another attempt to save a file on a full disk.
const DISK_FULL_RETRY_DELAY: Duration = Duration::from_secs(10);

/// The longest time after a start for which queries wait for stored chunks to be verified. That is
/// enough for several gigabytes; beyond it, a stale figure is better than no answer.
const MAX_RECOVERY_WAIT: Duration = Duration::from_secs(3);

/// How often verified data may turn out changed on disk before the disk is given up on.
const MAX_CORRUPTION_COUNT: u32 = 3;

pub(super) struct Transfer {
    stage: Stage,
    corruption_count: u32,
}

enum Stage {
    /// The store is verifying the chunks that it has.
    Recovering,
    /// The protocol is running the download.
    Receiving(RateMeter),
    /// The store is saving the file for one request.
    Publishing { request: u64, file: FileInfo },
    /// The file is complete, and the destination's disk is full.
    AwaitingSpace { file: FileInfo, retry_time: Instant },
}

struct RateMeter {
    sample_time: Instant,
    verified_bytes: Option<u64>,
    bytes_per_s: f64,
}

impl RateMeter {
    fn record(&mut self, now: Instant, verified_bytes: u64) -> u64 {
        let elapsed_s = (now - self.sample_time).as_secs_f64();
        if elapsed_s >= REPORT_INTERVAL.as_secs_f64() / 2.0 || self.verified_bytes.is_none() {
            if let Some(earlier_bytes) = self.verified_bytes {
                let sample = verified_bytes.saturating_sub(earlier_bytes) as f64 / elapsed_s;
                let is_first_sample = self.bytes_per_s < 1.0;
                let weight = if is_first_sample { 1.0 } else { elapsed_s / RATE_SMOOTHING_S };
                self.bytes_per_s += (sample - self.bytes_per_s) * weight.min(1.0);
            }
            (self.sample_time, self.verified_bytes) = (now, Some(verified_bytes));
        }
        self.bytes_per_s as u64
    }
}

impl Driver<'_> {
    /// Starts or stops the transfer of `hash` to match its requests.
    pub(super) fn advance_transfer(&mut self, hash: ContentHash) {
        let is_requested = self.find_running_request(hash).is_some();
        match self.downloads.transfers.get(&hash).map(|transfer| &transfer.stage) {
            // The store's answer calls this function again.
            Some(Stage::Recovering | Stage::Publishing { .. }) => {}
            Some(_) if is_requested => {}
            None if is_requested => match self.context.protocol.storage().find_file(&hash) {
                Some(held) => self.publish_file(held.file),
                None => self.recover_chunks(hash),
            },
            _ => self.end_transfer(hash),
        }
    }

    /// Runs `query` once the stored chunks are counted. The figures that a crash has left in the
    /// list are older than those that clients saw before it, and must not be shown.
    pub(crate) fn run_after_recovery(&mut self, query: Call<Downloads>) {
        self.downloads.deferred_queries.push(query);
        self.run_deferred_queries();
    }

    pub(crate) fn run_deferred_queries(&mut self) {
        let mut transfers = self.downloads.transfers.values();
        if self.context.now >= self.downloads.start_time + MAX_RECOVERY_WAIT
            || !transfers.any(|transfer| matches!(transfer.stage, Stage::Recovering))
        {
            let queries = std::mem::take(&mut self.downloads.deferred_queries);
            queries.into_iter().for_each(|query| query(self.downloads, self.context));
        }
    }

    pub(crate) fn handle_recovered(&mut self, hash: ContentHash, resume: Option<(u64, ChunkSet)>) {
        if self.find_running_request(hash).is_none() {
            return self.end_transfer(hash);
        }
        match resume {
            Some((size, verified)) if verified.count_absent() == 0 => {
                self.publish_received_file(hash, size);
            }
            resume => {
                let resume = resume.map(|(size, verified)| Resume { size, verified });
                self.context.protocol.start_download(self.context.time, hash, resume);
                let meter = RateMeter {
                    sample_time: self.context.now,
                    verified_bytes: None,
                    bytes_per_s: 0.0,
                };
                self.set_stage(hash, Stage::Receiving(meter));
                self.update_progress(hash);
            }
        }
    }

    pub(crate) fn handle_download_started(&mut self, file: FileInfo) {
        self.set_file(&file);
        self.update_progress(file.hash);
        self.update_running_downloads(file.hash, |_| {}, Event::DownloadStarted);
        self.context.save_later(Document::Downloads);
    }

    pub(crate) fn handle_download_verified(&mut self, hash: ContentHash) {
        match self.find_running_request(hash).and_then(|request| request.download.size) {
            Some(size) => self.publish_received_file(hash, size),
            None => self.recover_chunks(hash),
        }
    }

    pub(crate) fn handle_download_failed(&mut self, hash: ContentHash, error: DownloadError) {
        let status = self.context.protocol.get_download_status(&hash);
        let failure = match error {
            // A download that has chunks waits for its holder to return.
            DownloadError::NotFound if status.is_some_and(|status| status.size.is_some()) => return,
            DownloadError::NotFound => DownloadFailure::NotFound,
            DownloadError::CorruptData => DownloadFailure::CorruptData,
        };
        self.update_running_downloads(
            hash,
            |download| fail(download, &failure),
            Event::DownloadFailed,
        );
        self.end_transfer(hash);
        self.context.save_later(Document::Downloads);
    }

    pub(crate) fn handle_published(
        &mut self,
        id: u64,
        result: Result<PathBuf, vesna_store::Error>,
    ) {
        let publishing = self.downloads.transfers.values_mut().find_map(|transfer| {
            let Stage::Publishing { request, file } = &transfer.stage else { return None };
            (*request == id).then(|| (file.clone(), &mut transfer.corruption_count))
        });
        let Some((file, corruption_count)) = publishing else { return };
        let hash = file.hash;
        match result.as_ref().map_err(vesna_store::Error::kind) {
            Err(vesna_store::ErrorKind::Corrupt) if *corruption_count < MAX_CORRUPTION_COUNT => {
                *corruption_count += 1;
                return self.recover_chunks(hash);
            }
            Err(vesna_store::ErrorKind::DiskFull) => {
                let retry_time = self.context.now + DISK_FULL_RETRY_DELAY;
                self.set_stage(hash, Stage::AwaitingSpace { file, retry_time });
                let set_stall =
                    |download: &mut Download| download.stall = Some(StallReason::DiskFull);
                self.update_running_downloads(hash, set_stall, Event::DownloadProgress);
                return self.advance_transfer(hash);
            }
            Ok(_) => self.downloads.forget_oldest_completed(),
            Err(_) => {}
        }
        if let Some(Request { download, .. }) = self.downloads.list.requests.get_mut(&id) {
            self.context.events.publish(match result {
                Ok(path) => {
                    download.set_state(DownloadState::Completed);
                    (download.path, download.verified_bytes) = (Some(path), file.size);
                    Event::DownloadCompleted(download.clone())
                }
                Err(error) => {
                    fail(download, &DownloadFailure::SaveFailed { message: error.to_string() });
                    Event::DownloadFailed(download.clone())
                }
            });
        }
        self.context.save_later(Document::Downloads);
        self.downloads.transfers.remove(&hash);
        self.advance_transfer(hash);
    }

    /// Publishes the progress of every transfer that has changed, once a second.
    pub(crate) fn report_progress(&mut self) {
        if self.downloads.report_time.is_none_or(|time| self.context.now < time) {
            return;
        }
        let hashes: Vec<ContentHash> = self.downloads.transfers.keys().copied().collect();
        self.downloads.report_time =
            (!hashes.is_empty()).then(|| self.context.now + REPORT_INTERVAL);
        let mut progress = HashMap::new();
        for hash in hashes {
            if let Some(Transfer { stage: Stage::AwaitingSpace { file, retry_time }, .. }) =
                self.downloads.transfers.get(&hash)
                && *retry_time <= self.context.now
            {
                self.publish_file(file.clone());
            }
            progress.extend(self.measure_progress(hash).map(|measurement| (hash, measurement)));
        }
        for Request { download, .. } in self.downloads.list.requests.values_mut() {
            if let Some(progress) = progress.get(&download.hash)
                && download.is_running()
                && progress.apply(download)
            {
                self.context.events.publish(Event::DownloadProgress(download.clone()));
            }
        }
    }

    /// Brings the running requests for `hash` up to date, without an event.
    pub(super) fn update_progress(&mut self, hash: ContentHash) {
        if let Some(progress) = self.measure_progress(hash) {
            let requests = self.downloads.iter_requests_mut(hash);
            for request in requests.filter(|request| request.download.is_running()) {
                progress.apply(&mut request.download);
            }
        }
    }

    fn measure_progress(&mut self, hash: ContentHash) -> Option<Progress> {
        let Stage::Receiving(meter) = &mut self.downloads.transfers.get_mut(&hash)?.stage else {
            return None;
        };
        let status = self.context.protocol.get_download_status(&hash)?;
        Some(Progress {
            status,
            bytes_per_s: meter.record(self.context.now, status.verified_bytes),
        })
    }

    fn recover_chunks(&mut self, hash: ContentHash) {
        self.context.protocol.storage_mut().recover_download(hash);
        self.set_stage(hash, Stage::Recovering);
    }

    /// Publishes a complete partial download, under the source's description if that was stored.
    fn publish_received_file(&mut self, hash: ContentHash, size: u64) {
        let Some(request) = self.find_running_request(hash) else { return self.end_transfer(hash) };
        let file = request.file.clone().unwrap_or_else(|| {
            let name = request.download.name.clone().unwrap_or_else(|| hash.to_string());
            FileInfo { hash, name, directory: String::new(), size, tags: Tags::default() }
        });
        for Request { download, .. } in self.downloads.iter_requests_mut(hash) {
            if download.is_running() {
                download.set_state(DownloadState::Running);
                download.verified_bytes = size;
            }
        }
        self.publish_file(file);
    }

    /// Asks the store to save `file` for the oldest running request.
    fn publish_file(&mut self, file: FileInfo) {
        let hash = file.hash;
        let Some(request) = self.find_running_request(hash) else { return self.end_transfer(hash) };
        let id = request.download.id;
        let destination = match request.output_path.clone() {
            None => Destination::Directory(self.downloads.download_directory.clone()),
            // If the path has become unusable, publishing reports why.
            Some(path) => Destination::resolve(&path).unwrap_or(Destination::File(path)),
        };
        self.set_file(&file);
        self.context.protocol.storage_mut().publish_download(id, file.clone(), destination);
        self.set_stage(hash, Stage::Publishing { request: id, file });
    }

    fn end_transfer(&mut self, hash: ContentHash) {
        self.downloads.transfers.remove(&hash);
        self.context.protocol.stop_download(self.context.time, &hash);
        if self.downloads.iter_requests_mut(hash).all(|request| request.download.is_completed()) {
            self.context.protocol.storage_mut().discard_download(hash);
        }
    }

    fn set_stage(&mut self, hash: ContentHash, stage: Stage) {
        let transfers = &mut self.downloads.transfers;
        let corruption_count = transfers.get(&hash).map_or(0, |old| old.corruption_count);
        transfers.insert(hash, Transfer { stage, corruption_count });
        self.downloads.report_time.get_or_insert(self.context.now + REPORT_INTERVAL);
    }

    fn set_file(&mut self, file: &FileInfo) {
        let requests = self.downloads.iter_requests_mut(file.hash);
        for request in requests.filter(|request| !request.download.is_completed()) {
            request.download.name = Some(file.name.clone());
            request.download.size = Some(file.size);
            request.file = Some(file.clone());
        }
    }

    fn find_running_request(&self, hash: ContentHash) -> Option<&Request> {
        let mut requests = self.downloads.list.requests.values();
        requests.find(|request| request.download.hash == hash && request.download.is_running())
    }

    /// Applies `change` to each running request for `hash`, and publishes an event for it.
    fn update_running_downloads(
        &mut self,
        hash: ContentHash,
        change: impl Fn(&mut Download),
        create_event: fn(Download) -> Event,
    ) {
        for Request { download, .. } in self.downloads.iter_requests_mut(hash) {
            if download.is_running() {
                change(download);
                self.context.events.publish(create_event(download.clone()));
            }
        }
    }
}

/// One measurement of a transfer.
struct Progress {
    status: vesna_proto::DownloadStatus,
    bytes_per_s: u64,
}

impl Progress {
    /// Copies the measurement into `download`, and returns whether that changed it.
    fn apply(&self, download: &mut Download) -> bool {
        let Self { status, .. } = self;
        let bytes_per_s = if status.stall.is_some() { 0 } else { self.bytes_per_s };
        let new = (status.verified_bytes, bytes_per_s, status.circuit_count, status.stall);
        let old =
            (download.verified_bytes, download.bytes_per_s, download.circuit_count, download.stall);
        (download.verified_bytes, download.bytes_per_s, download.circuit_count, download.stall) =
            new;
        download.size = status.size.or(download.size);
        download.remaining_s = (status.size)
            .and_then(|size| size.saturating_sub(status.verified_bytes).checked_div(bytes_per_s));
        new != old
    }
}

fn fail(download: &mut Download, failure: &DownloadFailure) {
    download.set_state(DownloadState::Failed);
    download.failure = Some(failure.clone());
}
