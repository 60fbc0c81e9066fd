//! A share with `--auto` accepts neither a download nor an edit of one.

use std::fs;

use crate::downloads::list_downloads;
use crate::harness::{TestNode, start_line, wait_until};

/// Returns a node that shares `radio` with `--auto`, and has downloaded `talk.mp3` to `output`.
fn download_beside_share(output: &str) -> TestNode {
    let [node, source] = start_line();
    node.write_file("radio/own.mp3", b"own recording");
    node.expect_success(&["share", "add", "radio", "--auto"]);
    node.expect_success(&["get", &source.share_file("talk.mp3", b"talk"), "--output", output]);
    node
}

/// Returns the other offered files, once the share has accepted a new recording `marker`.
fn list_offered_names(node: &TestNode, marker: &str) -> Vec<String> {
    node.write_file(&format!("radio/marker {marker}.mp3"), marker.as_bytes());
    let list_names = || {
        let files = node.query_json(&["share", "files"]);
        Vec::from_iter(files.iter().map(|file| file["name"].as_str().unwrap().to_owned()))
    };
    wait_until(|| list_names().contains(&format!("marker {marker}.mp3")));
    list_names().into_iter().filter(|name| !name.starts_with("marker")).collect()
}

#[test]
fn download_in_a_share_is_not_accepted_before_or_after_an_edit() {
    let mut node = download_beside_share("radio/talk.mp3");
    assert_eq!(list_offered_names(&node, "saved"), ["own.mp3"]);
    node.stop_process();
    node.write_file("radio/talk.mp3", b"talk with a tag");
    node.run(&[]);
    assert_eq!(list_offered_names(&node, "edited"), ["own.mp3"]);
    assert_eq!(list_downloads(&node)[0]["presence"], "altered");
}

#[test]
fn download_that_is_moved_into_a_share_is_not_accepted() {
    let mut node = download_beside_share("talk.mp3");
    fs::rename(node.resolve_path("talk.mp3"), node.resolve_path("desk.mp3")).unwrap();
    wait_until(|| list_downloads(&node)[0]["presence"] == "gone");
    node.stop_process();
    fs::rename(node.resolve_path("desk.mp3"), node.resolve_path("radio/moved.mp3")).unwrap();
    node.run(&[]);
    assert_eq!(list_offered_names(&node, "moved"), ["own.mp3"]);
}

#[test]
fn copy_in_a_share_is_not_accepted_after_its_download_is_deleted() {
    let mut node = download_beside_share("talk.mp3");
    node.write_file("radio/copy.mp3", b"talk");
    assert_eq!(list_offered_names(&node, "copied"), ["own.mp3"]);
    node.expect_success(&["download", "delete", "1"]);
    node.stop_process();
    node.run(&[]);
    assert_eq!(list_offered_names(&node, "deleted"), ["own.mp3"]);
    node.expect_success(&["wipe", "--yes", "--downloads"]);
    assert_eq!(node.read_file("radio/copy.mp3"), b"talk");
}

#[test]
fn own_file_stays_offered_after_it_is_copied_over_a_download() {
    let node = download_beside_share("talk.mp3");
    fs::copy(node.resolve_path("radio/own.mp3"), node.resolve_path("talk.mp3")).unwrap();
    wait_until(|| list_downloads(&node)[0]["presence"] == "altered");
    assert_eq!(list_offered_names(&node, "copied"), ["own.mp3"]);
}
