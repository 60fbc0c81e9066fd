//! Downloads that wait, break, or get forged hits.

use std::time::Duration;

use super::testbed::{LINK, Testbed};
use crate::endpoint::transfer::Owner;
use crate::endpoint::transfer::Source;
use crate::tree::count_chunks;
use crate::wire::{Kind, Marks, RouteError};
use crate::{
    BreakReason, CHUNK_LEN, ChunkSet, ContentHash, DownloadError, Event, FileInfo, ListEntry,
    MAX_FILE_SIZE, Resume, StallReason,
};

fn create_hash(index: u16) -> ContentHash {
    ContentHash(blake3::hash(&index.to_be_bytes()).into())
}

fn list_errors(testbed: &Testbed) -> Vec<DownloadError> {
    let get_error = |event: &Event| match *event {
        Event::DownloadUnavailable { error, .. } => Some(error),
        _ => None,
    };
    testbed.downloader.resources.events.iter().filter_map(get_error).collect()
}

fn list_breaks<'a>(events: impl IntoIterator<Item = &'a Event>) -> Vec<BreakReason> {
    let get_reason = |event: &Event| match *event {
        Event::CircuitBroken { reason, .. } => Some(reason),
        _ => None,
    };
    events.into_iter().filter_map(get_reason).collect()
}

fn add_source(testbed: &mut Testbed, file: &FileInfo, spare_rate: f64) {
    let source = testbed.create_source(file, spare_rate);
    testbed.downloads.add_source(source);
}

/// Starts a download that takes minutes.
fn start_slow_download(testbed: &mut Testbed) -> FileInfo {
    let file = testbed.share_file(1, 2000 * CHUNK_LEN);
    testbed.is_delivered = |cell| cell.kind != Kind::Data || cell.counter % 3 != 1;
    add_source(testbed, &file, 1e5);
    testbed.start_download(file.hash);
    testbed.wait_until(20.0, |testbed| {
        testbed.downloads.get_status((Owner::User, file.hash)).unwrap().verified_bytes > 0
    });
    file
}

#[test]
fn download_reports_a_missing_holder_once_and_goes_on_when_one_appears() {
    let mut testbed = Testbed::new(1);
    let file = testbed.share_file(1, 100_000);
    testbed.start_download(file.hash);
    let waited_s = testbed.wait_until(26.0, |testbed| !list_errors(testbed).is_empty());
    assert!(waited_s >= 24.0, "{waited_s} s");
    testbed.run_for(250.0);
    assert_eq!(list_errors(&testbed), [DownloadError::NotFound]);
    assert_eq!(
        testbed.downloads.get_status((Owner::User, file.hash)).unwrap().stall,
        Some(StallReason::NotFound)
    );

    let locator_count = testbed.locators.len();
    testbed.wait_until(10.5, |testbed| testbed.locators.len() > locator_count);
    add_source(&mut testbed, &file, 1e6);
    testbed.wait_until(5.0, |testbed| testbed.is_verified(file.hash));
}

#[test]
fn holder_that_stops_after_its_hit_is_reported_as_missing_while_its_route_is_retried() {
    let mut testbed = Testbed::new(1);
    let file = testbed.share_file(1, 100_000);
    testbed.is_delivered = |_| false;
    add_source(&mut testbed, &file, 1e6);
    testbed.start_download(file.hash);
    testbed.wait_until(45.0, |testbed| {
        testbed.downloads.get_status((Owner::User, file.hash)).unwrap().stall
            == Some(StallReason::NotFound)
    });
    testbed.is_delivered = |_| true;
    testbed.wait_until(30.0, |testbed| testbed.is_verified(file.hash));
}

/// Starts a download whose only route drops all cells.
fn start_silent_download() -> (Testbed, crate::ContentHash) {
    let mut testbed = Testbed::new(1);
    let file = testbed.share_file(1, 100_000);
    testbed.is_delivered = |_| false;
    add_source(&mut testbed, &file, 1e6);
    testbed.start_download(file.hash);
    (testbed, file.hash)
}

fn is_not_found(testbed: &Testbed, hash: crate::ContentHash) -> bool {
    let status = testbed.downloads.get_status((Owner::User, hash));
    status.is_some_and(|status| status.stall == Some(StallReason::NotFound))
}

#[test]
fn silence_before_a_break_counts_toward_the_answer_timeout() {
    let (mut testbed, hash) = start_silent_download();
    let waited_s = testbed.wait_until(26.0, |testbed| is_not_found(testbed, hash));
    assert!(waited_s >= 24.0, "{waited_s} s");
}

