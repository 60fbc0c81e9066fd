//! The routes of friends and invites.
#![expect(missing_docs, reason = "docs/internals/api.md describes the fields")]

use axum::routing::{get, post};
use axum::{Json, Router};
use qrcode::{EcLevel, QrCode};
use serde::{Deserialize, Serialize};
use vesna_node::{Friend, FriendName, Invite, ProxyRequest};

use super::error::ApiError;
use super::follows::parse_stable_link;
use super::handler::{App, AppRouter, Input, JsonResult};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NameRequest {
    pub name: String,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InviteRequest {
    #[serde(flatten)]
    pub name: FriendName,
    pub catalog: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AcceptRequest {
    #[serde(flatten)]
    pub name: FriendName,
    pub code: String,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VerifyRequest {
    pub name: String,
    pub safety_number: String,
    pub is_entry: Option<bool>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestoreFriendRequest {
    pub name: String,
    #[serde(default)]
    pub proxy: ProxyRequest,
    #[serde(default)]
    pub may_dial_directly: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AddressRequest {
    pub name: String,
    pub address: String,
}

#[derive(Serialize, Deserialize)]
pub struct DiscoveryResponse {
    pub addresses: Vec<std::net::SocketAddr>,
}

#[derive(Serialize, Deserialize)]
pub struct InviteResponse {
    #[serde(flatten)]
    pub invite: Invite,
    pub qr_rows: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct FriendList {
    pub friends: Vec<Friend>,
}

pub(super) fn build_router() -> AppRouter {
    Router::new()
        .route("/api/friends", get(list_friends))
        .route("/api/friends/invite", post(create_invite))
        .route("/api/friends/accept", post(accept_invite))
        .route("/api/friends/address", post(set_address))
        .route("/api/friends/discover", post(discover_friends))
        .route("/api/friends/remove", post(remove_friend))
        .route("/api/friends/verify", post(verify_friend))
        .route("/api/friends/restore", post(restore_friend))
}

async fn list_friends(app: App) -> JsonResult<FriendList> {
    Ok(Json(FriendList { friends: app.node.list_friends().await? }))
}

async fn create_invite(
    app: App,
    Input(request): Input<InviteRequest>,
) -> JsonResult<InviteResponse> {
    let catalog = request.catalog.as_deref().map(parse_stable_link).transpose()?;
    let mut invite = app.node.create_invite(request.name).await?;
    catalog.iter().try_for_each(|link| invite.suggest_catalog(link))?;
    Ok(Json(InviteResponse { qr_rows: encode_qr_rows(&invite.code)?, invite }))
}

/// Returns the modules of the QR code of `text`, with `1` for a dark one.
pub(super) fn encode_qr_rows(text: &str) -> Result<Vec<String>, ApiError> {
    // A code on a screen is not damaged, and the lowest level gives the largest modules.
    let qr_code = QrCode::with_error_correction_level(text, EcLevel::L)
        .map_err(|error| ApiError::io(format!("cannot encode the QR code: {error}")))?;
    let modules = qr_code.render().quiet_zone(false).dark_color('1').light_color('0').build();
    Ok(modules.lines().map(str::to_owned).collect())
}

async fn accept_invite(app: App, Input(request): Input<AcceptRequest>) -> JsonResult<Friend> {
    Ok(Json(app.node.accept_invite(request.name, request.code).await?))
}

async fn set_address(app: App, Input(request): Input<AddressRequest>) -> JsonResult<Friend> {
    Ok(Json(app.node.set_friend_address(request.name, request.address).await?))
}

async fn discover_friends(app: App) -> JsonResult<DiscoveryResponse> {
    Ok(Json(DiscoveryResponse { addresses: app.node.discover_friends().await? }))
}

async fn remove_friend(app: App, Input(request): Input<NameRequest>) -> JsonResult<()> {
    Ok(Json(app.node.remove_friend(request.name).await?))
}

async fn verify_friend(app: App, Input(request): Input<VerifyRequest>) -> JsonResult<Friend> {
    Ok(Json(app.node.verify_friend(request.name, request.safety_number, request.is_entry).await?))
}

async fn restore_friend(
    app: App,
    Input(request): Input<RestoreFriendRequest>,
) -> JsonResult<Friend> {
    let proxy = request.proxy.parse()?;
    Ok(Json(app.node.restore_friend(request.name, proxy, request.may_dial_directly).await?))
}
