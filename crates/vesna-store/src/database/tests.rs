use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use proptest::prelude::*;

use super::*;
use crate::directory::DAMAGED_STATE;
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

/// Tables whose loss changes no other row, with long rows in the second.
const DAMAGED_TABLES: [Table<u32, String>; 3] =
    [Table::new("accepted_values"), Table::new("editions"), Table::new("usage")];

/// The offset of the version's byte in SQLite's header. A greater one is a newer release's.
const VERSION_OFFSET: usize = 63;

/// Opens a database of `row_count` short rows after each damage that `list_damages` makes of it, and
/// returns the most rows that one has cost.
fn count_lost_rows(
    passphrase: Option<&str>,
    row_count: u32,
    list_damages: impl FnOnce(&[u8]) -> Vec<Vec<u8>>,
) -> usize {
    let root = tempfile::tempdir().unwrap();
    let directory = create_directory(root.path(), passphrase, 0);
    let mut changes = Changeset::default();
    for key in 0..row_count {
        changes.put(DAMAGED_TABLES[key as usize % 2 * 2], &key, &format!("interview {key:04}"));
    }
    changes.put(DAMAGED_TABLES[1], &0, &"short parts".repeat(200));
    changes.put(DAMAGED_TABLES[1], &1, &"long parts".repeat(1700));
    directory.commit(changes).unwrap();
    let expected = DAMAGED_TABLES.map(|table| load_sorted(&directory, table));
    let [path, damaged_path] = [STATE, DAMAGED_STATE].map(|name| directory.get_file_path(name));
    let mut max_lost_count = 0;
    for (index, content) in list_damages(&fs::read(&path).unwrap()).into_iter().enumerate() {
        directory.lock_database().close();
        fs::write(&path, &content).unwrap();
        let _ = fs::remove_file(&damaged_path);
        directory.repair_database().unwrap_or_else(|error| panic!("index={index}: {error}"));
        let damage = directory.load_database_damage().unwrap();
        assert!(fs::read(damage.as_ref().map_or(&path, |_| &damaged_path)).unwrap() == content);
        let reported_tables = damage.map(|damage| damage.tables).unwrap_or_default();
        let mut lost_count = 0;
        for (table, expected) in DAMAGED_TABLES.into_iter().zip(&expected) {
            let rows = load_sorted(&directory, table);
            assert!(rows.iter().all(|(key, value)| expected[key] == *value), "index={index}");
            assert!(rows == *expected || reported_tables.contains(table.name()), "index={index}");
            lost_count += expected.len() - rows.len();
        }
        max_lost_count = max_lost_count.max(lost_count);
        let mut changes = Changeset::default();
        changes.put(TITLES, &1, &"title".to_owned());
        directory.commit(changes).unwrap_or_else(|error| panic!("index={index}: {error}"));
    }
    max_lost_count
}

fn flip_bit(intact: &[u8], offset: usize, bit: usize) -> Vec<u8> {
    let mut content = intact.to_vec();
    content[offset] ^= 1 << bit;
    content
}

#[test]
fn flipped_bit_costs_at_most_its_row_and_is_reported() {
    let lost_count = count_lost_rows(None, 100, |intact| {
        // The first 12 bytes of a page are its header.
        let offsets = (0..intact.len()).step_by(7).filter(|&offset| offset % 4096 >= 12);
        // A run of one byte or word is free space, or the inside of a long row.
        let is_in_run = |offset: usize| {
            let earlier = offset.checked_sub(110).map(|start| &intact[start..start + 7]);
            earlier.is_some() && earlier == intact.get(offset..offset + 7)
        };
        let offsets = offsets.filter(|&offset| offset != VERSION_OFFSET && !is_in_run(offset));
        offsets.map(|offset| flip_bit(intact, offset, offset % 8)).collect()
    });
    assert_eq!(lost_count, 1);
}

#[test]
fn flipped_bit_in_a_header_hides_no_loss() {
    count_lost_rows(None, 100, |intact| {
        let is_in_header = |offset: &usize| *offset < 112 || offset % 4096 < 14;
        let offsets = (0..intact.len()).filter(is_in_header).filter(|&it| it != VERSION_OFFSET);
        let bits = offsets.flat_map(|offset| [0, 1, 3, 7].map(|bit| (offset, bit)));
        bits.map(|(offset, bit)| flip_bit(intact, offset, bit)).collect()
    });
}

