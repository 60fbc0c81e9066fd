//! The routes that log a browser in and out.
#![expect(missing_docs, reason = "docs/api.md describes the fields")]

use std::sync::Arc;
use std::time::Instant;

use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use vesna_node::{Link, LinkError};

use super::error::ApiError;
use super::guard::Guard;
use super::routes::{Input, JsonResult};

#[derive(Serialize, Deserialize)]
pub struct LoginCode {
    pub code: String,
}

#[derive(Serialize, Deserialize)]
pub struct LoginCodeRequest {
    pub link: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Login {
    pub token: String,
    pub content_token: String,
    pub link: Option<String>,
}

pub(super) fn build_router(guard: Arc<Guard>) -> Router {
    Router::new()
        .route("/login", post(redeem_login_code))
        .route("/api/login-codes", post(create_login_code))
        .route("/api/lock", post(lock_pages))
        .with_state(guard)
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

async fn redeem_login_code(
    guard: State<Arc<Guard>>,
    Input(login): Input<LoginCode>,
) -> JsonResult<Login> {
    guard.redeem_login_code(&login.code, Instant::now()).map(Json).ok_or_else(|| {
        let message = "the login code is used or expired; run `vesna web` for a new one";
        ApiError::new(StatusCode::UNAUTHORIZED, message)
    })
}

async fn lock_pages(guard: State<Arc<Guard>>) -> Json<()> {
    guard.revoke_page_access();
    Json(())
}
