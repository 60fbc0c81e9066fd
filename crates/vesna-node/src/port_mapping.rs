//! Asks the home router, by PCP, NAT-PMP or UPnP, to forward the node's port for UDP and TCP.

mod pcp;
mod upnp;

use std::error::Error;
use std::net::{IpAddr, SocketAddr};
use std::thread;
use std::time::Duration;

use crate::PortMapping;
use crate::interfaces::{bypasses_listen_address, find_default_ip};

/// After a crash, the entry stays in the router for this long at most.
const LEASE_DURATION_S: u32 = 20 * 60;

/// The period of renewals and of retries. A short lease is renewed after a quarter of its duration.
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(5 * 60);

/// The period of checks for an IPv4 default route, after an attempt has failed without one, as when
/// the node starts before the network. A check sends no packet.
const ROUTE_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// How long a shutdown waits for the router to delete the entries.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(3);

/// The entries in the router.
struct Mapping {
    lease: Lease,
    external_address: SocketAddr,
    local_ip: IpAddr,
    tcp_failure: Option<String>,
    /// What the router has granted, which may be less than [`LEASE_DURATION_S`].
    lease_duration_s: u32,
}

/// What renews and removes a [`Mapping`].
enum Lease {
    Pcp(pcp::Lease),
    Upnp(upnp::Lease),
}

/// Keeps a mapping alive from a thread of its own. Dropping it removes the mapping.
pub(crate) struct PortMapper {
    stop_sender: flume::Sender<()>,
    /// Disconnects when the thread has ended.
    exit_receiver: flume::Receiver<()>,
}

impl PortMapper {
    /// Maps the port of `listen`, and calls `report` with the result of every attempt. A success has
    /// the address of this machine to which the router forwards.
    pub(crate) fn start(
        listen: SocketAddr,
        report: impl Fn(PortMapping, Option<IpAddr>) + Send + 'static,
    ) -> Self {
        let (stop_sender, stop_receiver) = flume::bounded(1);
        let (exit_sender, exit_receiver) = flume::bounded(0);
        thread::spawn(move || {
            let _exit_sender = exit_sender;
            let report_failure = |message| report(PortMapping::Failed { message }, None);
            let runtime = match tokio::runtime::Builder::new_current_thread().enable_all().build() {
                Ok(runtime) => runtime,
                Err(error) => return report_failure(error.to_string()),
            };
            let mut mapping: Option<Mapping> = None;
            loop {
                let mut awaits_route = !has_ipv4_default_route();
                let mut interval = RENEWAL_INTERVAL;
                match runtime.block_on(add_mapping(listen, mapping.as_ref())) {
                    Ok(new) => {
                        report(
                            PortMapping::Mapped {
                                address: new.external_address,
                                tcp_failure: new.tcp_failure.clone(),
                            },
                            Some(new.local_ip),
                        );
                        let duration = Duration::from_secs(new.lease_duration_s.into());
                        interval = (duration / 4).clamp(MIN_RENEWAL_INTERVAL, RENEWAL_INTERVAL);
                        (mapping, awaits_route) = (Some(new), false);
                    }
                    Err(error) => report_failure(error.to_string()),
                }
                if !wait_for_next_attempt(&stop_receiver, interval, awaits_route) {
                    break;
                }
            }
            // If this fails, the lease expires.
            match mapping.map(|mapping| mapping.lease) {
                Some(Lease::Pcp(lease)) => runtime.block_on(lease.remove()),
                Some(Lease::Upnp(lease)) => runtime.block_on(lease.remove()),
                None => {}
            }
        });
        Self { stop_sender, exit_receiver }
    }

    /// Removes the mapping, and waits briefly for the router's answer.
    pub(crate) fn stop(self) {
        drop(self.stop_sender);
        let _ = self.exit_receiver.recv_timeout(REMOVAL_TIMEOUT);
    }
}

fn has_ipv4_default_route() -> bool {
    find_default_ip().is_some_and(|ip| ip.is_ipv4())
}

/// Waits for `duration`, or with `awaits_route` only until there is an IPv4 default route.
/// Returns false as soon as `stop_receiver` is disconnected.
fn wait_for_next_attempt(
    stop_receiver: &flume::Receiver<()>,
    duration: Duration,
    awaits_route: bool,
) -> bool {
    let interval = if awaits_route { ROUTE_CHECK_INTERVAL } else { duration };
    for _ in 0..duration.as_secs() / interval.as_secs() {
        if stop_receiver.recv_timeout(interval) != Err(flume::RecvTimeoutError::Timeout) {
            return false;
        }
        if has_ipv4_default_route() {
            break;
        }
    }
    true
}

/// Renews `old`, or maps the port of `listen` anew. PCP and NAT-PMP come first, since they ask only
/// the gateway, and UPnP's search reaches the whole local network.
async fn add_mapping(listen: SocketAddr, old: Option<&Mapping>) -> Result<Mapping, Box<dyn Error>> {
    if bypasses_listen_address(listen) {
        return Err(
            "`listen` is not an address of the default route, on which the router is".into()
        );
    }
    let external_port = old.map_or(listen, |old| old.external_address).port();
    let pcp_result = match old.map(|old| &old.lease) {
        // A second protocol would find the port taken.
        Some(Lease::Upnp(_)) if let Ok(new) = upnp::add_mapping(listen, external_port).await => {
            return Ok(new);
        }
        Some(Lease::Pcp(lease)) => pcp::add_mapping(listen, external_port, Some(lease)).await,
        _ => pcp::add_mapping(listen, external_port, None).await,
    };
    match pcp_result {
        Ok(new) => Ok(new),
        Err(pcp_error) => (upnp::add_mapping(listen, external_port).await)
            .map_err(|error| format!("PCP and NAT-PMP: {pcp_error}; UPnP: {error}").into()),
    }
}
