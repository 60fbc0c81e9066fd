//! Data directories that commit fb2d487 wrote, by `tests/fixtures/generate-fb2d487`.

use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use serde_json::Value;

use crate::download_identity::run_command;
use crate::harness::{TestNode, wait_until};
use crate::upgrade::{PASSPHRASE_OPTIONS, assert_same_fields, extract_archive, read_objects};

const ROOT: &str = "/tmp/vesna-fixture-fb2d487";
const FRIEND_FIELDS: &[&str] = &["name", "safety_number", "is_entry", "is_verified"];

/// The custodian and its three friends. `link.txt` in a home directory has that node's stable link.
pub(crate) struct Fixture {
    /// Anna. Her deposit has a released signed collection of two episodes, a third episode and an
    /// edition that wait, and two files that she has moved to `deleted`: one released, one withheld.
    pub(crate) publisher: TestNode,
    /// Борис. It has a passphrase, Anna's deposit, and one copy of the catalog's two. It has purged
    /// the other.
    pub(crate) custodian: TestNode,
    /// Gleb. It maintains the catalog.
    pub(crate) maintainer: TestNode,
    /// Vera. It has a passphrase, follows and has downloaded the collection, and paused `long.wav`.
    pub(crate) listener: TestNode,
    _lock_file: File,
}

impl Fixture {
    /// Extracts the four stopped nodes.
    pub(crate) fn extract() -> Self {
        let lock_file = extract_archive("fb2d487", ROOT);
        let [publisher, custodian, maintainer, listener] =
            ["publisher", "custodian", "maintainer", "listener"]
                .map(|name| TestNode::adopt(Path::new(ROOT).join(name)));
        Self { publisher, custodian, maintainer, listener, _lock_file: lock_file }
    }

    /// Starts all nodes, and waits until they are connected and have loaded what they store.
    pub(crate) fn run(&mut self) {
        self.custodian.run(PASSPHRASE_OPTIONS);
        self.publisher.run(&[]);
        self.maintainer.run(&[]);
        self.listener.run(PASSPHRASE_OPTIONS);
        for node in self.list_nodes() {
            node.wait_for_friends();
            node.wait_for_indexing();
        }
        wait_until(|| self.custodian.query_json(&["mirror", "status"])[0]["is_loading"] == false);
        wait_for_deposit(&self.publisher);
    }

    fn list_nodes(&self) -> [&TestNode; 4] {
        [&self.publisher, &self.custodian, &self.maintainer, &self.listener]
    }
}

fn wait_for_deposit(publisher: &TestNode) {
    wait_until(|| publisher.query_json(&["deposit", "status"])[0]["own"]["state"] == "complete");
}

fn sort_by_hash(mut files: Vec<Value>) -> Vec<Value> {
    files.sort_by_key(|file| file["hash"].to_string());
    files
}

/// Asserts that `listener` can fetch the content of `path` in the home directory of `owner`.
#[track_caller]
fn assert_fetchable(listener: &TestNode, owner: &TestNode, path: &str) {
    let expected = owner.read_file(path);
    let hash = blake3::hash(&expected).to_string();
    listener.expect_success(&["get", &hash, "--output", &hash]);
    assert!(listener.read_file(&hash) == expected, "{path}");
}

#[test]
fn directories_open_whole() {
    let mut fixture = Fixture::extract();
    fixture.run();
    let Fixture { publisher, custodian, maintainer, listener, .. } = &fixture;

    let lists: [(&str, &[&str]); 7] = [
        ("friend", FRIEND_FIELDS),
        ("download", &["id", "hash", "name", "size", "path", "state", "verified_bytes"]),
        ("share", &["path"]),
        ("collection", &["hash", "title", "file_count", "publisher_key", "state"]),
        ("publisher", &["name", "key"]),
        ("follow", &["link", "title", "publisher", "is_revoked", "file_count"]),
        ("catalog", &["stable_link", "hash", "file_count", "planned_bytes"]),
    ];
    for node in fixture.list_nodes() {
        for (command, fields) in lists {
            let expected = read_objects(node, &format!("{command}s.jsonl"));
            assert_same_fields(&node.query_json(&[command, "list"]), &expected, fields);
        }
        assert_same_fields(
            &sort_by_hash(node.query_json(&["share", "files"])),
            &sort_by_hash(read_objects(node, "files.jsonl")),
            &["hash", "path"],
        );
    }
    assert_same_fields(
        &sort_by_hash(publisher.query_json(&["deposit", "files"])),
        &sort_by_hash(read_objects(publisher, "deposit-files.jsonl")),
        &["hash", "name", "state"],
    );
    assert_same_fields(
        &custodian.query_json(&["mirror", "status"]),
        &read_objects(custodian, "mirror.jsonl"),
        &["quota_bytes", "copy_count", "hidden_count"],
    );

    assert_fetchable(listener, publisher, "deleted/only copy.wav");
    listener.expect_success(&["download", "resume", "5"]);
    wait_until(|| {
        listener.query_json(&["download", "list"]).iter().all(|row| row["state"] == "completed")
    });
    assert!(
        listener.read_file("data/downloads/long.wav") == maintainer.read_file("radio/long.wav")
    );
    fixture.maintainer.kill();
    assert_fetchable(&fixture.listener, &fixture.maintainer, "radio/listed.wav");
}

