//! Refuses at once a destination that would fail only after the transfer.

use std::collections::HashSet;
use std::path::Path;

use vesna_downloads::{Downloads, NewRequest};
use vesna_store::{OutputKind, Store};

use crate::Error;
use crate::error::check_path;
use crate::error::downloads::DownloadCommandError;

pub(super) fn check_destinations(
    downloads: &Downloads,
    store: &Store,
    requests: &[NewRequest],
) -> Result<(), Error> {
    let (mut directories, mut files) = (HashSet::new(), HashSet::new());
    for request in requests.iter().filter(|request| !downloads.is_requested(request)) {
        let path = request.output_path.as_deref();
        if directories.contains(&path) {
            continue;
        }
        path.map_or(Ok(()), |path| check_path(path, "output path"))?;
        match (store.check_output_path(path)?, path) {
            (OutputKind::File, Some(path)) => {
                if !files.insert(path) || downloads.is_output_path_taken(request.hash, path) {
                    return Err(
                        DownloadCommandError::OutputPathRequested { path: path.into() }.into()
                    );
                }
                if path.symlink_metadata().is_ok() && !is_held_at(store, request, path) {
                    return Err(DownloadCommandError::OutputPathExists { path: path.into() }.into());
                }
            }
            _ => _ = directories.insert(path),
        }
    }
    Ok(())
}

fn is_held_at(store: &Store, request: &NewRequest, path: &Path) -> bool {
    (store.find_file(&request.hash))
        .is_some_and(|held| path.canonicalize().is_ok_and(|path| path == held.path))
}
