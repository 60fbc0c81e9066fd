//! Deposits whose nodes lose files or change friends.

use std::fs;

use serde_json::json;

use crate::backup::{export_to_new_home, import_and_run};
use crate::deposit_withdrawals::{count_stored_files, restore_backup};
use crate::deposits::{get_status, search_names, start_deposit, wait_for_deposit};
use crate::downloads::has_trace;
use crate::harness::{TestNode, start_line, wait_until};
use crate::withdrawals::rename_path;

/// Deposits episode 1, which is released, and episode 2, which waits.
fn deposit_episodes(publisher: &TestNode, custodian: &TestNode) {
    start_deposit(publisher, custodian);
    publisher.share_file("Эфир 1.mp3", b"first");
    wait_for_deposit(publisher, "complete", [0, 0, 1, 0]);
    publisher.share_file("Эфир 2.mp3", b"second");
    wait_for_deposit(publisher, "complete", [0, 1, 1, 0]);
}

fn expect_refused_stop(publisher: &TestNode, expected_reason: &str) {
    let output = publisher.build_command(&["deposit", "stop"]).output().unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && message.contains(expected_reason), "{message}");
}

fn wait_for_state(publisher: &TestNode, state: &str) {
    wait_until(|| get_status(publisher)["own"]["state"] == state);
}

#[test]
fn stop_after_a_restore_deletes_no_only_copy() {
    let [mut publisher, mut custodian] = start_line();
    start_deposit(&publisher, &custodian);
    wait_for_state(&publisher, "complete");
    publisher.stop_process();
    let mut restored = export_to_new_home(&publisher);
    publisher.run(&[]);
    publisher.share_file("Эфир 1.mp3", b"first");
    wait_for_deposit(&publisher, "complete", [0, 0, 1, 0]);
    publisher.kill();
    custodian.kill();
    import_and_run(&mut restored);
    restored.expect_success(&["friend", "restore", "--direct", "next"]);
    expect_refused_stop(&restored, "list of your deposit");
    custodian.run(&[]);
    wait_for_deposit(&restored, "complete", [0, 0, 1, 1]);
    expect_refused_stop(&restored, "missing from your library");
    assert_eq!(count_stored_files(&custodian), 1);
}

#[test]
fn deposit_of_a_vanished_publisher_survives_a_new_passphrase() {
    let [mut publisher, mut custodian, stranger] = start_line();
    deposit_episodes(&publisher, &custodian);
    publisher.kill();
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
    wait_for_deposit(publisher, "complete", [0, 1, 2, 1]);
    publisher.expect_success(&["deposit", "withdraw", &hash]);
    // The released edition is signed again, and the newer one goes on waiting.
    wait_for_deposit(publisher, "complete", [0, 1, 2, 0]);
    assert_eq!(count_stored_files(custodian), 3);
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
fn emptied_original_hides_the_deposited_copy_and_keeps_it() {
    let [publisher, custodian, stranger] = &start_line();
    deposit_episodes(publisher, custodian);
    publisher.write_file("radio/Эфир 1.mp3", b"");
    publisher.share_file("Эфир 3.mp3", b"third");
    wait_until(|| get_status(publisher)["own"]["waiting"]["file_count"].as_u64() > Some(1));
    wait_for_state(publisher, "complete");
    assert_eq!(search_names(stranger), [""; 0]);
    publisher.expect_success(&["deposit", "recover", &blake3::hash(b"first").to_hex(), "1.mp3"]);
    assert_eq!(publisher.read_file("1.mp3"), b"first");
}

#[test]
fn deleted_share_is_withheld_and_its_only_copies_are_kept() {
    let [publisher, custodian, stranger] = &start_line();
    deposit_episodes(publisher, custodian);
    fs::remove_dir_all(publisher.resolve_path("radio")).unwrap();
    wait_for_deposit(publisher, "complete", [0, 0, 0, 2]);
    assert_eq!((count_stored_files(custodian), search_names(stranger)), (2, vec![]));
    assert!(!publisher.expect_success(&["status"]).contains("goes on serving"));
}

#[test]
fn absent_share_changes_nothing_and_its_removal_deletes_no_only_copy() {
    let [publisher, custodian, stranger] = &start_line();
    deposit_episodes(publisher, custodian);
    publisher.unplug_disk("radio", "moved");
    wait_for_deposit(publisher, "complete", [0, 1, 1, 2]);
    publisher.expect_success(&["share", "remove", "radio"]);
    wait_for_deposit(publisher, "complete", [0, 0, 0, 2]);
    assert_eq!((count_stored_files(custodian), search_names(stranger)), (2, vec![]));
    publisher.expect_success(&["share", "add", "moved", "--all-files"]);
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
    restored.expect_success(&["friend", "restore", "--direct", "next"]);
    restored.wait_for_friends();
    wait_until(|| get_status(&restored)["former_custodians"] == json!([]));
    restored.expect_success(&["deposit", "request", "next"]);
    restored.share_file("Эфир 2.mp3", b"second");
    assert_eq!(get_status(&custodian)["stored"][0]["file_count"], 2);
    // A new request has a backlog, which releases the file that was shared again.
    wait_for_deposit(&restored, "complete", [0, 0, 2, 1]);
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
        restored.expect_success(&["friend", "restore", "--direct", name]);
    }
    wait_for_deposit(&restored, "complete", [0, 0, 2, 2]);
    wait_until(|| get_status(&restored)["former_custodians_with_unknown_files"] == json!(["next"]));
    restored.expect_success(&["deposit", "withdraw", &blake3::hash(&[2]).to_hex()]);
    wait_until(|| search_names(&stranger) == ["Эфир 3.mp3"]);
}

