//! The routes of searches.
#![expect(missing_docs, reason = "docs/api.md describes the fields")]

use std::time::Duration;

use axum::response::Response;
use axum::routing::post;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use vesna_node::ContentLink;

use super::error::ApiError;
use super::routes::{App, AppRouter, Input, JsonResult, stream_lines};

/// The duration of a search that names none, in seconds.
pub const DEFAULT_SEARCH_TIMEOUT_S: f64 = 10.0;

/// The longest search, in seconds. Hits are not accepted for longer.
pub const MAX_SEARCH_TIMEOUT_S: f64 = 60.0;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SearchRequest {
    pub query: String,
    pub timeout_s: Option<f64>,
}

#[derive(Serialize, Deserialize)]
pub struct PastedText {
    pub text: String,
}

#[derive(Serialize, Deserialize)]
pub struct LinkList {
    pub links: Vec<ContentLink>,
}

pub(super) fn build_router() -> AppRouter {
    Router::new().route("/api/search", post(start_search)).route("/api/links", post(find_links))
}

async fn find_links(Input(pasted): Input<PastedText>) -> JsonResult<LinkList> {
    Ok(Json(LinkList { links: ContentLink::find_all(&pasted.text)? }))
}

async fn start_search(app: App, Input(search): Input<SearchRequest>) -> Result<Response, ApiError> {
    let timeout_s = search.timeout_s.unwrap_or(DEFAULT_SEARCH_TIMEOUT_S);
    if !(timeout_s > 0.0 && timeout_s <= MAX_SEARCH_TIMEOUT_S) {
        return Err(ApiError::invalid_input(format!(
            "the timeout must be above 0 and at most {MAX_SEARCH_TIMEOUT_S} s, but is {timeout_s}"
        )));
    }
    Ok(stream_lines(app.node.start_search(search.query, Duration::from_secs_f64(timeout_s)).await?))
}
