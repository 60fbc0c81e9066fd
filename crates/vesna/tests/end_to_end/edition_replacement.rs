//! A request whose edition is replaced while it runs.

use std::process::Stdio;
use std::time::Duration;

use serde_json::{Value, json};

use crate::downloads::{connect_client, list_downloads};
use crate::edition_files::{FIRST_EDITION, assert_directory, get_stable_link, publish_edition};
use crate::harness::{start_line, wait_until};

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

#[test]
fn get_follows_the_edition_that_takes_over_its_files() {
    let [listener, publisher] = &start_line();
    let link = publish_edition(publisher, &[FIRST_EDITION[0], ("lost.mp3", "lost")]);
    listener.expect_success(&["get", &link, "--only", "01.mp3"]);
    let share = &publisher.query_json(&["collection", "list"])[0];
    std::fs::remove_file(format!("{}/lost.mp3", share["path"].as_str().unwrap())).unwrap();
    let mut command = listener.build_command(&["get", &link, "--all", "--wait"]);
    let mut process = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    wait_until(|| list_downloads(listener).len() == 3);
    listener.expect_success(&["get", &publish_edition(publisher, FIRST_EDITION)]);
    assert!(process.wait().unwrap().success());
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
