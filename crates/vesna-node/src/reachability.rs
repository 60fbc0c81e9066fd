//! How friends find this node, and how it finds them: own addresses, host names and beacons.

mod lookup;

use std::collections::{BTreeSet, HashSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::task::Waker;
use std::thread;
use std::time::{Duration, Instant};

use vesna_link::{Address, Links, OfflineReason};
use vesna_proto::{Beacon, LinkId};
use vesna_store::EventQueue;

use crate::address_text::{parse_advertised_address, parse_proxy_address};
use crate::beacons::{BeaconSchedule, QueryTotals, Trigger};
use crate::context::Context;
use crate::error::friends::FriendError;
use crate::friends::Friends;
use crate::interfaces::{find_default_ip, is_on_default_interface, list_interface_addresses};
use crate::port_mapping::PortMapper;
use crate::status::ListenState;
use crate::{Config, Error, PortMapping};

/// A link that goes down within this long of a new own address may have been lost to it. An idle link
/// takes up to 14 s to time out.
const MOVE_PERIOD: Duration = Duration::from_secs(20);

pub(crate) struct Reachability {
    /// The address that the socket is bound to.
    listen: SocketAddr,
    advertised_addresses: Vec<Address>,
    has_proxy: bool,
    pub(crate) has_tcp_port_failed: bool,
    /// Whether the results of earlier look-ups are void.
    is_proxy_changed: bool,
    /// A default route that has gone may be a VPN's, and then no public address is published.
    has_seen_default_route: bool,
    has_had_link: bool,
    beacons: BeaconSchedule,
    port_mapping: PortMapping,
    /// The address of this machine to which the router forwards.
    mapped_local_ip: Option<IpAddr>,
    port_mapper: Option<PortMapper>,
    /// The locator queries, beacons included, since the node started.
    locator_count: u64,
    /// The node's own IP addresses, local and observed, when they were last known.
    own_ips: BTreeSet<IpAddr>,
    /// When the node last got a new one after its first, or was resumed.
    moved_at: Option<Instant>,
    /// The running look-ups. A resolver that hangs costs one thread for each.
    lookups: HashSet<(LinkId, String)>,
    reports: Arc<EventQueue<Report>>,
    sent_beacon_count: u64,
}

/// The result of work on another thread.
enum Report {
    PortMapping(PortMapping, Option<IpAddr>),
    Lookup { link: LinkId, host: String, addresses: Vec<SocketAddr> },
}

impl Reachability {
    pub(crate) fn new(listen: SocketAddr, waker: Waker) -> Self {
        Self {
            listen,
            advertised_addresses: Vec::new(),
            has_proxy: false,
            has_tcp_port_failed: false,
            is_proxy_changed: false,
            has_seen_default_route: false,
            has_had_link: false,
            beacons: BeaconSchedule::new(),
            port_mapping: PortMapping::Disabled,
            mapped_local_ip: None,
            port_mapper: None,
            locator_count: 0,
            own_ips: BTreeSet::new(),
            moved_at: None,
            lookups: HashSet::new(),
            reports: EventQueue::from_waker(waker),
            sent_beacon_count: 0,
        }
    }

    pub(crate) fn listen(&self) -> SocketAddr {
        self.listen
    }

    pub(crate) fn get_listen_state(&self) -> ListenState {
        match (self.has_proxy, self.has_tcp_port_failed) {
            (false, false) => ListenState::UdpAndTcp,
            (false, true) => ListenState::TcpPortTaken,
            (true, false) => ListenState::Proxy,
            (true, true) => ListenState::OnionPortTaken,
        }
    }

    pub(crate) fn port_mapping(&self) -> &PortMapping {
        &self.port_mapping
    }

    pub(crate) fn sent_beacon_count(&self) -> u64 {
        self.sent_beacon_count
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.beacons.poll_timeout()
    }

    /// Applies the advertised addresses and the proxy, or neither if one is invalid.
    pub(crate) fn set_addresses(
        &mut self,
        context: &mut Context,
        friends: &mut Friends,
        config: &Config,
    ) -> Result<(), Error> {
        let proxy = parse_proxy_address(&config.proxy)?;
        let texts = config.advertised_addresses.iter();
        let addresses = texts.map(|text| parse_advertised_address(text, self.listen.port()));
        self.advertised_addresses = addresses.collect::<Result<_, _>>()?;
        self.is_proxy_changed |= self.has_proxy != proxy.is_some();
        self.has_proxy = proxy.is_some();
        friends.set_node_proxy(context, proxy);
        context.links.set_onion_service(self.advertised_addresses.iter().any(Address::is_onion));
        Ok(())
    }

    /// Returns the node's addresses, the most useful first.
    pub(crate) fn list_own_addresses(&self, links: &Links) -> Vec<Address> {
        self.prepend_advertised_addresses(links.get_own_addresses())
    }

    fn prepend_advertised_addresses(&self, others: Vec<SocketAddr>) -> Vec<Address> {
        let mut addresses = self.advertised_addresses.clone();
        // Behind a proxy, only an onion service answers. Any other dial would show the friendship.
        addresses.retain(|address| !self.has_proxy || address.is_onion());
        for address in others.into_iter().map(Address::Ip) {
            if !addresses.contains(&address) {
                addresses.push(address);
            }
        }
        addresses
    }

    /// Returns the addresses for an invite, which may be empty only with a proxy.
    pub(crate) fn list_invite_addresses(&self, links: &Links) -> Result<Vec<Address>, Error> {
        let addresses = self.prepend_advertised_addresses(links.list_invite_addresses());
        if addresses.is_empty() && !self.has_proxy {
            return Err(FriendError::NoOwnAddress.into());
        }
        Ok(addresses)
    }

    fn read_local_addresses(&mut self, context: &mut Context) {
        let mut addresses: Vec<SocketAddr> = (self.advertised_addresses.iter())
            .filter_map(|address| match address {
                Address::Ip(address) => Some(*address),
                Address::Host(..) => None,
            })
            .collect();
        self.has_seen_default_route |= find_default_ip().is_some();
        let mut interface_addresses = None;
        if !self.has_proxy && !self.listen.ip().is_unspecified() {
            addresses.push(self.listen);
        } else if !self.has_proxy {
            interface_addresses =
                Some(list_interface_addresses(self.listen, self.has_seen_default_route));
        }
        // Once a VPN has the default route, the router's address is the one that it hides.
        let is_mapping_current = self.mapped_local_ip.is_some_and(is_on_default_interface);
        context.links.set_local_addresses(addresses);
        context.links.set_interface_addresses(interface_addresses);
        context.links.set_mapped_address(match self.port_mapping {
            PortMapping::Mapped { address, .. } if is_mapping_current => Some(address),
            _ => None,
        });
    }

    /// Reads the interfaces' addresses, and schedules beacons if the node has a new one.
    pub(crate) fn refresh_local_addresses(&mut self, context: &mut Context, friends: &Friends) {
        self.read_local_addresses(context);
        // Ports are ignored: a symmetric NAT shows every friend a different one.
        let own_ips: BTreeSet<IpAddr> =
            context.links.get_own_addresses().iter().map(SocketAddr::ip).collect();
        if !own_ips.is_subset(&self.own_ips) {
            self.moved_at = (!self.own_ips.is_empty()).then_some(context.now);
            self.own_ips = own_ips;
            self.look_for_offline_friends(context.now, friends);
        }
    }

    pub(crate) fn set_port_mapping_enabled(&mut self, is_enabled: bool) {
        if !is_enabled || self.has_proxy {
            self.port_mapper = None;
            self.port_mapping = PortMapping::Disabled;
        } else if self.port_mapper.is_none() {
            let reports = self.reports.clone();
            let report =
                move |port_mapping, ip| reports.push(Report::PortMapping(port_mapping, ip));
            self.port_mapping = PortMapping::Pending;
            self.port_mapper = Some(PortMapper::start(self.listen, report));
        }
    }

    /// Removes the router's mapping, for a shutdown.
    pub(crate) fn stop_port_mapping(&mut self) {
        if let Some(port_mapper) = self.port_mapper.take() {
            port_mapper.stop();
        }
    }

    /// Resolves `host` on a thread of its own. [`Self::handle_reports`] dials the results.
    pub(crate) fn resolve_host(&mut self, link: LinkId, host: String, port: u16) {
        if self.has_proxy || !self.lookups.insert((link, host.clone())) {
            return;
        }
        let (reports, listen) = (self.reports.clone(), self.listen);
        thread::spawn(move || {
            let addresses = lookup::resolve_host(&host, port, listen);
            reports.push(Report::Lookup { link, host, addresses });
        });
    }

    /// Applies the results of look-ups and of port mapping.
    pub(crate) fn handle_reports(&mut self, context: &mut Context, friends: &mut Friends) {
        if std::mem::take(&mut self.is_proxy_changed) {
            friends.clear_lookup_failures();
        }
        while let Some(report) = self.reports.pop() {
            match report {
                Report::PortMapping(..) if self.port_mapper.is_none() => {}
                Report::PortMapping(port_mapping, local_ip) => {
                    self.port_mapping = port_mapping;
                    self.mapped_local_ip = local_ip;
                    self.refresh_local_addresses(context, friends);
                }
                Report::Lookup { link, host, addresses } => {
                    self.lookups.remove(&(link, host));
                    let is_direct = !context.links.has_proxy(link);
                    if let Some(state) = friends.find_friend_mut(link).filter(|_| is_direct) {
                        state.is_host_unresolved = addresses.is_empty();
                        context.links.add_candidates(context.now, link, &addresses);
                    }
                }
            }
        }
    }

    /// `friends` already counts `link` as online.
    pub(crate) fn handle_link_up(
        &mut self,
        context: &mut Context,
        friends: &Friends,
        link: LinkId,
    ) {
        // The link may run on an interface that has appeared since the last periodic refresh.
        self.read_local_addresses(context);
        if !std::mem::replace(&mut self.has_had_link, true) {
            context.links.confirm_initial_interfaces();
        }
        self.beacons.cancel(link);
        // A link on the local network outlasts an outage of the internet, and carries no beacon beyond it.
        let is_remote = |link: &LinkId| {
            let status = context.links.get_status(*link).filter(|own| own.offline_reason.is_none());
            status.is_some_and(|own| {
                own.address.is_none_or(|address| !Address::Ip(address).is_private())
            })
        };
        let remote_links = friends.iter_states().map(|state| state.get_link()).filter(is_remote);
        if friends.count_online_friends() == 1 || remote_links.eq([link]) {
            self.look_for_offline_friends(context.now, friends);
        }
    }

    /// Treats the end of a suspension like a new address. The node has missed its friends' beacons,
    /// and the links that were up time out one by one, so that none is its first.
    pub(crate) fn handle_resume(&mut self, now: Instant, friends: &Friends) {
        self.moved_at = Some(now);
        self.look_for_offline_friends(now, friends);
    }

    pub(crate) fn handle_link_down(&mut self, context: &Context, link: LinkId) {
        let reason = context.links.get_status(link).and_then(|status| status.offline_reason);
        // A friend that closed the connection looks for us when it starts again.
        if !matches!(reason, Some(OfflineReason::Closed | OfflineReason::FriendOverQuota)) {
            let has_moved = self.moved_at.is_some_and(|time| context.now < time + MOVE_PERIOD);
            let trigger = if has_moved { Trigger::OwnChange } else { Trigger::LinkLoss };
            self.beacons.schedule(context.now, link, trigger);
        }
    }

    pub(crate) fn handle_beacon(&mut self, context: &mut Context, beacon: &Beacon) {
        self.locator_count += 1;
        if let Some(link) = context.links.handle_beacon(context.now, beacon) {
            self.look_for_waiting_friend(context.now, link);
        }
    }

    pub(crate) fn look_for_waiting_friend(&mut self, now: Instant, link: LinkId) {
        self.beacons.schedule(now, link, Trigger::FriendWaiting);
    }

    pub(crate) fn cancel_beacon(&mut self, link: LinkId) {
        self.beacons.cancel(link);
    }

    pub(crate) fn send_due_beacons(&mut self, context: &mut Context, friends: &Friends) {
        if self.beacons.poll_timeout().is_none_or(|deadline| context.now < deadline) {
            return;
        }
        let query_count = context.protocol.get_stats().seen_query_count;
        let totals = QueryTotals { query_count, locator_count: self.locator_count };
        while let Some(link) = self.beacons.poll_beacon(context.now, totals, &mut context.rng) {
            if friends.count_online_friends() == 0 {
                // Nothing can carry it. The first link that comes up schedules it again.
                self.beacons.cancel(link);
            } else if let Some(beacon) = context.links.seal_beacon(context.now, link) {
                context.protocol.send_beacon(context.time, beacon);
                self.sent_beacon_count += 1;
                if (friends.iter_states())
                    .any(|state| state.get_link() == link && state.is_accepted_invite_open())
                {
                    self.beacons.schedule(context.now, link, Trigger::OpenInvite);
                }
            }
        }
    }

    fn look_for_offline_friends(&mut self, now: Instant, friends: &Friends) {
        if friends.count_online_friends() > 0 {
            for state in friends.iter_states().filter(|state| state.needs_beacon()) {
                self.beacons.schedule(now, state.get_link(), Trigger::OwnChange);
            }
        }
    }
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
