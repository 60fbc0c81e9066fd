//! A later edition of a shared collection is offered, but undoes no choice of the user's.

use crate::downloads::list_downloads;
use crate::edition_files::{
    DIRECTORY, FIRST_EDITION, fetch_first_edition, find_id, publish_edition,
};
use crate::harness::{TestNode, start_line, wait_until};
use crate::withdrawals::{append_tag, rename_path};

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
    assert_eq!(scan_share(listener).len(), 3);
}

#[test]
fn episode_that_was_withdrawn_after_its_retraction_does_not_return() {
    let [listener, publisher] = &share_first_edition();
    listener.expect_success(&["get", &publish_edition(publisher, &FIRST_EDITION[..2])]);
    listener.expect_success(&["share", "remove", &format!("{DIRECTORY} (retracted)/03.mp3")]);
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
fn retracted_file_shares_no_directory_that_was_deleted_and_fetched_again() {
    let [listener, publisher] = &share_first_edition();
    let link = publish_edition(publisher, &FIRST_EDITION[..2]);
    listener.expect_success(&["get", &link]);
    std::fs::remove_dir_all(listener.resolve_path(DIRECTORY)).unwrap();
    listener.expect_success(&["get", &link]);
    assert_eq!(scan_share(listener), [""; 0]);
}

#[test]
fn edition_that_replaces_every_file_is_offered() {
    let [listener, publisher] = &share_first_edition();
    listener.expect_success(&["get", &publish_edition(publisher, &[("04.mp3", "take 4")])]);
    assert_eq!(scan_share(listener), ["04.mp3"]);
}

#[test]
fn new_share_that_includes_the_withdrawn_episode_offers_later_ones() {
    let [listener, publisher] = &fetch_first_edition(&FIRST_EDITION[..2]);
    let episode = format!("{DIRECTORY}/01.mp3");
    scan_share(listener);
    listener.expect_success(&["share", "remove", &episode]);
    listener.expect_success(&["share", "remove", DIRECTORY]);
    listener.expect_success(&["share", "add", DIRECTORY, "--include", &episode]);
    listener.expect_success(&["get", &publish_edition(publisher, FIRST_EDITION)]);
    assert_eq!(scan_share(listener).len(), 3);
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
#[should_panic(expected = "known issue: the sharing has ended")]
fn known_issue_deleting_the_last_retracted_episode_ends_the_sharing() {
    let [listener, publisher] = &start_line();
    listener.expect_success(&[
        "get",
        &publish_edition(publisher, &FIRST_EDITION[..2]),
        "--only",
        "01.mp3",
    ]);
    scan_share(listener);
    listener.expect_success(&["get", &publish_edition(publisher, &FIRST_EDITION[1..2])]);
    listener.expect_success(&["download", "delete", &find_id(listener, "01.mp3")]);
    listener.expect_success(&["get", &publish_edition(publisher, &FIRST_EDITION[1..])]);
    assert_eq!(scan_share(listener), ["03.mp3"], "known issue: the sharing has ended");
}

#[test]
fn directory_with_one_episode_of_a_trashed_collection_gets_no_edition() {
    let [mut listener, publisher] = fetch_first_edition(&FIRST_EDITION[..2]);
    listener.stop_process();
    let root = listener.resolve_path("data/downloads");
    for (old_path, path) in [("News/01.mp3", "Favourites/01.mp3"), ("News", ".Trash-0/files/News")]
    {
        std::fs::create_dir_all(root.join(path).parent().unwrap()).unwrap();
        std::fs::rename(root.join(old_path), root.join(path)).unwrap();
    }
    listener.run(&[]);
    wait_until(|| listener.expect_success(&["download", "list", "--json"]).contains("Favourites"));
    listener.expect_success(&["get", &publish_edition(&publisher, FIRST_EDITION)]);
    assert!(root.join("News/03.mp3").exists() && !root.join("Favourites/03.mp3").exists());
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
fn original_of_an_edited_episode_is_not_offered() {
    for replacement in [FIRST_EDITION[0], ("first.mp3", "take 1 with a tag")] {
        let [listener, publisher] = &fetch_first_edition(FIRST_EDITION);
        listener.write_file(&format!("{DIRECTORY}/01.mp3"), b"take");
        assert_eq!(scan_share(listener).len(), 3);
        let files = [replacement, FIRST_EDITION[1], FIRST_EDITION[2], ("04.mp3", "take 4")];
        listener.expect_success(&["get", &publish_edition(publisher, &files)]);
        let (name, content) = replacement;
        assert_eq!(listener.read_file(&format!("{DIRECTORY}/{name}")), content.as_bytes());
        assert!(!scan_share(listener).contains(&name.to_owned()), "{name} is offered");
        assert_eq!(scan_share(listener).contains(&"04.mp3".into()), name == "01.mp3");
        listener.expect_success(&["share", "add", "--downloads", DIRECTORY]);
        assert_eq!(scan_share(listener).len(), 4);
    }
}

#[test]
#[should_panic(expected = "known issue: the edited episode is no longer offered")]
fn known_issue_next_edition_unshares_an_edited_episode() {
    let [listener, publisher] = &share_first_edition();
    listener.write_file(&format!("{DIRECTORY}/01.mp3"), b"take 1 with a tag");
    assert_eq!(scan_share(listener).len(), 3);
    let link = publish_edition(publisher, &[FIRST_EDITION, &[("04.mp3", "take 4")]].concat());
    listener.expect_success(&["get", &link, "--only", "04.mp3"]);
    let names = scan_share(listener);
    assert_eq!(names.len(), 4, "known issue: the edited episode is no longer offered");
}

#[test]
fn next_edition_keeps_retagged_and_renamed_episodes() {
    let [listener, publisher] = &share_first_edition();
    for name in ["01.mp3", "02.mp3"] {
        let path = format!("{DIRECTORY}/{name}");
        append_tag(listener, &path);
        rename_path(listener, &path, &format!("{DIRECTORY}/my {name}"));
    }
    assert_eq!(scan_share(listener).len(), 3);
    wait_until(|| {
        let rows = list_downloads(listener).into_iter();
        rows.filter(|row| row["collection"].is_null() && row["presence"] == "altered").count() == 2
    });
    let files = [FIRST_EDITION[0], ("02b.mp3", "take 2"), FIRST_EDITION[2], ("04.mp3", "take 4")];
    listener.expect_success(&["get", &publish_edition(publisher, &files)]);
    assert_eq!(scan_share(listener), ["03.mp3", "04.mp3", "my 01.mp3", "my 02.mp3"]);
    assert_eq!(listener.read_file(&format!("{DIRECTORY}/02b.mp3")), b"take 2");
}
