//! Deposits whose nodes lose files or change friends.

use std::fs;

use serde_json::json;

use crate::backup::{export_to_new_home, import_and_run};
use crate::deposit_withdrawals::restore_backup;
use crate::deposits::{get_status, search_names, start_deposit, wait_for_deposit};
use crate::downloads::has_trace;
use crate::harness::{TestNode, generate_content, start_line, wait_until};
use crate::withdrawals::rename_path;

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
    run_for_each_disk_fault(check_retractions_without_the_disk);
}

#[cfg(target_os = "linux")]
fn check_retractions_without_the_disk(fault: DiskFault) {
    let [mut publisher, mut custodian, stranger] = start_line();
    (1..=3).for_each(|number| _ = publisher.share_file(&format!("Эфир {number}.mp3"), &[number]));
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 0]);
    run_without_deposit_disk(&mut custodian, fault, || {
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
    run_for_each_disk_fault(check_overdue_release_without_the_disk);
}

#[cfg(target_os = "linux")]
fn check_overdue_release_without_the_disk(fault: DiskFault) {
    let [mut publisher, mut custodian, stranger] = start_line();
    deposit_episodes(&publisher, &custodian);
    publisher.kill();
    custodian.set_clock_offset(7);
    // This is longer than the delay of an overdue release, which has no other visible end.
    run_without_deposit_disk(&mut custodian, fault, || {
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
fn copy_below_the_mount_point_gets_its_withdrawal() {
    let [mut publisher, mut custodian] = start_line();
    deposit_episodes(&publisher, &custodian);
    (0..2).for_each(|_| swap_and_refill_deposit(&publisher, &mut custodian));
    let file_count = count_files_after_withdrawal_and_swap(&mut publisher, &mut custodian);
    assert_eq!(file_count, 1);
}

#[test]
fn copies_below_the_mount_point_get_edits_and_renames_and_the_others_stay() {
    let [mut publisher, mut custodian, stranger] = start_line();
    let [_, withdrawn_hash, ..] = ["edited", "withdrawn", "renamed", "deleted", "unchanged"]
        .map(|name| publisher.share_file(&format!("Эфир {name}.mp3"), name.as_bytes()));
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 5, 0]);
    for _ in 0..2 {
        restart_with_other_directory(&publisher, &mut custodian);
        wait_for_deposit(&publisher, "complete", [0, 0, 5, 0]);
    }
    publisher.share_file("Эфир edited.mp3", b"new version 1");
    publisher.share_file("Эфир withdrawn.mp3", b"new version 2");
    rename_path(&publisher, "radio/Эфир renamed.mp3", "radio/Эфир public.mp3");
    fs::remove_file(publisher.resolve_path("radio/Эфир deleted.mp3")).unwrap();
    publisher.expect_success(&["share", "add", "radio"]);
    wait_for_deposit(&publisher, "complete", [0, 2, 3, 3]);
    fs::remove_file(publisher.resolve_path("radio/Эфир public.mp3")).unwrap();
    wait_for_deposit(&publisher, "complete", [0, 2, 3, 4]);
    publisher.expect_success(&["deposit", "withdraw", &withdrawn_hash]);
    wait_until(|| get_status(&publisher)["own"]["withdrawal_count"] == 0);
    publisher.kill();
    custodian.stop_process();
    swap_deposit_directory(&custodian);
    custodian.run(&[]);
    stranger.wait_for_friends();
    wait_until(|| !search_names(&stranger).is_empty());
    let expected_names = ["Эфир deleted.mp3", "Эфир public.mp3", "Эфир unchanged.mp3"];
    assert_eq!(search_names(&stranger), expected_names);
    assert_eq!(get_status(&custodian)["stored"][0]["file_count"], 4);
    publisher.run(&[]);
    wait_for_state(&publisher, "complete");
    assert_eq!(search_names(&stranger), expected_names);
}

#[cfg(target_os = "linux")]
#[test]
fn disk_gets_the_withdrawals_from_a_second_absence_after_a_month() {
    let [mut publisher, mut custodian] = start_line();
    deposit_episodes(&publisher, &custodian);
    (0..2).for_each(|_| swap_and_refill_deposit(&publisher, &mut custodian));
    custodian.set_clock_offset(40);
    restart_with_other_directory(&publisher, &mut custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 0]);
    assert_eq!(count_files_after_withdrawal_and_swap(&mut publisher, &mut custodian), 1);
}

#[test]
fn withdrawal_before_a_late_mount_does_not_delete_the_file_after_it_is_shared_again() {
    let [mut publisher, mut custodian] = start_line();
    deposit_episodes(&publisher, &custodian);
    swap_and_refill_deposit(&publisher, &mut custodian);
    publisher.share_file("Эфир 3.mp3", b"third");
    wait_for_deposit(&publisher, "complete", [0, 2, 1, 0]);
    publisher.expect_success(&["share", "remove", "radio/Эфир 3.mp3"]);
    wait_for_deposit(&publisher, "complete", [0, 1, 1, 0]);
    swap_deposit_directory(&custodian);
    publisher.expect_success(&["share", "add", "radio", "--include", "radio/Эфир 3.mp3"]);
    wait_for_deposit(&publisher, "complete", [0, 2, 1, 0]);
    publisher.kill();
    custodian.stop_process();
    custodian.run(&[]);
    wait_until(|| get_status(&custodian)["stored"][0]["file_count"] != 0);
    assert_eq!(get_status(&custodian)["stored"][0]["file_count"], 3);
}

#[cfg(unix)]
#[test]
fn transfer_of_a_file_that_is_shared_again_survives_a_restart_on_a_replaced_disk() {
    use std::os::unix::fs::MetadataExt;
    fn count_allocated_bytes(path: &std::path::Path) -> u64 {
        match fs::read_dir(path) {
            Ok(entries) => {
                entries.flatten().map(|entry| count_allocated_bytes(&entry.path())).sum()
            }
            Err(_) => path.metadata().map_or(0, |metadata| metadata.blocks() * 512),
        }
    }
    let [mut publisher, mut custodian] = start_line();
    deposit_episodes(&publisher, &custodian);
    swap_and_refill_deposit(&publisher, &mut custodian);
    publisher.share_file("Эфир 3.mp3", &generate_content(4_000_000));
    wait_for_deposit(&publisher, "complete", [0, 2, 1, 0]);
    publisher.expect_success(&["share", "remove", "radio/Эфир 3.mp3"]);
    wait_until(|| get_status(&custodian)["stored"][0]["file_count"] == 2);
    crate::api::send_as_owner(
        &publisher,
        "PATCH /api/settings",
        &[],
        r#"{"upload_limit_kbit":2000}"#,
    );
    publisher.expect_success(&["share", "add", "radio", "--include", "radio/Эфир 3.mp3"]);
    let path = custodian.resolve_path("data/deposits");
    wait_until(|| count_allocated_bytes(&path) > 300_000);
    publisher.kill();
    custodian.stop_process();
    custodian.run(&[]);
    wait_until(|| get_status(&custodian)["stored"][0]["file_count"] == 2);
    assert!(count_allocated_bytes(&path) > 300_000, "the partial copy is deleted");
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
    wait_for_deposit(&publisher, "complete", [0, 1, 0, 0]);
    let output = publisher.build_command(&["deposit", "stop"]).output().unwrap();
    assert!(String::from_utf8(output.stderr).unwrap().contains("list of your deposit"));
    restart_with_other_directory(&publisher, &mut custodian);
    wait_for_deposit(&publisher, "complete", [0, 2, 1, 2]);
    stranger.wait_for_friends();
    assert_eq!(search_names(&stranger), ["Эфир 1.mp3"]);
    assert_eq!(get_status(&publisher)["own"]["is_list_lost"], false);
}

/// Exchanges `deposits/` of `custodian` with a second directory, as a mount or an
/// unmount does. That directory is empty at first.
pub(crate) fn swap_deposit_directory(custodian: &TestNode) {
    let [path, absent_path, temporary_path] =
        ["data/deposits", "absent", "temporary"].map(|name| custodian.resolve_path(name));
    fs::create_dir_all(&absent_path).unwrap();
    fs::rename(&path, &temporary_path).unwrap();
    fs::rename(&absent_path, path).unwrap();
    fs::rename(temporary_path, absent_path).unwrap();
}

fn restart_with_other_directory(publisher: &TestNode, custodian: &mut TestNode) {
    custodian.stop_process();
    swap_deposit_directory(custodian);
    wait_for_state(publisher, "offline");
    custodian.run(&[]);
}

/// Restarts `custodian` with its other directory, and waits until that has both episodes.
fn swap_and_refill_deposit(publisher: &TestNode, custodian: &mut TestNode) {
    restart_with_other_directory(publisher, custodian);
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

#[test]
fn edit_that_is_restored_while_the_deposit_disk_is_absent_applies_when_it_returns() {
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
    restore_backup(&mut publisher);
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

#[test]
fn withdrawals_reach_both_directories_after_the_disk_was_absent_for_over_30_days() {
    for has_disk_returned in [false, true] {
        let [mut publisher, mut custodian] = start_line();
        deposit_episodes(&publisher, &custodian);
        swap_and_refill_deposit(&publisher, &mut custodian);
        expire_substitute(&custodian);
        if has_disk_returned {
            swap_and_refill_deposit(&publisher, &mut custodian);
        }
        let file_count = count_files_after_withdrawal_and_swap(&mut publisher, &mut custodian);
        assert_eq!(file_count, 1, "has_disk_returned: {has_disk_returned}");
    }
}

fn expire_substitute(custodian: &TestNode) {
    let id = get_status(custodian)["stored"][0]["id"].take();
    let directory = custodian.resolve_path("data/deposits").join(id.as_str().unwrap());
    let marker_path = directory.join(format!("{}.substitute", "0".repeat(64)));
    let creation_time = std::time::SystemTime::now() - std::time::Duration::from_hours(31 * 24);
    fs::File::create(&marker_path).unwrap().set_modified(creation_time).unwrap();
    wait_until(|| !marker_path.exists());
}

#[test]
fn disk_that_returns_after_30_days_gets_the_last_change_of_each_file() {
    for is_withdrawn in [false, true] {
        let [mut publisher, mut custodian] = start_line();
        deposit_episodes(&publisher, &custodian);
        swap_and_refill_deposit(&publisher, &mut custodian);
        if is_withdrawn {
            rename_path(&publisher, "radio/Эфир 2.mp3", "moved.mp3");
            wait_for_deposit(&publisher, "complete", [0, 0, 1, 1]);
            rename_path(&publisher, "moved.mp3", "radio/Эфир 2.mp3");
            wait_for_deposit(&publisher, "complete", [0, 1, 1, 0]);
        }
        publisher.expect_success(&["share", "remove", "radio/Эфир 2.mp3"]);
        wait_until(|| get_status(&custodian)["stored"][0]["file_count"] == 1);
        if !is_withdrawn {
            publisher.expect_success(&["share", "add", "radio", "--include", "radio/Эфир 2.mp3"]);
            wait_for_deposit(&publisher, "complete", [0, 1, 1, 0]);
        }
        publisher.kill();
        expire_substitute(&custodian);
        custodian.stop_process();
        swap_deposit_directory(&custodian);
        custodian.run(&[]);
        let count_files = || get_status(&custodian)["stored"][0]["file_count"].as_u64().unwrap();
        wait_until(|| count_files() > 0);
        assert_eq!(count_files(), if is_withdrawn { 1 } else { 2 });
    }
}

#[test]
fn returning_disk_offers_no_former_name() {
    let [mut publisher, mut custodian, stranger] = start_line();
    (1..=3).for_each(|number| _ = publisher.share_file(&format!("Эфир {number}.mp3"), &[number]));
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 0]);
    custodian.stop_process();
    rename_path(&publisher, "radio/Эфир 1.mp3", "radio/Эфир 4.mp3");
    publisher.expect_success(&["share", "add", "radio"]);
    swap_deposit_directory(&custodian);
    custodian.run(&[]);
    stranger.wait_for_friends();
    wait_until(|| search_names(&stranger) == ["Эфир 2.mp3", "Эфир 3.mp3", "Эфир 4.mp3"]);
    rename_path(&publisher, "radio/Эфир 2.mp3", "radio/Эфир 5.mp3");
    let expected_names = ["Эфир 3.mp3", "Эфир 4.mp3", "Эфир 5.mp3"];
    wait_until(|| search_names(&stranger) == expected_names);
    publisher.stop_process();
    custodian.stop_process();
    swap_deposit_directory(&custodian);
    custodian.run(&[]);
    stranger.wait_for_friends();
    wait_until(|| !search_names(&stranger).is_empty());
    assert_eq!(search_names(&stranger), expected_names);
    publisher.run(&[]);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 0]);
    assert_eq!(search_names(&stranger), expected_names);
}

