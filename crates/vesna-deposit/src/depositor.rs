//! The side that keeps a custodian's copy of the library up to date.
//!
//! Only the user changes the custodian. Whatever the custodian does, the library stays hidden from
//! the node's own endpoint, or else an outage would force the node to answer. A former custodian
//! has the same kind of manifest and session as the current one, in the phase `Closed`.

mod claims;
mod commands;
mod ending;
mod file_view;
mod library;
mod lists;
mod merge;
mod recovery;
mod replica;
mod restore;
mod session;
mod status;
mod storage;
mod upload;

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, LinkId, Time};

pub use self::commands::ChoiceError;
pub use self::file_view::{DepositedFile, FileState, WaitingEdition};
pub(crate) use self::library::build_entry;
use self::recovery::Recovery;
pub use self::recovery::{AbsentCollection, RecoveryError};
pub use self::replica::Record;
use self::replica::Replica;
pub(crate) use self::replica::{DepositHeader, Standing};
use self::session::{Context, RETRY_INTERVAL, Session};
pub use self::status::{DepositProgress, FileTotals, FormerState, SessionState};
pub use self::storage::{DepositorStorage, LibraryFile, LibraryState, ReleaseTime};
use crate::manifest::Phase;
use crate::message::{ToCustodian, ToDepositor};
use crate::padding::Pacer;
use crate::{CustodianLink, DepositId, ManifestSecret, Schedule};

/// What a depositor stores beside its records.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepositorHeader {
    pub(crate) schedule: Schedule,
    /// Only the first may be open. With two custodians, the depositor would often be their only
    /// common friend.
    pub(crate) deposits: Vec<DepositHeader>,
}

impl DepositorHeader {
    /// Returns the current custodian.
    pub fn custodian(&self) -> Option<CustodianLink> {
        let deposit = self.deposits.first().filter(|deposit| deposit.phase != Phase::Closed);
        deposit.map(|deposit| deposit.custodian)
    }

    /// Returns when files that are no backlog are released.
    pub fn schedule(&self) -> Schedule {
        self.schedule
    }

    /// Prepares the header of a backup. The custodians may have later files, and the backlog may
    /// have ended.
    pub fn prepare_restore(&mut self) {
        for deposit in &mut self.deposits {
            deposit.is_list_lost = true;
            deposit.is_padding = false;
            if deposit.phase == Phase::Backlog {
                deposit.phase = Phase::Scheduled;
            }
        }
    }
}

/// The deposit of a node's own library.
pub struct Depositor {
    secret: ManifestSecret,
    schedule: Schedule,
    /// The current deposit, if there is one, and then the former ones.
    deposits: Vec<Deposit>,
    saved_header: DepositorHeader,
    /// When to repeat a save that has failed.
    save_at: Option<Time>,
    /// Whether the library has not been read since the start.
    needs_library: bool,
    is_indexing: bool,
    entries: BTreeSet<LinkId>,
    connections: BTreeMap<LinkId, Connection>,
    is_metered: bool,
    pacer: Pacer,
    recovery: Recovery,
}

struct Deposit {
    replica: Replica,
    /// It is in its initial state while the link is down.
    session: Session,
}

#[derive(Default)]
struct Connection {
    has_mirror: bool,
    is_metered: bool,
    is_outdated: bool,
}

impl Depositor {
    /// Continues from the stored `header` and `records`. `seed` must be secret and random.
    pub fn new(
        secret: ManifestSecret,
        header: DepositorHeader,
        records: Vec<(DepositId, Record)>,
        seed: [u8; 32],
    ) -> Self {
        let replicas = Vec::from_iter(header.deposits.iter().map(|it| Replica::new(&secret, *it)));
        let create_deposit = |replica| Deposit { replica, session: Session::default() };
        let mut depositor = Self {
            secret,
            schedule: header.schedule,
            needs_library: !replicas.is_empty(),
            deposits: replicas.into_iter().map(create_deposit).collect(),
            saved_header: header,
            save_at: None,
            is_indexing: false,
            entries: BTreeSet::new(),
            connections: BTreeMap::new(),
            is_metered: false,
            pacer: Pacer::new(seed),
            recovery: Recovery::default(),
        };
        records.into_iter().for_each(|(id, record)| depositor.load_record(id, record));
        depositor
    }

    /// Adds one more stored record to those of [`Self::new`], before any other call.
    pub fn load_record(&mut self, id: DepositId, record: Record) {
        let mut replicas = self.deposits.iter_mut().map(|deposit| &mut deposit.replica);
        if let Some(replica) = replicas.find(|replica| replica.id == id) {
            replica.put_record(record);
            replica.unsaved.clear();
        }
    }

