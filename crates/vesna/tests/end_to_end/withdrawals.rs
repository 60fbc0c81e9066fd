//! What is left out or withheld stays so through edits, moves, restores and a new share.

use std::fs;
use std::io::Write;

use crate::backup::{export_to_new_home, import_and_run};
use crate::harness::{TestNode, generate_content};
use crate::privacy::{TAGGED_MP3, list_public_names};

/// Starts a node that offers `radio/public/song.mp3`, and has withdrawn `path`, which is or holds
/// `radio/private/witness.mp3`.
fn start_with_withdrawal(path: &str) -> TestNode {
    let node = TestNode::start();
    node.write_file("radio/public/song.mp3", b"song");
    node.write_file("radio/private/witness.mp3", &generate_content(200_000));
    node.expect_success(&["share", "add", "radio"]);
    node.expect_success(&["share", "remove", path]);
    node.expect_success(&["share", "add", "radio"]);
    node
}

fn rename_path(node: &TestNode, source: &str, destination: &str) {
    fs::rename(node.resolve_path(source), node.resolve_path(destination)).unwrap();
}

fn append_tag(node: &TestNode, path: &str) {
    let mut file = fs::File::options().append(true).open(node.resolve_path(path)).unwrap();
    file.write_all(&[b"TAG", &[0; 125][..]].concat()).unwrap();
}

/// Scans `radio`, checks the result against the preview, and returns the offered names.
#[track_caller]
fn share_and_list(node: &TestNode, options: &[&str]) -> Vec<String> {
    let preview = node.query_json(&[&["share", "preview", "radio"], options].concat());
    node.expect_success(&[&["share", "add", "radio"], options].concat());
    let names = list_public_names(node);
    let previewed_count = preview.iter().filter(|item| item["item"] == "file").count();
    assert_eq!(previewed_count, names.len(), "the preview differs from {names:?}");
    names
}

#[test]
fn withdrawn_file_stays_left_out_after_an_edit_and_a_move() {
    for path in ["radio/private", "radio/private/witness.mp3"] {
        for is_edited_outside in [false, true] {
            let mut node = start_with_withdrawal(path);
            rename_path(&node, "radio/public", "radio/other");
            let mut source = "radio/private/witness.mp3";
            if is_edited_outside {
                rename_path(&node, source, "desk.mp3");
                node.expect_success(&["share", "add", "radio"]);
                source = "desk.mp3";
            }
            node.stop_process();
            append_tag(&node, source);
            rename_path(&node, source, "radio/other/edited.mp3");
            node.run(&[]);
            assert_eq!(share_and_list(&node, &[]), ["other/song.mp3"], "{path} {source}");
            node.expect_success(&["share", "add", "radio/other/edited.mp3"]);
            assert_eq!(share_and_list(&node, &[]), ["other/edited.mp3", "other/song.mp3"]);
        }
    }
}

#[test]
fn file_that_is_shared_again_can_be_edited() {
    let node = start_with_withdrawal("radio/private");
    node.expect_success(&["share", "add", "radio/private"]);
    append_tag(&node, "radio/private/witness.mp3");
    assert_eq!(share_and_list(&node, &[]), ["private/witness.mp3", "public/song.mp3"]);
}

#[test]
fn unreviewed_file_is_accepted_by_no_command_on_its_directory() {
    let commands: [&[&[&str]]; 5] = [
        &[&["remove", "radio"]],
        &[&["remove", "radio/1991"], &["add", "radio/1991"]],
        &[&["add", "radio/1991"]],
        &[&["add", "radio", "--downloads"]],
        &[&["remove", "radio"], &["add", "radio/1991"]],
    ];
    for commands in commands {
        let node = TestNode::start();
        node.write_file("radio/1991/accepted.mp3", TAGGED_MP3);
        node.expect_success(&["share", "add", "radio"]);
        node.write_file("radio/1991/kitchen.mp3", &[TAGGED_MP3, b"kitchen"].concat());
        assert_eq!(share_and_list(&node, &[]), ["1991/accepted.mp3"]);
        for command in commands {
            node.expect_success(&[&["share"], *command].concat());
        }
        assert_eq!(share_and_list(&node, &[]), ["1991/accepted.mp3"], "{commands:?}");

        node.expect_success(&["share", "accept", "radio/1991/kitchen.mp3"]);
        node.expect_success(&["share", "remove", "radio"]);
        assert_eq!(share_and_list(&node, &[]), ["1991/accepted.mp3", "1991/kitchen.mp3"]);
    }
}

