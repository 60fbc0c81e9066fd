//! Scheduled releases despite a custodian's wrong clock, failing disk and absence.

use super::ledger::get_hash;
use super::releases::release_now;
use super::retractions::restore_publisher;
use super::testbed::*;
use crate::deposit::{CustodianLink, Schedule, StoredFile};

const HOUR_S: u64 = 3600;

/// Returns a testbed in which the files `names` wait, in this order, for one release a day at 12:00.
fn deposit_embargoed(names: &[&str]) -> Testbed {
    let mut testbed = Testbed::start_deposit();
    set_daily_hour(&mut testbed, 12);
    for name in names {
        testbed.add_file(name, 1);
        testbed.run_until_idle();
    }
    assert_eq!(testbed.get_progress().waiting.file_count as usize, names.len());
    testbed
}

fn set_daily_hour(testbed: &mut Testbed, hour: u16) {
    let Node { deposits, disk, .. } = &mut testbed.publisher;
    let schedule = Schedule { daily_minute_utc: Some(hour * 60), max_file_count: 1 };
    deposits.publisher.set_schedule(disk, schedule).unwrap();
}

/// Runs with the custodian's clock at `offset_s` after the start, and returns the offered names.
fn run_at(testbed: &mut Testbed, offset_s: i64) -> String {
    testbed.unix_s = START_UNIX_S.checked_add_signed(offset_s).unwrap();
    testbed.run_until_idle();
    testbed.list_offered()
}

#[test]
fn correction_of_a_clock_that_was_behind_releases_nothing() {
    let hour_s = HOUR_S as i64;
    for lag_s in [2 * hour_s, 48 * hour_s, 20 * 24 * hour_s, START_UNIX_S as i64] {
        let mut testbed = deposit_embargoed(&["a", "b", "c"]);
        // The second correct time is that of a custodian that has missed several releases.
        for (offset_s, expected) in [(0, ""), (5 * 24 * hour_s + 13 * hour_s, "a")] {
            assert_eq!(run_at(&mut testbed, offset_s), expected);
            for _ in 0..2 {
                testbed.restart_custodian();
                assert_eq!(run_at(&mut testbed, offset_s - lag_s), expected, "lag {lag_s}");
                assert_eq!(run_at(&mut testbed, offset_s), expected, "lag {lag_s}");
            }
        }
        assert_eq!(run_at(&mut testbed, 6 * 24 * hour_s + 12 * hour_s), "a b");
    }
}

#[test]
fn clock_that_is_behind_repeats_no_release_time() {
    let mut testbed = deposit_embargoed(&["a", "b", "c"]);
    let noon_s = 12 * HOUR_S as i64;
    for offset_s in [noon_s, noon_s - 5, noon_s + 5, -5 * noon_s, -3 * noon_s, -noon_s] {
        assert_eq!(run_at(&mut testbed, offset_s), "a", "offset {offset_s}");
    }
    set_daily_hour(&mut testbed, 18);
    assert_eq!([run_at(&mut testbed, -5 * noon_s), run_at(&mut testbed, noon_s)], ["a", "a"]);
    assert_eq!(run_at(&mut testbed, 18 * HOUR_S as i64), "a b");
}

#[test]
fn clock_that_was_months_ahead_stops_no_later_release() {
    let mut testbed = deposit_embargoed(&["a", "b", "c", "d", "e", "f"]);
    let day_s = DAY_S as i64;
    assert_eq!([run_at(&mut testbed, 61 * day_s), run_at(&mut testbed, 0)], ["a", "a"]);
    for (day, expected_last) in [(1, 'b'), (33, 'c'), (60, 'd'), (61, 'e'), (62, 'f')] {
        assert!(run_at(&mut testbed, day * day_s).ends_with(expected_last), "day {day}");
    }
}

#[test]
fn correction_of_a_clock_that_was_up_to_30_days_ahead_resumes_releases() {
    let mut testbed = deposit_embargoed(&["a", "b"]);
    let day_s = DAY_S as i64;
    assert_eq!([run_at(&mut testbed, 20 * day_s), run_at(&mut testbed, 0)], ["a", "a"]);
    assert_eq!(run_at(&mut testbed, 2 * day_s), "a b", "releases pause");
}

