//! Access for the user's other devices: phones that are paired with the node, and podcast apps.
//!
//! They connect to ports of their own, which serve only the routers of [`scope`] and [`feed`]. This
//! file has the owner's routes, which decide who may connect.
#![expect(missing_docs, reason = "docs/internals/api.md describes the fields")]

mod feed;
mod listeners;
mod scope;

use std::net::{Ipv4Addr, SocketAddrV4};

use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use vesna_node::{Link, LocalNetwork, StableLink, get_unix_time};

pub(super) use self::listeners::{serve_devices, update_listeners};
use super::error::ApiError;
use super::friends::{NameRequest, encode_qr_rows};
use super::gateway::{Device, DeviceError, Grant, Site};
use super::guard::generate_secret;
use super::handler::{App, AppRouter, Input, JsonResult};

/// How long a pairing code works.
const PAIRING_LIFETIME_S: u64 = 600;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeviceListenState {
    #[default]
    Off,
    Listening,
    OtherNetwork,
    Locked,
    PortUnavailable,
}

#[derive(Serialize, Deserialize)]
pub struct DeviceList {
    pub device_listen: Option<SocketAddrV4>,
    pub state: DeviceListenState,
    pub certificate_sha256: Option<String>,
    pub own_ips: Vec<Ipv4Addr>,
    pub devices: Vec<DeviceStatus>,
}

#[derive(Serialize, Deserialize)]
pub struct DeviceStatus {
    pub name: String,
    pub state: DeviceState,
    pub feed: Option<StableLink>,
    pub is_plain_http: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeviceState {
    Pairing,
    Expired,
    Paired,
    Feed,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeviceListenRequest {
    pub device_listen: String,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeviceRequest {
    pub name: String,
    pub feed: Option<String>,
    #[serde(default)]
    pub is_plain_http: bool,
}

#[derive(Serialize, Deserialize)]
pub struct NewDevice {
    pub name: String,
    pub url: String,
    pub qr_rows: Vec<String>,
    pub certificate_sha256: Option<String>,
    pub expires_at_unix_s: Option<u64>,
}

pub(super) fn build_router() -> AppRouter {
    Router::new()
        .route("/api/devices", get(list_devices))
        .route("/api/devices/listen", post(set_device_listen))
        .route("/api/devices/add", post(add_device))
        .route("/api/devices/remove", post(remove_device))
}

async fn list_devices(app: App) -> JsonResult<DeviceList> {
    let state = update_listeners(&app).await;
    let own_ips = spawn_blocking(LocalNetwork::list_own_ips).await.map_err(ApiError::io)?;
    let records = app.devices.get_records();
    let site = records.get_active_site();
    Ok(Json(DeviceList {
        device_listen: site.map(|site| site.address),
        state,
        certificate_sha256: site.map(Site::format_fingerprint),
        own_ips,
        devices: records.devices.iter().map(describe_device).collect(),
    }))
}

fn describe_device(device: &Device) -> DeviceStatus {
    let (state, feed, is_plain_http) = match &device.grant {
        Grant::Pairing { .. } if device.grant.is_open_pairing() => {
            (DeviceState::Pairing, None, false)
        }
        Grant::Pairing { .. } => (DeviceState::Expired, None, false),
        Grant::Paired => (DeviceState::Paired, None, false),
        Grant::Feed { link, is_plain_http } => {
            (DeviceState::Feed, Some(link.clone()), *is_plain_http)
        }
    };
    DeviceStatus { name: device.name.clone(), state, feed, is_plain_http }
}

/// Turns access on, for the network that the address is on now, or off for an empty address.
async fn set_device_listen(
    app: App,
    Input(request): Input<DeviceListenRequest>,
) -> JsonResult<DeviceList> {
    let text = request.device_listen.trim();
    let old_site = app.devices.get_records().site.clone();
    let site = if text.is_empty() {
        old_site.map(|site| Site { network: None, ..site })
    } else {
        let create_error = || DeviceError::DeviceAddressInvalid { address: text.to_owned() };
        let address = (text.parse().or_else(|_| text.parse().map(|ip| SocketAddrV4::new(ip, 0))))
            .map_err(|_| create_error())?;
        let network = spawn_blocking(move || LocalNetwork::identify(*address.ip())).await;
        let network = network.map_err(ApiError::io)?.ok_or_else(create_error)?;
        Some(Site::new(address, network, old_site)?)
    };
    let saved = app.devices.change_records(&app.node, |records| {
        records.site = site;
        Ok(())
    })?;
    let list = list_devices(app).await;
    saved.await?;
    list
}

async fn add_device(app: App, Input(request): Input<DeviceRequest>) -> JsonResult<NewDevice> {
    let DeviceRequest { name, feed, is_plain_http } = request;
    let expires_at_unix_s = get_unix_time() + PAIRING_LIFETIME_S;
    let grant = match feed {
        Some(link) => {
            let link = link.parse::<Link>()?.into_stable()?;
            if !app.node.list_follows().await?.iter().any(|follow| follow.link == link) {
                return Err(vesna_store::PublisherError::NotFollowed.into());
            }
            Grant::Feed { link, is_plain_http }
        }
        None if is_plain_http => return Err(ApiError::invalid_input("is_plain_http needs feed")),
        None => Grant::Pairing { expires_at_unix_s },
    };
    let is_listening = update_listeners(&app).await == DeviceListenState::Listening;
    let site = app.devices.get_records().get_active_site().filter(|_| is_listening).cloned();
    let site = site.ok_or(DeviceError::DeviceAccessClosed)?;
    let (secret, is_feed) = (generate_secret(), matches!(grant, Grant::Feed { .. }));
    let url = match is_feed {
        true => feed::format_url(&site, is_plain_http, &secret),
        false => format!("https://{}/#login={secret}", site.address),
    };
    let device = Device::new(&name, &secret, grant)?;
    let name = device.name.clone();
    let saved = app.devices.change_records(&app.node, |records| records.add_device(device))?;
    update_listeners(&app).await;
    saved.await?;
    Ok(Json(NewDevice {
        name,
        qr_rows: encode_qr_rows(&url)?,
        url,
        certificate_sha256: (!is_plain_http).then(|| site.format_fingerprint()),
        expires_at_unix_s: (!is_feed).then_some(expires_at_unix_s),
    }))
}

async fn remove_device(app: App, Input(request): Input<NameRequest>) -> JsonResult<()> {
    let saved =
        app.devices.change_records(&app.node, |records| records.remove_device(&request.name))?;
    update_listeners(&app).await;
    Ok(Json(saved.await?))
}
