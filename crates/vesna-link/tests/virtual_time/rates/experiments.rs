//! Experiments on one line, for the tests and for the `lines` benchmark, which names the columns.
#![allow(dead_code)]

use std::time::Instant;

use crate::network::{Line, Star};

const FRIENDS: [Line; 9] = [
    Line::FIBER,
    Line::CABLE,
    Line::FAST_FIBER,
    Line::MOBILE,
    Line::ADSL,
    Line::FIBER,
    Line::FAST_MOBILE,
    Line::CABLE,
    Line::FAST_FIBER,
];

pub(crate) fn measure_idle(seed: u64, line: Line) -> Vec<f64> {
    let mut network = Star::new(seed, line, &FRIENDS).network;
    let mut columns = Vec::new();
    for seconds in [2.0, 3.0, 55.0] {
        network.run_for(seconds);
        columns.push(100.0 * network.get_uplink_mbit(0) / line.up_mbit);
    }
    (network.nodes[0].iteration_count, network.capture) = (0, Some(Vec::new()));
    network.run_for(10.0);
    let center = &network.nodes[0];
    let packets =
        network.capture.iter().flatten().filter(|packet| packet.source == center.socket.address);
    columns.extend([center.iteration_count as f64 / 10.0, packets.count() as f64 / 10.0]);
    columns
}

pub(crate) fn measure_upload(seed: u64, line: Line, link_count: usize) -> Vec<f64> {
    let mut star = start_star(seed, line);
    star.set_bulk(0, link_count);
    star.network.run_for(0.1);
    let first_mbit: f64 = star.measure_goodput(1.0).iter().sum();
    star.network.nodes[0].iteration_count = 0;
    let sent_bytes = star.network.nodes[0].links.get_stats().sent_bytes;
    let load = observe_load(&mut star, 20.0, true);
    let center = &star.network.nodes[0];
    let sent_mbit = (center.links.get_stats().sent_bytes - sent_bytes) as f64 * 8e-6 / 20.0;
    let [first, steady, used] =
        [first_mbit, load[0], sent_mbit].map(|mbit| 100.0 * mbit / line.up_mbit);
    // Each observation wakes the node once.
    vec![
        first,
        steady,
        used,
        load[1],
        load[2],
        load[3],
        center.iteration_count as f64 / 20.0 - 10.0,
    ]
}

pub(crate) fn measure_single_download(seed: u64, line: Line) -> Vec<f64> {
    let mut star = Star::new(seed, Line::FAST_FIBER, &[&[line], &FRIENDS[1..]].concat());
    star.network.run_for(10.0);
    star.set_bulk(0, 1);
    star.network.run_for(0.1);
    [1.0, 10.0].map(|seconds| 100.0 * star.measure_goodput(seconds)[0] / line.down_mbit).to_vec()
}

pub(crate) fn measure_download(seed: u64, line: Line) -> Vec<f64> {
    let mut star = start_star(seed, line);
    let get_sent_kbit =
        |star: &Star| star.network.nodes[0].links.get_stats().sent_bytes as f64 / 125.0;
    let start_kbit = get_sent_kbit(&star);
    star.network.run_for(5.0);
    let search_kbit = (get_sent_kbit(&star) - start_kbit) / 5.0;
    star.set_bulk(1, 9);
    star.network.run_for(3.0);
    let start_kbit = get_sent_kbit(&star);
    let load = observe_load(&mut star, 20.0, false);
    let extra_kbit = (get_sent_kbit(&star) - start_kbit) / 20.0 - search_kbit;
    vec![100.0 * load[0] / line.down_mbit, load[1], load[2], load[3], extra_kbit]
}

pub(crate) fn measure_throttle(seed: u64, line: Line, divisor: u8) -> Vec<f64> {
    let mut star = start_star(seed, line);
    star.network.nodes[0].search_len /= usize::from(divisor);
    star.set_bulk(0, 9);
    star.network.run_for(3.0);
    let slow_mbit = line.up_mbit / f64::from(divisor);
    star.network.nodes[0].line.up_mbit = slow_mbit;
    star.network.run_for(2.0);
    let estimate = 100.0 * star.network.get_uplink_mbit(0) / slow_mbit;
    let load = observe_load(&mut star, 15.0, true);
    star.network.nodes[0].line = line;
    star.network.run_for(3.0);
    let recovered_mbit: f64 = star.measure_goodput(2.0).iter().sum();
    vec![estimate, 100.0 * load[0] / slow_mbit, load[2], 100.0 * recovered_mbit / line.up_mbit]
}

