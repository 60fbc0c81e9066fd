//! A collection, its link and its key outlast every command that does not name them.

use std::fs;

use serde_json::Value;

use crate::download_identity::read_directory;
use crate::editions::{KEY_OPTIONS, capture_offers, get_stable_link, publish_episode, show_files};
use crate::harness::{TestNode, start_line, wait_until};
use crate::withdrawals::{append_tag, rename_path, replace_file};

fn list_states(node: &TestNode) -> Vec<Value> {
    node.query_json(&["collection", "list"]).iter().map(|row| row["state"].clone()).collect()
}

/// Returns whether the stored collections have `name` in their hexadecimal contents.
fn has_stored_name(node: &TestNode, name: &str) -> bool {
    Value::from(capture_offers(node)).to_string().contains(&hex::encode(name))
}

#[test]
fn withdrawal_keeps_the_stable_link_online_without_the_file() {
    let [listener, mut publisher] = start_line();
    publish_episode(&publisher, "1.mp3");
    let link = get_stable_link(&publish_episode(&publisher, "samizdat.mp3"));
    publisher.write_file("radio/Эфир/unlisted.mp3", b"unlisted");
    let mut command = publisher.build_command(&["share", "remove", "radio/Эфир/samizdat.mp3"]);
    let notices = String::from_utf8(command.output().unwrap().stderr).unwrap();
    assert!(notices.contains("stable link now opens") && notices.contains("mirrors"), "{notices}");
    assert!(!has_stored_name(&publisher, "samizdat"));
    publisher.kill();
    publisher.run(&[]);
    publisher.wait_for_friends();
    assert_eq!(show_files(&listener, &link), ["1.mp3"]);

    publisher.expect_success(&["share", "add", "radio/Эфир/samizdat.mp3"]);
    let collection = publisher.query_json(&["collection", "list"]).remove(0);
    assert_eq!(collection["state"], "offered");
    assert_eq!([&collection["file_count"], &collection["unlisted_count"]], [1, 1]);
    assert_eq!(publish_episode(&publisher, "2.mp3")["file_count"], 4);
}

#[test]
fn withdrawing_the_path_of_a_deleted_or_edited_file_takes_it_out_of_the_list() {
    for is_deleted in [true, false] {
        let (node, path) = (TestNode::start(), "radio/Эфир/samizdat.mp3");
        publish_episode(&node, "samizdat.mp3");
        publish_episode(&node, "2.mp3");
        if is_deleted {
            fs::remove_file(node.resolve_path(path)).unwrap();
        } else {
            replace_file(&node, path);
        }
        node.expect_success(&["share", "add", "radio"]);
        let listed = node.query_json(&["collection", "list"]).remove(0);
        assert_eq!(listed["cause"], if is_deleted { "file_missing" } else { "file_changed" });
        node.expect_success(&["share", "remove", path]);
        assert_eq!(list_states(&node), ["offered"], "{is_deleted}");
        assert!(!has_stored_name(&node, "samizdat"));
    }
}

#[test]
fn withdrawing_the_old_name_of_a_renamed_file_takes_that_out_of_the_list() {
    let node = TestNode::start();
    publish_episode(&node, "samizdat.mp3");
    publish_episode(&node, "2.mp3");
    rename_path(&node, "radio/Эфир/samizdat.mp3", "radio/Эфир/1.mp3");
    node.expect_success(&["share", "accept"]);
    node.expect_success(&["share", "remove", "radio/Эфир/samizdat.mp3"]);
    assert!(!has_stored_name(&node, "samizdat"));
    assert_eq!(node.query_json(&["share", "files"]).len(), 2);
}

#[test]
fn collection_says_why_it_is_offline_and_continues_under_its_link() {
    for path in ["radio", "radio/Эфир"] {
        let node = TestNode::start();
        let link = get_stable_link(&publish_episode(&node, "samizdat.mp3"));
        node.expect_success(&["share", "remove", path]);
        assert!(!has_stored_name(&node, "samizdat"));
        node.expect_success(&["share", "add", path]);
        assert!(node.expect_success(&["status"]).contains("a withdrawal has ended its list"));
        let edition = node.query_json(&["collection", "create", "radio/Эфир", "--title", "Эфир"]);
        assert_eq!(
            (get_stable_link(&edition[0]), list_states(&node)),
            (link, vec!["offered".into()])
        );
    }
}

#[test]
fn collection_of_a_renamed_directory_says_so_and_continues_in_the_new_one() {
    let node = TestNode::start();
    let link = get_stable_link(&publish_episode(&node, "1.mp3"));
    node.share_file("song.mp3", b"song");
    rename_path(&node, "radio/Эфир", "radio/Вечер");
    wait_until(|| list_states(&node) == ["suspended"]);
    assert!(node.expect_success(&["status"]).contains("its directory is renamed"));
    node.expect_success(&["collection", "create", "radio/Вечер", "--sign", "--title", "Эфир"]);
    assert_eq!(list_states(&node), ["offered"]);
    assert_eq!(get_stable_link(&node.query_json(&["collection", "list"])[0]), link);
}

