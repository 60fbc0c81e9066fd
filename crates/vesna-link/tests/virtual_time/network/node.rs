//! A node in virtual time: the real [`Links`], a socket in memory, and generated traffic.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::task::Waker;
use std::time::{Duration, Instant, SystemTime};

use vesna_link::{ByteStream, Event, Friend, Identity, Links, ReceivedBatch, SendBatch, Socket};
use vesna_proto::{Lane, LinkId};
use vesna_scenario::DropTailQueue;

use super::Datagram;
use super::line::{CompetingFlow, Line};
use super::pipe::PipeEnd;

const BULK_LEN: usize = 17_000;
const SEARCH_TICK: Duration = Duration::from_millis(50);

pub struct Node {
    pub identity: Identity,
    pub line: Line,
    pub links: Links,
    pub socket: VirtualSocket,
    pub is_running: bool,
    /// With a NAT: the addresses that this node has sent to, which alone may send to it.
    pub nat_mappings: Option<Vec<SocketAddr>>,
    pub competing_flow: Option<CompetingFlow>,
    /// The mean of a delay that is drawn again every 150 ms or so, as on a busy wireless network.
    pub wander_ms: f64,
    /// That delay in milliseconds, and when it ends.
    pub wander: (f64, Instant),
    pub up_queue: DropTailQueue,
    pub down_queue: DropTailQueue,
    pub friends: BTreeMap<LinkId, FriendState>,
    /// The bytes of the search message that goes to each friend every 50 ms.
    pub search_len: usize,
    pub iteration_count: u64,
    /// The mean of the exponential delay with which the process is scheduled after a sleep.
    pub mean_lateness_ms: f64,
    /// That delay for the next iteration.
    pub lateness: Duration,
    next_search_time: Instant,
    last_bulk_link: Option<LinkId>,
}

/// What a node stores and observes about one friend.
pub struct FriendState {
    pub record: Friend,
    pub is_up: bool,
    pub up_count: usize,
    /// Messages to send, as they are.
    pub outbox: VecDeque<(Lane, Vec<u8>)>,
    /// The messages from `outbox` that have arrived.
    pub inbox: Vec<(Lane, Vec<u8>)>,
    /// How many generated bulk messages are still to be sent.
    pub bulk_count: u64,
    pub received_bulk_len: u64,
    /// The delays of generated search messages.
    pub search_delays: Vec<Duration>,
    pub bits_per_s: u64,
    pub receive_bits_per_s: u64,
    pub round_trip: Duration,
    is_search_due: bool,
}

/// Generated messages start with this, and then their send time.
const GENERATED: &[u8] = b"generated";

impl Node {
    pub fn new(
        now: Instant,
        identity: Identity,
        address: SocketAddr,
        line: Line,
        seed: [u8; 32],
    ) -> Self {
        Self {
            links: Links::new(&identity, seed, now, SystemTime::now()),
            identity,
            line,
            socket: VirtualSocket {
                address,
                sent: Vec::new(),
                arrived: VecDeque::new(),
                deadline: Some(now),
                wake_on_arrival: false,
                has_arrival_times: true,
                has_tcp: false,
                dialed: Vec::new(),
                incoming: VecDeque::new(),
                now,
            },
            is_running: true,
            nat_mappings: None,
            competing_flow: None,
            wander_ms: 0.0,
            wander: (0.0, now),
            up_queue: DropTailQueue::new(now),
            down_queue: DropTailQueue::new(now),
            friends: BTreeMap::new(),
            search_len: 0,
            iteration_count: 0,
            mean_lateness_ms: 0.0,
            lateness: Duration::ZERO,
            next_search_time: now,
            last_bulk_link: None,
        }
    }