#[test]
fn clock_that_alternates_across_an_absence_releases_one_batch() {
    let mut testbed = deposit_embargoed(&["a", "b", "c"]);
    for (day, expected) in
        [(20, "a"), (0, "a"), (1, "a"), (20, "a"), (0, "a"), (2, "a"), (20, "a"), (21, "a b")]
    {
        testbed.restart_custodian();
        assert_eq!(run_at(&mut testbed, day * DAY_S as i64), expected, "day {day}");
    }
}

#[test]
#[should_panic(expected = "known issue: releases pause")]
fn known_issue_clock_that_is_corrected_after_days_offline_pauses_releases() {
    let mut testbed = deposit_embargoed(&["a", "b"]);
    let offered = [20, 5, 7].map(|day| run_at(&mut testbed, day * DAY_S as i64));
    assert_eq!(offered, ["a", "a", "a b"], "known issue: releases pause");
}

#[test]
fn correction_of_a_clock_that_released_years_behind_releases_no_further_batch() {
    let mut testbed = deposit_embargoed(&["a", "b"]);
    for (day, expected) in [(-1000, ""), (-999, "a"), (0, "a"), (1, "a b")] {
        assert_eq!(run_at(&mut testbed, day * DAY_S as i64), expected, "day {day}");
    }
}

#[test]
fn resumed_custodian_learns_of_a_withdrawal_before_its_overdue_release() {
    let mut testbed = deposit_embargoed(&["a", "b"]);
    testbed.publisher.queues.handle_link_down(LINK);
    testbed.change_library().withdraw_file("a");
    testbed.unix_s += 13 * HOUR_S;
    testbed.run_step(std::time::Duration::from_hours(13));
    assert_eq!(testbed.list_offered(), "");
    testbed.connect();
    testbed.run_until_idle();
    assert_eq!(testbed.list_offered(), "b");
}

#[test]
fn edition_waits_for_a_member_that_does_not_fit() {
    let mut testbed = deposit_embargoed(&["a"]);
    testbed.accept_deposit(10 * crate::CHUNK_LEN as u64);
    testbed.add_file("large", 30);
    testbed.add_edition(&["a", "large"], 1);
    testbed.run_until_idle();
    assert_eq!(run_at(&mut testbed, 12 * HOUR_S as i64), "a");
    testbed.accept_deposit(AMPLE_QUOTA);
    testbed.run_until_idle();
    assert_eq!(run_at(&mut testbed, 36 * HOUR_S as i64), format!("a large {EDITION}"));
}

#[test]
fn unsaved_release_time_causes_no_second_batch() {
    let mut testbed = deposit_embargoed(&["a", "b", "c"]);
    testbed.custodian.disk.rejects_accounts = true;
    for _ in 0..2 {
        assert!(run_at(&mut testbed, 13 * HOUR_S as i64).len() <= 1);
        testbed.restart_custodian();
    }
    testbed.custodian.disk.rejects_accounts = false;
    assert_eq!(run_at(&mut testbed, 14 * HOUR_S as i64), "a");
}

#[test]
fn unsaved_schedule_is_saved_when_the_disk_has_space() {
    let mut testbed = deposit_embargoed(&["a"]);
    testbed.custodian.disk.rejects_accounts = true;
    set_daily_hour(&mut testbed, 18);
    testbed.run_until_idle();
    testbed.custodian.disk.rejects_accounts = false;
    testbed.run_until_idle();
    testbed.unix_s += 13 * HOUR_S;
    testbed.restart_custodian();
    testbed.disconnect();
    testbed.custodian.queues.handle_link_up(crate::LinkId::from_bytes([4; 6]));
    assert_eq!(run_at(&mut testbed, 13 * HOUR_S as i64), "");
}

#[test]
fn returning_custodian_learns_of_a_withdrawal_before_its_overdue_release() {
    for is_restarted in [true, false] {
        let mut testbed = deposit_embargoed(&["a", "b"]);
        testbed.disconnect();
        testbed.change_library().withdraw_file("a");
        testbed.run_steps(1);
        testbed.unix_s += 13 * HOUR_S;
        if is_restarted {
            testbed.restart_custodian();
            testbed.disconnect();
        }
        testbed.run_until_idle();
        testbed.connect();
        for _ in 0..450 {
            assert!(!testbed.list_offered().contains('a'), "is_restarted: {is_restarted}");
            testbed.run_steps(10);
        }
        assert_eq!(testbed.list_offered(), "b");
    }
}

