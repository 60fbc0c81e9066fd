//! Sequences for a publisher with a custodian, as a stranger sees them.
//!
//! Each round makes several changes between two scans, under one fault. Afterwards the custodian
//! has every file that no command withdrew, and serves exactly what was released and not taken back.

#[cfg(target_os = "linux")]
mod clocks;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use super::{replace_by_backup, search_recordings, wait_for_agreement};
use crate::deposit_withdrawals::delete_manifest;
use crate::deposits::{get_status, start_deposit, wait_for_deposit};
use crate::harness::{TestNode, start_line};

const INITIAL_FILE_COUNT: u64 = 6;

/// What the user did to a recording.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Status {
    Present,
    Deleted,
    /// It was deleted and its name was reused.
    Displaced,
    Edited,
    Withdrawn,
}

#[derive(Debug)]
struct Recording {
    content: Vec<u8>,
    name: String,
    status: Status,
    is_released: bool,
    /// Whether this round has changed it. No other step of the round does then.
    is_touched: bool,
}

pub(super) struct DepositSequence {
    pub(super) history: Vec<String>,
    rng: StdRng,
    recordings: Vec<Recording>,

    /// Whether an edition exists that names no recording which was taken back since.
    has_edition: bool,
    must_offer_edition: bool,
    publisher: TestNode,
    custodian: TestNode,
    stranger: TestNode,
    publisher_options: &'static [&'static str],
    name_count: usize,
    #[cfg(target_os = "linux")]
    clocks: clocks::Clocks,
}

/// A step, which returns `None` if it has nothing to act on.
type Step = fn(&mut DepositSequence) -> Option<()>;

const FILE_STEPS: [Step; 7] = [
    DepositSequence::create_file,
    DepositSequence::create_file,
    DepositSequence::rename_file,
    DepositSequence::swap_names,
    DepositSequence::edit_file,
    DepositSequence::delete_file,
    DepositSequence::reuse_name,
];

const COMMAND_STEPS: [Step; 4] = [
    DepositSequence::withdraw_file,
    DepositSequence::withdraw_missing_file,
    DepositSequence::create_edition,
    DepositSequence::create_edition,
];

const ROUNDS: [fn(&mut DepositSequence); 9] = [
    DepositSequence::change_while_running,
    DepositSequence::change_while_stopped,
    DepositSequence::change_while_custodian_is_offline,
    DepositSequence::restart_without_the_disk,
    DepositSequence::lose_manifest,
    DepositSequence::restore_backup,
    DepositSequence::withdraw_on_a_full_disk,
    DepositSequence::release_files,
    DepositSequence::release_files,
];

impl Recording {
    fn get_hash(&self) -> String {
        blake3::hash(&self.content).to_string()
    }

    fn get_path(&self) -> String {
        format!("radio/{}", self.name)
    }

    fn must_be_served(&self) -> bool {
        self.status == Status::Present && self.is_released
    }
}

impl DepositSequence {
    pub(super) fn new(seed: u64) -> Self {
        let [publisher, custodian, stranger] = start_line();
        Self {
            history: Vec::new(),
            rng: StdRng::seed_from_u64(seed),
            recordings: Vec::new(),

            has_edition: false,
            must_offer_edition: false,
            publisher,
            custodian,
            stranger,
            publisher_options: &[],
            name_count: 0,
            #[cfg(target_os = "linux")]
            clocks: clocks::Clocks::new(seed),
        }
    }

    pub(super) fn run_rounds(&mut self, round_count: usize) {
        self.deposit_backlog();
        (0..round_count).for_each(|_| self.run_round());
        self.fetch_served_files();
    }

    fn deposit_backlog(&mut self) {
        (0..INITIAL_FILE_COUNT).for_each(|_| _ = self.create_file());
        self.publisher.expect_success(&["share", "add", "radio"]);
        start_deposit(&self.publisher, &self.custodian);
        wait_for_deposit(&self.publisher, "complete", [0, 0, INITIAL_FILE_COUNT, 0]);
        self.recordings.iter_mut().for_each(|recording| recording.is_released = true);
    }

    fn run_round(&mut self) {
        self.recordings.iter_mut().for_each(|recording| recording.is_touched = false);
        ROUNDS.choose(&mut self.rng).unwrap()(self);
        self.check_round();
    }

    fn check_round(&mut self) {
        self.publisher.expect_success(&["share", "add", "radio"]);
        self.wait_for_agreement();
        self.history.push("checked".into());
    }

    fn wait_for_agreement(&self) {
        wait_for_agreement(|| self.find_difference());
    }

