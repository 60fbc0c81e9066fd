//! Measures the rate search and the pacers on emulated home lines, in virtual time.
//!
//! `cargo run --release -p vesna-link --example lines [TITLE_PART]`
//!
//! Each cell is the median and the range of the seeds.

#[path = "../tests/virtual_time/network/mod.rs"]
mod network;

use std::time::Instant;

use network::{Line, Star};

const SEED_COUNT: u64 = 6;

const LINES: [(&str, Line); 7] = [
    ("fiber 100", Line::FAST_FIBER),
    ("fiber 40", Line::FIBER),
    ("cable 12", Line::CABLE),
    ("mobile 12", Line::FAST_MOBILE),
    ("mobile 3", Line::MOBILE),
    ("ADSL 2.6", Line::ADSL),
    ("ADSL 0.8", Line::SLOW_ADSL),
];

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

type Experiment = fn(u64, Line) -> Vec<f64>;

fn main() {
    let experiments: [(&str, Experiment); 11] = [
        ("Searches only: estimate % at 2 s, 5 s and 60 s; wake-ups/s; packets/s", measure_idle),
        (
            "Upload to 9 friends: goodput % in the first second, then; line use %; \
             queue ms p50, p95; dropped %; wake-ups/s",
            |seed, line| measure_upload(seed, line, 9),
        ),
        ("Upload to 1 friend of 9: the same columns", |seed, line| measure_upload(seed, line, 1)),
        (
            "Upload from fiber to 1 friend on this line: goodput % of its downlink in the first second, then",
            measure_single_download,
        ),
        (
            "Download from 9 friends: goodput %; queue ms p50, p95; dropped %; \
             uplink kbit/s beyond searches",
            measure_download,
        ),
        (
            "Upload throttled to a fifth: estimate % after 2 s; goodput %; queue ms p95; \
             goodput % 3 to 5 s after the end",
            |seed, line| measure_throttle(seed, line, 5),
        ),
        ("Upload throttled to half: the same columns", |seed, line| {
            measure_throttle(seed, line, 2)
        }),
        (
            "Upload in bursts of 0.3 s with a mean load of 50%: estimate %; queue ms p95; dropped %",
            measure_bursts,
        ),
        (
            "Upload to 1 friend with a wandering delay: for a mean of 2, 5 and 15 ms, line use % and queue ms p95",
            measure_wander,
        ),
        (
            "Light load with a wandering delay: for a mean of 5, 15 and 30 ms, the link's mean rate estimate %",
            measure_light_wander,
        ),
        (
            "Upload beside a TCP upload: our goodput %; TCP's share %; estimate %; estimate % 5 s after its end",
            measure_competition,
        ),
    ];
    let filter = std::env::args().nth(1).unwrap_or_default();
    for (title, experiment) in experiments.into_iter().filter(|(title, _)| title.contains(&filter))
    {
        println!("{title}");
        for (name, line) in LINES {
            let runs: Vec<_> = std::thread::scope(|scope| {
                let spawn = |seed| scope.spawn(move || experiment(seed, line));
                let threads: Vec<_> = (0..SEED_COUNT).map(spawn).collect();
                threads.into_iter().map(|thread| thread.join().expect("a run panicked")).collect()
            });
            print!("  {name:10}");
            for column in 0..runs[0].len() {
                let mut values: Vec<_> = runs.iter().map(|run| run[column]).collect();
                let [min, median, max] =
                    [0.0, 0.5, 1.0].map(|rank| get_quantile(&mut values, rank));
                print!(" {:>15}", format!("{median:.0} ({min:.0}-{max:.0})"));
            }
            println!();
        }
    }
}

fn measure_idle(seed: u64, line: Line) -> Vec<f64> {
    let mut network = Star::new(seed, line, &FRIENDS).network;
    let mut columns = Vec::new();
    for seconds in [2.0, 3.0, 55.0] {
        network.run_for(seconds);
        columns.push(100.0 * network.get_uplink_mbit(0) / line.up_mbit);
    }
    (network.nodes[0].turn_count, network.capture) = (0, Some(Vec::new()));
    network.run_for(10.0);
    let center = &network.nodes[0];
    let packets =
        network.capture.iter().flatten().filter(|one| one.source == center.socket.address);
    columns.extend([center.turn_count as f64 / 10.0, packets.count() as f64 / 10.0]);
    columns
}

fn measure_upload(seed: u64, line: Line, link_count: usize) -> Vec<f64> {
    let mut star = start_star(seed, line);
    star.set_bulk(0, link_count);
    star.network.run_for(0.1);
    let first_mbit: f64 = star.measure_goodput(1.0).iter().sum();
    star.network.nodes[0].turn_count = 0;
    let sent_bytes = star.network.nodes[0].links.get_stats().sent_bytes;
    let load = observe_load(&mut star, 20.0, true);
    let center = &star.network.nodes[0];
    let sent_mbit = (center.links.get_stats().sent_bytes - sent_bytes) as f64 * 8e-6 / 20.0;
    let [first, steady, used] =
        [first_mbit, load[0], sent_mbit].map(|mbit| 100.0 * mbit / line.up_mbit);
    // Each observation wakes the node once.
    vec![first, steady, used, load[1], load[2], load[3], center.turn_count as f64 / 20.0 - 10.0]
}

fn measure_single_download(seed: u64, line: Line) -> Vec<f64> {
    let mut star = Star::new(seed, Line::FAST_FIBER, &[&[line], &FRIENDS[1..]].concat());
    star.network.run_for(10.0);
    star.set_bulk(0, 1);
    star.network.run_for(0.1);
    [1.0, 10.0].map(|seconds| 100.0 * star.measure_goodput(seconds)[0] / line.down_mbit).to_vec()
}

fn measure_download(seed: u64, line: Line) -> Vec<f64> {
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

fn measure_throttle(seed: u64, line: Line, divisor: u8) -> Vec<f64> {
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

fn measure_bursts(seed: u64, line: Line) -> Vec<f64> {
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

fn measure_wander(seed: u64, line: Line) -> Vec<f64> {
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

fn measure_light_wander(seed: u64, line: Line) -> Vec<f64> {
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

fn measure_competition(seed: u64, line: Line) -> Vec<f64> {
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
        (queue.free_time, queue.drop_count)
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

fn get_quantile(values: &mut [f64], rank: f64) -> f64 {
    values.sort_by(f64::total_cmp);
    values[((values.len() - 1) as f64 * rank).round() as usize]
}
