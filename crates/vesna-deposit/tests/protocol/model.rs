//! The model-based test of the deposit rule.
//!
//! A run has rounds of random commands and faults. The model records only what the user has asked
//! for and what was public. After each event, it checks every deletion and every first release.
//! After each round, it ends the faults, and compares what is served and stored with the rule.
//!
//! One side's state database at most is old or lost in a round. No protocol could recall what both
//! have forgotten.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use vesna_deposit::{Account, DepositorStorage, FileKind, FormerState, LibraryState, Schedule};
use vesna_proto::{CHUNK_LEN, ContentHash, Time};

use crate::disk::{Condition, CustodianState, Decision, DepositorState, StoredCopy, encode_json};
use crate::network::{CUSTODIANS, DAY_S, DEPOSITOR, Network, get_link};

const RUN_COUNT: u64 = 1000;
const ROUND_COUNT: usize = 8;
const ACTIONS_PER_ROUND: usize = 14;

const SCHEDULE: Schedule = Schedule { daily_minute_utc: Some(0), max_file_count: 1 };

/// A local copy that was intact this recently may have been hashed for a deletion in flight.
const MAX_DELETION_DELAY: Duration = Duration::from_secs(1);

/// `MODEL_SEEDS=START..END` runs other seeds.
#[test]
fn random_commands_and_faults_keep_the_rule() {
    let seeds = std::env::var("MODEL_SEEDS").map_or(0..RUN_COUNT, |text| {
        let (start, end) = text.split_once("..").unwrap();
        start.parse().unwrap()..end.parse().unwrap()
    });
    for seed in seeds {
        let mut model = Model::new(seed);
        (0..ROUND_COUNT).for_each(|_| model.run_round());
        model.check_that_everything_is_released();
    }
}

#[test]
fn custodian_that_loses_its_account_keeps_the_rule() {
    for seed in RUN_COUNT..RUN_COUNT + 300 {
        let mut model = Model { may_lose_account: true, ..Model::new(seed) };
        (0..ROUND_COUNT).for_each(|_| model.run_round());
    }
}

/// What the user expects of one recording.
#[derive(Default)]
struct Expectation {
    is_withdrawn: bool,
    /// Whether the library's last knowledge hides it, apart from a pin.
    is_missing: bool,
    is_excluded: bool,
    is_pinned: bool,
    /// Whether a command has ever named it for deletion. Its earlier state may then be served until
    /// the custodian learns of that.
    was_named: bool,
    /// Whether it needs no release time: it was in a backlog, or released by a command.
    is_due: bool,
    is_correction: bool,
    /// Whether it has been released since the last command that named it for deletion.
    is_public: bool,
    /// Whether it was served at the end of a round since then, so that both sides know.
    is_release_known: bool,
    /// When the local copy was last intact.
    intact_at: Time,
}

impl Expectation {
    fn is_visible(&self) -> bool {
        !self.is_withdrawn && !self.is_excluded && (!self.is_missing || self.is_pinned)
    }

