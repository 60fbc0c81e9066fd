//! The side that stores friends' files, and releases them on their schedules.
//!
//! Which friend presented which key is known in memory only. Only that friend and the node's user
//! delete anything: a lower quota refuses further files.

mod account;
mod inventory;
mod release;
mod requests;
mod storage;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vesna_proto::{LinkId, Time};

pub use self::account::{Account, HeldRow};
use self::inventory::Inventory;
pub use self::storage::{CustodianStorage, IncomingFile, OpenCopy};
use crate::DepositId;
use crate::message::{
    Exchange, Purpose, Refusal, Report, Request, Response, ToCustodian, ToDepositor,
};
use crate::schedule::ClockReading;

/// How often the wall clock is compared with the release times, and the copies are checked.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// A check that is later than this counts as the end of a time offline.
const MAX_CHECK_DELAY: Duration = Duration::from_secs(5);

/// The time for which a custodian that comes online delays an overdue batch, so that a depositor
/// that is online can withdraw from it. It is constant, and so does not show whether one is.
const WITHDRAWAL_WINDOW: Duration = Duration::from_secs(30);

/// What a custodian's user sees of a deposit. It names no file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepositSummary {
    /// The name of the deposit.
    pub id: DepositId,
    /// The most disk space that it may take, in bytes.
    pub quota_bytes: u64,
    /// The disk space that it takes, in bytes.
    pub used_bytes: u64,
    /// The number of complete files.
    pub file_count: usize,
    /// Whether files from before an upgrade wait for a manifest, or for the user's consent.
    pub is_paused: bool,
    /// Whether its copies can be reached, and the last write of its state has succeeded.
    pub is_available: bool,
}

/// The deposits that a node stores for its friends.
pub struct Custodian {
    inventories: BTreeMap<DepositId, Inventory>,
    /// The quota of each account that [needs consent](Account::needs_consent) and is not declined, in bytes.
    unconfirmed_quotas: BTreeMap<DepositId, u64>,
    mirror_quota_bytes: u64,
    is_metered: bool,
    connections: BTreeMap<LinkId, Connection>,
    /// The open deposit that each friend last named.
    presented_ids: BTreeMap<LinkId, DepositId>,
    /// The deposits that the user has declined or deleted since the start.
    declined_ids: BTreeSet<DepositId>,
    outbox: VecDeque<(LinkId, ToDepositor)>,
    check_at: Time,
    checked_at: Option<Time>,
    was_check_late: bool,
    /// Whether the first link has come up, or the node has resumed, since the last check.
    has_come_online: bool,
    /// The end of the [`WITHDRAWAL_WINDOW`].
    release_at: Time,
}

#[derive(Default)]
struct Connection {
    /// The deposit of the last `Hello`.
    id: Option<DepositId>,
    exchange: Exchange,
    is_outdated: bool,
}

impl Custodian {
    /// Continues from the stored state, without a mirror. The first timeout opens the copies.
    pub fn new(accounts: Vec<(DepositId, Account)>, rows: Vec<(DepositId, HeldRow)>) -> Self {
        let (mut inventories, mut unconfirmed_quotas) = (BTreeMap::new(), BTreeMap::new());
        for (id, account) in accounts {
            if !account.needs_consent {
                inventories.insert(id, Inventory::new(id, account));
            } else if !account.is_declined {
                unconfirmed_quotas.insert(id, account.quota_bytes);
            }
        }
        for (id, row) in rows {
            if let Some(inventory) = inventories.get_mut(&id) {
                inventory.load_row(row);
            }
        }
        Self {
            inventories,
            unconfirmed_quotas,
            mirror_quota_bytes: 0,
            is_metered: false,
            connections: BTreeMap::new(),
            presented_ids: BTreeMap::new(),
            declined_ids: BTreeSet::new(),
            outbox: VecDeque::new(),
            check_at: Time::ZERO,
            checked_at: None,
            was_check_late: false,
            has_come_online: false,
            release_at: Time::ZERO,
        }
    }

    /// Returns the limit on all deposits together, which is zero without a mirror.
    pub fn mirror_quota_bytes(&self) -> u64 {
        self.mirror_quota_bytes
    }

