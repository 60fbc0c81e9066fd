//! What is left out or withheld stays so through edits, moves, restores and a new share.

use std::fs;
use std::io::Write;

use crate::backup::{export_to_new_home, import_and_run};
use crate::deposits::{get_status, search_names, start_deposit, wait_for_deposit};
use crate::harness::{TestNode, generate_content, start_line, wait_until};
use crate::privacy::{TAGGED_MP3, list_public_names};

/// Starts a node that offers `radio/public/song.mp3`, and has withdrawn `path`, which is or holds
/// `radio/private/witness.mp3`.
pub(crate) fn start_with_withdrawal(path: &str) -> TestNode {
    let node = TestNode::start();
    node.write_file("radio/public/song.mp3", b"song");
    node.write_file("radio/private/witness.mp3", &generate_content(200_000));
    node.expect_success(&["share", "add", "radio"]);
    node.expect_success(&["share", "remove", path]);
    node.expect_success(&["share", "add", "radio"]);
    node
}

pub(crate) fn rename_path(node: &TestNode, source: &str, destination: &str) {
    fs::rename(node.resolve_path(source), node.resolve_path(destination)).unwrap();
}

pub(crate) fn append_tag(node: &TestNode, path: &str) {
    let mut file = fs::File::options().append(true).open(node.resolve_path(path)).unwrap();
    file.write_all(&[b"TAG", &[0; 125][..]].concat()).unwrap();
}

