//! Exporting and importing an identity.

mod both_orders;
mod catch_up;
#[cfg(target_os = "linux")]
mod crash_points;
#[cfg(target_os = "linux")]
mod known_issues;
mod replacement;

use std::fs;

use serde_json::{Value, json};
use vesna::api::Client;

use crate::deposits::{get_status, start_deposit, wait_for_deposit};
use crate::harness::{TestNode, allocate_port, start_line, wait_until};

pub(crate) const PASSPHRASE: [&str; 2] = ["--passphrase-file", "passphrase.txt"];

/// Exports `node`, and returns a stopped node that has the backup and its passphrase in files.
pub(crate) fn export_to_new_home(node: &TestNode) -> TestNode {
    let copy = TestNode::new();
    for home in [node, &copy] {
        home.write_file("passphrase.txt", "пять слов для копии".as_bytes());
    }
    let export = ["backup", "export", "backup", "--backup-passphrase-file", "passphrase.txt"];
    node.expect_success(&export);
    node.expect_failure(&export, "already exists");
    copy.write_file("backup", &node.read_file("backup"));
    copy
}

pub(crate) fn import_and_run(node: &mut TestNode) {
    let address = format!("127.0.0.1:{}", allocate_port());
    node.expect_success(
        &[&["backup", "import", "backup", "--listen", &address][..], &PASSPHRASE].concat(),
    );
    node.run(&PASSPHRASE);
}

fn find_friend(node: &TestNode, name: &str) -> Value {
    node.query_json(&["friend", "list"]).into_iter().find(|friend| friend["name"] == name).unwrap()
}

#[test]
fn imported_identity_contacts_only_the_friends_that_the_user_confirms() {
    let [trusted, mut node, removed] = start_line();
    node.expect_success(&["friend", "invite", "Unused"]);
    let safety_number = find_friend(&node, "previous")["safety_number"].clone();
    let mut copy = export_to_new_home(&node);
    assert!(!copy.read_file("backup").windows(8).any(|window| window == b"previous"));
    node.expect_success(&["friend", "remove", "next"]);
    node.kill();

    copy.write_file("wrong.txt", b"other words");
    copy.expect_failure(&["backup", "import", "backup", "--passphrase-file", "wrong.txt"], "wrong");
    copy.expect_failure(
        &[&["backup", "import", "wrong.txt"][..], &PASSPHRASE].concat(),
        "not a backup",
    );
    copy.write_file("truncated", &copy.read_file("backup")[..100]);
    copy.expect_failure(&[&["backup", "import", "truncated"][..], &PASSPHRASE].concat(), "damaged");
    import_and_run(&mut copy);
    copy.expect_failure(
        &[&["backup", "import", "backup"][..], &PASSPHRASE].concat(),
        "already has",
    );
    let problems: Vec<_> =
        copy.query_json(&["friend", "list"]).iter().map(|row| row["problem"].clone()).collect();
    assert_eq!(problems, ["held", "held"]);
    assert_eq!(copy.query_json(&["status"])[0]["sent_bytes"], 0);

    copy.expect_success(&["friend", "restore", "--direct", "previous"]);
    wait_until(|| find_friend(&copy, "previous")["is_active_entry"] == true);
    assert_eq!(find_friend(&copy, "previous")["safety_number"], safety_number);
    assert_eq!(find_friend(&trusted, "next")["is_duplicated"], false);
    assert_eq!(find_friend(&copy, "next")["problem"], "held");
    assert_eq!(find_friend(&removed, "previous")["online"], false);
}

#[test]
fn restore_replaces_an_identity_with_a_backup_but_not_with_a_key_file() {
    let [_friend, node] = start_line();
    let copy = export_to_new_home(&TestNode::start());
    node.write_file("passphrase.txt", &copy.read_file("passphrase.txt"));
    node.share_file("episode.mp3", b"episode");
    node.expect_success(&["collection", "create", "radio", "--sign"]);
    node.expect_success(&["publisher", "export", "key", "--key-passphrase-file", "passphrase.txt"]);
    let client = Client::connect(&node.resolve_path("data")).unwrap();
    let restore = |content: Vec<u8>| {
        let backup =
            json!({ "name": "file", "content": hex::encode(content), "replace_identity": true });
        let passphrase = String::from_utf8(node.read_file("passphrase.txt")).unwrap();
        client.post::<()>("startup", &json!({ "passphrase": passphrase, "backup": backup }))
    };

    // A key file is sealed as a backup is.
    assert!(restore(node.read_file("key")).is_err());
    assert_eq!(node.query_json(&["friend", "list"]).len(), 1);
    restore(copy.read_file("backup")).unwrap();
    assert!(node.query_json(&["friend", "list"]).is_empty());
}

