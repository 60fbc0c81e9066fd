//! A revocation holds through restarts, restores and disk faults.

use std::fs;

use serde_json::{Value, json};
use vesna_store::{SealedSnapshot, Table};

use crate::backup::{PASSPHRASE, export_to_new_home, import_and_run};
use crate::downloads::connect_client;
use crate::editions::{export_key, get_stable_link, import_key, publish_episode, show_files};
use crate::harness::{TestNode, start_line, wait_until};

/// Lets `colleague` offer the revocation of the key with which `seized` goes on signing.
fn publish_revocation(seized: &TestNode, colleague: &TestNode) {
    let has_root_key =
        connect_client(seized).get::<Value>("publishers").unwrap()["root_key"].is_null();
    let options: &[&str] = if has_root_key { &["--root"] } else { &[] };
    seized.expect_success(&[&["publisher", "revoke", "--output", "revocation"], options].concat());
    colleague.write_file("revocation", &seized.read_file("revocation"));
    colleague.expect_success(&["publisher", "revoke", "--from", "revocation", "--yes"]);
}

/// Signs an edition in which `1.mp3` has other content, and returns its hash link.
fn forge_edition(seized: &TestNode, content: &str) -> String {
    seized.write_file("radio/Эфир/1.mp3", content.as_bytes());
    seized.expect_success(&["collection", "create", "radio/Эфир"]).trim().to_owned()
}

fn get_first_download(node: &TestNode) -> Value {
    node.query_json(&["download", "list"]).remove(0)
}

#[track_caller]
fn assert_genuine_episode(listener: &TestNode) {
    assert_eq!(
        listener.read_file("data/downloads/Эфир/1.mp3"),
        b"1.mp3",
        "the episode is replaced"
    );
    assert!(!listener.resolve_path("data/downloads/Эфир/1 (2).mp3").exists());
    assert!(!listener.resolve_path("data/downloads/Эфир (retracted)").exists());
}

#[test]
fn edition_under_a_revoked_key_replaces_no_file() {
    let [seized, listener, colleague] = &start_line();
    let link = get_stable_link(&publish_episode(seized, "1.mp3"));
    listener.expect_success(&["get", &link]);
    publish_revocation(seized, colleague);

    // The first edition's own lookup finds the revocation, which the second finds stored.
    for content in ["first forgery", "second forgery"] {
        let forgery = listener.query_json(&["get", &forge_edition(seized, content)]).remove(0);
        assert_genuine_episode(listener);
        let path = format!("{}/1.mp3", forgery["path"].as_str().unwrap());
        assert_eq!(fs::read(path).unwrap(), content.as_bytes());
    }
    let genuine = &get_first_download(listener)["collection"];
    assert_eq!((&genuine["is_revoked"], &genuine["is_superseded"]), (&json!(true), &json!(false)));
}

#[test]
fn edition_under_a_working_key_that_the_root_key_has_replaced_replaces_no_file() {
    let [seized, listener, colleague] = &start_line();
    let link = get_stable_link(&publish_episode(seized, "1.mp3"));
    let root_path = export_key(seized);
    seized.expect_success(&["publisher", "redirect"]);
    listener.expect_success(&["publisher", "add", "Архив", &link]);
    listener.expect_success(&["get", &link]);
    import_key(colleague, &root_path);
    colleague.expect_success(&["publisher", "redirect"]);
    publish_episode(colleague, "2.mp3");
    assert_eq!(show_files(listener, &link), ["2.mp3"]);

    listener.expect_success(&["get", &forge_edition(seized, "forgery")]);
    assert_genuine_episode(listener);
}

#[test]
#[cfg(target_os = "linux")]
fn redirect_from_the_root_key_outranks_one_after_a_clock_that_was_ahead() {
    for is_clock_corrected in [false, true] {
        let [mut seized, listener, colleague] = start_line();
        let set_clock_offset = |node: &mut TestNode, offset_days| {
            node.stop_process();
            node.set_clock_offset(offset_days);
            node.run(&[]);
            node.wait_for_friends();
        };
        set_clock_offset(&mut seized, 365);
        let link = get_stable_link(&publish_episode(&seized, "1.mp3"));
        let root_path = export_key(&seized);
        if is_clock_corrected {
            set_clock_offset(&mut seized, 0);
        }
        seized.expect_success(&["publisher", "redirect"]);
        set_clock_offset(&mut seized, 0);
        listener.expect_success(&["follow", "add", &link]);
        // Only a lookup can tell the serial of a redirect that was signed with the wrong clock.
        if is_clock_corrected {
            crate::catalogs::remove_node(&mut seized, &listener);
        }
        import_key(&colleague, &root_path);
        colleague.expect_success(&["publisher", "redirect"]);
        publish_episode(&colleague, "2.mp3");
        assert_eq!(show_files(&listener, &link), ["+2.mp3", "-1.mp3"]);
    }
}

