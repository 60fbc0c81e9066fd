//! What is left for whoever seizes or shares the machine.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::process::{Command, Stdio};

use serde_json::json;
use vesna::api::Client;

use crate::downloads::connect_client;
use crate::harness::{
    TestNode, generate_content, get_binary_path, send_signal, start_line, wait_until,
};
use crate::upgrade::Fixture;

const FIRST_PASSPHRASE: [&str; 2] = ["--passphrase-file", "first.txt"];

/// Returns whether a file below `directory` contains `text`.
fn contains_text(node: &TestNode, directory: &str, text: &str) -> bool {
    // The node may rename a temporary file in the meantime.
    fs::read_dir(node.resolve_path(directory)).unwrap().any(|entry| {
        let path = entry.unwrap().path();
        match fs::read(&path) {
            Ok(content) => content.windows(text.len()).any(|window| window == text.as_bytes()),
            Err(_) => path.is_dir() && contains_text(node, path.to_str().unwrap(), text),
        }
    })
}

#[test]
fn wipe_ends_a_suspended_node() {
    let mut node = TestNode::start();
    node.expect_success(&["friend", "invite", "Anna"]);
    send_signal("STOP", node.get_process_id());
    node.expect_success(&["wipe", "--yes"]);
    node.wait_for_exit();
    assert!(!node.resolve_path("data").exists());
}

#[test]
fn wipe_kills_a_node_that_does_not_respond() {
    let mut node = TestNode::new();
    node.write_file("first.txt", b"five random words");
    node.init(&FIRST_PASSPHRASE);
    // The node blocks in opening a pipe that has no writer.
    let pipe_path = node.resolve_path("pipe");
    assert!(Command::new("mkfifo").arg(pipe_path).status().unwrap().success());
    node.run(&["--passphrase-file", "pipe"]);
    node.expect_success(&["wipe", "--yes"]);
    node.wait_for_exit();
    assert!(!node.resolve_path("data").exists());
}

#[test]
fn wipe_deletes_the_downloads_only_if_asked() {
    let fixture = Fixture::extract();
    // The node is stopped, so its list of downloads is decrypted after the keys are destroyed.
    let options =
        ["wipe", "--yes", "--downloads", "--unproven", "--passphrase-file", "../passphrase.txt"];
    fixture.encrypted.expect_success(&options);
    assert!(!fixture.encrypted.resolve_path("data").exists());
    assert!(fixture.encrypted.resolve_path("radio/notes.txt").exists());
    fixture.plain.expect_success(&options[..2]);
    assert_eq!(fs::read_dir(fixture.plain.resolve_path("data/downloads")).unwrap().count(), 1);
}

#[test]
fn passphrase_is_added_to_a_running_node_and_then_changed() {
    let [mut node, friend] = start_line();
    node.write_file("first.txt", b"five random words");
    node.write_file("second.txt", "пять других слов".as_bytes());
    let hash = node.share_file("samizdat.mp3", b"abc");
    assert!(contains_text(&node, "data", "samizdat") && contains_text(&node, "data", "\"next\""));

    node.expect_failure(&["passphrase"], "--new-passphrase-file");
    node.expect_success(&["passphrase", "--new-passphrase-file", "first.txt"]);
    assert!(!contains_text(&node, "data", "samizdat") && !contains_text(&node, "data", "\"next\""));
    node.wait_for_friends();
    friend.expect_success(&["get", &hash]);

    let change = ["passphrase", "--new-passphrase-file", "second.txt"];
    node.expect_failure(&change, "--passphrase-file");
    node.expect_success(&[&change[..], &FIRST_PASSPHRASE].concat());
    node.stop_process();
    node.expect_failure(&["run", "--passphrase-file", "first.txt"], "wrong");
    node.run(&["--passphrase-file", "second.txt"]);
    assert_eq!(node.query_json(&["status"])[0]["friend_count"], 1);
}

