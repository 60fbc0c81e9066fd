//! Faults at moments that the model's random steps seldom reach. None may release a file early.

use vesna_deposit::{FileKind, FormerState, RecoveryError, Refusal, SessionState};
use vesna_proto::{CHUNK_LEN, ContentHash};

use super::{CUSTODIAN, DAILY};
use crate::disk::{Condition, Decision, DepositorState};
use crate::network::{DAY_S, DEPOSITOR, Network, get_link};

impl Network {
    /// Returns a network whose backlog of one recording is released.
    pub(super) fn with_released_backlog() -> (Self, ContentHash) {
        let mut network = Self::with_backlog();
        let hash = network.add_recording("a", 100);
        network.run_for(20.0);
        network.assert_served(&[hash]);
        (network, hash)
    }

    pub(super) fn restart_and_connect(&mut self, index: usize) {
        self.restart_node(index);
        self.set_connected(CUSTODIAN, true);
    }

    /// Runs to the first event after which `condition` holds.
    #[track_caller]
    pub(super) fn run_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let deadline = self.now + std::time::Duration::from_secs(600);
        while !condition(self) {
            assert!(self.run_step(deadline), "the condition is false after 600 s");
        }
    }

    fn count_written_chunks(&self) -> usize {
        self.nodes[CUSTODIAN].disk.written_chunk_count
    }
}

#[test]
fn transfer_resumes_after_restarts_and_a_full_disk() {
    let mut network = Network::with_backlog();
    let hash = network.add_recording("a", 400 * CHUNK_LEN);
    for (index, chunk_count) in [(DEPOSITOR, 100), (CUSTODIAN, 200)] {
        network.run_until(|network| network.count_written_chunks() >= chunk_count);
        network.restart_and_connect(index);
    }
    network.run_until(|network| network.count_written_chunks() >= 300);
    network.nodes[CUSTODIAN].disk.is_full = true;
    network.run_for(5.0);
    assert_eq!(network.depositor().get_state(), SessionState::Refused(Refusal::DiskFull));
    network.nodes[CUSTODIAN].disk.is_full = false;
    network.run_for(120.0);
    network.assert_served(&[hash]);
    let sent_count = network.sent_messages.iter().filter(|bytes| bytes.len() > 1024).count();
    assert!((400..420).contains(&sent_count), "{sent_count} messages for 400 chunks");
}

#[test]
fn old_state_of_the_depositor_does_not_reopen_the_backlog() {
    for is_sent in [true, false] {
        let mut network = Network::with_backlog();
        let backlog = [network.add_recording("a", 1), network.add_recording("b", 99 * CHUNK_LEN)];
        network.run_until(|network| network.count_written_chunks() >= 30);
        let old_state = network.library().depositor.clone();
        network.run_for(60.0);
        let later = network.add_recording("later", 100);
        if is_sent {
            network.run_for(60.0);
        }
        let decisions = network.library().depositor.decisions.clone();
        network.library_mut().depositor = DepositorState { decisions, ..old_state };
        network.restart_and_connect(DEPOSITOR);
        network.run_for(60.0);
        assert!(network.has_copy(&later));
        network.assert_served(&backlog);
    }
}

#[test]
fn crash_at_the_release_of_the_backlog_does_not_reopen_it() {
    let mut network = Network::with_backlog();
    let backlog = ["a", "b"].map(|path| network.add_recording(path, 30 * CHUNK_LEN));
    network.run_until(|network| network.count_served_files() > 0);
    network.restart_and_connect(DEPOSITOR);
    let later = network.add_recording("later", 100);
    network.run_for(60.0);
    assert!(network.has_copy(&later));
    network.assert_served(&backlog);
}

#[test]
fn request_of_a_node_without_its_state_releases_nothing_of_the_existing_deposit() {
    let (mut network, released) = Network::with_released_backlog();
    network.add_recording("later", 100);
    network.run_for(20.0);
    let decisions = network.library().depositor.decisions.clone();
    network.library_mut().depositor = DepositorState { decisions, ..DepositorState::default() };
    network.restart_node(DEPOSITOR);
    network.set_custodian(Some(CUSTODIAN)).unwrap();
    network.set_connected(CUSTODIAN, true);
    network.run_for(60.0);
    assert_eq!(network.depositor().get_state(), SessionState::Complete);
    network.assert_served(&[released]);
}

