//! What the user is told when the node cannot connect.

use crate::harness::{TestNode, start_line, wait_until};

#[test]
fn used_up_quota_is_named_as_the_cause() {
    let [mut node, _friend] = start_line();
    node.expect_success(&["stop"]);
    let config = String::from_utf8(node.read_file("data/config.toml")).unwrap();
    let config = config.replace("monthly_quota_gb = 0", "monthly_quota_gb = 0.000001 #");
    node.write_file("data/config.toml", config.as_bytes());
    node.run(&[]);
    assert_eq!(node.query_json(&["status"])[0]["quota_state"], "exhausted");
    let stderr = node.build_command(&["search", "interview"]).output().unwrap().stderr;
    assert!(String::from_utf8(stderr).unwrap().contains("raise `monthly_quota_gb`"));
}

#[test]
#[should_panic(expected = "known issue: the month's count fell")]
fn known_issue_restart_on_a_full_disk_forgets_traffic() {
    let [mut node, source] = start_line();
    let get_month_bytes =
        |node: &TestNode| node.query_json(&["status"])[0]["month_bytes"].as_u64().unwrap();
    let hash = node.share_file("interview.mp3", &vec![7; 4_000_000]);
    node.stop_process();
    node.run_with_faulty_disk();
    node.wait_for_indexing();
    node.wait_for_friends();
    node.set_writes_failing(true);
    source.expect_success(&["get", &hash]);
    wait_until(|| get_month_bytes(&node) >= 4_000_000);
    node.expect_success(&["stop"]);
    node.wait_for_exit();
    node.run(&[]);
    assert!(get_month_bytes(&node) >= 4_000_000, "known issue: the month's count fell");
}

#[test]
fn revoked_invite_is_named_as_a_possible_cause() {
    let (inviter, acceptor) = (TestNode::start(), TestNode::start());
    let code = inviter.expect_success(&["friend", "invite", "Boris"]);
    inviter.expect_success(&["friend", "remove", "Boris"]);
    acceptor.expect_success(&["friend", "accept", "Anna", code.trim()]);
    wait_until(|| acceptor.query_json(&["friend", "list"])[0]["problem"] == "inviter_unreachable");
    assert!(acceptor.expect_success(&["friend", "list"]).contains("revoked"));
}
