//! Deposits that commit 4fc8f42 wrote, by `tests/fixtures/generate-4fc8f42` and
//! `generate-4fc8f42-absent-disk`.

use std::fs::{self, File};
use std::path::Path;
use std::thread;

use serde_json::{Value, json};

use crate::deposit_withdrawals::{count_stored_files, wait_until_complete};
use crate::deposits::{get_status, search_names};
use crate::harness::{TestNode, wait_until};
use crate::upgrade::{PASSPHRASE_OPTIONS, assert_same_fields, extract_archive, read_objects};

/// Extracts the stopped nodes `names` of a fixture, and returns them with the lock on that.
fn extract_nodes<const COUNT: usize>(
    fixture: &str,
    names: [&str; COUNT],
) -> (File, [TestNode; COUNT]) {
    let root = format!("/tmp/vesna-fixture-{fixture}");
    let lock_file = extract_archive(fixture, &root);
    (lock_file, names.map(|name| TestNode::adopt(Path::new(&root).join(name))))
}

fn sort_by_hash(mut files: Vec<Value>) -> Vec<Value> {
    files.sort_by_key(|file| file["hash"].to_string());
    files
}

/// Returns a new node whose only friend is `custodian`.
fn start_listener(custodian: &TestNode) -> TestNode {
    let listener = TestNode::start();
    let invite = custodian.expect_success(&["friend", "invite", "new listener"]);
    listener.expect_success(&["friend", "accept", "custodian", invite.trim()]);
    listener.wait_for_friends();
    listener
}

/// Returns the sorted names of the publisher's recordings that `listener` finds.
fn list_served_recordings(listener: &TestNode) -> Vec<String> {
    let search_word = |word| listener.query_json(&["search", word]);
    let results: Vec<_> = thread::scope(|scope| {
        let searches = ["episode", "copy", "unreleased", "taken", "publisher"]
            .map(|word| scope.spawn(move || search_word(word)));
        searches.into_iter().flat_map(|search| search.join().unwrap()).collect()
    });
    let mut names = Vec::from_iter(results.iter().map(|row| row["name"].as_str().unwrap().into()));
    names.sort();
    names
}

const RELEASED_RECORDINGS: [&str; 4] =
    ["episode 1.wav", "episode 2.wav", "only copy.wav", "Интервью 1975 publisher.wav"];

#[test]
fn upgraded_custodian_serves_the_same_files_and_waits_for_a_manifest() {
    let (_lock_file, [mut publisher, mut custodian, mut listener]) =
        extract_nodes("4fc8f42", ["publisher", "custodian", "listener"]);
    let old_summary = read_objects(&custodian, "deposit.jsonl")[0]["stored"][0].take();
    custodian.run(PASSPHRASE_OPTIONS);
    wait_until(|| get_status(&custodian)["stored"][0]["file_count"] == old_summary["file_count"]);
    assert!(custodian.expect_success(&["deposit", "status"]).contains("Paused"));
    listener.run(PASSPHRASE_OPTIONS);
    listener.wait_for_friends();
    assert_eq!(list_served_recordings(&listener), RELEASED_RECORDINGS);

    publisher.run(&[]);
    wait_until_complete(&publisher);
    let files = sort_by_hash(publisher.query_json(&["deposit", "files"]));
    let expected_files = sort_by_hash(read_objects(&publisher, "deposit-files.jsonl"));
    assert_same_fields(&files, &expected_files, &["hash", "name", "state", "is_missing"]);
    let pinned_files = files.iter().filter(|file| file["is_pinned"] == true);
    assert_eq!(Vec::from_iter(pinned_files.map(|file| &file["name"])), ["only copy.wav"]);
    let summary = &get_status(&custodian)["stored"][0];
    assert_eq!(
        (&summary["is_paused"], &summary["file_count"]),
        (&json!(false), &old_summary["file_count"])
    );
    assert_eq!(list_served_recordings(&listener), RELEASED_RECORDINGS);
    for name in ["ledger", "custodian", "custodian-copy"] {
        assert!(!publisher.resolve_path(format!("data/{name}.vesna")).exists(), "{name}");
    }
}