    fn record_deletion_command(&mut self) {
        let Self { is_withdrawn, is_missing, is_correction, intact_at, .. } = *self;
        *self = Self {
            is_withdrawn,
            is_missing,
            is_correction,
            intact_at,
            was_named: true,
            ..Self::default()
        };
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum StateFault {
    None,
    Depositor,
    Custodian,
}

struct Model {
    seed: u64,
    rng: StdRng,
    network: Network,
    /// The actions so far, for the message of a failure.
    history: Vec<String>,
    recordings: BTreeMap<ContentHash, Expectation>,
    public_lists: BTreeSet<ContentHash>,
    custodian: Option<usize>,
    has_been_former: [bool; 3],
    has_backlog: bool,
    /// For each custodian, the recordings that its last release time may still release.
    free_counts: [u16; 3],
    has_passed_release_time: bool,
    clock_jump_count: usize,
    state_fault: StateFault,
    missing_hashes: BTreeSet<ContentHash>,
    may_lose_account: bool,
    lacks_account: [bool; 3],
    unsaved_withdrawals: Vec<ContentHash>,
    old_depositor_states: Vec<DepositorState>,
    old_custodian_disks: Vec<(usize, CustodianState, BTreeMap<ContentHash, StoredCopy>)>,
}

impl Model {
    fn new(seed: u64) -> Self {
        let mut network = Network::new(seed);
        network.is_metered = !seed.is_multiple_of(10);
        network.spare_rate = 2e5;
        (0..3).for_each(|index| network.restart_node(index));
        let mut model = Self {
            seed,
            rng: StdRng::seed_from_u64(seed),
            network,
            history: Vec::new(),
            recordings: BTreeMap::new(),
            public_lists: BTreeSet::new(),
            custodian: None,
            has_been_former: [false; 3],
            has_backlog: false,
            free_counts: [0; 3],
            has_passed_release_time: false,
            clock_jump_count: 0,
            state_fault: StateFault::None,
            missing_hashes: BTreeSet::new(),
            may_lose_account: false,
            lacks_account: [false; 3],
            unsaved_withdrawals: Vec::new(),
            old_depositor_states: Vec::new(),
            old_custodian_disks: Vec::new(),
        };
        model.network.run_command(|it, disk| it.set_schedule(disk, SCHEDULE)).unwrap();
        model.change_custodian(Some(CUSTODIANS[0]));
        model.end_round();
        model
    }

    fn run_round(&mut self) {
        let faults = [StateFault::None, StateFault::Depositor, StateFault::Custodian];
        self.state_fault = faults[self.rng.random_range(0..3)];
        self.has_passed_release_time = false;
        self.history.push(format!("round with state fault {:?}", self.state_fault));
        if self.state_fault == StateFault::Depositor {
            self.restore_depositor();
        }
        for _ in 0..ACTIONS_PER_ROUND {
            if self.rng.random_bool(0.55) {
                self.run_random_command();
            } else {
                self.inject_random_fault();
            }
            self.read_library_state();
            let seconds = [0.0, 0.06, 0.11, 0.3, 2.0, 45.0][self.rng.random_range(0..6)];
            self.history.push(format!("    wait {seconds}"));
            self.run_for(seconds);
        }
        self.end_round();
    }

    fn run_random_command(&mut self) {
        let can_save = !self.network.library().is_full;
        // Until the manifests are merged, a restored node refuses or drops these, and shows that.
        let knows_manifest = can_save && self.state_fault != StateFault::Depositor;
        let hash = self.recordings.keys().copied().choose(&mut self.rng);
        match (self.rng.random_range(0..16), hash) {
            (0..=3, _) if can_save => self.add_recording(None),
            (4, Some(hash)) if can_save => self.add_recording(Some(hash)),
            (5, Some(hash)) => self.withdraw_recording(hash),
            (6, Some(hash)) if knows_manifest => self.share_again(hash),
            (7 | 8, Some(hash)) => self.set_condition(hash, Condition::Deleted),
            (9, Some(hash)) => self.set_condition(hash, Condition::Intact),
            (10, Some(hash)) if knows_manifest => self.toggle_pin(hash),
            (11, _) if knows_manifest => self.give_up_missing_file(),
            (12 | 13, _) if can_save => self.publish_edition(),
            (14, _) if can_save => {
                self.history.push("release".into());
                self.network.run_command(|it, disk| it.release_files(disk)).unwrap();
                self.recordings.values_mut().for_each(|it| it.is_due |= !it.is_withdrawn);
            }
            (15, _) if knows_manifest => {
                let custodian = [None, Some(1), Some(2)][self.rng.random_range(0..3)];
                self.change_custodian(custodian);
                if let Some(hash) = hash.filter(|_| self.rng.random_bool(0.5)) {
                    self.set_condition(hash, Condition::Damaged);
                }
            }
            _ => {}
        }
    }

    fn inject_random_fault(&mut self) {
        let index = self.rng.random_range(0..3);
        let custodian = match self.custodian {
            Some(custodian) if self.rng.random_bool(0.7) => custodian,
            _ => CUSTODIANS[self.rng.random_range(0..2)],
        };
        match self.rng.random_range(0..14) {
            0..=3 => {
                let is_connected = !self.network.is_connected[custodian];
                self.history.push(format!("link {custodian} up: {is_connected}"));
                self.network.set_connected(custodian, is_connected);
            }
            4 => {
                self.history.push(format!("restart {index}"));
                self.network.restart_node(index);
            }
            5 => self.set_full(index, !self.network.nodes[index].disk.is_full),
            6 => self.set_share_absent(!self.network.library().is_share_absent),
            7 => self.set_copies_absent(
                custodian,
                !self.network.nodes[custodian].disk.are_copies_absent,
            ),
            8 | 9 => self.pass_day(),
            10 => {
                let error_s = self.rng.random_range(-40..40) * DAY_S;
                self.set_clock_error(index, error_s);
            }
            11 => {
                let disk = &self.network.nodes[custodian].disk;
                self.old_custodian_disks.push((
                    custodian,
                    disk.custodian.clone(),
                    disk.copies.clone(),
                ));
                self.history.push(format!("take image {}", self.old_custodian_disks.len() - 1));
            }
            _ => self.restore_custodian(custodian),
        }
    }

    fn add_recording(&mut self, replaced_hash: Option<ContentHash>) {
        let library = self.network.library_mut();
        let old_location = replaced_hash.map(|hash| &library.get_file(&hash).described.location);
        let path = match old_location {
            Some(location) => String::from_utf8_lossy(location).rsplit('/').next().unwrap().into(),
            None => library.files.len().to_string(),
        };
        let size = [10, 3000, 3 * CHUNK_LEN][self.rng.random_range(0..3)];
        let hash = library.add_file(FileKind::Recording, &path, size, &[]);
        self.history.push(format!("add {} at {path}", self.get_name(&hash)));
        self.recordings.insert(hash, Expectation::default());
        if let Some(old_hash) = replaced_hash {
            self.set_condition(old_hash, Condition::Deleted);
            // Either one may be deposited after the other.
            for hash in [hash, old_hash] {
                self.get_expectation(&hash).is_correction = true;
            }
        }
        self.network.run_command(|it, disk| it.update_files(disk, &[hash]));
    }

    fn withdraw_recording(&mut self, hash: ContentHash) {
        self.history.push(format!("withdraw {}", self.get_name(&hash)));
        self.get_expectation(&hash).record_deletion_command();
        self.get_expectation(&hash).is_withdrawn = true;
        if self.custodian.is_none() {
            // No other node could remind an old state of this.
            self.old_depositor_states.clear();
        }
        let library = self.network.library_mut();
        library.depositor.decisions.insert(hash, Decision::Excluded);
        for list in library.files.iter().filter(|file| file.described.members.contains(&hash)) {
            library.depositor.decisions.remove(&list.get_hash());
        }
        if self.network.run_command(|it, disk| it.withdraw_files(disk, &[hash])).is_err() {
            self.unsaved_withdrawals.push(hash);
        }
    }

    fn share_again(&mut self, hash: ContentHash) {
        self.history.push(format!("share {}", self.get_name(&hash)));
        self.get_expectation(&hash).is_withdrawn = false;
        self.network.library_mut().depositor.decisions.insert(hash, Decision::Accepted);
        self.network.run_command(|it, disk| it.readmit_files(disk, &[hash])).unwrap();
        self.network.run_command(|it, disk| it.update_files(disk, &[hash]));
    }

    fn set_condition(&mut self, hash: ContentHash, condition: Condition) {
        self.history.push(format!("{} is {condition:?}", self.get_name(&hash)));
        self.network.library_mut().get_file_mut(&hash).condition = condition;
        self.network.run_command(|it, disk| it.update_files(disk, &[hash]));
    }

    fn toggle_pin(&mut self, hash: ContentHash) {
        let is_pinned = !self.recordings[&hash].is_pinned;
        if self.recordings[&hash].is_excluded {
            return;
        }
        if self.network.run_command(|it, disk| it.set_pinned(disk, &hash, is_pinned)).unwrap() {
            self.history.push(format!("pin {}: {is_pinned}", self.get_name(&hash)));
            self.get_expectation(&hash).is_pinned = is_pinned;
            // A file that no custodian has had is listed only while it is pinned.
            self.missing_hashes.remove(&hash);
        }
    }

    fn give_up_missing_file(&mut self) {
        for hash in self.network.depositor().list_missing_hashes() {
            self.history.push(format!("give up {}", self.get_name(&hash)));
            self.recordings.entry(hash).and_modify(Expectation::record_deletion_command);
            self.network.run_command(|it, disk| it.remove_files(disk, &[hash])).unwrap();
        }
    }

    fn publish_edition(&mut self) {
        let mut members = self.network.library().list_offered_hashes();
        members.retain(|hash| self.recordings.get(hash).is_some_and(|it| !it.is_withdrawn));
        members.retain(|_| self.rng.random_bool(0.5));
        let hash = self.network.library_mut().add_file(FileKind::Collection, "show", 100, &members);
        let names = Vec::from_iter(members.iter().map(|hash| self.get_name(hash)));
        self.history.push(format!("publish {} of {names:?}", self.get_name(&hash)));
        self.network.run_command(|it, disk| it.update_all_files(disk));
    }

    fn change_custodian(&mut self, custodian: Option<usize>) {
        if custodian == self.custodian {
            return;
        }
        let result = self.network.set_custodian(custodian);
        self.history.push(format!("custodian {custodian:?}: {result:?}"));
        if result.is_err() {
            return;
        }
        if let Some(old) = self.custodian {
            self.has_been_former[old] = true;
        } else {
            self.has_backlog = true;
        }
        for expectation in self.recordings.values_mut() {
            expectation.is_pinned &= custodian.is_some() && !expectation.is_missing;
            expectation.is_release_known &= custodian.is_some() && !expectation.is_missing;
        }
        // A state from before the choice would only repeat the old choice.
        self.old_depositor_states.clear();
        self.custodian = custodian;
    }

    fn set_full(&mut self, index: usize, is_full: bool) {
        if self.network.nodes[index].disk.is_full != is_full {
            self.history.push(format!("disk {index} full: {is_full}"));
        }
        self.network.nodes[index].disk.is_full = is_full;
        if index == DEPOSITOR && !is_full {
            // The user repeats the commands that have failed.
            let hashes = std::mem::take(&mut self.unsaved_withdrawals);
            self.network.run_command(|it, disk| it.withdraw_files(disk, &hashes)).unwrap();
        }
    }

    fn set_share_absent(&mut self, is_absent: bool) {
        self.history.push(format!("share absent: {is_absent}"));
        self.network.library_mut().is_share_absent = is_absent;
        self.network.run_command(|it, disk| it.update_all_files(disk));
    }

    fn set_copies_absent(&mut self, custodian: usize, is_absent: bool) {
        self.history.push(format!("copies of {custodian} absent: {is_absent}"));
        let disk = &mut self.network.nodes[custodian].disk;
        disk.have_copies_changed |= disk.are_copies_absent != is_absent;
        disk.are_copies_absent = is_absent;
    }

    fn pass_day(&mut self) {
        self.history.push("a day passes".into());
        self.network.skipped_s += DAY_S;
        CUSTODIANS.into_iter().for_each(|custodian| self.allow_batch(custodian));
    }

    fn set_clock_error(&mut self, index: usize, error_s: i64) {
        if self.network.nodes[index].clock_error_s != error_s {
            self.history.push(format!("clock {index} is {} days ahead", error_s / DAY_S));
            self.clock_jump_count += 1;
        }
        if error_s > self.network.nodes[index].clock_error_s && index != DEPOSITOR {
            self.allow_batch(index);
        }
        self.network.nodes[index].clock_error_s = error_s;
    }

    fn allow_batch(&mut self, custodian: usize) {
        self.free_counts[custodian] = SCHEDULE.max_file_count;
        self.has_passed_release_time = true;
    }

    /// Starts the depositor from an old disk image, an old backup, or one without its manifest.
    fn restore_depositor(&mut self) {
        let Some(index) = (0..self.old_depositor_states.len()).choose(&mut self.rng) else {
            return;
        };
        let mut state = self.old_depositor_states[index].clone();
        let kind = self.rng.random_range(0..3);
        if kind >= 1 {
            state.header.prepare_restore();
        }
        // After the end of a deposit, no other node has its tombstones.
        if kind == 2 && self.custodian.is_some() {
            state.records.clear();
        }
        self.history.push(format!("restore depositor {index}, kind {kind}"));
        // A former custodian has deleted its state, so both sides would have forgotten its copies.
        self.old_custodian_disks.retain(|image| Some(image.0) == self.custodian);
        self.network.library_mut().depositor = state;
        self.missing_hashes.clear();
        self.network.restart_node(DEPOSITOR);
        self.read_library_state();
    }

    /// Replaces the copies of `custodian`, its state, or both, by old or empty ones.
    fn restore_custodian(&mut self, custodian: usize) {
        let images = self.old_custodian_disks.iter().enumerate();
        let image = images.filter(|(_, image)| image.0 == custodian).choose(&mut self.rng);
        let image = image.filter(|_| self.rng.random_bool(0.8));
        let disk = &mut self.network.nodes[custodian].disk;
        let Some((id, _)) = disk.custodian.account else { return };
        let (image_index, state, copies) = match image {
            Some((index, (_, state, copies))) => (Some(index), state.clone(), copies.clone()),
            None => {
                let account = Some((id, encode_json(&Account::new(u64::MAX))));
                (None, CustodianState { account, rows: BTreeMap::new() }, BTreeMap::new())
            }
        };
        let has_state = self.state_fault == StateFault::Custodian && state.account.is_some();
        let has_copies = !has_state || self.rng.random_bool(0.5);
        self.history.push(format!(
            "restore {custodian} from {image_index:?}: state {has_state}, copies {has_copies}"
        ));
        if has_copies {
            disk.copies = copies;
            disk.have_copies_changed = true;
        }
        if has_state {
            disk.custodian = state;
            // Without its account, the custodian refuses the deposit until the end of the round.
            if self.may_lose_account && !has_copies {
                self.history.push("    without an account".into());
                self.lacks_account[custodian] = true;
                disk.custodian = CustodianState::default();
            }
            // The old state may find a release time overdue.
            self.allow_batch(custodian);
            self.network.restart_node(custodian);
        }
    }

    /// Records what the library knows now. An unknown file keeps its expectation.
    fn read_library_state(&mut self) {
        for (hash, expectation) in &mut self.recordings {
            match self.network.library().look_up_file(hash, &[]) {
                LibraryState::Unknown => {}
                LibraryState::Excluded => {
                    expectation.is_excluded = true;
                    expectation.is_pinned = false;
                }
                state => {
                    expectation.is_excluded = false;
                    expectation.is_missing = state == LibraryState::Missing;
                }
            }
            expectation.is_due |= self.has_backlog || self.custodian.is_none();
        }
    }

    fn run_for(&mut self, seconds: f64) {
        let end = self.network.now + Duration::from_secs_f64(seconds);
        loop {
            let is_running = self.network.run_step(end);
            for (hash, expectation) in &mut self.recordings {
                if self.network.library().get_file(hash).condition == Condition::Intact {
                    expectation.intact_at = self.network.now;
                }
            }
            for custodian in CUSTODIANS {
                self.check_deletions(custodian);
                self.check_new_releases(custodian);
            }
            if !is_running {
                break;
            }
        }
        self.check_confirmed_hidings();
        self.check_missing_files();
    }

    /// A file that was listed as missing stays listed until it returns, or a command names it.
    fn check_missing_files(&mut self) {
        let hashes = BTreeSet::from_iter(self.network.depositor().list_missing_hashes());
        for hash in self.missing_hashes.difference(&hashes) {
            let is_missing =
                self.network.library().look_up_file(hash, &[]) == LibraryState::Missing;
            let is_unnamed = self.recordings.get(hash).is_some_and(|it| !it.was_named);
            self.check(!is_missing || !is_unnamed, hash, "may be an only copy, but is forgotten");
        }
        // A former custodian's list and an unsaved one do not outlast a restart.
        let is_durable = self.custodian.is_some_and(|it| !self.has_been_former[3 - it])
            && self.state_fault != StateFault::Depositor
            && !self.network.library().is_full
            && !self.network.library().is_share_absent;
        self.missing_hashes = if is_durable { hashes } else { BTreeSet::new() };
    }

    /// A copy is deleted only by a command, or at a former custodian while the local one is intact.
    fn check_deletions(&mut self, custodian: usize) {
        for hash in std::mem::take(&mut self.network.nodes[custodian].disk.deleted_hashes) {
            let Some(expectation) = self.recordings.get(&hash) else { continue };
            let is_intact = self.network.now - expectation.intact_at < MAX_DELETION_DELAY;
            let is_allowed =
                expectation.was_named || (self.has_been_former[custodian] && is_intact);
            self.check(is_allowed, &hash, "is deleted, but no command has named it");
        }
    }

    /// A recording is released only when it is due, and a list only after its members.
    fn check_new_releases(&mut self, custodian: usize) {
        let served_hashes = self.network.nodes[custodian].disk.list_served_hashes();
        for hash in &served_hashes {
            let Some(expectation) = self.recordings.get_mut(hash) else {
                let members = &self.network.library().get_file(hash).described.members;
                if self.public_lists.insert(*hash) {
                    let has_members = members.iter().all(|member| served_hashes.contains(member));
                    self.check(has_members, hash, "is released before a member");
                }
                continue;
            };
            if expectation.is_public || expectation.was_named {
                continue;
            }
            expectation.is_public = true;
            if expectation.is_due || (expectation.is_correction && self.has_passed_release_time) {
                continue;
            }
            self.check(self.free_counts[custodian] > 0, hash, "is released before its time");
            self.free_counts[custodian] -= 1;
        }
    }

    /// Once the status shows nothing pending, the custodian serves nothing that is hidden.
    fn check_confirmed_hidings(&self) {
        let progress = self.network.depositor().get_progress();
        let Some(custodian) = self.custodian else { return };
        if progress.quota_bytes.is_none()
            || progress.withdrawal_count + progress.pending_change_count > 0
            || self.state_fault != StateFault::None
            || self.network.library().is_full
            || self.network.library().is_share_absent
        {
            return;
        }
        for hash in self.network.nodes[custodian].disk.served.keys() {
            self.check(!self.must_be_hidden(hash), hash, "is served, but no change is pending");
        }
    }

    fn must_be_hidden(&self, hash: &ContentHash) -> bool {
        let members = &self.network.library().get_file(hash).described.members;
        match self.recordings.get(hash) {
            Some(expectation) => !expectation.is_visible(),
            None => members.iter().any(|member| self.recordings[member].is_withdrawn),
        }
    }

    /// Ends all faults, waits for the nodes, and checks the result.
    fn end_round(&mut self) {
        self.history.push("end of the round".into());
        for index in 0..3 {
            self.set_full(index, false);
            self.set_clock_error(index, 0);
        }
        self.set_share_absent(false);
        self.read_library_state();
        for custodian in CUSTODIANS {
            self.set_copies_absent(custodian, false);
            self.network.set_connected(custodian, true);
        }
        self.run_for(70.0);
        for custodian in CUSTODIANS {
            if std::mem::take(&mut self.lacks_account[custodian]) {
                self.network.accept_deposit(custodian, u64::MAX);
            }
        }
        if let Some(custodian) = self.custodian {
            self.network.accept_deposit(custodian, u64::MAX);
        }
        self.run_for(70.0);
        for custodian in CUSTODIANS {
            self.check_withdrawals(custodian);
            if Some(custodian) == self.custodian {
                self.check_current_custodian(custodian);
            } else {
                self.check_former_custodian(custodian);
            }
        }
        // A scan finds the damage.
        for hash in Vec::from_iter(self.recordings.keys().copied()) {
            if self.network.library().get_file(&hash).condition == Condition::Damaged {
                self.set_condition(hash, Condition::Deleted);
            }
        }
        self.read_library_state();
        self.run_for(5.0);
        self.has_backlog &= self.network.depositor().get_progress().has_backlog;
        self.old_depositor_states.push(self.network.library().depositor.clone());
    }

    /// A custodian keeps neither a withdrawn file nor its hash.
    fn check_withdrawals(&self, custodian: usize) {
        let disk = &self.network.nodes[custodian].disk;
        if disk.custodian.account.is_none() {
            return;
        }
        for (hash, _) in self.recordings.iter().filter(|(_, it)| it.is_withdrawn) {
            self.check(!disk.copies.contains_key(hash), hash, "is withdrawn, but still stored");
            let is_named = disk.custodian.rows.values().any(|row| row.contains(&hash.to_string()));
            self.check(!is_named, hash, "is withdrawn, but still in a row");
        }
    }

    fn check_current_custodian(&mut self, custodian: usize) {
        let disk = &self.network.nodes[custodian].disk;
        for hash in disk.served.keys() {
            self.check(!self.must_be_hidden(hash), hash, "is served, but is hidden");
            self.check(disk.copies.contains_key(hash), hash, "is served, but not stored");
        }
        for (hash, expectation) in &self.recordings {
            let is_stored = disk.copies.contains_key(hash);
            self.check(is_stored || !self.can_be_sent(hash), hash, "is offered, but not stored");
            if disk.served.contains_key(hash) {
                let is_due =
                    expectation.is_public || expectation.is_due || self.has_passed_release_time;
                self.check(is_due, hash, "has kept its release from before a withdrawal");
            } else if expectation.is_release_known && expectation.is_visible() {
                self.check(!is_stored, hash, "is visible, released and stored, but not served");
            }
        }
        for (hash, expectation) in &mut self.recordings {
            let is_served = disk.served.contains_key(hash);
            expectation.is_release_known |= is_served;
            // A file that is hidden or lost now may have been released in this round.
            let is_available = expectation.is_visible() && disk.copies.contains_key(hash);
            expectation.is_public |=
                is_served || (expectation.was_named && !expectation.is_withdrawn && !is_available);
        }
    }

    fn check_former_custodian(&self, custodian: usize) {
        let disk = &self.network.nodes[custodian].disk;
        if let Some(hash) = disk.served.keys().next() {
            self.check(false, hash, "is served by a former custodian");
        }
        for hash in disk.copies.keys().filter(|hash| self.recordings.contains_key(hash)) {
            self.check(!self.can_be_sent(hash), hash, "is intact, but a former custodian keeps it");
        }
        let state = self.network.depositor().get_former_state(get_link(custodian));
        assert_ne!(state, Some(FormerState::Pending), "{}", self.format_history());
    }

    /// Without faults, each visible recording is released within as many days as there are files.
    fn check_that_everything_is_released(&mut self) {
        let Some(custodian) = self.custodian else { return };
        self.state_fault = StateFault::None;
        // Each wrong clock may have used one of the release times ahead.

        for _ in 0..=self.recordings.len() + self.clock_jump_count {
            self.pass_day();
            self.run_for(15.0);
        }
        let served = &self.network.nodes[custodian].disk.served;
        for hash in self.recordings.keys().filter(|hash| self.can_be_sent(hash)) {
            self.check(served.contains_key(hash), hash, "is never released");
        }
        for file in &self.network.library().files {
            let hash = file.get_hash();
            let is_offered =
                matches!(self.network.library().look_up_file(&hash, &[]), LibraryState::Offered(_));
            if is_offered && !self.recordings.contains_key(&hash) {
                let has_members = file.described.members.iter().all(|it| served.contains_key(it));
                self.check(served.contains_key(&hash) || !has_members, &hash, "is never released");
            }
        }
    }

    fn can_be_sent(&self, hash: &ContentHash) -> bool {
        let library = self.network.library();
        !self.recordings[hash].is_withdrawn
            && matches!(library.look_up_file(hash, &[]), LibraryState::Offered(_))
            && library.get_file(hash).condition == Condition::Intact
    }

    fn get_expectation(&mut self, hash: &ContentHash) -> &mut Expectation {
        self.recordings.get_mut(hash).unwrap()
    }

    fn get_name(&self, hash: &ContentHash) -> String {
        self.network.library().get_file(hash).described.file.tags.title.clone()
    }

    fn check(&self, is_true: bool, hash: &ContentHash, failure: &str) {
        assert!(is_true, "{}: {} {failure}", self.format_history(), self.get_name(hash));
    }

    fn format_history(&self) -> String {
        format!("{}\nseed {}", self.history.join("\n"), self.seed)
    }
}
