//! A collection, its link and its key outlast every command that does not name them.

use std::fs;

use serde_json::Value;

use crate::editions::{KEY_OPTIONS, get_stable_link, publish_episode};
use crate::harness::{TestNode, start_line, wait_until};
use crate::withdrawals::{append_tag, rename_path, replace_file};

fn list_states(node: &TestNode) -> Vec<Value> {
    node.query_json(&["collection", "list"]).iter().map(|row| row["state"].clone()).collect()
}

/// Returns whether the stored collections have `name` in their hexadecimal contents.
fn has_stored_name(node: &TestNode, name: &str) -> bool {
    String::from_utf8_lossy(&node.read_file("data/collections.vesna")).contains(&hex::encode(name))
}

#[test]
fn collection_returns_when_a_withdrawal_is_undone() {
    let mut node = TestNode::start();
    publish_episode(&node, "samizdat.mp3");
    let edition = publish_episode(&node, "2.mp3");
    for (path, state) in
        [("radio", "suspended"), ("radio/Эфир", "suspended"), ("radio/Эфир/2.mp3", "outdated")]
    {
        node.expect_success(&["share", "remove", path]);
        wait_until(|| !has_stored_name(&node, "samizdat"));
        node.stop_process();
        node.run(&[]);
        assert_eq!(list_states(&node), [state], "{path}");
        node.expect_success(&["share", "add", path]);
        assert_eq!(node.query_json(&["collection", "list"]), std::slice::from_ref(&edition));
    }
}

#[test]
fn withdrawing_a_renamed_and_edited_file_makes_its_collection_outdated() {
    for is_scanned in [true, false] {
        let (node, path) = (TestNode::start(), "radio/Эфир/renamed.mp3");
        publish_episode(&node, "samizdat.mp3");
        publish_episode(&node, "2.mp3");
        rename_path(&node, "radio/Эфир/samizdat.mp3", path);
        append_tag(&node, path);
        if is_scanned {
            node.expect_success(&["share", "add", "radio"]);
            replace_file(&node, path);
            node.expect_success(&["share", "add", "radio"]);
        }
        node.expect_success(&["share", "remove", path]);
        assert_eq!(list_states(&node), ["outdated"], "{is_scanned}");
        wait_until(|| !has_stored_name(&node, "samizdat"));
        if is_scanned {
            assert_eq!(publish_episode(&node, "samizdat.mp3")["state"], "offered");
        }
    }
}

#[test]
fn editing_a_file_whose_withdrawal_was_undone_leaves_its_collection_offered() {
    let (node, path) = (TestNode::start(), "radio/Эфир/1.mp3");
    publish_episode(&node, "1.mp3");
    node.expect_success(&["share", "remove", path]);
    node.expect_success(&["share", "add", path]);
    publish_episode(&node, "2.mp3");
    append_tag(&node, path);
    node.expect_success(&["share", "add", "radio"]);
    assert_eq!(list_states(&node), ["incomplete"]);
}

#[test]
fn next_edition_is_not_offered_after_each_episode_was_withdrawn() {
    let [publisher, listener] = &start_line();
    let link = get_stable_link(&publish_episode(publisher, "1.mp3"));
    let directory = listener.expect_success(&["get", &link]).trim().to_owned();
    listener.expect_success(&["share", "add", &directory]);
    listener.expect_success(&["share", "remove", &format!("{directory}/1.mp3")]);
    publish_episode(publisher, "2.mp3");
    listener.expect_success(&["get", &link]);
    listener.expect_success(&["share", "add", &directory]);
    assert_eq!(listener.query_json(&["share", "files"]), [Value::Null; 0]);
}

#[test]
fn collection_does_not_return_under_a_redirected_key() {
    for path in ["radio", "radio/Эфир/2.mp3"] {
        let node = TestNode::start();
        publish_episode(&node, "samizdat.mp3");
        let link = get_stable_link(&publish_episode(&node, "2.mp3"));
        node.write_file("passphrase", b"five random words");
        node.expect_success(&[&["publisher", "export", "key"][..], &KEY_OPTIONS[..]].concat());
        node.expect_success(&["share", "remove", path]);
        wait_until(|| !has_stored_name(&node, "samizdat"));
        node.expect_success(&["publisher", "redirect"]);
        node.expect_success(&["share", "add", path]);
        assert_eq!(list_states(&node), ["outdated"], "{path}");
        let edition = node.query_json(&["collection", "create", "radio/Эфир"]).remove(0);
        assert_eq!(get_stable_link(&edition), link);
        assert_eq!(edition["edition_status"], "current");
    }
}

#[test]
fn other_files_at_a_reused_path_continue_a_collection_only_with_its_title() {
    let node = TestNode::start();
    let edition = publish_episode(&node, "samizdat.mp3");
    node.expect_success(&["share", "remove", "radio"]);
    wait_until(|| !has_stored_name(&node, "samizdat"));
    fs::remove_file(node.resolve_path("radio/Эфир/samizdat.mp3")).unwrap();
    node.share_file("Эфир/unrelated.mp3", b"unrelated");
    let create = ["collection", "create", "radio/Эфир"];
    node.expect_failure(&create, "shared again with other files");
    let title = ["--title", edition["title"].as_str().unwrap()];
    let next_edition = node.query_json(&[&create[..], &title].concat()).remove(0);
    assert_eq!(get_stable_link(&next_edition), get_stable_link(&edition));
    node.expect_success(&create);
}

