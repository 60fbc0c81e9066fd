//! The addresses of this machine that friends and invites may be given.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

/// Addresses reserved for documentation, which only a default route matches. IPv4 comes first,
/// since a VPN that carries only one family carries that one.
const UNROUTED_IPS: [IpAddr; 2] = [
    IpAddr::V4(Ipv4Addr::new(198, 51, 100, 1)),
    IpAddr::V6(Ipv6Addr::new(0x3fff, 0, 0, 0, 0, 0, 0, 1)),
];

/// Returns the addresses at which a socket bound to the unspecified address `listen` can be reached,
/// public ones first.
///
/// If there is a default route, only its interface counts. Behind a VPN, the other interfaces have
/// the addresses that the VPN hides.
pub(crate) fn list_interface_addresses(listen: SocketAddr) -> Vec<SocketAddr> {
    let interfaces = if_addrs::get_if_addrs().unwrap_or_default();
    let default_ip = find_default_ip();
    let default_interface = interfaces.iter().find(|interface| Some(interface.ip()) == default_ip);
    let mut ips: Vec<IpAddr> = (interfaces.iter())
        .filter(|interface| default_interface.is_none_or(|default| default.name == interface.name))
        .filter(|interface| !interface.is_loopback() && !interface.is_link_local())
        .map(if_addrs::Interface::ip)
        .filter(|ip| ip.is_ipv4() || listen.is_ipv6())
        .collect();
    if ips.is_empty() {
        // Only another node on this machine can connect.
        ips.push(Ipv4Addr::LOCALHOST.into());
    }
    ips.sort_by_key(|ip| match ip {
        IpAddr::V4(ip) => (ip.is_private(), 0),
        IpAddr::V6(ip) => (ip.is_unique_local(), 1),
    });
    ips.into_iter().map(|ip| SocketAddr::new(ip, listen.port())).collect()
}

/// Returns whether a socket that is not bound, as those of DNS and UPnP are not, would use another
/// interface than the one that `listen` selects.
pub(crate) fn bypasses_listen_address(listen: SocketAddr) -> bool {
    let any_address = SocketAddr::new(Ipv6Addr::UNSPECIFIED.into(), listen.port());
    !listen.ip().is_unspecified()
        && (listen.ip().is_loopback()
            || find_default_ip().is_none()
            || !list_interface_addresses(any_address).contains(&listen))
}

/// Returns the source address of the default route, if there is one.
pub(crate) fn find_default_ip() -> Option<IpAddr> {
    UNROUTED_IPS.into_iter().find_map(|ip| find_source_ip(ip).ok())
}

/// Looks `destination` up in the routing table, and returns the source address. Nothing is sent.
pub(crate) fn find_source_ip(destination: IpAddr) -> io::Result<IpAddr> {
    let unspecified: IpAddr = match destination {
        IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    let socket = UdpSocket::bind((unspecified, 0))?;
    socket.connect((destination, 1))?;
    Ok(socket.local_addr()?.ip())
}
