//! The `entry` commands, and what the other commands say without an entry.

use serde_json::json;

use crate::harness::{TestNode, start_line, wait_until};

#[test]
fn entries_are_listed_removed_and_added() {
    let [first, node, _last] = &start_line();
    let hash = first.share_file("interview.mp3", b"abc");
    assert_eq!(node.query_json(&["status"])[0]["online_entry_count"], 2);
    wait_until(|| node.expect_success(&["entry", "list"]).contains("active"));
    let entries = node.query_json(&["entry", "list"]);
    assert_eq!([&entries[0]["name"], &entries[1]["name"]], ["next", "previous"]);

    node.expect_success(&["entry", "remove", "next"]);
    node.expect_failure(&["entry", "remove", "next"], "not an entry");
    for arguments in
        [&["entry", "remove", "previous"][..], &["search", "interview", "--timeout", "0.1"]]
    {
        let stderr =
            String::from_utf8(node.build_command(arguments).output().unwrap().stderr).unwrap();
        assert!(
            stderr.contains("No entry friend is online") && stderr.contains("entry add"),
            "{stderr}"
        );
    }

    node.expect_success(&["entry", "add", "next"]);
    node.expect_success(&["get", &hash]);
    assert!(node.expect_success(&["entry", "list"]).starts_with("next  active   unverified"));
    let number = node.query_json(&["friend", "list"])[0]["safety_number"].clone();
    node.expect_success(&["friend", "verify", "next", number.as_str().unwrap()]);
    assert!(node.expect_success(&["entry", "list"]).starts_with("next  active   verified"));
}

#[cfg(unix)]
#[test]
fn friends_of_the_first_release_become_unverified_entries() {
    let mut fixture = crate::upgrade::Fixture::extract();
    fixture.run();
    for node in [&fixture.plain, &fixture.encrypted] {
        let entries = node.query_json(&["entry", "list"]);
        assert_eq!((entries.len(), &entries[0]["is_verified"]), (1, &false.into()));
        assert_eq!(node.query_json(&["status"])[0]["entry_vacancy_count"], 1);
    }
}

#[test]
fn faster_unverified_friend_carries_nothing_while_a_verified_entry_is_online() {
    let [mut verified, node, _unverified] = start_line();
    verified.kill();
    let config = String::from_utf8(verified.read_file("data/config.toml")).unwrap();
    let config = config.replace("upload_limit_kbit = 0", "upload_limit_kbit = 2000");
    verified.write_file("data/config.toml", config.as_bytes());
    verified.run(&[]);
    wait_until(|| {
        node.query_json(&["friend", "list"])[1]["uplink_kbit"]
            .as_u64()
            .is_some_and(|kbit| kbit <= 2600)
    });
    verify_friend(&node, "previous", &[]);
    let status = node.query_json(&["status"]).remove(0);
    assert_eq!(status["active_entry"], "previous");
    assert_eq!(status["fallback_entries"], json!(["next"]));

    verified.expect_success(&["stop"]);
    wait_until(|| node.query_json(&["status"])[0]["active_entry"] == "next");
    verified.run(&[]);
    wait_until(|| node.query_json(&["status"])[0]["active_entry"] == "previous");
}

#[test]
fn verifying_changes_only_that_entry_and_only_on_request() {
    let [_previous, node, _next] = &start_line();
    let third = TestNode::start();
    let code = node.expect_success(&["friend", "invite", "third"]);
    third.expect_success(&["friend", "accept", "node", code.trim()]);
    node.wait_for_friends();
    for (name, options, expected) in [
        ("third", &[][..], &["next", "previous"][..]),
        ("third", &["--entry"], &["next", "previous", "third"]),
        ("next", &["--no-entry"], &["previous", "third"]),
    ] {
        verify_friend(node, name, options);
        let entries = node.query_json(&["entry", "list"]);
        assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry["name"].clone())), expected);
    }
    assert_eq!(node.query_json(&["status"])[0]["is_partitioned"], false);
}

fn verify_friend(node: &TestNode, name: &str, options: &[&str]) {
    let friends = node.query_json(&["friend", "list"]);
    let friend = friends.iter().find(|friend| friend["name"] == name).unwrap();
    let arguments = ["friend", "verify", name, friend["safety_number"].as_str().unwrap()];
    node.expect_success(&[&arguments, options].concat());
}

#[test]
fn status_promises_default_entries_only_while_a_new_friend_becomes_one() {
    let is_promised = |node: &TestNode| node.expect_success(&["status"]).contains("first two");
    assert!(is_promised(&TestNode::start()));
    let [node, _friend] = start_line();
    node.expect_success(&["entry", "remove", "next"]);
    node.expect_success(&["friend", "remove", "next"]);
    assert!(!is_promised(&node));
}

#[cfg(target_os = "linux")]
#[test]
fn node_with_a_wrong_clock_finds_files_through_a_leaf_entry() {
    let [holder, _relay, mut searcher, _leaf] = start_line();
    holder.share_file("Interview.mp3", b"interview");
    searcher.expect_success(&["entry", "remove", "previous"]);
    searcher.search_first_line(&["interview"]);
    searcher.stop_process();
    searcher.set_clock_offset(400);
    searcher.run(&[]);
    searcher.wait_for_friends();
    let outcomes = [(); 3].map(|()| !searcher.query_json(&["search", "interview"]).is_empty());
    assert_eq!(outcomes, [true; 3], "a wrong clock finds nothing through a leaf entry");
}

#[test]
fn entry_with_a_download_limit_gives_way_to_one_without() {
    let [mut limited, node, mut other] = start_line();
    other.stop_process();
    limited.stop_process();
    let config = String::from_utf8(limited.read_file("data/config.toml")).unwrap();
    let config = config.replace("download_limit_kbit = 0", "download_limit_kbit = 500");
    limited.write_file("data/config.toml", config.as_bytes());
    limited.run(&[]);
    wait_until(|| node.query_json(&["status"])[0]["active_entry"] == "previous");
    wait_until(|| node.query_json(&["friend", "list"])[1]["uplink_kbit"] == 500);
    other.run(&[]);
    wait_until(|| node.query_json(&["status"])[0]["active_entry"] == "next");
}

#[test]
fn get_gives_up_while_no_entry_is_online() {
    let [listener, mut holder] = start_line();
    let hash = holder.share_file("interview.mp3", b"interview");
    holder.stop_process();
    let mut command = listener.build_command(&["get", &hash]);
    let mut process = command.stderr(std::process::Stdio::null()).spawn().unwrap();
    wait_until(|| process.try_wait().unwrap().is_some());
    assert_eq!(process.wait().unwrap().code(), Some(1));
    holder.run(&[]);
    listener.expect_success(&["get", &hash, "--wait"]);
}