#[test]
fn collection_is_not_offered_once_its_directory_names_are_hidden() {
    let node = TestNode::start();
    publish_episode(&node, "Anna/1.mp3");
    node.expect_success(&["share", "add", "radio", "--no-directory-names"]);
    assert_eq!(list_states(&node), ["outdated"]);
}

#[test]
fn signed_collection_gets_another_title_only_after_its_removal() {
    let node = TestNode::start();
    let link = get_stable_link(&publish_episode(&node, "1.mp3"));
    let create = ["collection", "create", "radio/Эфир", "--title", "эфир"];
    node.expect_failure(&create, "would end the stable link");
    assert_eq!(get_stable_link(&node.query_json(&["collection", "list"])[0]), link);
    node.expect_success(&["collection", "remove", "radio/Эфир"]);
    node.expect_success(&create);
}

#[test]
fn nightly_command_fails_if_the_episode_is_a_download() {
    let [publisher, reporter] = &start_line();
    let hash = reporter.share_file("report.mp3", b"report");
    publish_episode(publisher, "1.mp3");
    let saved_path = publisher.expect_success(&["get", &hash]);
    fs::copy(saved_path.trim(), publisher.resolve_path("radio/Эфир/2.mp3")).unwrap();
    let create = ["collection", "create", "radio/Эфир"];
    let output = publisher.build_command(&create).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("2.mp3\" is not in the collection"));
    publisher.expect_success(&["share", "add", "radio/Эфир/2.mp3"]);
    assert_eq!(publisher.query_json(&create)[0]["file_count"], 2);
}

#[test]
fn passphrase_does_not_make_the_next_serial_show_the_time() {
    const DAY_MS: u64 = 86_400_000;
    let mut node = TestNode::start();
    publish_episode(&node, "1.mp3");
    node.stop_process();
    node.write_file("secret", b"five random words for the node");
    node.expect_success(&["passphrase", "--new-passphrase-file", "secret"]);
    node.run(&["--passphrase-file", "secret"]);
    let serial = publish_episode(&node, "2.mp3")["serial"].as_u64().unwrap();
    assert!(serial % DAY_MS <= 1, "the serial shows the time: {serial}");
}

#[test]
#[cfg(target_os = "linux")]
fn redirect_erases_no_key_whose_export_has_failed() {
    let node = TestNode::start();
    publish_episode(&node, "1.mp3");
    node.write_file("passphrase", b"five random words");
    let mut export = std::process::Command::new("sh");
    export.args(["-c", r#"trap '' XFSZ; ulimit -f 0; exec "$0" --data-dir data "$@""#]);
    export.arg(crate::harness::get_binary_path()).args(["publisher", "export", "key"]);
    let output = export.args(KEY_OPTIONS).current_dir(node.resolve_path("")).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("cannot write"), "{output:?}");
    node.expect_failure(&["publisher", "redirect"], "publisher export");
}

#[test]
#[should_panic(
    expected = "known issue: a link to a held file is not fetched, which shows possession"
)]
fn known_issue_author_of_a_link_learns_that_the_node_holds_the_file() {
    let [listener, mut author] = start_line();
    let hash = listener.share_file("held.mp3", b"held");
    author.stop_process();
    listener.expect_success(&["get", &hash, "--output", "copy.mp3"]);
    let is_copied = listener.resolve_path("copy.mp3").exists();
    assert!(
        !is_copied,
        "known issue: a link to a held file is not fetched, which shows possession"
    );
}

#[test]
#[should_panic(expected = "known issue: an unsigned update shows that the earlier one was opened")]
fn known_issue_author_of_an_unsigned_update_learns_that_the_earlier_one_was_opened() {
    let [listener, author] = &start_line();
    let fetch_update = |name: &str| {
        author.share_file(name, name.as_bytes());
        let link = author.expect_success(&["collection", "create", "radio", "--title", "List"]);
        listener.query_json(&["get", link.trim()]).remove(0)
    };
    let first_path = fetch_update("1.mp3")["path"].take();
    // The update takes over the first file, so its author sees no request for that.
    let is_taken_over = fetch_update("2.mp3")["path"] == first_path;
    assert!(
        !is_taken_over,
        "known issue: an unsigned update shows that the earlier one was opened"
    );
}

#[test]
fn collection_does_not_show_which_of_its_files_a_search_has_found() {
    let [listener, author] = &start_line();
    for number in 1..=3 {
        author.share_file(&format!("Сахаров {number}.mp3"), &[number]);
    }
    let link = author.expect_success(&["collection", "create", "radio", "--title", "List"]);
    listener.expect_success(&["search", "Сахаров"]);
    listener.expect_success(&["get", link.trim()]);
    let counters = &listener.query_json(&["status"])[0]["counters"];
    let locator_count = counters["own_locator_count"].as_u64().unwrap();
    assert!(locator_count >= 4, "{locator_count} locators for the list and its 3 files");
}
