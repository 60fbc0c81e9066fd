//! What the custodian keeps, hides and deletes when the library changes, and when a deposit ends.

use super::releases::{deposit_backlog, release_now};
use super::testbed::*;
use crate::deposit::message::{Message, Report, Response};
use crate::deposit::*;
use crate::{CHUNK_LEN, ContentHash};

pub(super) const OTHER_KEY: DepositKey = DepositKey([8; 32]);

pub(super) fn count_copies(testbed: &Testbed) -> usize {
    testbed.custodian.disk.copies.len()
}

pub(super) fn get_hash(testbed: &Testbed, name: &str) -> ContentHash {
    ContentHash::from_content(&testbed.publisher.disk.library[name])
}

pub(super) fn get_former_state(testbed: &Testbed) -> Option<FormerState> {
    testbed.publisher.deposits.publisher.get_former_state(LINK)
}

fn pass_days(testbed: &mut Testbed, day_count: u64) {
    testbed.unix_s += day_count * DAY_S;
    testbed.run_until_idle();
}

/// Makes the deposit with `key` at the one custodian the current one, and has that accept it.
pub(super) fn change_deposit(testbed: &mut Testbed, key: DepositKey) {
    testbed.set_custodian(Some(CustodianLink::new(LINK, key))).unwrap();
    let Node { deposits, disk, .. } = &mut testbed.custodian;
    deposits.custodian.accept_deposit(disk, key.to_id(), AMPLE_QUOTA).unwrap();
    testbed.run_until_idle();
}

#[test]
fn file_that_leaves_the_library_for_an_unknown_reason_stays_served() {
    let mut testbed = deposit_backlog();
    testbed.change_library().library.clear();
    testbed.run_until_idle();
    assert_eq!((&*testbed.list_offered(), testbed.get_progress().missing.file_count), ("a", 1));
}

#[test]
fn withdrawal_from_an_absent_disk_hides_the_only_copy_and_keeps_it() {
    let mut testbed = deposit_backlog();
    testbed.change_library().is_library_unmounted = true;
    testbed.run_until_idle();
    testbed.change_library().withdraw_file("a");
    testbed.run_until_idle();
    testbed.restart_publisher();
    testbed.run_until_idle();
    assert_eq!((&*testbed.list_offered(), count_copies(&testbed)), ("", 1));
}

#[test]
fn replaced_version_is_hidden_and_kept_and_offered_again_when_it_returns() {
    for is_entry in [true, false] {
        let mut testbed = deposit_backlog();
        let old_disk = testbed.custodian.disk.clone();
        testbed.publisher.queues.set_entries(is_entry.then_some(LINK).into_iter().collect());
        testbed.add_file("a", 2);
        for disk in [None, Some(old_disk)] {
            if let Some(disk) = disk {
                testbed.custodian.disk = disk;
                testbed.restart_custodian();
            }
            testbed.run_until_idle();
            let withheld_size = testbed.get_progress().withheld.size;
            assert_eq!((&*testbed.list_offered(), withheld_size), ("", CHUNK_LEN as u64));
        }
        testbed.restart_publisher();
        testbed.add_file("a", 1);
        testbed.run_until_idle();
        assert_eq!(testbed.list_offered(), "a", "is_entry: {is_entry}");
    }
}

#[test]
fn path_of_a_deleted_file_is_reused_after_an_hour() {
    for (delay_s, expected) in [(60, ""), (3600, "a")] {
        let mut testbed = deposit_backlog();
        testbed.change_library().deleted_names.insert("a".into());
        testbed.run_steps(100);
        testbed.unix_s += delay_s;
        testbed.change_library().deleted_names.clear();
        testbed.add_file("a", 2);
        testbed.run_until_idle();
        assert_eq!((&*testbed.list_offered(), count_copies(&testbed)), (expected, 2));
    }
}

