//! All of a node's links, behind one socket.

pub(crate) mod download_limit;
mod publication;
mod receive;
#[cfg(test)]
mod tests;
mod transmit;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant, SystemTime};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use vesna_proto::{Beacon, Lane, LinkId};

use crate::congestion::uplink::Uplink;
use crate::event::{Event, LinkStatus, OfflineReason, RateLimits, Stats};
use crate::friend::address::Address;
use crate::friend::beacon::PROXY_MARKER;
use crate::friend::identity::{Fingerprint, Identity};
use crate::friend::own_addresses::InterfaceAddress;
use crate::friend::proxy::Proxy;
use crate::friend::record::Friend;
use crate::io::read_schedule::ReadSchedule;
use crate::io::socket::Socket;
use crate::peer::Peer;
use crate::timing::{BULK_LINGER, BULK_TICK};
use crate::transport::Context;
use crate::transport::quic::tls::TlsIdentity;
use crate::transport::tcp::listener::Listener;

/// The shortest sleep for a pacer. It is below the shortest burst, so the line does not run dry.
const MIN_PACER_SLEEP: Duration = Duration::from_millis(8);

/// Friends are told of a jump of the wall clock by at least this much.
const MIN_CLOCK_JUMP: Duration = Duration::from_secs(10);

/// Gives the next message on a lane, for one of the links that the predicate accepts.
///
/// A message must not be longer than [`vesna_proto::MAX_MESSAGE_LEN`].
pub type MessageSource<'a> =
    dyn FnMut(Lane, &dyn Fn(LinkId) -> bool) -> Option<(LinkId, Vec<u8>)> + 'a;

/// The connections to all friends. All input, output and time come through its arguments.
pub struct Links {
    peers: Vec<Peer>,
    context: Context,
    listener: Listener,
    local_addresses: Vec<SocketAddr>,
    /// `None` if the socket is bound to one address, or a proxy is set.
    interface_addresses: Option<Vec<InterfaceAddress>>,
    /// The interfaces that last carried a link to the internet, or those from before the first link.
    confirmed_interface_names: Vec<String>,
    /// Whether a link has confirmed them, in this run or in an earlier one.
    are_interfaces_proved: bool,
    mapped_address: Option<SocketAddr>,
    trusted_links: Vec<LinkId>,
    paused_links: Vec<LinkId>,
    is_over_quota: bool,
    /// In IP bytes per second.
    download_limit: Option<f64>,
    read_schedule: ReadSchedule,
    /// When a pacer that ran out of budget has drained.
    resume_time: Option<Instant>,
    /// When the current wait should end at the latest.
    wake_time: Option<Instant>,
    next_epoch_time: Instant,
    next_division_time: Instant,
}

impl Links {
    /// Creates a set of links with no friends. `wall_time` is the wall clock at `now`, and `seed`
    /// must be secret and random.
    pub fn new(identity: &Identity, seed: [u8; 32], now: Instant, wall_time: SystemTime) -> Self {
        let unix_time = wall_time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let mut rng = StdRng::from_seed(seed);
        let context = Context {
            identity: TlsIdentity::new(identity),
            versions: vesna_proto::wire::VERSIONS,
            tcp_link_count: 0,
            handshake_stream_count: 0,
            dial_limit: Default::default(),
            proxy: None,
            has_onion_service: false,
            is_iteration_due: true,
            instance: rng.next_u64(),
            rng,
            events: Default::default(),
            uplink: Uplink::new(now),
            stats: Stats::default(),
            closed_sessions: Vec::new(),
            is_metered: false,
            is_topology_changed: false,
            last_bulk_time: None,
            clock: (now, unix_time),
            buffers: Default::default(),
            packet_pool: Default::default(),
        };
        Self {
            peers: Vec::new(),
            context,
            listener: Listener::default(),
            local_addresses: Vec::new(),
            interface_addresses: None,
            confirmed_interface_names: Vec::new(),
            are_interfaces_proved: false,
            mapped_address: None,
            trusted_links: Vec::new(),
            paused_links: Vec::new(),
            is_over_quota: false,
            download_limit: None,
            read_schedule: ReadSchedule::new(now),
            resume_time: None,
            wake_time: None,
            next_epoch_time: now,
            next_division_time: now,
        }
    }

