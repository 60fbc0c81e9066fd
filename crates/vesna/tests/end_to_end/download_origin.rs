//! A download stays a download, and an own file stays the user's, whatever replaces or moves it.

use std::fs;
use std::time::{Duration, SystemTime};

use serde_json::{Value, json};

use crate::download_identity::{read_directory, run_command, to_map};
use crate::downloads::{connect_client, list_downloads};
use crate::harness::{TestNode, start_line, wait_until};

const WIPE: &[&str] = &["wipe", "--yes", "--downloads"];

fn move_file(node: &TestNode, old_path: &str, path: &str) {
    fs::rename(node.resolve_path(old_path), node.resolve_path(path)).unwrap();
}

/// Returns the listing of the offered files, after a scan of `radio` that has ended.
fn list_offered_files(node: &TestNode) -> String {
    node.share_file("marker.mp3", b"marker");
    node.expect_success(&["share", "files"])
}

fn create_link(name: &str, content: &[u8]) -> String {
    format!("vesna:{}?name={name}", blake3::hash(content))
}

#[test]
fn edit_that_keeps_a_backup_is_neither_offered_nor_deleted() {
    let [mut node, source] = start_line();
    source.share_file("talk.mp3", b"talk");
    node.share_file("own.mp3", b"own");
    node.expect_success(&["get", &create_link("talk.mp3", b"talk"), "-o", "radio/"]);
    node.stop_process();
    move_file(&node, "radio/talk.mp3", "radio/talk.mp3.bak");
    node.write_file("radio/talk.mp3", b"talk with a tag");
    node.run(&[]);
    assert!(!list_offered_files(&node).contains("talk"));
    assert_eq!(list_downloads(&node)[0]["presence"], "altered");

    let (status, stderr) = run_command(&node, WIPE);
    assert!(status == Some(1) && stderr.contains("talk.mp3"), "{stderr}");
    // The directory is the user's, so only the recorded path counts.
    assert!(
        ["talk.mp3", "talk.mp3.bak"]
            .iter()
            .all(|name| node.resolve_path("radio").join(name).exists())
    );
}

#[test]
fn deleting_the_entry_of_a_found_file_starts_no_offer() {
    let node = TestNode::start();
    node.share_file("own.mp3", b"own");
    node.write_file("radio/talk.mp3", b"talk");
    node.expect_success(&["get", &create_link("talk.mp3", b"talk"), "-o", "radio/"]);
    assert!(!node.expect_success(&["share", "files"]).contains("talk"));
    node.expect_success(&["download", "delete", "1"]);
    assert!(!node.expect_success(&["share", "files"]).contains("talk"));
    node.expect_success(&["share", "add", "radio/talk.mp3"]);
    assert!(list_offered_files(&node).contains("talk"));
}

#[cfg(unix)]
#[test]
fn own_file_that_two_requests_spell_differently_is_never_deleted() {
    for directories in [["radio", "link"], ["link", "radio"]] {
        for deleted_ids in [&[][..], &["1"], &["2"], &["1", "2"], &["2", "1"]] {
            let mut node = TestNode::start();
            let hash = node.share_file("own.mp3", b"original");
            std::os::unix::fs::symlink(node.resolve_path("radio"), node.resolve_path("link"))
                .unwrap();
            for directory in directories {
                node.expect_success(&["get", &hash, "-o", directory]);
            }
            for id in deleted_ids {
                run_command(&node, &["download", "delete", id, "--force"]);
            }
            node.stop_process();
            run_command(&node, WIPE);
            assert!(
                node.resolve_path("radio/own.mp3").exists(),
                "{directories:?}, {deleted_ids:?}"
            );
        }
    }
}

#[test]
fn own_file_that_has_returned_is_never_deleted() {
    for is_restarted in [true, false] {
        let mut node = TestNode::start();
        node.write_file("data/downloads/own.mp3", b"original");
        let link = create_link("own.mp3", b"original");
        node.expect_success(&["get", &link]);
        move_file(&node, "data/downloads/own.mp3", "moved.mp3");
        wait_until(|| list_downloads(&node)[0]["presence"] == "gone");
        connect_client(&node).post::<Value>("downloads", &json!({ "hash": link })).unwrap();
        node.stop_process();
        move_file(&node, "moved.mp3", "data/downloads/own.mp3");
        if is_restarted {
            node.run(&[]);
            wait_until(|| list_downloads(&node)[0]["state"] == "completed");
            node.expect_success(&["download", "delete", "1"]);
        } else {
            run_command(&node, WIPE);
        }
        assert_eq!(
            read_directory(node.resolve_path("data/downloads")),
            to_map(&[("own.mp3", "original")])
        );
    }
}