fn list_directories(stranger: &TestNode) -> Vec<serde_json::Value> {
    let rows = stranger.query_json(&["search", "эфир"]);
    Vec::from_iter(rows.iter().map(|row| row["directory"].clone()))
}

/// Releases two episodes, deletes the first, and hides their directory while the disk is absent.
fn hide_directory_without_the_disk(
    publisher: &TestNode,
    custodian: &mut TestNode,
    stranger: &TestNode,
) {
    (1..=2).for_each(|number| {
        _ = publisher.share_file(&format!("Ivanov/Эфир {number}.mp3"), &[number])
    });
    start_deposit(publisher, custodian);
    wait_for_deposit(publisher, "complete", [0, 0, 2, 0]);
    fs::remove_file(publisher.resolve_path("radio/Ivanov/Эфир 1.mp3")).unwrap();
    publisher.expect_success(&["share", "add", "radio"]);
    wait_until(|| get_status(publisher)["own"]["missing"]["file_count"] == 1);
    custodian.stop_process();
    publisher.expect_success(&["share", "add", "radio", "--no-directory-names"]);
    swap_deposit_directory(custodian);
    custodian.run(&[]);
    stranger.wait_for_friends();
    wait_until(|| list_directories(stranger) == [""]);
    wait_for_state(publisher, "complete");
}

