//! The route of the directory picker.
#![expect(missing_docs, reason = "docs/api.md describes the fields")]

use std::path::PathBuf;
use std::{fs, io};

use axum::extract::Query;
use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use vesna_node::ErrorKind;

use super::error::ApiError;
use super::routes::{AppRouter, JsonResult, resolve_path};

#[derive(Serialize, Deserialize)]
pub struct DirectoryList {
    pub path: PathBuf,
    pub parent: Option<PathBuf>,
    pub directories: Vec<DirectoryEntry>,
}

#[derive(Serialize, Deserialize)]
pub struct DirectoryEntry {
    pub name: String,
    pub path: PathBuf,
}

pub(super) fn build_router() -> AppRouter {
    Router::new().route("/api/directories", get(list_directories))
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct DirectoryQuery {
    path: String,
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

/// Lists the subdirectories of `path`, but for hidden ones and those that JSON cannot name.
fn read_directories(path: &std::path::Path) -> io::Result<DirectoryList> {
    let mut directories = Vec::new();
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        let Ok(name) = entry.file_name().into_string() else { continue };
        if !name.starts_with('.') && !entry.file_type()?.is_file() && entry.path().is_dir() {
            directories.push(DirectoryEntry { name, path: entry.path() });
        }
    }
    directories.sort_by_cached_key(|entry| entry.name.to_lowercase());
    Ok(DirectoryList { path: path.into(), parent: path.parent().map(PathBuf::from), directories })
}
