//! The experiment in which every node logs the circuits that it carries.
//!
//! Logging changes nothing, so all nodes can do it in one run.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use vesna_scenario::{Action, Fetch, Report};

use super::case::{Act, Evidence, Role};
use super::circuit_log::CircuitLog;
use super::fields::format_word;
use super::testbed::{START_TIME, Testbed};
use crate::{Network, NodeId};

const FILE_SIZE: u64 = 5_000_000;
const FETCHES_PER_NODE: u32 = 2;
const MAX_FETCH_COUNT: u32 = 3000;

/// With a mean fetch time of 10 s, this keeps 0.1 downloads per node, as the reference peak does.
const FETCHES_PER_NODE_AND_S: f64 = 0.01;
const DRAIN_TIME: Duration = Duration::from_secs(30);

/// The index of the fetch of each downloader and source.
type Fetches = BTreeMap<(NodeId, NodeId), usize>;

pub(super) fn run(testbed: &mut Testbed) -> (Vec<Evidence>, String) {
    let fetches = add_fetches(testbed);
    let mut network = testbed.create_network(&[]);
    for node in 0..testbed.node_count() {
        network.node_mut(node).set_interceptor(CircuitLog::for_relay());
    }
    testbed.start_network(&mut network);
    network.run_until(Duration::from_secs_f64(testbed.scenario.header.duration_s));

    let fetch = Report::build(&[(&testbed.scenario, &network.collect_history())]).fetch;
    let (rate, search_s) = (fetch.rate_mbit, fetch.search_s.median);
    let cost = format!(
        "{} fetches of 5 MB: median {:.2} Mbit/s, p5 {:.2} Mbit/s, search {search_s:.2} s.",
        rate.count, rate.median, rate.p5
    );
    let roles = [Role::Downloader, Role::Source];
    (roles.map(|role| collect_evidence(testbed, &network, &fetches, role)).into(), cost)
}

/// Adds fetches between distinct random pairs of nodes, each of a file with one holder.
fn add_fetches(testbed: &mut Testbed) -> Fetches {
    let node_count = testbed.node_count();
    let fetches_per_s = FETCHES_PER_NODE_AND_S * f64::from(node_count);
    let get_time_s = |index: usize| START_TIME.as_secs_f64() + index as f64 / fetches_per_s;
    let mut fetches = Fetches::new();
    while fetches.len() < (FETCHES_PER_NODE * node_count).min(MAX_FETCH_COUNT) as usize {
        let [downloader, source] = [(); 2].map(|()| testbed.rng.random_range(0..node_count));
        if downloader != source && !fetches.contains_key(&(downloader, source)) {
            let index = testbed.add_file(None, source, FILE_SIZE);
            fetches.insert((downloader, source), index);
            let (at_s, query) = (get_time_s(index), format_word(index));
            let fetch = Fetch::new(index.into(), at_s, downloader, query, index.into());
            testbed.scenario.actions.push(Action::Fetch(fetch));
        }
    }
    testbed.scenario.header.duration_s = get_time_s(fetches.len()) + DRAIN_TIME.as_secs_f64();
    fetches
}

fn collect_evidence(
    testbed: &Testbed,
    network: &Network,
    fetches: &Fetches,
    role: Role,
) -> Evidence {
    // Exchanges the ends of a fetch if the user is its source.
    let orient = |(a, b): (NodeId, NodeId)| if role == Role::Source { (b, a) } else { (a, b) };
    let mut cases = Vec::new();
    for (observer, node) in (0..).zip(network.nodes()) {
        let log: &CircuitLog = node.get_interceptor().expect("every node has a log");
        for (&(_, neighbour), flow) in log.flows.iter().filter(|(_, flow)| flow.role == role) {
            if let Some(ends @ (user, _)) = flow.user.zip(flow.other_end)
                && let Some(&index) = fetches.get(&orient(ends))
                && testbed.is_untrusted(observer, user)
            {
                let mut case = testbed.create_case(Act { index, user }, observer, neighbour);
                flow.write_features(&mut case.features);
                flow.write_route_features(&mut case.features);
                cases.push(case);
            }
        }
    }
    let acts = fetches.iter().map(|(&ends, &index)| Act { index, user: orient(ends).0 });
    let watched_acts = acts.flat_map(|act| testbed.list_watchers(act)).collect();
    Evidence { role, cases, watched_acts, coverage: fetches.len() as f64 }
}