#[test]
#[should_panic(expected = "known issue: a withdrawal cannot reach")]
fn known_issue_file_is_released_if_its_withdrawal_never_reaches_the_custodian() {
    let mut testbed = deposit_embargoed(&["a"]);
    testbed.disconnect();
    testbed.change_library().withdraw_file("a");
    testbed.custodian.queues.handle_link_up(crate::LinkId::from_bytes([4; 6]));
    let offered = run_at(&mut testbed, 13 * HOUR_S as i64);
    assert_eq!(offered, "", "known issue: a withdrawal cannot reach a custodian without a link");
}

#[test]
fn editions_and_statements_are_released_with_the_recording_before_them() {
    let names = ["1.mp3", "1.vesna-collection", "1.vesna-revocation", "2.mp3", "2.vesna-catalog"];
    let mut testbed = deposit_embargoed(&names);
    assert_eq!(run_at(&mut testbed, 12 * HOUR_S as i64), names[..3].join(" "));
    assert_eq!(run_at(&mut testbed, 36 * HOUR_S as i64), names.join(" "));
}

#[test]
fn deleted_deposit_is_no_request_and_can_be_accepted_again() {
    let mut testbed = deposit_embargoed(&["a"]);
    let Node { deposits, disk, .. } = &mut testbed.custodian;
    deposits.custodian.delete_deposit(disk, KEY.to_id()).unwrap();
    testbed.run_until_idle();
    assert_eq!(testbed.custodian.deposits.custodian.iter_requesting_links().count(), 0);
    assert_eq!(testbed.custodian.deposits.custodian.get_presented_id(LINK), Some(KEY.to_id()));
    testbed.accept_deposit(AMPLE_QUOTA);
    testbed.run_until_idle();
    assert_eq!(testbed.custodian.disk.copies.len(), 1);
}

#[test]
fn edition_is_withheld_while_a_member_that_was_never_stored_is_absent() {
    let mut testbed = deposit_embargoed(&["a"]);
    testbed.disconnect();
    testbed.add_file("secret", 1);
    testbed.add_edition(&["a", "secret"], 1);
    testbed.run_until_idle();
    testbed.change_library().library.remove("secret");
    testbed.run_until_idle();
    testbed.connect();
    testbed.run_until_idle();
    assert_eq!(run_at(&mut testbed, 12 * HOUR_S as i64), "a");
    testbed.add_file("secret", 1);
    testbed.run_until_idle();
    assert_eq!(run_at(&mut testbed, 36 * HOUR_S as i64), format!("a secret {EDITION}"));
}

#[test]
fn rename_after_a_release_does_not_prolong_the_withholding_of_an_edition() {
    let mut testbed = deposit_embargoed(&["a", "b"]);
    testbed.add_edition(&["a", "b"], 1);
    testbed.run_until_idle();
    assert_eq!(run_at(&mut testbed, 12 * HOUR_S as i64), "a");
    let library = &mut testbed.change_library().library;
    let content = library.remove("a").unwrap();
    library.insert("a2".into(), content);
    testbed.run_until_idle();
    testbed.change_library().deleted_names.insert("b".into());
    testbed.run_until_idle();
    testbed.change_library().deleted_names.clear();
    testbed.run_until_idle();
    assert_eq!(run_at(&mut testbed, 36 * HOUR_S as i64), format!("a2 b {EDITION}"));
}

#[test]
#[should_panic(expected = "known issue: the released file is withheld")]
fn known_issue_slow_clock_withholds_a_file_that_was_deleted_after_its_release() {
    let mut testbed = deposit_embargoed(&["a"]);
    testbed.disconnect();
    testbed.custodian.queues.handle_link_up(crate::LinkId::from_bytes([4; 6]));
    assert_eq!(run_at(&mut testbed, 13 * HOUR_S as i64), "a");
    testbed.change_library().deleted_names.insert("a".into());
    run_at(&mut testbed, 0);
    testbed.connect();
    assert_eq!(
        run_at(&mut testbed, 14 * HOUR_S as i64),
        "a",
        "known issue: the released file is withheld"
    );
}

