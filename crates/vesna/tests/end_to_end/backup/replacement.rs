//! What the page's restore keeps of the state that it replaces.

use std::collections::BTreeSet;
use std::fs;
use std::io::{Seek, SeekFrom, Write};

use serde_json::{Value, json};

use super::{PASSPHRASE, export_to_new_home, find_friend, import_and_run};
use crate::catalogs::{create_catalog, start_mirror, wait_for_mirror};
use crate::deposits::{get_status, search_names, start_deposit, wait_for_deposit};
use crate::downloads::connect_client;
use crate::harness::{TestNode, start_line, wait_until};
use crate::operator::{change_settings, restore_from_page};

fn restore_with_mirror(node: &TestNode, source: &TestNode) {
    restore_from_page(node, source, json!({ "resume_mirror": true })).unwrap();
}

fn expect_recovery(publisher: &TestNode, custodian: &TestNode, hash: &str) {
    custodian.expect_success(&["friend", "restore", "--direct", "previous"]);
    wait_until(|| get_status(custodian)["stored"][0]["friend"] == "previous");
    wait_for_deposit(publisher, "complete", [0, 0, 1, 1]);
    publisher.expect_success(&["deposit", "recover", hash, "recovered.mp3"]);
    assert_eq!(publisher.read_file("recovered.mp3"), b"only copy");
}

/// Leaves the only copy of a file with `custodian`, and returns its hash.
fn deposit_only_copy(publisher: &TestNode, custodian: &TestNode) -> String {
    let hash = publisher.share_file("Эфир.mp3", b"only copy");
    // An empty share would count as an absent disk.
    publisher.write_file("radio/notes.txt", b"notes");
    start_deposit(publisher, custodian);
    wait_for_deposit(publisher, "complete", [0, 0, 1, 0]);
    publisher.expect_success(&["deposit", "pin", &hash]);
    fs::remove_file(publisher.resolve_path("radio/Эфир.mp3")).unwrap();
    wait_for_deposit(publisher, "complete", [0, 0, 1, 1]);
    wait_until(|| get_status(publisher)["own"]["pending_change_count"] == 0);
    hash
}

#[test]
fn restore_keeps_serving_a_deposit_that_is_newer_than_the_backup() {
    let [mut publisher, custodian, listener] = start_line();
    let copy = export_to_new_home(&custodian);
    deposit_only_copy(&publisher, &custodian);
    publisher.kill();
    restore_with_mirror(&custodian, &copy);
    custodian.expect_success(&["friend", "restore", "--direct", "next"]);
    wait_until(|| search_names(&listener) == ["Эфир.mp3"]);
}

#[test]
fn restore_keeps_the_deposits_of_a_lost_database() {
    let [publisher, mut custodian] = start_line();
    let copy = export_to_new_home(&custodian);
    let hash = deposit_only_copy(&publisher, &custodian);
    custodian.stop_process();
    custodian.write_file("data/state.vesna", &[7; 5000]);
    custodian.run_from_page();
    restore_with_mirror(&custodian, &copy);
    expect_recovery(&publisher, &custodian, &hash);
}

#[test]
fn state_with_a_forgotten_passphrase_is_retained_until_a_wipe() {
    let [publisher, mut custodian] = start_line();
    let copy = export_to_new_home(&custodian);
    let hash = deposit_only_copy(&publisher, &custodian);
    custodian.stop_process();
    custodian.write_file("forgotten.txt", b"forgotten words");
    custodian.expect_success(&["passphrase", "--new-passphrase-file", "forgotten.txt"]);
    custodian.run_from_page();
    restore_with_mirror(&custodian, &copy);
    assert_eq!(get_status(&custodian)["stored"], json!([]));

    // The user remembers the passphrase, and follows the manual.
    fs::remove_file(custodian.resolve_path("backup")).unwrap();
    let mut export = crate::harness::build_binary_command();
    export.current_dir(custodian.resolve_path("")).args(["--data-dir", "data/replaced-1.vesna"]);
    export.args(["backup", "export", "backup", "--passphrase-file", "forgotten.txt"]);
    assert!(export.args(["--backup-passphrase-file", PASSPHRASE[1]]).status().unwrap().success());
    restore_with_mirror(&custodian, &custodian);
    expect_recovery(&publisher, &custodian, &hash);

    custodian.expect_success(&["wipe", "--yes"]);
    assert!(!custodian.resolve_path("data").exists());
}

