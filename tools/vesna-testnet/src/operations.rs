//! Searches and fetches, performed as a user would and recorded from the user's side.
//!
//! An operation on a node that is not running waits for it, within each search's 10 s.

use std::collections::HashSet;
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use vesna_node::ContentHash;
use vesna_scenario::{
    Fetch, HistoryEvent, Id, MAX_FETCH_SEARCHES, SEARCH_TIMEOUT_S, Search, StreamCounter,
};

use crate::api::{CircuitBreak, Download, DownloadList, DownloadState, Event, SearchResult};
use crate::audit::hash_file;
use crate::client::{ApiError, Client};
use crate::recorder::Record;
use crate::session::Session;

/// The node reports progress each second if there is any. After this long, the last figure stands.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(1200);

/// How long the node gets to report an unfinished download's final figure.
const FINAL_STATUS_TIMEOUT: Duration = Duration::from_secs(1);

/// The wait before a stream that the node has refused or ended is requested again.
const STREAM_RETRY_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) async fn perform_search(session: Arc<Session>, search: Search) {
    let recorder = &session.recorder;
    recorder.record_issue(&search.id, search.at_s);
    let mut searcher = Searcher { session: &session, op: &search.id, seen: HashSet::new() };
    let outcome = searcher.search(&search.query, search.timeout_s(), |_| ());
    if let Ok(Err(reason)) = timeout_at(recorder.to_instant(recorder.duration_s), outcome).await {
        recorder.record_event(|t_s| HistoryEvent::Failed { op: search.id.clone(), t_s, reason });
    }
}

struct Searcher<'a> {
    session: &'a Session,
    op: &'a Id,
    seen: HashSet<ContentHash>,
}

impl Searcher<'_> {
    /// Searches for `timeout_s`, and records each new hash before passing it to `handle_hash`.
    async fn search(
        &mut self,
        query: &str,
        timeout_s: f64,
        mut handle_hash: impl FnMut(ContentHash),
    ) -> Result<(), String> {
        let deadline = Instant::now() + Duration::from_secs_f64(timeout_s);
        let request = &json!({ "query": query, "timeout_s": timeout_s });
        let response =
            self.session.retry_request(async |client| client.post("/api/search", request).await);
        let mut stream = match timeout_at(deadline, response).await {
            Ok(response) => response.map_err(|error| error.to_string())?,
            Err(_) => return Err("the node is not running".to_owned()),
        };
        while let Ok(line) = timeout_at(deadline, stream.read_line::<SearchResult>()).await
            && let Some(result) = line.map_err(|error| error.to_string())?
        {
            let (recorder, hash) = (&self.session.recorder, result.hash);
            if self.seen.insert(hash) {
                let (op, t_s) = (self.op.clone(), recorder.get_time_s());
                recorder.record(&Record::Hit { op, t_s, hash: hash.into() });
                handle_hash(hash);
            }
        }
        Ok(())
    }
}

/// One `fetch` record in progress.
pub(crate) struct Fetcher {
    session: Arc<Session>,
    fetch: Fetch,
    hash: ContentHash,
    deletes_download: bool,
    verified_bytes: u64,
}

impl Fetcher {
    pub(crate) fn new(
        session: Arc<Session>,
        fetch: Fetch,
        hash: ContentHash,
        deletes_download: bool,
    ) -> Self {
        Self { session, fetch, hash, deletes_download, verified_bytes: 0 }
    }

    /// Performs the fetch until it ends or the scenario does.
    pub(crate) async fn perform(mut self, is_played: bool) {
        let recorder = self.session.recorder.clone();
        recorder.record_issue(&self.fetch.id, self.fetch.at_s);
        let delivery = async {
            self.find_file().await?;
            if let Some(delay_s) = self.fetch.download_after_s {
                sleep_until(recorder.to_instant(self.fetch.at_s + delay_s)).await;
            }
            let stream = read_stream(self.session.clone(), self.fetch.id.clone(), self.hash);
            tokio::select! {
                biased;
                outcome = self.follow_download(true) => outcome,
                never = stream, if is_played => match never {},
            }
        };
        let outcome = timeout_at(recorder.to_instant(recorder.duration_s), delivery).await;
        self.record_outcome(outcome.ok()).await;
    }

    /// Follows a download that an earlier process of the harness has started.
    pub(crate) async fn resume(mut self) {
        let end = self.session.recorder.to_instant(self.session.recorder.duration_s);
        let outcome = timeout_at(end, self.follow_download(false)).await;
        self.record_outcome(outcome.ok()).await;
    }

    /// Returns as soon as a search shows the file. That search goes on recording results.
    async fn find_file(&self) -> Result<(), String> {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let (session, fetch, expected) = (self.session.clone(), self.fetch.clone(), self.hash);
        tokio::spawn(async move {
            let mut searcher = Searcher { session: &session, op: &fetch.id, seen: HashSet::new() };
            let mut outcome = Ok(());
            for _ in 0..MAX_FETCH_SEARCHES {
                let window = sleep(Duration::from_secs_f64(SEARCH_TIMEOUT_S));
                // Sending fails only if the scenario has ended.
                let handle_hash = |hash| _ = (hash == expected).then(|| sender.send(Ok(())));
                outcome = searcher.search(&fetch.query, SEARCH_TIMEOUT_S, handle_hash).await;
                if searcher.seen.contains(&expected) {
                    return;
                }
                window.await;
            }
            _ = sender.send(outcome.and(Err("no search found the file".to_owned())));
        });
        receiver.recv().await.unwrap_or_else(|| Err("the search task panicked".to_owned()))
    }

