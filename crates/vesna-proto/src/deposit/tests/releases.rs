//! What is offered when, while nothing fails.

use super::testbed::*;
use crate::deposit::{ChoiceError, FormerState, Refusal, Schedule, SessionState};
use crate::{CHUNK_LEN, LinkId};

/// Returns a testbed whose backlog, the file `a`, is released.
pub(super) fn deposit_backlog() -> Testbed {
    let mut testbed = Testbed::start_deposit();
    testbed.add_file("a", 1);
    testbed.run_until_idle();
    assert_eq!(testbed.list_offered(), "a");
    testbed
}

pub(super) fn release_now(testbed: &mut Testbed) {
    testbed.publisher.deposits.publisher.release_files(&mut testbed.publisher.disk).unwrap();
    testbed.run_until_idle();
}

#[test]
fn nothing_is_sent_before_the_custodian_accepts() {
    let mut testbed = Testbed::request_deposit();
    testbed.add_file("a", 1);
    testbed.add_file("empty", 0);
    testbed.run_until_idle();
    assert_eq!(testbed.get_progress().state, SessionState::Refused(Refusal::NotAccepted));
    assert_eq!(testbed.sent_chunk_count, 0);
    testbed.accept_deposit(AMPLE_QUOTA);
    testbed.run_steps(100);
    assert_eq!(
        (testbed.get_progress().state, &*testbed.list_offered()),
        (SessionState::Complete, "a empty")
    );
}

#[test]
fn backlog_takes_a_quarter_of_the_line_and_is_released_together() {
    let mut testbed = Testbed::start_deposit();
    ["a", "b", "c"].into_iter().for_each(|name| testbed.add_file(name, 20));
    testbed.run_steps(300);
    let line_share = (testbed.sent_chunk_count * CHUNK_LEN) as f64 / (3.0 * LINE_RATE);
    assert!((0.2..0.26).contains(&line_share), "{line_share}");
    assert_eq!((testbed.get_progress().waiting.file_count, &*testbed.list_offered()), (2, ""));
    testbed.run_steps(200);
    assert_eq!(
        (testbed.get_progress().released.file_count, &*testbed.list_offered()),
        (3, "a b c")
    );
}

#[test]
fn later_files_are_released_on_mondays_in_constant_batches_without_their_publisher() {
    let mut testbed = deposit_backlog();
    (0..45).for_each(|index| testbed.add_file(&format!("b{index:02}"), 1));
    testbed.run_until_idle();
    // The third step skips many release times, and the fourth corrects that clock.
    for (day, expected_last) in [(2, "a"), (3, "b19"), (900, "b39"), (4, "b39"), (10, "b44")] {
        let previous_names = testbed.list_offered();
        testbed.unix_s = START_UNIX_S + day * DAY_S;
        testbed.restart_custodian();
        testbed.disconnect();
        // With nobody online, the batch waits for withdrawals, and is neither skipped nor doubled.
        testbed.run_until_idle();
        assert_eq!(testbed.list_offered(), previous_names, "day {day}");
        testbed.custodian.queues.handle_link_up(LinkId::from_bytes([4; 6]));
        testbed.run_until_idle();
        assert!(testbed.list_offered().ends_with(expected_last), "day {day}");
    }
}

#[test]
fn daily_schedule_releases_at_its_minute_and_replaces_the_backlog() {
    let mut testbed = Testbed::start_deposit();
    let schedule = Schedule { daily_minute_utc: Some(18 * 60), max_file_count: 1 };
    testbed
        .publisher
        .deposits
        .publisher
        .set_schedule(&mut testbed.publisher.disk, schedule)
        .unwrap();
    ["b", "c", "d"].into_iter().for_each(|name| testbed.add_file(name, 1));
    for (hour, expected) in [(0, ""), (17, ""), (18, "b"), (41, "b"), (42, "b c")] {
        testbed.unix_s = START_UNIX_S + hour * 3600;
        testbed.run_until_idle();
        assert_eq!(testbed.list_offered(), expected, "hour {hour}");
    }
}

#[test]
fn release_on_request_includes_queued_files_and_no_later_one() {
    let mut testbed = deposit_backlog();
    testbed.add_file("b", 1);
    testbed.run_until_idle();
    testbed.add_file("c", 1);
    release_now(&mut testbed);
    testbed.add_file("d", 1);
    testbed.run_until_idle();
    assert_eq!((&*testbed.list_offered(), testbed.get_progress().waiting.file_count), ("a b c", 1));
}

