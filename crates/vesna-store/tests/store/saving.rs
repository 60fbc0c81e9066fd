//! Where and how a download reaches its final path.

use std::fs;

use vesna_downloads::{Deletion, Presence, Recovery, Target};
use vesna_proto::CHUNK_LEN;
use vesna_store::{
    Changeset, CheckScope, DOWNLOADS, DataDirectory, DownloadEvent, DownloadOrigin, Event,
};

use crate::fixture::{Fixture, Recording, list_files};

#[test]
fn last_chunk_does_not_extend_the_content_and_survives_a_restart() {
    for passphrase in [None, Some("passphrase")] {
        let mut fixture = Fixture::with_passphrase(passphrase);
        let recording = Recording::new("a.ogg", 200 * CHUNK_LEN + 100);
        fixture.write_chunks(&recording, [200, 0]);
        let mut fixture = fixture.restart(|root| {
            for path in list_files(&root.join("data/partial")) {
                let content = fs::read(path).unwrap();
                assert!(content.len() < 3 * CHUNK_LEN, "a file has {} bytes", content.len());
                let tail = &recording.content[200 * CHUNK_LEN..];
                assert!(passphrase.is_none() || !content.windows(100).any(|bytes| bytes == tail));
            }
        });
        let chunks = fixture.recover(&recording).unwrap().1;
        assert!(chunks.len() == 2 && chunks.contains(200));
        fixture.write_chunks(&recording, 1..200);
        let path = fixture.publish(&recording, fixture.get_path("downloads/")).unwrap();
        assert!(fs::read(path).unwrap() == recording.content);
        assert_eq!(fixture.serve(&recording), Ok(()));
    }
}

#[test]
fn file_at_its_destination_is_found_beside_others_of_its_name() {
    let mut fixture = Fixture::new();
    let recording = Recording::new("a.ogg", 5000);
    fixture.write_recording("downloads/a.ogg", 4000);
    fs::write(fixture.get_path("downloads/a (2).ogg"), &recording.content).unwrap();
    let recovery = fixture.recover_target(recording.to_target(fixture.get_path("downloads/")));
    assert_eq!(
        recovery,
        Recovery::Complete { name: "a (2).ogg".into(), directory: String::new(), size: 5000 }
    );
}

#[cfg(unix)]
#[test]
fn directory_from_a_source_enters_no_link_or_data_directory() {
    let mut fixture = Fixture::new();
    fs::create_dir(fixture.get_path("private")).unwrap();
    std::os::unix::fs::symlink("private", fixture.get_path("link")).unwrap();
    fixture.write_recording("file", 1);
    for (directory, expected) in [
        ("Автор - Книга/1", "Автор - Книга/1"),
        ("../../etc/", "etc"),
        ("link/a", "link (2)/a"),
        ("data", "data (2)"),
        ("file", "file (2)"),
    ] {
        let recording = Recording::new(directory, 100);
        fixture.write_chunks(&recording, [0]);
        let (name, directory) = ("01.mp3".into(), directory.into());
        let target = Target { name, directory, ..recording.to_target(fixture.get_path("")) };
        let file = fixture.publish_target(target, 100).unwrap();
        assert_eq!(file.path, fixture.get_path(expected).join("01.mp3"));

        fixture.store.remove_download(1, recording.info.hash, Some(file), Some(Deletion::Checked));
        fixture.store.commit_removals();
        fixture
            .wait_for_event(|event| match event {
                Event::Download(DownloadEvent::Removed { result, .. }) => Some(result),
                _ => None,
            })
            .unwrap();
        let top_directory = expected.split('/').next().unwrap();
        assert!(!fixture.get_path(top_directory).exists(), "{top_directory} is left");
    }
}

/// Stops the store with its one record as it is until the rename is durable, and calls `change`.
fn restart_with_pending_record(fixture: Fixture, change: impl FnOnce()) -> Fixture {
    fixture.restart(|root| {
        let directory = DataDirectory::open(&root.join("data"), None).unwrap();
        let (path, mut record) = directory.load_rows(DOWNLOADS).unwrap().remove(0);
        (record.origin, record.verified_stat) = (DownloadOrigin::Pending, None);
        let mut changes = Changeset::default();
        changes.put(DOWNLOADS, &path, &record);
        directory.commit(changes).unwrap();
        change();
    })
}

