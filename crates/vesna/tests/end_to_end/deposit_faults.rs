//! Deposits whose nodes lose files or change friends.

use std::fs;

use serde_json::json;

use crate::backup::{export_to_new_home, import_and_run};
use crate::deposits::{get_status, search_names, start_deposit, wait_for_deposit};
use crate::downloads::has_trace;
use crate::harness::{TestNode, start_line, wait_until};

/// Deposits episode 1, which is released, and episode 2, which waits.
fn deposit_episodes(publisher: &TestNode, custodian: &TestNode) {
    start_deposit(publisher, custodian);
    publisher.share_file("Эфир 1.mp3", b"first");
    wait_for_deposit(publisher, "complete", [0, 0, 1, 0]);
    publisher.share_file("Эфир 2.mp3", b"second");
    wait_for_deposit(publisher, "complete", [0, 1, 1, 0]);
}

fn wait_for_state(publisher: &TestNode, state: &str) {
    wait_until(|| get_status(publisher)["own"]["state"] == state);
}

#[test]
fn stop_with_a_lost_ledger_deletes_no_only_copy() {
    let [mut publisher, mut custodian] = start_line();
    deposit_episodes(&publisher, &custodian);
    custodian.kill();
    publisher.kill();
    publisher.write_file("data/ledger.vesna", b"damaged");
    fs::remove_dir_all(publisher.resolve_path("radio")).unwrap();
    publisher.run(&[]);
    let output = publisher.build_command(&["deposit", "stop"]).output().unwrap();
    assert!(String::from_utf8(output.stderr).unwrap().contains("list of your deposit"));
    custodian.run(&[]);
    // Episode 2 is withheld if the ledger has read the stored index before the first scan ended.
    wait_until(|| {
        let own = &get_status(&publisher)["own"];
        let [queued_count, waiting_count, withheld_count, released_count, missing_count] =
            ["queued", "waiting", "withheld", "released", "missing"]
                .map(|name| own[name]["file_count"].as_u64().unwrap());
        let counts = [queued_count, waiting_count + withheld_count, released_count, missing_count];
        own["state"] == "complete" && counts == [0, 1, 1, 2]
    });
    assert_eq!(get_status(&custodian)["stored"][0]["file_count"], 2);
}

#[test]
fn publisher_that_loses_its_custodian_file_serves_nothing() {
    let [mut publisher, custodian, stranger] = start_line();
    deposit_episodes(&publisher, &custodian);
    publisher.kill();
    for name in ["data/custodian.vesna", "data/custodian.required.vesna"] {
        fs::remove_file(publisher.resolve_path(name)).unwrap();
    }
    publisher.run(&[]);
    publisher.wait_for_friends();
    publisher.wait_for_indexing();
    assert_eq!(search_names(&stranger), ["Эфир 1.mp3"]);
    publisher.kill();
    publisher.write_file("data/custodian.vesna", b"damaged");
    publisher.run(&[]);
    wait_for_deposit(&publisher, "complete", [0, 1, 1, 0]);
}

#[test]
fn deposit_of_a_vanished_publisher_survives_a_damaged_key_and_a_new_passphrase() {
    let [mut publisher, mut custodian, stranger] = start_line();
    deposit_episodes(&publisher, &custodian);
    publisher.kill();
    for name in ["data/deposit-key.vesna", "data/deposit-key-copy.vesna"] {
        custodian.kill();
        custodian.write_file(name, b"damaged");
        custodian.run(&[]);
        assert_eq!(get_status(&custodian)["stored"][0]["file_count"], 2);
    }
    custodian.kill();
    custodian.write_file("passphrase.txt", "пять слов для ключа".as_bytes());
    custodian.expect_success(&["passphrase", "--new-passphrase-file", "passphrase.txt"]);
    custodian.run(&["--passphrase-file", "passphrase.txt"]);
    stranger.expect_success(&["get", &blake3::hash(b"first").to_string(), "--output", "1.mp3"]);
    assert_eq!(search_names(&stranger), ["Эфир 1.mp3"]);
}

