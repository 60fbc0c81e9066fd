//! What a mirror keeps when its catalog grows, its quota falls, a copy is damaged or a key is seized.

use super::*;

pub(super) fn change_planned_count(testbed: &mut Testbed, planned_count: u64) {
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
fn catalog_that_outgrows_the_quota_unlists_no_copy() {
    for file_count in [98, 100, 104, 150, 1000] {
        let mut testbed = Testbed::new(100, 100);
        testbed.add_files(0..93);
        testbed.run_for(HOUR);
        testbed.add_files(93..file_count);
        for duration in [HOUR, 2 * GRACE_PERIOD] {
            testbed.run_for(duration);
            let counts = (testbed.count_offered(0..93), testbed.get_progress().unlisted_count);
            assert_eq!(counts, (93, 0), "file_count: {file_count}");
        }
    }
}

#[test]
fn mirror_of_the_planned_size_stores_what_fits_of_a_full_catalog() {
    for file_count in [94, 104] {
        let mut testbed = Testbed::new(100, 100);
        testbed.add_files(0..file_count);
        testbed.run_for(HOUR);
        assert!(testbed.count_offered(0..file_count) >= 94, "{:?}", testbed.get_progress());
    }
}

#[test]
fn restored_catalog_lists_the_copies_of_retained_shards_again() {
    for is_emptied in [false, true] {
        let mut testbed = Testbed::with_copies(50);
        change_planned_count(&mut testbed, 1000);
        testbed.run_for(HOUR);
        let good_catalog = testbed.editor.catalog().clone();
        testbed.remove_files(0..50, !is_emptied);
        testbed.run_for(if is_emptied { DAY } else { HOUR });
        assert_eq!(testbed.get_progress().unlisted_count, 50);
        testbed.restart_mirror();
        testbed.editor = CatalogEditor::open(good_catalog, &testbed.catalog, |_| {}).unwrap();
        testbed.publish_edition();
        testbed.run_for(HOUR);
        assert_eq!((testbed.count_offered(0..50), testbed.get_progress().unlisted_count), (50, 0));
    }
}

#[test]
fn withdrawals_from_the_first_edition_are_limited_by_the_size_of_the_whole_mirror() {
    let mut testbed = Testbed::new(200, 200);
    for numbers in [0..20, 20..100] {
        testbed.add_files(numbers);
        testbed.run_for(HOUR);
    }
    testbed.remove_files(0..5, true);
    testbed.run_for(HOUR);
    assert_eq!((testbed.count_offered(0..5), testbed.count_offered(5..100)), (0, 95));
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
fn files_of_dropped_slots_stay_until_they_are_withdrawn() {
    let mut testbed = Testbed::with_copies(50);
    testbed.remove_files(0..2, true);
    testbed.add_files(1..2);
    testbed.run_for(HOUR);
    // The mirror gets no shard of this edition.
    testbed.editor.prioritize_file(&testbed.catalog, &describe_file(48).hash).unwrap();
    testbed.remove_files(49..50, true);
    let mut catalog = testbed.editor.catalog().clone();
    let kept = Vec::from_iter(catalog.iter_entries().filter(|(_, entry)| entry.is_priority));
    catalog.retain_shards(|hash| kept.iter().any(|(_, entry)| entry.hash == *hash));
    testbed.editor = CatalogEditor::open(catalog, &testbed.catalog, |_| {}).unwrap();
    testbed.editor.recover_dropped_entries(&testbed.catalog).unwrap();
    assert!(testbed.editor.is_listed(&describe_file(48).hash));
    assert!(testbed.editor.is_withdrawn(&describe_file(49).hash));
    testbed.publish_edition();
    for _ in 0..2 {
        testbed.run_for(GRACE_PERIOD + DAY);
        assert_eq!((testbed.count_offered(1..49), testbed.count_stored(0..50)), (48, 48));
        testbed.restart_mirror();
    }
    testbed.editor.withdraw_unlisted_file(&testbed.catalog, &describe_file(1).hash).unwrap();
    testbed.publish_edition();
    testbed.run_for(HOUR);
    assert_eq!((testbed.count_offered(1..2), testbed.count_offered(2..49)), (0, 47));
    assert_eq!(testbed.policy.purge_unlisted(&mut testbed.storage), Some(47));
}

#[test]
fn lost_state_unlists_no_copy() {
    let mut testbed = Testbed::with_copies(50);
    change_planned_count(&mut testbed, 900);
    testbed.storage.save_state(&MirrorState::default());
    testbed.restart_mirror();
    testbed.run_for(HOUR);
    // The replaced edition must not count as a file, nor use the budget for removals.
    assert_eq!((testbed.count_offered(0..50), testbed.get_progress().unlisted_count), (50, 0));
}

/// Creates a mirror of the files `0..40`, which a seized key has filled with the files `40..900`.
fn create_filled_mirror() -> Testbed {
    let mut testbed = Testbed::new(1000, 1000);
    testbed.add_files(0..40);
    testbed.run_for(HOUR);
    testbed.add_files(40..900);
    testbed.run_for(GRACE_PERIOD + DAY);
    assert_eq!(testbed.count_offered(0..900), 900);
    testbed
}

#[test]
fn seized_key_unlists_or_renames_no_more_by_filling_the_mirror_first() {
    for is_renamed in [false, true] {
        let mut testbed = create_filled_mirror();
        testbed.remove_files(0..40, is_renamed);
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
fn seized_key_erases_no_more_by_filling_the_mirror_first() {
    let mut testbed = create_filled_mirror();
    testbed.remove_files(0..40, true);
    for expected_count in [38, 37] {
        testbed.run_for(GRACE_PERIOD + DAY);
        assert_eq!(testbed.count_stored(0..40), expected_count);
        testbed.restart_mirror();
    }
    testbed.policy.set_publication(Publication { is_revoked: true, ..Publication::default() });
    testbed.run_for(HOUR);
    assert_eq!(testbed.count_offered(0..40), 37);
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

/// Creates a mirror with legacy copies of the files `0..40`, which a seized key lists under a false name.
fn create_renamed_legacy_copies() -> Testbed {
    let mut testbed = Testbed::new(100, 100);
    for file in (0..40).map(describe_file) {
        testbed.storage.insert_copy(file, CopyState::Legacy);
    }
    let rename = |file| FileInfo { name: "forged.mp3".into(), ..file };
    let forged = (0..40).map(describe_file).map(rename).collect();
    testbed.editor.add_files(&testbed.catalog, forged).unwrap();
    testbed.publish_edition();
    testbed.run_for(HOUR);
    testbed
}

#[test]
fn revocation_or_successor_undoes_the_renames_of_legacy_copies() {
    for is_revoked in [false, true] {
        let mut testbed = create_renamed_legacy_copies();
        testbed.restart_mirror();
        testbed.editor = CatalogEditor::new(100 * FOOTPRINT);
        testbed.add_files(0..20);
        if is_revoked {
            testbed.policy.set_publication(Publication { is_revoked, ..Publication::default() });
        }
        testbed.run_for(HOUR);
        assert_eq!(testbed.count_offered(0..40), 40, "is_revoked: {is_revoked}");
    }
}

#[test]
fn full_mirror_applies_a_withdrawal_after_its_shards_have_changed() {
    let mut testbed = Testbed::new(100, 100);
    testbed.add_files(0..104);
    testbed.run_for(HOUR);
    let stored =
        Vec::from_iter((0..104).filter(|&number| testbed.count_stored(number..number + 1) == 1));
    for &number in &stored[1..60] {
        disk_faults::rename_files(&mut testbed, number..number + 1);
    }
    testbed.run_for(HOUR);
    testbed.remove_files(stored[0]..stored[0] + 1, true);
    testbed.run_for(DAY);
    assert_eq!(testbed.get_progress().unlisted_count, 1);
}

#[test]
fn withdrawals_beyond_a_twentieth_stay_offered() {
    let mut testbed = Testbed::with_copies(100);
    testbed.remove_files(0..10, true);
    testbed.run_for(DAY);
    assert_eq!(testbed.count_offered(0..10), 5);
}

#[test]
#[should_panic(expected = "known issue: withdrawn files are offered")]
fn known_issue_large_withdrawal_stays_offered_by_mirrors() {
    let mut testbed = Testbed::with_copies(100);
    testbed.remove_files(0..10, true);
    testbed.run_for(DAY);
    assert_eq!(testbed.count_offered(0..10), 0, "known issue: withdrawn files are offered");
}

#[test]
fn quota_of_nine_tenths_of_a_full_catalog_is_used_whole() {
    // With one shard for each of these small files, the catalog takes 114 footprints.
    let mut testbed = Testbed::new(105, 100);
    testbed.add_files(0..(100 * FOOTPRINT / FILE_SIZE) as u32);
    testbed.run_for(HOUR);
    let stored_count = testbed.get_progress().copy_count as u64;
    let expected_count = testbed.editor.totals().file_count;
    assert!(100 * stored_count >= 88 * expected_count, "{stored_count} of {expected_count}");
}

#[test]
fn hidden_withdrawn_file_is_not_offered_again_when_the_mirror_shrinks() {
    // The limit is 2 of 40 files, and 1 of fewer.
    for (is_purged, expected_counts) in [(false, &[2, 1][..]), (true, &[2])] {
        let mut testbed = Testbed::with_copies(40);
        testbed.remove_files(0..4, true);
        testbed.run_for(HOUR);
        if is_purged {
            testbed.policy.purge_files(&mut testbed.storage, &[describe_file(39).hash]);
        }
        testbed.run_for(GRACE_PERIOD - DAY);
        let mut offered_counts = Vec::new();
        for _ in 0..72 {
            testbed.run_for(HOUR);
            offered_counts.push(testbed.count_offered(0..4));
        }
        offered_counts.dedup();
        assert_eq!(offered_counts, expected_counts, "is_purged: {is_purged}");
    }
}

#[test]
fn catalog_cuts_a_text_at_255_bytes() {
    let file =
        FileInfo { directory: "Архив/".repeat(25) + "Довлатов", ..describe_file(0) };
    let mut testbed = Testbed::new(10, 10);
    testbed.editor.add_files(&testbed.catalog, vec![file.clone()]).unwrap();
    testbed.publish_edition();
    testbed.run_for(HOUR);
    let copy = testbed.storage.find_offered(&file.hash).unwrap();
    assert!((250..=255).contains(&copy.directory.len()), "{}", copy.directory);
}

#[test]
#[should_panic(expected = "known issue: a seized key hides")]
fn known_issue_seized_key_withdraws_more_by_filling_the_mirror_first() {
    let mut testbed = create_filled_mirror();
    testbed.remove_files(0..40, true);
    testbed.run_for(DAY);
    assert!(testbed.count_offered(0..40) >= 38, "known issue: a seized key hides the first copies");
}

#[test]
#[should_panic(expected = "known issue: a seized key renames")]
fn known_issue_seized_key_renames_every_legacy_copy() {
    let testbed = create_renamed_legacy_copies();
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
