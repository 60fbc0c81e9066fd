//! The addresses of this machine that friends and invites may be given.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use if_addrs::{IfAddr, Interface};
use vesna_link::InterfaceAddress;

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
/// the addresses that the VPN hides. If the route is gone and `has_seen_default_route` is set, it may
/// have been a VPN's, and only private IPv4 addresses count.
pub(crate) fn list_interface_addresses(
    listen: SocketAddr,
    has_seen_default_route: bool,
) -> Vec<InterfaceAddress> {
    let mut interfaces = if_addrs::get_if_addrs().unwrap_or_default();
    let has_default_route = retain_default_addresses(&mut interfaces);
    let is_route_lost = has_seen_default_route && !has_default_route;
    interfaces.retain(|interface| {
        let is_private = matches!(interface.ip(), IpAddr::V4(ip) if ip.is_private());
        (is_private || !is_route_lost)
            && !interface.is_loopback()
            && !interface.is_link_local()
            && (interface.ip().is_ipv4() || listen.is_ipv6())
    });
    interfaces.sort_by_key(|interface| match interface.ip() {
        IpAddr::V4(ip) => (ip.is_private(), 0),
        IpAddr::V6(ip) => (ip.is_unique_local(), 1),
    });
    let convert_interface = |interface: Interface| InterfaceAddress {
        address: SocketAddr::new(interface.ip(), listen.port()),
        prefix_len: has_default_route.then_some(match &interface.addr {
            IfAddr::V4(address) => address.prefixlen,
            // DHCPv6 assigns a /128 within the subnet's /64.
            IfAddr::V6(address) => address.prefixlen.min(64),
        }),
        interface_name: interface.name,
    };
    let mut addresses = Vec::from_iter(interfaces.into_iter().map(convert_interface));
    if addresses.is_empty() && !is_route_lost {
        // Only another node on this machine can connect.
        let address = SocketAddr::new(Ipv4Addr::LOCALHOST.into(), listen.port());
        addresses.push(InterfaceAddress {
            interface_name: String::new(),
            address,
            prefix_len: None,
        });
    }
    addresses
}

/// Returns whether a socket that is not bound, as those of DNS and UPnP are not, would use another
/// interface than the one that `listen` selects.
pub(crate) fn bypasses_listen_address(listen: SocketAddr) -> bool {
    !listen.ip().is_unspecified()
        && (listen.ip().is_loopback() || !is_on_default_interface(listen.ip()))
}

/// Returns whether there is a default route, and `ip` is an address of its interface.
pub(crate) fn is_on_default_interface(ip: IpAddr) -> bool {
    let mut interfaces = if_addrs::get_if_addrs().unwrap_or_default();
    retain_default_addresses(&mut interfaces) && interfaces.iter().any(|own| own.ip() == ip)
}

/// Keeps only the addresses of the default route's interface, and returns whether there is one.
///
/// IPsec has no interface of its own, and adds a /32 to the physical one. So a /32 source that is
/// private, or is beside an IPv4 subnet, is kept alone.
fn retain_default_addresses(interfaces: &mut Vec<Interface>) -> bool {
    let default_ip = find_default_ip();
    let Some(default) = interfaces.iter().find(|own| Some(own.ip()) == default_ip).cloned() else {
        return false;
    };
    interfaces.retain(|own| own.name == default.name);
    let is_subnet = |own: &Interface| matches!(&own.addr, IfAddr::V4(own) if own.prefixlen < 32);
    if let IfAddr::V4(source) = &default.addr
        && !is_subnet(&default)
        && (source.ip.is_private() || interfaces.iter().any(is_subnet))
    {
        *interfaces = vec![default];
    }
    true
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
