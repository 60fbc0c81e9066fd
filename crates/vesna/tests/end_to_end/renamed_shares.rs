//! A rename publishes nothing, and does not weaken a later withdrawal.

use crate::harness::{TestNode, wait_until};
use crate::pending::wait_for_omission;
use crate::privacy::list_public_names;
use crate::withdrawals::rename_path;

#[test]
fn renamed_inner_share_is_pending_and_publishes_no_hidden_name() {
    let node = TestNode::start();
    node.write_file("radio/guests/Ivan/talk.mp3", b"talk");
    node.write_file("radio/guests/phones.txt", b"numbers");
    node.write_file("radio/song.mp3", b"song");
    node.expect_success(&["share", "add", "radio/guests", "--no-directory-names"]);
    node.expect_success(&["share", "add", "radio", "--all-files"]);
    rename_path(&node, "radio/guests", "radio/former");
    wait_for_omission(&node, "radio/former/Ivan/talk.mp3", "pending");
    assert_eq!(list_public_names(&node), ["/song.mp3"]);
    node.expect_success(&[
        "share",
        "add",
        "radio/former",
        "--no-directory-names",
        "--recordings-only",
    ]);
    assert_eq!(list_public_names(&node), ["/talk.mp3", "/song.mp3"]);
}

#[test]
fn withdrawal_directly_after_a_rename_reports_its_copy() {
    let node = TestNode::start();
    node.write_file("radio/copy.mp3", b"memo");
    node.share_file("1.mp3", b"memo");
    rename_path(&node, "radio/1.mp3", "radio/private.mp3");
    let removal = node.query_json(&["share", "remove", "radio/private.mp3"]).remove(0);
    assert_eq!(removal["withdrawn_copy_count"], 1);
    assert_eq!(list_public_names(&node), [""; 0]);
    wait_until(|| node.expect_success(&["share", "omitted"]).contains("copy.mp3"));
}