    /// Adds a friend or an open invite and dials at once. For a known link, only
    /// [`Friend::addresses`] is taken over.
    pub fn add_friend(&mut self, now: Instant, mut friend: Friend) {
        match find_peer(&mut self.peers, friend.get_link()) {
            Some(peer) => {
                peer.friend.addresses = friend.addresses;
                peer.dial_now(now);
            }
            None => {
                friend.resume_serials(self.context.get_unix_micros(now));
                self.peers.push(Peer::new(now, friend));
            }
        }
        self.context.is_iteration_due = true;
    }

    /// Closes the connection and removes the friend. No further event names `link`.
    pub fn remove_friend(&mut self, now: Instant, link: LinkId) {
        let reason =
            if self.is_over_quota { OfflineReason::FriendOverQuota } else { OfflineReason::Closed };
        self.disconnect(now, link, reason);
        self.peers.retain(|peer| peer.link != link);
        self.context.events.retain(|event| event.get_link() != Some(link));
    }

    /// Lets only `fingerprint` redeem the open invite `link`, or anybody with its code.
    pub fn set_expected_fingerprint(&mut self, link: LinkId, fingerprint: Option<Fingerprint>) {
        if let Some(peer) = find_peer(&mut self.peers, link) {
            peer.expected_fingerprint = fingerprint;
        }
    }

    /// Pauses `link` while its new keys are being stored: it sends nothing and reports no event.
    /// The pause outlasts [`Self::remove_friend`].
    pub fn set_paused(&mut self, link: LinkId, is_paused: bool) {
        self.paused_links.retain(|&other| other != link);
        self.paused_links.extend(is_paused.then_some(link));
        self.context.is_iteration_due = true;
    }

    /// Closes the connection after a malformed message, and drops its later messages. The friend is
    /// dialed again after a pause.
    pub fn reject_message(&mut self, now: Instant, link: LinkId) {
        let events = &mut self.context.events;
        let end = events.iter().position(|event| matches!(event, Event::Down(id) if *id == link));
        let mut index = 0;
        events.retain(|event| {
            index += 1;
            let is_message = matches!(event, Event::Message { link: id, .. } if *id == link);
            !is_message || end.is_some_and(|end| index > end)
        });
        if end.is_none() {
            self.disconnect(now, link, OfflineReason::Malformed);
        }
    }

    /// Tells all friends that the node is stopping.
    pub fn close(&mut self, now: Instant, socket: &mut impl Socket) {
        for mut peer in self.peers.drain(..) {
            peer.disconnect(now, OfflineReason::Closed, &mut self.context);
        }
        self.flush_closed_sessions(now, socket);
    }

    /// Follows a wall clock that has run ahead of `now`, as after a suspension.
    pub fn set_wall_clock(&mut self, now: Instant, wall_time: SystemTime) {
        let unix_time = wall_time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let expected = Duration::from_micros(self.context.get_unix_micros(now));
        self.context.clock = (now, unix_time.max(expected));
        if unix_time >= expected + MIN_CLOCK_JUMP {
            self.peers.iter_mut().for_each(|peer| peer.report_clock(now, &mut self.context));
            self.context.is_iteration_due = true;
        }
    }

    /// Applies the owner's limits. An upload limit below 32 kbit/s counts as that, and so does a
    /// download limit below 8 kbit/s for each connected friend.
    pub fn set_rate_limits(&mut self, limits: RateLimits) {
        let convert = |limit: Option<u64>| limit.map(|bits_per_s| bits_per_s as f64 / 8.0);
        self.context.uplink.set_limit(convert(limits.upload_bits_per_s).unwrap_or(f64::INFINITY));
        self.download_limit = convert(limits.download_bits_per_s);
        self.context.is_topology_changed = true;
        self.context.is_iteration_due = true;
    }

