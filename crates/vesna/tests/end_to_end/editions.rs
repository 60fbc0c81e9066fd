//! A programme under one stable link: publishing, following, and the life of its key.

use std::fs;

use serde_json::{Value, json};
use vesna_node::{ContentHash, FileInfo};
use vesna_store::{
    Changeset, CollectionMember, DataDirectory, Edition, SealedSnapshot, SigningKey, Table,
};

use crate::backup::{export_to_new_home, import_and_run};
use crate::downloads::has_trace;
use crate::harness::{TestNode, generate_content, start_line, wait_until};
use crate::upgrade_12702c6::Fixture;

const COLLECTIONS: Table<(Value, Value), Value> = Table::new("collections");

pub(crate) const KEY_OPTIONS: [&str; 2] = ["--key-passphrase-file", "passphrase"];

/// Adds an episode that has its name as its content, and signs the next edition.
pub(crate) fn publish_episode(publisher: &TestNode, name: &str) -> Value {
    let is_first = !publisher.resolve_path("radio").exists();
    publisher.write_file(&format!("radio/Эфир/{name}"), name.as_bytes());
    if is_first {
        publisher.expect_success(&["share", "add", "radio"]);
    }
    publisher.query_json(&["collection", "create", "radio/Эфир", "--sign"]).remove(0)
}

pub(crate) fn get_stable_link(collection: &Value) -> String {
    collection["stable_link"].as_str().unwrap().to_owned()
}

/// Returns the paths that `collection show` lists, with `+` before a new one and `-` before a
/// retracted one.
pub(crate) fn show_files(node: &TestNode, link: &str) -> Vec<String> {
    let format_file = |file: Value| {
        let marks = [("is_new", "+"), ("is_retracted", "-")];
        let mark = marks.iter().find(|(field, _)| file[field] == true).map_or("", |found| found.1);
        format!("{mark}{}", file["path"].as_str().unwrap())
    };
    node.query_json(&["collection", "show", link]).into_iter().map(format_file).collect()
}

/// Returns all that `node` offers as collections and editions, as a member could record it.
pub(crate) fn capture_offers(node: &TestNode) -> Vec<Value> {
    let snapshot = SealedSnapshot::read(&node.resolve_path("data"), &[COLLECTIONS.name()]);
    let rows = snapshot.unwrap().open(None).unwrap().load_rows(COLLECTIONS).unwrap();
    let convert_record = |record: Value| {
        let edition = &record["edition"];
        json!({ "title": record["title"], "file": edition["file"], "content": edition["content"] })
    };
    rows.into_iter().map(|(_, record)| convert_record(record)).collect()
}

/// Restarts `node` so that it answers with `offers`, whatever they claim.
pub(crate) fn serve_offers(node: &mut TestNode, offers: Vec<Value>) {
    let mut changes = Changeset::default();
    changes.clear(COLLECTIONS);
    for (index, offer) in offers.iter().enumerate() {
        let record = json!({
            "path": null,
            "title": offer["title"],
            "origin": { "kind": "own", "is_title_approved": false },
            "edition": { "file": offer["file"], "content": offer["content"], "replaces": [] },
            "earlier_editions": [],
            "statements": [],
        });
        // Several offers may claim one hash.
        let row_hash = ContentHash::from_content(&index.to_le_bytes());
        changes.put(COLLECTIONS, &(Value::Null, json!(row_hash)), &record);
    }
    stop_node(node);
    DataDirectory::open(&node.resolve_path("data"), None).unwrap().commit(changes).unwrap();
    node.run(&[]);
}

pub(crate) fn stop_node(node: &mut TestNode) {
    node.expect_success(&["stop"]);
    node.expect_clean_exit();
}

/// Exports the key of `publisher`, and returns the path of the file.
pub(crate) fn export_key(publisher: &TestNode) -> String {
    publisher.write_file("passphrase", b"five random words");
    publisher.expect_success(&[&["publisher", "export", "key"][..], &KEY_OPTIONS].concat());
    publisher.resolve_path("key").to_str().unwrap().to_owned()
}

