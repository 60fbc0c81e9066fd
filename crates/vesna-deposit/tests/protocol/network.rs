//! The three nodes, and the links from the depositor to each custodian.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use vesna_deposit::{ChoiceError, CustodianLink, DepositKey, Depositor, Deposits};
use vesna_proto::deposit_channel::{Input, InputKind};
use vesna_proto::{Lane, LinkId, MAX_MESSAGE_LEN, Time};

use crate::disk::{Disk, HOME_DIRECTORY};

/// The indexes of the nodes.
pub(crate) const DEPOSITOR: usize = 0;
pub(crate) const CUSTODIANS: [usize; 2] = [1, 2];

pub(crate) const DAY_S: i64 = 24 * 3600;

/// Noon on a Tuesday, in seconds since 1970.
const START_UNIX_S: i64 = 20_004 * DAY_S + DAY_S / 2;

/// A link of each custodian's to a friend that is always online.
pub(crate) const OTHER_LINK: LinkId = LinkId::from_bytes([9; 6]);

pub(crate) struct Node {
    pub(crate) deposits: Deposits,
    pub(crate) disk: Disk,
    /// How far its wall clock is ahead, in seconds.
    pub(crate) clock_error_s: i64,
}

pub(crate) struct Packet {
    arrives_at: Time,
    receiver: usize,
    /// The custodian at one end of the link.
    custodian: usize,
    bytes: Vec<u8>,
}

pub(crate) struct Network {
    pub(crate) nodes: [Node; 3],
    pub(crate) now: Time,
    /// The time that has passed on the wall clocks alone, in seconds.
    pub(crate) skipped_s: i64,
    pub(crate) is_connected: [bool; 3],
    pub(crate) is_metered: bool,
    pub(crate) delay: Duration,
    pub(crate) spare_rate: f64,
    /// The messages that the depositor has sent.
    pub(crate) sent_messages: Vec<Vec<u8>>,
    /// Changes each of those on its way, as a depositor with modified software could.
    pub(crate) alter_message: fn(&mut [u8]),
    pub(crate) received_bytes: usize,
    /// The sender, the length and whether the lane is the bulk one, for each message.
    pub(crate) message_shapes: BTreeSet<(usize, usize, bool)>,
    packets: Vec<Packet>,
    rng: StdRng,
}

pub(crate) fn create_custodian_link(custodian: usize) -> CustodianLink {
    CustodianLink::new(get_link(custodian), get_key(custodian))
}

pub(crate) fn get_link(custodian: usize) -> LinkId {
    LinkId::from_bytes([custodian as u8; 6])
}

pub(crate) fn get_key(custodian: usize) -> DepositKey {
    DepositKey([custodian as u8; 32])
}

impl Network {
    /// Starts the nodes without padding, and with the depositor's links down.
    pub(crate) fn new(seed: u64) -> Self {
        let create_node = |_| {
            let mut disk = Disk::default();
            Node { deposits: disk.load_deposits(), disk, clock_error_s: 0 }
        };
        let mut network = Self {
            nodes: std::array::from_fn(create_node),
            now: Time::ZERO,
            skipped_s: 0,
            is_connected: [false; 3],
            is_metered: true,
            delay: Duration::from_millis(50),
            spare_rate: 1e6,
            sent_messages: Vec::new(),
            alter_message: |_| (),
            received_bytes: 0,
            message_shapes: BTreeSet::new(),
            packets: Vec::new(),
            rng: StdRng::seed_from_u64(seed),
        };
        (0..3).for_each(|index| network.restart_node(index));
        network
    }

    pub(crate) fn depositor(&self) -> &Depositor {
        &self.nodes[DEPOSITOR].deposits.depositor
    }

    pub(crate) fn library(&self) -> &Disk {
        &self.nodes[DEPOSITOR].disk
    }

    pub(crate) fn library_mut(&mut self) -> &mut Disk {
        &mut self.nodes[DEPOSITOR].disk
    }

    pub(crate) fn run_command<T>(
        &mut self,
        command: impl FnOnce(&mut Depositor, &mut Disk) -> T,
    ) -> T {
        let Node { deposits, disk, .. } = &mut self.nodes[DEPOSITOR];
        command(&mut deposits.depositor, disk)
    }

    pub(crate) fn set_custodian(&mut self, custodian: Option<usize>) -> Result<(), ChoiceError> {
        self.run_command(|it, disk| it.set_custodian(disk, custodian.map(create_custodian_link)))
    }

    pub(crate) fn accept_deposit(&mut self, custodian: usize, quota_bytes: u64) {
        let Node { deposits, disk, .. } = &mut self.nodes[custodian];
        deposits.custodian.accept_deposit(disk, get_key(custodian).to_id(), quota_bytes).unwrap();
    }

