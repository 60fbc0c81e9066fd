//! Finds friends on the local network, by broadcasts of sealed beacons.
//!
//! A datagram has [`SLOT_COUNT`] beacons, or random bytes in their place, so its length does not
//! show how many friends are offline. Nothing answers a datagram but a dial to the friend who sealed it.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Weak;
use std::thread;
use std::time::{Duration, Instant};

use rand::Rng;
use socket2::{Domain, Socket, Type};
use vesna_proto::{BEACON_LEN, Beacon};

use crate::command::Command;
use crate::context::Context;
use crate::documents::Document;
use crate::error::friends::FriendError;
use crate::error::system::SystemError;
use crate::friends::{DiscoveryRun, Friends};
use crate::{Error, Handle, LocalNetwork, Reply};

const DISCOVERY_PORT: u16 = 47_475;

/// The beacons of one datagram, which fits the smallest MTU of a link.
const SLOT_COUNT: usize = 20;

const BROADCAST_INTERVAL: Duration = Duration::from_secs(10);

/// How long the thread of a run may outlast it.
const READ_TIMEOUT: Duration = Duration::from_millis(250);

/// The wait after each datagram, which bounds the load that a neighbour can put on the event loop.
const READ_INTERVAL: Duration = Duration::from_millis(10);

/// A network that this machine is on, and its address there.
type Attachment = (LocalNetwork, Ipv4Addr);

impl Handle {
    /// Looks for the offline friends on the local network for 10 minutes, and returns this node's
    /// addresses there. The first call after `lan_discovery` was turned on selects the networks.
    pub fn discover_friends(&self) -> Reply<Vec<SocketAddr>> {
        self.run_procedure(|handle| {
            let listen = handle.get_status().wait()?.listen;
            let stored = handle.call(Command::Friends, |friends, _| {
                check_discovery(friends).map(|()| friends.discovery.networks.clone())
            });
            let networks = match stored.wait()? {
                Some(networks) => networks,
                None => handle.store_networks(identify_networks(listen.ip()))?,
            };
            if networks.is_empty() {
                return Err(FriendError::DiscoveryWithoutNetwork.into());
            }
            let socket = bind_receiver().map_err(|error| {
                SystemError::from_failure(format!("listen on UDP port {DISCOVERY_PORT}"), error)
            })?;
            let attachments = list_attachments(&networks, listen.ip());
            let is_on_network = !attachments.is_empty();
            let run = handle.call(Command::Friends, move |friends, context| {
                check_discovery(friends)?;
                friends.discovery.is_on_network = is_on_network;
                Ok(friends.discovery.start_run(context.now))
            });
            // The network may yet come up, as it does after a boot.
            let task = DiscoveryTask { handle: handle.clone(), run: run.wait()?, networks, listen };
            thread::spawn(move || task.exchange_beacons(&socket));
            let addresses = attachments.iter().map(|&(_, ip)| (ip, listen.port()).into());
            is_on_network.then(|| addresses.collect()).ok_or(FriendError::DiscoveryElsewhere.into())
        })
    }

    /// Stores `networks` unless another call has stored some, and returns the stored ones.
    fn store_networks(&self, networks: Vec<LocalNetwork>) -> Result<Vec<LocalNetwork>, Error> {
        let reply = self.call_and_save(Command::Friends, Document::Friends, |friends, _| {
            check_discovery(friends)?;
            Ok(friends.discovery.networks.get_or_insert(networks).clone())
        });
        reply.wait()
    }
}

struct DiscoveryTask {
    handle: Handle,
    run: Weak<DiscoveryRun>,
    networks: Vec<LocalNetwork>,
    listen: SocketAddr,
}

impl DiscoveryTask {
    /// Returns when the run has ended.
    fn exchange_beacons(&self, socket: &UdpSocket) -> Option<()> {
        let mut buffer = [0; SLOT_COUNT * BEACON_LEN + 1];
        loop {
            let attachments = list_attachments(&self.networks, self.listen.ip());
            let is_on_network = !attachments.is_empty();
            self.call_in_run(move |friends, _| friends.discovery.is_on_network = is_on_network)?;
            attachments.iter().try_for_each(|attachment| self.broadcast_beacons(attachment))?;
            let round_end = Instant::now() + BROADCAST_INTERVAL;
            while Instant::now() < round_end && DiscoveryRun::is_active(&self.run) {
                if let Ok((len, SocketAddr::V4(source))) = socket.recv_from(&mut buffer)
                    && let Some((network, _)) =
                        attachments.iter().find(|(network, _)| network.contains(*source.ip()))
                    && len == SLOT_COUNT * BEACON_LEN
                {
                    self.handle_beacons(buffer.as_chunks().0.to_vec(), network.clone())?;
                }
                thread::sleep(READ_INTERVAL);
            }
            DiscoveryRun::is_active(&self.run).then_some(())?;
        }
    }