#[test]
fn route_that_is_silent_for_15_s_is_not_reported_as_missing() {
    let (mut testbed, hash) = start_silent_download();
    testbed.run_for(15.0);
    testbed.is_delivered = |_| true;
    testbed.wait_until(30.0, |testbed| {
        assert!(!is_not_found(testbed, hash));
        testbed.is_verified(hash)
    });
}

#[test]
fn congested_route_is_reported_as_missing_only_after_three_locators() {
    let (mut testbed, hash) = start_silent_download();
    testbed.wait_until(20.0, |testbed| testbed.locators.len() == 1);
    testbed.refusal = Some(BreakReason::Congested);
    testbed.wait_until(200.0, |testbed| is_not_found(testbed, hash));
    assert!(list_breaks(&testbed.downloader.resources.events).contains(&BreakReason::Congested));
    assert_eq!(testbed.locators.len(), 3);
}

#[test]
fn circuit_that_passes_only_keepalives_breaks_at_both_ends_within_15_s() {
    for seed in 1..=8 {
        let mut testbed = Testbed::new(seed);
        let key = (Owner::User, start_slow_download(&mut testbed).hash);
        let get_stall = |testbed: &Testbed| testbed.downloads.get_status(key).unwrap().stall;
        testbed.run_for(0.4 * seed as f64);
        testbed.is_delivered = |cell| cell.kind != Kind::Data;
        testbed.run_for(15.0);
        assert_eq!(get_stall(&testbed), Some(StallReason::Broken(BreakReason::Congested)));
        for node in [&testbed.downloader, &testbed.holder] {
            assert_eq!(list_breaks(&node.resources.events), [BreakReason::Congested]);
        }
        testbed.is_delivered = |_| true;
        testbed.wait_until(15.0, |testbed| get_stall(testbed).is_none());
    }
}

#[test]
fn break_of_a_starved_circuit_does_not_postpone_the_report_of_congestion() {
    for starved_s in [4.0, 9.0, 13.0, 18.0, 22.0] {
        let mut testbed = Testbed::new(1);
        let key = (Owner::User, start_slow_download(&mut testbed).hash);
        let get_stall = |testbed: &Testbed| testbed.downloads.get_status(key).unwrap().stall;
        let get_breaks = |testbed: &Testbed| list_breaks(&testbed.downloader.resources.events);
        testbed.is_delivered = |cell| cell.kind != Kind::Data;
        testbed.run_for(starved_s);
        testbed.refusal = Some(BreakReason::LinkDown);
        let mut elapsed_s =
            starved_s + testbed.wait_until(6.0, |testbed| !get_breaks(testbed).is_empty());
        testbed.refusal = None;
        elapsed_s += testbed.wait_until(30.0, |testbed| {
            assert!(get_stall(testbed).is_some(), "the status shows no reason");
            get_breaks(testbed).contains(&BreakReason::Congested)
        });
        assert!(elapsed_s < 30.0, "{elapsed_s} s with a break after {starved_s} s");
    }
}

#[test]
fn route_that_follows_a_starved_circuit_has_time_for_its_first_chunk() {
    for starved_s in [4.0, 9.0] {
        let mut testbed = Testbed::new(1);
        let key = (Owner::User, start_slow_download(&mut testbed).hash);
        let count_breaks =
            |testbed: &Testbed| list_breaks(&testbed.downloader.resources.events).len();
        testbed.is_delivered = |cell| cell.kind != Kind::Data;
        testbed.run_for(starved_s);
        testbed.refusal = Some(BreakReason::LinkDown);
        testbed.wait_until(6.0, |testbed| count_breaks(testbed) > 0);
        testbed.refusal = None;
        let break_count = count_breaks(&testbed);
        testbed.run_for(6.0);
        testbed.is_delivered = |_| true;
        testbed
            .wait_until(8.0, |testbed| testbed.downloads.get_status(key).unwrap().stall.is_none());
        assert_eq!(count_breaks(&testbed), break_count);
    }
}

/// Returns the seconds between the locators of `download_count` downloads in their third hour.
fn list_locator_intervals(download_count: u16, locator_rate: f64) -> Vec<f64> {
    let mut testbed = Testbed::new(1);
    testbed.downloader.locator_rate = locator_rate;
    (0..download_count).for_each(|index| testbed.start_download(create_hash(index)));
    testbed.run_for(7200.0);
    testbed.locators.drain(..testbed.locators.len() - 1);
    testbed.run_for(3600.0);
    let times = testbed.locators.iter().map(|&(sent_at, _)| sent_at);
    times.clone().zip(times.skip(1)).map(|(left, right)| (right - left).as_secs_f64()).collect()
}