#[test]
fn restore_joins_the_copies_of_a_deposit_that_was_accepted_again() {
    let [publisher, mut custodian] = start_line();
    let early_copy = export_to_new_home(&custodian);
    let hash = deposit_only_copy(&publisher, &custodian);
    fs::remove_file(custodian.resolve_path("backup")).unwrap();
    let later_copy = export_to_new_home(&custodian);
    custodian.stop_process();
    custodian.write_file("forgotten.txt", b"forgotten words");
    custodian.expect_success(&["passphrase", "--new-passphrase-file", "forgotten.txt"]);
    custodian.run_from_page();
    restore_with_mirror(&custodian, &early_copy);
    custodian.expect_success(&["friend", "restore", "--direct", "previous"]);
    wait_until(|| get_status(&custodian)["requests"] == json!(["previous"]));
    custodian.expect_success(&["deposit", "accept", "previous", "--quota-gb", "1"]);

    restore_with_mirror(&custodian, &later_copy);
    expect_recovery(&publisher, &custodian, &hash);
}

#[test]
fn restore_keeps_a_later_withdrawal_custodian_and_release_time() {
    let [publisher, custodian] = start_line();
    publisher.share_file("a.mp3", b"a");
    publisher.share_file("withdrawn.mp3", b"withdrawn");
    let copy = export_to_new_home(&publisher);
    publisher.expect_success(&["share", "remove", "radio/withdrawn.mp3"]);
    publisher.expect_success(&["collection", "create", "radio", "--sign"]);
    publisher.write_file("radio/embargoed.mp3", b"embargoed");
    publisher.expect_success(&["publish", "radio/embargoed.mp3", "--at", "in 48h"]);
    start_deposit(&publisher, &custodian);

    restore_with_mirror(&publisher, &copy);
    assert_eq!(get_status(&publisher)["own"]["custodian"], "next");
    let acceptance = publisher.query_json(&["share", "add", "radio"]).pop().unwrap();
    assert_eq!(acceptance["indexed_file_count"], 1, "{acceptance}");
}

#[test]
fn restore_keeps_a_later_friend_and_returns_no_role_of_an_entry() {
    let [_previous, node, _next] = start_line();
    let copy = export_to_new_home(&node);
    node.expect_success(&["entry", "remove", "next"]);
    let later = TestNode::start();
    let code = node.expect_success(&["friend", "invite", "later"]);
    later.expect_success(&["friend", "accept", "node", code.trim()]);
    node.wait_for_friends();

    restore_with_mirror(&node, &copy);
    for (name, is_entry) in [("previous", true), ("next", false), ("later", false)] {
        assert_eq!(find_friend(&node, name)["problem"], "held");
        node.expect_success(&["friend", "restore", "--direct", name]);
        assert_eq!(find_friend(&node, name)["is_entry"], is_entry, "{name}");
    }
    node.wait_for_friends();
}

#[test]
fn restore_keeps_a_catalog_that_no_mirror_has() {
    let [node, _friend] = start_line();
    let copy = export_to_new_home(&node);
    let hash = node.share_file("a.mp3", b"a");
    node.expect_success(&["catalog", "create", "Archive", "--planned-gb", "1"]);
    node.expect_success(&["catalog", "add", &hash]);
    let expected = node.query_json(&["catalog", "list"]);
    assert_eq!(expected[0]["file_count"], 1);
    restore_with_mirror(&node, &copy);
    assert_eq!(node.query_json(&["catalog", "list"]), expected);
    // A change reads the shards.
    node.expect_success(&["friend", "restore", "--direct", "next"]);
    node.wait_for_friends();
    // No mirror can confirm that the restored node has the newest edition, so the user does.
    node.expect_success(&["catalog", "restore", expected[0]["stable_link"].as_str().unwrap()]);
    node.expect_success(&["catalog", "add", &node.share_file("b.mp3", b"b")]);
    assert_eq!(node.query_json(&["catalog", "list"])[0]["file_count"], 2);
}

