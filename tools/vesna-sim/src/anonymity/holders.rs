//! The experiment in which an observer looks for the holder of files that it has chosen.
//!
//! It sends its queries to all friends at once, and suspects each of them. Any node is equally
//! likely to be the holder. The observer can tell holders apart by the names in their hits; the
//! simulator reads the hit's origin instead of decrypting it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use vesna_proto::Lane;

use super::Setting;
use super::case::{Case, Feature, Log, Role, Samples};
use super::fields::{self, Query, SearchIndexes};
use super::hit_log::{HitLog, HitRecord};
use super::profile::{DEPTH_COUNT, Profile, Profiles};
use super::testbed::{Testbed, UNFETCHED_SIZE, add_file};
use crate::{Context, Interceptor, Message, MessageKind, Network, NodeId, Verdict};

const NODES_PER_OBSERVER: usize = 4;
const MAX_OBSERVER_COUNT: usize = 300;

/// The queries for one file, and the files of a series.
const REPEAT_COUNT: usize = 8;
const SERIES_LEN: usize = 8;

/// The holders at each distance from an observer.
const HOLDERS_PER_DISTANCE: usize = 12;

/// An observer has one word for each of these, with one file or a series at each holder.
const SINGLE: usize = 0;
const SERIES: usize = 1;
/// A series that each friend is known to hold. It stands for all that a long log would teach.
const KNOWN_SERIES: usize = 2;
const WORD_COUNT: usize = 3;

const QUERY_INTERVAL: Duration = Duration::from_secs(3);
const QUERY_LIFETIME: Duration = Duration::from_secs(20);
const DRAIN_TIME: Duration = Duration::from_secs(10);

struct Observer {
    friends: Vec<NodeId>,
    indexes: Arc<SearchIndexes>,
    /// The queries that are still to be sent, with their times.
    schedule: VecDeque<(Duration, Query)>,
    queries: HitLog,
    /// By holder and word.
    hits: BTreeMap<NodeId, [Vec<HitRecord>; WORD_COUNT]>,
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
            self.hits.entry(hit.source).or_default()[number % WORD_COUNT].push(hit);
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

    let (mut files, mut holders) = (Vec::new(), Vec::new());
    for (index, &observer) in observers.iter().enumerate() {
        let chosen = choose_holders(&testbed.graph.compute_distances(observer), &mut rng);
        for &(holder, _) in &chosen {
            let known_len = if testbed.are_friends(observer, holder) { SERIES_LEN } else { 0 };
            for (word, len) in [(SINGLE, 1), (SERIES, SERIES_LEN), (KNOWN_SERIES, known_len)] {
                (0..len).for_each(|_| {
                    add_file(&mut files, WORD_COUNT * index + word, holder, UNFETCHED_SIZE)
                });
            }
        }
        holders.push(chosen);
    }

    let words = [&[SINGLE; REPEAT_COUNT][..], &[SERIES, KNOWN_SERIES]].concat();
    let duration = QUERY_INTERVAL * words.len() as u32 + DRAIN_TIME;
    let scenario = testbed.build_scenario(files, Vec::new(), duration.as_secs_f64());
    let mut network = Network::new(&scenario, &setting.tuning, testbed.seed);
    let indexes = Arc::new(SearchIndexes::new(WORD_COUNT * observers.len()));
    for (index, &node) in observers.iter().enumerate() {
        let start = QUERY_INTERVAL.mul_f64(rng.random());
        let plan_query = |(round, word): (usize, &usize)| {
            let number = WORD_COUNT * index + word;
            let query = fields::build_query(rng.random(), number, QUERY_LIFETIME);
            (start + QUERY_INTERVAL * round as u32, query)
        };
        network.node_mut(node).set_interceptor(Observer {
            friends: testbed.graph.friends(node).to_vec(),
            indexes: indexes.clone(),
            schedule: words.iter().enumerate().map(plan_query).collect(),
            queries: HitLog::default(),
            hits: BTreeMap::new(),
        });
    }
    network.run_until(duration);

