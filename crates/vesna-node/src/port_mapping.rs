//! Asks the home router, by UPnP, to forward the node's port for UDP and TCP.

use std::net::SocketAddr;
use std::thread;
use std::time::Duration;

use igd_next::PortMappingProtocol::{TCP, UDP};
use igd_next::{Gateway, SearchOptions};

use crate::PortMapping;
use crate::interfaces::{bypasses_listen_address, find_source_ip};

/// After a crash, the entry stays in the router for this long at most.
const LEASE_DURATION_S: u32 = 20 * 60;

/// The period of renewals and of retries.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(5 * 60);

/// How long a shutdown waits for the router to delete the entry.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(1);

/// Keeps a mapping alive from a thread of its own. Dropping it removes the mapping.
pub(crate) struct PortMapper {
    stop_sender: flume::Sender<()>,
    /// Disconnects when the thread has ended.
    exit_receiver: flume::Receiver<()>,
}

impl PortMapper {
    /// Maps the port of `listen`, and calls `report` with the result of every attempt.
    pub(crate) fn start(listen: SocketAddr, report: impl Fn(PortMapping) + Send + 'static) -> Self {
        let (stop_sender, stop_receiver) = flume::bounded(1);
        let (exit_sender, exit_receiver) = flume::bounded(0);
        thread::spawn(move || {
            let _exit_sender = exit_sender;
            let mut mapping: Option<(Gateway, SocketAddr)> = None;
            loop {
                let external_port =
                    mapping.as_ref().map_or(listen.port(), |(_, address)| address.port());
                match add_mapping(listen, external_port) {
                    Ok((gateway, address)) => {
                        mapping = Some((gateway, address));
                        report(PortMapping::Mapped { address });
                    }
                    Err(error) => report(PortMapping::Failed { message: error.to_string() }),
                }
                let wait_result = stop_receiver.recv_timeout(RENEWAL_INTERVAL);
                if wait_result != Err(flume::RecvTimeoutError::Timeout) {
                    break;
                }
            }
            if let Some((gateway, address)) = mapping {
                // If this fails, the lease expires.
                for protocol in [UDP, TCP] {
                    let _ = gateway.remove_port(protocol, address.port());
                }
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

/// Maps `external_port` to `listen`, or any external port if that one is taken.
fn add_mapping(
    listen: SocketAddr,
    external_port: u16,
) -> Result<(Gateway, SocketAddr), Box<dyn std::error::Error>> {
    if bypasses_listen_address(listen) {
        return Err("`listen` is not an address of the default route, on which UPnP runs".into());
    }
    let gateway = igd_next::search_gateway(SearchOptions::default())
        .map_err(|error| format!("no router answers UPnP: {error}"))?;
    let local_address = SocketAddr::new(find_source_ip(gateway.addr.ip())?, listen.port());
    let external_ip = gateway.get_external_ip()?;
    // Routers show and log the descriptions, so these do not name the program.
    let external_port = gateway
        .add_port(UDP, external_port, local_address, LEASE_DURATION_S, "UDP")
        .map(|()| external_port)
        .or_else(|_| gateway.add_any_port(UDP, local_address, LEASE_DURATION_S, "UDP"))?;
    if let Err(error) = gateway.add_port(TCP, external_port, local_address, LEASE_DURATION_S, "TCP")
    {
        tracing::warn!(%error, "the router forwards the port for UDP, but not for TCP");
    }
    Ok((gateway, SocketAddr::new(external_ip, external_port)))
}
