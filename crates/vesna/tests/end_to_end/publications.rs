//! `publish`. The nodes' clocks are moved past the time, so that no test races against it.

use std::fs;

use serde_json::{Value, json};

use crate::backup::{export_to_new_home, import_and_run};
use crate::deposits::{get_status, search_names, start_deposit, wait_for_deposit};
use crate::editions::{get_stable_link, publish_episode, show_files};
use crate::harness::{TestNode, start_line, wait_until};

const SECOND_PATH: &str = "radio/Эфир/2.mp3";

pub(crate) fn restart_after_days(node: &mut TestNode, day_count: i32) {
    node.kill();
    node.set_clock_offset(day_count);
    node.run(&[]);
}

/// Like [`TestNode::expect_failure`], for a command that prints notices before its error.
fn expect_refusal(node: &TestNode, arguments: &[&str], expected: &str) {
    let output = node.build_command(arguments).output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(
        !output.status.success() && stderr.lines().last().unwrap().contains(expected),
        "{stderr}"
    );
}

pub(crate) fn list_offered_names(node: &TestNode) -> Vec<Value> {
    node.query_json(&["share", "files"]).iter().map(|file| file["name"].clone()).collect()
}

pub(crate) fn count_listed_files(node: &TestNode) -> Value {
    node.query_json(&["collection", "list"])[0]["file_count"].clone()
}

pub(crate) fn list_stages(node: &TestNode) -> Vec<Value> {
    node.query_json(&["publish", "--list"]).iter().map(|row| row["stage"].clone()).collect()
}

/// Returns an MP3 file with an ID3v2.3 tag that has `comment` and a cover with the bytes `picture`.
fn create_tagged_episode(number: u8, comment: &str, picture: &[u8]) -> Vec<u8> {
    let create_frame = |id: &[u8], body: Vec<u8>| {
        [id, &(body.len() as u32).to_be_bytes(), &[0, 0], &body].concat()
    };
    let frames = [
        create_frame(b"COMM", [b"\0eng\0", comment.as_bytes()].concat()),
        create_frame(b"APIC", [b"\0image/jpeg\0\x03\0\xff\xd8\xff\xe0", picture].concat()),
    ]
    .concat();
    let size = [0, 0, (frames.len() >> 7) as u8, (frames.len() & 127) as u8];
    let audio = [&[0xff, 0xfb, 0x90, 0][..], &[number; 413]].concat().repeat(4);
    [&b"ID3\x03\0\0"[..], &size, &frames, &audio].concat()
}

#[test]
fn time_is_read_in_the_users_zone_or_refused() {
    let [publisher, _friend] = start_line();
    publish_episode(&publisher, "1.mp3");
    publisher.write_file(SECOND_PATH, b"second");
    for (time, zone, expected) in [
        ("tomorrow 18:00", "No/Such_Zone", "the local time zone is unknown"),
        ("15.01", "UTC", "is not a time"),
        ("tonight 9:30", "UTC", "is not a time"),
        ("через 1,5 часа", "UTC", "is not a time"),
    ] {
        let mut command = publisher.build_command(&["publish", SECOND_PATH, "--at", time]);
        let stderr = String::from_utf8(command.env("TZ", zone).output().unwrap().stderr).unwrap();
        assert!(stderr.contains(expected), "{time}: {stderr}");
    }
    assert!(list_stages(&publisher).is_empty());

    // This database has one zone, as a system may lack the former names of some.
    publisher.write_file("zones/UTC", &fs::read("/usr/share/zoneinfo/UTC").unwrap());
    let mut command =
        publisher.build_command(&["publish", SECOND_PATH, "--at", "23:00 Europe/Kiev"]);
    let output = command.env("TZDIR", publisher.resolve_path("zones")).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(text.contains(" 23:00 Europe/Kiev (UTC+0"), "{text}");
}

