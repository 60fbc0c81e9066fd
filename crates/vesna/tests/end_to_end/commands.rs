//! The commands other than the fetch: their results, and their errors.

use std::fs;
use std::process::Stdio;

use crate::harness::{TestNode, start_line};

#[test]
fn wrong_usage_is_one_line() {
    let node = TestNode::new();
    node.expect_failure(&["get", "abc"], "64 hexadecimal digits");
    node.expect_failure(&["search"], "<WORD>");
    node.expect_failure(&["search", "word", "--timeout", "61"], "at most 60");
    node.expect_failure(&["init", "--listen", "127.0.0.1:70000"], "65535");
    node.expect_failure(&["stauts"], "'status'");
}

#[test]
fn each_missing_step_is_named() {
    let mut node = TestNode::new();
    node.expect_failure(&["run"], "vesna init");
    node.expect_failure(&["status"], "vesna init");
    node.init(&[]);
    node.expect_failure(&["status"], "vesna run");

    let config = node.read_file("data/config.toml");
    node.expect_failure(&["init", "--listen", "127.0.0.1:9"], "already");
    assert_eq!(node.read_file("data/config.toml"), config);

    node.run(&[]);
    node.expect_failure(&["run"], "already running");
    node.expect_success(&["rotate-key"]);
    node.kill();
    node.expect_failure(&["status"], "vesna run");

    node.write_file("data/config.toml", b"upload_limit_kbit = \"fast\"");
    node.expect_failure(&["run"], "config.toml: line 1");
}

#[test]
fn service_command_succeeds_if_a_node_already_runs() {
    let unit = include_str!("../../../../packaging/vesna.service");
    let command = unit.lines().find_map(|line| line.strip_prefix("ExecStart=/usr/bin/vesna "));
    let arguments: Vec<_> = command.unwrap().split(' ').collect();
    let mut node = TestNode::start();
    // The unit restarts after any status but 0.
    node.expect_success(&arguments);
    // A crash leaves the endpoint file behind, which must not prevent a start.
    node.kill();
    node.run(&arguments[1..]);
    node.expect_success(&["status"]);
}

#[test]
fn stop_ends_the_node_cleanly() {
    let mut node = TestNode::start();
    node.stop_process();
    assert!(!node.resolve_path("data/api.json").exists());
}

#[cfg(unix)]
#[test]
fn signals_end_the_node_cleanly() {
    let mut node = TestNode::new();
    node.init(&[]);
    for signal in ["TERM", "INT"] {
        node.run(&[]);
        node.expect_success(&["status"]);
        crate::harness::send_signal(signal, node.get_process_id());
        node.expect_clean_exit();
    }
}

#[test]
fn friends_agree_on_the_safety_number() {
    let [anna, boris] = [TestNode::start(), TestNode::start()];
    let code = anna.expect_success(&["friend", "invite", "Борис"]);
    assert_eq!(code.lines().count(), 1);
    boris.expect_failure(&["friend", "accept", "Anna", &code[..30]], "code");

    let (head, tail) = code.split_at(20);
    boris.expect_success(&[
        "friend",
        "accept",
        "Anna",
        &head.to_uppercase(),
        &format!("\r\n{tail}"),
    ]);
    anna.wait_for_friends();
    boris.wait_for_friends();
    let [at_anna, at_boris] = [&anna, &boris].map(|node| node.query_json(&["friend", "list"]));
    assert_eq!([&at_anna[0]["name"], &at_boris[0]["name"]], ["Борис", "Anna"]);
    assert_eq!(at_anna[0]["safety_number"].as_str().unwrap(), at_boris[0]["safety_number"]);

    anna.expect_success(&["friend", "remove", "Борис"]);
    assert_eq!(anna.expect_success(&["friend", "list"]), "");
    anna.expect_failure(&["friend", "remove", "Борис"], "Борис");
}

#[test]
fn shares_take_relative_paths() {
    let node = TestNode::start();
    let hash = node.share_file("a.mp3", b"abc");
    let shares = node.query_json(&["share", "list"]);
    assert_eq!(shares[0]["path"], node.resolve_path("radio").to_str().unwrap());
    assert_eq!([&shares[0]["file_count"], &shares[0]["size"]], [1, 3]);
    assert!(node.expect_success(&["share", "files"]).starts_with(&format!("vesna:{hash}")));

    node.expect_failure(&["share", "add", "absent"], "absent");
    node.expect_success(&["share", "remove", "./radio/"]);
    assert_eq!(node.expect_success(&["share", "list"]), "");
}

#[test]
fn search_without_results_succeeds() {
    let [node, _friend] = &start_line();
    assert_eq!(node.expect_success(&["search", "nothing", "--timeout", "0.2", "--json"]), "");
    node.expect_failure(&["search", "!?"], "word");
}

#[test]
fn closed_stdout_is_not_an_error() {
    let node = TestNode::start();
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let mut command = node.build_command(&["status"]);
    let output = command.stdout(writer).stderr(Stdio::piped()).output().unwrap();
    assert_eq!((output.status.code(), output.stderr), (Some(0), Vec::new()));
}

#[test]
fn encrypted_node_needs_its_passphrase() {
    let mut node = TestNode::new();
    node.write_file("unix.txt", "пять случайных слов\n".as_bytes());
    node.write_file("windows.txt", "\u{feff}пять случайных слов\r\n".as_bytes());
    node.write_file("wrong.txt", b"other words");
    node.init(&["--passphrase-file", "unix.txt"]);

    node.expect_failure(&["run"], "--passphrase-file");
    node.expect_failure(&["run", "--passphrase-file", "wrong.txt"], "passphrase");
    node.run(&["--passphrase-file", "windows.txt"]);
    assert_eq!(node.query_json(&["status"])[0]["friend_count"], 0);
}

#[test]
fn wipe_stops_the_node_and_keeps_only_the_users_files() {
    let mut node = TestNode::start();
    node.share_file("a.mp3", b"abc");
    node.expect_success(&["friend", "invite", "Anna"]);
    node.write_file("data/notes.txt", b"mine");

    node.expect_failure(&["wipe"], "--yes");
    node.expect_success(&["status"]);
    node.expect_success(&["wipe", "--yes"]);
    node.expect_clean_exit();

    let entries = fs::read_dir(node.resolve_path("data")).unwrap();
    assert_eq!(entries.map(|entry| entry.unwrap().file_name()).collect::<Vec<_>>(), ["notes.txt"]);
    assert_eq!(node.read_file("radio/a.mp3"), b"abc");
    node.expect_failure(&["run"], "vesna init");
}
