//! Everything that a paired device can reach.
//!
//! A route exists here only if this file lists it, and a response has only the fields that it lists.
//! So a new route or field of the owner's API is closed to devices. `app.node` is the result of
//! [`vesna_node::Handle::restrict_to_network`].

use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, Path, Query, Request};
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post, put};
use axum::{Extension, Json, Router};
use futures_util::StreamExt;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use tokio::task::spawn_blocking;
use vesna_node::{ContentHash, Download, DownloadState, PublisherKey, SearchUpdate};

use crate::api::browse::BrowseRequest;
use crate::api::connections::Authentication;
use crate::api::downloads::{DownloadBatch, DownloadItem};
use crate::api::error::ApiError;
use crate::api::follows::CollectionLinkRequest;
use crate::api::gateway::{DeviceError, Grant};
use crate::api::guard::{get_bearer_token, iter_query_tokens};
use crate::api::handler::{App, AppRouter, AppState, Input, JsonResult, stream_lines};
use crate::api::login::LoginCode;
use crate::api::search::SearchRequest;
use crate::api::{downloads, follows, playback, search};

/// The longest request body of a device, in bytes: 20,000 search results or paths of 200 bytes.
const MAX_BODY_LEN: usize = 4 << 20;

/// The longest request body before pairing, in bytes.
const MAX_LOGIN_BODY_LEN: usize = 1024;

/// The length of the end of a publisher's key that replaces the user's name for it.
const KEY_SUFFIX_LEN: usize = 8;

/// The fields of each kind of response. `parent.field` selects within an object.
const DOWNLOAD_FIELDS: &str = "id hash name directory size state presence verified_bytes \
    bytes_per_s remaining_s stall failure.reason member_of.id member_of.index is_retracted \
    is_cleared is_prefetched saved_at_unix_s playback.position_s playback.duration_s \
    playback.is_played collection.file_count collection.requested_file_count \
    collection.completed_file_count collection.retracted_file_count";
const SEARCH_RESULT_FIELDS: &str = "hash name directory size title artist album date duration_s \
    rank other_names source_count publisher collection.file_count collection.total_size \
    collection.publisher_key collection.stable_link collection.edition_status";
const SEARCH_PROGRESS_FIELDS: &str = "search_id state is_final can_continue suggestions order";
const CATALOG_DIRECTORY_FIELDS: &str = "link title publisher file_count total_size duration_s \
    entries.kind entries.name entries.number entries.first_name entries.last_name \
    entries.file_count entries.total_size entries.duration_s entries.hash entries.directory \
    entries.size entries.title entries.artist entries.album entries.date";
const LISTING_FIELDS: &str = "title hash stable_link publisher_key publisher edition_status \
    is_unchecked files.path files.name files.hash files.size files.link files.is_retracted";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ItemList {
    items: Vec<DownloadItem>,
}

pub(super) fn build_router(app: &Arc<AppState>) -> AppRouter {
    Router::new()
        .route("/api/search", post(start_search))
        .route("/api/links", post(search::find_links))
        .route("/api/links/format", post(search::format_link))
        .route("/api/browse", post(browse_catalog))
        .route("/api/browse/catalogs", get(list_saved_catalogs))
        .route("/api/collections/show", post(show_collection))
        .route("/api/downloads", get(list_downloads).post(start_download))
        .route("/api/downloads/batch", post(start_downloads))
        .route("/api/downloads/{id}", get(get_download))
        .route("/api/downloads/{id}/next", get(find_next_episode))
        .route("/api/playback", get(list_begun_downloads).post(start_playback))
        .route("/api/playback/{hash}", put(playback::set_playback))
        .route("/api/playback/{hash}/timeline", get(playback::get_timeline))
        .route("/api/playback/{hash}/header", get(playback::get_stream_header))
        .route("/api/content/{hash}", get(get_content))
        .route("/api/content/stream/{hash}", get(playback::get_stream))
        .layer(DefaultBodyLimit::max(MAX_BODY_LEN))
        .route_layer(middleware::from_fn_with_state(Arc::clone(app), guard_request))
        .route("/login", post(pair_device).layer(DefaultBodyLimit::max(MAX_LOGIN_BODY_LEN)))
        .merge(crate::web::build_router())
}

