//! The commands and events of shares and of the files in them.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use vesna_proto::ContentHash;
use vesna_store::{JobQueue, Progress};

use crate::channel::{Publisher, Responder, Subscription, create_subscription};
use crate::context::Context;
use crate::error::check_path;
use crate::error::downloads::DownloadCommandError;
use crate::{Error, LibraryFile, ShareOptions, ShareProgress, ShareRemoval};

pub(crate) struct Library {
    /// The subscribers to the progress of each share that is being indexed.
    share_publishers: Vec<(PathBuf, Publisher<ShareProgress>)>,
    /// Runs the queries that read the disk, or all of the library.
    jobs: JobQueue,
}

impl Default for Library {
    fn default() -> Self {
        Self { share_publishers: Vec::new(), jobs: JobQueue::new("library", 1) }
    }
}

impl Library {
    pub(crate) fn add_share(
        &mut self,
        context: &Context,
        path: &Path,
        options: ShareOptions,
    ) -> Result<Subscription<ShareProgress>, Error> {
        check_path(path, "share")?;
        Ok(self.subscribe(context.protocol.storage().library().add_share(path, options)?))
    }

    pub(crate) fn accept_changes(
        &mut self,
        context: &Context,
        path: &Path,
    ) -> Result<Subscription<ShareProgress>, Error> {
        check_path(path, "share")?;
        Ok(self.subscribe(context.protocol.storage().library().accept_changes(path)?))
    }

    fn subscribe(&mut self, share_path: PathBuf) -> Subscription<ShareProgress> {
        let (publisher, subscription) = create_subscription();
        self.share_publishers.push((share_path, publisher));
        subscription
    }

    pub(crate) fn remove_share(
        &mut self,
        context: &Context,
        path: &Path,
    ) -> Result<ShareRemoval, Error> {
        check_path(path, "share")?;
        let library = context.protocol.storage().library();
        let removal = library.remove_share(path)?;
        let shares = library.list_shares();
        self.share_publishers.retain(|(path, _)| shares.iter().any(|share| share.path == *path));
        Ok(removal)
    }

    /// Runs `query` off the loop, and sends its result to `responder`.
    pub(crate) fn run_query<T: Send + 'static>(
        &mut self,
        context: &Context,
        responder: Responder<T>,
        query: impl FnOnce(&Arc<vesna_store::Library>) -> Result<T, Error> + Send + 'static,
    ) {
        let library = context.protocol.storage().library().clone();
        self.jobs.submit((), move || responder.send(query(&library)));
    }

    pub(crate) fn find_file(
        &self,
        context: &Context,
        hash: &ContentHash,
    ) -> Result<LibraryFile, Error> {
        context
            .protocol
            .storage()
            .find_file(hash)
            .ok_or_else(|| DownloadCommandError::FileNotHeld.into())
    }

    pub(crate) fn handle_share_progress(&mut self, path: &Path, progress: Progress, is_done: bool) {
        let report = ShareProgress {
            path: path.to_owned(),
            indexed_file_count: progress.indexed_file_count,
            total_file_count: progress.total_file_count,
            hashed_bytes: progress.hashed_bytes,
            total_bytes: progress.total_bytes,
            skipped_file_count: progress.skipped_file_count,
            is_done,
        };
        self.share_publishers.retain(|(share_path, publisher)| {
            share_path != path || (publisher.send(report.clone()) && !is_done)
        });
    }
}
