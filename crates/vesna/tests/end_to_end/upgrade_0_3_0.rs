//! Data directories and backups that release 0.3.0 wrote, by `tests/fixtures/generate-0.3.0`.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::Value;

use crate::harness::{TestNode, wait_until};
use crate::upgrade::{PASSPHRASE_OPTIONS, extract_archive, read_objects};

const ROOT: &str = "/tmp/vesna-fixture-0.3.0";

/// Each node, and the options with which it starts.
const NODES: [(&str, &[&str]); 4] = [
    ("publisher", &[]),
    ("maintainer", &[]),
    ("custodian", PASSPHRASE_OPTIONS),
    ("listener", PASSPHRASE_OPTIONS),
];

/// The fields that describe the present run, and not what is stored.
const VOLATILE_FIELDS: [&str; 12] = [
    "can_be_entry",
    "checked_unix_s",
    "is_active_entry",
    "is_idle",
    "next_release_unix_s",
    "online",
    "online_percent",
    "own_ips",
    "problem",
    "round_trip_ms",
    "transport",
    "uplink_kbit",
];

/// Returns the stopped node `name`. Its clock is one to two days after the fixture was written, so
/// that the scheduled release never becomes due.
fn open_node(name: &str) -> TestNode {
    let mut node = TestNode::adopt(Path::new(ROOT).join(name));
    let written_at = node.resolve_path("reports").metadata().unwrap().modified().unwrap();
    let [written_s, now_s] = [written_at, SystemTime::now()]
        .map(|time| time.duration_since(UNIX_EPOCH).unwrap().as_secs_f64());
    node.set_clock_offset(((written_s - now_s) / 86_400.0).ceil() as i32 + 1);
    node
}

/// Returns whether `actual` has each stored field of `expected`. A later version may add fields.
fn has_stored_fields(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (Value::Object(_), Value::Object(fields)) => fields.iter().all(|(name, value)| {
            VOLATILE_FIELDS.contains(&&**name) || has_stored_fields(&actual[name], value)
        }),
        (Value::Array(actual), Value::Array(expected)) => {
            let is_listed = |item| actual.iter().any(|other| has_stored_fields(other, item));
            actual.len() == expected.len() && expected.iter().all(is_listed)
        }
        _ => actual == expected,
    }
}

/// Waits until `command` prints what it printed in release 0.3.0.
fn wait_for_report(node: &TestNode, command: &str) {
    let expected = Value::from(read_objects(node, &format!("reports/{command}.jsonl")));
    let mut previous = Value::Null;
    wait_until(|| {
        let actual = Value::from(node.query_json(&Vec::from_iter(command.split(' '))));
        let is_equal = has_stored_fields(&actual, &expected);
        if !is_equal && actual != previous {
            eprintln!("`{command}` prints {actual}, expected {expected}");
        }
        previous = actual;
        is_equal
    });
}

/// Asserts that `downloader` fetches the content of the file `path` of `source`.
fn assert_fetchable(downloader: &TestNode, source: &TestNode, path: &str) {
    let expected = source.read_file(path);
    let saved_path = downloader.expect_success(&["get", &blake3::hash(&expected).to_string()]);
    assert!(downloader.read_file(saved_path.trim_end()) == expected, "{path}");
}

/// Returns whether the paired device of `node` can list the downloads with its token.
fn is_device_paired(node: &TestNode) -> bool {
    let [login, devices] =
        ["device.json", "reports/device list.jsonl"].map(|path| read_objects(node, path).remove(0));
    let url = format!("https://{}/api/downloads", devices["device_listen"].as_str().unwrap());
    let mut command = Command::new("curl");
    command.args(["--fail", "--insecure", "--noproxy", "*", &url]);
    command.args(["--oauth2-bearer", login["token"].as_str().unwrap()]);
    command.output().unwrap().status.success()
}

#[test]
fn directories_of_0_3_0_open_whole() {
    let _lock_file = extract_archive("0.3.0", ROOT);
    let mut nodes = NODES.map(|(name, options)| {
        let mut node = open_node(name);
        node.run(options);
        node
    });
    for node in &nodes {
        let paths = fs::read_dir(node.resolve_path("reports")).unwrap();
        let paths = Vec::from_iter(paths.map(|entry| entry.unwrap().path()));
        assert!(paths.len() >= 15, "{paths:?}");
        for path in paths {
            wait_for_report(node, path.file_stem().unwrap().to_str().unwrap());
        }
    }

    let [publisher, maintainer, _, listener] = &mut nodes;
    assert!(is_device_paired(maintainer) && is_device_paired(listener));
    let partial = listener.query_json(&["download", "list"]).pop().unwrap();
    assert!(partial["state"] == "paused" && partial["verified_bytes"] != 0, "{partial}");
    assert_fetchable(listener, maintainer, "tapes/long.wav");
    // Only the deposit and the mirror have these two.
    publisher.stop_process();
    maintainer.stop_process();
    assert_fetchable(listener, publisher, "radio/Интервью 1975 publisher.wav");
    assert_fetchable(listener, maintainer, "radio/listed.wav");
}

#[test]
fn backups_of_0_3_0_restore_friends_and_keys() {
    let _lock_file = extract_archive("0.3.0", ROOT);
    for (name, _) in NODES {
        let mut node = open_node(name);
        fs::remove_dir_all(node.resolve_path("data")).unwrap();
        node.expect_success(&[&["backup", "import", "backup"], PASSPHRASE_OPTIONS].concat());
        node.run(PASSPHRASE_OPTIONS);
        for command in ["friend list", "entry list", "publisher list"] {
            wait_for_report(&node, command);
        }
        if name == "publisher" {
            let key = node.expect_success(&["publisher", "key"]);
            assert_eq!(key.as_bytes(), node.read_file("key.txt"));
        }
    }
}
