//! Measures the rate search and the pacers on emulated home lines, in virtual time.
//!
//! `cargo run --release -p vesna-link --example lines [TITLE_PART]`
//!
//! Each cell is the median and the range of the seeds.

#[path = "../tests/virtual_time/rates/experiments.rs"]
mod experiments;
#[path = "../tests/virtual_time/network/mod.rs"]
mod network;

use experiments::*;
use network::Line;

const SEED_COUNT: u64 = 6;

const LINES: [(&str, Line); 8] = [
    ("fiber 70", Line::TYPICAL_FIBER),
    ("fiber 100", Line::FAST_FIBER),
    ("fiber 40", Line::FIBER),
    ("cable 12", Line::CABLE),
    ("mobile 12", Line::FAST_MOBILE),
    ("mobile 3", Line::MOBILE),
    ("ADSL 2.6", Line::ADSL),
    ("ADSL 0.8", Line::SLOW_ADSL),
];

type Experiment = fn(u64, Line) -> Vec<f64>;

fn main() {
    let experiments: [(&str, Experiment); 15] = [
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
        (
            "Upload by a process that wakes late: for a mean of 3, 10 and 20 ms, goodput % and dropped %; \
             the same for 10 ms from fiber to 1 friend on this line",
            measure_lateness,
        ),
        ("Upload with 6% random loss: goodput %", measure_random_loss),
        (
            "Upload for four minutes: queue ms p50; dropped %; least goodput % of three links",
            measure_long_upload,
        ),
        (
            "Upload to a friend whose downlink varies: least uplink estimate %; link estimate % 10 s later",
            measure_slow_friend,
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
