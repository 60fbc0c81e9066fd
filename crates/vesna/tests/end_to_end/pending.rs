//! Only what a command has accepted is offered. Every other file is pending, and the user is told.

use std::fs;

use serde_json::{Value, json};
use ureq::http::Method;

use crate::downloads::connect_client;
use crate::harness::{TestNode, generate_content, start_line, wait_until};
use crate::privacy::{TAGGED_MP3, list_public_names};
use crate::withdrawals::{append_tag, rename_path, replace_file, start_with_withdrawal};

const WITNESS: &str = "radio/private/witness.mp3";

/// Waits until `share omitted` lists `path` with `reason`.
#[track_caller]
pub(crate) fn wait_for_omission(node: &TestNode, path: &str, reason: &str) {
    let expected = json!({ "path": node.resolve_path(path), "reason": reason });
    wait_until(|| node.query_json(&["share", "omitted"]).contains(&expected));
}

#[test]
fn new_edited_and_renamed_files_wait_for_one_command() {
    let node = TestNode::start();
    for name in ["edited", "kept", "old"] {
        node.share_file(&format!("{name}.mp3"), name.as_bytes());
    }
    node.write_file("radio/new.mp3", b"new");
    append_tag(&node, "radio/edited.mp3");
    rename_path(&node, "radio/old.mp3", "radio/renamed.mp3");
    for name in ["new", "edited", "renamed"] {
        wait_for_omission(&node, &format!("radio/{name}.mp3"), "pending");
    }
    assert_eq!(list_public_names(&node), ["/kept.mp3"]);
    assert!(node.expect_success(&["status"]).contains("3 pending"));

    let result = node.query_json(&["share", "accept"]).remove(0);
    assert_eq!([&result["accepted_file_count"], &result["indexed_file_count"]], [3, 4]);
    assert_eq!(list_public_names(&node), ["/edited.mp3", "/kept.mp3", "/new.mp3", "/renamed.mp3"]);
    assert!(!node.expect_success(&["status"]).contains("pending"));
    assert_eq!(node.query_json(&["share", "omitted"]), [] as [Value; 0]);
}

#[test]
fn edit_or_excerpt_of_a_withdrawn_file_is_pending_wherever_it_is_saved() {
    let mut node = start_with_withdrawal("radio/private");
    let content = node.read_file(WITNESS);
    node.stop_process();
    node.write_file("radio/excerpt.mp3", &content[..20_000]);
    node.write_file("radio/public/song.mp3", &content[1..]);
    node.write_file("radio/public/memo.amr", b"recorded at +55.7558+037.6173");
    node.write_file("radio/private/second.mp3", b"second witness");
    replace_file(&node, WITNESS);
    rename_path(&node, "radio/private", "radio/renamed");
    node.run(&[]);
    for path in ["excerpt.mp3", "public/song.mp3", "public/memo.amr", "renamed/witness.mp3"] {
        wait_for_omission(&node, &format!("radio/{path}"), "pending");
    }
    assert_eq!(list_public_names(&node), [""; 0]);
}

#[test]
fn accepted_edit_of_a_withdrawn_file_stays_offered() {
    let node = start_with_withdrawal(WITNESS);
    node.write_file("radio/cut.mp3", &node.read_file(WITNESS)[9000..]);
    node.expect_success(&["share", "accept", "radio/cut.mp3"]);
    node.expect_success(&["share", "remove", "radio/private"]);
    assert_eq!(list_public_names(&node), ["/cut.mp3", "public/song.mp3"]);
}

#[test]
fn automatic_share_accepts_only_new_plain_recordings() {
    let [source, mut node] = start_line();
    node.write_file("radio/edited.mp3", b"edited");
    node.write_file(WITNESS, &generate_content(9000));
    let arguments =
        ["share", "add", "radio", "--auto", "--all-files", "--exclude", "radio/private"];
    let output = node.build_command(&arguments).output().unwrap();
    assert!(String::from_utf8(output.stderr).unwrap().contains("counts as new"));
    node.expect_success(&["get", &source.share_file("talk.mp3", b"talk"), "--output", "radio"]);
    node.kill();
    node.run(&[]);

    append_tag(&node, "radio/edited.mp3");
    node.write_file("radio/copy.mp3", &node.read_file(WITNESS));
    node.write_file("radio/private/second.mp3", b"second witness");
    node.write_file("radio/kitchen.mp3", TAGGED_MP3);
    node.write_file("radio/notes.txt", b"names");
    node.write_file("radio/new.mp3", b"new");
    wait_until(|| list_public_names(&node).contains(&"/new.mp3".to_owned()));
    for (name, reason) in [
        ("edited.mp3", "pending"),
        ("copy.mp3", "withdrawn_copy"),
        ("kitchen.mp3", "unreviewed"),
        ("notes.txt", "pending"),
        ("talk.mp3", "download"),
    ] {
        wait_for_omission(&node, &format!("radio/{name}"), reason);
    }
    assert_eq!(list_public_names(&node), ["/new.mp3"]);

    node.expect_success(&["share", "add", "radio", "--no-auto"]);
    node.write_file("radio/later.mp3", b"later");
    wait_for_omission(&node, "radio/later.mp3", "pending");
    assert_eq!(node.query_json(&["share", "list"])[0]["auto"], false);
}