#[test]
fn download_that_has_waited_for_hours_searches_every_3_minutes_at_the_peak() {
    let intervals = list_locator_intervals(1, 160.0);
    assert!(intervals.len() > 18 && intervals.iter().all(|&s| s < 190.0), "{intervals:?}");
}

#[test]
#[should_panic(expected = "known issue: each of 15 downloads")]
fn known_issue_many_waiting_downloads_find_a_returned_holder_late() {
    let locators_per_hour = list_locator_intervals(15, 160.0).len() / 15;
    assert!(locators_per_hour >= 12, "known issue: each of 15 downloads searches too rarely");
}

#[test]
fn waiting_downloads_share_their_locators_and_yield_to_an_overload() {
    let shared_count = list_locator_intervals(10, 160.0).len();
    assert!((20..=45).contains(&shared_count), "{shared_count} locators an hour");
    let overloaded_count = list_locator_intervals(1, 320.0).len();
    assert!(overloaded_count <= 4, "{overloaded_count} locators an hour");
}

#[test]
fn returned_holder_of_one_member_makes_only_the_rest_of_its_collection_search() {
    let mut testbed = Testbed::new(1);
    testbed.downloader.locator_rate = 160.0;
    let files = Vec::from_iter((0..120).map(|id| testbed.share_file(id, 1000)));
    let (members, others) = files.split_at(100);
    for (index, file) in files.iter().enumerate() {
        testbed.start_download(file.hash);
        let entry =
            ListEntry { list: create_hash(index as u16 / 100), size: 1000, directory: None };
        testbed.downloads.join_list(testbed.now(), (Owner::User, file.hash), &entry);
    }
    testbed.run_for(7200.0);
    testbed.locators.clear();
    let (returned_at, mut other_locator_count) = (testbed.now(), 0);
    while !members.iter().all(|file| testbed.is_verified(file.hash)) {
        assert!(testbed.now() - returned_at < Duration::from_secs(400), "some members still wait");
        testbed.run_for(1.0);
        for (_, hash) in std::mem::take(&mut testbed.locators) {
            match members.iter().find(|file| file.hash == hash) {
                Some(file) => add_source(&mut testbed, file, 1e6),
                None => other_locator_count += 1,
            }
        }
    }
    assert!(other_locator_count < others.len() / 2, "{other_locator_count} other locators");
}

#[test]
fn returned_holder_of_one_episode_makes_only_the_rest_of_its_series_search() {
    let mut testbed = Testbed::new(1);
    testbed.downloader.locator_rate = 160.0;
    testbed.is_delivered = |_| false;
    // The others are from the same directory in other searches, or from no directory.
    let origins = [(1, "1991"); 15].into_iter().chain((2..12).map(|search| (search, "1991")));
    let mut files = Vec::new();
    for (id, (search, directory)) in (0..).zip(origins.chain([(1, ""); 10])) {
        let file = FileInfo { directory: directory.into(), ..testbed.share_file(id, 1000) };
        let source = testbed.create_source(&file, 1e6).with_search(Some(crate::SearchId(search)));
        testbed.downloads.add_source(source);
        testbed.start_download(file.hash);
        files.push(file);
    }
    let (episodes, others) = files.split_at(15);
    testbed.run_for(7200.0);
    testbed.locators.clear();
    testbed.is_delivered = |_| true;
    let (mut found_at, mut other_locator_count) = (None, 0);
    while !episodes.iter().all(|file| testbed.is_verified(file.hash)) {
        let delay = found_at.map_or(Duration::ZERO, |found_at| testbed.now() - found_at);
        assert!(delay < Duration::from_secs(130), "some episodes still wait");
        testbed.run_for(1.0);
        for (sent_at, hash) in std::mem::take(&mut testbed.locators) {
            match episodes.iter().find(|file| file.hash == hash) {
                Some(file) => {
                    add_source(&mut testbed, file, 1e6);
                    found_at.get_or_insert(sent_at);
                }
                None => other_locator_count += usize::from(found_at.is_some()),
            }
        }
    }
    assert!(other_locator_count < others.len() / 4, "{other_locator_count} other locators");
}

