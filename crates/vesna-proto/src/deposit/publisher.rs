//! The side that keeps a custodian's copy of the library up to date.
//!
//! Only the user changes the custodian. Whatever the custodian does, the library stays hidden from
//! the node's own endpoint, or else an outage would force the node to answer.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use serde::{Deserialize, Serialize};

use super::message::{Refusal, Request, Response};
use super::session::{RETRY_INTERVAL, Session};
use super::{DepositKey, Ledger, PublisherStorage, Schedule, WINDOW};
use crate::rate::{MBIT, TokenBucket};
use crate::{CHUNK_LEN, ContentHash, LinkId, Time};

mod former;
mod padding;
mod progress;
mod recovery;

use self::former::Step;
pub use self::former::{FormerCustodian, FormerState};
use self::padding::Countdown;
pub use self::progress::{DepositProgress, FileTotals, SessionState};
use self::recovery::Recovery;
pub use self::recovery::RecoveryError;

/// The share of the spare uplink that chunks take. A full line would show in every friend's round
/// trips, and a share of the whole line in the rate of the downloads that the node relays.
const SPARE_SHARE: f64 = 0.25;

/// The rate of chunks on a line that has nothing to spare.
const MIN_RATE: f64 = 0.1 * MBIT;

/// The time for which an unused share can be saved, which covers a late timer.
const BURST_S: f64 = 0.02;

/// The least time between two readings of the library, and what each of its files adds to that.
const READ_INTERVAL: Duration = Duration::from_millis(200);
const READ_INTERVAL_PER_FILE: Duration = Duration::from_micros(50);

/// How long the ledger may stay unsaved, and what each of its files adds to that. Withdrawals are
/// saved at once, and origins and releases before their requests. The custodian's list has the rest.
const SAVE_DELAY: Duration = Duration::from_secs(1);
const SAVE_DELAY_PER_FILE: Duration = Duration::from_millis(20);

/// A friend, and the key of the deposit that it stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CustodianLink {
    #[serde(with = "hex")]
    link: [u8; LinkId::LEN],
    key: DepositKey,
}

impl CustodianLink {
    /// Pairs the friend at `link` with `key`.
    pub fn new(link: LinkId, key: DepositKey) -> Self {
        Self { link: link.to_bytes(), key }
    }

    /// Returns the friend's link.
    pub fn link(self) -> LinkId {
        LinkId::from_bytes(self.link)
    }
}

/// What a publisher's user has chosen.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Choice {
    /// The one custodian. With two, the publisher would often be their only common friend.
    pub custodian: Option<CustodianLink>,
    /// When files that are no backlog are released.
    pub schedule: Schedule,
    /// The earlier custodians, which are to delete their deposits.
    pub former_custodians: Vec<FormerCustodian>,
    /// The files whose deletion or withholding the custodian has not confirmed. A node without its
    /// ledger, such as a restored one, withholds them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub retracted_hashes: BTreeSet<ContentHash>,
}