    pub(crate) fn get_unix_time(&self, index: usize) -> u64 {
        let uptime_s = (self.now - Time::ZERO).as_secs() as i64;
        (START_UNIX_S + uptime_s + self.skipped_s + self.nodes[index].clock_error_s) as u64
    }

    /// Kills the node `index`, and starts it from its disk. Its links to the other two are down.
    pub(crate) fn restart_node(&mut self, index: usize) {
        for custodian in CUSTODIANS.into_iter().filter(|&it| index == DEPOSITOR || index == it) {
            self.set_connected(custodian, false);
        }
        let node = &mut self.nodes[index];
        node.deposits = node.disk.load_deposits();
        node.deposits.set_metered(self.is_metered);
        if index == DEPOSITOR {
            for custodian in CUSTODIANS {
                self.send_input(index, get_link(custodian), InputKind::Entry { is_entry: true });
            }
        } else {
            self.send_input(index, OTHER_LINK, InputKind::Up { connection: 0 });
        }
        self.poll_node(index);
    }

    /// Connects `custodian` to the depositor, or disconnects it and loses the messages in flight.
    pub(crate) fn set_connected(&mut self, custodian: usize, is_connected: bool) {
        if self.is_connected[custodian] == is_connected {
            return;
        }
        self.is_connected[custodian] = is_connected;
        self.packets.retain(|packet| packet.custodian != custodian);
        for index in [DEPOSITOR, custodian] {
            let kind = if is_connected { InputKind::Up { connection: 0 } } else { InputKind::Down };
            self.send_input(index, get_link(custodian), kind);
        }
    }

    pub(crate) fn send_input(&mut self, index: usize, link: LinkId, kind: InputKind) {
        let (unix_s, network_unix_s) = (self.get_unix_time(index), self.get_unix_time(DEPOSITOR));
        let Node { deposits, disk, .. } = &mut self.nodes[index];
        deposits.set_wall_clock(self.now, unix_s, Some(network_unix_s));
        deposits.handle_input(self.now, disk, Input { link, kind });
    }

    pub(crate) fn run_for(&mut self, seconds: f64) {
        let end = self.now + Duration::from_secs_f64(seconds);
        while self.run_step(end) {}
    }

    /// Advances to the next event and handles it. Returns false if none is due before `end`.
    pub(crate) fn run_step(&mut self, end: Time) -> bool {
        (0..3).for_each(|index| self.poll_node(index));
        let timeout = self.nodes.iter().filter_map(|node| node.deposits.poll_timeout()).min();
        assert!(timeout.is_none_or(|time| time > self.now), "a timeout stays due");
        let next_packet =
            (0..self.packets.len()).min_by_key(|&index| self.packets[index].arrives_at);
        let arrival = next_packet.map(|index| self.packets[index].arrives_at);
        self.now = timeout.into_iter().chain(arrival).fold(end, Time::min);
        if let Some(index) = next_packet.filter(|_| arrival == Some(self.now)) {
            let Packet { receiver, custodian, bytes, .. } = self.packets.remove(index);
            let kind = InputKind::Message { bytes, spare_rate: self.spare_rate };
            self.send_input(receiver, get_link(custodian), kind);
        }
        self.now < end
    }

    fn poll_node(&mut self, index: usize) {
        let (unix_s, network_unix_s) = (self.get_unix_time(index), self.get_unix_time(DEPOSITOR));
        let Node { deposits, disk, .. } = &mut self.nodes[index];
        deposits.set_wall_clock(self.now, unix_s, Some(network_unix_s));
        deposits.handle_timeout(self.now, disk);
        while let Some(output) = deposits.poll_output(self.now, disk) {
            let Some(custodian) = CUSTODIANS.into_iter().find(|&it| get_link(it) == output.link)
            else {
                continue;
            };
            let mut bytes = output.bytes;
            assert!(bytes.len() <= MAX_MESSAGE_LEN);
            let text = String::from_utf8_lossy(&bytes);
            assert!(!text.contains(HOME_DIRECTORY), "a message has a local path");
            self.message_shapes.insert((index, bytes.len(), output.lane == Lane::Bulk));
            if index == DEPOSITOR {
                (self.alter_message)(&mut bytes);
                self.sent_messages.push(bytes.clone());
            } else {
                self.received_bytes += bytes.len();
            }
            // Only the bulk lane changes the order.
            let jitter_us =
                if output.lane == Lane::Bulk { self.rng.random_range(0..5000) } else { 0 };
            let arrives_at = self.now + self.delay + Duration::from_micros(jitter_us);
            let receiver = if index == DEPOSITOR { custodian } else { DEPOSITOR };
            self.packets.push(Packet { arrives_at, receiver, custodian, bytes });
        }
    }
}