    fn find_difference(&self) -> Option<String> {
        let own = get_status(&self.publisher)["own"].take();
        let files = self.publisher.query_json(&["deposit", "files"]);
        let stored = BTreeSet::from_iter(
            (files.iter().filter(|file| file["state"] != "queued"))
                .map(|file| file["hash"].as_str().unwrap()),
        );
        if own["state"] != "complete" || own["withdrawal_count"] != 0 {
            return Some(format!("the deposit is not complete: {own}"));
        }
        for recording @ Recording { name, status, .. } in &self.recordings {
            if stored.contains(recording.get_hash().as_str()) != (*status != Status::Withdrawn) {
                return Some(format!("{name} is {status:?}, and its storage disagrees"));
            }
        }
        // A search takes 10 s, so it follows the conditions that need none.
        let Some(served) = search_recordings(&self.stranger) else {
            return Some("the search is incomplete".into());
        };
        for recording in &self.recordings {
            let (hash, Recording { name, status, .. }) = (recording.get_hash(), recording);
            let served_name = served.get(hash.as_str());
            if recording.must_be_served() != served_name.is_some() {
                return Some(format!("{name} is {status:?}, and is served as {served_name:?}"));
            }
            if *status == Status::Present && served_name.is_some_and(|actual| actual != name) {
                return Some(format!("{name} is served as {served_name:?}"));
            }
        }
        let editions = served.iter().filter(|(_, name)| name.ends_with(".vesna-collection"));
        let offered_editions = Vec::from_iter(editions.map(|(hash, _)| hash));
        for hash in &offered_editions {
            let command = ["collection", "show", hash, "--json"];
            let output = self.stranger.build_command(&command).output().unwrap();
            if !output.status.success() {
                return Some(format!("the edition {hash} cannot be read"));
            }
            let listing = String::from_utf8(output.stdout).unwrap();
            for recording @ Recording { name, status, is_released, .. } in &self.recordings {
                if listing.contains(&recording.get_hash())
                    && (!is_released || *status == Status::Withdrawn)
                {
                    return Some(format!(
                        "an edition names {name}: {status:?}, released: {is_released}"
                    ));
                }
            }
        }
        (self.must_offer_edition && offered_editions.is_empty()).then(|| "no edition".to_owned())
    }

    fn fetch_served_files(&mut self) {
        self.publisher.kill();
        for recording in &self.recordings {
            if recording.must_be_served() {
                let hash = recording.get_hash();
                self.stranger.expect_success(&["get", &hash, "--output", &hash]);
                assert!(self.stranger.read_file(&hash) == recording.content, "{}", recording.name);
            }
        }
    }

    fn run_steps(&mut self, steps: &[Step], max_count: usize) {
        for _ in 0..self.rng.random_range(1..=max_count) {
            steps.choose(&mut self.rng).unwrap()(self);
        }
    }

    /// Kills the publisher, calls `change`, and starts it again.
    fn restart_publisher(&mut self, change: impl FnOnce(&mut Self)) {
        self.history.push("kill".into());
        self.publisher.kill();
        change(self);
        self.history.push("start".into());
        self.publisher.run(self.publisher_options);
    }

    fn change_while_running(&mut self) {
        self.run_steps(&COMMAND_STEPS, 1);
        self.run_steps(&FILE_STEPS, 3);
    }

    fn change_while_stopped(&mut self) {
        self.run_steps(&COMMAND_STEPS, 1);
        self.restart_publisher(|sequence| sequence.run_steps(&FILE_STEPS, 3));
    }

    fn change_while_custodian_is_offline(&mut self) {
        self.history.push("kill the custodian".into());
        self.custodian.kill();
        self.change_while_stopped();
        self.publisher.wait_for_indexing();
        self.custodian.run(&[]);
    }

    fn restart_without_the_disk(&mut self) {
        self.history.push("unmount".into());
        let [path, absent_path] = ["radio", "absent"].map(|name| self.publisher.resolve_path(name));
        self.restart_publisher(|sequence| sequence.publisher.unplug_disk("radio", "absent"));
        self.publisher.wait_for_indexing();
        self.wait_for_agreement();
        fs::rename(absent_path, path).unwrap();
    }

    fn lose_manifest(&mut self) {
        if self.publisher_options.is_empty() {
            self.history.push("lose the manifest".into());
            self.restart_publisher(|sequence| delete_manifest(&sequence.publisher));
            // Commands that name a missing file need the custodian's manifest.
            self.wait_for_agreement();
        }
    }

    fn restore_backup(&mut self) {
        self.history.push("restore".into());
        replace_by_backup(&mut self.publisher, &mut self.publisher_options);
        self.has_edition = false;
    }

    /// A withdrawal that is confirmed must survive the kill. One that fails is repeated.
    fn withdraw_on_a_full_disk(&mut self) {
        let Some(index) = self.choose_missing_recording() else { return };
        if !self.publisher_options.is_empty() {
            return;
        }
        self.history.push("fill the disk".into());
        self.custodian.kill();
        self.publisher.kill();
        self.publisher.run_with_faulty_disk();
        self.publisher.wait_for_indexing();
        self.publisher.set_writes_failing(true);
        let command = ["deposit", "withdraw", &self.recordings[index].get_hash()];
        let output = self.publisher.build_command(&command).output().unwrap();
        self.restart_publisher(|_| ());
        self.publisher.wait_for_indexing();
        if !output.status.success() {
            self.publisher.expect_success(&command);
        }
        self.take_back(index, Status::Withdrawn);
        self.custodian.run(&[]);
    }

    fn release_files(&mut self) {
        self.history.push("release".into());
        self.publisher.expect_success(&["deposit", "release"]);
        self.record_release();
    }