#[test]
fn command_accepts_only_what_its_own_preview_showed() {
    let node = TestNode::start();
    node.share_file("first.mp3", b"first");
    let (client, path) = (connect_client(&node), node.resolve_path("radio"));
    let read_stream = |route: &str, request: Value| -> Result<Vec<Value>, String> {
        let items = client.open_stream(Method::POST, route, &request);
        Ok(items.map_err(|error| error.to_string())?.map(Result::unwrap).collect())
    };
    let read_preview_id =
        || read_stream("shares/preview", json!({ "path": path })).unwrap()[0]["preview_id"].take();
    let accept_files = |id| read_stream("shares/accept", json!({ "path": path, "preview_id": id }));

    node.write_file("radio/shown.mp3", b"shown");
    node.write_file("radio/swapped.mp3", b"harmless");
    let preview_id = read_preview_id();
    node.write_file("radio/swapped.mp3", b"private memo");
    node.write_file("radio/late.mp3", b"late");
    accept_files(preview_id).unwrap();
    assert_eq!(list_public_names(&node), ["/first.mp3", "/shown.mp3"]);

    let preview_id = read_preview_id();
    node.write_file("radio/unseen.mp3", b"only another client has seen this");
    read_preview_id();
    let _ = accept_files(preview_id);
    assert!(!list_public_names(&node).contains(&"/unseen.mp3".to_owned()));
}

#[test]
fn accept_creates_no_share_and_lifts_no_withdrawal_of_a_directory() {
    let node = start_with_withdrawal("radio/private");
    node.write_file("other/1.mp3", b"other");
    node.expect_failure(&["share", "accept", "other"], "is not shared");
    let _ = node.build_command(&["share", "accept", "radio/private"]).output().unwrap();
    node.expect_success(&["share", "accept", "radio", "--flagged"]);
    assert_eq!(list_public_names(&node), ["public/song.mp3"]);
}

#[test]
fn file_is_offered_again_when_its_accepted_content_returns() {
    let node = TestNode::start();
    node.share_file("1.mp3", b"talk");
    node.share_file("song.mp3", b"song");
    fs::remove_file(node.resolve_path("radio/1.mp3")).unwrap();
    wait_for_omission(&node, "radio/1.mp3", "missing");
    node.write_file("radio/1.mp3", b"talk");
    wait_until(|| list_public_names(&node) == ["/1.mp3", "/song.mp3"]);
}

#[test]
fn option_that_is_turned_off_also_ends_in_an_inner_share() {
    let node = TestNode::start();
    node.write_file("radio/inner/names/1.mp3", b"talk");
    node.write_file("radio/inner/notes.txt", b"notes");
    node.expect_success(&["share", "add", "radio", "--auto", "--all-files"]);
    node.expect_success(&["share", "add", "radio/inner"]);
    let options = ["--no-auto", "--no-directory-names", "--recordings-only"];
    node.expect_success(&[&["share", "add", "radio"][..], &options].concat());
    assert_eq!(list_public_names(&node), ["/1.mp3"]);
    assert!(node.query_json(&["share", "list"]).iter().all(|share| share["auto"] == false));

    // Repeating a value is no change, and the page repeats all three.
    node.expect_success(&["share", "add", "radio/inner", "--auto"]);
    node.expect_success(&["share", "add", "radio", "--no-auto"]);
    assert!(node.query_json(&["share", "list"]).iter().any(|share| share["auto"] == true));
}