#[test]
fn restored_node_offers_nothing_that_was_left_out() {
    let mut node = start_with_withdrawal("radio/private");
    node.write_file("radio/kitchen.mp3", TAGGED_MP3);
    node.expect_success(&["share", "add", "radio"]);
    let mut restored = export_to_new_home(&node);
    node.stop_process();
    import_and_run(&mut restored);
    for path in ["public/song.mp3", "private/witness.mp3", "kitchen.mp3"] {
        let path = format!("radio/{path}");
        restored.write_file(&path, &node.read_file(&path));
    }
    assert_eq!(share_and_list(&restored, &[]), ["public/song.mp3"]);
}

#[test]
fn preview_leaves_out_the_copy_of_an_excluded_file() {
    for path in ["radio/private", "radio/private/memo.mp3"] {
        let node = TestNode::start();
        for (name, content) in [("private/memo", "memo"), ("copy", "memo"), ("song", "song")] {
            node.write_file(&format!("radio/{name}.mp3"), content.as_bytes());
        }
        assert_eq!(share_and_list(&node, &["--exclude", path]), ["/song.mp3"]);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn command_that_cannot_store_its_change_fails() {
    let mut node = start_with_withdrawal("radio/private");
    node.write_file("other/new.mp3", b"new");
    let edition = node.query_json(&["collection", "create", "radio/public", "--sign"]).remove(0);
    let link = edition["stable_link"].as_str().unwrap();
    node.expect_success(&["publisher", "add", "Own", link]);
    node.expect_success(&["follow", "add", link]);
    node.stop_process();
    node.run_with_faulty_disk();
    node.wait_for_indexing();
    node.set_writes_failing(true);
    let other_link = format!("{link}2");
    let key = edition["publisher_key"].as_str().unwrap();
    let commands: [&[&str]; 9] = [
        &["share", "add", "other"],
        &["share", "add", "radio/private"],
        &["collection", "create", "radio", "--title", "Radio"],
        &["collection", "remove", "radio/public"],
        &["follow", "add", &other_link],
        &["follow", "remove", link],
        &["publisher", "remove", "Own"],
        &["publisher", "redirect", key],
        &["publisher", "revoke", "--yes"],
    ];
    for command in commands {
        let status = node.build_command(command).output().unwrap().status;
        assert_eq!(status.code(), Some(1), "{command:?}");
    }
}

#[test]
fn share_that_cannot_be_stored_does_not_forget_its_hidden_directory_names() {
    let node = TestNode::start();
    node.write_file("radio/Anna/song.mp3", b"song");
    node.expect_success(&["share", "add", "radio", "--no-directory-names"]);
    node.expect_success(&["share", "remove", "radio"]);
    // No file can be renamed to this path.
    let shares_path = node.resolve_path("data/shares.vesna");
    fs::remove_file(&shares_path).unwrap();
    fs::create_dir(&shares_path).unwrap();
    node.expect_failure(&["share", "add", "radio"], "shares.vesna");
    fs::remove_dir(&shares_path).unwrap();
    assert_eq!(share_and_list(&node, &[]), ["/song.mp3"]);

    node.expect_success(&["share", "add", "radio", "--directory-names"]);
    assert_eq!(share_and_list(&node, &[]), ["Anna/song.mp3"]);
    node.expect_success(&["share", "remove", "radio"]);
    assert_eq!(share_and_list(&node, &[]), ["Anna/song.mp3"]);
}
