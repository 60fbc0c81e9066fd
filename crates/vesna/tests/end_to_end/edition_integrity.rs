//! A link and its mark depend on the publisher's key alone.

use serde_json::{Value, json};
use vesna_node::FileInfo;
use vesna_store::Announcement;

use crate::catalogs::create_catalog;
use crate::editions::{
    KEY_OPTIONS, capture_offers, export_key, get_stable_link, import_key, publish_episode,
    serve_offers, show_files,
};
use crate::harness::{TestNode, start_line};

/// Lets `offer` announce its content with the album tag `album`, and returns that stable link.
fn replace_announcement(offer: &mut Value, album: String) -> String {
    let mut file: FileInfo = serde_json::from_value(offer["file"].clone()).unwrap();
    file.tags.album = album;
    let announce_title = |number| {
        file.name = format!("Эфир {number}.vesna-collection");
        Announcement::from_file(&file)
    };
    let announcement = (0..1000).find_map(announce_title).unwrap();
    offer["file"] = json!(announcement);
    announcement.to_stable_link().to_string()
}

#[test]
fn announcement_under_a_key_of_small_order_does_not_end_a_search() {
    let [mut member, listener] = start_line();
    publish_episode(&member, "1.mp3");
    let mut offers = capture_offers(&member);
    // The key of all zeros has order 4, so the signature of all zeros is valid for one title in four.
    replace_announcement(&mut offers[0], "A".repeat(144));
    serve_offers(&mut member, offers);
    member.wait_for_friends();
    assert!(listener.search_first_line(&["эфир", "collection"]).contains("Эфир"));
}

#[test]
fn revoked_edition_is_neither_verified_nor_listed_under_the_link_of_another_key() {
    let [mut member, listener, publisher] = start_line();
    let link = get_stable_link(&publish_episode(&publisher, "1.mp3"));
    let mut offers = capture_offers(&publisher);
    // The neutral element as both the key and the signature is valid for every title.
    let album = format!("{}Q{}B{}", "A".repeat(17), "A".repeat(41), "A".repeat(84));
    let other_link = replace_announcement(&mut offers[0], album);
    serve_offers(&mut member, offers);
    member.wait_for_friends();
    publisher.expect_success(&["publisher", "revoke", "--yes"]);

    listener.expect_success(&["publisher", "add", "Архив", &link]);
    let output = listener.build_command(&["get", &other_link]).output().unwrap();
    let notices = String::from_utf8(output.stderr).unwrap();
    assert!(notices.contains("revoked key") && !notices.contains("verified"), "{notices}");
    let downloads = listener.query_json(&["download", "list"]);
    assert!(downloads.iter().all(|download| download["publisher_name"].is_null()));
    create_catalog(&listener);
    listener.expect_failure(&["catalog", "add", &other_link], "altered or forged");
}

#[test]
fn title_in_another_unicode_form_has_the_same_link() {
    let [publisher, listener, colleague] = &start_line();
    let publish_directory = |node: &TestNode, title: &str, name: &str| {
        node.share_file(&format!("{title}/{name}"), name.as_bytes());
        node.query_json(&["collection", "create", &format!("radio/{title}"), "--sign"]).remove(0)
    };
    let edition = publish_directory(publisher, "Вечернии\u{306} эфир", "1.mp3");
    listener.expect_success(&["get", edition["link"].as_str().unwrap()]);
    import_key(colleague, &export_key(publisher));
    publish_directory(colleague, "Вечерний эфир", "2.mp3");
    assert_eq!(show_files(listener, &get_stable_link(&edition)), ["2.mp3"]);

    let typed_link =
        format!("vesna:{}/Вечерний%20эфир", edition["publisher_key"].as_str().unwrap());
    listener.expect_success(&["get", &typed_link]);
    assert_eq!(listener.read_file("data/downloads/Вечерний эфир/2.mp3"), b"2.mp3");
}

#[test]
fn redirect_of_an_imported_key_signs_only_the_editions_of_its_links_again() {
    let (publisher, colleague) = (TestNode::start(), TestNode::start());
    let link = get_stable_link(&publish_episode(&publisher, "1.mp3"));
    let root_path = export_key(&publisher);
    publisher.expect_success(&["publisher", "redirect"]);
    colleague.write_file("passphrase", &publisher.read_file("passphrase"));
    let unrelated = publish_episode(&colleague, "unrelated.mp3");
    let redirect_root = |node: &TestNode| {
        let import = ["publisher", "import", &root_path, "--replace"];
        node.expect_success(&[&import[..], &KEY_OPTIONS].concat());
        let key = node.query_json(&["publisher", "redirect"]).remove(0)["key"].take();
        (key, node.query_json(&["collection", "list"]).remove(0))
    };
    assert_eq!(redirect_root(&colleague).1, unrelated);
    let (key, edition) = redirect_root(&publisher);
    assert_eq!((&edition["publisher_key"], get_stable_link(&edition)), (&key, link));
}
