//! Opens and closes the devices' ports, and decides whose request is answered.
//!
//! The API runs on one thread, so a connection that is reset here sends no further byte.

use std::net::SocketAddrV4;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::Result;
use axum::http::StatusCode;
use axum::response::Response;
use axum::{Router, middleware};
use tokio::net::TcpListener;
use tokio::task::{JoinSet, spawn_blocking};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::PrivateKeyDer;
use tokio_rustls::rustls::{self, ServerConfig};
use vesna_node::{Handle, LocalNetwork, Reply};

use super::records::{Grant, Records, SecretHash, Site, hash_secret};
use super::{DeviceListenState, feed, scope};
use crate::api::connections::{Authentication, Connections};
use crate::api::error::{ApiError, convert_rejection};
use crate::api::guard::{Guard, add_default_headers, generate_secret};
use crate::api::routes::AppState;

/// The longest time for which the ports stay open after the computer has joined another network.
const NETWORK_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// The connections of one device. A further one resets the oldest.
const MAX_DEVICE_CONNECTION_COUNT: usize = 32;

pub(in crate::api) struct Gateway {
    guard: Arc<Guard>,
    records: Mutex<Records>,
    /// The connections that have shown a device's token, oldest first.
    connections: Mutex<Vec<(SecretHash, Authentication)>>,
    /// For TLS, and for plain HTTP.
    listeners: tokio::sync::Mutex<[Listener; 2]>,
}

/// A port, which is open while it has a task.
#[derive(Default)]
struct Listener {
    site: Option<Site>,
    task: JoinSet<()>,
}

impl Gateway {
    /// Reads the records that `node` has stored. If it has stopped, there are none.
    pub(in crate::api) async fn load(node: &Handle, guard: Arc<Guard>) -> Self {
        let records = node.get_device_records().await.unwrap_or_default();
        Self {
            guard,
            records: Mutex::new(serde_json::from_value(records).unwrap_or_default()),
            connections: Mutex::default(),
            listeners: Default::default(),
        }
    }

    pub(super) fn get_records(&self) -> MutexGuard<'_, Records> {
        self.records.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Applies `change` at once, to open connections too. The reply tells when it is saved.
    pub(super) fn change_records(
        &self,
        node: &Handle,
        change: impl FnOnce(&mut Records) -> Result<(), ApiError>,
    ) -> Result<Reply<()>, ApiError> {
        let mut records = self.get_records();
        let old_site = records.site.clone();
        change(&mut records)?;
        self.reset_connections(|hash| {
            records.site != old_site
                || records.devices.iter().all(|device| device.secret_hash != *hash)
        });
        Ok(node.set_device_records(serde_json::to_value(&*records).map_err(ApiError::io)?))
    }

    /// Ends all access at once, since a wipe may take long to stop the node. It saves nothing.
    pub(in crate::api) async fn remove_all(&self) {
        *self.get_records() = Records::default();
        self.close_listeners().await;
    }

    /// Ends every device's connections, and every pairing code, for a lock.
    pub(in crate::api) fn end_sessions(&self, node: &Handle) {
        self.reset_connections(|_| true);
        let is_pairing = |grant: &Grant| matches!(grant, Grant::Pairing { .. });
        if self.get_records().devices.iter().any(|device| is_pairing(&device.grant)) {
            // After a failed write, the node keeps trying.
            let _ = self.change_records(node, |records| {
                records.devices.retain(|device| !is_pairing(&device.grant));
                Ok(())
            });
        }
    }

    /// Returns the result of `select` for the grant of `secret`, and ties `connection` to its device.
    pub(super) fn authenticate<T>(
        &self,
        secret: &str,
        connection: &Authentication,
        select: impl FnOnce(&Grant) -> Option<T>,
    ) -> Result<T, ApiError> {
        let mut records = self.get_records();
        let is_open = records.get_active_site().is_some() && !self.guard.are_devices_locked();
        let device = records.find_device(secret).filter(|_| is_open).ok_or_else(refuse_secret)?;
        let selected = select(&device.grant).ok_or_else(refuse_secret)?;
        let hash = device.secret_hash;
        let mut connections = self.connections.lock().unwrap_or_else(PoisonError::into_inner);
        connections.retain(|(own_hash, own)| {
            own.is_open() && !(*own_hash == hash && own.is_same_connection(connection))
        });
        let older = connections.iter().rev().filter(|(own_hash, _)| *own_hash == hash);
        older.skip(MAX_DEVICE_CONNECTION_COUNT - 1).for_each(|(_, own)| own.reset_connection());
        connections.push((hash, connection.clone()));
        connection.confirm();
        Ok(selected)
    }