    /// Sets the limit on all deposits together.
    pub fn set_mirror_quota(&mut self, quota_bytes: u64) {
        if self.mirror_quota_bytes != quota_bytes {
            self.mirror_quota_bytes = quota_bytes;
            self.send_notices(None);
        }
    }

    /// Returns the deposit that the friend at `link` has named since the start, accepted or not.
    pub fn get_presented_id(&self, link: LinkId) -> Option<DepositId> {
        self.presented_ids.get(&link).copied()
    }

    /// Returns whether the friend at `link` is online with the protocol before 0.3.0.
    pub fn is_outdated(&self, link: LinkId) -> bool {
        self.connections.get(&link).is_some_and(|connection| connection.is_outdated)
    }

    /// Returns the friends that have named a deposit which is neither accepted nor declined.
    pub fn iter_requesting_links(&self) -> impl Iterator<Item = LinkId> {
        let is_new = |id| !self.inventories.contains_key(id) && !self.declined_ids.contains(id);
        self.presented_ids.iter().filter(move |(_, id)| is_new(id)).map(|(&link, _)| link)
    }

    /// Hides the request of the friend at `link` until the next start. Returns whether it had one.
    ///
    /// A restored account of that deposit then resumes only by [`Self::accept_deposit`].
    pub fn decline_request(
        &mut self,
        storage: &mut impl CustodianStorage,
        link: LinkId,
    ) -> io::Result<bool> {
        let is_requesting = self.iter_requesting_links().any(|other| other == link);
        let Some(id) = self.get_presented_id(link).filter(|_| is_requesting) else {
            return Ok(false);
        };
        if let Some(&quota_bytes) = self.unconfirmed_quotas.get(&id) {
            let account = Account { is_declined: true, ..Account::from_backup(quota_bytes, false) };
            storage.save_account(id, &account, &[])?;
            self.unconfirmed_quotas.remove(&id);
        }
        self.declined_ids.insert(id);
        self.outbox.push_back((link, self.create_notice()));
        Ok(true)
    }

    /// Returns the accepted deposits.
    pub fn list_deposits(&self) -> Vec<DepositSummary> {
        self.inventories.values().map(Inventory::build_summary).collect()
    }

    /// Accepts the deposit `id`, or changes its quota.
    pub fn accept_deposit(
        &mut self,
        storage: &mut impl CustodianStorage,
        id: DepositId,
        quota_bytes: u64,
    ) -> io::Result<()> {
        if let Some(inventory) = self.inventories.get_mut(&id) {
            let account = Account { quota_bytes, ..inventory.account.clone() };
            inventory.commit_changes(storage, account, Vec::new())?;
        } else {
            let account = Account::new(quota_bytes);
            storage.save_account(id, &account, &[])?;
            self.unconfirmed_quotas.remove(&id);
            let inventory = self.inventories.entry(id).or_insert(Inventory::new(id, account));
            inventory.refresh_copies(storage);
        }
        // The first check reads the clock, from which the first release time follows.
        self.check_at = Time::ZERO;
        self.send_notices(Some(id));
        Ok(())
    }

    /// Lets the files from before an upgrade follow their schedule without a manifest.
    pub fn resume_releases(
        &mut self,
        storage: &mut impl CustodianStorage,
        id: DepositId,
    ) -> io::Result<()> {
        let inventory = self.inventories.get_mut(&id).ok_or(io::ErrorKind::NotFound)?;
        let account = Account { is_paused: false, ..inventory.account.clone() };
        inventory.commit_changes(storage, account, Vec::new())
    }

    /// Deletes the copies and the account of the deposit `id`, if it has one.
    pub fn delete_deposit(
        &mut self,
        storage: &mut impl CustodianStorage,
        id: DepositId,
    ) -> io::Result<()> {
        if let Some(inventory) = self.inventories.get_mut(&id) {
            inventory.close_copies(storage);
            storage.delete_deposit(id)?;
            self.inventories.remove(&id);
            self.declined_ids.insert(id);
            self.send_notices(Some(id));
        }
        Ok(())
    }

