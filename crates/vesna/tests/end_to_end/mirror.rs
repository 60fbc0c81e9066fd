use serde_json::Value;

use crate::harness::{TestNode, generate_content, start_line, wait_until};

fn get_mirror_status(node: &TestNode) -> Value {
    node.query_json(&["mirror", "status"]).remove(0)
}

#[test]
fn mirror_is_off_until_it_has_a_quota_and_keeps_that_across_a_restart() {
    let mut node = TestNode::start();
    assert!(node.expect_success(&["mirror", "status"]).contains("off"));
    node.expect_failure(&["mirror", "quota", "-1"], "gigabytes from 0");
    node.expect_success(&["mirror", "quota", "0,5"]);
    node.kill();
    node.run(&[]);
    wait_until(|| get_mirror_status(&node)["is_loading"] == false);
    assert_eq!(get_mirror_status(&node)["quota_bytes"], 500_000_000);
    assert!(node.expect_success(&["mirror", "quota", "0"]).contains("off"));
}

#[test]
fn mirror_serves_a_recording_after_its_holder_is_gone() {
    let [mut holder, mut mirror, mut downloader] = start_line();
    let content = generate_content(1_000_000);
    let hash = holder.share_file("Evening edition.mp3", &content);
    mirror.expect_success(&["mirror", "quota", "0.1"]);
    wait_until(|| get_mirror_status(&mirror)["copy_count"] == 1);
    wait_until(|| holder.query_json(&["share", "files"])[0]["copy_count"] == 2);
    assert_eq!(mirror.query_json(&["status"])[0]["shared_file_count"], 0);
    assert!(mirror.query_json(&["download", "list"]).is_empty());

    holder.kill();
    // The holder was one of the mirror's entries, and its link takes some seconds to time out.
    wait_until(|| mirror.query_json(&["status"])[0]["online_friend_count"] == 1);
    assert!(downloader.search_first_line(&["evening"]).contains("Evening edition.mp3"));
    downloader.expect_success(&["get", &hash, "--output", "fetched.mp3"]);
    assert!(downloader.read_file("fetched.mp3") == content);

    downloader.kill();
    mirror.expect_success(&["get", &hash, "--output", "own.mp3"]);
    assert!(mirror.read_file("own.mp3") == content);

    mirror.expect_success(&["wipe", "--yes"]);
    mirror.expect_clean_exit();
    assert!(!mirror.resolve_path("data/mirror").exists());
}
