//! The rules that the model does not state: exact release times, costs, upgrades and hostile peers.

mod faults;
mod links;
mod padding;
mod recovery;
mod times;

use std::collections::BTreeSet;
use std::time::Duration;

use vesna_deposit::{
    ChoiceError, CustodianStorage, DepositorStorage, FileKind, FileState, FormerState,
    ImportedCopy, ImportedDeposit, ImportedFile, ImportedRole, Refusal, Schedule, SessionState,
    import_account, import_depositor,
};
use vesna_proto::deposit_channel::InputKind;
use vesna_proto::{CHUNK_LEN, ContentHash, Time};

use crate::disk::{Condition, Decision, HOME_DIRECTORY, SECRET};
use crate::network::{
    DAY_S, DEPOSITOR, Network, OTHER_LINK, create_custodian_link, get_key, get_link,
};

const CUSTODIAN: usize = 1;
const DAILY: Schedule = Schedule { daily_minute_utc: Some(0), max_file_count: 1 };

impl Network {
    /// Returns a network with an accepted, empty deposit whose backlog is open.
    fn with_backlog() -> Self {
        let mut network = Self::new(0);
        network.set_custodian(Some(CUSTODIAN)).unwrap();
        network.accept_deposit(CUSTODIAN, u64::MAX);
        network.set_connected(CUSTODIAN, true);
        network.run_for(1.0);
        network
    }

    /// Like [`Self::with_backlog`], with a daily release of one file and these waiting recordings.
    fn with_waiting_files<const COUNT: usize>() -> (Self, [ContentHash; COUNT]) {
        let mut network = Self::with_backlog();
        network.run_command(|it, disk| it.set_schedule(disk, DAILY)).unwrap();
        let hashes = std::array::from_fn(|index| network.add_recording(&index.to_string(), 100));
        network.run_for(5.0);
        (network, hashes)
    }

    fn add_recording(&mut self, path: &str, size: usize) -> ContentHash {
        let hash = self.library_mut().add_file(FileKind::Recording, path, size, &[]);
        self.run_command(|it, disk| it.update_files(disk, &[hash]));
        hash
    }

    fn add_list(&mut self, kind: FileKind, members: &[ContentHash]) -> ContentHash {
        let hash = self.library_mut().add_file(kind, &format!("{kind:?}"), 100, members);

        self.run_command(|it, disk| it.update_all_files(disk));
        hash
    }

    /// Adds the collection that replaces `old` after a withdrawal.
    fn add_replacement(&mut self, old: ContentHash, members: &[ContentHash]) -> ContentHash {
        let hash = self.library_mut().add_file(FileKind::Collection, "Collection", 100, members);
        self.library_mut().get_file_mut(&hash).described.replaces = vec![old];
        self.run_command(|it, disk| it.update_all_files(disk));
        hash
    }

    fn set_condition(&mut self, hash: ContentHash, condition: Condition) {
        self.library_mut().get_file_mut(&hash).condition = condition;
        self.run_command(|it, disk| it.update_files(disk, &[hash]));
        self.run_for(1.0);
    }

    fn withdraw_file(&mut self, hash: ContentHash) {
        self.library_mut().depositor.decisions.insert(hash, Decision::Excluded);
        self.run_command(|it, disk| it.withdraw_files(disk, &[hash])).unwrap();
    }

    fn pass_day(&mut self) {
        self.run_for(2.0);
        self.skipped_s += DAY_S;
        self.run_for(11.0);
    }

    fn set_clock_error(&mut self, day_count: i64) {
        self.nodes[CUSTODIAN].clock_error_s = day_count * DAY_S;
        self.run_for(11.0);
    }

    fn count_served_files(&self) -> usize {
        self.nodes[CUSTODIAN].disk.served.len()
    }

    fn has_copy(&self, hash: &ContentHash) -> bool {
        self.nodes[CUSTODIAN].disk.copies.contains_key(hash)
    }

    #[track_caller]
    fn assert_served(&self, expected: &[ContentHash]) {
        let list_names = |hashes: BTreeSet<ContentHash>| {
            let files = self.library().files.iter().enumerate();
            Vec::from_iter(files.filter(|(_, it)| hashes.contains(&it.get_hash())).map(|it| it.0))
        };
        let served_hashes = self.nodes[CUSTODIAN].disk.list_served_hashes();
        assert_eq!(list_names(served_hashes), list_names(expected.iter().copied().collect()));
    }

    fn recover_first_chunk(&mut self, hash: ContentHash) -> Vec<u8> {
        self.run_command(|it, _| it.recover_chunk(hash, 0));
        self.run_for(1.0);
        self.run_command(|it, _| it.poll_recovered_chunk()).unwrap().unwrap()
    }
}

#[test]
fn backlog_is_released_together_and_later_files_on_monday() {
    let mut network = Network::with_backlog();
    let backlog = [network.add_recording("a", 100), network.add_recording("b", 200 * CHUNK_LEN)];
    network.run_for(5.0);
    assert!(network.has_copy(&backlog[0]));
    network.assert_served(&[]);
    network.run_for(15.0);
    network.assert_served(&backlog);
    assert_eq!(network.depositor().get_state(), SessionState::Complete);

    (0..21).for_each(|index| _ = network.add_recording(&index.to_string(), 100));
    (0..5).for_each(|_| network.pass_day());
    network.assert_served(&backlog);
    network.pass_day();
    assert_eq!(network.count_served_files(), 22);
}

