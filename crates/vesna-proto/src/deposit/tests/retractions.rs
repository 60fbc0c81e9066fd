//! What the user took back stays unpublished and is kept, whichever records the publisher loses.

use super::ledger::{
    OTHER_KEY, change_deposit, count_copies, deposit_two_editions, get_former_state, get_hash,
    get_offered_edition,
};
use super::releases::{deposit_backlog, release_now};
use super::testbed::*;
use crate::deposit::*;

/// Starts the publisher without a connection, from its choice and, with `keeps_library`, its files.
pub(super) fn restore_publisher(testbed: &mut Testbed, keeps_library: bool) {
    let Disk { choice, library, members, deleted_names, .. } = testbed.publisher.disk.clone();
    let disk = Disk { choice: choice.into_restored(), ..Disk::default() };
    testbed.publisher.disk =
        if keeps_library { Disk { library, members, deleted_names, ..disk } } else { disk };
    testbed.restart_publisher();
    testbed.disconnect();
    testbed.run_steps(100);
}

fn withdraw_missing_file(testbed: &mut Testbed, name: &str) {
    let hash = get_hash(testbed, name);
    testbed.change_library().deleted_names.insert(name.into());
    let Node { deposits, disk, .. } = &mut testbed.publisher;
    deposits.publisher.withdraw_missing_files(disk, Some(hash)).unwrap();
}

fn reconnect_nodes(testbed: &mut Testbed) {
    testbed.run_steps(100);
    testbed.connect();
    testbed.run_until_idle();
}

#[test]
fn withdrawal_of_a_missing_file_by_its_path_keeps_the_only_copy() {
    for is_edited in [false, true] {
        let mut testbed = deposit_backlog();
        let hash = get_hash(&testbed, "a");
        match is_edited {
            true => testbed.add_file("a", 2),
            false => _ = testbed.change_library().deleted_names.insert("a".into()),
        }
        testbed.run_until_idle();
        testbed.change_library().withdraw_file("a");
        testbed.change_library().withdrawn_hashes.insert(hash);
        testbed.run_until_idle();
        assert_eq!((&*testbed.list_offered(), count_copies(&testbed)), ("", 1));
    }
}

#[test]
fn pending_retraction_survives_two_losses_of_the_ledger() {
    let changes: [fn(&mut Testbed); 3] = [
        |testbed| testbed.change_library().withdraw_file("a"),
        |testbed| withdraw_missing_file(testbed, "a"),
        |testbed| testbed.add_file("a", 2),
    ];
    for change in changes {
        let mut testbed = deposit_backlog();
        testbed.disconnect();
        change(&mut testbed);
        testbed.run_until_idle();
        (0..2).for_each(|_| restore_publisher(&mut testbed, false));
        reconnect_nodes(&mut testbed);
        assert_eq!((&*testbed.list_offered(), count_copies(&testbed)), ("", 1));
        assert!(testbed.publisher.disk.choice.retracted_hashes.is_empty());
    }
}

#[test]
fn changes_between_a_restore_and_the_list_apply() {
    let mut testbed = deposit_backlog();
    testbed.add_file("released", 1);
    release_now(&mut testbed);
    testbed.add_file("waiting", 1);
    testbed.run_until_idle();
    restore_publisher(&mut testbed, true);
    testbed.add_file("a", 2);
    testbed.change_library().deleted_names.extend(["released".into(), "waiting".into()]);
    reconnect_nodes(&mut testbed);
    let withheld_count = testbed.get_progress().withheld.file_count;
    assert_eq!((&*testbed.list_offered(), withheld_count), ("released", 2));
}

#[test]
fn waiting_edition_is_withheld_until_its_retracted_member_returns() {
    let changes: [fn(&mut Testbed); 4] = [
        |testbed| _ = testbed.change_library().deleted_names.insert("b".into()),
        |testbed| testbed.add_file("b", 2),
        |testbed| withdraw_missing_file(testbed, "b"),
        |testbed| {
            let library = &mut testbed.change_library().library;
            let content = library.remove("b").unwrap();
            library.insert("renamed".into(), content);
        },
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let mut testbed = deposit_two_editions();
        change(&mut testbed);
        testbed.run_until_idle();
        release_now(&mut testbed);
        assert_eq!(get_offered_edition(&testbed, KEY), Some(1), "change {index}");
        testbed.change_library().deleted_names.clear();
        testbed.change_library().library.remove("renamed");
        testbed.add_file("b", 1);
        release_now(&mut testbed);
        assert_eq!(get_offered_edition(&testbed, KEY), Some(2), "change {index}");
    }
}

