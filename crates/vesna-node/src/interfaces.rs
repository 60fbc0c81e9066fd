//! The addresses of this machine that friends and invites may be given.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::{fs, io};

use if_addrs::{IfAddr, Interface};
use vesna_link::InterfaceAddress;

/// Addresses reserved for documentation, which only a default route matches. IPv4 comes first,
/// since a VPN that carries only one family carries that one.
const UNROUTED_IPS: [IpAddr; 2] = [
    IpAddr::V4(Ipv4Addr::new(198, 51, 100, 1)),
    IpAddr::V6(Ipv6Addr::new(0x3fff, 0, 0, 0, 0, 0, 0, 1)),
];

/// The main IPv4 routing table, which has no policy routes. Only Linux has this file.
pub(crate) const MAIN_ROUTE_TABLE_PATH: &str = "/proc/self/net/route";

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
/// IPsec has no interface of its own, and adds a /32 or a /128 to the physical one. So such a source
/// is kept alone, unless it is known to be native to the interface.
fn retain_default_addresses(interfaces: &mut Vec<Interface>) -> bool {
    let default_ip = find_default_ip();
    let Some(default) = interfaces.iter().find(|own| Some(own.ip()) == default_ip).cloned() else {
        return false;
    };
    interfaces.retain(|own| own.name == default.name);
    let may_be_ipsec = match &default.addr {
        IfAddr::V4(source) if source.prefixlen == 32 => {
            let route_table = fs::read_to_string(MAIN_ROUTE_TABLE_PATH).unwrap_or_default();
            interfaces.iter().any(|own| own.ip().is_ipv4() && own.ip() != source.ip)
                || !is_native_address(source.ip, &default.name, default.is_p2p(), &route_table)
        }
        IfAddr::V4(_) => false,
        IfAddr::V6(source) => source.prefixlen == 128,
    };
    if may_be_ipsec {
        *interfaces = vec![default];
    }
    true
}

/// Returns whether `ip`, the only IPv4 address of `interface_name`, is known not to be a VPN's.
///
/// That holds if `route_table` has a default IPv4 gateway there, which an IPv6-only network lacks,
/// or if `ip` is in 192.0.0.0/29, which such a network translates to IPv6 (RFC 7335). On a
/// point-to-point interface, such as that of PPPoE, a route to the peer stands for the gateway. A VPN's
/// host route looks the same, so that does not apply to a private `ip`.
fn is_native_address(
    ip: Ipv4Addr,
    interface_name: &str,
    is_point_to_point: bool,
    route_table: &str,
) -> bool {
    const UNSPECIFIED: &str = "00000000";
    let mut routes =
        route_table.lines().filter_map(|line| match Vec::from_iter(line.split_whitespace())[..] {
            [name, _, gateway, _, _, _, _, mask, ..] if name == interface_name => {
                Some((gateway, mask))
            }
            _ => None,
        });
    let has_peer =
        is_point_to_point && !ip.is_private() && routes.clone().any(|(_, mask)| mask == "FFFFFFFF");
    matches!(ip.octets(), [192, 0, 0, 0..8])
        || routes.any(|(gateway, mask)| mask == UNSPECIFIED && (has_peer || gateway != UNSPECIFIED))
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

#[cfg(test)]
mod tests {
    use super::*;

    const PRIVATE_IP: Ipv4Addr = Ipv4Addr::new(10, 128, 0, 2);

    #[test]
    fn native_address_needs_a_default_gateway_on_its_interface() {
        for (route, expected) in [
            ("eth0 00000000 0100800A 0003 0 0 0 00000000 0 0 0", true),
            ("eth1 00000000 0100800A 0003 0 0 0 00000000 0 0 0", false),
            ("eth0 00000000 00000000 0001 0 0 0 00000000 0 0 0", false),
            ("eth0 00000000 0100800A 0003 0 0 0 00000080 0 0 0", false),
        ] {
            assert_eq!(is_native_address(PRIVATE_IP, "eth0", false, route), expected, "{route}");
        }
    }

    #[test]
    fn host_route_makes_no_private_address_native() {
        let routes = "ppp0 00000000 00000000 0001 0 0 0 00000000 0 0 0
                      ppp0 3500080A 00000000 0005 0 0 0 FFFFFFFF 0 0 0";
        assert!(is_native_address(Ipv4Addr::new(100, 64, 0, 2), "ppp0", true, routes));
        assert!(!is_native_address(PRIVATE_IP, "ppp0", true, routes));
    }

    #[test]
    fn address_of_464xlat_is_native() {
        assert!(is_native_address(Ipv4Addr::new(192, 0, 0, 2), "en0", false, ""));
    }

    #[test]
    #[should_panic(expected = "known issue: a server's /32 counts as IPsec")]
    fn known_issue_host_address_hides_public_ipv6_without_a_route_table() {
        // Windows and macOS have no `MAIN_ROUTE_TABLE_PATH`.
        assert!(
            is_native_address(PRIVATE_IP, "en0", false, ""),
            "known issue: a server's /32 counts as IPsec"
        );
    }
}
