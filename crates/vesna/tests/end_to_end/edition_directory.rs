//! A signed collection whose directory the user has deleted or renamed.

use std::fs;

use crate::download_identity::{read_directory, to_map};
use crate::edition_files::{
    DIRECTORY, FIRST_EDITION, assert_directory, fetch_first_edition, get_stable_link,
    publish_edition,
};
use crate::harness::{start_line, wait_until};

#[test]
fn deleted_directory_is_fetched_again() {
    for (is_stopped, file_count) in [(false, 2), (true, 3)] {
        let [mut listener, publisher] = fetch_first_edition(&FIRST_EDITION[..2]);
        if is_stopped {
            listener.stop_process();
        }
        fs::remove_dir_all(listener.resolve_path(DIRECTORY)).unwrap();
        if is_stopped {
            publish_edition(&publisher, FIRST_EDITION);
            listener.run(&[]);
            listener.wait_for_friends();
        }
        listener.expect_success(&["get", &get_stable_link(&publisher), "--wait"]);
        assert_directory(&listener, &FIRST_EDITION[..file_count]);
    }
}

#[test]
fn deleted_download_directory_blocks_no_edition() {
    let [listener, publisher] = &fetch_first_edition(FIRST_EDITION);
    fs::remove_dir_all(listener.resolve_path("data/downloads")).unwrap();
    let files = [("renamed.mp3", "take 2"), ("03.mp3", "take 3"), ("04.mp3", "take 4")];
    listener.expect_success(&["get", &publish_edition(publisher, &files), "--all"]);
    assert_directory(listener, &files);
}

#[test]
fn renamed_directory_is_printed_served_and_updated() {
    let [mut listener, publisher] = fetch_first_edition(&FIRST_EDITION[..2]);
    let directory = listener.resolve_path("data/downloads/Evening");
    fs::rename(listener.resolve_path(DIRECTORY), &directory).unwrap();
    let output = listener.expect_success(&["get", &get_stable_link(&publisher)]);
    assert!(output.trim_end().ends_with("Evening"), "{output}");
    listener.expect_success(&["share", "add", "data/downloads/Evening"]);
    wait_until(|| listener.query_json(&["collection", "list"]).len() == 1);
    listener.kill();
    listener.run(&[]);
    listener.expect_success(&["get", &publish_edition(&publisher, FIRST_EDITION), "--wait"]);
    assert_eq!(read_directory(directory), to_map(FIRST_EDITION));
    assert!(!listener.resolve_path(DIRECTORY).exists());
}

#[test]
fn own_directory_that_has_received_all_episodes_gets_no_edition() {
    let [listener, publisher] = &fetch_first_edition(&FIRST_EDITION[..1]);
    listener.write_file("data/downloads/Music/own.mp3", b"own");
    let directory = listener.resolve_path(DIRECTORY);
    fs::rename(directory.join("01.mp3"), directory.with_file_name("Music").join("01.mp3")).unwrap();
    fs::remove_dir(directory).unwrap();
    listener.expect_success(&["get", &publish_edition(publisher, FIRST_EDITION)]);
    assert_directory(listener, &FIRST_EDITION[1..]);
}

#[test]
#[should_panic(expected = "known issue: get prints a directory that a retraction has removed")]
fn known_issue_get_prints_the_removed_directory_of_a_collection_without_listed_files() {
    let [listener, publisher] = &start_line();
    listener.expect_success(&[
        "get",
        &publish_edition(publisher, FIRST_EDITION),
        "--only",
        "01.mp3",
    ]);
    let output =
        listener.expect_success(&["get", &publish_edition(publisher, &FIRST_EDITION[1..])]);
    let is_present = listener.resolve_path(output.trim_end()).is_dir();
    assert!(is_present, "known issue: get prints a directory that a retraction has removed");
}