/// Removes from a failure's `response` all text that may name a path, a friend or a setting.
///
/// A cause keeps its reason if it has only numbers, or if it is about the request itself.
pub(super) fn redact_error(response: Response) -> Response {
    let Some(error) = response.extensions().get::<Arc<vesna_node::Error>>() else {
        return response;
    };
    let error = match error.reason.as_str() {
        "invalid_request" | "device_refused" | "edition_not_found" => return response,
        reason if error.parameters.values().all(Value::is_number) => {
            vesna_node::Error { message: reason.replace('_', " "), ..(**error).clone() }
        }
        _ => DeviceError::DeviceRefused.into(),
    };
    ApiError::from(error).with_status(response.status()).into_response()
}

async fn guard_request(
    app: App,
    Extension(connection): Extension<Authentication>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    // An `<audio>` element has to carry the token in a URL.
    let is_content = request.uri().path().starts_with("/api/content/");
    let query_token = iter_query_tokens(&request).next().filter(|_| is_content);
    let token = query_token.unwrap_or(get_bearer_token(&request));
    app.devices.authenticate(token, &connection, |own| (*own == Grant::Paired).then_some(()))?;
    Ok(next.run(request).await)
}

async fn pair_device(app: App, Input(LoginCode { code }): Input<LoginCode>) -> JsonResult<Value> {
    Ok(Json(json!({ "token": app.devices.redeem_code(&app.node, &code).await? })))
}

async fn start_search(app: App, Input(search): Input<SearchRequest>) -> Result<Response, ApiError> {
    let options = search.to_options()?;
    let updates = app.node.start_search(search.query, options).await?;
    Ok(stream_lines(updates.map(|update| match update {
        SearchUpdate::Result(mut result) => {
            let key = result.collection.as_ref().and_then(|claim| claim.publisher_key);
            replace_publisher_name(&mut result.publisher, key);
            select_fields(result, SEARCH_RESULT_FIELDS)
        }
        SearchUpdate::Progress(progress) => select_fields(progress, SEARCH_PROGRESS_FIELDS),
    })))
}

async fn browse_catalog(app: App, Input(request): Input<BrowseRequest>) -> JsonResult<Value> {
    let link = follows::parse_stable_link(&request.link)?;
    let mut directory = app.node.browse_catalog(link.clone(), request.directory).await?;
    replace_publisher_name(&mut directory.publisher, Some(link.key));
    Ok(Json(select_fields(directory, CATALOG_DIRECTORY_FIELDS)))
}

/// A suggestion comes from a friend's invite, and only the owner can confirm it.
async fn list_saved_catalogs(app: App) -> JsonResult<Value> {
    let mut catalogs = app.node.list_saved_catalogs().await?;
    catalogs.retain(|catalog| catalog.is_confirmed);
    Ok(Json(json!({ "catalogs": select_fields(catalogs, "link title is_confirmed") })))
}

async fn show_collection(
    app: App,
    Input(request): Input<CollectionLinkRequest>,
) -> JsonResult<Value> {
    let mut listing = app.node.show_collection(request.link.parse()?).await?;
    replace_publisher_name(&mut listing.publisher, listing.publisher_key);
    Ok(Json(select_fields(listing, LISTING_FIELDS)))
}

async fn list_downloads(app: App) -> Result<Response, ApiError> {
    send_downloads(app.node.list_downloads().await?).await
}

async fn list_begun_downloads(app: App) -> Result<Response, ApiError> {
    send_downloads(playback::list_begun_downloads(app).await?.downloads).await
}

async fn get_download(app: App, Path(id): Path<u64>) -> JsonResult<Value> {
    Ok(Json(select_fields(app.node.get_download(id).await?, DOWNLOAD_FIELDS)))
}

