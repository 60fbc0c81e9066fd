//! Scenarios of disjoint lines of nodes. Each line has one download, so its path is known, and a
//! history shows which fault caused which report.

use super::presets::{Builder, MEGABYTE, build_line};
use crate::{Action, Fault, FaultAction, NodeId, Scenario};

/// By this time a download has verified its first chunks, and it has at least 10 s to go.
const FAULT_AT_S: f64 = 15.0;

/// Longer than the 15 s within which a break must be reported.
const LONG_FAULT_S: f64 = 20.0;

/// Shorter than the 5 s after which a silent link is down.
const SHORT_FAULT_S: f64 = 2.0;

/// The last whole second at which a route is certainly younger than 10 minutes.
const ROUTE_AGE_S: f64 = 599.0;

/// Returns one line for each fault at a downloader, at a relay and at a source.
pub fn build_line_faults() -> Scenario {
    use FaultAction::{CorruptFile, Cut, Kill, Pause, RotateKey, Stop, Throttle, Wipe};
    let mut builder = Builder::new("line-faults", 100.0, 0.0);
    let long_faults =
        [Stop, Kill, Pause, Wipe, Cut, Throttle].map(|action| (action, Some(LONG_FAULT_S)));
    let other_faults = [(Kill, Some(SHORT_FAULT_S)), (RotateKey, None)];
    for (action, for_s) in long_faults.into_iter().chain(other_faults) {
        for (node_count, index) in [(3, 0), (5, 2), (3, 2)] {
            let (nodes, _) = add_download(&mut builder, node_count, 5, None);
            let up_kbit = (action == Throttle).then_some(200.0);
            let fault = Fault { for_s, up_kbit, ..Fault::new(FAULT_AT_S, action, nodes[index]) };
            builder.scenario.actions.push(Action::Fault(fault));
        }
    }
    for has_second_holder in [false, true] {
        let (nodes, file) = add_download(&mut builder, 3, 5, None);
        if has_second_holder {
            // It joins after the download has reached the damaged chunk of the other copy.
            let holder = builder.add_node(build_line(2.0), Some(nodes[1]));
            builder.scenario.files[file].holders.push(holder);
            let cut = Fault { for_s: Some(25.0), ..Fault::new(0.0, Cut, holder) };
            builder.scenario.actions.push(Action::Fault(cut));
        }
        let fault = Fault { file: Some(file.into()), ..Fault::new(0.0, CorruptFile, nodes[2]) };
        builder.scenario.actions.push(Action::Fault(fault));
    }
    builder.finish()
}

/// Returns four lines of 7 hops. On three, a download starts 599 s after its search: one is left
/// alone, one rotates all keys each minute, and one also restarts its relays. On the fourth, which
/// rotates too, a download runs until the keys that sealed its first route have been erased.
pub fn build_route_age() -> Scenario {
    let mut builder = Builder::new("route-age", 780.0, 0.0);
    add_download(&mut builder, 8, 5, Some(ROUTE_AGE_S));
    let (rotating, _) = add_download(&mut builder, 8, 5, Some(ROUTE_AGE_S));
    let (restarting, _) = add_download(&mut builder, 8, 5, Some(ROUTE_AGE_S));
    let (downloading, _) = add_download(&mut builder, 8, 200, None);
    let rotations = (rotating.iter().chain(&restarting).chain(&downloading)).flat_map(|&node| {
        (10..780).step_by(60).map(move |at_s| Fault::new(at_s.into(), FaultAction::RotateKey, node))
    });
    let restarts = restarting[1..7].iter().map(|&relay| Fault {
        for_s: Some(LONG_FAULT_S),
        ..Fault::new(FAULT_AT_S, FaultAction::Kill, relay)
    });
    builder.scenario.actions.extend(rotations.chain(restarts).map(Action::Fault));
    builder.finish()
}

/// Adds a line of 2 Mbit/s, whose first node fetches a file from its last one at time 0. Returns
/// the nodes and the file.
fn add_download(
    builder: &mut Builder,
    node_count: usize,
    megabytes: u64,
    download_after_s: Option<f64>,
) -> (Vec<NodeId>, usize) {
    let mut nodes = Vec::new();
    for _ in 0..node_count {
        nodes.push(builder.add_node(build_line(2.0), nodes.last().copied()));
    }
    let source = nodes[node_count - 1];
    let file = builder.add_file(megabytes * MEGABYTE, source);
    // No query matches this file, so no result may show it.
    builder.add_file(1000, source);
    builder.add_fetch(0.0, nodes[0], file);
    if let Some(Action::Fetch(fetch)) = builder.scenario.actions.last_mut() {
        fetch.download_after_s = download_after_s;
    }
    (nodes, file)
}
