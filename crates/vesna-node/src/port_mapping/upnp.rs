//! Port mapping by UPnP.

use std::error::Error;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use igd_next::PortMappingProtocol::{TCP, UDP};
use igd_next::SearchOptions;
use igd_next::aio::Gateway;
use igd_next::aio::tokio::{Tokio, search_gateway};
use xml::reader::{EventReader, XmlEvent};

use super::{LEASE_DURATION_S, Mapping};
use crate::interfaces::find_source_ip;

/// The limits of a gateway's description, and of the other connections that are tried.
const DESCRIPTION_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_DESCRIPTION_LEN: u64 = 1 << 20;
const MAX_CONNECTION_COUNT: usize = 8;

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
    let (gateway, external_ip) = find_connected_service(gateway).await?;
    let local_ip = match listen.ip() {
        ip if ip.is_unspecified() => find_source_ip(gateway.addr.ip())?,
        ip => ip,
    };
    let local_address = SocketAddr::new(local_ip, listen.port());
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

/// Returns the first connection of the router that has an external address, and that address.
/// The library finds only `first`, and a DSL router may list an unused connection before its own.
async fn find_connected_service(
    first: Gateway<Tokio>,
) -> Result<(Gateway<Tokio>, IpAddr), Box<dyn Error>> {
    let error = match first.get_external_ip().await {
        Ok(ip) if !ip.is_unspecified() => return Ok((first, ip)),
        Ok(_) => "the router has no external address".into(),
        Err(error) => error.into(),
    };
    for gateway in list_connections(&first).unwrap_or_default() {
        if let Ok(ip) = gateway.get_external_ip().await
            && !ip.is_unspecified()
        {
            return Ok((gateway, ip));
        }
    }
    Err(error)
}

/// Returns the connections in the description of `first` that are controlled at its address.
/// It blocks, which delays nothing else, since port mapping has a thread of its own.
fn list_connections(first: &Gateway<Tokio>) -> Result<Vec<Gateway<Tokio>>, Box<dyn Error>> {
    let config = ureq::Agent::config_builder().proxy(None).max_redirects(0);
    let agent = config.timeout_global(Some(DESCRIPTION_TIMEOUT)).build().new_agent();
    let origin = format!("http://{}", first.addr);
    let mut response = agent.get(format!("{origin}{}", first.root_url)).call()?;
    let description = response.body_mut().with_config().limit(MAX_DESCRIPTION_LEN).read_to_vec()?;
    let (mut connections, mut text) = (Vec::new(), String::new());
    let (mut service_type, mut control_url) = (String::new(), String::new());
    for event in EventReader::new(&*description) {
        match event? {
            XmlEvent::StartElement { .. } => text.clear(),
            XmlEvent::Characters(characters) => text = characters.trim().to_owned(),
            XmlEvent::EndElement { name } => match &*name.local_name {
                "serviceType" => service_type.clone_from(&text),
                "controlURL" => {
                    let path = text.strip_prefix(&origin).unwrap_or(&text);
                    control_url = format!("/{}", path.trim_start_matches('/'));
                }
                "service" if is_connection(&service_type) => {
                    let (service_type, control_url) = (service_type.clone(), control_url.clone());
                    connections.push(Gateway { service_type, control_url, ..first.clone() });
                }
                _ => {}
            },
            _ => {}
        }
        if connections.len() == MAX_CONNECTION_COUNT {
            break;
        }
    }
    Ok(connections)
}

fn is_connection(service_type: &str) -> bool {
    matches!(
        service_type.strip_prefix("urn:schemas-upnp-org:service:"),
        Some("WANIPConnection:1" | "WANIPConnection:2" | "WANPPPConnection:1")
    )
}
