//! The commands and events of shares and of the files in them.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use vesna_store::JobQueue;

use crate::channel::{Responder, Subscription, create_subscription};
use crate::context::Context;
use crate::{Error, ShareProgress, ShareRemoval};

pub(crate) struct Library {
    /// Runs the queries that read the disk, or all of the library.
    jobs: JobQueue,
    /// Runs the commands that change the shares, so that no query delays a withdrawal.
    commands: JobQueue,
    /// Reads withdrawn files, so that this delays neither a query nor a command.
    sketches: JobQueue,
}

impl Default for Library {
    fn default() -> Self {
        Self {
            jobs: JobQueue::new("library", 1),
            commands: JobQueue::new("shares", 1),
            sketches: JobQueue::new("sketch", 1),
        }
    }
}

impl Library {
    /// Runs `command` off the loop, and sends its result to `responder`.
    pub(crate) fn run_command<T: Send + 'static>(
        &mut self,
        context: &Context,
        responder: Responder<T>,
        command: impl FnOnce(&vesna_store::Library) -> Result<T, Error> + Send + 'static,
    ) {
        let library = context.protocol.storage().library().clone();
        self.commands.submit((), move || responder.send(command(&library)));
    }

    /// Reads the files of `removal` off the loop until `deadline`, and sends it to `responder`.
    pub(crate) fn store_sketches(
        &mut self,
        context: &Context,
        responder: Responder<ShareRemoval>,
        mut removal: ShareRemoval,
        deadline: Instant,
    ) {
        let library = context.protocol.storage().library().clone();
        self.sketches.submit((), move || {
            let files = std::mem::take(&mut removal.unsketched_files);
            removal.unread_count = library.store_sketches(files, deadline);
            responder.send(Ok(removal))
        });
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
}

/// Returns the progress of the share at `path`, until it is indexed or removed.
pub(crate) fn subscribe_to_share(
    library: &vesna_store::Library,
    path: PathBuf,
) -> Subscription<ShareProgress> {
    let (publisher, subscription) = create_subscription();
    library.observe_share(&path.clone(), move |progress, is_done| {
        publisher.send(ShareProgress {
            path: path.clone(),
            indexed_file_count: progress.indexed_file_count,
            total_file_count: progress.total_file_count,
            hashed_bytes: progress.hashed_bytes,
            total_bytes: progress.total_bytes,
            skipped_file_count: progress.skipped_file_count,
            is_done,
        })
    });
    subscription
}