#[test]
fn new_custodian_releases_only_what_was_released() {
    let [successor, publisher, custodian, stranger] = &start_line();
    deposit_episodes(publisher, custodian);
    successor.expect_success(&["mirror", "quota", "1"]);
    publisher.expect_success(&["deposit", "request", "previous"]);
    wait_until(|| get_status(successor)["requests"] == json!(["next"]));
    successor.expect_success(&["deposit", "accept", "next", "--quota-gb", "1"]);
    wait_until(|| get_status(custodian)["stored"] == json!([]));
    wait_for_state(publisher, "complete");
    assert_eq!(search_names(stranger), ["Эфир 1.mp3"]);
}

#[test]
fn withdrawal_deletes_the_superseded_edition_that_names_the_file() {
    let [publisher, custodian] = &start_line();
    let create = ["collection", "create", "radio", "--sign", "--title", "Серия"];
    publisher.share_file("Эфир 1.mp3", b"first");
    let hash = publisher.share_file("Эфир личный.mp3", b"memo");
    publisher.expect_success(&create);
    start_deposit(publisher, custodian);
    wait_for_deposit(publisher, "complete", [0, 0, 3, 0]);
    fs::remove_file(publisher.resolve_path("radio/Эфир личный.mp3")).unwrap();
    publisher.expect_success(&create);
    wait_for_deposit(publisher, "complete", [0, 1, 3, 1]);
    publisher.expect_success(&["deposit", "withdraw", &hash]);
    wait_until(|| get_status(publisher)["own"]["withdrawal_count"] == 0);
    assert_eq!(get_status(custodian)["stored"][0]["file_count"], 2);
}

#[test]
fn renewed_friendship_continues_the_deposit_and_ends_it() {
    let [publisher, custodian] = &start_line();
    let renew_friendship = || {
        publisher.expect_success(&["friend", "remove", "next"]);
        custodian.expect_success(&["friend", "remove", "previous"]);
        let code = publisher.expect_success(&["friend", "invite", "next"]);
        custodian.expect_success(&["friend", "accept", "previous", code.trim()]);
        publisher.wait_for_friends();
        publisher.expect_success(&["entry", "add", "next"]);
    };
    deposit_episodes(publisher, custodian);
    renew_friendship();
    publisher.expect_success(&["share", "remove", "radio/Эфир 2.mp3"]);
    publisher.expect_success(&["deposit", "request", "next"]);
    wait_for_deposit(publisher, "complete", [0, 0, 1, 0]);
    assert_eq!(get_status(custodian)["stored"][0]["file_count"], 1);
    wait_until(|| !has_trace(&publisher.resolve_path("data"), "Эфир 2"));

    renew_friendship();
    publisher.expect_success(&["deposit", "stop"]);
    wait_until(|| get_status(publisher)["former_custodians"] == json!([]));
    assert_eq!(get_status(custodian)["stored"], json!([]));
}

#[test]
fn emptied_original_leaves_the_deposited_copy_alone() {
    let [publisher, custodian, stranger] = &start_line();
    deposit_episodes(publisher, custodian);
    publisher.write_file("radio/Эфир 1.mp3", b"");
    publisher.share_file("Эфир 3.mp3", b"third");
    wait_until(|| get_status(publisher)["own"]["waiting"]["file_count"].as_u64() > Some(1));
    wait_for_state(publisher, "complete");
    assert_eq!(search_names(stranger), ["Эфир 1.mp3"]);
}

#[test]
fn removal_of_a_share_whose_disk_is_gone_deletes_no_only_copy() {
    let [publisher, custodian] = &start_line();
    deposit_episodes(publisher, custodian);
    fs::rename(publisher.resolve_path("radio"), publisher.resolve_path("moved")).unwrap();
    // The disk is still there, so the waiting file is withheld.
    wait_for_deposit(publisher, "complete", [0, 0, 1, 2]);
    publisher.expect_failure(&["share", "remove", "radio"], "withdraw --missing");
    publisher.expect_success(&["share", "add", "moved", "--all-files"]);
    let output = publisher.build_command(&["share", "remove", "radio"]).output().unwrap();
    assert!(String::from_utf8(output.stderr).unwrap().contains("until you are both online"));
    wait_for_deposit(publisher, "complete", [0, 1, 1, 0]);
}

#[test]
fn custodian_that_is_only_a_fallback_entry_gets_no_new_file() {
    let [_entry, publisher, custodian] = &start_line();
    deposit_episodes(publisher, custodian);
    publisher.expect_success(&["entry", "add", "previous"]);
    assert_eq!(get_status(publisher)["own"]["state"], "not_entry");
    publisher.share_file("Эфир 3.mp3", b"third");
    wait_for_deposit(publisher, "not_entry", [1, 1, 1, 0]);
    publisher.expect_success(&["entry", "add", "next"]);
    wait_for_deposit(publisher, "complete", [0, 2, 1, 0]);
}

