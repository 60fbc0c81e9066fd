//! Deposits: a publisher gives its library to one friend, its *custodian*, whose mirror serves it.
//!
//! Any friend can confirm what a node serves, so the publisher serves nothing. The two talk on a
//! channel of their own, which routing never reads. Each request has one response, and all state
//! that matters is compared again on every connection, so either side may lose any of its disk.
//!
//! [`Deposits`] waits for flushes, and so runs beside the [`Protocol`](crate::Protocol) and not in it.
//! The caller carries [`Input`] and [`Output`] between the two.

use std::collections::BTreeMap;
use std::io;

pub use self::account::{Account, Accounts};
use self::channel::InputKind;
pub(crate) use self::channel::Queues;
pub use self::channel::{Input, Output};
pub use self::custodian::{Custodian, DepositSummary};
pub use self::key::{DepositId, DepositKey};
pub use self::ledger::{DepositedFile, FileState, Ledger};
use self::message::Message;
pub use self::message::Refusal;
pub use self::publisher::{
    Choice, ChoiceError, CustodianLink, DepositProgress, FileTotals, FormerCustodian, FormerState,
    Publisher, RecoveryError, SessionState,
};
pub use self::schedule::Schedule;
pub use self::storage::{
    Absence, AbsentFile, CustodianStorage, FileKind, FileOrigin, LibraryFile, Member,
    MemberPathState, PublisherStorage, Removal, StoredFile,
};
use crate::time::WallClock;
use crate::{LinkId, Time};

mod account;
mod channel;
mod custodian;
mod inventory;
mod key;
mod ledger;
mod message;
mod publisher;
mod schedule;
mod session;
mod storage;
#[cfg(test)]
mod tests;

/// The most files in one deposit, which bounds the custodian's memory whatever their sizes.
pub const MAX_FILE_COUNT: usize = 200_000;

/// The number of unanswered messages on one link at which chunks and padding wait.
const WINDOW: usize = 32;

/// Both sides of the deposit protocol at one node.
pub struct Deposits {
    /// The side that stores friends' files.
    pub custodian: Custodian,
    /// The side that deposits this node's library.
    pub publisher: Publisher,
    /// The number of the current connection of each link that is up.
    connections: BTreeMap<LinkId, u64>,
    clock: WallClock,
}

impl Deposits {
    /// Joins the two sides, with every link down.
    pub fn new(custodian: Custodian, publisher: Publisher) -> Self {
        Self { custodian, publisher, connections: BTreeMap::new(), clock: WallClock::default() }
    }

    /// Sets the wall clock, in seconds since 1970, by which files are released.
    pub fn set_wall_clock(&mut self, now: Time, unix_s: u64) {
        self.clock = WallClock::new(now, unix_s);
        self.publisher.set_unix_time(unix_s);
    }

    /// Sets whether the node has to save traffic, and so neither sends nor accepts padding.
    pub fn set_metered(&mut self, is_metered: bool) {
        self.custodian.set_metered(is_metered);
        self.publisher.set_metered(is_metered);
    }

    /// Handles what [`Protocol::poll_deposit_input`](crate::Protocol::poll_deposit_input) returned.
    pub fn handle_input<S>(&mut self, now: Time, storage: &mut S, Input { link, kind }: Input)
    where
        S: CustodianStorage + PublisherStorage,
    {
        match kind {
            InputKind::Up { connection } => {
                self.connections.insert(link, connection);
                self.custodian.handle_link_up(link);
                self.publisher.handle_link_up(link);
            }
            InputKind::Entry { is_entry } => self.publisher.set_entry(link, is_entry),
            InputKind::Down => {
                self.connections.remove(&link);
                self.custodian.handle_link_down(link);
                self.publisher.handle_link_down(link);
            }
            InputKind::Message { message: Message::Request(request), .. } => {
                self.custodian.handle_request(self.clock.read(now), storage, link, request);
            }
            InputKind::Message { message: Message::Response(response), spare_rate } => {
                self.publisher.handle_response(now, storage, link, response, spare_rate);
            }
            InputKind::Message { message: Message::Notice { has_mirror, is_metered }, .. } => {
                self.publisher.handle_notice(link, has_mirror, is_metered);
            }
            InputKind::Message { message: Message::Padding, .. } => {
                self.custodian.handle_padding(link);
            }
            InputKind::Message { message: Message::PaddingReply, spare_rate } => {
                self.publisher.handle_padding_reply(link, spare_rate);
            }
        }
    }

    /// Returns the next message for [`Protocol::send_deposit_output`](crate::Protocol::send_deposit_output).
    pub fn poll_output(
        &mut self,
        now: Time,
        storage: &mut impl PublisherStorage,
    ) -> Option<Output> {
        let (link, message) = self.custodian.poll_message().or_else(|| {
            match self.publisher.poll_request(now, storage) {
                Some((link, request)) => Some((link, Message::Request(request))),
                None => Some((self.publisher.poll_padding(now)?, Message::Padding)),
            }
        })?;
        let connection = *self.connections.get(&link)?;
        Some(Output { link, connection, lane: message.get_lane(), bytes: message.encode() })
    }

    /// Runs the timers that are due. Calling it early is cheap and harmless.
    pub fn handle_timeout<S>(&mut self, now: Time, storage: &mut S)
    where
        S: CustodianStorage + PublisherStorage,
    {
        self.custodian.handle_timeout(now, self.clock.read(now), storage);
        self.publisher.set_unix_time(self.clock.read(now));
        self.publisher.handle_timeout(now, storage);
    }

    /// Returns when [`Self::handle_timeout`] or [`Self::poll_output`] is next due.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.custodian.poll_timeout().into_iter().chain(self.publisher.poll_timeout()).min()
    }
}

impl From<io::Error> for Refusal {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull,
            _ => Self::DiskError,
        }
    }
}
