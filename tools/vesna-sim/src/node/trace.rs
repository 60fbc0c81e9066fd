//! Follows cells through a relay, which the relay itself cannot do.

use std::time::Duration;

use foldhash::HashMap;
use vesna_proto::Lane;

use crate::{Message, NodeId};

/// Longer than a cell waits in a relay.
const GENERATION_DURATION: Duration = Duration::from_secs(3);

/// The origin and the hop count of the cells that recently arrived at a node.
#[derive(Default)]
pub(super) struct Tracer {
    generations: [HashMap<u64, (NodeId, u8)>; 2],
    rotate_at: Duration,
}

impl Tracer {
    pub(super) fn record_arrival(&mut self, now: Duration, message: &Message) {
        let Some(fingerprint) = message.get_fingerprint() else { return };
        if now >= self.rotate_at {
            self.rotate_at = now + GENERATION_DURATION;
            self.generations.swap(0, 1);
            self.generations[0].clear();
        }
        self.generations[0].insert(fingerprint, (message.origin, message.hop_count));
    }

    pub(super) fn label_departure(&mut self, node: NodeId, lane: Lane, bytes: Vec<u8>) -> Message {
        let message = Message { lane, bytes, origin: node, hop_count: 1 };
        let take_arrival = |key| self.generations.iter_mut().find_map(|map| map.remove(&key));
        match message.get_fingerprint().and_then(take_arrival) {
            Some((origin, hops)) => {
                Message { origin, hop_count: hops.saturating_add(1), ..message }
            }
            None => message,
        }
    }
}
