//! A download is deleted and reported by its content, never by a path or a size alone.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use serde_json::{Value, json};

use crate::downloads::{connect_client, list_downloads, share_downloads};
use crate::harness::{TestNode, start_line, wait_until};

/// Runs a command, and returns its exit status and its stderr.
pub(crate) fn run_command(node: &TestNode, arguments: &[&str]) -> (Option<i32>, String) {
    let output = node.build_command(arguments).output().unwrap();
    (output.status.code(), String::from_utf8(output.stderr).unwrap())
}

/// Returns the content of each file in `directory` by its name.
pub(crate) fn read_directory(directory: impl AsRef<Path>) -> BTreeMap<String, String> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let read_entry = |entry: fs::DirEntry| {
        Some((entry.file_name().into_string().ok()?, fs::read_to_string(entry.path()).ok()?))
    };
    entries.filter_map(read_entry).collect()
}

pub(crate) fn to_map(files: &[(&str, &str)]) -> BTreeMap<String, String> {
    files.iter().map(|&(name, content)| (name.into(), content.into())).collect()
}

/// Returns a node that has downloaded `1.mp3` to `3.mp3` into `usb`, with the IDs 1 to 3. They have
/// one size, and the contents `take 1` to `take 3`.
fn download_three_files() -> TestNode {
    let [downloader, source] = start_line();
    for number in 1..=3 {
        let name = format!("{number}.mp3");
        let hash = source.share_file(&name, format!("take {number}").as_bytes());
        downloader.expect_success(&["get", &format!("vesna:{hash}?name={name}"), "-o", "usb/"]);
    }
    downloader
}

fn rename_files(node: &TestNode, renames: &[(&str, &str)]) {
    let directory = node.resolve_path("usb");
    for (old_name, name) in renames {
        fs::rename(directory.join(old_name), directory.join(name)).unwrap();
    }
}

#[test]
fn file_that_a_request_has_found_at_its_destination_is_never_deleted() {
    let commands: [&[&str]; 4] = [
        &["download", "delete", "1", "2"],
        &["download", "delete", "1", "2", "--force"],
        &["download", "delete", "3", "--all-copies"],
        &["wipe", "--yes", "--downloads"],
    ];
    for (command, is_stopped) in
        commands.map(|command| (command, false)).into_iter().chain([(commands[3], true)])
    {
        let mut node = TestNode::start();
        let link = format!("vesna:{}?name=own.mp3", node.share_file("own.mp3", b"original"));
        node.write_file("private/own.mp3", b"original");
        for directory in ["radio", "private", "copies/"] {
            node.expect_success(&["get", &link, "--output", directory]);
        }
        if is_stopped {
            node.kill();
        }
        let (status, stderr) = run_command(&node, command);
        for directory in ["radio", "private"] {
            let files = read_directory(node.resolve_path(directory));
            assert_eq!(files, to_map(&[("own.mp3", "original")]), "{command:?}");
        }
        assert!(status == Some(0) && stderr.contains("private"), "{command:?}: {stderr}");
        assert_eq!(node.resolve_path("copies/own.mp3").exists(), command.contains(&"1"));
    }
}

#[test]
fn other_content_of_equal_size_is_not_deleted() {
    for is_stopped in [false, true] {
        let mut node = download_three_files();
        fs::remove_file(node.resolve_path("usb/1.mp3")).unwrap();
        wait_until(|| list_downloads(&node)[0]["presence"] == "gone");
        if is_stopped {
            node.stop_process();
        }
        node.write_file("usb/1.mp3", b"mine 1");
        // Like a tag editor that preserves the modification time.
        let path = node.resolve_path("usb/2.mp3");
        let modified_time = path.metadata().unwrap().modified().unwrap();
        node.write_file("usb/2.mp3", b"edit 2");
        fs::File::options().write(true).open(path).unwrap().set_modified(modified_time).unwrap();
        if !is_stopped {
            node.expect_failure(&["download", "delete", "2"], "has changed");
        }
        let (status, stderr) = run_command(&node, &["wipe", "--yes", "--downloads"]);
        let expected = to_map(&[("1.mp3", "mine 1"), ("2.mp3", "edit 2")]);
        assert_eq!(read_directory(node.resolve_path("usb")), expected);
        assert!(
            status == Some(1) && stderr.contains("Not found: 1 ") && stderr.contains("2.mp3"),
            "{stderr}"
        );
    }
}

