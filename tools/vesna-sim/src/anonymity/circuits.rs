//! The experiment in which every node logs the circuits that it carries.
//!
//! Logging changes nothing, so all nodes can do it in one run.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use vesna_scenario::{Action, Fetch, Report};

use super::case::{Act, Case, Evidence, Role};
use super::circuit_log::{CircuitLog, Flow};
use super::fields::format_word;
use super::testbed::{START_TIME, Testbed};
use crate::{Network, NodeId};

const FILE_SIZE: u64 = 5_000_000;
const FETCHES_PER_NODE: u32 = 2;
const MAX_FETCH_COUNT: u32 = 3000;

/// With a mean fetch time of 10 s, this keeps 0.1 downloads per node, as the reference peak does.
const FETCHES_PER_NODE_AND_S: f64 = 0.01;
pub(super) const DRAIN_TIME: Duration = Duration::from_secs(30);

/// The index of the fetch of each downloader and source.
pub(super) type Fetches = BTreeMap<(NodeId, NodeId), usize>;

pub(super) fn run(testbed: &mut Testbed) -> (Vec<Evidence>, String) {
    let fetches = draw_fetches(testbed);
    let ends_by_index = BTreeMap::from_iter(fetches.iter().map(|(&ends, &index)| (index, ends)));
    for (downloader, source) in ends_by_index.into_values() {
        let index = testbed.add_file(None, source, FILE_SIZE);
        let (at_s, query) = (get_start_time(testbed, index).as_secs_f64(), format_word(index));
        let fetch = Fetch::new(index.into(), at_s, downloader, query, index.into());
        testbed.scenario.actions.push(Action::Fetch(fetch));
    }
    let end = get_start_time(testbed, fetches.len()) + DRAIN_TIME;
    testbed.scenario.header.duration_s = end.as_secs_f64();
    let mut network = start_logging(testbed);
    network.run_until(end);

    let fetch = Report::build(&[(&testbed.scenario, &network.collect_history())]).fetch;
    let (rate, search_s) = (fetch.rate_mbit, fetch.search_s.median);
    let cost = format!(
        "{} fetches of 5 MB: median {:.2} Mbit/s, p5 {:.2} Mbit/s, search {search_s:.2} s.",
        rate.count, rate.median, rate.p5
    );
    let roles = [Role::Downloader, Role::Source];
    (roles.map(|role| collect_evidence(testbed, &network, &fetches, role)).into(), cost)
}

/// Draws distinct random pairs of a downloader and a source.
pub(super) fn draw_fetches(testbed: &mut Testbed) -> Fetches {
    let node_count = testbed.node_count();
    let mut fetches = Fetches::new();
    while fetches.len() < (FETCHES_PER_NODE * node_count).min(MAX_FETCH_COUNT) as usize {
        let [downloader, source] = [(); 2].map(|()| testbed.rng.random_range(0..node_count));
        if downloader != source && !fetches.contains_key(&(downloader, source)) {
            fetches.insert((downloader, source), fetches.len());
        }
    }
    fetches
}

pub(super) fn get_start_time(testbed: &Testbed, fetch_index: usize) -> Duration {
    let fetches_per_s = FETCHES_PER_NODE_AND_S * f64::from(testbed.node_count());
    START_TIME + Duration::from_secs_f64(fetch_index as f64 / fetches_per_s)
}

/// Creates and starts a network in which every node has a [`CircuitLog`].
pub(super) fn start_logging(testbed: &mut Testbed) -> Network {
    let mut network = testbed.create_network(&[]);
    for node in 0..testbed.node_count() {
        network.node_mut(node).set_interceptor(CircuitLog::for_relay());
    }
    testbed.start_network(&mut network);
    network
}

fn collect_evidence(
    testbed: &Testbed,
    network: &Network,
    fetches: &Fetches,
    role: Role,
) -> Evidence {
    let mut cases = Vec::new();
    for (observer, node) in (0..).zip(network.nodes()) {
        let log: &CircuitLog = node.get_interceptor().expect("every node has a log");
        for (act, neighbour, flow) in iter_flows(testbed, (observer, log), fetches, role) {
            let mut case = testbed.create_case(act, observer, neighbour);
            flow.write_all_features(&mut case.features);
            cases.push(case);
        }
    }
    build_evidence(testbed, fetches, role, cases)
}

/// Returns each flow of `log` towards the end `role`, with its act and its neighbour, unless
/// `observer` is that end or one of its entries.
pub(super) fn iter_flows<'a>(
    testbed: &'a Testbed,
    (observer, log): (NodeId, &'a CircuitLog),
    fetches: &'a Fetches,
    role: Role,
) -> impl Iterator<Item = (Act, NodeId, &'a Flow)> {
    log.flows.iter().filter_map(move |(&(_, neighbour), flow)| {
        let ends @ (user, _) = flow.user.zip(flow.other_end)?;
        let index = *fetches.get(&orient_ends(role, ends))?;
        let is_case = flow.role == role && testbed.is_untrusted(observer, user);
        is_case.then_some((Act { index, user }, neighbour, flow))
    })
}

pub(super) fn build_evidence(
    testbed: &Testbed,
    fetches: &Fetches,
    role: Role,
    cases: Vec<Case>,
) -> Evidence {
    let acts = fetches.iter().map(|(&ends, &index)| Act { index, user: orient_ends(role, ends).0 });
    let watched_acts = acts.flat_map(|act| testbed.list_watchers(act)).collect();
    Evidence { role, cases, watched_acts, coverage: fetches.len() as f64 }
}

/// Exchanges the ends of a fetch if the user is its source.
fn orient_ends(role: Role, (a, b): (NodeId, NodeId)) -> (NodeId, NodeId) {
    if role == Role::Source { (b, a) } else { (a, b) }
}