#[test]
fn returning_disk_offers_no_hidden_directory_of_a_deleted_file() {
    let [mut publisher, mut custodian, stranger] = start_line();
    hide_directory_without_the_disk(&publisher, &mut custodian, &stranger);
    publisher.stop_process();
    custodian.stop_process();
    swap_deposit_directory(&custodian);
    custodian.run(&[]);
    stranger.wait_for_friends();
    wait_until(|| get_status(&custodian)["stored"][0]["file_count"] == 2);
    custodian.share_file("Эфир 3.mp3", b"proves that the custodian answers");
    wait_until(|| search_names(&stranger).contains(&"Эфир 3.mp3".into()));
    assert_eq!(list_directories(&stranger), ["", "", ""]);
    publisher.run(&[]);
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 1]);
    assert_eq!(list_directories(&stranger), ["", "", ""]);
}

#[cfg(target_os = "linux")]
#[test]
fn disk_that_returns_after_30_days_withholds_a_withdrawn_file_that_had_not_fitted() {
    let [mut publisher, mut custodian, stranger] = start_line();
    start_deposit(&publisher, &custodian);
    publisher.share_file("Эфир 1.mp3", b"first");
    wait_for_deposit(&publisher, "complete", [0, 0, 1, 0]);
    publisher.share_file("Эфир large.mp3", &generate_content(150_000));
    wait_for_deposit(&publisher, "complete", [0, 1, 1, 0]);
    publisher.share_file("Эфир 3.mp3", b"third");
    wait_for_deposit(&publisher, "complete", [0, 2, 1, 0]);
    custodian.expect_success(&["deposit", "accept", "previous", "--quota-gb", "0.00014"]);
    restart_with_other_directory(&publisher, &mut custodian);
    let wait_for_counts = |expected_counts: [u64; 3]| {
        wait_until(|| {
            let own = &get_status(&publisher)["own"];
            let counts = ["queued", "waiting", "released"].map(|name| &own[name]["file_count"]);
            json!(counts) == json!(expected_counts)
        });
    };
    wait_for_counts([1, 1, 1]);
    custodian.stop_process();
    custodian.set_clock_offset(7);
    custodian.run(&[]);
    wait_for_counts([1, 0, 2]);
    expire_substitute(&custodian);
    custodian.expect_success(&["deposit", "accept", "previous", "--quota-gb", "0.5"]);
    wait_for_counts([0, 1, 2]);
    publisher.expect_success(&["share", "remove", "radio/Эфир large.mp3"]);
    wait_until(|| get_status(&custodian)["stored"][0]["file_count"] == 2);
    publisher.kill();
    custodian.stop_process();
    swap_deposit_directory(&custodian);
    custodian.set_clock_offset(14);
    custodian.run(&[]);
    stranger.wait_for_friends();
    wait_until(|| search_names(&stranger).contains(&"Эфир 3.mp3".into()));
    assert_eq!(search_names(&stranger), ["Эфир 1.mp3", "Эфир 3.mp3"]);
}

