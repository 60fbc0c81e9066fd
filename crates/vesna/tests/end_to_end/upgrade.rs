//! Data directories that release 0.1.0 wrote, by `tests/fixtures/generate-0.1.0`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;
use vesna_node::StableLink;

use crate::harness::{TestNode, wait_until};

const ROOT: &str = "/tmp/vesna-fixture";
pub(crate) const PASSPHRASE_OPTIONS: &[&str] = &["--passphrase-file", "../passphrase.txt"];

/// Two friends. Each shares two recordings and `notes.txt`, has downloaded the other's short
/// recording (download 1), and has paused the download of its long one (download 2).
pub(crate) struct Fixture {
    pub(crate) plain: TestNode,
    pub(crate) encrypted: TestNode,
    _lock_file: File,
}

impl Fixture {
    /// Extracts the two stopped nodes.
    pub(crate) fn extract() -> Self {
        let lock_file = extract_archive("0.1.0", ROOT);
        let [plain, encrypted] =
            ["plain", "encrypted"].map(|name| TestNode::adopt(Path::new(ROOT).join(name)));
        Self { plain, encrypted, _lock_file: lock_file }
    }

    /// Starts both nodes, and waits until they are connected and have scanned their shares.
    pub(crate) fn run(&mut self) {
        self.plain.run(&[]);
        self.encrypted.run(PASSPHRASE_OPTIONS);
        for node in [&self.plain, &self.encrypted] {
            node.wait_for_friends();
            wait_until(|| node.query_json(&["status"])[0]["is_indexing"] == false);
        }
    }
}

/// Extracts the fixture of `release` into `root`, and returns a lock on that directory. The stored
/// paths are absolute, so only one test can use a fixture at a time.
pub(crate) fn extract_archive(release: &str, root: &str) -> File {
    let archive = format!("{}/../../tests/fixtures/{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let lock_file = File::create(format!("{root}.lock")).unwrap();
    lock_file.lock().unwrap();
    let _ = fs::remove_dir_all(root);
    fs::create_dir(root).unwrap();
    assert!(Command::new("tar").args(["-xzf", &archive, "-C", root]).status().unwrap().success());
    lock_file
}

/// Returns the objects that the earlier release printed into `path`.
pub(crate) fn read_objects(node: &TestNode, path: &str) -> Vec<Value> {
    let content = node.read_file(path);
    serde_json::Deserializer::from_slice(&content).into_iter().map(Result::unwrap).collect()
}

#[track_caller]
pub(crate) fn assert_same_fields(actual: &[Value], expected: &[Value], fields: &[&str]) {
    // Earlier releases printed a stable link without its checksum.
    let normalize = |value: &Value| match serde_json::from_value::<StableLink>(value.clone()) {
        Ok(link) => link.to_string().into(),
        Err(_) => value.clone(),
    };
    let select_fields = |objects: &[Value]| -> Vec<Value> {
        let values = objects.iter().flat_map(|object| fields.iter().map(|field| &object[field]));
        values.map(normalize).collect()
    };
    assert_eq!(select_fields(actual), select_fields(expected));
}

/// A tree has a random nonce, so hashing its file again changes it.
fn read_trees(node: &TestNode) -> BTreeMap<PathBuf, Vec<u8>> {
    let entries = fs::read_dir(node.resolve_path("data/trees")).unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

#[test]
fn directories_of_the_first_release_open_whole_without_hashing() {
    let mut fixture = Fixture::extract();
    let stored_trees = [&fixture.plain, &fixture.encrypted].map(read_trees);
    assert_eq!(stored_trees.each_ref().map(BTreeMap::len), [3, 3]);
    fixture.run();

    let pairs = [(&fixture.plain, "plain"), (&fixture.encrypted, "encrypted")];
    for ((node, name), stored_trees) in pairs.into_iter().zip(stored_trees) {
        let friends = node.query_json(&["friend", "list"]);
        assert_same_fields(
            &friends,
            &read_objects(node, "friends.jsonl"),
            &["name", "safety_number"],
        );
        let downloads = node.query_json(&["download", "list"]);
        let fields = ["id", "hash", "name", "size", "path", "state", "verified_bytes"];
        assert_same_fields(&downloads, &read_objects(node, "downloads.jsonl"), &fields);

        let shares = node.query_json(&["share", "list"]);
        assert_eq!(shares[0]["path"], node.resolve_path("radio").to_str().unwrap());
        let files = node.expect_success(&["share", "files"]);
        for path in
            [format!("radio/Интервью 1975 {name}.wav"), format!("radio/series/long {name}.wav")]
        {
            assert!(files.contains(&blake3::hash(&node.read_file(&path)).to_string()), "{path}");
        }
        assert!(read_trees(node) == stored_trees, "the trees of the {name} node changed");
    }
}

#[test]
fn unfinished_downloads_of_the_first_release_resume_from_their_chunks() {
    let mut fixture = Fixture::extract();
    // Each node runs alone, so it can only find chunks on its disk.
    for (node, options) in
        [(&mut fixture.plain, &[][..]), (&mut fixture.encrypted, PASSPHRASE_OPTIONS)]
    {
        node.run(options);
        node.expect_success(&["download", "resume", "2"]);
        wait_until(|| !node.query_json(&["download", "list"])[1]["stall"].is_null());
        let downloads = node.query_json(&["download", "list"]);
        assert_same_fields(&downloads, &read_objects(node, "downloads.jsonl"), &["verified_bytes"]);
        node.expect_success(&["download", "pause", "2"]);
        node.stop_process();
    }

    fixture.run();
    let (plain, encrypted) = (&fixture.plain, &fixture.encrypted);
    for (node, source, source_name) in
        [(plain, encrypted, "encrypted"), (encrypted, plain, "plain")]
    {
        let stored = &read_objects(node, "downloads.jsonl")[1];
        let path = node.expect_success(&["get", stored["hash"].as_str().unwrap()]);
        let expected = source.read_file(&format!("radio/series/long {source_name}.wav"));
        assert!(node.read_file(path.trim_end()) == expected);
    }
}

#[test]
fn old_files_that_are_copied_over_the_database_need_a_choice() {
    let mut fixture = Fixture::extract();
    let node = &mut fixture.plain;
    let (data, image) = (node.resolve_path("data"), node.resolve_path("image"));
    let copy_files = |source: &Path, target: &Path| {
        let status = Command::new("cp").arg("-a").arg(source.join(".")).arg(target).status();
        assert!(status.unwrap().success());
    };
    let count_files = |node: &mut TestNode| {
        node.run(&[]);
        node.wait_for_indexing();
        let file_count = node.query_json(&["share", "files"]).len();
        node.stop_process();
        file_count
    };
    copy_files(&data, &image);
    node.run(&[]);
    node.expect_success(&["share", "remove", "radio/series"]);
    node.stop_process();

    let choices =
        [(&["shares", "requests", "usage"][..], 1), (&["state", "state.required"][..], 2)];
    for (moved_names, expected_count) in choices {
        copy_files(&image, &data);
        node.expect_failure(
            &["backup", "export", "backup", "--backup-passphrase-file", "../passphrase.txt"],
            "shares.vesna, requests.vesna",
        );
        for name in moved_names {
            let _ = fs::remove_file(data.join(format!("{name}.vesna")));
        }
        assert_eq!(count_files(node), expected_count);
        assert!(node.read_file("data/identity.vesna").starts_with(b"vesna-D\x02"));
    }
}