    /// Exchanges the pairing code `code` for the device's token.
    pub(super) async fn redeem_code(&self, node: &Handle, code: &str) -> Result<String, ApiError> {
        let token = generate_secret();
        let saved = self.change_records(node, |records| {
            let is_open = records.get_active_site().is_some() && !self.guard.are_devices_locked();
            let device = (records.find_device(code))
                .filter(|device| is_open && device.grant.is_open_pairing())
                .ok_or_else(refuse_secret)?;
            (device.secret_hash, device.grant) = (hash_secret(&token), Grant::Paired);
            Ok(())
        })?;
        saved.await?;
        Ok(token)
    }

    /// Resets every device's connections, and closes the ports.
    pub(in crate::api) async fn close_listeners(&self) {
        self.reset_connections(|_| true);
        for listener in &mut *self.listeners.lock().await {
            listener.close().await;
        }
    }

    fn reset_connections(&self, is_revoked: impl Fn(&SecretHash) -> bool) {
        let mut connections = self.connections.lock().unwrap_or_else(PoisonError::into_inner);
        for (_, connection) in connections.extract_if(.., |(hash, _)| is_revoked(hash)) {
            connection.reset_connection();
        }
    }
}

impl Listener {
    async fn close(&mut self) {
        self.site = None;
        self.task.shutdown().await;
    }

    /// Serves the devices of `site`, or nobody.
    async fn set_site(
        &mut self,
        app: &Arc<AppState>,
        site: Option<&Site>,
        is_plain_http: bool,
    ) -> Result<()> {
        if self.site.as_ref() == site {
            return Ok(());
        }
        self.close().await;
        let Some(site @ Site { network: Some(network), .. }) = site else { return Ok(()) };
        let app = &Arc::new(AppState {
            node: app.node.restrict_to_network(),
            data_directory: Default::default(),
            successor: Default::default(),
            guard: Arc::clone(&app.guard),
            devices: Arc::clone(&app.devices),
        });
        let feeds = feed::build_router(is_plain_http);
        let (address, router, acceptor): (SocketAddrV4, _, _) = match is_plain_http {
            true => (site.plain_address, feeds, None),
            false => {
                (site.address, scope::build_router(app).merge(feeds), Some(build_acceptor(site)?))
            }
        };
        let router: Router = router
            .with_state(Arc::clone(app))
            .layer(middleware::map_response(convert_rejection))
            .layer(middleware::map_response(finish_response));
        let listener = TcpListener::bind(address).await?;
        let mut connections = Connections::for_devices(network.clone(), acceptor);
        self.task.spawn(async move { connections.accept_all(&listener, &router).await });
        self.site = Some(site.clone());
        Ok(())
    }
}

/// Keeps the ports open exactly while devices may connect.
pub(in crate::api) async fn serve_devices(app: &Arc<AppState>) -> ! {
    loop {
        update_listeners(app).await;
        tokio::time::sleep(NETWORK_CHECK_INTERVAL).await;
    }
}

/// Opens and closes the ports as the records, the lock and the network require.
pub(in crate::api) async fn update_listeners(app: &Arc<AppState>) -> DeviceListenState {
    let gateway = &app.devices;
    let mut listeners = gateway.listeners.lock().await;
    let site = gateway.get_records().get_active_site().cloned();
    let mut state = match &site {
        None => DeviceListenState::Off,
        Some(site) if !is_on_network(site).await => DeviceListenState::OtherNetwork,
        Some(_) if gateway.guard.are_devices_locked() => DeviceListenState::Locked,
        Some(_) => DeviceListenState::Listening,
    };
    let site = site.filter(|_| state == DeviceListenState::Listening);
    if site.is_none() {
        gateway.reset_connections(|_| true);
    }
    let has_plain_feed = gateway.get_records().devices.iter().any(|own| own.grant.is_plain_feed());
    for (listener, is_plain_http) in listeners.iter_mut().zip([false, true]) {
        let site = site.as_ref().filter(|_| has_plain_feed || !is_plain_http);
        if listener.set_site(app, site, is_plain_http).await.is_err() {
            state = DeviceListenState::PortUnavailable;
        }
    }
    state
}

async fn is_on_network(site: &Site) -> bool {
    let ip = *site.address.ip();
    spawn_blocking(move || LocalNetwork::identify(ip)).await.is_ok_and(|own| own == site.network)
}

#[expect(deprecated, reason = "the provider with post-quantum algorithms needs aws-lc")]
fn build_acceptor(site: &Site) -> Result<TlsAcceptor> {
    let key = PrivateKeyDer::Pkcs8(site.private_key.clone().into());
    let config =
        ServerConfig::builder_with_provider(rustls::crypto::ring::default_provider().into())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_no_client_auth()
            .with_single_cert(vec![site.certificate.clone().into()], key)?;
    Ok(Arc::new(config).into())
}

async fn finish_response(response: Response) -> Response {
    add_default_headers(scope::redact_error(response))
}

/// An unknown, a used and a revoked secret get the same answer.
fn refuse_secret() -> ApiError {
    ApiError::new(StatusCode::UNAUTHORIZED, "the token is missing or wrong")
}