#[test]
fn edition_is_not_verified_until_a_lookup_has_succeeded() {
    let (mut node, colleague) = (TestNode::start(), TestNode::start());
    let edition = publish_episode(&node, "1.mp3");
    node.expect_success(&["publisher", "add", "Архив", &get_stable_link(&edition)]);
    publish_revocation(&node, &colleague);
    node.expect_success(&["get", edition["link"].as_str().unwrap()]);
    node.stop_process();
    node.run(&[]);
    let downloads = node.query_json(&["download", "list"]);
    assert!(downloads.iter().all(|row| row["publisher_name"].is_null()), "{downloads:?}");
    assert_eq!(downloads[0]["collection"]["is_unchecked"], true);

    let code = colleague.expect_success(&["friend", "invite", "listener"]);
    node.expect_success(&["friend", "accept", "colleague", code.trim()]);
    wait_until(|| get_first_download(&node)["collection"]["is_revoked"] == true);
}

#[test]
#[cfg(target_os = "linux")]
fn follower_applies_a_revocation_that_it_cannot_store_and_stores_it_later() {
    let [mut listener, publisher] = start_line();
    let link = get_stable_link(&publish_episode(&publisher, "1.mp3"));
    listener.expect_success(&["follow", "add", &link]);
    publisher.expect_success(&["publisher", "revoke", "--yes"]);
    listener.stop_process();
    listener.run_with_faulty_disk();
    listener.wait_for_friends();
    let read_editions = |node: &TestNode| {
        const EDITIONS: Table<(), Value> = Table::new("editions");
        let snapshot = SealedSnapshot::read(&node.resolve_path("data"), &[EDITIONS.name()]);
        snapshot.unwrap().open(None).unwrap().load_rows(EDITIONS).unwrap()
    };
    let stored = read_editions(&listener);

    listener.set_writes_failing(true);
    listener.expect_failure(&["follow", "refresh"], "state.vesna");
    assert_eq!(listener.query_json(&["follow", "list"])[0]["is_revoked"], true);
    drop(publisher);
    listener.set_writes_failing(false);
    wait_until(|| read_editions(&listener) != stored);
    listener.kill();
    listener.run(&[]);
    assert_eq!(listener.query_json(&["follow", "list"])[0]["is_revoked"], true);
}

#[test]
fn unseen_episode_is_new_again_when_the_next_key_lists_it() {
    let [seized, listener, colleague] = &start_line();
    let link = get_stable_link(&publish_episode(seized, "1.mp3"));
    let root_path = export_key(seized);
    seized.expect_success(&["publisher", "redirect"]);
    listener.expect_success(&["follow", "add", &link]);
    let refresh_new_files = || {
        let files = listener.query_json(&["follow", "refresh"]).remove(0)["new_files"].take();
        Vec::from_iter(files.as_array().unwrap().iter().map(|file| file["path"].clone()))
    };
    publish_episode(seized, "2.mp3");
    publish_episode(seized, "false.mp3");
    assert_eq!(refresh_new_files().len(), 2);
    publish_revocation(seized, colleague);
    assert_eq!(refresh_new_files().len(), 0);

    import_key(colleague, &root_path);
    colleague.expect_success(&["publisher", "redirect"]);
    publish_episode(colleague, "2.mp3");
    assert_eq!(refresh_new_files(), ["2.mp3"]);
}

#[test]
fn restored_node_knows_the_revocations_that_it_has_learned_and_offers_those_that_it_has_published()
{
    let [seized, listener, colleague] = start_line();
    let link = get_stable_link(&publish_episode(&seized, "1.mp3"));
    listener.expect_success(&["publisher", "add", "Архив", &link]);
    publish_revocation(&seized, &colleague);
    listener.expect_failure(&["get", &link], "is revoked");

    let [mut restored_listener, mut restored_colleague] =
        [listener, colleague].map(|node| export_to_new_home(&node));
    for node in [&mut restored_listener, &mut restored_colleague] {
        import_and_run(node);
        node.expect_failure(&["get", &link], "is revoked");
    }
    assert!(restored_colleague.search_first_line(&["revocation"]).contains("vesna-revocation"));
}

#[test]
fn restored_revocation_of_a_followed_link_outlasts_changes_to_other_links() {
    let [seized, listener, colleague] = start_line();
    let link = get_stable_link(&publish_episode(&seized, "1.mp3"));
    let other_link = get_stable_link(&publish_episode(&TestNode::start(), "1.mp3"));
    listener.expect_success(&["follow", "add", &link]);
    publish_revocation(&seized, &colleague);
    listener.expect_failure(&["get", &link], "is revoked");

    let mut restored = export_to_new_home(&listener);
    import_and_run(&mut restored);
    restored.expect_success(&["follow", "add", &other_link]);
    restored.stop_process();
    restored.run(&PASSPHRASE);
    restored.expect_success(&["follow", "remove", &other_link]);
    restored.expect_failure(&["get", &link], "is revoked");
}

