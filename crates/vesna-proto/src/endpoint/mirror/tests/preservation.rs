//! What a mirror keeps when its catalog grows, its quota falls, a copy is damaged or a key is seized.

use super::*;

fn change_planned_count(testbed: &mut Testbed, planned_count: u64) {
    let mut catalog = testbed.editor.catalog().clone();
    catalog.planned_bytes = planned_count * FOOTPRINT;
    testbed.editor = CatalogEditor::open(catalog, &testbed.catalog, |_| {}).unwrap();
    testbed.publish_edition();
}

#[test]
fn listed_files_stay_while_they_fit_whatever_the_planned_size() {
    for planned_count in [101, 200, 100_000] {
        let mut testbed = Testbed::with_copies(50);
        change_planned_count(&mut testbed, planned_count);
        testbed.run_for(DAY);
        testbed.restart_mirror();
        testbed.run_for(2 * GRACE_PERIOD);
        assert_eq!(testbed.count_offered(0..50), 50, "planned_count: {planned_count}");
        assert_eq!(testbed.get_progress().unlisted_count, 0);
    }
}

#[test]
fn catalog_that_outgrows_the_quota_displaces_only_what_it_adds() {
    let mut testbed = Testbed::new(100, 100);
    testbed.add_files(0..93);
    testbed.run_for(HOUR);
    testbed.add_files(93..98);
    testbed.run_for(HOUR);
    assert!(testbed.get_progress().unlisted_count <= 3, "{:?}", testbed.get_progress());
    testbed.run_for(3 * GRACE_PERIOD);
    assert!(testbed.count_offered(0..98) >= 94, "{:?}", testbed.get_progress());
}

#[test]
fn quota_of_the_required_bytes_stores_every_file() {
    for file_count in [100, 1000] {
        let mut testbed = Testbed::new(0, file_count.into());
        testbed.add_files(0..file_count);
        testbed.storage.quota_bytes = testbed.editor.catalog().compute_required_bytes();
        testbed.run_for(HOUR);
        assert_eq!(testbed.count_offered(0..file_count), file_count as usize);
    }
}

#[test]
fn lower_quota_hides_nothing_that_fits() {
    let mut testbed = Testbed::with_copies(20);
    testbed.storage.quota_bytes = 8 * FOOTPRINT;
    assert!(!testbed.get_progress().is_idle);
    testbed.run_for(HOUR);
    let MirrorProgress { copy_count, unlisted_count, .. } = testbed.get_progress();
    assert_eq!((copy_count, unlisted_count), (7, 0));
}

#[test]
fn shards_of_the_former_catalog_select_none_of_the_next() {
    let mut testbed = Testbed::with_copies(50);
    testbed.editor = CatalogEditor::new(100_000 * FOOTPRINT);
    testbed.add_files(100..140);
    testbed.run_for(HOUR);
    assert_eq!(testbed.count_stored(100..140), 0);
}

#[test]
fn replaced_edition_is_no_copy_while_its_rename_is_being_written() {
    let mut testbed = Testbed::with_copies(3);
    let first_edition = testbed.catalog.publication.edition.clone().unwrap();
    change_planned_count(&mut testbed, 5);
    while testbed.storage.find_offered(&first_edition.hash) == Some(&first_edition) {
        testbed.now = testbed.now + MINUTE;
        testbed.run_step();
    }
    testbed.storage.commit_copy(first_edition, true);
    assert_eq!(testbed.get_progress().copy_count, 3);
}

#[test]
fn damaged_copy_is_missing_at_once_and_is_fetched_again() {
    let mut testbed = Testbed::with_copies(3);
    testbed.storage.delete_copy(&describe_file(0).hash);
    testbed.storage.damage_copy(describe_file(1).hash);
    assert!(!testbed.get_progress().is_idle);
    testbed.run_for(MINUTE);
    assert_eq!(testbed.count_offered(0..3), 3);
}

#[test]
fn damaged_copy_without_a_source_is_deleted_only_after_a_withdrawal() {
    let mut testbed = Testbed::with_copies(3);
    testbed.storage.insert_copy(describe_file(3), CopyState::Legacy);
    let hashes = [0, 1, 2, 3].map(|number| describe_file(number).hash);
    testbed.unavailable.extend(hashes);
    hashes.into_iter().for_each(|hash| testbed.storage.damage_copy(hash));
    testbed.remove_files(0..1, true);
    testbed.remove_files(1..2, false);
    for (duration, expected_counts) in [(DAY, [1; 4]), (2 * GRACE_PERIOD, [0, 1, 1, 1])] {
        testbed.run_for(duration);
        assert_eq!(hashes.map(|hash| testbed.storage.count_partial_chunks(&hash)), expected_counts);
    }
}