#[test]
fn original_that_has_replaced_its_duplicate_is_named_and_kept() {
    for (is_duplicate_deleted, is_stopped) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut node = TestNode::start();
        node.expect_success(&["get", &node.share_file("own.mp3", b"original"), "-o", "usb/"]);
        if is_duplicate_deleted {
            fs::remove_file(node.resolve_path("usb/own.mp3")).unwrap();
            wait_until(|| list_downloads(&node)[0]["presence"] == "gone");
        }
        if is_stopped {
            node.stop_process();
        }
        move_file(&node, "radio/own.mp3", "usb/own.mp3");
        if !is_stopped {
            node.expect_failure(&["download", "delete", "1"], "may be your own");
        }
        let (status, stderr) = run_command(&node, WIPE);
        assert_eq!(read_directory(node.resolve_path("usb")), to_map(&[("own.mp3", "original")]));
        assert!(status == Some(1) && stderr.contains("own.mp3"), "{stderr}");
    }
}

#[test]
fn restored_download_that_is_requested_again_stays_a_download() {
    for name in ["talk.mp3", "renamed.mp3"] {
        let [mut node, source] = start_line();
        source.share_file("talk.mp3", b"talk");
        node.expect_success(&["get", &create_link("talk.mp3", b"talk"), "-o", "usb/"]);
        move_file(&node, "usb/talk.mp3", "trash.mp3");
        wait_until(|| list_downloads(&node)[0]["presence"] == "gone");
        node.stop_process();
        node.run(&[]);
        move_file(&node, "trash.mp3", &format!("usb/{name}"));
        node.expect_success(&["get", &create_link(name, b"talk"), "-o", "usb/"]);
        node.expect_success(WIPE);
        assert_eq!(read_directory(node.resolve_path("usb")), to_map(&[]));
    }
}

#[test]
fn deletion_finds_a_copy_that_no_scan_has_hashed() {
    let [node, source] = &start_line();
    node.share_file("own.mp3", b"own");
    for (name, options) in [("named.mp3", &[][..]), ("withdrawn.mp3", &["--all-copies"])] {
        source.share_file(name, name.as_bytes());
        let download = &node.query_json(&["get", &create_link(name, name.as_bytes())])[0];
        node.expect_success(&["share", "add", download["path"].as_str().unwrap()]);
        node.write_file(&format!("radio/{name}"), name.as_bytes());
        let id = download["id"].to_string();
        let (_, stderr) = run_command(node, &[&["download", "delete", &id], options].concat());
        assert!(stderr.contains(name), "{stderr}");
    }
    assert!(!list_offered_files(node).contains("withdrawn.mp3"));
}

fn set_modified_time(node: &TestNode, path: &str, time: SystemTime) {
    let file = fs::File::options().write(true).open(node.resolve_path(path)).unwrap();
    file.set_modified(time).unwrap();
}

#[test]
fn unshared_original_that_has_replaced_a_download_is_named_and_kept() {
    for (is_download_deleted, is_stopped) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let [mut node, source] = start_line();
        node.write_file("private/talk.mp3", b"talk");
        set_modified_time(&node, "private/talk.mp3", SystemTime::now() - Duration::from_secs(5));
        source.share_file("talk.mp3", b"talk");
        node.expect_success(&["get", &create_link("talk.mp3", b"talk"), "-o", "usb/"]);
        if is_download_deleted {
            fs::remove_file(node.resolve_path("usb/talk.mp3")).unwrap();
            wait_until(|| list_downloads(&node)[0]["presence"] == "gone");
        }
        if is_stopped {
            node.stop_process();
        }
        move_file(&node, "private/talk.mp3", "usb/talk.mp3");
        if !is_stopped {
            node.expect_failure(&["download", "delete", "1"], "may be your own");
        }
        let (status, stderr) = run_command(&node, WIPE);
        assert_eq!(read_directory(node.resolve_path("usb")), to_map(&[("talk.mp3", "talk")]));
        assert!(status == Some(1) && stderr.contains("talk.mp3"), "{stderr}");
    }
}

