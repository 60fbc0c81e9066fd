//! The experiment in which an observer looks for the holder of files that it has chosen.
//!
//! It sends its queries to all friends at once, and suspects the one through which most of a
//! holder's hits arrive. Any node is equally likely to be the holder. The observer can tell holders
//! apart by the names in their hits; the simulator reads the hit's origin instead of decrypting it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use vesna_proto::Lane;

use super::Setting;
use super::case::{Case, Feature, Features, Log, Role, Samples};
use super::fields::{self, Query, SearchIndexes};
use super::hit_log::{HitLog, HitRecord};
use super::profile::{DEPTH_COUNT, Profile, Profiles};
use super::testbed::{Testbed, UNFETCHED_SIZE, add_file};
use crate::{Context, Interceptor, Message, MessageKind, Network, NodeId, Verdict};

const NODES_PER_OBSERVER: usize = 4;
const MAX_OBSERVER_COUNT: usize = 500;

/// The queries for one file, and the files of a series.
const REPEAT_COUNT: usize = 8;
const SERIES_LEN: usize = 8;

/// The holders at each distance from an observer.
const HOLDERS_PER_DISTANCE: usize = 12;

const QUERY_INTERVAL: Duration = Duration::from_secs(3);
const QUERY_LIFETIME: Duration = Duration::from_secs(20);
const DRAIN_TIME: Duration = Duration::from_secs(10);

struct Observer {
    friends: Vec<NodeId>,
    indexes: Arc<SearchIndexes>,
    /// The queries that are still to be sent, with their times.
    schedule: VecDeque<(Duration, Query)>,
    queries: HitLog,
    /// By holder: the hits for its one file, and those for its series.
    hits: BTreeMap<NodeId, [Vec<HitRecord>; 2]>,
}

impl Interceptor for Observer {
    fn on_receive(
        &mut self,
        context: &mut Context,
        friend: NodeId,
        message: &mut Message,
    ) -> Verdict {
        if message.get_kind() == MessageKind::Hit
            && let Some((hit, query)) = self.queries.match_hit(context.now, friend, message)
            && let Some(number) = self.indexes.find(query)
        {
            self.hits.entry(hit.source).or_default()[number % 2].push(hit);
            return Verdict::Drop;
        }
        Verdict::Pass
    }

    fn on_turn(&mut self, context: &mut Context) {
        while let Some((_, query)) = self.schedule.pop_front_if(|(time, _)| *time <= context.now) {
            self.queries.record_query(context.now, &query);
            for &friend in &self.friends {
                context.send(friend, Lane::Search, fields::encode_query_batch(&query));
            }
        }
    }

    fn poll_timeout(&self) -> Option<Duration> {
        self.schedule.front().map(|&(time, _)| time)
    }
}

pub(super) fn run(testbed: &Testbed, setting: &Setting) -> (Vec<Case>, Profiles) {
    let mut rng = testbed.create_rng();
    let mut observers: Vec<NodeId> = (0..testbed.node_count()).collect();
    observers.shuffle(&mut rng);
    observers.truncate((observers.len() / NODES_PER_OBSERVER).min(MAX_OBSERVER_COUNT));

    // The observer with index `i` has the word `2 * i` for single files and the next for series.
    let (mut files, mut weights, mut profiles) = (Vec::new(), BTreeMap::new(), Profiles::default());
    for (index, &observer) in observers.iter().enumerate() {
        let distances = testbed.graph.compute_distances(observer);
        for (holder, weight) in choose_holders(&distances, &mut rng) {
            add_file(&mut files, 2 * index, holder, UNFETCHED_SIZE);
            (0..SERIES_LEN)
                .for_each(|_| add_file(&mut files, 2 * index + 1, holder, UNFETCHED_SIZE));
            weights.insert((observer, holder), (weight, to_depth(distances[holder as usize])));
        }
        profiles.source.extend(build_profiles(testbed, observer, &distances));
    }

    let duration = QUERY_INTERVAL * (REPEAT_COUNT as u32 + 1) + DRAIN_TIME;
    let scenario = testbed.build_scenario(files, Vec::new(), duration.as_secs_f64());
    let mut network = Network::new(&scenario, &setting.tuning, testbed.seed);
    let indexes = Arc::new(SearchIndexes::new(2 * observers.len()));
    for (index, &node) in observers.iter().enumerate() {
        let start = QUERY_INTERVAL.mul_f64(rng.random());
        let plan_query = |round: usize| {
            let number = 2 * index + usize::from(round == REPEAT_COUNT);
            let query = fields::build_query(rng.random(), number, QUERY_LIFETIME);
            (start + QUERY_INTERVAL * round as u32, query)
        };
        network.node_mut(node).set_interceptor(Observer {
            friends: testbed.graph.friends(node).to_vec(),
            indexes: indexes.clone(),
            schedule: (0..=REPEAT_COUNT).map(plan_query).collect(),
            queries: HitLog::default(),
            hits: BTreeMap::new(),
        });
    }
    network.run_until(duration);

    let cases = weights.into_iter().filter_map(|((node, holder), (weight, depth))| {
        let [repeats, series] =
            network.node(node).get_interceptor::<Observer>()?.hits.get(&holder)?;
        let count_hits = |friend| repeats.iter().filter(|hit| hit.friend == friend).count();
        let suspect = repeats.iter().map(|hit| hit.friend).max_by_key(|&it| count_hits(it))?;
        let depth = if holder == suspect { 0 } else { depth.max(1) as u8 };
        let mut case = testbed.create_case((Log::Holder, Role::Source), (node, suspect), depth);
        case.weight = weight;
        case.features[Feature::LinkShare] = count_hits(suspect) as f32 / repeats.len() as f32;
        write_features(suspect, repeats, series, &mut case.features);
        Some(case)
    });
    (cases.collect(), profiles)
}

