//! The side that stores friends' files, and releases them on their schedules.
//!
//! Which friend presented which key is known in memory only. Only that friend and the node's user
//! delete anything: a lower quota refuses further files.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::account::Batch;
use super::inventory::Inventory;
use super::message::{Message, Refusal, Report, Request, Response};
use super::{Account, Accounts, CustodianStorage, DepositId};
use crate::{LinkId, Time};

/// How often the wall clock is compared with the release times, and the files are counted.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// A check that is later than this counts as the end of a time offline.
const MAX_CHECK_DELAY: Duration = Duration::from_secs(5);

/// The time for which a custodian that comes online delays an overdue batch, so that a publisher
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
}

/// The deposits that a node stores for its friends.
pub struct Custodian {
    accounts: Accounts,
    /// Whether `accounts` has a change that the disk lacks.
    has_unsaved_accounts: bool,
    /// The deposits that the user has deleted since the start, whose requests are not shown again.
    deleted_ids: BTreeSet<DepositId>,
    /// The deposits that could be opened.
    inventories: BTreeMap<DepositId, Inventory>,
    mirror_quota_bytes: u64,
    is_metered: bool,
    online_links: BTreeSet<LinkId>,
    /// The deposit that each friend last named.
    presented_ids: BTreeMap<LinkId, DepositId>,
    outbox: VecDeque<(LinkId, Message)>,
    check_at: Time,
    checked_at: Option<Time>,
    was_check_late: bool,
    /// Whether the first link has come up, or the node has resumed, since the last check.
    has_come_online: bool,
    /// The end of the [`WITHDRAWAL_WINDOW`].
    release_at: Time,
}