#[test]
fn editions_are_released_with_their_episodes_and_replace_each_other() {
    let (mut network, [first, second]) = Network::with_waiting_files();
    let first_edition = network.add_list(FileKind::Collection, &[first]);
    let second_edition = network.add_list(FileKind::Collection, &[first, second]);
    network.pass_day();
    network.assert_served(&[first, first_edition]);
    network.pass_day();
    network.assert_served(&[first, second, second_edition]);
    assert!(!network.has_copy(&first_edition));
}

#[test]
fn correction_takes_no_slot() {
    let (mut network, [first, second, _third]) = Network::with_waiting_files();
    network.pass_day();
    network.set_condition(first, Condition::Deleted);
    let correction = network.add_recording("0", 100);
    let edition = network.add_list(FileKind::Collection, &[correction]);
    network.run_for(5.0);
    network.assert_served(&[]);
    network.pass_day();
    network.assert_served(&[second, correction, edition]);
    assert!(network.has_copy(&first));
}

#[test]
fn new_content_at_the_path_of_a_waiting_file_inherits_its_order() {
    let (mut network, [first, second, _third]) = Network::with_waiting_files();
    network.set_condition(second, Condition::Deleted);
    let replacement = network.add_recording("1", 100);
    network.pass_day();
    network.assert_served(&[first]);
    network.pass_day();
    network.assert_served(&[first, replacement]);
}

#[test]
fn new_file_at_the_former_path_of_a_moved_file_is_no_correction() {
    let (mut network, [first, second]) = Network::with_waiting_files();
    network.pass_day();
    network.library_mut().get_file_mut(&first).described.location = b"archive/0".into();
    network.add_recording("0", 100);
    network.pass_day();
    network.assert_served(&[first, second]);
}

#[test]
fn replacement_edition_is_released_at_once_and_overtakes_a_transfer() {
    let (mut network, [first, second]) = Network::with_waiting_files();
    let edition = network.add_list(FileKind::Collection, &[first, second]);
    network.run_command(|it, disk| it.release_files(disk)).unwrap();
    let large = network.add_recording("large", 400 * CHUNK_LEN);
    network.run_for(5.0);
    network.assert_served(&[first, second, edition]);

    network.withdraw_file(first);
    let replacement = network.add_replacement(edition, &[second]);
    let waiting_replacement = network.add_replacement(ContentHash([0; 32]), &[second, large]);
    network.run_for(2.0);
    network.assert_served(&[second, replacement]);
    assert!(!network.has_copy(&edition) && !network.has_copy(&large));
    network.run_for(30.0);
    assert_eq!(network.nodes[CUSTODIAN].disk.written_chunk_count, 405);
    network.pass_day();
    network.assert_served(&[second, large, waiting_replacement]);
}

#[test]
fn replacement_needs_no_release_time_only_if_its_predecessor_was_released() {
    for is_released in [false, true] {
        let (mut network, [kept, withdrawn]) = Network::with_waiting_files();
        network.run_command(|it, disk| it.release_files(disk)).unwrap();
        let edition = network.add_list(FileKind::Collection, &[kept, withdrawn]);
        network.run_for(2.0);
        // The depositor does not learn of the release before it withdraws.
        network.set_connected(CUSTODIAN, false);
        if is_released {
            network.pass_day();
        }
        network.withdraw_file(withdrawn);
        let replacement = network.add_replacement(edition, &[kept]);
        network.set_connected(CUSTODIAN, true);
        network.run_for(60.0);
        if !is_released {
            network.assert_served(&[kept]);
            network.run_command(|it, disk| {
                it.release_files(disk).unwrap();
                it.update_all_files(disk);
            });
            network.run_for(2.0);
        }
        network.assert_served(&[kept, replacement]);
    }
}

#[test]
fn only_a_replacement_may_name_a_file_that_went_missing_after_its_release() {
    let (mut network, [missing, given_up, withdrawn]) = Network::with_waiting_files();
    let edition = network.add_list(FileKind::Collection, &[missing, given_up, withdrawn]);
    network.run_command(|it, disk| it.release_files(disk)).unwrap();
    network.run_for(2.0);
    network.set_condition(missing, Condition::Deleted);
    network.set_condition(given_up, Condition::Deleted);
    network.run_command(|it, disk| it.remove_files(disk, &[given_up])).unwrap();
    network.withdraw_file(withdrawn);
    let replacement = network.add_replacement(edition, &[missing, given_up]);
    network.add_list(FileKind::Collection, &[missing]);
    network.run_command(|it, disk| it.release_files(disk)).unwrap();
    network.pass_day();
    network.assert_served(&[replacement]);
}

#[test]
fn moved_member_holds_back_a_waiting_replacement_but_not_that_of_the_released_edition() {
    let (mut network, [released, waiting]) = Network::with_waiting_files();
    let edition = network.add_list(FileKind::Collection, &[released]);
    network.pass_day();
    network.set_connected(CUSTODIAN, false);
    let editions = [
        network.add_replacement(edition, &[released]),
        network.add_replacement(ContentHash([0; 32]), &[released, waiting]),
    ];
    network.library_mut().outdated_lists.extend(editions);
    network.run_command(|it, disk| it.update_all_files(disk));
    network.set_connected(CUSTODIAN, true);
    network.pass_day();
    network.assert_served(&[released, waiting, editions[0]]);
}