#[test]
fn renamed_inner_share_does_not_publish_its_hidden_names_without_a_preview() {
    let node = TestNode::start();
    node.share_file("song.mp3", b"song");
    node.write_file("radio/sources/ivanov/1.mp3", b"talk");
    node.expect_success(&["share", "add", "radio/sources", "--no-directory-names"]);
    node.expect_success(&["share", "remove", "radio/sources"]);
    node.expect_success(&["share", "add", "radio/sources"]);
    node.expect_success(&["share", "add", "radio", "--auto"]);
    rename_path(&node, "radio/sources", "radio/renamed");
    node.write_file("radio/renamed/ivanov/2.mp3", b"new talk");
    wait_for_omission(&node, "radio/renamed/ivanov/2.mp3", "pending");
    for command in [["share", "accept"], ["share", "add"], ["collection", "create"]] {
        node.expect_failure(&[command[0], command[1], "radio"], "hides its directory names");
    }
    assert_eq!(list_public_names(&node), ["/song.mp3"]);

    node.expect_success(&["share", "add", "radio/renamed", "--no-directory-names"]);
    node.expect_success(&["share", "accept", "radio"]);
    assert_eq!(list_public_names(&node), ["/1.mp3", "/2.mp3", "/song.mp3"]);
}

#[test]
fn refused_collection_accepts_no_file() {
    let node = TestNode::start();
    node.share_file("1.mp3", b"first");
    node.expect_success(&["collection", "create", "radio", "--sign", "--title", "News"]);
    node.write_file("radio/2.mp3", b"second");
    node.expect_failure(&["collection", "create", "radio", "--title", "Other"], "News");
    assert_eq!(list_public_names(&node), ["/1.mp3"]);
    // Only the acceptance shows that a hidden subdirectory has a file.
    fs::remove_file(node.resolve_path("radio/2.mp3")).unwrap();
    node.expect_success(&["share", "add", "radio", "--no-directory-names"]);
    node.write_file("radio/guests/3.mp3", b"third");
    let mut command = node.build_command(&["collection", "create", "radio"]);
    let output = command.output().unwrap();
    assert!(!output.status.success());
    assert!(!String::from_utf8(output.stderr).unwrap().contains("Accepted"));
    assert_eq!(list_public_names(&node), ["/1.mp3"]);
}

/// Shares `radio`, with a public `evening` and with `guests`, which hides its directory names.
fn start_with_hidden_names(options: &[&str]) -> TestNode {
    let node = TestNode::start();
    node.write_file("radio/evening/1.mp3", b"first");
    node.write_file("radio/guests/Ivan/talk.mp3", b"talk");
    node.expect_success(&["share", "add", "radio/guests", "--no-directory-names"]);
    node.expect_success(&[&["share", "add", "radio"], options].concat());
    node
}

#[track_caller]
fn expect_hidden_names(node: &TestNode, command: &[&str]) {
    node.expect_failure(command, "hides its directory names");
    assert!(!list_public_names(node).concat().contains("Ivan"));
}

#[test]
fn renamed_share_keeps_its_names_hidden_although_one_of_its_files_is_offered_elsewhere() {
    let node = start_with_hidden_names(&[]);
    node.write_file("radio/guests/jingle.mp3", b"first");
    node.expect_success(&["share", "accept"]);
    rename_path(&node, "radio/guests", "radio/former");
    expect_hidden_names(&node, &["share", "accept"]);
}

#[test]
fn renamed_share_keeps_its_names_hidden_although_another_directory_has_its_path() {
    let node = start_with_hidden_names(&["--auto"]);
    rename_path(&node, "radio/guests", "radio/former");
    node.write_file("radio/guests/notes.txt", b"notes");
    wait_for_omission(&node, "radio/former/Ivan/talk.mp3", "pending");
    node.write_file("radio/former/Ivan/new.mp3", b"new talk");
    wait_until(|| {
        node.expect_success(&["share", "files"]).contains("new.mp3")
            || (node.query_json(&["share", "omitted"]).iter()).any(|omission| {
                omission["reason"] == "pending" && omission.to_string().contains("new.mp3")
            })
    });
    expect_hidden_names(&node, &["share", "accept"]);
}

#[test]
fn renamed_share_keeps_its_names_hidden_although_new_files_have_replaced_its_entries() {
    let node = start_with_hidden_names(&[]);
    // A file system without exact creation times has no lasting identifier for a directory.
    let created_at = fs::metadata(node.resolve_path("radio/guests")).unwrap().created();
    let has_directory_id = created_at.is_ok_and(|time| {
        let time = time.duration_since(std::time::UNIX_EPOCH).unwrap();
        !time.subsec_nanos().is_multiple_of(10_000_000)
    });
    rename_path(&node, "radio/guests", "radio/former");
    node.write_file("radio/guests/Ivan/talk.mp3", b"another talk");
    node.expect_success(&["share", "accept", "radio/guests"]);
    assert_eq!(list_public_names(&node).len(), 2);
    if has_directory_id {
        // The old talk is skipped anyway, as a version that the new one has replaced.
        node.write_file("radio/former/Ivan/second.mp3", b"second talk");
        expect_hidden_names(&node, &["share", "accept"]);
    }
}