#[test]
fn holder_whose_keepalives_arrive_is_no_longer_reported_as_missing() {
    let (mut testbed, hash) = start_silent_download();
    testbed.wait_until(26.0, |testbed| is_not_found(testbed, hash));
    testbed.is_delivered = |cell| cell.kind != Kind::Data;
    testbed.wait_until(10.0, |testbed| !is_not_found(testbed, hash));
}

#[test]
fn absent_batch_is_reported_in_time_beside_other_downloads() {
    let mut testbed = Testbed::new(1);
    let hashes = Vec::from_iter((0..400u32).map(|id| ContentHash::from_content(&id.to_be_bytes())));
    hashes.iter().for_each(|&hash| testbed.start_download(hash));
    testbed.run_for(1.0);
    for id in 0..12 {
        let file = testbed.share_file(id, 1000);
        testbed.start_download(file.hash);
        testbed.wait_until(2.0, |testbed| testbed.locators.iter().any(|sent| sent.1 == file.hash));
        add_source(&mut testbed, &file, 1e6);
        testbed.run_for(4.0);
        assert!(testbed.is_verified(file.hash));
    }
    assert!(hashes.iter().all(|&hash| is_not_found(&testbed, hash)), "absent files still wait");
}

#[test]
fn new_download_searches_at_once_beside_300_waiting_ones() {
    for waited_s in [0.0, 120.0] {
        let mut testbed = Testbed::new(2);
        for index in 0..300 {
            let resume = Resume { size: 100_000, verified: ChunkSet::new(count_chunks(100_000)) };
            let context = &mut testbed.downloader.borrow_context();
            testbed.downloads.start(context, (Owner::User, create_hash(index)), Some(resume));
        }
        testbed.run_for(0.5 + waited_s);
        assert!(testbed.locators.len() <= 320 + 4 * waited_s as usize);
        let hash = create_hash(300);
        testbed.start_download(hash);
        testbed.wait_until(0.6, |testbed| testbed.locators.iter().any(|&(_, other)| other == hash));
    }
}

#[test]
fn hits_for_thousands_of_files_serve_their_downloads_without_a_locator() {
    let mut testbed = Testbed::new(3);
    let files: Vec<_> = (0..4000).map(|id| testbed.share_file(id, 8)).collect();
    files.iter().for_each(|file| add_source(&mut testbed, file, 1e6));
    files.iter().for_each(|file| testbed.start_download(file.hash));
    testbed.wait_until(60.0, |testbed| {
        files.iter().all(|file| testbed.downloads.get_status((Owner::User, file.hash)).is_none())
    });
    assert_eq!(testbed.locators, []);
}

#[test]
fn new_link_starts_a_locator_at_once() {
    let mut testbed = Testbed::new(4);
    testbed.start_download(create_hash(0));
    testbed.run_for(1.0);
    testbed.downloads.handle_link_up(testbed.now());
    testbed.run_for(0.5);
    assert_eq!(testbed.locators.len(), 2);
}

#[test]
fn own_link_that_goes_down_breaks_the_circuit_and_starts_a_locator_at_once() {
    let mut testbed = Testbed::new(5);
    start_slow_download(&mut testbed);
    testbed.locators.clear();
    let other_link = crate::LinkId::from_bytes([2; 6]);
    testbed.downloader.resources.scheduler.add_link(other_link, 0);
    testbed.downloader.resources.scheduler.remove_link(LINK);
    testbed.run_for(0.3);
    assert_eq!(list_breaks(&testbed.downloader.resources.events), [BreakReason::LinkDown]);
    assert_eq!(testbed.locators.len(), 1);
}

#[test]
fn end_that_missed_the_error_learns_the_reason_from_the_other() {
    for is_error_at_source in [false, true] {
        let mut testbed = Testbed::new(6);
        testbed.is_recording = true;
        start_slow_download(&mut testbed);
        testbed.is_delivered = |_| false;
        testbed.run_for(3.5);
        let cell = testbed.replies.last().unwrap().clone();
        let mut error: RouteError = cell.into_error(BreakReason::Congested);
        if is_error_at_source {
            testbed
                .uploads
                .handle_error(&mut testbed.holder.borrow_context(), None, &error)
                .unwrap();
        } else {
            let context = &mut testbed.downloader.borrow_context();
            let is_accepted = (1..1000).any(|counter| {
                error.counter = counter;
                testbed.downloads.handle_error(context, None, &error).is_ok()
            });
            assert!(is_accepted);
        }
        testbed.run_for(1.5);
        testbed.is_delivered = |_| true;
        testbed.run_for(15.0);
        assert_eq!(list_breaks(&testbed.downloader.resources.events), [BreakReason::Congested]);
        assert_eq!(list_breaks(&testbed.holder.resources.events), [BreakReason::Congested]);
    }
}

