//! How friends find this node, and how it finds them: own addresses, host names and beacons.

use std::collections::{BTreeSet, HashSet};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::thread;

use vesna_link::{Address, OfflineReason};
use vesna_proto::{Beacon, LinkId};

use crate::beacons::{BeaconSchedule, QueryTotals, Trigger};
use crate::port_mapping::PortMapper;
use crate::state::NodeState;
use crate::{Error, ErrorKind, PortMapping};

pub(crate) struct Reachability {
    /// The address that the socket is bound to.
    pub(crate) listen: SocketAddr,
    pub(crate) advertised_addresses: Vec<Address>,
    pub(crate) beacons: BeaconSchedule,
    pub(crate) port_mapping: PortMapping,
    pub(crate) port_mapper: Option<PortMapper>,
    /// The locator queries, beacons included, since the node started.
    locator_count: u64,
    /// What the link layer was last told.
    local_addresses: Vec<SocketAddr>,
    /// The node's own IP addresses, local and observed, when they were last known.
    own_ips: BTreeSet<IpAddr>,
    /// The running look-ups. A resolver that hangs costs one thread for each.
    lookups: HashSet<(LinkId, String)>,
}

impl Reachability {
    pub(crate) fn new(listen: SocketAddr) -> Self {
        Self {
            listen,
            advertised_addresses: Vec::new(),
            beacons: BeaconSchedule::new(),
            port_mapping: PortMapping::Disabled,
            port_mapper: None,
            locator_count: 0,
            local_addresses: Vec::new(),
            own_ips: BTreeSet::new(),
            lookups: HashSet::new(),
        }
    }
}

impl NodeState {
    /// Returns the addresses for an invite, the most useful first.
    pub(crate) fn list_own_addresses(&self) -> Vec<Address> {
        let mut addresses = self.reachability.advertised_addresses.clone();
        for address in self.links.get_own_addresses().into_iter().map(Address::Ip) {
            if !addresses.contains(&address) {
                addresses.push(address);
            }
        }
        addresses
    }

    /// Reads the interfaces' addresses, and schedules beacons if the node has a new one.
    pub(crate) fn refresh_local_addresses(&mut self) {
        let reachability = &mut self.reachability;
        let mut addresses: Vec<SocketAddr> = (reachability.advertised_addresses.iter())
            .filter_map(|address| match address {
                Address::Ip(address) => Some(*address),
                Address::Host(..) => None,
            })
            .collect();
        if let PortMapping::Mapped { address } = reachability.port_mapping {
            addresses.push(address);
        }
        addresses.extend(list_interface_addresses(reachability.listen));
        if addresses != reachability.local_addresses {
            reachability.local_addresses.clone_from(&addresses);
            self.links.set_local_addresses(addresses);
        }

        // Ports are ignored: a symmetric NAT shows every friend a different one.
        let own_ips: BTreeSet<IpAddr> =
            self.links.get_own_addresses().iter().map(SocketAddr::ip).collect();
        if !own_ips.is_subset(&reachability.own_ips) {
            reachability.own_ips = own_ips;
            self.look_for_offline_friends();
        }
    }

    pub(crate) fn set_port_mapping_enabled(&mut self, is_enabled: bool) {
        let reachability = &mut self.reachability;
        if !is_enabled {
            (reachability.port_mapper, reachability.port_mapping) = (None, PortMapping::Disabled);
        } else if reachability.port_mapper.is_none() {
            let mailbox = self.mailbox.clone();
            let report = move |port_mapping| {
                mailbox.post(move |state| {
                    if state.reachability.port_mapper.is_some() {
                        state.reachability.port_mapping = port_mapping;
                        state.refresh_local_addresses();
                    }
                });
            };
            reachability.port_mapping = PortMapping::Pending;
            reachability.port_mapper = Some(PortMapper::start(reachability.listen.port(), report));
        }
    }

    /// Resolves `host` on a thread of its own, and dials the results.
    pub(crate) fn resolve_host(&mut self, link: LinkId, host: String, port: u16) {
        if !self.reachability.lookups.insert((link, host.clone())) {
            return;
        }
        let mailbox = self.mailbox.clone();
        thread::spawn(move || {
            let addresses: Vec<SocketAddr> =
                (host.as_str(), port).to_socket_addrs().into_iter().flatten().collect();
            mailbox.post(move |state| {
                state.reachability.lookups.remove(&(link, host));
                if let Some(entry) = state.find_friend_mut(link) {
                    entry.is_host_unresolved = addresses.is_empty();
                    state.links.add_candidates(state.now, link, &addresses);
                }
            });
        });
    }

    pub(crate) fn handle_link_up(&mut self, link: LinkId) {
        let was_isolated = self.count_online_friends() == 0;
        self.protocol.handle_link_up(self.time, link);
        self.set_friend_online(link, true);
        self.reachability.beacons.cancel(link);
        if was_isolated {
            self.look_for_offline_friends();
        }
    }

