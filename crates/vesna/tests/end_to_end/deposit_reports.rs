//! The deposit commands report the files that are not released.

use crate::deposit_withdrawals::wait_until_complete;
use crate::deposits::{start_deposit, wait_for_deposit};
use crate::harness::{TestNode, start_line, wait_until};

/// Returns the hash of each `vesna catalog remove` that `deposit SUBCOMMAND` prints.
fn get_removal_hashes(publisher: &TestNode, subcommand: &str) -> Vec<String> {
    let output = publisher.expect_success(&["deposit", subcommand]);
    let hashes = output.split('`').filter_map(|text| text.strip_prefix("vesna catalog remove "));
    hashes.map(str::to_owned).collect()
}

#[test]
fn status_and_release_name_the_hashes_that_withhold_a_catalog() {
    let [publisher, custodian] = &start_line();
    publisher.expect_success(&["catalog", "create", "Архив", "--planned-gb", "0.1"]);
    publisher.expect_success(&["catalog", "add", &publisher.share_file("public.mp3", b"public")]);
    start_deposit(publisher, custodian);
    wait_for_deposit(publisher, "complete", [0, 0, 3, 0]);
    let mut hashes =
        ["first.mp3", "second.mp3"].map(|name| publisher.share_file(name, name.as_bytes()));
    hashes.sort();
    publisher.expect_success(&["catalog", "add", &hashes[0], &hashes[1]]);
    wait_for_deposit(publisher, "complete", [0, 4, 3, 0]);
    assert!(get_removal_hashes(publisher, "status").is_empty());

    for path in ["radio/first.mp3", "radio/second.mp3"] {
        publisher.expect_success(&["share", "add", "radio", "--exclude", path]);
    }
    publisher.wait_for_indexing();
    wait_until_complete(publisher);
    for subcommand in ["status", "release"] {
        assert_eq!(get_removal_hashes(publisher, subcommand), hashes, "{subcommand}");
    }
    publisher.expect_success(&["catalog", "remove", &hashes[0]]);
    wait_until(|| get_removal_hashes(publisher, "status").contains(&hashes[1]));
    publisher.expect_success(&["catalog", "remove", &hashes[1]]);
    wait_until(|| get_removal_hashes(publisher, "status").is_empty());
}

/// The open copy extends the quiet period of a new file until the release has returned.
#[cfg(target_os = "linux")]
#[test]
#[should_panic(expected = "known issue: the release skips the copied file")]
fn known_issue_release_skips_a_file_that_was_just_copied_and_deleted() {
    use std::fs::{self, File};
    use std::io::Write;

    use crate::deposits::get_status;

    let [publisher, custodian] = &start_line();
    publisher.share_file("public.mp3", b"public");
    start_deposit(publisher, custodian);
    wait_for_deposit(publisher, "complete", [0, 0, 1, 0]);
    publisher.share_file("draft.mp3", b"episode");
    wait_for_deposit(publisher, "complete", [0, 1, 1, 0]);
    let mut copy = File::create(publisher.resolve_path("radio/final.mp3")).unwrap();
    copy.write_all(b"episode").unwrap();
    fs::remove_file(publisher.resolve_path("radio/draft.mp3")).unwrap();
    wait_until(|| get_status(publisher)["own"]["withheld"]["file_count"] == 1);
    if !publisher.build_command(&["deposit", "release"]).output().unwrap().status.success() {
        return;
    }
    drop(copy);
    publisher.expect_success(&["share", "add", "radio"]);
    let get_copy_state = || {
        let files = publisher.query_json(&["deposit", "files"]);
        files.into_iter().find(|file| file["name"] == "final.mp3").map(|file| file["state"].clone())
    };
    wait_until(|| get_copy_state().is_some_and(|state| state == "waiting" || state == "released"));
    wait_until_complete(publisher);
    let state = get_copy_state().unwrap();
    assert_eq!(state, "released", "known issue: the release skips the copied file");
}
