//! The rate search, the pacers and the owner's limits. The `lines` example has the exact figures.

use std::time::Duration;

use vesna_link::RateLimits;

use crate::network::{Line, Star};

mod experiments;
mod mechanisms;

const FRIENDS: [Line; 4] = [Line::FIBER, Line::ADSL, Line::CABLE, Line::MOBILE];

fn start_star(line: Line) -> Star {
    let mut star = Star::new(1, line, &FRIENDS);
    star.network.run_for(5.0);
    star
}

/// Returns the IP Mbit/s that the center sends and receives in the next `seconds`.
fn measure_traffic(star: &mut Star, seconds: f64) -> [f64; 2] {
    let start = star.network.nodes[0].links.get_stats();
    star.network.run_for(seconds);
    let end = star.network.nodes[0].links.get_stats();
    [end.sent_bytes - start.sent_bytes, end.received_bytes - start.received_bytes]
        .map(|bytes| bytes as f64 * 8e-6 / seconds)
}

#[track_caller]
fn assert_ratio(actual: f64, expected: f64, min_ratio: f64, max_ratio: f64) {
    assert!((min_ratio..=max_ratio).contains(&(actual / expected)), "{actual} for {expected}");
}

fn get_median_search_delay(star: &mut Star, index: usize) -> Duration {
    let delays = &mut star.network.get_friend(star.ends[index][1]).search_delays;
    delays.sort();
    delays[delays.len() / 2]
}

#[test]
fn the_uplink_is_found_without_bulk_and_filled_at_once() {
    for line in [Line::FIBER, Line::CABLE, Line::FAST_MOBILE, Line::SLOW_ADSL] {
        let mut star = start_star(line);
        assert_ratio(star.network.get_uplink_mbit(0), line.up_mbit, 0.7, 1.3);
        star.set_bulk(0, 4);
        assert_ratio(measure_traffic(&mut star, 1.0)[0], line.up_mbit, 0.7, 1.3);
        let goodput: f64 = star.measure_goodput(10.0).iter().sum();
        let search_mbit = 4.0 * 20.0 * (star.network.nodes[0].search_len + 70) as f64 * 8e-6;
        assert_ratio(goodput, line.up_mbit - search_mbit, 0.83, 1.0);
        assert!(get_median_search_delay(&mut star, 0) < Duration::from_millis(200));
    }
}

#[test]
fn each_friends_uplink_is_measured_without_bulk_up_to_the_own_downlink() {
    for line in [Line::FIBER, Line::CABLE, Line::ADSL] {
        let mut star = start_star(line);
        for (index, friend_line) in FRIENDS.iter().enumerate() {
            let bits_per_s = star.network.get_friend(star.ends[index][0]).receive_bits_per_s;
            let expected_mbit = friend_line.up_mbit.min(line.down_mbit);
            assert_ratio(bits_per_s as f64 / 1e6, expected_mbit, 0.7, 1.4);
        }
    }
}

#[test]
fn a_slow_friend_does_not_slow_the_others() {
    let slow_line = Line { down_mbit: 1.0, ..Line::ADSL };
    let mut star = Star::new(2, Line::CABLE, &[slow_line, Line::FIBER]);
    star.set_bulk(0, 2);
    star.network.run_for(5.0);
    let goodput = star.measure_goodput(10.0);
    assert_ratio(goodput[0], 1.0, 0.7, 1.0);
    assert_ratio(goodput[1], 11.0, 0.85, 1.0);
    assert_ratio(star.network.get_friend(star.ends[0][0]).bits_per_s as f64, 1e6, 0.7, 1.3);
}

#[test]
fn a_lossy_line_is_used_and_does_not_slow_the_others() {
    let mut star = Star::new(5, Line::CABLE, &[Line::FIBER, Line::CABLE, Line::FIBER]);
    star.network.lossy_paths.push((0, 1, 10.0));
    star.set_bulk(0, 3);
    star.network.run_for(10.0);
    let goodput = star.measure_goodput(20.0);
    assert_ratio(goodput.iter().sum(), Line::CABLE.up_mbit, 0.8, 1.0);
    assert_ratio(goodput[0], Line::CABLE.up_mbit / 3.0, 0.5, 1.0);
}

