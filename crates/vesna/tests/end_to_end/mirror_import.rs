//! A mirror is seeded from a disk, with files that no node offers.

use std::fs;

use serde_json::{Value, json};

use crate::catalogs::{create_catalog, get_text, start_mirror, wait_for_mirror};
use crate::deposits::search_names;
use crate::harness::{TestNode, generate_content, start_line, wait_until};
use crate::mirror::get_mirror_status;

pub(crate) fn compute_hash(content: &[u8]) -> String {
    blake3::hash(content).to_hex().to_string()
}

/// Lists `files`, each a name and a content, in the catalog of `maintainer`.
pub(crate) fn list_files(maintainer: &TestNode, files: &[(String, Vec<u8>)]) {
    let lines = files.iter().map(|(name, content)| {
        json!({ "hash": compute_hash(content), "name": name, "size": content.len() }).to_string()
    });
    maintainer.write_file("files.jsonl", Vec::from_iter(lines).join("\n").as_bytes());
    maintainer.expect_success(&["catalog", "add", "--withdrawn", "--files", "files.jsonl"]);
}

/// Returns `count` files of `len` bytes.
pub(crate) fn generate_files(count: usize, len: usize) -> Vec<(String, Vec<u8>)> {
    let mut content = generate_content(len);
    let generate_file = |number: usize| {
        content[0] = number as u8;
        (format!("Эфир {number}.mp3"), content.clone())
    };
    (0..count).map(generate_file).collect()
}

/// Lets `mirror` follow a catalog of `files`, and puts them on its directory `disk`.
fn prepare_import(maintainer: &TestNode, mirror: &TestNode, files: &[(String, Vec<u8>)]) {
    files.iter().for_each(|(name, content)| mirror.write_file(&format!("disk/{name}"), content));
    follow_catalog(maintainer, mirror, files);
}

/// Lets `mirror` follow a catalog of `files`.
fn follow_catalog(maintainer: &TestNode, mirror: &TestNode, files: &[(String, Vec<u8>)]) {
    let link = create_catalog(maintainer);
    list_files(maintainer, files);
    start_mirror(mirror, &link);
    wait_until(|| {
        mirror.expect_success(&["mirror", "follow", &link]);
        get_mirror_status(mirror)["catalog"]["file_count"] == files.len()
    });
}

/// Returns the result of an import of `disk`, whether it has succeeded, and its stderr.
fn run_import(mirror: &TestNode) -> (Value, bool, String) {
    let output = mirror.build_command(&["mirror", "import", "disk", "--json"]).output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    (serde_json::from_slice(&output.stdout).expect(&stderr), output.status.success(), stderr)
}

#[test]
fn import_stores_only_intact_listed_files_and_names_the_damaged_ones() {
    let [maintainer, mirror] = start_line();
    mirror.write_file("disk/unlisted.mp3", &vec![1; 100_000]);
    mirror.expect_failure(&["mirror", "import", "disk"], "mirror follow");
    let files = generate_files(6, 100_000);
    prepare_import(&maintainer, &mirror, &files);
    mirror.expect_failure(&["mirror", "import", "absent"], "absent");

    // The files are intact, renamed, altered, truncated, purged and withdrawn.
    let get_path = |number: usize| mirror.resolve_path("disk").join(&files[number].0);
    mirror.write_file("disk/old/private name.mp3", &files[1].1);
    fs::remove_file(get_path(1)).unwrap();
    fs::write(get_path(2), [&files[2].1[..99_999], &[!files[2].1[99_999]]].concat()).unwrap();
    fs::write(get_path(3), &files[3].1[..50_000]).unwrap();
    mirror.build_command(&["mirror", "purge", &compute_hash(&files[4].1)]).output().unwrap();
    mirror.share_file("own.mp3", &files[5].1);
    mirror.expect_success(&["share", "remove", "radio/own.mp3"]);
    let read_sources = || {
        [0, 2, 3, 4, 5]
            .map(get_path)
            .map(|path| (fs::read(&path).unwrap(), path.metadata().unwrap().modified().unwrap()))
    };
    let sources = read_sources();

    let (status, has_succeeded, stderr) = run_import(&mirror);
    let counts = ["imported_count", "skipped_count", "withheld_count", "problem_count"];
    assert_eq!(counts.map(|field| status[field].as_u64().unwrap()), [2, 2, 1, 2], "{status}");
    assert!(!has_succeeded && stderr.contains("Эфир 2.mp3") && stderr.contains("Эфир 3.mp3"));
    assert!(read_sources() == sources, "a source has changed");
    assert_eq!(search_names(&maintainer), ["Эфир 0.mp3", "Эфир 1.mp3"]);
    maintainer.expect_success(&["get", "--wait", &compute_hash(&files[1].1), "--output", "1.mp3"]);
    assert!(maintainer.read_file("1.mp3") == files[1].1);

    [2, 3].into_iter().for_each(|number| fs::write(get_path(number), &files[number].1).unwrap());
    let (status, has_succeeded, _) = run_import(&mirror);
    assert!(has_succeeded && status["imported_count"] == 2, "{status}");
    assert_eq!(get_mirror_status(&mirror)["missing_count"], 1);
    assert_eq!(get_mirror_status(&mirror)["copy_count"], 4);
}