fn release_files(testbed: &mut Testbed) -> String {
    let Node { deposits, disk, .. } = &mut testbed.publisher;
    deposits.publisher.release_files(disk).unwrap();
    run_at(testbed, 0)
}

#[test]
fn edition_that_was_public_before_the_request_is_released_despite_a_rename_or_a_deletion() {
    for (new_name, expected) in [(Some("b2"), "a b2"), (None, "a")] {
        let mut testbed = Testbed::request_deposit();
        testbed.publisher.disk = Disk::default();
        testbed.restart_publisher();
        testbed.add_file("a", 1);
        testbed.add_file("b", 1);
        testbed.add_edition(&["a", "b"], 1);
        let library = &mut testbed.change_library().library;
        let content = library.remove("b").unwrap();
        library.extend(new_name.map(|name| (name.into(), content)));
        testbed.set_custodian(Some(CustodianLink::new(LINK, KEY))).unwrap();
        testbed.accept_deposit(AMPLE_QUOTA);
        assert_eq!(run_at(&mut testbed, 0), format!("{expected} {EDITION}"));
    }
}

#[test]
fn withdrawn_version_that_a_released_edition_names_withholds_no_successor() {
    let mut testbed = deposit_embargoed(&["a"]);
    testbed.add_edition(&["a"], 2);
    testbed.add_edition(&["a"], 1);
    release_files(&mut testbed);
    testbed.add_file("a", 2);
    testbed.run_until_idle();
    let Node { deposits, disk, .. } = &mut testbed.publisher;
    assert_eq!(deposits.publisher.withdraw_missing_files(disk, None).unwrap(), 1);
    // The edition of 2 chunks has the same members, like one that a new key has signed.
    testbed.add_file(EDITION, 2);
    release_files(&mut testbed);
    let offered = testbed.custodian.disk.copies.values().filter(|(_, is_offered)| *is_offered);
    let sizes = Vec::from_iter(offered.map(|(stored, _)| stored.file.size));
    assert_eq!(sizes, [2 * crate::CHUNK_LEN as u64; 2]);
}

#[test]
fn redirect_waits_for_an_edition_whose_member_does_not_fit_and_a_revocation_does_not() {
    let mut testbed = deposit_embargoed(&["a"]);
    testbed.accept_deposit(10 * crate::CHUNK_LEN as u64);
    testbed.add_edition(&["a"], 1);
    release_files(&mut testbed);
    testbed.add_file("b", 30);
    testbed.add_edition(&["a", "b"], 2);
    testbed.add_file("key.vesna-redirect", 1);
    testbed.add_file("key.vesna-revocation", 1);
    assert_eq!(release_files(&mut testbed), format!("a key.vesna-revocation {EDITION}"));
    testbed.accept_deposit(AMPLE_QUOTA);
    let expected = format!("a b key.vesna-redirect key.vesna-revocation {EDITION}");
    assert_eq!(run_at(&mut testbed, 0), expected);
}

#[test]
fn edition_that_was_stored_before_waits_for_a_member_that_does_not_fit() {
    let mut testbed = deposit_embargoed(&["a"]);
    testbed.add_file("large", 30);
    testbed.add_edition(&["a", "large"], 1);
    testbed.run_until_idle();
    testbed.accept_deposit(10 * crate::CHUNK_LEN as u64);
    testbed.custodian.disk.copies.clear();
    testbed.restart_custodian();
    testbed.run_until_idle();
    assert_eq!(run_at(&mut testbed, 12 * HOUR_S as i64), "a");
}

#[test]
#[should_panic(expected = "known issue: an edition takes the day's release")]
fn known_issue_custodian_that_counts_editions_halves_the_daily_releases() {
    let mut testbed = deposit_embargoed(&["a"]);
    testbed.add_edition(&["a"], 1);
    testbed.run_until_idle();
    testbed.add_file("b", 1);
    testbed.add_edition(&["a", "b"], 2);
    testbed.run_until_idle();
    // Without its suffix, an edition counts toward `max_file_count`, as it does in release 0.2.0.
    for (stored, _) in testbed.custodian.disk.copies.values_mut() {
        stored.file.name = stored.file.name.replace(EDITION, "series");
    }
    testbed.restart_custodian();
    testbed.disconnect();
    testbed.custodian.queues.handle_link_up(crate::LinkId::from_bytes([4; 6]));
    testbed.run_until_idle();
    assert_eq!(run_at(&mut testbed, 12 * HOUR_S as i64), "a");
    let offered = run_at(&mut testbed, 36 * HOUR_S as i64);
    assert!(offered.starts_with("a b"), "known issue: an edition takes the day's release");
}