#[test]
fn rename_holds_back_a_collection_that_the_library_does_not_know() {
    let (mut network, [renamed]) = Network::with_waiting_files();
    let edition = network.add_list(FileKind::Collection, &[renamed]);
    network.run_for(2.0);
    network.library_mut().depositor.decisions.remove(&edition);
    network.run_command(|it, disk| it.update_all_files(disk));
    for (name, expected) in [("a.mp3", &[renamed][..]), ("000000.mp3", &[renamed, edition])] {
        network.library_mut().get_file_mut(&renamed).described.file.name = name.into();
        network.set_condition(renamed, Condition::Intact);
        network.pass_day();
        network.assert_served(expected);
    }
}

#[test]
fn collection_that_the_library_does_not_know_follows_the_directory_names_of_its_files() {
    let (mut network, [episode]) = Network::with_waiting_files();
    let edition = network.add_list(FileKind::Collection, &[episode]);
    network.pass_day();
    network.library_mut().depositor.decisions.remove(&edition);
    for (directory, expected) in [("", &[episode][..]), ("radio", &[episode, edition])] {
        network.library_mut().get_file_mut(&episode).described.file.directory = directory.into();
        network.set_condition(episode, Condition::Intact);
        network.assert_served(expected);
    }
}

#[test]
fn catalog_waits_for_a_hidden_file_of_its_own_but_not_for_foreign_ones() {
    let (mut network, [own]) = Network::with_waiting_files();
    let shard = network.add_list(FileKind::Shard, &[own, ContentHash([5; 32])]);
    let catalog = network.add_list(FileKind::Catalog, &[shard]);
    network.run_for(2.0);
    network.set_condition(own, Condition::Deleted);
    network.pass_day();
    network.assert_served(&[]);
    assert_eq!(network.depositor().list_catalog_blocking_hashes(network.library()), [own]);
    network.withdraw_file(own);
    network.pass_day();
    network.assert_served(&[]);
    assert!(matches!(network.set_custodian(None), Err(ChoiceError::WithheldEdition(..))));

    network.library_mut().depositor.decisions.insert(shard, Decision::Superseded);
    let new_shard = network.add_list(FileKind::Shard, &[ContentHash([5; 32])]);
    let new_catalog = network.add_list(FileKind::Catalog, &[new_shard]);
    network.pass_day();
    network.assert_served(&[new_shard, new_catalog]);
    assert!(!network.has_copy(&shard) && !network.has_copy(&catalog));
}

#[test]
fn collection_waits_for_a_file_that_exceeds_the_quota() {
    let (mut network, [small]) = Network::with_waiting_files();
    network.accept_deposit(CUSTODIAN, 200_000);
    let large = network.add_recording("large", 200_000);
    let edition = network.add_list(FileKind::Collection, &[small, large]);
    network.run_command(|it, disk| it.release_files(disk)).unwrap();
    network.pass_day();
    network.assert_served(&[small]);
    assert_eq!(network.depositor().get_state(), SessionState::Refused(Refusal::QuotaExceeded));
    network.accept_deposit(CUSTODIAN, 400_000);
    network.run_for(3.0);
    network.assert_served(&[small, large, edition]);
}

#[test]
fn excluded_collection_returns_after_a_restore_and_survives_an_emptied_custodian() {
    let (mut network, [episode]) = Network::with_waiting_files();
    let edition = network.add_list(FileKind::Collection, &[episode]);
    network.pass_day();
    for (decision, expected) in
        [(Decision::Excluded, &[episode][..]), (Decision::Accepted, &[episode, edition])]
    {
        let state = &mut network.library_mut().depositor;
        state.decisions.insert(edition, decision);
        state.records.clear();
        state.header.prepare_restore();
        network.restart_node(DEPOSITOR);
        network.set_connected(CUSTODIAN, true);
        network.run_for(3.0);
        network.assert_served(expected);
    }
    network.nodes[CUSTODIAN].disk = Default::default();
    network.restart_node(CUSTODIAN);
    network.accept_deposit(CUSTODIAN, u64::MAX);
    network.set_connected(CUSTODIAN, true);
    network.run_for(3.0);
    network.assert_served(&[episode, edition]);
}

#[test]
fn restored_depositor_gets_locations_and_members_back() {
    let (mut network, [episode]) = Network::with_waiting_files();
    // The row of this edition exceeds one message.
    let mut members =
        Vec::from_iter((0..3000_u32).map(|it| ContentHash::from_content(&it.to_le_bytes())));
    members.push(episode);
    let edition = network.add_list(FileKind::Collection, &members);
    network.run_for(5.0);
    let state = &mut network.library_mut().depositor;
    state.decisions.clear();
    state.records.clear();
    state.header.prepare_restore();
    network.restart_node(DEPOSITOR);
    assert!(matches!(network.set_custodian(None), Err(ChoiceError::ListLost)));
    network.set_connected(CUSTODIAN, true);
    network.run_for(5.0);
    assert!(matches!(network.set_custodian(None), Err(ChoiceError::MissingFiles(2))));
    assert_eq!(
        network.depositor().get_location(&episode),
        Some(format!("{HOME_DIRECTORY}0").into())
    );
    assert_eq!(ContentHash::from_content(&network.recover_first_chunk(episode)), episode);
    assert!(network.has_copy(&edition));
    network.withdraw_file(episode);
    network.run_for(1.0);
    assert!(!network.has_copy(&edition));
}

#[test]
fn file_that_is_shared_again_after_a_restore_waits_behind_the_others() {
    let (mut network, [first, second]) = Network::with_waiting_files();
    network.library_mut().depositor.records.clear();
    network.restart_node(DEPOSITOR);
    network.withdraw_file(first);
    network.library_mut().depositor.decisions.insert(first, Decision::Accepted);
    network.run_command(|it, disk| it.readmit_files(disk, &[first])).unwrap();
    network.set_connected(CUSTODIAN, true);
    network.pass_day();
    network.assert_served(&[second]);
    network.pass_day();
    network.assert_served(&[first, second]);
}

