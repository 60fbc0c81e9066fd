//! The groups of an encrypted database, and what its file shows without the passphrase.

use std::collections::BTreeMap;
use std::fs;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::IDENTITY;

const PASSPHRASE: Option<&str> = Some("passphrase");
const TABLES: [Table<u32, String>; 3] =
    [Table::new("entries"), Table::new("withdrawn_paths"), Table::new("downloads")];

type Maps = [BTreeMap<u32, String>; 3];

fn create_directory() -> (tempfile::TempDir, DataDirectory) {
    let root = tempfile::tempdir().unwrap();
    let directory = DataDirectory::create(root.path(), PASSPHRASE).unwrap();
    directory.save(IDENTITY, &1).unwrap();
    (root, directory)
}

/// Returns the name and the length of each stored part after a commit of `rows`, each a table's index
/// and a value's length.
fn list_visible_parts(rows: &[(usize, usize)]) -> Vec<(String, u32)> {
    let (_root, directory) = create_directory();
    let mut changes = Changeset::default();
    for (key, &(index, len)) in (0..).zip(rows) {
        changes.put(TABLES[index], &key, &"x".repeat(len));
    }
    directory.commit(changes).unwrap();
    let connection = rusqlite::Connection::open(directory.get_file_path(STATE)).unwrap();
    let mut query =
        connection.prepare("SELECT name, length(sealed) FROM rows ORDER BY 1, 2").unwrap();
    query.query_map([], |row| row.try_into()).unwrap().map(Result::unwrap).collect()
}

/// Stores `row_count` rows in each table, as release 0.3.0 did.
fn write_ungrouped_rows(directory: &DataDirectory, row_count: u32) -> Maps {
    TABLES.map(|table| {
        let create_value = |key| "o".repeat(if key == 1 { 40_000 } else { 9 });
        let map = BTreeMap::from_iter((0..row_count).map(|key| (key, create_value(key))));
        let seal_row = |(key, value)| {
            let (row, cipher) = (Row::encode(key, value).unwrap(), directory.cipher());
            (row.compute_id(cipher), row.seal(table.name(), cipher).ok())
        };
        let (name, rows) = (table.name().to_owned(), map.iter().map(seal_row).collect());
        let batch = [SealedTable { name, is_cleared: false, rows, group: None }];
        directory.write_batches(|| std::iter::once(Ok(&batch))).unwrap();
        map
    })
}

fn assert_tables_equal(directory: &DataDirectory, expected: &Maps) {
    for (table, expected) in TABLES.into_iter().zip(expected) {
        let snapshot = directory.create_reader().read_tables(&[table.name()]).unwrap();
        for mut rows in [directory.load_rows(table).unwrap(), snapshot.load_rows(table).unwrap()] {
            rows.sort();
            assert!(rows == Vec::from_iter(expected.clone()), "{}", table.name());
        }
        for key in 0..8 {
            assert!(directory.get_row(table, &key).unwrap().as_ref() == expected.get(&key));
        }
    }
}

#[test]
fn file_shows_neither_the_tables_nor_the_lengths_of_short_rows() {
    let mixed = Vec::from_iter((0..40).map(|index| (index % 8 / 7, index * 20)));
    assert_eq!(list_visible_parts(&mixed), list_visible_parts(&[(0, 1); 40]));
}

#[test]
#[should_panic(expected = "known issue: the file shows its rows")]
fn known_issue_encrypted_database_shows_its_downloads_and_long_rows() {
    let databases = [[(0, 1); 3], [(2, 1); 3]].map(|rows| list_visible_parts(&rows));
    assert!(databases[0] == databases[1], "known issue: the file shows its rows");
}

