//! The main job, set up and driven by the command line alone.

use std::fs;
use std::process::Stdio;

use serde_json::Value;

use crate::harness::{TestNode, generate_content, start_line, wait_until};

#[test]
fn file_is_found_and_fetched_across_seven_hops() {
    let [first, _, _, _, _, _, _, last] = &start_line();
    let (name, content) = ("Интервью с Ивановым.mp3", generate_content(1_000_001));
    let hash = last.share_file(name, &content);

    let hit: Value =
        serde_json::from_str(&first.search_first_line(&["--json", "ИНТЕРВЬЮ"])).unwrap();
    assert_eq!([&hit["hash"], &hit["name"]], [&hash, name]);
    assert_eq!(hit["size"], content.len());

    let stdout = first.expect_success(&["get", &hash]);
    let expected_path = first.resolve_path("data/downloads").join(name);
    assert_eq!(stdout, format!("{}\n", expected_path.display()));
    assert!(fs::read(expected_path).unwrap() == content);
}

#[test]
fn empty_file_is_fetched_by_link_without_a_search() {
    let [downloader, _, source] = &start_line();
    let hash = source.share_file("silence.wav", b"");
    downloader.expect_success(&["get", &format!("vesna:{hash}"), "--output", "new/"]);
    assert_eq!(downloader.read_file("new/silence.wav"), b"");
}

#[test]
fn get_fails_on_a_node_without_friends() {
    TestNode::start().expect_failure(&["get", &"ab".repeat(32)], "no friends");
}

#[test]
fn existing_files_are_never_overwritten() {
    let [downloader, source] = &start_line();
    let hash = source.share_file("news.mp3", b"theirs");
    downloader.write_file("out/news.mp3", b"mine");

    downloader.expect_failure(&["get", &hash, "--output", "out/news.mp3"], "exists");
    let path = downloader.expect_success(&["get", &hash, "--output", "out"]);
    assert_eq!(downloader.read_file(path.trim_end()), b"theirs");
    downloader.expect_success(&["get", &hash, "--output", "out/copy.mp3"]);
    assert_eq!(downloader.read_file("out/copy.mp3"), b"theirs");
    assert_eq!(downloader.read_file("out/news.mp3"), b"mine");
}

#[cfg(unix)]
#[test]
fn names_from_the_network_cannot_control_the_terminal() {
    let [downloader, source] = &start_line();
    let hash = source.share_file("alarm \x1b[2J\u{9b}\n\u{202e}3pm.exe", b"content");
    let search_line = downloader.search_first_line(&["alarm"]);
    assert!(search_line.ends_with("3pm.exe"), "{search_line:?}");
    for stdout in [
        search_line,
        downloader.expect_success(&["get", &hash]),
        downloader.expect_success(&["download", "list"]),
        downloader.expect_success(&["download", "list", "--json"]),
    ] {
        assert!(stdout.contains("alarm"), "{stdout:?}");
        assert!(!stdout.trim_end().contains(['\x1b', '\u{9b}', '\n', '\u{202e}']), "{stdout:?}");
    }
}

#[test]
fn download_resumes_after_a_crash() {
    let [mut downloader, mut source] = start_line();
    let content = generate_content(3_000_000);
    let hash = source.share_file("long.mp3", &content);
    // The limit keeps the download running until the downloader is killed.
    let restart_source = |source: &mut TestNode, limit_kbit: u32| {
        let config = String::from_utf8(source.read_file("data/config.toml")).unwrap();
        let listen = config.lines().find(|line| line.starts_with("listen")).unwrap();
        let config = format!("{listen}\nupload_limit_kbit = {limit_kbit}");
        source.kill();
        source.write_file("data/config.toml", config.as_bytes());
        source.run(&[]);
        source.wait_for_friends();
    };
    restart_source(&mut source, 400);

    let arguments = ["get", &hash, "--output", "long.mp3"];
    let mut get = downloader.build_command(&arguments).stderr(Stdio::null()).spawn().unwrap();
    wait_until(|| {
        let downloads = downloader.query_json(&["download", "list"]);
        downloads.first().is_some_and(|download| download["verified_bytes"] != 0)
    });
    downloader.kill();
    assert_eq!(get.wait().unwrap().code(), Some(1));
    assert!(!downloader.resolve_path("long.mp3").exists());

    downloader.run(&[]);
    restart_source(&mut source, 0);
    downloader.expect_success(&arguments);
    assert!(downloader.read_file("long.mp3") == content);
}

#[test]
fn download_can_be_paused_resumed_and_cancelled() {
    let [node, _friend] = &start_line();
    let mut get = node.build_command(&["get", &"ab".repeat(32)]);
    let get = get.stderr(Stdio::piped()).spawn().unwrap();
    wait_until(|| !node.query_json(&["download", "list"]).is_empty());
    let id = node.query_json(&["download", "list"])[0]["id"].to_string();

    assert_eq!(node.query_json(&["download", "pause", &id])[0]["state"], "paused");
    let output = get.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8(output.stderr).unwrap().contains("paused"));

    assert_eq!(node.query_json(&["download", "resume", &id])[0]["state"], "running");
    node.expect_success(&["download", "cancel", &id]);
    assert_eq!(node.expect_success(&["download", "list"]), "");
    node.expect_failure(&["download", "pause", &id], &id);
}