    pub fn add_friend(&mut self, now: Instant, record: Friend) -> LinkId {
        let link = record.get_link();
        self.links.add_friend(now, record.clone());
        let state = FriendState {
            record,
            is_up: false,
            up_count: 0,
            outbox: VecDeque::new(),
            inbox: Vec::new(),
            bulk_count: 0,
            received_bulk_len: 0,
            search_delays: Vec::new(),
            bits_per_s: 0,
            receive_bits_per_s: 0,
            round_trip: Duration::ZERO,
            is_search_due: false,
        };
        self.friends.insert(link, state);
        link
    }

    /// Replaces the process with a new one that has only the stored records.
    pub fn restart(&mut self, now: Instant, seed: [u8; 32], wall_time: SystemTime) {
        self.links = Links::new(&self.identity, seed, now, wall_time);
        self.socket.arrived.clear();
        self.is_running = true;
        for friend in self.friends.values_mut() {
            let stored = serde_json::to_string(&friend.record).unwrap();
            self.links.add_friend(now, serde_json::from_str(&stored).unwrap());
            friend.is_up = false;
        }
    }

    pub fn get_wake_time(&self) -> Option<Instant> {
        let arrival = self.socket.arrived.front().filter(|_| self.socket.wake_on_arrival);
        let times = arrival.map(|(time, _)| *time).into_iter().chain(self.socket.deadline);
        times.min().filter(|_| self.is_running).map(|time| time + self.lateness)
    }

    pub fn run_iteration(&mut self, now: Instant, start_time: Instant) {
        self.iteration_count += 1;
        self.socket.now = now;
        if let Some(flow) = &mut self.competing_flow {
            flow.advance(now, &mut self.up_queue, self.line);
        }
        self.links.receive(now, &mut self.socket).unwrap();
        while let Some(event) = self.links.poll_event() {
            self.handle_event(event, now - start_time);
        }
        if self.search_len > 0 && now >= self.next_search_time {
            self.next_search_time =
                (self.next_search_time + SEARCH_TICK).max(now + SEARCH_TICK / 2);
            self.friends.values_mut().for_each(|friend| friend.is_search_due = true);
        }
        let micros = ((now - start_time).as_micros() as u64).to_le_bytes();
        let generate = |len| {
            let mut message = [GENERATED, &micros].concat();
            message.resize(len, 0);
            message
        };
        self.links.transmit(now, &mut self.socket, &mut |lane, is_ready| {
            let has_message = |friend: &FriendState| match lane {
                _ if friend.outbox.iter().any(|(other, _)| *other == lane) => true,
                Lane::Control => false,
                Lane::Search => friend.is_search_due,
                Lane::Bulk => friend.bulk_count > 0,
            };
            let ready =
                self.friends.iter_mut().filter(|(link, one)| has_message(one) && is_ready(**link));
            let (&link, friend) =
                ready.min_by_key(|(link, _)| Some(**link) <= self.last_bulk_link)?;
            let message = match friend.outbox.iter().position(|(other, _)| *other == lane) {
                Some(index) => friend.outbox.remove(index)?.1,
                None if lane == Lane::Search => {
                    friend.is_search_due = false;
                    generate(self.search_len)
                }
                None => {
                    friend.bulk_count -= 1;
                    self.last_bulk_link = Some(link);
                    generate(BULK_LEN)
                }
            };
            Some((link, message))
        });
        let deadline = (self.search_len > 0).then_some(self.next_search_time);
        self.links.wait(now, &mut self.socket, deadline).unwrap();
    }

