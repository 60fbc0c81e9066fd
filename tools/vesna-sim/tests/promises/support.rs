//! Seeds, small networks and questions about a history.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use vesna_proto::{ContentHash, Stats, Tuning};
use vesna_scenario::generate::{LineMix, generate_lines, generate_links};
use vesna_scenario::{
    Action, Fault, FaultAction, Fetch, File, Header, HistoryEvent, Id, Link, Scenario, Search,
};
use vesna_sim::{Network, NodeId};

use crate::recorder::Recorder;

/// The one file of [`build_scenario`], and a query that finds it.
pub(crate) const FILE: Id = Id::Number(0);
pub(crate) const QUERY: &str = "evening edition";

/// Runs `check` for the seeds `0..seed_count` in parallel.
pub(crate) fn check_seeds(seed_count: u64, check: impl Fn(&mut StdRng) + Sync) {
    let read_variable = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    let seeds = match read_variable("VESNA_SEED") {
        Some(seed) => seed..seed + 1,
        None => 0..seed_count * read_variable("VESNA_SEED_FACTOR").unwrap_or(1),
    };
    let describe_failure = |seed| {
        let payload = catch_unwind(AssertUnwindSafe(|| check(&mut StdRng::seed_from_u64(seed))));
        let payload = payload.err()?;
        let message = payload.downcast_ref::<String>().map(String::as_str);
        let message = message.or(payload.downcast_ref::<&str>().copied()).unwrap_or_default();
        Some(format!("VESNA_SEED={seed}: {message}"))
    };
    let failures: Vec<String> = seeds.into_par_iter().filter_map(describe_failure).collect();
    assert!(failures.is_empty(), "{} seeds failed:\n{}", failures.len(), failures.join("\n"));
}

pub(crate) fn to_duration(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

/// Returns mixed lines with these `links`, and [`FILE`] on `holders`.
pub(crate) fn build_scenario(
    rng: &mut StdRng,
    links: Vec<Link>,
    holders: &[NodeId],
    size: u64,
) -> Scenario {
    let node_count = links.iter().map(|link| link.a.max(link.b) + 1).max().unwrap();
    let name = "Evening Edition.mp3".to_owned();
    Scenario {
        header: Header::new("test", 0.0, 0.0),
        lines: generate_lines(rng, node_count, LineMix::Mixed),
        links,
        files: vec![File { id: FILE, name, size, holders: holders.to_vec() }],
        actions: Vec::new(),
        ..Scenario::default()
    }
}

/// Returns the nodes `0..=hop_count` in a row, with [`FILE`] on the last.
pub(crate) fn build_chain(rng: &mut StdRng, hop_count: NodeId, size: u64) -> Scenario {
    let links = (0..hop_count).map(|a| Link { a, b: a + 1 }).collect();
    build_scenario(rng, links, &[hop_count], size)
}

/// Returns a graph like the reference peak's, with [`FILE`] on `holders`.
pub(crate) fn build_mesh(
    rng: &mut StdRng,
    node_count: u32,
    holders: &[NodeId],
    size: u64,
) -> Scenario {
    let links = generate_links(rng, node_count);
    build_scenario(rng, links, holders, size)
}

/// Limits every uplink to `up_kbit`, so that a small file takes long enough.
pub(crate) fn limit_uplinks(scenario: &mut Scenario, up_kbit: f64) {
    scenario.lines.iter_mut().for_each(|line| line.up_kbit = line.up_kbit.min(up_kbit));
}

/// Starts `scenario` with a [`Recorder`] on every node.
pub(crate) fn start_network(rng: &mut StdRng, scenario: &Scenario) -> Network {
    start_tuned_network(rng, scenario, &Tuning { filter_bucket_count: 1024, ..Tuning::default() })
}

pub(crate) fn start_tuned_network(
    rng: &mut StdRng,
    scenario: &Scenario,
    tuning: &Tuning,
) -> Network {
    let mut network = Network::new(scenario, tuning, rng.random());
    for node in 0..scenario.lines.len() as NodeId {
        network.node_mut(node).set_interceptor(Recorder::default());
    }
    network
}

/// Returns a search whose reader stays until the test ends.
pub(crate) fn create_search(id: usize, at_s: f64, node: NodeId, query: &str) -> Action {
    let search = Search::new(id.into(), at_s, node, query.to_owned(), vec![]);
    Action::Search(Search { timeout_s: Some(86_400.0), ..search })
}

/// Makes `node` fetch [`FILE`] now. The operation's ID is `node`.
pub(crate) fn start_fetch(network: &mut Network, node: NodeId) {
    let (id, at_s) = (Id::Number(node.into()), network.now().as_secs_f64());
    network.schedule(Action::Fetch(Fetch::new(id, at_s, node, QUERY.to_owned(), FILE)));
}

pub(crate) fn create_fault(at_s: f64, action: FaultAction, node: NodeId, for_s: f64) -> Action {
    Action::Fault(Fault { for_s: Some(for_s), ..Fault::new(at_s, action, node) })
}

pub(crate) fn get_hash(network: &Network) -> ContentHash {
    network.catalog().get_info(&FILE).hash
}

pub(crate) fn get_stats(network: &Network, node: NodeId) -> Stats {
    network.node(node).protocol().unwrap().get_stats()
}

/// Runs until `condition` holds. Panics with `description` if it does not within `timeout_s`.
pub(crate) fn wait_until(
    network: &mut Network,
    timeout_s: f64,
    description: &str,
    condition: impl Fn(&Network) -> bool,
) {
    let deadline = network.now() + to_duration(timeout_s);
    while !condition(network) {
        assert!(network.now() < deadline, "not within {timeout_s} s: {description}");
        network.run_for(to_duration(0.25));
    }
}

/// Runs until `node` has verified `min_bytes` of [`FILE`].
pub(crate) fn wait_for_progress(network: &mut Network, node: NodeId, min_bytes: u64) {
    wait_until(network, 120.0, "the download makes progress", |network| {
        let status = network.node(node).protocol().unwrap().get_download_status(&get_hash(network));
        status.is_some_and(|status| status.verified_bytes >= min_bytes)
    });
}

/// Runs until `node` has verified all of [`FILE`], and checks that its progress never decreased.
pub(crate) fn wait_for_completion(network: &mut Network, node: NodeId, timeout_s: f64) {
    wait_until(network, timeout_s, "the download ends", |network| {
        Recorder::get(network, node).outcome.is_some()
    });
    assert_eq!(Recorder::get(network, node).outcome, Some(Ok(())));
    let progress = network.collect_history().into_iter().filter_map(|event| match event {
        HistoryEvent::Progress { op, verified_bytes, .. } if op == Id::Number(node.into()) => {
            Some(verified_bytes)
        }
        _ => None,
    });
    assert!(progress.is_sorted(), "verified_bytes decreased");
}
