//! Nodes on home lines in virtual time, for the tests and for the `lines` benchmark.
#![allow(dead_code, unreachable_pub, clippy::unwrap_used)]

mod line;
mod node;
pub mod pipe;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant, SystemTime};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use vesna_link::{Friend, Identity, OfflineReason};
use vesna_proto::LinkId;

pub use line::Line;
use line::convert_millis;
pub use node::{FriendState, Node};
pub use pipe::TcpConnection;

/// An iteration takes this long, so that a loop that never sleeps cannot stop the clock.
const ITERATION_DURATION: Duration = Duration::from_micros(100);

/// A node wakes this long after input on a TCP connection.
const TCP_DELAY: Duration = Duration::from_millis(10);

const POLICER_BURST: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct Datagram {
    pub source: SocketAddr,
    pub destination: SocketAddr,
    pub contents: Vec<u8>,
}

/// One node's end of a friendship.
#[derive(Clone, Copy)]
pub struct End {
    pub node: usize,
    pub link: LinkId,
}

pub struct Network {
    pub now: Instant,
    pub rng: StdRng,
    pub nodes: Vec<Node>,
    /// Directed pairs of nodes between which everything is dropped.
    pub cuts: Vec<(usize, usize)>,
    /// A node, a friend, and the only address at which that friend sees and reaches the node.
    pub aliases: Vec<(usize, usize, SocketAddr)>,
    /// Directed pairs of nodes, and the percentage that is lost between them.
    pub lossy_paths: Vec<(usize, usize, f64)>,
    /// The rate in bytes per second, if any, above which a censor drops node 0's datagrams to node 1.
    pub policed_rate: Option<f64>,
    /// When the censor's token bucket is full again.
    policer_time: Instant,
    /// Every datagram sent, while this is `Some`.
    pub capture: Option<Vec<Datagram>>,
    /// Whether jitter may reorder packets.
    pub is_reordering: bool,
    /// Longer datagrams are dropped.
    pub max_datagram_len: usize,
    /// Every TCP connection that has been dialed.
    pub tcp_connections: Vec<TcpConnection>,
    start_time: Instant,
    /// By time and sequence number: the receiver, and whether its downlink has been passed.
    in_transit: BTreeMap<(Instant, u64), (usize, bool, Datagram)>,
    sequence: u64,
}

impl Network {
    pub fn new(seed: u64, lines: &[Line]) -> Self {
        let now = Instant::now();
        let mut rng = StdRng::seed_from_u64(seed);
        let create_node = |(index, &line)| {
            let address = SocketAddr::from(([192, 0, 2, index as u8], 4710));
            Node::new(now, Identity::generate(&mut rng), address, line, rng.random())
        };
        Self {
            now,
            nodes: lines.iter().enumerate().map(create_node).collect(),
            rng,
            cuts: Vec::new(),
            aliases: Vec::new(),
            lossy_paths: Vec::new(),
            policed_rate: None,
            policer_time: now,
            capture: None,
            is_reordering: false,
            max_datagram_len: 1472,
            tcp_connections: Vec::new(),
            start_time: now,
            in_transit: BTreeMap::new(),
            sequence: 0,
        }
    }

    pub fn add_friendship(&mut self, first: usize, second: usize) -> [End; 2] {
        let [first_card, second_card] = [first, second].map(|index| {
            let node = &self.nodes[index];
            (node.identity.get_fingerprint(), vec![node.socket.address.into()])
        });
        let records = Friend::create_pair(first_card, second_card, &mut self.rng);
        [self.add_friend(first, records.0), self.add_friend(second, records.1)]
    }

    pub fn add_friend(&mut self, node: usize, record: Friend) -> End {
        End { node, link: self.nodes[node].add_friend(self.now, record) }
    }

    pub fn get_friend(&mut self, end: End) -> &mut FriendState {
        self.nodes[end.node].friends.get_mut(&end.link).unwrap()
    }

    pub fn get_offline_reason(&self, end: End) -> Option<OfflineReason> {
        self.nodes[end.node].links.get_status(end.link).unwrap().offline_reason
    }

    pub fn get_uplink_mbit(&self, node: usize) -> f64 {
        self.nodes[node].links.get_stats().uplink_bits_per_s as f64 / 1e6
    }

    /// Restarts a node with its wall clock `offset_hours` away from the true time.
    pub fn restart(&mut self, node: usize, offset_hours: i64) {
        let offset = Duration::from_hours(offset_hours.unsigned_abs());
        let time = SystemTime::now() + (self.now - self.start_time);
        let time = if offset_hours < 0 { time - offset } else { time + offset };
        self.nodes[node].restart(self.now, self.rng.random(), time);
    }