#[test]
fn delay_spikes_do_not_lower_a_lightly_used_rate() {
    let mut star = start_star(Line::FIBER);
    star.network.nodes.iter_mut().for_each(|node| node.wander_ms = 15.0);
    for _ in 0..600 {
        star.network.get_friend(star.ends[0][0]).bulk_count += 3;
        star.network.run_for(0.05);
        let link_mbit = star.network.get_friend(star.ends[0][0]).bits_per_s as f64 / 1e6;
        assert_ratio(link_mbit, Line::FIBER.up_mbit, 0.5, 1.3);
    }
}

#[test]
fn a_throttle_is_followed_both_ways_with_and_without_bulk() {
    for (bulk_link_count, slow_mbit) in [(4, 1.0), (0, 0.25)] {
        let mut star = start_star(Line::CABLE);
        star.set_bulk(0, bulk_link_count);
        for mbit in [slow_mbit, Line::CABLE.up_mbit] {
            star.network.nodes[0].line.up_mbit = mbit;
            star.network.run_for(12.0);
            assert_ratio(star.network.get_uplink_mbit(0), mbit, 0.6, 1.4);
        }
        assert_eq!(star.network.nodes[0].links.get_stats().down_count, 0);
    }
}

#[test]
fn limits_hold_and_drop_no_link() {
    for limit in [4_000_000, 400_000, 40_000] {
        for (side, limits) in [
            (0, RateLimits { upload_bits_per_s: Some(limit), download_bits_per_s: None }),
            (1, RateLimits { upload_bits_per_s: None, download_bits_per_s: Some(limit) }),
        ] {
            let mut star = Star::new(3, Line::FIBER, &FRIENDS);
            star.network.nodes[0].links.set_rate_limits(limits);
            // The protocol keeps searches to half of the uplink, but knows no download limit.
            star.network.nodes[0].search_len = if limit < 1_000_000 { 0 } else { 450 };
            star.set_bulk(side, 1);
            star.network.run_for(10.0);
            assert_ratio(measure_traffic(&mut star, 60.0)[side], limit as f64 / 1e6, 0.7, 1.03);
            assert!(star.network.get_friend(star.ends[0][1 - side]).received_bulk_len > 0);
            assert_eq!(star.network.nodes[0].links.get_stats().down_count, 0);

            star.network.nodes[0].links.set_rate_limits(RateLimits::default());
            star.network.run_for(6.0);
            assert_ratio(measure_traffic(&mut star, 1.0)[side], 40.0, 0.7, 1.1);
        }
    }
}

/// Returns the part of one friend's 83 kbit/s of searches that arrives beside eight idle friends.
fn measure_search_ratio(download_limit_kbit: u64) -> f64 {
    let [limited, unlimited] =
        [Some(download_limit_kbit * 1000), None].map(|download_bits_per_s| {
            let mut star = Star::new(3, Line::FIBER, &[Line::FIBER; 9]);
            star.network.nodes.iter_mut().for_each(|node| node.search_len = 0);
            star.network.nodes[1].search_len = 450;
            let limits = RateLimits { upload_bits_per_s: None, download_bits_per_s };
            star.network.nodes[0].links.set_rate_limits(limits);
            star.network.run_for(30.0);
            star.network.get_friend(star.ends[0][0]).search_delays.clear();
            star.network.run_for(30.0);
            star.network.get_friend(star.ends[0][0]).search_delays.len() as f64
        });
    limited / unlimited
}

#[test]
fn unused_download_limit_goes_to_the_friend_that_sends_searches() {
    assert_ratio(measure_search_ratio(300), 1.0, 0.98, 1.1);
}

#[test]
fn steady_download_leaves_the_unused_limit_to_idle_friends() {
    let mut star = Star::new(3, Line::FIBER, &[Line::FIBER; 2]);
    star.network.nodes.iter_mut().for_each(|node| node.search_len = 0);
    star.network.run_for(5.0);
    let limits = RateLimits { upload_bits_per_s: None, download_bits_per_s: Some(4_000_000) };
    star.network.nodes[0].links.set_rate_limits(limits);
    for _ in 0..400 {
        star.network.get_friend(star.ends[0][1]).bulk_count += 1;
        star.network.run_for(0.1);
    }
    let idle_bits_per_s = star.network.get_friend(star.ends[1][1]).bits_per_s;
    assert!(idle_bits_per_s >= 500_000, "{idle_bits_per_s}");
}

#[test]
fn searches_pass_beside_idle_friends_under_a_small_download_limit() {
    assert!(measure_search_ratio(200) >= 0.98, "idle friends keep their shares");
}