#[test]
fn return_to_a_custodian_that_missed_the_end_releases_no_waiting_file() {
    const OTHER_CUSTODIAN: usize = 2;
    let (mut network, released) = Network::with_released_backlog();
    network.set_connected(CUSTODIAN, false);
    network.set_custodian(Some(OTHER_CUSTODIAN)).unwrap();
    network.accept_deposit(OTHER_CUSTODIAN, u64::MAX);
    network.set_connected(OTHER_CUSTODIAN, true);
    network.run_for(60.0);
    let later = network.add_recording("later", 100);
    network.run_for(60.0);
    assert_eq!(
        Vec::from_iter(network.nodes[OTHER_CUSTODIAN].disk.list_served_hashes()),
        [released]
    );
    network.set_custodian(Some(CUSTODIAN)).unwrap();
    network.set_connected(CUSTODIAN, true);
    network.run_for(60.0);
    assert!(network.has_copy(&later));
    network.assert_served(&[released]);
}

#[test]
fn backlog_that_fits_late_is_released_together_and_without_a_later_file() {
    for is_disk_full in [false, true] {
        let mut network = Network::with_backlog();
        let small = network.add_recording("small", 100);
        let large = network.add_recording("large", 600 * CHUNK_LEN);
        let last = network.add_recording("last", 30 * CHUNK_LEN);
        if is_disk_full {
            network.run_until(|network| network.has_copy(&small));
            network.nodes[CUSTODIAN].disk.has_only_reserve = true;
        } else {
            network.accept_deposit(CUSTODIAN, 10 * CHUNK_LEN as u64);
        }
        network.run_for(200.0);
        network.assert_served(&[]);
        network.nodes[CUSTODIAN].disk.has_only_reserve = false;
        network.accept_deposit(CUSTODIAN, u64::MAX);
        network.run_for(200.0);
        let later = network.add_recording("later", 100);
        network.run_for(60.0);
        assert!(network.has_copy(&later));
        network.assert_served(&[small, large, last]);
    }
}

#[test]
fn backlog_waits_for_a_disk_that_is_unplugged_during_its_transfer() {
    for has_restart in [false, true] {
        let mut network = Network::with_backlog();
        let backlog = ["a", "b", "c"].map(|path| network.add_recording(path, 100 * CHUNK_LEN));
        network.run_until(|network| network.has_copy(&backlog[0]));
        // No scan has noticed it.
        network.library_mut().is_share_absent = true;
        if has_restart {
            network.restart_and_connect(DEPOSITOR);
        }
        network.run_for(600.0);
        network.assert_served(&[]);
        network.library_mut().is_share_absent = false;
        network.run_command(|it, disk| it.update_all_files(disk));
        network.run_for(120.0);
        network.assert_served(&backlog);
    }
}

#[test]
fn release_command_includes_the_queued_files_and_none_that_is_added_during_their_transfer() {
    let (mut network, [waiting]) = Network::with_waiting_files();
    let queued = network.add_recording("queued", 100 * CHUNK_LEN);
    network.run_command(|it, disk| it.release_files(disk)).unwrap();
    network.run_for(1.0);
    assert!(!network.has_copy(&queued));
    let later = network.add_recording("later", 100);
    network.run_for(60.0);
    assert!(network.has_copy(&later));
    network.assert_served(&[waiting, queued]);
}

#[test]
fn command_that_cannot_be_saved_fails_and_releases_nothing() {
    let (mut network, [hash]) = Network::with_waiting_files();
    network.library_mut().is_full = true;
    assert!(network.run_command(|it, disk| it.release_files(disk)).is_err());
    assert!(network.run_command(|it, disk| it.set_pinned(disk, &hash, true)).is_err());
    assert!(network.set_custodian(None).is_err());
    network.library_mut().is_full = false;
    network.run_for(60.0);
    network.assert_served(&[]);
    assert!(network.has_copy(&hash));
}

#[test]
fn file_that_is_taken_back_after_a_crash_at_its_commit_is_not_released() {
    for is_withdrawn in [true, false] {
        let (mut network, []) = Network::with_waiting_files();
        let hash = network.add_recording("memo", 100);
        network.run_until(|network| network.has_copy(&hash));
        network.set_connected(CUSTODIAN, false);
        // Only the library knows of the change.
        if is_withdrawn {
            network.library_mut().depositor.decisions.insert(hash, Decision::Excluded);
        } else {
            network.library_mut().get_file_mut(&hash).condition = Condition::Deleted;
        }
        network.restart_and_connect(DEPOSITOR);
        network.pass_day();
        network.assert_served(&[]);
    }
}