pub(crate) fn measure_bursts(seed: u64, line: Line) -> Vec<f64> {
    let mut star = start_star(seed, line);
    let (mut delays, mut drops) = (Vec::new(), 0.0);
    for round in 0..50 {
        let bulk_count = (line.up_mbit * 0.3 / 0.136).round() as u64;
        star.network.get_friend(star.ends[round % 3][0]).bulk_count += bulk_count;
        let load = observe_load(&mut star, 0.6, true);
        delays.push(load[2]);
        drops += load[3] / 50.0;
    }
    let estimate = 100.0 * star.network.get_uplink_mbit(0) / line.up_mbit;
    vec![estimate, get_quantile(&mut delays, 0.8), drops]
}

pub(crate) fn measure_wander(seed: u64, line: Line) -> Vec<f64> {
    let measure = |wander_ms| {
        let mut star = Star::new(seed, line, &FRIENDS[..3]);
        star.network.nodes.iter_mut().for_each(|node| node.wander_ms = wander_ms);
        star.network.run_for(15.0);
        star.network.get_friend(star.ends[2][0]).bulk_count = u64::MAX;
        let sent_bytes = star.network.nodes[0].links.get_stats().sent_bytes;
        let load = observe_load(&mut star, 15.0, true);
        let sent_bytes = star.network.nodes[0].links.get_stats().sent_bytes - sent_bytes;
        [sent_bytes as f64 * 8e-4 / 15.0 / line.up_mbit, load[2]]
    };
    [2.0, 5.0, 15.0].map(measure).concat()
}

pub(crate) fn measure_light_wander(seed: u64, line: Line) -> Vec<f64> {
    let measure = |wander_ms| {
        let mut star = Star::new(seed, line, &FRIENDS[..3]);
        star.network.run_for(5.0);
        star.network.nodes.iter_mut().for_each(|node| node.wander_ms = wander_ms);
        let (mut sum, mut credit) = (0.0, 0.0);
        for _ in 0..600 {
            // A quarter of the line, in messages of 0.136 Mbit.
            credit = f64::fract(credit) + 0.25 * line.up_mbit * 0.05 / 0.136;
            star.network.get_friend(star.ends[2][0]).bulk_count += credit as u64;
            star.network.run_for(0.05);
            sum += star.network.get_friend(star.ends[2][0]).bits_per_s as f64;
        }
        sum / 600.0 * 1e-4 / line.up_mbit
    };
    [5.0, 15.0, 30.0].map(measure).to_vec()
}

pub(crate) fn measure_competition(seed: u64, line: Line) -> Vec<f64> {
    let mut star = start_star(seed, line);
    // Searches take a tenth of a weak line, as the protocol's do.
    star.network.nodes[0].search_len = (line.up_mbit * 30.0).min(450.0) as usize;
    star.set_bulk(0, 9);
    star.network.nodes[0].competing_flow = Some(Default::default());
    let mbit: f64 = star.measure_goodput(60.0).iter().sum();
    let flow = star.network.nodes[0].competing_flow.take().unwrap_or_default();
    let (flow_mbit, estimate) =
        (flow.delivered_bytes as f64 * 8e-6 / 60.0, star.network.get_uplink_mbit(0));
    star.network.run_for(5.0);
    [mbit, flow_mbit, estimate, star.network.get_uplink_mbit(0)]
        .map(|mbit| 100.0 * mbit / line.up_mbit)
        .to_vec()
}

pub(crate) fn measure_random_loss(seed: u64, line: Line) -> Vec<f64> {
    let mut star = Star::new(seed, Line { loss_percent: 6.0, ..line }, &FRIENDS[..3]);
    star.network.run_for(20.0);
    star.set_bulk(0, 3);
    vec![100.0 * star.measure_goodput(20.0).iter().sum::<f64>() / line.up_mbit]
}

