//! Editions that lack stored files, and do not withdraw them.

use super::*;
use crate::mirror::tests::disk_faults::{rename_files, run_without_disk};
use crate::mirror::tests::preservation::change_planned_count;

/// Creates a mirror of the files `0..40`, and an editor that knows only of `0..10`.
fn create_outdated_editor() -> Testbed {
    let mut testbed = Testbed { signer: "first", ..Testbed::new(1000, 1000) };
    testbed.add_files(0..10);
    let old_catalog = testbed.editor.catalog().clone();
    testbed.add_files(10..40);
    testbed.run_for(HOUR);
    testbed.unavailable.extend((0..40).map(|number| describe_file(number).hash));
    testbed.editor = CatalogEditor::open(old_catalog, &testbed.catalog, |_| {}).unwrap();
    testbed
}

#[test]
fn files_that_an_outdated_maintainer_omits_stay_until_they_are_withdrawn() {
    for is_disk_absent in [false, true] {
        let mut testbed = create_outdated_editor();
        testbed.add_files(40..50);
        if is_disk_absent {
            run_without_disk(&mut testbed);
        }
        for _ in 0..2 {
            testbed.run_for(GRACE_PERIOD + DAY);
            assert_eq!(testbed.count_offered(0..50), 50, "is_disk_absent: {is_disk_absent}");
            testbed.restart_mirror();
        }
        testbed.add_files(10..11);
        testbed.remove_files(10..11, true);
        testbed.run_for(GRACE_PERIOD + DAY);
        assert_eq!((testbed.count_stored(10..11), testbed.count_offered(0..50)), (0, 49));
        assert_eq!(testbed.policy.purge_unlisted(&mut testbed.storage), Some(29));
        testbed.run_for(MINUTE);
        assert!(testbed.storage.load_state().unwrap().omissions.files.is_empty());
    }
}

#[test]
fn another_key_unlists_the_files_that_it_omits() {
    for was_omitted in [false, true] {
        let mut testbed = create_outdated_editor();
        if was_omitted {
            testbed.publish_edition();
            testbed.run_for(HOUR);
        }
        testbed.signer = "second";
        testbed.add_files(40..80);
        testbed.run_for(HOUR);
        assert_eq!(testbed.get_progress().hidden_count, 2, "was_omitted: {was_omitted}");
        assert!(testbed.storage.load_state().unwrap().omissions.files.is_empty());
    }
}

#[test]
fn lost_state_erases_no_file_of_a_shard_that_has_changed() {
    let mut testbed = Testbed::with_copies(20);
    change_planned_count(&mut testbed, 100_000);
    rename_files(&mut testbed, 0..1);
    testbed.storage.save_state(&MirrorState::default());
    testbed.restart_mirror();
    testbed.run_for(GRACE_PERIOD + DAY);
    assert_eq!(testbed.count_stored(0..20), 20);
}

fn describe_edition(number: u32) -> FileInfo {
    let mut file = FileInfo { name: "Series.vesna-collection".into(), ..describe_file(number) };
    file.tags.title = "link".into();
    file
}

#[test]
fn mirror_without_the_newer_shards_keeps_an_edition_until_it_has_copied_the_next() {
    let [old, new] = [0, 1].map(describe_edition);
    let mut testbed = Testbed { signer: "first", ..Testbed::new(100, 100) };
    testbed.editor.add_files(&testbed.catalog, vec![old.clone()]).unwrap();
    testbed.add_files(2..3);
    testbed.run_for(HOUR);
    change_planned_count(&mut testbed, 100_000);
    testbed.add_files(3..500);
    testbed.unavailable.insert(new.hash);
    testbed.editor.add_files(&testbed.catalog, vec![new.clone()]).unwrap();
    testbed.editor.remove_file(&testbed.catalog, &old.hash, false).unwrap();
    testbed.publish_edition();
    testbed.run_for(HOUR);
    assert!(testbed.storage.find_offered(&old.hash).is_some(), "the only edition is hidden");
    testbed.restart_mirror();
    testbed.run_for(GRACE_PERIOD + DAY);
    assert_eq!(testbed.storage.find_offered(&old.hash), Some(&old));
    testbed.unavailable.clear();
    // The files `3..500` have filled the mirror.
    testbed.storage.quota_bytes *= 10;
    testbed.run_for(DAY);
    assert_eq!(
        [old.hash, new.hash].map(|hash| testbed.storage.find_offered(&hash)),
        [None, Some(&new)]
    );
}

#[test]
fn unlisted_edition_stays_until_the_mirror_has_a_listed_one_of_its_link() {
    let [old, new] = [0, 1].map(describe_edition);
    let mut testbed = Testbed { signer: "first", ..Testbed::new(100, 100) };
    testbed.unavailable.insert(new.hash);
    for file in [&old, &new] {
        testbed.editor.remove_file(&testbed.catalog, &old.hash, false).unwrap();
        testbed.editor.add_files(&testbed.catalog, vec![file.clone()]).unwrap();
        testbed.publish_edition();
        testbed.run_for(GRACE_PERIOD + DAY);
        assert_eq!(testbed.storage.find_offered(&old.hash), Some(&old));
    }
    testbed.unavailable.clear();
    testbed.run_for(GRACE_PERIOD + 2 * DAY);
    assert_eq!(testbed.storage.get_state(&old.hash), None);
}

#[test]
fn list_of_withdrawals_outlasts_a_priority_shard_whose_only_file_is_withdrawn() {
    let mut testbed = Testbed::new(0, 500);
    testbed.add_files(0..30);
    testbed.remove_files(0..1, true);
    testbed.editor.prioritize_file(&testbed.catalog, &describe_file(1).hash).unwrap();
    testbed.remove_files(1..2, true);
    change_planned_count(&mut testbed, 500);
    for file in (2..30).map(describe_file) {
        testbed.editor.prioritize_file(&testbed.catalog, &file.hash).unwrap();
        testbed.publish_edition();
    }
    let is_first_file_in_a_list = |testbed: &Testbed| {
        testbed.editor.catalog().iter_entries().any(|(_, entry)| {
            let withdrawals = testbed.catalog.read_shard(&entry.hash).unwrap().withdrawals;
            entry.is_withdrawal_list() && withdrawals.contains(&(&describe_file(0).hash).into())
        })
    };
    assert!(is_first_file_in_a_list(&testbed));
    testbed.add_files(0..1);
    assert!(!is_first_file_in_a_list(&testbed));
}