/// Why a [`Choice`] was not changed.
#[derive(Debug, thiserror::Error)]
pub enum ChoiceError {
    /// The deposit would end, and has this many files that the library does not.
    #[error("the custodian has {0} files that are missing from the library")]
    MissingFiles(usize),
    /// The deposit would end, and it is unknown which files it has.
    #[error("the ledger is lost, and the custodian has not sent its list")]
    ListLost,
    /// The new custodian could not get this released edition, whose successor waits.
    #[error("only the custodian has the released edition {0}")]
    MissingEdition(ContentHash),
    /// Without a custodian, the node would serve the withheld collection or catalog with this name.
    /// The hashes are those of the withdrawn files that the catalogs list.
    #[error("the library offers the withheld collection {0}")]
    WithheldEdition(String, Vec<ContentHash>),
    /// The choice could not be saved.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The deposit of a node's own library.
pub struct Publisher {
    choice: Choice,
    ledger: Ledger,
    /// A custodian that is not among them only gets withdrawals.
    entries: BTreeSet<LinkId>,
    connections: BTreeMap<LinkId, Connection>,
    /// The state of the connection to the custodian.
    session: Session,
    budget: TokenBucket,
    /// `None` from each chunk until the next message of padding.
    countdown: Option<Countdown>,
    is_metered: bool,
    rng: StdRng,
    /// Whether the library may differ from the ledger, and from when it can be read again.
    is_library_changed: bool,
    read_at: Time,
    save_at: Option<Time>,
    /// Whether the library was read after the last commit.
    has_new_origins: bool,
    unix_s: u64,
    recovery: Recovery,
}

#[derive(Default)]
struct Connection {
    has_mirror: bool,
    is_metered: bool,
    unanswered_count: usize,
    unanswered_padding_count: usize,
    /// The last request, unless its responses no longer matter. Chunks are kept without their data.
    request: Option<Request>,
    former_step: Step,
    /// The files of a former custodian's last list that it was not told to delete.
    remaining_hashes: BTreeSet<ContentHash>,
}

impl Connection {
    fn has_chunk_capacity(&self) -> bool {
        let is_sending_chunks = matches!(self.request, Some(Request::Chunk { .. }));
        (is_sending_chunks || self.unanswered_count == 0) && self.count_in_flight() < WINDOW
    }

    fn count_in_flight(&self) -> usize {
        self.unanswered_count + self.unanswered_padding_count
    }
}

impl Publisher {
    /// Continues from the stored `choice` and `ledger`. `seed` must be secret and random.
    pub fn new(choice: Choice, ledger: Ledger, seed: [u8; 32]) -> Self {
        Self {
            ledger: adapt_ledger(ledger, &choice),
            choice,
            entries: BTreeSet::new(),
            connections: BTreeMap::new(),
            session: Session::default(),
            budget: TokenBucket::new(1.0, 0.0),
            countdown: None,
            is_metered: false,
            rng: StdRng::from_seed(seed),
            is_library_changed: true,
            read_at: Time::ZERO,
            save_at: None,
            has_new_origins: true,
            unix_s: 0,
            recovery: Recovery::default(),
        }
    }

    /// Returns what the user has chosen.
    pub fn choice(&self) -> &Choice {
        &self.choice
    }

    /// Returns whether the friend at `link` is online and has announced a mirror.
    pub fn has_mirror(&self, link: LinkId) -> bool {
        self.connections.get(&link).is_some_and(|connection| connection.has_mirror)
    }

    /// Replaces the custodian. The earlier one deletes its deposit as soon as both are online.
    pub fn set_custodian(
        &mut self,
        storage: &mut impl PublisherStorage,
        custodian: Option<CustodianLink>,
    ) -> Result<(), ChoiceError> {
        let id = custodian.map(|custodian| custodian.key.to_id());
        self.read_library(storage);
        let old_custodian = self.choice.custodian.filter(|old| Some(old.key.to_id()) != id);
        if old_custodian.is_some() {
            let missing_count = match custodian.is_some_and(|new| self.may_return_to(new)) {
                true => 0,
                false => self.ledger.count_only_copies(storage, None),
            };
            match missing_count {
                0 if self.ledger.may_lack_files() => return Err(ChoiceError::ListLost),
                0 => {}
                count => return Err(ChoiceError::MissingFiles(count)),
            }
            if let Some(file) = self.ledger.find_withheld_edition().filter(|_| custodian.is_none())
            {
                let hashes = self.ledger.list_secret_hashes();
                return Err(ChoiceError::WithheldEdition(file.name.clone(), hashes));
            }
            // Without a custodian, the node serves the successor at once.
            if let Some(hash) =
                custodian.and(self.ledger.select_irreplaceable_editions().pop_first())
            {
                return Err(ChoiceError::MissingEdition(hash));
            }
        }
        let mut choice = Choice { custodian, ..self.choice.clone() };
        let formers = &mut choice.former_custodians;
        formers.extend(old_custodian.map(|old| FormerCustodian::new(old, &self.ledger)));
        let resumed =
            formers.extract_if(.., |former| Some(former.custodian.key.to_id()) == id).last();
        storage.save_choice(&choice)?;

        (self.choice, self.session) = (choice, Session::default());
        for connection in self.connections.values_mut() {
            (connection.request, connection.former_step) = (None, Step::Hello);
        }
        // After a stop, the ledger follows the library until the custodian confirms the deletion.
        if let Some(id) = id.filter(|&id| Some(id) != self.ledger.id) {
            if old_custodian.is_none() {
                self.ledger = Ledger::new(None);
            }
            let last_serial = resumed.as_ref().and_then(|former| former.last_serial);
            self.ledger.change_deposit(id, last_serial.unwrap_or(0));
            self.ledger
                .withdrawals
                .extend(resumed.into_iter().flat_map(|former| former.withdrawals));
            self.read_library(storage);
            if old_custodian.is_none() {
                self.ledger.exempt_public_editions();
            }
        }
        // The choice is the commit point, and the next start adapts an older ledger to it.
        self.save_now(storage).ok();
        Ok(())
    }