#[test]
fn renewed_token_reopens_a_circuit_after_the_hit_has_expired() {
    let mut testbed = Testbed::new(7);
    let file = testbed.share_file(1, 2000 * CHUNK_LEN);
    testbed.is_delivered = |cell| cell.kind != Kind::Data || cell.counter % 3 != 1;
    add_source(&mut testbed, &file, 1e5);
    testbed.run_for(600.0);
    testbed.start_download(file.hash);
    testbed.run_for(20.0);
    testbed.downloads.stop(&mut testbed.downloader.borrow_context(), (Owner::User, file.hash));
    testbed.run_for(120.0);
    testbed.start_download(file.hash);
    testbed.is_delivered = |_| true;
    testbed.wait_until(60.0, |testbed| testbed.is_verified(file.hash));
}

#[test]
fn hundreds_of_forged_hits_with_the_top_mark_do_not_block_a_download() {
    for (seed, size_offset) in (0..8).zip([0, 1 << 20].into_iter().cycle()) {
        let (mut testbed, mut forger) = (Testbed::new(seed), Testbed::new(100));
        let file = testbed.share_file(1, 64 * CHUNK_LEN);
        let claim = FileInfo { size: file.size + size_offset, ..file.clone() };
        testbed.start_download(file.hash);
        let repeated = forger.create_source(&claim, 1e9);
        for index in 0..2000 {
            let source =
                if index < 300 { forger.create_source(&claim, 1e9) } else { repeated.clone() };
            testbed.downloads.add_source(source);
            testbed.run_for(if index == 0 { 0.1 } else { 0.0 });
        }
        add_source(&mut testbed, &file, 2e5);
        testbed.wait_until(25.0, |testbed| testbed.is_verified(file.hash));
    }
}

#[test]
fn hits_with_low_marks_are_tried_few_at_a_time_but_do_not_block_a_download() {
    let (mut testbed, mut forger) = (Testbed::new(1), Testbed::new(100));
    let file = testbed.share_file(1, 8 * CHUNK_LEN);
    testbed.start_download(file.hash);
    (0..300).for_each(|_| testbed.downloads.add_source(forger.create_source(&file, 5e4)));
    testbed.run_for(9.0);
    let circuit_count = testbed.downloads.count_circuits(Owner::User);
    assert!((5..=20).contains(&circuit_count), "{circuit_count}");
    add_source(&mut testbed, &file, 5e4);
    testbed.wait_until(90.0, |testbed| testbed.is_verified(file.hash));
}

#[test]
fn source_that_delivered_nothing_cannot_report_a_resumed_download_as_corrupt() {
    let mut testbed = Testbed::new(8);
    let file = testbed.share_file(1, 100_000);
    testbed.holder.resources.storage.files.get_mut(&file.hash).unwrap().1.fill(0xff);
    let resume = Resume { size: file.size, verified: ChunkSet::new(count_chunks(file.size)) };
    testbed.downloads.start(
        &mut testbed.downloader.borrow_context(),
        (Owner::User, file.hash),
        Some(resume),
    );
    add_source(&mut testbed, &file, 1e6);
    testbed.run_for(60.0);
    assert_eq!(list_breaks(&testbed.downloader.resources.events), [BreakReason::CorruptData]);
    assert_eq!(list_errors(&testbed), [DownloadError::NotFound]);
}

#[test]
fn chunks_that_overtake_the_proof_of_the_size_are_not_requested_again() {
    let mut testbed = Testbed::new(9);
    let file = testbed.share_file(1, 8 * CHUNK_LEN);
    testbed.is_recording = true;
    testbed.is_delivered = |cell| (cell.kind, cell.counter) != (Kind::Data, 1);
    add_source(&mut testbed, &file, 1e9);
    testbed.start_download(file.hash);
    testbed.wait_until(10.0, |testbed| testbed.is_verified(file.hash));
    assert_eq!(testbed.replies.iter().filter(|cell| cell.kind == Kind::Data).count(), 9);
}