#[test]
fn adopted_edition_that_waits_is_released_unless_its_successor_takes_back_a_member() {
    for (names, expected) in [(&["a", "b"][..], format!("a {EDITION}")), (&["b"], "a".into())] {
        let mut testbed = deposit_embargoed(&["a"]);
        testbed.add_edition(&["a"], 1);
        testbed.run_until_idle();
        testbed.publisher.disk.ledger = Default::default();
        testbed.add_file("b", 1);
        testbed.add_edition(names, 2);
        for _ in 0..2 {
            testbed.restart_publisher();
            testbed.run_until_idle();
        }
        assert_eq!(run_at(&mut testbed, 12 * HOUR_S as i64), expected);
    }
}

#[test]
fn release_of_a_later_file_does_not_include_an_edition_whose_member_does_not_fit() {
    for is_deleted in [false, true] {
        let mut testbed = deposit_embargoed(&["a"]);
        testbed.add_file("large", 30);
        testbed.add_edition(&["a", "large"], 1);
        testbed.run_until_idle();
        testbed.accept_deposit(10 * crate::CHUNK_LEN as u64);
        testbed.custodian.disk.copies.clear();
        testbed.restart_custodian();
        testbed.add_file("b", 1);
        testbed.run_until_idle();
        assert_eq!(run_at(&mut testbed, 12 * HOUR_S as i64), "a");
        assert_eq!(run_at(&mut testbed, 36 * HOUR_S as i64), "a b");
        testbed.restart_publisher();
        assert_eq!(run_at(&mut testbed, 37 * HOUR_S as i64), "a b");
        if is_deleted {
            testbed.change_library().deleted_names.insert("large".into());
            assert_eq!(run_at(&mut testbed, 38 * HOUR_S as i64), "a b");
            testbed.change_library().deleted_names.clear();
            testbed.run_until_idle();
            assert_eq!(run_at(&mut testbed, 60 * HOUR_S as i64), "a b");
        }
        testbed.accept_deposit(AMPLE_QUOTA);
        testbed.run_until_idle();
        assert_eq!(run_at(&mut testbed, 84 * HOUR_S as i64), format!("a b large {EDITION}"));
    }
}

#[test]
fn larger_quota_releases_no_waiting_file_on_arrival() {
    let mut testbed = deposit_embargoed(&[]);
    for (name, chunk_count) in [("a", 30), ("b", 31), ("c", 1)] {
        testbed.add_file(name, chunk_count);
        testbed.run_until_idle();
    }
    testbed.add_edition(&["a", "b", "c"], 1);
    testbed.run_until_idle();
    testbed.accept_deposit(10 * crate::CHUNK_LEN as u64);
    testbed.custodian.disk.copies.clear();
    testbed.restart_custodian();
    testbed.run_until_idle();
    assert_eq!(run_at(&mut testbed, 12 * HOUR_S as i64), "c");
    testbed.accept_deposit(AMPLE_QUOTA);
    let offered = [13, 36, 60].map(|hour| run_at(&mut testbed, hour * HOUR_S as i64));
    assert_eq!(offered, ["c", "a c", &format!("a b c {EDITION}")]);
}

#[test]
fn refused_refill_does_not_withhold_a_file_that_the_returning_disk_has_released() {
    let mut testbed = deposit_embargoed(&[]);
    testbed.add_file("a", 30);
    testbed.run_until_idle();
    testbed.accept_deposit(10 * crate::CHUNK_LEN as u64);
    let copies = std::mem::take(&mut testbed.custodian.disk.copies);
    testbed.restart_custodian();
    testbed.run_until_idle();
    testbed.custodian.disk.copies = copies;
    testbed.restart_custodian();
    // The custodian releases only while it has a link.
    testbed.publisher.queues.handle_link_down(LINK);
    assert_eq!([0, 12].map(|hour| run_at(&mut testbed, hour * HOUR_S as i64)), ["", "a"]);
    testbed.change_library().deleted_names.insert("a".into());
    testbed.run_until_idle();
    testbed.connect();
    assert_eq!(run_at(&mut testbed, 13 * HOUR_S as i64), "a");
}