    /// Moves the current or former custodian that has the key of `friend` to its link, unless the
    /// stored link is up. A friend that is removed and invited again keeps its key, and not its link.
    pub fn update_link(&mut self, storage: &mut impl PublisherStorage, friend: CustodianLink) {
        let Choice { custodian, former_custodians, .. } = &mut self.choice;
        let formers = former_custodians.iter_mut().map(|former| &mut former.custodian);
        let mut custodians = custodian.iter_mut().chain(formers);
        if let Some(stored) = custodians.find(|stored| stored.key == friend.key)
            && *stored != friend
            && !self.connections.contains_key(&stored.link())
        {
            *stored = friend;
            // After a failure, the next start finds the link again.
            storage.save_choice(&self.choice).ok();
        }
    }

    /// Sets when files are released, those of an unreleased backlog too.
    pub fn set_schedule(
        &mut self,
        storage: &mut impl PublisherStorage,
        schedule: Schedule,
    ) -> io::Result<()> {
        // In the other order, a crash would release the backlog despite its schedule.
        self.commit_change(storage, Ledger::cancel_backlog)?;
        storage.save_choice(&Choice { schedule, ..self.choice.clone() })?;
        (self.choice.schedule, self.session.has_presented_key) = (schedule, false);
        self.ledger.needs_save = true;
        Ok(())
    }

    /// Releases the stored files now, and the queued ones as soon as they are all stored.
    /// After an error, nothing has changed.
    pub fn release_files(&mut self, storage: &mut impl PublisherStorage) -> io::Result<()> {
        self.read_library(storage);
        self.commit_change(storage, Ledger::release_all)
    }

    /// Withdraws `selected_hash` if it is missing from the library, and returns the number of files.
    /// `None` selects all missing files, and gives up those of a lost ledger.
    ///
    /// After an error, the withdrawal applies, and does not survive a restart until a later save.
    pub fn withdraw_missing_files(
        &mut self,
        storage: &mut impl PublisherStorage,
        selected_hash: Option<ContentHash>,
    ) -> io::Result<usize> {
        self.read_library(storage);
        let is_repeated = selected_hash.is_some_and(|hash| self.ledger.withdrawals.contains(&hash));
        let count = self.ledger.withdraw_missing(selected_hash) + usize::from(is_repeated);
        // This withholds the catalogs that list a withdrawn file.
        self.read_library(storage);
        self.save_now(storage).map(|()| count)
    }

    /// Like [`Self::withdraw_missing_files`] for all missing files, but returns `None` and withdraws
    /// nothing if one of them is not in `confirmed_hashes`.
    pub fn withdraw_confirmed_files(
        &mut self,
        storage: &mut impl PublisherStorage,
        confirmed_hashes: &BTreeSet<ContentHash>,
    ) -> Option<io::Result<()>> {
        self.read_library(storage);
        self.ledger.select_missing_hashes().is_subset(confirmed_hashes).then(|| {
            self.ledger.withdraw_missing(None);
            self.read_library(storage);
            self.save_now(storage)
        })
    }