#[test]
fn deletion_without_a_connection_withholds_a_file_only_if_it_precedes_the_release() {
    for (is_deleted_first, expected) in [(true, "a"), (false, "a b")] {
        let mut testbed = deposit_backlog();
        testbed.add_file("b", 1);
        testbed.run_until_idle();
        testbed.publisher.queues.handle_link_down(LINK);
        for is_deletion in [is_deleted_first, !is_deleted_first] {
            if is_deletion {
                testbed.change_library().deleted_names.insert("b".into());
            }
            pass_days(&mut testbed, if is_deletion { 0 } else { 7 });
        }
        assert_eq!(testbed.list_offered(), "a b");
        testbed.connect();
        testbed.run_until_idle();
        assert_eq!(testbed.list_offered(), expected);
    }
}

#[test]
fn crash_right_after_a_requested_release_withholds_no_released_file() {
    let mut testbed = Testbed::start_deposit();
    testbed.add_file("a", 1);
    testbed.add_file("b", 1);
    while testbed.list_offered() != "a b" {
        testbed.run_steps(1);
    }
    testbed.restart_publisher();
    testbed.disconnect();
    testbed.change_library().deleted_names.insert("b".into());
    testbed.run_steps(100);
    testbed.connect();
    testbed.run_until_idle();
    assert_eq!(testbed.list_offered(), "a b");
}

#[test]
fn old_disk_of_the_custodian_withholds_no_released_file_that_was_deleted() {
    let mut testbed = deposit_backlog();
    testbed.add_file("b", 1);
    testbed.run_until_idle();
    let old_disk = testbed.custodian.disk.clone();
    release_now(&mut testbed);
    testbed.change_library().deleted_names.insert("b".into());
    testbed.custodian.disk = old_disk;
    testbed.restart_custodian();
    testbed.run_until_idle();
    assert_eq!(testbed.list_offered(), "a b");
}

#[test]
fn unknown_file_with_a_used_serial_is_kept() {
    let mut testbed = deposit_backlog();
    let full_disk = testbed.custodian.disk.clone();
    testbed.custodian.disk.copies.clear();
    testbed.restart_custodian();
    testbed.publisher.disk =
        Disk { choice: testbed.publisher.disk.choice.clone(), ..Disk::default() };
    testbed.restart_publisher();
    testbed.add_file("b", 1);
    testbed.run_until_idle();
    testbed.custodian.disk = full_disk;
    testbed.restart_custodian();
    testbed.run_until_idle();
    assert_eq!(count_copies(&testbed), 2);
}

#[test]
fn command_that_cannot_be_saved_fails() {
    let mut testbed = deposit_backlog();
    testbed.add_file("b", 1);
    testbed.change_library().deleted_names.insert("a".into());
    testbed.run_until_idle();
    let hash = get_hash(&testbed, "a");
    let Node { deposits: Deposits { publisher, .. }, disk, .. } = &mut testbed.publisher;
    disk.is_full = true;
    assert!(publisher.release_files(disk).is_err());
    assert!(publisher.withdraw_missing_files(disk, Some(hash)).is_err());
    disk.is_full = false;
    assert_eq!(publisher.withdraw_missing_files(disk, Some(hash)).unwrap(), 1);
    testbed.restart_publisher();
    testbed.run_until_idle();
    assert_eq!((&*testbed.list_offered(), count_copies(&testbed)), ("", 1));
}

#[test]
fn release_on_request_includes_no_file_that_is_added_during_its_transfer() {
    let mut testbed = deposit_backlog();
    ["b", "urgent"].into_iter().for_each(|name| testbed.add_file(name, 30));
    testbed.publisher.deposits.publisher.release_files(&mut testbed.publisher.disk).unwrap();
    testbed.run_steps(50);
    testbed.add_file("embargoed", 300);
    testbed.run_steps(600);
    assert_eq!(testbed.list_offered(), "a b urgent");
    testbed.run_until_idle();
    assert_eq!((&*testbed.list_offered(), count_copies(&testbed)), ("a b urgent", 4));
}

