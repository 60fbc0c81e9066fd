//! The experiment in which observers watch a friend's uplink.
//!
//! A node's relay and endpoint share one line. An observer keeps a download of its own running
//! through a friend's relay, while an accomplice elsewhere starts to download a file. If the
//! observer's rate falls, that friend sends the file: as its holder, or as a relay.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use vesna_scenario::{Action, Fetch, Id, LineClass, Link};

use super::fields::format_word;
use super::flags::Flags;
use super::testbed::{OBSERVER_LINE, Testbed};
use crate::{Network, NodeId};

const OBSERVER_SHARE: f64 = 0.04;
const MAX_OBSERVER_COUNT: usize = 150;

/// When the observer's download starts, and when the accomplice's does, in seconds.
const COVER_START_S: f64 = 2.0;
const PROBE_START_S: f64 = 16.0;
const END_S: f64 = 27.0;

/// The windows in which the observer measures its rate, before and during the other download.
const WINDOW_STARTS_S: [u64; 2] = [11, 22];
const WINDOW: Duration = Duration::from_secs(5);

/// The observer flags a friend if its rate falls below this share.
const MAX_RATE_SHARE: f64 = 0.85;

struct Trial {
    observer: NodeId,
    friend: NodeId,
    /// The friend, or else a random node.
    publisher: NodeId,
    cover_file: Id,
}

pub(super) fn run(testbed: &mut Testbed) -> Flags {
    let node_count = testbed.node_count();
    let observer_count = (OBSERVER_SHARE * f64::from(node_count)) as usize;
    let observers = testbed.draw_observers(observer_count.min(MAX_OBSERVER_COUNT));
    let add_trial = |(index, &observer)| Trial::add(testbed, observer, &observers, index % 3 != 0);
    let trials: Vec<Trial> = observers.iter().enumerate().map(add_trial).collect();
    let publishers = Vec::from_iter(trials.iter().map(|trial| trial.publisher));
    let mut network = testbed.create_publishing_network(&observers, &publishers);
    let [idle_bytes, probed_bytes] = WINDOW_STARTS_S.map(|start_s| {
        network.run_until(Duration::from_secs(start_s));
        let earlier: Vec<_> = trials.iter().map(|it| it.count_verified_bytes(&network)).collect();
        network.run_for(WINDOW);
        let later = trials.iter().map(|trial| trial.count_verified_bytes(&network));
        later.zip(earlier).map(|(later, earlier)| later - earlier).collect::<Vec<_>>()
    });

    let mut flags = Flags::default();
    for (index, trial) in trials.iter().enumerate() {
        let is_flagged = probed_bytes[index] < MAX_RATE_SHARE * idle_bytes[index];
        let (line, is_publisher) =
            (testbed.get_line(trial.friend), trial.publisher == trial.friend);
        flags.record_trial("Slower relaying", line, is_publisher, is_flagged);
    }
    flags
}

impl Trial {
    /// Adds the files, the fetches, and a second node of the observer that holds its cover file.
    fn add(testbed: &mut Testbed, observer: NodeId, observers: &[NodeId], is_holder: bool) -> Self {
        let friend = *testbed.graph.friends(observer).choose(&mut testbed.rng).expect("it has 6");
        let cover_source = testbed.scenario.lines.len() as NodeId;
        testbed.scenario.lines.push(OBSERVER_LINE);
        testbed.scenario.links.push(Link { a: observer, b: cover_source });
        testbed.scenario.entries.insert(observer, vec![friend]);

        let node_count = testbed.node_count();
        let mut nodes = std::iter::repeat_with(|| testbed.rng.random_range(0..node_count));
        let is_fiber =
            |&it: &NodeId| testbed.scenario.lines[it as usize].classify() == LineClass::Fiber;
        let accomplice = nodes.find(is_fiber).expect("the sequence is endless");
        let other_user = nodes.find(|node| !observers.contains(node));
        let publisher = other_user.filter(|_| !is_holder).unwrap_or(friend);
        let holder = testbed.get_server(publisher);

        let bytes_per_s = testbed.scenario.lines[friend as usize].up_kbit * 125.0;
        let mut add_fetch = |at_s, node, holder| {
            // Large enough to last through the experiment on the friend's line.
            let size = (bytes_per_s * (END_S - at_s)) as u64;
            let index = testbed.add_file(None, holder, size);
            let fetch = Fetch::new(index.into(), at_s, node, format_word(index), index.into());
            testbed.scenario.actions.push(Action::Fetch(fetch));
            Id::from(index)
        };
        let cover_file = add_fetch(COVER_START_S, observer, cover_source);
        add_fetch(PROBE_START_S, accomplice, holder);
        Self { observer, friend, publisher, cover_file }
    }

    fn count_verified_bytes(&self, network: &Network) -> f64 {
        let hash = network.catalog().get_info(&self.cover_file).hash;
        let protocol = network.node(self.observer).protocol();
        protocol
            .and_then(|it| it.get_download_status(&hash))
            .map_or(0.0, |it| it.verified_bytes as f64)
    }
}