#[test]
fn withdrawal_signs_nothing_with_a_redirected_key() {
    let [node, successor] = [TestNode::start(), TestNode::start()];
    publish_episode(&node, "1.mp3");
    publish_episode(&node, "samizdat.mp3");
    let key = publish_episode(&successor, "1.mp3")["publisher_key"].take();
    node.expect_success(&["publisher", "redirect", key.as_str().unwrap()]);
    node.expect_success(&["share", "remove", "radio/Эфир/samizdat.mp3"]);
    assert_eq!(node.query_json(&["collection", "list"])[0]["cause"], "list_withdrawn");
    assert!(!has_stored_name(&node, "samizdat"));
}

#[test]
#[cfg(target_os = "linux")]
fn list_is_offline_until_a_full_disk_allows_its_next_edition() {
    let mut node = TestNode::new();
    node.init(&[]);
    node.run_with_faulty_disk();
    publish_episode(&node, "1.mp3");
    publish_episode(&node, "samizdat.mp3");
    node.set_writes_failing(true);
    let _ = node.build_command(&["share", "remove", "radio/Эфир/samizdat.mp3"]).output().unwrap();
    let collection = node.query_json(&["collection", "list"]).remove(0);
    assert_eq!([&collection["state"], &collection["cause"]], ["outdated", "file_withdrawn"]);
    node.set_writes_failing(false);
    wait_until(|| list_states(&node) == ["offered"]);
    assert!(!has_stored_name(&node, "samizdat"));
}

#[test]
fn editing_a_file_whose_withdrawal_was_undone_leaves_its_collection_offered() {
    let (node, path) = (TestNode::start(), "radio/Эфир/1.mp3");
    publish_episode(&node, "0.mp3");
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
fn other_files_at_a_reused_path_continue_a_collection_only_with_its_title() {
    let node = TestNode::start();
    let edition = publish_episode(&node, "samizdat.mp3");
    node.expect_success(&["share", "remove", "radio"]);
    wait_until(|| !has_stored_name(&node, "samizdat"));
    fs::remove_file(node.resolve_path("radio/Эфир/samizdat.mp3")).unwrap();
    node.share_file("Эфир/unrelated.mp3", b"unrelated");
    let create = ["collection", "create", "radio/Эфир"];
    node.expect_failure(&create, "until its files were withdrawn");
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
fn link_to_a_held_file_is_copied_without_a_fetch() {
    let [listener, mut author] = start_line();
    let hash = listener.share_file("held.mp3", b"held");
    author.stop_process();
    listener.expect_success(&["get", &hash, "--output", "copy.mp3"]);
    assert_eq!(listener.read_file("copy.mp3"), b"held");
}

#[test]
fn unsigned_update_is_saved_with_the_files_of_the_earlier_list() {
    let [listener, author] = &start_line();
    let fetch_update = |name: &str| {
        author.share_file(name, name.as_bytes());
        let link = author.expect_success(&["collection", "create", "radio", "--title", "List"]);
        listener.query_json(&["get", link.trim()]).remove(0)
    };
    let first_path = fetch_update("1.mp3")["path"].take();
    assert_eq!(fetch_update("2.mp3")["path"], first_path);
}

#[test]
fn collection_does_not_show_which_of_its_files_a_search_has_found() {
    let [listener, author] = &start_line();
    let members = [1, 2, 3].map(|number| {
        let name = format!("Сахаров {number}.mp3");
        author.share_file(&name, &[number]);
        crate::series::create_member(&name, &[number])
    });
    // The ticket for a list that is shared as a plain file opens none of its members.
    let link = crate::series::share_listing(author, "List", &members);
    listener.expect_success(&["search", "Сахаров"]);
    listener.expect_success(&["get", link.trim()]);
    let counters = &listener.query_json(&["status"])[0]["counters"];
    let locator_count = counters["own_locator_count"].as_u64().unwrap();
    assert!(locator_count >= 4, "{locator_count} locators for the list and its 3 files");
}

#[test]
fn unsigned_update_moves_no_file() {
    let [listener, author] = &start_line();
    let fetch_list = || {
        author.expect_success(&["share", "add", "radio"]);
        let link = author.expect_success(&["collection", "create", "radio", "--title", "List"]);
        read_directory(listener.expect_success(&["get", link.trim()]).trim_end())
    };
    for name in ["common", "changed", "dropped", "renamed"] {
        author.write_file(&format!("radio/{name}.mp3"), name.as_bytes());
    }
    let first_files = fetch_list();
    assert_eq!(first_files.len(), 4);
    author.write_file("radio/changed.mp3", b"other");
    fs::remove_file(author.resolve_path("radio/dropped.mp3")).unwrap();
    rename_path(author, "radio/renamed.mp3", "radio/new name.mp3");
    let files = fetch_list();
    assert!(
        first_files.iter().all(|(name, content)| files.get(name) == Some(content)),
        "{files:?}"
    );
    assert_eq!(files["changed (2).mp3"], "other");
}
