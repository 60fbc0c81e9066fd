//! Gives the library each downloaded collection with its signed announcements, so that it can serve
//! the collection once the user shares its files.

use std::collections::HashMap;
use std::path::PathBuf;

use vesna_proto::{ContentHash, FileInfo};
use vesna_store::{JobQueue, Library};

use crate::context::Context;
use crate::{Announcement, Resolution};

pub(crate) struct FetchedCollections {
    /// What the sources of the running downloads have announced.
    announcements: HashMap<ContentHash, Announcement>,
    jobs: JobQueue,
}

impl FetchedCollections {
    pub(crate) fn new() -> Self {
        Self { announcements: HashMap::new(), jobs: JobQueue::new("collection", 1) }
    }

    pub(crate) fn handle_started(&mut self, file: &FileInfo) {
        self.announcements.extend(Announcement::from_file(file).map(|found| (found.hash, found)));
    }

    pub(crate) fn remove_announcement(&mut self, hash: &ContentHash) {
        self.announcements.remove(hash);
    }

    /// Keeps the collection `content` of `directory`.
    pub(crate) fn keep_collection(
        &mut self,
        context: &Context,
        directory: PathBuf,
        content: Vec<u8>,
    ) {
        let announcement = self.announcements.remove(&ContentHash::from_content(&content));
        self.submit_job(context, move |library| {
            library.keep_fetched_collection(&directory, &content, announcement.as_ref())?;
            library.complete_follows(None)
        });
    }

    /// Erases the collections that are in none of `directories`, unless their files are shared.
    pub(crate) fn retain_directories(&self, context: &Context, directories: Vec<PathBuf>) {
        self.submit_job(context, move |library| library.retain_fetched_collections(&directories));
    }

    /// Records `resolution` off the loop, and then passes `notify` whether it is stored.
    /// `checked_hash` is the downloaded edition that it has checked, which a followed link then gets.
    pub(crate) fn record_resolution(
        &self,
        context: &Context,
        resolution: Resolution,
        checked_hash: Option<ContentHash>,
        notify: impl FnOnce(bool) + Send + 'static,
    ) {
        self.submit_job(context, move |library| {
            library.record_resolution(&resolution);
            let result =
                library.save_resolutions().and_then(|()| library.complete_follows(checked_hash));
            notify(result.is_ok());
            Ok(())
        });
    }

    /// Calls `notify` when the library has erased the collections and the names of the deleted
    /// downloads. After a failure, the library goes on trying.
    pub(crate) fn erase_deleted_files(
        &self,
        context: &Context,
        notify: impl FnOnce() + Send + 'static,
    ) {
        self.submit_job(context, move |library| {
            let result = library.erase_deleted_files();
            notify();
            result
        });
    }

    fn submit_job(
        &self,
        context: &Context,
        job: impl FnOnce(&Library) -> Result<(), vesna_store::Error> + Send + 'static,
    ) {
        let library = context.protocol.storage().library().clone();
        self.jobs.submit((), move || {
            if let Err(error) = job(&library) {
                tracing::warn!(cause = ?error.kind(), "cannot save the fetched collections");
            }
        });
    }
}
