//! A signed collection on a removable disk, between nodes that have no friend.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use serde_json::Value;

use crate::editions::{get_stable_link, publish_episode, show_files};
use crate::harness::{TestNode, generate_content, start_line, wait_until};

const MANIFEST_NAME: &str = "edition.vesna-export";

/// Exports `link` into the directory `name` of the node's home, and returns the export's directory.
fn export_link(node: &TestNode, link: &str, name: &str) -> PathBuf {
    fs::create_dir_all(node.resolve_path(name)).unwrap();
    node.expect_success(&["collection", "export", link, name]).trim_end().into()
}

fn import_directory(node: &TestNode, directory: &Path) -> Value {
    node.query_json(&["collection", "import", directory.to_str().unwrap()]).remove(0)
}

fn expect_refusal(node: &TestNode, directory: &Path, expected: &str) {
    node.expect_failure(&["collection", "import", directory.to_str().unwrap()], expected);
}

fn get_download_directory(summary: &Value) -> PathBuf {
    summary["download"]["path"].as_str().unwrap().into()
}

/// Returns the content of each file below `directory`, by its relative path.
fn read_tree(directory: &Path) -> BTreeMap<String, Vec<u8>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let (name, path) = (entry.file_name().into_string().unwrap(), entry.path());
        if path.is_dir() {
            let nested = read_tree(&path).into_iter();
            files.extend(nested.map(|(path, content)| (format!("{name}/{path}"), content)));
        } else {
            files.insert(name, fs::read(path).unwrap());
        }
    }
    files
}

fn list_names(directory: &Path) -> Vec<String> {
    read_tree(directory).into_keys().collect()
}

#[test]
fn collection_is_imported_without_a_network_and_then_followed_and_shared() {
    let (publisher, courier) = (TestNode::start(), TestNode::start());
    publisher.write_file("radio/Эфир/1971/long.mp3", &generate_content(700_000));
    publisher.expect_success(&["share", "add", "radio"]);
    let link = get_stable_link(&publish_episode(&publisher, "1.mp3"));
    let first = export_link(&publisher, &link, "stick");
    courier.expect_success(&["publisher", "add", "Radio", &link]);
    let summary = import_directory(&courier, &publisher.resolve_path("stick"));
    assert_eq!(
        (&summary["publisher"], &summary["stable_link"]),
        (&"Radio".into(), &link.as_str().into())
    );
    let directory = get_download_directory(&summary);
    assert_eq!(read_tree(&directory), read_tree(&publisher.resolve_path("radio/Эфир")));

    // The courier's export has the same bytes and times as the publisher's.
    let second = export_link(&courier, &link, "stick");
    assert_eq!(read_tree(&second), read_tree(&first));
    let get_time =
        |directory: &Path| directory.join("1.mp3").metadata().unwrap().modified().unwrap();
    assert_eq!(get_time(&second), get_time(&first));

    assert_eq!(courier.query_json(&["follow", "add", &link])[0]["file_count"], 2);
    publish_episode(&publisher, "2.mp3");
    assert_eq!(export_link(&publisher, &link, "stick"), first);
    assert_eq!(get_download_directory(&import_directory(&courier, &first)), directory);
    let follow = courier.query_json(&["follow", "list"]).remove(0);
    assert_eq!(
        (&follow["new_files"][0]["path"], &follow["checked_unix_s"]),
        (&"2.mp3".into(), &Value::Null)
    );

    courier.expect_success(&["share", "add", directory.to_str().unwrap(), "--downloads"]);
    let [relay, listener] = start_line();
    let code = relay.expect_success(&["friend", "invite", "courier"]);
    courier.expect_success(&["friend", "accept", "relay", code.trim()]);
    courier.wait_for_friends();
    let fetched = listener.expect_success(&["get", &link]);
    assert_eq!(read_tree(fetched.trim_end().as_ref()), read_tree(&directory));
}