    pub(crate) fn handle_link_down(&mut self, link: LinkId) {
        self.protocol.handle_link_down(self.time, link);
        self.set_friend_online(link, false);
        let reason = self.links.get_status(link).and_then(|status| status.offline_reason);
        // A friend that closed the connection looks for us when it starts again.
        if reason != Some(OfflineReason::Closed) {
            self.reachability.beacons.schedule(self.now, link, Trigger::LinkLoss);
        }
    }

    pub(crate) fn handle_beacon(&mut self, beacon: &Beacon) {
        self.reachability.locator_count += 1;
        if let Some(link) = self.links.handle_beacon(self.now, beacon) {
            self.look_for_waiting_friend(link);
        }
    }

    pub(crate) fn look_for_waiting_friend(&mut self, link: LinkId) {
        self.reachability.beacons.schedule(self.now, link, Trigger::FriendWaiting);
    }

    pub(crate) fn send_due_beacons(&mut self) {
        if self.reachability.beacons.poll_timeout().is_none_or(|deadline| self.now < deadline) {
            return;
        }
        let query_count = self.protocol.get_stats().seen_query_count;
        let totals = QueryTotals { query_count, locator_count: self.reachability.locator_count };
        while let Some(link) =
            self.reachability.beacons.poll_beacon(self.now, totals, &mut self.rng)
        {
            if self.count_online_friends() == 0 {
                // Nothing can carry it. The first link that comes up schedules it again.
                self.reachability.beacons.cancel(link);
            } else if let Some(beacon) = self.links.seal_beacon(self.now, link) {
                self.protocol.send_beacon(self.time, beacon);
                self.sent_beacon_count += 1;
            }
        }
    }

    fn look_for_offline_friends(&mut self) {
        if self.count_online_friends() > 0 {
            for entry in self.friends.iter().filter(|entry| entry.needs_beacon()) {
                self.reachability.beacons.schedule(self.now, entry.get_link(), Trigger::OwnChange);
            }
        }
    }

    fn set_friend_online(&mut self, link: LinkId, is_online: bool) {
        let now = self.now;
        if let Some(entry) = self.find_friend_mut(link) {
            (entry.is_online, entry.offline_since, entry.is_host_unresolved) =
                (is_online, now, false);
            let name = entry.record.name.clone();
            self.publish_friend(&name);
            tracing::info!(online_friend_count = self.count_online_friends(), "a link changed");
        }
    }
}

/// Parses an advertised address, whose port is `default_port` unless it names one.
pub(crate) fn parse_advertised_address(text: &str, default_port: u16) -> Result<Address, Error> {
    let text = text.trim();
    if let Ok(ip) = text.trim_matches(['[', ']']).parse::<IpAddr>() {
        return Ok(Address::Ip(SocketAddr::new(ip, default_port)));
    }
    text.parse().or_else(|_| format!("{text}:{default_port}").parse()).map_err(|_| {
        let message = format!(
            "the advertised address {text:?} is not a host name or an IP address, with an \
             optional port"
        );
        Error::new(ErrorKind::InvalidInput, message)
    })
}

/// Returns the addresses at which a socket bound to `listen` can be reached, public ones first.
fn list_interface_addresses(listen: SocketAddr) -> Vec<SocketAddr> {
    if !listen.ip().is_unspecified() {
        return vec![listen];
    }
    let interfaces = if_addrs::get_if_addrs().unwrap_or_default();
    let mut ips: Vec<IpAddr> = (interfaces.iter())
        .filter(|interface| !interface.is_loopback() && !interface.is_link_local())
        .map(if_addrs::Interface::ip)
        .filter(|ip| ip.is_ipv4() || listen.is_ipv6())
        .collect();
    if ips.is_empty() {
        // Only another node on this machine can connect.
        ips.push([127, 0, 0, 1].into());
    }
    ips.sort_by_key(|ip| match ip {
        IpAddr::V4(ip) => (ip.is_private(), 0),
        IpAddr::V6(ip) => (ip.is_unique_local(), 1),
    });
    ips.into_iter().map(|ip| SocketAddr::new(ip, listen.port())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn advertised_address_takes_the_default_port_unless_it_names_one() {
        for (text, expected) in [
            (" Radio.example ", "radio.example:4710"),
            ("radio.example:99", "radio.example:99"),
            ("192.0.2.7", "192.0.2.7:4710"),
            ("2001:db8::7", "[2001:db8::7]:4710"),
            ("[2001:db8::7]", "[2001:db8::7]:4710"),
            ("[2001:db8::7]:99", "[2001:db8::7]:99"),
        ] {
            assert_eq!(parse_advertised_address(text, 4710).unwrap().to_string(), expected);
        }
        for text in ["", "http://radio.example", "radio.example:0", "192.0.2.300", "a b"] {
            assert!(parse_advertised_address(text, 4710).is_err(), "{text:?}");
        }
    }
}
