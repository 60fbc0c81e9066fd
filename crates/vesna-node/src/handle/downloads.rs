//! The commands on downloads.

use std::path::PathBuf;

use vesna_proto::ContentHash;

use crate::command::Command;
use crate::documents::Document;
use crate::{Download, Handle, Reply};

impl Handle {
    /// Requests the file with `hash`, and returns the request. Events tell how it ends.
    ///
    /// `output_path` is absolute, and names a new file or an existing directory; the default is
    /// the download directory. Repeating a request returns the same one, resumed if it was stopped.
    pub fn start_download(
        &self,
        hash: ContentHash,
        output_path: Option<PathBuf>,
    ) -> Reply<Download> {
        self.request(|responder| Command::StartDownload(hash, output_path, responder))
    }

    /// Returns the request `id`.
    pub fn get_download(&self, id: u64) -> Reply<Download> {
        self.call(Command::QueryDownloads, move |downloads, _| downloads.get_download(id))
    }

    /// Returns all requests, completed ones included, oldest first.
    pub fn list_downloads(&self) -> Reply<Vec<Download>> {
        self.call(Command::QueryDownloads, |downloads, _| Ok(downloads.list_downloads()))
    }

    /// Pauses the request `id`.
    pub fn pause_download(&self, id: u64) -> Reply<Download> {
        self.call_and_save(Command::Downloads, Document::Downloads, move |downloads, context| {
            downloads.bind(context).pause_download(id)
        })
    }

    /// Resumes the paused or failed request `id`.
    pub fn resume_download(&self, id: u64) -> Reply<Download> {
        self.call_and_save(Command::Downloads, Document::Downloads, move |downloads, context| {
            downloads.bind(context).resume_download(id)
        })
    }

    /// Forgets the request `id`, and deletes its partial data. A completed file stays on disk.
    pub fn remove_download(&self, id: u64) -> Reply<()> {
        self.call_and_save(Command::Downloads, Document::Downloads, move |downloads, context| {
            downloads.bind(context).remove_download(id)
        })
    }
}
