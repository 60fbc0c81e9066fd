//! The experiment in which observers look for the sole holder of a file.
//!
//! An observer repeats a query through all its friends at once, and then for each friend with
//! that friend served late, by several delays. Every node near the observer, and a sample of the others, has a file
//! that matches, so that one flood probes for all of them. Then the observer exchanges a file with
//! each client of its friends, in both directions.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use vesna_proto::wire::Query;
use vesna_scenario::generate::UNFETCHED_SIZE;

use super::case::{Act, Case, Evidence, Feature, Features, Role, Samples};
use super::circuit_log::CircuitLog;
use super::fields::{count_erased_slots, format_word, is_same_route};
use super::testbed::{START_TIME, Testbed};
use super::transfers::{Observer, get_observer, measure_transfers};
use super::{ScriptedRelay, build_query};
use crate::{Message, Network, NodeId};

const OBSERVER_SHARE: f64 = 0.05;
pub(super) const MAX_OBSERVER_COUNT: usize = 150;

/// The number of holders that stand for the nodes at 3 hops, and for those beyond.
const SAMPLED_HOLDER_COUNT: usize = 40;

const REPEAT_COUNT: u32 = 4;
const PROBE_INTERVAL: Duration = Duration::from_secs(3);
const DRAIN_TIME: Duration = Duration::from_secs(8);

/// The longest delay after which a friend still takes the query shows the most.
const LATE_DELAYS_MS: [u64; 4] = [120, 220, 350, 650];

/// The size of a file that may be downloaded, in bytes.
pub(super) const FILE_SIZE: u64 = 5_000_000;

/// The friend that gets a query late, and the delay.
type LateDelivery = (NodeId, Duration);

/// One observer's plan.
struct Plan {
    observer: NodeId,
    /// The act of each holder, whose index is that of its file, and its weight.
    holders: BTreeMap<NodeId, (Act, f64)>,
    /// Each query, when it is offered, and who gets it late.
    probes: Vec<(Query, Duration, Option<LateDelivery>)>,
}

/// What an observer reads from one hit.
struct Hit {
    /// The friend that delivered it.
    friend: NodeId,
    late: Option<LateDelivery>,
    delay_s: f32,
    erased_slot_count: f32,
    spare_mbit: f32,
}

pub(super) fn run(testbed: &mut Testbed) -> (Vec<Evidence>, String) {
    let observers = draw_observers(testbed, MAX_OBSERVER_COUNT);
    let plans: Vec<Plan> =
        observers.iter().map(|&observer| Plan::draw(testbed, observer, &observers)).collect();
    let add_probe_file =
        |&observer: &NodeId| (observer, testbed.add_file(None, observer, FILE_SIZE));
    let probe_files: BTreeMap<_, _> = observers.iter().map(add_probe_file).collect();
    let mut network = testbed.create_network(&observers);
    for plan in &plans {
        let relay = plan.script_relay(testbed);
        let observer = Observer { relay, circuits: CircuitLog::for_endpoint() };
        network.node_mut(plan.observer).set_interceptor(observer);
    }
    testbed.start_network(&mut network);
    let probe_times = plans.iter().flat_map(|plan| &plan.probes).map(|&(_, time, _)| time);
    network.run_until(probe_times.max().unwrap_or_default() + DRAIN_TIME);

    let mut cases: Vec<Case> =
        plans.iter().flat_map(|plan| plan.build_cases(testbed, &mut network)).collect();
    let true_cases = cases.iter().filter(|case| testbed.is_entry_case(case));
    let mut induced_cases: Vec<Case> = true_cases
        .map(|case| testbed.create_case(case.act, case.observer, case.neighbour))
        .collect();
    measure_transfers(testbed, &mut network, Role::Holder, &mut cases, |case| {
        (case.observer, case.act.index)
    });
    let find_probe_file = |case: &Case| (case.act.user, probe_files[&case.observer]);
    measure_transfers(
        testbed,
        &mut network,
        Role::InducedDownloader,
        &mut induced_cases,
        find_probe_file,
    );

    let watchers = plans.iter().flat_map(|plan| {
        let watchers = plan.holders.values().flat_map(|&(act, _)| testbed.list_watchers(act));
        watchers.filter(|&(_, friend)| friend == plan.observer)
    });
    let evidence =
        [(Role::Holder, cases), (Role::InducedDownloader, induced_cases)].map(|(role, cases)| {
            let (watched_acts, coverage) = (watchers.clone().collect(), observers.len() as f64);
            Evidence { role, cases, watched_acts, coverage }
        });
    (evidence.into(), format!("{} observers.", observers.len()))
}

pub(super) fn draw_observers(testbed: &mut Testbed, max_count: usize) -> Vec<NodeId> {
    let observer_count = (OBSERVER_SHARE * f64::from(testbed.node_count())) as usize;
    testbed.draw_observers(observer_count.min(max_count))
}

