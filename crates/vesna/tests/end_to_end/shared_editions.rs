//! A later edition of a shared collection waits for a command, and undoes no choice of the user's.

use crate::download_identity::run_command;
use crate::edition_files::{
    DIRECTORY, FIRST_EDITION, expect_name_conflict, fetch_first_edition, find_id, publish_edition,
};
use crate::harness::{TestNode, start_line};
use crate::pending::wait_for_omission;

/// Returns a listener that shares the first edition, and its publisher.
fn share_first_edition() -> [TestNode; 2] {
    let [listener, publisher] = fetch_first_edition(FIRST_EDITION);
    assert_eq!(scan_share(&listener), ["01.mp3", "02.mp3", "03.mp3"]);
    [listener, publisher]
}

/// Shares or scans the collection's directory, and returns the names that are then offered.
fn scan_share(node: &TestNode) -> Vec<String> {
    node.expect_success(&["share", "add", DIRECTORY]);
    let files = node.query_json(&["share", "files"]);
    let mut names =
        Vec::from_iter(files.iter().map(|file| file["name"].as_str().unwrap().to_owned()));
    names.sort();
    names
}

#[test]
fn withdrawn_episode_does_not_return_under_another_name_and_hash() {
    let [mut listener, publisher] = share_first_edition();
    listener.expect_success(&["share", "remove", &format!("{DIRECTORY}/03.mp3")]);
    listener.kill();
    listener.run(&[]);
    let files = [FIRST_EDITION[0], FIRST_EDITION[1], ("witness.mp3", "take 3 with a tag")];
    listener.expect_success(&["get", "--wait", &publish_edition(&publisher, &files)]);
    assert_eq!(scan_share(&listener), ["01.mp3", "02.mp3"]);
}

#[test]
fn withdrawn_episode_does_not_return_after_it_was_deleted_and_fetched_again() {
    let [listener, publisher] = &share_first_edition();
    listener.expect_success(&["share", "remove", &format!("{DIRECTORY}/03.mp3")]);
    listener.expect_success(&["download", "delete", &find_id(listener, "03.mp3")]);
    listener.expect_success(&["get", "--all", &publish_edition(publisher, FIRST_EDITION)]);
    assert_eq!(scan_share(listener), ["01.mp3", "02.mp3"]);
    listener.expect_success(&["share", "add", "--downloads", DIRECTORY]);
    assert_eq!(scan_share(listener).len(), 2);
    listener.expect_success(&["share", "add", &format!("{DIRECTORY}/03.mp3")]);
    assert_eq!(scan_share(listener).len(), 3);
}

#[test]
fn episode_that_was_withdrawn_after_its_retraction_does_not_return() {
    let [listener, publisher] = &share_first_edition();
    listener.expect_success(&["get", &publish_edition(publisher, &FIRST_EDITION[..2])]);
    listener.expect_success(&["share", "remove", &format!("{DIRECTORY}/03.mp3")]);
    listener.expect_success(&["download", "delete", &find_id(listener, "03.mp3")]);
    listener.expect_success(&["get", &publish_edition(publisher, FIRST_EDITION)]);
    assert_eq!(scan_share(listener), ["01.mp3", "02.mp3"]);
}

#[test]
fn episode_that_was_withdrawn_through_a_copy_does_not_return() {
    let [listener, publisher] = &share_first_edition();
    listener.write_file("other/copy.mp3", b"take 3");
    listener.expect_success(&["share", "add", "--downloads", "other"]);
    listener.expect_success(&["share", "remove", "other/copy.mp3"]);
    listener.expect_success(&["download", "delete", &find_id(listener, "03.mp3")]);
    let files = [FIRST_EDITION[0], FIRST_EDITION[1], ("witness.mp3", "take 3 with a tag")];
    listener.expect_success(&["get", &publish_edition(publisher, &files)]);
    assert_eq!(scan_share(listener), ["01.mp3", "02.mp3"]);
}

#[test]
fn wipe_removes_a_shared_directory_that_a_retraction_has_emptied() {
    let [listener, publisher] = &start_line();
    listener.expect_success(&[
        "get",
        &publish_edition(publisher, FIRST_EDITION),
        "--only",
        "01.mp3",
    ]);
    scan_share(listener);
    listener.expect_success(&["get", &publish_edition(publisher, &FIRST_EDITION[1..])]);
    listener.expect_success(&["wipe", "--yes", "--downloads"]);
    assert!(!listener.resolve_path(DIRECTORY).exists());
}

#[test]
fn removed_collection_returns_only_with_a_new_share() {
    let [listener, publisher] = &share_first_edition();
    listener.expect_success(&["collection", "remove", DIRECTORY]);
    listener.expect_success(&["get", &publish_edition(publisher, &FIRST_EDITION[..2])]);
    assert_eq!(scan_share(listener).len(), 2);
    assert_eq!(listener.query_json(&["collection", "list"]).len(), 0);
    listener.expect_success(&["share", "remove", DIRECTORY]);
    scan_share(listener);
    assert_eq!(listener.query_json(&["collection", "list"]).len(), 1);
}

#[test]
fn new_episode_of_a_shared_collection_waits_for_a_command() {
    let [listener, publisher] = &share_first_edition();
    listener.expect_success(&["share", "add", DIRECTORY, "--auto"]);
    let files = [FIRST_EDITION, &[("04.mp3", "take 4")]].concat();
    listener.expect_success(&["get", &publish_edition(publisher, &files)]);
    wait_for_omission(listener, &format!("{DIRECTORY}/04.mp3"), "download");
    assert_eq!(scan_share(listener), ["01.mp3", "02.mp3", "03.mp3"]);
    listener.expect_success(&["share", "add", DIRECTORY, "--downloads"]);
    assert_eq!(scan_share(listener).len(), 4);
    assert_eq!(listener.query_json(&["collection", "list"])[0]["state"], "offered");
}

#[test]
fn next_edition_leaves_an_accepted_edit_offered_and_does_not_offer_its_original() {
    let [listener, publisher] = &share_first_edition();
    let path = format!("{DIRECTORY}/01.mp3");
    listener.write_file(&path, b"take");
    listener.expect_success(&["share", "add", &path]);
    let files = [FIRST_EDITION, &[("04.mp3", "take 4")]].concat();
    expect_name_conflict(listener, &["--all", &publish_edition(publisher, &files)], "01.mp3");
    assert_eq!(listener.read_file(&path), b"take");
    assert_eq!(scan_share(listener), ["01.mp3", "02.mp3", "03.mp3"]);
}

#[test]
fn delete_names_no_former_path_of_a_shared_episode_and_erases_it_from_the_library() {
    let renamed_files = [("renamed.mp3", "take 1"), FIRST_EDITION[1], FIRST_EDITION[2]];
    let swapped_files = [("01.mp3", "take 2"), ("02.mp3", "take 1"), FIRST_EDITION[2]];
    for files in [&renamed_files[..], &swapped_files, &FIRST_EDITION[1..]] {
        let [listener, publisher] = &share_first_edition();
        listener.expect_success(&["get", &publish_edition(publisher, files)]);
        let (_, stderr) =
            run_command(listener, &["download", "delete", &find_id(listener, "News")]);
        assert!(!listener.resolve_path(DIRECTORY).exists());
        assert!(!stderr.contains("A copy remains"), "{files:?}: {stderr}");
        let shares = listener.expect_success(&["share", "list", "--json"]);
        assert!(!shares.contains("News"), "{files:?}: {shares}");
    }
}
