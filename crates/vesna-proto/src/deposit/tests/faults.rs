//! Crashes, full disks, lower quotas, and old or empty disks on either side.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::releases::{deposit_backlog, release_now};
use super::testbed::*;
use crate::CHUNK_LEN;
use crate::deposit::{ChoiceError, Ledger, Refusal, Schedule, SessionState};

#[test]
fn crashes_and_a_full_disk_repeat_few_chunks() {
    let mut testbed = Testbed::start_deposit();
    testbed.add_file("b", 60);
    for restart in [Testbed::restart_publisher, Testbed::restart_custodian] {
        testbed.run_steps(100);
        testbed.add_file("a", 1);
        testbed.run_steps(30);
        restart(&mut testbed);
    }
    testbed.custodian.disk.is_full = true;
    testbed.run_steps(100);
    let progress = testbed.get_progress();
    assert_eq!(
        (progress.state, progress.queued.file_count),
        (SessionState::Refused(Refusal::DiskFull), 2)
    );
    testbed.custodian.disk.is_full = false;
    testbed.run_until_idle();
    assert_eq!(testbed.list_offered(), "a b");
    assert!(testbed.sent_chunk_count <= 65, "{}", testbed.sent_chunk_count);
}

#[test]
fn lower_quota_deletes_nothing_and_admits_what_fits() {
    let mut testbed = deposit_backlog();
    testbed.accept_deposit(1);
    testbed.add_file("b", 30);
    testbed.add_file("c", 1);
    release_now(&mut testbed);
    assert_eq!(testbed.get_progress().state, SessionState::Refused(Refusal::QuotaExceeded));
    assert_eq!(testbed.list_offered(), "a");
    for (quota_bytes, expected) in [(10 * CHUNK_LEN as u64, "a c"), (AMPLE_QUOTA, "a b c")] {
        testbed.accept_deposit(quota_bytes);
        testbed.run_steps(500);
        assert_eq!(testbed.list_offered(), expected);
    }
}

#[test]
fn custodian_with_an_old_or_empty_disk_offers_again_what_it_offered_last() {
    let mut testbed = deposit_backlog();
    testbed.add_file("b", 1);
    testbed.run_until_idle();
    let old_disk = testbed.custodian.disk.clone();
    testbed.change_library().withdraw_file("a");
    testbed.add_file("c", 1);
    release_now(&mut testbed);
    testbed.add_file("embargoed", 1);
    testbed.run_until_idle();
    for disk in [old_disk, Disk::default()] {
        testbed.custodian.disk = disk;
        testbed.restart_custodian();
        testbed.restart_publisher();
        testbed.run_until_idle();
        testbed.accept_deposit(AMPLE_QUOTA);
        testbed.run_until_idle();
        assert_eq!((&*testbed.list_offered(), testbed.custodian.disk.copies.len()), ("b c", 3));
    }
}

#[test]
fn custodian_that_loses_its_files_during_a_later_transfer_releases_them_again() {
    let mut testbed = deposit_backlog();
    testbed.add_file("b", 60);
    testbed.run_steps(100);
    testbed.custodian.disk.copies.clear();
    testbed.restart_custodian();
    testbed.run_until_idle();
    assert_eq!(testbed.list_offered(), "a");
}

#[test]
fn damaged_copy_is_sent_again() {
    let mut testbed = deposit_backlog();
    testbed.custodian.disk.copies.clear();
    testbed.run_until_idle();
    assert_eq!((&*testbed.list_offered(), testbed.sent_chunk_count), ("a", 2));
}