impl Plan {
    /// Draws the holders and the probes, and adds the files.
    fn draw(testbed: &mut Testbed, observer: NodeId, observers: &[NodeId]) -> Self {
        let mut holders = BTreeMap::new();
        for (user, weight) in testbed.sample_users(observer, observers, SAMPLED_HOLDER_COUNT) {
            let is_near = |&entry: &NodeId| testbed.are_friends(observer, entry);
            let may_download = testbed.scenario.entries[&user].iter().any(is_near);
            let size = if may_download { FILE_SIZE } else { UNFETCHED_SIZE };
            let index = testbed.add_file(Some(&format_common_word(observer)), user, size);
            holders.insert(user, (Act { index, user }, weight));
        }

        let late_friends = testbed.graph.friends(observer).iter().flat_map(|&friend| {
            LATE_DELAYS_MS.map(|delay_ms| Some((friend, Duration::from_millis(delay_ms))))
        });
        let start = START_TIME + PROBE_INTERVAL.mul_f64(testbed.rng.random());
        let probes =
            (0..).zip((0..REPEAT_COUNT).map(|_| None).chain(late_friends)).map(|(round, late)| {
                let query = build_query(&mut testbed.rng, &format_common_word(observer));
                (query, start + PROBE_INTERVAL * round, late)
            });
        Self { observer, holders, probes: probes.collect() }
    }

    fn script_relay(&self, testbed: &Testbed) -> ScriptedRelay {
        let mut relay = ScriptedRelay::default();
        for (query, time, late) in &self.probes {
            for &friend in testbed.graph.friends(self.observer) {
                let late = late.filter(|&(late_friend, _)| late_friend == friend);
                let delay = late.map_or(Duration::ZERO, |(_, delay)| delay);
                relay.offer_query(*time, friend, query, delay);
            }
        }
        relay
    }

    /// Returns a case for each holder and each friend that delivered one of its hits.
    fn build_cases(&self, testbed: &Testbed, network: &mut Network) -> Vec<Case> {
        let log = std::mem::take(&mut get_observer(network, self.observer).relay.log);
        let mut hits = BTreeMap::<NodeId, Vec<Hit>>::new();
        for (time, friend, message) in &log.cells {
            hits.entry(message.origin).or_default().extend(self.read_hit(*time, *friend, message));
        }
        let mut cases = Vec::new();
        for (holder, hits) in &hits {
            let Some(&(act, weight)) = self.holders.get(holder) else { continue };
            let own_hits =
                hits.iter().filter(|hit| hit.late.is_none() || hit.is_late_at(hit.friend));
            for friend in BTreeSet::from_iter(own_hits.map(|hit| hit.friend)) {
                let mut case = Case { weight, ..testbed.create_case(act, self.observer, friend) };
                write_features(hits, friend, &mut case.features);
                cases.push(case);
            }
        }
        cases
    }

    fn read_hit(&self, time: Duration, friend: NodeId, message: &Message) -> Option<Hit> {
        let cell = message.parse_header()?;
        let (query, sent_at, late) =
            self.probes.iter().find(|(query, ..)| is_same_route(&query.route.0, cell.forward))?;
        Some(Hit {
            friend,
            late: *late,
            delay_s: (time - *sent_at).as_secs_f32(),
            erased_slot_count: count_erased_slots(&query.route.0, cell.forward),
            spare_mbit: cell.read_rest().ok()?.1.get_spare_rate() as f32 * 8e-6,
        })
    }
}

impl Hit {
    fn is_late_at(&self, friend: NodeId) -> bool {
        self.late.is_some_and(|(late_friend, _)| late_friend == friend)
    }
}

/// Writes what all `hits` of one holder say about `friend`.
fn write_features(hits: &[Hit], friend: NodeId, features: &mut Features) {
    use Feature::*;
    let collect = |is_selected: &dyn Fn(&Hit) -> bool, get: fn(&Hit) -> f32| -> Samples {
        hits.iter().filter(|hit| is_selected(hit)).map(get).collect()
    };
    let is_repeat = |hit: &Hit| hit.friend == friend && hit.late.is_none();
    let is_late = |hit: &Hit| hit.friend == friend && hit.is_late_at(friend);
    let is_either = |hit: &Hit| is_repeat(hit) || is_late(hit);
    let delays = collect(&is_repeat, |hit| hit.delay_s);
    features[LinkShare] =
        hits.iter().filter(|hit| is_repeat(hit)).count() as f32 / REPEAT_COUNT as f32;
    features[MinHitDelay] = delays.get_min();
    features[MeanHitDelay] = delays.compute_mean();
    // Not the least: one in 256 erased slots keeps its value.
    features[ErasedSlots] = collect(&is_either, |hit| hit.erased_slot_count).get_quantile(0.25);
    features[MaxSpareRate] = collect(&is_either, |hit| hit.spare_mbit).get_quantile(1.0);

    let late_delays = hits.iter().filter(|hit| is_late(hit)).filter_map(|hit| Some(hit.late?.1));
    features[LateHitCount] = late_delays.clone().count() as f32;
    features[MaxLateDelay] = late_delays.max().unwrap_or_default().as_secs_f32();
    let [delayed, usual] = [true, false].map(|is_delayed| {
        collect(&|hit| hit.is_late_at(friend) == is_delayed, |hit| hit.delay_s).compute_mean()
    });
    features[LateHitDelay] = delayed - usual;
}

/// Returns the word that all files for `observer` have. No file has such an index.
fn format_common_word(observer: NodeId) -> String {
    format_word(5_000_000 + observer as usize)
}