#[test]
fn restore_turns_no_discovery_on_and_combines_it_with_no_proxy() {
    for proxy in ["", "127.0.0.1:1080"] {
        let node = TestNode::start();
        change_settings(&connect_client(&node), &json!({ "lan_discovery": true })).unwrap();
        let copy = export_to_new_home(&node);
        let changes = json!({ "lan_discovery": false, "proxy": proxy });
        change_settings(&connect_client(&node), &changes).unwrap();
        restore_with_mirror(&node, &copy);
        let settings: Value = connect_client(&node).get("settings").unwrap();
        assert_eq!(
            (&settings["lan_discovery"], &settings["proxy"]),
            (&json!(false), &json!(proxy))
        );
    }
}

#[test]
fn refused_or_failed_restore_leaves_the_node_running() {
    let mut node = TestNode::new();
    node.write_file("own.txt", b"own words");
    node.write_file("data/config.toml", b"listen = '0.0.0.0:0'\n");
    node.expect_success(&["init", "--passphrase-file", "own.txt"]);
    node.run(&["--passphrase-file", "own.txt"]);
    node.share_file("a.mp3", b"a");
    for (settings, expected) in [
        ("listen = '192.0.2.1:20000'", "192.0.2.1"),
        ("listen = '127.0.0.1:0'\nproxy = 'no proxy'", "proxy"),
        ("listen = '127.0.0.1:0'", "config.toml"),
    ] {
        let other = TestNode::new();
        other.init(&[]);
        other.write_file("data/config.toml", settings.as_bytes());
        fs::create_dir_all(node.resolve_path("data/config.toml.new")).unwrap();
        let error = restore_from_page(&node, &export_to_new_home(&other), json!({})).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
        assert_eq!(node.query_json(&["share", "list"]).len(), 1);
    }
}

#[test]
fn backup_of_another_identity_gets_no_name_of_a_download() {
    let [holder, node] = start_line();
    let hash = holder.share_file("Эфир.mp3", b"episode");
    node.expect_success(&["get", &hash, "--output", "private.mp3"]);
    node.write_file("own.txt", b"own words");
    node.expect_success(&["passphrase", "--new-passphrase-file", "own.txt"]);
    connect_client(&node).post::<()>("lock", &()).unwrap();
    let copy = export_to_new_home(&TestNode::start());
    restore_with_mirror(&node, &copy);
    let inventory: Value = connect_client(&node).get("wipe").unwrap();
    assert!(!inventory.to_string().contains("private.mp3"), "{inventory}");
    assert!(node.resolve_path("data/replaced-1.vesna/identity.vesna").exists());
}

#[test]
fn restore_keeps_the_traffic_since_the_backup() {
    let [holder, node] = start_line();
    let copy = export_to_new_home(&node);
    let hash = holder.share_file("Эфир.mp3", &crate::harness::generate_content(1_000_000));
    node.expect_success(&["get", &hash]);
    let get_month_bytes = || node.query_json(&["status"])[0]["month_bytes"].as_u64().unwrap();
    wait_until(|| get_month_bytes() > 1_000_000);
    restore_with_mirror(&node, &copy);
    assert!(get_month_bytes() > 1_000_000);
}

/// Restores `copy` at the locked page of `node`, whose passphrase is "own words".
fn restore_at_locked_page(node: &TestNode, copy: &TestNode, options: Value) {
    connect_client(node).post::<()>("lock", &()).unwrap();
    restore_from_page(node, copy, options).unwrap();
}

fn get_own_key(node: &TestNode) -> String {
    node.expect_success(&["publisher", "key"]).trim().to_owned()
}

fn create_publishing_key(node: &TestNode) -> String {
    node.share_file("a.mp3", b"a");
    node.expect_success(&["collection", "create", "radio", "--sign"]);
    get_own_key(node)
}

#[test]
fn locked_node_merges_its_state_only_with_its_passphrase() {
    // Whether the backup has the node's identity, and the new passphrase in the request.
    for (is_own_backup, new_passphrase) in [(false, ""), (true, ""), (true, "own words")] {
        let node = TestNode::start();
        let copy = match is_own_backup {
            true => export_to_new_home(&node),
            false => export_to_new_home(&TestNode::start()),
        };
        let key = create_publishing_key(&node);
        node.write_file("own.txt", b"own words");
        node.expect_success(&["passphrase", "--new-passphrase-file", "own.txt"]);
        if !is_own_backup {
            for path in ["data/identity.vesna", "data/identity.copy.vesna"] {
                fs::remove_file(node.resolve_path(path)).unwrap();
            }
        }
        restore_at_locked_page(&node, &copy, json!({ "new_passphrase": new_passphrase }));
        let is_merged = !new_passphrase.is_empty();
        let publishers: Value = connect_client(&node).get("publishers").unwrap();
        assert_eq!(publishers.to_string().contains(&key), is_merged, "{publishers}");
        assert_eq!(node.resolve_path("data/replaced-1.vesna").exists(), !is_merged);
    }
}

