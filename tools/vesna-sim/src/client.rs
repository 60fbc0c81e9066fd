//! A node's user: issues a scenario's searches and fetches, and records what comes back.

mod actions;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use vesna_downloads::{Change, Download, Downloads, StoredRequests};
use vesna_proto::{ContentHash, Event, FileInfo, Protocol, Role, SearchId, Time};
use vesna_scenario::{HistoryEvent, Id, MAX_FETCH_SEARCHES, SEARCH_TIMEOUT_S, StreamCounter};

use crate::catalog::{Catalog, FileIndex};
use crate::{Disk, NodeId};

/// The user's operations. They outlive restarts of the node.
pub(crate) struct Client {
    pub(crate) history: Vec<HistoryEvent>,
    node: NodeId,
    catalog: Arc<Catalog>,
    op_by_search: HashMap<SearchId, Id>,
    /// When the reader of each search leaves.
    search_deadlines: BTreeSet<(Duration, SearchId)>,
    seen_results: HashSet<(Id, Option<FileIndex>)>,
    fetches: BTreeMap<Id, FetchState>,
    /// The node's own state machine. Its list counts as stored after every change.
    downloads: Downloads,
    stored_requests: StoredRequests,
    next_timeout: Duration,
}

/// A running node as its user sees it.
pub(crate) struct Session<'a> {
    pub(crate) now: Duration,
    pub(crate) uptime: Time,
    pub(crate) protocol: &'a mut Protocol<Disk>,
}

struct FetchState {
    query: String,
    hash: ContentHash,
    search_count: u32,
    verified_bytes: u64,
    /// When to search again. Absent once the download is requested.
    search_time: Option<Duration>,
    /// The bytes that the stream has read, if the file is played while it arrives.
    stream: Option<(u64, StreamCounter)>,
}

impl Client {
    pub(crate) fn new(node: NodeId, catalog: Arc<Catalog>) -> Self {
        Self {
            history: Vec::new(),
            node,
            catalog,
            op_by_search: HashMap::default(),
            search_deadlines: BTreeSet::new(),
            seen_results: HashSet::default(),
            fetches: BTreeMap::new(),
            downloads: Downloads::default(),
            stored_requests: StoredRequests::default(),
            next_timeout: Duration::MAX,
        }
    }

    pub(crate) fn get_next_timeout(&self) -> Duration {
        self.next_timeout
    }

    /// Issues a search, or a fetch if `file` is given. Without a `session`, the node is stopped.
    pub(crate) fn issue(
        &mut self,
        now: Duration,
        session: Option<Session>,
        op: Id,
        (query, timeout_s): (String, f64),
        file: Option<&Id>,
    ) {
        self.history.push(HistoryEvent::Issued { op: op.clone(), t_s: now.as_secs_f64() });
        match (session, file) {
            (None, _) => self.record_failure(now, op, "the node is not running"),
            (Some(mut session), None) => self.start_search(&mut session, op, &query, timeout_s),
            (Some(_), Some(file)) => {
                let state = FetchState {
                    query,
                    hash: self.catalog.get_info(file).hash,
                    search_count: 0,
                    verified_bytes: 0,
                    search_time: Some(now),
                    stream: self.catalog.has_playbacks.then(Default::default),
                };
                self.fetches.insert(op, state);
                self.next_timeout = now;
            }
        }
    }

    fn start_search(&mut self, session: &mut Session, op: Id, query: &str, timeout_s: f64) {
        match session.protocol.start_search(session.uptime, query) {
            Ok(search) => {
                self.op_by_search.insert(search, op);
                self.search_deadlines
                    .insert((session.now + Duration::from_secs_f64(timeout_s), search));
            }
            Err(error) => self.record_failure(session.now, op, error),
        }
    }