#[test]
fn backup_from_an_undone_stop_does_not_end_the_deposit() {
    let [mut publisher, mut custodian] = start_line();
    deposit_episodes(&publisher, &custodian);
    custodian.kill();
    publisher.expect_success(&["deposit", "stop"]);
    // A stop saves the custodian's address.
    publisher.expect_success(&["stop"]);
    publisher.expect_clean_exit();
    let mut restored = export_to_new_home(&publisher);
    publisher.run(&[]);
    publisher.expect_success(&["deposit", "request", "next"]);
    publisher.kill();
    import_and_run(&mut restored);
    custodian.run(&[]);
    restored.expect_success(&["friend", "restore", "next"]);
    restored.wait_for_friends();
    wait_until(|| get_status(&restored)["former_custodians"] == json!([]));
    restored.expect_success(&["deposit", "request", "next"]);
    restored.share_file("Эфир 2.mp3", b"second");
    assert_eq!(get_status(&custodian)["stored"][0]["file_count"], 2);
    wait_for_deposit(&restored, "complete", [0, 1, 1, 1]);
}

#[cfg(target_os = "linux")]
#[test]
fn withdrawal_works_while_neither_side_can_write() {
    let mut nodes = start_line();
    deposit_episodes(&nodes[0], &nodes[1]);
    for node in &mut nodes {
        node.kill();
        node.run_with_faulty_disk();
    }
    let [publisher, custodian] = &nodes;
    wait_for_deposit(publisher, "complete", [0, 1, 1, 0]);
    custodian.set_writes_failing(true);
    publisher.share_file("Эфир 3.mp3", b"third");
    wait_for_deposit(publisher, "disk_error", [1, 1, 1, 0]);
    publisher.set_writes_failing(true);
    let removal = publisher.build_command(&["share", "remove", "radio/Эфир 1.mp3"]).output();
    assert_eq!(removal.unwrap().status.code(), Some(1), "the withdrawal is not stored");
    wait_until(|| get_status(custodian)["stored"][0]["file_count"] == 1);
    nodes.iter().for_each(|node| node.set_writes_failing(false));
    wait_for_deposit(publisher, "complete", [0, 2, 0, 0]);
}

#[cfg(unix)]
#[test]
fn disk_that_is_mounted_late_does_not_keep_an_old_version_served() {
    let [publisher, mut custodian, stranger] = start_line();
    start_deposit(&publisher, &custodian);
    publisher.share_file("Эфир 1.mp3", b"first");
    wait_for_deposit(&publisher, "complete", [0, 0, 1, 0]);
    custodian.stop_process();
    let [path, absent_path, covered_path] =
        ["data/deposits", "absent", "covered"].map(|name| custodian.resolve_path(name));
    fs::rename(&path, &absent_path).unwrap();
    publisher.share_file("Эфир 1.mp3", b"edited");
    custodian.run(&[]);
    wait_for_deposit(&publisher, "complete", [0, 1, 0, 1]);
    fs::rename(&path, covered_path).unwrap();
    fs::rename(absent_path, path).unwrap();
    wait_until(|| get_status(&publisher)["own"]["withheld"]["file_count"] == 1);
    stranger.wait_for_friends();
    assert_eq!(search_names(&stranger), [""; 0]);
}

#[test]
fn former_custodian_of_a_restored_publisher_withholds_what_was_taken_back_after_the_change() {
    let [current, mut publisher, mut former, stranger] = start_line();
    (1..=3).for_each(|number| _ = publisher.share_file(&format!("Эфир {number}.mp3"), &[number]));
    start_deposit(&publisher, &former);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 0]);
    former.stop_process();
    current.expect_success(&["mirror", "quota", "1"]);
    publisher.expect_success(&["deposit", "request", "previous"]);
    wait_until(|| get_status(&current)["requests"] == json!(["next"]));
    current.expect_success(&["deposit", "accept", "next", "--quota-gb", "0.5"]);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 0]);
    publisher.expect_success(&["share", "remove", "radio/Эфир 1.mp3"]);
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 0]);
    publisher.stop_process();

    let mut restored = export_to_new_home(&publisher);
    import_and_run(&mut restored);
    former.run(&[]);
    for name in ["previous", "next"] {
        restored.expect_success(&["friend", "restore", name]);
    }
    wait_for_deposit(&restored, "complete", [0, 0, 2, 2]);
    wait_until(|| get_status(&restored)["former_custodians_with_unknown_files"] == json!(["next"]));
    restored.expect_success(&["deposit", "withdraw", &blake3::hash(&[2]).to_hex()]);
    wait_until(|| search_names(&stranger) == ["Эфир 3.mp3"]);
}

