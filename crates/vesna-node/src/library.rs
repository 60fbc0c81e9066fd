//! The commands and events of shares and of the files in them.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, mpsc};

use serde::{Deserialize, Serialize};
use vesna_store::{
    Acceptance, CommandClient, IndexProgress, JobQueue, Preview, ShareOptions, ShareRemoval,
    Suspension,
};

use crate::Error;
use crate::channel::{Responder, Subscription, SubscriptionSender, create_subscription};
use crate::context::Context;

/// An item of [`crate::Handle::add_share`]. The last one has `is_done` or `error`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareProgress {
    /// The path that the command names. It is canonical in the item with `is_done`.
    pub path: PathBuf,
    /// The files that are indexed. With `is_done`, those that are offered at and below `path`.
    pub indexed_file_count: u64,
    /// The files that were found.
    pub total_file_count: u64,
    /// The bytes that are hashed.
    pub hashed_bytes: u64,
    /// The bytes that need hashing.
    pub total_bytes: u64,
    /// The files that are left out for any [`crate::OmissionReason`].
    pub skipped_file_count: u64,
    /// The files that this command has accepted.
    pub accepted_file_count: u64,
    /// Whether the files are accepted and searchable.
    pub is_done: bool,
    /// With `is_done`, the value for [`ShareOptions::command_id`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub command_id: Option<u64>,
    /// Why the command has failed after it began to read the files.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<Error>,
}

pub(crate) struct Library {
    /// Runs the queries that read the disk, or all of the library. A withdrawal needs some of them,
    /// so none may wait for a scan or walk a directory.
    jobs: JobQueue,
    /// Prepares the previews in the order of their requests, since only the last can be confirmed.
    previews: JobQueue,
    /// Runs the commands that end an offer, so that no query or acceptance delays them.
    commands: JobQueue,
    /// Stops serving the paths of the removals in `commands`, which may wait for a transaction.
    suspensions: JobQueue,
}

impl Default for Library {
    fn default() -> Self {
        Self {
            jobs: JobQueue::new("library", 1),
            previews: JobQueue::new("plan", 1),
            commands: JobQueue::new("shares", 1),
            suspensions: JobQueue::new("suspend", 1),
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

    /// Stops serving the absolute `path` at once, and withdraws it after the earlier commands.
    pub(crate) fn remove_share(
        &mut self,
        context: &Context,
        responder: Responder<ShareRemoval>,
        path: PathBuf,
    ) {
        let (sender, receiver) = mpsc::channel();
        let library = context.protocol.storage().library().clone();
        let suspended_path = path.clone();
        self.suspensions.submit((), move || {
            let _ = sender.send(library.suspend_path(&suspended_path));
            library.announce_suspension();
        });
        self.run_command(context, responder, move |library| {
            let suspension = receiver.recv();
            let result = library.remove_displayed_path(&path);
            suspension.into_iter().for_each(Suspension::finish);
            Ok(result?)
        });
    }

    /// Prepares the preview of the absolute `path` off the loop, and sends it to `responder`.
    pub(crate) fn preview_share(
        &mut self,
        context: &Context,
        responder: Responder<Preview>,
        path: PathBuf,
        options: ShareOptions,
    ) {
        let library = context.protocol.storage().library().clone();
        let prepare = move || Ok(library.preview_share(&path, options)?);
        self.previews.submit((), move || responder.send(prepare()));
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

type ProgressResponse = (Responder<Subscription<ShareProgress>>, Subscription<ShareProgress>);

/// Sends the progress of one command to its subscriber.
struct ProgressStream {
    path: PathBuf,
    sender: SubscriptionSender<ShareProgress>,
    /// The response that precedes the first item.
    unanswered: Mutex<Option<ProgressResponse>>,
}

impl ProgressStream {
    fn take_unanswered(&self) -> Option<ProgressResponse> {
        self.unanswered.lock().ok().and_then(|mut slot| slot.take())
    }

    fn send_item(&self, item: ShareProgress) {
        if let Some((responder, subscription)) = self.take_unanswered() {
            responder.send(Ok(subscription));
        }
        // The command decides whether it goes on without a subscriber.
        let _ = self.sender.send(item);
    }
}

impl CommandClient for ProgressStream {
    fn report_progress(&self, progress: IndexProgress) {
        self.send_item(convert_progress(self.path.clone(), progress));
    }

    fn is_disconnected(&self) -> bool {
        self.sender.is_disconnected()
    }
}

/// Runs `accept`, which may hash for hours. `responder` gets an error that precedes all progress,
/// and otherwise the stream of the progress and the result.
pub(crate) fn run_acceptance(
    path: PathBuf,
    responder: Responder<Subscription<ShareProgress>>,
    accept: impl FnOnce(&dyn CommandClient) -> Result<Acceptance, vesna_store::Error>,
) {
    let (sender, subscription) = create_subscription();
    let stream = ProgressStream {
        path: path.to_string_lossy().into_owned().into(),
        sender,
        unanswered: Mutex::new(Some((responder, subscription))),
    };
    match accept(&stream) {
        Ok(acceptance) => stream.send_item(ShareProgress {
            indexed_file_count: acceptance.offered.file_count,
            skipped_file_count: acceptance.skipped.values().sum(),
            accepted_file_count: acceptance.accepted.file_count,
            is_done: true,
            command_id: Some(acceptance.command_id),
            ..convert_progress(
                acceptance.path.to_string_lossy().into_owned().into(),
                acceptance.progress,
            )
        }),
        Err(error) => match stream.take_unanswered() {
            Some((responder, _)) => responder.send(Err(error.into())),
            None => stream.send_item(ShareProgress {
                path: stream.path.clone(),
                error: Some(error.into()),
                ..Default::default()
            }),
        },
    }
}

fn convert_progress(path: PathBuf, progress: IndexProgress) -> ShareProgress {
    ShareProgress {
        path,
        indexed_file_count: progress.indexed_file_count,
        total_file_count: progress.total_file_count,
        hashed_bytes: progress.hashed_bytes,
        total_bytes: progress.total_bytes,
        skipped_file_count: progress.skipped_file_count,
        ..ShareProgress::default()
    }
}
