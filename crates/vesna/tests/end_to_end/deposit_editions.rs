//! A programme that a custodian serves, through withdrawals and corrections.

use std::fs;

use serde_json::Value;

use crate::backup::{export_to_new_home, import_and_run};
use crate::deposit_commands::get_file_state;
use crate::deposit_withdrawals::{count_stored_files, wait_until_complete};
use crate::deposits::{get_status, search_names, start_deposit, wait_for_deposit};
use crate::harness::{TestNode, start_line, wait_until};

const CREATE_EDITION: [&str; 6] = ["collection", "create", "radio", "--sign", "--title", "Серия"];

/// Releases three episodes and their signed collection, and returns its stable link.
fn release_programme(publisher: &TestNode, custodian: &TestNode) -> String {
    for number in 1..=3 {
        publisher.share_file(&format!("Эфир {number}.mp3"), &[number]);
    }
    let link = publisher.query_json(&CREATE_EDITION)[0]["stable_link"].as_str().unwrap().to_owned();
    start_deposit(publisher, custodian);
    wait_for_deposit(publisher, "complete", [0, 0, 4, 0]);
    link
}

/// Returns the numbers of the episodes that `listener` finds under `link`.
fn list_episodes(listener: &TestNode, link: &str) -> Vec<u8> {
    let listing = listener.expect_success(&["collection", "show", link]);
    (1..=9).filter(|number| listing.contains(&format!("Эфир {number}.mp3"))).collect()
}

fn release_files(publisher: &TestNode) {
    wait_until_complete(publisher);
    publisher.expect_success(&["deposit", "release"]);
    wait_until(|| get_status(publisher)["own"]["waiting"]["file_count"] == 0);
    wait_until_complete(publisher);
}

#[test]
fn withdrawal_keeps_the_programme_online_and_releases_no_waiting_episode() {
    let [publisher, custodian, listener] = &start_line();
    let link = release_programme(publisher, custodian);
    publisher.write_file("radio/Эфир 4.mp3", &[4]);
    publisher.expect_success(&CREATE_EDITION);
    wait_for_deposit(publisher, "complete", [0, 2, 4, 0]);

    publisher.expect_success(&["share", "remove", "radio/Эфир 2.mp3"]);
    wait_for_deposit(publisher, "complete", [0, 2, 3, 0]);
    assert_eq!(list_episodes(listener, &link), [1, 3]);
    assert_eq!(search_names(listener), ["Эфир 1.mp3", "Эфир 3.mp3"]);

    release_files(publisher);
    assert_eq!(list_episodes(listener, &link), [1, 3, 4]);
    wait_until(|| count_stored_files(custodian) == 4);
}

#[test]
fn withdrawal_keeps_an_incomplete_programme_online() {
    let [publisher, custodian, listener] = &start_line();
    let link = release_programme(publisher, custodian);
    fs::remove_file(publisher.resolve_path("radio/Эфир 1.mp3")).unwrap();
    wait_for_deposit(publisher, "complete", [0, 0, 3, 1]);
    publisher.expect_success(&["share", "remove", "radio/Эфир 2.mp3"]);
    wait_for_deposit(publisher, "complete", [0, 0, 2, 1]);
    assert_eq!(list_episodes(listener, &link), [1, 3]);
}

#[test]
fn withdrawal_survives_a_kill_while_the_custodian_is_offline() {
    let [mut publisher, mut custodian, listener] = start_line();
    let link = release_programme(&publisher, &custodian);
    custodian.stop_process();
    publisher.expect_success(&["share", "remove", "radio/Эфир 2.mp3"]);
    publisher.kill();
    publisher.run(&[]);
    custodian.run(&[]);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 0]);
    assert_eq!(count_stored_files(&custodian), 3);
    listener.wait_for_friends();
    assert_eq!(list_episodes(&listener, &link), [1, 3]);
}

#[test]
fn restored_publisher_repeats_a_later_withdrawal_and_goes_on_publishing() {
    let [mut publisher, custodian, listener] = start_line();
    let link = release_programme(&publisher, &custodian);
    publisher.stop_process();
    let mut restored = export_to_new_home(&publisher);
    publisher.run(&[]);
    publisher.expect_success(&["share", "remove", "radio/Эфир 2.mp3"]);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 0]);
    publisher.stop_process();

    import_and_run(&mut restored);
    for number in 1..=4 {
        restored.share_file(&format!("Эфир {number}.mp3"), &[number]);
    }
    restored.expect_success(&CREATE_EDITION);
    restored.expect_success(&["friend", "restore", "--direct", "next"]);
    wait_until(|| restored.query_json(&["share", "files"]).len() == 3);
    release_files(&restored);
    assert_eq!(list_episodes(&listener, &link), [1, 3, 4]);

    restored.expect_success(&["share", "add", "radio/Эфир 2.mp3"]);
    restored.expect_success(&CREATE_EDITION);
    release_files(&restored);
    assert_eq!(list_episodes(&listener, &link), [1, 2, 3, 4]);
}

