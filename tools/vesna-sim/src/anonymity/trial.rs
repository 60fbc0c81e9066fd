//! An observer, the friend that it tests, and the true publisher.
//!
//! In half of the trials the friend is the publisher. In the others, another client of the friend's
//! entry is, which is the control that is hardest to tell apart.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::seq::SliceRandom;
use vesna_proto::wire::MAX_ID;

use super::ScriptedRelay;
use super::case::Samples;
use super::testbed::Testbed;
use crate::{Network, NodeId};

const OBSERVER_SHARE: f64 = 0.1;
const MAX_OBSERVER_COUNT: usize = 400;

/// The time between two pings. It shares no period with a node's ticks.
pub(super) const PING_INTERVAL: Duration = Duration::from_millis(23);

/// The responses that [`Trial::take_ping_means`] returns.
pub(super) const PING_RESPONSES: [&str; 3] = ["Packet delay", "Later answers", "Earlier answers"];

pub(super) struct Trial {
    pub(super) observer: NodeId,
    pub(super) friend: NodeId,
    pub(super) publisher: NodeId,
    packet_delays_s: Vec<f32>,
}

impl Trial {
    /// Returns the observers, and trials of which no two share a friend or a publisher.
    pub(super) fn draw_all(testbed: &mut Testbed) -> (Vec<NodeId>, Vec<Self>) {
        let observer_count = (OBSERVER_SHARE * f64::from(testbed.node_count())) as usize;
        let observers = testbed.draw_observers(observer_count.min(MAX_OBSERVER_COUNT));
        let (mut used_nodes, mut trials) = (BTreeSet::from_iter(observers.clone()), Vec::new());
        for &observer in &observers {
            let mut friends = testbed.graph.friends(observer).to_vec();
            friends.retain(|friend| !used_nodes.contains(friend));
            friends.shuffle(&mut testbed.rng);
            // Both halves need a control, or else they would differ in their entries.
            let pair = friends.into_iter().find_map(|friend| {
                let mut clients = testbed.iter_clients(testbed.get_custodian(friend));
                Some([
                    friend,
                    clients.find(|client| *client != friend && !used_nodes.contains(client))?,
                ])
            });
            if let Some(pair) = pair {
                let (friend, publisher) = (pair[0], pair[trials.len() % 2]);
                used_nodes.extend([friend, publisher]);
                trials.push(Self { observer, friend, publisher, packet_delays_s: Vec::new() });
            }
        }
        (observers, trials)
    }

    /// Reads the delay of one of the friend's packets, and sends an offer for it to answer.
    pub(super) fn send_ping(&mut self, testbed: &mut Testbed, network: &mut Network) {
        self.packet_delays_s
            .push(network.node(self.friend).draw_packet_delay_s(&mut testbed.rng) as f32);
        let now = network.now();
        self.get_relay(network).offer_id(now, self.friend, MAX_ID);
    }

    /// Returns the mean of each of [`PING_RESPONSES`] since the last call.
    pub(super) fn take_ping_means(&mut self, network: &mut Network) -> [f32; 3] {
        let log = std::mem::take(&mut self.get_relay(network).log);
        let answer_s = Samples::from_iter(log.answers.iter().map(|answer| answer.3.as_secs_f32()))
            .compute_mean();
        // A node that carries chunks reads its socket more often, and so may answer earlier.
        [Samples::from_iter(self.packet_delays_s.drain(..)).compute_mean(), answer_s, -answer_s]
    }

    fn get_relay<'a>(&self, network: &'a mut Network) -> &'a mut ScriptedRelay {
        network.node_mut(self.observer).get_interceptor_mut().expect("every observer has a script")
    }
}
