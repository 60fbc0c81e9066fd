//! The experiment in which observers look for the sole holder of a file.
//!
//! An observer sends the probes of [`super::late_delivery`].
//! Every node near the observer, and a sample of the others, has a file that matches, so that one
//! flood probes for all of them. Then the observer exchanges a file with each client of its friends,
//! in both directions.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use vesna_scenario::generate::UNFETCHED_SIZE;

use super::ScriptedRelay;
use super::case::{Act, Case, Evidence, Feature, Features, Role, Samples};
use super::circuit_log::CircuitLog;
use super::fields::{count_erased_slots, format_word, is_same_route};
use super::late_delivery::{
    LONGEST_DELAYS, PROBE_INTERVAL, Probe, Prober, REPEAT_COUNT, Response, Schedule,
};
use super::testbed::Testbed;
use super::transfers::{Observer, get_observer, measure_transfers};
use crate::{Message, Network, NodeId};

const OBSERVER_SHARE: f64 = 0.05;
pub(super) const MAX_OBSERVER_COUNT: usize = 150;

/// The number of holders that stand for the nodes at 3 hops, and for those beyond.
const SAMPLED_HOLDER_COUNT: usize = 40;

const DRAIN_TIME: Duration = Duration::from_secs(8);

/// The size of a file that may be downloaded, in bytes.
pub(super) const FILE_SIZE: u64 = 5_000_000;

/// One observer's plan.
struct Plan {
    observer: NodeId,
    /// The act of each holder, whose index is that of its file, and its weight.
    holders: BTreeMap<NodeId, (Act, f64)>,
    prober: Prober,
}

/// What an observer reads from one hit.
struct Hit {
    /// The friend that delivered it.
    friend: NodeId,
    delay_s: f32,
    erased_slot_count: f32,
    spare_mbit: f32,
}

/// The hits of one holder, by the index of their probe.
type Hits = BTreeMap<usize, Hit>;