    fn broadcast_beacons(&self, (network, own_ip): &Attachment) -> Option<()> {
        let (own_ip, port) = (*own_ip, self.listen.port());
        let beacons = self.call_in_run(move |friends, context| {
            let mut beacons = friends.seal_local_beacons(context, own_ip, port);
            beacons.resize_with(beacons.len().next_multiple_of(SLOT_COUNT), || {
                let mut padding = [0; BEACON_LEN];
                context.rng.fill_bytes(&mut padding);
                padding
            });
            beacons
        })?;
        let destination = (network.get_broadcast_ip(), DISCOVERY_PORT);
        let send = |beacons: &[Beacon]| {
            let socket = UdpSocket::bind((own_ip, 0))?;
            socket.set_broadcast(true)?;
            socket.send_to(beacons.as_flattened(), destination).map(drop)
        };
        if let Err(error) = beacons.chunks(SLOT_COUNT).try_for_each(send) {
            tracing::debug!(cause = ?error.kind(), "cannot broadcast the beacons");
        }
        Some(())
    }

    fn handle_beacons(&self, beacons: Vec<Beacon>, network: LocalNetwork) -> Option<()> {
        self.call_in_run(move |_, context| {
            let is_local = |address: &SocketAddr| matches!(address.ip(), IpAddr::V4(ip) if network.contains(ip));
            for beacon in &beacons {
                context.links.handle_local_beacon(context.now, beacon, &is_local);
            }
        })
    }

    /// Runs `method` on the event loop, unless the run has ended.
    fn call_in_run<T: Send + 'static>(
        &self,
        method: impl FnOnce(&mut Friends, &mut Context) -> T + Send + 'static,
    ) -> Option<T> {
        let run = self.run.clone();
        let reply = self.handle.call(Command::Friends, move |friends, context| {
            Ok(DiscoveryRun::is_active(&run).then(|| method(friends, context)))
        });
        reply.wait().ok()?
    }
}

fn check_discovery(friends: &Friends) -> Result<(), Error> {
    friends.discovery.is_enabled.then_some(()).ok_or(FriendError::DiscoveryOff.into())
}

/// Returns the networks on which a socket at `listen_ip` can be dialed, except a VPN's tunnel.
fn identify_networks(listen_ip: IpAddr) -> Vec<LocalNetwork> {
    let interfaces = if_addrs::get_if_addrs().unwrap_or_default();
    let is_selected = |interface: &&if_addrs::Interface| {
        if listen_ip.is_unspecified() {
            !interface.is_loopback() && !interface.is_p2p()
        } else {
            interface.ip() == listen_ip
        }
    };
    let networks = interfaces.iter().filter(is_selected).filter_map(|own| match &own.addr {
        // IPsec adds a /32 to the physical interface.
        if_addrs::IfAddr::V4(address) if address.prefixlen < 31 => {
            LocalNetwork::identify(address.ip)
        }
        _ => None,
    });
    networks.collect()
}

/// Returns one address of the socket at `listen_ip` on each of `networks` that this machine is on.
fn list_attachments(networks: &[LocalNetwork], listen_ip: IpAddr) -> Vec<Attachment> {
    let is_bound = |ip: &Ipv4Addr| listen_ip.is_unspecified() || listen_ip == *ip;
    let find_attachment = |network: &LocalNetwork| {
        Some((network.clone(), network.find_own_ips().into_iter().find(is_bound)?))
    };
    networks.iter().filter_map(find_attachment).collect()
}

/// Several nodes on one machine share the port, and each gets every broadcast.
fn bind_receiver() -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    socket.set_reuse_address(true)?;
    #[cfg(target_os = "macos")]
    socket.set_reuse_port(true)?;
    socket.set_read_timeout(Some(READ_TIMEOUT))?;
    socket.bind(&SocketAddr::from((Ipv4Addr::UNSPECIFIED, DISCOVERY_PORT)).into())?;
    Ok(socket.into())
}
