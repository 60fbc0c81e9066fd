//! What the next edition of a programme lists, and what a failed command leaves behind.

use std::fs;
use std::process::Command;

use serde_json::Value;

use crate::backup::{export_to_new_home, import_and_run};
use crate::catalogs::get_text;
use crate::deposits::{start_deposit, wait_for_deposit};
use crate::editions::{export_key, get_stable_link, import_key, publish_episode, show_files};
use crate::harness::{TestNode, start_line, wait_until};
use crate::publications::{
    count_listed_files, list_offered_names, list_stages, restart_after_days,
};

const SECOND_PATH: &str = "radio/Эфир/2.mp3";

/// Returns a node with a faulty disk and a programme whose next edition fills many pages of the database.
fn start_with_long_programme() -> TestNode {
    let mut node = TestNode::new();
    node.init(&[]);
    node.run_with_faulty_disk();
    publish_episode(&node, "1.mp3");
    for number in 1..200 {
        let name = format!("{} {number}.mp3", "evening news ".repeat(15));
        node.write_file(&format!("radio/Эфир/{name}"), name.as_bytes());
    }
    node.expect_success(&["share", "add", "radio"]);
    node
}

/// Runs `arguments` under ever higher limits on the size of the node's files, until it succeeds.
/// `read_state` must return the same after each failure, and after a restart.
fn fail_each_write(
    node: &mut TestNode,
    arguments: &[&str],
    read_state: fn(&TestNode) -> Vec<Value>,
) {
    let expected = read_state(node);
    let database_size = fs::metadata(node.resolve_path("data/state.vesna")).unwrap().len();
    for limit in [0, 8192].into_iter().chain((database_size..).step_by(40_000)) {
        let (process_id, option) = (node.get_process_id().to_string(), format!("--fsize={limit}:"));
        assert!(
            Command::new("prlimit")
                .args(["--pid", &process_id, &option])
                .status()
                .unwrap()
                .success()
        );
        let is_success = node.build_command(arguments).output().unwrap().status.success();
        if is_success {
            assert!(limit > 8192, "it succeeds at {limit} bytes");
            return node.set_writes_failing(false);
        }
        assert!(read_state(node) == expected, "the failure at {limit} bytes has changed something");
        node.kill();
        node.run_with_faulty_disk();
        node.wait_for_indexing();
        assert!(read_state(node) == expected, "the failure at {limit} bytes has stored something");
    }
}

#[test]
fn failed_publish_has_published_nothing() {
    let mut node = start_with_long_programme();
    node.write_file(SECOND_PATH, b"interview");
    fail_each_write(&mut node, &["publish", SECOND_PATH], |node| {
        [list_offered_names(node), list_stages(node), vec![count_listed_files(node)]].concat()
    });
    assert_eq!((list_offered_names(&node).len(), count_listed_files(&node)), (201, 201.into()));
}

#[test]
fn failed_redirect_keeps_the_key_and_can_be_repeated() {
    let mut node = start_with_long_programme();
    node.expect_success(&["collection", "create", "radio/Эфир"]);
    export_key(&node);
    let old_key = node.query_json(&["publisher", "key"]);
    fail_each_write(&mut node, &["publisher", "redirect"], |node| {
        let signer = node.query_json(&["collection", "list"])[0]["publisher_key"].clone();
        [node.query_json(&["publisher", "key"]), vec![signer]].concat()
    });
    let new_key = node.query_json(&["publisher", "key"]);
    assert_ne!(new_key, old_key);
    assert_eq!(node.query_json(&["collection", "list"])[0]["publisher_key"], new_key[0]["key"]);
}

#[test]
fn withdrawal_of_a_directory_or_a_copy_does_not_end_an_embargo() {
    let [publisher, _friend] = start_line();
    publish_episode(&publisher, "1.mp3");
    publisher.write_file(SECOND_PATH, b"second");
    publisher.write_file("radio/drafts/copy.mp3", b"second");
    for directory in ["radio/drafts", "radio/Эфир", "radio"] {
        publisher.expect_success(&["publish", SECOND_PATH, "--at", "in 3 days"]);
        publisher.expect_success(&["share", "remove", directory]);
        publisher.expect_success(&["share", "add", directory]);
        publisher.expect_success(&["share", "add", "radio"]);
        assert_eq!(list_offered_names(&publisher), ["1.mp3"], "after removing {directory}");
        assert!(list_stages(&publisher).is_empty());
        // The programme that a withdrawal has emptied needs its title again.
        publisher.expect_success(&[
            "collection",
            "create",
            "radio/Эфир",
            "--sign",
            "--title",
            "Эфир",
        ]);
    }
    publisher.expect_success(&["publish", SECOND_PATH]);
    assert_eq!(list_offered_names(&publisher), ["1.mp3", "2.mp3"]);
}

