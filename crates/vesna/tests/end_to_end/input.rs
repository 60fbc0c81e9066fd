//! Mistyped fields, and paths that are symbolic links or are not Unicode.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;

use serde_json::{Value, json};
use ureq::http::Method;

use crate::deposits::{get_status, start_deposit};
use crate::downloads::connect_client;
use crate::harness::{TestNode, start_line, wait_until};

fn list_offered_sizes(node: &TestNode) -> Vec<u64> {
    let files = node.query_json(&["share", "files"]);
    files.iter().map(|file| file["size"].as_u64().unwrap()).collect()
}

#[test]
fn unknown_field_of_a_request_is_refused() {
    let node = TestNode::start();
    node.write_file("radio/private.mp3", b"private");
    let (client, path, hash) = (connect_client(&node), node.resolve_path("radio"), "ab".repeat(32));
    for (route, body) in [
        ("shares/add", json!({ "path": path, "typo": [] })),
        ("shares/preview", json!({ "path": path, "typo": [] })),
        ("shares/accept", json!({ "path": path, "typo": [] })),
        ("downloads", json!({ "hash": hash, "typo": path })),
        ("downloads/batch", json!({ "items": [{ "hash": hash }], "typo": path })),
        ("downloads/batch", json!({ "items": [{ "hash": hash, "typo": ["a.mp3"] }] })),
        ("downloads/delete", json!({ "ids": [], "typo": true })),
        ("downloads/1/delete", json!({ "typo": true })),
        ("friends/invite", json!({ "name": "Anna", "typo": true })),
        ("friends/accept", json!({ "name": "Anna", "code": "", "typo": true })),
        ("friends/verify", json!({ "name": "Anna", "safety_number": "", "typo": false })),
        ("catalogs/remove", json!({ "hashes": [], "typo": "Archive" })),
        ("startup", json!({ "backup": { "name": "", "content": "", "typo": "" } })),
        ("deposits/own/schedule", json!({ "max_file_count": 1, "typo": 0 })),
    ] {
        let method = if route.starts_with("deposits") { Method::PUT } else { Method::POST };
        let error = client.open_stream::<Value>(method, route, &body).err();
        assert!(format!("{error:?}").contains("unknown field `typo`"), "{route}: {error:?}");
    }
    assert_eq!(node.query_json(&["share", "list"]).len(), 0);
}

#[test]
fn search_result_is_a_download_item() {
    let [node, holder] = start_line();
    let hash = holder.share_file("interview.mp3", b"talk");
    let result: Value = node.search_first_line(&["interview", "--json"]).parse().unwrap();
    let client = connect_client(&node);
    assert_eq!(client.post::<Value>("downloads", &result).unwrap()["hash"], hash);
    client.post::<Value>("downloads/batch", &json!({ "items": [result] })).unwrap();
}

#[test]
fn symbolic_link_fails_an_edition_only_if_it_lacks_the_target() {
    let node = TestNode::start();
    node.write_file("other/c.mp3", b"ccc");
    node.write_file("radio/b.mp3", b"bb");
    symlink("b.mp3", node.resolve_path("radio/latest.mp3")).unwrap();
    node.share_file("a.mp3", b"a");
    let create = ["collection", "create", "radio", "--title", "News"];
    node.expect_success(&create);
    node.expect_success(&["share", "remove", "radio/b.mp3"]);
    node.expect_success(&create);
    symlink("../other/c.mp3", node.resolve_path("radio/c.mp3")).unwrap();
    assert_eq!(node.build_command(&create).output().unwrap().status.code(), Some(1));
}

#[test]
fn withdrawal_of_a_symbolic_link_withholds_and_names_its_target() {
    let node = TestNode::start();
    node.share_file("a.mp3", b"a");
    symlink("a.mp3", node.resolve_path("radio/latest.mp3")).unwrap();
    for (arguments, expected_status) in [(&["add", "radio", "--exclude"][..], 1), (&["remove"], 0)]
    {
        node.expect_success(&["share", "add", "radio/a.mp3"]);
        assert_eq!(list_offered_sizes(&node), [1]);
        let output = node
            .build_command(&["share"])
            .args(arguments)
            .arg("radio/latest.mp3")
            .output()
            .unwrap();
        assert_eq!(output.status.code(), Some(expected_status));
        assert!(String::from_utf8(output.stderr).unwrap().contains("a.mp3\" is left out"));
        assert!(list_offered_sizes(&node).is_empty());
    }
}

