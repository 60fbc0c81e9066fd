//! A programme under one stable link: publishing, following, and the life of its key.

use serde_json::Value;

use crate::harness::{TestNode, start_line};

/// Adds an episode that has its name as its content, and signs the next edition.
fn publish_episode(publisher: &TestNode, name: &str) -> Value {
    let is_first = !publisher.resolve_path("radio").exists();
    publisher.write_file(&format!("radio/Эфир/{name}"), name.as_bytes());
    if is_first {
        publisher.expect_success(&["share", "add", "radio"]);
    }
    publisher.query_json(&["collection", "create", "radio/Эфир", "--sign"]).remove(0)
}

fn get_stable_link(collection: &Value) -> String {
    collection["stable_link"].as_str().unwrap().to_owned()
}

#[test]
fn first_link_fetches_the_newest_edition() {
    let [listener, _relay, publisher] = &start_line();
    let link = get_stable_link(&publish_episode(publisher, "1.mp3"));
    assert_eq!(get_stable_link(&publish_episode(publisher, "2.mp3")), link);
    listener.expect_success(&["get", &format!("Слушай: «{link}».")]);
    assert_eq!(listener.read_file("data/downloads/Эфир/2.mp3"), b"2.mp3");
    listener.expect_failure(&["search", &link], "not sent as a search");
}