#[test]
fn backlog_waits_for_a_disk_that_is_unplugged_during_its_transfer() {
    for has_restart in [false, true] {
        let mut testbed = Testbed::start_deposit();
        ["a", "b", "c"].into_iter().for_each(|name| testbed.add_file(name, 20));
        testbed.run_steps(200);
        // No scan has noticed it.
        testbed.publisher.disk.is_library_unmounted = true;
        if has_restart {
            testbed.restart_publisher();
        }
        testbed.run_until_idle();
        let state = testbed.get_progress().state;
        assert_eq!((&*testbed.list_offered(), state), ("", SessionState::Sending));
        testbed.change_library().is_library_unmounted = false;
        testbed.run_until_idle();
        assert_eq!(testbed.list_offered(), "a b c");
    }
}

/// Returns a testbed with a released edition of one chunk, and a waiting one of two.
pub(super) fn deposit_two_editions() -> Testbed {
    let mut testbed = Testbed::start_deposit();
    for (names, chunk_count) in [(&["a"][..], 1), (&["a", "b"], 2)] {
        testbed.add_file(names[chunk_count - 1], 1);
        testbed.add_edition(names, chunk_count);
        testbed.run_until_idle();
    }
    testbed
}

/// Returns the number of chunks of the largest offered edition of the deposit with `key`.
pub(super) fn get_offered_edition(testbed: &Testbed, key: DepositKey) -> Option<usize> {
    let copies = testbed.custodian.disk.copies.iter().filter(|((id, _), (stored, is_offered))| {
        *id == key.to_id() && *is_offered && stored.file.name == EDITION
    });
    copies.map(|(_, (stored, _))| stored.file.size as usize / CHUNK_LEN).max()
}

#[test]
fn offered_edition_outlasts_an_absent_disk_an_empty_custodian_and_a_change_of_custodian() {
    let mut testbed = deposit_two_editions();
    for is_library_unmounted in [true, false] {
        testbed.change_library().is_library_unmounted = is_library_unmounted;
        testbed.run_until_idle();
        assert_eq!(get_offered_edition(&testbed, KEY), Some(1));
    }
    testbed.custodian.disk.copies.clear();
    testbed.restart_custodian();
    testbed.run_until_idle();
    assert_eq!(get_offered_edition(&testbed, KEY), Some(1));
    change_deposit(&mut testbed, OTHER_KEY);
    assert_eq!(get_offered_edition(&testbed, OTHER_KEY), Some(1));
}

#[test]
fn edition_that_was_released_without_its_publisher_stays_until_the_next_is() {
    let mut testbed = deposit_two_editions();
    testbed.publisher.queues.handle_link_down(LINK);
    pass_days(&mut testbed, 7);
    testbed.add_edition(&["a", "b"], 3);
    testbed.run_until_idle();
    testbed.connect();
    testbed.run_until_idle();
    assert_eq!(get_offered_edition(&testbed, KEY), Some(2));
}

#[test]
fn offered_edition_stays_while_a_redirect_waits() {
    let mut testbed = deposit_two_editions();
    testbed.accept_deposit(1);
    let name = "key.vesna-redirect";
    testbed.add_file(name, 1);
    release_now(&mut testbed);
    assert_eq!(testbed.get_progress().released.file_count, 4);
    testbed.accept_deposit(AMPLE_QUOTA);
    testbed.run_until_idle();
    let size = testbed.get_progress().released.size as usize;
    assert_eq!((testbed.list_offered().contains(name), size / CHUNK_LEN), (true, 1 + 1 + 2 + 1));
}

#[test]
fn each_edition_that_is_deposited_ahead_is_released_with_its_episode() {
    let mut testbed = Testbed::start_deposit();
    let schedule = Schedule { daily_minute_utc: Some(18 * 60), max_file_count: 1 };
    let Node { deposits, disk, .. } = &mut testbed.publisher;
    deposits.publisher.set_schedule(disk, schedule).unwrap();
    let names = ["1", "2", "3", "4", "5", "6"];
    for count in 1..=names.len() {
        testbed.add_file(names[count - 1], 1);
        testbed.add_edition(&names[..count], count);
        testbed.run_until_idle();
        if count > 2 {
            pass_days(&mut testbed, 1);
            assert_eq!(get_offered_edition(&testbed, KEY), Some(count - 2));
            assert_eq!(testbed.get_progress().released.file_count as usize, count - 2 + 1);
        }
    }
}

