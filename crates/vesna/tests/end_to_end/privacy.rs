//! Nothing private is published, whatever happens to it after the user's choice.

use std::fs;
use std::process::Stdio;

use serde_json::{Value, json};

use crate::deposits::{start_deposit, wait_for_deposit};
use crate::downloads::{connect_client, list_downloads};
use crate::harness::{TestNode, WAIT_TIMEOUT, generate_content, start_line, wait_until};

pub(crate) const TAGGED_MP3: &[u8] =
    include_bytes!("../../../vesna-store/tests/samples/disclosures/full.mp3");

/// Returns the directories and the names under which `node` offers files.
pub(crate) fn list_public_names(node: &TestNode) -> Vec<String> {
    let files = node.query_json(&["share", "files"]);
    (files.iter().filter(|file| file["offer"]["kind"] == "by_name"))
        .map(|file| ["directory", "name"].map(|field| file[field].as_str().unwrap()).join("/"))
        .collect()
}

fn share_without_memo(node: &TestNode, options: &[&str]) -> String {
    node.write_file("radio/1991/episode.mp3", b"episode");
    node.write_file("radio/1991/memo.mp3", b"memo");
    let arguments =
        [&["share", "add", "radio", "--exclude", "radio/1991/memo.mp3"], options].concat();
    let output = node.build_command(&arguments).output().unwrap();
    assert!(output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn memo_stays_left_out_in_a_copy_of_its_directory() {
    let node = TestNode::start();
    share_without_memo(&node, &[]);
    for name in ["episode.mp3", "memo.mp3"] {
        node.write_file(
            &format!("radio/copy/{name}"),
            &node.read_file(&format!("radio/1991/{name}")),
        );
    }
    fs::remove_dir_all(node.resolve_path("radio/1991")).unwrap();
    node.expect_success(&["share", "add", "radio"]);
    assert_eq!(list_public_names(&node), ["copy/episode.mp3"]);
}

#[test]
fn memo_stays_left_out_after_two_minutes_in_the_trash() {
    let node = TestNode::start();
    node.write_file("radio/other.mp3", b"other");
    share_without_memo(&node, &[]);
    let [directory, trash] = ["radio/1991", "trash"].map(|path| node.resolve_path(path));
    fs::rename(&directory, &trash).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(120));
    fs::rename(&trash, &directory).unwrap();
    node.expect_success(&["share", "add", "radio"]);
    assert_eq!(list_public_names(&node), ["1991/episode.mp3", "/other.mp3"]);
}

#[test]
fn share_that_is_stopped_and_added_again_has_the_earlier_choices() {
    let node = TestNode::start();
    share_without_memo(&node, &["--no-directory-names"]);
    node.expect_success(&["share", "remove", "radio"]);
    node.expect_success(&["share", "add", "radio"]);
    assert_eq!(list_public_names(&node), ["/episode.mp3"]);
}

#[test]
fn identical_copy_is_left_out_with_the_memo_and_the_user_is_told() {
    let node = TestNode::start();
    node.write_file("radio/backup/voice 7.mp3", b"memo");
    let notices = share_without_memo(&node, &[]);
    assert_eq!(list_public_names(&node), ["1991/episode.mp3"]);
    assert!(notices.contains("voice 7.mp3"), "{notices}");
}

#[test]
fn new_recording_with_a_location_is_reported_and_waits_for_acceptance() {
    let node = TestNode::start();
    share_without_memo(&node, &[]);
    node.write_file("radio/kitchen.mp3", TAGGED_MP3);
    let is_reported = || node.expect_success(&["status"]).contains("flagged for a location");
    wait_until(|| is_reported() || list_public_names(&node).len() == 2);
    assert_eq!(list_public_names(&node), ["1991/episode.mp3"]);
    assert!(node.expect_success(&["share", "preview", "radio"]).contains("+55.7558"));
    node.expect_success(&["share", "accept", "radio"]);
    assert_eq!(list_public_names(&node), ["1991/episode.mp3"]);
    node.expect_success(&["share", "accept", "radio/kitchen.mp3"]);
    assert_eq!(list_public_names(&node), ["1991/episode.mp3", "/kitchen.mp3"]);
}

/// Starts to fetch a collection of 40 files into the share `radio`, and calls `interrupt`.
fn check_collection_in_a_share(interrupt: impl FnOnce(&mut TestNode)) {
    let [mut node, source] = start_line();
    for number in 0..40 {
        source.write_file(&format!("series/{number}.mp3"), &generate_content(300_000 + number));
    }
    source.expect_success(&["share", "add", "series"]);
    let link = source.expect_success(&["collection", "create", "series", "--title", "Series"]);
    share_without_memo(&node, &[]);
    let arguments = ["get", link.trim(), "--output", "radio/"];
    let mut command = node.build_command(&arguments);
    let mut process = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    interrupt(&mut node);
    process.wait().unwrap();
    node.expect_success(&arguments);

    node.expect_success(&["share", "add", "radio"]);
    assert_eq!(list_public_names(&node), ["1991/episode.mp3"]);
    let create = ["collection", "create", "radio", "--title", "Own", "--sign"];
    assert_eq!(node.build_command(&create).output().unwrap().status.code(), Some(1));
    assert_eq!(node.query_json(&["collection", "list"])[0]["file_count"], 1);
    node.expect_success(&["share", "add", "radio/Series"]);
    assert_eq!(list_public_names(&node).len(), 41);
}

#[test]
fn repeated_share_add_publishes_no_download() {
    check_collection_in_a_share(|_| {});
}

#[test]
fn kill_as_a_download_appears_in_a_share_publishes_nothing() {
    check_collection_in_a_share(|node| {
        let directory = node.resolve_path("radio/Series");
        let count_files = || fs::read_dir(&directory).map_or(0, Iterator::count);
        for _ in 0..4 {
            let (file_count, started_at) = (count_files(), std::time::Instant::now());
            // A pause would miss the moment after the rename.
            while file_count < 40 && count_files() == file_count {
                let is_in_time = started_at.elapsed() < WAIT_TIMEOUT;
                assert!(is_in_time, "{}", node.expect_success(&["download", "list"]));
            }
            node.kill();
            node.run(&[]);
            node.wait_for_indexing();
            assert_eq!(list_public_names(node), ["1991/episode.mp3"]);
        }
    });
}

#[cfg(target_os = "linux")]
#[test]
fn withdrawal_takes_effect_while_nothing_can_be_written_and_is_stored_later() {
    let mut node = TestNode::new();
    node.init(&[]);
    node.run_with_faulty_disk();
    share_without_memo(&node, &[]);
    node.set_writes_failing(true);
    let output = node.build_command(&["share", "remove", "radio/1991"]).output().unwrap();
    assert_eq!(list_public_names(&node), [""; 0]);
    assert!(String::from_utf8(output.stderr).unwrap().contains("a restart would undo it"));
    assert!(node.expect_success(&["status"]).contains("a withdrawal is not saved"));

    node.set_writes_failing(false);
    node.stop_process();
    node.run(&[]);
    node.wait_for_indexing();
    assert_eq!(list_public_names(&node), [""; 0]);
}

#[cfg(target_os = "linux")]
#[test]
fn withdrawal_on_a_full_disk_survives_a_crash() {
    for path in ["radio/1991/memo.mp3", "radio/1991", "radio"] {
        let mut node = TestNode::new();
        node.init(&[]);
        node.run_with_faulty_disk();
        node.share_file("1991/memo.mp3", b"memo");
        node.set_writes_failing(true);
        node.build_command(&["share", "remove", path]).output().unwrap();
        node.kill();
        node.run(&[]);
        node.wait_for_indexing();
        assert_eq!(list_public_names(&node), [""; 0], "{path}");

        node.expect_success(&["share", "add", path]);
        node.kill();
        node.run(&[]);
        node.wait_for_indexing();
        assert_eq!(list_public_names(&node).len(), 1, "{path}");
    }
}

#[cfg(target_os = "linux")]
#[test]
fn status_reports_a_withdrawal_as_unsaved_until_it_is_stored() {
    let mut node = TestNode::new();
    node.init(&[]);
    node.run_with_faulty_disk();
    node.share_file("1.mp3", b"memo");
    let is_unsaved = || node.query_json(&["status"])[0]["has_unsaved_withdrawal"] == true;
    assert!(!is_unsaved());
    node.set_writes_failing(true);
    node.build_command(&["share", "remove", "radio/1.mp3"]).output().unwrap();
    assert!(is_unsaved());
    node.set_writes_failing(false);
    wait_until(|| !is_unsaved());
}

#[test]
fn depositor_fetches_its_own_file_like_any_listener() {
    let [publisher, mut custodian] = start_line();
    let hash = publisher.share_file("episode.mp3", b"episode");
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 1, 0]);
    custodian.kill();
    connect_client(&publisher).post::<Value>("downloads", &json!({ "hash": hash })).unwrap();
    wait_until(|| {
        let download = list_downloads(&publisher).remove(0);
        assert_eq!(download["state"], "running");
        !download["stall"].is_null()
    });
    custodian.run(&[]);
    publisher.expect_success(&["get", &hash, "--wait"]);
}