#[test]
fn withdrawal_of_a_kept_copy_beats_an_old_library_until_a_command_names_the_file() {
    let (mut network, [hash]) = Network::with_waiting_files();
    network.pass_day();
    let restore_state = |network: &mut Network, state| {
        network.library_mut().depositor = state;
        network.restart_node(DEPOSITOR);
        network.set_connected(CUSTODIAN, true);
        network.pass_day();
    };
    let old_state = network.library().depositor.clone();
    network.run_command(|it, disk| it.withhold_files(disk, &[hash])).unwrap();
    network.run_for(1.0);
    let withdrawn_state = network.library().depositor.clone();
    restore_state(&mut network, old_state);
    network.assert_served(&[]);
    assert!(network.has_copy(&hash));
    assert_eq!(Vec::from_iter(network.depositor().iter_withdrawn_offers()), [hash]);

    network.run_command(|it, disk| it.readmit_files(disk, &[hash])).unwrap();
    network.run_for(5.0);
    network.assert_served(&[hash]);
    restore_state(&mut network, withdrawn_state);
    network.assert_served(&[hash]);
}

#[test]
fn tombstone_beats_an_old_library_until_a_command_names_the_file() {
    let (mut network, [hash]) = Network::with_waiting_files();
    network.pass_day();
    let old_state = network.library().depositor.clone();
    network.withdraw_file(hash);
    network.run_for(1.0);
    network.library_mut().depositor = old_state;
    network.restart_node(DEPOSITOR);
    network.set_connected(CUSTODIAN, true);
    network.pass_day();
    assert!(!network.has_copy(&hash));
    assert_eq!(network.depositor().iter_files().next().unwrap().state, FileState::Withdrawn);
    assert!(matches!(network.set_custodian(None), Err(ChoiceError::WithdrawnFile(_))));
    network.run_command(|it, disk| it.readmit_files(disk, &[hash])).unwrap();
    network.run_for(2.0);
    network.assert_served(&[]);
    network.pass_day();
    network.assert_served(&[hash]);
}

#[test]
fn jumps_of_one_clock_release_nothing_and_pause_nothing() {
    let (mut network, _) = Network::with_waiting_files::<10>();
    for (day_count, error_days) in [20, 21, -400, -1].into_iter().enumerate() {
        for index in [CUSTODIAN, DEPOSITOR] {
            for error_days in [error_days, 0] {
                network.nodes[index].clock_error_s = error_days * DAY_S;
                network.run_for(11.0);
                assert_eq!(network.count_served_files(), day_count, "{index}, {error_days}");
            }
        }
        network.pass_day();
        assert_eq!(network.count_served_files(), day_count + 1);
    }
}

#[test]
fn clock_that_stays_wrong_releases_one_batch_a_day_and_its_correction_none() {
    for error_s in [-30 * DAY_S, -3600, 3600, 30 * DAY_S] {
        let (mut network, _) = Network::with_waiting_files::<10>();
        network.nodes[CUSTODIAN].clock_error_s = error_s;
        network.run_for(11.0);
        (0..3).for_each(|_| network.pass_day());
        assert_eq!(network.count_served_files(), 3, "{error_s}");
        network.set_clock_error(0);
        assert_eq!(network.count_served_files(), 3, "{error_s}");
        network.pass_day();
        assert_eq!(network.count_served_files(), 4, "{error_s}");
    }
}

#[test]
fn old_custodian_repeats_no_batch_and_waits_for_withdrawals() {
    let (mut network, [first, second, third]) = Network::with_waiting_files();
    let old_state = network.nodes[CUSTODIAN].disk.custodian.clone();
    network.pass_day();
    network.nodes[CUSTODIAN].disk.custodian = old_state;
    network.restart_node(CUSTODIAN);
    network.set_connected(CUSTODIAN, true);
    network.run_for(60.0);
    network.assert_served(&[first]);

    network.set_connected(CUSTODIAN, false);
    network.withdraw_file(second);
    network.skipped_s += DAY_S;
    network.restart_node(CUSTODIAN);
    network.run_for(25.0);
    network.assert_served(&[first]);
    network.set_connected(CUSTODIAN, true);
    network.pass_day();
    network.pass_day();
    network.assert_served(&[first, third]);
}

#[test]
fn full_custodian_stops_serving_a_hidden_file_and_confirms_nothing() {
    let (mut network, [hash]) = Network::with_waiting_files();
    network.pass_day();
    network.nodes[CUSTODIAN].disk.is_full = true;
    network.set_condition(hash, Condition::Deleted);
    network.assert_served(&[]);
    assert_eq!(network.depositor().get_progress().pending_change_count, 1);
    assert_eq!(ContentHash::from_content(&network.recover_first_chunk(hash)), hash);
}