#[test]
fn withdrawal_after_the_upgrade_signs_the_released_edition_again() {
    let (_lock_file, [mut publisher, mut custodian]) =
        extract_nodes("4fc8f42", ["publisher", "custodian"]);
    custodian.run(PASSPHRASE_OPTIONS);
    publisher.run(&[]);
    wait_until_complete(&publisher);
    publisher.expect_success(&["share", "remove", "radio/series/episode 1.wav"]);
    wait_until_complete(&publisher);
    let link = String::from_utf8(publisher.read_file("link.txt")).unwrap();
    let listing = start_listener(&custodian).expect_success(&["collection", "show", link.trim()]);
    let episodes = [1, 2, 3].map(|number| listing.contains(&format!("episode {number}")));
    assert_eq!(episodes, [false, true, false], "{listing}");
}

#[test]
fn user_of_an_upgraded_custodian_resumes_its_releases() {
    let (_lock_file, [mut custodian]) = extract_nodes("4fc8f42", ["custodian"]);
    custodian.run(PASSPHRASE_OPTIONS);
    let id = get_status(&custodian)["stored"][0]["id"].take();
    assert_eq!(get_status(&custodian)["stored"][0]["is_paused"], true);
    custodian.expect_success(&["deposit", "resume", id.as_str().unwrap()]);
    custodian.kill();
    custodian.run(PASSPHRASE_OPTIONS);
    assert_eq!(get_status(&custodian)["stored"][0]["is_paused"], false);
}

#[test]
fn old_backups_of_both_sides_keep_the_consent_and_serve_no_library() {
    let (_lock_file, [mut publisher, mut custodian]) =
        extract_nodes("4fc8f42", ["publisher", "custodian"]);
    for (node, friend) in [(&mut custodian, "Anna"), (&mut publisher, "Борис")] {
        fs::remove_dir_all(node.resolve_path("data")).unwrap();
        node.expect_success(&[&["backup", "import", "backup"], PASSPHRASE_OPTIONS].concat());
        node.run(PASSPHRASE_OPTIONS);
        node.expect_success(&["friend", "restore", "--direct", friend]);
    }
    custodian.expect_success(&["mirror", "quota", "1"]);
    publisher.expect_success(&["share", "add", "radio"]);
    wait_until_complete(&publisher);
    let own = get_status(&publisher)["own"].take();
    assert_eq!([&own["waiting"]["file_count"], &own["released"]["file_count"]], [4, 0]);
    assert_eq!(count_stored_files(&custodian), 4);
}

/// The disk has the released files `present`, `deleted`, `withdrawn` and `edited`, and `waiting`.
/// The directory below its mount point has `present`, `waiting`, and both versions of `edited`.
#[test]
fn disk_that_is_absent_at_the_upgrade_gets_its_retractions_when_it_returns() {
    for is_absent_at_upgrade in [true, false] {
        let (_lock_file, [mut publisher, mut custodian]) =
            extract_nodes("4fc8f42-absent-disk", ["publisher", "custodian"]);
        let [path, disk_path, covered_path] =
            ["data/deposits", "disk", "covered"].map(|name| custodian.resolve_path(name));
        if is_absent_at_upgrade {
            custodian.run(&[]);
            wait_until(|| count_stored_files(&custodian) == 4);
            custodian.stop_process();
        }
        fs::rename(&path, covered_path).unwrap();
        fs::rename(disk_path, path).unwrap();
        custodian.run(&[]);
        wait_until(|| count_stored_files(&custodian) == 4);
        let listener = start_listener(&custodian);
        let expected_names = ["Эфир deleted.wav", "Эфир present.wav"];
        assert_eq!(search_names(&listener), expected_names, "{is_absent_at_upgrade}");

        publisher.run(&[]);
        wait_until_complete(&publisher);
        assert_eq!(count_stored_files(&custodian), 5);
        assert_eq!(search_names(&listener), expected_names, "{is_absent_at_upgrade}");
    }
}
