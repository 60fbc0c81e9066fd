//! A maintainer lists files, and mirrors keep them when their holders are gone.

use serde_json::{Value, json};

use crate::catalog_review::expect_undecided;
use crate::harness::{TestNode, generate_content, start_line, wait_until};
use crate::mirror::get_mirror_status;

/// Creates a catalog that one mirror can hold, and returns its link.
pub(crate) fn create_catalog(maintainer: &TestNode) -> String {
    let output = maintainer.expect_success(&["catalog", "create", "Архив", "--planned-gb", "0.1"]);
    output.trim().to_owned()
}

pub(crate) fn start_mirror(mirror: &TestNode, link: &str) {
    mirror.expect_success(&["mirror", "quota", "0.1"]);
    mirror.expect_success(&["mirror", "follow", link]);
}

pub(crate) fn wait_for_mirror(mirror: &TestNode, field: &str, expected: impl Into<Value>) {
    let expected = expected.into();
    wait_until(|| get_mirror_status(mirror)[field] == expected);
}

/// Kills `node`, and waits until `friend` has only its other link.
pub(crate) fn remove_node(node: &mut TestNode, friend: &TestNode) {
    node.kill();
    wait_until(|| friend.query_json(&["status"])[0]["online_friend_count"] == 1);
}

pub(crate) fn get_text(value: &Value, field: &str) -> String {
    value[field].as_str().unwrap().to_owned()
}

#[test]
fn first_link_fetches_the_last_episode_from_a_mirror_after_the_publisher_has_gone() {
    let [mut publisher, mut maintainer, mut mirror, mut listener] = start_line();
    start_mirror(&mirror, &create_catalog(&maintainer));
    publisher.share_file("Unlisted.mp3", b"unlisted");
    publisher.write_file("radio/Эфир/1.mp3", b"first");
    publisher.expect_success(&["share", "add", "radio"]);
    let sign_edition =
        || publisher.query_json(&["collection", "create", "radio/Эфир", "--sign"]).remove(0);
    let first_edition = sign_edition();
    let link = get_text(&first_edition, "stable_link");
    maintainer.expect_success(&["catalog", "add", &link]);
    wait_for_mirror(&mirror, "copy_count", 2);

    let content = generate_content(1_000_000);
    publisher.write_file("radio/Эфир/2.mp3", &content);
    sign_edition();
    assert_eq!(
        maintainer.query_json(&["catalog", "add", &link, "--priority"])[0]["added_count"],
        2
    );
    mirror.expect_failure(&["mirror", "follow", &link], "not that of a catalog");
    wait_for_mirror(&mirror, "copy_count", 4);
    wait_for_mirror(&mirror, "is_idle", true);
    for node in [&maintainer, &mirror] {
        assert_eq!(node.query_json(&["status"])[0]["shared_file_count"], 0);
        assert!(node.query_json(&["download", "list"]).is_empty());
    }

    publisher.kill();
    remove_node(&mut maintainer, &mirror);
    listener.expect_success(&[
        "publisher",
        "add",
        "Radio",
        &get_text(&first_edition, "publisher_key"),
    ]);
    listener.expect_success(&["get", &link]);
    assert!(listener.read_file("data/downloads/Эфир/2.mp3") == content);
    assert!(listener.expect_success(&["download", "list"]).contains("Radio"));

    listener.kill();
    mirror.kill();
    mirror.run(&[]);
    wait_for_mirror(&mirror, "is_idle", true);
    assert_eq!(get_mirror_status(&mirror)["copy_count"], 4);
    mirror.expect_success(&["get", &blake3::hash(&content).to_string(), "--output", "own.mp3"]);
    assert!(mirror.read_file("own.mp3") == content);
    mirror.expect_success(&["wipe", "--yes"]);
    mirror.expect_clean_exit();
    maintainer.expect_success(&["wipe", "--yes"]);
    assert!(!mirror.resolve_path("data/mirror").exists());
    assert!(!maintainer.resolve_path("data/catalogs").exists());
}