#[test]
fn release_that_cannot_be_saved_causes_no_second_batch() {
    let (mut network, [first, _second, _third]) = Network::with_waiting_files();
    network.nodes[CUSTODIAN].disk.is_full = true;
    network.pass_day();
    for _ in 0..2 {
        network.restart_and_connect(CUSTODIAN);
        network.run_for(60.0);
        assert!(network.count_served_files() <= 1);
    }
    network.nodes[CUSTODIAN].disk.is_full = false;
    network.run_for(60.0);
    network.assert_served(&[first]);
}

#[test]
fn schedule_that_the_custodian_could_not_save_is_saved_when_its_disk_has_space() {
    let (mut network, released) = Network::with_released_backlog();
    let later = network.add_recording("later", 100);
    network.run_for(20.0);
    network.nodes[CUSTODIAN].disk.is_full = true;
    network.run_command(|it, disk| it.set_schedule(disk, DAILY)).unwrap();
    network.run_for(60.0);
    network.nodes[CUSTODIAN].disk.is_full = false;
    network.run_for(120.0);
    network.restart_node(CUSTODIAN);
    network.run_for(60.0);
    network.pass_day();
    network.assert_served(&[released, later]);
}

#[test]
fn refill_of_a_custodian_with_an_overdue_release_releases_at_most_one_batch() {
    let (mut network, hashes) = Network::with_waiting_files::<4>();
    network.nodes[CUSTODIAN].disk.copies.clear();
    network.skipped_s += 4 * DAY_S;
    network.restart_node(CUSTODIAN);
    network.run_for(60.0);
    network.restart_and_connect(CUSTODIAN);
    network.run_for(120.0);
    assert!(hashes.iter().all(|hash| network.has_copy(hash)));
    assert!(network.count_served_files() <= 1);
}

#[test]
fn larger_quota_releases_no_waiting_file_on_arrival() {
    let (mut network, []) = Network::with_waiting_files();
    network.accept_deposit(CUSTODIAN, 10 * CHUNK_LEN as u64);
    let large = network.add_recording("large", 30 * CHUNK_LEN);
    let small = network.add_recording("small", 100);
    let edition = network.add_list(FileKind::Collection, &[large, small]);
    network.run_for(20.0);
    network.pass_day();
    network.assert_served(&[small]);
    network.accept_deposit(CUSTODIAN, u64::MAX);
    network.run_for(60.0);
    assert!(network.has_copy(&large));
    network.assert_served(&[small]);
    network.pass_day();
    network.assert_served(&[large, small, edition]);
}

#[test]
fn statement_waits_for_no_recording() {
    let (mut network, []) = Network::with_waiting_files();
    network.accept_deposit(CUSTODIAN, 10 * CHUNK_LEN as u64);
    let large = network.add_recording("large", 30 * CHUNK_LEN);
    network.add_list(FileKind::Collection, &[large]);
    let revocation = network.add_list(FileKind::Statement, &[]);
    network.run_command(|it, disk| it.release_files(disk)).unwrap();
    network.run_for(20.0);
    network.assert_served(&[revocation]);
}

#[test]
fn ended_deposit_is_ended_again_when_an_old_disk_brings_it_back() {
    let (mut network, hash) = Network::with_released_backlog();
    let disk = &network.nodes[CUSTODIAN].disk;
    let old_disk = (disk.custodian.clone(), disk.copies.clone());
    network.set_custodian(None).unwrap();
    network.run_for(20.0);
    assert!(!network.has_copy(&hash));
    let disk = &mut network.nodes[CUSTODIAN].disk;
    (disk.custodian, disk.copies) = old_disk;
    network.restart_node(CUSTODIAN);
    network.restart_and_connect(DEPOSITOR);
    network.run_for(60.0);
    network.assert_served(&[]);
    assert!(!network.has_copy(&hash));
    assert_eq!(network.depositor().get_former_state(get_link(CUSTODIAN)), Some(FormerState::Ended));
    assert_eq!(network.nodes[CUSTODIAN].deposits.custodian.iter_requesting_links().count(), 0);
}

