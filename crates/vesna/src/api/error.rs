//! Failures as HTTP responses.

use axum::Json;
use axum::body::to_bytes;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use vesna_node::ErrorKind;

use super::types::ErrorBody;

/// The longest plain-text rejection that is quoted in a message, in bytes.
const MAX_REJECTION_LEN: usize = 1024;

/// A failed request.
#[derive(Debug)]
pub(super) struct ApiError {
    status: StatusCode,
    message: String,
}

impl ApiError {
    pub(super) fn new(status: StatusCode, message: impl ToString) -> Self {
        Self { status, message: message.to_string() }
    }

    pub(super) fn invalid_input(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    pub(super) fn io(message: impl ToString) -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, message)
    }
}

impl From<vesna_node::Error> for ApiError {
    fn from(error: vesna_node::Error) -> Self {
        let status = match error.kind {
            ErrorKind::InvalidInput | ErrorKind::Passphrase => StatusCode::BAD_REQUEST,
            ErrorKind::NotFound => StatusCode::NOT_FOUND,
            ErrorKind::Conflict => StatusCode::CONFLICT,
            ErrorKind::Busy => StatusCode::TOO_MANY_REQUESTS,
            ErrorKind::Io => StatusCode::INTERNAL_SERVER_ERROR,
            ErrorKind::Stopped => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self::new(status, error.message)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let code = match self.status {
            StatusCode::UNAUTHORIZED => "unauthorized",
            StatusCode::FORBIDDEN => "forbidden",
            StatusCode::NOT_FOUND => "not_found",
            StatusCode::CONFLICT => "conflict",
            StatusCode::TOO_MANY_REQUESTS => "busy",
            StatusCode::SERVICE_UNAVAILABLE => "stopped",
            status if status.is_client_error() => "invalid_input",
            _ => "io",
        };
        let body = ErrorBody { code: code.to_owned(), message: self.message };
        (self.status, Json(body)).into_response()
    }
}

/// Gives the plain-text rejections of the router and its extractors the form of an [`ApiError`].
pub(super) async fn convert_rejection(response: Response) -> Response {
    let status = response.status();
    let is_json = response
        .headers()
        .get(header::CONTENT_TYPE)
        .is_some_and(|value| value == "application/json");
    // A 416 carries the content's length in a header.
    if is_json || !status.is_client_error() || status == StatusCode::RANGE_NOT_SATISFIABLE {
        return response;
    }
    let text = to_bytes(response.into_body(), MAX_REJECTION_LEN).await.unwrap_or_default();
    if text.is_empty() {
        ApiError::new(status, status).into_response()
    } else {
        ApiError::new(status, String::from_utf8_lossy(&text)).into_response()
    }
}