#[test]
fn publisher_with_an_old_or_empty_disk_deletes_and_releases_nothing_and_can_still_withdraw() {
    let mut testbed = deposit_backlog();
    let old_disk = testbed.publisher.disk.clone();
    (0..300).for_each(|index| testbed.add_file(&format!("b{index:03}"), 1));
    testbed.run_until_idle();
    let restored_disk = Disk { ledger: Ledger::default(), ..testbed.publisher.disk.clone() };
    let empty_disk = Disk { choice: old_disk.choice.clone(), ..Disk::default() };
    for (disk, expected_missing_count) in [(restored_disk, 0), (old_disk, 300), (empty_disk, 301)] {
        testbed.publisher.disk = disk;
        testbed.restart_publisher();
        testbed.run_until_idle();
        assert_eq!((&*testbed.list_offered(), testbed.custodian.disk.copies.len()), ("a", 301));
        assert_eq!(testbed.get_progress().missing.file_count, expected_missing_count);
    }
    assert_eq!(testbed.sent_chunk_count, 301);
    testbed
        .publisher
        .deposits
        .publisher
        .withdraw_missing_files(&mut testbed.publisher.disk, None)
        .unwrap();
    testbed.run_until_idle();
    assert!(testbed.custodian.disk.copies.is_empty());
}

#[test]
fn lost_ledger_releases_no_scheduled_file_and_ends_no_deposit_unasked() {
    let mut testbed = Testbed::start_deposit();
    let Node { deposits, disk, .. } = &mut testbed.publisher;
    deposits.publisher.set_schedule(disk, Schedule::WEEKLY).unwrap();
    testbed.add_file("embargoed", 1);
    testbed.run_until_idle();
    testbed.publisher.disk.ledger = Ledger::default();
    testbed.restart_publisher();
    testbed.run_until_idle();
    assert_eq!((&*testbed.list_offered(), testbed.get_progress().is_list_lost), ("", false));

    testbed.publisher.disk.ledger = Ledger::default();
    testbed.restart_publisher();
    assert!(matches!(testbed.set_custodian(None), Err(ChoiceError::ListLost)));
    let Node { deposits, disk, .. } = &mut testbed.publisher;
    deposits.publisher.withdraw_missing_files(disk, None).unwrap();
    testbed.set_custodian(None).unwrap();
}

#[test]
fn withdrawal_of_the_missing_files_of_a_lost_list_applies_when_the_list_arrives() {
    let mut testbed = deposit_backlog();
    testbed.add_file("b", 1);
    release_now(&mut testbed);
    testbed.publisher.disk.ledger = Ledger::default();
    testbed.publisher.disk.library.remove("a");
    testbed.restart_publisher();
    let Node { deposits, disk, .. } = &mut testbed.publisher;
    deposits.publisher.withdraw_missing_files(disk, None).unwrap();
    // The command did not name `b`, which is missing only afterwards.
    disk.is_library_unmounted = true;
    testbed.restart_publisher();
    testbed.run_until_idle();
    assert_eq!((&*testbed.list_offered(), testbed.custodian.disk.copies.len()), ("b", 1));
    assert_eq!(testbed.get_progress().withdrawal_count, 0);
}

#[test]
fn old_disk_of_a_custodian_releases_no_second_batch() {
    for has_copies in [true, false] {
        let mut testbed = deposit_backlog();
        (0..25).for_each(|index| testbed.add_file(&format!("b{index:02}"), 1));
        testbed.run_until_idle();
        let mut old_disk = testbed.custodian.disk.clone();
        old_disk.copies.retain(|_, _| has_copies);
        testbed.unix_s += 4 * DAY_S;
        testbed.run_until_idle();
        testbed.custodian.disk = old_disk;
        testbed.restart_custodian();
        for expected_last in ["b19", "b24"] {
            testbed.run_until_idle();
            assert!(testbed.list_offered().ends_with(expected_last), "has_copies: {has_copies}");
            testbed.unix_s += 7 * DAY_S;
        }
    }
}

#[test]
fn refilled_custodian_makes_its_overdue_release() {
    let mut testbed = deposit_backlog();
    testbed.add_file("b", 1);
    testbed.run_until_idle();
    testbed.custodian.disk.copies.clear();
    testbed.unix_s += 4 * DAY_S;
    testbed.restart_custodian();
    testbed.run_until_idle();
    assert_eq!(testbed.custodian.disk.copies.len(), 2);
    assert_eq!(testbed.list_offered(), "a b");
}