#[test]
fn one_recording_is_published_in_two_programmes_at_their_times() {
    let mut nodes @ [_, _] = start_line();
    publish_episode(&nodes[0], "1.mp3");
    nodes[0].share_file("Night/night.mp3", b"night");
    nodes[0].expect_success(&["collection", "create", "radio/Night", "--sign"]);
    for (path, time) in [(SECOND_PATH, "in 2h"), ("radio/Night/rerun.mp3", "in 3 days")] {
        nodes[0].write_file(path, b"interview");
        nodes[0].expect_success(&["publish", path, "--at", time]);
    }
    assert_eq!(list_stages(&nodes[0]), ["waiting", "waiting"]);
    for (day_count, waiting_count, expected) in [(1, 1, [1, 2]), (4, 0, [2, 2])] {
        nodes.iter_mut().rev().for_each(|node| restart_after_days(node, day_count));
        wait_until(|| list_stages(&nodes[0]).len() == waiting_count);
        let mut collections = nodes[0].query_json(&["collection", "list"]);
        collections.sort_by_key(|row| get_text(row, "title"));
        assert_eq!(
            Vec::from_iter(collections.iter().map(|row| &row["file_count"])),
            expected.map(Value::from).each_ref()
        );
    }
}

#[test]
fn replaced_version_returns_only_when_it_is_named_even_after_a_restore() {
    let mut publisher = TestNode::start();
    publish_episode(&publisher, "1.mp3");
    for content in ["uncut", "cut"] {
        publisher.write_file(SECOND_PATH, content.as_bytes());
        publisher.expect_success(&["collection", "create", "radio/Эфир"]);
    }
    publisher.write_file("radio/old/2.mp3", b"uncut");
    publisher.expect_success(&["share", "add", "radio"]);
    assert_eq!(list_offered_names(&publisher), ["1.mp3", "2.mp3"]);

    let mut restored = export_to_new_home(&publisher);
    publisher.kill();
    import_and_run(&mut restored);
    restored.write_file("radio/Эфир/1.mp3", b"1.mp3");
    restored.write_file(SECOND_PATH, b"uncut");
    restored.expect_success(&["share", "add", "radio"]);
    assert_eq!(list_offered_names(&restored), ["1.mp3"]);
    restored.expect_success(&["share", "add", SECOND_PATH]);
    assert_eq!(list_offered_names(&restored), ["1.mp3", "2.mp3"]);
}

#[test]
fn edition_keeps_the_episodes_that_the_node_cannot_read_now() {
    let publisher = TestNode::start();
    publisher.write_file("radio/Эфир/archive/0.mp3", b"0");
    publisher.expect_success(&["share", "add", "radio"]);
    publisher.expect_success(&["share", "add", "radio/Эфир/archive", "--no-auto"]);
    publish_episode(&publisher, "1.mp3");
    publisher.unplug_disk("radio/Эфир/archive", "unplugged");
    wait_until(|| list_offered_names(&publisher) == ["1.mp3"]);
    publisher.write_file(SECOND_PATH, b"second");
    publisher.expect_success(&["publish", SECOND_PATH]);
    assert_eq!(count_listed_files(&publisher), 3);
    assert_eq!(publish_episode(&publisher, "3.mp3")["file_count"], 4);
}

#[test]
fn edition_keeps_a_pinned_episode_and_drops_a_deleted_one() {
    let [publisher, custodian, listener] = start_line();
    for name in ["deleted.mp3", "kept.mp3"] {
        publish_episode(&publisher, name);
    }
    let link = get_stable_link(&publish_episode(&publisher, "pinned.mp3"));
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 4, 0]);
    publisher.expect_success(&["deposit", "pin", &blake3::hash(b"pinned.mp3").to_string()]);
    for name in ["deleted.mp3", "pinned.mp3"] {
        fs::remove_file(publisher.resolve_path("radio/Эфир").join(name)).unwrap();
    }
    wait_until(|| list_offered_names(&publisher) == ["kept.mp3"]);
    publisher.write_file(SECOND_PATH, b"second");
    publisher.expect_success(&["publish", SECOND_PATH, "--at", "now"]);
    assert_eq!(count_listed_files(&publisher), 3);
    // The custodian withholds the previous edition, which names the deleted file.
    wait_until(|| {
        let output = listener.build_command(&["collection", "show", &link]).output().unwrap();
        String::from_utf8(output.stdout).unwrap().contains("2.mp3")
    });
    assert!(show_files(&listener, &link).contains(&"pinned.mp3".to_owned()));
}