#[test]
fn catalog_that_is_deposited_ahead_is_released_unless_a_file_was_removed_since() {
    for (removal_count, expected) in [(0, "1 archive.vesna-catalog"), (1, "1")] {
        let mut testbed = Testbed::start_deposit();
        let schedule = Schedule { daily_minute_utc: Some(18 * 60), max_file_count: 1 };
        let Node { deposits, disk, .. } = &mut testbed.publisher;
        deposits.publisher.set_schedule(disk, schedule).unwrap();
        for count in 1..=3 {
            testbed.add_file(&count.to_string(), 1);
            testbed.add_file("archive.vesna-catalog", count);
            testbed.run_until_idle();
            testbed.change_library().removal_count = removal_count;
        }
        pass_days(&mut testbed, 1);
        assert_eq!(testbed.list_offered(), expected);
    }
}

#[test]
fn current_edition_that_names_a_withdrawn_missing_file_is_withheld_until_that_returns() {
    for is_edited in [false, true] {
        let mut testbed = deposit_two_editions();
        let hash = get_hash(&testbed, "b");
        match is_edited {
            true => testbed.add_file("b", 2),
            false => _ = testbed.change_library().deleted_names.insert("b".into()),
        }
        let Node { deposits, disk, .. } = &mut testbed.publisher;
        deposits.publisher.withdraw_missing_files(disk, Some(hash)).unwrap();
        testbed.restart_publisher();
        release_now(&mut testbed);
        assert_eq!(get_offered_edition(&testbed, KEY), Some(1), "is_edited: {is_edited}");
        testbed.change_library().deleted_names.clear();
        testbed.add_file("b", 1);
        release_now(&mut testbed);
        assert_eq!(get_offered_edition(&testbed, KEY), Some(2), "is_edited: {is_edited}");
    }
}

#[test]
fn waiting_edition_is_dropped_if_its_successor_takes_back_an_unreleased_name() {
    let mut testbed = deposit_two_editions();
    testbed.add_file("c", 1);
    testbed.add_edition(&["a", "c"], 3);
    testbed.run_until_idle();
    assert_eq!(testbed.get_progress().waiting.size as usize / CHUNK_LEN, 1 + 1 + 3);
}

#[test]
fn stop_from_an_old_disk_deletes_only_the_files_that_it_knows() {
    let mut testbed = deposit_backlog();
    let old_disk = testbed.publisher.disk.clone();
    testbed.add_file("b", 1);
    testbed.run_until_idle();
    testbed.publisher.disk = old_disk;
    testbed.restart_publisher();
    testbed.set_custodian(None).unwrap();
    testbed.run_until_idle();
    assert_eq!(
        (count_copies(&testbed), get_former_state(&testbed)),
        (1, Some(FormerState::HasUnknownFiles))
    );
    change_deposit(&mut testbed, KEY);
    assert_eq!((count_copies(&testbed), testbed.get_progress().missing.file_count), (2, 1));
}

#[test]
fn stop_is_refused_for_a_missing_file_that_the_custodian_does_not_list_now() {
    let mut testbed = deposit_backlog();
    testbed.change_library().deleted_names.insert("a".into());
    testbed.custodian.disk.copies.clear();
    testbed.restart_custodian();
    testbed.run_until_idle();
    assert!(matches!(testbed.set_custodian(None), Err(ChoiceError::MissingFiles(1))));
}

#[test]
fn ended_deposit_is_ended_again_when_an_old_disk_brings_it_back() {
    let mut testbed = deposit_backlog();
    let old_disk = testbed.custodian.disk.clone();
    testbed.set_custodian(None).unwrap();
    testbed.run_until_idle();
    testbed.custodian.disk = old_disk;
    testbed.restart_custodian();
    testbed.restart_publisher();
    testbed.run_until_idle();
    assert_eq!((count_copies(&testbed), get_former_state(&testbed)), (0, Some(FormerState::Ended)));
    assert_eq!(testbed.custodian.deposits.custodian.iter_requesting_links().count(), 0);
}

