//! Deposits: a *depositor* gives its library to one friend, its *custodian*, whose mirror serves it.
//!
//! Any friend can confirm what a node serves, so the depositor serves nothing. It sends one
//! versioned manifest, and the custodian serves the files that are visible in that manifest,
//! released and stored. Each connection compares the two states, so either side may lose its disk.
//!
//! The storage calls block, so [`Deposits`] runs beside [`vesna_proto::Protocol`] and not in it.
//! The caller carries [`Input`] and [`Output`] between the two.

mod custodian;
mod depositor;
mod description;
mod encoding;
mod import;
mod key;
mod location;
mod manifest;
mod message;
mod padding;
mod schedule;

use std::collections::BTreeMap;

pub use vesna_proto::FileKind;
use vesna_proto::deposit_channel::{Input, InputKind, Output};
use vesna_proto::{LinkId, Time, WallClock};

pub use self::custodian::{
    Account, Custodian, CustodianStorage, DepositSummary, HeldRow, IncomingFile, OpenCopy,
};
pub use self::depositor::{
    AbsentCollection, ChoiceError, DepositProgress, DepositedFile, Depositor, DepositorHeader,
    DepositorStorage, FileState, FileTotals, FormerState, LibraryFile, LibraryState, Record,
    RecoveryError, ReleaseTime, SessionState, WaitingEdition,
};
pub use self::import::{
    ImportedCopy, ImportedDeposit, ImportedFile, ImportedRole, import_account, import_depositor,
};
pub use self::key::{CustodianLink, DepositId, DepositKey, ManifestSecret};
pub use self::manifest::RowKey;
pub use self::message::Refusal;
use self::message::{Message, Unreadable};
use self::schedule::ClockReading;
pub use self::schedule::Schedule;

/// Both sides of the deposit protocol at one node.
pub struct Deposits {
    /// The side that stores friends' files.
    pub custodian: Custodian,
    /// The side that deposits this node's library.
    pub depositor: Depositor,
    /// The number of the current connection of each link that is up.
    connections: BTreeMap<LinkId, u64>,
    clock: WallClock,
    network_clock: Option<WallClock>,
}

impl Deposits {
    /// Joins the two sides, with every link down.
    pub fn new(custodian: Custodian, depositor: Depositor) -> Self {
        Self {
            custodian,
            depositor,
            connections: BTreeMap::new(),
            clock: WallClock::default(),
            network_clock: None,
        }
    }

    /// Sets the wall clock and that of the online friends, in seconds since 1970. Only the custodian
    /// reads them. It releases a batch or a file when both have reached its time.
    pub fn set_wall_clock(&mut self, now: Time, unix_s: u64, network_unix_s: Option<u64>) {
        self.clock = WallClock::new(now, unix_s);
        self.network_clock = network_unix_s.map(|unix_s| WallClock::new(now, unix_s));
    }

    /// Sets whether the node has to save traffic, and so neither sends nor accepts padding.
    pub fn set_metered(&mut self, is_metered: bool) {
        self.custodian.set_metered(is_metered);
        self.depositor.set_metered(is_metered);
    }

    /// Handles what [`vesna_proto::Protocol::poll_deposit_input`] returned.
    pub fn handle_input<S>(&mut self, now: Time, storage: &mut S, Input { link, kind }: Input)
    where
        S: CustodianStorage + DepositorStorage,
    {
        match kind {
            InputKind::Up { connection } => {
                self.connections.insert(link, connection);
                self.custodian.handle_link_up(link);
                self.depositor.handle_link_up(link);
            }
            InputKind::Down => {
                self.connections.remove(&link);
                self.custodian.handle_link_down(link);
                self.depositor.handle_link_down(link);
            }
            InputKind::Entry { is_entry } => self.depositor.set_entry(link, is_entry),
            InputKind::Message { bytes, spare_rate } => match Message::decode(&bytes) {
                Ok(Message::ToCustodian(message)) => {
                    self.custodian.handle_message(self.read_clocks(now), storage, link, message);
                }
                Ok(Message::ToDepositor(message)) => {
                    self.depositor.handle_message(now, storage, link, message, spare_rate);
                }
                Err(Unreadable::Outdated) => {
                    self.custodian.mark_outdated(link);
                    self.depositor.mark_outdated(link);
                }
                Err(Unreadable::Unknown) => {}
            },
        }
    }

    /// Returns the next message for [`vesna_proto::Protocol::send_deposit_output`].
    pub fn poll_output(
        &mut self,
        now: Time,
        storage: &mut impl DepositorStorage,
    ) -> Option<Output> {
        let (link, message) = match self.custodian.poll_message() {
            Some((link, message)) => (link, Message::ToDepositor(message)),
            None => {
                let (link, message) = self.depositor.poll_message(now, storage)?;
                (link, Message::ToCustodian(message))
            }
        };
        let (lane, bytes) = message.encode();
        Some(Output { link, connection: *self.connections.get(&link)?, lane, bytes })
    }

    /// Runs the timers that are due. Calling it early is cheap and harmless.
    pub fn handle_timeout<S>(&mut self, now: Time, storage: &mut S)
    where
        S: CustodianStorage + DepositorStorage,
    {
        self.custodian.handle_timeout(now, self.read_clocks(now), storage);
        self.depositor.handle_timeout(now, storage);
    }

    /// Returns when [`Self::handle_timeout`] and [`Self::poll_output`] are next due. It is valid
    /// after the latter has returned `None`.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.custodian.poll_timeout().into_iter().chain(self.depositor.poll_timeout()).min()
    }

    fn read_clocks(&self, now: Time) -> ClockReading {
        ClockReading {
            own_unix_s: self.clock.read(now),
            network_unix_s: self.network_clock.map(|clock| clock.read(now)),
        }
    }
}