pub(crate) fn measure_long_upload(seed: u64, line: Line) -> Vec<f64> {
    let mut star = Star::new(seed, line, &FRIENDS[..3]);
    star.network.run_for(5.0);
    star.set_bulk(0, 3);
    star.network.run_for(240.0);
    let load = observe_load(&mut star, 20.0, true);
    let link_rates = star.measure_goodput(20.0);
    let least_share = link_rates.iter().copied().fold(f64::MAX, f64::min) / line.up_mbit;
    vec![load[1], load[3], 100.0 * least_share]
}

pub(crate) fn measure_slow_friend(seed: u64, line: Line) -> Vec<f64> {
    let slow_line = Line { down_mbit: line.up_mbit / 2.0, ..Line::ADSL };
    let mut star = Star::new(seed, line, &[slow_line, Line::FIBER]);
    star.network.nodes.iter_mut().for_each(|node| node.search_len = 0);
    star.network.run_for(10.0);
    star.set_bulk(0, 1);
    let mut least_mbit = f64::MAX;
    for step in 0..200 {
        // Other traffic takes most of the friend's downlink for a second in every four.
        let share = if step % 40 < 10 { 0.2 } else { 1.0 };
        star.network.nodes[1].line.down_mbit = slow_line.down_mbit * share;
        star.network.run_for(0.1);
        least_mbit = least_mbit.min(star.network.get_uplink_mbit(0));
    }
    star.network.nodes[1].line.down_mbit = slow_line.down_mbit / 5.0;
    star.network.run_for(3.0);
    star.set_bulk(0, 0);
    star.network.nodes[1].line = slow_line;
    star.network.nodes.iter_mut().for_each(|node| node.search_len = 50);
    star.network.run_for(10.0);
    let link_mbit = star.network.get_friend(star.ends[0][0]).bits_per_s as f64 / 1e6;
    vec![100.0 * least_mbit / line.up_mbit, 100.0 * link_mbit / slow_line.down_mbit]
}

pub(crate) fn measure_lateness(seed: u64, line: Line) -> Vec<f64> {
    let measure = |(lateness_ms, is_upload)| {
        let [sender, receiver] =
            if is_upload { [line, Line::FAST_FIBER] } else { [Line::FAST_FIBER, line] };
        let mut star = Star::new(seed, sender, &[receiver, Line::FIBER, Line::FAST_FIBER]);
        star.network.nodes[0].mean_lateness_ms = lateness_ms;
        star.network.run_for(5.0);
        star.set_bulk(0, if is_upload { 3 } else { 1 });
        star.network.run_for(3.0);
        let [goodput, .., dropped] = observe_load(&mut star, 10.0, true);
        [100.0 * goodput / if is_upload { line.up_mbit } else { line.down_mbit }, dropped]
    };
    [(3.0, true), (10.0, true), (20.0, true), (10.0, false)].map(measure).concat()
}

fn start_star(seed: u64, line: Line) -> Star {
    let mut star = Star::new(seed, line, &FRIENDS);
    star.network.run_for(10.0);
    star
}

/// Returns the goodput in Mbit/s, the median and 95th percentile of the center's queue in ms, and
/// the percentage that the queue dropped.
fn observe_load(star: &mut Star, seconds: f64, is_upload: bool) -> [f64; 4] {
    let get_queue = |star: &Star| -> (Instant, u64) {
        let center = &star.network.nodes[0];
        let queue = if is_upload { &center.up_queue } else { &center.down_queue };
        (queue.get_idle_time(), queue.get_drop_count())
    };
    let (_, start_drop_count) = get_queue(star);
    let (mut delays, mut mbit) = (Vec::new(), 0.0);
    for _ in 0..(seconds * 10.0).round() as usize {
        mbit += star.measure_goodput(0.1).iter().sum::<f64>() * 0.1;
        delays.push((get_queue(star).0 - star.network.now).as_secs_f64() * 1e3);
    }
    let dropped_mbit = (get_queue(star).1 - start_drop_count) as f64 * 1480.0 * 8e-6;
    let [median, high] = [0.5, 0.95].map(|rank| get_quantile(&mut delays, rank));
    [mbit / seconds, median, high, 100.0 * dropped_mbit / (mbit + dropped_mbit).max(1e-9)]
}

pub(crate) fn get_quantile(values: &mut [f64], rank: f64) -> f64 {
    values.sort_by(f64::total_cmp);
    values[((values.len() - 1) as f64 * rank).round() as usize]
}