#[test]
fn last_chunks_that_are_dropped_are_requested_again_before_their_timeout() {
    let measure_duration_s = |is_delivered| {
        let mut testbed = Testbed::new(10);
        let file = testbed.share_file(1, 20 * CHUNK_LEN);
        testbed.is_delivered = is_delivered;
        add_source(&mut testbed, &file, 1e9);
        testbed.start_download(file.hash);
        testbed.wait_until(10.0, |testbed| testbed.is_verified(file.hash))
    };
    let lossless_s = measure_duration_s(|_| true);
    let lossy_s = measure_duration_s(|cell| cell.kind != Kind::Data || cell.counter != 20);
    assert!((0.5..1.8).contains(&(lossy_s - lossless_s)), "{lossy_s} s and {lossless_s} s");
}

#[test]
fn weight_that_relays_see_follows_the_bytes_received_and_not_the_size() {
    let list_weights = |chunk_count: usize| {
        let mut testbed = Testbed::new(11);
        let file = testbed.share_file(1, chunk_count * CHUNK_LEN);
        testbed.is_recording = true;
        add_source(&mut testbed, &file, 1e9);
        testbed.start_download(file.hash);
        testbed.wait_until(60.0, |testbed| testbed.is_verified(file.hash));
        let data_cells = testbed.replies.iter().filter(|cell| cell.kind == Kind::Data);
        data_cells.map(|cell| cell.marks.get_weight_class()).collect::<Vec<_>>()
    };
    let (short, long) = (list_weights(500), list_weights(4000));
    assert_eq!(short[..500], [0; 500]);
    assert_eq!(long[..500], [0; 500]);
    assert!(long.is_sorted() && long[3999] >= 2, "{}", long[3999]);
}

#[test]
fn forged_hits_with_many_huge_sizes_are_tried_four_at_a_time_and_after_a_small_one() {
    let (mut testbed, mut forger) = (Testbed::new(12), Testbed::new(100));
    let file = testbed.share_file(1, 64 * CHUNK_LEN);
    testbed.start_download(file.hash);
    for index in 0..500 {
        let claim = FileInfo { size: MAX_FILE_SIZE - index, ..file.clone() };
        testbed.downloads.add_source(forger.create_source(&claim, 1e9));
    }
    testbed.run_for(10.0);
    assert_eq!(testbed.downloads.count_circuits(Owner::User), 4);
    add_source(&mut testbed, &file, 2e5);
    testbed.wait_until(8.0, |testbed| testbed.is_verified(file.hash));
}

#[test]
fn background_download_has_the_lowest_weight_until_it_is_awaited() {
    let mut testbed = Testbed::new(13);
    let file = testbed.share_file(1, 300 * CHUNK_LEN);
    testbed.is_recording = true;
    add_source(&mut testbed, &file, 5e5);
    testbed.start_download(file.hash);
    testbed.downloads.set_background((Owner::User, file.hash), true);
    testbed.wait_until(20.0, |testbed| testbed.replies.len() > 50);
    testbed.downloads.set_background((Owner::User, file.hash), false);
    testbed.wait_until(60.0, |testbed| testbed.is_verified(file.hash));
    let data_cells = testbed.replies.iter().filter(|cell| cell.kind == Kind::Data);
    let classes = Vec::from_iter(data_cells.map(|cell| cell.marks.get_weight_class()));
    assert_eq!((classes[30], classes[299]), (crate::wire::Marks::new(0.0).get_weight_class(), 0));
}

#[test]
fn long_download_has_a_lower_weight_at_a_fast_source_but_not_at_a_slow_one() {
    for (uplink_mbit, expected_weight) in [(32.0, 0.25), (16.0, 0.5), (2.0, 1.0)] {
        let mut testbed = Testbed::new(13);
        testbed.holder.resources.scheduler.set_uplink_rate(uplink_mbit * crate::rate::MBIT);
        let file = testbed.share_file(1, 4096 * CHUNK_LEN);
        testbed.is_recording = true;
        add_source(&mut testbed, &file, 5e5);
        testbed.start_download(file.hash);
        testbed.wait_until(600.0, |testbed| testbed.is_verified(file.hash));
        let last_cell = testbed.replies.iter().rfind(|cell| cell.kind == Kind::Data).unwrap();
        assert_eq!(last_cell.marks.get_weight(), expected_weight, "{uplink_mbit} Mbit/s");
    }
}

#[test]
fn circuits_of_one_download_share_one_weight() {
    let mut testbed = Testbed::new(13);
    let file = testbed.share_file(1, 300 * CHUNK_LEN);
    testbed.is_recording = true;
    (0..2).for_each(|_| add_source(&mut testbed, &file, 5e5));
    testbed.start_download(file.hash);
    testbed.wait_until(20.0, |testbed| testbed.is_verified(file.hash));
    let data_cells = testbed.replies.iter().filter(|cell| cell.kind == Kind::Data);
    let weights: Vec<f64> = data_cells.map(|cell| cell.marks.get_weight()).collect();
    assert!(weights[200..].iter().all(|weight| (0.25..=0.5).contains(weight)), "{weights:?}");
}

