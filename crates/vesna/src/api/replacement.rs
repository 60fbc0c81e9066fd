//! Moves a request from an edition that nobody provides any more to its successor.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use axum::Json;
use serde::{Deserialize, Serialize};
use vesna_node::{ContentHash, Download, EditionListing, Link, Removal, Selection};

use super::error::ApiError;
use super::routes::{App, Input, JsonResult};
use super::types::DownloadItem;

/// How long a request waits for the list of its edition, before a newer one is looked up.
const LIST_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ReplacementRequest {
    id: u64,
    link: String,
    hashes: Option<Vec<ContentHash>>,
}

pub(super) async fn replace_edition(
    app: App,
    Input(request): Input<ReplacementRequest>,
) -> JsonResult<Option<EditionListing>> {
    // The task goes on if the client disconnects.
    let result = tokio::spawn(run_replacement(app, request)).await;
    Ok(Json(result.unwrap_or(Ok(None))?))
}

async fn run_replacement(
    app: App,
    ReplacementRequest { id, link, hashes }: ReplacementRequest,
) -> Result<Option<EditionListing>, ApiError> {
    let link = Link::Stable(link.parse::<Link>()?.into_stable()?);
    let is_waiting = |download: &Download| {
        download.collection.is_none() && download.state == vesna_node::DownloadState::Running
    };
    let deadline = Instant::now() + LIST_TIMEOUT;
    while Instant::now() < deadline {
        tokio::time::sleep(POLL_INTERVAL).await;
        if !is_waiting(&app.node.get_download(id).await?) {
            return Ok(None);
        }
    }
    let newest = app.node.show_collection(link).await?;
    let downloads = app.node.list_downloads().await?;
    let is_due = match downloads.iter().find(|download| download.id == id) {
        Some(old) => is_waiting(old) && old.hash != newest.hash,
        // The task for another selection of the same request has replaced it.
        None => downloads.iter().any(|download| download.hash == newest.hash && download.id > id),
    };
    if !is_due {
        return Ok(None);
    }
    let selection = hashes.map_or(Selection::All, |hashes| select_hashes(&newest, &hashes));
    if !matches!(&selection, Selection::Paths(paths) if paths.is_empty()) {
        let item = DownloadItem {
            hash: newest.hash.to_string(),
            name: Some(format!("{}{}", newest.title, vesna_store::COLLECTION_SUFFIX)),
            members: Some(selection),
            ..DownloadItem::default()
        };
        app.node.start_downloads(vec![item.into_request(None)?]).await?;
    }
    // The request may have left the list already.
    let _ = app.node.remove_downloads(vec![id], Removal::DeleteIfNew).await;
    Ok(Some(newest))
}

/// Selects one path for each of `hashes` that `listing` has not retracted.
fn select_hashes(listing: &EditionListing, hashes: &[ContentHash]) -> Selection {
    let files = listing.files.iter().filter(|file| !file.is_retracted);
    let paths: HashMap<_, _> = files.map(|file| (file.member.hash, &file.member.path)).collect();
    Selection::Paths(hashes.iter().filter_map(|hash| paths.get(hash).copied().cloned()).collect())
}