    /// Records the download's progress, and returns the path of the delivered file.
    async fn follow_download(&mut self, is_new: bool) -> Result<PathBuf, String> {
        let session = self.session.clone();
        let mut events = session.subscribe(self.hash);
        let mut connections = session.client.subscribe();
        let mut update = Some(match is_new {
            true => self.start_download().await?,
            false => self.fetch_download().await?,
        });
        loop {
            if let Some(download) = update.take() {
                match (download.state, download.path, download.failure) {
                    (DownloadState::Completed, Some(path), _) => return Ok(path),
                    (_, _, Some(failure)) => return Err(failure.to_string()),
                    _ => self.record_progress(download.verified_bytes),
                }
            }
            tokio::select! {
                biased;
                Some(event) = events.recv() => match event {
                    Event::DownloadChanged(download) => update = Some(download),
                    Event::CircuitBroken(report) => self.record_break(report),
                    Event::Other => {}
                },
                // Events were missed while the stream was closed.
                _ = connections.changed() => {
                    session.wait_for_client().await;
                    connections.mark_unchanged();
                    update = Some(self.fetch_download().await?);
                }
                () = sleep(PROGRESS_TIMEOUT) => self.record_progress(self.verified_bytes),
            }
        }
    }

    async fn start_download(&self) -> Result<Download, String> {
        let request = &json!({ "hash": self.hash });
        let post = async |client: Arc<Client>| {
            client.post("/api/downloads", request).await?.read_json().await
        };
        self.session.retry_request(post).await.map_err(|error| error.to_string())
    }

    async fn fetch_download(&self) -> Result<Download, String> {
        let hash = self.hash;
        let download =
            self.session.retry_request(async |client| find_download(&client, hash).await);
        let download = download.await.map_err(|error| error.to_string())?;
        download.ok_or_else(|| "the node has no record of the download after its restart".into())
    }

    fn record_progress(&mut self, verified_bytes: u64) {
        if verified_bytes.max(self.verified_bytes) > 0 {
            let op = self.fetch.id.clone();
            (self.session.recorder).record_event(|t_s| HistoryEvent::Progress {
                op,
                t_s,
                verified_bytes,
            });
        }
        self.verified_bytes = verified_bytes;
    }

    fn record_break(&self, CircuitBreak { reason, .. }: CircuitBreak) {
        let (op, node) = (Some(self.fetch.id.clone()), self.session.node);
        let build_event = |t_s| HistoryEvent::CircuitBroken { op, node, t_s, reason };
        self.session.recorder.record_event(build_event);
    }

    /// Records the last event of the fetch. `None` means that the scenario ended first.
    async fn record_outcome(self, outcome: Option<Result<PathBuf, String>>) {
        let recorder = &self.session.recorder;
        let (op, t_s) = (self.fetch.id.clone(), recorder.get_time_s());
        let event = match outcome {
            Some(Ok(path)) => match self.hash_delivery(path).await {
                Ok(blake3) => HistoryEvent::Completed { op, t_s, blake3 },
                Err(error) => {
                    let reason = format!("the delivered file cannot be read: {error}");
                    recorder.warn(format!("fetch {op}: {reason}"));
                    HistoryEvent::Failed { op, t_s, reason }
                }
            },
            Some(Err(reason)) => HistoryEvent::Failed { op, t_s, reason },
            None => {
                let download = timeout(FINAL_STATUS_TIMEOUT, self.fetch_download()).await;
                let (t_s, verified_bytes) = match download {
                    Ok(Ok(download)) => (recorder.get_time_s(), download.verified_bytes),
                    _ => (t_s, self.verified_bytes),
                };
                HistoryEvent::Unfinished { op, t_s, verified_bytes }
            }
        };
        recorder.record(&Record::Event(event));
    }

    async fn hash_delivery(&self, path: PathBuf) -> std::io::Result<String> {
        let deletes_download = self.deletes_download;
        let hash = tokio::task::spawn_blocking(move || {
            let hash = hash_file(&path)?;
            if deletes_download {
                std::fs::remove_file(&path)?;
            }
            std::io::Result::Ok(hash)
        });
        let hash = hash.await??;
        if hash != self.hash.0 {
            self.session.recorder.warn(format!("fetch {} delivered WRONG CONTENT", self.fetch.id));
        }
        Ok(hash.to_string())
    }
}

/// Reads the stream of `hash` as a player with an unlimited buffer would, and records its progress.
///
/// A node of a version without streams refuses it, so that its playback starts with the completion.
async fn read_stream(session: Arc<Session>, op: Id, hash: ContentHash) -> Infallible {
    let (path, mut counter) = (format!("/api/content/stream/{hash}"), StreamCounter::default());
    loop {
        if let Ok(mut response) = session.wait_for_client().await.get(&path).await {
            let mut streamed_bytes = 0;
            while let Ok(Some(len)) = response.skip_part().await {
                streamed_bytes += len as u64;
                if counter.advance_to(streamed_bytes) {
                    let op = op.clone();
                    let build_event = |t_s| HistoryEvent::Streamed { op, t_s, streamed_bytes };
                    session.recorder.record_event(build_event);
                }
            }
        }
        sleep(STREAM_RETRY_INTERVAL).await;
    }
}

/// Returns the node's newest download of `hash`.
pub(crate) async fn find_download(
    client: &Client,
    hash: ContentHash,
) -> Result<Option<Download>, ApiError> {
    let list: DownloadList = client.get_json("/api/downloads").await?;
    Ok(list.downloads.into_iter().rfind(|download| download.hash == hash))
}
