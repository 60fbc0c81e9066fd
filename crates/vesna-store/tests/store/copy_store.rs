use std::fs;
use std::path::Path;
use std::sync::atomic::AtomicBool;

use vesna_proto::mirror::CopyState;
use vesna_proto::{CHUNK_LEN, FileInfo, ReadError, terms};
use vesna_store::{CopyDescription, CopyStore};

use crate::fixture::{LARGE_SIZE, Recording, damage_file, list_files};

pub(crate) const KEY: [u8; 32] = [7; 32];

pub(crate) fn load_store(path: &Path, key: &[u8; 32]) -> CopyStore {
    let store = CopyStore::new(path.to_owned(), key);
    store.load(&AtomicBool::new(false)).unwrap();
    store
}

pub(crate) fn add_copy(store: &CopyStore, name: &str, size: usize) -> Recording {
    let recording = Recording::new(name, size);
    store.write_content(&recording.content).unwrap();
    commit_copy(store, &recording.info, CopyState::Offered);
    recording
}

fn commit_copy(store: &CopyStore, file: &FileInfo, state: CopyState) {
    store.commit_copies(&[CopyDescription::new(file.clone(), state)]).unwrap();
}

pub(crate) fn search_names(store: &CopyStore, text: &str) -> Vec<String> {
    let files = store.find_by_terms(&terms::extract_terms(text), 100, 0).files;
    let mut names: Vec<_> = files.into_iter().map(|file| file.name).collect();
    names.sort();
    names
}

fn serve_copy(store: &CopyStore, recording: &Recording) -> Result<(), ReadError> {
    (0..recording.count_chunks()).try_for_each(|index| {
        let mut encoded_chunk = Vec::new();
        store.read_chunk(&recording.info.hash, index, &mut encoded_chunk)?;
        assert!(encoded_chunk == recording.encode_chunk(index));
        Ok(())
    })
}

#[test]
fn copy_is_found_and_served_after_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let store = load_store(directory.path(), &KEY);
    let sizes = [0, 1, CHUNK_LEN, 3 * CHUNK_LEN + 1, LARGE_SIZE];
    let recordings = sizes.map(|size| add_copy(&store, &format!("broadcast {size}.mp3"), size));
    for store in [store, load_store(directory.path(), &KEY)] {
        assert_eq!(search_names(&store, "broadcast").len(), sizes.len());
        for recording in &recordings {
            let hash = recording.info.hash;
            assert_eq!(store.find_by_locator(&hash.to_locator()).as_ref(), Some(&recording.info));
            assert_eq!(serve_copy(&store, recording), Ok(()));
            assert!(store.read_content(&hash).unwrap() == recording.content);
            let past_end = store.read_chunk(&hash, recording.count_chunks(), &mut Vec::new());
            assert_eq!(past_end, Err(ReadError::Unavailable));
        }
        let get_disk_bytes = |path| fs::metadata(path).unwrap().len().next_multiple_of(4096);
        let disk_bytes: u64 = list_files(directory.path()).into_iter().map(get_disk_bytes).sum();
        assert!((disk_bytes..disk_bytes * 5 / 4).contains(&store.get_usage().used_bytes));
    }
}

#[test]
fn stored_copy_shows_no_name_hash_content_or_exact_size() {
    for sizes in [[1, CHUNK_LEN], [4 * CHUNK_LEN + 1, 5 * CHUNK_LEN]] {
        let [first_len, second_len] = sizes.map(|size| {
            let directory = tempfile::tempdir().unwrap();
            let recording = add_copy(&load_store(directory.path(), &KEY), "forbidden.mp3", size);
            let [path] = &list_files(directory.path())[..] else { panic!("expected one file") };
            let (stored, hash_text) = (fs::read(path).unwrap(), recording.info.hash.to_string());
            assert!(!path.to_str().unwrap().contains(&hash_text));
            let secrets = [&b"forbidden"[..], hash_text.as_bytes(), &[0; 16]];
            for secret in secrets.into_iter().chain(recording.content.get(..16)) {
                assert!(!stored.windows(secret.len()).any(|window| window == secret));
            }
            stored.len()
        });
        assert_eq!(first_len, second_len);
    }
}