#[test]
fn overdue_batch_of_a_refilled_custodian_has_only_the_files_that_were_due() {
    for is_ledger_lost in [false, true] {
        let mut testbed = deposit_backlog();
        (0..25).for_each(|index| testbed.add_file(&format!("b{index:02}"), 1));
        testbed.run_until_idle();
        testbed.add_file("an embargoed", 1);
        testbed.run_until_idle();
        testbed.custodian.disk.copies.clear();
        testbed.unix_s += 4 * DAY_S;
        testbed.restart_custodian();
        // The release time passes before the refill starts, and a restart follows.
        testbed.disconnect();
        testbed.custodian.queues.handle_link_up(crate::LinkId::from_bytes([4; 6]));
        testbed.run_until_idle();
        if is_ledger_lost {
            testbed.publisher.disk.ledger = Ledger::default();
        }
        testbed.restart_custodian();
        testbed.restart_publisher();
        testbed.run_until_idle();
        let expected_count = if is_ledger_lost { 0 } else { 21 };
        assert_eq!(testbed.get_progress().released.file_count, expected_count);
        assert!(!testbed.list_offered().contains("embargoed"));
    }
}

#[test]
fn old_disk_of_a_publisher_does_not_reopen_the_backlog() {
    for is_sent in [true, false] {
        let mut testbed = Testbed::start_deposit();
        testbed.add_file("a", 1);
        testbed.add_file("b", 100);
        testbed.run_steps(300);
        let old_ledger = testbed.publisher.disk.ledger.clone();
        testbed.run_until_idle();
        testbed.add_file("embargoed", 1);
        testbed.run_steps(if is_sent { 4500 } else { 0 });
        testbed.publisher.disk.ledger = old_ledger;
        testbed.restart_publisher();
        testbed.run_until_idle();
        assert_eq!(testbed.list_offered(), "a b", "is_sent: {is_sent}");
    }
}

#[test]
fn new_request_for_an_existing_deposit_releases_nothing() {
    let mut testbed = deposit_backlog();
    testbed.add_file("embargoed", 1);
    testbed.run_until_idle();
    let Disk { library, choice, .. } = std::mem::take(&mut testbed.publisher.disk);
    testbed.publisher.disk.library = library;
    testbed.restart_publisher();
    testbed.set_custodian(choice.custodian).unwrap();
    testbed.run_until_idle();
    assert_eq!(testbed.list_offered(), "a");
}

#[test]
fn file_that_is_withdrawn_or_deleted_after_a_crash_at_its_commit_is_not_released() {
    for is_withdrawn in [true, false] {
        let mut testbed = deposit_backlog();
        testbed.add_file("memo", 1);
        while testbed.custodian.disk.copies.len() < 2 {
            testbed.run_steps(1);
        }
        match is_withdrawn {
            true => testbed.publisher.disk.withdraw_file("memo"),
            false => _ = testbed.publisher.disk.deleted_names.insert("memo".into()),
        }
        testbed.restart_publisher();
        testbed.run_until_idle();
        testbed.unix_s += 7 * DAY_S;
        testbed.run_until_idle();
        assert_eq!(testbed.list_offered(), "a", "is_withdrawn: {is_withdrawn}");
    }
}

#[test]
fn crash_at_the_release_of_the_backlog_does_not_reopen_it() {
    let mut testbed = Testbed::start_deposit();
    ["a", "b"].into_iter().for_each(|name| testbed.add_file(name, 30));
    while testbed.list_offered().is_empty() {
        testbed.run_steps(1);
    }
    testbed.restart_publisher();
    testbed.add_file("later", 1);
    testbed.run_until_idle();
    assert_eq!(testbed.list_offered(), "a b");
}

#[test]
fn backlog_that_fits_late_releases_no_scheduled_file() {
    let mut testbed = Testbed::request_deposit();
    testbed.add_file("a", 1);
    testbed.add_file("large", 30);
    testbed.accept_deposit(10 * CHUNK_LEN as u64);
    testbed.run_until_idle();
    testbed.add_file("embargoed", 1);
    testbed.run_until_idle();
    testbed.accept_deposit(AMPLE_QUOTA);
    testbed.run_until_idle();
    assert_eq!((&*testbed.list_offered(), testbed.get_progress().waiting.file_count), ("a", 2));
}