#[test]
fn identity_that_runs_in_two_places_is_reported_to_its_friend() {
    let [mut friend, node] = start_line();
    let mut copy = export_to_new_home(&node);
    import_and_run(&mut copy);
    copy.expect_success(&["friend", "restore", "--direct", "previous"]);
    wait_until(|| find_friend(&friend, "next")["is_duplicated"] == true);
    assert!(friend.expect_success(&["status"]).contains("next runs in two places"));

    drop(copy);
    friend.expect_success(&["stop"]);
    friend.run(&[]);
    let row = find_friend(&friend, "next");
    assert_eq!(row["is_duplicated"], true);
    friend.expect_success(&["friend", "verify", "next", row["safety_number"].as_str().unwrap()]);
    assert_eq!(find_friend(&friend, "next")["is_duplicated"], false);
}

#[test]
fn backup_keeps_the_port_and_the_proxy_but_no_absent_download_directory() {
    let node = TestNode::new();
    node.init(&[]);
    let settings = "listen = \"127.0.0.2:20471\"\nproxy = \"127.0.0.1:9050\"\nrelay = false\n";
    let text = format!("{settings}download_directory = \"/absent/disk\"\n");
    node.write_file("data/config.toml", text.as_bytes());
    let copy = export_to_new_home(&node);
    copy.expect_success(&[&["backup", "import", "backup"][..], &PASSPHRASE].concat());
    let restored = String::from_utf8(copy.read_file("data/config.toml")).unwrap();
    assert_eq!(restored, format!("{settings}download_directory = \"downloads\"\n"));
}

#[test]
fn backup_of_a_stopped_publisher_has_its_custodian() {
    let [mut publisher, custodian] = start_line();
    publisher.share_file("a.mp3", b"a");
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 1, 0]);
    publisher.stop_process();
    let mut copy = export_to_new_home(&publisher);
    import_and_run(&mut copy);
    assert_eq!(get_status(&copy)["own"]["custodian"], "next");
}

#[test]
fn node_asks_for_a_backup_until_one_has_its_publishing_key() {
    for is_running in [true, false] {
        let mut node = TestNode::start();
        let is_unsaved =
            |node: &TestNode| node.query_json(&["status"])[0]["has_unsaved_publishing_key"] == true;
        export_to_new_home(&node);
        fs::remove_file(node.resolve_path("backup")).unwrap();
        node.share_file("a.mp3", b"a");
        assert!(!is_unsaved(&node));
        let output = node.build_command(&["collection", "create", "radio", "--sign"]).output();
        assert!(String::from_utf8(output.unwrap().stderr).unwrap().contains("backup export"));
        assert!(is_unsaved(&node) && node.expect_success(&["status"]).contains("backup export"));

        if !is_running {
            node.stop_process();
        }
        let mut copy = export_to_new_home(&node);
        if !is_running {
            node.run(&[]);
        }
        import_and_run(&mut copy);
        assert!(!is_unsaved(&node) && !is_unsaved(&copy));
    }
}

#[test]
fn white_space_around_a_passphrase_is_no_part_of_it() {
    let node = TestNode::new();
    node.write_file("saved.txt", b"five random words \r\n");
    node.write_file("passphrase.txt", b"five random words");
    node.init(&["--passphrase-file", "saved.txt"]);
    let export = ["backup", "export", "backup", "--backup-passphrase-file", "saved.txt"];
    node.expect_success(&[&export[..], &PASSPHRASE].concat());
    for path in ["passphrase.txt", "saved.txt"] {
        fs::remove_dir_all(node.resolve_path("data")).unwrap();
        node.expect_success(&["backup", "import", "backup", "--passphrase-file", path]);
    }
}

#[test]
fn backup_of_over_128_mib_is_imported() {
    let node = TestNode::new();
    node.init(&[]);
    // A comment in the settings stands for the manifest of 150,000 deposited files.
    let comment = format!("version = 2\n# {}\n", "x".repeat(129 << 20));
    node.write_file("data/config.toml", comment.as_bytes());
    let copy = export_to_new_home(&node);
    copy.expect_success(&[&["backup", "import", "backup"][..], &PASSPHRASE].concat());
    assert!(copy.read_file("data/config.toml").len() >= comment.len());
}

#[test]
fn refused_entry_that_is_removed_and_invited_again_fills_no_vacancy() {
    let [node, friend] = start_line();
    let row = find_friend(&node, "next");
    node.expect_success(&[
        "friend",
        "verify",
        "next",
        row["safety_number"].as_str().unwrap(),
        "--no-entry",
    ]);
    node.expect_success(&["friend", "remove", "next"]);
    friend.expect_success(&["friend", "remove", "previous"]);
    let code = node.expect_success(&["friend", "invite", "next"]);
    friend.expect_success(&["friend", "accept", "previous", code.trim()]);
    node.wait_for_friends();
    assert_eq!(find_friend(&node, "next")["is_entry"], false);
}