#[test]
fn partial_copy_is_not_offered_and_resumes_with_its_intact_chunks() {
    let directory = tempfile::tempdir().unwrap();
    let recording = Recording::new("partial.mp3", 5 * CHUNK_LEN);
    let FileInfo { hash, size, .. } = recording.info;
    let write_chunks = |store: &CopyStore, indexes: &[u32]| {
        for &index in indexes {
            store.write_chunk(&hash, size, index, &recording.encode_chunk(index)).unwrap();
        }
    };
    let store = load_store(directory.path(), &KEY);
    store.start_copy(hash, size).unwrap();
    write_chunks(&store, &[0, 1, 3]);
    damage_file(&list_files(directory.path())[0], |bytes| bytes[5000] ^= 1);

    let store = load_store(directory.path(), &KEY);
    let verified = store.start_copy(hash, size).unwrap().verified;
    assert!((0..5).filter(|&index| verified.contains(index)).eq([1, 3]));
    let description = CopyDescription::new(recording.info.clone(), CopyState::Offered);
    assert!(store.commit_copies(&[description]).is_err());
    assert_eq!(store.read_chunk(&hash, 1, &mut Vec::new()), Err(ReadError::Unavailable));

    write_chunks(&store, &[0, 2, 4]);
    commit_copy(&store, &recording.info, CopyState::Offered);
    assert_eq!(serve_copy(&store, &recording), Ok(()));
    assert_eq!(store.start_copy(hash, size), None);
}

#[test]
fn new_description_survives_a_restart_and_a_torn_write() {
    let directory = tempfile::tempdir().unwrap();
    let store = load_store(directory.path(), &KEY);
    let recording = add_copy(&store, "first.mp3", 100);
    let renamed = FileInfo { name: "second.mp3".into(), ..recording.info.clone() };
    commit_copy(&store, &renamed, CopyState::Hidden);
    damage_file(&list_files(directory.path())[0], |bytes| bytes[512..1024].fill(0));
    for store in [store, load_store(directory.path(), &KEY)] {
        assert!(search_names(&store, "mp3").is_empty());
        assert_eq!(store.find_by_locator(&renamed.hash.to_locator()), None);
        assert_eq!(serve_copy(&store, &recording), Err(ReadError::Unavailable));
        commit_copy(&store, &renamed, CopyState::Offered);
        assert_eq!(search_names(&store, "mp3"), ["second.mp3"]);
        assert!(search_names(&store, "first").is_empty());
    }
}

#[test]
fn damaged_copy_and_one_of_a_newer_version_are_kept_and_not_offered() {
    let directory = tempfile::tempdir().unwrap();
    let store = load_store(directory.path(), &KEY);
    let recording = add_copy(&store, "damaged.mp3", LARGE_SIZE);
    add_copy(&store, "newer.mp3", 10);
    for path in list_files(directory.path()) {
        damage_file(&path, |bytes| match bytes.len() > LARGE_SIZE {
            true => bytes[LARGE_SIZE / 2] ^= 1,
            false => bytes[7] += 1,
        });
    }
    let store = load_store(directory.path(), &KEY);
    assert_eq!(serve_copy(&store, &recording), Err(ReadError::Corrupt));
    assert!(search_names(&store, "mp3").is_empty());
    assert_eq!(list_files(directory.path()).len(), 2);
}

#[test]
fn deleted_copies_leave_the_others_searchable() {
    let directory = tempfile::tempdir().unwrap();
    let store = load_store(directory.path(), &KEY);
    let recordings: Vec<_> =
        (100..120).map(|number| add_copy(&store, &format!("part {number}.mp3"), 10)).collect();
    for recording in &recordings[..18] {
        store.delete_copy(&recording.info.hash).unwrap();
    }
    assert_eq!(search_names(&store, "part"), ["part 118.mp3", "part 119.mp3"]);
    assert_eq!(serve_copy(&store, &recordings[19]), Ok(()));
    assert_eq!(serve_copy(&store, &recordings[0]), Err(ReadError::Unavailable));
    assert_eq!(list_files(directory.path()).len(), 2);
}
