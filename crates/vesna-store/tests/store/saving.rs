//! Where and how a download reaches its final path.

use std::fs;

use vesna_downloads::{Recovery, Target};
use vesna_proto::CHUNK_LEN;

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

        vesna_store::RecordedFile::examine(file, recording.info.hash, true)
            .delete(|| false)
            .unwrap();
        let top_directory = expected.split('/').next().unwrap();
        assert!(!fixture.get_path(top_directory).exists(), "{top_directory} is left");
    }
}

#[test]
fn crash_after_the_rename_of_a_file_without_a_name_loses_nothing() {
    let mut fixture = Fixture::new();
    let recording = Recording::new("", 100 * CHUNK_LEN);
    let name = format!("{}.mp3", &recording.info.hash.to_string()[..16]);
    fixture.write_chunks(&recording, 0..100);
    let mut fixture = fixture.restart(|root| {
        fs::rename(&list_files(&root.join("data/partial"))[0], root.join("share").join(&name))
            .unwrap();
    });
    let target = recording.to_target(fixture.get_path("share"));
    let size = recording.info.size;
    assert_eq!(
        fixture.recover_target(target.clone()),
        Recovery::Complete { name: name.clone(), directory: String::new(), size }
    );
    fixture.publish_target(Target { name, ..target }, size).unwrap();
    assert_eq!(list_files(&fixture.get_path("share")).len(), 1);
    assert_eq!(fixture.serve(&recording), Ok(()));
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

/// Imports an own file as a download of an earlier release, calls `prepare`, deletes the download,
/// and returns whether the file still exists.
fn is_imported_file_kept(prepare: impl FnOnce(&Fixture, &std::path::Path)) -> bool {
    use vesna_downloads::{Deletion, SavedFile};
    use vesna_store::{DownloadEvent, Event};

    let mut fixture = Fixture::new();
    let hash = fixture.write_recording("private/own.ogg", 100).info.hash;
    let path = fixture.get_path("private/own.ogg");
    let file = SavedFile { path: path.clone(), size: 100, directory_count: 0 };
    fixture.store.check_downloads(vec![(file.clone(), hash)]);
    fixture.wait_for_event(|event| {
        matches!(event, Event::Download(DownloadEvent::Checked)).then_some(())
    });
    prepare(&fixture, &path);
    fixture.store.remove_download(1, hash, Some(file), Some(Deletion::Checked));
    fixture.wait_for_event(|event| matches!(event, Event::Download(_)).then_some(()));
    path.exists()
}

#[test]
fn own_file_that_an_earlier_release_has_listed_as_found_is_kept() {
    assert!(is_imported_file_kept(|fixture, path| {
        let create_list = |has_new_file: bool| {
            let request = serde_json::json!({
                "id": 1, "hash": "ab".repeat(32), "state": "completed", "verified_bytes": 100,
                "label": { "name": "own.ogg", "directory": "", "size": 100 },
                "file": { "path": path, "size": 100, "directory_count": 0 },
                "completion_count": 1, "has_new_file": has_new_file,
            });
            let list = serde_json::json!({ "last_id": 1, "requests": [request] });
            serde_json::from_value::<vesna_downloads::StoredRequests>(list).unwrap()
        };
        assert!(create_list(true).list_found_paths().is_empty());
        fixture.store.library().record_found_files(&create_list(false).list_found_paths()).unwrap();
    }));
}

#[test]
fn imported_file_that_predates_every_release_is_kept() {
    assert!(is_imported_file_kept(|_, path| {
        let time = std::time::UNIX_EPOCH + std::time::Duration::from_secs(1 << 30);
        fs::File::options().write(true).open(path).unwrap().set_modified(time).unwrap();
    }));
}

/// 12702c6 has listed the recent file without recording whether it created it.
#[test]
fn recent_own_file_that_only_the_list_of_12702c6_has_is_kept() {
    let is_kept = is_imported_file_kept(|_, _| {});
    assert!(is_kept, "a recent own file that 12702c6 found is deleted");
}

#[test]
fn downloads_that_are_swapped_during_a_check_keep_their_records() {
    let mut fixture = Fixture::new();
    let mut hashes = [("a.ogg", 100), ("b.ogg", 200)].map(|(name, size)| {
        let recording = Recording::new(name, size);
        fixture.write_chunks(&recording, [0]);
        fixture.publish(&recording, fixture.get_path("downloads/")).unwrap();
        recording.info.hash
    });
    let (library, directory) = (fixture.store.library().clone(), fixture.get_path("downloads"));
    // They make a search of the directory outlast a rename.
    (0..200).for_each(|number| fs::write(directory.join(number.to_string()), b"").unwrap());
    for round in 0..300 {
        std::thread::scope(|scope| {
            let swap = scope.spawn(|| {
                for (old_name, name) in [("a.ogg", "x"), ("b.ogg", "a.ogg"), ("x", "b.ogg")] {
                    std::thread::sleep(std::time::Duration::from_micros(10 * round));
                    fs::rename(directory.join(old_name), directory.join(name)).unwrap();
                }
            });
            while !swap.is_finished() {
                library.check_downloads();
            }
        });
        library.check_downloads();
        hashes.reverse();
        for (name, hash) in ["a.ogg", "b.ogg"].into_iter().zip(hashes) {
            let saved = library.get_download(&directory.join(name));
            let is_recorded = saved.as_ref().is_some_and(|saved| {
                saved.content.matches_hash(hash)
                    && saved.presence == vesna_downloads::Presence::Present
            });
            assert!(is_recorded, "round {round}, {name}: {:?}", library.list_downloads());
        }
    }
}

#[test]
fn check_during_a_stop_marks_no_swapped_download_as_altered() {
    let mut fixture = Fixture::new();
    for (name, size) in [("a.ogg", 100), ("b.ogg", 200)] {
        let recording = Recording::new(name, size);
        fixture.write_chunks(&recording, [0]);
        fixture.publish(&recording, fixture.get_path("downloads/")).unwrap();
    }
    let (library, directory) = (fixture.store.library().clone(), fixture.get_path("downloads"));
    drop(fixture.store);
    for (old_name, name) in [("a.ogg", "x"), ("b.ogg", "a.ogg"), ("x", "b.ogg")] {
        fs::rename(directory.join(old_name), directory.join(name)).unwrap();
    }
    library.check_downloads();
    let presences = Vec::from_iter(library.list_downloads().iter().map(|saved| saved.presence));
    assert_eq!(presences, [vesna_downloads::Presence::Present; 2]);
}

#[test]
fn downloads_have_their_records_at_every_moment_of_repeated_swaps() {
    let mut fixture = Fixture::new();
    let hashes = [("a.ogg", 100), ("b.ogg", 200)].map(|(name, size)| {
        let recording = Recording::new(name, size);
        fixture.write_chunks(&recording, [0]);
        fixture.publish(&recording, fixture.get_path("downloads/")).unwrap();
        recording.info.hash
    });
    let (library, directory) = (fixture.store.library().clone(), fixture.get_path("downloads"));
    let swaps = std::thread::spawn(move || {
        for round in 0..2000 {
            std::thread::sleep(std::time::Duration::from_micros(round));
            for (old_name, name) in [("a.ogg", "x"), ("b.ogg", "a.ogg"), ("x", "b.ogg")] {
                fs::rename(directory.join(old_name), directory.join(name)).unwrap();
            }
        }
    });
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !swaps.is_finished() {
                library.check_downloads();
            }
        });
        while !swaps.is_finished() {
            let find_files = library.index_completions();
            assert_eq!(hashes.map(|hash| find_files(hash).len()), [1, 1]);
        }
    });
    library.check_downloads();
    let presences = Vec::from_iter(library.list_downloads().iter().map(|saved| saved.presence));
    assert_eq!(presences, [vesna_downloads::Presence::Present; 2]);
}
