//! Refuses at once a destination that would fail only after the transfer.

use std::collections::{HashMap, HashSet};
use std::hash::BuildHasher;
use std::path::{Path, PathBuf};

use vesna_downloads::NewRequest;
use vesna_proto::ContentHash;
use vesna_store::{DownloadRecords, Output, OutputKind};

use super::jobs::JobKind;
use super::{BATCH_LEN, DownloadDriver};
use crate::channel::Responder;
use crate::context::Context;
use crate::editions::to_edition_rank;
use crate::error::check_path;
use crate::error::downloads::DownloadCommandError;
use crate::{Download, Error};

impl DownloadDriver {
    /// Replies when the destinations of `requests` are checked, and the requests are stored.
    pub(crate) fn start_downloads(
        &mut self,
        context: &Context,
        mut requests: Vec<NewRequest>,
        responder: Responder<Vec<Download>>,
    ) {
        for request in &mut requests {
            self.resolve_collection_directory(request);
            let series = context.protocol.find_recent_series(request.hash);
            request.series = series.map(|series| self.series_hasher.hash_one(series));
            let link = request.stable_link.as_deref();
            let lookup =
                link.and_then(|link| context.resolver.find_recent_lookup(request.hash, link));
            request.edition_rank = lookup.map(to_edition_rank);
        }
        let repetition_flags =
            Vec::from_iter(requests.iter().map(|request| self.machine.is_requested(request)));
        let store = context.protocol.storage();
        let (records, check_path) = (store.download_records().clone(), store.create_output_check());
        let mount_points = self.machine.list_requested_mount_points();
        // Saving below the mount point of a waiting request would make its disk look present.
        let check_output = move |path: Option<&Path>| {
            for (mount_point, path) in mount_points.iter().filter_map(|own| Some(own).zip(path)) {
                vesna_store::check_mount_point(Some(mount_point), path)?;
            }
            check_path(path)
        };
        let check = move || check_outputs(requests, repetition_flags, &records, check_output);
        self.jobs.submit(JobKind::Destinations, check, |downloads, context, result| {
            let CheckedRequests { requests, files } = match result {
                Ok(checked) => checked,
                Err(error) => return responder.send(Err(error)),
            };
            let is_repeated =
                requests.iter().any(|request| downloads.machine.is_requested(request));
            let add_requests = |downloads: &mut Self, context: &mut Context| {
                let result = downloads.add_requests(context, requests, files);
                downloads.reply_after_commit(context, responder, result);
            };
            // The work of a repeated request depends on what has become of its files.
            if is_repeated {
                downloads.run_query(context, None, add_requests);
            } else {
                add_requests(downloads, context);
            }
        });
    }

    /// `files` are the new output paths among `requests` that name a file.
    fn add_requests(
        &mut self,
        context: &mut Context,
        mut requests: Vec<NewRequest>,
        files: Vec<(ContentHash, PathBuf)>,
    ) -> Result<Vec<Download>, Error> {
        let mut paths = HashSet::new();
        for (hash, path) in files {
            if !paths.insert(path.clone()) || self.machine.is_output_path_taken(hash, &path) {
                return Err(DownloadCommandError::OutputPathRequested { path }.into());
            }
        }
        self.machine.check_requests(&requests)?;
        let mut ids = Vec::with_capacity(requests.len());
        requests.reverse();
        while !requests.is_empty() {
            let start = requests.len().saturating_sub(BATCH_LEN);
            let batch = requests.drain(start..).rev().collect();
            requests.shrink_to_fit();
            ids.extend(self.machine.start_checked_requests(context.time, batch));
            self.run_actions(context);
        }
        self.get_downloads(context, &ids)
    }
}

struct CheckedRequests {
    requests: Vec<NewRequest>,
    /// The new output paths that name a file.
    files: Vec<(ContentHash, PathBuf)>,
}

/// Checks each of `requests` whose flag does not say that it is repeated. Records in the request
/// what its destination is now: a directory or a file, and on which disk.
fn check_outputs(
    mut requests: Vec<NewRequest>,
    repetition_flags: Vec<bool>,
    records: &DownloadRecords,
    check_output: impl Fn(Option<&Path>) -> Result<Output, vesna_store::Error>,
) -> Result<CheckedRequests, Error> {
    let mut files = Vec::new();
    let mut directories: HashMap<Option<PathBuf>, Output> = HashMap::new();
    for (request, is_repeated) in requests.iter_mut().zip(repetition_flags) {
        if !is_repeated {
            let path = request.output_path.clone();
            path.as_deref().map_or(Ok(()), |path| check_path(path, "output path"))?;
            let output = directories
                .get(&path)
                .cloned()
                .map_or_else(|| check_output(path.as_deref()), Ok)?;
            request.mount_point = output.mount_point.clone();
            match (output.kind, path) {
                (OutputKind::File, Some(path)) => {
                    if let Ok(metadata) = path.symlink_metadata()
                        && !records.has_content(&path, &request.hash, metadata.len())
                    {
                        return Err(DownloadCommandError::OutputPathExists { path }.into());
                    }
                    files.push((request.hash, path));
                }
                (_, path) => {
                    // The trailing separator marks an output path as a directory.
                    request.output_path = path.as_ref().map(|path| path.join(""));
                    directories.insert(path, output);
                }
            }
        }
    }
    Ok(CheckedRequests { requests, files })
}