#[test]
fn recovery_refuses_other_content_and_names_each_failure() {
    let (mut network, [hash, other_hash]) = Network::with_waiting_files();
    network.set_condition(hash, Condition::Deleted);
    let recover_chunk = |network: &mut Network, index| {
        network.run_command(|it, _| it.recover_chunk(hash, index));
        network.run_for(1.0);
        network.run_command(|it, _| it.poll_recovered_chunk()).unwrap()
    };
    assert_eq!(ContentHash::from_content(&recover_chunk(&mut network, 0).unwrap()), hash);
    assert_eq!(recover_chunk(&mut network, 1), Err(RecoveryError::NotStored));
    let mut other_copy = network.library().get_file(&other_hash).to_copy();
    other_copy.file = network.library().get_file(&hash).described.file.clone();
    network.nodes[CUSTODIAN].disk.copies.insert(hash, other_copy);
    assert_eq!(recover_chunk(&mut network, 0), Err(RecoveryError::Damaged));
    network.set_connected(CUSTODIAN, false);
    assert_eq!(recover_chunk(&mut network, 0), Err(RecoveryError::Unavailable));
}

#[test]
fn edition_is_read_back_whole_after_an_outage_and_only_with_its_own_content() {
    let mut network = Network::with_backlog();
    let [hash, other_hash] = ["a", "b"].map(|name| network.add_recording(name, 2 * CHUNK_LEN + 1));
    network.run_for(60.0);
    let file = network.library().get_file(&hash).described.file.clone();
    let poll_edition = |network: &mut Network| {
        assert_eq!(network.run_command(|it, _| it.poll_edition(Some(&file))), None);
        network.run_for(5.0);
        network.run_command(|it, _| it.poll_edition(Some(&file)))
    };
    network.set_connected(CUSTODIAN, false);
    assert_eq!(poll_edition(&mut network), None);
    network.set_connected(CUSTODIAN, true);
    assert_eq!(ContentHash::from_content(&poll_edition(&mut network).unwrap().unwrap()), hash);
    let mut other_copy = network.library().get_file(&other_hash).to_copy();
    other_copy.file = file.clone();
    network.nodes[CUSTODIAN].disk.copies.insert(hash, other_copy);
    assert_eq!(poll_edition(&mut network), Some(Err(RecoveryError::Damaged)));
}

#[test]
fn only_copy_stays_missing_while_the_custodian_does_not_know_the_deposit() {
    let (mut network, hash) = Network::with_released_backlog();
    network.set_condition(hash, Condition::Deleted);
    network.nodes[CUSTODIAN].disk.custodian = Default::default();
    network.restart_and_connect(CUSTODIAN);
    network.run_for(5.0);
    assert_eq!(network.depositor().get_state(), SessionState::Deleted);
    assert_eq!(network.depositor().list_missing_hashes(), [hash]);
    assert!(network.set_custodian(None).is_err());
    network.run_command(|it, disk| it.remove_files(disk, &[hash])).unwrap();
    network.set_custodian(None).unwrap();
}

#[test]
fn former_custodian_keeps_a_pinned_file_until_the_new_one_has_it() {
    for is_deleted in [false, true] {
        let (mut network, hash) = Network::with_released_backlog();
        network.run_command(|it, disk| it.set_pinned(disk, &hash, true)).unwrap();
        network.set_custodian(Some(2)).unwrap();
        network.run_for(60.0);
        assert!(network.has_copy(&hash));
        if is_deleted {
            network.set_condition(hash, Condition::Deleted);
        }
        network.accept_deposit(2, u64::MAX);
        network.set_connected(2, true);
        network.run_for(60.0);
        assert_eq!(network.has_copy(&hash), is_deleted);
        assert_eq!(network.depositor().get_progress().missing.file_count, u64::from(is_deleted));
    }
}

#[test]
fn backup_of_an_ended_deposit_does_not_end_a_later_one_at_the_same_custodian() {
    let (mut network, hash) = Network::with_released_backlog();
    network.set_custodian(None).unwrap();
    network.run_for(20.0);
    let mut backup = network.library().depositor.clone();
    backup.header.prepare_restore();
    network.set_custodian(Some(CUSTODIAN)).unwrap();
    network.accept_deposit(CUSTODIAN, u64::MAX);
    network.run_for(20.0);
    network.run_command(|it, disk| it.set_pinned(disk, &hash, true)).unwrap();
    network.set_condition(hash, Condition::Deleted);
    network.add_recording("waiting", 100);
    network.run_for(20.0);

    backup.decisions = network.library().depositor.decisions.clone();
    network.library_mut().depositor = backup;
    network.restart_and_connect(DEPOSITOR);
    network.run_for(20.0);
    network.assert_served(&[hash]);
    network.set_custodian(Some(CUSTODIAN)).unwrap();
    network.run_for(20.0);
    network.assert_served(&[hash]);
}
