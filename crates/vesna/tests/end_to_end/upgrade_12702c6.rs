//! Data directories that commit 12702c6 wrote, by `tests/fixtures/generate-12702c6`.

use std::collections::BTreeSet;
use std::path::Path;

use serde_json::Value;

use crate::download_identity::run_command;
use crate::harness::{TestNode, wait_until};
use crate::upgrade::{PASSPHRASE_OPTIONS, assert_same_fields, extract_archive, read_objects};

const ROOT: &str = "/tmp/vesna-fixture-12702c6";
const FRIEND_FIELDS: &[&str] = &["name", "safety_number", "is_entry", "is_verified"];

/// Three mutual friends. The publisher and the listener share `radio`, without one excluded and one
/// withdrawn recording, and have each paused the download of the other's long recording.
pub(crate) struct Fixture {
    /// Anna. It has no passphrase, a signed and an unsigned collection, and the file `../backup`.
    pub(crate) publisher: TestNode,
    /// Борис. It stores the signed collection, its three episodes and two interviews.
    pub(crate) mirror: TestNode,
    /// Vera. It has downloaded an interview and the signed collection, and paused the other one.
    pub(crate) listener: TestNode,
    _lock_file: std::fs::File,
}

impl Fixture {
    /// Extracts the three stopped nodes.
    pub(crate) fn extract() -> Self {
        let lock_file = extract_archive("12702c6", ROOT);
        let [publisher, mirror, listener] = ["publisher", "mirror", "listener"]
            .map(|name| TestNode::adopt(Path::new(ROOT).join(name)));
        Self { publisher, mirror, listener, _lock_file: lock_file }
    }

    /// Starts all nodes, and waits until they are connected and have scanned their shares.
    pub(crate) fn run(&mut self) {
        self.publisher.run(&[]);
        self.mirror.run(PASSPHRASE_OPTIONS);
        self.listener.run(PASSPHRASE_OPTIONS);
        for node in self.list_nodes() {
            node.wait_for_friends();
            wait_until(|| node.query_json(&["status"])[0]["is_indexing"] == false);
        }
    }

    fn list_nodes(&self) -> [&TestNode; 3] {
        [&self.publisher, &self.mirror, &self.listener]
    }
}

fn collect_hashes(files: &[Value]) -> BTreeSet<&str> {
    files.iter().map(|file| file["hash"].as_str().unwrap()).collect()
}

#[test]
fn directories_open_whole() {
    let mut fixture = Fixture::extract();
    fixture.run();

    let lists: [(&str, &[&str]); 5] = [
        ("friend", FRIEND_FIELDS),
        ("download", &["id", "hash", "name", "size", "path", "state", "verified_bytes"]),
        ("share", &["path"]),
        ("collection", &["hash", "title", "file_count", "publisher_key", "state"]),
        ("publisher", &["name", "key"]),
    ];
    for node in fixture.list_nodes() {
        for (command, fields) in lists {
            let expected = read_objects(node, &format!("{command}s.jsonl"));
            assert_same_fields(&node.query_json(&[command, "list"]), &expected, fields);
        }
    }
    let key = fixture.publisher.expect_success(&["publisher", "key"]);
    assert_eq!(key.as_bytes(), fixture.publisher.read_file("key.txt"));

    for (node, name) in [(&fixture.publisher, "publisher"), (&fixture.listener, "listener")] {
        let files = node.query_json(&["share", "files"]);
        let offered_hashes = collect_hashes(&files);
        let mut expected = read_objects(node, "files.jsonl");
        expected.retain(|file| file["path"].as_str().unwrap().contains("/radio/"));
        assert!(expected.len() >= 2 && collect_hashes(&expected).is_subset(&offered_hashes));
        for path in
            [format!("radio/private/memo {name}.wav"), format!("radio/withdrawn {name}.wav")]
        {
            let hash = blake3::hash(&node.read_file(&path)).to_string();
            assert!(!offered_hashes.contains(hash.as_str()), "{path} is offered");
        }
    }
}

#[test]
fn earlier_exclusions_and_downloads_are_recognized_by_their_content() {
    let mut fixture = Fixture::extract();
    fixture.run();
    let node = &fixture.listener;
    let downloads = read_objects(node, "downloads.jsonl");
    let mut download_paths = downloads.iter().filter_map(|download| download["path"].as_str());
    let download_path = download_paths.find(|path| Path::new(path).is_file()).unwrap();
    let paths = ["radio/private/memo listener.wav", "radio/withdrawn listener.wav", download_path];
    for (index, path) in paths.into_iter().enumerate() {
        node.write_file(&format!("radio/copies/{index}.wav"), &node.read_file(path));
    }
    node.expect_success(&["share", "add", "radio"]);
    let omissions = node.query_json(&["share", "omitted", "radio/copies"]);
    let reasons = Vec::from_iter(omissions.iter().map(|omission| &omission["reason"]));
    assert_eq!(reasons, ["withdrawn_copy", "withdrawn_copy", "download"]);
}

