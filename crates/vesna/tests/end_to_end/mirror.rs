use serde_json::Value;

use crate::harness::{TestNode, wait_until};

pub(crate) fn get_mirror_status(node: &TestNode) -> Value {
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
