//! The experiment in which observers watch a friend's uplink.
//!
//! A node's relay and endpoint share one line. An observer keeps a download of its own running
//! through a friend's relay, while a colluder elsewhere starts to download a file. If the
//! observer's rate falls, that friend sends the file: as its holder, or as a relay.

use std::time::Duration;

use rand::RngExt;
use vesna_scenario::{Action, Fetch, Id, LineClass, Link};

use super::fields::format_word;
use super::flags::Flags;
use super::testbed::{OBSERVER_LINE, Testbed};
use super::trial::Trial;
use crate::{Network, NodeId};

/// When the observer's download starts, and when the colluder's does, in seconds.
const COVER_START_S: f64 = 2.0;
const PROBE_START_S: f64 = 16.0;
const END_S: f64 = 27.0;

/// The windows in which the observer measures its rate, before and during the other download.
const WINDOW_STARTS_S: [u64; 2] = [11, 22];
const WINDOW: Duration = Duration::from_secs(5);

/// The observer flags a friend if its rate falls below this share.
const MAX_RATE_SHARE: f64 = 0.85;

struct Test {
    trial: Trial,
    cover_file: Id,
}

pub(super) fn run(testbed: &mut Testbed) -> Flags {
    let (observers, trials) = Trial::draw_all(testbed);
    let publishers = Vec::from_iter(trials.iter().map(|trial| trial.publisher));
    let tests = Vec::from_iter(trials.into_iter().map(|trial| Test::add(testbed, trial)));
    let mut network = testbed.create_publishing_network(&observers, &publishers);
    let [idle_bytes, probed_bytes] = WINDOW_STARTS_S.map(|start_s| {
        network.run_until(Duration::from_secs(start_s));
        let earlier: Vec<_> =
            tests.iter().map(|test| test.count_verified_bytes(&network)).collect();
        network.run_for(WINDOW);
        let later = tests.iter().map(|test| test.count_verified_bytes(&network));
        later.zip(earlier).map(|(later, earlier)| later - earlier).collect::<Vec<_>>()
    });

    let mut flags = Flags::default();
    for (index, Test { trial, .. }) in tests.iter().enumerate() {
        let is_flagged = probed_bytes[index] < MAX_RATE_SHARE * idle_bytes[index];
        flags.record_trial(testbed, trial, "Slower relaying", is_flagged);
    }
    flags
}

impl Test {
    /// Adds the files, the fetches, and a second node of the observer that holds its cover file.
    fn add(testbed: &mut Testbed, trial: Trial) -> Self {
        let Trial { observer, friend, publisher, .. } = trial;
        let cover_source = testbed.scenario.lines.len() as NodeId;
        testbed.scenario.lines.push(OBSERVER_LINE);
        testbed.scenario.links.push(Link { a: observer, b: cover_source });
        testbed.scenario.entries.insert(observer, vec![friend]);

        let node_count = testbed.node_count();
        let mut nodes = std::iter::repeat_with(|| testbed.rng.random_range(0..node_count));
        let is_fiber =
            |&node: &NodeId| testbed.scenario.lines[node as usize].classify() == LineClass::Fiber;
        let colluder = nodes.find(is_fiber).expect("the sequence is endless");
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
        add_fetch(PROBE_START_S, colluder, holder);
        Self { trial, cover_file }
    }

    fn count_verified_bytes(&self, network: &Network) -> f64 {
        let hash = network.catalog().get_info(&self.cover_file).hash;
        let protocol = network.node(self.trial.observer).protocol();
        protocol
            .and_then(|protocol| protocol.get_download_status(&hash))
            .map_or(0.0, |status| status.verified_bytes as f64)
    }
}