#[test]
fn damaged_or_incomplete_export_is_refused_with_the_name_of_its_file() {
    let (publisher, listener) = (TestNode::start(), TestNode::start());
    publish_episode(&publisher, "1.mp3");
    let link = get_stable_link(&publish_episode(&publisher, "2.mp3"));
    let export = export_link(&publisher, &link, "stick");
    for name in ["2.mp3", MANIFEST_NAME] {
        let (path, content) = (export.join(name), fs::read(export.join(name)).unwrap());
        let mut altered = content.clone();
        *altered.last_mut().unwrap() ^= 1;
        for damaged in [&altered[..], &content[1..], &[]] {
            fs::write(&path, damaged).unwrap();
            expect_refusal(&listener, &export, &format!("{name}\" is damaged or forged"));
        }
        fs::write(&path, content).unwrap();
    }
    fs::remove_file(export.join("2.mp3")).unwrap();
    expect_refusal(&listener, &export, "2.mp3\" is missing");
    expect_refusal(&listener, &publisher.resolve_path("radio"), "has an exported collection");
    assert!(listener.query_json(&["download", "list"]).is_empty());

    // Another export completes it, and a file system may have changed any name.
    fs::write(export.join(".vesna-export-0123"), "half a file").unwrap();
    fs::rename(export.join("1.mp3"), export.join("1~1.MP3")).unwrap();
    export_link(&publisher, &link, "stick");
    assert_eq!(list_names(&export), ["1~1.MP3", "2.mp3", MANIFEST_NAME]);
    let summary = import_directory(&listener, &export);
    assert_eq!(list_names(&get_download_directory(&summary)), ["1.mp3", "2.mp3"]);
}

#[test]
fn old_edition_undoes_no_retraction_and_no_revocation() {
    let [publisher, listener] = start_line();
    publish_episode(&publisher, "1.mp3");
    let link = get_stable_link(&publish_episode(&publisher, "2.mp3"));
    let old = export_link(&publisher, &link, "old");
    let updated = export_link(&publisher, &link, "updated");
    publisher.expect_success(&["share", "remove", "radio/Эфир/2.mp3"]);
    let summary = publisher.query_json(&["collection", "export", &link, "updated"]).remove(0);
    assert_eq!(summary["other_paths"], serde_json::json!(["2.mp3"]));

    // One node knows the newer edition from a disk, and the other as a follower.
    let courier = TestNode::start();
    import_directory(&courier, &updated);
    listener.expect_success(&["follow", "add", &link]);
    for node in [&courier, &listener] {
        let summary = import_directory(node, &old);
        assert_eq!(summary["retracted_count"], 1);
        assert_eq!(list_names(&get_download_directory(&summary)), ["1.mp3"]);
        assert_eq!(list_names(&export_link(node, &link, "stick")), ["1.mp3", MANIFEST_NAME]);
    }
    assert_eq!(show_files(&courier, &link), ["1.mp3"]);
    let arguments = ["collection", "export", &link, updated.to_str().unwrap()];
    listener.expect_failure(&arguments, "has a newer edition");

    publisher.expect_success(&["publisher", "revoke", "--yes"]);
    listener.expect_success(&["follow", "refresh"]);
    expect_refusal(&listener, &updated, "is revoked or replaced");
    listener.expect_failure(&["collection", "export", &link, "stick"], "is revoked or replaced");
}

#[test]
fn repeated_import_keeps_the_directory_of_the_first() {
    let (publisher, listener) = (TestNode::start(), TestNode::start());
    let link = get_stable_link(&publish_episode(&publisher, "1.mp3"));
    let export = export_link(&publisher, &link, "stick");
    listener.expect_success(&[
        "collection",
        "import",
        export.to_str().unwrap(),
        "--output",
        "radio",
    ]);
    let directory = get_download_directory(&import_directory(&listener, &export));
    assert_eq!(directory, listener.resolve_path("radio/Эфир"));
}

#[test]
fn import_completes_a_download_that_waits_for_the_network() {
    let (publisher, listener) = (TestNode::start(), TestNode::start());
    let collection = publish_episode(&publisher, "1.mp3");
    let link = collection["link"].as_str().unwrap();
    let mut get = listener.build_command(&["get", "--wait", link]).spawn().unwrap();
    wait_until(|| {
        listener.query_json(&["download", "list"]).iter().any(|row| row["stall"] == "offline")
    });
    let summary = import_directory(&listener, &export_link(&publisher, link, "stick"));
    assert!(get.wait().unwrap().success());
    assert_eq!(list_names(get_download_directory(&summary).parent().unwrap()), ["Эфир/1.mp3"]);
}

#[test]
fn export_has_no_file_from_outside_the_directory_of_its_collection() {
    let [publisher, listener] = start_line();
    publish_episode(&publisher, "1.mp3");
    let link = get_stable_link(&publish_episode(&publisher, "2.mp3"));
    listener.share_file("own.mp3", b"2.mp3");
    fs::create_dir(listener.resolve_path("stick")).unwrap();
    listener.expect_failure(&["collection", "export", &link, "stick"], "download them first");
    listener.expect_success(&["get", &link, "--only", "1.mp3"]);
    listener.expect_failure(&["collection", "export", &link, "absent"], "absent");
    listener.expect_failure(&["collection", "export", &link, "data"], "holds the node's keys");
    let export = export_link(&listener, &link, "stick");
    assert_eq!(list_names(&export), ["1.mp3", MANIFEST_NAME]);

    let summary = import_directory(&TestNode::start(), &export);
    assert_eq!(summary["download"]["state"], "completed");
    assert_eq!(summary["download"]["collection"]["requested_file_count"], 1);
}