#[test]
fn withheld_edition_stays_withheld_after_the_loss_of_the_ledger() {
    for is_confirmed in [false, true] {
        let mut testbed = deposit_two_editions();
        if !is_confirmed {
            testbed.disconnect();
        }
        withdraw_missing_file(&mut testbed, "b");
        testbed.run_until_idle();
        restore_publisher(&mut testbed, true);
        reconnect_nodes(&mut testbed);
        release_now(&mut testbed);
        assert_eq!(get_offered_edition(&testbed, KEY), Some(1), "is_confirmed: {is_confirmed}");
    }
}

#[test]
fn adopted_edition_is_withheld_with_a_waiting_file_that_precedes_it() {
    let mut testbed = deposit_two_editions();
    testbed.publisher.disk.library.remove(EDITION);
    restore_publisher(&mut testbed, true);
    reconnect_nodes(&mut testbed);
    testbed.change_library().deleted_names.insert("b".into());
    release_now(&mut testbed);
    assert_eq!(get_offered_edition(&testbed, KEY), Some(1));
}

#[test]
fn return_to_a_custodian_that_missed_the_stop_releases_no_waiting_file() {
    for withdrawn_names in [&["b", "c"][..], &["a", "b", "c"]] {
        let mut testbed = deposit_backlog();
        ["b", "c"].into_iter().for_each(|name| testbed.add_file(name, 1));
        release_now(&mut testbed);
        withdrawn_names.iter().for_each(|name| testbed.change_library().withdraw_file(name));
        testbed.run_until_idle();
        // The one link reaches only the current custodian, so the former one misses the stop.
        testbed.set_custodian(None).unwrap();
        testbed.add_file("a", 1);
        change_deposit(&mut testbed, OTHER_KEY);
        testbed.add_file("embargoed", 1);
        testbed.run_until_idle();
        change_deposit(&mut testbed, KEY);
        let waiting_count = testbed.get_progress().waiting.file_count;
        assert_eq!((&*testbed.list_offered(), waiting_count), ("a", 1));
    }
}

#[test]
fn deposit_that_exists_after_its_end_loses_no_only_copy() {
    let mut testbed = deposit_backlog();
    testbed.add_file("b", 1);
    release_now(&mut testbed);
    // A publisher's old disk finds the same at a custodian that was chosen again since.
    let full_disk = testbed.custodian.disk.clone();
    testbed.set_custodian(None).unwrap();
    testbed.run_until_idle();
    testbed.change_library().deleted_names.insert("a".into());
    testbed.custodian.disk = full_disk;
    testbed.restart_custodian();
    testbed.restart_publisher();
    testbed.run_until_idle();
    assert_eq!(
        (&*testbed.list_offered(), count_copies(&testbed), get_former_state(&testbed)),
        ("", 1, Some(FormerState::HasUnknownFiles))
    );
}

#[test]
fn rename_withholds_a_waiting_edition_whose_members_are_lost() {
    for is_renamed_before_list in [false, true] {
        let mut testbed = deposit_backlog();
        testbed.add_file("secret name", 1);
        testbed.add_edition(&["secret name"], 1);
        testbed.run_until_idle();
        testbed.publisher.disk.ledger = Ledger::default();
        testbed.publisher.disk.library.remove(EDITION);
        testbed.restart_publisher();
        testbed.run_steps(if is_renamed_before_list { 0 } else { 4500 });
        let library = &mut testbed.change_library().library;
        let content = library.remove("secret name").unwrap();
        library.insert("b".into(), content);
        testbed.run_until_idle();
        release_now(&mut testbed);
        assert_eq!(testbed.list_offered(), "a b", "before the list: {is_renamed_before_list}");
    }
}

