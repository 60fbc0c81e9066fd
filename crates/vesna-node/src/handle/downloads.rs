//! The commands on downloads. A command on a collection applies to its members too.

use std::path::PathBuf;
use std::sync::Arc;

use vesna_proto::{ContentHash, ReadError};
use vesna_store::DownloadRecords;

use crate::channel::Responder;
use crate::command::Command;
use crate::context::Context;
use crate::downloads::DownloadDriver;
use crate::error::downloads::DownloadCommandError;
use crate::{
    ContentReader, DeleteOptions, DeletionPlan, Download, Error, Handle, NewRequest, OtherCopy,
    Removal, Reply,
};

impl Handle {
    /// Returns the records of the downloads. They keep the data directory locked until they are
    /// dropped, and are final once the node has stopped.
    pub fn get_download_records(&self) -> Reply<Arc<DownloadRecords>> {
        self.call(Command::Downloads, |_, context| {
            Ok(context.protocol.storage().download_records().clone())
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
    pub fn start_downloads(&self, mut requests: Vec<NewRequest>) -> Reply<Vec<Download>> {
        requests.iter_mut().for_each(|request| request.is_network_only = self.is_network_only);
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

    /// Returns the saved files that have been taken off the list.
    pub fn list_cleared_downloads(&self) -> Reply<Vec<Download>> {
        self.query_downloads(None, |downloads, context| {
            Ok(downloads.list_cleared_downloads(context))
        })
    }

    /// Returns the downloads that a search for `text` would find, cleared or not, oldest first.
    pub fn find_downloads(&self, text: String) -> Reply<Vec<Download>> {
        self.run_when_current(None, |downloads, _, responder| {
            downloads.find_downloads(text, responder)
        })
    }

    /// Pauses the requests `ids`, and returns them.
    pub fn pause_downloads(&self, ids: Vec<u64>) -> Reply<Vec<Download>> {
        self.request(|responder| {
            Command::Downloads(Box::new(move |downloads, context| {
                let result = downloads.pause_downloads(context, &ids);
                downloads.reply_after_commit(context, responder, result);
            }))
        })
    }

    /// Resumes the requests `ids`, and returns them. One that waits for a holder searches at once.
    pub fn resume_downloads(&self, ids: Vec<u64>) -> Reply<Vec<Download>> {
        self.run_when_current(None, move |downloads, context, responder| {
            let result = downloads.resume_downloads(context, &ids);
            downloads.reply_after_commit(context, responder, result);
        })
    }

    /// Returns the files that [`Self::delete_downloads`] would delete, and the copies that it would leave.
    pub fn plan_deletion(&self, ids: Vec<u64>) -> Reply<DeletionPlan> {
        self.run_when_current(None, move |downloads, context, responder| {
            downloads.plan_deletion(context, ids, responder);
        })
    }

    /// Deletes the files of `ids` and every record of them, and returns the copies that remain.
    pub fn delete_downloads(&self, ids: Vec<u64>, options: DeleteOptions) -> Reply<Vec<OtherCopy>> {
        self.run_when_current(None, move |downloads, context, responder| {
            downloads.delete_downloads(context, ids, options, responder);
        })
    }

    /// Takes the requests `ids` off the list, deletes their partial data and ends their offers.
    /// `removal` says whether completed files are deleted too.
    pub fn remove_downloads(&self, ids: Vec<u64>, removal: Removal) -> Reply<()> {
        self.request(|responder| {
            Command::Downloads(Box::new(move |downloads, context| {
                downloads.remove_downloads(context, &ids, removal, responder);
            }))
        })
    }

    /// Opens the shared file or the completed download with `hash` for verified reads.
    pub fn open_content(&self, hash: ContentHash) -> Reply<ContentReader> {
        self.run_procedure(move |handle| {
            handle.get_library().wait()?.open_content(&hash).map_err(|error| match error {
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
        query: impl FnOnce(&DownloadDriver, &Context) -> Result<T, Error> + Send + 'static,
    ) -> Reply<T> {
        self.run_when_current(id, |driver, context, responder| {
            responder.send(query(driver, context))
        })
    }

    /// Runs `command` when the request `id`, or else every request, agrees with the disk.
    pub(super) fn run_when_current<T: Send>(
        &self,
        id: Option<u64>,
        command: impl FnOnce(&mut DownloadDriver, &mut Context, Responder<T>) + Send + 'static,
    ) -> Reply<T> {
        self.request(|responder| {
            Command::Downloads(Box::new(move |downloads, context| {
                downloads
                    .run_query(context, id, |driver, context| command(driver, context, responder));
            }))
        })
    }
}