#[test]
fn seized_key_hides_or_renames_no_more_by_filling_the_mirror_first() {
    for is_renamed in [false, true] {
        let mut testbed = Testbed::new(1000, 1000);
        testbed.add_files(0..40);
        testbed.run_for(HOUR);
        testbed.add_files(40..900);
        testbed.run_for(GRACE_PERIOD + DAY);
        assert_eq!(testbed.count_offered(0..900), 900);
        testbed.remove_files(0..40, true);
        if is_renamed {
            let rename = |file| FileInfo { name: "forged.mp3".into(), ..file };
            let forged = (0..40).map(describe_file).map(rename).collect();
            testbed.editor.add_files(&testbed.catalog, forged).unwrap();
            testbed.publish_edition();
        }
        for _ in 0..2 {
            testbed.run_for(DAY);
            assert_eq!(testbed.count_offered(0..40), 38, "is_renamed: {is_renamed}");
            testbed.restart_mirror();
        }
    }
}

#[test]
fn withdrawal_has_precedence_on_a_mirror_that_no_longer_takes_the_shard() {
    let mut testbed = Testbed::new(1000, 100_000);
    testbed.add_files(0..40);
    for file in (0..40).map(describe_file) {
        testbed.editor.prioritize_file(&testbed.catalog, &file.hash).unwrap();
        testbed.storage.insert_copy(file, CopyState::Offered);
    }
    testbed.publish_edition();
    let mut catalog = testbed.editor.catalog().clone();
    catalog.slots.iter_mut().for_each(|slot| _ = slot.take_if(|entry| entry.is_priority));
    testbed.editor = CatalogEditor::open(catalog, &testbed.catalog, |_| {}).unwrap();
    testbed.publish_edition();
    testbed.run_for(HOUR);
    assert_eq!(testbed.get_progress().unlisted_count, 40);

    for _ in 0..2 {
        let number = (0..40).rfind(|&number| testbed.count_offered(number..number + 1) == 1);
        let numbers = number.unwrap()..number.unwrap() + 1;
        let catalog = testbed.editor.catalog().clone();
        testbed.editor = CatalogEditor::open(catalog, &testbed.catalog, |_| {}).unwrap();
        testbed.remove_files(numbers.clone(), true);
        testbed.run_for(HOUR);
        assert_eq!((testbed.count_offered(numbers), testbed.count_offered(0..40)), (0, 38));
    }
    // Every mirror fetches the list, and a hit from each would flood the network.
    let list_hash = testbed.editor.catalog().iter_shard_hashes().last().unwrap();
    assert_eq!(testbed.storage.get_state(&list_hash), Some(CopyState::Hidden));
}

#[test]
#[should_panic(expected = "known issue: a seized key renames")]
fn known_issue_seized_key_renames_every_legacy_copy() {
    let mut testbed = Testbed::new(100, 100);
    for file in (0..40).map(describe_file) {
        testbed.storage.insert_copy(file, CopyState::Legacy);
    }
    let rename = |file| FileInfo { name: "forged.mp3".into(), ..file };
    let forged = (0..40).map(describe_file).map(rename).collect();
    testbed.editor.add_files(&testbed.catalog, forged).unwrap();
    testbed.publish_edition();
    testbed.run_for(HOUR);
    assert!(testbed.count_offered(0..40) >= 38, "known issue: a seized key renames legacy copies");
}

#[test]
#[should_panic(expected = "known issue: a seized key displaces")]
fn known_issue_seized_key_displaces_the_last_good_shards_from_a_small_mirror() {
    let mut testbed = Testbed::with_copies(50);
    let good_hashes = Vec::from_iter(testbed.editor.catalog().iter_shard_hashes());
    testbed.editor = CatalogEditor::new(100 * FOOTPRINT);
    testbed.add_files(100..190);
    testbed.run_for(DAY);
    // The mirror is full of files, and the further shards take its reserve.
    testbed.add_files(190..300);
    let mut understated = testbed.editor.catalog().clone();
    understated.slots.iter_mut().flatten().for_each(|entry| entry.footprint = 1);
    testbed.publish_content(understated.encode());
    testbed.run_for(DAY);
    let is_restorable = good_hashes.iter().all(|hash| testbed.storage.find_offered(hash).is_some());
    assert!(is_restorable, "known issue: a seized key displaces the last good edition");
}

#[test]
#[should_panic(expected = "known issue: withdrawn files")]
fn known_issue_withdrawals_beyond_a_twentieth_stay_offered() {
    let mut testbed = Testbed::with_copies(100);
    testbed.remove_files(0..10, true);
    testbed.run_for(DAY);
    assert_eq!(testbed.count_offered(0..10), 0, "known issue: withdrawn files stay offered");
}

#[test]
#[should_panic(expected = "known issue: false hits")]
fn known_issue_false_hits_keep_repair_from_a_rare_shard() {
    let mut testbed = Testbed::new(100, 210);
    testbed.add_files(0..200);
    testbed.run_for(10 * MINUTE);
    let shard_hashes = Vec::from_iter(testbed.editor.catalog().iter_shard_hashes());
    let rare_hash = shard_hashes.into_iter().find(|hash| testbed.storage.get_state(hash).is_none());
    // Its one holder answers, and a member adds 254 hits.
    testbed.hit_counts.insert(rare_hash.unwrap(), 255);
    testbed.run_for(GRACE_PERIOD);
    let state = testbed.storage.get_state(&rare_hash.unwrap());
    assert!(state.is_some(), "known issue: false hits keep repair from copying a rare shard");
}
