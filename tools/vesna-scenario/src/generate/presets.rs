//! Scenarios on fixed topologies, each of which isolates one target.

use super::{finish_scenario, round_to_thousandths};
use crate::{Action, Fault, FaultAction, Fetch, File, Header, Id, Line, Link, NodeId, Scenario};

pub(super) const MEGABYTE: u64 = 1_000_000;

/// The number of friends through which a tree of downloaders fans out.
const TREE_FAN_OUT: usize = 10;

/// The number of simultaneous downloads of each node in a tree of downloaders.
const DOWNLOADS_PER_NODE: usize = 8;

/// The number of nodes that hold the files of a tree of downloaders.
const SOURCE_COUNT: usize = 10;

/// Returns 7 idle hops of 20 Mbit/s, 50 ms round trip and 0.5% loss, with consecutive fetches of
/// 5, 20 and 200 MB.
pub fn build_idle_hops() -> Scenario {
    let line = Line { delay_ms: 12.5, loss_percent: 0.5, buffer_ms: 100.0, ..build_line(20.0) };
    let mut builder = Builder::new("idle-hops", 180.0, 0.0);
    let downloader = builder.add_node(line, None);
    let source = (0..7).fold(downloader, |previous, _| builder.add_node(line, Some(previous)));
    for (at_s, megabytes) in [(0.0, 5), (20.0, 20), (55.0, 200)] {
        let file = builder.add_file(megabytes * MEGABYTE, source);
        builder.add_fetch(at_s, downloader, file);
    }
    builder.finish()
}

/// Returns a relay, node 0, with a 2 Mbit/s hop that carries `circuit_count` circuits.
///
/// Four fast fetches arrive at the relay on the same link as those circuits. They run once at 0 s,
/// before the slow hop is loaded, and once at 120 s. Only the second round is measured.
pub fn build_slow_hop(circuit_count: usize) -> Scenario {
    let mut builder = Builder::new("slow-hop", 180.0, 120.0);
    let relay = builder.add_node(build_line(100.0), None);
    let sources = builder.add_sources(relay);
    let slow_node = builder.add_node(build_line(2.0), Some(relay));
    builder.add_downloaders(slow_node, &sources, circuit_count, 45.0);
    let fast_node = builder.add_node(build_line(100.0), Some(relay));
    for &source in &sources[..4] {
        let downloader = builder.add_node(build_line(20.0), Some(fast_node));
        for at_s in [0.0, 120.0] {
            let file = builder.add_file(50 * MEGABYTE, source);
            builder.add_fetch(at_s, downloader, file);
        }
    }
    builder.finish()
}

/// Returns a relay, node 0, that carries `circuit_count` circuits. It rotates its key at 70 s, is
/// killed at 100 s and returns at 105 s.
pub fn build_busy_relay(circuit_count: usize) -> Scenario {
    let mut builder = Builder::new("busy-relay", 150.0, 0.0);
    let relay = builder.add_node(build_line(500.0), None);
    let sources = builder.add_sources(relay);
    let root = builder.add_node(build_line(1000.0), Some(relay));
    builder.add_downloaders(root, &sources, circuit_count, 0.0);
    let restart = Fault { for_s: Some(5.0), ..Fault::new(100.0, FaultAction::Kill, relay) };
    let faults = [Fault::new(70.0, FaultAction::RotateKey, relay), restart];
    builder.scenario.actions.extend(faults.map(Action::Fault));
    builder.finish()
}

/// Returns a relay, node 0, between 4 sources and 4 downloaders, on lines that limit nothing.
pub fn build_unshaped_relay() -> Scenario {
    let line = Line { delay_ms: 0.0, ..build_line(100_000.0) };
    let mut builder = Builder::new("unshaped-relay", 40.0, 0.0);
    let relay = builder.add_node(line, None);
    for _ in 0..4 {
        let source = builder.add_node(line, Some(relay));
        let downloader = builder.add_node(line, Some(relay));
        for _ in 0..DOWNLOADS_PER_NODE {
            let file = builder.add_file(250 * MEGABYTE, source);
            builder.add_fetch(0.0, downloader, file);
        }
    }
    builder.finish()
}