#[test]
fn crash_after_the_rename_of_a_file_without_a_name_loses_nothing() {
    let mut fixture = Fixture::new();
    let recording = Recording::new("", 100 * CHUNK_LEN);
    let path = fixture.download(&recording);
    let mut fixture = restart_with_pending_record(fixture, || {});
    let download = fixture.store.download_records().get_download(&path).unwrap();
    assert!(!download.is_own && !download.is_unproven);

    let (target, size) = (recording.to_target(fixture.get_path("downloads/")), recording.info.size);
    let name = path.file_name().unwrap().to_str().unwrap().to_owned();
    assert_eq!(
        fixture.recover_target(target.clone()),
        Recovery::Complete { name: name.clone(), directory: String::new(), size }
    );
    fixture.publish_target(Target { name, ..target }, size).unwrap();
    assert_eq!(list_files(&fixture.get_path("downloads")), [path]);
}

#[test]
fn crash_before_the_rename_leaves_no_record() {
    for own_content in [None, Some(Recording::new("a.ogg", 100).content)] {
        let mut fixture = Fixture::new();
        let own_path = fixture.get_path("own.ogg");
        own_content.iter().for_each(|content| fs::write(&own_path, content).unwrap());
        // The clock of a file system ticks every few milliseconds.
        std::thread::sleep(std::time::Duration::from_millis(20));
        let path = fixture.download(&Recording::new("a.ogg", 100));
        let fixture = restart_with_pending_record(fixture, || {
            fs::remove_file(&path).unwrap();
            let _ = fs::rename(&own_path, &path);
        });
        assert!(fixture.store.download_records().export_inventory().is_empty());
    }
}

#[test]
fn download_that_is_renamed_during_checks_keeps_one_record() {
    let mut fixture = Fixture::new();
    fixture.download(&Recording::new("0.ogg", 100));
    let (records, directory) = (fixture.store.download_records(), fixture.get_path("downloads"));
    let get_path = |round: u64| directory.join(format!("{round}.ogg"));
    for round in 0..100 {
        std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::sleep(std::time::Duration::from_micros(10 * round));
                fs::rename(get_path(round), get_path(round + 1)).unwrap();
            });
            records.check_files(CheckScope::Recent);
        });
        records.check_files(CheckScope::Recent);
        let downloads = records.list_downloads().into_iter();
        let found = Vec::from_iter(downloads.map(|saved| (saved.file.path, saved.presence)));
        assert_eq!(found, [(get_path(round + 1), Presence::Present)]);
    }
}

#[test]
fn downloads_inside_the_data_directory_move_with_it() {
    let mut fixture = Fixture::new();
    let recording = Recording::new("a.ogg", 100);
    fixture.write_chunks(&recording, [0]);
    fixture.publish(&recording, fixture.get_path("data/downloads/")).unwrap();
    fixture.restart(|root| {
        let [old_path, path] = ["data", "moved"].map(|name| root.join(name));
        fs::rename(&old_path, &path).unwrap();
        let store =
            vesna_store::Store::open(DataDirectory::open(&path, None).unwrap(), false, || {});
        let downloads = store.unwrap().download_records().list_downloads();
        assert_eq!(downloads[0].file.path, path.canonicalize().unwrap().join("downloads/a.ogg"));
        fs::rename(path, old_path).unwrap();
    });
}

#[test]
fn no_file_is_saved_once_a_wipe_has_begun() {
    let mut fixture = Fixture::new();
    let recording = Recording::new("a.ogg", 100);
    fixture.write_chunks(&recording, [0]);
    vesna_store::destroy_keys(&fixture.get_path("data")).unwrap();
    assert!(fixture.publish(&recording, fixture.get_path("downloads/")).is_err());
    assert!(list_files(&fixture.get_path("downloads")).is_empty());
}
