//! A node's user: issues a scenario's searches and fetches, and records what comes back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use vesna_proto::{ContentHash, DownloadError, Event, FileInfo, Protocol, Role, SearchId, Time};
use vesna_scenario::{HistoryEvent, Id, MAX_FETCH_SEARCHES, SEARCH_TIMEOUT_S};

use crate::catalog::{Catalog, FileIndex};
use crate::{Disk, NodeId};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

/// The user's operations. They outlive restarts of the node.
pub(crate) struct Client {
    pub(crate) history: Vec<HistoryEvent>,
    node: NodeId,
    catalog: Arc<Catalog>,
    op_by_search: HashMap<SearchId, Id>,
    seen_results: HashSet<(Id, Option<FileIndex>)>,
    fetches: BTreeMap<Id, FetchState>,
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
    is_downloading: bool,
    verified_bytes: u64,
    /// When to search again or to record progress.
    timeout: Duration,
}

impl Client {
    pub(crate) fn new(node: NodeId, catalog: Arc<Catalog>) -> Self {
        Self {
            history: Vec::new(),
            node,
            catalog,
            op_by_search: HashMap::default(),
            seen_results: HashSet::default(),
            fetches: BTreeMap::new(),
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
        query: String,
        file: Option<&Id>,
    ) {
        self.history.push(HistoryEvent::Issued { op: op.clone(), t_s: now.as_secs_f64() });
        match (session, file) {
            (None, _) => self.record_failure(now, op, "the node is not running"),
            (Some(mut session), None) => self.start_search(&mut session, op, &query),
            (Some(_), Some(file)) => {
                let state = FetchState {
                    query,
                    hash: self.catalog.get_info(file).hash,
                    search_count: 0,
                    is_downloading: false,
                    verified_bytes: 0,
                    timeout: now,
                };
                self.fetches.insert(op, state);
                self.next_timeout = now;
            }
        }
    }

    fn start_search(&mut self, session: &mut Session, op: Id, query: &str) {
        match session.protocol.start_search(session.uptime, query) {
            Ok(search) => drop(self.op_by_search.insert(search, op)),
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
        for fetch in self.fetches.values().filter(|fetch| fetch.is_downloading) {
            fetch.start_download(session);
        }
    }

    /// Fails the downloads, of which a wiped node knows nothing.
    pub(crate) fn handle_wipe(&mut self, now: Duration) {
        for op in self.list_ops(|fetch| fetch.is_downloading) {
            self.record_failure(now, op, "the node was wiped");
        }
    }

    pub(crate) fn handle_timeout(&mut self, session: &mut Session) {
        let now = session.now;
        if now < self.next_timeout {
            return;
        }
        for op in self.list_ops(|fetch| fetch.timeout <= now) {
            let Some(fetch) = self.fetches.get_mut(&op) else { continue };
            if fetch.is_downloading {
                self.record_progress(session, op);
            } else if fetch.search_count == MAX_FETCH_SEARCHES {
                self.record_failure(now, op, "no search found the file");
            } else {
                fetch.search_count += 1;
                fetch.timeout = now + Duration::from_secs_f64(SEARCH_TIMEOUT_S);
                let query = fetch.query.clone();
                self.start_search(session, op, &query);
            }
        }
        let timeouts = self.fetches.values().map(|fetch| fetch.timeout);
        self.next_timeout = timeouts.min().unwrap_or(Duration::MAX);
    }

    fn record_progress(&mut self, session: &Session, op: Id) {
        let Some(fetch) = self.fetches.get_mut(&op) else { return };
        fetch.timeout = session.now + PROGRESS_INTERVAL;
        self.next_timeout = self.next_timeout.min(fetch.timeout);
        fetch.verified_bytes = fetch.get_verified_bytes(Some(session.protocol));
        if fetch.verified_bytes > 0 {
            let (t_s, verified_bytes) = (session.now.as_secs_f64(), fetch.verified_bytes);
            self.history.push(HistoryEvent::Progress { op, t_s, verified_bytes });
        }
    }

    pub(crate) fn handle_event(&mut self, session: &mut Session, event: &Event) {
        let t_s = session.now.as_secs_f64();
        match event {
            Event::SearchResult { search, file } => self.handle_result(session, *search, file),
            Event::DownloadStarted { file } => {
                for op in self.list_downloads(&file.hash) {
                    self.record_progress(session, op);
                }
            }
            Event::DownloadVerified { hash } => {
                let file_index = self.catalog.find_index(hash).expect("a verified hash is known");
                session.protocol.storage_mut().publish_download(file_index);
                for op in self.list_downloads(hash) {
                    self.fetches.remove(&op);
                    self.history.push(HistoryEvent::Completed {
                        op,
                        t_s,
                        blake3: hash.to_string(),
                    });
                }
            }
            Event::DownloadUnavailable { hash, error } => {
                // A download that has chunks waits for its holder to return.
                let status = session.protocol.get_download_status(hash);
                if *error == DownloadError::NotFound && status.is_some_and(|it| it.size.is_some()) {
                    return;
                }
                session.protocol.stop_download(session.uptime, hash);
                for op in self.list_downloads(hash) {
                    self.record_failure(session.now, op, error);
                }
            }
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
            Event::Beacon(_) => {}
        }
    }

    fn handle_result(&mut self, session: &mut Session, search: SearchId, file: &FileInfo) {
        let Some(op) = self.op_by_search.get(&search).cloned() else { return };
        let file_index = self.catalog.find_index(&file.hash);
        if self.seen_results.insert((op.clone(), file_index)) {
            let file = file_index.map(|index| self.catalog.get_entry(index).id.clone());
            let t_s = session.now.as_secs_f64();
            self.history.push(HistoryEvent::Result { op: op.clone(), t_s, file });
        }
        if let Some(fetch) = self.fetches.get_mut(&op)
            && !fetch.is_downloading
            && fetch.hash == file.hash
        {
            fetch.is_downloading = true;
            fetch.start_download(session);
            self.record_progress(session, op);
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
        self.list_ops(|fetch| fetch.is_downloading && fetch.hash == *hash)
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
    fn start_download(&self, session: &mut Session) {
        let resume = session.protocol.storage().get_resume(&self.hash);
        session.protocol.start_download(session.uptime, self.hash, resume);
    }

    fn get_verified_bytes(&self, protocol: Option<&Protocol<Disk>>) -> u64 {
        let status = protocol.and_then(|protocol| protocol.get_download_status(&self.hash));
        status.map_or(self.verified_bytes, |status| status.verified_bytes)
    }
}
