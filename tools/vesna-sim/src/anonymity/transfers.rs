//! Transfers between an observer and a user whose entry is the observer's friend.
//!
//! The observer becomes a client of that entry, so that the user's line is the only bottleneck. It
//! measures the circuit, and how long the entry's other friends take to answer offers meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use vesna_proto::wire::MAX_ID;
use vesna_scenario::{Action, Fetch};

use super::ScriptedRelay;
use super::case::{Case, Role, Samples, Transfer};
use super::circuit_log::CircuitLog;
use super::fields::format_word;
use super::testbed::Testbed;
use crate::{Context, Interceptor, Message, Network, NodeId, Verdict};

/// The time for one transfer, and for timing the friends' answers before it.
const TRANSFER_TIME: Duration = Duration::from_secs(8);
const IDLE_TIME: Duration = Duration::from_secs(2);
const PING_INTERVAL: Duration = Duration::from_millis(73);

/// A node whose relay follows a script, and which logs its own circuits.
pub(super) struct Observer {
    pub(super) relay: ScriptedRelay,
    pub(super) circuits: CircuitLog,
}

/// Runs one transfer for each true case, one at a time for each observer.
///
/// `plan_fetch` returns the downloader, and the index of the file.
pub(super) fn measure_transfers(
    testbed: &Testbed,
    network: &mut Network,
    role: Role,
    cases: &mut [Case],
    plan_fetch: impl Fn(&Case) -> (NodeId, usize),
) {
    let mut queues = BTreeMap::<NodeId, Vec<&mut Case>>::new();
    for case in cases.iter_mut().filter(|case| testbed.is_entry_case(case)) {
        queues.entry(case.observer).or_default().push(case);
    }
    while queues.values().any(|queue| !queue.is_empty()) {
        let round: Vec<&mut Case> = queues.values_mut().filter_map(Vec::pop).collect();
        let start = network.now() + IDLE_TIME;
        let depositors = round.iter().map(|case| case.act.user).filter(|_| role == Role::Depositor);
        let depositors = Vec::from_iter(depositors);
        depositors.iter().for_each(|&user| testbed.start_deposit(network, user));
        for case in &round {
            prepare_observer(testbed, network, case, start + TRANSFER_TIME);
            let (downloader, file) = plan_fetch(case);
            let (op, query) = ((case.act.index + (file << 24)).into(), format_word(file));
            let fetch = Fetch::new(op, start.as_secs_f64(), downloader, query, file.into());
            network.schedule(Action::Fetch(fetch));
        }
        network.run_until(start + TRANSFER_TIME);
        for case in round {
            let (downloader, file) = plan_fetch(case);
            let hash = network.catalog().get_info(&file.into()).hash;
            let (protocol, uptime) = network.node_mut(downloader).protocol_mut().expect("it runs");
            protocol.stop_download(uptime, &hash);
            let other_end = if role == Role::Depositor { case.neighbour } else { case.act.user };
            case.transfer = Some(Box::new(read_transfer(network, case, other_end, start)));
        }
        depositors.into_iter().for_each(|user| network.stop_deposit(user));
        network.run_for(IDLE_TIME);
    }
}

/// Attaches the observer to the entry, and makes it ping their mutual friends until `end`.
fn prepare_observer(testbed: &Testbed, network: &mut Network, case: &Case, end: Duration) {
    let now = network.now();
    network.node_mut(case.observer).set_entries(&[case.neighbour]);
    let observer = get_observer(network, case.observer);
    observer.circuits.flows.clear();
    observer.relay.log.answers.clear();
    for time in (0..).map(|index| now + PING_INTERVAL * index).take_while(|&time| time < end) {
        let friends = testbed.graph.friends(case.observer).iter();
        for &friend in friends.filter(|&&friend| testbed.are_friends(friend, case.neighbour)) {
            observer.relay.offer_id(time, friend, MAX_ID);
        }
    }
}

fn read_transfer(
    network: &mut Network,
    case: &Case,
    other_end: NodeId,
    start: Duration,
) -> Transfer {
    let Observer { relay, circuits } = get_observer(network, case.observer);
    let mut features = case.features;
    if let Some(flow) = circuits.flows.values().find(|flow| flow.user == Some(other_end)) {
        flow.write_features(&mut features);
    }
    let mut delays = BTreeMap::<NodeId, [Vec<f32>; 2]>::new();
    for &(time, friend, _, delay) in &relay.log.answers {
        delays.entry(friend).or_default()[usize::from(time > start)].push(delay.as_secs_f32());
    }
    let compute_rise = |(friend, delays): (NodeId, [Vec<f32>; 2])| {
        let [idle, loaded] = delays.map(|delays| Samples::from_iter(delays).compute_mean());
        (friend, loaded - idle)
    };
    Transfer { features, answer_delay_rises: delays.into_iter().map(compute_rise).collect() }
}

pub(super) fn get_observer(network: &mut Network, node: NodeId) -> &mut Observer {
    network.node_mut(node).get_interceptor_mut().expect("every observer has an interceptor")
}

impl Interceptor for Observer {
    fn on_receive(
        &mut self,
        context: &mut Context,
        friend: NodeId,
        message: &mut Message,
    ) -> Verdict {
        self.circuits.on_receive(context, friend, message);
        self.relay.on_receive(context, friend, message)
    }

    fn on_send(&mut self, context: &mut Context, friend: NodeId, message: &mut Message) -> Verdict {
        self.circuits.on_send(context, friend, message)
    }

    fn on_iteration(&mut self, context: &mut Context) {
        self.relay.on_iteration(context);
    }

    fn poll_timeout(&self) -> Option<Duration> {
        self.relay.poll_timeout()
    }
}
