//! Crashes, full disks, lower quotas, and old or empty disks on either side.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::releases::{deposit_backlog, release_now};
use super::testbed::*;
use crate::CHUNK_LEN;
use crate::deposit::{Ledger, Refusal, SessionState};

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
    testbed.change_library().library.remove("a");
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
        .withdraw_missing_files(&mut testbed.publisher.disk, |_| true);
    testbed.run_until_idle();
    assert!(testbed.custodian.disk.copies.is_empty());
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
                3 => _ = testbed.change_library().library.remove(&name),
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
            .withdraw_missing_files(&mut testbed.publisher.disk, |_| true);
        release_now(&mut testbed);
        let names = Vec::from_iter(testbed.publisher.disk.library.keys().cloned());
        assert_eq!(testbed.list_offered(), names.join(" "), "seed {seed}");
        assert_eq!(testbed.custodian.disk.copies.len(), names.len(), "seed {seed}");
        assert_eq!(testbed.get_progress().state, SessionState::Complete, "seed {seed}");
    }
}