#[test]
fn custodian_withholds_a_collection_whose_title_has_hidden_directory_names() {
    let [publisher, custodian, stranger] = start_line();
    publisher.share_file("Эфир/1.mp3", b"first");
    publisher.expect_success(&["collection", "create", "radio/Эфир"]);
    start_deposit(&publisher, &custodian);
    wait_until(|| search_names(&stranger) == ["1.mp3", "Эфир.vesna-collection"]);
    publisher.expect_success(&["share", "add", "radio", "--no-directory-names"]);
    custodian.share_file("Эфир 2.mp3", b"proves that the custodian answers");
    wait_until(|| search_names(&stranger) == ["Эфир 2.mp3"]);
}

#[cfg(target_os = "linux")]
#[test]
fn changes_that_were_confirmed_without_the_disk_apply_when_it_returns() {
    run_for_each_disk_fault(check_changes_without_the_disk);
}

#[cfg(target_os = "linux")]
fn check_changes_without_the_disk(fault: DiskFault) {
    let [mut publisher, mut custodian, stranger] = start_line();
    share_files_to_change(&publisher);
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 6, 0]);
    run_without_deposit_disk(&mut custodian, fault, || {
        wait_for_state(&publisher, "disk_error");
        change_files(&publisher);
        publisher.kill();
    });
    wait_until(|| count_stored_files(&custodian) != 0);
    check_changed_files(&stranger);
    publisher.run(&[]);
    wait_for_deposit(&publisher, "complete", [0, 1, 2, 2]);
    // The withdrawn and the excluded file are deleted, and the edited one has two versions.
    assert_eq!(count_stored_files(&custodian), 5);
    check_changed_files(&stranger);
}

#[test]
fn old_disk_of_copies_serves_nothing_that_was_taken_back_and_is_corrected() {
    let [mut publisher, mut custodian, stranger] = start_line();
    share_files_to_change(&publisher);
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 6, 0]);
    replace_deposit_disk(&publisher, &mut custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 6, 0]);
    assert_eq!(count_stored_files(&custodian), 6);
    change_files(&publisher);
    wait_for_deposit(&publisher, "complete", [0, 1, 2, 2]);
    publisher.kill();
    custodian.stop_process();
    swap_deposit_directory(&custodian);
    custodian.run(&[]);
    wait_until(|| count_stored_files(&custodian) != 0);
    check_changed_files(&stranger);
    publisher.run(&[]);
    wait_for_deposit(&publisher, "complete", [0, 1, 2, 2]);
    assert_eq!(count_stored_files(&custodian), 5);
    check_changed_files(&stranger);
}

