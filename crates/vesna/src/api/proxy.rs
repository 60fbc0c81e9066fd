//! Sets the node's proxy, or that of one friend.
#![expect(missing_docs, reason = "docs/internals/api.md describes the fields")]

use axum::routing::post;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use serde_json::Map;
use vesna_node::ProxyRequest;

use super::error::ApiError;
use super::handler::{App, AppRouter, Input, JsonResult};
use super::settings::apply_changes;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SetProxyRequest {
    pub friend: Option<String>,
    pub proxy: ProxyRequest,
}

pub(super) fn build_router() -> AppRouter {
    Router::new().route("/api/proxy", post(set_proxy))
}

async fn set_proxy(app: App, Input(request): Input<SetProxyRequest>) -> JsonResult<()> {
    let proxy = request.proxy.parse()?;
    if let Some(name) = request.friend {
        app.node.set_friend_proxy(name, proxy).await?;
        return Ok(Json(()));
    }
    if proxy.as_ref().is_some_and(|proxy| proxy.target.is_some()) {
        return Err(ApiError::invalid_input("only the proxy of one friend can have a target"));
    }
    let address = proxy.as_ref().map(|proxy| proxy.address.to_string()).unwrap_or_default();
    apply_changes(&app, Map::from_iter([("proxy".to_owned(), address.into())])).await?;
    if let Some(proxy) = proxy {
        app.node.set_proxy_credentials(proxy).await?;
    }
    Ok(Json(()))
}