    /// Applies what the user has removed from the library, and returns when that is durable.
    pub fn save_removals(&mut self, storage: &mut impl PublisherStorage) -> io::Result<()> {
        self.read_library(storage);
        self.ledger.id.map_or(Ok(()), |_| self.save_now(storage))
    }

    /// Counts the files from `directory` that the custodian has and the library does not.
    pub fn count_only_copies(
        &mut self,
        storage: &mut impl PublisherStorage,
        directory: &Path,
    ) -> usize {
        self.read_library(storage);
        self.ledger.count_only_copies(storage, Some(directory))
    }

    /// Reads the library now, if it has changed. The caller does this before it shows the progress.
    pub fn refresh_ledger(&mut self, storage: &mut impl PublisherStorage) {
        if self.is_library_changed {
            self.read_library(storage);
        }
    }

    /// Schedules a reading of the library.
    pub fn handle_library_change(&mut self) {
        self.is_library_changed = true;
    }

    /// Saves what is unsaved. The caller does this at shutdown.
    pub fn save_ledger(&mut self, storage: &mut impl PublisherStorage) -> io::Result<()> {
        self.refresh_ledger(storage);
        match self.save_at.is_some() || self.ledger.needs_save {
            true => self.save_now(storage),
            false => Ok(()),
        }
    }

    pub(super) fn set_unix_time(&mut self, unix_s: u64) {
        self.unix_s = unix_s;
    }

    pub(super) fn set_entry(&mut self, link: LinkId, is_entry: bool) {
        match is_entry {
            true => self.entries.insert(link),
            false => self.entries.remove(&link),
        };
    }

    pub(super) fn handle_link_up(&mut self, link: LinkId) {
        self.connections.insert(link, Connection::default());
    }

    pub(super) fn handle_link_down(&mut self, link: LinkId) {
        self.connections.remove(&link);
        if self.is_custodian(link) {
            self.session = Session::default();
        }
    }

    pub(super) fn set_metered(&mut self, is_metered: bool) {
        self.is_metered = is_metered;
        self.stop_metered_padding();
    }

    pub(super) fn handle_notice(&mut self, link: LinkId, has_mirror: bool, is_metered: bool) {
        if let Some(connection) = self.connections.get_mut(&link) {
            (connection.has_mirror, connection.is_metered) = (has_mirror, is_metered);
            if matches!(connection.former_step, Step::Failed) {
                connection.former_step = Step::Hello;
            }
        }
        self.stop_metered_padding();
        self.session.has_presented_key &= !self.is_custodian(link);
    }

    pub(super) fn handle_response(
        &mut self,
        now: Time,
        storage: &mut impl PublisherStorage,
        link: LinkId,
        response: Result<Response, Refusal>,
        spare_rate: f64,
    ) {
        let is_custodian = self.is_custodian(link);
        let connection = self.connections.get_mut(&link);
        let Some(connection) = connection.filter(|connection| connection.unanswered_count > 0)
        else {
            return;
        };
        connection.unanswered_count -= 1;
        match &connection.request {
            None => {}
            Some(_) if !is_custodian => self.handle_former_response(storage, link, response),
            &Some(Request::Read { index, .. }) if self.session.is_reading_collection => {
                let has_read_all =
                    self.session.handle_collection_chunk(&mut self.ledger, index, response);
                self.ledger.parse_adopted_collections(storage);
                if has_read_all {
                    self.save_at.get_or_insert(now + compute_save_delay(&self.ledger));
                    self.read_library(storage);
                }
            }
            Some(Request::Read { .. }) => self.handle_read_response(response),
            Some(request) => {
                if let Ok(Response::Report(report)) = response {
                    if matches!(request, Request::Hello { .. }) {
                        self.ledger.record_disk_state(&report);
                    }
                    // The release of an edition withdraws its predecessor.
                    self.is_library_changed |= self.ledger.record_released(report.released_serial);
                    self.ledger.next_release_unix_s =
                        self.choice.schedule.get_next_time(self.unix_s);
                    self.ledger.was_accepted = true;
                }
                if !matches!(request, Request::Chunk { .. }) {
                    self.save_at.get_or_insert(now + compute_save_delay(&self.ledger));
                }
                let Self { session, ledger, .. } = self;
                if let Err(refusal) =
                    response.and_then(|response| session.handle_response(ledger, request, response))
                {
                    session.handle_refusal(now, ledger, request, refusal);
                }
                self.set_spare_rate(spare_rate);
            }
        }
    }