#[test]
fn new_file_whose_metadata_cannot_be_read_waits_for_acceptance() {
    let node = TestNode::start();
    node.share_file("episode.mp3", b"episode");
    node.write_file("radio/kitchen.jpg", b"\xff\xd8\xff\xe1\0\x10Exif\0\0");
    node.write_file("radio/kitchen.mov", b"\0\0\0\x14ftypqt  ");
    node.write_file("radio/kitchen.caf", b"caff\0\x01\0\0desc");
    node.write_file("radio/kitchen.mp3.old", TAGGED_MP3);
    node.share_file("transcript.txt", b"Good evening");
    assert_eq!(list_public_names(&node), ["/episode.mp3", "/transcript.txt"]);
    assert!(node.expect_success(&["share", "preview", "radio"]).contains("JPEG"));
    node.expect_success(&["share", "accept", "radio", "--flagged"]);
    assert_eq!(list_public_names(&node).len(), 6);
}

#[test]
fn location_in_a_user_defined_id3_field_is_found_outside_mp3() {
    let node = TestNode::start();
    node.share_file("episode.mp3", b"episode");
    let tag = b"ID3\x03\0\0\0\0\0\x1cTXXX\0\0\0\x12\0\0\0Coordinates\x0055,37";
    let adts_frame = [&b"\xff\xf1\x50\x80\x02\x1f\xfc"[..], &[0; 9]].concat();
    node.share_file("kitchen.aac", &[&tag[..], &adts_frame.repeat(8)].concat());
    assert_eq!(list_public_names(&node), ["/episode.mp3"]);
    assert!(node.expect_success(&["share", "preview", "radio"]).contains("55,37"));
}
