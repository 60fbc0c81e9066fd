//! Serves the web page, whose files are embedded in the binary.
//!
//! The files are the same on every node and hold no secret, so they need no token. Everything
//! that the page displays comes from the API.

use axum::Router;
use axum::extract::Path;
use axum::http::{HeaderName, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use rust_embed::Embed;

/// The page loads nothing from another origin and runs no inline code. Trusted Types with no
/// policy make every assignment of a string to `innerHTML` and its relatives throw.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; media-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

const SECURITY_HEADERS: [(HeaderName, &str); 6] = [
    (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
    // A cached copy would outlive `vesna wipe` in the browser's profile.
    (header::CACHE_CONTROL, "no-store"),
    (header::REFERRER_POLICY, "no-referrer"),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (HeaderName::from_static("cross-origin-opener-policy"), "same-origin"),
    // Otherwise any site could detect a running node by loading its icon.
    (HeaderName::from_static("cross-origin-resource-policy"), "same-origin"),
];

#[derive(Embed)]
#[folder = "web"]
struct Assets;

/// Returns the routes `/` and `/assets/…`.
pub(crate) fn build_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    Router::new()
        .route("/", get(async || build_response("index.html")))
        .route("/assets/{*path}", get(async |Path(path): Path<String>| build_response(&path)))
}

fn build_response(path: &str) -> Response {
    match (Assets::get(path), get_content_type(path)) {
        (Some(asset), Some(content_type)) => {
            (SECURITY_HEADERS, [(header::CONTENT_TYPE, content_type)], asset.data).into_response()
        }
        _ => (StatusCode::NOT_FOUND, SECURITY_HEADERS).into_response(),
    }
}

fn get_content_type(path: &str) -> Option<&'static str> {
    match path.rsplit_once('.')?.1 {
        "css" => Some("text/css; charset=utf-8"),
        "html" => Some("text/html; charset=utf-8"),
        "js" => Some("text/javascript; charset=utf-8"),
        "svg" => Some("image/svg+xml"),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_asset_is_served_with_the_content_security_policy() {
        assert!(Assets::iter().any(|path| path == "index.html"));
        for path in Assets::iter() {
            let response = build_response(&path);
            assert_eq!(response.status(), StatusCode::OK, "{path}");
            let policy = &response.headers()[header::CONTENT_SECURITY_POLICY];
            assert_eq!(policy, CONTENT_SECURITY_POLICY, "{path}");
        }
    }

    #[test]
    fn paths_outside_the_assets_are_not_found() {
        for path in ["", "missing.js", "../Cargo.toml", "../web/main.js", "/main.js", "lib"] {
            assert_eq!(build_response(path).status(), StatusCode::NOT_FOUND, "{path}");
        }
    }
}