    fn record_failure(&mut self, now: Duration, op: Id, reason: impl ToString) {
        self.fetches.remove(&op);
        let reason = reason.to_string();
        self.history.push(HistoryEvent::Failed { op, t_s: now.as_secs_f64(), reason });
    }

    /// Resumes the downloads, as a node does from its disk when it starts.
    pub(crate) fn handle_restart(&mut self, session: &mut Session) {
        self.op_by_search.clear();
        self.search_deadlines.clear();
        self.stored_requests.apply_changes(self.downloads.take_changes());
        // No scenario asks about a completed download again, so none needs its record.
        self.downloads =
            Downloads::restore(session.uptime, self.stored_requests.clone(), Vec::new());
        self.run_actions(session);
    }

    /// Fails the downloads, of which a wiped node knows nothing.
    pub(crate) fn handle_wipe(&mut self, now: Duration) {
        self.downloads = Downloads::default();
        self.stored_requests = StoredRequests::default();
        for op in self.list_ops(|fetch| fetch.search_time.is_none()) {
            self.record_failure(now, op, "the node was wiped");
        }
    }

    pub(crate) fn handle_timeout(&mut self, session: &mut Session) {
        let now = session.now;
        // As on a real node, a search without a reader requests no further page.
        while let Some(&(deadline, search)) = self.search_deadlines.first()
            && deadline <= now
        {
            self.search_deadlines.pop_first();
            session.protocol.pause_search(search);
        }
        if now < self.next_timeout {
            return;
        }
        for op in self.list_ops(|fetch| fetch.search_time.is_some_and(|time| time <= now)) {
            let Some(fetch) = self.fetches.get_mut(&op) else { continue };
            if fetch.search_count == MAX_FETCH_SEARCHES {
                self.record_failure(now, op, "no search found the file");
            } else {
                fetch.search_count += 1;
                fetch.search_time = Some(now + Duration::from_secs_f64(SEARCH_TIMEOUT_S));
                let query = fetch.query.clone();
                self.start_search(session, op, &query, SEARCH_TIMEOUT_S);
            }
        }
        let get_status = |hash: &_| session.protocol.get_download_status(hash);
        self.downloads.handle_timeout(session.uptime, get_status);
        self.run_actions(session);
    }

    /// Reads what has arrived for each stream, as a player with an unlimited buffer would.
    pub(crate) fn read_streams(&mut self, session: &mut Session) {
        for (op, FetchState { hash, stream, .. }) in &mut self.fetches {
            let Some((offset, counter)) = stream else { continue };
            *offset += session.protocol.count_readable_bytes(*hash, *offset, u64::MAX).unwrap_or(0);
            session.protocol.set_read_offsets(session.uptime, *hash, &[*offset]);
            if counter.advance_to(*offset) {
                let (op, t_s) = (op.clone(), session.now.as_secs_f64());
                self.history.push(HistoryEvent::Streamed { op, t_s, streamed_bytes: *offset });
            }
        }
    }

    /// Executes the state machine's actions, and sets the next timeout.
    fn run_actions(&mut self, session: &mut Session) {
        while let Some(action) = self.downloads.poll_action() {
            let notification = actions::execute_action(&mut self.downloads, session, action);
            if let Some((change, download)) = notification {
                self.record_change(session.now, change, &download);
            }
        }
        let report_time =
            self.downloads.poll_timeout().map(|time| session.now + (time - session.uptime));
        let search_times = self.fetches.values().filter_map(|fetch| fetch.search_time);
        self.next_timeout = search_times.chain(report_time).min().unwrap_or(Duration::MAX);
    }