/// Shares the files that [`change_files`] changes, and one more.
fn share_files_to_change(publisher: &TestNode) {
    for name in ["withdrawn", "excluded", "edited", "deleted", "renamed", "unchanged"] {
        publisher.share_file(&format!("Ivanov/Эфир {name}.mp3"), name.as_bytes());
    }
}

/// Changes five files and hides their directory, and waits until the custodian has confirmed that.
fn change_files(publisher: &TestNode) {
    let get_path = |name| format!("radio/Ivanov/Эфир {name}.mp3");
    publisher.expect_success(&["share", "remove", &get_path("withdrawn")]);
    publisher.write_file(&get_path("edited"), b"new version");
    fs::remove_file(publisher.resolve_path(get_path("deleted"))).unwrap();
    rename_path(publisher, &get_path("renamed"), &get_path("public"));
    publisher.expect_success(&[
        "share",
        "add",
        "radio",
        "--no-directory-names",
        "--exclude",
        &get_path("excluded"),
    ]);
    wait_until(|| {
        let own = &get_status(publisher)["own"];
        own["withheld"]["file_count"] == 2
            && own["withdrawal_count"] == 0
            && own["pending_change_count"] == 0
    });
}

fn check_changed_files(stranger: &TestNode) {
    stranger.wait_for_friends();
    wait_until(|| !search_names(stranger).is_empty());
    assert_eq!(search_names(stranger), ["Эфир public.mp3", "Эфир unchanged.mp3"]);
    assert!(stranger.query_json(&["search", "эфир"]).iter().all(|row| row["directory"] == ""));
}

#[test]
fn publisher_that_is_restored_while_the_disk_is_absent_deletes_hides_and_releases_nothing() {
    let [mut publisher, mut custodian, stranger] = start_line();
    deposit_episodes(&publisher, &custodian);
    custodian.stop_process();
    swap_deposit_directory(&custodian);
    restore_backup(&mut publisher);
    custodian.run(&[]);
    publisher.share_file("Эфир embargoed.mp3", b"third");
    wait_for_deposit(&publisher, "disk_error", [1, 0, 0, 2]);
    expect_refused_stop(&publisher, "missing from your library");
    swap_deposit_directory(&custodian);
    wait_for_deposit(&publisher, "complete", [0, 2, 1, 2]);
    stranger.wait_for_friends();
    assert_eq!(search_names(&stranger), ["Эфир 1.mp3"]);
    assert_eq!(get_status(&publisher)["own"]["is_list_lost"], false);
}

#[cfg(target_os = "linux")]
#[test]
fn overdue_release_waits_for_the_disk() {
    run_for_each_disk_fault(check_overdue_release_without_the_disk);
}

#[cfg(target_os = "linux")]
fn check_overdue_release_without_the_disk(fault: DiskFault) {
    let [mut publisher, mut custodian, mut stranger] = start_line();
    deposit_episodes(&publisher, &custodian);
    publisher.kill();
    stranger.stop_process();
    stranger.set_clock_offset(7);
    stranger.run(&[]);
    custodian.set_clock_offset(7);
    // This is longer than the delay of an overdue release, which has no other visible end.
    run_without_deposit_disk(&mut custodian, fault, || {
        std::thread::sleep(std::time::Duration::from_secs(45))
    });
    wait_until(|| search_names(&stranger) == ["Эфир 1.mp3", "Эфир 2.mp3"]);
}

/// Exchanges `deposits/` of `custodian` with a second directory, as a mount or an
/// unmount does. That directory is empty at first.
pub(crate) fn swap_deposit_directory(custodian: &TestNode) {
    let [path, absent_path, temporary_path] =
        ["data/deposits", "absent", "temporary"].map(|name| custodian.resolve_path(name));
    for directory in [&path, &absent_path] {
        fs::create_dir_all(directory).unwrap();
    }
    fs::rename(&path, &temporary_path).unwrap();
    fs::rename(&absent_path, path).unwrap();
    fs::rename(temporary_path, absent_path).unwrap();
}