    let (mut cases, mut profiles) = (Vec::new(), Profiles::default());
    for (&node, holders) in observers.iter().zip(&holders) {
        let Some(Observer { hits, friends, .. }) = network.node(node).get_interceptor() else {
            continue;
        };
        for &suspect in friends {
            let distances = testbed.graph.compute_distances(suspect);
            let mut weights = [0.0; DEPTH_COUNT];
            distances.iter().for_each(|&distance| weights[to_depth(distance)] += 1.0);
            weights[1] -= 1.0; // The observer.
            profiles.source.push(Profile { class: testbed.get_class(suspect), weights });

            let known_series = hits.get(&suspect).map_or(&[][..], |hits| &hits[KNOWN_SERIES]);
            cases.extend(holders.iter().filter_map(|&(holder, weight)| {
                let depth = to_depth(distances[holder as usize]) as u8;
                let mut case =
                    testbed.create_case((Log::Holder, Role::Source), (node, suspect), depth);
                case.weight = weight;
                write_features(testbed, &mut case, hits.get(&holder)?, known_series);
                Some(case)
            }));
        }
    }
    (cases, profiles)
}

fn to_depth(distance: u16) -> usize {
    usize::from(distance).min(DEPTH_COUNT - 1)
}

/// Draws holders at each distance, and returns each with the number of nodes that it stands for.
fn choose_holders(distances: &[u16], rng: &mut StdRng) -> Vec<(NodeId, f64)> {
    let mut nodes_by_distance: [Vec<NodeId>; DEPTH_COUNT] = Default::default();
    for (node, &distance) in (0..).zip(distances).filter(|&(_, &distance)| distance > 0) {
        nodes_by_distance[to_depth(distance)].push(node);
    }
    let mut holders = Vec::new();
    for nodes in &nodes_by_distance {
        let weight = (nodes.len() as f64 / HOLDERS_PER_DISTANCE as f64).max(1.0);
        holders.extend(nodes.sample(rng, HOLDERS_PER_DISTANCE).map(|&node| (node, weight)));
    }
    holders
}

fn write_features(
    testbed: &Testbed,
    Case { link, features, .. }: &mut Case,
    hits: &[Vec<HitRecord>; WORD_COUNT],
    known_series: &[HitRecord],
) {
    let measure = |hits: &[HitRecord], get_value: &dyn Fn(&HitRecord) -> f32| {
        Samples::new(hits.iter().map(get_value))
    };
    let get_slots = |hit: &HitRecord| hit.erased_slot_count as f32;
    let get_delay = |hit: &HitRecord| hit.delay.as_secs_f32();

    let repeats = &hits[SINGLE];
    let is_mutual = |hit: &HitRecord| testbed.are_friends(hit.friend, link.suspect).into();
    let (slots, delays) = (measure(repeats, &get_slots), measure(repeats, &get_delay));
    features[Feature::LinkShare] =
        measure(repeats, &|hit| (hit.friend == link.suspect).into()).compute_mean();
    features[Feature::MutualShare] = measure(repeats, &is_mutual).compute_mean();
    features[Feature::HitSpareClass] = measure(repeats, &|hit| hit.spare_class.into()).get_max();
    features[Feature::RepeatMinSlots] = slots.get_min();
    features[Feature::RepeatSlotRange] = slots.get_max() - slots.get_min();
    features[Feature::RepeatMinDelay] = delays.get_min();
    features[Feature::RepeatMeanDelay] = delays.compute_mean();
    features[Feature::RepeatDelayRange] = delays.get_max() - delays.get_min();

    let (slots, delays) = (measure(&hits[SERIES], &get_slots), measure(&hits[SERIES], &get_delay));
    features[Feature::SeriesLinkShare] =
        measure(&hits[SERIES], &|hit| (hit.friend == link.suspect).into()).compute_mean();
    features[Feature::SeriesMinSlots] = slots.get_min();
    features[Feature::SeriesMeanSlots] = slots.compute_mean();
    features[Feature::SeriesMaxSlots] = slots.get_max();
    features[Feature::SeriesMeanDelay] = delays.compute_mean();
    features[Feature::ExcessSlots] =
        slots.compute_mean() - measure(known_series, &get_slots).compute_mean();
    features[Feature::ExcessDelay] =
        delays.compute_mean() - measure(known_series, &get_delay).compute_mean();
}