/// Returns a symmetric line without loss.
pub(super) fn build_line(mbit: f64) -> Line {
    Line {
        up_kbit: mbit * 1000.0,
        down_kbit: mbit * 1000.0,
        delay_ms: 5.0,
        jitter_ms: 0.0,
        loss_percent: 0.0,
        buffer_ms: 100.0,
    }
}

pub(super) struct Builder {
    pub(super) scenario: Scenario,
}

impl Builder {
    pub(super) fn new(name: &str, duration_s: f64, measure_from_s: f64) -> Self {
        let header = Header::new(name, duration_s, measure_from_s);
        Self { scenario: Scenario { header, ..Scenario::default() } }
    }

    pub(super) fn add_node(&mut self, line: Line, friend: Option<NodeId>) -> NodeId {
        let node = self.scenario.lines.len() as NodeId;
        self.scenario.lines.push(line);
        self.scenario.links.extend(friend.map(|friend| Link { a: friend, b: node }));
        node
    }

    pub(super) fn add_file(&mut self, size: u64, holder: NodeId) -> usize {
        let index = self.scenario.files.len();
        let name = format!("Выпуск {}.mp3", get_episode_number(index));
        self.scenario.files.push(File { id: index.into(), name, size, holders: vec![holder] });
        index
    }

    pub(super) fn add_fetch(&mut self, at_s: f64, node: NodeId, file: usize) {
        let query = format!("выпуск {}", get_episode_number(file));
        let fetch = Fetch::new(Id::Number(0), at_s, node, query, file.into());
        self.scenario.actions.push(Action::Fetch(fetch));
    }

    /// Adds sources that reach `relay` through one link.
    fn add_sources(&mut self, relay: NodeId) -> Vec<NodeId> {
        let hub = self.add_node(build_line(1000.0), Some(relay));
        (0..SOURCE_COUNT).map(|_| self.add_node(build_line(100.0), Some(hub))).collect()
    }

    /// Adds a tree of nodes below `root`, which start `fetch_count` fetches within 40 s of
    /// `start_s`. Each file has one holder and is fetched about 8 times.
    fn add_downloaders(
        &mut self,
        root: NodeId,
        sources: &[NodeId],
        fetch_count: usize,
        start_s: f64,
    ) {
        let node_count = fetch_count.div_ceil(DOWNLOADS_PER_NODE);
        let mut tree = vec![root];
        for index in 0..node_count {
            tree.push(self.add_node(build_line(100.0), Some(tree[index / TREE_FAN_OUT])));
        }
        let files: Vec<usize> = (sources.iter().cycle().take(node_count.max(DOWNLOADS_PER_NODE)))
            .map(|&source| self.add_file(20 * MEGABYTE, source))
            .collect();
        for index in 0..fetch_count {
            let (round, downloader) = (index / node_count, index % node_count);
            let at_s = round_to_thousandths(start_s + 40.0 * index as f64 / fetch_count as f64);
            self.add_fetch(at_s, tree[1 + downloader], files[(downloader + round) % files.len()]);
        }
    }

    pub(super) fn finish(self) -> Scenario {
        finish_scenario(self.scenario)
    }
}

/// Returns a number of fixed length, so that none is a prefix of another.
fn get_episode_number(file: usize) -> usize {
    10_000 + file
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn presets_are_valid_scenarios() {
        for (scenario, expected_fetch_count) in [
            (build_idle_hops(), 3),
            (build_slow_hop(2000), 2008),
            (build_busy_relay(2000), 2000),
            (build_unshaped_relay(), 32),
        ] {
            let mut written = Vec::new();
            scenario.write(&mut written).unwrap();
            assert_eq!(Scenario::read(&written[..]).unwrap(), scenario);
            assert_eq!(scenario.fetches().count(), expected_fetch_count);
        }
    }
}