#[test]
fn import_leaves_out_pending_downloaded_and_deleted_files() {
    let [maintainer, mirror] = start_line();
    let files = generate_files(7, 100_000);
    let hash = maintainer.share_file(&files[0].0, &files[0].1);
    mirror.write_file("disk/shared/edited.mp3", b"before the edit");
    mirror.write_file("disk/shared/withdrawn/first.mp3", b"first");
    mirror.write_file("disk/shared/accepted.mp3", &files[1].1);
    mirror.expect_success(&["share", "add", "disk/shared", "--all-files"]);
    mirror.expect_success(&["share", "remove", "disk/shared/withdrawn"]);
    mirror.expect_success(&["get", "--wait", &hash, "--output", "disk/download.mp3"]);
    maintainer.expect_success(&["share", "remove", "radio"]);
    let paths = ["shared/edited", "shared/new", "shared/withdrawn/new", ".Trash-1000/old", "other"];
    for (path, (_, content)) in paths.iter().zip(&files[2..]) {
        mirror.write_file(&format!("disk/{path}.mp3"), content);
    }
    follow_catalog(&maintainer, &mirror, &files);

    let (status, has_succeeded, _) = run_import(&mirror);
    assert!(has_succeeded, "{status}");
    assert!(status["imported_count"] == 2 && status["withheld_count"] == 4, "{status}");
    assert_eq!(get_mirror_status(&mirror)["copy_count"], 2);

    // Omitting the same content at other paths would show what the user has downloaded.
    mirror.write_file("disk/archive/0.mp3", &files[0].1);
    mirror.write_file("disk/archive/2.mp3", &files[2].1);
    assert_eq!(run_import(&mirror).0["imported_count"], 2);
}

#[test]
fn import_names_each_hidden_directory_that_it_does_not_read() {
    let [maintainer, mirror] = start_line();
    let files = generate_files(1, 1000);
    mirror.write_file("disk/.архив/.old/0.mp3", b"unlisted");
    mirror.write_file("disk/.архив/1.mp3", &files[0].1);
    follow_catalog(&maintainer, &mirror, &files);

    let (status, has_succeeded, stderr) = run_import(&mirror);
    assert!(has_succeeded && stderr.contains(".архив"), "{stderr}");
    assert!(status["imported_count"] == 0 && status["hidden_directory_count"] == 1, "{status}");
    let path = status["hidden_directories"][0].as_str().unwrap();
    assert!(mirror.expect_success(&["mirror", "import", path]).contains("Imported 1 file"));
}

#[test]
fn import_reads_a_directory_whose_title_starts_with_an_ellipsis() {
    let [maintainer, mirror] = start_line();
    let files = generate_files(1, 1000);
    mirror.write_file("disk/...И справедливость/1.mp3", &files[0].1);
    follow_catalog(&maintainer, &mirror, &files);
    let (status, has_succeeded, stderr) = run_import(&mirror);
    assert!(has_succeeded, "{stderr}");
    assert!(status["imported_count"] == 1 && status["hidden_directory_count"] == 0, "{status}");
}

#[test]
fn import_stays_within_the_quota() {
    let [maintainer, mirror] = start_line();
    // The shard fits, but files leave 1/128 of the quota free.
    prepare_import(&maintainer, &mirror, &generate_files(1, 95_300_000));
    let (status, has_succeeded, stderr) = run_import(&mirror);
    assert!(status["no_space_count"] == 1 && status["imported_count"] == 0, "{status}");
    assert!(!has_succeeded && stderr.contains("quota"), "{stderr}");
}

