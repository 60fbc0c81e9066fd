//! A request whose edition is replaced while it runs.

use std::process::Stdio;
use std::time::Duration;

use serde_json::{Value, json};

use crate::downloads::{connect_client, list_downloads};
use crate::edition_files::{
    FIRST_EDITION, Files, assert_directory, get_stable_link, publish_edition,
};
use crate::editions::{capture_offers, serve_offers, show_files};
use crate::harness::{TestNode, start_line, wait_until};

#[test]
fn stable_link_fetches_the_edition_that_was_signed_during_its_lookup() {
    let [listener, publisher] = &start_line();
    publish_edition(publisher, &FIRST_EDITION[..2]);
    let mut command = listener.build_command(&["get", &get_stable_link(publisher)]);
    let mut process = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    std::thread::sleep(Duration::from_secs(6));
    publish_edition(publisher, FIRST_EDITION);
    assert!(process.wait().unwrap().success());
    // On a busy machine, the first edition may have arrived before it was replaced.
    let file_count = list_downloads(listener)[0]["collection"]["file_count"].as_u64().unwrap();
    assert_directory(listener, &FIRST_EDITION[..file_count as usize]);
}

/// Returns the listener and whether its `get` with `options` succeeds, which waits for `lost.mp3`
/// when a second `get` selects `01.mp3` from `next_edition`.
fn replace_during_get(is_stable: bool, options: &[&str], next_edition: Files) -> (TestNode, bool) {
    let [listener, publisher] = start_line();
    let link = publish_edition(&publisher, &[FIRST_EDITION[0], ("lost.mp3", "lost")]);
    listener.expect_success(&["get", &link, "--only", "01.mp3"]);
    let link = if is_stable { get_stable_link(&publisher) } else { link };
    let share = &publisher.query_json(&["collection", "list"])[0];
    std::fs::remove_file(format!("{}/lost.mp3", share["path"].as_str().unwrap())).unwrap();
    let mut command = listener.build_command(&[&["get", &link, "--wait"], options].concat());
    let mut process = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    wait_until(|| list_downloads(&listener).len() == 3);
    listener.expect_success(&[
        "get",
        &publish_edition(&publisher, next_edition),
        "--only",
        "01.mp3",
    ]);
    let is_success = process.wait().unwrap().success();
    (listener, is_success)
}

#[test]
fn get_follows_the_edition_that_takes_over_its_files() {
    let next_edition = &[FIRST_EDITION[0], ("renamed.mp3", "lost")];
    let (listener, is_success) = replace_during_get(true, &["--all"], next_edition);
    assert!(is_success);
    assert_directory(&listener, next_edition);
}

#[test]
fn get_of_a_hash_link_fails_if_a_newer_edition_replaces_it() {
    assert!(!replace_during_get(false, &["--all"], FIRST_EDITION).1);
}

#[test]
fn get_fails_if_a_newer_edition_drops_its_selected_path() {
    assert!(!replace_during_get(true, &["--only", "lost.mp3"], FIRST_EDITION).1);
}

#[test]
fn paused_request_for_a_stable_link_goes_on_after_another_edition_was_opened() {
    let [listener, publisher] = &start_line();
    let hash = publish_edition(publisher, &FIRST_EDITION[..2]);
    let link = publish_edition(publisher, FIRST_EDITION);
    let item = json!({ "hash": hash, "stable_link": get_stable_link(publisher), "members": "all" });
    let id = connect_client(listener).post::<Value>("downloads", &item).unwrap()["id"].to_string();
    listener.expect_success(&["download", "pause", &id]);
    listener.expect_success(&["get", &link, "--only", "01.mp3"]);
    listener.expect_success(&["download", "resume", &id]);
    wait_until(|| list_downloads(listener)[0]["state"] == "completed");
    assert_directory(listener, FIRST_EDITION);
}

#[test]
fn selection_from_a_shown_edition_does_not_move_to_an_older_one() {
    let [listener, _relay, mut publisher] = start_line();
    publish_edition(&publisher, &FIRST_EDITION[..2]);
    let old_offers = capture_offers(&publisher);
    let hash = publish_edition(&publisher, FIRST_EDITION);
    let link = get_stable_link(&publisher);
    let item = json!({ "hash": hash, "stable_link": link });
    assert_eq!(show_files(&listener, &link).len(), FIRST_EDITION.len());
    serve_offers(&mut publisher, old_offers);
    publisher.wait_for_friends();
    let client = connect_client(&listener);
    let download = client.post::<Value>("downloads", &item).unwrap();
    // The first lookup of the link has ended long before the search for the list gives up.
    wait_until(|| list_downloads(&listener)[0]["stall"] == "not_found");
    assert_eq!(list_downloads(&listener)[0]["hash"], download["hash"]);
}

#[test]
fn interrupted_lookup_starts_no_download() {
    let [listener, mut publisher] = start_line();
    publish_edition(&publisher, FIRST_EDITION);
    let (client, item) =
        (connect_client(&listener), json!({ "hash": get_stable_link(&publisher) }));
    std::thread::scope(|scope| {
        scope.spawn(|| client.post::<Value>("downloads", &item));
        std::thread::sleep(Duration::from_secs(4));
        publisher.stop_process();
    });
    assert!(list_downloads(&listener).is_empty());
}

#[test]
fn unknown_path_fails_only_the_get_that_has_selected_it() {
    let [listener, mut publisher] = start_line();
    let link = publish_edition(&publisher, FIRST_EDITION);
    publisher.stop_process();
    let mut command = listener.build_command(&["get", &link, "--wait", "--only", "dropped.mp3"]);
    let process = command.stderr(Stdio::piped()).spawn().unwrap();
    wait_until(|| list_downloads(&listener).len() == 1);
    let request = json!({ "hash": link, "members": ["01.mp3"] });
    connect_client(&listener).post::<Value>("downloads", &request).unwrap();
    publisher.run(&[]);
    let output = process.wait_with_output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && stderr.contains("dropped.mp3"), "{stderr}");
    assert_eq!(list_downloads(&listener)[0]["state"], "completed");
    assert_directory(&listener, &FIRST_EDITION[..1]);
}