#[test]
fn deleted_episode_is_no_longer_served_and_leaves_the_next_edition() {
    let [publisher, custodian, listener] = &start_line();
    let link = release_programme(publisher, custodian);
    fs::remove_file(publisher.resolve_path("radio/Эфир 2.mp3")).unwrap();
    publisher.expect_success(&CREATE_EDITION);
    wait_for_deposit(publisher, "complete", [0, 1, 3, 1]);
    assert_eq!(search_names(listener), ["Эфир 1.mp3", "Эфир 3.mp3"]);
    assert_eq!(list_episodes(listener, &link), [1, 2, 3]);
    release_files(publisher);
    assert_eq!(list_episodes(listener, &link), [1, 3]);
}

#[test]
fn removal_of_a_deleted_original_takes_its_name_out_of_the_released_edition() {
    let [publisher, custodian, listener] = &start_line();
    let link = release_programme(publisher, custodian);
    fs::remove_file(publisher.resolve_path("radio/Эфир 2.mp3")).unwrap();
    wait_for_deposit(publisher, "complete", [0, 0, 3, 1]);
    publisher.expect_success(&["share", "remove", "radio/Эфир 2.mp3"]);
    wait_until_complete(publisher);
    assert_eq!(list_episodes(listener, &link), [1, 3]);
}