#[test]
fn moved_names_stay_hidden_after_the_old_path_is_shared_anew_with_other_files() {
    // Copying instead of renaming changes the directory's identifier, as FAT does at each mount.
    for (moved_path, is_copied) in [("guests", false), ("guests", true), ("guests/Ivan", false)] {
        let mut node = start_with_hidden_names(&[]);
        let moved_path = format!("radio/{moved_path}");
        if is_copied {
            node.write_file("radio/former/Ivan/talk.mp3", b"retagged talk");
            fs::remove_dir_all(node.resolve_path(&moved_path)).unwrap();
        } else {
            fs::create_dir(node.resolve_path("radio/former")).unwrap();
            rename_path(&node, &moved_path, "radio/former/Ivan");
        }
        node.write_file("radio/guests/Ivan/talk.mp3", b"another talk");
        node.expect_success(&["share", "add", "radio/guests"]);
        node.stop_process();
        node.run(&[]);
        // The old talk is skipped anyway, as a version that the new one has replaced.
        node.write_file("radio/former/Ivan/second.mp3", b"second talk");
        expect_hidden_names(&node, &["share", "accept"]);

        node.expect_success(&["share", "add", "radio/former", "--no-directory-names"]);
        let is_nested = moved_path == "radio/guests" && !is_copied;
        let directory = if is_nested { "radio/former/Ivan/Ivan" } else { "radio/former/Ivan" };
        node.expect_success(&["share", "add", &format!("{directory}/talk.mp3")]);
        node.write_file("radio/evening/2.mp3", b"second");
        node.expect_success(&["share", "accept"]);
        assert_eq!(list_public_names(&node).len(), 5, "{moved_path} {is_copied}");
    }
}

#[test]
fn moved_share_with_only_new_files_stays_hidden_although_an_old_one_is_offered_elsewhere() {
    let node = start_with_hidden_names(&[]);
    node.write_file("radio/guests/jingle.mp3", b"first");
    node.expect_success(&["share", "accept"]);
    node.write_file("radio/former/Ivan/talk.mp3", b"retagged talk");
    fs::remove_dir_all(node.resolve_path("radio/guests")).unwrap();
    expect_hidden_names(&node, &["share", "accept"]);
}

#[test]
fn command_beside_a_moved_share_keeps_its_names_hidden_unless_it_asks_for_them() {
    let node = start_with_hidden_names(&[]);
    rename_path(&node, "radio/guests", "radio/evening/guests");
    expect_hidden_names(&node, &["collection", "create", "radio/evening", "--title", "News"]);
    expect_hidden_names(&node, &["share", "accept", "radio/evening/guests"]);
    node.expect_success(&["share", "add", "radio/evening/guests", "--directory-names"]);
    assert!(list_public_names(&node).concat().contains("evening/guests/Ivan/talk.mp3"));
}

#[test]
fn missing_share_with_hidden_names_does_not_stop_episodes_in_a_public_directory() {
    let node = start_with_hidden_names(&[]);
    rename_path(&node, "radio/guests", "archive");
    node.write_file("radio/evening/2.mp3", b"second");
    node.expect_success(&["share", "accept"]);
    node.expect_success(&["share", "add", "radio", "--auto"]);
    node.write_file("radio/evening/3.mp3", b"third");
    wait_until(|| list_public_names(&node).len() == 3);
}

#[test]
fn accept_route_refuses_the_options_of_a_share() {
    let node = TestNode::start();
    node.share_file("1.mp3", b"first");
    node.write_file("radio/Ivan/talk.mp3", b"talk");
    for option in ["directory_names", "all_files", "auto"] {
        let request = json!({ "path": node.resolve_path("radio"), option: false });
        let error = connect_client(&node).post::<Value>("shares/accept", &request).unwrap_err();
        assert!(error.to_string().contains("need /api/shares/add"), "{error}");
    }
    assert_eq!(list_public_names(&node), ["/1.mp3"]);
}

#[test]
fn one_command_accepts_a_file_that_has_moved_to_another_share_and_its_successor() {
    for is_one_command in [true, false] {
        let node = TestNode::start();
        for share in ["a", "b"] {
            node.write_file(&format!("{share}/latest.mp3"), share.as_bytes());
            node.expect_success(&["share", "add", share]);
        }
        rename_path(&node, "a/latest.mp3", "b/1.mp3");
        node.write_file("a/latest.mp3", b"successor");
        if !is_one_command {
            node.expect_success(&["share", "accept", "a"]);
        }
        node.expect_success(&["share", "accept"]);
        let expected_count = if is_one_command { 3 } else { 2 };
        assert_eq!(node.query_json(&["share", "files"]).len(), expected_count);
    }
}
