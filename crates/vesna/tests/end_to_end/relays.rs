//! Relays keep nothing about a search or a route, in memory or on disk.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::thread;

use vesna_proto::ContentHash;

use crate::harness::{TestNode, generate_content, start_line, wait_until};

fn get_counter(node: &TestNode, name: &str) -> u64 {
    node.query_json(&["status"])[0]["counters"][name].as_u64().unwrap()
}

/// Kills every relay, starts it again, rotates its key, and waits for its links.
fn restart_and_rotate(relays: &mut [TestNode]) {
    relays.iter_mut().for_each(TestNode::kill);
    thread::scope(|scope| {
        for relay in relays {
            scope.spawn(|| {
                relay.run(&[]);
                relay.expect_success(&["rotate-key"]);
                relay.wait_for_friends();
            });
        }
    });
}

#[test]
fn route_outlives_a_crash_and_a_rotation_of_every_relay() {
    let mut nodes: [TestNode; 8] = start_line();
    let content = generate_content(50_000);
    let hash = nodes[7].share_file("interview.mp3", &content);
    let mut command = nodes[0].build_command(&["search", "--timeout", "30", "interview"]);
    let mut search = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    assert!(BufReader::new(search.stdout.take().unwrap()).lines().next().is_some());
    search.kill().unwrap();
    search.wait().unwrap();

    restart_and_rotate(&mut nodes[1..7]);
    nodes.iter().for_each(TestNode::wait_for_friends);
    nodes[0].expect_success(&["get", &hash, "--output", "recording.mp3"]);
    assert!(nodes[0].read_file("recording.mp3") == content);
    assert_eq!(get_counter(&nodes[0], "own_locator_count"), 0, "the download found a new route");
}

fn read_tree(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = BTreeMap::new();
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        match path.is_dir() {
            true => files.extend(read_tree(&path)),
            false => files.extend([(path.clone(), fs::read(path).unwrap())]),
        }
    }
    files
}

#[track_caller]
fn assert_absent(node: &TestNode, paths: &[&str], secrets: &[&[u8]]) {
    for (path, content) in paths.iter().flat_map(|path| read_tree(&node.resolve_path(path))) {
        for secret in secrets {
            let is_present = content.windows(secret.len()).any(|window| window == *secret);
            assert!(!is_present, "{path:?} holds {:?}", String::from_utf8_lossy(secret));
        }
    }
}

#[test]
fn default_log_has_no_online_times_of_friends() {
    let [mut node, mut friend] = start_line();
    node.stop_process();
    node.run_with_stderr(&["--log-level", "info"], File::create(node.resolve_path("log")).unwrap());
    node.wait_for_friends();
    let read_log = || String::from_utf8(node.read_file("log")).unwrap();
    wait_until(|| read_log().contains("the node is running"));
    let expected = read_log();
    friend.stop_process();
    wait_until(|| node.query_json(&["friend", "list"])[0]["online"] == false);
    friend.run(&[]);
    node.wait_for_friends();
    assert_eq!(read_log(), expected);
}

#[test]
fn disks_and_trace_logs_hold_nothing_about_searches_and_relayed_downloads() {
    let mut nodes: [TestNode; 3] = start_line();
    let content = generate_content(300_000);
    let hash = nodes[2].share_file("forbidden broadcast.mp3", &content);
    let mut trees_before = Vec::new();
    for node in &mut nodes {
        node.stop_process();
        trees_before.push(read_tree(&node.resolve_path("data")));
        node.write_file("logs/trace.log", b"");
        let log = File::create(node.resolve_path("logs/trace.log")).unwrap();
        node.run_with_stderr(&["--log-level", "trace"], log);
    }
    nodes.iter().for_each(TestNode::wait_for_friends);
    nodes[0].expect_success(&["search", "--timeout", "1", "unmatchedword"]);
    nodes[0].search_first_line(&["forbidden"]);
    nodes[0].expect_success(&["get", &hash]);
    assert!(get_counter(&nodes[1], "relayed_bytes") > content.len() as u64);
    let ports = nodes.each_ref().map(|node| {
        let listen = node.query_json(&["status"])[0]["listen"].as_str().unwrap().to_owned();
        format!(":{}", listen.rsplit(':').next().unwrap())
    });
    nodes.iter_mut().for_each(TestNode::stop_process);

    let binary_hash: ContentHash = hash.parse().unwrap();
    let file_secrets = [
        &b"forbidden"[..],
        &hash.as_bytes()[..12],
        &binary_hash.0[..8],
        &binary_hash.to_locator().0[..8],
        &content[..16],
    ];
    assert_absent(&nodes[1], &["data"], &file_secrets);
    for node in &nodes {
        assert_absent(node, &["data", "logs"], &[b"unmatchedword"]);
        assert_absent(node, &["logs"], &file_secrets);
        assert_absent(node, &["logs"], &ports.each_ref().map(String::as_bytes));
        assert_absent(node, &["logs"], &[b"127.0.0.1", b"previous"]);

        // Routes and circuits are opaque, so look for their shape: a long token or a byte array.
        let log = String::from_utf8(node.read_file("logs/trace.log")).unwrap();
        assert!(log.contains("DEBUG") && log.lines().count() < 20, "{log}");
        assert!(log.split([' ', '=', '\n']).all(|token| token.len() < 32) && !log.contains('['));
    }

    // Whatever their encoding, records would have to take space. The key file gains a key at most.
    let get_lens = |tree: &BTreeMap<PathBuf, Vec<u8>>| -> Vec<(PathBuf, usize)> {
        tree.iter().map(|(path, content)| (path.clone(), content.len())).collect()
    };
    let lens_before = get_lens(&trees_before[1]);
    let lens_after = get_lens(&read_tree(&nodes[1].resolve_path("data")));
    assert_eq!(lens_before.len(), lens_after.len(), "{lens_before:?} {lens_after:?}");
    for (before, after) in lens_before.iter().zip(&lens_after) {
        assert!(before.0 == after.0 && after.1 < before.1 + 100, "{before:?} {after:?}");
    }
}
