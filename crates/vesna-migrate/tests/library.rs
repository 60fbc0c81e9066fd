//! After the import, each node of each release offers exactly what it offered before.
#![cfg(unix)]
#![allow(clippy::unwrap_used, reason = "the fixture is test code too")]

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use serde_json::Value;
use vesna_proto::ContentHash;
use vesna_store::{DataDirectory, OmissionReason, ShareOptions, Store};

const PASSPHRASE: &str = "пять случайных слов для теста";

/// The path, the hash and the directory that is sent.
type OfferedFile = (PathBuf, String, String);

/// An extracted archive of `tests/fixtures`. Its paths are absolute, so it has a lock.
struct Fixture {
    root: PathBuf,
    _lock_file: File,
}

impl Fixture {
    fn extract(release: &str) -> Self {
        let suffix = if release == "0.1.0" { String::new() } else { format!("-{release}") };
        let root = format!("/tmp/vesna-fixture{suffix}");
        let archive =
            format!("{}/../../tests/fixtures/{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
        let lock_file = File::create(format!("{root}.lock")).unwrap();
        lock_file.lock().unwrap();
        let _ = fs::remove_dir_all(&root);
        fs::create_dir(&root).unwrap();
        assert!(
            Command::new("tar").args(["-xzf", &archive, "-C", &root]).status().unwrap().success()
        );
        Self { root: root.into(), _lock_file: lock_file }
    }

    fn open_node(&self, name: &str) -> Store {
        let path = self.root.join(name).join("data");
        let passphrase = vesna_store::has_passphrase(&path).then_some(PASSPHRASE);
        let directory = DataDirectory::open(&path, passphrase).unwrap();
        vesna_migrate::import(&directory).unwrap();
        assert!(!vesna_migrate::has_old_files(&path));
        open_store(directory)
    }

    /// Returns what the old release listed as offered by name.
    fn read_offered_files(&self, name: &str) -> BTreeSet<OfferedFile> {
        let content = fs::read(self.root.join(name).join("files.jsonl")).unwrap();
        let files =
            serde_json::Deserializer::from_slice(&content).into_iter::<Value>().map(Result::unwrap);
        let get_text = |file: &Value, field: &str| file[field].as_str().unwrap().to_owned();
        (files.filter(|file| file["offer"]["kind"] == "by_name"))
            .map(|file| {
                (
                    get_text(&file, "path").into(),
                    get_text(&file, "hash"),
                    get_text(&file, "directory"),
                )
            })
            .collect()
    }
}

fn open_store(directory: DataDirectory) -> Store {
    let store = Store::open(directory, false, || {}).unwrap();
    assert!(store.library().refresh_index(Duration::from_secs(120)));
    while store.is_indexing() {
        std::thread::sleep(Duration::from_millis(10));
    }
    store
}

fn list_offered_files(store: &Store) -> BTreeSet<OfferedFile> {
    let files = store.library().list_files("", 0, usize::MAX).files.into_iter();
    files.map(|local| (local.path, local.file.hash.to_string(), local.file.directory)).collect()
}

fn share_again(store: &Store, path: &Path) {
    store.library().add_share(path, ShareOptions::default()).unwrap();
}

#[test]
fn nodes_offer_what_they_offered_and_no_new_file() {
    for (release, names) in [
        ("12702c6", &["publisher", "mirror", "listener"][..]),
        ("fb2d487", &["publisher", "custodian", "maintainer", "listener"]),
        ("4fc8f42", &["publisher", "custodian", "maintainer", "listener"]),
    ] {
        let fixture = Fixture::extract(release);
        let mut offered_count = 0;
        for name in names {
            let expected = fixture.read_offered_files(name);
            let new_path = fixture.root.join(name).join("radio/new.wav");
            let has_share = fs::write(&new_path, "added before the upgrade").is_ok();
            for _ in 0..2 {
                let store = fixture.open_node(name);
                assert_eq!(list_offered_files(&store), expected, "{release} {name}");
                assert!(store.library().list_shares().iter().all(|share| !share.auto));
            }
            offered_count += expected.len();

            // What was left out stays so.
            if has_share {
                fs::remove_file(&new_path).unwrap();
                let store = fixture.open_node(name);
                for share in store.library().list_shares() {
                    share_again(&store, &share.path);
                }
                assert_eq!(list_offered_files(&store), expected, "{release} {name}");
            }
        }
        assert!(offered_count >= 8, "{release}: {offered_count}");
    }
}

/// Since 0.2.0, that release's upgrade has hidden its directory names and dropped its `notes.txt`.
#[test]
fn nodes_of_the_first_release_offer_their_recordings() {
    let fixture = Fixture::extract("0.1.0");
    for name in ["plain", "encrypted"] {
        let paths = [format!("Интервью 1975 {name}.wav"), format!("series/long {name}.wav")];
        let expected = paths.map(|path| {
            let path = fixture.root.join(name).join("radio").join(path);
            let hash = ContentHash::from_content(&fs::read(&path).unwrap());
            (path, hash.to_string(), String::new())
        });
        assert_eq!(list_offered_files(&fixture.open_node(name)), expected.into());
    }
}

#[test]
fn withdrawn_content_stays_excluded_until_its_path_is_named() {
    for release in ["12702c6", "fb2d487", "4fc8f42"] {
        let fixture = Fixture::extract(release);
        let (store, radio) = (fixture.open_node("listener"), fixture.root.join("listener/radio"));
        let (path, copy_path) = (radio.join("withdrawn listener.wav"), radio.join("copy.wav"));
        fs::copy(&path, &copy_path).unwrap();
        share_again(&store, &radio);
        let omissions = store.library().list_omissions(Some(&copy_path), 0, 1).omissions;
        assert_eq!(
            omissions.first().map(|found| found.reason),
            Some(OmissionReason::WithdrawnCopy),
            "{release}"
        );
        share_again(&store, &path);
        assert!(list_offered_files(&store).iter().any(|file| file.0 == path), "{release}");
    }
}

#[test]
fn old_backup_keeps_withdrawals_and_hidden_directory_names() {
    let fixture = Fixture::extract("4fc8f42");
    for name in ["maintainer", "listener"] {
        let path = fixture.root.join(name).join("backup");
        let json =
            vesna_store::unseal_archive(&fs::read(&path).unwrap(), PASSPHRASE, &path).unwrap();
        let backup: Value = serde_json::from_slice(&json).unwrap();
        let rows =
            vesna_migrate::import_backup_exclusions(&backup["library"]["restrictions"]).unwrap();
        let directory =
            DataDirectory::create(&fixture.root.join(name).join("restored"), None).unwrap();
        directory.commit(rows).unwrap();
        let store = open_store(directory);
        for share in
            ["radio", "tapes", "guide.txt"].map(|share| fixture.root.join(name).join(share))
        {
            if share.exists() {
                share_again(&store, &share);
            }
        }
        assert_eq!(list_offered_files(&store), fixture.read_offered_files(name), "{name}");
    }
}
