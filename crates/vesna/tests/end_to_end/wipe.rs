//! The wipe after a restore, an upgrade or an interruption, and with an absent disk.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::process::Command;
use std::thread;

use serde_json::json;
use vesna::api::Endpoint;

use crate::backup::{PASSPHRASE, export_to_new_home, import_and_run};
use crate::downloads::{connect_client, list_downloads};
use crate::harness::{TestNode, send_signal, start_line, wait_until};
use crate::operator::restore_from_page;

const WIPE: [&str; 3] = ["wipe", "--yes", "--downloads"];

fn download_file(node: &TestNode, holder: &TestNode, name: &str) {
    let hash = holder.share_file(name, name.as_bytes());
    node.expect_success(&["get", &format!("vesna:{hash}?name={name}"), "--output", "saved/"]);
}

fn list_saved_names(node: &TestNode) -> Vec<String> {
    let entries = fs::read_dir(node.resolve_path("saved")).unwrap();
    entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
}

#[track_caller]
fn expect_incomplete_wipe(node: &TestNode, expected: &str) {
    let output = node.build_command(&WIPE).output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains(expected), "{output:?}");
}

#[test]
fn wipe_after_an_import_deletes_or_counts_the_downloads_of_the_backup() {
    let [mut node, holder] = start_line();
    node.write_file("saved/own.mp3", b"own.mp3");
    for name in ["kept.mp3", "moved.mp3", "own.mp3", "shared.mp3"] {
        download_file(&node, &holder, name);
    }
    node.expect_success(&["share", "add", "saved/shared.mp3"]);
    export_to_new_home(&node);
    node.kill();
    fs::remove_dir_all(node.resolve_path("data")).unwrap();
    fs::rename(node.resolve_path("saved/moved.mp3"), node.resolve_path("moved.mp3")).unwrap();
    import_and_run(&mut node);
    node.expect_success(&["share", "add", "saved"]);
    assert_eq!(node.query_json(&["share", "files"]).len(), 1);
    expect_incomplete_wipe(&node, "Not found: 1 download");
    assert_eq!(list_saved_names(&node), ["own.mp3"]);
}

#[test]
fn restore_of_a_running_node_keeps_its_later_downloads_for_the_wipe() {
    let [node, holder] = start_line();
    download_file(&node, &holder, "earlier.mp3");
    let copy = export_to_new_home(&node);
    download_file(&node, &holder, "later.mp3");
    restore_from_page(&node, &copy, json!({})).unwrap();
    node.expect_success(&WIPE);
    assert_eq!(list_saved_names(&node), [""; 0]);
}

#[test]
fn wipe_fails_after_a_restore_that_lacks_the_later_records() {
    let node = TestNode::start();
    let mut copy = export_to_new_home(&node);
    drop(node);
    import_and_run(&mut copy);
    // The restore of a running node adds no record that the first restore lacked.
    restore_from_page(&copy, &copy, json!({})).unwrap();
    expect_incomplete_wipe(&copy, "unrecorded downloads may remain");
}

#[test]
fn wipe_fails_after_the_page_has_restored_a_backup_without_records() {
    let source = TestNode::new();
    source.init(&[]);
    let node = TestNode::start();
    restore_from_page(&node, &export_to_new_home(&source), json!({})).unwrap();
    expect_incomplete_wipe(&node, "you saved files.\nDone: destroyed the identity");
}

#[test]
fn restored_download_that_joins_the_library_is_wiped() {
    let [node, holder] = start_line();
    download_file(&node, &holder, "a.mp3");
    restore_from_page(&node, &export_to_new_home(&node), json!({})).unwrap();
    node.expect_success(&["share", "add", "--downloads", "saved"]);
    node.expect_success(&WIPE);
    assert_eq!(list_saved_names(&node), [""; 0]);
}

#[test]
fn requests_after_a_restore_have_distinct_ids() {
    let [mut node, holder] = start_line();
    download_file(&node, &holder, "a.mp3");
    restore_from_page(&node, &export_to_new_home(&node), json!({})).unwrap();
    for digit in ["1", "2"] {
        node.stop_process();
        node.run(&PASSPHRASE);
        let request = json!({ "hash": digit.repeat(64) });
        connect_client(&node).post::<serde_json::Value>("downloads", &request).unwrap();
    }
    assert_eq!(list_downloads(&node).len(), 2);
}

