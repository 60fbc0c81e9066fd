use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use proptest::prelude::*;

use super::*;
use crate::directory::database_file::JOURNAL_FILE;
use crate::{IDENTITY, add_passphrase, destroy_keys, wipe};

const NAMES: Table<u32, String> = Table::new("names");
const TITLES: Table<u32, String> = Table::new("titles");
const PASSPHRASE: Option<&str> = Some("passphrase");

fn create_directory(path: &Path, passphrase: Option<&str>, row_count: u32) -> DataDirectory {
    let directory = DataDirectory::create(path, passphrase).unwrap();
    directory.save(IDENTITY, &1).unwrap();
    let mut changes = Changeset::default();
    (0..row_count).for_each(|key| changes.put(NAMES, &key, &format!("interview {key:04}")));
    directory.commit(changes).unwrap();
    directory
}

fn load_sorted(directory: &DataDirectory, table: Table<u32, String>) -> BTreeMap<u32, String> {
    directory.load_rows(table).unwrap().into_iter().collect()
}

fn contains_text(directory: &Path, text: &str) -> bool {
    fs::read_dir(directory).unwrap().any(|entry| {
        let content = fs::read(entry.unwrap().path()).unwrap_or_default();
        content.windows(text.len()).any(|window| window == text.as_bytes())
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]
    #[test]
    fn tables_equal_maps(steps in prop::collection::vec((0..8, 0..2usize, 0..4u32, ".*"), 0..60)) {
        let root = tempfile::tempdir().unwrap();
        let directory = create_directory(root.path(), None, 0);
        let mut expected = [BTreeMap::new(), BTreeMap::new()];
        let mut changes = Changeset::default();
        for (operation, index, key, value) in steps {
            let (table, mut step) = ([NAMES, TITLES][index], Changeset::default());
            match operation {
                0 => directory.commit(std::mem::take(&mut changes)).unwrap(),
                1 => {
                    step.clear(table);
                    expected[index].clear();
                }
                2 | 3 => {
                    step.delete(table, &key);
                    expected[index].remove(&key);
                }
                _ => {
                    step.put(table, &key, &value);
                    expected[index].insert(key, value);
                }
            }
            changes.append(step);
        }
        directory.commit(changes).unwrap();
        drop(directory);
        let directory = DataDirectory::open(root.path(), None).unwrap();
        prop_assert_eq!(directory.get_row(NAMES, &1).unwrap(), expected[0].get(&1).cloned());
        prop_assert_eq!([NAMES, TITLES].map(|table| load_sorted(&directory, table)), expected);
    }
}

#[test]
fn long_value_is_stored_in_short_parts_that_end_with_it() {
    let root = tempfile::tempdir().unwrap();
    let directory = create_directory(root.path(), None, 3);
    let get_max_len = || -> u32 {
        let connection = rusqlite::Connection::open(directory.get_file_path(STATE)).unwrap();
        connection.query_row("SELECT max(length(sealed)) FROM rows", [], |row| row.get(0)).unwrap()
    };
    for count in [Some(20_000), Some(5_000), Some(1), Some(9_000), None] {
        let value = count.map(|count| (0..count).map(|number| format!("{number},")).collect());
        let mut changes = Changeset::default();
        changes.set(NAMES, &1, value.as_ref());
        directory.commit(changes).unwrap();
        assert_eq!(directory.get_row(NAMES, &1).unwrap(), value);
        assert_eq!(load_sorted(&directory, NAMES).get(&1), value.as_ref());
        assert_eq!(contains_text(root.path(), "8001,8002"), count > Some(8_002));
        assert!(get_max_len() <= 16 << 10, "count={count:?}");
    }
    assert_eq!(load_sorted(&directory, NAMES).len(), 2);
}

#[test]
fn values_of_every_length_near_a_part_boundary_replace_each_other() {
    for passphrase in [None, PASSPHRASE] {
        let root = tempfile::tempdir().unwrap();
        let directory = create_directory(root.path(), passphrase, 0);
        let mut expected = BTreeMap::new();
        // The key and the seal take under 100 bytes, so some sealed values fill their last part.
        for part_count in [1, 3, 2] {
            let mut changes = Changeset::default();
            for key in 0..100 {
                expected.insert(key, "x".repeat((part_count << 14) - key as usize));
                changes.put(NAMES, &key, &expected[&key]);
            }
            directory.commit(changes).unwrap();
            directory.verify_database().unwrap();
            assert!(load_sorted(&directory, NAMES) == expected, "part_count={part_count}");
        }
        let snapshot = SealedSnapshot::read(root.path(), &[NAMES.name()]).unwrap();
        let rows = snapshot.open(passphrase).unwrap().load_rows(NAMES).unwrap();
        assert!(BTreeMap::from_iter(rows) == expected);
        drop(directory);
        if passphrase.is_none() {
            add_passphrase(root.path(), "passphrase").unwrap();
        }
        let directory = DataDirectory::open(root.path(), PASSPHRASE).unwrap();
        assert!(load_sorted(&directory, NAMES) == expected);
    }
}

#[test]
fn missing_part_is_an_error() {
    for offset in 0..3 {
        let root = tempfile::tempdir().unwrap();
        let mut changes = Changeset::default();
        changes.put(NAMES, &1, &"x".repeat(40_000));
        create_directory(root.path(), None, 0).commit(changes).unwrap();
        let query =
            "DELETE FROM rows WHERE id = (SELECT id FROM rows ORDER BY id LIMIT 1 OFFSET ?)";
        let connection = rusqlite::Connection::open(root.path().join("state.vesna")).unwrap();
        assert_eq!(connection.execute(query, [offset]).unwrap(), 1);
        assert!(matches!(DataDirectory::open(root.path(), None), Err(Error::Damaged { .. })));
    }
}

/// Despite `secure_delete`, SQLite 3.40 keeps old cells in a page that it has rebuilt.
#[test]
fn rows_that_have_moved_between_pages_leave_no_bytes() {
    let root = tempfile::tempdir().unwrap();
    let directory = create_directory(root.path(), None, 0);
    let mut serials = BTreeMap::new();
    for round in 0..16u32 {
        let mut changes = Changeset::default();
        for serial in round * 1000..(round + 1) * 1000 {
            let [high, low, kind, len, ..] = *blake3::hash(&serial.to_le_bytes()).as_bytes();
            let key = u32::from(u16::from_be_bytes([high % 8, low]));
            let count = (usize::from(len) + 1) * if kind == 255 { 40 } else { 1 };
            let value = Some(format!("<{serial:06}>").repeat(count)).filter(|_| kind > 80);
            changes.set(NAMES, &key, value.as_ref());
            serials.insert(key, value.map(|_| serial));
        }
        directory.commit(changes).unwrap();
        let content = fs::read(directory.get_file_path(STATE)).unwrap();
        let markers = content.windows(8).filter(|it| it[0] == b'<' && it[7] == b'>');
        let stored: BTreeSet<u32> =
            markers.filter_map(|it| str::from_utf8(&it[1..7]).ok()?.parse().ok()).collect();
        let expected = serials.values().flatten().copied().collect();
        let differences = Vec::from_iter(stored.symmetric_difference(&expected));
        assert!(differences.is_empty(), "round={round}: {differences:?}");
    }
    directory.verify_database().unwrap();
}

#[test]
fn deleted_rows_leave_no_bytes() {
    let root = tempfile::tempdir().unwrap();
    let directory = create_directory(root.path(), None, 2000);
    let mut changes = Changeset::default();
    (1000..2000).for_each(|key| changes.delete(NAMES, &key));
    directory.commit(changes).unwrap();
    assert!(contains_text(root.path(), "interview 0999"));
    assert!(!contains_text(root.path(), "interview 1"));
}

#[test]
fn row_that_cannot_be_encoded_fails_its_whole_transaction() {
    let root = tempfile::tempdir().unwrap();
    let directory = create_directory(root.path(), None, 1);
    let mut changes = Changeset::default();
    changes.clear(NAMES);
    changes.put(Table::new("pairs"), &(), &BTreeMap::from([((1, 2), 3)]));
    assert!(directory.commit(changes).is_err());
    assert_eq!(load_sorted(&directory, NAMES).len(), 1);
}

#[test]
fn added_passphrase_hides_and_keeps_every_row() {
    let root = tempfile::tempdir().unwrap();
    let expected = load_sorted(&create_directory(root.path(), None, 100), NAMES);
    add_passphrase(root.path(), "passphrase").unwrap();
    assert!(!contains_text(root.path(), "interview"));
    let directory = DataDirectory::open(root.path(), PASSPHRASE).unwrap();
    assert_eq!(load_sorted(&directory, NAMES), expected);
    assert_eq!(directory.get_row(NAMES, &7).unwrap().as_ref(), expected.get(&7));
}

#[test]
fn damage_is_an_error_or_changes_no_row() {
    let root = tempfile::tempdir().unwrap();
    let expected = load_sorted(&create_directory(root.path(), None, 100), NAMES);
    let path = root.path().join("state.vesna");
    let intact = fs::read(&path).unwrap();
    let flipped = (0..intact.len()).step_by(7).map(|offset| {
        let mut content = intact.clone();
        content[offset] ^= 1 << (offset % 8);
        content
    });
    let truncated = (0..intact.len()).step_by(2048).map(|len| intact[..len].to_vec());
    for content in flipped.chain(truncated) {
        fs::write(&path, content).unwrap();
        if let Ok(directory) = DataDirectory::open(root.path(), None) {
            assert_eq!(load_sorted(&directory, NAMES), expected);
        }
    }
    fs::remove_file(&path).unwrap();
    assert!(matches!(DataDirectory::open(root.path(), None), Err(Error::Missing { .. })));
}

#[test]
fn snapshot_of_a_running_node_opens_after_the_wipe() {
    let root = tempfile::tempdir().unwrap();
    let directory = create_directory(root.path(), PASSPHRASE, 3);
    let expected = load_sorted(&directory, NAMES);
    let sealed = SealedSnapshot::read(root.path(), &[NAMES.name()]).unwrap();
    fs::write(root.path().join(JOURNAL_FILE), "old rows").unwrap();
    destroy_keys(root.path()).unwrap();
    let snapshot = sealed.open(PASSPHRASE).unwrap();
    directory.commit(snapshot.clone().into()).unwrap();
    assert!(!contains_text(root.path(), "names") && !contains_text(root.path(), "old rows"));
    drop(directory);
    wipe(root.path()).unwrap();
    assert_eq!(fs::read_dir(root.path()).unwrap().count(), 0);

    let restored = create_directory(root.path(), None, 0);
    restored.commit(snapshot.into()).unwrap();
    assert_eq!(load_sorted(&restored, NAMES), expected);
}

#[test]
fn rows_of_a_kilobyte_take_no_overflow_pages() {
    let root = tempfile::tempdir().unwrap();
    let directory = create_directory(root.path(), None, 0);
    let mut changes = Changeset::default();
    (0..1000).for_each(|key| changes.put(NAMES, &key, &"n".repeat(1200)));
    directory.commit(changes).unwrap();
    let file_len = directory.get_file_path(STATE).metadata().unwrap().len();
    assert!(file_len < 1_800_000, "{file_len}");
    assert!(load_sorted(&directory, NAMES).values().all(|value| value.len() == 1200));
}