#[test]
fn import_names_a_quota_that_is_too_small_for_a_shard() {
    let [maintainer, mirror] = start_line();
    prepare_import(&maintainer, &mirror, &generate_files(1, 2_000_000));
    wait_until(|| get_mirror_status(&mirror)["used_bytes"].as_u64() > Some(0));
    mirror.expect_success(&["mirror", "quota", "0.001"]);
    wait_for_mirror(&mirror, "is_idle", true);
    let (status, has_succeeded, stderr) = run_import(&mirror);
    assert!(!has_succeeded && stderr.contains("quota is too small"), "{status} {stderr}");
    assert!(status["beyond_quota_count"] == 1 && status["skipped_count"] == 0, "{status}");

    mirror.expect_success(&["mirror", "quota", "0.1"]);
    let (status, has_succeeded, stderr) = run_import(&mirror);
    assert!(has_succeeded && status["imported_count"] == 1, "{status} {stderr}");
}

#[test]
fn partial_mirror_does_not_count_its_stored_files_as_beyond_the_quota() {
    let [maintainer, mirror] = start_line();
    let files = generate_files(2, 2_100_000);
    prepare_import(&maintainer, &mirror, &files);
    assert_eq!(run_import(&mirror).0["imported_count"], 2);
    // This file gets a shard of its own, whose footprint exceeds the quota.
    let line = json!({ "hash": compute_hash(b"large"), "name": "large.mp3", "size": 95_700_000 });
    maintainer.write_file("files.jsonl", line.to_string().as_bytes());
    maintainer.expect_success(&["catalog", "add", "--files", "files.jsonl"]);
    let link = get_text(&get_mirror_status(&mirror)["catalog"], "link");
    wait_until(|| {
        mirror.expect_success(&["mirror", "follow", &link]);
        get_mirror_status(&mirror)["catalog"]["file_count"] == 3
    });
    mirror.write_file("disk/renamed.mp3", &files[0].1);
    mirror.write_file("disk/other.mp3", &vec![1; 2_100_000]);
    let (status, ..) = run_import(&mirror);
    assert!(status["skipped_count"] == 3 && status["beyond_quota_count"] == 1, "{status}");
}

#[test]
fn no_file_is_missing_when_an_import_of_a_disk_or_beside_a_share_ends() {
    let [maintainer, mirror] = start_line();
    let files = generate_files(6, 100_000);
    mirror.write_file("disk/radio/shared.mp3", &files[0].1);
    mirror.expect_success(&["share", "add", "disk/radio"]);
    mirror.write_file("disk/old/withdrawn.mp3", b"withdrawn");
    mirror.expect_success(&["share", "add", "disk/old"]);
    mirror.expect_success(&["share", "remove", "disk/old"]);
    let paths = ["radio 2/1.mp3", "older/2.mp3", ".3.mp3", "Downloads/4.bin", "Архив/2020/5.mp3"];
    for (path, (_, content)) in paths.iter().zip(&files[1..]) {
        mirror.write_file(&format!("disk/{path}"), content);
    }
    mirror.write_file("disk/System Volume Information/IndexerVolumeGuid", b"system");
    follow_catalog(&maintainer, &mirror, &files);

    let (status, has_succeeded, stderr) = run_import(&mirror);
    assert!(has_succeeded && status["imported_count"] == 6, "{status} {stderr}");
    let status = get_mirror_status(&mirror);
    assert!(status["missing_count"] == 0 && status["copy_count"] == 6, "{status}");
}

#[test]
fn import_goes_on_after_a_kill() {
    let [maintainer, mut mirror] = start_line();
    let files = generate_files(12, 3_000_000);
    prepare_import(&maintainer, &mirror, &files);
    let mut command = mirror.build_command(&["mirror", "import", "disk"]).spawn().unwrap();
    let list_lengths = |mirror: &TestNode| {
        let entries = fs::read_dir(mirror.resolve_path("data/mirror")).unwrap();
        Vec::from_iter(entries.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len())))
    };
    wait_until(|| list_lengths(&mirror).iter().filter(|&&len| len > 100_000).count() >= 3);
    mirror.kill();
    command.wait().unwrap();
    mirror.run(&[]);
    let (status, has_succeeded, stderr) = run_import(&mirror);
    assert!(has_succeeded && status["skipped_count"].as_u64() >= Some(2), "{status} {stderr}");
    wait_for_mirror(&mirror, "missing_count", 0);
    assert_eq!(get_mirror_status(&mirror)["copy_count"], 12);
    assert_eq!(list_lengths(&mirror).iter().filter(|&&len| len > 100_000).count(), 12);
}
