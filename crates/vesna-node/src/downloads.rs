//! The owner's download requests, and the commands that change them.
//!
//! A *request* asks for one hash at one destination, and is stored. All running requests for a
//! hash share one *transfer*, which is not. A partial download exists only while its hash has a
//! request that is not completed.

mod transfer;

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::time::Instant;

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, FileInfo};
use vesna_store::Destination;

use self::transfer::Transfer;
use crate::command::Call;
use crate::context::Context;
use crate::documents::Document;
use crate::error::check_path;
use crate::error::downloads::DownloadCommandError;
use crate::{Download, DownloadState, Error, Event};

/// The requests that are not completed. Every change rewrites the whole list.
const MAX_UNFINISHED_COUNT: usize = 5000;

/// The completed requests that stay listed. The oldest is forgotten first; its file stays.
const MAX_COMPLETED_COUNT: usize = 1000;

pub(crate) struct Downloads {
    pub(crate) list: RequestList,
    transfers: HashMap<ContentHash, Transfer>,
    /// The time of the next progress report, while there are transfers.
    report_time: Option<Instant>,
    /// The queries that wait for the stored chunks to be counted after a start.
    deferred_queries: Vec<Call<Downloads>>,
    start_time: Instant,
    pub(crate) download_directory: PathBuf,
}

/// The downloads, with the context in which they change.
pub(crate) struct Driver<'a> {
    downloads: &'a mut Downloads,
    context: &'a mut Context,
}

/// The stored document.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RequestList {
    last_id: u64,
    requests: BTreeMap<u64, Request>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Request {
    download: Download,
    /// `None` is the download directory at the time of completion.
    output_path: Option<PathBuf>,
    /// The source's description, once its size is proved.
    file: Option<FileInfo>,
}

impl Downloads {
    pub(crate) fn new(now: Instant, list: RequestList) -> Self {
        Self {
            list,
            transfers: HashMap::new(),
            report_time: None,
            deferred_queries: Vec::new(),
            start_time: now,
            download_directory: PathBuf::new(),
        }
    }

    pub(crate) fn bind<'a>(&'a mut self, context: &'a mut Context) -> Driver<'a> {
        Driver { downloads: self, context }
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.report_time
    }

    pub(crate) fn get_download(&self, id: u64) -> Result<Download, Error> {
        let request = self.list.requests.get(&id).ok_or_else(|| create_unknown_id_error(id))?;
        Ok(request.download.clone())
    }

    pub(crate) fn list_downloads(&self) -> Vec<Download> {
        self.iter_downloads().cloned().collect()
    }

    pub(crate) fn count_in_state(&self, state: DownloadState) -> usize {
        self.iter_downloads().filter(|download| download.state == state).count()
    }

    fn iter_downloads(&self) -> impl Iterator<Item = &Download> {
        self.list.requests.values().map(|request| &request.download)
    }

    fn iter_requests_mut(&mut self, hash: ContentHash) -> impl Iterator<Item = &mut Request> {
        self.list.requests.values_mut().filter(move |request| request.download.hash == hash)
    }

    fn forget_oldest_completed(&mut self) {
        if self.count_in_state(DownloadState::Completed) >= MAX_COMPLETED_COUNT {
            let oldest = self.iter_downloads().find(|download| download.is_completed());
            oldest.map(|download| download.id).and_then(|id| self.list.requests.remove(&id));
        }
    }
}

impl Download {
    fn is_running(&self) -> bool {
        self.state == DownloadState::Running
    }

    fn is_completed(&self) -> bool {
        self.state == DownloadState::Completed
    }

    /// Changes the state, and clears what described the earlier one.
    fn set_state(&mut self, state: DownloadState) {
        (self.state, self.stall, self.failure) = (state, None, None);
        (self.bytes_per_s, self.remaining_s, self.circuit_count) = (0, None, 0);
    }
}