/// Restarts `custodian` with its other directory, and lets `publisher` fill that.
pub(crate) fn replace_deposit_disk(publisher: &TestNode, custodian: &mut TestNode) {
    custodian.stop_process();
    swap_deposit_directory(custodian);
    wait_for_state(publisher, "offline");
    custodian.run(&[]);
    wait_until(|| {
        ["disk_error", "complete"]
            .contains(&get_status(publisher)["own"]["state"].as_str().unwrap())
    });
    custodian.expect_success(&["deposit", "accept", "previous", "--quota-gb", "0.5"]);
    wait_for_state(publisher, "complete");
}

/// How the disk of `deposits/` is absent, and how it returns.
#[cfg(target_os = "linux")]
#[derive(Clone, Copy, Debug)]
struct DiskFault {
    /// Whether an empty `deposits/` remains.
    has_mount_point: bool,
    /// Whether the custodian runs when the disk returns.
    is_mounted_late: bool,
}

#[cfg(target_os = "linux")]
fn run_for_each_disk_fault(check: fn(DiskFault)) {
    std::thread::scope(|scope| {
        for (has_mount_point, is_mounted_late) in [(true, false), (false, false), (true, true)] {
            let fault = DiskFault { has_mount_point, is_mounted_late };
            let builder = std::thread::Builder::new().name(format!("{fault:?}"));
            builder.spawn_scoped(scope, move || check(fault)).unwrap();
        }
    });
}

/// Calls `change` while `custodian` runs without the disk of its deposits, and returns that disk.
#[cfg(target_os = "linux")]
fn run_without_deposit_disk(custodian: &mut TestNode, fault: DiskFault, change: impl FnOnce()) {
    custodian.stop_process();
    swap_deposit_directory(custodian);
    if !fault.has_mount_point {
        fs::remove_dir(custodian.resolve_path("data/deposits")).unwrap();
    }
    custodian.run(&[]);
    change();
    if fault.is_mounted_late {
        return swap_deposit_directory(custodian);
    }
    custodian.stop_process();
    swap_deposit_directory(custodian);
    custodian.run(&[]);
}

/// Restarts `node` without its database, as the error about a lost one advises.
fn restart_without_database(node: &mut TestNode) {
    node.kill();
    for name in ["state", "state.required"] {
        fs::remove_file(node.resolve_path(format!("data/{name}.vesna"))).unwrap();
    }
    node.run(&[]);
}

#[test]
fn custodian_that_has_lost_its_database_still_reads_an_only_copy() {
    let [publisher, mut custodian, stranger] = start_line();
    deposit_episodes(&publisher, &custodian);
    fs::remove_file(publisher.resolve_path("radio/Эфир 2.mp3")).unwrap();
    wait_until(|| get_status(&publisher)["own"]["withheld"]["file_count"] == 1);
    wait_for_state(&publisher, "complete");
    restart_without_database(&mut custodian);
    wait_until(|| search_names(&stranger) == ["Эфир 1.mp3"]);
    assert_eq!(count_stored_files(&custodian), 2);
    assert_eq!(get_status(&custodian)["stored"][0]["quota_bytes"], 500_000_000);
    expect_refused_stop(&publisher, "missing");
}

#[test]
fn custodian_with_an_older_database_serves_no_file_that_was_hidden_since() {
    let [mut publisher, mut custodian, stranger] = start_line();
    publisher.share_file("Эфир 2.mp3", b"second");
    publisher.share_file("Эфир 1.mp3", b"first");
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 0]);
    custodian.stop_process();
    let old_content = custodian.read_file("data/state.vesna");
    custodian.run(&[]);
    fs::remove_file(publisher.resolve_path("radio/Эфир 2.mp3")).unwrap();
    wait_for_deposit(&publisher, "complete", [0, 0, 1, 1]);
    publisher.kill();
    custodian.stop_process();
    custodian.write_file("data/state.vesna", &old_content);
    custodian.run(&[]);
    wait_until(|| !search_names(&stranger).is_empty());
    assert_eq!(search_names(&stranger), ["Эфир 1.mp3"]);
}

