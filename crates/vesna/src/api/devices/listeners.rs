//! Opens and closes the devices' ports.

use std::net::SocketAddrV4;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::response::Response;
use axum::{Router, middleware};
use tokio::net::TcpListener;
use tokio::task::spawn_blocking;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::pki_types::PrivateKeyDer;
use tokio_rustls::{TlsAcceptor, rustls};
use vesna_node::LocalNetwork;

use super::{DeviceListenState, feed, scope};
use crate::api::connections::Connections;
use crate::api::error::convert_rejection;
use crate::api::gateway::{Listener, Site};
use crate::api::guard::add_default_headers;
use crate::api::handler::AppState;

/// The longest time for which the ports stay open after the computer has joined another network.
const NETWORK_CHECK_INTERVAL: Duration = Duration::from_secs(2);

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

pub(crate) async fn finish_response(response: Response) -> Response {
    add_default_headers(scope::redact_error(response))
}

impl Listener {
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
            wiped_directory: Default::default(),
            wipe_stage: Default::default(),
            node: app.node.restrict_to_network(),
            data_directory: Default::default(),
            successor: Default::default(),
            restart_error: Default::default(),
            last_inventory: Default::default(),
            guard: Arc::clone(&app.guard),
            devices: Arc::clone(&app.devices),
        });
        let feeds = feed::build_router(is_plain_http);
        let (address, router, acceptor): (SocketAddrV4, _, _) = if is_plain_http {
            (site.plain_address, feeds, None)
        } else {
            (site.address, scope::build_router(app).merge(feeds), Some(build_acceptor(site)?))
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
