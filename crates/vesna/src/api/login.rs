//! The routes that log a browser in, or give a player one file.
#![expect(missing_docs, reason = "docs/internals/api.md describes the fields")]

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use vesna_node::{ContentHash, Link, LinkError};

use super::error::ApiError;
use super::guard::{Guard, Login};
use super::handler::{Input, JsonResult};
use crate::login_file;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LoginCode {
    pub code: String,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LoginCodeRequest {
    pub link: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ContentTokenRequest {
    pub path: String,
}

#[derive(Serialize, Deserialize)]
pub struct ContentToken {
    pub token: String,
}

pub(super) fn build_router(guard: Arc<Guard>, data_directory: PathBuf) -> Router {
    let log_in = move |guard, code| async move {
        redeem_login_code(guard, code).inspect(|_| login_file::delete_visible_file(&data_directory))
    };
    Router::new()
        .route("/login", post(log_in))
        .route("/api/login-codes", post(create_login_code))
        .route("/api/content-tokens", post(create_content_token))
        .with_state(guard)
}

/// The token does not cover a query, so the path must name its file by a hash.
async fn create_content_token(
    guard: State<Arc<Guard>>,
    Input(ContentTokenRequest { path }): Input<ContentTokenRequest>,
) -> JsonResult<ContentToken> {
    let hash = path.strip_prefix("content/stream/").or(path.strip_prefix("content/"));
    if hash.is_none_or(|hash| hash.parse::<ContentHash>().is_err()) {
        return Err(ApiError::invalid_input("path must be content/HASH or content/stream/HASH"));
    }
    Ok(Json(ContentToken { token: guard.create_resource_token(&path) }))
}

async fn create_login_code(
    guard: State<Arc<Guard>>,
    Input(request): Input<LoginCodeRequest>,
) -> JsonResult<LoginCode> {
    if let Some(text) = &request.link
        && Link::find_all(text)?.is_empty()
    {
        return Err(LinkError::NoLink.into());
    }
    Ok(Json(LoginCode { code: guard.create_login_code(request.link, Instant::now()) }))
}

fn redeem_login_code(
    guard: State<Arc<Guard>>,
    Input(login): Input<LoginCode>,
) -> JsonResult<Login> {
    guard.redeem_login_code(&login.code, Instant::now()).map(Json).ok_or_else(|| {
        let message = "the login code is used or expired; run `vesna web` for a new one";
        ApiError::new(StatusCode::UNAUTHORIZED, message)
    })
}