#[test]
fn withdrawal_is_undone_without_a_holder_and_a_purge_is_final() {
    let [mut holder, mut mirror, mut maintainer] = start_line();
    let hash = holder.share_file("Memo.mp3", b"memo");
    let link = create_catalog(&maintainer);
    maintainer
        .write_file("results.jsonl", maintainer.search_first_line(&["memo", "--json"]).as_bytes());
    maintainer.expect_success(&["catalog", "add", &hash]);
    start_mirror(&mirror, &link);
    wait_for_mirror(&mirror, "copy_count", 1);
    remove_node(&mut holder, &mirror);

    maintainer.expect_success(&["catalog", "remove", &hash]);
    wait_for_mirror(&mirror, "hidden_count", 1);
    maintainer.kill();
    maintainer.run(&[]);
    assert_eq!(
        maintainer.query_json(&["catalog", "add", "--files", "results.jsonl"])[0]["added_count"],
        0
    );
    assert_eq!(maintainer.query_json(&["catalog", "add", &hash])[0]["added_count"], 1);
    wait_for_mirror(&mirror, "hidden_count", 0);
    assert!(maintainer.search_first_line(&["memo"]).contains("Memo.mp3"));

    mirror.expect_success(&["mirror", "purge", &hash]);
    mirror.kill();
    mirror.run(&[]);
    wait_for_mirror(&mirror, "is_idle", true);
    let status = get_mirror_status(&mirror);
    assert_eq!((&status["copy_count"], &status["missing_count"]), (&json!(0), &json!(0)));
}

#[test]
fn successor_restores_the_catalog_and_a_revocation_undoes_its_removals() {
    let [mut maintainer, mirror, successor] = start_line();
    let link = create_catalog(&maintainer);
    let hashes =
        ["1.mp3", "2.mp3", "3.mp3"].map(|name| maintainer.share_file(name, name.as_bytes()));
    let hashes = hashes.each_ref().map(String::as_str);
    maintainer.expect_success(&[&["catalog", "add"], &hashes[..]].concat());
    start_mirror(&mirror, &link);
    wait_for_mirror(&mirror, "copy_count", 3);
    for node in [&maintainer, &successor] {
        node.write_file("secret", b"a passphrase for the key");
    }
    maintainer.expect_success(&["publisher", "export", "key", "--key-passphrase-file", "secret"]);
    remove_node(&mut maintainer, &mirror);

    successor.write_file("key", &maintainer.read_file("key"));
    successor.expect_success(&["publisher", "import", "key", "--key-passphrase-file", "secret"]);
    successor
        .expect_failure(&["catalog", "create", "Архив", "--planned-gb", "1"], "catalog restore");
    assert_eq!(successor.query_json(&["catalog", "restore", &link])[0]["file_count"], 3);
    successor.expect_success(&[&["catalog", "remove"], &hashes[..]].concat());
    wait_for_mirror(&mirror, "unlisted_count", 3);
    wait_for_mirror(&mirror, "hidden_count", 1);

    successor.expect_success(&["publisher", "revoke", "--yes"]);
    wait_until(|| get_mirror_status(&mirror)["catalog"]["is_revoked"] == true);
    wait_for_mirror(&mirror, "hidden_count", 0);
    assert_eq!(get_mirror_status(&mirror)["unlisted_count"], 3);
}

#[test]
fn maintainer_mirrors_its_own_catalog_and_a_refused_change_has_no_effect() {
    let [holder, maintainer] = &start_line();
    let hash = holder.share_file("Interview.mp3", b"interview");
    maintainer.expect_failure(&["catalog", "add", &hash], "catalog create");
    maintainer.expect_failure(&["catalog", "create", "Архив", "--planned-gb", "0"], "above 0");
    let link = create_catalog(maintainer);
    let result = maintainer.search_first_line(&["interview", "--json"]);
    let unnamed = json!({ "hash": "1".repeat(64), "name": "", "size": 1 }).to_string();
    for (line, expected) in [("{", "line 2"), (&unnamed, "no name")] {
        maintainer.write_file("results.jsonl", format!("{}\n{line}", result.trim()).as_bytes());
        maintainer.expect_failure(&["catalog", "add", "--files", "results.jsonl"], expected);
    }
    maintainer.expect_failure(&["catalog", "remove", &hash], "does not list");

    maintainer.write_file("results.jsonl", result.as_bytes());
    maintainer.expect_success(&["catalog", "add", "--files", "results.jsonl"]);
    start_mirror(maintainer, &link);
    wait_for_mirror(maintainer, "copy_count", 1);
    maintainer.expect_failure(&["mirror", "purge", &"1".repeat(64)], "no copy");
}