#[test]
fn overwritten_page_costs_at_most_its_rows() {
    for (passphrase, row_count) in [(None, 3000), (PASSPHRASE, 200)] {
        let lost_count = count_lost_rows(passphrase, row_count, |intact| {
            let starts = (0..intact.len()).step_by(4096);
            let damages = starts.flat_map(|start| {
                let other_start = (start + 2 * 4096) % intact.len();
                [&[0; 4096], &intact[other_start..][..4096]]
                    .map(|page| [&intact[..start], page, &intact[start + 4096..]].concat())
            });
            damages.collect()
        });
        assert!((1..70).contains(&lost_count), "{lost_count}");
    }
}

#[test]
fn damaged_row_of_an_unknown_table_counts_as_a_lost_withdrawal() {
    let root = tempfile::tempdir().unwrap();
    drop(create_directory(root.path(), None, 20));
    let path = root.path().join("state.vesna");
    let intact = fs::read(&path).unwrap();
    let offset = intact.windows(14).position(|window| window == b"interview 0007").unwrap();
    fs::write(&path, flip_bit(&intact, offset, 0)).unwrap();
    let directory = DataDirectory::open(root.path(), None).unwrap();
    let damage = directory.load_database_damage().unwrap().unwrap();
    assert_eq!(damage.effect, crate::DamageEffect::LibraryPending);
    assert_eq!(load_sorted(&directory, NAMES).len(), 19);
}

#[test]
fn truncated_file_keeps_the_rows_of_its_pages() {
    count_lost_rows(None, 300, |intact| {
        (4 * 4096..intact.len()).step_by(2048).map(|len| intact[..len].to_vec()).collect()
    });
}

#[test]
fn file_without_an_intact_row_is_an_error_and_stays() {
    let root = tempfile::tempdir().unwrap();
    drop(create_directory(root.path(), None, 100));
    let path = root.path().join("state.vesna");
    let intact = fs::read(&path).unwrap();
    for content in [&[], &intact[..2048], &intact[..4096], &vec![0; intact.len()]] {
        fs::write(&path, content).unwrap();
        assert!(matches!(DataDirectory::open(root.path(), None), Err(Error::Damaged { .. })));
        assert!(fs::read(&path).unwrap() == content);
    }
    fs::remove_file(&path).unwrap();
    assert!(matches!(DataDirectory::open(root.path(), None), Err(Error::Missing { .. })));
}

#[test]
fn interrupted_repair_is_finished_and_its_report_survives_a_passphrase() {
    let root = tempfile::tempdir().unwrap();
    let expected = load_sorted(&create_directory(root.path(), None, 100), NAMES);
    let [path, rebuilt_path, damaged_path] =
        ["state", "state.new", DAMAGED_STATE].map(|name| root.path().join(format!("{name}.vesna")));
    let damaged = flip_bit(&fs::read(&path).unwrap(), 0, 0);
    fs::write(&path, &damaged).unwrap();
    let check_directory = |passphrase| {
        let directory = DataDirectory::open(root.path(), passphrase).unwrap();
        assert_eq!(load_sorted(&directory, NAMES), expected);
        let damage = directory.load_database_damage().unwrap().unwrap();
        assert_eq!(damage.effect, crate::DamageEffect::NothingLost);
    };
    check_directory(None);
    for is_damaged_file_renamed in [false, true] {
        fs::rename(&path, &rebuilt_path).unwrap();
        if !is_damaged_file_renamed {
            fs::rename(&damaged_path, &path).unwrap();
        }
        check_directory(None);
        assert!(fs::read(&damaged_path).unwrap() == damaged);
    }
    add_passphrase(root.path(), "passphrase").unwrap();
    assert!(!contains_text(root.path(), "interview"));
    check_directory(PASSPHRASE);
    fs::write(&damaged_path, damaged).unwrap();
    wipe(root.path()).unwrap();
    assert_eq!(fs::read_dir(root.path()).unwrap().count(), 0);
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

#[test]
#[cfg(unix)]
fn journal_is_overwritten_before_its_blocks_are_freed() {
    let root = tempfile::tempdir().unwrap();
    let directory = create_directory(root.path(), None, 100);
    let [journal_path, link_path] = [JOURNAL_FILE, "link"].map(|name| root.path().join(name));
    let build_batch = |index| {
        let mut changes = Changeset::default();
        match index {
            0 => changes.clear(NAMES),
            _ => fs::hard_link(&journal_path, &link_path).unwrap(),
        }
        Ok(changes)
    };
    directory.commit_batches(|| (0..2).map(build_batch)).unwrap();
    assert!(link_path.metadata().unwrap().len() > 4096);
    assert!(!contains_text(root.path(), "interview"));
}
