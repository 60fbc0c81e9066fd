use std::fs;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use vesna_proto::{CHUNK_LEN, ChunkSet, ReadError, Storage};
use vesna_store::{ErrorKind, OutputKind};

use crate::fixture::{Fixture, LARGE_SIZE, Recording, damage_file, flip_middle_byte, list_files};

fn list_absent(chunks: &ChunkSet, recording: &Recording) -> Vec<u32> {
    (0..recording.count_chunks()).filter(|&index| !chunks.contains(index)).collect()
}

#[test]
fn download_is_saved_and_served_by_hash() {
    let mut fixture = Fixture::new();
    let recordings = [0, 1, CHUNK_LEN + 1, LARGE_SIZE]
        .map(|size| Recording::new(&format!("Эфир {size}.ogg"), size));
    for recording in &recordings {
        assert_eq!(fixture.recover(recording), None);
        let path = fixture.download(recording);
        assert_eq!(path, fixture.get_path("downloads").join(&recording.info.name));
        assert!(fs::read(path).unwrap() == recording.content);
    }
    let mut fixture =
        fixture.restart(|root| assert!(list_files(&root.join("data/partial")).is_empty()));
    fixture.index_share("share");
    assert!(fixture.search("эфир").is_empty());
    for recording in &recordings {
        assert_eq!(fixture.serve(recording), Ok(()));
    }

    fixture.store.set_share_downloads(false);
    assert_eq!(fixture.serve(&recordings[3]), Err(ReadError::Unavailable));
    assert!(fixture.store.find_file(&recordings[3].info.hash).is_some());
}

#[test]
fn every_written_chunk_is_recovered_and_none_is_served() {
    let mut fixture = Fixture::new();
    let recording = Recording::new("a.ogg", LARGE_SIZE);
    let mut indexes: Vec<u32> = (0..recording.count_chunks()).collect();
    indexes.shuffle(&mut StdRng::seed_from_u64(1));
    let mut expected = ChunkSet::new(recording.count_chunks());
    for batch in indexes.chunks(17) {
        fixture.write_chunks(&recording, batch.iter().copied());
        batch.iter().for_each(|&index| _ = expected.insert(index));
        fixture = fixture.restart(|_| {});
        assert_eq!(fixture.recover(&recording), Some((recording.info.size, expected.clone())));
        assert_eq!(fixture.serve(&recording), Err(ReadError::Unavailable));
        assert_eq!(fixture.store.find_file(&recording.info.hash), None);
    }
    fixture.store.discard_download(recording.info.hash);
    assert_eq!(fixture.recover(&recording), None);
}

#[test]
fn lost_writes_cost_only_their_chunks() {
    let mut fixture = Fixture::new();
    let recording = Recording::new("a.ogg", LARGE_SIZE);
    fixture.write_chunks(&recording, 0..recording.count_chunks());
    let mut fixture = fixture.restart(|root| {
        let files = list_files(&root.join("data/partial"));
        damage_file(&files[0], |content| {
            content[10 * CHUNK_LEN..][..4096].fill(0);
            content.pop();
        });
        // The first two nodes are the siblings of chunks 1 and 0.
        damage_file(&files[1], |tree| tree[32..96].fill(0));
    });
    let destination = fixture.get_path("share/a.ogg");
    assert_eq!(
        fixture.publish(&recording, destination.clone()).unwrap_err().kind(),
        ErrorKind::Corrupt
    );
    assert!(list_files(&fixture.get_path("share")).is_empty());

    let absent = list_absent(&fixture.recover(&recording).unwrap().1, &recording);
    assert_eq!(absent, [0, 1, 10, 91]);
    fixture.write_chunks(&recording, absent);
    assert!(
        fs::read(fixture.publish(&recording, destination).unwrap()).unwrap() == recording.content
    );
    assert_eq!(fixture.serve(&recording), Ok(()));
}

#[test]
fn interleaved_downloads_outnumber_the_open_files() {
    let mut fixture = Fixture::new();
    let recordings: Vec<_> =
        (0..100).map(|number| Recording::new(&number.to_string(), 3 * CHUNK_LEN)).collect();
    for index in [2, 0, 1] {
        recordings.iter().for_each(|recording| fixture.write_chunks(recording, [index]));
    }
    for recording in &recordings {
        assert_eq!(fixture.recover(recording).unwrap().1.count_absent(), 0);
    }
    fixture.store.discard_downloads_except([recordings[7].info.hash]);
    assert_eq!(list_files(&fixture.get_path("data/partial")).len(), 2);
    assert_eq!(fixture.recover(&recordings[7]).unwrap().1.count_absent(), 0);
}

