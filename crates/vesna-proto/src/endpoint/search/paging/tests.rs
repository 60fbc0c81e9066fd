use std::ops::Range;

use super::*;
use crate::wire::hit::FILE_TAG_COUNT;

/// Runs a round with one hit for each of `files`, whose tags are `tag_step` 4,096ths of all tags apart.
fn run_round(paging: &mut Paging, files: Range<u8>, tag_step: u32, flags: HitFlags) -> SearchState {
    paging.start_round(Time::ZERO, 1);
    record_hits(paging, files, tag_step, flags);
    paging.end_round(false)
}

fn record_hits(paging: &mut Paging, files: Range<u8>, tag_step: u32, flags: HitFlags) {
    for (index, file) in (1..).zip(files) {
        let tag = index * tag_step % 4096 * (FILE_TAG_COUNT / 4096);
        paging.record_hit(Time::ZERO, (1, tag), ContentHash([file; 32]), flags);
    }
}

/// Starts the next round, and returns its share, or `None` if it is a check.
fn start_page(paging: &mut Paging) -> Option<f64> {
    let extension = paging.encode_request(&[7; 32]).unwrap();
    paging.start_round(Time::ZERO, 1);
    let request = PageRequest::decode(&extension, &[7; 32]).unwrap();
    (!request.is_check).then_some(request.share)
}

#[test]
fn sample_with_only_low_tags_or_many_common_hits_is_broad() {
    let flags = HitFlags { has_more: true, ..HitFlags::default() };
    let common_flags = HitFlags { is_common: true, ..flags };
    for (files, tag_step, flags, expected) in [
        (0..20, 200, flags, SearchState::Paging),
        (0..20, 2, flags, SearchState::Incomplete),
        (0..9, 400, common_flags, SearchState::Paging),
        (0..20, 200, common_flags, SearchState::Incomplete),
    ] {
        assert_eq!(run_round(&mut Paging::new(2), files, tag_step, flags), expected);
    }
}

#[test]
fn one_common_word_is_broad_however_few_of_its_hits_arrive() {
    let flags = HitFlags { has_more: true, ..HitFlags::default() };
    assert_eq!(run_round(&mut Paging::new(1), 0..1, 1, flags), SearchState::Paging);
    let flags = HitFlags { is_common: true, ..flags };
    assert_eq!(run_round(&mut Paging::new(1), 0..1, 1, flags), SearchState::Incomplete);
}

#[test]
fn only_the_first_page_asks_again_for_the_files_of_holders_with_few_matches() {
    let (mut paging, flags) = (Paging::new(2), HitFlags::default());
    let (hash, public_key) = (ContentHash([200; 32]), [7; 32]);
    paging.record_hit(Time::ZERO, (1, 0), hash, flags);
    run_round(&mut paging, 0..1, 63, HitFlags { has_more: true, ..flags });
    for expected in [false, true] {
        let extension = paging.encode_request(&public_key).unwrap();
        assert_eq!(PageRequest::decode(&extension, &public_key).unwrap().excludes(&hash), expected);
        run_round(&mut paging, 1..20, 1, flags);
    }
}

#[test]
#[should_panic(expected = "known issue: no other name is requested for a file of an earlier page")]
fn known_issue_file_of_an_earlier_page_gets_no_second_name() {
    let (mut paging, flags, public_key) = (Paging::new(2), HitFlags::default(), [7; 32]);
    run_round(&mut paging, 0..2, 2000, HitFlags { has_more: true, ..flags });
    run_round(&mut paging, 2..20, 1, flags);
    let extension = paging.encode_request(&public_key).unwrap();
    assert!(
        !PageRequest::decode(&extension, &public_key).unwrap().excludes(&ContentHash([5; 32])),
        "known issue: no other name is requested for a file of an earlier page"
    );
}

#[test]
fn many_holders_of_the_same_files_need_not_all_confirm() {
    for (file_count, end_count, expected) in [
        (100, 15, SearchState::Incomplete),
        (100, 16, SearchState::Complete),
        // These holders could each have 9 files of their own.
        (200, 22, SearchState::Incomplete),
    ] {
        let (paging, flags) = (&mut Paging::new(2), HitFlags::default());
        run_round(paging, 0..40, 100, HitFlags { has_more: true, ..flags });
        run_round(paging, 0..file_count, 1, flags);
        let end_flags = HitFlags { is_end: true, ..flags };
        run_round(paging, 0..40, 1, end_flags);
        assert_eq!(run_round(paging, 0..end_count, 1, end_flags), SearchState::Paging);
        assert_eq!(run_round(paging, 0..end_count, 1, end_flags), expected);
    }
}