fn read_notices(node: &TestNode, arguments: &[&str]) -> String {
    let output = node.build_command(arguments).output().unwrap();
    assert!(output.status.success(), "{arguments:?}: {output:?}");
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn commands_report_the_deleted_files_that_the_custodian_still_serves() {
    let [publisher, custodian] = &start_line();
    release_programme(publisher, custodian);
    publisher.expect_success(&["deposit", "pin", &blake3::hash(&[1]).to_hex()]);
    fs::remove_file(publisher.resolve_path("radio/Эфир 1.mp3")).unwrap();
    wait_for_deposit(publisher, "complete", [0, 0, 4, 1]);
    let notices = read_notices(publisher, &["share", "remove", "radio/Эфир 2.mp3"]);
    assert!(notices.contains("Still pinned, and missing from your library: 1."), "{notices}");
    let notices = read_notices(publisher, &["share", "remove", "radio/Эфир 1.mp3"]);
    assert!(!notices.contains("Still pinned"), "{notices}");

    assert!(!publisher.expect_success(&["status"]).contains("goes on serving"));
    publisher.unplug_disk("radio", "unplugged");
    wait_until(|| publisher.expect_success(&["status"]).contains("goes on serving"));
}

fn redirect_key(publisher: &TestNode) {
    publisher.write_file("key-passphrase.txt", b"five random words for a key");
    publisher.expect_success(&[
        "publisher",
        "export",
        "root.key",
        "--key-passphrase-file",
        "key-passphrase.txt",
    ]);
    publisher.expect_success(&["publisher", "redirect"]);
    wait_until_complete(publisher);
}

#[test]
fn withdrawal_keeps_the_programme_online_while_a_redirect_waits() {
    let [publisher, custodian, listener] = &start_line();
    let link = release_programme(publisher, custodian);
    redirect_key(publisher);
    publisher.expect_success(&["share", "remove", "radio/Эфир 2.mp3"]);
    wait_for_deposit(publisher, "complete", [0, 0, 4, 0]);
    assert_eq!(list_episodes(listener, &link), [1, 3]);
}

#[test]
fn new_key_keeps_the_programme_online_before_and_after_its_release() {
    let [publisher, custodian, listener] = &start_line();
    let link = release_programme(publisher, custodian);
    redirect_key(publisher);
    assert_eq!(list_episodes(listener, &link), [1, 2, 3]);
    release_files(publisher);
    assert_eq!(list_episodes(listener, &link), [1, 2, 3]);
}

#[test]
fn episode_after_a_redirect_appears_under_the_stable_link() {
    let [publisher, custodian, listener] = &start_line();
    let link = release_programme(publisher, custodian);
    redirect_key(publisher);
    publisher.write_file("radio/Эфир 4.mp3", &[4]);
    publisher.expect_success(&["publish", "radio/Эфир 4.mp3", "--at", "now"]);
    wait_for_deposit(publisher, "complete", [0, 0, 6, 0]);
    assert_eq!(list_episodes(listener, &link), [1, 2, 3, 4]);
}

#[test]
fn correction_in_another_programme_does_not_hold_back_the_redirect_that_a_withdrawal_needs() {
    let [publisher, custodian, listener] = &start_line();
    let link = release_programme(publisher, custodian);
    let sign_music = |content: &[u8]| {
        publisher.write_file("music/song.mp3", content);
        publisher.expect_success(&["share", "add", "music"]);
        publisher.expect_success(&["collection", "create", "music", "--sign"]);
        wait_until_complete(publisher);
    };
    sign_music(b"song");
    publisher.expect_success(&["deposit", "release"]);
    wait_for_deposit(publisher, "complete", [0, 0, 6, 0]);
    redirect_key(publisher);
    sign_music(b"corrected song");
    publisher.expect_success(&["share", "remove", "radio/Эфир 2.mp3"]);
    wait_until(|| {
        let files = publisher.expect_success(&["deposit", "files"]);
        files.lines().any(|line| line.contains("released") && line.contains("vesna-redirect"))
    });
    wait_until_complete(publisher);
    assert_eq!(list_episodes(listener, &link), [1, 3]);
}

#[test]
fn missing_episode_of_another_programme_does_not_hold_back_the_redirect_that_a_withdrawal_needs() {
    for has_waiting_episode in [false, true] {
        let [publisher, custodian, listener] = &start_line();
        let link = release_programme(publisher, custodian);
        for name in ["deleted", "present"] {
            publisher.write_file(&format!("music/{name}.mp3"), name.as_bytes());
        }
        publisher.expect_success(&["share", "add", "music"]);
        publisher.expect_success(&["collection", "create", "music", "--sign"]);
        wait_until_complete(publisher);
        publisher.expect_success(&["deposit", "release"]);
        wait_for_deposit(publisher, "complete", [0, 0, 7, 0]);
        if has_waiting_episode {
            publisher.write_file("music/later.mp3", b"later");
            publisher.expect_success(&["publish", "music/later.mp3", "--at", "in 72h"]);
        }
        redirect_key(publisher);
        fs::remove_file(publisher.resolve_path("music/deleted.mp3")).unwrap();
        wait_until(|| get_status(publisher)["own"]["missing"]["file_count"] == 1);
        wait_until_complete(publisher);
        publisher.expect_success(&["share", "remove", "radio/Эфир 2.mp3"]);
        wait_until(|| {
            let files = publisher.expect_success(&["deposit", "files"]);
            files.lines().any(|line| line.contains("released") && line.contains("vesna-redirect"))
        });
        wait_until_complete(publisher);
        assert_eq!(list_episodes(listener, &link), [1, 3]);
        let files = publisher.expect_success(&["deposit", "files"]);
        let is_public = |line: &str| line.contains("released") && line.contains("later.mp3");
        assert!(!files.lines().any(is_public), "{files}");
    }
}

#[test]
fn episode_that_waits_holds_back_neither_a_redirect_nor_a_withdrawal_after_it() {
    for is_withdrawn in [false, true] {
        let [publisher, custodian, listener] = &start_line();
        let link = release_programme(publisher, custodian);
        publisher.write_file("radio/Эфир 4.mp3", &[4]);
        publisher.expect_success(&["publish", "radio/Эфир 4.mp3", "--at", "in 72h"]);
        redirect_key(publisher);
        if is_withdrawn {
            publisher.expect_success(&["share", "remove", "radio/Эфир 2.mp3"]);
        } else {
            publisher.expect_success(&["deposit", "release"]);
        }
        wait_until(|| {
            let files = publisher.expect_success(&["deposit", "files"]);
            files.lines().any(|line| line.contains("released") && line.contains("vesna-redirect"))
        });
        wait_until_complete(publisher);
        let expected_numbers: &[u8] = if is_withdrawn { &[1, 3] } else { &[1, 2, 3] };
        assert_eq!(list_episodes(listener, &link), expected_numbers);
    }
}

#[test]
fn status_says_when_a_link_behind_the_schedule_starts_to_work() {
    let [publisher, custodian] = &start_line();
    start_deposit(publisher, custodian);
    publisher.expect_success(&["deposit", "schedule", "--daily", "18:00", "--count", "1"]);
    (1..=3).for_each(|number| _ = publisher.share_file(&format!("{number}.mp3"), &[number]));
    publisher.expect_success(&CREATE_EDITION);
    let own = &get_status(publisher)["own"];
    let expected_unix_s = own["next_release_unix_s"].as_u64().unwrap() + 2 * 24 * 3600;
    assert_eq!(own["waiting_editions"][0]["release_unix_s"], expected_unix_s);
    assert!(publisher.expect_success(&["deposit", "status"]).contains("opens nothing until 2"));
}

#[cfg(target_os = "linux")]
#[test]
fn custodian_announces_only_the_newest_of_the_editions_that_it_has_released_alone() {
    let [mut publisher, mut custodian, mut listener] = start_line();
    let link = release_programme(&publisher, &custodian);
    publisher.expect_success(&["deposit", "schedule", "--daily", "18:00", "--count", "9"]);
    let editions = [4, 5].map(|number| {
        publisher.write_file(&format!("radio/Эфир {number}.mp3"), &[number]);
        publisher.query_json(&CREATE_EDITION)[0]["link"].as_str().unwrap().to_owned()
    });
    wait_for_deposit(&publisher, "complete", [0, 4, 4, 0]);
    publisher.kill();
    pass_one_day(&mut custodian, &mut listener);
    wait_until(|| search_names(&listener).len() == 5);
    let hits = listener.query_json(&["search", "Серия"]);
    assert_eq!(hits.len(), 1, "{hits:?}");
    assert!(editions[1].contains(hits[0]["hash"].as_str().unwrap()));
    assert_eq!(list_episodes(&listener, &editions[0]), [1, 2, 3, 4]);
    assert_eq!(list_episodes(&listener, &link), [1, 2, 3, 4, 5]);
}

#[test]
fn release_right_after_a_change_of_the_catalog_releases_its_newest_edition() {
    let [publisher, custodian] = &start_line();
    let hashes = [1, 2].map(|number| publisher.share_file(&format!("{number}.mp3"), &[number]));
    publisher.expect_success(&["catalog", "create", "Архив", "--planned-gb", "0.1"]);
    publisher.expect_success(&["catalog", "add", &hashes[0]]);
    start_deposit(publisher, custodian);
    wait_for_deposit(publisher, "complete", [0, 0, 5, 0]);
    publisher.expect_success(&["catalog", "add", &hashes[1]]);
    assert!(read_notices(publisher, &["catalog", "remove", &hashes[0]]).contains("custodian"));
    publisher.expect_success(&["deposit", "release"]);
    let edition: Value = publisher.query_json(&["catalog", "list"])[0]["hash"].take();
    wait_until(|| get_file_state(publisher, edition.as_str().unwrap()) == "released");
}

/// The listener's clock confirms the custodian's.
#[cfg(target_os = "linux")]
fn pass_one_day(custodian: &mut TestNode, listener: &mut TestNode) {
    for node in [listener, custodian] {
        node.stop_process();
        node.set_clock_offset(1);
        node.run(&[]);
    }
    // The custodian delays an overdue release by 30 s.
    std::thread::sleep(std::time::Duration::from_secs(30));
}

#[cfg(target_os = "linux")]
#[test]
fn corrections_and_a_deletion_keep_the_order_of_waiting_episodes_and_their_editions() {
    let [publisher, mut custodian, mut listener] = start_line();
    let link = release_programme(&publisher, &custodian);
    publisher.expect_success(&["deposit", "schedule", "--daily", "18:00", "--count", "1"]);
    for number in 4..=6 {
        publisher.write_file(&format!("radio/Эфир {number}.mp3"), &[number]);
        publisher.expect_success(&CREATE_EDITION);
    }
    wait_for_deposit(&publisher, "complete", [0, 6, 4, 0]);
    fs::remove_file(publisher.resolve_path("radio/Эфир 1.mp3")).unwrap();
    publisher.write_file("radio/Эфир 2.mp3", b"released and corrected");
    publisher.write_file("radio/Эфир 4.mp3", b"waiting and corrected");
    publisher.expect_success(&CREATE_EDITION);
    wait_for_deposit(&publisher, "complete", [0, 8, 2, 3]);

    pass_one_day(&mut custodian, &mut listener);
    wait_for_deposit(&publisher, "complete", [0, 4, 4, 3]);
    assert_eq!(list_episodes(&listener, &link), [2, 3, 4]);
    assert_eq!(search_names(&listener), ["Эфир 2.mp3", "Эфир 3.mp3", "Эфир 4.mp3"]);
}

#[cfg(target_os = "linux")]
#[test]
fn correction_takes_no_slot_of_the_daily_count() {
    let [publisher, mut custodian, mut listener] = start_line();
    let link = release_programme(&publisher, &custodian);
    publisher.expect_success(&["deposit", "schedule", "--daily", "18:00", "--count", "1"]);
    publisher.write_file("radio/Эфир 2.mp3", b"corrected");
    publisher.write_file("radio/Эфир 4.mp3", &[4]);
    publisher.expect_success(&CREATE_EDITION);
    publisher.write_file("radio/Эфир 5.mp3", &[5]);
    publisher.expect_success(&CREATE_EDITION);
    wait_for_deposit(&publisher, "complete", [0, 6, 3, 1]);

    pass_one_day(&mut custodian, &mut listener);
    wait_for_deposit(&publisher, "complete", [0, 2, 5, 1]);
    assert_eq!(list_episodes(&listener, &link), [1, 2, 3, 4]);
    assert_eq!(get_file_state(&publisher, &blake3::hash(b"corrected").to_hex()), "released");
}
