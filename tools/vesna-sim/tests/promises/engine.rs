//! The simulator's own guarantees.

use rand::RngExt;
use vesna_proto::Tuning;
use vesna_scenario::Scenario;
use vesna_scenario::generate::Peak;
use vesna_sim::{Network, parse_tuning};

use crate::support::*;

#[test]
fn history_depends_on_the_seed_and_not_on_the_threads() {
    let peak =
        Peak { node_count: 70, searches_per_s: 5.0, faults_per_action: 1, ..Peak::default() };
    let mut scenario =
        Peak { duration_s: 25.0, measure_from_s: 10.0, fetch_load: 8.0, ..peak }.generate();
    scenario.files.iter_mut().for_each(|file| file.size = file.size.min(2_000_000));
    let run = |scenario: &Scenario, thread_count, seed| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        pool.install(|| {
            let mut network = Network::new(scenario, &Tuning::default(), seed);
            network.run_for(to_duration(scenario.header.duration_s));
            network.collect_history()
        })
    };
    let history = run(&scenario, 1, 7);
    assert!(history == run(&scenario, 4, 7));
    assert!(history != run(&scenario, 4, 8));
}

#[test]
fn download_fills_but_does_not_exceed_the_slowest_uplink() {
    check_seeds(4, |rng| {
        let size = 20_000_000;
        let mut scenario = build_chain(rng, 3, size);
        scenario.lines.iter_mut().for_each(|line| line.up_kbit = 20_000.0);
        let up_kbit = rng.random_range(1000.0..3000.0);
        scenario.lines[2].up_kbit = up_kbit;
        let mut network = start_network(rng, &scenario);
        start_fetch(&mut network, 0);
        wait_for_completion(&mut network, 0, 400.0);
        let utilization = size as f64 * 8.0 / network.now().as_secs_f64() / (up_kbit * 1000.0);
        assert!((0.6..0.9).contains(&utilization), "utilization {utilization}");
    });
}

#[test]
fn tuning_errors_name_the_setting() {
    let parse =
        |setting: &str| parse_tuning(&[setting.to_owned()]).map_err(|error| error.to_string());
    assert_eq!(parse("search_tick_ms=7").unwrap().search_tick_ms, 7);
    assert_eq!(parse("search_tick_ms").unwrap_err(), "`search_tick_ms` is not FIELD=VALUE");
    assert_eq!(parse("hold=7").unwrap_err(), "no tuning field is named `hold`");
    assert_eq!(parse("search_tick_ms=x").unwrap_err(), "`x` is not a value of `search_tick_ms`");
}
