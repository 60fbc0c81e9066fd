//! Recognizes a local network, for the features that work only where they were turned on.
//!
//! Most routers use one of a few subnets, so an address does not tell a home from a café. The
//! router's hardware address does. Whoever knows that address can imitate it.

use std::fs;
use std::net::{Ipv4Addr, UdpSocket};
use std::thread::sleep;
use std::time::Duration;

use netdev::ipnet::Ipv4Net;
use netdev::{Interface, MacAddr, NetworkDevice};
use serde::{Deserialize, Serialize};

use crate::interfaces::MAIN_ROUTE_TABLE_PATH;

/// The ARP cache. Only Linux has this file.
const ARP_TABLE_PATH: &str = "/proc/self/net/arp";

/// The port of the discard service (RFC 863).
const DISCARD_PORT: u16 = 9;

/// How long a router gets to answer an ARP request.
const ARP_DELAY: Duration = Duration::from_millis(300);

/// An IPv4 network with private, link-local or loopback addresses.
///
/// It locates its user, so store it only sealed. The functions that look at the interfaces block,
/// for up to 0.3 s, or for seconds on Windows if a router is silent: keep them off the event loop.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocalNetwork {
    subnet: Ipv4Net,
    identity: Identity,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Identity {
    /// The hardware address of the interface's gateway.
    Router([u8; 6]),
    /// The name of an interface without a gateway, such as a direct cable or an own hotspot.
    Interface(String),
}

impl LocalNetwork {
    /// Returns the private and link-local addresses of this machine, except loopback.
    pub fn list_own_ips() -> Vec<Ipv4Addr> {
        let interfaces = Vec::from_iter(netdev::interfaces());
        let ips = list_local_addresses(&interfaces).map(|(_, address)| address.addr());
        ips.filter(|ip| !ip.is_loopback()).collect()
    }

    /// Returns the network of `own_ip`. Returns `None` if that is no private, link-local or loopback
    /// address of this machine, or if its router does not answer.
    pub fn identify(own_ip: Ipv4Addr) -> Option<Self> {
        list_networks(|address| address.addr() == own_ip).pop().map(|(network, _)| network)
    }

    /// Returns this machine's addresses on the network: none while it is connected elsewhere.
    pub(crate) fn find_own_ips(&self) -> Vec<Ipv4Addr> {
        let networks = list_networks(|address| address.trunc() == self.subnet).into_iter();
        networks.filter(|(network, _)| network == self).map(|(_, ip)| ip).collect()
    }

    /// Returns whether `ip` is in the network's subnet.
    pub fn contains(&self, ip: Ipv4Addr) -> bool {
        self.subnet.contains(&ip)
    }

    /// Returns the broadcast address of the network's subnet.
    pub(crate) fn get_broadcast_ip(&self) -> Ipv4Addr {
        self.subnet.broadcast()
    }

    /// Returns `None` if the router's hardware address is not in the system's ARP cache.
    fn from_interface(interface: &Interface, address: Ipv4Net) -> Option<Self> {
        let identity = match &interface.gateway {
            Some(_) if find_unresolved_router(interface).is_some() => return None,
            Some(router) if !router.ipv4.is_empty() => Identity::Router(router.mac_addr.octets()),
            _ => Identity::Interface(interface.name.clone()),
        };
        Some(Self { subnet: address.trunc(), identity })
    }
}

/// Returns the network and the IP of each own address that `is_selected` accepts.
fn list_networks(is_selected: impl Fn(&Ipv4Net) -> bool) -> Vec<(LocalNetwork, Ipv4Addr)> {
    let mut interfaces = read_interfaces();
    let unresolved = Vec::from_iter(
        list_local_addresses(&interfaces)
            .filter(|(_, address)| is_selected(address))
            .filter_map(|(own, address)| Some((address.addr(), find_unresolved_router(own)?))),
    );
    if !unresolved.is_empty() {
        for (own_ip, router_ip) in unresolved {
            // Any datagram makes the system send an ARP request.
            let socket = UdpSocket::bind((own_ip, 0));
            let _ = socket.and_then(|socket| socket.send_to(&[], (router_ip, DISCARD_PORT)));
        }
        sleep(ARP_DELAY);
        interfaces = read_interfaces();
    }
    list_local_addresses(&interfaces)
        .filter(|(_, address)| is_selected(address))
        .filter_map(|(own, address)| {
            Some((LocalNetwork::from_interface(own, address)?, address.addr()))
        })
        .collect()
}