#[test]
fn deposit_equals_the_library_after_random_faults() {
    for seed in 0..300 {
        let (mut rng, mut testbed) = (StdRng::seed_from_u64(seed), Testbed::start_deposit());
        let mut old_disk = testbed.custodian.disk.clone();
        for _ in 0..60 {
            let name = format!("file{}", rng.random_range(0..6));
            match rng.random_range(0..14) {
                0..3 => testbed.add_file(&name, rng.random_range(1..5)),
                3 => testbed.change_library().withdraw_file(&name),
                4 => testbed.change_library().is_library_unmounted = rng.random_bool(0.3),
                5 => testbed.custodian.disk.is_full = rng.random_bool(0.3),
                6 => testbed.restart_publisher(),
                7 => testbed.restart_custodian(),
                8 => testbed.connect(),
                9 => old_disk = testbed.custodian.disk.clone(),
                10 => testbed.unix_s += 7 * DAY_S,
                11 => _ = testbed.change_library().deleted_names.insert(name),
                12 => testbed.change_library().deleted_names.clear(),
                _ => {
                    testbed.custodian.disk = old_disk.clone();
                    testbed.restart_custodian();
                }
            }
            testbed.run_steps(rng.random_range(1..80));
        }
        (testbed.custodian.disk.is_full, testbed.change_library().is_library_unmounted) =
            (false, false);
        testbed.change_library().deleted_names.clear();
        testbed.run_until_idle();
        // A crash between a withdrawal and its record leaves a file that is shown as missing.
        testbed
            .publisher
            .deposits
            .publisher
            .withdraw_missing_files(&mut testbed.publisher.disk, None)
            .unwrap();
        release_now(&mut testbed);
        let names = Vec::from_iter(testbed.publisher.disk.library.keys().cloned());
        assert_eq!(testbed.list_offered(), names.join(" "), "seed {seed}");
        assert_eq!(testbed.custodian.disk.copies.len(), names.len(), "seed {seed}");
        assert_eq!(testbed.get_progress().state, SessionState::Complete, "seed {seed}");
    }
}

#[test]
fn random_faults_release_no_file_early_and_hide_no_released_one() {
    for seed in 0..300 {
        let (mut rng, mut testbed) = (StdRng::seed_from_u64(seed), deposit_backlog());
        let mut old_disks = (testbed.publisher.disk.clone(), testbed.custodian.disk.clone());
        // If both sides forget a release, it is not repeated.
        let is_publisher_faulty = seed % 2 == 0;
        for _ in 0..60 {
            let name = format!("file{}", rng.random_range(0..6));
            match (rng.random_range(0..12), is_publisher_faulty) {
                (0..3, _) => testbed.add_file(&name, rng.random_range(1..9)),
                (3, _) => testbed.change_library().withdraw_file(&name),
                (4, _) => _ = testbed.change_library().deleted_names.insert(name),
                (5, _) => testbed.change_library().deleted_names.clear(),
                (6, _) => testbed.custodian.disk.is_full = rng.random_bool(0.3),
                (7, _) => testbed.restart_publisher(),
                (8, _) => testbed.restart_custodian(),
                (9, _) => {
                    old_disks = (testbed.publisher.disk.clone(), testbed.custodian.disk.clone());
                }
                (fault, true) => {
                    testbed.publisher.disk.ledger =
                        if fault == 10 { old_disks.0.ledger.clone() } else { Ledger::default() };
                    testbed.restart_publisher();
                }
                (fault, false) => {
                    testbed.custodian.disk = old_disks.1.clone();
                    testbed.custodian.disk.copies.retain(|_, _| fault == 10);
                    testbed.restart_custodian();
                }
            }
            testbed.run_steps(rng.random_range(1..80));
            assert!(!testbed.list_offered().contains("file"), "seed {seed}");
        }
        testbed.custodian.disk.is_full = false;
        testbed.run_until_idle();
        assert_eq!(testbed.list_offered(), "a", "seed {seed}");
        assert_eq!(testbed.get_progress().queued.file_count, 0, "seed {seed}");
    }
}
