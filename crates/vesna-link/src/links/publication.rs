//! Which interfaces' addresses, and which links' reports, may be published. A VPN hides the others.

use std::net::{IpAddr, SocketAddr};

use super::Links;
use crate::friend::own_addresses::{InterfaceAddress, Observation, is_private, select_addresses};
use crate::transport::connection::Connection;

impl Links {
    /// Returns those of [`Self::get_own_addresses`] that an invite may have.
    ///
    /// An interface that has replaced that of the links may be the one that a VPN hid. Its public
    /// addresses are left out until a link to the internet runs there.
    pub fn list_invite_addresses(&self) -> Vec<SocketAddr> {
        let is_confirmed =
            |name: &str| self.confirmed_interface_names.iter().any(|other| other == name);
        let confirmed = self.select_own_addresses(&self.list_observations(), None, is_confirmed);
        let mut addresses = self.get_own_addresses();
        addresses.retain(|address| is_private(address) || confirmed.contains(address));
        addresses
    }

    /// Counts the current interfaces as those from before the first link. Call it if they were read
    /// as that link came up.
    pub fn confirm_initial_interfaces(&mut self) {
        self.update_confirmed_interfaces(false);
    }

    /// Returns the interfaces that last carried a link to the internet, for the next run.
    pub fn get_proved_interfaces(&self) -> Option<&[String]> {
        self.are_interfaces_proved.then_some(&self.confirmed_interface_names)
    }

    /// Takes an earlier run's [`Self::get_proved_interfaces`]. A VPN may not be up yet after a boot,
    /// and the interface that it hides must not count as one from before the first link.
    pub fn set_proved_interfaces(&mut self, names: Vec<String>) {
        self.confirmed_interface_names = names;
        self.are_interfaces_proved = true;
    }

    pub(super) fn confirm_interfaces(&mut self) {
        let has_link = self.peers.iter().any(|peer| peer.connection.is_some());
        self.update_confirmed_interfaces(has_link || self.context.stats.down_count > 0);
    }

    /// Updates `confirmed_interface_names`, unless no interface qualifies now.
    fn update_confirmed_interfaces(&mut self, has_had_link: bool) {
        let has_had_link = has_had_link || self.are_interfaces_proved;
        let has_remote_link = |own: &InterfaceAddress| {
            self.iter_direct_connections().any(|connection| {
                let observed_ip = connection.observed_address.map(|address| address.ip());
                let local_ip =
                    connection.arrival_ip.or(connection.report_arrival_ip).or(observed_ip);
                local_ip == Some(own.address.ip()) && self.is_remote(connection)
            })
        };
        let confirmed = self.iter_interfaces().filter(|own| !has_had_link || has_remote_link(own));
        let names = Vec::from_iter(confirmed.map(|own| own.interface_name.clone()));
        if !names.is_empty() {
            self.confirmed_interface_names = names;
            self.are_interfaces_proved = has_had_link;
        }
    }

    /// `recipient_view` is as for [`select_addresses`]. `is_published` selects interfaces by name.
    pub(super) fn select_own_addresses(
        &self,
        observations: &[Observation],
        recipient_view: Option<IpAddr>,
        is_published: impl Fn(&str) -> bool,
    ) -> Vec<SocketAddr> {
        // Nothing answers a direct dial, so it could only show the friendship.
        if self.context.proxy.is_some() {
            return Vec::new();
        }
        let published = self.iter_interfaces().filter(|own| is_published(&own.interface_name));
        let mut local = self.local_addresses.clone();
        local.extend(published.map(|own| own.address));
        let has_interface =
            self.interface_addresses.is_none() || local.len() > self.local_addresses.len();
        let mapped_address = self.mapped_address.filter(|_| has_interface);
        select_addresses(observations, recipient_view, mapped_address, &local)
    }

    /// Returns the name of the interface at which the friend's packets arrive, if it is one of
    /// [`Self::set_interface_addresses`].
    pub(super) fn find_interface_name(&self, connection: &Connection) -> Option<&str> {
        let ip = connection.arrival_ip.or(connection.observed_address.map(|own| own.ip()))?;
        // A mapping is set only while its interface is the only one.
        let is_mapped = self.mapped_address.is_some_and(|address| address.ip() == ip);
        let own = self.iter_interfaces().find(|own| is_mapped || own.address.ip() == ip)?;
        Some(&own.interface_name)
    }

    /// Returns whether a link shows that the interface `name` is not blocked. A kill switch lets the
    /// local network pass, so a public address needs a link that leaves it.
    pub(super) fn is_interface_in_use(&self, name: &str) -> bool {
        let addresses = self.iter_interfaces().filter(|own| own.interface_name == name);
        let is_interface_private =
            addresses.map(|own| &own.address).chain(&self.mapped_address).all(is_private);
        self.iter_direct_connections().any(|connection| {
            self.find_interface_name(connection) == Some(name)
                && (is_interface_private || self.is_remote(connection))
        })
    }

    /// Returns the reports of the links that do not bypass the default route.
    pub(super) fn list_observations(&self) -> Vec<Observation> {
        let is_published = |ip: IpAddr| {
            self.interface_addresses.is_none()
                || self.iter_interfaces().any(|own| own.address.ip() == ip)
        };
        let get_observation =
            |connection: &Connection| {
                let observed =
                    connection.observed_address.filter(|own| !own.ip().is_unspecified())?;
                let observer = connection.get_address()?;
                let is_trusted = self.trusted_links.contains(&connection.link);
                // A link moves to another interface one round trip before its report changes.
                let mut ips = connection.arrival_ip.into_iter().chain(connection.report_arrival_ip);
                (ips.all(is_published) && !self.is_public_neighbor(observer))
                    .then_some(Observation { observer, observed, is_trusted })
            };
        let connections = self.iter_direct_connections();
        connections.filter_map(get_observation).collect()
    }

    fn is_remote(&self, connection: &Connection) -> bool {
        connection
            .get_address()
            .is_some_and(|peer| !is_private(&peer) && !self.is_public_neighbor(peer))
    }

    fn is_public_neighbor(&self, peer: SocketAddr) -> bool {
        !is_private(&peer) && self.iter_interfaces().any(|own| own.is_in_subnet(peer.ip()))
    }

    /// A link through a proxy says nothing of this node's address, or of which interface is blocked.
    fn iter_direct_connections(&self) -> impl Iterator<Item = &Connection> {
        let peers = self.peers.iter().filter(|peer| peer.get_proxy(&self.context).is_none());
        peers.filter_map(|peer| peer.connection.as_deref())
    }

    fn iter_interfaces(&self) -> impl Iterator<Item = &InterfaceAddress> {
        self.interface_addresses.iter().flatten()
    }
}
