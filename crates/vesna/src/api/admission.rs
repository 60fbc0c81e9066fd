//! Keeps some connections free for the requests that must never wait, however many others are open.

use axum::extract::Request;
use axum::http::{HeaderValue, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use vesna_node::{Cause, ErrorKind};

use super::connections::{Authentication, MAX_ADMITTED_COUNT};
use super::error::ApiError;

/// What the status, a lock, a stop, the wipe and the withdrawals need. None of them waits for its
/// client or for the network. A path that ends in `/` is a prefix.
const URGENT_ROUTES: [(&str, &str); 20] = [
    ("GET", "/api/status"),
    ("GET", "/api/startup"),
    ("POST", "/api/login-codes"),
    ("POST", "/api/lock"),
    ("POST", "/api/shutdown"),
    ("GET", "/api/wipe"),
    ("POST", "/api/wipe"),
    ("GET", "/api/shares"),
    ("POST", "/api/shares/remove"),
    ("GET", "/api/collections"),
    ("POST", "/api/collections/remove"),
    ("GET", "/api/catalogs/review"),
    ("GET", "/api/deposits"),
    ("GET", "/api/deposits/own/files"),
    ("DELETE", "/api/deposits/own/missing"),
    ("DELETE", "/api/deposits/own/missing/"),
    ("POST", "/api/publishers/revoke"),
    ("POST", "/api/friends/remove"),
    ("POST", "/api/entries/remove"),
    ("POST", "/api/devices/remove"),
];

#[derive(Debug, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
enum AdmissionError {
    #[error("{max_count} connections to this node are already open; close some, and try again")]
    TooManyConnections { max_count: usize },
}

impl Cause for AdmissionError {
    fn kind(&self) -> ErrorKind {
        ErrorKind::Busy
    }
}

/// The middleware behind the guard. A connection beyond [`MAX_ADMITTED_COUNT`] gets one response.
pub(super) async fn admit_request(request: Request, next: Next) -> Response {
    if request.extensions().get::<Authentication>().is_none_or(Authentication::try_admit) {
        return next.run(request).await;
    }
    let mut response = if is_urgent(request.method().as_str(), request.uri().path()) {
        next.run(request).await
    } else {
        let error = AdmissionError::TooManyConnections { max_count: MAX_ADMITTED_COUNT };
        ApiError::from(error).into_response()
    };
    response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    response
}

fn is_urgent(method: &str, path: &str) -> bool {
    URGENT_ROUTES.iter().any(|&(own_method, own_path)| {
        method == own_method
            && (path == own_path || (own_path.ends_with('/') && path.starts_with(own_path)))
    })
}