    /// Returns the current custodian.
    pub fn custodian(&self) -> Option<CustodianLink> {
        self.find_current().map(|deposit| deposit.replica.header.custodian)
    }

    /// Returns when files that are no backlog are released.
    pub fn schedule(&self) -> Schedule {
        self.schedule
    }

    /// Returns the header as the next save would store it.
    pub fn build_header(&self) -> DepositorHeader {
        let deposits = self.iter_replicas().map(|replica| replica.header).collect();
        DepositorHeader { schedule: self.schedule, deposits }
    }

    /// Returns whether the friend at `link` is online and has announced a mirror.
    pub fn has_mirror(&self, link: LinkId) -> bool {
        self.connections.get(&link).is_some_and(|connection| connection.has_mirror)
    }

    /// Applies the library's state of `hashes`. New files are released in their order, which must
    /// have the members of a list before it. A failed save is repeated later.
    pub fn update_files(&mut self, storage: &mut impl DepositorStorage, hashes: &[ContentHash]) {
        self.modify_all(storage, |replica, storage| replica.update_files(storage, hashes)).ok();
    }

    /// Like [`Self::update_files`], for all files of the library and of the manifests.
    pub fn update_all_files(&mut self, storage: &mut impl DepositorStorage) {
        self.needs_library = false;
        self.modify_all(storage, |replica, storage| replica.update_all_files(storage)).ok();
    }

    /// Moves the current or former custodian that has the key of `friend` to its link, unless the
    /// stored link is up. A friend that is removed and invited again keeps its key, and not its link.
    pub fn update_link(&mut self, storage: &mut impl DepositorStorage, friend: CustodianLink) {
        for Deposit { replica, .. } in &mut self.deposits {
            let stored = &mut replica.header.custodian;
            if stored.key == friend.key && !self.connections.contains_key(&stored.link()) {
                *stored = friend;
            }
        }
        // After a failure, the next timeout tries again.
        self.save(storage).ok();
    }

    /// Saves what is unsaved. The caller does this at shutdown.
    pub fn save(&mut self, storage: &mut impl DepositorStorage) -> io::Result<()> {
        if !self.needs_library {
            self.deposits.iter_mut().for_each(|deposit| deposit.replica.retire_lists(storage));
        }
        if self.has_unsaved_changes() {
            let replicas = self.deposits.iter_mut().map(|deposit| &mut deposit.replica).collect();
            self.saved_header = save_replicas(storage, self.schedule, replicas)?;
        }
        self.save_at = None;
        Ok(())
    }

    pub(crate) fn set_entry(&mut self, link: LinkId, is_entry: bool) {
        if is_entry {
            self.entries.insert(link);
        } else {
            self.entries.remove(&link);
        }
    }

    pub(crate) fn set_metered(&mut self, is_metered: bool) {
        self.is_metered = is_metered;
        if is_metered {
            self.stop_padding();
        }
    }

    pub(crate) fn handle_link_up(&mut self, link: LinkId) {
        self.handle_link_down(link);
        self.connections.insert(link, Connection::default());
    }

    pub(crate) fn handle_link_down(&mut self, link: LinkId) {
        self.connections.remove(&link);
        if let Some(index) = self.find_deposit_index(link) {
            self.deposits[index].session.reset();
        }
    }

    pub(crate) fn mark_outdated(&mut self, link: LinkId) {
        self.connections.entry(link).and_modify(|connection| connection.is_outdated = true);
    }

    pub(crate) fn handle_message(
        &mut self,
        now: Time,
        storage: &mut impl DepositorStorage,
        link: LinkId,
        message: ToDepositor,
        spare_rate: f64,
    ) {
        if let ToDepositor::Notice { has_mirror, is_metered } = message {
            self.connections.entry(link).and_modify(|connection| {
                *connection = Connection { has_mirror, is_metered, is_outdated: false };
            });
        }
        let Some(index) = self.find_deposit_index(link) else { return };
        let Some((Deposit { replica, session }, mut context)) =
            self.borrow_deposit(now, storage, index)
        else {
            return;
        };
        if !replica.is_closed() {
            context.pacer.set_spare_rate(spare_rate);
        }
        match message {
            ToDepositor::Notice { .. } => session.has_notice = true,
            ToDepositor::Continue => session.handle_continue(),
            ToDepositor::Acknowledgement { has_chunks, refusal } => {
                session.handle_acknowledgement(now, has_chunks, refusal);
            }
            ToDepositor::Response(part) => {
                if let Some((read, response)) =
                    session.handle_response_part(replica, &mut context, part)
                {
                    self.handle_read_response(read, response);
                }
            }
        }
    }