impl Driver<'_> {
    /// Restarts the requests that were running when the node stopped.
    pub(crate) fn resume_stored_downloads(&mut self) {
        let requests = self.downloads.list.requests.values();
        let listed_hashes = requests.map(|request| request.download.hash);
        self.context.protocol.storage_mut().discard_downloads_except(listed_hashes);
        let mut hashes = Vec::new();
        for Request { download, .. } in self.downloads.list.requests.values_mut() {
            if download.is_running() {
                download.set_state(DownloadState::Running);
                hashes.push(download.hash);
            }
        }
        hashes.into_iter().for_each(|hash| self.advance_transfer(hash));
    }

    pub(crate) fn start_download(
        &mut self,
        hash: ContentHash,
        output_path: Option<PathBuf>,
        claim: Option<(String, u64)>,
    ) -> Result<Download, Error> {
        let same_request = self
            .downloads
            .iter_requests_mut(hash)
            .find(|request| request.output_path == output_path);
        let id = match same_request {
            Some(request) => request.download.id,
            None => self.add_request(hash, output_path, claim)?,
        };
        // A completed request runs again too: that verifies the file, which may have been changed.
        self.change_state(id, DownloadState::Running, |_| true)
    }

    pub(crate) fn pause_download(&mut self, id: u64) -> Result<Download, Error> {
        self.change_state(id, DownloadState::Paused, Download::is_running)
    }

    pub(crate) fn resume_download(&mut self, id: u64) -> Result<Download, Error> {
        self.change_state(id, DownloadState::Running, |download| !download.is_completed())
    }

    pub(crate) fn remove_download(&mut self, id: u64) -> Result<(), Error> {
        let request = self.downloads.list.requests.remove(&id);
        let download = request.ok_or_else(|| create_unknown_id_error(id))?.download;
        self.advance_transfer(download.hash);
        self.context.events.publish(Event::DownloadRemoved(download));
        Ok(())
    }

    /// Puts the request `id` into `state` if it is eligible, and returns it.
    fn change_state(
        &mut self,
        id: u64,
        state: DownloadState,
        is_eligible: fn(&Download) -> bool,
    ) -> Result<Download, Error> {
        let download = self.downloads.get_download(id)?;
        self.update_progress(download.hash);
        if download.state != state
            && is_eligible(&download)
            && let Some(request) = self.downloads.list.requests.get_mut(&id)
        {
            request.download.set_state(state);
            request.download.path.clone_from(&request.output_path);
            self.context.events.publish(Event::DownloadChanged(request.download.clone()));
            self.advance_transfer(download.hash);
            self.context.save_later(Document::Downloads);
        }
        self.downloads.get_download(id)
    }

    /// Adds a paused request, and returns its ID.
    fn add_request(
        &mut self,
        hash: ContentHash,
        output_path: Option<PathBuf>,
        claim: Option<(String, u64)>,
    ) -> Result<u64, Error> {
        if let Some(path) = &output_path {
            self.check_output_path(&hash, path)?;
        }
        let completed_count = self.downloads.count_in_state(DownloadState::Completed);
        if self.downloads.list.requests.len() - completed_count >= MAX_UNFINISHED_COUNT {
            let max_count = MAX_UNFINISHED_COUNT;
            return Err(DownloadCommandError::TooManyDownloads { max_count }.into());
        }
        let file = self.downloads.iter_requests_mut(hash).find_map(|request| request.file.clone());
        let (name, size) =
            file.as_ref().map(|file| (file.name.clone(), file.size)).or(claim).unzip();
        let list = &mut self.downloads.list;
        list.last_id += 1;
        let download = Download {
            id: list.last_id,
            hash,
            name,
            size,
            path: None,
            state: DownloadState::Paused,
            verified_bytes: 0,
            bytes_per_s: 0,
            remaining_s: None,
            circuit_count: 0,
            stall: None,
            failure: None,
        };
        list.requests.insert(list.last_id, Request { download, output_path, file });
        Ok(list.last_id)
    }

    /// Refuses now a path that would fail only after the transfer.
    fn check_output_path(&self, hash: &ContentHash, path: &Path) -> Result<(), Error> {
        check_path(path, "output path")?;
        if let Destination::Directory(_) = Destination::resolve(path)? {
            return Ok(());
        }
        let is_held_there = (self.context.protocol.storage().find_file(hash))
            .is_some_and(|held| path.canonicalize().is_ok_and(|path| path == held.path));
        let is_requested = self.downloads.list.requests.values().any(|request| {
            request.output_path.as_deref() == Some(path) && !request.download.is_completed()
        });
        if is_requested {
            Err(DownloadCommandError::OutputPathRequested { path: path.into() }.into())
        } else if path.symlink_metadata().is_ok() && !is_held_there {
            Err(DownloadCommandError::OutputPathExists { path: path.into() }.into())
        } else {
            Ok(())
        }
    }
}

fn create_unknown_id_error(id: u64) -> Error {
    DownloadCommandError::UnknownDownload { id }.into()
}