pub(crate) fn import_key(node: &TestNode, path: &str) {
    node.write_file("passphrase", b"five random words");
    node.expect_success(&[&["publisher", "import", path][..], &KEY_OPTIONS].concat());
}

#[test]
fn nightly_command_includes_the_episode_that_was_just_copied() {
    let publisher = TestNode::start();
    publish_episode(&publisher, "1.mp3");
    assert_eq!(publish_episode(&publisher, "2.mp3")["file_count"], 2);
}

#[test]
#[cfg(target_os = "linux")]
fn nightly_command_fails_while_the_episode_is_being_written() {
    let publisher = TestNode::start();
    publish_episode(&publisher, "1.mp3");
    publisher.write_file("radio/Эфир/2.mp3", b"half");
    let _writer = fs::File::options().append(true).open(publisher.resolve_path("radio/Эфир/2.mp3"));
    let output = publisher.build_command(&["collection", "create", "radio/Эфир"]).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("2.mp3\" is not in the collection"));
}

#[test]
fn collection_stays_signed_without_the_option() {
    let publisher = TestNode::start();
    let key = &publish_episode(&publisher, "1.mp3")["publisher_key"];
    assert_eq!(
        publisher.query_json(&["collection", "create", "radio/Эфир"])[0]["publisher_key"],
        *key
    );
}

#[test]
fn renamed_episode_leaves_the_collection_available() {
    let [listener, publisher] = &start_line();
    publisher.write_file("radio/Эфир/1.mp3", b"1.mp3");
    publisher.share_file("Эфир/2.mp3", b"2.mp3");
    let link = publisher.expect_success(&["collection", "create", "radio/Эфир", "--sign"]);
    let path = publisher.resolve_path("radio/Эфир/1.mp3");
    fs::rename(&path, path.with_file_name("01.mp3")).unwrap();
    publisher.expect_success(&["share", "add", "radio"]);
    listener.expect_success(&["get", link.trim()]);
    for name in ["1.mp3", "2.mp3"] {
        assert_eq!(listener.read_file(&format!("data/downloads/Эфир/{name}")), name.as_bytes());
    }
}

#[test]
fn fetched_collection_is_served_with_its_files() {
    let [listener, mut holder, publisher] = start_line();
    let edition = publish_episode(&publisher, "1.mp3");
    let link = edition["link"].as_str().unwrap();
    holder.expect_success(&["get", link, "--output", "archive/"]);
    drop(publisher);
    assert_eq!(holder.expect_success(&["collection", "list"]), "");
    holder.expect_success(&["share", "add", "archive/Эфир"]);
    stop_node(&mut holder);
    holder.run(&[]);
    listener.wait_for_friends();

    listener.expect_success(&[
        "publisher",
        "add",
        "Архив",
        edition["publisher_key"].as_str().unwrap(),
    ]);
    let result: Value =
        serde_json::from_str(&listener.search_first_line(&["эфир", "--json"])).unwrap();
    assert_eq!((&result["hash"], &result["publisher"]), (&edition["hash"], &json!("Архив")));
    for (link, output) in [(link, "first/"), (&get_stable_link(&edition), "second/")] {
        assert_eq!(
            listener.query_json(&["get", link, "--output", output])[0]["publisher_name"],
            "Архив"
        );
        assert_eq!(listener.read_file(&format!("{output}Эфир/1.mp3")), b"1.mp3");
    }
}

