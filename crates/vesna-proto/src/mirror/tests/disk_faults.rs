//! A mirror whose disk is read-only, unreadable or absent for a time.

use super::*;
use crate::mirror::tests::preservation::change_planned_count;

pub(super) fn rename_files(testbed: &mut Testbed, numbers: Range<u32>) {
    testbed.remove_files(numbers.clone(), true);
    let rename = |file| FileInfo { name: "renamed.mp3".into(), ..file };
    let files = numbers.map(describe_file).map(rename).collect();
    testbed.editor.add_files(&testbed.catalog, files).unwrap();
    testbed.publish_edition();
}

/// Stores every edition and shard, as if the mirror had fetched them just before a fault.
fn store_metadata(testbed: &mut Testbed) {
    for (&hash, content) in &testbed.catalog.contents {
        let file = FileInfo::new_unnamed(hash, content.len() as u64);
        testbed.storage.insert_copy(file, CopyState::Offered);
    }
}

/// Runs the mirror for an hour on an empty mount point, which the disk then covers.
pub(super) fn run_without_disk(testbed: &mut Testbed) {
    let mut disk = testbed.storage.clone();
    testbed.storage.clear();
    testbed.storage.save_state(&disk.load_state().unwrap());
    testbed.restart_mirror();
    testbed.run_for(HOUR);
    disk.save_state(&testbed.storage.load_state().unwrap());
    disk.external_change_count += 1;
    disk.generation = testbed.storage.generation;
    testbed.downloads.clear();
    testbed.storage = disk;
}

#[test]
fn failed_rename_is_repeated_and_charged_once() {
    for delay in [10 * MINUTE, DAY] {
        let mut testbed = Testbed::with_copies(3);
        rename_files(&mut testbed, 0..1);
        store_metadata(&mut testbed);
        testbed.storage.is_read_only = true;
        testbed.run_for(HOUR);
        testbed.storage.is_read_only = false;
        testbed.run_for(delay);
        let file = testbed.storage.find_offered(&describe_file(0).hash).unwrap();
        assert_eq!(file.name, "renamed.mp3", "delay: {delay:?}");
    }
}

#[test]
fn revocation_on_a_read_only_disk_offers_hidden_copies_when_writes_work_again() {
    let mut testbed = Testbed::with_copies(3);
    testbed.remove_files(0..1, true);
    testbed.run_for(HOUR);
    testbed.storage.is_read_only = true;
    testbed.policy.set_publication(Publication { is_revoked: true, ..Publication::default() });
    testbed.run_for(HOUR);
    testbed.storage.is_read_only = false;
    testbed.run_for(10 * MINUTE);
    assert_eq!(testbed.count_offered(0..3), 3);
}

#[test]
fn shard_whose_read_has_failed_is_read_again_within_minutes() {
    let mut testbed = Testbed::with_copies(3);
    let old_hashes = BTreeSet::from_iter(testbed.editor.catalog().iter_shard_hashes());
    rename_files(&mut testbed, 0..1);
    store_metadata(&mut testbed);
    for hash in testbed.editor.catalog().iter_shard_hashes() {
        if !old_hashes.contains(&hash) {
            Arc::make_mut(&mut testbed.storage.catalog).contents.remove(&hash);
        }
    }
    testbed.run_for(MINUTE);
    testbed.storage.catalog = Arc::new(testbed.catalog.clone());
    testbed.run_for(10 * MINUTE);
    assert_eq!(testbed.storage.find_offered(&describe_file(0).hash).unwrap().name, "renamed.mp3");
}

#[test]
fn absent_disk_unlists_no_file_of_a_retained_shard() {
    for is_restarted in [false, true] {
        let mut testbed = Testbed::with_copies(20);
        testbed.unavailable.extend((0..20).map(|number| describe_file(number).hash));
        change_planned_count(&mut testbed, 100_000);
        rename_files(&mut testbed, 0..1);
        run_without_disk(&mut testbed);
        if is_restarted {
            testbed.restart_mirror();
        }
        testbed.run_for(GRACE_PERIOD + DAY);
        assert_eq!((testbed.count_stored(0..20), testbed.get_progress().unlisted_count), (20, 0));
    }
}

#[test]
fn absent_disk_lets_a_seized_key_rename_no_more() {
    let mut testbed = Testbed::new(1000, 1000);
    for numbers in [0..1, 1..40] {
        testbed.add_files(numbers);
        testbed.run_for(HOUR);
    }
    testbed.add_files(40..900);
    testbed.unavailable.extend((0..900).map(|number| describe_file(number).hash));
    run_without_disk(&mut testbed);
    testbed.unavailable.clear();
    testbed.run_for(DAY);
    assert_eq!(testbed.count_offered(0..900), 900);
    rename_files(&mut testbed, 0..40);
    testbed.run_for(DAY);
    assert_eq!(testbed.count_offered(0..40), 38);
}

#[test]
fn full_disk_stops_the_copying_and_deletes_no_file() {
    let mut testbed = Testbed::new(100, 100);
    testbed.storage.shortfall_bytes = 90 * FOOTPRINT;
    testbed.add_files(0..50);
    for (shortfall_count, expected_counts) in [(90, 1..10), (0, 50..51), (70, 50..51)] {
        testbed.storage.shortfall_bytes = shortfall_count * FOOTPRINT;
        testbed.run_for(if shortfall_count == 0 { HOUR } else { MINUTE });
        assert!(expected_counts.contains(&testbed.count_stored(0..50)), "{shortfall_count}");
    }
    assert!(testbed.storage.get_space().unwrap().is_disk_full());
    testbed.add_files(50..60);
    testbed.remove_files(0..1, true);
    testbed.run_for(DAY);
    assert_eq!((testbed.count_stored(0..60), testbed.count_offered(0..60)), (50, 49));
}

/// The free space never rises through a deletion, as on a file system with snapshots.
#[test]
fn random_faults_and_editions_delete_no_file_that_was_not_withdrawn() {
    use rand::RngExt;

    for seed in 0..12 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut testbed = Testbed::with_copies(20);
        let (mut file_count, mut withdrawn_count) = (20, 0);
        let mut stored_numbers = BTreeSet::new();
        for step in 0..16 {
            stored_numbers.extend(
                (0..file_count).filter(|&number| testbed.count_stored(number..number + 1) == 1),
            );
            match rng.random_range(0..7) {
                0 | 1 => testbed.storage.shortfall_bytes = rng.random_range(0..45) * FOOTPRINT,
                2 if file_count < 36 => {
                    testbed.add_files(file_count..file_count + 4);
                    file_count += 4;
                }
                3 => {
                    testbed.remove_files(withdrawn_count..withdrawn_count + 1, true);
                    withdrawn_count += 1;
                }
                4 => testbed.storage.is_read_only ^= true,
                5 => testbed.storage.save_state(&MirrorState::default()),
                _ => testbed.restart_mirror(),
            }
            testbed.run_for([MINUTE, 5 * HOUR][rng.random_range(0..2)]);
            for &number in stored_numbers.range(withdrawn_count..) {
                let stored_count = testbed.count_stored(number..number + 1);
                assert_eq!(stored_count, 1, "seed {seed}, step {step}, file {number}");
            }
        }
    }
}