#[test]
fn stop_ends_the_serving_at_once_and_keeps_the_copy_of_a_damaged_file() {
    let (mut network, hashes) = Network::with_waiting_files::<200>();
    network.run_command(|it, disk| it.release_files(disk)).unwrap();
    network.run_for(5.0);
    assert_eq!(network.count_served_files(), 200);
    network.set_condition(hashes[7], Condition::Damaged);
    network.set_custodian(None).unwrap();
    network.run_for(0.2);
    network.assert_served(&[]);
    network.run_for(5.0);
    assert_eq!(Vec::from_iter(network.nodes[CUSTODIAN].disk.copies.keys().copied()), [hashes[7]]);
    let get_state = |network: &Network| network.depositor().get_former_state(get_link(CUSTODIAN));
    assert_eq!(get_state(&network), Some(FormerState::HasUnknownFiles));
    assert_eq!(ContentHash::from_content(&network.recover_first_chunk(hashes[7])), hashes[7]);
    network.set_condition(hashes[7], Condition::Deleted);
    network.set_condition(hashes[7], Condition::Intact);
    assert_eq!(get_state(&network), Some(FormerState::Ended));
    assert!(network.nodes[CUSTODIAN].disk.custodian.account.is_none());
}

#[test]
fn file_that_is_lost_after_its_hashing_is_kept_if_the_link_broke_meanwhile() {
    let (mut network, [hash]) = Network::with_waiting_files();
    network.set_custodian(None).unwrap();
    while network.depositor().get_file(&hash).is_some() {
        network.run_for(0.01);
    }
    network.set_connected(CUSTODIAN, false);
    network.set_condition(hash, Condition::Deleted);
    network.set_connected(CUSTODIAN, true);
    network.run_for(5.0);
    assert!(network.has_copy(&hash));
    assert_eq!(network.depositor().list_missing_hashes(), [hash]);
}

#[test]
fn update_for_a_state_without_a_copy_does_not_apply_after_the_copy_has_returned() {
    let (mut network, []) = Network::with_waiting_files();
    network.nodes[CUSTODIAN].disk.are_copies_absent = true;
    network.nodes[CUSTODIAN].disk.have_copies_changed = true;
    let hash = network.add_recording("a", 100);
    network.run_for(20.0);
    // The custodian finds a copy while the depositor, which knows of none, ends the entry.
    network.nodes[CUSTODIAN].disk.are_copies_absent = false;
    network.library_mut().get_file_mut(&hash).condition = Condition::Deleted;
    network.run_command(|it, disk| it.update_files(disk, &[hash]));
    network.run_for(20.0);
    network.delay = Duration::from_secs(20);
    network.set_custodian(None).unwrap();
    while network.depositor().get_file(&hash).is_some() {
        network.run_for(0.01);
    }
    let copy = network.library().get_file(&hash).to_copy();
    network.nodes[CUSTODIAN].disk.copies.insert(hash, copy);
    network.nodes[CUSTODIAN].disk.have_copies_changed = true;
    network.run_for(600.0);
    assert!(network.has_copy(&hash));
}

#[test]
fn stop_that_the_custodian_could_not_save_can_be_undone() {
    let (mut network, [hash]) = Network::with_waiting_files();
    network.pass_day();
    network.nodes[CUSTODIAN].disk.is_full = true;
    network.set_custodian(None).unwrap();
    network.run_for(1.0);
    network.assert_served(&[]);
    network.set_custodian(Some(CUSTODIAN)).unwrap();
    network.nodes[CUSTODIAN].disk.is_full = false;
    network.run_for(40.0);
    network.assert_served(&[hash]);
}