#[test]
fn wipe_counts_a_moved_download_that_was_fetched_again() {
    let [node, holder] = start_line();
    download_file(&node, &holder, "a.mp3");
    node.write_file("elsewhere/note.txt", b"note");
    fs::rename(node.resolve_path("saved/a.mp3"), node.resolve_path("elsewhere/a.mp3")).unwrap();
    download_file(&node, &holder, "a.mp3");
    expect_incomplete_wipe(&node, "Not found: 1 download");
}

#[test]
fn wipe_deletes_both_copies_of_a_download_that_has_returned_after_it_was_fetched_again() {
    let [node, holder] = start_line();
    download_file(&node, &holder, "a.mp3");
    fs::rename(node.resolve_path("saved/a.mp3"), node.resolve_path("a.mp3")).unwrap();
    download_file(&node, &holder, "a.mp3");
    download_file(&node, &holder, "a.mp3");
    fs::rename(node.resolve_path("a.mp3"), node.resolve_path("saved/b.mp3")).unwrap();
    node.expect_success(&WIPE);
    assert_eq!(list_saved_names(&node), [""; 0]);
}

#[test]
fn lost_records_fail_the_export_and_the_wipe() {
    for (is_deleted, is_restarted) in [(false, false), (true, false), (true, true)] {
        let [mut node, holder] = start_line();
        node.share_file("own.mp3", b"own");
        download_file(&node, &holder, "a.mp3");
        node.expect_success(&["download", "cancel", "1"]);
        node.stop_process();
        node.write_file("data/state.vesna", b"");
        node.write_file(PASSPHRASE[1], b"five words of a passphrase");
        let export = ["backup", "export", "backup", "--backup-passphrase-file", PASSPHRASE[1]];
        node.expect_failure(&export, "state.vesna");
        if is_deleted {
            for path in ["data/state.vesna", "data/state.required.vesna"] {
                fs::remove_file(node.resolve_path(path)).unwrap();
            }
        }
        if is_restarted {
            node.run(&[]);
        }
        expect_incomplete_wipe(
            &node,
            if is_deleted { "unrecorded downloads" } else { "state.vesna" },
        );
    }
}

#[test]
fn wipe_fails_with_the_empty_records_of_a_node_without_shares() {
    let [mut node, holder] = start_line();
    download_file(&node, &holder, "a.mp3");
    node.expect_success(&["download", "cancel", "1"]);
    node.stop_process();
    node.write_file("data/state.vesna", b"");
    expect_incomplete_wipe(&node, "state.vesna");
}

#[test]
fn wipe_names_the_target_of_a_linked_configuration() {
    let node = TestNode::new();
    node.init(&[]);
    let [path, target] = ["data/config.toml", "vesna.toml"].map(|path| node.resolve_path(path));
    fs::rename(&path, &target).unwrap();
    symlink(&target, &path).unwrap();
    expect_incomplete_wipe(&node, "vesna.toml (it has the settings)");
}

#[test]
fn wipe_warns_of_later_downloads_after_a_restore_of_a_stopped_node() {
    let [mut node, holder] = start_line();
    download_file(&node, &holder, "earlier.mp3");
    export_to_new_home(&node);
    download_file(&node, &holder, "later.mp3");
    node.stop_process();
    fs::remove_dir_all(node.resolve_path("data")).unwrap();
    import_and_run(&mut node);
    node.wait_for_indexing();
    expect_incomplete_wipe(&node, "unrecorded downloads may remain");
    assert_eq!(list_saved_names(&node), ["later.mp3"]);
}

#[test]
fn own_file_in_a_directory_that_replaces_a_download_is_kept() {
    let [mut node, holder] = start_line();
    node.write_file("private/a.mp3", b"a.mp3");
    download_file(&node, &holder, "a.mp3");
    node.stop_process();
    fs::remove_dir_all(node.resolve_path("saved")).unwrap();
    fs::rename(node.resolve_path("private"), node.resolve_path("saved")).unwrap();
    expect_incomplete_wipe(&node, "a.mp3 (it may be your own file)");
    assert!(node.resolve_path("saved/a.mp3").exists(), "the own file is deleted");
}