    pub(crate) fn set_metered(&mut self, is_metered: bool) {
        let has_changed = self.is_metered != is_metered;
        self.is_metered = is_metered;
        if has_changed && self.mirror_quota_bytes > 0 {
            self.send_notices(None);
        }
    }

    pub(crate) fn handle_link_up(&mut self, link: LinkId) {
        if self.connections.is_empty() {
            self.has_come_online = true;
            self.check_at = Time::ZERO;
        }
        self.connections.insert(link, Connection::default());
        if self.mirror_quota_bytes > 0 {
            self.outbox.push_back((link, self.create_notice()));
        }
    }

    pub(crate) fn handle_link_down(&mut self, link: LinkId) {
        self.connections.remove(&link);
        self.outbox.retain(|(other, _)| *other != link);
    }

    pub(crate) fn mark_outdated(&mut self, link: LinkId) {
        self.connections.entry(link).and_modify(|connection| connection.is_outdated = true);
    }

    pub(crate) fn handle_message(
        &mut self,
        reading: ClockReading,
        storage: &mut impl CustodianStorage,
        link: LinkId,
        message: ToCustodian,
    ) {
        let Some(connection) = self.connections.get_mut(&link) else { return };
        let inventory = connection.id.and_then(|id| self.inventories.get_mut(&id));
        let request = match message {
            ToCustodian::Data(chunks) => {
                let refusal = inventory.and_then(|it| it.write_chunks(storage, &chunks).err());
                let has_chunks = !chunks.is_empty();
                self.outbox.push_back((link, ToDepositor::Acknowledgement { has_chunks, refusal }));
                return;
            }
            ToCustodian::Continue => {
                let part = connection.exchange.take_next_part();
                self.outbox.extend(part.map(|part| (link, ToDepositor::Response(part))));
                return;
            }
            // Only an accepted deposit may take memory.
            ToCustodian::Request(part) if !part.is_last && inventory.is_none() => {
                connection.exchange = Exchange::default();
                Err(Refusal::NotAccepted)
            }
            ToCustodian::Request(part) => match connection.exchange.receive_part(part) {
                Some(request) => request,
                None => return self.outbox.push_back((link, ToDepositor::Continue)),
            },
        };
        let result = request.and_then(|request| self.run_request(reading, storage, link, request));
        if let Some(connection) = self.connections.get_mut(&link) {
            let part = connection.exchange.send_value(&result.unwrap_or_else(Response::Refused));
            self.outbox.push_back((link, ToDepositor::Response(part)));
        }
    }

    pub(crate) fn poll_message(&mut self) -> Option<(LinkId, ToDepositor)> {
        self.outbox.pop_front()
    }

    pub(crate) fn handle_timeout(
        &mut self,
        now: Time,
        reading: ClockReading,
        storage: &mut impl CustodianStorage,
    ) {
        if now < self.check_at {
            return;
        }
        // The copies of a restored deposit may return later, as when their disk is mounted.
        for (id, quota_bytes) in self.unconfirmed_quotas.clone() {
            if storage.has_copy_files(id) {
                // After a failure, the next check tries again.
                self.accept_deposit(storage, id, quota_bytes).ok();
            }
        }
        self.check_at = now + CHECK_INTERVAL;
        // After a suspension, `connections` has links that are dead. A slow disk delays every check,
        // so only the first of consecutive late checks counts.
        let is_late = self.checked_at.is_some_and(|at| now - at > CHECK_INTERVAL + MAX_CHECK_DELAY);
        if is_late && !self.was_check_late {
            self.has_come_online = true;
        }
        self.was_check_late = is_late;
        self.checked_at = Some(now);
        let is_online = !self.connections.is_empty();
        if is_online && self.has_come_online {
            self.has_come_online = false;
            // The friends' clocks may not have arrived yet.
            let unix_s = reading.own_unix_s;
            let network_unix_s = reading.network_unix_s.max(Some(unix_s));
            let latest = ClockReading { network_unix_s, ..reading };
            let is_overdue = (self.inventories.values())
                .any(|it| it.is_batch_due(latest) || it.iter_due_keys(unix_s).next().is_some());
            self.release_at = if is_overdue { now + WITHDRAWAL_WINDOW } else { now };
        }
        let may_release = is_online && self.release_at <= now;
        let mut changed_ids = Vec::new();
        for (&id, inventory) in &mut self.inventories {
            let have_copies_changed = inventory.refresh_copies(storage);
            inventory.retry_writes(storage);
            let has_released = inventory.run_schedule(storage, reading, may_release);
            if have_copies_changed || has_released {
                changed_ids.push(id);
            }
        }
        changed_ids.into_iter().for_each(|id| self.send_notices(Some(id)));
    }

