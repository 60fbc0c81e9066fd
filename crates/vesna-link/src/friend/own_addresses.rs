//! Which addresses a node may tell its friends to dial.
//!
//! Behind a NAT, a node learns its public address from its friends. One of them could report an
//! address of its own, and so learn who the other friends are when they dial it. A report is
//! therefore passed on only if a second friend agrees, or if no other friend is able to judge it.

use std::net::{IpAddr, SocketAddr};

use crate::transport::signal::MAX_ADDRESS_COUNT;

/// A connected friend's address, and ours as that friend sees it.
#[derive(Clone, Copy)]
pub(crate) struct Observation {
    pub(crate) observer: SocketAddr,
    pub(crate) observed: SocketAddr,
}

/// Returns the credible observed addresses, then the local ones.
pub(crate) fn select_addresses(
    observations: &[Observation],
    local_addresses: &[SocketAddr],
) -> Vec<SocketAddr> {
    let is_credible = |report: &&Observation| {
        let realm = get_realm(report.observer);
        let judges = observations.iter().filter(|other| get_realm(other.observer) == realm);
        let agreeing = judges.clone().filter(|other| other.observed.ip() == report.observed.ip());
        get_realm(report.observed) == realm && (agreeing.count() > 1 || judges.count() == 1)
    };
    let mut addresses = Vec::new();
    let mut extend = |new: &mut dyn Iterator<Item = SocketAddr>, max_count| {
        for address in new.filter(is_dialable) {
            if addresses.len() < max_count && !addresses.contains(&address) {
                addresses.push(address);
            }
        }
    };
    let mut observed = observations.iter().filter(is_credible).map(|report| report.observed);
    extend(&mut observed, MAX_ADDRESS_COUNT / 2);
    extend(&mut local_addresses.iter().copied(), MAX_ADDRESS_COUNT);
    addresses
}

pub(crate) fn is_dialable(address: &SocketAddr) -> bool {
    address.port() != 0 && !address.ip().is_unspecified() && !address.ip().is_multicast()
}

/// Returns the address family, and whether the address is private. Friends in one realm see the
/// same address of ours.
fn get_realm(address: SocketAddr) -> (bool, bool) {
    let is_private = match address.ip() {
        IpAddr::V4(ip) => ip.is_private() || ip.is_link_local(),
        IpAddr::V6(ip) => ip.is_unique_local() || ip.is_unicast_link_local(),
    };
    (address.is_ipv4(), is_private || address.ip().is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select_from(reports: &[(&str, &str)]) -> Vec<String> {
        let parse = |ip: &str| SocketAddr::new(ip.parse().unwrap(), 1);
        let observations: Vec<_> = reports
            .iter()
            .map(|report| Observation { observer: parse(report.0), observed: parse(report.1) })
            .collect();
        select_addresses(&observations, &[]).iter().map(|one| one.ip().to_string()).collect()
    }

    #[test]
    fn one_friend_cannot_insert_an_address() {
        let honest = [("192.0.2.1", "203.0.113.9"), ("192.0.2.2", "203.0.113.9")];
        for (observer, observed) in [("192.0.2.3", "192.0.2.3"), ("10.0.0.3", "192.0.2.3")] {
            assert_eq!(select_from(&[honest[0], honest[1], (observer, observed)]), ["203.0.113.9"]);
        }
        assert!(select_from(&[honest[0], ("192.0.2.3", "192.0.2.3")]).is_empty());
    }

    #[test]
    fn the_only_friend_in_a_realm_is_believed() {
        let reports = [("192.0.2.1", "203.0.113.9"), ("10.0.0.2", "10.0.0.1")];
        assert_eq!(select_from(&reports), ["203.0.113.9", "10.0.0.1"]);
    }
}