    /// Starts from an earlier run's [`Stats::uplink_bits_per_s`], until the first measurement.
    pub fn set_initial_uplink_rate(&mut self, bits_per_s: u64) {
        self.context.uplink.set_initial_rate(bits_per_s as f64 / 8.0);
    }

    /// Sets the addresses of this node that its owner has chosen, which friends are told.
    pub fn set_local_addresses(&mut self, addresses: Vec<SocketAddr>) {
        self.context.is_topology_changed |= addresses != self.local_addresses;
        self.local_addresses = addresses;
    }

    /// Sets the interface addresses that may be published, or `None` if the socket is bound to one
    /// address. Friends are told those of an interface only while a link runs over it: when a VPN
    /// drops, the default route moves to the one that it hides, although a kill switch lets no packet
    /// pass there. Reports of links on other interfaces are ignored.
    pub fn set_interface_addresses(&mut self, addresses: Option<Vec<InterfaceAddress>>) {
        self.context.is_topology_changed |= addresses != self.interface_addresses;
        self.interface_addresses = addresses;
        self.confirm_interfaces();
        let addresses = self.interface_addresses.as_deref().unwrap_or_default();
        for connection in self.peers.iter_mut().filter_map(|peer| peer.connection.as_mut()) {
            let local_ip = &mut connection.session.local_ip;
            local_ip.take_if(|ip| !may_answer_from(*ip, addresses));
        }
    }

    /// Sets the SOCKS5 proxy for the friends that have none of their own, and reconnects if it has
    /// changed.
    ///
    /// With a proxy, the node neither uses UDP, listens on TCP nor resolves names, and tells its
    /// friends no address.
    pub fn set_proxy(&mut self, now: Instant, proxy: Option<Proxy>) {
        if self.context.proxy != proxy {
            self.context.proxy = proxy;
            self.listener = Listener::default();
            self.peers.iter_mut().for_each(|peer| peer.reconnect(now, &mut self.context));
            self.context.is_iteration_due = true;
        }
    }

    /// Sets the proxy of `link` alone, and reconnects if it has changed. That friend is then neither
    /// dialed nor answered directly, its names are not resolved, and it is told no address.
    pub fn set_friend_proxy(&mut self, now: Instant, link: LinkId, proxy: Option<Proxy>) {
        if let Some(peer) = find_peer(&mut self.peers, link).filter(|peer| peer.proxy != proxy) {
            peer.proxy = proxy;
            peer.reconnect(now, &mut self.context);
            self.context.is_iteration_due = true;
        }
    }

    /// Returns whether nothing may be sent to `link` but through a proxy, its own or the node's.
    pub fn has_proxy(&self, link: LinkId) -> bool {
        self.peers.iter().any(|peer| peer.link == link && peer.get_proxy(&self.context).is_some())
    }

    /// Sets whether a node with a proxy accepts TCP from an onion service on this machine.
    pub fn set_onion_service(&mut self, has_onion_service: bool) {
        self.context.has_onion_service = has_onion_service;
        self.context.is_iteration_due = true;
    }

    /// Sets the external address that a router reports for its port mapping.
    pub fn set_mapped_address(&mut self, address: Option<SocketAddr>) {
        self.context.is_topology_changed |= address != self.mapped_address;
        self.mapped_address = address;
    }

    /// Sets whether friends that have long been offline are dialed every 5 minutes instead of every
    /// 20 s. Behind a NAT, this node then notices their return up to 5 minutes later.
    pub fn set_metered(&mut self, is_metered: bool) {
        self.context.is_metered = is_metered;
    }

    /// Sets whether the monthly quota is used up. The TCP port is then closed, and each friend that
    /// is removed learns why, and dials only every 5 minutes.
    pub fn set_over_quota(&mut self, is_over_quota: bool) {
        self.is_over_quota = is_over_quota;
        self.context.is_iteration_due = true;
    }

