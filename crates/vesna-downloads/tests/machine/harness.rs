//! A caller that records the state machine's actions, and answers them when a test says so.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use vesna_downloads::{
    Action, Change, Download, DownloadState, Downloads, FileRecord, Label, NewRequest, Presence,
    Recovery, SavedFile, StoredRequests, Target,
};
use vesna_proto::{ContentHash, DownloadStatus, FileInfo, StallReason, Tags, Time};

pub(crate) const SOURCE_NAME: &str = "from the source.mp3";

pub(crate) struct Harness {
    pub(crate) downloads: Downloads,
    pub(crate) now: Time,
    /// The protocol's downloads.
    pub(crate) transfers: BTreeMap<ContentHash, DownloadStatus>,
    /// The actions that wait for an answer, and the discards.
    pub(crate) pending: Vec<Action>,
    pub(crate) reserved_directories: BTreeSet<PathBuf>,
    pub(crate) database: StoredRequests,
    /// The storage's records.
    pub(crate) records: BTreeMap<PathBuf, FileRecord>,
    /// When the list is due to be stored.
    pub(crate) store_time: Option<Time>,
    /// The notifications of the progress of collections.
    pub(crate) collection_progress: Vec<Download>,
}

pub(crate) fn create_hash(number: usize) -> ContentHash {
    let mut bytes = [0; 32];
    bytes[..8].copy_from_slice(&(number as u64).to_be_bytes());
    ContentHash(bytes)
}

pub(crate) fn create_request(number: usize, name: &str) -> NewRequest {
    let label = Label { name: name.into(), ..Label::default() };
    NewRequest { label: Some(label), ..create_hash(number).into() }
}

impl Harness {
    pub(crate) fn new() -> Self {
        Self {
            downloads: Downloads::default(),
            database: StoredRequests::default(),
            records: BTreeMap::new(),
            now: Time::ZERO,
            transfers: BTreeMap::new(),
            pending: Vec::new(),
            reserved_directories: BTreeSet::new(),
            store_time: None,
            collection_progress: Vec::new(),
        }
    }

    /// Stores the changed rows through JSON, and returns the number of bytes written.
    pub(crate) fn commit_changes(&mut self) -> usize {
        let mut changes = self.downloads.take_changes();
        let json = serde_json::to_string(&(&changes.rows, &changes.listings)).unwrap();
        (changes.rows, changes.listings) = serde_json::from_str(&json).unwrap();
        self.database.apply_changes(changes);
        json.len()
    }

    pub(crate) fn serialize_list(&mut self) -> String {
        self.commit_changes();
        serde_json::to_string(&(&self.database.rows, &self.database.listings)).unwrap()
    }

    pub(crate) fn restart(&mut self) {
        self.commit_changes();
        self.restart_after_kill();
        self.run_actions();
    }

    /// Loses all that is not in `database` or `records`.
    pub(crate) fn restart_after_kill(&mut self) {
        let (now, database, records) = (self.now, self.database.clone(), self.records.clone());
        let downloads =
            Downloads::restore(now, database.clone(), records.values().cloned().collect());
        *self = Self { downloads, now, database, records, ..Self::new() };
    }

    pub(crate) fn start(&mut self, request: NewRequest) -> u64 {
        let ids = self.downloads.start_requests(self.now, vec![request]).unwrap();
        self.run_actions();
        ids[0]
    }

    pub(crate) fn get(&self, id: u64) -> Download {
        self.downloads.get_download(id).unwrap()
    }

    pub(crate) fn get_state(&self, id: u64) -> DownloadState {
        self.get(id).state
    }

    pub(crate) fn run_actions(&mut self) {
        while let Some(action) = self.downloads.poll_action() {
            match action {
                Action::Recover(Target { hash, .. }) => {
                    self.downloads.handle_recovered(self.now, hash, Recovery::Partial(None));
                }
                Action::StartTransfer { hash, .. } => {
                    let stall = Some(StallReason::Searching);
                    let status =
                        DownloadStatus { size: None, verified_bytes: 0, circuit_count: 0, stall };
                    assert!(self.transfers.insert(hash, status).is_none(), "started twice");
                    self.downloads.handle_status(self.now, hash, status);
                }
                Action::StopTransfer(hash) => _ = self.transfers.remove(&hash),
                Action::ReserveDirectory(path) => _ = self.reserved_directories.insert(path),
                Action::ReleaseDirectory(path) => _ = self.reserved_directories.remove(&path),
                Action::StoreRequests { extra_delay } => {
                    let time = self.now + extra_delay;
                    self.store_time = Some(self.store_time.map_or(time, |old| old.min(time)));
                }
                Action::StoreEdition(id) => self.downloads.handle_edition_stored(self.now, id),
                Action::RenameFiles { directory, .. } => {
                    self.downloads.handle_files_renamed(self.now, directory.id, Vec::new());
                }
                Action::Notify(Change::Progress, download) if download.collection.is_some() => {
                    self.collection_progress.push(*download);
                }
                Action::Notify(..) => {}
                action => self.pending.push(action),
            }
        }
    }

