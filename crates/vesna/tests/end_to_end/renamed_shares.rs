//! A rename loses neither the options of a share nor the effect of a later command.

use std::fs;

use crate::downloads::{has_trace, list_downloads, share_downloads};
use crate::harness::{TestNode, start_line, wait_until};
use crate::privacy::list_public_names;
use crate::withdrawals::{rename_path, replace_file};

fn start_with_hidden_share() -> TestNode {
    let node = TestNode::start();
    node.write_file("radio/2026/guests/Ivan/talk.mp3", b"talk");
    node.write_file("radio/2026/guests/phones.txt", b"numbers");
    node.expect_success(&["share", "add", "radio/2026/guests", "--no-directory-names"]);
    node
}

#[test]
fn renamed_inner_share_keeps_its_options() {
    let mut node = start_with_hidden_share();
    node.expect_success(&["share", "add", "radio", "--all-files"]);
    rename_path(&node, "radio/2026", "radio/2027");
    node.expect_success(&["share", "add", "radio"]);
    assert_eq!(list_public_names(&node), ["/talk.mp3"]);

    node.kill();
    rename_path(&node, "radio/2027/guests", "radio/former");
    node.write_file("radio/2027/guests/Olga/news.mp3", b"news");
    node.run(&[]);
    node.wait_for_indexing();
    assert_eq!(list_public_names(&node), ["/news.mp3", "/talk.mp3"]);
    node.expect_success(&["share", "add", "radio/former", "--directory-names"]);
    assert_eq!(list_public_names(&node), ["/news.mp3", "former/Ivan/talk.mp3"]);
}

#[test]
fn share_keeps_its_options_if_it_returns_after_another_directory_took_its_path() {
    for scanned_path in ["radio", "radio/2026/guests"] {
        let mut node = start_with_hidden_share();
        node.expect_success(&["share", "add", "radio", "--all-files"]);
        for outside_path in ["first", "second"] {
            rename_path(&node, "radio/2026/guests", outside_path);
            fs::create_dir(node.resolve_path("radio/2026/guests")).unwrap();
            node.expect_success(&["share", "add", scanned_path]);
        }
        node.kill();
        node.write_file("second/Olga/news.mp3", b"news");
        rename_path(&node, "first", "radio/2");
        rename_path(&node, "second", "radio/1");
        node.run(&[]);
        node.wait_for_indexing();
        assert_eq!(list_public_names(&node), ["/news.mp3", "/talk.mp3"], "{scanned_path}");
    }
}

#[test]
fn renamed_share_hides_its_directory_names_when_it_is_shared_again() {
    for path in ["radio", "radio/renamed"] {
        for is_removed in [false, true] {
            let node = start_with_hidden_share();
            rename_path(&node, "radio/2026/guests", "radio/renamed");
            if is_removed {
                node.expect_success(&["share", "remove", "radio/2026/guests"]);
            }
            node.expect_success(&["share", "add", path]);
            assert_eq!(list_public_names(&node), ["/talk.mp3"], "{path} {is_removed}");
        }
    }
}

#[test]
fn withdrawal_directly_after_a_rename_reports_the_file_and_its_copy() {
    let node = TestNode::start();
    node.write_file("radio/copy.mp3", b"memo");
    node.share_file("1.mp3", b"memo");
    rename_path(&node, "radio/1.mp3", "radio/private.mp3");
    let removal = node.query_json(&["share", "remove", "radio/private.mp3"]).remove(0);
    assert_eq!([&removal["file_count"], &removal["withdrawn_copy_count"]], [1, 1]);
    wait_until(|| node.expect_success(&["share", "omitted"]).contains("copy.mp3"));
}

#[test]
fn withdrawal_ends_the_offer_of_a_renamed_download() {
    let [node, source] = &start_line();
    share_downloads(node);
    fs::create_dir(node.resolve_path("saved")).unwrap();
    node.expect_success(&["get", &source.share_file("1.mp3", b"talk"), "--output", "saved"]);
    rename_path(node, "saved/1.mp3", "saved/2.mp3");
    assert_eq!(node.query_json(&["share", "remove", "saved/2.mp3"])[0]["file_count"], 1);
    assert!(list_downloads(node)[0]["offered_until_unix_s"].is_null());
}

#[test]
fn deleting_a_moved_download_erases_the_share_of_its_former_path() {
    let [node, source] = &start_line();
    fs::create_dir_all(node.resolve_path("saved/heard")).unwrap();
    node.expect_success(&["get", &source.share_file("banned.mp3", b"talk"), "--output", "saved"]);
    node.expect_success(&["share", "add", "saved/banned.mp3"]);
    rename_path(node, "saved/banned.mp3", "saved/heard/banned.mp3");
    node.expect_success(&["download", "delete", &list_downloads(node)[0]["id"].to_string()]);
    assert!(node.query_json(&["share", "list"]).is_empty());
    wait_until(|| !has_trace(&node.resolve_path("data"), "banned"));
}

#[test]
fn deleting_a_moved_and_resaved_download_erases_its_share() {
    let [node, source] = &start_line();
    fs::create_dir_all(node.resolve_path("saved/heard")).unwrap();
    node.expect_success(&["get", &source.share_file("banned.mp3", b"talk"), "--output", "saved"]);
    node.expect_success(&["share", "add", "saved/banned.mp3"]);
    rename_path(node, "saved/banned.mp3", "saved/heard/banned.mp3");
    node.share_file("song.mp3", b"song");
    replace_file(node, "saved/heard/banned.mp3");
    node.expect_success(&["share", "add", "radio"]);
    let id = list_downloads(node)[0]["id"].to_string();
    node.expect_success(&["download", "delete", &id, "--force"]);
    assert!(!node.resolve_path("saved/heard/banned.mp3").exists());
    let shares = node.expect_success(&["share", "list"]);
    assert!(!shares.contains("banned"), "a missing share names the deleted download");
}