/// Scans `radio`, checks the result against the preview, and returns the offered names.
#[track_caller]
pub(crate) fn share_and_list(node: &TestNode, options: &[&str]) -> Vec<String> {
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
fn withdrawn_file_stays_left_out_after_its_hard_link_is_added_and_it_is_renamed() {
    let (node, path, link) = (TestNode::start(), "radio/private/witness.mp3", "radio/talk.mp3");
    node.write_file(path, &generate_content(9000));
    fs::hard_link(node.resolve_path(path), node.resolve_path(link)).unwrap();
    node.expect_success(&["share", "add", "radio"]);
    node.expect_success(&["share", "remove", path]);
    node.expect_success(&["share", "add", link]);
    rename_path(&node, path, "radio/private/renamed.mp3");
    node.expect_success(&["share", "add", "radio"]);
    let names = list_public_names(&node);
    assert!(!names.contains(&"private/renamed.mp3".into()), "{names:?}");
}

#[test]
fn hard_link_to_a_withdrawn_file_can_be_shared() {
    let mut node = start_with_withdrawal("radio/private/witness.mp3");
    let link = "radio/public/talk.mp3";
    fs::hard_link(node.resolve_path("radio/private/witness.mp3"), node.resolve_path(link)).unwrap();
    assert_eq!(share_and_list(&node, &[]), ["public/song.mp3"]);
    node.expect_success(&["share", "add", link]);
    node.stop_process();
    node.run(&[]);
    assert_eq!(
        share_and_list(&node, &[]),
        ["public/song.mp3", "public/talk.mp3"],
        "the hard link is not offered"
    );
    node.expect_success(&["share", "remove", link]);
    assert_eq!(share_and_list(&node, &[]), ["public/song.mp3"]);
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
fn withdrawal_from_an_old_backup_hides_a_deposited_file_and_does_not_delete_it() {
    let [mut publisher, custodian, stranger] = start_line();
    publisher.share_file("Эфир 1.mp3", b"first");
    publisher.share_file("Эфир 2.mp3", b"second");
    publisher.expect_success(&["share", "remove", "radio/Эфир 2.mp3"]);
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 1, 0]);
    // A stop saves the custodian's address.
    publisher.stop_process();
    let mut restored = export_to_new_home(&publisher);
    publisher.run(&[]);
    publisher.expect_success(&["share", "add", "radio/Эфир 2.mp3"]);
    wait_for_deposit(&publisher, "complete", [0, 1, 1, 0]);
    publisher.expect_success(&["deposit", "release"]);
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 0]);
    publisher.stop_process();

    import_and_run(&mut restored);
    restored.expect_success(&["friend", "restore", "next"]);
    wait_until(|| search_names(&stranger) == ["Эфир 1.mp3"]);
    assert_eq!(get_status(&custodian)["stored"][0]["file_count"], 2, "the only copy is deleted");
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
fn preview_takes_no_edit_of_the_same_size_for_a_copy() {
    let (node, mut content) = (TestNode::start(), vec![1; 100_000]);
    node.write_file("radio/original.wav", &content);
    node.write_file("radio/copy.wav", &content);
    content[20_000..30_000].fill(0);
    node.write_file("radio/edit.wav", &content);
    let items = node.query_json(&["share", "preview", "radio"]);
    let [original, copy, edit] = ["original.wav", "copy.wav", "edit.wav"]
        .map(|name| items.iter().find(|item| item["name"] == name).unwrap()["copy_group"].as_u64());
    assert!(original.is_some() && copy == original);
    assert_ne!(edit, original);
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
    let commands: [&[&str]; 11] = [
        &["share", "add", "other"],
        &["share", "add", "radio/private"],
        &["collection", "create", "radio", "--title", "Radio"],
        &["collection", "remove", "radio/public"],
        &["follow", "add", &other_link],
        &["follow", "remove", link],
        &["publisher", "remove", "Own"],
        &["publisher", "redirect", key],
        &["publisher", "revoke", "--yes"],
        &["share", "remove", "radio/public/song.mp3"],
        &["share", "remove", "radio"],
    ];
    for command in commands {
        let status = node.build_command(command).output().unwrap().status;
        assert_eq!(status.code(), Some(1), "{command:?}");
    }
    assert_eq!(list_public_names(&node), [""; 0]);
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

#[test]
fn withdrawn_file_that_is_saved_anew_under_another_name_needs_a_review() {
    let mut node = start_with_withdrawal("radio/private/witness.mp3");
    node.write_file("radio/public/memo.mp3", b"memo");
    node.expect_success(&["share", "add", "radio", "--exclude", "radio/public/memo.mp3"]);
    node.stop_process();
    node.write_file("radio/public/Anna - Memo.mp3", b"tagged memo");
    node.write_file("radio/new.mp3", b"new");
    fs::remove_file(node.resolve_path("radio/public/memo.mp3")).unwrap();
    node.run(&[]);
    node.wait_for_indexing();
    assert_eq!(share_and_list(&node, &[]), ["/new.mp3", "public/song.mp3"]);

    node.write_file("radio/public/later.mp3", b"later");
    node.expect_success(&["share", "accept", "radio/public/Anna - Memo.mp3"]);
    assert_eq!(share_and_list(&node, &[]).len(), 4);
}

/// Moves `source` to `destination` with another inode and another content, while `node` is stopped.
fn resave_file(node: &mut TestNode, source: &str, destination: &str) {
    node.stop_process();
    node.write_file("resaved", &[&node.read_file(source)[..], b"TAG"].concat());
    fs::remove_file(node.resolve_path(source)).unwrap();
    rename_path(node, "resaved", destination);
    node.run(&[]);
    node.wait_for_indexing();
}

#[test]
fn resaved_withdrawn_file_or_copy_stays_withheld_through_later_edits() {
    for is_copy in [false, true] {
        let mut node = start_with_withdrawal("radio/private");
        node.write_file("radio/public/1.mp3", &node.read_file("radio/private/witness.mp3"));
        let options: &[&str] = if is_copy { &[] } else { &["--exclude", "radio/public/1.mp3"] };
        assert_eq!(share_and_list(&node, options), ["public/song.mp3"]);
        for (source, destination) in [(1, 2), (2, 2), (2, 3)] {
            let [source, destination] =
                [source, destination].map(|number| format!("radio/public/{number}.mp3"));
            resave_file(&mut node, &source, &destination);
            assert_eq!(share_and_list(&node, &[]), ["public/song.mp3"], "{is_copy} {source}");
        }
        append_tag(&node, "radio/public/3.mp3");
        rename_path(&node, "radio/public/3.mp3", "radio/4.mp3");
        node.expect_success(&["share", "add", "radio"]);
        assert_eq!(list_public_names(&node), ["public/song.mp3"]);

        node.expect_success(&["share", "accept", "radio/4.mp3"]);
        append_tag(&node, "radio/4.mp3");
        assert_eq!(share_and_list(&node, &[]), ["/4.mp3", "public/song.mp3"]);
    }
}

/// Scans all shares, and leaves the new files of `radio` in their quiet period.
fn scan_shares(node: &TestNode) {
    node.write_file("constant/notes.txt", b"no recording");
    node.expect_success(&["share", "add", "constant"]);
}

/// Gives `path` another inode and another content, while `node` runs.
pub(crate) fn replace_file(node: &TestNode, path: &str) {
    node.write_file("resaved", &[&node.read_file(path)[..], b"TAG"].concat());
    rename_path(node, "resaved", path);
}

#[test]
fn resaved_withdrawn_file_needs_a_review_in_another_directory() {
    for path in ["radio/private", "radio/private/witness.mp3"] {
        let mut node = start_with_withdrawal(path);
        node.write_file("radio/public/news.mp3", b"news");
        resave_file(&mut node, "radio/private/witness.mp3", "radio/public/witness.mp3");
        assert_eq!(share_and_list(&node, &[]), ["public/news.mp3", "public/song.mp3"], "{path}");
        node.write_file("radio/witness.mp3", b"another recording");
        assert_eq!(share_and_list(&node, &[]).len(), 3, "{path}");
    }
}

#[test]
fn withdrawn_copy_stays_withheld_through_edits_in_its_quiet_period() {
    let edits: [fn(&TestNode, &str); 4] = [
        append_tag,
        |node, path| {
            replace_file(node, path);
            scan_shares(node);
            rename_path(node, path, "radio/2.mp3");
        },
        |node, path| {
            replace_file(node, path);
            rename_path(node, path, "radio/public/2.mp3");
            scan_shares(node);
            replace_file(node, "radio/public/2.mp3");
            rename_path(node, "radio/public/2.mp3", "radio/public/3.mp3");
        },
        |node, path| {
            rename_path(node, path, "radio/1.bak");
            scan_shares(node);
            node.write_file(path, &node.read_file("radio/1.bak")[1..]);
        },
    ];
    for (index, edit_file) in edits.into_iter().enumerate() {
        for is_indexed in [true, false] {
            let node = start_with_withdrawal("radio/private");
            node.write_file("radio/public/1.mp3", &node.read_file("radio/private/witness.mp3"));
            scan_shares(&node);
            if is_indexed {
                node.expect_success(&["share", "add", "radio"]);
            }
            edit_file(&node, "radio/public/1.mp3");
            scan_shares(&node);
            node.write_file("radio/public/news.mp3", b"news");
            let expected_names = ["public/news.mp3", "public/song.mp3"];
            assert_eq!(share_and_list(&node, &[]), expected_names, "{index} {is_indexed}");
        }
    }
}

#[test]
fn resaved_download_needs_a_review_under_its_name_or_in_its_directory() {
    let [source, mut node] = start_line();
    node.share_file("song.mp3", b"song");
    let moves = [("saved/1.mp3", "radio/1.mp3"), ("radio/2.mp3", "radio/Artist - Title.mp3")];
    for (index, (path, _)) in moves.iter().enumerate() {
        let hash = source.share_file(&format!("{index}.mp3"), path.as_bytes());
        fs::create_dir_all(node.resolve_path(path).parent().unwrap()).unwrap();
        node.expect_success(&["get", &hash, "--output", path]);
    }
    for (path, new_path) in moves {
        resave_file(&mut node, path, new_path);
        assert_eq!(share_and_list(&node, &[]), ["/song.mp3"], "{path}");
    }
}

#[test]
fn in_place_edit_stays_offered_beside_a_deleted_download_or_withdrawn_file() {
    let [source, mut node] = start_line();
    node.share_file("song.mp3", b"song");
    node.share_file("memo.mp3", b"memo");
    node.expect_success(&["get", &source.share_file("talk.mp3", b"talk"), "--output", "radio"]);
    assert_eq!(share_and_list(&node, &["--exclude", "radio/memo.mp3"]), ["/song.mp3"]);
    for path in ["radio/talk.mp3", "radio/memo.mp3"] {
        node.stop_process();
        append_tag(&node, "radio/song.mp3");
        fs::remove_file(node.resolve_path(path)).unwrap();
        node.run(&[]);
        node.wait_for_indexing();
        assert_eq!(share_and_list(&node, &[]), ["/song.mp3"], "{path}");
    }
}

#[test]
fn older_file_with_the_name_of_a_deleted_download_is_offered() {
    let [source, node] = start_line();
    node.write_file("radio/1.mp3", b"song");
    fs::create_dir(node.resolve_path("saved")).unwrap();
    node.expect_success(&["get", &source.share_file("1.mp3", b"talk"), "--output", "saved"]);
    scan_shares(&node);
    fs::remove_file(node.resolve_path("saved/1.mp3")).unwrap();
    assert_eq!(share_and_list(&node, &[]), ["/1.mp3"]);
}

#[test]
fn damaged_file_is_offered_after_it_was_deleted_and_restored() {
    let mut node = TestNode::start();
    node.share_file("1.mp3", b"talk");
    node.share_file("song.mp3", b"song");
    node.stop_process();
    let path = node.resolve_path("radio/1.mp3");
    let modified_at = path.metadata().unwrap().modified().unwrap();
    fs::write(&path, b"tall").unwrap();
    fs::File::options().write(true).open(&path).unwrap().set_modified(modified_at).unwrap();
    node.run(&[]);
    node.expect_success(&["share", "add", "radio"]);
    assert!(node.expect_success(&["share", "omitted"]).contains("changed"));
    fs::remove_file(&path).unwrap();
    scan_shares(&node);
    node.write_file("radio/1.mp3", b"talk");
    assert_eq!(share_and_list(&node, &[]), ["/1.mp3", "/song.mp3"]);
}

#[test]
fn resaved_withdrawn_file_needs_a_review_although_another_has_its_name() {
    let mut node = start_with_withdrawal("radio/private");
    node.write_file("radio/private/olga/witness.mp3", b"another witness");
    scan_shares(&node);
    resave_file(&mut node, "radio/private/witness.mp3", "radio/public/witness.mp3");
    assert_eq!(share_and_list(&node, &[]), ["public/song.mp3"]);
    node.write_file("radio/witness.mp3", b"another recording");
    assert_eq!(share_and_list(&node, &[]).len(), 2);
}

#[test]
fn deleted_withdrawn_file_withholds_no_later_file_although_another_has_its_name() {
    let node = start_with_withdrawal("radio/private");
    node.write_file("radio/public/witness.mp3", b"another witness");
    share_and_list(&node, &["--exclude", "radio/public/witness.mp3"]);
    fs::remove_file(node.resolve_path("radio/public/witness.mp3")).unwrap();
    scan_shares(&node);
    node.write_file("radio/public/news.mp3", b"news");
    assert_eq!(share_and_list(&node, &[]), ["public/news.mp3", "public/song.mp3"]);
}

#[test]
fn withdrawn_file_stays_withheld_if_the_node_stops_between_two_saves() {
    check_stop_between_two_saves(start_with_withdrawal("radio/private"));
}

#[test]
fn withdrawn_file_below_4_kib_stays_withheld_if_the_node_stops_between_two_saves() {
    let node = start_with_withdrawal("radio/private");
    node.write_file("radio/private/witness.mp3", b"names");
    node.expect_success(&["share", "add", "radio"]);
    check_stop_between_two_saves(node);
}

#[test]
fn unread_edit_below_4_kib_withholds_no_other_file_after_a_restart() {
    for is_read in [false, true] {
        let mut node = start_with_withdrawal("radio/private");
        node.write_file("radio/private/witness.mp3", b"names");
        rename_path(&node, "radio/private/witness.mp3", "radio/public/1.mp3");
        scan_shares(&node);
        if is_read {
            node.expect_success(&["share", "add", "radio"]);
        }
        node.stop_process();
        node.write_file("radio/public/news.mp3", b"news");
        node.run(&[]);
        node.wait_for_indexing();
        assert_eq!(share_and_list(&node, &[]), ["public/news.mp3", "public/song.mp3"]);
    }
}

#[test]
fn shared_hard_link_does_not_end_the_withdrawal_of_the_other() {
    let (path, link) = ("radio/private/witness.mp3", "radio/public/talk.mp3");
    let node = start_with_withdrawal(path);
    fs::hard_link(node.resolve_path(path), node.resolve_path(link)).unwrap();
    node.expect_success(&["share", "add", "radio", "--include", link]);
    assert_eq!(list_public_names(&node), ["public/song.mp3", "public/talk.mp3"]);
    rename_path(&node, path, "radio/renamed.mp3");
    node.expect_success(&["share", "add", link]);
    assert_eq!(share_and_list(&node, &[]), ["public/song.mp3", "public/talk.mp3"]);
    node.expect_success(&["share", "add", "radio/renamed.mp3"]);
    assert_eq!(share_and_list(&node, &[]).len(), 3);
    node.expect_success(&["share", "remove", "radio/renamed.mp3"]);
    assert_eq!(share_and_list(&node, &[]), ["public/song.mp3"]);
}

#[test]
#[cfg(target_os = "linux")]
fn share_add_fails_for_a_named_file_that_is_not_offered() {
    let (node, path) = (start_with_withdrawal("radio/private"), "radio/new.mp3");
    node.write_file(path, b"first half");
    let file = fs::File::options().append(true).open(node.resolve_path(path)).unwrap();
    for arguments in [&[path][..], &["radio", "--include", path]] {
        let output = node.build_command(&["share", "add"]).args(arguments).output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{output:?}");
        assert!(String::from_utf8(output.stderr).unwrap().contains("is not offered: it is still"));
    }
    node.expect_success(&["share", "add", "radio"]);
    drop(file);
    node.expect_success(&["share", "add", path]);
}

fn check_stop_between_two_saves(mut node: TestNode) {
    node.write_file("radio/public/1.mp3", &node.read_file("radio/private/witness.mp3"));
    node.expect_success(&["share", "add", "radio"]);
    replace_file(&node, "radio/public/1.mp3");
    rename_path(&node, "radio/public/1.mp3", "radio/public/2.mp3");
    scan_shares(&node);
    resave_file(&mut node, "radio/public/2.mp3", "radio/public/3.mp3");
    assert_eq!(
        share_and_list(&node, &[]),
        ["public/song.mp3"],
        "the second save of an unread edit is offered"
    );
}

#[test]
#[should_panic(expected = "known issue: an edit that overwrites an offered file is offered")]
fn known_issue_edit_of_a_withdrawn_file_below_1_kib_overwrites_an_offered_file() {
    let mut node = TestNode::start();
    node.share_file("song.mp3", b"song");
    node.share_file("memo.mp3", b"memo");
    share_and_list(&node, &["--exclude", "radio/memo.mp3"]);
    node.stop_process();
    fs::write(node.resolve_path("radio/song.mp3"), b"memoTAG").unwrap();
    fs::remove_file(node.resolve_path("radio/memo.mp3")).unwrap();
    node.run(&[]);
    node.wait_for_indexing();
    let names = share_and_list(&node, &[]);
    assert!(names.is_empty(), "known issue: an edit that overwrites an offered file is offered");
}

#[test]
fn resaved_withdrawn_file_needs_a_review_under_another_name_in_another_directory() {
    let mut node = start_with_withdrawal("radio/private/witness.mp3");
    resave_file(&mut node, "radio/private/witness.mp3", "radio/public/edited.mp3");
    assert_eq!(
        share_and_list(&node, &[]),
        ["public/song.mp3"],
        "an edit with a new inode, name and directory is offered"
    );
}

#[test]
fn restore_keeps_directory_names_hidden_and_offers_only_recordings() {
    for is_removed in [false, true] {
        let mut node = TestNode::start();
        node.write_file("radio/Anna/song.mp3", b"song");
        node.write_file("radio/contacts.txt", b"names");
        node.expect_success(&["share", "add", "radio", "--all-files"]);
        node.expect_success(&["share", "remove", "radio"]);
        node.expect_success(&["share", "add", "radio", "--no-directory-names"]);
        if is_removed {
            node.expect_success(&["share", "remove", "radio"]);
        }
        let mut restored = export_to_new_home(&node);
        node.stop_process();
        import_and_run(&mut restored);
        restored.expect_success(&["share", "add", node.resolve_path("radio").to_str().unwrap()]);
        assert_eq!(list_public_names(&restored), ["/song.mp3"], "{is_removed}");
    }
}

#[test]
fn copy_of_a_withdrawn_file_needs_a_review_after_an_edit_outside_the_shares() {
    let node = start_with_withdrawal("radio/private");
    node.write_file("desk.mp3", &node.read_file("radio/private/witness.mp3"));
    append_tag(&node, "desk.mp3");
    rename_path(&node, "desk.mp3", "radio/public/copy.mp3");
    let is_offered = share_and_list(&node, &[]).len() > 1;
    assert!(!is_offered, "a copy that was edited outside the shares is offered");
}

#[test]
fn new_file_needs_a_review_if_it_is_copied_with_a_withdrawn_directory_into_a_public_one() {
    let node = start_with_withdrawal("radio/private");
    node.write_file("radio/public/second witness.mp3", b"never seen in the withdrawn directory");
    node.write_file("radio/public/witness.mp3", &node.read_file("radio/private/witness.mp3"));
    let is_offered = share_and_list(&node, &[]).len() > 1;
    assert!(!is_offered, "a new file beside a withdrawn copy is offered");
    node.write_file("radio/public/news.mp3", b"news");
    assert_eq!(share_and_list(&node, &[]), ["public/news.mp3", "public/song.mp3"]);
}

#[test]
fn copy_of_a_withdrawn_directory_withholds_no_edit_and_no_file_elsewhere() {
    let node = start_with_withdrawal("radio/private");
    node.write_file("radio/public/second witness.mp3", b"never seen in the withdrawn directory");
    node.write_file("radio/news.mp3", b"news");
    append_tag(&node, "radio/public/song.mp3");
    node.write_file("radio/public/witness.mp3", &node.read_file("radio/private/witness.mp3"));
    scan_shares(&node);
    assert_eq!(share_and_list(&node, &[]), ["/news.mp3", "public/song.mp3"]);
}

#[test]
#[should_panic(expected = "known issue: a later file of the copy is offered")]
fn known_issue_withdrawn_directory_is_copied_slowly_into_one_that_offers_files() {
    let node = start_with_withdrawal("radio/private");
    node.write_file("radio/public/witness.mp3", &node.read_file("radio/private/witness.mp3"));
    scan_shares(&node);
    node.write_file("radio/public/second witness.mp3", b"never seen in the withdrawn directory");
    let is_offered = share_and_list(&node, &[]).len() > 1;
    assert!(!is_offered, "known issue: a later file of the copy is offered");
}

#[test]
#[should_panic(expected = "known issue: a new file of an unknown format is offered unreviewed")]
fn known_issue_new_file_has_metadata_in_an_unknown_format() {
    let node = start_with_withdrawal("radio/private");
    node.write_file("radio/public/new.amr", b"recorded at +55.7558+037.6173");
    let is_offered = share_and_list(&node, &[]).len() > 1;
    assert!(!is_offered, "known issue: a new file of an unknown format is offered unreviewed");
}

#[test]
#[should_panic(expected = "known issue: a partly copied file is offered")]
fn known_issue_share_is_added_during_a_copy_from_another_machine() {
    let node = TestNode::start();
    // The node cannot see that a remote writer has the file open. Its time shows recent writing.
    node.write_file("radio/episode.mp3", b"first half");
    let file = fs::File::options().write(true).open(node.resolve_path("radio/episode.mp3"));
    let future = std::time::SystemTime::now() + crate::harness::WAIT_TIMEOUT;
    file.unwrap().set_modified(future).unwrap();
    assert!(share_and_list(&node, &[]).is_empty(), "known issue: a partly copied file is offered");
}

#[test]
fn collection_create_reports_a_withheld_file_beyond_the_list_of_omissions() {
    let (node, directories) = (TestNode::start(), ["radio/1", "radio/2"]);
    for directory in directories {
        node.write_file(&format!("{directory}/song.mp3"), directory.as_bytes());
    }
    node.expect_success(&["share", "add", "radio"]);
    for index in 0..4000 {
        node.write_file(&format!("radio/{}/{index}.mp3", 1 + index % 2), TAGGED_MP3);
    }
    node.expect_success(&["share", "add", "radio"]);
    for directory in directories {
        let mut command =
            node.build_command(&["collection", "create", directory, "--title", "News"]);
        let output = command.output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{output:?}");
        assert!(String::from_utf8(output.stderr).unwrap().contains("is not in the collection"));
    }
}