#[test]
fn withdrawal_before_or_after_an_undone_stop_reaches_the_custodian() {
    let mut testbed = deposit_backlog();
    ["b", "c"].into_iter().for_each(|name| testbed.add_file(name, 1));
    release_now(&mut testbed);
    testbed.disconnect();
    testbed.change_library().withdraw_file("a");
    testbed.set_custodian(None).unwrap();
    testbed.change_library().withdraw_file("b");
    testbed.set_custodian(Some(CustodianLink::new(LINK, KEY))).unwrap();
    testbed.restart_publisher();
    testbed.run_until_idle();
    assert_eq!((&*testbed.list_offered(), count_copies(&testbed)), ("c", 1));
}

#[test]
fn crash_between_the_choice_and_the_ledger_keeps_what_was_released() {
    let mut testbed = deposit_backlog();
    testbed.add_file("embargoed", 1);
    testbed.run_until_idle();
    let old_ledger = testbed.publisher.disk.ledger.clone();
    testbed.set_custodian(Some(CustodianLink::new(LINK, OTHER_KEY))).unwrap();
    testbed.publisher.disk.ledger = old_ledger;
    testbed.custodian.disk = Disk::default();
    testbed.restart_custodian();
    testbed.restart_publisher();
    change_deposit(&mut testbed, OTHER_KEY);
    assert_eq!((&*testbed.list_offered(), count_copies(&testbed)), ("a", 2));
}

#[test]
fn change_to_a_deposit_with_other_serials_deletes_and_releases_nothing() {
    // Each deposit has released and waiting files, and the one that has released more varies.
    for [old_count, new_count] in [[1, 4], [4, 1]] {
        let mut testbed = Testbed::start_deposit();
        for (prefix, count, key) in [("old", old_count, KEY), ("new", new_count, OTHER_KEY)] {
            testbed.publisher.disk = Disk::default();
            testbed.restart_publisher();
            (0..count).for_each(|index| testbed.add_file(&format!("{prefix} {index}"), 1));
            change_deposit(&mut testbed, key);
            testbed.add_file(&format!("{prefix} embargoed"), 1);
            testbed.run_until_idle();
        }
        change_deposit(&mut testbed, KEY);
        let progress = testbed.get_progress();
        let counts = [progress.released, progress.waiting].map(|totals| totals.file_count);
        assert_eq!((counts, testbed.list_offered().contains("embargoed")), ([5, 2], false));
    }
}

#[test]
fn withheld_file_is_recovered_and_other_content_is_refused() {
    let mut testbed = deposit_backlog();
    let (hash, expected) = (get_hash(&testbed, "a"), testbed.publisher.disk.library["a"].clone());
    testbed.add_file("a", 200);
    testbed.run_steps(100);
    let recover_chunk = |testbed: &mut Testbed, index| {
        testbed.publisher.deposits.publisher.recover_chunk(hash, index);
        testbed.run_steps(10);
        testbed.publisher.deposits.publisher.poll_recovered_chunk().unwrap()
    };
    assert_eq!((recover_chunk(&mut testbed, 0), &*testbed.list_offered()), (Ok(expected), ""));
    assert_eq!(recover_chunk(&mut testbed, 1), Err(RecoveryError::NotStored));
    testbed.custodian.disk.copies.values_mut().for_each(|copy| copy.0.file.name = "other".into());
    assert_eq!(recover_chunk(&mut testbed, 0), Err(RecoveryError::Damaged));
    testbed.disconnect();
    assert_eq!(recover_chunk(&mut testbed, 0), Err(RecoveryError::Unavailable));
}

#[test]
fn report_without_its_last_bytes_announces_no_reading() {
    let wrap_report = |report| Message::Response(Ok(Response::Report(report)));
    let bytes = wrap_report(Report {
        can_read: true,
        may_lack_disk: true,
        can_withhold_absent: true,
        can_rename_absent: true,
        ..Report::default()
    })
    .encode();
    let decoded = Message::decode(&bytes[..bytes.len() - 4]).unwrap();
    assert_eq!(decoded, Some(wrap_report(Report::default())));
}