#[test]
fn working_key_is_imported_under_the_link_of_its_root_key() {
    let (publisher, listener) = (TestNode::start(), TestNode::start());
    let link = get_stable_link(&publish_episode(&publisher, "1.mp3"));
    let old = export_link(&publisher, &link, "old");
    publisher.write_file("passphrase", b"correct horse");
    publisher.expect_success(
        &[&["publisher", "export", "root.key"][..], &crate::editions::KEY_OPTIONS].concat(),
    );
    publisher.expect_success(&["publisher", "redirect"]);
    listener.expect_success(&["publisher", "add", "Radio", &link]);
    let summary = import_directory(&listener, &export_link(&publisher, &link, "new"));
    assert_eq!((&summary["publisher"], &summary["stable_link"]), (&"Radio".into(), &link.into()));
    expect_refusal(&listener, &old, "is revoked or replaced");
}

#[test]
fn import_after_a_redirect_keeps_the_directory() {
    let (publisher, listener) = (TestNode::start(), TestNode::start());
    let link = get_stable_link(&publish_episode(&publisher, "1.mp3"));
    let first = import_directory(&listener, &export_link(&publisher, &link, "old"));
    crate::editions::export_key(&publisher);
    publisher.expect_success(&["publisher", "redirect"]);
    publish_episode(&publisher, "2.mp3");
    let second = import_directory(&listener, &export_link(&publisher, &link, "new"));
    assert_eq!(get_download_directory(&second), get_download_directory(&first));
}

#[test]
fn path_of_the_manifest_names_its_export() {
    let (publisher, listener) = (TestNode::start(), TestNode::start());
    let link = get_stable_link(&publish_episode(&publisher, "1.mp3"));
    let path = export_link(&publisher, &link, "stick").join(MANIFEST_NAME);
    assert_eq!(import_directory(&listener, &path)["file_count"], 1);
}

#[test]
fn export_after_a_redirect_updates_the_directory_and_the_retired_key_does_not() {
    let (publisher, courier) = (TestNode::start(), TestNode::start());
    let link = get_stable_link(&publish_episode(&publisher, "1.mp3"));
    let directory = export_link(&publisher, &link, "stick");
    import_directory(&courier, &directory);
    publisher.write_file("secret", b"a passphrase for the key");
    publisher.expect_success(&["publisher", "export", "key", "--key-passphrase-file", "secret"]);
    publisher.expect_success(&["publisher", "redirect"]);
    publish_episode(&publisher, "2.mp3");
    assert_eq!(export_link(&publisher, &link, "stick"), directory);

    let stick = publisher.resolve_path("stick");
    courier.expect_failure(&["collection", "export", &link, stick.to_str().unwrap()], "newer");
    let summary = import_directory(&TestNode::start(), &stick);
    assert_eq!(summary["stable_link"], link);
    assert_eq!(list_names(&directory), ["1.mp3", "2.mp3", MANIFEST_NAME]);
}

#[test]
fn repeated_export_repairs_a_damaged_manifest_but_not_that_of_other_files() {
    let publisher = TestNode::start();
    let link = get_stable_link(&publish_episode(&publisher, "1.mp3"));
    let directory = export_link(&publisher, &link, "stick");
    let files = read_tree(&directory);
    fs::write(directory.join(MANIFEST_NAME), b"").unwrap();
    assert_eq!(export_link(&publisher, &link, "stick"), directory);
    assert_eq!(read_tree(&directory), files);
    import_directory(&TestNode::start(), &publisher.resolve_path("stick"));

    fs::write(directory.join(MANIFEST_NAME), b"").unwrap();
    fs::write(directory.join("1.mp3"), b"the episode of another programme").unwrap();
    assert_ne!(export_link(&publisher, &link, "stick"), directory);
}

fn find_download(node: &TestNode, name: &str) -> Option<Value> {
    node.query_json(&["download", "list"]).into_iter().find(|row| row["name"] == name)
}