#[test]
fn existing_file_is_never_replaced() {
    let mut fixture = Fixture::new();
    let existing = fixture.write_recording("downloads/_a.ogg", 20);
    let recording = Recording::new("../a.ogg", 20);
    fixture.write_chunks(&recording, [0]);
    let existing_path = fixture.get_path("downloads/_a.ogg");
    let error = fixture.publish(&recording, existing_path.clone()).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Conflict);

    // The second request is what follows a crash between the rename and the answer.
    for _ in 0..2 {
        assert_eq!(fixture.download(&recording), fixture.get_path("downloads/_a (2).ogg"));
    }
    assert_eq!(list_files(&fixture.get_path("downloads")).len(), 2);
    assert_eq!(fs::read(existing_path).unwrap(), existing.content);
}

#[test]
fn second_destination_gets_a_verified_copy() {
    let mut fixture = Fixture::new();
    let recording = Recording::new("a.ogg", LARGE_SIZE);
    let first_path = fixture.download(&recording);
    let second_path = fixture.get_path("share/my private name");
    fixture.publish(&recording, second_path.clone()).unwrap();
    assert!(fs::read(&second_path).unwrap() == recording.content);
    assert_eq!(fixture.index_share("share").total_bytes, 0);
    assert!(fixture.search("private").is_empty());

    let mut fixture = fixture.restart(|_| {
        damage_file(&first_path, flip_middle_byte);
        damage_file(&second_path, flip_middle_byte);
    });
    let error = fixture.publish(&recording, fixture.get_path("third/")).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Corrupt);
    assert!(list_files(&fixture.get_path("third")).is_empty());
}

#[cfg(target_os = "linux")]
#[test]
fn destination_may_be_on_another_file_system() {
    let mut fixture = Fixture::new();
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let recording = Recording::new("a.ogg", LARGE_SIZE);
    fixture.write_chunks(&recording, 0..recording.count_chunks());
    let path = fixture.publish(&recording, directory.path().into()).unwrap();
    assert!(fs::read(&path).unwrap() == recording.content);
    assert_eq!(list_files(directory.path()), [path]);
    assert!(list_files(&fixture.get_path("data/partial")).is_empty());
    assert_eq!(fixture.serve(&recording), Ok(()));
}

#[test]
fn file_saved_over_a_download_is_not_shared() {
    let mut fixture = Fixture::new();
    let replaced = Recording::new("replaced.ogg", LARGE_SIZE);
    fs::write(fixture.download(&replaced), "a private letter").unwrap();
    let touched = Recording::new("touched.ogg", LARGE_SIZE);
    fs::File::options()
        .write(true)
        .open(fixture.download(&touched))
        .unwrap()
        .set_modified(std::time::UNIX_EPOCH)
        .unwrap();
    assert_eq!(fixture.store.find_by_locator(&replaced.info.hash.to_locator()), None);
    fixture.index_share("share");
    let files = fixture.library().list_files("", 0, 10).files;
    assert!(files.iter().map(|file| file.file.hash).eq([touched.info.hash]));
}

#[test]
fn deleted_download_leaves_no_name_in_the_index() {
    let mut fixture = Fixture::new();
    fs::remove_file(fixture.download(&Recording::new("samizdat.ogg", LARGE_SIZE))).unwrap();
    assert!(fixture.library().refresh_index(std::time::Duration::from_secs(120)));
    fixture.restart(|root| {
        assert!(list_files(&root.join("data/trees")).is_empty());
        assert_eq!(fs::read(root.join("data/index.vesna")).unwrap(), b"vesna-I\x03");
    });
}

#[test]
fn unusable_output_path_is_rejected_early() {
    let fixture = Fixture::new();
    fixture.write_recording("file", 1);
    for path in [
        "absent/a.ogg",
        "file/a.ogg",
        "file/",
        "file/new/",
        "data",
        "data/a.ogg",
        "data/partial/",
        &"a".repeat(300),
    ] {
        assert!(
            fixture.store.create_output_check()(Some(&fixture.get_path(path))).is_err(),
            "{path}"
        );
    }
    for (path, expected) in [
        ("new/newer/", OutputKind::Directory),
        ("data/downloads/", OutputKind::Directory),
        ("share/a.ogg", OutputKind::File),
    ] {
        let kind = fixture.store.create_output_check()(Some(&fixture.get_path(path)));
        assert_eq!(kind.unwrap().kind, expected, "{path}");
    }
    assert!(!fixture.get_path("new").exists());
}