#[test]
fn paused_downloads_and_collections_complete() {
    let mut fixture = Fixture::extract();
    fixture.run();
    let Fixture { publisher, listener, .. } = &fixture;
    for node in [publisher, listener] {
        for download in read_objects(node, "downloads.jsonl") {
            if download["state"] == "paused" {
                node.expect_success(&["download", "resume", &download["id"].to_string()]);
            }
        }
        wait_until(|| {
            node.query_json(&["download", "list"]).iter().all(|row| row["state"] == "completed")
        });
    }
    for (node, source, path) in [
        (publisher, listener, "long listener.wav"),
        (listener, publisher, "long publisher.wav"),
        (listener, publisher, "lectures/2 lecture.wav"),
    ] {
        let expected = source.read_file(&format!("radio/{path}"));
        assert!(node.read_file(&format!("data/downloads/{path}")) == expected, "{path}");
    }
}

#[test]
fn restored_backup_fetches_its_signed_collection_from_the_mirror() {
    let mut fixture = Fixture::extract();
    let Fixture { publisher, mirror, .. } = &mut fixture;
    mirror.run(PASSPHRASE_OPTIONS);
    wait_until(|| mirror.query_json(&["mirror", "status"])[0]["is_loading"] == false);
    assert_same_fields(
        &mirror.query_json(&["mirror", "status"]),
        &read_objects(mirror, "mirror.jsonl"),
        &["quota_bytes", "copy_count"],
    );
    // Even the smallest copy is padded to a whole chunk.
    for entry in std::fs::read_dir(mirror.resolve_path("data/mirror")).unwrap() {
        assert!(entry.unwrap().metadata().unwrap().len() > 20 * 1024);
    }

    std::fs::remove_dir_all(publisher.resolve_path("data")).unwrap();
    let import = ["backup", "import", "../backup", "--listen", "127.0.0.1"];
    publisher.expect_success(&[&import, PASSPHRASE_OPTIONS].concat());
    publisher.run(PASSPHRASE_OPTIONS);
    let friends = publisher.query_json(&["friend", "list"]);
    assert_same_fields(&friends, &read_objects(publisher, "friends.jsonl"), FRIEND_FIELDS);
    let key = publisher.expect_success(&["publisher", "key"]);
    assert_eq!(key.as_bytes(), publisher.read_file("key.txt"));

    publisher.expect_success(&["friend", "restore", "--direct", "Борис"]);
    let collections = read_objects(publisher, "collections.jsonl");
    let signed = collections.iter().find(|collection| collection["title"] == "Голоса").unwrap();
    let directory = publisher.expect_success(&["get", signed["hash"].as_str().unwrap()]);
    for name in (1..=3).map(|episode| format!("episode {episode}.wav")) {
        let expected = publisher.read_file(&format!("radio/series/{name}"));
        assert!(publisher.read_file(&format!("{}/{name}", directory.trim_end())) == expected);
    }
}

/// That release recorded a file that a request had found like one that it had saved.
#[test]
fn wipe_names_and_keeps_the_downloads_unless_deleting_them_is_confirmed() {
    for (is_started, options) in [false, true]
        .into_iter()
        .flat_map(|is_started| [(is_started, &[][..]), (is_started, &["--unproven"])])
    {
        let Fixture { listener, .. } = &mut Fixture::extract();
        if is_started {
            listener.run(PASSPHRASE_OPTIONS);
            listener.wait_for_indexing();
        }
        let arguments = [&["wipe", "--yes", "--downloads"], options, PASSPHRASE_OPTIONS].concat();
        let (status, stderr) = run_command(listener, &arguments);
        let is_kept = options.is_empty();
        for path in ["Интервью 1975 publisher.wav", "Голоса/episode 1.wav"] {
            let exists = listener.resolve_path("data/downloads").join(path).exists();
            let is_named = stderr.contains(&format!("{path} (it may be your own file)"));
            assert_eq!([exists, is_named], [is_kept; 2], "is_started = {is_started}: {stderr}");
        }
        assert_eq!(status, Some(is_kept.into()), "{stderr}");
    }
}