#[test]
fn no_command_offers_a_file_before_its_time() {
    let [mut publisher, mut listener] = start_line();
    let link = get_stable_link(&publish_episode(&publisher, "1.mp3"));
    publisher.write_file(SECOND_PATH, b"second");
    let mut command = publisher.build_command(&["publish", SECOND_PATH, "--at", "tomorrow", "6pm"]);
    let stdout = String::from_utf8(command.env("TZ", "<+05>-5").output().unwrap().stdout).unwrap();
    assert!(stdout.contains(" 18:00 UTC+05:00. This node must run then."), "{stdout}");

    publisher.write_file("radio/copy.mp3", b"second");
    publisher.expect_success(&["share", "add", "radio", "--auto", "--flagged"]);
    expect_refusal(&publisher, &["share", "add", SECOND_PATH], "waiting for its time");
    expect_refusal(&publisher, &["share", "accept", "radio/copy.mp3"], "waiting for its time");
    publisher.expect_success(&["collection", "create", "radio/Эфир"]);
    publisher.write_file(SECOND_PATH, b"edited");
    publisher.expect_success(&["collection", "create", "radio/Эфир"]);
    wait_until(|| list_stages(&publisher) == ["changed"]);
    publisher.write_file(SECOND_PATH, b"second");
    publisher.expect_success(&["share", "accept"]);
    assert_eq!(list_offered_names(&publisher), ["1.mp3"]);
    assert_eq!(count_listed_files(&publisher), 1);

    publisher.write_file("radio/Эфир/draft.txt", b"draft");
    restart_after_days(&mut listener, 3);
    restart_after_days(&mut publisher, 3);
    wait_until(|| list_stages(&publisher).is_empty());
    assert_eq!(count_listed_files(&publisher), 2);
    restart_after_days(&mut publisher, 0);
    restart_after_days(&mut listener, 0);
    listener.wait_for_friends();
    assert_eq!(show_files(&listener, &link), ["2.mp3", "1.mp3"]);
}

#[test]
fn withdrawal_cancels_a_publication_and_an_edit_is_not_published() {
    let [mut publisher, mut friend] = start_line();
    publish_episode(&publisher, "1.mp3");
    publisher.expect_failure(&["publish", "radio/Эфир/1.mp3", "--at", "in 2h"], "accepted already");
    for name in ["2.mp3", "3.mp3", "4.mp3"] {
        let path = format!("radio/Эфир/{name}");
        publisher.write_file(&path, name.as_bytes());
        publisher.expect_success(&["publish", &path, "--at", "in 2h"]);
    }
    publisher.write_file("radio/Эфир/pending.mp3", b"pending");
    publisher.write_file("radio/Эфир/3.mp3", b"edited");
    publisher.expect_success(&["share", "remove", SECOND_PATH]);
    publisher.expect_success(&["share", "remove", "radio/Эфир/4.mp3"]);
    publisher.expect_success(&["publish", "radio/Эфир/4.mp3", "--at", "in 3h"]);
    assert_eq!(list_offered_names(&publisher), ["1.mp3"]);
    restart_after_days(&mut friend, 1);
    restart_after_days(&mut publisher, 1);
    wait_until(|| list_stages(&publisher) == ["changed"]);
    assert_eq!(list_offered_names(&publisher), ["1.mp3", "4.mp3"]);
    assert_eq!(count_listed_files(&publisher), 2);
}

#[test]
fn accepted_metadata_is_remembered_for_its_programme_only() {
    let publisher = TestNode::start();
    fs::create_dir(publisher.resolve_path("radio")).unwrap();
    publisher.expect_success(&["share", "add", "radio"]);
    let long_comment = "a".repeat(400);
    let write_episode = |path: &str, number, comment: &str, picture: &[u8]| {
        publisher.write_file(path, &create_tagged_episode(number, comment, picture));
    };
    write_episode("radio/news/1.mp3", 1, &long_comment, b"logo");
    publisher.expect_failure(&["publish", "radio/news/1.mp3"], "give --title");
    let arguments = ["publish", "radio/news/1.mp3", "--title", "News"];
    publisher.expect_failure(&arguments, "…\", picture; nothing was published");
    assert!(list_offered_names(&publisher).is_empty());
    publisher.expect_success(&[&arguments[..], &["--flagged"]].concat());

    write_episode("radio/news/2.mp3", 2, &long_comment, b"logo");
    let stdout = publisher.expect_success(&["publish", "radio/news/2.mp3"]);
    assert_eq!(stdout, "Listeners of \"News\" can get it now.\n");
    write_episode("radio/news/3.mp3", 3, &long_comment, b"face");
    publisher.expect_failure(&["publish", "radio/news/3.mp3"], "programme: picture;");
    write_episode("radio/news/3.mp3", 3, &format!("{long_comment} by Anna"), b"logo");
    publisher.expect_failure(&["publish", "radio/news/3.mp3"], "programme: comment");
    write_episode("radio/other/1.mp3", 4, &long_comment, b"logo");
    publisher.expect_failure(&["publish", "radio/other/1.mp3", "--title", "Other"], "new to its");
    assert_eq!(count_listed_files(&publisher), 2);

    publisher.write_file("outside.mp3", b"outside");
    publisher.expect_failure(&["publish", "outside.mp3"], "not a file in a shared directory");
    publisher.expect_failure(&["publish", "radio/news/3.mp3", "--at", "soon"], "is not a time");
    let arguments = ["publish", "radio/other/1.mp3", "--title", "News", "--flagged"];
    publisher.expect_failure(&arguments, "has this title");
    assert_eq!(list_offered_names(&publisher), ["1.mp3", "2.mp3"]);
}