#[test]
fn passphrase_change_does_not_stop_a_node_that_could_not_restart() {
    let mut node = start_encrypted_node();
    node.expect_success(&["status"]);
    node.write_file("second.txt", b"five other words");
    let download_directory = node.resolve_path("data/downloads");
    fs::create_dir_all(&download_directory).unwrap();
    fs::remove_dir_all(&download_directory).unwrap();
    fs::write(&download_directory, b"not a directory").unwrap();
    let change = ["passphrase", "--new-passphrase-file", "second.txt"];
    node.expect_success(&[&change[..], &FIRST_PASSPHRASE].concat());
    node.expect_success(&["status"]);

    node.stop_process();
    fs::remove_file(download_directory).unwrap();
    node.run(&["--passphrase-file", "second.txt"]);
    node.expect_success(&["status"]);
    assert!(!node.resolve_path("data/passphrase.changed.vesna").exists());
}

#[test]
fn failed_restart_reports_that_the_new_passphrase_is_in_effect() {
    let mut node = start_encrypted_node();
    node.expect_success(&["status"]);
    node.write_file("second.txt", b"five other words");
    for path in ["data/identity.vesna", "data/identity.copy.vesna"] {
        node.write_file(path, b"damaged");
    }
    let change = ["passphrase", "--new-passphrase-file", "second.txt"];
    node.expect_failure(&[&change[..], &FIRST_PASSPHRASE].concat(), "new passphrase is in effect");
    assert!(!node.wait_for_exit().success());
}