#[test]
fn very_slow_download_searches_for_routes_although_locators_fill_the_networks_budget() {
    let mut testbed = Testbed::new(14);
    testbed.downloader.locator_rate = 1000.0;
    let file = testbed.share_file(1, 2000 * CHUNK_LEN);
    testbed.is_delivered = |cell| cell.kind != Kind::Data || cell.counter % 2 == 1;
    add_source(&mut testbed, &file, 3e4);
    testbed.start_download(file.hash);
    testbed.wait_until(20.0, |testbed| !testbed.locators.is_empty());
    assert_eq!(testbed.downloads.get_status((Owner::User, file.hash)).unwrap().stall, None);
}

/// Otherwise the sender of the error could time the true round trip to the downloader.
#[test]
fn locator_follows_an_error_after_the_virtual_hops() {
    let mut testbed = Testbed::new(11);
    testbed.is_recording = true;
    let file = testbed.share_file(1, 2000 * CHUNK_LEN);
    let (token, mut path) = testbed.issue_hit(&file.hash);
    path.hops.round_trip = Duration::from_secs(1);
    let source = Source::new(testbed.now(), file.clone(), token, path, Marks::new(1.0));
    testbed.downloads.add_source(source);
    testbed.start_download(file.hash);
    testbed.wait_until(5.0, |testbed| !testbed.replies.is_empty());
    testbed.is_delivered = |_| false;
    testbed.run_for(3.5);
    testbed.locators.clear();

    let mut error = testbed.replies[0].clone().into_error(BreakReason::InvalidRoute);
    let context = &mut testbed.downloader.borrow_context();
    let is_accepted = |counter| {
        error.counter = counter;
        testbed.downloads.handle_error(context, None, &error).is_ok()
    };
    assert!((1..100).any(is_accepted));
    let waited_s = testbed.wait_until(1.5, |testbed| !testbed.locators.is_empty());
    assert!(waited_s >= 1.0, "{waited_s} s");
}

/// Returns the seconds from the loss of all cells of a fast circuit to the next locator.
fn measure_locator_delay_s(marked_delay: Duration) -> f64 {
    let mut testbed = Testbed::new(11);
    testbed.downloader.locator_rate = 1000.0;
    let file = testbed.share_file(1, 4000 * CHUNK_LEN);
    let (token, mut path) = testbed.issue_hit(&file.hash);
    path.hops.round_trip = Duration::from_secs(1);
    let mut marks = Marks::new(1.0);
    marks.record_hop(1e6, Duration::ZERO);
    testbed.downloads.add_source(Source::new(testbed.now(), file.clone(), token, path, marks));
    testbed.start_download(file.hash);
    testbed.run_for(6.0);
    testbed.marked_delay = marked_delay;
    testbed.run_for(0.5);
    assert_eq!(testbed.locators, []);
    testbed.is_delivered = |_| false;
    testbed.wait_until(10.0, |testbed| !testbed.locators.is_empty())
}

/// Otherwise a relay could withhold cells, and time the true round trip to the downloader.
#[test]
fn locator_follows_a_stall_after_the_virtual_hops_whatever_queue_is_marked() {
    for delay_ms in [400, 600] {
        // The requests time out after 2.25 s, and the virtual hops take 1 s.
        let delay_s = measure_locator_delay_s(Duration::from_millis(delay_ms));
        assert!(delay_s >= 3.25, "{delay_s} s with a mark of {delay_ms} ms");
    }
}

#[test]
fn download_whose_hits_came_through_a_lost_entry_is_searching_and_not_queued() {
    let mut testbed = Testbed::new(15);
    let file = testbed.share_file(1, 100_000);
    add_source(&mut testbed, &file, 1e6);
    testbed.downloader.resources.scheduler.add_link(crate::LinkId::from_bytes([2; 6]), 0);
    testbed.downloader.resources.scheduler.remove_link(LINK);
    testbed.start_download(file.hash);
    testbed.run_for(1.0);
    let status = testbed.downloads.get_status((Owner::User, file.hash)).unwrap();
    assert_eq!((status.stall, testbed.locators.len()), (Some(StallReason::Searching), 1));
}

