//! Copies whose files are damaged, gone or cannot be deleted.

use std::fs;
use std::path::{Path, PathBuf};

use vesna_proto::mirror::CopyState;
use vesna_proto::{CHUNK_LEN, ContentHash};
use vesna_store::{CopyDescription, CopyStore};

use crate::copy_store::{KEY, add_copy, load_store, search_names};
use crate::fixture::{damage_file, list_files};

fn find_largest_file(directory: &Path) -> PathBuf {
    list_files(directory).into_iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap()
}

/// Makes every open and unlink of `path` fail, also for root, until the result is called.
fn block_file(path: &Path) -> impl FnOnce() {
    let content = fs::read(path).unwrap();
    fs::remove_file(path).unwrap();
    fs::create_dir(path).unwrap();
    move || {
        fs::remove_dir(path).unwrap();
        fs::write(path, content).unwrap();
    }
}

#[test]
fn truncated_copy_is_not_loaded() {
    let directory = tempfile::tempdir().unwrap();
    add_copy(&load_store(directory.path(), &KEY), "cut.mp3", 5 * CHUNK_LEN);
    damage_file(&find_largest_file(directory.path()), |bytes| bytes.truncate(5 * CHUNK_LEN));
    assert_eq!(load_store(directory.path(), &KEY).get_usage().copy_count, 0);
}

#[test]
fn verification_finds_a_vanished_truncated_or_altered_copy() {
    let faults: [fn(&Path); 3] = [
        |path| fs::remove_file(path).unwrap(),
        |path| damage_file(path, |bytes| bytes.truncate(5 * CHUNK_LEN)),
        |path| damage_file(path, |bytes| bytes[290 * CHUNK_LEN] ^= 1),
    ];
    for apply_fault in faults {
        let directory = tempfile::tempdir().unwrap();
        let store = load_store(directory.path(), &KEY);
        add_copy(&store, "damaged.mp3", 300 * CHUNK_LEN);
        add_copy(&store, "intact.mp3", 256 * CHUNK_LEN);
        apply_fault(&find_largest_file(directory.path()));
        (0..4).for_each(|_| store.verify_next_copies());
        assert_eq!(search_names(&store, "mp3"), ["intact.mp3"]);
        assert_eq!(store.get_external_change_count(), 1);
    }
}

#[test]
fn vanished_copy_blocks_no_other_commit() {
    let directory = tempfile::tempdir().unwrap();
    let store = load_store(directory.path(), &KEY);
    let descriptions = [("gone.mp3", 2 * CHUNK_LEN), ("kept.mp3", 1)].map(|(name, size)| {
        let mut file = add_copy(&store, name, size).info;
        file.name.insert_str(0, "renamed ");
        CopyDescription::new(file, CopyState::Offered)
    });
    fs::remove_file(find_largest_file(directory.path())).unwrap();
    assert!(store.commit_copies(&descriptions).is_err());
    assert_eq!(search_names(&store, "mp3"), ["renamed kept.mp3"]);
}

#[test]
fn deletion_fails_until_the_file_is_unlinked_and_ends_the_offer_at_once() {
    let directory = tempfile::tempdir().unwrap();
    let store = load_store(directory.path(), &KEY);
    let hash = add_copy(&store, "withdrawn.mp3", 100).info.hash;
    let path = find_largest_file(directory.path());
    let unblock_file = block_file(&path);
    for _ in 0..2 {
        assert!(store.delete_copy(&hash).is_err());
        assert!(search_names(&store, "mp3").is_empty());
    }
    unblock_file();
    store.delete_copy(&hash).unwrap();
    assert!(!path.exists());
}

#[test]
fn deletion_is_not_confirmed_while_an_unreadable_file_may_be_the_copy() {
    let directory = tempfile::tempdir().unwrap();
    let hash = add_copy(&load_store(directory.path(), &KEY), "withdrawn.mp3", 100).info.hash;
    let path = find_largest_file(directory.path());
    let unblock_file = block_file(&path);
    let store = load_store(directory.path(), &KEY);
    assert!(store.delete_copies(&[hash]).is_err());
    unblock_file();
    store.delete_copies(&[hash]).unwrap();
    assert!(!path.exists());
}

