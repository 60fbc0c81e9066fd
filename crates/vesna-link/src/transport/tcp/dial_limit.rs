//! The rate of TLS handshakes to one address, over all links and dials.
//!
//! Some filters block an address after more than three handshakes that are less than 400 ms apart.
//! See `journal/filters.md`.

use std::collections::HashMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use super::stream::Route;
use crate::friend::address::Address;

/// This many connections open at once, and then one in each interval.
const BURST_COUNT: u32 = 3;
const INTERVAL: Duration = Duration::from_millis(450);

/// What a filter sees of a route, before or behind a proxy.
#[derive(PartialEq, Eq, Hash)]
enum Destination {
    Ip(IpAddr),
    Host(String),
    /// No filter lies between the nodes of one machine, so they share no limit.
    LocalPort(u16),
}

#[derive(Default)]
pub(crate) struct DialLimit {
    /// When a whole burst of connections may be opened again.
    refill_times: HashMap<Destination, Instant>,
}

impl DialLimit {
    /// Returns when a connection may open on each of `routes` at once, if that is limited.
    pub(crate) fn get_dial_time(&self, routes: &[Route]) -> Option<Instant> {
        let destinations = routes.iter().map(get_destination);
        let get_time = |destination: Destination| {
            let count = destinations.clone().filter(|other| *other == destination).count();
            let spare_count = BURST_COUNT.saturating_sub(count as u32);
            self.refill_times.get(&destination)?.checked_sub(INTERVAL * spare_count)
        };
        destinations.clone().filter_map(get_time).max()
    }

    pub(crate) fn record_dial(&mut self, now: Instant, route: &Route) {
        self.refill_times.retain(|_, time| now < *time);
        *self.refill_times.entry(get_destination(route)).or_insert(now) += INTERVAL;
    }

    /// Counts the `count` handshakes of a dial from its reply on `route`, since a proxy or a lost SYN
    /// may have delayed them.
    pub(crate) fn record_reply(&mut self, now: Instant, route: &Route, count: usize) {
        let time = self.refill_times.entry(get_destination(route)).or_insert(now);
        *time = (now + INTERVAL * BURST_COUNT.min(count as u32)).max(*time);
    }
}

fn get_destination(route: &Route) -> Destination {
    match route {
        Route::Accepted(address)
        | Route::Dialed(address)
        | Route::Proxied { target: Address::Ip(address), .. } => match address.ip() {
            ip if ip.is_loopback() => Destination::LocalPort(address.port()),
            ip => Destination::Ip(ip),
        },
        Route::Proxied { target: Address::Host(host, _), .. } => Destination::Host(host.clone()),
    }
}
