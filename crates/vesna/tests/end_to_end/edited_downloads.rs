//! A download stays one through an edit and a rename.

use std::fs;

use crate::downloads::list_downloads;
use crate::edition_files::{DIRECTORY, FIRST_EDITION, fetch_first_edition};
use crate::harness::{TestNode, wait_until};
use crate::privacy::list_public_names;
use crate::withdrawals::{append_tag, rename_path, replace_file};

/// Returns a node that has downloaded a collection and shares `radio/own.mp3`, and an episode's path.
fn start_listener() -> (TestNode, String) {
    let [listener, _] = fetch_first_edition(FIRST_EDITION);
    listener.write_file("radio/own.mp3", b"own recording");
    assert_eq!(scan_share(&listener), ["/own.mp3"]);
    (listener, format!("{DIRECTORY}/01.mp3"))
}

fn scan_share(node: &TestNode) -> Vec<String> {
    node.expect_success(&["share", "add", "radio"]);
    list_public_names(node)
}

#[test]
fn download_that_is_edited_elsewhere_is_left_out_of_a_share() {
    let (mut node, path) = start_listener();
    rename_path(&node, &path, "desk.mp3");
    scan_share(&node);
    node.stop_process();
    append_tag(&node, "desk.mp3");
    rename_path(&node, "desk.mp3", "radio/edited.mp3");
    node.write_file("radio/new.mp3", b"new recording");
    node.run(&[]);
    assert_eq!(scan_share(&node), ["/new.mp3", "/own.mp3"]);
    node.expect_success(&["share", "add", "--downloads", "radio"]);
    append_tag(&node, "radio/edited.mp3");
    assert_eq!(scan_share(&node), ["/edited.mp3", "/new.mp3", "/own.mp3"]);
}

#[test]
fn retagged_and_renamed_download_is_listed_as_altered() {
    let (mut node, path) = start_listener();
    node.stop_process();
    append_tag(&node, &path);
    rename_path(&node, &path, &format!("{DIRECTORY}/talk.mp3"));
    node.run(&[]);
    let find_changed = || {
        list_downloads(&node).into_iter().find(|row| {
            row["collection"].is_null()
                && (row["presence"] == "altered" || row["presence"] == "gone")
        })
    };
    wait_until(|| find_changed().is_some());
    let download = find_changed().unwrap();
    assert_eq!(download["presence"], "altered");
    assert!(download["path"].as_str().unwrap().ends_with("talk.mp3"), "{download}");
}

#[test]
#[should_panic(expected = "known issue: the user's own file is no longer offered")]
fn known_issue_own_file_is_copied_over_a_download() {
    let (node, path) = start_listener();
    fs::copy(node.resolve_path("radio/own.mp3"), node.resolve_path(&path)).unwrap();
    // A scan may report the share as indexed before it has hashed the download.
    for _ in 0..30 {
        assert_eq!(
            scan_share(&node),
            ["/own.mp3"],
            "known issue: the user's own file is no longer offered"
        );
    }
}

#[test]
fn copy_of_a_retagged_download_is_left_out_if_it_is_indexed_first() {
    let (node, path) = start_listener();
    // This forces the order in which a scan of many files may commit the two.
    node.write_file("copy.mp3", &node.read_file(&path));
    append_tag(&node, "copy.mp3");
    rename_path(&node, "copy.mp3", "radio/copy.mp3");
    scan_share(&node);
    append_tag(&node, &path);
    wait_until(|| scan_share(&node) == ["/own.mp3"]);
}

#[test]
fn approved_copy_stays_offered_after_it_and_its_download_are_retagged() {
    let (node, path) = start_listener();
    node.write_file("radio/copy.mp3", &node.read_file(&path));
    node.expect_success(&["share", "add", "--downloads", "radio"]);
    for edited_path in [&path, "radio/copy.mp3"] {
        append_tag(&node, edited_path);
        for _ in 0..3 {
            assert_eq!(scan_share(&node), ["/copy.mp3", "/own.mp3"]);
        }
    }
}

#[test]
fn approval_of_a_deleted_copy_offers_no_retagged_copy() {
    for edit_file in [append_tag, replace_file] {
        let (node, path) = start_listener();
        node.write_file("radio/copy.mp3", &node.read_file(&path));
        node.expect_success(&["share", "add", "--downloads", "radio"]);
        fs::remove_file(node.resolve_path("radio/copy.mp3")).unwrap();
        scan_share(&node);
        edit_file(&node, &path);
        scan_share(&node);
        node.write_file("radio/later.mp3", &node.read_file(&path));
        assert_eq!(scan_share(&node), ["/own.mp3"]);
    }
}
