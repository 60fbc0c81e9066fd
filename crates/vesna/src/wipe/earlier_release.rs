//! Lists the downloads of a node of release 0.2.0 that still runs after an upgrade.
//!
//! Its API does not tell a file that a request has created from the user's own, which a request has
//! found. So only a file whose timestamps show that it was created with its record is deleted.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::Deserialize;
use serde_json::Value;
use vesna_node::ContentHash;
use vesna_store::{ExpectedContent, RecordedFileList};

use crate::api::Client;

#[derive(Default, Deserialize)]
struct DownloadList {
    downloads: Vec<Download>,
}

#[derive(Deserialize)]
struct Download {
    hash: ContentHash,
    path: Option<PathBuf>,
    saved_at_unix_s: Option<u64>,
}

/// Returns the response of `GET /api/wipe`, completed from the node's list of downloads.
pub(crate) fn fetch_earlier_list(client: &Client) -> Result<RecordedFileList> {
    let mut response: Value = client.get("wipe")?;
    let files = response.get_mut("files").and_then(Value::as_array_mut).into_iter().flatten();
    for file in files.filter_map(Value::as_object_mut) {
        file.extend([("is_own".into(), false.into()), ("is_origin_unknown".into(), true.into())]);
    }
    let mut list: RecordedFileList = serde_json::from_value(response)?;
    let DownloadList { downloads } = client.get("downloads").unwrap_or_default();
    let downloads_by_path: HashMap<_, _> =
        downloads.iter().filter_map(|download| Some((download.path.as_ref()?, download))).collect();
    for recorded in &mut list.files {
        if let Some(download) = downloads_by_path.get(&recorded.file.path) {
            recorded.content = Some(ExpectedContent::from_hash(download.hash));
            recorded.is_origin_unknown = !download
                .saved_at_unix_s
                .is_some_and(|time| was_saved_at(&recorded.file.path, time));
        }
    }
    Ok(list)
}

/// Returns whether the file at `path` was written just before `unix_s`, and renamed just after it.
#[cfg(unix)]
fn was_saved_at(path: &Path, unix_s: u64) -> bool {
    use std::os::unix::fs::MetadataExt;

    const MAX_FLUSH_DURATION_S: u64 = 60;
    path.symlink_metadata().is_ok_and(|metadata| {
        let [modified_s, changed_s] = [metadata.mtime(), metadata.ctime()].map(i64::cast_unsigned);
        modified_s.abs_diff(unix_s) <= MAX_FLUSH_DURATION_S
            && (unix_s..=unix_s + MAX_FLUSH_DURATION_S).contains(&changed_s)
    })
}

/// Without a change time, no file is known to be a download.
#[cfg(not(unix))]
fn was_saved_at(_path: &Path, _unix_s: u64) -> bool {
    false
}
