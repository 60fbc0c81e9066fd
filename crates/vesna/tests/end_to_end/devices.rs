//! Feeds on loopback. `tests/browser/devices.test.js` has the real clients, the scope and the network.

use serde_json::Value;
use vesna::api::Client;
use vesna_node::{Config, DownloadState, Node};

use crate::editions::{get_stable_link, publish_episode, stop_node};
use crate::harness::{TestNode, allocate_port, start_line, wait_until};

/// Returns the status and the body of a `GET`, or `None` if there is no response.
pub(crate) fn fetch_url(url: &str) -> Option<(u16, String)> {
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build();
    let mut response = config.new_agent().get(url).call().ok()?;
    Some((response.status().as_u16(), response.body_mut().read_to_string().unwrap()))
}

pub(crate) fn add_feed(node: &TestNode, name: &str, link: &str) -> String {
    node.expect_success(&["device", "listen", &format!("127.0.0.1:{}", allocate_port())]);
    node.expect_success(&["device", "add", name, "--feed", link, "--plain-http"]).trim().to_owned()
}

/// Runs one step of the prefetching, which a process would begin at a random time.
fn prefetch_episodes(listener: &mut TestNode, link: &str, episode_count: usize) {
    let config: Config =
        Client::connect(&listener.resolve_path("data")).unwrap().get("settings").unwrap();
    listener.stop_process();
    let node = Node::start(&listener.resolve_path("data"), None, config).unwrap();
    let handle = node.handle();
    wait_until(|| {
        let link = link.parse::<vesna_node::Link>().unwrap().into_stable().unwrap();
        handle.prefetch_episodes(link).wait().is_ok()
    });
    wait_until(|| {
        let downloads = handle.list_downloads().wait().unwrap().into_iter();
        let episodes = downloads.filter(|download| download.member_of.is_some());
        episodes.filter(|own| own.state == DownloadState::Completed).count() == episode_count
    });
    handle.shut_down().wait().unwrap();
    node.join().unwrap();
    listener.run(&[]);
}

fn list_prefetched_names(node: &TestNode) -> Vec<Value> {
    let list: Value =
        Client::connect(&node.resolve_path("data")).unwrap().get("downloads").unwrap();
    let downloads = list["downloads"].as_array().unwrap().iter();
    let prefetched =
        downloads.filter(|own| own["is_prefetched"] == true && own["member_of"].is_object());
    prefetched.map(|download| download["name"].clone()).collect()
}

#[test]
fn feed_of_a_link_that_no_poll_has_found_lists_the_downloaded_edition() {
    let [listener, mut publisher] = start_line();
    let link = get_stable_link(&publish_episode(&publisher, "a.mp3"));
    stop_node(&mut publisher);
    assert_eq!(listener.query_json(&["follow", "add", &link])[0]["file_count"], 0);
    let url = add_feed(&listener, "app", &link);
    assert_eq!(fetch_url(&url).unwrap().0, 404);

    publisher.run(&[]);
    publisher.wait_for_indexing();
    publisher.wait_for_friends();
    listener.wait_for_friends();
    listener.expect_success(&["get", &link]);
    wait_until(|| fetch_url(&url).unwrap().1.matches("<item>").count() == 1);
    let episode_url = format!("{url}/{}.mp3", blake3::hash(b"a.mp3"));
    assert_eq!(fetch_url(&episode_url), Some((200, "a.mp3".to_owned())));
}

#[test]
fn episode_that_was_served_is_no_longer_prefetched_even_after_a_crash() {
    let [mut listener, publisher] = start_line();
    let editions = ["a.mp3", "b.mp3", "c.mp3"].map(|name| publish_episode(&publisher, name));
    let link = get_stable_link(&editions[2]);
    listener.expect_success(&["publisher", "add", "Radio", &link]);
    listener.expect_success(&["follow", "add", &link, "--keep", "3"]);
    prefetch_episodes(&mut listener, &link, 3);

    let url = add_feed(&listener, "app", &link);
    assert_eq!(fetch_url(&url).unwrap().1.matches("<item>").count(), 3);
    assert_eq!(list_prefetched_names(&listener).len(), 3);
    let episode_url = format!("{url}/{}.mp3", blake3::hash(b"a.mp3"));
    assert_eq!(fetch_url(&episode_url), Some((200, "a.mp3".to_owned())));
    let client = Client::connect(&listener.resolve_path("data")).unwrap();
    let content_url =
        client.create_content_url(&format!("content/{}", blake3::hash(b"b.mp3"))).unwrap();
    assert_eq!(fetch_url(&content_url), Some((200, "b.mp3".to_owned())));
    listener.kill();
    listener.run(&[]);
    assert_eq!(list_prefetched_names(&listener), ["c.mp3"]);
}