#[test]
fn exclusion_that_was_confirmed_before_a_restore_withholds_no_edition() {
    let mut testbed = deposit_backlog();
    let disk = testbed.change_library();
    let content = disk.library.remove("a").unwrap();
    disk.withdrawn_hashes.insert(describe_file("a", &content).hash);
    testbed.add_file("b", 1);
    testbed.add_edition(&["b"], 1);
    release_now(&mut testbed);
    testbed.publisher.disk.ledger = Ledger::default();
    testbed.publisher.disk.library.clear();
    testbed.restart_publisher();
    testbed.run_until_idle();
    assert_eq!(testbed.list_offered(), format!("b {EDITION}"));
}

#[test]
fn edit_before_the_library_is_shared_again_withholds_the_old_version() {
    let mut testbed = deposit_backlog();
    testbed.add_file("b", 1);
    release_now(&mut testbed);
    restore_publisher(&mut testbed, false);
    reconnect_nodes(&mut testbed);
    testbed.add_file("a", 2);
    testbed.run_until_idle();
    assert_eq!((&*testbed.list_offered(), count_copies(&testbed)), ("b", 3));
}

#[test]
fn hidden_directory_withholds_a_released_edition_that_the_custodian_cannot_send_back() {
    // A share of the subdirectory itself has no directory name either, and hides none.
    for (old_directory, hides_directory_names, is_withheld) in
        [("Ivanov", true, true), ("Ivanov", false, false), ("", true, false)]
    {
        for is_shared_before_list in [false, true] {
            let mut testbed = Testbed::start_deposit();
            testbed.custodian.disk.has_legacy_reports = true;
            testbed.publisher.disk.directory = old_directory.into();
            testbed.add_file("a", 1);
            testbed.add_edition(&["a"], 1);
            testbed.run_until_idle();
            let content = testbed.publisher.disk.library["a"].clone();
            restore_publisher(&mut testbed, false);
            if !is_shared_before_list {
                reconnect_nodes(&mut testbed);
            }
            let disk = testbed.change_library();
            disk.hides_directory_names = hides_directory_names;
            disk.library.insert("b".into(), content);
            testbed.run_until_idle();
            testbed.restart_publisher();
            testbed.run_until_idle();
            let expected = if is_withheld { "b".into() } else { format!("b {EDITION}") };
            assert_eq!(
                testbed.list_offered(),
                expected,
                "{old_directory}, {is_shared_before_list}"
            );
            assert_eq!(count_copies(&testbed), 2);
        }
    }
}

#[test]
fn change_of_custodian_is_refused_while_only_the_custodian_has_the_released_catalog() {
    let (mut testbed, name) = (Testbed::start_deposit(), "archive.vesna-catalog");
    testbed.custodian.disk.has_legacy_reports = true;
    testbed.add_file(name, 1);
    testbed.run_until_idle();
    let hash = get_hash(&testbed, name);
    testbed.add_file(name, 2);
    testbed.run_until_idle();
    restore_publisher(&mut testbed, true);
    reconnect_nodes(&mut testbed);
    let other = Some(CustodianLink::new(LINK, OTHER_KEY));
    let result = testbed.set_custodian(other);
    assert!(matches!(result, Err(ChoiceError::MissingEdition(found)) if found == hash));
    let Node { deposits, disk, .. } = &mut testbed.publisher;
    assert_eq!(deposits.publisher.withdraw_missing_files(disk, Some(hash)).unwrap(), 1);
    testbed.set_custodian(other).unwrap();
}

#[test]
#[should_panic(expected = "known issue: the released catalog is lost")]
fn known_issue_emptied_custodian_lacks_a_superseded_catalog_that_was_not_read_back() {
    let (mut testbed, name) = (Testbed::start_deposit(), "archive.vesna-catalog");
    testbed.custodian.disk.has_legacy_reports = true;
    for chunk_count in [1, 2] {
        testbed.add_file(name, chunk_count);
        testbed.run_until_idle();
    }
    restore_publisher(&mut testbed, true);
    reconnect_nodes(&mut testbed);
    assert_eq!(testbed.list_offered(), name);
    testbed.custodian.disk.copies.clear();
    testbed.restart_custodian();
    testbed.run_until_idle();
    assert_eq!(testbed.list_offered(), name, "known issue: the released catalog is lost");
}