#[test]
fn restore_keeps_the_working_key_of_the_newer_redirect() {
    let node = TestNode::start();
    create_publishing_key(&node);
    node.write_file("key.txt", b"words of the key");
    let run_key_command = |arguments: &[&str]| {
        node.expect_success(
            &[&["publisher"], arguments, &["--key-passphrase-file", "key.txt"]].concat(),
        )
    };
    run_key_command(&["export", "root.key"]);
    node.expect_success(&["publisher", "redirect"]);
    let copy = export_to_new_home(&node);
    run_key_command(&["import", "root.key", "--replace"]);
    node.expect_success(&["publisher", "redirect"]);
    let expected = get_own_key(&node);
    restore_with_mirror(&node, &copy);
    assert_eq!(get_own_key(&node), expected);
    create_publishing_key(&node);
}

#[test]
fn restore_returns_no_revoked_key() {
    for has_successor in [false, true] {
        let node = TestNode::start();
        let revoked_key = create_publishing_key(&node);
        let copy = export_to_new_home(&node);
        node.expect_success(&["publisher", "revoke", "--yes"]);
        let successor = has_successor.then(|| create_publishing_key(&node));
        restore_with_mirror(&node, &copy);
        let key = create_publishing_key(&node);
        assert_ne!(key, revoked_key);
        assert!(successor.is_none_or(|expected| key == expected));
    }
}

#[test]
fn restore_keeps_the_newer_list_of_known_publishers() {
    let [seized, successor] = [(); 2].map(|()| create_publishing_key(&TestNode::start()));
    let node = TestNode::start();
    node.expect_success(&["publisher", "add", "seized", &seized]);
    let older_copy = export_to_new_home(&node);
    node.expect_success(&["publisher", "remove", "seized"]);
    node.expect_success(&["publisher", "add", "successor", &successor]);
    let expected = node.query_json(&["publisher", "list"]);
    restore_with_mirror(&node, &older_copy);
    assert_eq!(node.query_json(&["publisher", "list"]), expected);
}

#[test]
fn restore_keeps_the_withdrawals_behind_a_damaged_page() {
    const PAGE_LEN: usize = 4096;
    let node = TestNode::start();
    let paths = Vec::from_iter((0..400).map(|index| format!("radio/{index}.mp3")));
    paths.iter().for_each(|path| node.write_file(path, path.as_bytes()));
    node.expect_success(&["share", "add", "radio"]);
    let copy = export_to_new_home(&node);
    node.expect_success(&["share", "remove", &paths[0]]);

    // The first leaf of the b-tree has only rows of `entries`, and every scan starts there.
    let database = node.read_file("data/state.vesna");
    let mut offset = PAGE_LEN;
    while database[offset] == 2 {
        let cell = offset
            + usize::from(u16::from_be_bytes([database[offset + 12], database[offset + 13]]));
        offset =
            (u32::from_be_bytes(*database[cell..].first_chunk().unwrap()) as usize - 1) * PAGE_LEN;
    }
    let file = fs::File::options().write(true).open(node.resolve_path("data/state.vesna"));
    let mut file = file.unwrap();
    file.seek(SeekFrom::Start(offset as u64)).unwrap();
    file.write_all(&[0; PAGE_LEN]).unwrap();

    restore_with_mirror(&node, &copy);
    assert!(!node.resolve_path("data/state.damaged.vesna").exists());
    let acceptance = node.query_json(&["share", "add", "radio"]).pop().unwrap();
    assert_eq!(acceptance["indexed_file_count"], paths.len() - 1, "{acceptance}");
}

#[test]
fn restore_keeps_the_catalog_that_the_mirror_still_follows() {
    let node = TestNode::start();
    change_settings(&connect_client(&node), &json!({ "mirror_quota_gb": 1 })).unwrap();
    let link = node.expect_success(&["catalog", "create", "Archive", "--planned-gb", "1"]);
    node.expect_success(&["mirror", "follow", link.trim()]);
    restore_from_page(&node, &export_to_new_home(&node), json!({})).unwrap();
    assert_eq!(node.query_json(&["mirror", "status"])[0]["catalog"]["title"], "Archive");
}