#[test]
fn replayed_edition_of_a_corrected_episode_loses_its_mark() {
    let [holder, listener, publisher] = &start_line();
    let old_edition = publish_episode(publisher, "1.mp3");
    let old_link = old_edition["link"].as_str().unwrap();
    holder.expect_success(&["get", old_link, "--output", "archive/"]);
    holder.expect_success(&["share", "add", "archive/Эфир"]);
    publisher.write_file("radio/Эфир/1.mp3", b"corrected");
    let edition = publisher.query_json(&["collection", "create", "radio/Эфир"]).remove(0);
    listener.expect_success(&[
        "publisher",
        "add",
        "Архив",
        edition["publisher_key"].as_str().unwrap(),
    ]);

    // A result is printed again when it changes.
    let results = listener.query_json(&["search", "эфир"]);
    for (edition, status, publisher) in
        [(&old_edition, "superseded", Value::Null), (&edition, "current", json!("Архив"))]
    {
        let result = results.iter().rfind(|result| result["hash"] == edition["hash"]).unwrap();
        assert_eq!(
            (&result["collection"]["edition_status"], &result["publisher"]),
            (&json!(status), &publisher)
        );
    }
    listener.expect_success(&["get", old_link]);
    wait_until(|| {
        listener.query_json(&["download", "list"])[0]["collection"]["is_superseded"] == true
    });
    assert!(
        listener
            .query_json(&["download", "list"])
            .iter()
            .all(|row| row["publisher_name"].is_null())
    );
}

#[test]
fn key_with_a_wrong_character_is_refused() {
    let node = TestNode::start();
    let mut key = publish_episode(&node, "1.mp3")["publisher_key"].as_str().unwrap().to_owned();
    key.replace_range(30..31, if &key[30..31] == "0" { "1" } else { "0" });
    node.expect_failure(&["publisher", "add", "Архив", &key], "mistyped");
}

#[test]
fn key_with_a_line_break_is_accepted() {
    let node = TestNode::start();
    let key = publish_episode(&node, "1.mp3")["publisher_key"].as_str().unwrap().to_owned();
    let text = format!("{}\r\n> {}", &key[..50], &key[50..]);
    assert_eq!(node.query_json(&["publisher", "add", "Архив", &text])[0]["key"], key);
}

#[test]
fn follower_is_told_of_new_and_retracted_episodes_and_fetches_none() {
    let [mut listener, publisher] = start_line();
    publish_episode(&publisher, "b.mp3");
    let link = get_stable_link(&publish_episode(&publisher, "c.mp3"));
    assert_eq!(show_files(&listener, &link), ["c.mp3", "b.mp3"]);
    assert!(!has_trace(&listener.resolve_path("data"), "Эфир"));
    assert_eq!(listener.query_json(&["follow", "add", &link])[0]["new_files"], json!([]));

    fs::remove_file(publisher.resolve_path("radio/Эфир/b.mp3")).unwrap();
    publish_episode(&publisher, "a.mp3");
    let follows = listener.query_json(&["follow", "refresh"]);
    assert_eq!(
        (&follows[0]["new_files"][0]["path"], &follows[0]["retracted_count"]),
        (&json!("a.mp3"), &json!(1))
    );
    drop(publisher);
    listener.kill();
    listener.run(&[]);
    assert_eq!(listener.query_json(&["follow", "list"]), follows);
    assert_eq!(show_files(&listener, &link), ["+a.mp3", "c.mp3", "-b.mp3"]);
    assert_eq!(listener.query_json(&["follow", "list"])[0]["new_files"], json!([]));
    assert_eq!(listener.expect_success(&["download", "list"]), "");

    listener.expect_success(&["follow", "remove", &link]);
    listener.expect_failure(&["follow", "refresh", &link], "not followed");
    assert!(!has_trace(&listener.resolve_path("data"), "Эфир"));
}

#[test]
fn keep_needs_a_known_publisher_and_warns_and_outlasts_a_restart() {
    let [mut listener, publisher] = start_line();
    let link = get_stable_link(&publish_episode(&publisher, "a.mp3"));
    listener.expect_failure(&["follow", "add", &link, "--keep", "21"], "0..=20");
    listener.expect_failure(&["follow", "add", &link, "--keep", "2"], "publisher add");
    assert_eq!(listener.expect_success(&["follow", "list"]), "");

    listener.expect_success(&["publisher", "add", "Radio", &link]);
    let output = listener.build_command(&["follow", "add", &link, "--keep", "2"]).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("seizes the publisher's key"));
    listener.kill();
    listener.run(&[]);
    assert!(listener.expect_success(&["follow", "add", &link]).contains("keeping the newest 2"));
    listener.expect_success(&["publisher", "remove", "Radio"]);
    assert!(listener.expect_success(&["follow", "list"]).contains("--keep has stopped"));
    assert_eq!(listener.query_json(&["follow", "add", &link, "--keep", "0"])[0]["keep_count"], 0);
}