#[cfg(target_os = "linux")]
#[test]
fn retractions_that_were_confirmed_without_the_disk_apply_when_it_returns() {
    let [mut publisher, mut custodian, stranger] = start_line();
    (1..=3).for_each(|number| _ = publisher.share_file(&format!("Эфир {number}.mp3"), &[number]));
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 0]);
    run_without_deposit_disk(&mut custodian, || {
        publisher.expect_success(&["share", "remove", "radio/Эфир 1.mp3"]);
        wait_for_deposit(&publisher, "complete", [0, 0, 2, 0]);
        publisher.share_file("Эфир 2.mp3", b"edited");
        wait_for_deposit(&publisher, "complete", [0, 1, 1, 1]);
        publisher.kill();
    });
    wait_until(|| get_status(&custodian)["stored"][0]["file_count"] != 0);
    stranger.wait_for_friends();
    wait_until(|| search_names(&stranger) == ["Эфир 3.mp3"]);
    assert_eq!(get_status(&custodian)["stored"][0]["file_count"], 2);
    assert!(!custodian.resolve_path("data/deposit-retractions.vesna").exists());
}

#[cfg(target_os = "linux")]
#[test]
fn overdue_release_waits_for_the_disk() {
    let [mut publisher, mut custodian, stranger] = start_line();
    deposit_episodes(&publisher, &custodian);
    publisher.kill();
    custodian.set_clock_offset(7);
    // This is longer than the delay of an overdue release, which has no other visible end.
    run_without_deposit_disk(&mut custodian, || {
        std::thread::sleep(std::time::Duration::from_secs(45))
    });
    wait_until(|| search_names(&stranger) == ["Эфир 1.mp3", "Эфир 2.mp3"]);
}

#[cfg(target_os = "linux")]
#[test]
fn files_that_only_the_absent_disk_has_are_withheld_when_it_returns() {
    let [mut publisher, mut custodian, stranger] = start_line();
    for name in ["edited", "excluded", "unchanged"] {
        publisher.share_file(&format!("Эфир {name}.mp3"), name.as_bytes());
    }
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 0]);
    for name in ["deleted", "waiting"] {
        publisher.share_file(&format!("Эфир {name}.mp3"), name.as_bytes());
    }
    wait_for_deposit(&publisher, "complete", [0, 2, 3, 0]);
    custodian.stop_process();
    publisher.share_file("Эфир edited.mp3", b"new version");
    fs::remove_file(publisher.resolve_path("radio/Эфир deleted.mp3")).unwrap();
    publisher.expect_success(&["share", "add", "radio", "--exclude", "radio/Эфир excluded.mp3"]);
    wait_for_deposit(&publisher, "offline", [1, 2, 3, 3]);
    swap_deposit_directory(&custodian);
    custodian.run(&[]);
    wait_for_deposit(&publisher, "complete", [0, 2, 1, 3]);
    publisher.kill();
    custodian.stop_process();
    swap_deposit_directory(&custodian);
    custodian.set_clock_offset(7);
    custodian.run(&[]);
    wait_until(|| search_names(&stranger).iter().any(|name| name == "Эфир waiting.mp3"));
    assert_eq!(search_names(&stranger), ["Эфир unchanged.mp3", "Эфир waiting.mp3"]);
}

#[test]
fn replacement_disk_gets_the_withdrawals_from_its_absence() {
    let [mut publisher, mut custodian] = start_line();
    deposit_episodes(&publisher, &custodian);
    custodian.stop_process();
    fs::remove_dir_all(custodian.resolve_path("data/deposits")).unwrap();
    wait_for_state(&publisher, "offline");
    custodian.run(&[]);
    wait_for_deposit(&publisher, "complete", [0, 1, 1, 0]);
    swap_and_refill_deposit(&publisher, &mut custodian);
    assert_eq!(count_files_after_withdrawal_and_swap(&mut publisher, &mut custodian), 1);
}

