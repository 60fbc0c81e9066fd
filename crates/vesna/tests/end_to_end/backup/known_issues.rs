//! What a node on an old or empty disk cannot know, if no custodian tells it.

use std::fs;
use std::process::Command;

use super::{export_to_new_home, find_friend, import_and_run};
use crate::deposits::{get_status, start_deposit};
use crate::harness::{TestNode, start_line};

/// Saves a backup of a publisher, calls `change` with it and its entry, and returns the restored
/// node, which has shared the same recordings again.
fn restore_before(change: impl FnOnce(&TestNode, &TestNode)) -> TestNode {
    let [mut publisher, friend] = start_line();
    publisher.share_file("01.mp3", b"first");
    publisher.expect_success(&["collection", "create", "radio", "--sign"]);
    let mut copy = export_to_new_home(&publisher);
    change(&publisher, &friend);
    publisher.kill();
    fs::rename(publisher.resolve_path("radio"), copy.resolve_path("radio")).unwrap();
    import_and_run(&mut copy);
    copy.expect_success(&["friend", "restore", "--direct", "next"]);
    copy.expect_success(&["share", "add", "radio"]);
    copy
}

fn count_offered_files(node: &TestNode) -> usize {
    node.query_json(&["share", "files"]).len()
}

#[test]
#[should_panic(expected = "known issue: the unrelated file")]
fn known_issue_share_at_a_new_path_inherits_the_withdrawal_of_a_namesake() {
    let node = TestNode::start();
    node.write_file("radio/01.mp3", b"private");
    node.expect_success(&["share", "add", "radio", "--exclude", "radio/01.mp3"]);
    let mut copy = export_to_new_home(&node);
    import_and_run(&mut copy);
    // Nothing tells it from an edit of the withdrawn file, in a renamed copy of that share.
    copy.write_file("concerts/01.mp3", b"unrelated");
    copy.expect_success(&["share", "add", "concerts"]);
    assert_eq!(count_offered_files(&copy), 1, "known issue: the unrelated file is withdrawn");
}

#[test]
#[should_panic(expected = "known issue: the node serves")]
fn known_issue_backup_from_before_the_request_serves_the_library() {
    let copy = restore_before(start_deposit);
    assert!(!get_status(&copy)["own"].is_null(), "known issue: the node serves its library itself");
}

#[test]
#[should_panic(expected = "known issue: the embargoed")]
fn known_issue_restore_without_a_custodian_loses_a_later_release_time() {
    let copy = restore_before(|publisher, _| {
        publisher.write_file("radio/02.mp3", b"second");
        publisher.expect_success(&["publish", "radio/02.mp3", "--at", "in 48h"]);
    });
    assert!(count_offered_files(&copy) == 1, "known issue: the embargoed episode is offered");
}

#[test]
#[should_panic(expected = "known issue: the withdrawn")]
fn known_issue_restore_without_a_custodian_loses_a_later_withdrawal() {
    let copy = restore_before(|publisher, _| {
        publisher.expect_success(&["share", "remove", "radio/01.mp3"]);
    });
    assert!(count_offered_files(&copy) == 0, "known issue: the withdrawn episode is offered");
}

#[test]
#[should_panic(expected = "known issue: the former entry")]
fn known_issue_script_restores_an_entry_that_was_ended_after_the_backup() {
    let copy = restore_before(|publisher, _| {
        publisher.expect_success(&["entry", "remove", "next"]);
    });
    assert!(
        find_friend(&copy, "next")["is_entry"] == false,
        "known issue: the former entry is one"
    );
}

#[test]
#[should_panic(expected = "known issue: the edition loses")]
fn known_issue_disk_image_repeats_the_serials_of_the_day() {
    let mut node = TestNode::start();
    let sign_episode = |node: &TestNode, name: &str| {
        node.share_file(name, name.as_bytes());
        let edition = node.query_json(&["collection", "create", "radio", "--sign"]).remove(0);
        edition["serial"].as_u64().unwrap()
    };
    // The day's start does not outrank these, so the result is the same across midnight.
    node.stop_process();
    node.set_clock_offset(1);
    node.run(&[]);
    sign_episode(&node, "01.mp3");
    node.stop_process();
    let [data_path, image_path] = ["data", "image"].map(|name| node.resolve_path(name));
    assert!(
        Command::new("cp").arg("-a").args([&data_path, &image_path]).status().unwrap().success()
    );
    // An image keeps the times of creation, as a hard link does.
    for name in ["identity.vesna", "serial-marker.vesna"] {
        fs::remove_file(image_path.join(name)).unwrap();
        fs::hard_link(data_path.join(name), image_path.join(name)).unwrap();
    }
    node.set_clock_offset(0);
    node.run(&[]);
    sign_episode(&node, "02.mp3");
    let lost_serial = sign_episode(&node, "03.mp3");
    node.stop_process();
    fs::remove_dir_all(&data_path).unwrap();
    fs::rename(&image_path, &data_path).unwrap();
    node.run(&[]);
    let serial = sign_episode(&node, "04.mp3");
    assert!(serial > lost_serial, "known issue: the edition loses to an older one");
}

#[test]
#[should_panic(expected = "known issue: the offered files are pending")]
fn known_issue_upgrade_without_the_old_index_leaves_files_pending() {
    let counts = [false, true].map(|is_index_lost| {
        let mut fixture = crate::upgrade::Fixture::extract();
        if is_index_lost {
            fs::remove_file(fixture.plain.resolve_path("data/index.vesna")).unwrap();
        }
        fixture.plain.run(&[]);
        fixture.plain.wait_for_indexing();
        count_offered_files(&fixture.plain)
    });
    assert!(counts[0] == counts[1], "known issue: the offered files are pending: {counts:?}");
}