#[test]
fn member_without_the_key_changes_nothing() {
    let [mut member, listener, mut publisher] = start_line();
    let old_edition = publish_episode(&publisher, "false.mp3");
    let mut offers = capture_offers(&publisher);
    fs::remove_file(publisher.resolve_path("radio/Эфир/false.mp3")).unwrap();
    let link = get_stable_link(&publish_episode(&publisher, "true.mp3"));
    publisher.expect_success(&["publisher", "revoke", "--root", "--output", "revocation"]);

    // The member replays the old edition, and answers the link's two searches with its own key's.
    let replayed: FileInfo = serde_json::from_value(offers[0]["file"].clone()).unwrap();
    let statement: FileInfo = serde_json::from_slice(&publisher.read_file("revocation")).unwrap();
    let key = SigningKey::from_seed(&[9; 32]);
    let members = [CollectionMember {
        path: "forged.mp3".into(),
        size: 1,
        hash: ContentHash([1; 32]),
        tags: Default::default(),
    }];
    for (original, Edition { announcement, content }) in [
        (&replayed, Edition::sign_files(&key, u64::MAX, "Эфир", &members, None).unwrap()),
        (&statement, Edition::sign_redirect(&key, u64::MAX, key.public_key())),
        (&statement, Edition::sign_revocation(&key)),
    ] {
        // In the album tag, 59 characters have the totals and the key, and 143 the signature too.
        for copied_len in [0, 59, 143] {
            let mut file = announcement.to_file_info();
            file.tags.title = original.tags.title.clone();
            file.tags.album.replace_range(..copied_len, &original.tags.album[..copied_len]);
            file.hash.0[0] ^= copied_len as u8;
            offers.push(json!({ "title": "Эфир", "file": file, "content": hex::encode(&content) }));
        }
    }
    serve_offers(&mut member, offers);
    member.wait_for_friends();
    listener.expect_success(&["publisher", "add", "Архив", &link]);
    assert_eq!(show_files(&listener, old_edition["link"].as_str().unwrap()), ["-false.mp3"]);
    let follows = listener.query_json(&["follow", "add", &link]);
    assert_eq!((&follows[0]["publisher"], &follows[0]["file_count"]), (&json!("Архив"), &json!(1)));

    // Now the newest edition is withheld, and the member's answers are the only ones.
    stop_node(&mut publisher);
    assert_eq!(show_files(&listener, &link), ["true.mp3"]);
    assert_eq!(listener.query_json(&["follow", "list"]), follows);
}

#[test]
fn node_without_the_key_serves_the_link_and_its_redirect() {
    let [mut holder, listener] = start_line();
    let publisher = TestNode::start();
    let link = get_stable_link(&publish_episode(&publisher, "1.mp3"));
    publisher.expect_failure(&["publisher", "redirect"], "publisher export");
    export_key(&publisher);
    publisher.expect_success(&["publisher", "redirect"]);
    // More editions than one answer carries.
    let mut offers = Vec::new();
    for number in 2..=12 {
        assert_eq!(get_stable_link(&publish_episode(&publisher, &format!("{number}.mp3"))), link);
        offers.extend(capture_offers(&publisher));
    }
    serve_offers(&mut holder, offers);
    holder.wait_for_friends();
    assert_eq!(show_files(&listener, &link)[0], "12.mp3");
}