#[test]
fn changed_passphrase_replaces_the_master_key_and_loses_nothing() {
    for is_running in [true, false] {
        let [mut node, mut holder] = start_line();
        node.write_file("first.txt", b"five random words");
        node.write_file("second.txt", b"five other words");
        node.expect_success(&["passphrase", "--new-passphrase-file", "first.txt"]);
        let own_hash = node.share_file("own.mp3", &generate_content(1_000_000));
        let content = generate_content(3_000_000);
        let hash = holder.share_file("later.mp3", &content);
        let set_limit = |holder: &TestNode, limit_kbit: u64| {
            let changes = json!({ "upload_limit_kbit": limit_kbit });
            crate::operator::change_settings(&connect_client(holder), &changes).unwrap();
        };
        set_limit(&holder, 300);
        node.wait_for_friends();
        let mut request =
            node.build_command(&["get", &hash, "--output", "later.mp3"]).spawn().unwrap();
        let get_download = |node: &TestNode| node.query_json(&["download", "list"]).pop();
        let get_verified_bytes =
            |node: &TestNode| get_download(node).and_then(|it| it["verified_bytes"].as_u64());
        wait_until(|| get_verified_bytes(&node) > Some(50_000));
        request.kill().unwrap();
        request.wait().unwrap();
        holder.stop_process();
        let verified_bytes = get_verified_bytes(&node);
        let old_key_file = node.read_file("data/passphrase.vesna");

        if !is_running {
            node.stop_process();
        }
        let change = ["passphrase", "--new-passphrase-file", "second.txt"];
        node.expect_success(&[&change[..], &FIRST_PASSPHRASE].concat());
        if !is_running {
            node.run(&["--passphrase-file", "second.txt"]);
        }
        wait_until(|| get_verified_bytes(&node) >= verified_bytes);
        holder.run(&[]);
        set_limit(&holder, 0);
        wait_until(|| get_download(&node).is_some_and(|it| it["state"] == "completed"));
        assert!(node.read_file("later.mp3") == content);
        holder.expect_success(&["get", &own_hash]);

        node.stop_process();
        node.write_file("data/passphrase.vesna", &old_key_file);
        let export = ["backup", "export", "backup", "--backup-passphrase-file", "first.txt"];
        node.expect_failure(&[&export[..], &FIRST_PASSPHRASE].concat(), "damaged");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn added_passphrase_keeps_a_withdrawal_that_the_database_has_refused() {
    let mut node = TestNode::new();
    node.init(&[]);
    node.run_with_faulty_disk();
    node.share_file("withdrawn.mp3", b"withdrawn");
    node.share_file("offered.mp3", b"offered");
    node.set_writes_failing(true);
    node.build_command(&["share", "remove", "radio/withdrawn.mp3"]).output().unwrap();
    node.kill();
    node.write_file("first.txt", b"five random words");
    node.expect_success(&["passphrase", "--new-passphrase-file", "first.txt"]);
    node.run(&FIRST_PASSPHRASE);
    node.wait_for_indexing();
    assert_eq!(node.query_json(&["share", "files"]).len(), 1);
}

#[test]
#[should_panic(expected = "known issue: the locked node")]
fn known_issue_locked_node_lists_its_downloads_for_the_wipe() {
    let [node, holder] = start_line();
    node.expect_success(&["get", &holder.share_file("a.mp3", b"a"), "--output", "private.mp3"]);
    node.write_file("first.txt", b"five random words");
    node.expect_success(&["passphrase", "--new-passphrase-file", "first.txt"]);
    connect_client(&node).post::<()>("lock", &()).unwrap();
    let inventory = connect_client(&node).get::<serde_json::Value>("wipe").unwrap_or_default();
    assert!(
        !inventory.to_string().contains("private.mp3"),
        "known issue: the locked node lists it"
    );
}

#[test]
#[should_panic(expected = "known issue: the disk")]
fn known_issue_plain_disk_names_a_deleted_file() {
    let mut node = TestNode::start();
    node.share_file("offered.mp3", b"offered");
    node.share_file("Ivanov.mp3", b"deleted");
    fs::remove_file(node.resolve_path("radio/Ivanov.mp3")).unwrap();
    crate::pending::wait_for_omission(&node, "radio/Ivanov.mp3", "missing");
    node.stop_process();
    assert!(!contains_text(&node, "data", "Ivanov"), "known issue: the disk has the name");
}

pub(crate) fn start_encrypted_node() -> TestNode {
    let mut node = TestNode::new();
    node.write_file("first.txt", b"five random words");
    node.init(&FIRST_PASSPHRASE);
    node.run(&FIRST_PASSPHRASE);
    node
}

#[test]
fn lock_refuses_commands_until_the_passphrase_is_entered() {
    let mut node = start_encrypted_node();
    node.expect_success(&["friend", "invite", "Anna"]);
    let hash = node.share_file("a.mp3", b"abc");
    let client = Client::connect(&node.resolve_path("data")).unwrap();
    let unlock = |passphrase| client.post::<()>("startup", &json!({ "passphrase": passphrase }));

    client.post::<()>("lock", &()).unwrap();
    assert!(unlock("wrong").is_err());
    for command in [
        &["friend", "list"][..],
        &["friend", "invite", "Boris"],
        &["entry", "list"],
        &["share", "list"],
        &["download", "list"],
        &["get", &hash],
        &["status"],
    ] {
        node.expect_failure(command, "the node is locked");
    }
    node.expect_success(&["web", "--no-open"]);
    unlock("five random words").unwrap();
    assert!(node.expect_success(&["friend", "list"]).contains("Anna"));

    client.post::<()>("lock", &()).unwrap();
    node.expect_success(&["stop"]);
    node.expect_clean_exit();
}

#[test]
fn lock_ends_a_stream_that_a_command_opened_before_it() {
    let node = start_encrypted_node();
    let client = Client::connect(&node.resolve_path("data")).unwrap();
    let mut events: vesna::api::Lines<serde_json::Value> =
        client.open_stream(ureq::http::Method::GET, "events", &()).unwrap();
    client.post::<()>("lock", &()).unwrap();
    let reader = std::thread::spawn(move || events.find_map(Result::err));
    wait_until(|| reader.is_finished());
    let error = reader.join().unwrap().unwrap().to_string();
    assert!(error.contains("locked while this command ran"), "{error}");
}

#[test]
fn locked_node_is_wiped_with_its_downloads_and_without_its_passphrase() {
    let mut node = start_encrypted_node();
    let hash = node.share_file("a.mp3", b"abc");
    let path = node.expect_success(&["get", &hash]);
    assert_eq!(node.read_file(path.trim_end()), b"abc");
    Client::connect(&node.resolve_path("data")).unwrap().post::<()>("lock", &()).unwrap();
    node.expect_success(&["wipe", "--yes", "--downloads"]);
    node.wait_for_exit();
    assert!(!node.resolve_path("data").exists() && !node.resolve_path(path.trim_end()).exists());
}

#[test]
fn passphrase_file_for_an_unencrypted_directory_is_refused() {
    let node = TestNode::new();
    node.write_file("first.txt", b"five random words");
    node.init(&[]);
    node.expect_failure(&["run", "--passphrase-file", "first.txt"], "is not encrypted");
}

#[test]
fn unfinished_download_of_the_first_release_is_encrypted_at_the_first_start() {
    let mut fixture = Fixture::extract();
    // The samples repeat the file's name.
    assert!(contains_text(&fixture.encrypted, "data/partial", "long plain"));
    fixture.run();
    assert!(!contains_text(&fixture.encrypted, "data/partial", "long plain"));
}

#[test]
fn lost_friend_list_or_configuration_stops_the_start_and_is_named() {
    let mut node = TestNode::start();
    node.expect_success(&["friend", "invite", "Anna"]);
    node.kill();
    fs::remove_file(node.resolve_path("data/friends.vesna")).unwrap();
    node.expect_failure(&["run"], "friends.vesna\" is missing");
    fs::remove_file(node.resolve_path("data/config.toml")).unwrap();
    node.expect_failure(&["run"], "config.toml\" is missing");
}

#[cfg(target_os = "linux")]
#[test]
fn node_cannot_dump_core() {
    let node = TestNode::start();
    let limits = fs::read_to_string(format!("/proc/{}/limits", node.get_process_id())).unwrap();
    let line = limits.lines().find_map(|line| line.strip_prefix("Max core file size")).unwrap();
    assert!(line.split_whitespace().eq(["0", "0", "bytes"]), "{line}");
}

#[cfg(target_os = "linux")]
#[test]
fn browser_gets_its_login_code_through_a_private_file() {
    let node = TestNode::start();
    node.write_file("bin/xdg-open", b"#!/bin/sh\necho \"$@\" >arguments.txt\n");
    fs::set_permissions(node.resolve_path("bin/xdg-open"), PermissionsExt::from_mode(0o700))
        .unwrap();
    let mut command = node.build_command(&["web", "--open"]);
    assert!(command.env("PATH", node.resolve_path("bin")).output().unwrap().status.success());

    let read_arguments =
        || fs::read_to_string(node.resolve_path("arguments.txt")).unwrap_or_default();
    wait_until(|| read_arguments().ends_with('\n'));
    let path = node.resolve_path("data/login.html");
    assert_eq!(read_arguments().trim_end(), path.to_str().unwrap());
    assert_eq!(path.metadata().unwrap().mode() & 0o077, 0);
    assert!(fs::read_to_string(path).unwrap().contains("/#login="));
}

/// Runs `arguments` in a pseudo-terminal in which `input` is typed, and returns what it shows.
#[cfg(target_os = "linux")]
fn run_in_terminal(node: &TestNode, arguments: &str, input: &str) -> String {
    let mut command = Command::new("script");
    command.args(["-qec", &format!("\"$VESNA\" --data-dir data {arguments}"), "/dev/null"]);
    command.env("VESNA", get_binary_path()).current_dir(node.resolve_path(""));
    let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    std::io::Write::write_all(process.stdin.as_mut().unwrap(), input.as_bytes()).unwrap();
    let output = process.wait_with_output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{arguments}: {text}");
    text
}

#[cfg(target_os = "linux")]
#[test]
fn codes_queries_and_hashes_can_be_typed_at_a_prompt() {
    let [source, node] = [(); 2].map(|()| TestNode::start());
    let hash = source.share_file("interview.mp3", b"abc");
    let code = source.expect_success(&["friend", "invite", "Boris"]);
    let (head, tail) = code.split_at(40);
    run_in_terminal(&node, "friend accept Anna", &format!("{head}\n{tail}\n"));
    node.wait_for_friends();
    assert!(run_in_terminal(&node, "friend verify anna", "y\n").contains("Anna is verified"));
    assert!(run_in_terminal(&node, "search", "interview\n").contains(&hash));
    assert!(run_in_terminal(&node, "get", &format!("{hash}\n")).contains("interview.mp3"));
    assert!(run_in_terminal(&node, "wipe", "y\ny\n").contains("deleted 1 download"));
}