#[test]
#[should_panic(expected = "known issue: releases pause")]
fn known_issue_clock_that_jumps_ahead_twice_pauses_releases() {
    let mut testbed = deposit_embargoed(&["a", "b"]);
    let offered = [20, 0, 20, 0, 2].map(|day| run_at(&mut testbed, day * DAY_S as i64));
    assert_eq!(offered[4], "a b", "known issue: releases pause");
}

/// Renames `a` to `renamed` while the custodian lacks its disk, which returns with that copy withheld,
/// as it does if the write of the new name fails.
fn rename_without_disk(testbed: &mut Testbed) {
    let mut copies = std::mem::take(&mut testbed.custodian.disk.copies);
    testbed.custodian.disk.may_lack_disk = true;
    testbed.restart_custodian();
    let library = &mut testbed.change_library().library;
    let content = library.remove("a").unwrap();
    library.insert("renamed".into(), content);
    testbed.run_until_idle();
    for (stored, is_offered) in copies.values_mut().filter(|copy| copy.0.file.name == "a") {
        (stored.serial, *is_offered) = (StoredFile::WITHHELD_SERIAL, false);
    }
    (testbed.custodian.disk.copies, testbed.custodian.disk.may_lack_disk) = (copies, false);
    testbed.restart_custodian();
}

#[test]
fn renamed_file_on_a_returning_disk_keeps_its_serial() {
    let mut testbed = deposit_embargoed(&["a", "b"]);
    rename_without_disk(&mut testbed);
    // The release is due at the first check after the commit.
    testbed.run_steps(300);
    assert_eq!(testbed.get_progress().waiting.file_count, 2);
    assert_eq!(run_at(&mut testbed, 12 * HOUR_S as i64), "renamed");
}

#[test]
fn repeated_release_skips_a_postponed_file_on_an_old_disk() {
    let mut testbed = deposit_embargoed(&["a", "b"]);
    let old_copies = testbed.custodian.disk.copies.clone();
    testbed.change_library().deleted_names.insert("a".into());
    testbed.run_until_idle();
    assert_eq!(run_at(&mut testbed, 12 * HOUR_S as i64), "b");
    testbed.change_library().deleted_names.clear();
    testbed.run_until_idle();
    testbed.custodian.disk.copies = old_copies;
    testbed.restart_custodian();
    assert_eq!(run_at(&mut testbed, 13 * HOUR_S as i64), "b");
    assert_eq!(run_at(&mut testbed, 36 * HOUR_S as i64), "a b");
}

/// Returns a testbed whose publisher was restored after `b` and `a` were deposited, and has refilled
/// an empty directory in the order `a`, `b`. After `change`, the original directory returns.
fn return_disk_after_restore(change: impl FnOnce(&mut Testbed)) -> Testbed {
    let mut testbed = deposit_embargoed(&["b", "a"]);
    let old_copies = std::mem::take(&mut testbed.custodian.disk.copies);
    testbed.restart_custodian();
    testbed.change_library().deleted_names.insert("b".into());
    restore_publisher(&mut testbed, true);
    testbed.connect();
    testbed.run_until_idle();
    testbed.change_library().deleted_names.clear();
    testbed.run_until_idle();
    change(&mut testbed);
    testbed.custodian.disk.copies = old_copies;
    testbed.restart_custodian();
    testbed.run_until_idle();
    testbed
}

#[test]
fn serials_that_were_reissued_after_a_restore_yield_to_those_of_an_old_disk() {
    let mut testbed = return_disk_after_restore(|_| {});
    assert_eq!(run_at(&mut testbed, 12 * HOUR_S as i64), "b");
}

#[test]
fn file_that_was_postponed_after_a_restore_keeps_its_serial_on_an_old_disk() {
    let mut testbed = return_disk_after_restore(|testbed| {
        testbed.change_library().deleted_names.insert("b".into());
        testbed.run_until_idle();
        testbed.change_library().deleted_names.clear();
        testbed.run_until_idle();
    });
    assert_eq!(run_at(&mut testbed, 12 * HOUR_S as i64), "a");
}

