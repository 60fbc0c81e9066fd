//! The podcast feed of a followed programme, and its episodes: whole, verified downloads only.

use std::collections::HashMap;

use axum::extract::Path;
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use jiff::Timestamp;
use jiff::fmt::StdFmtWrite;
use jiff::fmt::rfc2822::DateTimePrinter;
use vesna_node::{
    ContentHash, Download, DownloadState, EditionListing, EditionStatus, ListedFile, Presence,
    StableLink,
};

use crate::api::connections::Authentication;
use crate::api::content::{find_media_type, get_content};
use crate::api::error::ApiError;
use crate::api::gateway::{Grant, Site};
use crate::api::handler::{App, AppRouter};
use crate::text::is_unsafe;

/// Whether a request has come to the port for plain HTTP.
#[derive(Clone, Copy)]
struct IsPlainHttp(bool);

struct Episode<'a> {
    file: &'a ListedFile,
    media_type: &'static str,
    saved_at_unix_s: u64,
}

pub(super) fn build_router(is_plain_http: bool) -> AppRouter {
    Router::new()
        .route("/feed/{token}", get(get_feed))
        .route("/feed/{token}/{file_name}", get(get_episode))
        .layer(Extension(IsPlainHttp(is_plain_http)))
}

pub(super) fn format_url(site: &Site, is_plain_http: bool, token: &str) -> String {
    match is_plain_http {
        true => format!("http://{}/feed/{token}", site.plain_address),
        false => format!("https://{}/feed/{token}", site.address),
    }
}

async fn get_feed(
    app: App,
    Extension(connection): Extension<Authentication>,
    Extension(transport): Extension<IsPlainHttp>,
    Path(token): Path<String>,
) -> Result<Response, ApiError> {
    let link = authenticate_feed(&app, &token, &connection, transport)?;
    let site = app.devices.get_records().site.clone().ok_or_else(create_not_found)?;
    let listing = app.node.get_followed_listing(link).await?;
    let mut downloads = app.node.list_downloads().await?;
    downloads.extend(app.node.list_cleared_downloads().await?);
    let saved_times: HashMap<ContentHash, u64> = (downloads.iter().filter(|own| is_saved(own)))
        .map(|download| (download.hash, download.saved_at_unix_s.unwrap_or_default()))
        .collect();
    let url = format_url(&site, transport.0, &token);
    let feed = format_feed(&url, &listing.title, list_episodes(&listing, saved_times));
    Ok(([(header::CONTENT_TYPE, "application/rss+xml; charset=utf-8")], feed).into_response())
}

/// `file_name` is the episode's hash, and an extension from which apps take the type.
async fn get_episode(
    app: App,
    Extension(connection): Extension<Authentication>,
    Extension(transport): Extension<IsPlainHttp>,
    Path((token, file_name)): Path<(String, String)>,
    method: Method,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let link = authenticate_feed(&app, &token, &connection, transport)?;
    let hash = file_name.split('.').next().and_then(|stem| stem.parse().ok());
    let hash: ContentHash = hash.ok_or_else(create_not_found)?;
    let listing = app.node.get_followed_listing(link).await?;
    let download = app.node.find_playable_download(hash).await?.filter(is_saved);
    let download = download.ok_or_else(create_not_found)?;
    if list_episodes(&listing, [(hash, 0)].into()).is_empty() {
        return Err(create_not_found());
    }
    if download.presence == Some(Presence::DiskAbsent) && app.node.open_content(hash).await.is_err()
    {
        return Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "the episode's disk is absent"));
    }
    get_content(app, Path(hash), method, headers).await
}

/// Returns the programme of `token`, which works only on the transport that the user chose for it.
fn authenticate_feed(
    app: &App,
    token: &str,
    connection: &Authentication,
    transport: IsPlainHttp,
) -> Result<StableLink, ApiError> {
    app.devices.authenticate(token, connection, |grant| match grant {
        Grant::Feed { link, is_plain_http } if *is_plain_http == transport.0 => Some(link.clone()),
        _ => None,
    })
}

fn create_not_found() -> ApiError {
    ApiError::new(StatusCode::NOT_FOUND, "the feed has no such episode")
}

/// An episode on an absent disk stays in the feed, since an app forgets one that has left it.
fn is_saved(download: &Download) -> bool {
    download.state == DownloadState::Completed || download.presence == Some(Presence::DiskAbsent)
}

/// Returns the recordings of the current edition that `saved_times` has, the newest first.
fn list_episodes(
    listing: &EditionListing,
    mut saved_times: HashMap<ContentHash, u64>,
) -> Vec<Episode<'_>> {
    let is_revoked = listing.edition_status == EditionStatus::Revoked;
    let files = listing.files.iter().filter(|file| !file.is_retracted && !is_revoked);
    let episodes = files.filter_map(|file| {
        let is_recording = vesna_store::is_recording(file.name.as_ref());
        let media_type =
            find_media_type(&file.name).or(is_recording.then_some("application/octet-stream"))?;
        Some(Episode { file, media_type, saved_at_unix_s: saved_times.remove(&file.member.hash)? })
    });
    episodes.collect()
}

/// Returns RSS 2.0. It has no description, which apps would render as HTML, and no foreign URL.
fn format_feed(url: &str, title: &str, episodes: Vec<Episode>) -> String {
    let mut feed = format!(
        "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n\
         <rss version=\"2.0\" xmlns:itunes=\"http://www.itunes.com/dtds/podcast-1.0.dtd\">\n\
         <channel><title>{}</title><link>{url}</link><description/>\
         <itunes:block>Yes</itunes:block>\n",
        escape_text(title)
    );
    let mut date_unix_s = u64::MAX;
    for Episode { file, media_type, saved_at_unix_s } in episodes {
        // Apps sort by date, and an older episode may have been saved later.
        date_unix_s = saved_at_unix_s.min(date_unix_s.saturating_sub(1));
        let date = Timestamp::from_second(date_unix_s as i64).unwrap_or_default();
        let mut date_text = String::new();
        let _ = DateTimePrinter::new().print_timestamp_rfc9110(&date, StdFmtWrite(&mut date_text));
        // `list_episodes` has accepted the extension.
        let (title, extension) = file.member.path.rsplit_once('.').unwrap_or_default();
        let (title, hash, size) = (escape_text(title), file.member.hash, file.member.size);
        feed += &format!(
            "<item><title>{title}</title><guid isPermaLink=\"false\">{hash}</guid>\
             <pubDate>{date_text}</pubDate>\
             <enclosure url=\"{url}/{hash}.{extension}\" length=\"{size}\" type=\"{media_type}\"/>\
             </item>\n"
        );
    }
    feed + "</channel>\n</rss>\n"
}

/// Returns a stranger's `text` as XML character data.
///
/// Apps parse a decoded title again as HTML, so no angle bracket may remain, even an escaped one.
fn escape_text(text: &str) -> String {
    let is_forbidden =
        |character| is_unsafe(character) || matches!(character, '\u{fffe}' | '\u{ffff}');
    (text.replace(is_forbidden, "\u{fffd}").replace('<', "‹").replace('>', "›"))
        .replace('&', "&amp;")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escaped_text_has_no_markup_and_no_character_that_xml_forbids() {
        assert_eq!(
            escape_text("]]></title><img src=x> R&B\u{1b}\u{202e}\u{ffff}"),
            "]]›‹/title›‹img src=x› R&amp;B\u{fffd}\u{fffd}\u{fffd}"
        );
    }
}
