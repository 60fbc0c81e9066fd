//! Reads `requests.vesna`, in which releases up to 0.2.1 kept every request and its file.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use serde_json::{Value, json};
use vesna_downloads::{
    CollectionOrigin, DownloadState, EditionRank, Label, Membership, SavedFile, Selection,
    path_format,
};
use vesna_proto::{ContentHash, Tags};
use vesna_store::{DocumentFormat, Error};

use crate::old::OldFiles;

/// Version 3 only added fields to version 2.
const FORMAT: DocumentFormat = DocumentFormat::new("requests", &[migrate_version_1, Some]);

#[derive(Default, Deserialize)]
pub(crate) struct OldRequests {
    pub(crate) last_id: u64,
    pub(crate) requests: Vec<OldRequest>,
    #[serde(default)]
    pub(crate) environment: Environment,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct Environment {
    /// The canonical path that the data directory had. Releases up to 0.2.0 stored none.
    #[serde(with = "path_format::optional")]
    pub(crate) data_directory: Option<PathBuf>,
}

/// A request for a file, for a collection, or for one of its files.
#[derive(Deserialize)]
pub(crate) struct OldRequest {
    pub(crate) id: u64,
    pub(crate) hash: ContentHash,
    #[serde(default, with = "path_format::optional")]
    pub(crate) output_path: Option<PathBuf>,
    #[serde(default, with = "path_format::optional")]
    pub(crate) mount_point: Option<PathBuf>,
    pub(crate) label: Label,
    pub(crate) tags: Option<Box<Tags>>,
    pub(crate) state: DownloadState,
    pub(crate) verified_bytes: u64,
    /// It may have a reason that no longer exists.
    pub(crate) failure: Option<Value>,
    pub(crate) file: Option<SavedFile>,
    pub(crate) selection: Option<Selection>,
    pub(crate) other_selection: Option<Selection>,
    #[serde(default)]
    pub(crate) fallbacks: Vec<Fallback>,
    pub(crate) edition_rank: Option<Box<EditionRank>>,
    pub(crate) collection: Option<OldCollection>,
    pub(crate) member_of: Option<Membership>,
    #[serde(default)]
    pub(crate) is_hidden: bool,
    #[serde(default)]
    pub(crate) is_retracted: bool,
}

#[derive(Deserialize)]
pub(crate) struct Fallback {
    pub(crate) link: String,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct OldCollection {
    #[serde(with = "path_format")]
    pub(crate) directory: PathBuf,
    pub(crate) publisher_key: Option<String>,
    pub(crate) serial: u64,
    pub(crate) origin: CollectionOrigin,
    pub(crate) is_superseded: bool,
    pub(crate) listed_file_count: usize,
    pub(crate) is_directory_deleted: bool,
    /// The fingerprints of the paths whose files have vanished without a command.
    pub(crate) lost_paths: BTreeSet<u64>,
    /// The fingerprints of the paths that were cancelled when the collection left the list.
    pub(crate) cancelled_fingerprints: BTreeSet<u64>,
    /// Whether `lost_paths` stands for every path that has no request.
    pub(crate) lacks_only_lost_files: bool,
    /// Whether the request's selections have yet to be applied.
    pub(crate) is_reloading: bool,
    pub(crate) needs_lookup: bool,
}

/// Reads the requests, with the paths that their files have now if the data directory has moved.
pub(crate) fn read(directory: &impl OldFiles) -> Result<OldRequests, Error> {
    let mut document: OldRequests = directory.load(FORMAT)?.unwrap_or_default();
    if let Some(old_directory) = document.find_old_directory(directory.path()) {
        for request in &mut document.requests {
            let paths = (request.output_path.iter_mut())
                .chain(request.file.iter_mut().map(|file| &mut file.path))
                .chain(request.collection.iter_mut().map(|collection| &mut collection.directory));
            paths.for_each(|path| relocate_path(path, &old_directory, directory.path()));
        }
        document.environment.data_directory = Some(old_directory);
    }
    Ok(document)
}

impl OldRequests {
    /// Without a stored path, a missing download that is now in `directory` shows the old one.
    fn find_old_directory(&self, directory: &Path) -> Option<PathBuf> {
        if self.environment.data_directory.is_some() {
            return self.environment.data_directory.clone();
        }
        let mut paths =
            self.requests.iter().filter_map(|request| Some(&request.file.as_ref()?.path));
        if paths
            .clone()
            .any(|path| path.canonicalize().is_ok_and(|path| path.starts_with(directory)))
        {
            return None;
        }
        paths.find_map(|path| {
            let mut absent_directories = path.ancestors().skip(2).take_while(|old| !old.exists());
            let has_moved = |old: &&Path| {
                path.strip_prefix(old).is_ok_and(|rest| directory.join(rest).is_file())
            };
            absent_directories.find(has_moved).map(Into::into)
        })
    }
}

/// Moves `path` from `old_directory` to `directory`, unless its file was left behind.
pub(crate) fn relocate_path(path: &mut PathBuf, old_directory: &Path, directory: &Path) {
    let Ok(relative_path) = path.strip_prefix(old_directory) else { return };
    let mut new_path = directory.join(relative_path);
    if path.to_string_lossy().ends_with(std::path::is_separator) {
        new_path.push("");
    }
    if new_path.exists() || !path.exists() {
        *path = new_path;
    }
}

/// Version 1 had an object of requests by ID, each with the API's download in it.
fn migrate_version_1(document: Value) -> Option<Value> {
    let requests = document["requests"].as_object()?.values().map(|request| {
        let download = &request["download"];
        let state = &download["state"];
        let file = (state == "completed").then(|| {
            json!({ "path": download["path"], "size": download["verified_bytes"], "directory_count": 0 })
        });
        let name = download["name"].as_str().unwrap_or_default();
        json!({
            "id": download["id"],
            "hash": download["hash"],
            "output_path": request["output_path"],
            "label": { "name": name, "directory": "", "size": download["size"] },
            "state": state,
            "verified_bytes": download["verified_bytes"],
            "failure": download["failure"],
            "file": file,
        })
    });
    Some(json!({ "last_id": document["last_id"], "requests": requests.collect::<Value>() }))
}
