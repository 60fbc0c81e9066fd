//! Refuses at once a destination that would fail only after the transfer.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use vesna_downloads::NewRequest;
use vesna_proto::ContentHash;
use vesna_store::{Library, OutputKind};

use super::DownloadDriver;
use super::jobs::JobKind;
use crate::channel::Responder;
use crate::context::Context;
use crate::documents::Document;
use crate::error::check_path;
use crate::error::downloads::DownloadCommandError;
use crate::{Download, Error};

impl DownloadDriver {
    /// Replies when the destinations of `requests` are checked, and the requests are stored.
    pub(crate) fn start_downloads(
        &mut self,
        context: &Context,
        requests: Vec<NewRequest>,
        responder: Responder<Vec<Download>>,
    ) {
        let new_requests = requests.iter().filter(|request| !self.machine.is_requested(request));
        let outputs =
            new_requests.map(|request| (request.hash, request.output_path.clone())).collect();
        let store = context.protocol.storage();
        let (library, check_output) = (store.library().clone(), store.create_output_check());
        let check = move || check_outputs(outputs, &library, check_output);
        self.jobs.submit(JobKind::Destinations, check, |downloads, context, files| {
            let result = files.and_then(|files| downloads.add_requests(context, requests, files));
            context.documents.reply_after_save(context.now, Document::Downloads, responder, result);
        });
    }

    /// `files` are the new output paths among `requests` that name a file.
    fn add_requests(
        &mut self,
        context: &mut Context,
        requests: Vec<NewRequest>,
        files: Vec<(ContentHash, PathBuf)>,
    ) -> Result<Vec<Download>, Error> {
        let mut paths = HashSet::new();
        for (hash, path) in files {
            if !paths.insert(path.clone()) || self.machine.is_output_path_taken(hash, &path) {
                return Err(DownloadCommandError::OutputPathRequested { path }.into());
            }
        }
        let ids = self.machine.start_requests(context.time, requests)?;
        self.run_actions(context);
        self.get_downloads(context, &ids)
    }
}

/// Returns those of `outputs` that name a file.
fn check_outputs(
    outputs: Vec<(ContentHash, Option<PathBuf>)>,
    library: &Library,
    check_output: impl Fn(Option<&Path>) -> Result<OutputKind, vesna_store::Error>,
) -> Result<Vec<(ContentHash, PathBuf)>, Error> {
    let (mut directories, mut files) = (HashSet::new(), Vec::new());
    for (hash, path) in outputs {
        if directories.contains(&path) {
            continue;
        }
        path.as_deref().map_or(Ok(()), |path| check_path(path, "output path"))?;
        match (check_output(path.as_deref())?, path) {
            (OutputKind::File, Some(path)) => {
                if path.symlink_metadata().is_ok() && !is_held_at(library, &hash, &path) {
                    return Err(DownloadCommandError::OutputPathExists { path }.into());
                }
                files.push((hash, path));
            }
            (_, path) => _ = directories.insert(path),
        }
    }
    Ok(files)
}

fn is_held_at(library: &Library, hash: &ContentHash, path: &Path) -> bool {
    let copies = library.list_copies(hash);
    path.canonicalize().is_ok_and(|path| copies.iter().any(|copy| copy.path == path))
}