#[test]
fn custodian_serves_the_catalog_of_a_maintainer_that_answers_nobody() {
    let [mut maintainer, custodian, mirror] = start_line();
    let hash = maintainer.share_file("Interview.mp3", b"interview");
    let link = create_catalog(&maintainer);
    maintainer.expect_success(&["catalog", "add", &hash]);
    custodian.expect_success(&["mirror", "quota", "0.1"]);
    maintainer.expect_success(&["deposit", "request", "next"]);
    wait_until(|| custodian.query_json(&["status"])[0]["deposit_request_count"] == 1);
    custodian.expect_success(&["deposit", "accept", "previous", "--quota-gb", "0.01"]);
    wait_until(|| {
        maintainer.query_json(&["deposit", "status"])[0]["own"]["released"]["file_count"] == 4
    });
    remove_node(&mut maintainer, &custodian);
    start_mirror(&mirror, &link);
    wait_for_mirror(&mirror, "copy_count", 1);
}

#[test]
fn member_that_serves_a_recording_under_a_forged_name_does_not_rename_it() {
    let [mut forger, mirror, maintainer] = start_line();
    forger.share_file("qzx81437.mp3", b"interview");
    let hash = maintainer.share_file("Interview.mp3", b"interview");
    let link = create_catalog(&maintainer);
    maintainer.expect_success(&["catalog", "add", &hash]);
    let path = get_text(&maintainer.query_json(&["share", "files"])[0], "path");
    expect_undecided(&maintainer, &["share", "remove", &path]);
    start_mirror(&mirror, &link);
    wait_for_mirror(&mirror, "copy_count", 1);
    remove_node(&mut forger, &mirror);
    let results = maintainer.query_json(&["search", "mp3"]);
    assert!(results.iter().map(|result| &result["name"]).eq([&json!("Interview.mp3")]));
}

#[test]
fn redirect_to_a_restored_edition_undoes_the_removals_of_a_seized_key() {
    let [maintainer, mirror, successor] = &start_line();
    let link = create_catalog(maintainer);
    let hash = maintainer.share_file("Interview.mp3", b"interview");
    let good_edition = get_text(&maintainer.query_json(&["catalog", "add", &hash])[0], "hash");
    start_mirror(mirror, &link);
    wait_for_mirror(mirror, "copy_count", 1);
    maintainer.expect_success(&["catalog", "remove", &hash]);
    wait_for_mirror(mirror, "hidden_count", 1);

    successor.expect_success(&["catalog", "restore", &good_edition]);
    let key = successor.expect_success(&["publisher", "key"]);
    maintainer.expect_success(&["publisher", "redirect", key.trim()]);
    wait_for_mirror(mirror, "unlisted_count", 0);
    // The mirror now offers the redirect too.
    wait_for_mirror(mirror, "copy_count", 2);
}

#[test]
fn copies_of_a_listed_collection_keep_their_tags() {
    let [mut publisher, maintainer, mirror] = start_line();
    let frame = [&b"\xff\xfb\x90\x00"[..], &[0; 413]].concat();
    let tag = b"ID3\x03\0\0\0\0\0\x12TIT2\0\0\0\x08\0\0\0Brodsky";
    publisher.write_file("radio/Эфир/1.mp3", &[&tag[..], &frame.repeat(200)].concat());
    publisher.expect_success(&["share", "add", "radio"]);
    let edition = publisher.query_json(&["collection", "create", "radio/Эфир", "--sign"]).remove(0);
    let link = create_catalog(&maintainer);
    maintainer.expect_success(&["catalog", "add", &get_text(&edition, "stable_link")]);
    start_mirror(&mirror, &link);
    wait_for_mirror(&mirror, "copy_count", 2);
    remove_node(&mut publisher, &maintainer);
    let results = maintainer.query_json(&["search", "Brodsky"]);
    assert_eq!((&results[0]["title"], &results[0]["duration_s"]), (&json!("Brodsky"), &json!(5)));
}