#[test]
fn file_with_a_legacy_name_is_withdrawn_by_either_spelling() {
    let node = TestNode::start();
    let path = OsStr::from_bytes(b"radio/\xe8\xed\xf2\xe5\xf0\xe2\xfc\xfe.mp3");
    node.write_file("radio/интервью.mp3", b"a");
    fs::write(node.resolve_path(path), b"bb").unwrap();
    let run_share = |arguments: &[&str]| {
        let output = node.build_command(&["share"]).args(arguments).arg(path).output().unwrap();
        assert!(output.status.success(), "{arguments:?}: {output:?}");
    };
    for arguments in [&["add", "radio", "--exclude"][..], &["remove"]] {
        run_share(arguments);
        assert_eq!(list_offered_sizes(&node), [1]);
        run_share(&["add"]);
        assert_eq!(list_offered_sizes(&node).len(), 2);
    }
    assert_eq!(node.query_json(&["share", "remove", "radio/интервью.mp3"])[0]["file_count"], 2);
    assert!(list_offered_sizes(&node).is_empty());
}

#[test]
fn collection_of_a_directory_with_an_8_bit_path_is_stored_and_deposited() {
    let [mut node, custodian] = start_line();
    let path = node.resolve_path(OsStr::from_bytes(b"radio/\xc0\xf0\xf5\xe8\xe2"));
    fs::create_dir_all(&path).unwrap();
    fs::write(path.join("a.mp3"), b"a").unwrap();
    node.expect_success(&["share", "add", "radio"]);
    assert_eq!(list_offered_sizes(&node), [1]);
    let mut command = node.build_command(&["collection", "create", "--title", "Архив"]);
    let output = command.arg(path).output().unwrap();
    assert!(output.status.success(), "the path is refused: {output:?}");

    start_deposit(&node, &custodian);
    let count_stored_files = || get_status(&custodian)["stored"][0]["file_count"].clone();
    wait_until(|| count_stored_files() == 2);
    node.stop_process();
    node.run(&[]);
    let collection = node.query_json(&["collection", "list"]).remove(0);
    let displayed_path = collection["path"].as_str().unwrap();
    assert!(displayed_path.ends_with("radio/Архив"), "{collection}");
    node.expect_success(&["collection", "remove", displayed_path]);
    wait_until(|| count_stored_files() == 1);
}

#[test]
fn setting_is_saved_in_the_target_of_a_linked_configuration() {
    let node = TestNode::start();
    let [path, target] = ["data/config.toml", "vesna.toml"].map(|path| node.resolve_path(path));
    fs::rename(&path, &target).unwrap();
    symlink("../vesna.toml", &path).unwrap();
    let changes = json!({ "language": "ru" });
    connect_client(&node).call::<Value>(Method::PATCH, "settings", &changes).unwrap();
    assert!(path.is_symlink());
    assert!(fs::read_to_string(target).unwrap().contains("language = \"ru\""));
}

#[test]
fn output_path_does_not_reach_the_data_directory_through_an_absent_one() {
    let node = TestNode::start();
    for path in ["data/absent/../partial/", "absent/../data/"] {
        let request = json!({ "hash": "ab".repeat(32), "output": node.resolve_path(path) });
        let error = connect_client(&node).post::<Value>("downloads", &request).err();
        assert!(format!("{error:?}").contains("saving_among_keys"), "{path}: {error:?}");
    }
}

#[test]
fn typed_name_matches_its_decomposed_form() {
    let node = TestNode::start();
    let (typed_name, decomposed_name) = ("Андрей", "Андреи\u{306}");
    node.expect_success(&["friend", "invite", decomposed_name]);
    node.expect_failure(&["friend", "invite", typed_name], typed_name);
    node.expect_success(&["friend", "remove", typed_name]);
    assert!(node.query_json(&["friend", "list"]).is_empty());

    let key = vesna_store::SigningKey::from_seed(&[1; 32]).public_key().to_string();
    node.expect_success(&["publisher", "add", decomposed_name, &key]);
    node.expect_success(&["publisher", "remove", typed_name]);
    assert!(node.query_json(&["publisher", "list"]).is_empty());
}

#[test]
fn typed_path_selects_its_decomposed_form() {
    let [node, holder] = crate::harness::start_line();
    holder.write_file("radio/Первыи\u{306}/1.mp3", b"first");
    holder.write_file("radio/Второи\u{306}/2.mp3", b"second");
    holder.expect_success(&["share", "add", "radio"]);
    let link = holder.expect_success(&["collection", "create", "radio", "--title", "Show"]);
    node.expect_success(&["get", &link, "--only", "Первый", "--output", "saved/"]);
    assert_eq!(node.read_file("saved/Show/Первый/1.mp3"), b"first");
    assert!(!node.resolve_path("saved/Show/Второй").exists());
    node.expect_success(&["get", &link, "--only", "Второй/2.mp3", "--output", "saved/"]);
    assert_eq!(node.read_file("saved/Show/Второй/2.mp3"), b"second");
}