#[test]
fn file_that_may_be_the_users_own_is_deleted_once_that_is_confirmed() {
    for is_wiped in [false, true] {
        let [node, source] = start_line();
        node.write_file("original.mp3", b"talk");
        source.share_file("talk.mp3", b"talk");
        node.expect_success(&["get", &create_link("talk.mp3", b"talk"), "-o", "usb/"]);
        let client = connect_client(&node);
        let get_plan = || client.post::<Value>("downloads/copies", &json!({ "ids": [1] })).unwrap();
        let delete_files = |plan: Value| {
            client.post::<Value>("downloads/delete", &json!({ "ids": [1], "files": plan["files"] }))
        };
        let outdated_plan = get_plan();
        move_file(&node, "original.mp3", "usb/talk.mp3");
        assert!(delete_files(outdated_plan).is_err() && node.resolve_path("usb/talk.mp3").exists());
        assert_eq!(get_plan()["files"][0]["is_unproven"], true);
        if is_wiped {
            node.expect_success(&[WIPE, &["--unproven"]].concat());
        } else {
            delete_files(get_plan()).unwrap();
        }
        assert!(!node.resolve_path("usb/talk.mp3").exists());
    }
}

#[test]
fn file_that_another_program_has_written_is_deleted_only_after_a_confirmation() {
    type Replacement = fn(&TestNode);
    let replacements: [Replacement; 5] = [
        |node| node.write_file("usb/talk.mp3", b"talk"),
        |node| {
            set_modified_time(
                node,
                "usb/talk.mp3",
                SystemTime::UNIX_EPOCH + Duration::from_secs(1 << 30),
            )
        },
        |node| {
            node.write_file("original.mp3", b"talk");
            move_file(node, "original.mp3", "usb/talk.mp3");
        },
        |node| {
            let time = node.resolve_path("usb/talk.mp3").metadata().unwrap().modified().unwrap();
            node.write_file("copy.mp3", b"talk");
            set_modified_time(node, "copy.mp3", time);
            move_file(node, "copy.mp3", "usb/talk.mp3");
        },
        |node| {
            fs::remove_dir_all(node.resolve_path("usb")).unwrap();
            node.write_file("usb/talk.mp3", b"talk");
        },
    ];
    for replace_file in replacements {
        for (is_stopped, is_confirmed) in [(false, false), (true, false), (true, true)] {
            let [mut node, source] = start_line();
            source.share_file("talk.mp3", b"talk");
            node.expect_success(&["get", &create_link("talk.mp3", b"talk"), "-o", "usb/"]);
            node.stop_process();
            replace_file(&node);
            if !is_stopped {
                node.run(&[]);
                node.expect_failure(&["download", "delete", "1"], "may be your own");
            }
            if is_confirmed {
                node.expect_success(&[WIPE, &["--unproven"]].concat());
            } else {
                let (status, stderr) = run_command(&node, WIPE);
                assert!(
                    status == Some(1) && stderr.contains("talk.mp3 (it may be your own"),
                    "{stderr}"
                );
            }
            assert_eq!(node.resolve_path("usb/talk.mp3").exists(), !is_confirmed);
        }
    }
}

#[test]
fn original_whose_time_differs_by_a_time_zone_offset_is_kept() {
    let [mut node, source] = start_line();
    source.share_file("talk.mp3", b"talk");
    node.expect_success(&["get", &create_link("talk.mp3", b"talk"), "-o", "usb/"]);
    node.stop_process();
    let time = node.resolve_path("usb/talk.mp3").metadata().unwrap().modified().unwrap();
    node.write_file("private/talk.mp3", b"talk");
    set_modified_time(&node, "private/talk.mp3", time - Duration::from_secs(45 * 60));
    move_file(&node, "private/talk.mp3", "usb/talk.mp3");
    let (status, stderr) = run_command(&node, WIPE);
    assert!(node.resolve_path("usb/talk.mp3").exists(), "the original is deleted");
    assert!(status == Some(1) && stderr.contains("talk.mp3 (it may be your own file)"), "{stderr}");
}