#[test]
fn new_link_gets_time_for_its_own_locators() {
    let (mut testbed, hash) = start_silent_download();
    let timeout_s = testbed.wait_until(45.0, |testbed| is_not_found(testbed, hash));
    let (mut testbed, hash) = start_silent_download();
    testbed.run_for(timeout_s - 1.0);
    testbed.downloads.handle_link_up(testbed.now());
    let waited_s = testbed.wait_until(45.0, |testbed| is_not_found(testbed, hash));
    assert!(waited_s >= 16.0, "{waited_s} s");
}

#[test]
fn reconnecting_entry_postpones_not_found_only_once() {
    let (mut testbed, hash) = start_silent_download();
    for _ in 0..8 {
        testbed.run_for(10.0);
        testbed.downloads.handle_link_up(testbed.now());
    }
    assert!(is_not_found(&testbed, hash));
}

#[test]
fn new_link_postpones_the_error_of_a_download_without_a_hit() {
    let mut testbed = Testbed::new(1);
    let file = testbed.share_file(1, 100_000);
    testbed.start_download(file.hash);
    testbed.run_for(19.0);
    testbed.downloads.handle_link_up(testbed.now());
    let waited_s = testbed.wait_until(40.0, |testbed| !list_errors(testbed).is_empty());
    assert!(waited_s >= 8.0, "{waited_s} s");
}

#[test]
fn locators_of_entries_that_connect_together_count_as_one() {
    let (mut testbed, hash) = (Testbed::new(1), create_hash(0));
    testbed.start_download(hash);
    for _ in 0..5 {
        testbed.run_for(1.0);
        testbed.downloads.handle_link_up(testbed.now());
    }
    let waited_s = testbed.wait_until(25.0, |testbed| is_not_found(testbed, hash));
    assert!(waited_s >= 16.0, "{waited_s} s");
}

#[test]
fn only_entry_that_returns_gets_time_for_its_locator() {
    for (outage_count, min_wait_s) in [(1, 16.0), (2, 7.5)] {
        let (mut testbed, hash) = (Testbed::new(1), create_hash(0));
        testbed.start_download(hash);
        for _ in 0..outage_count {
            testbed.run_for(17.5);
            testbed.downloader.resources.scheduler.remove_link(LINK);
            testbed.run_for(10.0);
            testbed.downloader.resources.scheduler.add_link(LINK, 0);
            testbed.downloads.handle_link_up(testbed.now());
        }
        let waited_s = testbed.wait_until(26.0, |testbed| is_not_found(testbed, hash));
        assert!(waited_s >= min_wait_s, "{waited_s} s after {outage_count} outages");
    }
}

#[test]
fn trials_beyond_the_circuit_limit_close_once_they_deliver() {
    let mut testbed = Testbed::new(1);
    let file = testbed.share_file(1, 4000 * CHUNK_LEN);
    (0..14).for_each(|_| add_source(&mut testbed, &file, 1e6));
    testbed.is_delivered = |cell| cell.kind != Kind::Data;
    testbed.start_download(file.hash);
    testbed.wait_until(10.0, |testbed| testbed.downloads.count_circuits(Owner::User) == 14);
    testbed.is_delivered = |_| true;
    let mut counts = Vec::new();
    while let Some(status) = testbed.downloads.get_status((Owner::User, file.hash)) {
        counts.push(status.circuit_count);
        assert!(counts.len() < 240, "{counts:?}");
        testbed.run_for(0.25);
    }
    assert_eq!(counts.iter().max(), Some(&8), "{counts:?}");
    assert_eq!(list_breaks(&testbed.downloader.resources.events), []);
}

#[test]
fn entry_that_restarts_every_few_seconds_postpones_not_found_for_a_bounded_time() {
    for online_s in [2.0, 6.0, 7.5] {
        let (mut testbed, hash) = (Testbed::new(1), create_hash(0));
        testbed.start_download(hash);
        let mut waited_s = 0.0;
        while list_errors(&testbed).is_empty() {
            assert!(waited_s < 80.0, "no error with an entry that stays for {online_s} s");
            testbed.downloader.resources.scheduler.remove_link(LINK);
            testbed.run_for(1.0);
            testbed.downloader.resources.scheduler.add_link(LINK, 0);
            testbed.downloads.handle_link_up(testbed.now());
            testbed.run_for(online_s);
            waited_s += 1.0 + online_s;
        }
        assert!(waited_s >= 24.0, "{waited_s} s with an entry that stays for {online_s} s");
    }
}
