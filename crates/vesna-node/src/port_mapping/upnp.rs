//! Port mapping by UPnP.

use std::error::Error;
use std::net::SocketAddr;

use igd_next::PortMappingProtocol::{TCP, UDP};
use igd_next::SearchOptions;
use igd_next::aio::Gateway;
use igd_next::aio::tokio::{Tokio, search_gateway};

use super::{LEASE_DURATION_S, Mapping};
use crate::interfaces::find_source_ip;

pub(super) struct Lease {
    gateway: Gateway<Tokio>,
    external_port: u16,
}

impl Lease {
    pub(super) async fn remove(self) {
        let remove_port = |protocol| self.gateway.remove_port(protocol, self.external_port);
        let _ = tokio::join!(remove_port(UDP), remove_port(TCP));
    }
}

/// Maps `external_port` to `listen`, or any external port if that one is taken.
pub(super) async fn add_mapping(
    listen: SocketAddr,
    external_port: u16,
) -> Result<Mapping, Box<dyn Error>> {
    let gateway = (search_gateway(SearchOptions::default()).await)
        .map_err(|error| format!("no router answers: {error}"))?;
    let local_ip = match listen.ip() {
        ip if ip.is_unspecified() => find_source_ip(gateway.addr.ip())?,
        ip => ip,
    };
    let local_address = SocketAddr::new(local_ip, listen.port());
    let external_ip = gateway.get_external_ip().await?;
    // Routers show and log the descriptions, so these do not name the program.
    let external_port =
        match gateway.add_port(UDP, external_port, local_address, LEASE_DURATION_S, "UDP").await {
            Ok(()) => external_port,
            Err(_) => gateway.add_any_port(UDP, local_address, LEASE_DURATION_S, "UDP").await?,
        };
    let tcp_result =
        gateway.add_port(TCP, external_port, local_address, LEASE_DURATION_S, "TCP").await;
    let tcp_failure = tcp_result.err().map(|error| error.to_string());
    let external_address = SocketAddr::new(external_ip, external_port);
    let lease = super::Lease::Upnp(Lease { gateway, external_port });
    Ok(Mapping {
        lease,
        external_address,
        local_ip,
        tcp_failure,
        lease_duration_s: LEASE_DURATION_S,
    })
}
