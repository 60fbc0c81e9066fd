//! The commands on downloads. A command on a collection applies to its members too.

use std::path::PathBuf;

use vesna_proto::{ContentHash, ReadError};

use crate::command::Command;
use crate::context::Context;
use crate::documents::Document;
use crate::downloads::Downloads;
use crate::error::downloads::DownloadCommandError;
use crate::{ContentReader, Download, Error, Handle, NewRequest, Removal, Reply};

impl Handle {
    /// Returns the files that downloads have saved.
    pub fn list_saved_files(&self) -> Reply<Vec<crate::SavedFile>> {
        self.call(Command::Downloads, |downloads, _| {
            Ok(downloads.to_stored().iter_saved_files().cloned().collect())
        })
    }

    /// Requests the file with `hash`: see [`Self::start_downloads`].
    pub fn start_download(
        &self,
        hash: ContentHash,
        output_path: Option<PathBuf>,
    ) -> Reply<Download> {
        let requests = vec![NewRequest { output_path, ..hash.into() }];
        self.request(|responder| {
            Command::StartDownloads(requests, responder.map(|mut list: Vec<_>| list.remove(0)))
        })
    }

    /// Makes all of `requests` or none, with one flush, and returns them. Events tell how they end.
    ///
    /// An `output_path` is absolute, and names a new file or a directory; the default is the
    /// download directory. Repeating a request returns the same one, resumed if it was stopped.
    pub fn start_downloads(&self, requests: Vec<NewRequest>) -> Reply<Vec<Download>> {
        self.request(|responder| Command::StartDownloads(requests, responder))
    }

    /// Returns the request `id`.
    pub fn get_download(&self, id: u64) -> Reply<Download> {
        self.query_downloads(Some(id), move |downloads, context| {
            downloads.get_download(context, id)
        })
    }

    /// Returns all requests, completed ones included, oldest first.
    pub fn list_downloads(&self) -> Reply<Vec<Download>> {
        self.query_downloads(None, |downloads, context| Ok(downloads.list_downloads(context)))
    }

    /// Pauses the requests `ids`, and returns them.
    pub fn pause_downloads(&self, ids: Vec<u64>) -> Reply<Vec<Download>> {
        self.call_and_save(Command::Downloads, Document::Downloads, move |downloads, context| {
            downloads.pause_downloads(context, &ids)
        })
    }

    /// Resumes the requests `ids`, and returns them. One that waits for a holder searches at once.
    pub fn resume_downloads(&self, ids: Vec<u64>) -> Reply<Vec<Download>> {
        self.call_and_save(Command::Downloads, Document::Downloads, move |downloads, context| {
            downloads.resume_downloads(context, &ids)
        })
    }

    /// Erases the requests `ids`, their partial data, their offers and the library's records of
    /// them. `removal` says whether completed files are deleted too.
    pub fn remove_downloads(&self, ids: Vec<u64>, removal: Removal) -> Reply<()> {
        self.request(|responder| {
            Command::Downloads(Box::new(move |downloads, context| {
                downloads.remove_downloads(context, &ids, removal, responder);
            }))
        })
    }

    /// Opens the shared file or the completed download with `hash` for verified reads.
    pub fn open_content(&self, hash: ContentHash) -> Reply<ContentReader> {
        self.query_library(move |library| {
            library.open_content(&hash).map_err(|error| match error {
                ReadError::Unavailable | ReadError::Pending => {
                    DownloadCommandError::FileNotHeld.into()
                }
                ReadError::Corrupt => vesna_store::Error::ContentMismatch.into(),
            })
        })
    }

    fn query_downloads<T: Send>(
        &self,
        id: Option<u64>,
        query: impl FnOnce(&Downloads, &Context) -> Result<T, Error> + Send + 'static,
    ) -> Reply<T> {
        self.request(|responder| {
            Command::Downloads(Box::new(move |downloads, context| {
                downloads.run_query(context, id, |downloads, context| {
                    responder.send(query(downloads, context));
                });
            }))
        })
    }
}