#[test]
fn backlog_does_not_wait_for_a_share_whose_directory_is_deleted() {
    let [publisher, custodian] = &start_line();
    publisher.share_file("Эфир 1.mp3", b"first");
    publisher.write_file("other/Эфир 2.mp3", b"second");
    publisher.expect_success(&["share", "add", "other"]);
    publisher.expect_success(&["deposit", "request", "next"]);
    wait_until(|| get_status(publisher)["own"]["queued"]["file_count"] == 2);
    fs::remove_dir_all(publisher.resolve_path("other")).unwrap();
    start_deposit(publisher, custodian);
    wait_for_deposit(publisher, "complete", [0, 0, 1, 0]);
}

#[test]
fn older_copy_of_either_file_of_keys_loses_no_deposit() {
    for (name, was_deleted) in [("state", false), ("state", true), ("deposit-recovery", true)] {
        let [publisher, mut custodian, other] = start_line();
        let path = format!("data/{name}.vesna");
        custodian.expect_success(&["mirror", "quota", "1"]);
        let (depositor, names) = if was_deleted {
            (&publisher, ["next", "previous"])
        } else {
            (&other, ["previous", "next"])
        };
        depositor.expect_success(&["deposit", "request", names[0]]);
        wait_until(|| get_status(&custodian)["requests"] == json!([names[1]]));
        custodian.expect_success(&["deposit", "accept", names[1], "--quota-gb", "0.1"]);
        custodian.stop_process();
        let old_content = custodian.read_file(&path);
        custodian.run(&[]);
        custodian.wait_for_friends();
        if was_deleted {
            publisher.expect_success(&["deposit", "stop", "--yes"]);
            wait_until(|| get_status(&custodian)["stored"] == json!([]));
        }
        deposit_episodes(&publisher, &custodian);
        let content = publisher.read_file("radio/Эфир 2.mp3");
        fs::remove_file(publisher.resolve_path("radio/Эфир 2.mp3")).unwrap();
        wait_until(|| get_status(&publisher)["own"]["withheld"]["file_count"] == 1);
        custodian.stop_process();
        custodian.write_file(&path, &old_content);
        custodian.run(&[]);
        let arguments = ["deposit", "recover", &blake3::hash(&content).to_hex(), "recovered.mp3"];
        wait_until(|| publisher.build_command(&arguments).output().unwrap().status.success());
        assert_eq!(publisher.read_file("recovered.mp3"), content, "{name}, {was_deleted}");
    }
}

#[test]
fn publisher_that_has_lost_its_database_keeps_its_custodian_and_its_withdrawals() {
    let [mut publisher, custodian, stranger] = start_line();
    start_deposit(&publisher, &custodian);
    publisher.share_file("Эфир 1.mp3", b"first");
    wait_for_deposit(&publisher, "complete", [0, 0, 1, 0]);
    publisher.share_file("Эфир 2.mp3", b"second");
    publisher.share_file("Эфир 3.mp3", b"third");
    wait_for_deposit(&publisher, "complete", [0, 2, 1, 0]);
    publisher.expect_success(&["share", "remove", "radio/Эфир 3.mp3"]);
    wait_for_deposit(&publisher, "complete", [0, 1, 1, 0]);
    restart_without_database(&mut publisher);
    assert_eq!(get_status(&publisher)["own"]["custodian"], "next");
    wait_for_deposit(&publisher, "complete", [0, 1, 1, 2]);
    publisher.expect_success(&["share", "add", "radio"]);
    wait_for_deposit(&publisher, "complete", [0, 1, 1, 0]);
    assert_eq!(search_names(&stranger), ["Эфир 1.mp3"]);
}