#[test]
fn grouped_and_ungrouped_rows_equal_maps_after_commits_and_rollbacks() {
    let (root, directory) = create_directory();
    let mut expected = write_ungrouped_rows(&directory, 8);
    let mut rng = StdRng::seed_from_u64(1);
    for round in 0..150 {
        let (mut batches, mut changed) = (vec![Changeset::default(); 2], expected.clone());
        for step in 0..4 {
            let (changes, index) = (&mut batches[step / 2], rng.random_range(0..TABLES.len()));
            let key = rng.random_range(0..8);
            match rng.random_range(0..20) {
                0 => {
                    changes.clear(TABLES[index]);
                    changed[index].clear();
                }
                1..8 => {
                    changes.delete(TABLES[index], &key);
                    changed[index].remove(&key);
                }
                _ => {
                    let value = format!("{round}{}", " ".repeat(rng.random_range(0..3000)));
                    changes.put(TABLES[index], &key, &value);
                    changed[index].insert(key, value);
                }
            }
        }
        let is_rolled_back = round % 5 == 4;
        let result = directory.commit_batches(|| {
            let failure = is_rolled_back.then_some(Err(Error::ContentMismatch));
            batches.iter().cloned().map(Ok).chain(failure)
        });
        assert_eq!(result.is_err(), is_rolled_back);
        if !is_rolled_back {
            expected = changed;
        }
        if round % 7 == 0 {
            directory.lock_database().close();
        }
        if round % 3 == 0 {
            assert_tables_equal(&directory, &expected);
        }
    }
    drop(directory);
    assert_tables_equal(&DataDirectory::open(root.path(), PASSPHRASE).unwrap(), &expected);
}

#[test]
fn start_moves_every_row_of_release_0_3_0_into_its_group() {
    let (root, directory) = create_directory();
    let expected = write_ungrouped_rows(&directory, BATCH_ROW_COUNT as u32 / 2);
    drop(directory);
    let directory = DataDirectory::open(root.path(), PASSPHRASE).unwrap();
    assert_tables_equal(&directory, &expected);
    let content = fs::read(directory.get_file_path(STATE)).unwrap();
    for name in TABLES.map(Table::name) {
        assert!(!content.windows(name.len()).any(|window| window == name.as_bytes()), "{name}");
    }
}

#[test]
fn damaged_row_in_a_group_is_a_loss_of_its_own_table_only() {
    let (root, directory) = create_directory();
    let mut changes = Changeset::default();
    TABLES.iter().for_each(|&table| changes.put(table, &1, &String::new()));
    directory.commit(changes).unwrap();
    let key = Row::encode(&1, &()).unwrap();
    let id = layout::compute_id(layout::GROUPS[0], "entries", &key, directory.cipher());
    let connection = rusqlite::Connection::open(directory.get_file_path(STATE)).unwrap();
    let query = "UPDATE rows SET sealed = zeroblob(length(sealed)) WHERE id = ?";
    assert_eq!(connection.execute(query, [id]).unwrap(), 1);
    let reader = directory.create_reader();
    assert!(reader.read_tables(&["withdrawn_paths"]).is_ok());
    assert!(reader.read_tables(&["entries"]).is_err());
    drop(directory);
    let directory = DataDirectory::open(root.path(), PASSPHRASE).unwrap();
    let damage = directory.load_database_damage().unwrap().unwrap();
    assert_eq!(Vec::from_iter(damage.tables), ["entries"]);
}

#[test]
fn old_passphrase_and_old_copy_open_no_later_data() {
    let (root, directory) = create_directory();
    let key_path = directory.get_file_path("passphrase");
    let old_key_file = fs::read(&key_path).unwrap();
    drop(directory);
    crate::change_passphrase(root.path(), "passphrase", "another one").unwrap();
    let mut changes = Changeset::default();
    changes.put(TABLES[0], &1, &"later".to_owned());
    let directory = DataDirectory::open(root.path(), Some("another one")).unwrap();
    crate::renew_master_key(directory, "another one").unwrap().commit(changes).unwrap();
    let load_rows = |passphrase| DataDirectory::open(root.path(), passphrase)?.load_rows(TABLES[0]);
    assert_eq!(load_rows(Some("another one")).unwrap(), [(1, "later".to_owned())]);
    fs::write(key_path, old_key_file).unwrap();
    assert_eq!(load_rows(PASSPHRASE).unwrap_or_default(), []);
}