#[test]
#[should_panic(expected = "known issue: the file has its former serial")]
fn known_issue_file_that_is_withdrawn_and_shared_again_after_a_restore_keeps_its_turn() {
    let mut testbed = return_disk_after_restore(|testbed| {
        let content = testbed.publisher.disk.library["b"].clone();
        testbed.change_library().withdraw_file("b");
        testbed.run_until_idle();
        testbed.change_library().withdrawn_hashes.clear();
        testbed.change_library().library.insert("b".into(), content);
        testbed.run_until_idle();
        assert_eq!(testbed.get_progress().waiting.file_count, 2);
    });
    let offered = run_at(&mut testbed, 12 * HOUR_S as i64);
    assert_eq!(offered, "a", "known issue: the file has its former serial");
}

#[test]
fn renamed_and_deleted_file_on_a_returning_disk_stays_released() {
    let mut testbed = deposit_embargoed(&["a", "b"]);
    assert_eq!(run_at(&mut testbed, 12 * HOUR_S as i64), "a");
    rename_without_disk(&mut testbed);
    testbed.change_library().deleted_names.insert("renamed".into());
    assert_eq!(run_at(&mut testbed, 13 * HOUR_S as i64), "renamed");
}

/// Empties the deposit, and lets the publisher refill it up to a quota of 10 chunks.
fn refill_small_deposit(testbed: &mut Testbed) {
    testbed.accept_deposit(10 * crate::CHUNK_LEN as u64);
    testbed.custodian.disk.copies.clear();
    testbed.restart_custodian();
    testbed.run_until_idle();
}

/// Returns a testbed in which `a` and `b`, of over 10 chunks, wait with an edition each.
fn deposit_large_episodes() -> Testbed {
    let (mut testbed, names) = (deposit_embargoed(&[]), ["a", "b"]);
    for (index, name) in names.iter().enumerate() {
        testbed.add_file(name, 30 + index);
        testbed.add_edition(&names[..=index], 1 + index);
        testbed.run_until_idle();
    }
    assert_eq!(testbed.get_progress().waiting.file_count, 4);
    testbed
}

#[test]
fn adopted_edition_waits_for_a_member_that_does_not_fit() {
    let mut testbed = deposit_large_episodes();
    restore_publisher(&mut testbed, true);
    testbed.connect();
    testbed.run_until_idle();
    refill_small_deposit(&mut testbed);
    assert_eq!(run_at(&mut testbed, 12 * HOUR_S as i64), "");
}

#[test]
fn requested_release_includes_the_files_that_did_not_fit() {
    let mut testbed = deposit_large_episodes();
    let list_serials = |testbed: &Testbed| {
        let copies = testbed.custodian.disk.copies.values().map(|(stored, _)| stored);
        Vec::from_iter(copies.filter(|copy| copy.file.name != EDITION).map(|copy| copy.serial))
    };
    let expected_serials = list_serials(&testbed);
    refill_small_deposit(&mut testbed);
    release_now(&mut testbed);
    assert_eq!(run_at(&mut testbed, 0), "");
    testbed.accept_deposit(AMPLE_QUOTA);
    assert_eq!(run_at(&mut testbed, 0), format!("a b {EDITION}"));
    assert_eq!(list_serials(&testbed), expected_serials);
}

#[test]
fn file_that_gets_a_new_serial_is_recorded_for_an_absent_disk() {
    let mut testbed = deposit_embargoed(&[]);
    testbed.add_file("a", 30);
    testbed.add_file("b", 1);
    testbed.run_until_idle();
    testbed.custodian.disk.may_lack_disk = true;
    refill_small_deposit(&mut testbed);
    assert_eq!(run_at(&mut testbed, 12 * HOUR_S as i64), "b");
    assert_eq!(testbed.custodian.disk.absent_hashes, []);
    testbed.accept_deposit(AMPLE_QUOTA);
    assert_eq!([13, 36].map(|hour| run_at(&mut testbed, hour * HOUR_S as i64)), ["b", "a b"]);
    assert_eq!(testbed.custodian.disk.absent_hashes, [get_hash(&testbed, "a")]);
}
