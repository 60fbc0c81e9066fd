//! The routes of downloads.
#![expect(missing_docs, reason = "docs/internals/api.md describes the fields")]

use std::collections::BTreeMap;
use std::path::PathBuf;

use axum::extract::{DefaultBodyLimit, Path};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Deserializer, Serialize, de};
use vesna_node::{
    ContentLink, CopyKind, DeleteOptions, DeletionPlan, Download, Label, Link, NewRequest,
    OtherCopy, Removal, Selection,
};

use super::error::ApiError;
use super::handler::{
    App, AppRouter, Input, JsonResult, LIST_BODY_LIMIT, resolve_path, stream_list,
};

/// The longest body of a route for many downloads, in bytes: 20,000 items of 800 bytes.
const MAX_BATCH_BODY_LEN: usize = 16 << 20;

/// The longest `name` and `directory`, in bytes. Both are stored with the request.
const MAX_LABEL_LEN: usize = 4096;

/// The fields of a search result that a download does not use.
const SEARCH_RESULT_FIELDS: &[&str] = &[
    "album",
    "artist",
    "collection",
    "date",
    "duration_s",
    "gap",
    "is_complete",
    "is_duplicate",
    "is_held",
    "other_names",
    "publisher",
    "rank",
    "source_count",
    "title",
];

/// One file or collection to fetch. A search result has these fields.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct DownloadItem {
    pub hash: String,
    pub name: Option<String>,
    pub directory: Option<String>,
    pub size: Option<u64>,
    pub members: Option<Selection>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stable_link: Option<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_default_name: bool,
    #[serde(flatten, skip_serializing, deserialize_with = "check_other_fields")]
    pub other_fields: (),
}

/// Refuses each field that neither a [`DownloadItem`] nor a search result has.
fn check_other_fields<'de, D: Deserializer<'de>>(deserializer: D) -> Result<(), D::Error> {
    let mut names = BTreeMap::<String, de::IgnoredAny>::deserialize(deserializer)?.into_keys();
    let unknown_name = names.find(|name| !SEARCH_RESULT_FIELDS.contains(&name.as_str()));
    unknown_name.map_or(Ok(()), |name| Err(de::Error::custom(format!("unknown field `{name}`"))))
}