    pub(crate) fn poll_message(
        &mut self,
        now: Time,
        storage: &mut impl DepositorStorage,
    ) -> Option<(LinkId, ToCustodian)> {
        self.handle_timeout(now, storage);
        self.pacer.start_poll();
        for index in 0..self.deposits.len() {
            if let Some((deposit, mut context)) = self.borrow_deposit(now, storage, index)
                && let Some(message) =
                    deposit.session.poll_message(&mut deposit.replica, &mut context)
            {
                let link = deposit.replica.header.custodian.link();
                // The end of a backlog is saved before it is sent.
                self.handle_timeout(now, storage);
                return Some((link, message));
            }
        }
        self.handle_timeout(now, storage);
        None
    }

    pub(crate) fn handle_timeout(&mut self, now: Time, storage: &mut impl DepositorStorage) {
        if self.deposits.is_empty() {
            return;
        }
        if self.needs_library {
            self.update_all_files(storage);
        }
        self.is_indexing = storage.is_indexing();
        if self.save_at.is_none_or(|time| time <= now) && self.save(storage).is_err() {
            self.save_at = Some(now + RETRY_INTERVAL);
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<Time> {
        let session_times = self.deposits.iter().filter_map(|it| it.session.poll_timeout());
        let own_times =
            [self.pacer.poll_timeout(), self.save_at, self.needs_library.then_some(Time::ZERO)];
        session_times.chain(own_times.into_iter().flatten()).min()
    }

    fn find_current(&self) -> Option<&Deposit> {
        self.deposits.first().filter(|deposit| !deposit.replica.is_closed())
    }

    fn find_deposit_index(&self, link: LinkId) -> Option<usize> {
        self.iter_replicas().position(|replica| replica.header.custodian.link() == link)
    }

    fn iter_replicas(&self) -> impl Iterator<Item = &Replica> {
        self.deposits.iter().map(|deposit| &deposit.replica)
    }

    fn has_unsaved_changes(&self) -> bool {
        self.schedule != self.saved_header.schedule
            || self.iter_replicas().map(|replica| &replica.header).ne(&self.saved_header.deposits)
            || self.iter_replicas().any(|replica| !replica.unsaved.is_empty())
    }

    /// Applies `modify` to every deposit, and saves the result.
    fn modify_all<S: DepositorStorage>(
        &mut self,
        storage: &mut S,
        modify: impl Fn(&mut Replica, &S),
    ) -> io::Result<()> {
        if self.needs_library {
            self.update_all_files(storage);
        }
        self.deposits.iter_mut().for_each(|deposit| modify(&mut deposit.replica, storage));
        self.save(storage)
    }

    /// Returns the deposit at `index` and the context of its session, if its link is up.
    fn borrow_deposit<'a, S>(
        &'a mut self,
        now: Time,
        storage: &'a mut S,
        index: usize,
    ) -> Option<(&'a mut Deposit, Context<'a, S>)> {
        let read = self.get_next_read(index);
        let (earlier, rest) = self.deposits.split_at_mut(index);
        let deposit = &mut rest[0];
        let link = deposit.replica.header.custodian.link();
        let connection = self.connections.get(&link)?;
        let context = Context {
            now,
            storage,
            schedule: &mut self.schedule,
            pacer: &mut self.pacer,
            is_entry: self.entries.contains(&link),
            is_metered: self.is_metered || connection.is_metered,
            read,
            current: earlier.first().map(|it| &it.replica).filter(|replica| !replica.is_closed()),
            is_latest: index == 0,
        };
        Some((deposit, context))
    }
}

/// Saves `schedule` and the changes of `replicas` in one transaction, and returns the header.
fn save_replicas(
    storage: &mut impl DepositorStorage,
    schedule: Schedule,
    replicas: Vec<&mut Replica>,
) -> io::Result<DepositorHeader> {
    let deposits = replicas.iter().map(|replica| replica.header).collect();
    let header = DepositorHeader { schedule, deposits };
    let mut records = Vec::new();
    for replica in &replicas {
        records.extend(replica.unsaved.iter().map(|key| (replica.id, &replica.slots[key].record)));
    }
    storage.save_depositor(&header, &records)?;
    replicas.into_iter().for_each(|replica| replica.unsaved.clear());
    Ok(header)
}