    /// Sets the friends whose report of this node's IPv4 address needs no confirmation. Such a
    /// friend can learn the addresses of the others by a false report.
    pub fn set_trusted_links(&mut self, links: &[LinkId]) {
        self.context.is_topology_changed |= links != self.trusted_links;
        links.clone_into(&mut self.trusted_links);
    }

    /// Returns this node's addresses: those that friends observe, then the local ones.
    pub fn get_own_addresses(&self) -> Vec<SocketAddr> {
        self.select_own_addresses(&self.list_observations(), None, |_| true)
    }

    /// Adds addresses at which to dial `link`, without storing them, and dials new ones at once.
    pub fn add_candidates(&mut self, now: Instant, link: LinkId, addresses: &[SocketAddr]) {
        if let Some(peer) = find_peer(&mut self.peers, link) {
            peer.add_candidates(now, addresses);
        }
    }

    /// Dials `address`, and no other, if `link` has a proxy for this node.
    pub fn set_typed_address(&mut self, now: Instant, link: LinkId, address: Option<Address>) {
        if let Some(peer) = find_peer(&mut self.peers, link) {
            peer.set_typed_address(now, address, &mut self.context);
        }
    }

    /// Seals this node's addresses for one friend, or that it has a proxy for that friend. An open
    /// invite has a beacon only as an answer.
    pub fn seal_beacon(&mut self, now: Instant, link: LinkId) -> Option<Beacon> {
        let is_published = |name: &str| self.is_interface_in_use(name);
        let addresses = self.select_own_addresses(&self.list_observations(), None, is_published);
        let peer = find_peer(&mut self.peers, link)?;
        let has_proxy = peer.get_proxy(&self.context).is_some();
        let addresses = if has_proxy { &[PROXY_MARKER] } else { &addresses[..] };
        peer.seal_beacon(now, addresses, &mut self.context)
    }

    /// If `beacon` is fresh and from a friend who is offline, dials its addresses and returns the
    /// link. Answer with a beacon of our own, so that both ends dial.
    pub fn handle_beacon(&mut self, now: Instant, beacon: &Beacon) -> Option<LinkId> {
        let mut offline = self.peers.iter_mut().filter(|peer| peer.connection.is_none());
        offline.find_map(|peer| {
            peer.handle_beacon(now, beacon, &|_| true, &mut self.context).then_some(peer.link)
        })
    }

    /// Seals only `address` for one friend, for a broadcast on the local network.
    pub fn seal_local_beacon(
        &mut self,
        now: Instant,
        link: LinkId,
        address: SocketAddr,
    ) -> Option<Beacon> {
        let peer = find_peer(&mut self.peers, link)
            .filter(|peer| peer.get_proxy(&self.context).is_none() && !peer.friend.is_proxied)?;
        peer.seal_beacon(now, &[address], &mut self.context)
    }

    /// Like [`Self::handle_beacon`], for a broadcast. It ignores a beacon unless `is_local` accepts
    /// all of its addresses, since a neighbour may have taken it from the flood.
    pub fn handle_local_beacon(
        &mut self,
        now: Instant,
        beacon: &Beacon,
        is_local: &dyn Fn(&SocketAddr) -> bool,
    ) {
        let is_accepted =
            |addresses: &[SocketAddr]| !addresses.is_empty() && addresses.iter().all(is_local);
        for peer in self.peers.iter_mut().filter(|peer| peer.connection.is_none()) {
            if peer.get_proxy(&self.context).is_none() {
                peer.handle_beacon(now, beacon, &is_accepted, &mut self.context);
            }
        }
    }