#[test]
fn publisher_restored_from_an_old_backup_wins() {
    let mut publisher = TestNode::start();
    publish_episode(&publisher, "1.mp3");
    fs::remove_file(export_key(&publisher)).unwrap();
    publisher.expect_success(&["publisher", "redirect"]);
    let key_path = export_key(&publisher);
    let mut restored = export_to_new_home(&publisher);
    let mut copied = TestNode::new();
    for path in ["data/identity.vesna", "data/publishers.vesna", "data/config.toml"] {
        copied.write_file(path, &publisher.read_file(path));
    }
    publish_episode(&publisher, "2.mp3");
    let mut previous = publish_episode(&publisher, "3.mp3");
    stop_node(&mut publisher);

    let mut check_next_edition = |successor: TestNode| {
        let edition = publish_episode(&successor, "4.mp3");
        assert_eq!(edition["stable_link"], previous["stable_link"]);
        assert!(edition["serial"].as_u64() > previous["serial"].as_u64());
        assert!(successor.search_first_line(&["redirect"]).contains("key.vesna-redirect"));
        previous = edition;
    };
    import_and_run(&mut restored);
    check_next_edition(restored);
    copied.run(&[]);
    check_next_edition(copied);
    let imported = TestNode::start();
    import_key(&imported, &key_path);
    check_next_edition(imported);
}

#[test]
fn signed_collection_of_format_1_is_serial_0() {
    let mut fixture = Fixture::extract();
    fixture.run();
    let Fixture { publisher, listener, .. } = &fixture;
    let old_edition = publisher.query_json(&["collection", "list"]).remove(0);
    let (link, path) = (get_stable_link(&old_edition), old_edition["path"].as_str().unwrap());
    assert_eq!(old_edition["serial"], 0);
    assert_eq!(listener.query_json(&["follow", "add", &link])[0]["file_count"], 3);
    fs::write(format!("{path}/new.mp3"), "new").unwrap();
    publisher.expect_success(&["collection", "create", path]);
    assert_eq!(show_files(listener, &link)[0], "+new.mp3");
    let download = listener.query_json(&["get", &link]).remove(0);
    assert!(download["path"].as_str().unwrap().ends_with("/Голоса"), "{download}");
}

#[test]
fn root_key_recovers_the_link_from_a_seized_key_and_a_revocation_ends_it() {
    let [seized, listener, colleague] = &start_line();
    let link = get_stable_link(&publish_episode(seized, "1.mp3"));
    let root_path = export_key(seized);
    seized.expect_success(&["publisher", "revoke", "--root", "--output", "revocation"]);
    colleague.write_file("revocation", &seized.read_file("revocation"));
    seized.expect_success(&["publisher", "redirect"]);
    listener.expect_success(&["publisher", "add", "Архив", &link]);
    assert_eq!(listener.query_json(&["follow", "add", &link])[0]["publisher"], "Архив");

    // A false edition is announced, but nothing is fetched.
    publish_episode(seized, "false.mp3");
    assert_eq!(show_files(listener, &link), ["+false.mp3", "1.mp3"]);
    assert_eq!(listener.expect_success(&["download", "list"]), "");

    import_key(colleague, &root_path);
    colleague.expect_success(&["publisher", "redirect"]);
    let arguments = [&["publisher", "import", &root_path][..], &KEY_OPTIONS].concat();
    colleague.expect_failure(&arguments, "--replace");
    assert_eq!(get_stable_link(&publish_episode(colleague, "1.mp3")), link);
    publish_episode(seized, "later.mp3");
    assert_eq!(show_files(listener, &link), ["1.mp3", "-false.mp3"]);

    colleague.expect_failure(&["publisher", "revoke", "--from", "revocation"], "--yes");
    colleague.expect_failure(&["publisher", "revoke", "--from", &root_path, "--yes"], "not from");
    colleague.expect_success(&["publisher", "revoke", "--from", "revocation", "--yes"]);
    listener.expect_failure(&["get", &link], "is revoked");
    let follow = listener.query_json(&["follow", "list"]).remove(0);
    assert_eq!((&follow["is_revoked"], &follow["publisher"]), (&json!(true), &Value::Null));
}

#[test]
fn showing_a_file_that_is_no_collection_names_the_cause() {
    let [listener, holder] = &start_line();
    for (size, expected) in [(100_000, "is not a collection"), (9 << 20, "the limit is 8388608")] {
        let hash = holder.share_file(&format!("{size}.mp3"), &generate_content(size));
        listener.expect_failure(&["collection", "show", &hash], expected);
        listener.expect_failure(&["follow", "add", &hash], "expected a stable link");
    }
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
