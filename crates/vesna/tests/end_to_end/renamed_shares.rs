//! A rename publishes nothing, and does not weaken a later withdrawal.

use crate::downloads::{has_trace, list_downloads, share_downloads};
use crate::harness::{TestNode, start_line, wait_until};
use crate::pending::wait_for_omission;
use crate::privacy::list_public_names;
use crate::withdrawals::rename_path;

#[test]
fn renamed_inner_share_is_pending_and_publishes_no_hidden_name() {
    let node = TestNode::start();
    node.write_file("radio/guests/Ivan/talk.mp3", b"talk");
    node.write_file("radio/guests/phones.txt", b"numbers");
    node.write_file("radio/song.mp3", b"song");
    node.expect_success(&["share", "add", "radio/guests", "--no-directory-names"]);
    node.expect_success(&["share", "add", "radio", "--all-files"]);
    rename_path(&node, "radio/guests", "radio/former");
    wait_for_omission(&node, "radio/former/Ivan/talk.mp3", "pending");
    assert_eq!(list_public_names(&node), ["/song.mp3"]);
    node.expect_success(&[
        "share",
        "add",
        "radio/former",
        "--no-directory-names",
        "--recordings-only",
    ]);
    assert_eq!(list_public_names(&node), ["/talk.mp3", "/song.mp3"]);
}

#[test]
fn withdrawal_directly_after_a_rename_reports_its_copy() {
    let node = TestNode::start();
    node.write_file("radio/copy.mp3", b"memo");
    node.share_file("1.mp3", b"memo");
    rename_path(&node, "radio/1.mp3", "radio/private.mp3");
    let removal = node.query_json(&["share", "remove", "radio/private.mp3"]).remove(0);
    assert_eq!(removal["withdrawn_copy_count"], 1);
    assert_eq!(list_public_names(&node), [""; 0]);
    wait_until(|| node.expect_success(&["share", "omitted"]).contains("copy.mp3"));
}

#[test]
fn withdrawal_directly_after_a_rename_excludes_the_content_of_over_1000_files() {
    let node = TestNode::start();
    for number in 0..1100_u32 {
        node.write_file(&format!("radio/interviews/{number}.mp3"), &number.to_be_bytes());
    }
    node.share_file("song.mp3", b"song");
    rename_path(&node, "radio/interviews", "radio/private");
    node.expect_success(&["share", "remove", "radio/private"]);
    rename_path(&node, "radio/private", "radio/interviews");
    node.expect_success(&["share", "add", "radio"]);
    assert_eq!(list_public_names(&node), ["/song.mp3"]);
}

#[test]
fn renamed_download_is_no_longer_offered() {
    let [node, source] = &start_line();
    share_downloads(node);
    std::fs::create_dir(node.resolve_path("saved")).unwrap();
    node.expect_success(&["get", &source.share_file("1.mp3", b"talk"), "--output", "saved"]);
    assert!(!list_downloads(node)[0]["offered_until_unix_s"].is_null());
    rename_path(node, "saved/1.mp3", "saved/2.mp3");
    node.expect_failure(&["share", "remove", "saved/2.mp3"], "is not shared");
    assert!(list_downloads(node)[0]["offered_until_unix_s"].is_null());
}

#[test]
fn deleting_a_moved_download_erases_the_share_of_its_former_path() {
    let [node, source] = &start_line();
    std::fs::create_dir_all(node.resolve_path("saved/heard")).unwrap();
    node.expect_success(&["get", &source.share_file("banned.mp3", b"talk"), "--output", "saved"]);
    node.expect_success(&["share", "add", "saved/banned.mp3"]);
    rename_path(node, "saved/banned.mp3", "saved/heard/banned.mp3");
    let id = list_downloads(node)[0]["id"].to_string();
    node.expect_success(&["download", "delete", &id]);
    assert_eq!(node.query_json(&["share", "list"]), [] as [serde_json::Value; 0]);
    wait_until(|| !has_trace(&node.resolve_path("data"), "banned"));
}