#[test]
fn wipe_names_a_subdirectory_on_an_absent_disk() {
    for name in ["partial", "trees", "mirror", "deposits"] {
        let node = TestNode::new();
        node.init(&[]);
        let path = node.resolve_path("data").join(name);
        let _ = fs::remove_dir(&path);
        symlink(node.resolve_path("disk").join(name), path).unwrap();
        expect_incomplete_wipe(&node, &format!("disk/{name} (its disk"));
    }
}

/// Returns a stopped, encrypted node with a download, whose [`PASSPHRASE`] file is an empty pipe.
fn create_node_with_passphrase_pipe() -> (TestNode, PathBuf) {
    let [mut node, holder] = start_line();
    download_file(&node, &holder, "a.mp3");
    node.stop_process();
    node.write_file("new.txt", b"five words of a passphrase\n");
    node.expect_success(&["passphrase", "--new-passphrase-file", "new.txt"]);
    let pipe_path = node.resolve_path(PASSPHRASE[1]);
    assert!(Command::new("mkfifo").arg(&pipe_path).status().unwrap().success());
    (node, pipe_path)
}

#[test]
fn wipe_during_the_start_of_an_encrypted_node_fails_without_the_passphrase() {
    let (node, _) = create_node_with_passphrase_pipe();
    let mut process = node.build_command(&["run"]).args(PASSPHRASE).spawn().unwrap();
    wait_until(|| Endpoint::read(&node.resolve_path("data")).is_ok());
    expect_incomplete_wipe(&node, "no download is deleted");
    process.wait().unwrap();
    assert_eq!(list_saved_names(&node), ["a.mp3"]);
}

/// Runs `test` while a restore rewrites the directory of an encrypted node with a download. The restore
/// waits for the lock that `test` gets. Returns the node, and the result of the restore.
fn run_during_rewrite(test: impl FnOnce(&TestNode, fs::File)) -> (TestNode, anyhow::Result<()>) {
    let [mut node, holder] = start_line();
    download_file(&node, &holder, "a.mp3");
    export_to_new_home(&node);
    node.stop_process();
    node.expect_success(&["passphrase", "--new-passphrase-file", PASSPHRASE[1]]);
    node.run(&PASSPHRASE);
    node.expect_success(&["status"]);
    let lock_file = fs::File::create(node.resolve_path("data/passphrase.lock.vesna")).unwrap();
    lock_file.lock().unwrap();
    let result = thread::scope(|scope| {
        let restore = scope.spawn(|| restore_from_page(&node, &node, json!({})));
        wait_until(|| node.resolve_path("data/staging.vesna/identity.vesna").exists());
        test(&node, lock_file);
        restore.join().unwrap()
    });
    (node, result)
}

#[test]
fn page_wipe_overwrites_the_keys_while_a_request_rewrites_the_directory() {
    let (mut node, result) = run_during_rewrite(|node, lock_file| {
        let (client, request) = (connect_client(node), json!({ "delete_downloads": true }));
        let inventory: serde_json::Value = client.get("wipe").unwrap();
        assert!(inventory.to_string().contains("a.mp3"), "{inventory}");
        let wipe = thread::spawn(move || client.post::<serde_json::Value>("wipe", &request));
        for path in ["data/passphrase.vesna", "data/staging.vesna/passphrase.vesna"] {
            let is_erased = |content: Vec<u8>| content.iter().all(|&byte| byte == 0);
            wait_until(|| fs::read(node.resolve_path(path)).map_or(true, is_erased));
        }
        drop(lock_file);
        assert_eq!(wipe.join().unwrap().unwrap()["deleted_count"], 1);
        assert!(!node.resolve_path("saved/a.mp3").exists());
    });
    assert!(result.is_err());
    node.wait_for_exit();
    assert!(!node.resolve_path("data").exists());
}

#[test]
fn request_during_a_rewrite_of_the_directory_waits_for_the_next_node() {
    let (_node, result) = run_during_rewrite(|node, lock_file| {
        let client = connect_client(node);
        // A path with a parameter shows that the request is routed only once.
        let request = thread::spawn(move || client.get::<serde_json::Value>("downloads/7"));
        thread::sleep(std::time::Duration::from_millis(500));
        assert!(!request.is_finished());
        drop(lock_file);
        let error = request.join().unwrap().unwrap_err().to_string();
        assert!(error.contains("no download"), "{error}");
    });
    result.unwrap();
}

