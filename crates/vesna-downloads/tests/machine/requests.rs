use std::path::Path;

use vesna_downloads::{
    Action, DownloadFailure, DownloadState, MAX_UNFINISHED_COUNT, NewRequest, Presence,
    RequestError, SaveError,
};
use vesna_proto::StallReason;

use crate::harness::{Harness, SOURCE_NAME, create_hash, create_request};

#[test]
fn completion_that_only_the_storage_has_stored_ends_the_request() {
    for is_record_erased in [false, true] {
        let mut harness = Harness::new();
        let id = harness.start(create_request(1, "talk.mp3"));
        harness.commit_changes();
        harness.receive_file(1, 100);
        let path = harness.save_file();
        harness.database.completions.insert(id, (!is_record_erased).then(|| path.clone()));
        if is_record_erased {
            harness.records.remove(&path);
        }
        harness.restart_after_kill();
        harness.run_actions();
        assert!(harness.transfers.is_empty());
        assert_eq!(harness.downloads.list_downloads().len(), usize::from(!is_record_erased));
        harness.restart();
        assert!(harness.transfers.is_empty() && harness.database.completions.is_empty());
    }
}

#[test]
fn request_waits_a_day_for_a_holder_and_says_so() {
    let mut harness = Harness::new();
    let (id, hash) = (harness.start(create_request(1, "a.mp3")), create_hash(1));
    harness.transfers.get_mut(&hash).unwrap().stall = Some(StallReason::NotFound);
    harness.advance_clock(24 * 60 * 60);
    let download = harness.get(id);
    assert_eq!(
        (download.state, download.stall),
        (DownloadState::Running, Some(StallReason::NotFound))
    );

    harness.receive_file(1, 100);
    harness.save_file();
    assert_eq!(harness.get_state(id), DownloadState::Completed);
}

#[test]
fn chosen_name_outlives_a_restart_and_the_source() {
    let mut harness = Harness::new();
    let id = harness.start(create_hash(1).into());
    assert_eq!(harness.start(create_request(1, "chosen.mp3")), id);
    harness.restart();
    harness.receive_file(1, 100);
    assert_eq!(harness.save_file(), Path::new("/downloads/chosen.mp3"));

    assert_eq!(harness.start(create_hash(1).into()), id);
}

#[test]
fn hash_and_output_path_identify_a_request_whatever_name_a_holder_gives() {
    let mut harness = Harness::new();
    let id = harness.download_file(1, "a.mp3");
    assert_eq!(harness.start(create_request(1, "another.mp3")), id);
    harness.receive_file(1, 100);
    assert_eq!(harness.save_file(), Path::new("/downloads/a.mp3"));

    let elsewhere = NewRequest { output_path: Some("/usb/".into()), ..create_request(1, "a.mp3") };
    assert_ne!(harness.start(elsewhere), id);
}

#[test]
fn change_of_one_request_stores_one_row() {
    let mut harness = Harness::new();
    let ids = Vec::from_iter((0..100).map(|number| harness.start(create_request(number, "a.mp3"))));
    harness.commit_changes();
    harness.downloads.pause_requests(harness.now, &ids[7..8]).unwrap();
    assert!(harness.downloads.take_changes().rows.iter().map(|(id, _)| id).eq(&ids[7..8]));
}

#[test]
fn request_on_an_absent_disk_stays_listed_however_much_time_passes() {
    let mut harness = Harness::new();
    let id = harness.download_file(1, "a.mp3");
    harness.set_presence(id, Presence::DiskAbsent);
    harness.advance_clock(1000 * 24 * 60 * 60);
    harness.restart();
    assert_eq!(harness.get(id).presence, Some(Presence::DiskAbsent));
}

#[test]
fn name_from_the_source_is_stored_before_the_file_is_saved() {
    let mut harness = Harness::new();
    for (number, request, expected) in [
        (1, create_hash(1).into(), (SOURCE_NAME, true)),
        (2, create_request(2, "a.mp3"), ("a.mp3", false)),
    ] {
        harness.start(request);
        harness.receive_file(number, 100);
        let (target, _, needs_stored_request) = harness.take_publication();
        assert_eq!((target.name.as_str(), needs_stored_request), expected);
    }
}

#[test]
fn full_disk_is_waited_for() {
    let mut harness = Harness::new();
    let id = harness.start(create_request(1, "a.mp3"));
    harness.receive_file(1, 100);
    for _ in 0..100 {
        harness.take_publication();
        harness.downloads.handle_published(harness.now, id, Err(SaveError::DiskFull));
        assert_eq!(harness.get(id).stall, Some(StallReason::DiskFull));
        harness.advance_clock(10);
    }
    harness.save_file();
    assert_eq!(harness.get_state(id), DownloadState::Completed);
    assert_eq!(harness.pending, [Action::DiscardPartial(create_hash(1))]);
}

#[test]
fn data_that_keeps_changing_on_disk_fails_the_request() {
    let mut harness = Harness::new();
    let id = harness.start(create_request(1, "a.mp3"));
    for _ in 0..4 {
        harness.receive_file(1, 100);
        harness.take_publication();
        harness.downloads.handle_published(harness.now, id, Err(SaveError::Corrupt));
        harness.run_actions();
    }
    assert_eq!(harness.get(id).failure, Some(DownloadFailure::UnstableDisk.into()));
}

#[test]
fn batch_beyond_the_limit_adds_nothing() {
    let mut harness = Harness::new();
    let requests = (0..=MAX_UNFINISHED_COUNT).map(|number| create_hash(number).into()).collect();
    let expected = RequestError::TooManyDownloads { max_count: MAX_UNFINISHED_COUNT };
    assert_eq!(harness.downloads.start_requests(harness.now, requests), Err(expected));
    assert_eq!(harness.downloads.list_downloads(), []);
}

#[test]
fn idle_machine_has_no_timer() {
    let mut harness = Harness::new();
    harness.download_file(1, "a.mp3");
    harness.advance_clock(1);
    assert_eq!(harness.downloads.poll_timeout(), None);
}

#[test]
fn repeating_a_waiting_request_searches_again() {
    let mut harness = Harness::new();
    let id = harness.start(create_request(1, "a.mp3"));
    harness.transfers.get_mut(&create_hash(1)).unwrap().stall = Some(StallReason::NotFound);
    harness.advance_clock(30);
    assert_eq!(harness.start(create_hash(1).into()), id);
    assert_eq!(harness.get(id).stall, Some(StallReason::Searching));
}

#[test]
fn idle_transfers_of_a_long_list_are_polled_rarely_and_advancing_ones_every_second() {
    let mut harness = Harness::new();
    let requests = Vec::from_iter((0..10_000).map(|number| create_hash(number).into()));
    let ids = harness.downloads.start_requests(harness.now, requests).unwrap();
    harness.run_actions();
    let set_stall = |harness: &mut Harness, stall| {
        harness.transfers.values_mut().for_each(|status| status.stall = Some(stall));
    };
    let mut stale_count = 0;
    for second in 1..=60 {
        let stall = [StallReason::Queued, StallReason::NotFound][second / 10 % 2];
        set_stall(&mut harness, stall);
        harness.transfers.get_mut(&create_hash(0)).unwrap().verified_bytes += 1;
        harness.advance_clock(1);
        assert_eq!(harness.get(ids[0]).verified_bytes, second as u64);
        if harness.get(ids[1]).stall != Some(stall) {
            assert!(second >= 30 && second % 10 < 5, "a stale status after {second} s");
            stale_count += 1;
        }
    }
    assert!(stale_count > 0);
}