#[test]
fn disk_that_returns_after_30_days_withholds_a_file_that_a_restored_publisher_withdrew() {
    for is_shared_after_expiry in [true, false] {
        let [mut publisher, mut custodian, stranger] = start_line();
        deposit_episodes(&publisher, &custodian);
        publisher.expect_success(&["deposit", "release"]);
        wait_for_deposit(&publisher, "complete", [0, 0, 2, 0]);
        custodian.stop_process();
        swap_deposit_directory(&custodian);
        restore_backup(&mut publisher);
        custodian.run(&[]);
        wait_for_deposit(&publisher, "complete", [0, 0, 0, 0]);
        if is_shared_after_expiry {
            expire_substitute(&custodian);
            custodian.stop_process();
            wait_for_state(&publisher, "offline");
            custodian.run(&[]);
        }
        publisher.share_file("Эфир 2.mp3", b"second");
        wait_for_deposit(&publisher, "complete", [0, 1, 0, 0]);
        publisher.expect_success(&["share", "remove", "radio/Эфир 2.mp3"]);
        wait_until(|| get_status(&custodian)["stored"][0]["file_count"] == 0);
        publisher.kill();
        if !is_shared_after_expiry {
            expire_substitute(&custodian);
        }
        custodian.stop_process();
        swap_deposit_directory(&custodian);
        custodian.run(&[]);
        stranger.wait_for_friends();
        wait_until(|| !search_names(&stranger).is_empty());
        assert_eq!(search_names(&stranger), ["Эфир 1.mp3"]);
    }
}