/// Returns the depth behind a friend of a node at `distance` from the observer.
fn to_depth(distance: u16) -> usize {
    usize::from(distance - 1).min(DEPTH_COUNT - 1)
}

/// Draws holders at each depth, and returns each with the number of nodes that it stands for.
fn choose_holders(distances: &[u16], rng: &mut StdRng) -> Vec<(NodeId, f64)> {
    let mut nodes_by_depth: [Vec<NodeId>; DEPTH_COUNT] = Default::default();
    for (node, &distance) in (0..).zip(distances).filter(|&(_, &distance)| distance > 0) {
        nodes_by_depth[to_depth(distance)].push(node);
    }
    let mut holders = Vec::new();
    for nodes in &nodes_by_depth {
        let weight = (nodes.len() as f64 / HOLDERS_PER_DISTANCE as f64).max(1.0);
        holders.extend(nodes.sample(rng, HOLDERS_PER_DISTANCE).map(|&node| (node, weight)));
    }
    holders
}

/// Divides all nodes among the observer's friends, by the shortest paths to them.
fn build_profiles(testbed: &Testbed, observer: NodeId, distances: &[u16]) -> Vec<Profile> {
    let friends = testbed.graph.friends(observer);
    let friend_distances: Vec<_> =
        friends.iter().map(|&friend| testbed.graph.compute_distances(friend)).collect();
    let create_profile =
        |&friend| Profile { class: testbed.get_class(friend), weights: [0.0; DEPTH_COUNT] };
    let mut profiles: Vec<Profile> = friends.iter().map(create_profile).collect();
    for (node, &distance) in distances.iter().enumerate() {
        let is_on_path = |index: &usize| friend_distances[*index][node] + 1 == distance;
        let share = 1.0 / (0..friends.len()).filter(is_on_path).count() as f64;
        for index in (0..friends.len()).filter(is_on_path) {
            profiles[index].weights[to_depth(distance)] += share;
        }
    }
    profiles
}

fn write_features(
    suspect: NodeId,
    repeats: &[HitRecord],
    series: &[HitRecord],
    features: &mut Features,
) {
    let measure = |hits: &[HitRecord]| {
        let hits = hits.iter().filter(|hit| hit.friend == suspect);
        let slots = Samples::new(hits.clone().map(|hit| hit.erased_slot_count as f32));
        (slots, Samples::new(hits.map(|hit| hit.delay.as_secs_f32())))
    };
    let (slots, delays) = measure(repeats);
    features[Feature::RepeatMinSlots] = slots.get_min();
    features[Feature::RepeatSlotRange] = slots.get_max() - slots.get_min();
    features[Feature::RepeatMinDelay] = delays.get_min();
    features[Feature::RepeatMeanDelay] = delays.compute_mean();
    features[Feature::RepeatDelayRange] = delays.get_max() - delays.get_min();
    let (slots, delays) = measure(series);
    features[Feature::SeriesMinSlots] = slots.get_min();
    features[Feature::SeriesMeanSlots] = slots.compute_mean();
    features[Feature::SeriesMaxSlots] = slots.get_max();
    features[Feature::SeriesMeanDelay] = delays.compute_mean();
}
