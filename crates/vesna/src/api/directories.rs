//! Lists a directory for the page's picker.
#![expect(missing_docs, reason = "docs/internals/api.md describes the fields")]

use std::path::{Path, PathBuf};
use std::{fs, io};

use axum::extract::Query;
use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use vesna_node::ErrorKind;

use super::error::ApiError;
use super::handler::{AppRouter, JsonResult, resolve_path};

/// The most file names in a listing. They only help the user to recognize the directory.
const MAX_FILE_NAME_COUNT: usize = 100;

#[derive(Serialize, Deserialize)]
pub struct DirectoryList {
    pub path: PathBuf,
    pub parent: Option<PathBuf>,
    pub directories: Vec<DirectoryEntry>,
    pub file_names: Vec<String>,
    pub file_count: usize,
}

#[derive(Serialize, Deserialize)]
pub struct DirectoryEntry {
    pub name: String,
    pub path: PathBuf,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct DirectoryQuery {
    path: String,
}

pub(super) fn build_router() -> AppRouter {
    Router::new().route("/api/directories", get(list_directories))
}

async fn list_directories(Query(query): Query<DirectoryQuery>) -> JsonResult<DirectoryList> {
    let path =
        resolve_path("path", if query.path.is_empty() { "~" } else { &query.path }.as_ref())?;
    let list_directory = move || {
        read_directories(&path).map(Json).map_err(|cause| {
            let error =
                vesna_node::Error::from(vesna_store::Error::Io { action: "list", path, cause });
            let kind = if error.kind == ErrorKind::NotFound {
                error.kind
            } else {
                ErrorKind::InvalidInput
            };
            ApiError::from(vesna_node::Error { kind, ..error })
        })
    };
    tokio::task::spawn_blocking(list_directory).await.map_err(ApiError::io)?
}

/// Lists `path`, but for hidden names and for subdirectories that JSON cannot name.
fn read_directories(path: &Path) -> io::Result<DirectoryList> {
    // The user must see the directory that would be shared, and not a link to it.
    let path = path.canonicalize()?;
    let (mut directories, mut file_names) = (Vec::new(), Vec::new());
    for entry in fs::read_dir(&path)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.starts_with('.') {
            continue;
        }
        if entry.file_type()?.is_file() || !entry.path().is_dir() {
            file_names.push(name);
        } else if entry.file_name().to_str().is_some() {
            directories.push(DirectoryEntry { name, path: entry.path() });
        }
    }
    directories.sort_by_cached_key(|entry| entry.name.to_lowercase());
    file_names.sort_by_cached_key(|name| name.to_lowercase());
    let file_count = file_names.len();
    file_names.truncate(MAX_FILE_NAME_COUNT);
    let parent = path.parent().map(PathBuf::from);
    Ok(DirectoryList { path, parent, directories, file_names, file_count })
}
