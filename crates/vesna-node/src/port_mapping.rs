//! Asks the home router, by UPnP, to forward the node's port for UDP and TCP.

use std::net::{IpAddr, SocketAddr};
use std::thread;
use std::time::Duration;

use igd_next::PortMappingProtocol::{TCP, UDP};
use igd_next::SearchOptions;
use igd_next::aio::Gateway;
use igd_next::aio::tokio::{Tokio, search_gateway};

use crate::PortMapping;
use crate::interfaces::{bypasses_listen_address, find_default_ip, find_source_ip};

/// After a crash, the entry stays in the router for this long at most.
const LEASE_DURATION_S: u32 = 20 * 60;

/// The period of renewals and of retries.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(5 * 60);

/// The period of checks for an IPv4 default route, after an attempt has failed without one, as when
/// the node starts before the network. A check sends no packet.
const ROUTE_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// How long a shutdown waits for the router to delete the entries.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(3);

/// An entry in the router.
struct Mapping {
    gateway: Gateway<Tokio>,
    external_address: SocketAddr,
    local_ip: IpAddr,
    tcp_failure: Option<String>,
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
                let external_port =
                    mapping.as_ref().map_or(listen, |old| old.external_address).port();
                let mut awaits_route = !has_ipv4_default_route();
                match runtime.block_on(add_mapping(listen, external_port)) {
                    Ok(new) => {
                        report(
                            PortMapping::Mapped {
                                address: new.external_address,
                                tcp_failure: new.tcp_failure.clone(),
                            },
                            Some(new.local_ip),
                        );
                        (mapping, awaits_route) = (Some(new), false);
                    }
                    Err(error) => report_failure(error.to_string()),
                }
                if !wait_for_next_attempt(&stop_receiver, awaits_route) {
                    break;
                }
            }
            if let Some(Mapping { gateway, external_address, .. }) = mapping {
                let remove_port = |protocol| gateway.remove_port(protocol, external_address.port());
                // If this fails, the lease expires.
                let _ =
                    runtime.block_on(async { tokio::join!(remove_port(UDP), remove_port(TCP)) });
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

/// Waits for [`RENEWAL_INTERVAL`], or with `awaits_route` only until there is an IPv4 default route.
/// Returns false as soon as `stop_receiver` is disconnected.
fn wait_for_next_attempt(stop_receiver: &flume::Receiver<()>, awaits_route: bool) -> bool {
    let interval = if awaits_route { ROUTE_CHECK_INTERVAL } else { RENEWAL_INTERVAL };
    for _ in 0..RENEWAL_INTERVAL.as_secs() / interval.as_secs() {
        if stop_receiver.recv_timeout(interval) != Err(flume::RecvTimeoutError::Timeout) {
            return false;
        }
        if has_ipv4_default_route() {
            break;
        }
    }
    true
}

/// Maps `external_port` to `listen`, or any external port if that one is taken.
async fn add_mapping(
    listen: SocketAddr,
    external_port: u16,
) -> Result<Mapping, Box<dyn std::error::Error>> {
    if bypasses_listen_address(listen) {
        return Err("`listen` is not an address of the default route, on which UPnP runs".into());
    }
    let gateway = (search_gateway(SearchOptions::default()).await)
        .map_err(|error| format!("no router answers UPnP: {error}"))?;
    let local_ip = match listen.ip() {
        ip if ip.is_unspecified() => find_source_ip(gateway.addr.ip())?,
        ip => ip,
    };
    let local_address = SocketAddr::new(local_ip, listen.port());
    let external_ip = gateway.get_external_ip().await?;
    // Routers show and log the descriptions, so these do not name the program.
    let external_port =
        match gateway.add_port(UDP, external_port, local_address, LEASE_DURATION_S, "UDP").await {
            Ok(()) => external_port,
            Err(_) => gateway.add_any_port(UDP, local_address, LEASE_DURATION_S, "UDP").await?,
        };
    let tcp_result =
        gateway.add_port(TCP, external_port, local_address, LEASE_DURATION_S, "TCP").await;
    let tcp_failure = tcp_result.err().map(|error| error.to_string());
    let external_address = SocketAddr::new(external_ip, external_port);
    Ok(Mapping { gateway, external_address, local_ip, tcp_failure })
}
