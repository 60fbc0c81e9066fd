//! Port mapping by PCP (RFC 6887) and by its predecessor NAT-PMP (RFC 6886).

use std::error::Error;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;
use std::time::Duration;

use crab_nat::InternetProtocol::{self, Tcp, Udp};
use crab_nat::pcp::{self, BaseMapRequest};
use crab_nat::{PortMapping, PortMappingOptions, PortMappingType, TimeoutConfig, natpmp};

use super::{LEASE_DURATION_S, Mapping};
use crate::interfaces::find_source_ip;

/// A silent gateway delays UPnP by under 2 s for each of the two protocols.
const TIMEOUTS: TimeoutConfig = TimeoutConfig {
    initial_timeout: Duration::from_millis(250),
    max_retries: 2,
    max_retry_timeout: None,
};

pub(super) struct Lease {
    udp: PortMapping,
    tcp: Option<PortMapping>,
}

impl Lease {
    pub(super) async fn remove(self) {
        let remove_tcp = async { self.tcp?.try_drop().await.ok() };
        let _ = tokio::join!(self.udp.try_drop(), remove_tcp);
    }
}

/// Asks the default gateway for `external_port`, which it may replace. `old` is renewed.
pub(super) async fn add_mapping(
    listen: SocketAddr,
    external_port: u16,
    old: Option<&Lease>,
) -> Result<Mapping, Box<dyn Error>> {
    let gateway = *netdev::default_gateway()?.ipv4.first().ok_or("there is no IPv4 gateway")?;
    let local_ip = find_source_ip(gateway.into())?;
    if !listen.ip().is_unspecified() && listen.ip() != local_ip {
        return Err("they forward only to the default address, which `listen` is not".into());
    }
    let local_address = SocketAddr::new(local_ip, listen.port());
    let map = |protocol, port, old| map_port(gateway.into(), local_address, protocol, port, old);
    let udp = map(Udp, external_port, old.map(|old| &old.udp)).await?;
    let external_ip = match udp.mapping_type() {
        PortMappingType::Pcp { external_ip, .. } => external_ip.to_canonical(),
        PortMappingType::NatPmp => {
            natpmp::external_address(udp.gateway(), Some(TIMEOUTS)).await?.into()
        }
    };
    let external_address = SocketAddr::new(external_ip, udp.external_port().get());
    let tcp = map(Tcp, external_address.port(), old.and_then(|old| old.tcp.as_ref())).await;
    let tcp_failure = match &tcp {
        Ok(tcp) if tcp.external_port() == udp.external_port() => None,
        Ok(_) => Some("that port is taken".to_owned()),
        Err(error) => Some(error.to_string()),
    };
    let lease_duration_s = udp.lifetime();
    let lease = super::Lease::Pcp(Lease { udp, tcp: tcp.ok() });
    Ok(Mapping { lease, external_address, local_ip, tcp_failure, lease_duration_s })
}

/// Tries NAT-PMP after any failure of PCP: some gateways ignore an unknown version, and PCP may refuse
/// to replace the mapping of a process that has crashed.
async fn map_port(
    gateway: IpAddr,
    local_address: SocketAddr,
    protocol: InternetProtocol,
    external_port: u16,
    old: Option<&PortMapping>,
) -> Result<PortMapping, Box<dyn Error>> {
    let port = NonZeroU16::try_from(local_address.port())?;
    let options = PortMappingOptions {
        external_port: NonZeroU16::new(external_port),
        lifetime_seconds: Some(LEASE_DURATION_S),
        timeout_config: Some(TIMEOUTS),
    };
    // A renewal must repeat the nonce, which on another network would identify this node.
    let nonce =
        match old.filter(|old| old.gateway() == gateway.into()).map(PortMapping::mapping_type) {
            Some(PortMappingType::Pcp { nonce, client, .. }) if client == local_address.ip() => {
                Some(nonce)
            }
            _ => None,
        };
    let request = BaseMapRequest::new(gateway.into(), local_address.ip(), protocol, port);
    match pcp::port_mapping(request, nonce, None, options).await {
        Ok(mapping) => Ok(mapping),
        Err(_) => Ok(natpmp::port_mapping(gateway.into(), protocol, port, options).await?),
    }
}