/// Overwrites every leaf page of the database of `node` that has `table_name` in it.
fn damage_table(node: &TestNode, table_name: &str) {
    const PAGE_LEN: usize = 4096;
    let database = node.read_file("data/state.vesna");
    let file = fs::File::options().write(true).open(node.resolve_path("data/state.vesna"));
    let (mut file, mut damaged_count) = (file.unwrap(), 0);
    for (index, page) in database.chunks(PAGE_LEN).enumerate().skip(1) {
        if page[0] != 2 && page.windows(table_name.len()).any(|it| it == table_name.as_bytes()) {
            file.seek(SeekFrom::Start((index * PAGE_LEN) as u64)).unwrap();
            file.write_all(&[0; PAGE_LEN]).unwrap();
            damaged_count += 1;
        }
    }
    assert!(damaged_count > 0, "no page has a row of {table_name}");
}

#[test]
fn restore_keeps_the_withdrawals_of_a_damaged_page_or_reports_their_loss() {
    for is_restarted in [false, true] {
        let mut node = TestNode::start();
        let paths = Vec::from_iter((0..400).map(|index| format!("radio/{index}.mp3")));
        paths.iter().for_each(|path| node.write_file(path, path.as_bytes()));
        node.write_file("radio/private/a.mp3", b"a");
        node.expect_success(&["share", "add", "radio"]);
        let copy = export_to_new_home(&node);
        node.expect_success(&["share", "remove", "radio/private"]);
        node.write_file("radio/private/later.mp3", b"later");
        node.write_file("radio/copy.mp3", b"a");
        damage_table(&node, "withdrawn_paths");
        if is_restarted {
            node.kill();
            node.run(&[]);
        }

        restore_with_mirror(&node, &copy);
        let damage = node.query_json(&["status"]).remove(0)["database_damage"].take();
        if is_restarted {
            assert_eq!(damage["effect"], "library_pending", "{damage}");
            assert_eq!(node.read_file("data/state.damaged.vesna"), b"");
        } else {
            let acceptance = node.query_json(&["share", "add", "radio"]).pop().unwrap();
            assert_eq!(acceptance["indexed_file_count"], paths.len(), "{acceptance}");
            assert_eq!(damage, Value::Null);
        }
    }
}

#[test]
fn restore_over_a_forgotten_passphrase_deletes_no_copy_of_a_mirror() {
    let [mut maintainer, mut mirror] = start_line();
    let link = create_catalog(&maintainer);
    maintainer.expect_success(&["catalog", "add", &maintainer.share_file("1.mp3", b"1")]);
    start_mirror(&mirror, &link);
    wait_for_mirror(&mirror, "copy_count", 1);
    wait_for_mirror(&mirror, "is_idle", true);
    let copy = export_to_new_home(&mirror);
    let mut successor = export_to_new_home(&maintainer);
    maintainer.kill();
    mirror.stop_process();
    let list_copies = |node: &TestNode| {
        let entries = fs::read_dir(node.resolve_path("data/mirror")).unwrap().flatten();
        BTreeSet::from_iter(entries.map(|entry| entry.path()))
    };
    let expected_paths = list_copies(&mirror);
    assert!(expected_paths.len() >= 3, "{expected_paths:?}");
    mirror.write_file("forgotten.txt", b"forgotten words");
    mirror.expect_success(&["passphrase", "--new-passphrase-file", "forgotten.txt"]);
    mirror.run_from_page();

    restore_from_page(&mirror, &copy, json!({})).unwrap();
    // The first review finds the recording and the edition unlisted.
    wait_for_mirror(&mirror, "unlisted_count", 2);
    mirror.stop_process();
    assert_eq!(list_copies(&mirror), expected_paths);
    mirror.run(&PASSPHRASE);
    import_and_run(&mut successor);
    mirror.expect_success(&["friend", "restore", "--direct", "previous"]);
    successor.expect_success(&["friend", "restore", "--direct", "next"]);
    successor.wait_for_friends();
    assert_eq!(successor.query_json(&["catalog", "restore", &link])[0]["file_count"], 1);
}