#[test]
fn deleting_all_copies_keeps_and_names_one_that_was_edited() {
    for options in [&[][..], &["--force"]] {
        let node = download_three_files();
        node.expect_success(&["get", &blake3::hash(b"take 1").to_string(), "-o", "edit.mp3"]);
        node.write_file("edit.mp3", b"edit 1");
        wait_until(|| list_downloads(&node)[3]["presence"] == "altered");
        let arguments = [&["download", "delete", "1", "--all-copies"], options].concat();
        let (status, stderr) = run_command(&node, &arguments);
        assert!(node.resolve_path("edit.mp3").exists() && !node.resolve_path("usb/1.mp3").exists());
        assert!(status == Some(0) && stderr.contains("edit.mp3"), "{stderr}");
    }
}

const SWAP: &[(&str, &str)] = &[("1.mp3", "x"), ("2.mp3", "1.mp3"), ("x", "2.mp3")];
const RENUMBERING: &[(&str, &str)] = &[("3.mp3", "4.mp3"), ("2.mp3", "3.mp3"), ("1.mp3", "2.mp3")];

#[test]
fn delete_refuses_a_download_that_has_taken_the_name_of_another() {
    for renames in [SWAP, RENUMBERING] {
        let node = download_three_files();
        rename_files(&node, renames);
        node.expect_failure(&["download", "delete", "2"], "has changed");
        assert_eq!(read_directory(node.resolve_path("usb")).len(), 3);
    }
}

#[test]
fn wipe_of_a_stopped_node_finds_downloads_that_take_the_names_of_others() {
    for renames in [SWAP, RENUMBERING] {
        let mut node = download_three_files();
        node.stop_process();
        rename_files(&node, renames);
        node.expect_success(&["wipe", "--yes", "--downloads"]);
        assert_eq!(read_directory(node.resolve_path("usb")), to_map(&[]));
    }
}

#[test]
fn download_that_was_overwritten_by_another_deletes_nothing() {
    let node = download_three_files();
    rename_files(&node, &[("2.mp3", "1.mp3")]);
    node.expect_failure(&["download", "delete", "1"], "has changed");
    assert_eq!(node.read_file("usb/1.mp3"), b"take 2");
}

#[test]
fn wipe_finds_a_restored_download_whose_name_another_has_taken() {
    let node = download_three_files();
    fs::rename(node.resolve_path("usb/1.mp3"), node.resolve_path("trash.mp3")).unwrap();
    wait_until(|| list_downloads(&node)[0]["presence"] == "gone");
    node.expect_success(&["get", &blake3::hash(b"take 2").to_string(), "-o", "usb/1.mp3"]);
    fs::rename(node.resolve_path("trash.mp3"), node.resolve_path("usb/old.mp3")).unwrap();
    node.expect_success(&["wipe", "--yes", "--downloads"]);
    assert_eq!(read_directory(node.resolve_path("usb")), to_map(&[]));
}

#[test]
fn wipe_counts_a_download_that_was_moved_to_another_directory() {
    let node = download_three_files();
    fs::rename(node.resolve_path("usb/1.mp3"), node.resolve_path("elsewhere.mp3")).unwrap();
    let (status, stderr) = run_command(&node, &["wipe", "--yes", "--downloads"]);
    assert!(status == Some(1) && stderr.contains("Not found: 1 download "), "{stderr}");
    assert_eq!(node.read_file("elsewhere.mp3"), b"take 1");
}

#[test]
fn deletion_plan_has_hidden_members_and_forces_only_what_it_has_shown() {
    let [node, source] = &start_line();
    for name in ["1.mp3", "2.mp3", "3.mp3"] {
        source.share_file(name, name.as_bytes());
    }
    let link = source.expect_success(&["collection", "create", "radio", "--title", "Series"]);
    node.expect_success(&["get", link.trim_end(), "--output", "usb/"]);
    node.expect_success(&["download", "cancel", "2", "3"]);
    let client = connect_client(node);
    let get_plan = || client.post::<Value>("downloads/copies", &json!({ "ids": [1] })).unwrap();
    let plan = get_plan();
    assert_eq!((&plan["copies"], plan["files"].as_array().map(Vec::len)), (&json!([]), Some(3)));

    node.write_file("usb/Series/1.mp3", b"the user's edit");
    let delete_files = |plan: Value| {
        client.post::<Value>("downloads/delete", &json!({ "ids": [1], "files": plan["files"] }))
    };
    assert!(delete_files(plan).is_err());
    assert_eq!(read_directory(node.resolve_path("usb/Series")).len(), 3);
    delete_files(get_plan()).unwrap();
    assert!(!node.resolve_path("usb/Series").exists());
}