    fn record_change(&mut self, now: Duration, change: Change, download: &Download) {
        let (t_s, verified_bytes) = (now.as_secs_f64(), download.verified_bytes);
        for op in self.list_downloads(&download.hash) {
            match (change, &download.failure) {
                (_, Some(failure)) => self.record_failure(now, op, failure),
                (Change::Completed, _) => {
                    self.fetches.remove(&op);
                    let blake3 = download.hash.to_string();
                    self.history.push(HistoryEvent::Completed { op, t_s, blake3 });
                }
                (Change::Started | Change::Progress, _) if verified_bytes > 0 => {
                    self.fetches
                        .entry(op.clone())
                        .and_modify(|fetch| fetch.verified_bytes = verified_bytes);
                    self.history.push(HistoryEvent::Progress { op, t_s, verified_bytes });
                }
                _ => {}
            }
        }
    }

    pub(crate) fn handle_event(&mut self, session: &mut Session, event: &Event) {
        let (t_s, uptime) = (session.now.as_secs_f64(), session.uptime);
        match event {
            Event::SearchResult { search, file, .. } => self.handle_result(session, *search, file),
            Event::DownloadStarted { file } => {
                let status = session.protocol.get_download_status(&file.hash);
                self.downloads.handle_started(uptime, file, status);
            }
            Event::DownloadVerified { hash } => self.downloads.handle_verified(uptime, *hash),
            Event::CircuitBroken { hash, role, reason } => {
                let ops = match role {
                    Role::Downloader => self.list_downloads(hash).into_iter().map(Some).collect(),
                    Role::Source => vec![None],
                };
                for op in ops {
                    let name = serde_json::json!(reason);
                    let (node, reason) = (self.node, name.as_str().unwrap_or_default().to_owned());
                    self.history.push(HistoryEvent::CircuitBroken { op, node, t_s, reason });
                }
            }
            Event::DownloadUnavailable { .. }
            | Event::SearchProgress { .. }
            | Event::Beacon(_)
            | Event::ContentFetched { .. }
            | Event::KeySaveFailed(_) => return,
        }
        self.run_actions(session);
    }

    fn handle_result(&mut self, session: &mut Session, search: SearchId, file: &FileInfo) {
        let Some(op) = self.op_by_search.get(&search).cloned() else { return };
        let file_index = self.catalog.find_index(&file.hash);
        if self.seen_results.insert((op.clone(), file_index)) {
            let file = file_index.map(|index| self.catalog.get_entry(index).content.id.clone());
            let t_s = session.now.as_secs_f64();
            self.history.push(HistoryEvent::Result { op: op.clone(), t_s, file });
        }
        if let Some(fetch) = self.fetches.get_mut(&op)
            && fetch.search_time.is_some()
            && fetch.hash == file.hash
        {
            fetch.search_time = None;
            let requests = vec![file.hash.into()];
            if let Err(error) = self.downloads.start_requests(session.uptime, requests) {
                self.record_failure(session.now, op, error);
            }
        }
    }

    /// Returns an `Unfinished` event for each running fetch.
    pub(crate) fn list_unfinished(
        &self,
        now: Duration,
        protocol: Option<&Protocol<Disk>>,
    ) -> impl Iterator<Item = HistoryEvent> {
        self.fetches.iter().map(move |(op, fetch)| {
            let (t_s, verified_bytes) = (now.as_secs_f64(), fetch.get_verified_bytes(protocol));
            HistoryEvent::Unfinished { op: op.clone(), t_s, verified_bytes }
        })
    }

    fn list_downloads(&self, hash: &ContentHash) -> Vec<Id> {
        self.list_ops(|fetch| fetch.search_time.is_none() && fetch.hash == *hash)
    }

    fn list_ops(&self, is_listed: impl Fn(&FetchState) -> bool) -> Vec<Id> {
        self.fetches
            .iter()
            .filter(|(_, fetch)| is_listed(fetch))
            .map(|(op, _)| op.clone())
            .collect()
    }
}

impl FetchState {
    fn get_verified_bytes(&self, protocol: Option<&Protocol<Disk>>) -> u64 {
        let status = protocol.and_then(|protocol| protocol.get_download_status(&self.hash));
        status.map_or(self.verified_bytes, |status| status.verified_bytes)
    }
}