#[test]
fn waiting_edition_is_released_and_reaches_its_follower() {
    let mut fixture = Fixture::extract();
    fixture.run();
    let Fixture { publisher, listener, .. } = &fixture;
    publisher.expect_success(&["deposit", "release", "--yes"]);
    wait_until(|| {
        publisher.query_json(&["deposit", "files"]).iter().all(|file| file["state"] != "waiting")
    });
    let link = String::from_utf8(publisher.read_file("link.txt")).unwrap();
    listener.expect_success(&["get", link.trim()]);
    for name in (1..=3).map(|episode| format!("episode {episode}.wav")) {
        let expected = publisher.read_file(&format!("radio/series/{name}"));
        assert!(listener.read_file(&format!("data/downloads/Голоса/{name}")) == expected, "{name}");
    }
}

#[test]
fn restored_publisher_keeps_its_key_and_its_deposit() {
    let mut fixture = Fixture::extract();
    let Fixture { publisher, custodian, listener, .. } = &mut fixture;
    fs::remove_dir_all(publisher.resolve_path("data")).unwrap();
    publisher.expect_success(&[&["backup", "import", "backup"], PASSPHRASE_OPTIONS].concat());
    for node in [&mut *publisher, custodian, listener] {
        node.run(PASSPHRASE_OPTIONS);
    }
    let friends = publisher.query_json(&["friend", "list"]);
    assert_same_fields(&friends, &read_objects(publisher, "friends.jsonl"), FRIEND_FIELDS);
    let key = publisher.expect_success(&["publisher", "key"]);
    assert_eq!(key.as_bytes(), publisher.read_file("key.txt"));

    publisher.expect_success(&["friend", "restore", "--direct", "Борис"]);
    let expected = sort_by_hash(read_objects(publisher, "deposit-files.jsonl"));
    wait_until(|| publisher.query_json(&["deposit", "files"]).len() == expected.len());
    let files = sort_by_hash(publisher.query_json(&["deposit", "files"]));
    assert_same_fields(&files, &expected, &["hash", "name"]);
    listener.wait_for_friends();
    assert_fetchable(listener, publisher, "deleted/only copy.wav");
}

#[test]
fn declined_mirror_of_an_old_backup_keeps_no_catalog() {
    let fixture = Fixture::extract();
    let node = TestNode::start();
    fixture
        .custodian
        .write_file("passphrase.txt", &fixture.custodian.read_file("../passphrase.txt"));
    crate::operator::restore_from_page(&node, &fixture.custodian, serde_json::json!({})).unwrap();
    node.expect_success(&["mirror", "quota", "1"]);
    assert_eq!(node.query_json(&["mirror", "status"])[0]["catalog"], Value::Null);
}

/// Replaces a download with an original whose modification time differs by `offset_s`, and returns
/// whether the wipe keeps that. All downloads of the fixture have new inodes, as after a remount.
fn is_original_kept(offset_s: i64, is_started: bool) -> bool {
    const PATH: &str = "data/downloads/Интервью 1975 publisher.wav";
    let Fixture { listener, .. } = &mut Fixture::extract();
    let [path, original_path] = [PATH, "original.wav"].map(|path| listener.resolve_path(path));
    let saved_at = path.metadata().unwrap().modified().unwrap().duration_since(UNIX_EPOCH).unwrap();
    let time = UNIX_EPOCH + Duration::from_secs(saved_at.as_secs().saturating_add_signed(offset_s));
    fs::copy(&path, &original_path).unwrap();
    File::options().write(true).open(&original_path).unwrap().set_modified(time).unwrap();
    fs::rename(&original_path, &path).unwrap();
    if is_started {
        listener.run(PASSPHRASE_OPTIONS);
        listener.wait_for_indexing();
    }
    let (status, stderr) =
        run_command(listener, &[&["wipe", "--yes", "--downloads"], PASSPHRASE_OPTIONS].concat());
    let is_named = status == Some(1) && stderr.contains("publisher.wav (it may be your own file)");
    assert_eq!(is_named, path.exists(), "{stderr}");
    path.exists()
}

#[test]
fn original_that_replaced_a_download_before_the_upgrade_is_named_and_kept() {
    for (offset_s, is_started) in
        [-3600, -60, -5, 60].into_iter().flat_map(|offset_s| [(offset_s, false), (offset_s, true)])
    {
        assert!(is_original_kept(offset_s, is_started), "deleted: {offset_s}, {is_started}");
    }
}

#[test]
fn wipe_deletes_the_downloads_once_that_is_confirmed() {
    for is_started in [false, true] {
        let Fixture { listener, .. } = &mut Fixture::extract();
        if is_started {
            listener.run(PASSPHRASE_OPTIONS);
            listener.wait_for_indexing();
        }
        listener.expect_success(
            &[&["wipe", "--yes", "--downloads", "--unproven"], PASSPHRASE_OPTIONS].concat(),
        );
        assert!(!listener.resolve_path("data").exists(), "is_started = {is_started}");
    }
}

#[test]
#[should_panic(expected = "may be your own file")]
fn known_issue_wipe_keeps_the_downloads_of_an_early_release() {
    let Fixture { listener, .. } = &Fixture::extract();
    listener.expect_success(&[&["wipe", "--yes", "--downloads"], PASSPHRASE_OPTIONS].concat());
}