#[derive(Serialize, Deserialize)]
pub struct DownloadRequest {
    #[serde(flatten)]
    pub item: DownloadItem,
    pub output: Option<PathBuf>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DownloadBatch {
    pub items: Vec<DownloadItem>,
    pub output: Option<PathBuf>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DownloadIds {
    pub ids: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct DownloadList {
    pub downloads: Vec<Download>,
}

impl IntoResponse for DownloadList {
    fn into_response(self) -> Response {
        stream_list("downloads", self.downloads).into_response()
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DownloadFilter {
    pub filter: String,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeleteRequest {
    pub ids: Vec<u64>,
    #[serde(flatten)]
    pub options: DeleteOptions,
}

#[derive(Serialize, Deserialize)]
pub struct OtherCopyList {
    pub copies: Vec<OtherCopy>,
}

pub(super) fn build_router() -> AppRouter {
    let batch_routes = Router::new()
        .route("/api/downloads/batch", post(start_downloads))
        .route("/api/downloads/pause", post(pause_downloads))
        .route("/api/downloads/resume", post(resume_downloads))
        .route("/api/downloads/cancel", post(cancel_downloads))
        .route("/api/downloads/abort", post(abort_downloads))
        .route("/api/downloads/delete", post(delete_downloads))
        .route("/api/downloads/copies", post(plan_deletion))
        .layer(DefaultBodyLimit::max(MAX_BATCH_BODY_LEN));
    Router::new()
        .route("/api/downloads", get(list_downloads).post(start_download).layer(LIST_BODY_LIMIT))
        .route("/api/downloads/cleared", get(list_cleared_downloads))
        .route("/api/downloads/find", post(find_downloads))
        .route("/api/downloads/{id}", get(get_download).delete(cancel_download))
        .route("/api/downloads/{id}/pause", post(pause_download))
        .route("/api/downloads/{id}/resume", post(resume_download))
        .route("/api/downloads/{id}/delete", post(delete_download))
        .merge(batch_routes)
}

impl DownloadItem {
    /// The item's own `name` takes precedence over that of a link in `hash`.
    pub(super) fn into_request(self, output_path: Option<PathBuf>) -> Result<NewRequest, ApiError> {
        let ContentLink { hash, name: link_name } = self.hash.parse()?;
        let directory = self.directory.unwrap_or_default();
        let name = self.name.filter(|name| !name.is_empty()).or(link_name);
        if name.iter().chain([&directory]).any(|text| text.len() > MAX_LABEL_LEN) {
            let message = format!("name and directory must have at most {MAX_LABEL_LEN} bytes");
            return Err(ApiError::invalid_input(message));
        }
        if matches!(&self.members, Some(Selection::Paths(paths)) if paths.is_empty()) {
            return Err(ApiError::invalid_input("members must have at least one path"));
        }
        let label = name.map(|name| Label { name, directory, size: self.size });
        let (label, default_label) =
            if self.is_default_name { (None, label) } else { (label, None) };
        let stable_link = self.stable_link.map(|link| link.parse().and_then(Link::into_stable));
        let stable_link = stable_link.transpose()?.map(|link| link.to_string());
        Ok(NewRequest {
            output_path,
            label,
            default_label,
            selection: self.members,
            stable_link,
            ..hash.into()
        })
    }
}

fn resolve_output(output: Option<PathBuf>) -> Result<Option<PathBuf>, ApiError> {
    output.map(|path| resolve_path("output", &path)).transpose()
}

async fn list_downloads(app: App) -> Result<DownloadList, ApiError> {
    Ok(DownloadList { downloads: app.node.list_downloads().await? })
}

async fn list_cleared_downloads(app: App) -> Result<DownloadList, ApiError> {
    Ok(DownloadList { downloads: app.node.list_cleared_downloads().await? })
}

async fn find_downloads(
    app: App,
    Input(body): Input<DownloadFilter>,
) -> Result<DownloadList, ApiError> {
    if body.filter.len() > MAX_LABEL_LEN {
        let message = format!("filter must have at most {MAX_LABEL_LEN} bytes");
        return Err(ApiError::invalid_input(message));
    }
    Ok(DownloadList { downloads: app.node.find_downloads(body.filter).await? })
}

async fn start_download(
    app: App,
    Input(mut request): Input<DownloadRequest>,
) -> JsonResult<Download> {
    resolve_stable_links(&app, std::slice::from_mut(&mut request.item)).await?;
    let request = request.item.into_request(resolve_output(request.output)?)?;
    Ok(Json(app.node.start_downloads(vec![request]).await?.remove(0)))
}

/// The `output` of several items is a directory, whether it exists or not.
pub(super) async fn start_downloads(
    app: App,
    Input(mut batch): Input<DownloadBatch>,
) -> Result<DownloadList, ApiError> {
    resolve_stable_links(&app, &mut batch.items).await?;
    let has_several_items = batch.items.len() > 1;
    let output_path = resolve_output(batch.output)?
        .map(|path| if has_several_items { path.join("") } else { path });
    // `collect` would grow the list in steps, whose megabytes the allocator keeps.
    let mut requests = Vec::with_capacity(batch.items.len());
    for item in batch.items {
        requests.push(item.into_request(output_path.clone())?);
    }
    let downloads = app.node.start_downloads(requests).await?;
    Ok(DownloadList { downloads })
}

async fn get_download(app: App, Path(id): Path<u64>) -> JsonResult<Download> {
    Ok(Json(app.node.get_download(id).await?))
}

async fn pause_download(app: App, Path(id): Path<u64>) -> JsonResult<Download> {
    Ok(Json(app.node.pause_downloads(vec![id]).await?.remove(0)))
}

async fn pause_downloads(
    app: App,
    Input(body): Input<DownloadIds>,
) -> Result<DownloadList, ApiError> {
    Ok(DownloadList { downloads: app.node.pause_downloads(body.ids).await? })
}

async fn resume_download(app: App, Path(id): Path<u64>) -> JsonResult<Download> {
    Ok(Json(app.node.resume_downloads(vec![id]).await?.remove(0)))
}

async fn resume_downloads(
    app: App,
    Input(body): Input<DownloadIds>,
) -> Result<DownloadList, ApiError> {
    Ok(DownloadList { downloads: app.node.resume_downloads(body.ids).await? })
}

async fn cancel_download(app: App, Path(id): Path<u64>) -> JsonResult<()> {
    Ok(Json(app.node.remove_downloads(vec![id], Removal::KeepFile).await?))
}

async fn cancel_downloads(app: App, Input(body): Input<DownloadIds>) -> JsonResult<()> {
    Ok(Json(app.node.remove_downloads(body.ids, Removal::KeepFile).await?))
}

async fn abort_downloads(app: App, Input(body): Input<DownloadIds>) -> JsonResult<()> {
    Ok(Json(app.node.remove_downloads(body.ids, Removal::DeleteIfNew).await?))
}

async fn delete_download(
    app: App,
    Path(id): Path<u64>,
    Input(options): Input<Option<DeleteOptions>>,
) -> JsonResult<OtherCopyList> {
    let options = options.unwrap_or_default();
    delete_downloads(app, Input(DeleteRequest { ids: vec![id], options })).await
}

async fn delete_downloads(
    app: App,
    Input(body): Input<DeleteRequest>,
) -> JsonResult<OtherCopyList> {
    let all_copies = body.options.all_copies;
    let mut copies = app.node.delete_downloads(body.ids, body.options).await?;
    let is_deposited = |copy: &mut OtherCopy| all_copies && copy.kind == CopyKind::Custodian;
    for copy in Vec::from_iter(copies.extract_if(.., is_deposited)) {
        // The file is not missing if it has left the deposit with its share.
        if let Err(error) = app.node.withdraw_missing_file(copy.hash).await
            && error.reason != "file_not_missing"
        {
            copies.push(copy);
        }
    }
    Ok(Json(OtherCopyList { copies }))
}

async fn plan_deletion(app: App, Input(body): Input<DownloadIds>) -> JsonResult<DeletionPlan> {
    Ok(Json(app.node.plan_deletion(body.ids).await?))
}

/// Replaces each stable link in `items` by the hash of its newest edition, and keeps it in
/// `stable_link`.
pub(super) async fn resolve_stable_links(
    app: &App,
    items: &mut [DownloadItem],
) -> Result<(), ApiError> {
    let mut linked_items = Vec::new();
    for item in items {
        if let Link::Stable(link) = item.hash.parse()? {
            item.stable_link = Some(link.to_string());
            linked_items.push((item, link));
        }
    }
    for batch in linked_items.chunks_mut(vesna_node::MAX_LOOKUP_COUNT) {
        let replies =
            Vec::from_iter(batch.iter().map(|(_, link)| app.node.resolve_link(link.clone())));
        for ((item, _), reply) in batch.iter_mut().zip(replies) {
            let file = reply.await?.require_checked_collection()?.to_file_info();
            item.hash = file.hash.to_string();
            item.name = Some(file.name);
            // A script may repeat the link every night, and must not hash all of its files each time.
            item.members.get_or_insert(vesna_node::Selection::Added);
        }
    }
    Ok(())
}