#[test]
fn recovered_programme_is_signed_again_by_a_withdrawal_a_redirect_and_publish() {
    let [mut first_node, recovered, listener] = start_line();
    for name in ["1.mp3", "2.mp3"] {
        publish_episode(&first_node, name);
    }
    let link = get_stable_link(&publish_episode(&first_node, "Ivan Petrov.mp3"));
    import_key(&recovered, &export_key(&first_node));
    fs::create_dir(recovered.resolve_path("radio")).unwrap();
    recovered.expect_success(&["get", &link, "--output", "radio"]);
    first_node.kill();
    recovered.expect_success(&["share", "add", "radio", "--downloads"]);

    recovered.expect_success(&["share", "remove", "radio/Эфир/Ivan Petrov.mp3"]);
    assert_eq!(count_listed_files(&recovered), 2);
    recovered.expect_success(&["publisher", "redirect"]);
    recovered.write_file("radio/Эфир/3.mp3", b"third");
    recovered.expect_success(&["publish", "radio/Эфир/3.mp3"]);
    let mut names = show_files(&listener, &link);
    names.sort();
    assert_eq!(names, ["1.mp3", "2.mp3", "3.mp3"]);
}

#[test]
fn moved_share_continues_its_stable_link_before_a_scan_has_noticed_the_move() {
    let publisher = TestNode::start();
    publisher.write_file("disk/radio/news/1.mp3", b"first");
    publisher.expect_success(&["share", "add", "disk/radio"]);
    let create_collection = |path| {
        publisher.query_json(&["collection", "create", path, "--sign", "--title", "News"]).remove(0)
    };
    let link = get_stable_link(&create_collection("disk/radio/news"));
    fs::rename(publisher.resolve_path("disk"), publisher.resolve_path("larger")).unwrap();
    publisher.expect_success(&["share", "add", "larger/radio"]);
    assert_eq!(get_stable_link(&create_collection("larger/radio/news")), link);
}

#[test]
fn time_with_a_full_date_needs_no_online_friend() {
    let publisher = TestNode::start();
    publish_episode(&publisher, "1.mp3");
    publisher.write_file(SECOND_PATH, b"second");
    let time = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(72);
    publisher.expect_success(&[
        "publish",
        SECOND_PATH,
        "--at",
        &time.strftime("%F %R UTC").to_string(),
    ]);
    assert_eq!(list_stages(&publisher), ["waiting"]);
    assert_eq!(list_offered_names(&publisher), ["1.mp3"]);
}

#[test]
fn imported_key_of_another_publisher_signs_no_episode() {
    let mut nodes @ [_, _] = start_line();
    let signer = publish_episode(&nodes[0], "1.mp3")["publisher_key"].clone();
    publish_episode(&nodes[1], "other.mp3");
    let [own_path, other_path] = nodes.each_ref().map(export_key);
    let import_key = |node: &TestNode, path: &str| {
        let options = ["--replace", "--key-passphrase-file", "passphrase"];
        node.expect_success(&[&["publisher", "import", path], &options[..]].concat());
    };
    nodes[0].write_file(SECOND_PATH, b"second");
    nodes[0].expect_success(&["publish", SECOND_PATH, "--at", "in 2h"]);
    import_key(&nodes[0], &other_path);
    nodes.iter_mut().rev().for_each(|node| restart_after_days(node, 1));
    wait_until(|| {
        list_stages(&nodes[0]) != ["waiting"] && list_stages(&nodes[0]) != ["unconfirmed"]
    });
    nodes[0].expect_failure(&["publish", SECOND_PATH], "signed with another key");
    assert_eq!(nodes[0].query_json(&["collection", "list"])[0]["publisher_key"], signer);

    import_key(&nodes[0], &own_path);
    nodes[0].expect_success(&["publish", SECOND_PATH]);
    assert_eq!(count_listed_files(&nodes[0]), 2);
}