#[test]
fn deleted_file_whose_directory_was_hidden_without_the_disk_stays_released_after_a_restore() {
    let [mut publisher, mut custodian, stranger] = start_line();
    hide_directory_without_the_disk(&publisher, &mut custodian, &stranger);
    custodian.stop_process();
    restore_backup(&mut publisher);
    swap_deposit_directory(&custodian);
    custodian.run(&[]);
    publisher.share_file("Эфир 2.mp3", &[2]);
    wait_until(|| {
        let own = &get_status(&publisher)["own"];
        own["state"] == "complete" && own["missing"]["file_count"] == 1
    });
    let withheld_count = get_status(&publisher)["own"]["withheld"]["file_count"].take();
    assert_eq!(withheld_count, 0, "the deleted file is withheld");
    stranger.wait_for_friends();
    wait_until(|| list_directories(&stranger) == ["", ""]);
}

#[test]
#[should_panic(expected = "known issue: the deleted file is withheld")]
fn known_issue_hiding_names_withholds_a_missing_file_below_the_mount_point() {
    let [mut publisher, mut custodian] = start_line();
    publisher.share_file("Ivanov/Эфир 2.mp3", &[2]);
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 1, 0]);
    restart_with_other_directory(&publisher, &mut custodian);
    publisher.share_file("Ivanov/Эфир 1.mp3", &[1]);
    wait_for_deposit(&publisher, "complete", [0, 1, 1, 0]);
    publisher.expect_success(&["deposit", "release"]);
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 0]);
    fs::remove_file(publisher.resolve_path("radio/Ivanov/Эфир 1.mp3")).unwrap();
    publisher.expect_success(&["share", "add", "radio"]);
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 1]);

    custodian.stop_process();
    wait_for_state(&publisher, "offline");
    publisher.expect_success(&["share", "add", "radio", "--no-directory-names"]);
    swap_deposit_directory(&custodian);
    custodian.run(&[]);
    wait_until(|| {
        let own = &get_status(&publisher)["own"];
        own["state"] == "complete" && own["pending_change_count"] == 0
    });
    custodian.stop_process();
    restore_backup(&mut publisher);
    swap_deposit_directory(&custodian);
    custodian.run(&[]);
    publisher.share_file("Эфир 2.mp3", &[2]);
    wait_until(|| {
        let own = &get_status(&publisher)["own"];
        own["state"] == "complete" && own["missing"]["file_count"] == 1
    });
    let withheld_count = get_status(&publisher)["own"]["withheld"]["file_count"].take();
    assert_eq!(withheld_count, 0, "known issue: the deleted file is withheld");
}

