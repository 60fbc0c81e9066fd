//! The routes of searches, and of the order of a series.
#![expect(missing_docs, reason = "docs/internals/api.md describes the fields")]

use std::ops::Not;
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, Path};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use vesna_node::{ContentHash, ContentLink, Link, NextEpisode, SearchOptions, StableLink};

use super::content::find_media_type;
use super::error::ApiError;
use super::handler::{App, AppRouter, Input, JsonResult, stream_lines};

/// The longest search, in seconds. Hits are not accepted for longer.
pub const MAX_SEARCH_TIMEOUT_S: f64 = 60.0;

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SearchRequest {
    pub query: String,
    pub timeout_s: Option<f64>,
    #[serde(default, skip_serializing_if = "Not::not")]
    pub progress: bool,
    #[serde(default, skip_serializing_if = "Not::not")]
    pub more: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub search_id: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PastedText {
    pub text: String,
}

#[derive(Default, Serialize, Deserialize)]
pub struct LinkList {
    pub links: Vec<ContentLink>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stable_links: Vec<StableLink>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct LinkedFile {
    hash: ContentHash,
    #[serde(default)]
    directory: String,
    #[serde(default)]
    name: String,
}

#[derive(Serialize)]
pub(super) struct FormattedLink {
    link: String,
}

/// Holds some thousands of links.
const MAX_PASTED_BODY_LEN: usize = 1 << 20;

pub(super) fn build_router() -> AppRouter {
    Router::new()
        .route("/api/search", post(start_search))
        .route("/api/links", post(find_links).layer(DefaultBodyLimit::max(MAX_PASTED_BODY_LEN)))
        .route("/api/links/format", post(format_link))
        .route("/api/downloads/{id}/next", get(find_next_episode))
}

pub(super) async fn find_next_episode(
    app: App,
    Path(id): Path<u64>,
) -> JsonResult<Option<NextEpisode>> {
    let current = app.node.get_download(id).await?;
    let mut downloads = app.node.list_downloads().await?;
    downloads.retain(|download| download.name.as_deref().and_then(find_media_type).is_some());
    let find_episode = move || vesna_node::find_next_episode(&current, &downloads);
    Ok(Json(tokio::task::spawn_blocking(find_episode).await.map_err(ApiError::io)?))
}

pub(super) async fn find_links(Input(pasted): Input<PastedText>) -> JsonResult<LinkList> {
    let mut list = LinkList::default();
    for link in Link::find_all(&pasted.text)? {
        match link {
            Link::Content(link) => list.links.push(link),
            Link::Stable(link) => list.stable_links.push(link),
        }
    }
    Ok(Json(list))
}

pub(super) async fn format_link(Input(file): Input<LinkedFile>) -> Json<FormattedLink> {
    let link = ContentLink::from_path(file.hash, &file.directory, &file.name).to_string();
    Json(FormattedLink { link })
}

async fn start_search(app: App, Input(search): Input<SearchRequest>) -> Result<Response, ApiError> {
    let options = search.to_options()?;
    Ok(stream_lines(app.node.start_search(search.query, options).await?))
}

impl SearchRequest {
    pub(super) fn to_options(&self) -> Result<SearchOptions, ApiError> {
        if let Some(timeout_s) = self.timeout_s
            && !(timeout_s > 0.0 && timeout_s <= MAX_SEARCH_TIMEOUT_S)
        {
            return Err(ApiError::invalid_input(format!(
                "the timeout must be above 0 and at most {MAX_SEARCH_TIMEOUT_S} s, but is {timeout_s}"
            )));
        }
        Ok(SearchOptions {
            timeout: self.timeout_s.map(Duration::from_secs_f64),
            is_continuation: self.more,
            search_id: self.search_id,
            reports_progress: self.progress,
            is_network_only: false,
        })
    }
}