    pub(crate) fn advance_clock(&mut self, duration_s: u64) {
        self.now = self.now + Duration::from_secs(duration_s);
        self.downloads.handle_timeout(self.now, |hash| self.transfers.get(hash).copied());
        self.run_actions();
    }

    /// Delivers all of the file `number`, as long as its transfer runs.
    pub(crate) fn receive_file(&mut self, number: usize, size: u64) {
        let hash = create_hash(number);
        let (name, directory) = (SOURCE_NAME.into(), "source".into());
        let file = FileInfo { hash, name, directory, size, tags: Tags::default() };
        assert!(self.transfers.contains_key(&hash), "file {number} is not being fetched");
        self.downloads.handle_started(self.now, &file, None);
        self.run_actions();
        if self.transfers.remove(&hash).is_some() {
            self.downloads.handle_verified(self.now, hash);
            self.run_actions();
        }
    }

    /// Removes the oldest [`Action::Publish`], and returns its fields.
    pub(crate) fn take_publication(&mut self) -> (Target, u64, bool) {
        let index = self.pending.iter().position(|action| matches!(action, Action::Publish { .. }));
        match self.pending.remove(index.unwrap()) {
            Action::Publish { target, size, needs_stored_request } => {
                (target, size, needs_stored_request)
            }
            _ => unreachable!(),
        }
    }

    /// Answers the oldest [`Action::Publish`] with a new file, and returns its path.
    pub(crate) fn save_file(&mut self) -> PathBuf {
        let (target, size, _) = self.take_publication();
        let base = target.output_path.as_deref().unwrap_or(Path::new("/downloads"));
        let path = base.join(target.directory).join(target.name);
        let path = target.saved_file.map_or(path, |file| file.path);
        let file = SavedFile { path: path.clone(), size, directory_count: 0 };
        let record =
            FileRecord { file: file.clone(), hash: target.hash, presence: Presence::Present };
        self.records.insert(path.clone(), record);
        self.downloads.handle_published(self.now, target.id, Ok((file, true)));
        self.advance_clock(0);
        path
    }

    pub(crate) fn download_file(&mut self, number: usize, name: &str) -> u64 {
        let id = self.start(create_request(number, name));
        self.receive_file(number, 100);
        self.save_file();
        id
    }

    pub(crate) fn set_presence(&mut self, id: u64, presence: Presence) {
        let path = self.get(id).path.unwrap();
        self.change_record(&path, Some(presence));
        self.advance_clock(0);
    }

    /// Changes the presence of the record at `path`, or else erases that.
    pub(crate) fn change_record(&mut self, path: &Path, presence: Option<Presence>) {
        let old = self.records.remove(path).unwrap();
        let record = presence.map(|presence| FileRecord { presence, ..old });
        self.records.extend(record.clone().map(|record| (path.to_owned(), record)));
        self.downloads.handle_record_changes(self.now, vec![(path.to_owned(), record)]);
    }

    /// Confirms every [`Action::Remove`], and returns the paths that were to be deleted.
    pub(crate) fn confirm_removals(&mut self) -> Vec<PathBuf> {
        self.run_actions();
        let mut paths = Vec::new();
        for action in std::mem::take(&mut self.pending) {
            match action {
                Action::Remove { id, file, deletion, .. } => {
                    paths.extend(file.filter(|_| deletion.is_some()).map(|file| file.path));
                    self.downloads.handle_removed(self.now, id, true);
                }
                action => self.pending.push(action),
            }
        }
        paths.iter().for_each(|path| _ = self.records.remove(path));
        self.advance_clock(0);
        paths
    }
}
