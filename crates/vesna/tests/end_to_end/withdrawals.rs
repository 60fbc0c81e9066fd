//! What is left out or withheld stays so through moves, restores and a new share.

use std::fs;
use std::io::Write;

use crate::backup::{export_to_new_home, import_and_run};
use crate::deposits::{get_status, search_names, start_deposit, wait_for_deposit};
use crate::harness::{TestNode, generate_content, start_line, wait_until};
use crate::privacy::{TAGGED_MP3, list_public_names};

const WITNESS: &str = "radio/private/witness.mp3";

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
        node.expect_success(&["share", "add", "radio", "--flagged"]);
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
    restored.expect_success(&["friend", "restore", "--direct", "next"]);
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
    let groups = Vec::from_iter(items.iter().filter_map(|item| item["paths"].as_array()));
    assert_eq!((groups.len(), groups[0].len()), (1, 2));
    assert!(groups[0].iter().all(|path| !path.as_str().unwrap().ends_with("edit.wav")));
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
    let key = edition["publisher_key"].as_str().unwrap();
    let other_link = format!("vesna:{key}/other");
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
#[cfg(target_os = "linux")]
fn share_that_cannot_be_stored_does_not_forget_its_hidden_directory_names() {
    let mut node = TestNode::new();
    node.init(&[]);
    node.run_with_faulty_disk();
    node.write_file("radio/Anna/song.mp3", b"song");
    node.expect_success(&["share", "add", "radio", "--no-directory-names"]);
    node.expect_success(&["share", "remove", "radio"]);
    node.set_writes_failing(true);
    node.expect_failure(&["share", "add", "radio"], "state.vesna");
    node.set_writes_failing(false);
    assert_eq!(share_and_list(&node, &[]), ["/song.mp3"]);

    node.expect_success(&["share", "add", "radio", "--directory-names"]);
    assert_eq!(share_and_list(&node, &[]), ["Anna/song.mp3"]);
    node.expect_success(&["share", "remove", "radio"]);
    assert_eq!(share_and_list(&node, &[]), ["Anna/song.mp3"]);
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

#[test]
fn repeated_withdrawal_stops_an_approved_copy_or_hard_link() {
    for (path, is_link) in [(WITNESS, true), (WITNESS, false), ("radio/private", false)] {
        let (node, copy_path) = (start_with_withdrawal(path), "radio/copy.mp3");
        if is_link {
            fs::hard_link(node.resolve_path(WITNESS), node.resolve_path(copy_path)).unwrap();
        } else {
            node.write_file(copy_path, &node.read_file(WITNESS));
        }
        node.expect_success(&["share", "add", copy_path]);
        assert_eq!(node.query_json(&["share", "remove", path])[0]["withdrawn_copy_count"], 1);
        assert_eq!(share_and_list(&node, &[]), ["public/song.mp3"], "{path} {is_link}");
        node.expect_success(&["share", "add", copy_path]);
        assert_eq!(share_and_list(&node, &[]).len(), 2, "{path} {is_link}");
    }
}

#[test]
fn copy_is_reported_as_left_out_only_while_it_is_not_offered() {
    let node = start_with_withdrawal(WITNESS);
    node.write_file("radio/copy.mp3", &node.read_file(WITNESS));
    assert_eq!(share_and_list(&node, &[]), ["public/song.mp3"]);
    assert_eq!(node.query_json(&["share", "omitted"]).len(), 2);
    node.expect_success(&["share", "add", WITNESS]);
    assert_eq!(share_and_list(&node, &[]).len(), 3);
    assert_eq!(node.query_json(&["share", "omitted"]).len(), 0);
}

#[test]
fn withdrawn_file_stays_left_out_after_a_move() {
    for path in ["radio/private", WITNESS] {
        let mut node = start_with_withdrawal(path);
        node.stop_process();
        rename_path(&node, WITNESS, "radio/public/moved.mp3");
        node.run(&[]);
        assert_eq!(share_and_list(&node, &[]), ["public/song.mp3"], "{path}");
        node.expect_success(&["share", "add", "radio/public/moved.mp3"]);
        assert_eq!(share_and_list(&node, &[]), ["public/moved.mp3", "public/song.mp3"]);
    }
}

#[test]
fn nested_withdrawals_are_undone_by_naming_each() {
    for outer in ["radio", "radio/1991"] {
        let (node, inner) = (TestNode::start(), "radio/1991/May");
        node.share_file("1991/1.mp3", b"first");
        node.share_file("1991/May/2.mp3", b"second");
        for (command, path) in [("remove", inner), ("remove", outer), ("add", outer)] {
            node.expect_success(&["share", command, path]);
        }
        assert_eq!(list_public_names(&node), ["1991/1.mp3"], "{outer}");
        node.expect_success(&["share", "add", inner]);
        assert_eq!(list_public_names(&node), ["1991/1.mp3", "1991/May/2.mp3"], "{outer}");
    }
}

#[test]
fn file_that_was_shared_by_name_returns_with_its_directory() {
    let node = start_with_withdrawal("radio/private");
    node.write_file("radio/public/notes.txt", b"notes");
    node.expect_success(&["share", "add", "radio/public/notes.txt"]);
    node.expect_success(&["share", "remove", "radio/public"]);
    node.expect_success(&["share", "add", "radio/public"]);
    assert_eq!(list_public_names(&node), ["public/notes.txt", "public/song.mp3"]);
}

#[test]
fn removing_the_old_path_of_a_renamed_share_withdraws_nothing() {
    let node = TestNode::start();
    node.share_file("1.mp3", b"talk");
    rename_path(&node, "radio", "archive");
    node.expect_success(&["share", "add", "archive"]);
    node.expect_success(&["share", "remove", "radio"]);
    assert_eq!(list_public_names(&node), ["/1.mp3"]);
}

#[test]
fn file_that_was_accepted_during_a_copy_is_offered_only_until_it_grows() {
    let node = TestNode::start();
    node.share_file("episode.mp3", b"first half");
    append_tag(&node, "radio/episode.mp3");
    wait_until(|| list_public_names(&node).is_empty());
}