#[test]
fn renamed_directory_with_a_hidden_name_is_not_published() {
    let publisher = TestNode::start();
    publish_episode(&publisher, "1.mp3");
    publisher.write_file("radio/Эфир/guests/Anna/a.mp3", b"a");
    publisher.expect_success(&["share", "add", "radio/Эфир/guests", "--no-directory-names"]);
    let [old, new] =
        ["guests", "moved"].map(|name| publisher.resolve_path("radio/Эфир").join(name));
    fs::rename(old, new).unwrap();
    publisher.write_file("radio/Эфир/moved/Anna/b.mp3", b"b");
    wait_until(|| list_offered_names(&publisher) == ["1.mp3"]);
    publisher
        .expect_failure(&["publish", "radio/Эфир/moved/Anna/b.mp3"], "hides its directory names");
    assert!(list_stages(&publisher).is_empty());
    assert_eq!(count_listed_files(&publisher), 1);
}

#[test]
fn custodian_releases_a_file_at_its_time_while_the_publisher_is_offline() {
    let [mut publisher, mut custodian, mut listener] = start_line();
    let link = get_stable_link(&publish_episode(&publisher, "1.mp3"));
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 0]);
    publisher.expect_success(&["deposit", "schedule", "--daily", "12:00"]);
    publisher.write_file(SECOND_PATH, b"second");
    let report = publisher.query_json(&["publish", SECOND_PATH, "--at", "in 3 days"]).remove(0);
    assert_eq!(report["available_unix_s"], report["release_unix_s"]);
    assert_eq!((&report["stable_link"], &report["stage"]), (&json!(link), &json!("signed")));
    wait_for_deposit(&publisher, "complete", [0, 2, 2, 0]);
    assert!(publisher.expect_success(&["deposit", "status"]).contains("1 file, released only at"));
    expect_refusal(&publisher, &["deposit", "stop"], "not to be public yet");
    publisher.expect_failure(&["collection", "export", &link, "."], "not to be public yet");

    // The command releases only the other file.
    publisher.share_file("Эфир first.mp3", b"first");
    wait_for_deposit(&publisher, "complete", [0, 3, 2, 0]);
    publisher.expect_success(&["deposit", "release"]);
    wait_for_deposit(&publisher, "complete", [0, 2, 3, 0]);
    publisher.kill();
    restart_after_days(&mut listener, 4);
    restart_after_days(&mut custodian, 4);
    listener.wait_for_friends();
    wait_until(|| search_names(&listener).contains(&"2.mp3".into()));
    assert_eq!(show_files(&listener, &link), ["2.mp3", "1.mp3"]);
}

#[test]
fn wrong_clock_of_the_publisher_publishes_nothing_early() {
    let [mut publisher, mut friend] = start_line();
    publish_episode(&publisher, "1.mp3");
    publisher.write_file(SECOND_PATH, b"second");
    publisher.expect_success(&["publish", SECOND_PATH, "--at", "in 2h"]);
    restart_after_days(&mut publisher, 400);
    friend.wait_for_friends();
    wait_until(|| list_stages(&publisher) == ["unconfirmed"]);
    publisher.expect_success(&["collection", "create", "radio/Эфир"]);
    assert_eq!(list_offered_names(&publisher), ["1.mp3"]);

    // This clock is now a day behind the friend's.
    publisher.kill();
    restart_after_days(&mut friend, 1);
    restart_after_days(&mut publisher, 0);
    publisher.wait_for_friends();
    expect_refusal(&publisher, &["publish", SECOND_PATH, "--at", "in 2h"], "your friends' clocks");
    assert_eq!(list_offered_names(&publisher), ["1.mp3"]);
}

#[test]
fn later_time_needs_a_clock_that_a_friend_confirms() {
    let [mut publisher, mut friend] = start_line();
    publish_episode(&publisher, "1.mp3");
    publisher.write_file(SECOND_PATH, b"second");
    let arguments = ["publish", SECOND_PATH, "--at", "in 3 days"];
    friend.kill();
    restart_after_days(&mut publisher, 0);
    expect_refusal(&publisher, &arguments, "needs an online friend");

    // The time has not passed by the friend's clock, but is a day earlier than it is meant.
    restart_after_days(&mut friend, 1);
    publisher.wait_for_friends();
    expect_refusal(&publisher, &arguments, "behind your friends' clocks");
    assert!(list_stages(&publisher).is_empty());

    restart_after_days(&mut publisher, 1);
    publisher.wait_for_friends();
    publisher.expect_success(&arguments);
    assert_eq!(list_offered_names(&publisher), ["1.mp3"]);
}

