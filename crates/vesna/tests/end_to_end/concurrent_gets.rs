//! Two `get` commands for one stable link.

use std::process::Stdio;
use std::thread;
use std::time::Duration;

use crate::editions::get_stable_link;
use crate::harness::{generate_content, start_line};

/// Shorter than the lookup of a stable link, so that the first `get` ends during that of the second.
const START_DELAY: Duration = Duration::from_secs(6);

#[test]
fn get_waits_for_its_own_file_when_another_get_ends_during_its_lookup() {
    let [publisher, listener] = start_line();
    let content = generate_content(30_000_000);
    publisher.write_file("News/01.mp3", b"first");
    publisher.write_file("News/02.mp3", &content);
    publisher.expect_success(&["share", "add", "News"]);
    let collection = publisher.query_json(&["collection", "create", "News", "--sign"]).remove(0);
    let link = get_stable_link(&collection);

    let mut command = listener.build_command(&["get", &link, "--only", "01.mp3"]);
    let mut first = command.stdout(Stdio::null()).spawn().unwrap();
    thread::sleep(START_DELAY);
    let directory = listener.expect_success(&["get", &link, "--only", "02.mp3"]);
    let path = listener.resolve_path(directory.trim_end()).join("02.mp3");
    assert!(std::fs::read(&path).is_ok_and(|saved| saved == content), "{path:?} is not complete");
    assert!(first.wait().unwrap().success());
}