#[cfg(target_os = "linux")]
#[test]
fn returning_disk_releases_a_renamed_file_in_its_turn_while_the_publisher_is_offline() {
    let [mut publisher, mut custodian, stranger] = start_line();
    start_deposit(&publisher, &custodian);
    let hour = (std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() / 3600 + 12) % 24;
    let time = format!("{hour:02}:00");
    publisher.expect_success(&["deposit", "schedule", "--daily", &time, "--count", "1"]);
    for number in 1..=2 {
        publisher.share_file(&format!("Эфир {number}.mp3"), &[number]);
        wait_for_deposit(&publisher, "complete", [0, number.into(), 0, 0]);
    }
    custodian.stop_process();
    wait_for_state(&publisher, "offline");
    rename_path(&publisher, "radio/Эфир 1.mp3", "radio/Эфир renamed.mp3");
    publisher.expect_success(&["share", "add", "radio"]);
    swap_deposit_directory(&custodian);
    custodian.run(&[]);
    wait_for_deposit(&publisher, "complete", [0, 2, 0, 0]);
    publisher.kill();
    custodian.stop_process();
    assert!(!has_trace(&custodian.resolve_path("data"), "renamed"));
    swap_deposit_directory(&custodian);
    custodian.set_clock_offset(1);
    custodian.run(&[]);
    stranger.wait_for_friends();
    wait_until(|| !search_names(&stranger).is_empty());
    assert_eq!(search_names(&stranger), ["Эфир renamed.mp3"]);
}

#[cfg(target_os = "linux")]
#[test]
fn returning_disk_releases_a_postponed_file_last_while_the_publisher_is_offline() {
    check_release_after_postponement("radio/Эфир 1.mp3");
}

#[cfg(target_os = "linux")]
#[test]
fn returning_disk_releases_a_postponed_and_renamed_file_last_while_the_publisher_is_offline() {
    check_release_after_postponement("radio/Эфир renamed.mp3");
}