#[test]
fn restored_node_blocks_a_waiting_file_until_a_command_names_it() {
    let [mut publisher, _friend] = start_line();
    publish_episode(&publisher, "1.mp3");
    publisher.write_file(SECOND_PATH, b"second");
    publisher.expect_success(&["publish", SECOND_PATH, "--at", "in 2h"]);
    let mut restored = export_to_new_home(&publisher);
    publisher.kill();
    import_and_run(&mut restored);
    restored.write_file(SECOND_PATH, b"second");
    restored.write_file("radio/Эфир/1.mp3", b"1.mp3");
    restored.expect_success(&["share", "add", "radio"]);
    restored.expect_success(&["collection", "create", "radio/Эфир", "--sign"]);
    assert_eq!(list_offered_names(&restored), ["1.mp3"]);
    assert_eq!(list_stages(&restored), ["restored"]);
    restored.expect_success(&["publish", SECOND_PATH, "--at", "now"]);
    assert_eq!(count_listed_files(&restored), 2);
}

#[test]
fn custodian_keeps_a_time_that_is_newer_than_the_restored_backup() {
    let [mut publisher, custodian, listener] = start_line();
    let link = get_stable_link(&publish_episode(&publisher, "1.mp3"));
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 0]);
    let mut restored = export_to_new_home(&publisher);
    publisher.write_file(SECOND_PATH, b"second");
    publisher.expect_success(&["publish", SECOND_PATH, "--at", "in 3 days"]);
    wait_for_deposit(&publisher, "complete", [0, 2, 2, 0]);
    publisher.kill();

    import_and_run(&mut restored);
    restored.write_file("radio/Эфир/1.mp3", b"1.mp3");
    restored.write_file(SECOND_PATH, b"second");
    restored.expect_success(&["share", "add", "radio"]);
    restored.expect_success(&["collection", "create", "radio/Эфир", "--sign"]);
    restored.expect_success(&["friend", "restore", "--direct", "next"]);
    wait_until(|| get_status(&restored)["own"]["state"] == "complete");
    expect_refusal(&restored, &["deposit", "stop"], "not to be public yet");
    // The release of this file shows that the custodian has handled the command.
    restored.share_file("Эфир 3.mp3", b"marker");
    wait_until(|| {
        restored.build_command(&["deposit", "release", "--yes"]).output().unwrap();
        search_names(&listener).contains(&"Эфир 3.mp3".into())
    });
    assert_eq!(search_names(&listener), ["1.mp3", "Эфир 3.mp3", "Эфир.vesna-collection"]);
    assert_eq!(show_files(&listener, &link), ["1.mp3"]);
}

#[test]
fn file_that_its_share_has_accepted_is_reported_as_public() {
    let [publisher, _friend] = start_line();
    publish_episode(&publisher, "1.mp3");
    publisher.expect_success(&["share", "add", "radio", "--auto"]);
    publisher.write_file(SECOND_PATH, b"second");
    wait_until(|| list_offered_names(&publisher).len() == 2);
    let arguments = ["publish", SECOND_PATH, "--at", "in 2h"];
    publisher.expect_failure(&arguments, "is public already");
    publisher.expect_success(&["share", "remove", SECOND_PATH]);
    let stderr = publisher.build_command(&arguments).output().unwrap().stderr;
    assert!(String::from_utf8(stderr).unwrap().contains("Give the share --no-auto"));
    assert_eq!(list_offered_names(&publisher), ["1.mp3"]);
}

#[test]
fn deposit_does_not_end_while_an_absent_file_waits_for_its_time() {
    let [publisher, _custodian] = start_line();
    publish_episode(&publisher, "1.mp3");
    publisher.expect_success(&["deposit", "request", "next"]);
    publisher.write_file(SECOND_PATH, b"second");
    publisher.expect_success(&["publish", SECOND_PATH, "--at", "in 2h"]);
    fs::remove_file(publisher.resolve_path(SECOND_PATH)).unwrap();
    wait_until(|| list_stages(&publisher) == ["changed"]);
    expect_refusal(&publisher, &["deposit", "stop"], "not to be public yet");
    publisher.expect_success(&["share", "remove", SECOND_PATH]);
    publisher.expect_success(&["deposit", "stop"]);
}