    /// Sets the wall clock of a running node to the true time.
    pub fn correct_clock(&mut self, node: usize) {
        let time = SystemTime::now() + (self.now - self.start_time);
        self.nodes[node].links.set_wall_clock(self.now, time);
    }

    /// Puts `datagram` straight into its receiver's socket.
    pub fn inject(&mut self, datagram: Datagram) {
        let index = self.find_node(datagram.destination).unwrap();
        self.nodes[index].socket.arrived.push_back((self.now, datagram));
    }

    /// Wakes every node, as a command would, and lets `seconds` pass.
    pub fn run_for(&mut self, seconds: f64) {
        let end_time = self.now + Duration::from_secs_f64(seconds);
        for node in &mut self.nodes {
            node.socket.deadline =
                Some(node.socket.deadline.map_or(self.now, |time| time.min(self.now)));
        }
        loop {
            let wake_times = self.nodes.iter().enumerate();
            let wake =
                wake_times.filter_map(|(index, node)| Some((node.get_wake_time()?, index))).min();
            let limit = wake.map_or(end_time, |(time, _)| time.min(end_time));
            if let Some(entry) =
                self.in_transit.first_entry().filter(|entry| entry.key().0 <= limit)
            {
                let ((time, _), (receiver, has_passed, datagram)) = entry.remove_entry();
                self.now = self.now.max(time);
                self.deliver(receiver, has_passed, datagram);
            } else if let Some((time, index)) = wake.filter(|(time, _)| *time < end_time) {
                self.now = self.now.max(time);
                self.run_iteration(index);
            } else {
                self.now = end_time;
                return;
            }
        }
    }

    /// Sends what a node has put into its socket.
    pub fn flush_socket(&mut self, sender: usize) {
        for datagram in std::mem::take(&mut self.nodes[sender].socket.sent) {
            self.capture.iter_mut().for_each(|capture| capture.push(datagram.clone()));
            self.route(sender, datagram);
        }
        self.route_tcp(sender);
    }

    /// Delivers a node's new TCP connections, and wakes the nodes that have input on any.
    fn route_tcp(&mut self, dialer: usize) {
        for (end, destination) in std::mem::take(&mut self.nodes[dialer].socket.dialed) {
            let [to_dialer, from_dialer] = end.0.clone();
            self.tcp_connections.push(TcpConnection {
                dialer,
                destination,
                pipes: [from_dialer, to_dialer],
            });
            let source = SocketAddr::new(self.nodes[dialer].socket.address.ip(), 60_000);
            if let Some(listener) = self.find_node(destination)
                && self.nodes[listener].nat_mappings.is_none()
            {
                self.nodes[listener].socket.incoming.push_back((end, source));
            }
        }
        let wake_time = self.now + TCP_DELAY;
        for connection in self.tcp_connections.iter().filter(|connection| connection.is_open()) {
            let readers = [self.find_node(connection.destination), Some(connection.dialer)];
            for (reader, pipe) in readers.into_iter().zip(&connection.pipes) {
                if let Some(reader) = reader.filter(|_| pipe.lock().unwrap().has_input()) {
                    let deadline = &mut self.nodes[reader].socket.deadline;
                    *deadline = Some(deadline.map_or(wake_time, |time| time.min(wake_time)));
                }
            }
        }
    }

    fn run_iteration(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.run_iteration(self.now, self.start_time);
        if node.mean_lateness_ms > 0.0 {
            let is_sleeping = node.socket.deadline.is_none_or(|time| time > self.now);
            let lateness_ms = -node.mean_lateness_ms * (1.0 - self.rng.random::<f64>()).ln();
            node.lateness = convert_millis(if is_sleeping { lateness_ms } else { 0.0 });
        }
        node.socket.deadline =
            node.socket.deadline.map(|time| time.max(self.now + ITERATION_DURATION));
        self.flush_socket(index);
    }