    fn handle_event(&mut self, event: Event, elapsed: Duration) {
        match event {
            Event::Up(link) | Event::Down(link) => {
                let friend = self.friends.get_mut(&link).unwrap();
                let is_up = matches!(event, Event::Up(_));
                assert_ne!(std::mem::replace(&mut friend.is_up, is_up), is_up);
                friend.up_count += usize::from(is_up);
            }
            Event::Message { link, lane, message } => {
                let friend = self.friends.get_mut(&link).unwrap();
                assert!(friend.is_up);
                match message.strip_prefix(GENERATED).and_then(<[u8]>::first_chunk) {
                    None => friend.inbox.push((lane, message)),
                    Some(_) if lane == Lane::Bulk => friend.received_bulk_len += BULK_LEN as u64,
                    Some(&micros) => {
                        let send_time = Duration::from_micros(u64::from_le_bytes(micros));
                        friend.search_delays.push(elapsed - send_time);
                    }
                }
            }
            Event::FriendChanged { friend, .. } | Event::FriendDialed(friend) => {
                let link = friend.get_link();
                self.friends.get_mut(&link).unwrap().record = *friend;
            }
            Event::LinkRate { link, bits_per_s } => {
                self.friends.get_mut(&link).unwrap().bits_per_s = bits_per_s;
            }
            Event::ReceiveRate { link, bits_per_s } => {
                self.friends.get_mut(&link).unwrap().receive_bits_per_s = bits_per_s;
            }
            Event::RoundTrip { link, duration } => {
                self.friends.get_mut(&link).unwrap().round_trip = duration;
            }
            Event::UplinkRate(_) | Event::ResolveHost { .. } => {}
        }
    }
}

pub struct VirtualSocket {
    pub address: SocketAddr,
    pub sent: Vec<Datagram>,
    pub arrived: VecDeque<(Instant, Datagram)>,
    pub deadline: Option<Instant>,
    /// Without them, a datagram is stamped when it is read, as on Windows.
    pub has_arrival_times: bool,
    pub has_tcp: bool,
    /// The listener's ends of new TCP connections, with their destinations and with their sources.
    pub dialed: Vec<(PipeEnd, SocketAddr)>,
    pub incoming: VecDeque<(PipeEnd, SocketAddr)>,
    wake_on_arrival: bool,
    now: Instant,
}

impl Socket for VirtualSocket {
    fn send(&mut self, batch: &SendBatch<'_>) -> io::Result<()> {
        assert!(batch.contents.len() <= 65_000 && batch.contents.len() <= 64 * batch.segment_len);
        self.sent.extend(batch.contents.chunks(batch.segment_len).map(|contents| Datagram {
            source: self.address,
            destination: batch.destination,
            contents: contents.to_vec(),
        }));
        Ok(())
    }

    fn receive(&mut self, handle: &mut dyn FnMut(ReceivedBatch<'_>)) -> io::Result<bool> {
        for (arrival_time, Datagram { source, mut contents, .. }) in self.arrived.drain(..) {
            let segment_len = contents.len().max(1);
            let arrival_time = if self.has_arrival_times { arrival_time } else { self.now };
            handle(ReceivedBatch {
                source,
                local_ip: None,
                contents: &mut contents,
                segment_len,
                arrival_time,
            });
        }
        Ok(false)
    }

    fn wait(&mut self, deadline: Option<Instant>, wake_on_arrival: bool) -> io::Result<()> {
        (self.deadline, self.wake_on_arrival) = (deadline, wake_on_arrival);
        Ok(())
    }

    fn create_waker(&self) -> Waker {
        Waker::noop().clone()
    }

    fn get_time(&self) -> Instant {
        self.now
    }

    fn has_arrival_times(&self) -> bool {
        self.has_arrival_times
    }

    fn connect_tcp(&mut self, address: SocketAddr) -> io::Result<Box<dyn ByteStream>> {
        if !self.has_tcp {
            return Err(io::ErrorKind::Unsupported.into());
        }
        let [dialer, listener] = PipeEnd::create_pair();
        self.dialed.push((listener, address));
        Ok(Box::new(dialer))
    }

    fn accept_tcp(&mut self) -> io::Result<(Box<dyn ByteStream>, SocketAddr)> {
        let (end, source) = self.incoming.pop_front().ok_or(io::ErrorKind::WouldBlock)?;
        Ok((Box::new(end), source))
    }

    fn get_local_address(&self) -> SocketAddr {
        self.address
    }
}