#[test]
fn deleting_all_copies_withdraws_an_own_file_that_is_absent() {
    let node = TestNode::start();
    node.expect_success(&["get", &node.share_file("witness.mp3", b"witness")]);
    fs::rename(node.resolve_path("radio"), node.resolve_path("unplugged")).unwrap();
    wait_until(|| node.expect_success(&["share", "files"]).is_empty());
    node.expect_success(&["download", "delete", "1", "--all-copies"]);
    fs::rename(node.resolve_path("unplugged"), node.resolve_path("radio")).unwrap();
    node.share_file("other.mp3", b"other");
    let files = node.expect_success(&["share", "files"]);
    assert!(files.contains("other.mp3") && !files.contains("witness"), "{files}");
}

#[cfg(target_os = "linux")]
#[test]
fn download_at_a_path_that_is_not_unicode_is_listed_stored_and_deleted() {
    use std::os::unix::ffi::OsStrExt;

    let mut node = download_three_files();
    let directory = node.resolve_path("usb").join(std::ffi::OsStr::from_bytes(b"\xc0\xf0\xf5"));
    fs::create_dir(&directory).unwrap();
    for name in ["1.mp3", "2.mp3"] {
        fs::rename(node.resolve_path("usb").join(name), directory.join(name)).unwrap();
    }
    assert!(node.expect_success(&["download", "list"]).contains('\u{fffd}'));
    node.expect_success(&["download", "cancel", "3"]);
    node.kill();
    node.run(&[]);
    node.expect_success(&["download", "delete", "1"]);
    assert_eq!(read_directory(&directory), to_map(&[("2.mp3", "take 2")]));
    node.write_file("usb/3.mp3", b"take 3");
    fs::write(directory.join("2.mp3"), "edit 2").unwrap();
    node.expect_failure(&["download", "delete", "2"], "has changed");
    fs::write(directory.join("2.mp3"), "take 2").unwrap();
    node.expect_success(&["wipe", "--yes", "--downloads", "--unproven"]);
    assert_eq!(read_directory(&directory), to_map(&[]));
}

#[test]
fn turning_on_share_downloads_offers_no_earlier_download() {
    let node = download_three_files();
    share_downloads(&node);
    assert!(
        list_downloads(&node).iter().all(|download| download["offered_until_unix_s"].is_null())
    );
    assert_eq!(node.expect_success(&["share", "files"]), "");
}

#[test]
fn repeated_request_returns_the_unlisted_file_in_its_subdirectory() {
    let [node, source] = &start_line();
    let hash = source.share_file("Lectures/part 1.mp3", b"lecture");
    let item = json!({ "hash": hash, "name": "part 1.mp3", "directory": "Lectures" });
    connect_client(node).post::<Value>("downloads", &item).unwrap();
    let path = node.expect_success(&["get", &hash]);
    node.expect_success(&["download", "cancel", "1"]);
    assert_eq!(node.expect_success(&["get", &hash]), path);
}

#[test]
fn output_directory_with_a_name_that_is_too_long_is_refused_at_once() {
    let node = TestNode::start();
    let output = node.resolve_path(format!("new/{}/", "a".repeat(300)));
    let request = json!({ "hash": "ab".repeat(32), "output": output });
    assert!(connect_client(&node).post::<Value>("downloads", &request).is_err());
}

#[test]
fn waiting_download_completes_from_a_file_that_is_added_to_the_library() {
    let node = TestNode::start();
    let item = json!({ "hash": blake3::hash(b"episode").to_string(), "name": "a.mp3" });
    connect_client(&node).post::<Value>("downloads", &item).unwrap();
    wait_until(|| !list_downloads(&node)[0]["stall"].is_null());
    node.share_file("own.mp3", b"episode");
    wait_until(|| list_downloads(&node)[0]["state"] == "completed");
    assert_eq!(node.read_file("data/downloads/a.mp3"), b"episode");
}

#[test]
fn partial_downloads_outlast_the_loss_of_their_list() {
    let mut node = TestNode::new();
    node.init(&[]);
    let path = format!("data/partial/{}.part", "ab".repeat(32));
    node.write_file(&path, b"chunks");
    for number in 0..2 {
        node.run(&[]);
        let item = json!({ "hash": format!("{number:064}") });
        connect_client(&node).post::<Value>("downloads", &item).unwrap();
        node.stop_process();
        assert!(node.resolve_path(&path).exists());
    }
}

#[test]
fn request_under_another_name_returns_the_unlisted_file() {
    let [node, source] = &start_line();
    let hash = source.share_file("part 1.mp3", b"lecture");
    let path = node.expect_success(&["get", &format!("vesna:{hash}?name=first.mp3")]);
    node.expect_success(&["download", "cancel", "1"]);
    assert_eq!(node.expect_success(&["get", &format!("vesna:{hash}?name=second.mp3")]), path);
    let expected = to_map(&[("first.mp3", "lecture")]);
    assert_eq!(read_directory(node.resolve_path("data/downloads")), expected);
}