#[test]
fn deleted_episodes_stay_deleted_unless_the_stick_has_no_other() {
    let (publisher, listener) = (TestNode::start(), TestNode::start());
    let [.., edition] = ["1.mp3", "2.mp3", "3.mp3"].map(|name| publish_episode(&publisher, name));
    let link = get_stable_link(&edition);
    let export = export_link(&publisher, &link, "stick");
    let directory = get_download_directory(&import_directory(&listener, &export));
    let delete_episode = |name| {
        let id = find_download(&listener, name).unwrap()["id"].to_string();
        listener.expect_success(&["download", "delete", &id]);
    };
    delete_episode("1.mp3");
    fs::remove_file(directory.join("2.mp3")).unwrap();
    publish_episode(&publisher, "4.mp3");
    export_link(&publisher, &link, "stick");
    for _ in 0..2 {
        let summary = import_directory(&listener, &export);
        assert_eq!((&summary["file_count"], &summary["deleted_count"]), (&2.into(), &2.into()));
        assert_eq!(list_names(&directory), ["3.mp3", "4.mp3"]);
    }
    ["3.mp3", "4.mp3"].into_iter().for_each(delete_episode);
    let directory = get_download_directory(&import_directory(&listener, &export));
    assert_eq!(list_names(&directory).len(), 4);
}

#[test]
fn import_of_all_files_saves_a_deleted_episode_again() {
    let (publisher, listener) = (TestNode::start(), TestNode::start());
    let [.., edition] = ["1.mp3", "2.mp3", "3.mp3"].map(|name| publish_episode(&publisher, name));
    let export = export_link(&publisher, &get_stable_link(&edition), "stick");
    let directory = get_download_directory(&import_directory(&listener, &export));
    let id = find_download(&listener, "1.mp3").unwrap()["id"].to_string();
    listener.expect_success(&["download", "delete", &id]);
    fs::remove_file(directory.join("2.mp3")).unwrap();
    listener.expect_success(&["collection", "import", export.to_str().unwrap(), "--all"]);
    assert_eq!(list_names(&directory), ["1.mp3", "2.mp3", "3.mp3"]);
}

#[test]
fn partial_stick_neither_fetches_nor_declines_the_other_episodes() {
    let [listener, publisher, courier] = start_line();
    let link = get_stable_link(&publish_episode(&publisher, "1.mp3"));
    let directory = PathBuf::from(listener.expect_success(&["get", &link]).trim_end());
    ["2.mp3", "3.mp3"].iter().for_each(|name| _ = publish_episode(&publisher, name));
    courier.expect_success(&["get", &link, "--only", "3.mp3"]);
    import_directory(&listener, &export_link(&courier, &link, "stick"));
    assert_eq!(list_names(&directory), ["1.mp3", "3.mp3"]);
    assert_eq!(find_download(&listener, "2.mp3"), None);
    publish_episode(&publisher, "4.mp3");
    listener.expect_success(&["get", &link]);
    assert_eq!(list_names(&directory), ["1.mp3", "2.mp3", "3.mp3", "4.mp3"]);
}

#[test]
fn import_does_not_wait_behind_episodes_that_wait_for_the_network() {
    let [listener, mut publisher, courier] = start_line();
    for number in 1..=5 {
        publisher
            .write_file(&format!("radio/Эфир/{number}.mp3"), &generate_content(9_000_000 + number));
    }
    publisher.expect_success(&["share", "add", "radio"]);
    let [_, edition] = ["8.mp3", "9.mp3"].map(|name| publish_episode(&publisher, name));
    let link = get_stable_link(&edition);
    let [first_export, export] = ["8.mp3", "9.mp3"].map(|name| {
        courier.expect_success(&["get", &link, "--only", name]);
        export_link(&courier, &link, &format!("stick with {name}"))
    });
    publisher.kill();
    let summary = import_directory(&listener, &first_export);
    listener.expect_success(&["download", "resume", &summary["download"]["id"].to_string()]);
    wait_until(|| find_download(&listener, "9.mp3").is_some_and(|row| row["stall"] == "queued"));

    let mut command = listener.build_command(&["collection", "import", export.to_str().unwrap()]);
    let mut process = command.spawn().unwrap();
    wait_until(|| process.try_wait().unwrap().is_some());
    assert!(process.wait().unwrap().success());
    assert_eq!(list_names(&get_download_directory(&summary)), ["8.mp3", "9.mp3"]);
}

#[test]
fn own_export_is_signed_with_the_own_key() {
    let publisher = TestNode::start();
    let link = get_stable_link(&publish_episode(&publisher, "1.mp3"));
    let directory = export_link(&publisher, &link, "stick");
    let arguments = ["collection", "import", directory.to_str().unwrap()];
    let notices = crate::download_identity::run_command(&publisher, &arguments).1;
    assert!(notices.contains("your own key"), "{notices}");
    assert_eq!(import_directory(&TestNode::start(), &directory)["is_own_key"], false);
}