    fn route(&mut self, sender: usize, mut datagram: Datagram) -> Option<()> {
        let (node, len) = (&mut self.nodes[sender], datagram.contents.len());
        let line = node.line;
        if let Some(mappings) =
            node.nat_mappings.as_mut().filter(|all| !all.contains(&datagram.destination))
        {
            mappings.push(datagram.destination);
        }
        node.up_queue.push(self.now, len, line.up_mbit * 1e3, line.buffer_ms)?;
        if node.wander_ms > 0.0 && node.wander.1 <= self.now {
            let end_time = self.now + convert_millis(self.rng.random_range(0.0..300.0));
            node.wander = (-node.wander_ms * (1.0 - self.rng.random::<f64>()).ln(), end_time);
        }
        let jitter_ms = node.wander.0 + line.jitter_ms * self.rng.random::<f64>();
        let departure_time = line::add_jitter(&mut node.up_queue, jitter_ms, self.is_reordering);
        let alias =
            self.aliases.iter().find(|one| (one.1, one.2) == (sender, datagram.destination));
        let receiver = alias.map(|alias| alias.0).or(self.find_node(datagram.destination))?;
        if alias.is_none() && self.aliases.iter().any(|one| (one.0, one.1) == (receiver, sender)) {
            return None;
        }
        if let Some(alias) = self.aliases.iter().find(|one| (one.0, one.1) == (sender, receiver)) {
            datagram.source = alias.2;
        }
        let path = self.lossy_paths.iter().find(|path| (path.0, path.1) == (sender, receiver));
        if self.rng.random_bool(path.map_or(line.loss_percent, |path| path.2) / 100.0)
            || self.cuts.contains(&(sender, receiver))
            || len > self.max_datagram_len
        {
            return None;
        }
        if let Some(rate) = self.policed_rate.filter(|_| (sender, receiver) == (0, 1)) {
            let time = self.policer_time.max(self.now) + Duration::from_secs_f64(len as f64 / rate);
            self.policer_time = Some(time).filter(|&time| time < self.now + POLICER_BURST)?;
        }
        let time =
            departure_time + convert_millis(line.delay_ms + self.nodes[receiver].line.delay_ms);
        self.schedule(time, (receiver, false, datagram));
        Some(())
    }

    fn deliver(&mut self, receiver: usize, has_passed: bool, datagram: Datagram) {
        let node = &mut self.nodes[receiver];
        let (len, line) = (datagram.contents.len(), node.line);
        if has_passed {
            node.socket.arrived.push_back((self.now, datagram));
        } else if node.nat_mappings.as_ref().is_none_or(|all| all.contains(&datagram.source))
            && node.down_queue.push(self.now, len, line.down_mbit * 1e3, line.buffer_ms).is_some()
        {
            let jitter_ms = line.jitter_ms * self.rng.random::<f64>();
            let time = line::add_jitter(&mut node.down_queue, jitter_ms, self.is_reordering);
            self.schedule(time, (receiver, true, datagram));
        }
    }

    fn schedule(&mut self, time: Instant, delivery: (usize, bool, Datagram)) {
        self.sequence += 1;
        self.in_transit.insert((time, self.sequence), delivery);
    }

    fn find_node(&self, address: SocketAddr) -> Option<usize> {
        self.nodes.iter().position(|node| node.socket.address == address)
    }
}

/// A node, numbered 0, and its friends, all sending search messages.
pub struct Star {
    pub network: Network,
    /// The center's end, then the friend's.
    pub ends: Vec<[End; 2]>,
}

impl Star {
    pub fn new(seed: u64, center: Line, friends: &[Line]) -> Self {
        let mut network = Network::new(seed, &[&[center], friends].concat());
        let ends = (1..=friends.len()).map(|index| network.add_friendship(0, index)).collect();
        for node in &mut network.nodes {
            // 450 bytes on each of 9 links is 0.8 Mbit/s, and searches take half a line at most.
            node.search_len = (node.line.up_mbit * 200.0).min(450.0) as usize;
        }
        Self { network, ends }
    }

    /// Starts or stops endless bulk from one side of the first `link_count` links: 0 is the center.
    pub fn set_bulk(&mut self, side: usize, link_count: usize) {
        for (index, ends) in self.ends.iter().enumerate() {
            let bulk_count = if index < link_count { u64::MAX } else { 0 };
            self.network.get_friend(ends[side]).bulk_count = bulk_count;
        }
    }

    /// Runs for `seconds`, and returns the Mbit/s of bulk delivered on each link.
    pub fn measure_goodput(&mut self, seconds: f64) -> Vec<f64> {
        for &end in self.ends.as_flattened() {
            let friend = self.network.get_friend(end);
            friend.received_bulk_len = 0;
            friend.search_delays.clear();
        }
        self.network.run_for(seconds);
        let mut count_bytes = |end| self.network.get_friend(end).received_bulk_len as f64;
        self.ends
            .iter()
            .map(|ends| (count_bytes(ends[0]) + count_bytes(ends[1])) * 8e-6 / seconds)
            .collect()
    }
}