#[test]
fn search_that_forged_hits_have_stopped_can_be_continued() {
    let flags = HitFlags { has_more: true, ..HitFlags::default() };
    assert_eq!(run_round(&mut Paging::new(2), 0..1, 63, flags), SearchState::Paging);
    // One true hit, and 65 forged ones.
    let paging = &mut Paging::new(2);
    assert_eq!(run_round(paging, 0..66, 62, flags), SearchState::Incomplete);
    assert!(paging.renew_allowances() && paging.encode_request(&[7; 32]).is_some());
    assert_eq!(run_round(paging, 66..90, 1, HitFlags::default()), SearchState::Paging);
}

#[test]
fn sample_is_complete_only_after_a_check_that_returns_its_probes_and_nothing_else() {
    for (check_files, expected) in
        [(0..3, SearchState::Complete), (0..2, SearchState::Paging), (0..4, SearchState::Paging)]
    {
        let (paging, flags) = (&mut Paging::new(2), HitFlags::default());
        assert_eq!(run_round(paging, 0..3, 1, flags), SearchState::Confirming);
        assert_eq!(start_page(paging), None);
        record_hits(paging, check_files, 1, flags);
        assert_eq!(paging.end_round(false), expected);
    }
}

const MORE: HitFlags =
    HitFlags { has_more: true, is_common: false, is_end: false, is_throttled: false };
const END: HitFlags = HitFlags { has_more: false, is_end: true, ..MORE };

#[test]
fn lost_hits_never_raise_the_share() {
    // 40 holders send 200 hits and 40 end hits, of which one in `divisor` arrives.
    let shares = [1, 2, 4, 20, 250].map(|divisor| {
        let paging = &mut Paging::new(2);
        run_round(paging, 0..40, 100, MORE);
        assert!((start_page(paging).unwrap() - 0.05).abs() < 0.001);
        record_hits(paging, 40..40 + 200 / divisor, 1, HitFlags::default());
        record_hits(paging, 0..40 / divisor, 1, END);
        assert_eq!(paging.end_round(false), SearchState::Paging);
        start_page(paging).unwrap()
    });
    assert!(
        shares[0] > 0.14 && shares.iter().all(|&share| share <= shares[0] + 0.001),
        "{shares:?}"
    );
}

#[test]
fn sample_without_a_holder_of_many_matches_is_checked_without_their_pages() {
    let paging = &mut Paging::new(2);
    assert_eq!(run_round(paging, 0..30, 1, HitFlags::default()), SearchState::Paging);
    assert_eq!(start_page(paging), None);
    record_hits(paging, 30..40, 400, MORE);
    assert_eq!(paging.end_round(false), SearchState::Paging);
    assert_eq!(start_page(paging), Some(0.2));
}

#[test]
fn busy_network_gets_pages_only_for_a_series_or_on_request() {
    for (holder_count, other_count, page_count, expected_round_count) in
        [(9, 0, 60, 2), (17, 0, 60, 0), (2, 50, 60, 0), (9, 0, 120, 1)]
    {
        let paging = &mut Paging::new(2);
        paging.start_round(Time::ZERO, 1);
        record_hits(paging, 0..holder_count, 230, MORE);
        record_hits(paging, 20..20 + other_count, 1, HitFlags::default());
        let mut round_count = 0;
        while round_count < 2 && paging.end_round(true) == SearchState::Paging {
            start_page(paging);
            record_hits(paging, 100..100 + page_count, 1, HitFlags::default());
            record_hits(paging, 0..holder_count, 1, END);
            round_count += 1;
        }
        assert_eq!(round_count, expected_round_count, "{holder_count} holders");
        assert!(paging.renew_allowances());
        start_page(paging);
        record_hits(paging, 100..250, 1, HitFlags::default());
        assert_eq!(paging.end_round(true), SearchState::Paging);
    }
}

#[test]
#[should_panic(expected = "known issue: forged hits end a search before its first page")]
fn known_issue_forged_claims_of_more_matches_prevent_paging() {
    let flags = HitFlags { has_more: true, ..HitFlags::default() };
    assert_eq!(run_round(&mut Paging::new(2), 0..1, 63, flags), SearchState::Paging);
    // One true hit, and 65 forged ones.
    let state = run_round(&mut Paging::new(2), 0..66, 62, flags);
    assert_eq!(
        state,
        SearchState::Paging,
        "known issue: forged hits end a search before its first page"
    );
}