impl Custodian {
    /// Creates a custodian without a mirror. The first timeout opens the deposits of `accounts`.
    pub fn new(accounts: Accounts) -> Self {
        Self {
            accounts,
            has_unsaved_accounts: false,
            deleted_ids: BTreeSet::new(),
            inventories: BTreeMap::new(),
            mirror_quota_bytes: 0,
            is_metered: false,
            online_links: BTreeSet::new(),
            presented_ids: BTreeMap::new(),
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
        if std::mem::replace(&mut self.mirror_quota_bytes, quota_bytes) != quota_bytes {
            self.notify_friends();
        }
    }

    /// Returns the deposit that the friend at `link` has named since the start, accepted or not.
    pub fn get_presented_id(&self, link: LinkId) -> Option<DepositId> {
        self.presented_ids.get(&link).copied()
    }

    /// Returns the friends that have named a deposit which is neither accepted nor deleted.
    pub fn iter_requesting_links(&self) -> impl Iterator<Item = LinkId> {
        let requests = self
            .presented_ids
            .iter()
            .filter(|(_, id)| !self.accounts.contains_key(id) && !self.deleted_ids.contains(id));
        requests.map(|(&link, _)| link)
    }

    /// Returns the accepted deposits.
    pub fn list_deposits(&self) -> Vec<DepositSummary> {
        let summarize = |(&id, account): (&DepositId, &Account)| {
            let inventory = self.inventories.get(&id);
            DepositSummary {
                id,
                quota_bytes: account.quota_bytes,
                used_bytes: inventory.map_or(0, |inventory| inventory.used_bytes),
                file_count: inventory.map_or(0, Inventory::count_files),
            }
        };
        self.accounts.iter().map(summarize).collect()
    }

    /// Accepts the deposit `id`, or changes its quota.
    pub fn accept_deposit(
        &mut self,
        storage: &mut impl CustodianStorage,
        id: DepositId,
        quota_bytes: u64,
    ) -> io::Result<()> {
        let mut account = self.accounts.get(&id).copied().unwrap_or(Account::new(quota_bytes));
        account.quota_bytes = quota_bytes;
        self.save_account(storage, id, account)?;
        self.check_at = Time::ZERO;
        self.notify_publisher(id);
        Ok(())
    }

    /// Deletes the files and the account of the deposit `id`, if it has one.
    pub fn delete_deposit(
        &mut self,
        storage: &mut impl CustodianStorage,
        id: DepositId,
    ) -> io::Result<()> {
        let mut accounts = self.accounts.clone();
        if accounts.remove(&id).is_some() {
            // The files go first: that frees a full disk, and a crash leaves none without an account.
            self.inventories.remove(&id);
            storage.delete_deposit(id)?;
            storage.save_accounts(&accounts)?;
            self.accounts = accounts;
            self.deleted_ids.insert(id);
            self.notify_publisher(id);
        }
        Ok(())
    }

    pub(super) fn set_metered(&mut self, is_metered: bool) {
        let was_metered = std::mem::replace(&mut self.is_metered, is_metered);
        if was_metered != is_metered && self.mirror_quota_bytes > 0 {
            self.notify_friends();
        }
    }

    pub(super) fn handle_link_up(&mut self, link: LinkId) {
        if self.online_links.is_empty() {
            (self.has_come_online, self.check_at) = (true, Time::ZERO);
        }
        self.online_links.insert(link);
        if self.mirror_quota_bytes > 0 {
            self.outbox.push_back((link, self.create_notice()));
        }
    }

    pub(super) fn handle_link_down(&mut self, link: LinkId) {
        self.online_links.remove(&link);
        self.outbox.retain(|(other, _)| *other != link);
    }

    pub(super) fn handle_request(
        &mut self,
        unix_s: u64,
        storage: &mut impl CustodianStorage,
        link: LinkId,
        request: Request,
    ) {
        let account = self.presented_ids.get(&link).and_then(|id| self.accounts.get(id));
        // The next check corrects the batch after any other request.
        let may_change_batch = match &request {
            Request::Commit(stored) => (account.and_then(|account| account.next_batch))
                .is_none_or(|batch| stored.serial == batch.last_serial + 1),
            Request::Hello { .. } | Request::Withdraw(_) | Request::Release { .. } => true,
            _ => false,
        };
        let response = self.run_request(unix_s, storage, link, request);
        if may_change_batch && let Some(id) = self.get_presented_id(link) {
            self.update_next_batch(unix_s, storage, id);
            self.flush_accounts(storage);
        }
        self.outbox.push_back((link, Message::Response(response)));
    }

    pub(super) fn handle_padding(&mut self, link: LinkId) {
        self.outbox.push_back((link, Message::PaddingReply));
    }

    pub(super) fn poll_message(&mut self) -> Option<(LinkId, Message)> {
        self.outbox.pop_front()
    }

    pub(super) fn handle_timeout(
        &mut self,
        now: Time,
        unix_s: u64,
        storage: &mut impl CustodianStorage,
    ) {
        if now < self.check_at {
            return;
        }
        self.check_at = now + CHECK_INTERVAL;
        // After a suspension, `online_links` has links that are dead. A slow disk delays every check,
        // so only the first of consecutive late checks counts.
        let is_late = (self.checked_at.replace(now))
            .is_some_and(|time| now - time > CHECK_INTERVAL + MAX_CHECK_DELAY);
        self.has_come_online |= !std::mem::replace(&mut self.was_check_late, is_late) && is_late;
        let is_online = !self.online_links.is_empty();
        if is_online && std::mem::take(&mut self.has_come_online) {
            let is_overdue = self
                .accounts
                .values()
                .any(|account| account.is_release_due(unix_s) || account.deferred_batch.is_some());
            self.release_at = if is_overdue { now + WITHDRAWAL_WINDOW } else { now };
        }
        for id in Vec::from_iter(self.accounts.keys().copied()) {
            storage.verify_files(id);
            // After a failure of the disk, the next check tries again.
            self.reopen_if_changed(storage, id).ok();
            let is_due = self.accounts[&id].is_release_due(unix_s);
            let is_delayed = (is_due || self.accounts[&id].deferred_batch.is_some())
                && (!is_online || now < self.release_at || lacks_disk(storage, id));
            let is_released = !is_delayed && self.release_if_due(unix_s, storage, id).is_ok();
            if let Some(inventory) = self.inventories.get_mut(&id) {
                inventory.set_release_overdue(is_due && !is_released);
            }
            self.update_next_batch(unix_s, storage, id);
        }
        self.flush_accounts(storage);
    }

    pub(super) fn poll_timeout(&self) -> Option<Time> {
        (!self.accounts.is_empty()).then_some(self.check_at)
    }

    fn run_request(
        &mut self,
        unix_s: u64,
        storage: &mut impl CustodianStorage,
        link: LinkId,
        request: Request,
    ) -> Result<Response, Refusal> {
        match request {
            Request::Hello { key, schedule } => {
                self.presented_ids.insert(link, key.to_id());
                if let Some(account) = self.accounts.get_mut(&key.to_id())
                    && account.schedule != schedule
                {
                    account.set_schedule(schedule, unix_s);
                    // Each connection repeats the schedule, and a full disk must not stop withdrawals.
                    self.has_unsaved_accounts = true;
                    self.flush_accounts(storage);
                }
                if self.mirror_quota_bytes == 0 {
                    return Err(Refusal::NoMirror);
                }
            }
            Request::List { after } => {
                return Ok(Response::Page(self.find_deposit(link)?.1.list_page(after)));
            }
            Request::Start { hash, size } => {
                let total_bytes: u64 =
                    self.inventories.values().map(Inventory::get_reserved_bytes).sum();
                let mirror_quota_bytes = self.mirror_quota_bytes;
                let (account, inventory) = self.find_deposit(link)?;
                let others_bytes = total_bytes - inventory.get_reserved_bytes();
                let limit_bytes =
                    account.quota_bytes.min(mirror_quota_bytes.saturating_sub(others_bytes));
                let free_bytes = limit_bytes.saturating_sub(inventory.used_bytes);
                let next_index = inventory.start_file(storage, hash, size, free_bytes)?;
                return Ok(Response::Ready { next_index });
            }
            Request::Chunk { index, encoded_chunk } => {
                self.find_deposit(link)?.1.write_chunk(storage, index, &encoded_chunk)?;
                return Ok(Response::Done);
            }
            Request::Commit(stored) => {
                let (account, inventory) = self.find_deposit(link)?;
                let (id, serial) = (inventory.id, stored.serial);
                inventory.commit_file(storage, *stored)?;
                // A file that returns to the next batch displaces its last one.
                if account.next_batch.is_some_and(|batch| {
                    batch.released_serial < serial && serial < batch.last_serial
                }) {
                    self.update_next_batch(unix_s, storage, id);
                    self.flush_accounts(storage);
                }
            }
            Request::Withdraw(hashes) => {
                self.find_deposit(link)?.1.delete_files(storage, &hashes)?;
            }
            Request::WithholdAbsent(hashes) => {
                storage.withhold_absent_files(self.find_deposit(link)?.1.id, &hashes)?;
            }
            Request::RenameAbsent(files) => {
                storage.rename_absent_files(self.find_deposit(link)?.1.id, &files)?;
            }
            Request::Release { serial } => {
                let (_, inventory) = self.find_deposit(link)?;
                inventory.release_files(storage, serial)?;
                inventory.requested_serial = serial;
            }
            Request::Read { hash, index } => {
                return self
                    .find_deposit(link)?
                    .1
                    .read_chunk(storage, &hash, index)
                    .map(Response::Chunk);
            }
            Request::End { key } => {
                self.presented_ids.remove(&link);
                self.delete_deposit(storage, key.to_id())?;
                self.deleted_ids.remove(&key.to_id());
                return Ok(Response::Done);
            }
        }
        let (Account { quota_bytes, .. }, inventory) = self.find_deposit(link)?;
        let Inventory { id, used_bytes, released_serial, digest, .. } = *inventory;
        Ok(Response::Report(Report {
            quota_bytes,
            used_bytes,
            released_serial,
            digest,
            can_read: true,
            can_withhold_absent: true,
            can_rename_absent: true,
            may_lack_disk: storage.may_lack_disk(id),
        }))
    }

    fn find_deposit(&mut self, link: LinkId) -> Result<(Account, &mut Inventory), Refusal> {
        let id = self.presented_ids.get(&link).ok_or(Refusal::InvalidRequest)?;
        let account = self.accounts.get(id).ok_or(Refusal::NotAccepted)?;
        Ok((*account, self.inventories.get_mut(id).ok_or(Refusal::DiskError)?))
    }

    /// Opens a deposit that is new or has changed on the disk, and lets its publisher correct it.
    fn reopen_if_changed(
        &mut self,
        storage: &mut impl CustodianStorage,
        id: DepositId,
    ) -> io::Result<()> {
        if self.inventories.get(&id).is_none_or(|inventory| inventory.is_outdated(storage)) {
            self.inventories.insert(id, Inventory::open(storage, id)?);
            self.notify_publisher(id);
        }
        Ok(())
    }

    /// Releases one batch, however many times were missed, so that a wrong clock releases little.
    ///
    /// One write stores the batch and the next time before any file is offered, so neither a crash
    /// nor a full disk can cause a second batch.
    fn release_if_due(
        &mut self,
        unix_s: u64,
        storage: &mut impl CustodianStorage,
        id: DepositId,
    ) -> io::Result<()> {
        let Some((&(mut account), inventory)) =
            self.accounts.get(&id).zip(self.inventories.get(&id))
        else {
            return Ok(());
        };
        if account.is_release_due(unix_s) {
            let last_serial = inventory.find_batch_end(account.schedule.max_file_count.into());
            account.due_serial = account.due_serial.max(last_serial);
            let absent_batch =
                account.next_batch.take().filter(|batch| Some(batch.last_serial) > last_serial);
            account.deferred_batch = absent_batch.or(account.deferred_batch);
        }
        let reached_serial = inventory.released_serial.max(inventory.requested_serial);
        if let Some(batch) =
            account.deferred_batch.take_if(|batch| batch.released_serial <= reached_serial)
        {
            account.due_serial = account.due_serial.max(Some(batch.last_serial));
        }
        account.record_clock(unix_s);
        self.save_account(storage, id, account)?;
        if let Some((serial, inventory)) = account.due_serial.zip(self.inventories.get_mut(&id)) {
            inventory.release_files(storage, serial)?;
            // A file of the batch that was lost is offered when its publisher has sent it again.
            inventory.released_serial = inventory.released_serial.max(serial);
            self.notify_publisher(id);
            account.due_serial = None;
            self.accounts.insert(id, account);
            self.has_unsaved_accounts = true;
        }
        Ok(())
    }

    /// Updates [`Account::next_batch`], unless its release is due or its files are absent.
    fn update_next_batch(&mut self, unix_s: u64, storage: &impl CustodianStorage, id: DepositId) {
        let Some((account, inventory)) = self.accounts.get_mut(&id).zip(self.inventories.get(&id))
        else {
            return;
        };
        let released_serial = inventory.released_serial;
        let last_serial = inventory.find_batch_end(account.schedule.max_file_count.into());
        let is_absent = account.next_batch.is_some_and(|old| {
            Some(old.last_serial) > last_serial
                && (released_serial < old.released_serial || lacks_disk(storage, id))
        });
        if !is_absent && !account.is_release_due(unix_s) {
            let batch = last_serial.map(|last_serial| Batch { released_serial, last_serial });
            self.has_unsaved_accounts |= std::mem::replace(&mut account.next_batch, batch) != batch;
        }
    }

    /// Replaces the account `id` on the disk and then in memory, unless it is unchanged.
    fn save_account(
        &mut self,
        storage: &mut impl CustodianStorage,
        id: DepositId,
        account: Account,
    ) -> io::Result<()> {
        if self.accounts.get(&id) != Some(&account) {
            let mut accounts = self.accounts.clone();
            accounts.insert(id, account);
            storage.save_accounts(&accounts)?;
            (self.accounts, self.has_unsaved_accounts) = (accounts, false);
        }
        Ok(())
    }

    /// Saves the changes that took effect without a write. After a failure, the next check does.
    fn flush_accounts(&mut self, storage: &mut impl CustodianStorage) {
        self.has_unsaved_accounts =
            self.has_unsaved_accounts && storage.save_accounts(&self.accounts).is_err();
    }

    fn notify_friends(&mut self) {
        let notice = self.create_notice();
        self.outbox.extend(self.online_links.iter().map(|&link| (link, notice.clone())));
    }

    fn notify_publisher(&mut self, id: DepositId) {
        for &link in &self.online_links {
            if self.presented_ids.get(&link) == Some(&id) {
                self.outbox.push_back((link, self.create_notice()));
            }
        }
    }

    fn create_notice(&self) -> Message {
        Message::Notice { has_mirror: self.mirror_quota_bytes > 0, is_metered: self.is_metered }
    }
}

fn lacks_disk(storage: &impl CustodianStorage, id: DepositId) -> bool {
    storage.count_files(id) == 0 && storage.may_lack_disk(id)
}
