//! Failures as HTTP responses.

use std::sync::Arc;

use axum::body::to_bytes;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use vesna_node::{Cause, ErrorKind};

/// The longest plain-text rejection that is quoted in a message, in bytes.
const MAX_REJECTION_LEN: usize = 1024;

/// The body of a failed request's response.
#[derive(Debug, Serialize, Deserialize)]
pub struct ErrorBody {
    /// The class of the failure, which follows from the HTTP status.
    pub code: String,
    /// The cause, as a stable identifier.
    #[serde(default)]
    pub reason: String,
    /// The values that `message` names.
    #[serde(default)]
    pub parameters: Map<String, Value>,
    /// The cause, as one line of English.
    pub message: String,
}

/// The failures that any route can have.
#[derive(Debug, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub(super) enum RequestError {
    #[error("{detail}")]
    InvalidRequest { detail: String },
    #[error("the request exceeds the limit on its size; send less at once")]
    RequestTooLarge,
    #[error("{name} must be an absolute path, but is {path:?}")]
    PathNotAbsolute { name: String, path: String },
    #[error("{detail}")]
    SystemFailure { detail: String },
}

impl Cause for RequestError {
    fn kind(&self) -> ErrorKind {
        match self {
            Self::InvalidRequest { .. } | Self::RequestTooLarge | Self::PathNotAbsolute { .. } => {
                ErrorKind::InvalidInput
            }
            Self::SystemFailure { .. } => ErrorKind::Io,
        }
    }
}

/// A failed request. `?` makes one from a node's error or from any [`Cause`].
#[derive(Debug)]
pub(super) struct ApiError {
    status: StatusCode,
    error: Box<vesna_node::Error>,
}

impl ApiError {
    /// A fault of the client program. A fault that a user of the page can cause needs a [`Cause`].
    pub(super) fn new(status: StatusCode, message: impl ToString) -> Self {
        match status {
            StatusCode::PAYLOAD_TOO_LARGE => {
                Self { status, ..RequestError::RequestTooLarge.into() }
            }
            _ => Self { status, ..Self::invalid_input(message) },
        }
    }

    /// Like [`Self::new`], with the status 400.
    pub(super) fn invalid_input(message: impl ToString) -> Self {
        RequestError::InvalidRequest { detail: message.to_string() }.into()
    }

    pub(super) fn with_status(self, status: StatusCode) -> Self {
        Self { status, ..self }
    }

    pub(super) fn io(message: impl ToString) -> Self {
        RequestError::SystemFailure { detail: message.to_string() }.into()
    }
}

impl<T: Into<vesna_node::Error>> From<T> for ApiError {
    fn from(error: T) -> Self {
        let error = Box::new(error.into());
        let status = match error.kind {
            ErrorKind::InvalidInput | ErrorKind::Passphrase => StatusCode::BAD_REQUEST,
            ErrorKind::NotFound => StatusCode::NOT_FOUND,
            ErrorKind::Conflict => StatusCode::CONFLICT,
            ErrorKind::Busy => StatusCode::TOO_MANY_REQUESTS,
            ErrorKind::Io => StatusCode::INTERNAL_SERVER_ERROR,
            ErrorKind::Stopped => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self { status, error }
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
        let vesna_node::Error { reason, parameters, message, .. } = (*self.error).clone();
        let body = ErrorBody { code: code.to_owned(), reason, parameters, message };
        // A device's router redacts the error.
        (self.status, Extension(Arc::<vesna_node::Error>::from(self.error)), Json(body))
            .into_response()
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