#[cfg(target_os = "linux")]
#[test]
fn returning_disk_keeps_its_order_after_a_restore_has_reissued_the_serials() {
    let [mut publisher, mut custodian, stranger] = start_line();
    start_deposit(&publisher, &custodian);
    let hour = (std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() / 3600 + 12) % 24;
    let time = format!("{hour:02}:00");
    publisher.expect_success(&["deposit", "schedule", "--daily", &time, "--count", "1"]);
    for (number, waiting_count) in [(2, 1), (1, 2)] {
        publisher.share_file(&format!("Эфир {number}.mp3"), &[number]);
        wait_for_deposit(&publisher, "complete", [0, waiting_count, 0, 0]);
    }
    custodian.stop_process();
    restore_backup(&mut publisher);
    swap_deposit_directory(&custodian);
    custodian.run(&[]);
    for number in 1..=2 {
        publisher.share_file(&format!("Эфир {number}.mp3"), &[number]);
        wait_until(|| get_status(&publisher)["own"]["waiting"]["file_count"] == number);
    }
    publisher.kill();
    custodian.stop_process();
    swap_deposit_directory(&custodian);
    custodian.set_clock_offset(1);
    custodian.run(&[]);
    stranger.wait_for_friends();
    wait_until(|| !search_names(&stranger).is_empty());
    assert_eq!(search_names(&stranger), ["Эфир 2.mp3"]);
}

/// Postpones episode 1 to `new_path` while the disk is absent, and checks the release after its return.
#[cfg(target_os = "linux")]
fn check_release_after_postponement(new_path: &str) {
    let [mut publisher, mut custodian, stranger] = start_line();
    start_deposit(&publisher, &custodian);
    let hour = (std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() / 3600 + 12) % 24;
    let time = format!("{hour:02}:00");
    publisher.expect_success(&["deposit", "schedule", "--daily", &time, "--count", "1"]);
    for number in 1..=2 {
        publisher.share_file(&format!("Эфир {number}.mp3"), &[number]);
        wait_for_deposit(&publisher, "complete", [0, number.into(), 0, 0]);
    }
    restart_with_other_directory(&publisher, &mut custodian);
    wait_for_deposit(&publisher, "complete", [0, 2, 0, 0]);
    rename_path(&publisher, "radio/Эфир 1.mp3", "postponed.mp3");
    wait_for_deposit(&publisher, "complete", [0, 1, 0, 1]);
    rename_path(&publisher, "postponed.mp3", new_path);
    wait_for_deposit(&publisher, "complete", [0, 2, 0, 0]);
    publisher.kill();
    custodian.stop_process();
    swap_deposit_directory(&custodian);
    custodian.set_clock_offset(1);
    custodian.run(&[]);
    stranger.wait_for_friends();
    wait_until(|| !search_names(&stranger).is_empty());
    assert_eq!(search_names(&stranger), ["Эфир 2.mp3"]);
}

#[test]
fn copy_that_is_only_below_the_mount_point_gets_its_rename() {
    let [mut publisher, mut custodian, stranger] = start_line();
    deposit_episodes(&publisher, &custodian);
    swap_and_refill_deposit(&publisher, &mut custodian);
    publisher.share_file("Эфир secret.mp3", b"third");
    publisher.expect_success(&["deposit", "release"]);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 0]);
    custodian.stop_process();
    wait_for_state(&publisher, "offline");
    rename_path(&publisher, "radio/Эфир secret.mp3", "radio/Эфир 3.mp3");
    publisher.expect_success(&["share", "add", "radio"]);
    swap_deposit_directory(&custodian);
    custodian.run(&[]);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 0]);
    publisher.kill();
    custodian.stop_process();
    swap_deposit_directory(&custodian);
    custodian.run(&[]);
    stranger.wait_for_friends();
    wait_until(|| !search_names(&stranger).is_empty());
    assert_eq!(search_names(&stranger), ["Эфир 1.mp3", "Эфир 2.mp3", "Эфир 3.mp3"]);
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