#[test]
fn wipe_outlasts_one_interruption_and_its_terminal() {
    // The wipe waits at this pipe, after it has destroyed the keys.
    let (node, pipe_path) = create_node_with_passphrase_pipe();
    let mut process = node.build_command(&WIPE).args(PASSPHRASE).spawn().unwrap();
    wait_until(|| !node.resolve_path("data/identity.vesna").exists());
    for name in ["INT", "HUP"] {
        send_signal(name, process.id());
    }
    let passphrase = node.read_file("new.txt");
    thread::spawn(move || fs::write(pipe_path, passphrase));
    assert!(process.wait().unwrap().success());
    assert_eq!(list_saved_names(&node), [""; 0]);
}

#[test]
fn wipe_deletes_a_download_in_the_trash_and_keeps_a_copy_there() {
    let [node, holder] = start_line();
    download_file(&node, &holder, "a.mp3");
    for path in ["files/copy.mp3", "info/copy.mp3.trashinfo", "info/a.mp3.trashinfo"] {
        node.write_file(&format!("share/Trash/{path}"), b"a.mp3");
    }
    let trash = node.resolve_path("share/Trash");
    fs::rename(node.resolve_path("saved/a.mp3"), trash.join("files/a.mp3")).unwrap();
    let mut command = node.build_command(&WIPE);
    assert!(command.env("XDG_DATA_HOME", node.resolve_path("share")).status().unwrap().success());
    for (directory, expected) in [("files", "copy.mp3"), ("info", "copy.mp3.trashinfo")] {
        let entries = fs::read_dir(trash.join(directory)).unwrap();
        assert_eq!(Vec::from_iter(entries.map(|entry| entry.unwrap().file_name())), [expected]);
    }
}

#[test]
fn wipe_finds_a_trashed_download_whose_row_was_deleted() {
    let [node, holder] = start_line();
    for name in ["trashed.mp3", "deleted.mp3", "edited.mp3"] {
        download_file(&node, &holder, name);
    }
    let trashed_path = node.resolve_path(".local/share/Trash/files/trashed.mp3");
    fs::create_dir_all(trashed_path.parent().unwrap()).unwrap();
    fs::rename(node.resolve_path("saved/trashed.mp3"), &trashed_path).unwrap();
    fs::remove_file(node.resolve_path("saved/deleted.mp3")).unwrap();
    let original_path = trashed_path.with_file_name("edited.mp3");
    fs::rename(node.resolve_path("saved/edited.mp3"), &original_path).unwrap();
    node.write_file("saved/edited.mp3", b"an edited copy");
    for download in node.query_json(&["download", "list"]) {
        let options = if download["name"] == "edited.mp3" { &["--force"][..] } else { &[] };
        node.expect_success(
            &[&["download", "delete", &download["id"].to_string()], options].concat(),
        );
    }
    assert!(trashed_path.exists() && original_path.exists());
    node.expect_success(&WIPE);
    assert!(!trashed_path.exists() && !original_path.exists());
}

#[test]
#[should_panic(expected = "known issue: the download remains")]
fn known_issue_wipe_during_the_start_of_an_encrypted_node_deletes_no_download() {
    let (node, _) = create_node_with_passphrase_pipe();
    let mut process = node.build_command(&["run"]).args(PASSPHRASE).spawn().unwrap();
    wait_until(|| Endpoint::read(&node.resolve_path("data")).is_ok());
    expect_incomplete_wipe(&node, "no download is deleted");
    process.wait().unwrap();
    assert_eq!(list_saved_names(&node), [""; 0], "known issue: the download remains");
}

#[test]
#[should_panic(expected = "known issue: the download remains")]
fn known_issue_wipe_leaves_a_moved_download() {
    let [node, holder] = start_line();
    download_file(&node, &holder, "a.mp3");
    fs::rename(node.resolve_path("saved/a.mp3"), node.resolve_path("a.mp3")).unwrap();
    node.build_command(&WIPE).output().unwrap();
    assert!(!node.resolve_path("a.mp3").exists(), "known issue: the download remains");
}