/// Returns the interfaces with their routers, whether or not the default route leads there.
fn read_interfaces() -> Vec<Interface> {
    let mut interfaces = Vec::from_iter(netdev::interfaces());
    let [route_table, arp_table] = [MAIN_ROUTE_TABLE_PATH, ARP_TABLE_PATH]
        .map(|path| fs::read_to_string(path).unwrap_or_default());
    for interface in &mut interfaces {
        // A tunnel has no hardware addresses.
        let has_mac = interface.mac_addr.is_some_and(|mac| mac != MacAddr::zero());
        if has_mac && interface.gateway.as_ref().is_none_or(|router| router.ipv4.is_empty()) {
            interface.gateway = find_router(&interface.name, &route_table, &arp_table);
        }
    }
    interfaces
}

/// Returns the gateway of the most specific route on `interface_name`, with a hardware address of
/// zero if that is unresolved. A VPN that replaces the default route keeps such a route to its server.
fn find_router(interface_name: &str, route_table: &str, arp_table: &str) -> Option<NetworkDevice> {
    const INCOMPLETE: &str = "0x0";
    let parse_ip = |text| Some(Ipv4Addr::from(u32::from_str_radix(text, 16).ok()?.to_ne_bytes()));
    let routes =
        route_table.lines().filter_map(|line| match Vec::from_iter(line.split_whitespace())[..] {
            [name, _, gateway, _, _, _, _, mask, ..] if name == interface_name => {
                Some((parse_ip(mask)?, parse_ip(gateway).filter(|ip| !ip.is_unspecified())?))
            }
            _ => None,
        });
    let (_, router_ip) = routes.max()?;
    let mac =
        arp_table.lines().find_map(|line| match Vec::from_iter(line.split_whitespace())[..] {
            [ip, _, flags, mac, _, name]
                if name == interface_name && ip.parse() == Ok(router_ip) && flags != INCOMPLETE =>
            {
                mac.parse().ok()
            }
            _ => None,
        });
    let mac_addr = mac.unwrap_or(MacAddr::zero());
    Some(NetworkDevice { mac_addr, ipv4: vec![router_ip], ipv6: Vec::new() })
}

fn list_local_addresses(interfaces: &[Interface]) -> impl Iterator<Item = (&Interface, Ipv4Net)> {
    let is_local = |ip: Ipv4Addr| ip.is_private() || ip.is_link_local() || ip.is_loopback();
    (interfaces.iter().filter(|interface| interface.is_up()))
        .flat_map(|interface| interface.ipv4.iter().map(move |&address| (interface, address)))
        .filter(move |(_, address)| is_local(address.addr()))
}

fn find_unresolved_router(interface: &Interface) -> Option<Ipv4Addr> {
    let router = interface.gateway.as_ref().filter(|router| router.mac_addr == MacAddr::zero())?;
    router.ipv4.first().copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn identify_network(name: &str, address: &str, router: Option<u8>) -> Option<LocalNetwork> {
        let gateway = router.map(|byte| NetworkDevice {
            mac_addr: MacAddr::from_octets([byte; 6]),
            ipv4: vec![Ipv4Addr::new(192, 168, 1, 1)],
            ipv6: Vec::new(),
        });
        let interface = Interface { name: name.to_owned(), gateway, ..Interface::dummy() };
        LocalNetwork::from_interface(&interface, address.parse().unwrap())
    }

    #[test]
    fn network_is_its_subnet_and_its_router() {
        let home = identify_network("wlan0", "192.168.1.20/24", Some(1));
        assert!(home.is_some());
        assert_eq!(identify_network("eth0", "192.168.1.21/24", Some(1)), home);
        assert_ne!(identify_network("wlan0", "192.168.1.20/24", Some(2)), home);
        assert_ne!(identify_network("wlan0", "192.168.1.20/24", None), home);
        assert_ne!(identify_network("wlan0", "192.168.2.20/24", Some(1)), home);
        assert_eq!(identify_network("wlan0", "192.168.1.20/24", Some(0)), None);
    }

    #[test]
    fn loopback_is_a_network_and_a_foreign_address_is_none() {
        let network = LocalNetwork::identify(Ipv4Addr::LOCALHOST).unwrap();
        assert!(network.find_own_ips().contains(&Ipv4Addr::LOCALHOST));
        assert!(!network.contains(Ipv4Addr::new(192, 168, 1, 20)));
        assert!(!LocalNetwork::list_own_ips().contains(&Ipv4Addr::LOCALHOST));
        assert_eq!(LocalNetwork::identify(Ipv4Addr::new(198, 51, 100, 1)), None);
    }
}