#[test]
fn copy_that_cannot_be_hidden_on_the_disk_is_not_offered() {
    let directory = tempfile::tempdir().unwrap();
    let store = load_store(directory.path(), &KEY);
    let file = add_copy(&store, "hidden.mp3", 100).info;
    let path = find_largest_file(directory.path());
    let _unblock_file = block_file(&path);
    assert!(store.commit_copies(&[CopyDescription::new(file, CopyState::Hidden)]).is_err());
    assert!(search_names(&store, "mp3").is_empty());
}

#[test]
fn copies_of_a_disk_that_is_mounted_late_replace_those_below_the_mount_point() {
    let root = tempfile::tempdir().unwrap();
    let [disk_path, path, covered_path] =
        ["disk", "copies", "covered"].map(|name| root.path().join(name));
    let names = ["complete.mp3", "partial.mp3", "unknown.mp3"];
    let disk_store = load_store(&disk_path, &KEY);
    let recordings = names.map(|name| add_copy(&disk_store, name, 100));
    let store = load_store(&path, &KEY);
    add_copy(&store, names[0], 100);
    store.write_content(&recordings[1].content).unwrap();
    fs::rename(&path, covered_path).unwrap();
    fs::rename(disk_path, &path).unwrap();
    store.verify_next_copies();
    assert_eq!(search_names(&store, "mp3"), names);
    assert_eq!((list_files(&path).len(), store.get_external_change_count()), (3, 1));
    assert!(recordings.iter().all(|copy| store.read_content(&copy.info.hash).is_ok()));
}

#[test]
fn copy_under_another_key_is_kept() {
    let directory = tempfile::tempdir().unwrap();
    add_copy(&load_store(directory.path(), &KEY), "only.mp3", 100);
    assert!(search_names(&load_store(directory.path(), &[8; 32]), "mp3").is_empty());
    assert_eq!(search_names(&load_store(directory.path(), &KEY), "mp3"), ["only.mp3"]);
}

#[test]
fn damaged_copy_keeps_its_intact_chunks_until_it_is_repaired_or_deleted() {
    let faults: [fn(&Path); 2] = [
        |path| damage_file(path, |bytes| bytes[9 * CHUNK_LEN] ^= 1),
        |path| damage_file(path, |bytes| bytes.truncate(10 * CHUNK_LEN)),
    ];
    let detections: [fn(&CopyStore, &ContentHash); 2] =
        [|store, _| store.verify_next_copies(), |store, hash| _ = store.read_content(hash)];
    for (apply_fault, detect_fault) in faults.into_iter().flat_map(|a| detections.map(|b| (a, b))) {
        let directory = tempfile::tempdir().unwrap();
        let store = load_store(directory.path(), &KEY);
        let recording = add_copy(&store, "only.mp3", 10 * CHUNK_LEN);
        let (hash, path) = (recording.info.hash, find_largest_file(directory.path()));
        apply_fault(&path);
        detect_fault(&store, &hash);
        for store in [store, load_store(directory.path(), &KEY)] {
            assert_eq!(store.count_partial_chunks(&hash), 9);
            assert!(search_names(&store, "mp3").is_empty());
            // A custodian deletes these when it starts another file.
            assert_eq!(store.list_partial_hashes(), []);
        }
        let store = load_store(directory.path(), &KEY);
        add_copy(&store, "only.mp3", 10 * CHUNK_LEN);
        assert!(
            load_store(directory.path(), &KEY).read_content(&hash).unwrap() == recording.content
        );
        assert_eq!(list_files(directory.path()), std::slice::from_ref(&path));
        apply_fault(&path);
        detect_fault(&store, &hash);
        store.delete_copies(&[hash]).unwrap();
        assert!(!path.exists());
    }
}

#[test]
fn copy_with_a_damaged_header_is_served() {
    let directory = tempfile::tempdir().unwrap();
    add_copy(&load_store(directory.path(), &KEY), "only.mp3", 100);
    damage_file(&find_largest_file(directory.path()), |bytes| bytes[0] ^= 1);
    assert_eq!(search_names(&load_store(directory.path(), &KEY), "mp3"), ["only.mp3"]);
}