#[test]
#[should_panic(expected = "known issue: the copy below the mount point")]
fn known_issue_copy_below_the_mount_point_outlives_its_withdrawal() {
    let [mut publisher, mut custodian] = start_line();
    deposit_episodes(&publisher, &custodian);
    (0..2).for_each(|_| swap_and_refill_deposit(&publisher, &mut custodian));
    let file_count = count_files_after_withdrawal_and_swap(&mut publisher, &mut custodian);
    assert_eq!(file_count, 1, "known issue: the copy below the mount point");
}

/// Exchanges `deposits/` of the stopped `custodian` with a second directory, as a mount or an
/// unmount does. That directory is empty at first.
fn swap_deposit_directory(custodian: &TestNode) {
    let [path, absent_path, temporary_path] =
        ["data/deposits", "absent", "temporary"].map(|name| custodian.resolve_path(name));
    fs::create_dir_all(&absent_path).unwrap();
    fs::rename(&path, &temporary_path).unwrap();
    fs::rename(&absent_path, path).unwrap();
    fs::rename(temporary_path, absent_path).unwrap();
}

/// Restarts `custodian` with its other directory, and waits until that has both episodes.
fn swap_and_refill_deposit(publisher: &TestNode, custodian: &mut TestNode) {
    custodian.stop_process();
    swap_deposit_directory(custodian);
    wait_for_state(publisher, "offline");
    custodian.run(&[]);
    wait_for_deposit(publisher, "complete", [0, 1, 1, 0]);
}

/// Withdraws episode 1, kills `publisher`, and counts the files in the other directory of `custodian`.
fn count_files_after_withdrawal_and_swap(
    publisher: &mut TestNode,
    custodian: &mut TestNode,
) -> u64 {
    publisher.expect_success(&["share", "remove", "radio/Эфир 1.mp3"]);
    wait_until(|| get_status(custodian)["stored"][0]["file_count"] == 1);
    publisher.kill();
    custodian.stop_process();
    swap_deposit_directory(custodian);
    custodian.run(&[]);
    let count_files = || get_status(custodian)["stored"][0]["file_count"].as_u64().unwrap();
    wait_until(|| count_files() > 0);
    count_files()
}

/// Calls `change` while `custodian` runs without the disk of its deposits, and restarts it with that.
#[cfg(target_os = "linux")]
fn run_without_deposit_disk(custodian: &mut TestNode, change: impl FnOnce()) {
    custodian.stop_process();
    swap_deposit_directory(custodian);
    custodian.run(&[]);
    change();
    custodian.stop_process();
    swap_deposit_directory(custodian);
    custodian.run(&[]);
}

#[test]
#[should_panic(expected = "the old version is served")]
fn known_issue_restored_edit_is_lost_while_the_deposit_disk_is_absent() {
    let [mut publisher, mut custodian, stranger] = start_line();
    start_deposit(&publisher, &custodian);
    publisher.share_file("Эфир 1.mp3", b"first");
    wait_for_deposit(&publisher, "complete", [0, 0, 1, 0]);
    custodian.stop_process();
    publisher.share_file("Эфир 1.mp3", b"cut");
    wait_until(|| get_status(&publisher)["own"]["missing"]["file_count"] == 1);
    let [mount_path, disk_path] =
        ["data/deposits", "disk"].map(|path| custodian.resolve_path(path));
    fs::rename(&mount_path, &disk_path).unwrap();
    fs::create_dir(&mount_path).unwrap();
    crate::deposit_withdrawals::restore_backup(&mut publisher);
    custodian.run(&[]);
    wait_for_deposit(&publisher, "complete", [0, 0, 0, 0]);
    custodian.stop_process();
    fs::remove_dir_all(&mount_path).unwrap();
    fs::rename(&disk_path, &mount_path).unwrap();
    custodian.run(&[]);
    wait_until(|| {
        let own = &get_status(&publisher)["own"];
        own["state"] == "complete" && own["missing"]["file_count"] == 1
    });
    stranger.wait_for_friends();
    assert!(search_names(&stranger).is_empty(), "the old version is served");
}