    pub(crate) fn poll_timeout(&self) -> Option<Time> {
        (!self.inventories.is_empty() || !self.unconfirmed_quotas.is_empty())
            .then_some(self.check_at)
    }

    fn run_request(
        &mut self,
        reading: ClockReading,
        storage: &mut impl CustodianStorage,
        link: LinkId,
        request: Request,
    ) -> Result<Response, Refusal> {
        if let Request::Hello { key, purpose } = request {
            self.record_hello(link, key.to_id(), purpose);
        }
        let id = self.connections.get(&link).and_then(|connection| connection.id);
        let id = id.ok_or(Refusal::InvalidRequest)?;
        let others = self.inventories.iter().filter(|(other_id, _)| **other_id != id);
        let others_bytes = others.map(|(_, other)| other.sum_reserved_bytes()).sum();
        let has_mirror = self.mirror_quota_bytes > 0;
        let Some(inventory) = self.inventories.get_mut(&id) else {
            if self.declined_ids.contains(&id) {
                return Err(Refusal::Declined);
            }
            return Err(if has_mirror { Refusal::NotAccepted } else { Refusal::NoMirror });
        };
        match request {
            Request::Hello { .. } => {}
            Request::List { after } => return Ok(Response::Page(inventory.list_page(after))),
            Request::Update(update) if update.base != inventory.get_version() => {
                return Ok(Response::Conflict);
            }
            Request::Update(update) => inventory.apply_update(storage, reading, update)?,
            Request::Start(keys) => {
                let limit_bytes = self.mirror_quota_bytes.saturating_sub(others_bytes);
                return inventory.start_files(storage, &keys, limit_bytes).map(Response::Started);
            }
            Request::Commit(keys) => inventory.commit_files(storage, &keys)?,
            Request::Read { hash, index } => {
                return inventory.read_chunk(storage, &hash, index).map(Response::Chunk);
            }
            Request::End if inventory.may_have_copies(storage) => return Ok(Response::Conflict),
            Request::End => {
                self.delete_deposit(storage, id)?;
                self.declined_ids.remove(&id);
                self.presented_ids.remove(&link);
                return Ok(Response::Ended);
            }
        }
        inventory.release_immediate_files(storage);
        let obstacle = if inventory.has_disk {
            (!has_mirror).then_some(Refusal::NoMirror)
        } else {
            Some(Refusal::DiskError)
        };
        let report = Report {
            version: inventory.get_version(),
            quota_bytes: inventory.account.quota_bytes,
            used_bytes: inventory.used_bytes,
            obstacle,
            has_suspended_rows: !inventory.suspended_keys.is_empty(),
        };
        Ok(Response::Report(report, inventory.take_status_changes()))
    }

    fn record_hello(&mut self, link: LinkId, id: DepositId, purpose: Purpose) {
        self.connections.entry(link).and_modify(|connection| connection.id = Some(id));
        if purpose != Purpose::Resume {
            self.declined_ids.remove(&id);
        }
        if purpose == Purpose::Close && !self.inventories.contains_key(&id) {
            self.presented_ids.remove(&link);
        } else {
            self.presented_ids.insert(link, id);
        }
    }

    /// Notifies the depositor of `id`, or else every friend.
    fn send_notices(&mut self, id: Option<DepositId>) {
        for (&link, connection) in &self.connections {
            if id.is_none() || connection.id == id {
                self.outbox.push_back((link, self.create_notice()));
            }
        }
    }

    fn create_notice(&self) -> ToDepositor {
        ToDepositor::Notice { has_mirror: self.mirror_quota_bytes > 0, is_metered: self.is_metered }
    }
}
