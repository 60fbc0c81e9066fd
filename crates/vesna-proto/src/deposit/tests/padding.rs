//! The padding that fills and continues a transfer.

use std::time::Duration;

use super::releases::deposit_backlog;
use super::testbed::*;
use crate::deposit::SessionState;
use crate::deposit::message::{Message, Request, Response};
use crate::{CHUNK_LEN, tree};

/// Returns the number of chunks and padding messages in the next 2 s.
fn count_bulk_messages(testbed: &mut Testbed) -> usize {
    (testbed.sent_chunk_count, testbed.sent_padding_count) = (0, 0);
    testbed.run_steps(200);
    testbed.sent_chunk_count + testbed.sent_padding_count
}

#[test]
fn padding_has_the_lengths_and_lanes_of_any_chunk_and_its_response() {
    let describe_message = |message: Message| (message.encode().len(), message.get_lane());
    for len in [1, CHUNK_LEN + tree::MAX_PROOF_LEN] {
        let chunk = Message::Request(Request::Chunk { index: 0, encoded_chunk: vec![1; len] });
        assert_eq!(Message::decode(&chunk.encode()), Ok(Some(chunk.clone())));
        assert_eq!(describe_message(chunk), describe_message(Message::Padding));
    }
    let response = Message::Response(Ok(Response::Done));
    assert_eq!(describe_message(response), describe_message(Message::PaddingReply));
}

#[test]
fn rate_is_constant_across_small_files_large_files_and_the_release() {
    let mut testbed = Testbed::start_deposit();
    (0..40).for_each(|index| testbed.add_file(&format!("{index}.mp3"), 1));
    testbed.add_file("large.mp3", 60);
    testbed.run_steps(50);
    let expected_count = (2.0 * LINE_RATE / 4.0) as usize / CHUNK_LEN;
    for _ in 0..10 {
        assert!(count_bulk_messages(&mut testbed).abs_diff(expected_count) <= 1);
    }
    let progress = testbed.get_progress();
    assert_eq!((progress.state, progress.is_padding), (SessionState::Complete, true));
    assert_eq!((progress.released.file_count, testbed.sent_chunk_count), (41, 0));
    assert!(testbed.custodian.disk.partials.is_empty());
}

#[test]
fn chunks_take_precedence_over_padding() {
    let mut testbed = deposit_backlog();
    testbed.add_file("b", 60);
    testbed.run_steps(10);
    assert!(count_bulk_messages(&mut testbed) > 0);
    assert_eq!(testbed.sent_padding_count, 0);
}

#[test]
fn padding_survives_restarts_and_a_day_offline() {
    let mut testbed = deposit_backlog();
    testbed.disconnect();
    testbed.run_step(Duration::from_secs(DAY_S));
    for resume in [Testbed::connect, Testbed::restart_publisher, Testbed::restart_custodian] {
        resume(&mut testbed);
        assert!(count_bulk_messages(&mut testbed) > 25);
    }
}

#[test]
fn padding_ends_after_a_random_time_with_a_mean_of_two_hours() {
    let mut testbed = deposit_backlog();
    let mut durations_s = Vec::from_iter((0..60).map(|index| {
        testbed.add_file(&format!("{index}.mp3"), 1);
        testbed.run_steps(50);
        let end_s = (0..=12 * 3600).find(|_| {
            testbed.run_step(Duration::from_secs(1));
            !testbed.get_progress().is_padding
        });
        end_s.expect("padding ends within 12 hours")
    }));
    durations_s.sort();
    let mean_s = durations_s.iter().sum::<u32>() / 60;
    assert!((5000..9500).contains(&mean_s), "{durations_s:?}");
    assert!(durations_s[5] < 1800 && durations_s[54] > 3 * 3600, "{durations_s:?}");
    testbed.restart_publisher();
    assert_eq!(count_bulk_messages(&mut testbed), 0);
}

#[test]
fn metered_line_at_either_side_ends_padding_and_still_carries_files() {
    for side_index in 0..2 {
        let mut testbed = deposit_backlog();
        [&mut testbed.publisher, &mut testbed.custodian][side_index].deposits.set_metered(true);
        testbed.run_steps(10);
        testbed.add_file("b", 3);
        assert_eq!((count_bulk_messages(&mut testbed), testbed.sent_padding_count), (3, 0));
        assert!(!testbed.get_progress().is_padding);
    }
}

#[test]
fn padding_ends_with_the_deposit() {
    let [mut stopped, mut deleted] = [(); 2].map(|()| deposit_backlog());
    stopped.set_custodian(None).unwrap();
    let Node { deposits, disk, .. } = &mut deleted.custodian;
    deposits.custodian.delete_deposit(disk, KEY.to_id()).unwrap();
    for mut testbed in [stopped, deleted] {
        testbed.run_steps(10);
        assert_eq!(count_bulk_messages(&mut testbed), 0);
        assert!(!testbed.get_progress().is_padding);
    }
}