#[test]
fn custodian_that_is_no_entry_gets_only_withdrawals() {
    let (mut network, [old]) = Network::with_waiting_files();
    network.send_input(DEPOSITOR, get_link(CUSTODIAN), InputKind::Entry { is_entry: false });
    network.add_recording("new", 100);
    network.withdraw_file(old);
    network.run_for(5.0);
    let disk = &network.nodes[CUSTODIAN].disk;
    assert_eq!((disk.copies.len(), disk.custodian.rows.len()), (0, 1));
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Role {
    Entry,
    NoEntry,
    Former,
}

/// Returns the lengths of the depositor's messages after a custodian with `role` claims a copy that it
/// never got: that of the offered, deleted, withdrawn or foreign file, by `claimed_index`.
fn measure_reaction_to_claim(role: Role, claimed_index: usize) -> Vec<usize> {
    let (mut network, [deposited]) = Network::with_waiting_files();
    // A former custodian keeps its deposit while it has the only intact copy of a file.
    network.set_condition(deposited, Condition::Damaged);
    network.set_connected(CUSTODIAN, false);
    let [offered, deleted, withdrawn] = ["a", "b", "c"].map(|it| network.add_recording(it, 100));
    network.set_condition(deleted, Condition::Deleted);
    network.withdraw_file(withdrawn);
    let foreign = network.library_mut().add_file(FileKind::Recording, "d", 100, &[]);
    network.library_mut().depositor.decisions.remove(&foreign);
    match role {
        Role::Entry => {}
        Role::NoEntry => {
            network.send_input(DEPOSITOR, get_link(CUSTODIAN), InputKind::Entry { is_entry: false })
        }
        Role::Former => network.set_custodian(None).unwrap(),
    }
    let hash = [offered, deleted, withdrawn, foreign][claimed_index];
    let copy = network.library().get_file(&hash).to_copy();
    network.nodes[CUSTODIAN].disk.copies.insert(hash, copy);
    network.nodes[CUSTODIAN].disk.have_copies_changed = true;
    network.run_for(20.0);
    network.sent_messages.clear();
    network.set_connected(CUSTODIAN, true);
    network.run_for(20.0);
    network.withdraw_file(hash);
    network.run_for(20.0);
    assert!(network.has_copy(&hash), "{role:?} deletes the claimed copy {claimed_index}");
    network.sent_messages.iter().map(Vec::len).collect()
}

#[test]
fn claim_of_a_copy_does_not_tell_whether_the_library_has_or_has_withdrawn_the_file() {
    for (role, first_index) in [(Role::Former, 0), (Role::NoEntry, 0), (Role::Entry, 2)] {
        let expected_lengths = measure_reaction_to_claim(role, 3);
        for index in first_index..3 {
            assert_eq!(
                measure_reaction_to_claim(role, index),
                expected_lengths,
                "{role:?} {index}"
            );
        }
    }
}

#[test]
fn declined_request_is_shown_again_only_after_a_command() {
    let mut network = Network::new(0);
    let count_requests = |network: &mut Network| {
        network.set_connected(CUSTODIAN, true);
        network.run_for(1.0);
        network.nodes[CUSTODIAN].deposits.custodian.iter_requesting_links().count()
    };
    network.set_custodian(Some(CUSTODIAN)).unwrap();
    assert_eq!(count_requests(&mut network), 1);
    let node = &mut network.nodes[CUSTODIAN];
    assert!(node.deposits.custodian.decline_request(&mut node.disk, get_link(CUSTODIAN)).unwrap());
    network.set_connected(CUSTODIAN, false);
    assert_eq!(count_requests(&mut network), 0);
    assert_eq!(network.depositor().get_state(), SessionState::Refused(Refusal::Declined));
    network.set_custodian(Some(CUSTODIAN)).unwrap();
    assert_eq!(count_requests(&mut network), 1);
    network.set_custodian(None).unwrap();
    assert_eq!(count_requests(&mut network), 0);
}

#[test]
fn depositor_accepts_no_row_that_its_custodian_has_altered() {
    let (mut network, [hash]) = Network::with_waiting_files();
    for row in network.nodes[CUSTODIAN].disk.custodian.rows.values_mut() {
        *row = row.replace(".mp3", ".ogg");
    }
    network.restart_node(CUSTODIAN);
    let state = &mut network.library_mut().depositor;
    state.records.clear();
    state.decisions.clear();
    network.restart_node(DEPOSITOR);
    network.set_connected(CUSTODIAN, true);
    network.run_for(5.0);
    assert_eq!(network.depositor().get_state(), SessionState::Refused(Refusal::InvalidRequest));
    assert_eq!(network.depositor().get_file(&hash), None);
}

#[test]
fn file_is_stored_only_with_all_of_its_content_and_its_true_size() {
    // The first changes a chunk, and the second turns each message of chunks into padding.
    let alterations: [fn(&mut [u8]); 3] = [
        |bytes| {
            if bytes.len() > 1024 {
                bytes[500] ^= 1
            }
        },
        |bytes| {
            if bytes.len() > 1024 {
                bytes[3] = 0
            }
        },
        |bytes| {
            // The entry claims 1,001 bytes, not 1,000.
            if let Some(index) = bytes.windows(3).position(|field| field == [0xe8, 0x07, 0]) {
                bytes[index] += 1;
            }
        },
    ];
    for alter_message in alterations {
        let mut network = Network::with_backlog();
        network.alter_message = alter_message;
        let hash = network.add_recording("a", 1000);
        network.run_for(5.0);
        assert_eq!(network.nodes[CUSTODIAN].disk.custodian.rows.len(), 1);
        assert!(!network.has_copy(&hash));
    }
}

#[test]
fn friend_without_the_key_neither_reads_nor_changes_a_deposit() {
    let (mut network, [hash]) = Network::with_waiting_files();
    network.sent_messages.clear();
    network.recover_first_chunk(hash);
    let state = network.nodes[CUSTODIAN].disk.custodian.clone();
    let copies = network.nodes[CUSTODIAN].disk.copies.clone();
    network.withdraw_file(hash);
    network.run_for(1.0);
    network.nodes[CUSTODIAN].disk.custodian = state;
    network.nodes[CUSTODIAN].disk.copies = copies;
    network.restart_node(CUSTODIAN);
    assert_eq!(network.sent_messages.len(), 2);
    for bytes in network.sent_messages.clone() {
        network.send_input(CUSTODIAN, OTHER_LINK, InputKind::Message { bytes, spare_rate: 0.0 });
        let node = &mut network.nodes[CUSTODIAN];
        assert!(node.deposits.poll_output(network.now, &mut node.disk).unwrap().bytes.len() < 10);
    }
    assert!(network.has_copy(&hash));
}

#[test]
fn lower_quota_of_the_mirror_deletes_nothing_and_admits_what_fits() {
    let (mut network, [old]) = Network::with_waiting_files();
    network.nodes[CUSTODIAN].deposits.custodian.set_mirror_quota(1);
    let [large, small] =
        [("large", 100_000), ("small", 100)].map(|(path, size)| network.add_recording(path, size));
    network.run_for(5.0);
    assert_eq!([old, large, small].map(|hash| network.has_copy(&hash)), [true, false, false]);
    network.nodes[CUSTODIAN].deposits.custodian.set_mirror_quota(100_000);
    network.run_for(5.0);
    assert_eq!([old, large, small].map(|hash| network.has_copy(&hash)), [true, false, true]);
}

#[test]
fn transfer_starts_after_the_acceptance_and_takes_a_quarter_of_the_spare_rate() {
    let mut network = Network::new(0);
    network.add_recording("a", 1000 * CHUNK_LEN);
    network.set_custodian(Some(CUSTODIAN)).unwrap();
    network.set_connected(CUSTODIAN, true);
    network.run_for(600.0);
    // Only a notice and hellos, each of which has the key in 64 digits.
    assert!(network.sent_messages.iter().all(|bytes| bytes.len() < 80));
    assert!(network.sent_messages.len() <= 3);
    network.accept_deposit(CUSTODIAN, u64::MAX);
    network.run_for(40.0);
    let rate = (network.nodes[CUSTODIAN].disk.written_chunk_count * CHUNK_LEN) as f64 / 40.0;
    assert!((0.24..0.251).contains(&(rate / network.spare_rate)), "{rate}");
}

#[test]
fn file_is_released_if_its_withdrawal_has_not_reached_the_custodian_which_the_status_shows() {
    let (mut network, [hash]) = Network::with_waiting_files();
    network.set_connected(CUSTODIAN, false);
    network.withdraw_file(hash);
    network.pass_day();
    network.assert_served(&[hash]);
    assert_eq!(network.depositor().get_progress().withdrawal_count, 1);
}

#[test]
fn malformed_messages_change_nothing() {
    let (mut network, [hash]) = Network::with_waiting_files();
    network.pass_day();
    for seed in 0..5000_u32 {
        let digest = ContentHash::from_content(&seed.to_le_bytes()).0;
        let mut bytes = vec![0xe0, digest[0] % 2, digest[1] % 4, digest[2] % 24];
        bytes.extend(digest[3..].iter().map(|byte| byte >> (digest[31] % 8)));
        for index in [DEPOSITOR, CUSTODIAN] {
            let kind = InputKind::Message { bytes: bytes.clone(), spare_rate: 1e6 };
            network.send_input(index, get_link(CUSTODIAN), kind);
        }
    }
    network.run_for(60.0);
    network.assert_served(&[hash]);
}

/// Returns a network whose custodian has been upgraded, with a released, a waiting and a withheld file.
fn create_upgraded_custodian() -> (Network, [ContentHash; 3]) {
    let mut network = Network::new(0);
    let hashes = ["a", "b", "c"].map(|path| network.add_recording(path, 100));
    let copies = hashes.map(|hash| network.library().get_file(&hash).to_copy());
    let states = [FileState::Released, FileState::Waiting, FileState::Withheld];
    let imported =
        copies.iter().zip(states).map(|(it, state)| ImportedCopy { file: it.file.clone(), state });
    let (account, rows) = import_account(u64::MAX, DAILY, imported.collect());
    let disk = &mut network.nodes[CUSTODIAN].disk;
    let rows = Vec::from_iter(rows.iter().map(|row| (row.key(), Some(row))));
    disk.save_account(get_key(CUSTODIAN).to_id(), &account, &rows).unwrap();
    disk.copies = hashes.into_iter().zip(copies).collect();
    network.restart_node(CUSTODIAN);
    network.pass_day();
    network.assert_served(&hashes[..1]);
    (network, hashes)
}

fn upgrade_depositor(
    network: &mut Network,
    files: Vec<ImportedFile>,
    withdrawn_hashes: Vec<ContentHash>,
) {
    let deposit = ImportedDeposit {
        custodian: create_custodian_link(CUSTODIAN),
        role: ImportedRole::Current,
        has_backlog: false,
        was_accepted: true,
        is_list_lost: false,
        is_padding: false,
        files,
        withdrawn_hashes,
    };
    let (header, records) = import_depositor(&SECRET, DAILY, vec![deposit]);
    let records = Vec::from_iter(records.iter().map(|(id, record)| (*id, record)));
    network.library_mut().save_depositor(&header, &records).unwrap();
    network.restart_node(DEPOSITOR);
}

#[test]
fn upgraded_custodian_releases_nothing_until_its_user_resumes() {
    let (mut network, [released, waiting, _]) = create_upgraded_custodian();
    let node = &mut network.nodes[CUSTODIAN];
    assert!(node.deposits.custodian.list_deposits()[0].is_paused);
    node.deposits.custodian.resume_releases(&mut node.disk, get_key(CUSTODIAN).to_id()).unwrap();
    network.pass_day();
    network.pass_day();
    network.assert_served(&[released, waiting]);
}

#[test]
fn first_manifest_hides_unknown_copies_and_deletes_withdrawn_ones() {
    let (mut network, [released, waiting, withheld]) = create_upgraded_custodian();
    let file = network.library().get_file(&waiting).described.clone();
    network.library_mut().depositor.decisions.retain(|hash, _| *hash == waiting);
    let file =
        ImportedFile { file, state: FileState::Waiting, was_released: false, is_pinned: false };
    upgrade_depositor(&mut network, vec![file], vec![withheld]);
    network.set_connected(CUSTODIAN, true);
    network.run_for(5.0);
    network.assert_served(&[]);
    assert_eq!(network.depositor().list_missing_hashes(), [released]);
    assert!(!network.has_copy(&withheld));
    assert_eq!(network.recover_first_chunk(released).len(), 100);
    assert!(matches!(network.set_custodian(None), Err(ChoiceError::MissingFiles(1))));
    assert!(network.run_command(|it, disk| it.set_pinned(disk, &released, true)).unwrap());
    network.run_for(2.0);
    network.assert_served(&[released]);
    network.pass_day();
    network.assert_served(&[released, waiting]);
    assert_eq!(network.nodes[CUSTODIAN].disk.written_chunk_count, 0);
}

#[test]
fn unknown_copy_keeps_its_release_when_it_is_shared_and_is_deleted_when_it_is_given_up() {
    let (mut network, [released, waiting, withheld]) = create_upgraded_custodian();
    network.library_mut().depositor.decisions.clear();
    upgrade_depositor(&mut network, Vec::new(), Vec::new());
    network.set_connected(CUSTODIAN, true);
    network.run_for(5.0);
    network.library_mut().depositor.decisions.insert(released, Decision::Accepted);
    network.set_condition(released, Condition::Intact);
    network.assert_served(&[released]);
    let missing_hashes = network.depositor().list_missing_hashes();
    assert_eq!(BTreeSet::from_iter(&missing_hashes), BTreeSet::from([&waiting, &withheld]));
    network.run_command(|it, disk| it.remove_files(disk, &missing_hashes)).unwrap();
    network.run_for(2.0);
    assert_eq!(Vec::from_iter(network.nodes[CUSTODIAN].disk.copies.keys()), [&released]);
    assert_eq!(network.depositor().get_state(), SessionState::Complete);
}

#[test]
fn friend_with_the_old_protocol_is_outdated_and_a_withdrawal_stays_pending() {
    let mut network = Network::new(0);
    upgrade_depositor(&mut network, Vec::new(), vec![ContentHash([1; 32])]);
    let link = get_link(CUSTODIAN);
    // The notice of an old custodian, and the start of an old depositor's hello.
    for (index, bytes) in [(DEPOSITOR, vec![0xc0, 1, 0]), (CUSTODIAN, vec![0xc1, 0, 0])] {
        network.send_input(index, link, InputKind::Up { connection: 0 });
        network.send_input(index, link, InputKind::Message { bytes, spare_rate: 1e6 });
    }
    assert!(network.nodes[CUSTODIAN].deposits.custodian.is_outdated(link));
    assert_eq!(network.depositor().list_outdated_links(), [link]);
    let progress = network.depositor().get_progress();
    assert_eq!((progress.state, progress.withdrawal_count), (SessionState::Outdated, 1));
}

#[test]
fn small_files_cross_at_200_a_second_and_one_change_costs_one_row() {
    const FILE_COUNT: usize = 5000;
    let mut network = Network::with_backlog();
    network.spare_rate = 50e6 / 8.0;
    network.run_command(|it, disk| it.set_schedule(disk, DAILY)).unwrap();
    for index in 0..FILE_COUNT {
        network.library_mut().add_file(FileKind::Recording, &index.to_string(), 1000, &[]);
    }
    network.run_command(|it, disk| it.update_all_files(disk));
    let started_at = network.now;
    while network.nodes[CUSTODIAN].disk.copies.len() < FILE_COUNT {
        network.run_for(0.1);
        assert!(network.now - started_at < Duration::from_secs(FILE_COUNT as u64 / 200));
    }
    println!("{FILE_COUNT} files took {:?}", network.now - started_at);
    network.run_for(1.0);

    // A release while the depositor is away, restarts, an addition and a withdrawal.
    network.set_connected(CUSTODIAN, false);
    network.nodes.iter_mut().for_each(|node| node.disk.written_row_count = 0);
    network.sent_messages.clear();
    network.received_bytes = 0;
    network.pass_day();
    network.restart_node(CUSTODIAN);
    network.restart_node(DEPOSITOR);
    network.set_connected(CUSTODIAN, true);
    network.add_recording("new", 1000);
    network.withdraw_file(network.library().files[9].get_hash());
    network.run_for(60.0);
    assert_eq!(network.depositor().get_progress().released.file_count, 1);
    assert_eq!(network.depositor().get_state(), SessionState::Complete);
    assert!(network.nodes.iter().all(|node| node.disk.written_row_count < 10));
    assert!(network.sent_messages.len() < 10 && network.received_bytes < 2000);
}

#[test]
fn padding_continues_the_rate_of_a_transfer_across_a_restart_and_ends() {
    let mut network = Network::with_backlog();
    network.is_metered = false;
    network.spare_rate = 0.0;
    [DEPOSITOR, CUSTODIAN].into_iter().for_each(|index| network.restart_node(index));
    network.set_connected(CUSTODIAN, true);
    let hash = network.add_recording("a", 100 * CHUNK_LEN);
    let measure_bytes = |network: &mut Network| {
        network.sent_messages.clear();
        network.run_for(120.0);
        let lens = network.sent_messages.iter().map(Vec::len).filter(|&len| len > 1024);
        assert!(BTreeSet::from_iter(lens.clone()).len() <= 1, "long messages have several lengths");
        lens.sum::<usize>()
    };
    let transfer_bytes = measure_bytes(&mut network);
    network.assert_served(&[]);
    let release_bytes = measure_bytes(&mut network);
    network.assert_served(&[hash]);
    network.restart_node(DEPOSITOR);
    network.set_connected(CUSTODIAN, true);
    let padding_bytes = measure_bytes(&mut network);
    for bytes in [release_bytes, padding_bytes] {
        assert!(
            bytes.abs_diff(transfer_bytes) < transfer_bytes / 40,
            "{bytes} and {transfer_bytes}"
        );
    }
    while network.depositor().get_progress().is_padding {
        network.run_for(600.0);
        assert!(network.now - Time::ZERO < Duration::from_secs(13 * 3600));
    }
    assert_eq!(measure_bytes(&mut network), 0);
    assert_eq!(network.nodes[CUSTODIAN].disk.written_chunk_count, 100);
}

#[test]
fn metered_custodian_gets_no_padding() {
    let mut network = Network::with_backlog();
    network.nodes[DEPOSITOR].deposits.set_metered(false);
    let hash = network.add_recording("a", 100);
    network.run_for(60.0);
    network.assert_served(&[hash]);
    assert_eq!(network.sent_messages.iter().filter(|bytes| bytes.len() > 1024).count(), 1);
}