#[cfg(target_os = "linux")]
#[test]
fn removal_that_cannot_be_saved_ends_access_and_is_saved_later() {
    let [mut listener, publisher] = start_line();
    let link = get_stable_link(&publish_episode(&publisher, "a.mp3"));
    listener.expect_success(&["follow", "add", &link]);
    let [removed_url, kept_url] = ["removed", "kept"].map(|name| add_feed(&listener, name, &link));
    listener.stop_process();
    listener.run_with_faulty_disk();
    wait_until(|| fetch_url(&removed_url).is_some_and(|(status, _)| status == 200));

    listener.set_writes_failing(true);
    listener.expect_failure(&["device", "remove", "removed"], "the change is in effect");
    assert_eq!(fetch_url(&removed_url).unwrap().0, 401);
    listener.set_writes_failing(false);
    listener.stop_process();
    listener.run(&[]);
    wait_until(|| fetch_url(&kept_url).is_some_and(|(status, _)| status == 200));
    assert_eq!(fetch_url(&removed_url).unwrap().0, 401);
}

#[test]
fn bad_input_is_refused_and_turns_nothing_on() {
    let node = TestNode::start();
    node.expect_failure(&["device", "add", "phone"], "devices cannot connect now");
    for address in ["0.0.0.0", "198.51.100.1", "[::]:1", "127.0.0.1:99999", "phone.local"] {
        node.expect_failure(&["device", "listen", address], "not a private IPv4 address");
    }
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    node.expect_failure(&["device", "listen", &address], "cannot listen on");
    assert_eq!(node.query_json(&["device", "list"])[0]["state"], "off");

    node.expect_success(&["device", "listen", "127.0.0.1"]);
    for name in [" ", "a\u{1b}[2J", &"я".repeat(65)] {
        node.expect_failure(&["device", "add", name], "1 to 64 characters");
    }
    node.expect_failure(&["device", "add", "app", "--plain-http"], "--feed");
    node.expect_failure(&["device", "remove", "phone"], "no device named");
    assert_eq!(node.query_json(&["device", "list"])[0]["devices"], serde_json::json!([]));
    assert_eq!(node.query_json(&["device", "listen", "OFF "])[0]["state"], "off");
}

#[test]
fn feed_lists_every_recording_also_while_its_disk_is_absent() {
    let [listener, publisher] = start_line();
    publish_episode(&publisher, "a.mp3");
    let link = get_stable_link(&publish_episode(&publisher, "b.wma"));
    listener.expect_success(&["follow", "add", &link]);
    listener.expect_success(&["get", &link, "--output", "usb/"]);
    let url = add_feed(&listener, "app", &link);
    let feed = fetch_url(&url).unwrap();
    assert_eq!(feed.1.matches("<item>").count(), 2);

    std::fs::rename(listener.resolve_path("usb"), listener.resolve_path("absent")).unwrap();
    wait_until(|| listener.query_json(&["download", "list"])[0]["presence"] == "disk_absent");
    assert_eq!(fetch_url(&url), Some(feed));
    assert_eq!(fetch_url(&format!("{url}/{}.mp3", blake3::hash(b"a.mp3"))).unwrap().0, 503);
}

#[test]
#[should_panic(expected = "known issue: the network")]
fn known_issue_plain_feed_sends_its_titles_unencrypted() {
    let [listener, publisher] = start_line();
    let link = get_stable_link(&publish_episode(&publisher, "Ivanov.mp3"));
    listener.expect_success(&["follow", "add", &link]);
    listener.expect_success(&["get", &link]);
    let url = add_feed(&listener, "app", &link);
    let is_readable = url.starts_with("http://") && fetch_url(&url).unwrap().1.contains("Ivanov");
    assert!(!is_readable, "known issue: the network sees the titles");
}