    /// Blocks until the next iteration of the loop is due. `deadline` is the caller's own timer,
    /// which a busy node serves up to 20 ms late.
    pub fn wait(
        &mut self,
        now: Instant,
        socket: &mut impl Socket,
        deadline: Option<Instant>,
    ) -> io::Result<()> {
        if self.context.is_iteration_due || self.find_next_event().is_some() {
            return socket.wait(Some(now), false);
        }
        let iteration_time = self.read_schedule.iteration_time;
        // A process that wakes late sleeps long enough anyway.
        let lead = Duration::from_secs_f64(self.context.uplink.get_lead().target);
        let min_sleep = MIN_PACER_SLEEP.saturating_sub(lead / 3).max(MIN_PACER_SLEEP / 8);
        let resume_time = self.resume_time.map(|time| time.max(iteration_time + min_sleep));
        let tick = self.read_schedule.get_tick(self.has_bulk(now));
        let tick = tick.filter(|_| socket.has_arrival_times());
        let timer_time = match tick {
            Some(tick) => {
                let deadline = deadline.map(|time| time.max(iteration_time + BULK_TICK));
                Some(deadline.map_or(iteration_time + tick, |time| time.min(iteration_time + tick)))
            }
            None => self.get_timeout().into_iter().chain(deadline).min(),
        };
        self.wake_time = timer_time.into_iter().chain(resume_time).min();
        if self.may_defer_tcp_reads(now)
            && let Some(read_time) = self.read_schedule.get_tcp_read_time()
        {
            socket.defer_tcp_reads(self.wake_time.map_or(read_time, |time| time.min(read_time)));
        }
        socket.wait(self.wake_time, tick.is_none())
    }

    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.context.events.remove(self.find_next_event()?)
    }

    /// Returns the state of `link`, or `None` if it is unknown.
    pub fn get_status(&self, link: LinkId) -> Option<LinkStatus> {
        self.peers.iter().find(|peer| peer.link == link).map(Peer::get_status)
    }

    /// Returns the totals over all links.
    pub fn get_stats(&self) -> Stats {
        self.context.stats
    }

    fn disconnect(&mut self, now: Instant, link: LinkId, reason: OfflineReason) {
        if let Some(peer) = find_peer(&mut self.peers, link) {
            peer.disconnect(now, reason, &mut self.context);
            self.context.is_iteration_due = true;
        }
    }

    fn find_next_event(&self) -> Option<usize> {
        let is_paused = |link| self.paused_links.contains(&link);
        self.context.events.iter().position(|event| !event.get_link().is_some_and(is_paused))
    }

    fn has_bulk(&self, now: Instant) -> bool {
        self.context.last_bulk_time.is_some_and(|time| now < time + BULK_LINGER)
    }

    /// A capacity probe needs exact arrival times.
    fn may_defer_tcp_reads(&self, now: Instant) -> bool {
        let mut connections = self.peers.iter().filter_map(|peer| peer.connection.as_deref());
        self.context.tcp_link_count > 0
            && self.has_bulk(now)
            && connections.clone().any(|connection| connection.has_tcp_bulk(now))
            && !connections.any(|connection| connection.is_receiving_probe())
    }

    fn get_timeout(&mut self) -> Option<Instant> {
        let get_timeouts = |peer: &mut Peer| {
            let connection = peer.connection.as_mut();
            [
                connection.map(|connection| connection.get_timeout(&self.context)),
                peer.get_dial_timeout(&self.context),
            ]
        };
        iter_unpaused(&mut self.peers, &self.paused_links).flat_map(get_timeouts).flatten().min()
    }
}

/// Returns whether a dial to `ip` is answered from `ip`, and not from the address that the system
/// chooses. That is needed only among several addresses, and must not reveal one that a VPN hides.
fn may_answer_from(ip: IpAddr, interface_addresses: &[InterfaceAddress]) -> bool {
    let ips = interface_addresses.iter().map(|own| own.address.ip());
    ip.is_loopback()
        || (ips.clone().any(|other| other == ip)
            && ips.clone().any(|other| other != ip && other.is_ipv4() == ip.is_ipv4()))
}

fn iter_unpaused<'a>(
    peers: &'a mut [Peer],
    paused_links: &[LinkId],
) -> impl Iterator<Item = &'a mut Peer> {
    peers.iter_mut().filter(|peer| !paused_links.contains(&peer.link))
}

fn find_peer(peers: &mut [Peer], link: LinkId) -> Option<&mut Peer> {
    peers.iter_mut().find(|peer| peer.link == link)
}
