//! Running copies, as flows that share the two ends' lines and the network's relays.

use vesna_scenario::NodeId;

use super::host::Host;

const MBIT: f64 = 125_000.0;

/// The share of a line that carries content. Headers and floods take the rest.
const PAYLOAD_SHARE: f64 = 0.75;

/// The rate of one route, and of all routes together for each node: half of what the uplinks carry
/// at six hops.
const ROUTE_RATE: f64 = 10.0 * MBIT;
const NETWORK_RATE_PER_NODE: f64 = 2.5 * MBIT;

/// The least spare capacity that a mark tells from none.
const MIN_SPARE_RATE: f64 = 0.25 * MBIT;

/// How long a copy waits for a source that does not deliver, in seconds.
const STALL_TIMEOUT_S: f64 = 20.0;

pub(super) struct Flow {
    pub(super) file_index: usize,
    pub(super) mirror_index: usize,
    pub(super) receiver: NodeId,
    /// `None` if every source was a false claim.
    pub(super) sender: Option<NodeId>,
    pub(super) received_bytes: f64,
    pub(super) size: f64,
    pub(super) stalled_s: f64,
}

#[derive(Clone, Copy, Default)]
struct Load {
    sent_count: f64,
    received_count: f64,
    sent_rate: f64,
}

pub(super) struct Flows {
    flows: Vec<Flow>,
    loads: Vec<Load>,
    /// The share of their demand that the relays give the flows.
    network_share: f64,
}

impl Flows {
    pub(super) fn new(node_count: usize) -> Self {
        Self { flows: Vec::new(), loads: vec![Load::default(); node_count], network_share: 1.0 }
    }

    pub(super) fn push(&mut self, flow: Flow) {
        self.flows.push(flow);
    }

    /// Returns what the mark of a hit from `node` would say, in bytes per second.
    pub(super) fn get_spare_rate(&self, hosts: &[Host], node: NodeId) -> f64 {
        let spare_rate =
            PAYLOAD_SHARE * hosts[node as usize].up_rate - self.loads[node as usize].sent_rate;
        if spare_rate < MIN_SPARE_RATE { 0.0 } else { spare_rate.min(ROUTE_RATE) }
    }

    /// Advances by `step_s`, and returns the flows that have completed or given up.
    pub(super) fn advance(&mut self, hosts: &[Host], step_s: f64) -> Vec<Flow> {
        self.loads.fill(Load::default());
        for flow in &mut self.flows {
            let is_online = |node: NodeId| hosts[node as usize].is_online;
            flow.sender =
                flow.sender.filter(|&sender| is_online(sender) && is_online(flow.receiver));
            if let Some(sender) = flow.sender {
                self.loads[sender as usize].sent_count += 1.0;
                self.loads[flow.receiver as usize].received_count += 1.0;
            }
        }
        let mut total_demand = 0.0;
        for flow in &mut self.flows {
            let Some(sender) = flow.sender.map(|node| node as usize) else {
                flow.stalled_s += step_s;
                continue;
            };
            let receiver = flow.receiver as usize;
            let up_rate = hosts[sender].up_rate / self.loads[sender].sent_count;
            let down_rate = hosts[receiver].down_rate / self.loads[receiver].received_count;
            let demand = (PAYLOAD_SHARE * up_rate.min(down_rate)).min(ROUTE_RATE);
            let bytes = (demand * self.network_share * step_s).min(flow.size - flow.received_bytes);
            total_demand += demand;
            self.loads[sender].sent_rate += bytes / step_s;
            flow.received_bytes += bytes;
        }
        self.network_share = (NETWORK_RATE_PER_NODE * hosts.len() as f64 / total_demand).min(1.0);
        let has_ended = |flow: &mut Flow| flow.is_complete() || flow.stalled_s >= STALL_TIMEOUT_S;
        self.flows.extract_if(.., has_ended).collect()
    }
}

impl Flow {
    pub(super) fn is_complete(&self) -> bool {
        self.size - self.received_bytes < 1.0
    }
}