    fn record_release(&mut self) {
        for recording in &mut self.recordings {
            recording.is_released |= recording.status == Status::Present;
        }

        self.must_offer_edition |= self.has_edition;
    }

    fn choose_recording(&mut self, statuses: &[Status]) -> Option<usize> {
        let candidates = self.recordings.iter_mut().enumerate();
        let (index, recording) = candidates
            .filter(|(_, recording)| !recording.is_touched && statuses.contains(&recording.status))
            .choose(&mut self.rng)?;
        recording.is_touched = true;
        Some(index)
    }

    /// Leaves two files in the share, since an empty one counts as an absent disk.
    fn choose_removable_recording(&mut self) -> Option<usize> {
        let present = self.recordings.iter().filter(|found| found.status == Status::Present);
        (present.count() > 2).then(|| self.choose_recording(&[Status::Present]))?
    }

    fn choose_missing_recording(&mut self) -> Option<usize> {
        self.choose_recording(&[Status::Deleted, Status::Displaced, Status::Edited])
    }

    fn generate_name(&mut self) -> String {
        self.name_count += 1;
        format!("Эфир {}.mp3", self.name_count)
    }

    fn add_recording(&mut self, name: String, content: Vec<u8>) {
        let status = Status::Present;
        self.recordings.push(Recording {
            content,
            name,
            status,
            is_released: false,
            is_touched: true,
        });
    }

    fn take_back(&mut self, index: usize, status: Status) {
        self.history.push(format!("{}: {status:?}", self.recordings[index].name));
        self.recordings[index].status = status;
        self.has_edition = false;
        // An edition may have no file left, and a restored publisher cannot sign it again.
        self.must_offer_edition &= status != Status::Withdrawn;
    }

    fn write_new_file(&mut self, name: String) {
        self.history.push(format!("create {name}"));
        // All have one size, so that only their content tells them apart.
        let content = format!("recording {:04}", self.recordings.len()).into_bytes();
        self.publisher.write_file(&format!("radio/{name}"), &content);
        self.add_recording(name, content);
    }

    fn move_file(&mut self, index: usize, name: String) {
        self.history.push(format!("rename {} to {name}", self.recordings[index].name));
        let source = self.publisher.resolve_path(self.recordings[index].get_path());
        fs::rename(&source, source.with_file_name(&name)).unwrap();
        self.recordings[index].name = name;
        self.has_edition &= self.recordings[index].is_released;
    }

    fn create_file(&mut self) -> Option<()> {
        let name = self.generate_name();
        self.write_new_file(name);
        Some(())
    }

    fn rename_file(&mut self) -> Option<()> {
        let (index, name) = (self.choose_recording(&[Status::Present])?, self.generate_name());
        self.move_file(index, name);
        Some(())
    }

    fn swap_names(&mut self) -> Option<()> {
        let first = self.choose_recording(&[Status::Present])?;
        let second = self.choose_recording(&[Status::Present])?;
        let [first_name, second_name] =
            [first, second].map(|index| self.recordings[index].name.clone());
        self.move_file(first, "temporary.mp3".into());
        self.move_file(second, first_name);
        self.move_file(first, second_name);
        Some(())
    }

    fn edit_file(&mut self) -> Option<()> {
        let index = self.choose_recording(&[Status::Present])?;
        let old = &self.recordings[index];
        let path = self.publisher.resolve_path(old.get_path());
        File::options().append(true).open(&path).unwrap().write_all(b", edited").unwrap();
        self.add_recording(old.name.clone(), fs::read(path).unwrap());
        self.take_back(index, Status::Edited);
        if self.rng.random_bool(0.5) {
            let name = self.generate_name();
            self.move_file(self.recordings.len() - 1, name);
        }
        Some(())
    }

    fn delete_file(&mut self) -> Option<()> {
        let index = self.choose_removable_recording()?;
        fs::remove_file(self.publisher.resolve_path(self.recordings[index].get_path())).unwrap();
        self.take_back(index, Status::Deleted);
        Some(())
    }

    fn reuse_name(&mut self) -> Option<()> {
        let index = self.choose_recording(&[Status::Deleted])?;
        self.take_back(index, Status::Displaced);
        self.write_new_file(self.recordings[index].name.clone());
        Some(())
    }

    fn withdraw_file(&mut self) -> Option<()> {
        let index = self.choose_removable_recording()?;
        let path = self.recordings[index].get_path();
        self.publisher.expect_success(&["share", "remove", &path]);
        self.take_back(index, Status::Withdrawn);
        Some(())
    }

    fn withdraw_missing_file(&mut self) -> Option<()> {
        let index = self.choose_missing_recording()?;
        self.publisher.expect_success(&["deposit", "withdraw", &self.recordings[index].get_hash()]);
        self.take_back(index, Status::Withdrawn);
        Some(())
    }

    fn create_edition(&mut self) -> Option<()> {
        self.history.push("create an edition".into());
        let command = ["collection", "create", "radio", "--sign", "--title", "Эфир"];
        self.publisher.expect_success(&command);
        self.has_edition = true;
        Some(())
    }
}
