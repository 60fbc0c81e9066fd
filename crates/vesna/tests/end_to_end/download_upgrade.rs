//! The downloads that release 0.2.1 recorded, in `tests/fixtures/generate-4fc8f42`.

use std::fs::{self, File};
use std::path::Path;

use serde_json::Value;

use crate::download_identity::run_command;
use crate::downloads::list_downloads;
use crate::harness::TestNode;
use crate::upgrade::{PASSPHRASE_OPTIONS, extract_archive};

const ROOT: &str = "/tmp/vesna-fixture-4fc8f42";
const DOWNLOAD_PATHS: [&str; 3] = [
    "data/downloads/Голоса/episode 1.wav",
    "data/downloads/Голоса/episode 2.wav",
    "data/downloads/Интервью 1975 publisher.wav",
];

/// The node has [`DOWNLOAD_PATHS`], the download `saved/edited.wav`, which its user has edited, and
/// `saved/found.wav`, which a request has found. It is dropped before the lock.
struct Listener {
    node: TestNode,
    _lock_file: File,
}

fn extract_listener() -> Listener {
    let lock_file = extract_archive("4fc8f42", ROOT);
    Listener { node: TestNode::adopt(Path::new(ROOT).join("listener")), _lock_file: lock_file }
}

/// Returns the stderr of a wipe that has kept the user's files, and whether it has kept a download.
fn wipe_listener(node: &TestNode, options: &[&str]) -> (String, bool) {
    let arguments = [&["wipe", "--yes", "--downloads"], options, PASSPHRASE_OPTIONS].concat();
    let (status, stderr) = run_command(node, &arguments);
    assert_eq!(status, Some(1), "{stderr}");
    assert!(
        ["saved/edited.wav", "saved/found.wav"].iter().all(|path| node.resolve_path(path).exists())
    );
    (stderr, DOWNLOAD_PATHS.iter().any(|path| node.resolve_path(path).exists()))
}

#[test]
fn wipe_deletes_the_downloads_of_0_2_1_without_a_question_before_and_after_the_import() {
    for is_started in [false, true] {
        let Listener { node, .. } = &mut extract_listener();
        if is_started {
            node.run(PASSPHRASE_OPTIONS);
            node.wait_for_indexing();
        }
        let (stderr, has_download) = wipe_listener(node, &[]);
        assert!(!has_download && !stderr.contains("Not found"), "{stderr}");
        for expected in
            ["edited.wav (it has changed", "found.wav (you had it", "deleted 3 downloads"]
        {
            assert!(stderr.contains(expected), "is_started = {is_started}: {stderr}");
        }
    }
}

#[test]
fn delete_removes_a_collection_of_0_2_1_with_its_renamed_episode() {
    let Listener { node, .. } = &mut extract_listener();
    node.run(PASSPHRASE_OPTIONS);
    let directory = node.resolve_path("data/downloads/Голоса");
    let find_collection =
        || list_downloads(node).into_iter().find(|row| row["collection"].is_object());
    let id = find_collection().unwrap()["id"].to_string();
    fs::rename(directory.join("episode 1.wav"), directory.join("renamed.wav")).unwrap();
    node.expect_success(&["download", "delete", &id]);
    assert!(!directory.exists() && find_collection().is_none());
}

#[test]
fn wipe_before_the_import_uses_the_intact_one_of_the_old_files() {
    for (name, is_download_kept) in [("requests", false), ("restrictions", true)] {
        let Listener { node, .. } = &extract_listener();
        node.write_file(&format!("data/{name}.vesna"), b"");
        let (stderr, has_download) = wipe_listener(node, &[]);
        assert!(stderr.contains(&format!("{name}.vesna")), "{stderr}");
        let is_named = stderr.contains("episode 1.wav (it may be your own file)");
        assert_eq!([has_download, is_named], [is_download_kept; 2], "{stderr}");
    }
}

#[test]
fn backup_of_0_2_1_lets_the_wipe_find_its_downloads() {
    for options in [&[][..], &["--unproven"]] {
        let Listener { node, .. } = &extract_listener();
        for entry in fs::read_dir(node.resolve_path("data")).unwrap().flatten() {
            if !entry.path().ends_with("downloads") {
                fs::remove_file(entry.path())
                    .or_else(|_| fs::remove_dir_all(entry.path()))
                    .unwrap();
            }
        }
        node.expect_success(&[&["backup", "import", "backup"], PASSPHRASE_OPTIONS].concat());
        let (stderr, has_download) = wipe_listener(node, options);
        let is_named = stderr.contains("episode 1.wav (it may be your own file)");
        assert_eq!([has_download, is_named], [options.is_empty(); 2], "{stderr}");
    }
}

#[test]
fn requests_of_0_2_1_are_listed_as_that_release_listed_them() {
    let Listener { node, .. } = &mut extract_listener();
    let recorded = String::from_utf8(node.read_file("downloads.jsonl")).unwrap();
    let select_fields = |row: Value| {
        let fields = [
            "id",
            "hash",
            "name",
            "path",
            "state",
            "presence",
            "verified_bytes",
            "member_of",
            "publisher_name",
        ];
        (fields.map(|field| row[field].clone()), row["collection"]["file_count"].clone())
    };
    let expected = recorded.lines().map(|line| select_fields(serde_json::from_str(line).unwrap()));
    let expected = Vec::from_iter(expected);
    assert_eq!(expected.len(), 7);
    for _ in 0..2 {
        node.run(PASSPHRASE_OPTIONS);
        assert_eq!(Vec::from_iter(list_downloads(node).into_iter().map(select_fields)), expected);
        assert!(!node.resolve_path("data/requests.vesna").exists());
        node.stop_process();
    }
}