    pub(super) fn poll_request(
        &mut self,
        now: Time,
        storage: &mut impl PublisherStorage,
    ) -> Option<(LinkId, Request)> {
        let (link, request) = match self.poll_former_request() {
            Some(former_request) => former_request,
            None => (self.choice.custodian?.link(), self.poll_session(now, storage)?),
        };
        let connection = self.connections.get_mut(&link)?;
        connection.unanswered_count += 1;
        connection.request = Some(match request {
            Request::Chunk { index, .. } => Request::Chunk { index, encoded_chunk: Vec::new() },
            _ => request.clone(),
        });
        Some((link, request))
    }

    pub(super) fn handle_timeout(&mut self, now: Time, storage: &mut impl PublisherStorage) {
        if self.get_read_time().is_some_and(|time| time <= now) {
            self.read_library(storage);
            self.read_at = now + READ_INTERVAL + READ_INTERVAL_PER_FILE * self.ledger.count_files();
            self.save_at.get_or_insert(now + compute_save_delay(&self.ledger));
        }
        if self.session.retry_at.take_if(|time| *time <= now).is_some() {
            self.session.has_presented_key = false;
        }
        if std::mem::take(&mut self.ledger.needs_save) {
            self.save_at = Some(now);
        }
        if self.save_at.is_some_and(|time| time <= now) && self.save_now(storage).is_err() {
            self.save_at = Some(now + RETRY_INTERVAL);
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<Time> {
        let can_send = self.can_send_chunk() || self.can_send_padding();
        let send_time = can_send.then(|| self.budget.get_ready_time(1.0));
        [
            send_time,
            self.get_read_time(),
            self.session.retry_at,
            self.save_at,
            self.ledger.needs_save.then_some(Time::ZERO),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    fn poll_session(&mut self, now: Time, storage: &mut impl PublisherStorage) -> Option<Request> {
        if self.can_send_chunk()
            && self.budget.refill(now) >= 0.0
            && let Some(chunk) = self.session.poll_chunk(&self.ledger, storage)
        {
            self.budget.take(CHUNK_LEN as f64);
            self.restart_padding(now);
            return Some(chunk);
        }
        if self.find_connection()?.unanswered_count > 0 {
            return None;
        }
        if !std::mem::replace(&mut self.session.has_presented_key, true) {
            return Some(Request::Hello {
                key: self.choice.custodian?.key,
                schedule: self.choice.schedule,
            });
        }
        if std::mem::take(&mut self.session.needs_reading) {
            self.is_library_changed = true;
        }
        if self.session.queue.is_none() && self.session.refused_size.is_some() {
            self.ledger.read_shards(storage);
        }
        let (is_settled, is_entry) = (!self.is_library_changed, self.is_custodian_entry());
        let request = (self.session.poll_withdrawal(&self.ledger))
            .or_else(|| self.build_read_request()?.ok())
            .or_else(|| self.session.poll_request(&mut self.ledger, is_settled, is_entry))?;
        let needs_save = match request {
            // Without its origin, a file could be neither withdrawn nor withheld after a crash.
            Request::Commit(_) if std::mem::take(&mut self.has_new_origins) => {
                self.ledger.prepare_commits();
                true
            }
            // A backlog that a crash reopened would release later files on their arrival.
            Request::Release { .. } => true,
            _ => false,
        };
        if needs_save {
            // The custodian's list and the next timeout make up for a failure.
            self.save_now(storage).ok();
        }
        Some(request)
    }

    fn set_spare_rate(&mut self, spare_rate: f64) {
        let rate = (spare_rate * SPARE_SHARE).max(MIN_RATE);
        self.budget.set_rate(rate, rate * BURST_S);
    }

    fn can_send_chunk(&self) -> bool {
        self.find_connection().is_some_and(Connection::has_chunk_capacity)
            && self.is_custodian_entry()
            && !self.recovery.has_requests()
            && self.session.has_chunk(&self.ledger)
    }

    fn read_library(&mut self, storage: &mut impl PublisherStorage) {
        if self.ledger.id.is_none() {
            storage.take_removals();
            if self.has_remaining_files() {
                self.is_library_changed = storage.is_indexing();
                self.review_remaining_files(storage);
            }
            return;
        }
        self.is_library_changed = storage.is_indexing();
        (self.session.queue, self.has_new_origins) = (None, true);
        self.ledger.read_library(storage, self.unix_s, self.session.report.is_some());
        self.review_remaining_files(storage);
    }

    /// Saves the ledger. After an error, the next timeout tries again.
    fn save_now(&mut self, storage: &mut impl PublisherStorage) -> io::Result<()> {
        let choice_result = self.save_retractions(storage);
        self.ledger.record_choice(&self.choice);
        let result = storage.save_ledger(&self.ledger).and(choice_result);
        (self.save_at, self.ledger.needs_save) = (result.is_err().then_some(Time::ZERO), false);
        result
    }

    /// Updates [`Choice::retracted_hashes`], on the disk and then in memory.
    fn save_retractions(&mut self, storage: &mut impl PublisherStorage) -> io::Result<()> {
        let retracted_hashes =
            self.choice.custodian.map(|_| self.ledger.list_retractions()).unwrap_or_default();
        if retracted_hashes != self.choice.retracted_hashes {
            let choice = Choice { retracted_hashes, ..self.choice.clone() };
            storage.save_choice(&choice)?;
            self.choice = choice;
            self.review_former_deposits();
        }
        Ok(())
    }

    /// Saves what `change` makes of the ledger, and then applies it.
    fn commit_change(
        &mut self,
        storage: &mut impl PublisherStorage,
        change: fn(&mut Ledger),
    ) -> io::Result<()> {
        let mut ledger = self.ledger.clone();
        change(&mut ledger);
        storage.save_ledger(&ledger)?;
        (self.ledger, self.session.queue) = (ledger, None);
        Ok(())
    }

    fn get_read_time(&self) -> Option<Time> {
        let needs_library = self.ledger.id.is_some() || self.has_remaining_files();
        (self.is_library_changed && needs_library).then_some(self.read_at)
    }

    fn is_custodian(&self, link: LinkId) -> bool {
        self.choice.custodian.is_some_and(|custodian| custodian.link() == link)
    }

    fn is_custodian_entry(&self) -> bool {
        self.choice.custodian.is_some_and(|custodian| self.entries.contains(&custodian.link()))
    }

    fn find_connection(&self) -> Option<&Connection> {
        self.connections.get(&self.choice.custodian?.link())
    }
}

/// Returns the ledger for `choice`, which is saved before `ledger`.
fn adapt_ledger(mut ledger: Ledger, choice: &Choice) -> Ledger {
    let id = choice.custodian.map(|custodian| custodian.key.to_id());
    let is_ending = (choice.former_custodians.iter())
        .any(|former| !former.is_ended && Some(former.custodian.key.to_id()) == ledger.id);
    match id {
        _ if id == ledger.id => {}
        _ if !is_ending => return Ledger::replace_lost(id, choice),
        Some(id) => ledger.change_deposit(id, 0),
        None => {}
    }
    ledger
}

fn compute_save_delay(ledger: &Ledger) -> Duration {
    SAVE_DELAY + SAVE_DELAY_PER_FILE * ledger.count_files()
}
