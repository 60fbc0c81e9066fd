//! Every break is reported to both ends within 15 s, and the download resumes.

use rand::RngExt;
use rand::rngs::StdRng;
use vesna_scenario::{Action, Fault, FaultAction, Link};
use vesna_sim::{Context, Interceptor, Message, Network, NodeId, Verdict};

use crate::recorder::{Recorder, check_routing};
use crate::support::*;

const FILE_SIZE: u64 = 6_000_000;

/// Longer than the time within which a break must be reported.
const FAULT_DURATION_S: f64 = 25.0;

/// Returns a chain whose node 0 has part of a download, and the source's ID.
fn start_download_over_chain(rng: &mut StdRng) -> (Network, NodeId) {
    let source = rng.random_range(2..=7);
    let mut scenario = build_chain(rng, source, FILE_SIZE);
    limit_uplinks(&mut scenario, 1500.0);
    let mut network = start_network(rng, &scenario);
    start_fetch(&mut network, 0);
    wait_for_progress(&mut network, 0, rng.random_range(1..FILE_SIZE / 3));
    (network, source)
}

/// Breaks a download over a chain with `inject_fault`, which gets the source's ID and returns the
/// node that it stops, if any.
fn check_break(inject_fault: impl Fn(&mut StdRng, &mut Network, NodeId) -> Option<NodeId> + Sync) {
    check_seeds(16, |rng| {
        let (mut network, source) = start_download_over_chain(rng);

        let broken_at = network.now();
        let stopped_node = inject_fault(rng, &mut network, source);
        network.run_for(to_duration(15.0));
        for end in [0, source].into_iter().filter(|&end| Some(end) != stopped_node) {
            let is_reported =
                Recorder::get(&network, end).breaks.iter().any(|report| report.0 >= broken_at);
            assert!(is_reported, "node {end} of 0..={source} reported no break within 15 s");
        }
        if stopped_node != Some(0) {
            let status =
                network.node(0).protocol().unwrap().get_download_status(&get_hash(&network));
            assert!(status.unwrap().stall.is_some(), "the status shows no stall");
        }
        check_resumption(&mut network, source);
    });
}

/// Checks that the download of node 0 completes, and that `source` serves no verified chunk.
fn check_resumption(network: &mut Network, source: NodeId) {
    let hash = get_hash(network);
    let verified = network.node_mut(0).disk_mut().get_resume(&hash).unwrap().verified;
    network.node_mut(source).disk_mut().read_log = Some(Vec::new());
    wait_for_completion(network, 0, 200.0);
    let served = network.node_mut(source).disk_mut().read_log.take().unwrap();
    assert!(!served.is_empty());
    let repeated: Vec<_> = served.into_iter().filter(|&index| verified.contains(index)).collect();
    assert!(repeated.is_empty(), "verified chunks were fetched again: {repeated:?}");
    check_routing(network);
}

fn check_node_fault(action: FaultAction, first_node: NodeId) {
    check_break(|rng, network, source| {
        let node = rng.random_range(first_node..=source);
        network.schedule(create_fault(network.now().as_secs_f64(), action, node, FAULT_DURATION_S));
        Some(node)
    });
}

#[test]
fn kill_is_reported() {
    check_node_fault(FaultAction::Kill, 0);
}

#[test]
fn stop_is_reported() {
    check_node_fault(FaultAction::Stop, 0);
}

#[test]
fn wipe_is_reported() {
    check_node_fault(FaultAction::Wipe, 1);
}

#[test]
fn pause_is_reported() {
    // A paused downloader has unread chunks, and a paused source unread requests.
    check_break(|rng, network, source| {
        let (at_s, node) = (network.now().as_secs_f64(), rng.random_range(1..source));
        network.schedule(create_fault(at_s, FaultAction::Pause, node, FAULT_DURATION_S));
        None
    });
}

#[test]
fn silent_cut_is_reported() {
    check_break(|rng, network, source| {
        let node = rng.random_range(0..source);
        let fault = Fault::new(network.now().as_secs_f64(), FaultAction::Cut, node);
        let fault = Fault { peer: Some(node + 1), for_s: Some(FAULT_DURATION_S), ..fault };
        network.schedule(Action::Fault(fault));
        None
    });
}

#[test]
fn loss_in_one_direction_is_reported() {
    check_break(|rng, network, source| {
        let node = rng.random_range(0..source);
        let (sender, receiver) = if rng.random() { (node, node + 1) } else { (node + 1, node) };
        let until = network.now() + to_duration(FAULT_DURATION_S);
        network.node_mut(sender).cut_outgoing(receiver, until);
        None
    });
}

/// Discards every message to one friend, while their link stays up.
pub(crate) struct BlackHole(pub(crate) NodeId);

impl Interceptor for BlackHole {
    fn on_send(&mut self, _: &mut Context, friend: NodeId, _: &mut Message) -> Verdict {
        if friend == self.0 { Verdict::Drop } else { Verdict::Pass }
    }
}

#[test]
fn relay_that_discards_cells_in_one_direction_is_reported() {
    check_seeds(32, |rng| {
        let (mut network, source) = start_download_over_chain(rng);
        let relay = rng.random_range(1..source);
        let target = if rng.random() { relay - 1 } else { relay + 1 };
        network.node_mut(relay).set_interceptor(BlackHole(target));
        network.run_for(to_duration(15.0));
        for end in [0, source] {
            assert_ne!(Recorder::get(&network, end).breaks, [], "node {end} of 0..={source}");
        }
    });
}

#[test]
fn download_resumes_over_another_path() {
    check_seeds(16, |rng| {
        // Two paths from 0 to 5. The second comes up only when the download uses the first.
        let pairs = [(0, 1), (1, 2), (2, 5), (0, 3), (3, 4), (4, 5)];
        let links = pairs.map(|(a, b)| Link { a, b }).to_vec();
        let mut scenario = build_scenario(rng, links, &[5], FILE_SIZE);
        limit_uplinks(&mut scenario, 1500.0);
        let mut network = start_network(rng, &scenario);
        network.node_mut(3).kill();
        start_fetch(&mut network, 0);
        wait_for_progress(&mut network, 0, rng.random_range(1..FILE_SIZE / 3));
        network.node_mut(rng.random_range(1..=2)).kill();
        network.run_for(to_duration(3.0));
        network.node_mut(3).start();
        check_resumption(&mut network, 5);
    });
}
