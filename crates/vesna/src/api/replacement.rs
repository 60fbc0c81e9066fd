//! Moves a request from an edition that nobody provides any more to its successor.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use axum::Json;
use serde::{Deserialize, Serialize};
use vesna_node::{
    ContentHash, Download, DownloadState, EditionFallback, EditionListing, EditionRank,
    FallbackSelection, Link, NewRequest, Removal, Selection,
};

use super::error::ApiError;
use super::routes::{App, Input, JsonResult};
use super::types::DownloadItem;

/// How long a request waits for the list of its edition, before a newer one is looked up.
const LIST_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The wait between two lookups doubles from the first to the second.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(5);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(300);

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
    let ReplacementRequest { id, link, hashes } = request;
    let link = link.parse::<Link>()?.into_stable()?.to_string();
    let fallback = EditionFallback { link, selection: FallbackSelection::Hashes(hashes) };
    // The task goes on if the client disconnects.
    let task = tokio::spawn(async move {
        let is_new = app.node.add_edition_fallback(id, fallback.clone()).await?;
        let result = run_replacement(&app, id, fallback.clone()).await;
        if is_new && !matches!(result, Ok(Some(_))) && awaits_collection(&app, id).await {
            tokio::spawn(repeat_replacement(app, id, fallback));
        }
        result
    });
    Ok(Json(task.await.unwrap_or(Ok(None))?))
}

/// Starts `requests`. Each that has one of `ranks` follows its link until its collection arrives.
pub(super) async fn start_with_fallbacks(
    app: &App,
    mut requests: Vec<NewRequest>,
    ranks: Vec<Option<Box<EditionRank>>>,
) -> Result<Vec<Download>, ApiError> {
    for (request, rank) in requests.iter_mut().zip(ranks) {
        request.stable_link = rank.as_ref().map(|rank| rank.link.clone());
        request.edition_rank = rank;
    }
    if requests.iter().all(|request| request.stable_link.is_none()) {
        return Ok(app.node.start_downloads(requests).await?);
    }
    let earlier_fallbacks = app.node.list_edition_fallbacks().await?;
    let downloads = app.node.start_downloads(requests).await?;
    let fallbacks = app.node.list_edition_fallbacks().await?.into_iter();
    for (id, fallback) in fallbacks.filter(|entry| !earlier_fallbacks.contains(entry)) {
        if downloads.iter().any(|download| download.id == id) {
            tokio::spawn(repeat_replacement(app.clone(), id, fallback));
        }
    }
    Ok(downloads)
}

/// Continues the replacements that were pending when the node stopped.
pub(super) async fn resume_replacements(app: App) {
    for (id, fallback) in app.node.list_edition_fallbacks().await.unwrap_or_default() {
        tokio::spawn(repeat_replacement(app.clone(), id, fallback));
    }
}

async fn awaits_collection(app: &App, id: u64) -> bool {
    let download = app.node.get_download(id).await;
    download.is_ok_and(|download| download.collection.is_none() && !download.state.is_finished())
}

async fn has_fallback(app: &App, id: u64, fallback: &EditionFallback) -> bool {
    let fallbacks = app.node.list_edition_fallbacks().await;
    fallbacks.is_ok_and(|fallbacks| fallbacks.contains(&(id, fallback.clone())))
}

async fn repeat_replacement(app: App, id: u64, fallback: EditionFallback) {
    let mut delay = MIN_RETRY_DELAY;
    while awaits_collection(&app, id).await && has_fallback(&app, id, &fallback).await {
        // A lookup fails while the node or the publisher is offline.
        let _ = run_replacement(&app, id, fallback.clone()).await;
        tokio::time::sleep(delay).await;
        delay = MAX_RETRY_DELAY.min(2 * delay);
    }
}

async fn run_replacement(
    app: &App,
    id: u64,
    fallback: EditionFallback,
) -> Result<Option<EditionListing>, ApiError> {
    let EditionFallback { link, selection } = fallback.clone();
    let link = link.parse::<Link>()?.into_stable()?;
    let is_waiting = |download: &Download| {
        download.collection.is_none() && download.state == DownloadState::Running
    };
    let deadline = Instant::now() + LIST_TIMEOUT;
    while Instant::now() < deadline {
        tokio::time::sleep(POLL_INTERVAL).await;
        if !is_waiting(&app.node.get_download(id).await?) {
            return Ok(None);
        }
    }
    let FallbackSelection::Hashes(hashes) = selection else {
        let resolved = app.node.resolve_link(link).await?;
        let hash = resolved.require_checked_collection()?.hash;
        app.node.replace_requested_edition(id, hash, resolved.to_edition_rank()).await?;
        return Ok(None);
    };
    let newest = app.node.show_collection(Link::Stable(link)).await?;
    let downloads = app.node.list_downloads().await?;
    let is_due = match downloads.iter().find(|download| download.id == id) {
        Some(old) => {
            // During the lookup, the user may have opened the newest edition and deleted it.
            let is_listed = downloads.iter().any(|download| download.hash == newest.hash);
            is_waiting(old)
                && old.hash != newest.hash
                && (is_listed || has_fallback(app, id, &fallback).await)
        }
        // The task for another selection of the same request has replaced it.
        None => downloads.iter().any(|download| download.hash == newest.hash && download.id > id),
    };
    if !is_due || app.node.is_older_edition(id, newest.hash, fallback.link).await? {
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