#[test]
fn rename_and_withdrawal_take_effect_when_both_are_online_and_send_no_chunk() {
    let mut testbed = deposit_backlog();
    testbed.add_file("b", 1);
    release_now(&mut testbed);
    testbed.disconnect();
    testbed.change_library().withdraw_file("a");
    let library = &mut testbed.change_library().library;
    let content = library.remove("b").unwrap();
    library.insert("я".repeat(300), content);
    testbed.run_until_idle();
    assert_eq!((&*testbed.list_offered(), testbed.get_progress().withdrawal_count), ("a b", 1));
    testbed.restart_publisher();
    testbed.run_steps(50);
    assert_eq!((testbed.list_offered(), testbed.sent_chunk_count), ("я".repeat(256), 2));
    assert_eq!(testbed.get_progress().state, SessionState::Complete);
}

#[test]
fn edition_stays_until_its_successor_is_released() {
    let mut testbed = Testbed::start_deposit();
    for chunk_count in 1..=3 {
        testbed.add_edition(&[], chunk_count);
        testbed.run_until_idle();
    }
    let list_sizes = |testbed: &Testbed| {
        let progress = testbed.get_progress();
        [progress.released, progress.waiting, progress.missing]
            .map(|tally| tally.size as usize / CHUNK_LEN)
    };
    assert_eq!(list_sizes(&testbed), [1, 3, 0]);
    release_now(&mut testbed);
    assert_eq!((list_sizes(&testbed), testbed.custodian.disk.copies.len()), ([3, 0, 0], 1));
}

#[test]
fn superseded_edition_outlasts_a_corrected_file_and_not_a_withdrawn_one() {
    let mut testbed = Testbed::start_deposit();
    ["a", "memo"].into_iter().for_each(|name| testbed.add_file(name, 1));
    testbed.add_edition(&["a", "memo"], 1);
    testbed.run_until_idle();
    testbed.add_file("a", 2);
    testbed.add_edition(&["a", "memo"], 2);
    testbed.run_until_idle();
    assert_eq!(testbed.list_offered(), format!("memo {EDITION}"));
    testbed.change_library().withdraw_file("memo");
    testbed.run_until_idle();
    assert_eq!(testbed.list_offered(), "");
}

#[test]
fn stop_deletes_the_deposit_but_never_the_only_copy_of_a_file() {
    let mut testbed = deposit_backlog();
    testbed.change_library().is_library_unmounted = true;
    assert!(matches!(testbed.set_custodian(None), Err(ChoiceError::MissingFiles(1))));
    testbed.run_until_idle();
    assert_eq!((&*testbed.list_offered(), testbed.get_progress().missing.file_count), ("a", 1));

    testbed.change_library().is_library_unmounted = false;
    testbed.disconnect();
    testbed.set_custodian(None).unwrap();
    testbed.restart_publisher();
    testbed.run_until_idle();
    assert!(testbed.custodian.disk.copies.is_empty() && testbed.custodian.disk.accounts.is_empty());
    let state = testbed.publisher.deposits.publisher.get_former_state(LINK);
    assert_eq!(state, Some(FormerState::Ended));
}

#[test]
fn custodian_that_is_no_longer_an_entry_only_gets_withdrawals() {
    let mut testbed = deposit_backlog();
    testbed.publisher.queues.set_entries([].into());
    testbed.change_library().withdraw_file("a");
    testbed.add_file("b", 1);
    testbed.run_until_idle();
    assert_eq!(testbed.get_progress().state, SessionState::NotEntry);
    assert!(testbed.custodian.disk.copies.is_empty() && testbed.custodian.disk.partials.is_empty());
}

#[test]
fn file_deleted_before_its_release_is_neither_released_nor_lost() {
    let mut testbed = deposit_backlog();
    ["memo", "news"].into_iter().for_each(|name| testbed.add_file(name, 1));
    testbed.run_until_idle();
    testbed.change_library().deleted_names.extend(["a".into(), "memo".into()]);
    release_now(&mut testbed);
    testbed.unix_s += 7 * DAY_S;
    testbed.run_until_idle();
    assert_eq!(
        (&*testbed.list_offered(), testbed.get_progress().missing.file_count),
        ("a news", 2)
    );
    testbed.change_library().deleted_names.clear();
    release_now(&mut testbed);
    assert_eq!((&*testbed.list_offered(), testbed.sent_chunk_count), ("a memo news", 3));
}