pub(super) fn run(
    testbed: &mut Testbed,
    late_probes: (usize, Schedule),
) -> (Vec<Evidence>, String) {
    let observers = draw_observers(testbed, MAX_OBSERVER_COUNT);
    let mut plans: Vec<Plan> = observers
        .iter()
        .map(|&observer| Plan::draw(testbed, observer, &observers, late_probes))
        .collect();
    let add_probe_file =
        |&observer: &NodeId| (observer, testbed.add_file(None, observer, FILE_SIZE));
    let probe_files: BTreeMap<_, _> = observers.iter().map(add_probe_file).collect();
    let mut network = testbed.create_network(&observers);
    for plan in &plans {
        let relay = ScriptedRelay::default();
        let observer = Observer { relay, circuits: CircuitLog::for_endpoint() };
        network.node_mut(plan.observer).set_interceptor(observer);
    }
    testbed.start_network(&mut network);
    let mut is_probing = true;
    while std::mem::take(&mut is_probing) {
        for Plan { observer, prober, .. } in &mut plans {
            is_probing |=
                prober.send_probe(testbed, &mut get_observer(&mut network, *observer).relay);
        }
        network.run_for(PROBE_INTERVAL);
    }
    network.run_for(DRAIN_TIME);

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
    /// Draws the holders, and adds their files.
    fn draw(
        testbed: &mut Testbed,
        observer: NodeId,
        observers: &[NodeId],
        late_probes: (usize, Schedule),
    ) -> Self {
        let mut holders = BTreeMap::new();
        for (user, weight) in testbed.sample_users(observer, observers, SAMPLED_HOLDER_COUNT) {
            let is_near = |&entry: &NodeId| testbed.are_friends(observer, entry);
            let may_download = testbed.scenario.entries[&user].iter().any(is_near);
            let size = if may_download { FILE_SIZE } else { UNFETCHED_SIZE };
            let index = testbed.add_file(Some(&format_common_word(observer)), user, size);
            holders.insert(user, (Act { index, user }, weight));
        }
        let prober = Prober::new(testbed, observer, format_common_word(observer), late_probes);
        Self { observer, holders, prober }
    }

    /// Returns a case for each holder and each friend that delivered one of its hits.
    fn build_cases(&self, testbed: &Testbed, network: &mut Network) -> Vec<Case> {
        let log = std::mem::take(&mut get_observer(network, self.observer).relay.log);
        let mut hits = BTreeMap::<NodeId, Hits>::new();
        for (time, friend, message) in &log.cells {
            hits.entry(message.origin).or_default().extend(self.read_hit(*time, *friend, message));
        }
        let friends = testbed.graph.friends(self.observer).iter();
        let list_taken_probes = |friend| {
            let probes = self.prober.probes.iter().enumerate();
            let taken =
                probes.filter(|(_, probe)| probe.read_response(&log, friend) == Response::Taken);
            Vec::from_iter(taken.map(|(index, _)| index))
        };
        let taken_probes =
            BTreeMap::from_iter(friends.map(|&friend| (friend, list_taken_probes(friend))));
        let mut cases = Vec::new();
        for (holder, hits) in &hits {
            let Some(&(act, weight)) = self.holders.get(holder) else { continue };
            for friend in BTreeSet::from_iter(hits.values().map(|hit| hit.friend)) {
                let mut case = Case { weight, ..testbed.create_case(act, self.observer, friend) };
                self.write_hit_features(hits, friend, &mut case.features);
                self.write_miss_features(hits, friend, &taken_probes[&friend], &mut case.features);
                cases.push(case);
            }
        }
        cases
    }

    fn read_hit(&self, time: Duration, friend: NodeId, message: &Message) -> Option<(usize, Hit)> {
        let cell = message.parse_header()?;
        let mut copies = (self.prober.probes.iter().enumerate())
            .flat_map(|(index, probe)| [(index, &probe.query), (index, &probe.late_query)]);
        let (index, query) =
            copies.find(|(_, query)| is_same_route(&query.route.0, cell.forward))?;
        let sent_at = self.prober.probes[index].sent_at;
        let hit = Hit {
            friend,
            delay_s: (time - sent_at).as_secs_f32(),
            erased_slot_count: count_erased_slots(&query.route.0, cell.forward),
            spare_mbit: cell.read_rest().ok()?.1.get_spare_rate() as f32 * 8e-6,
        };
        Some((index, hit))
    }

    /// Writes what all `hits` of one holder say about `friend`.
    fn write_hit_features(&self, hits: &Hits, friend: NodeId, features: &mut Features) {
        use Feature::*;
        let collect = |is_selected: &dyn Fn(&Probe, &Hit) -> bool, get: fn(&Hit) -> f32| {
            let hits =
                hits.iter().filter(|&(&index, hit)| is_selected(&self.prober.probes[index], hit));
            hits.map(|(_, hit)| get(hit)).collect::<Samples>()
        };
        let get_delay = |hit: &Hit| hit.delay_s;
        let is_late = |probe: &Probe| probe.get_delays(friend).is_some();
        let delays = collect(&|probe, hit| hit.friend == friend && probe.late.is_none(), get_delay);
        features[LinkShare] = delays.len() as f32 / REPEAT_COUNT as f32;
        features[MinHitDelay] = delays.get_min();
        features[MeanHitDelay] = delays.compute_mean();
        let is_own = |probe: &Probe, hit: &Hit| {
            hit.friend == friend && (probe.late.is_none() || is_late(probe))
        };
        // Not the least: one in 256 erased slots keeps its value.
        features[ErasedSlots] = collect(&is_own, |hit| hit.erased_slot_count).get_quantile(0.25);
        features[MaxSpareRate] = collect(&is_own, |hit| hit.spare_mbit).get_quantile(1.0);

        let is_latest = |probe: &Probe, hit: &Hit| {
            hit.friend == friend && probe.get_delays(friend) == Some(LONGEST_DELAYS)
        };
        let latest_delays = collect(&is_latest, get_delay);
        features[LatestHitCount] = latest_delays.len() as f32;
        features[LatestHitDelay] = latest_delays.compute_mean() - delays.compute_mean();
        let [delayed, usual] = [true, false].map(|is_delayed| {
            collect(&|probe, _| is_late(probe) == is_delayed, get_delay).compute_mean()
        });
        features[LateHitDelay] = delayed - usual;
    }

    /// Writes for which of the `taken_probes` of `friend` the holder's hit took another link.
    fn write_miss_features(
        &self,
        hits: &Hits,
        friend: NodeId,
        taken_probes: &[usize],
        features: &mut Features,
    ) {
        use Feature::*;
        let (passed, missed): (Vec<usize>, Vec<_>) = (taken_probes.iter())
            .filter(|index| hits.contains_key(index))
            .partition(|index| hits[index].friend == friend);
        let late_delays = passed.iter().filter_map(|&index| {
            let delays = self.prober.probes[index].get_delays(friend)?;
            Some((delays.offer + delays.delivery).as_secs_f32())
        });
        let late_delays: Samples = late_delays.collect();
        features[MissCount] = missed.len() as f32;
        features[LateHitCount] = late_delays.len() as f32;
        features[MaxLateDelay] = late_delays.get_quantile(1.0);
    }
}

/// Returns the word that all files for `observer` have. No file has such an index.
fn format_common_word(observer: NodeId) -> String {
    format_word(5_000_000 + observer as usize)
}