async fn find_next_episode(app: App, id: Path<u64>) -> JsonResult<Option<Value>> {
    let Json(episode) = search::find_next_episode(app, id).await?;
    Ok(Json(episode.map(|episode| {
        json!({ "download": select_fields(episode.download, DOWNLOAD_FIELDS), "gap": episode.gap })
    })))
}

async fn start_download(app: App, Input(item): Input<DownloadItem>) -> JsonResult<Value> {
    Ok(Json(select_fields(request_items(app, vec![item]).await?.pop(), DOWNLOAD_FIELDS)))
}

async fn start_downloads(app: App, Input(list): Input<ItemList>) -> Result<Response, ApiError> {
    send_downloads(request_items(app, list.items).await?).await
}

/// A device names no output, so each file goes where a stranger's name for it would put it.
async fn request_items(app: App, mut items: Vec<DownloadItem>) -> Result<Vec<Download>, ApiError> {
    downloads::resolve_stable_links(&app, &mut items).await?;
    // The node would follow it later, perhaps by a redirect to one of the user's own collections.
    items.iter_mut().for_each(|item| item.stable_link = None);
    let list =
        downloads::start_downloads(app, Input(DownloadBatch { items, output: None })).await?;
    Ok(list.downloads)
}

async fn start_playback(app: App, Input(item): Input<DownloadItem>) -> JsonResult<Value> {
    let Json(start) = playback::start_playback(app, Input(item)).await?;
    let download = select_fields(start.download, DOWNLOAD_FIELDS);
    Ok(Json(json!({ "download": download, "lock_count": start.lock_count })))
}

/// A stream has the media type of the download, where the owner's route has that of any copy.
async fn get_content(
    app: App,
    hash: Path<ContentHash>,
    method: Method,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let download = app.node.find_playable_download(*hash).await?;
    if download.is_none_or(|download| download.state != DownloadState::Completed) {
        return Err(ApiError::new(StatusCode::NOT_FOUND, "no such download"));
    }
    playback::get_stream(app, hash, Query::default(), method, headers).await
}

/// Keeps the mark of a verified publisher. The user's name for it may be a friend's, or the user's.
fn replace_publisher_name(name: &mut Option<String>, key: Option<PublisherKey>) {
    let key = name.take().and(key).map(|key| key.to_string());
    *name = key.map(|key| format!("…{}", &key[key.len() - KEY_SUFFIX_LEN..]));
}

/// The page polls the list every second, so a long one must not hold up the streams on the API's thread.
async fn send_downloads(downloads: Vec<Download>) -> Result<Response, ApiError> {
    let encode = |download| select_fields(download, DOWNLOAD_FIELDS).to_string();
    let items = spawn_blocking(move || Vec::from_iter(downloads.into_iter().map(encode)).join(","));
    let body = format!("{{\"downloads\":[{}]}}", items.await.map_err(ApiError::io)?);
    Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response())
}

/// Returns only the `fields` of `object`, which are separated by spaces.
fn select_fields(object: impl Serialize, fields: &str) -> Value {
    let mut value = serde_json::to_value(object).unwrap_or_default();
    retain_fields(&mut value, &Vec::from_iter(fields.split_ascii_whitespace()));
    value
}

fn retain_fields(value: &mut Value, fields: &[&str]) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(|item| retain_fields(item, fields)),
        Value::Object(object) => Map::retain(object, |name, child| {
            if fields.contains(&name.as_str()) {
                return true;
            }
            let child_fields = Vec::from_iter(
                fields
                    .iter()
                    .filter_map(|field| field.strip_prefix(name.as_str())?.strip_prefix('.')),
            );
            retain_fields(child, &child_fields);
            !child_fields.is_empty()
        }),
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn field_that_is_not_listed_is_removed_at_every_depth() {
        let object = json!({
            "id": 1, "path": "/home", "failure": { "reason": "save_failed", "message": "/home" },
            "files": [{ "name": "a", "owner": "anna" }], "playback": null, "idle": true,
        });
        let expected = json!({
            "id": 1, "failure": { "reason": "save_failed" }, "files": [{ "name": "a" }],
            "playback": null,
        });
        assert_eq!(select_fields(object, "id failure.reason files.name playback.time"), expected);
    }
}
