//! What a custodian does by itself after a fault, while its depositor stays offline.

use super::*;

#[test]
fn deposit_is_served_again_when_the_full_disk_has_space() {
    let (mut network, hash) = Network::with_released_backlog();
    network.nodes[CUSTODIAN].disk.is_full = true;
    network.add_recording("later", 100);
    network.run_for(5.0);
    assert!(network.nodes[CUSTODIAN].disk.has_failed_save);
    network.set_connected(CUSTODIAN, false);
    network.nodes[CUSTODIAN].disk.is_full = false;
    network.run_for(11.0);
    assert!(!network.nodes[CUSTODIAN].disk.has_failed_save);
    assert!(network.nodes[CUSTODIAN].deposits.custodian.list_deposits()[0].is_available);
    network.assert_served(&[hash]);
}

#[test]
fn hidden_file_stays_hidden_after_an_unsaved_update_or_with_an_older_state() {
    for is_full in [false, true] {
        let (mut network, [hidden, other]) = Network::with_waiting_files();
        network.run_command(|it, disk| it.release_files(disk)).unwrap();
        network.run_for(5.0);
        let old_state = network.nodes[CUSTODIAN].disk.custodian.clone();
        network.nodes[CUSTODIAN].disk.is_full = is_full;
        network.run_command(|it, disk| it.withhold_files(disk, &[hidden])).unwrap();
        network.run_for(5.0);
        network.nodes[CUSTODIAN].disk.is_full = false;
        network.nodes[CUSTODIAN].disk.custodian = old_state;
        network.restart_node(CUSTODIAN);
        network.run_for(60.0);
        network.assert_served(&[other]);

        network.run_command(|it, disk| it.readmit_files(disk, &[hidden])).unwrap();
        network.set_connected(CUSTODIAN, true);
        network.run_for(5.0);
        network.restart_node(CUSTODIAN);
        network.assert_served(&[hidden, other]);
    }
}

#[test]
fn withdrawn_copy_is_deleted_when_its_disk_returns() {
    let (mut network, hash) = Network::with_released_backlog();
    network.nodes[CUSTODIAN].disk.are_copies_absent = true;
    network.restart_and_connect(CUSTODIAN);
    network.withdraw_file(hash);
    network.run_for(5.0);
    assert_eq!(network.depositor().get_progress().withdrawal_count, 0);
    network.restart_node(CUSTODIAN);
    network.nodes[CUSTODIAN].disk.are_copies_absent = false;
    network.run_for(11.0);
    assert!(!network.has_copy(&hash));
    let rows = &network.nodes[CUSTODIAN].disk.custodian.rows;
    assert!(rows.values().all(|row| !row.contains(&hash.to_string())));
}

#[test]
fn partial_copy_resumes_behind_a_file_that_is_refused() {
    let (mut network, []) = Network::with_waiting_files();
    network.accept_deposit(CUSTODIAN, 400 * CHUNK_LEN as u64);
    network.add_recording("refused", 600 * CHUNK_LEN);
    let hash = network.add_recording("next", 300 * CHUNK_LEN);
    for chunk_count in [100, 200] {
        network.run_until(|it| it.nodes[CUSTODIAN].disk.written_chunk_count >= chunk_count);
        network.restart_and_connect(DEPOSITOR);
    }
    network.run_until(|network| network.has_copy(&hash));
    assert_eq!(network.nodes[CUSTODIAN].disk.written_chunk_count, 300);
}

#[test]
fn unconfirmed_withdrawal_in_a_backup_deletes_no_copy_that_was_shared_again() {
    let (mut network, hash) = Network::with_released_backlog();
    network.set_connected(CUSTODIAN, false);
    network.withdraw_file(hash);
    let mut backup = network.library().depositor.clone();
    backup.header.prepare_restore();
    network.set_connected(CUSTODIAN, true);
    network.run_for(5.0);
    network.library_mut().depositor.decisions.insert(hash, Decision::Accepted);
    network.run_command(|it, disk| it.readmit_files(disk, &[hash])).unwrap();
    network.run_command(|it, disk| it.release_files(disk)).unwrap();
    network.run_for(5.0);
    network.assert_served(&[hash]);

    network.library_mut().depositor = backup;
    network.restart_and_connect(DEPOSITOR);
    network.run_for(20.0);
    network.assert_served(&[]);
    assert_eq!(network.depositor().list_missing_hashes(), [hash]);
    assert!(network.has_copy(&hash));
}

#[test]
#[should_panic(expected = "known issue: the custodian releases")]
fn known_issue_offline_custodian_releases_a_withdrawn_file() {
    let (mut network, [hash]) = Network::with_waiting_files();
    network.set_connected(CUSTODIAN, false);
    network.withdraw_file(hash);
    network.pass_day();
    assert_eq!(network.count_served_files(), 0, "known issue: the custodian releases the file");
}

/// Withdraws a released file, and restores the custodian's whole disk from before that.
fn withdraw_and_restore_custodian(network: &mut Network, hash: ContentHash) {
    let disk = &network.nodes[CUSTODIAN].disk;
    let image = (disk.custodian.clone(), disk.copies.clone());
    network.withdraw_file(hash);
    network.run_for(5.0);
    network.assert_served(&[]);
    let disk = &mut network.nodes[CUSTODIAN].disk;
    (disk.custodian, disk.copies) = image;
    network.restart_node(CUSTODIAN);
}

#[test]
#[should_panic(expected = "known issue: the old disk serves")]
fn known_issue_old_disk_of_a_custodian_serves_a_withdrawn_file() {
    let (mut network, hash) = Network::with_released_backlog();
    withdraw_and_restore_custodian(&mut network, hash);
    network.run_for(60.0);
    assert_eq!(network.count_served_files(), 0, "known issue: the old disk serves the file");
}

#[test]
#[should_panic(expected = "known issue: the withdrawal is undone")]
fn known_issue_old_disks_on_both_sides_undo_a_withdrawal() {
    let (mut network, hash) = Network::with_released_backlog();
    let old_state = network.library().depositor.clone();
    withdraw_and_restore_custodian(&mut network, hash);
    network.library_mut().depositor = old_state;
    network.restart_and_connect(DEPOSITOR);
    network.run_for(60.0);
    assert_eq!(network.count_served_files(), 0, "known issue: the withdrawal is undone");
}