#[test]
fn link_has_the_working_key_once_the_root_key_is_revoked() {
    let [publisher, listener] = start_line();
    publish_episode(&publisher, "1.mp3");
    export_key(&publisher);
    publisher.expect_success(&["publisher", "revoke", "--root", "--output", "revocation"]);
    publisher.expect_success(&["publisher", "redirect"]);
    publisher.expect_success(&["publisher", "revoke", "--from", "revocation", "--yes"]);
    let link = get_stable_link(&publish_episode(&publisher, "2.mp3"));
    assert_eq!(show_files(&listener, &link).len(), 2);
}

#[test]
#[should_panic(expected = "the episode waits for the friend's clock")]
fn known_issue_slow_clock_of_a_sole_friend_delays_an_episode() {
    let [mut publisher, _friend] = start_line();
    publish_episode(&publisher, "1.mp3");
    publisher.write_file(SECOND_PATH, b"second");
    publisher.expect_success(&["publish", SECOND_PATH, "--at", "in 2h"]);
    // A day passes, and the friend's clock stays behind.
    restart_after_days(&mut publisher, 1);
    publisher.wait_for_friends();
    publisher.wait_for_indexing();
    assert!(list_stages(&publisher) != ["unconfirmed"], "the episode waits for the friend's clock");
}

#[test]
fn collection_with_a_refused_title_has_accepted_no_file() {
    let node = TestNode::start();
    node.share_file("a/1.mp3", b"1");
    node.share_file("b/2.mp3", b"2");
    node.expect_success(&["collection", "create", "radio/a", "--sign", "--title", "News"]);
    node.write_file("radio/b/3.mp3", b"3");
    for title in ["News", &"long".repeat(100)] {
        let arguments = ["collection", "create", "radio/b", "--sign", "--title", title];
        assert_eq!(node.build_command(&arguments).output().unwrap().status.code(), Some(1));
        assert_eq!(node.query_json(&["status"])[0]["shared_file_count"], 2);
    }
    node.expect_success(&["collection", "create", "radio/b", "--sign", "--title", "Talks"]);
    assert_eq!(node.query_json(&["status"])[0]["shared_file_count"], 3);
}

#[test]
fn collection_with_a_hidden_subdirectory_of_pending_files_has_accepted_no_file() {
    let node = TestNode::start();
    node.write_file("radio/1.mp3", b"1");
    node.write_file("radio/withdrawn.mp3", b"withdrawn");
    node.expect_success(&["share", "add", "radio", "--no-directory-names"]);
    node.expect_success(&["share", "remove", "radio/withdrawn.mp3"]);
    node.write_file("radio/2.mp3", b"2");
    node.write_file("radio/Ivanov/3.mp3", b"3");
    let arguments = ["collection", "create", "radio", "--sign", "--title", "News"];
    assert_eq!(node.build_command(&arguments).output().unwrap().status.code(), Some(1));
    assert_eq!(node.query_json(&["status"])[0]["shared_file_count"], 1);

    // A file that the command would not accept is no reason to refuse it.
    node.write_file("radio/Ivanov/3.mp3", b"withdrawn");
    node.build_command(&arguments).output().unwrap();
    assert_eq!(node.query_json(&["collection", "list"])[0]["file_count"], 2);
}

#[test]
fn collection_whose_edition_cannot_be_stored_has_accepted_no_file() {
    let node = TestNode::start();
    node.share_file("1.mp3", b"1");
    let arguments = ["collection", "create", "radio", "--sign", "--title", "News"];
    let first_serial = node.query_json(&arguments)[0]["serial"].as_u64().unwrap();
    node.write_file("radio/2.mp3", b"2");
    // The serial is stored through this temporary file, while the database goes on working.
    let temporary_path = node.resolve_path("data/publishers.new.vesna");
    std::fs::create_dir(&temporary_path).unwrap();
    assert_eq!(node.build_command(&arguments).output().unwrap().status.code(), Some(1));
    assert_eq!(node.query_json(&["status"])[0]["shared_file_count"], 1);

    std::fs::remove_dir(temporary_path).unwrap();
    let edition = node.query_json(&arguments).remove(0);
    assert_eq!(edition["file_count"], 2, "{edition}");
    assert!(edition["serial"].as_u64() > Some(first_serial));
}
