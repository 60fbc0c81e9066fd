//! Tests a route toward a source by replaying the cell that opened a circuit on it.
//!
//! Once the source has forgotten the circuit, it answers a replay that reaches it. The observer
//! needs no key for that, and numbers its probes in the reverse route, which the answer returns.

use std::collections::BTreeMap;

use vesna_proto::Lane;

use super::fields::{self, ERROR_CODE, FORWARD_ROUTE, INVALID_ROUTE_CODE, REVERSE_ROUTE};
use crate::{Context, Message, MessageKind, NodeId};

/// Starts the reverse route of a probe, before the probe's number.
const MARKER: &[u8] = b"probe";

/// One round of probes.
#[derive(Clone, Copy)]
pub(super) enum Probe {
    /// Damages the layer at this depth. The suspect's outermost layer has depth 0.
    Altered(u8),
    /// Leaves the route intact, in the round with this index.
    Intact(u8),
}

/// A circuit under test.
#[derive(Default)]
pub(super) struct Target {
    open_cell: Vec<u8>,
    /// The least depth at which damage did not stop the cell.
    pub(super) used_slot_count: Option<u8>,
    pub(super) error_count: u32,
    /// The last round in which the intact route worked.
    pub(super) last_round: Option<u8>,
}

#[derive(Default)]
pub(super) struct Prober {
    /// By label and friend.
    pub(super) targets: BTreeMap<(u64, NodeId), Target>,
    /// Sent on every target in the next turn.
    pub(super) next_probe: Option<Probe>,
}

impl Prober {
    pub(super) fn add_target(&mut self, key: (u64, NodeId), open_cell: Vec<u8>) {
        self.targets.insert(key, Target { open_cell, ..Target::default() });
    }

    pub(super) fn send_probes(&mut self, context: &mut Context) {
        let Some(probe) = self.next_probe.take() else { return };
        for (&(_, friend), target) in &self.targets {
            let mut cell = target.open_cell.clone();
            let number = match probe {
                Probe::Altered(depth) => {
                    fields::damage_layer(&mut cell[FORWARD_ROUTE], depth.into());
                    [0, depth]
                }
                Probe::Intact(round) => [1, round],
            };
            cell[REVERSE_ROUTE][..MARKER.len() + 2].copy_from_slice(&[MARKER, &number].concat());
            context.send(friend, Lane::Control, cell);
        }
    }

    /// Records `message` if it answers a probe, and returns whether it does.
    pub(super) fn take_response(&mut self, friend: NodeId, message: &Message) -> bool {
        let target = message.get_label().and_then(|label| self.targets.get_mut(&(label, friend)));
        let Some(target) = target else { return false };
        match (message.get_kind(), message.bytes[FORWARD_ROUTE].strip_prefix(MARKER)) {
            (_, None) => return false,
            (MessageKind::Error, _) => {
                target.error_count += u32::from(message.bytes[ERROR_CODE] == INVALID_ROUTE_CODE);
            }
            (_, Some(&[0, depth, ..])) => drop(target.used_slot_count.get_or_insert(depth)),
            (_, Some(number)) => target.last_round = target.last_round.max(Some(number[1])),
        }
        true
    }
}
