//! The routes of `publish`.
#![expect(missing_docs, reason = "docs/internals/api.md describes the fields")]

use std::path::PathBuf;

use axum::routing::get;
use axum::{Json, Router};
use jiff::Zoned;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};
use vesna_node::{ContentHash, PublicationStatus, PublishOptions, PublishResult};

use super::handler::{App, AppRouter, Input, JsonResult, resolve_path};
use crate::typed_time::{find_zone, has_full_date, parse_time};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublishRequest {
    #[serde(with = "vesna_store::path_format")]
    pub path: PathBuf,
    pub at: Option<String>,
    pub time_zone: Option<String>,
    #[serde(default)]
    pub has_full_date: bool,
    pub title: Option<String>,
    #[serde(default)]
    pub accepts_flagged: bool,
    pub reviewed_hash: Option<ContentHash>,
}

#[derive(Serialize, Deserialize)]
pub struct PublicationList {
    pub publications: Vec<PublicationStatus>,
}

pub(super) fn build_router() -> AppRouter {
    Router::new().route("/api/publications", get(list_publications).post(publish_file))
}

async fn list_publications(app: App) -> JsonResult<PublicationList> {
    Ok(Json(PublicationList { publications: app.node.list_publications().await? }))
}

async fn publish_file(
    app: App,
    Input(request): Input<PublishRequest>,
) -> JsonResult<PublishResult> {
    let has_full_date = request.has_full_date || request.at.as_deref().is_some_and(has_full_date);
    let PublishRequest { path, at, time_zone, title, accepts_flagged, reviewed_hash, .. } = request;
    let mut now = Zoned::now();
    if let Some(name) = time_zone {
        now = now.with_time_zone(find_zone(&name).unwrap_or_else(TimeZone::unknown));
    }
    let time = at.map(|text| parse_time(&text, &now)).transpose()?;
    let release_unix_s = time.map(|time| time.timestamp().as_second().unsigned_abs());
    let options =
        PublishOptions { release_unix_s, has_full_date, title, accepts_flagged, reviewed_hash };
    Ok(Json(app.node.publish_file(resolve_path("path", &path)?, options).await?))
}