#[test]
fn failed_lookup_verifies_no_listing_and_refreshes_no_follow() {
    let node = TestNode::start();
    let link = get_stable_link(&publish_episode(&node, "1.mp3"));
    node.expect_success(&["publisher", "add", "Архив", &link]);
    let output = node.build_command(&["collection", "show", &link]).output().unwrap();
    let notices = String::from_utf8(output.stderr).unwrap();
    assert!(notices.starts_with("Not verified"), "{notices}");
    node.expect_success(&["follow", "add", &link]);
    node.expect_failure(&["follow", "refresh"], "no entry friend is online");
}

#[test]
fn search_does_not_verify_an_edition_whose_revocation_is_known() {
    let [seized, listener, colleague] = &start_line();
    let link = get_stable_link(&publish_episode(seized, "1.mp3"));
    listener.expect_success(&["publisher", "add", "Архив", &link]);
    publish_revocation(seized, colleague);
    listener.expect_failure(&["get", &link], "is revoked");
    let line = listener.search_first_line(&["эфир", "collection", "--json"]);
    let result: Value = serde_json::from_str(&line).unwrap();
    assert_eq!(result["collection"]["edition_status"], "revoked");
    assert!(result["publisher"].is_null());
}

#[test]
fn search_names_a_signer_only_if_a_lookup_finds_no_revocation() {
    let [seized, listener, colleague] = &start_line();
    let link = get_stable_link(&publish_episode(seized, "1.mp3"));
    listener.expect_success(&["publisher", "add", "Архив", &link]);
    let line = listener.search_first_line(&["эфир", "collection"]);
    assert!(line.contains("  signed by Архив ") && !line.contains("verified"), "{line}");
    publish_revocation(seized, colleague);
    let line = listener.search_first_line(&["эфир", "collection"]);
    assert!(line.contains("revoked key") && !line.contains("signed by"), "{line}");
    let lines = listener.expect_success(&["search", "эфир", "collection", "--timeout", "4"]);
    assert!(!lines.contains("signed by"), "{lines}");
    let listing = listener.build_command(&["collection", "show", &link]).output().unwrap();
    let notices = String::from_utf8(listing.stderr).unwrap();
    assert!(notices.contains("revoked") && !notices.contains("Verified"), "{notices}");
}

#[test]
fn continued_search_names_the_signer_whose_lookup_its_timeout_has_ended() {
    let [publisher, listener] = &start_line();
    let link = get_stable_link(&publish_episode(publisher, "1.mp3"));
    listener.expect_success(&["publisher", "add", "Архив", &link]);
    let lines = listener.expect_success(&["search", "эфир", "collection", "--timeout", "8"]);
    assert!(!lines.contains("signed by"), "{lines}");
    let lines = listener.expect_success(&["search", "эфир", "collection", "--more"]);
    assert!(lines.contains("  signed by Архив "), "{lines}");
}

#[test]
fn search_ends_although_each_timeout_is_shorter_than_the_signers_lookup() {
    let [publisher, listener] = &start_line();
    let link = get_stable_link(&publish_episode(publisher, "1.mp3"));
    listener.expect_success(&["publisher", "add", "Архив", &link]);
    listener.expect_success(&["search", "эфир", "collection", "--timeout", "8"]);
    let arguments = ["search", "эфир", "collection", "--timeout", "8", "--more"];
    let is_continued = || listener.build_command(&arguments).output().unwrap().status.success();
    assert!(!(0..8).all(|_| is_continued()), "the search can be continued for ever");
}

#[test]
fn saved_revocation_says_whether_it_ends_the_links() {
    let node = crate::harness::TestNode::start();
    node.share_file("News/1.mp3", b"first");
    let collection = node.query_json(&["collection", "create", "radio/News", "--sign"]).remove(0);
    let root_key = collection["publisher_key"].as_str().unwrap();
    let save_revocation = |options: &[&str]| {
        let output = node.build_command(&[&["publisher", "revoke"], options].concat()).output();
        String::from_utf8(output.unwrap().stderr).unwrap()
    };
    // This is the state after a failed redirect.
    node.expect_failure(&["publisher", "revoke", "--output", "working"], "no working key");
    assert!(!node.resolve_path("working").exists());
    let notice = save_revocation(&["--root", "--output", "root"]);
    assert!(notice.contains(&format!("{root_key}, which is the key in your links")), "{notice}");
    node.write_file("passphrase", b"a long passphrase of a key");
    node.expect_success(&["publisher", "export", "key", "--key-passphrase-file", "passphrase"]);
    node.expect_success(&["publisher", "redirect"]);
    node.expect_failure(
        &["publisher", "revoke", "--root", "--output", "other"],
        "not your root key",
    );
    let notice = save_revocation(&["--output", "working"]);
    assert!(notice.contains(&format!("your working key. Your root key {root_key}")), "{notice}");
}
