//! What a former custodian deletes if the library has changed since the command.

use super::ledger::{OTHER_KEY, count_copies, get_former_state, get_hash};
use super::releases::{deposit_backlog, release_now};
use super::testbed::*;
use crate::LinkId;
use crate::deposit::*;

/// The arguments of `deposit stop`, and of a change to a custodian that never connects.
fn list_next_custodians() -> [Option<CustodianLink>; 2] {
    [None, Some(CustodianLink::new(LinkId::from_bytes([3; 6]), OTHER_KEY))]
}

/// Releases "a" and "b", and replaces the offline custodian with `next_custodian`.
fn replace_offline_custodian(next_custodian: Option<CustodianLink>) -> Testbed {
    let mut testbed = deposit_backlog();
    testbed.add_file("b", 1);
    release_now(&mut testbed);
    testbed.disconnect();
    testbed.set_custodian(next_custodian).unwrap();
    testbed
}

/// Like [`replace_offline_custodian`], and deletes "a" before the former custodian connects.
fn lose_file_before_reconnection(next_custodian: Option<CustodianLink>) -> Testbed {
    let mut testbed = replace_offline_custodian(next_custodian);
    testbed.change_library().deleted_names.insert("a".into());
    for _ in 0..2 {
        testbed.restart_publisher();
        testbed.run_until_idle();
        assert_eq!(
            (&*testbed.list_offered(), count_copies(&testbed), get_former_state(&testbed)),
            ("", 1, Some(FormerState::HasUnknownFiles))
        );
    }
    testbed
}

fn assert_deposit_ended(testbed: &mut Testbed) {
    testbed.run_until_idle();
    assert_eq!((count_copies(testbed), get_former_state(testbed)), (0, Some(FormerState::Ended)));
}

#[test]
fn file_that_is_lost_after_the_command_can_be_recovered_from_the_former_custodian() {
    for next_custodian in list_next_custodians() {
        let mut testbed = lose_file_before_reconnection(next_custodian);
        testbed.set_custodian(Some(CustodianLink::new(LINK, KEY))).unwrap();
        testbed.run_until_idle();
        assert_eq!((&*testbed.list_offered(), testbed.get_progress().missing.file_count), ("b", 1));
        let hash = get_hash(&testbed, "a");
        testbed.publisher.deposits.publisher.recover_chunk(hash, 0);
        testbed.run_until_idle();
        let content = testbed.publisher.deposits.publisher.poll_recovered_chunk().unwrap().unwrap();
        assert_eq!(content, testbed.publisher.disk.library["a"][..crate::CHUNK_LEN]);
    }
}

#[test]
fn former_deposit_ends_when_its_missing_file_returns() {
    for next_custodian in list_next_custodians() {
        let mut testbed = lose_file_before_reconnection(next_custodian);
        testbed.change_library().deleted_names.clear();
        assert_deposit_ended(&mut testbed);
    }
}

#[test]
fn former_deposit_ends_when_its_missing_file_is_withdrawn() {
    let mut testbed = lose_file_before_reconnection(list_next_custodians()[1]);
    let Node { deposits, disk, .. } = &mut testbed.publisher;
    assert_eq!(deposits.publisher.withdraw_missing_files(disk, None).unwrap(), 1);
    assert_deposit_ended(&mut testbed);
}

#[test]
fn former_custodian_deletes_a_file_that_was_withdrawn_after_the_command() {
    for next_custodian in list_next_custodians() {
        let mut testbed = replace_offline_custodian(next_custodian);
        testbed.change_library().withdraw_file("a");
        testbed.publisher.disk.withdrawn_hashes.clear();
        testbed.run_until_idle();
        testbed.restart_publisher();
        assert_deposit_ended(&mut testbed);
    }
}

#[test]
#[should_panic(expected = "known issue: the only intact copy is deleted")]
fn known_issue_stop_deletes_the_intact_copy_of_a_silently_damaged_file() {
    let mut testbed = deposit_backlog();
    let hash = get_hash(&testbed, "a");
    testbed.publisher.disk.damaged_hashes.insert(hash);
    testbed.set_custodian(None).ok();
    testbed.run_until_idle();
    assert_eq!(count_copies(&testbed), 1, "known issue: the only intact copy is deleted");
}

#[test]
fn former_deposit_ends_when_its_missing_file_returns_without_a_ledger() {
    let mut testbed = lose_file_before_reconnection(None);
    // The confirmed end of a later custodian's deposit saves this ledger.
    testbed.publisher.disk.save_ledger(&Ledger::new(None)).unwrap();
    testbed.restart_publisher();
    testbed.run_until_idle();
    assert_eq!((&*testbed.list_offered(), count_copies(&testbed)), ("", 1));
    testbed.change_library().deleted_names.clear();
    assert_deposit_ended(&mut testbed);
}

#[test]
#[should_panic(expected = "known issue: the withdrawn file is kept")]
fn known_issue_former_custodian_keeps_a_file_withdrawn_between_a_stop_and_a_request() {
    let mut testbed = replace_offline_custodian(None);
    testbed.change_library().withdraw_file("a");
    // The removal of a whole share leaves no withdrawn hash in the library.
    testbed.publisher.disk.withdrawn_hashes.clear();
    testbed.run_until_idle();
    testbed.set_custodian(list_next_custodians()[1]).unwrap();
    testbed.restart_publisher();
    testbed.run_until_idle();
    assert_eq!(testbed.list_offered(), "");
    assert_eq!(count_copies(&testbed), 0, "known issue: the withdrawn file is kept");
}
