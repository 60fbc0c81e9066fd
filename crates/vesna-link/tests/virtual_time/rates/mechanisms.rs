//! One test for each special case of the rate controllers, which fails without that case.

use std::ops::RangeInclusive;

use super::experiments::*;
use crate::network::Line;

const SEED_COUNT: u64 = 5;

/// Checks the median over the seeds of each `(column, expected)` of `experiment`.
#[track_caller]
fn assert_medians(experiment: impl Fn(u64) -> Vec<f64>, bounds: &[(usize, RangeInclusive<f64>)]) {
    let runs: Vec<_> = (0..SEED_COUNT).map(experiment).collect();
    for (column, expected) in bounds {
        let mut values: Vec<_> = runs.iter().map(|run| run[*column]).collect();
        assert!(expected.contains(&get_quantile(&mut values, 0.5)), "column {column}: {values:?}");
    }
}

#[test]
fn jitter_is_not_taken_for_a_queue() {
    assert_medians(|seed| measure_wander(seed, Line::FAST_MOBILE), &[(4, 65.0..=105.0)]);
}

#[test]
fn random_loss_is_not_taken_for_overflow() {
    assert_medians(|seed| measure_random_loss(seed, Line::FIBER), &[(0, 75.0..=100.0)]);
}

#[test]
fn overflow_lowers_the_rate_on_a_line_whose_buffer_hides_its_queue() {
    assert_medians(|seed| measure_throttle(seed, Line::FIBER, 2), &[(0, 85.0..=125.0)]);
}

#[test]
fn short_bursts_do_not_inflate_the_rate() {
    assert_medians(|seed| measure_bursts(seed, Line::CABLE), &[(1, 0.0..=14.0)]);
}

#[test]
fn rate_grows_slowly_near_its_peak() {
    assert_medians(|seed| measure_wander(seed, Line::MOBILE), &[(5, 0.0..=110.0)]);
}

#[test]
fn standing_queue_does_not_become_part_of_the_base_delay() {
    assert_medians(|seed| measure_long_upload(seed, Line::ADSL), &[(0, 0.0..=22.0)]);
}

#[test]
fn queue_at_one_friend_lowers_only_its_link_and_not_for_long() {
    let bounds = [(0, 80.0..=120.0), (1, 70.0..=130.0)];
    assert_medians(|seed| measure_slow_friend(seed, Line::CABLE), &bounds);
}

#[test]
fn bulk_and_a_household_upload_share_a_line_with_a_deep_buffer() {
    for line in [Line::CABLE, Line::MOBILE, Line::ADSL] {
        let bounds = [(0, 35.0..=60.0), (1, 40.0..=65.0), (3, 85.0..=115.0)];
        assert_medians(|seed| measure_competition(seed, line), &bounds);
    }
}

#[test]
fn bulk_and_a_household_upload_share_fiber() {
    for line in [Line::FAST_FIBER, Line::TYPICAL_FIBER] {
        assert_medians(
            |seed| measure_competition(seed, line),
            &[(0, 40.0..=60.0), (1, 40.0..=60.0)],
        );
    }
}

#[test]
fn process_that_wakes_late_fills_its_line_and_not_its_buffer() {
    assert_medians(|seed| measure_lateness(seed, Line::TYPICAL_FIBER), &[(2, 85.0..=100.0)]);
    let bounds = [(2, 68.0..=100.0), (3, 0.0..=4.0)];
    assert_medians(|seed| measure_lateness(seed, Line::FIBER), &bounds);
}

#[test]
fn line_that_falls_to_half_is_not_taken_for_competition() {
    for line in [Line::CABLE, Line::MOBILE, Line::ADSL] {
        assert_medians(|seed| measure_throttle(seed, line, 2), &[(2, 0.0..=60.0)]);
    }
}