#[test]
fn searches_of_the_active_entry_pass_while_other_friends_fill_the_download_limit() {
    let count_messages = |download_bits_per_s| {
        let mut star = Star::new(3, Line::FIBER, &[Line::FIBER; 9]);
        star.network.nodes[0].search_len = 0;
        let limits = RateLimits { upload_bits_per_s: None, download_bits_per_s };
        star.network.nodes[0].links.set_rate_limits(limits);
        star.network.run_for(10.0);
        let entry = star.ends[4][0];
        star.network.nodes[0].links.set_active_entry(Some(entry.link));
        star.network.run_for(20.0);
        star.measure_goodput(30.0);
        let count = |end| star.network.get_friend(end).search_delays.len() as f64;
        [entry, star.ends[0][0]].map(count)
    };
    let [unlimited_count, _] = count_messages(None);
    for limit_kbit in [200, 500, 1000] {
        let [entry_count, other_count] = count_messages(Some(limit_kbit * 1000));
        assert_ratio(entry_count, unlimited_count, 0.98, 1.1);
        assert!(other_count > 0.0, "another friend has no share of {limit_kbit} kbit/s");
    }
}

#[test]
fn bulk_of_the_active_entry_leaves_another_friend_its_share_of_the_download_limit() {
    for limit_kbit in [200, 300] {
        let mut star = Star::new(3, Line::FIBER, &[Line::FIBER; 2]);
        star.network.nodes.iter_mut().for_each(|node| node.search_len = 0);
        let download_bits_per_s = Some(limit_kbit * 1000);
        let links = &mut star.network.nodes[0].links;
        links.set_rate_limits(RateLimits { upload_bits_per_s: None, download_bits_per_s });
        star.network.run_for(5.0);
        star.network.nodes[0].links.set_active_entry(Some(star.ends[0][0].link));
        star.set_bulk(1, 1);
        star.network.run_for(10.0);
        star.set_bulk(1, 2);
        star.network.run_for(15.0);
        for goodput_mbit in star.measure_goodput(60.0) {
            assert_ratio(goodput_mbit * 1e3, limit_kbit as f64, 0.4, 0.55);
        }
    }
}

#[test]
fn download_starts_beside_searches_that_exceed_the_download_limit() {
    let mut star = Star::new(3, Line::FIBER, &[Line::FIBER]);
    star.network.nodes[0].search_len = 0;
    star.network.nodes[1].search_len = 4000;
    let limits = RateLimits { upload_bits_per_s: None, download_bits_per_s: Some(400_000) };
    star.network.nodes[0].links.set_rate_limits(limits);
    star.network.run_for(10.0);
    star.set_bulk(1, 1);
    star.network.run_for(30.0);
    let received_len = star.network.get_friend(star.ends[0][0]).received_bulk_len;
    assert_ratio(received_len as f64 * 8.0 / 30.0, 400e3, 0.35, 0.5);
}

#[test]
fn a_busy_node_wakes_once_a_tick_and_an_idle_one_rarely() {
    for (search_len, max_iteration_count) in [(450, 220), (0, 120)] {
        let mut star = Star::new(4, Line::CABLE, &FRIENDS);
        star.network.nodes.iter_mut().for_each(|node| node.search_len = search_len);
        star.network.run_for(10.0);
        star.network.nodes[0].iteration_count = 0;
        star.network.run_for(10.0);
        let iteration_count = star.network.nodes[0].iteration_count;
        assert!(iteration_count <= max_iteration_count, "{iteration_count} iterations");
    }
}

#[test]
fn capacity_probes_keep_the_upload_limit_after_a_start() {
    for (seed, limit_mbit) in [(1, 1.0), (2, 1.0), (3, 4.0)] {
        let mut star = Star::new(seed, Line::FAST_FIBER, &[Line::FAST_FIBER; 4]);
        let upload_bits_per_s = Some((limit_mbit * 1e6) as u64);
        let limits = RateLimits { upload_bits_per_s, download_bits_per_s: None };
        star.network.nodes[0].links.set_rate_limits(limits);
        star.network.nodes[0].search_len = 0;
        star.set_bulk(0, 4);
        for _ in 0..8 {
            assert_ratio(measure_traffic(&mut star, 1.0)[0], limit_mbit, 0.0, 1.2);
        }
        assert_ratio(star.measure_goodput(2.0).iter().sum(), limit_mbit, 0.8, 1.0);
    }
}
