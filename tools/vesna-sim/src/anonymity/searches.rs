//! The experiments in which observers time the queries of others.
//!
//! An observer forwards nothing, so every friend offers it every query. It also attaches to all its
//! friends as a client, whose summaries pass no hold.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashMap;
use rand::RngExt;
use rand::seq::SliceRandom;
use vesna_proto::ContentHash;
use vesna_proto::wire::{QueryId, Target};
use vesna_scenario::{Action, Search};

use super::ScriptedRelay;
use super::case::{Act, Case, Evidence, Feature, Role, Samples};
use super::fields::{format_word, to_target};
use super::scripted_relay::Log;
use super::testbed::{START_TIME, Testbed};
use crate::{Network, NodeId};

const OBSERVER_SHARE: f64 = 0.05;
const SEARCH_COUNT: usize = 2000;

/// The reference peak, at which weak relays leave the flood.
const SEARCHES_PER_S: f64 = 400.0;
const DRAIN_TIME: Duration = Duration::from_secs(8);

const WAITING_USER_COUNT: usize = 500;

/// A few minutes of waiting. A day has hundreds.
const LOCATORS_PER_USER: u64 = 12;

/// The time within which the users start to wait, and between two counts of their locators.
const WAITING_STEP: Duration = Duration::from_secs(3);

/// The distance from an observer up to which all searches are cases.
const MAX_NEAR_DISTANCE: u16 = 3;

/// One in this many of the other searches is a case.
const FAR_INTERVAL: usize = 20;

const OFFER_FEATURES: [Feature; 4] = [
    Feature::OfferLeadOverFirst,
    Feature::OfferLeadOverMean,
    Feature::OfferLeadOverMutualFriends,
    Feature::OfferLeadOverNonFriends,
];
const SUMMARY_FEATURES: [Feature; 4] = [
    Feature::SummaryLeadOverFirst,
    Feature::SummaryLeadOverMean,
    Feature::SummaryLeadOverMutualFriends,
    Feature::SummaryLeadOverNonFriends,
];

/// When each friend first sent an offer, or a summary, of one query, in seconds.
type SendTimes = BTreeMap<NodeId, f32>;

/// What an observer saw of one query.
struct Flood {
    id: QueryId,
    first_offer_at: Duration,
    /// Those of its offers, and of its summaries.
    times: [SendTimes; 2],
}

pub(super) fn run(testbed: &mut Testbed) -> (Vec<Evidence>, String) {
    let node_count = testbed.node_count();
    let observers = testbed.draw_observers((OBSERVER_SHARE * f64::from(node_count)) as usize);
    let users = std::iter::repeat_with(|| testbed.rng.random_range(0..node_count));
    let users = users.filter(|user| !observers.contains(user)).take(SEARCH_COUNT);
    let acts: Vec<Act> = users.enumerate().map(|(index, user)| Act { index, user }).collect();
    let get_time_s = |index: usize| START_TIME.as_secs_f64() + index as f64 / SEARCHES_PER_S;
    testbed.scenario.actions.extend(acts.iter().map(|&Act { index, user }| {
        Action::Search(Search::new(
            index.into(),
            get_time_s(index),
            user,
            format_word(index),
            vec![],
        ))
    }));

    let mut network = start_observers(testbed, &observers);
    network.run_until(Duration::from_secs_f64(get_time_s(SEARCH_COUNT)) + DRAIN_TIME);
    let acts = Vec::from_iter(acts.iter().map(|&act| (to_target(&format_word(act.index)), act)));
    let evidence = collect_evidence(testbed, &network, &observers, &acts, Role::Searcher);
    (vec![evidence], format!("{SEARCH_COUNT} searches, {} observers.", observers.len()))
}

/// Runs the experiment in which users wait for files that nobody has, and so repeat their locators.
pub(super) fn run_waiting(testbed: &mut Testbed) -> (Vec<Evidence>, String) {
    let node_count = testbed.node_count();
    let observers = testbed.draw_observers((2.0 * OBSERVER_SHARE * f64::from(node_count)) as usize);
    let mut users = Vec::from_iter((0..node_count).filter(|user| !observers.contains(user)));
    users.shuffle(&mut testbed.rng);
    users.truncate(WAITING_USER_COUNT);
    let mut network = start_observers(testbed, &observers);
    let mut acts = Vec::new();
    for (index, &user) in users.iter().enumerate() {
        network.run_for(WAITING_STEP / users.len() as u32);
        let hash = ContentHash(testbed.rng.random());
        let (protocol, uptime) = network.node_mut(user).protocol_mut().expect("it runs");
        protocol.start_download(uptime, hash, None);
        acts.push((Target(hash.to_locator().0), Act { index, user }));
    }
    let count_locators = |network: &Network| {
        let protocols = users.iter().filter_map(|&user| network.node(user).protocol());
        protocols.map(|protocol| protocol.get_stats().own_locator_count).sum::<u64>()
    };
    while count_locators(&network) < LOCATORS_PER_USER * users.len() as u64 {
        network.run_for(WAITING_STEP);
    }
    let evidence = collect_evidence(testbed, &network, &observers, &acts, Role::WaitingDownloader);
    let (user_count, elapsed_s) = (users.len(), network.now().as_secs());
    let notes = format!("{user_count} users, {LOCATORS_PER_USER} locators each in {elapsed_s} s.");
    (vec![evidence], notes)
}

fn start_observers(testbed: &mut Testbed, observers: &[NodeId]) -> Network {
    let mut network = testbed.create_network(observers);
    for &observer in observers {
        let mut relay = ScriptedRelay::default();
        relay.requests_queries = true;
        for &friend in testbed.graph.friends(observer) {
            relay.attach(START_TIME / 2, friend);
        }
        network.node_mut(observer).set_interceptor(relay);
    }
    testbed.start_network(&mut network);
    network
}

/// Turns the logs of `observers` into the cases of `acts`, each of which has its own target.
fn collect_evidence(
    testbed: &Testbed,
    network: &Network,
    observers: &[NodeId],
    acts: &[(Target, Act)],
    role: Role,
) -> Evidence {
    let acts_by_target: HashMap<_, _> = acts.iter().map(|&(target, act)| (target.0, act)).collect();
    let find_act = |target: &Target| acts_by_target.get(&target.0).copied();
    let cases = observers.iter().flat_map(|&observer| {
        let relay = network.node(observer).get_interceptor::<ScriptedRelay>();
        build_cases(testbed, observer, &relay.expect("every observer has one").log, find_act)
    });
    let watchers = acts.iter().flat_map(|&(_, act)| testbed.list_watchers(act));
    Evidence {
        role,
        cases: cases.collect(),
        watched_acts: watchers.filter(|(_, friend)| observers.contains(friend)).collect(),
        coverage: (acts.len() * observers.len()) as f64 / f64::from(testbed.node_count()),
    }
}

/// Returns each friend's mean lag behind the median friend, over the `floods` of one target.
fn average_floods<'a>(floods: impl Iterator<Item = &'a SendTimes>) -> SendTimes {
    let mut lags = BTreeMap::<NodeId, Vec<f32>>::new();
    for times in floods {
        let median_s = Samples::from_iter(times.values().copied()).get_quantile(0.5);
        for (&friend, sent_s) in times {
            lags.entry(friend).or_default().push(sent_s - median_s);
        }
    }
    lags.into_iter()
        .map(|(friend, lags)| (friend, Samples::from_iter(lags).compute_mean()))
        .collect()
}

/// Returns the floods of each act. An offer names its flood, and a summary joins the nearest in time.
fn collect_floods(
    log: &Log,
    find_act: impl Fn(&Target) -> Option<Act>,
    get_delay_s: impl Fn(NodeId) -> f32,
) -> BTreeMap<Act, Vec<Flood>> {
    let acts_by_id: HashMap<_, _> = (log.queries.iter())
        .filter_map(|(.., query)| Some((query.body.compute_id(), find_act(&query.body.target)?)))
        .collect();
    let record_time = |times: &mut SendTimes, at: Duration, friend| {
        times.entry(friend).or_insert(at.as_secs_f32() - get_delay_s(friend));
    };
    let mut floods_by_act = BTreeMap::<Act, Vec<Flood>>::new();
    for &(at, friend, id) in &log.offers {
        let Some(&act) = acts_by_id.get(&id) else { continue };
        let floods = floods_by_act.entry(act).or_default();
        let index = floods.iter().position(|flood| flood.id == id).unwrap_or_else(|| {
            floods.push(Flood { id, first_offer_at: at, times: Default::default() });
            floods.len() - 1
        });
        record_time(&mut floods[index].times[0], at, friend);
    }
    for (at, friend, target) in &log.summaries {
        let floods = find_act(target).and_then(|act| floods_by_act.get_mut(&act)).into_iter();
        if let Some(flood) = floods.flatten().min_by_key(|flood| flood.first_offer_at.abs_diff(*at))
        {
            record_time(&mut flood.times[1], *at, *friend);
        }
    }
    floods_by_act
}

/// Returns a case for each search and each friend that was first with its offer or its summary.
fn build_cases(
    testbed: &Testbed,
    observer: NodeId,
    log: &Log,
    find_act: impl Fn(&Target) -> Option<Act>,
) -> Vec<Case> {
    let floods_by_act =
        collect_floods(log, find_act, |friend| testbed.get_delay_s(observer, friend));
    let distances = testbed.graph.compute_distances(observer);
    let mut cases = Vec::new();
    for (act, floods) in floods_by_act {
        let times =
            [0, 1].map(|kind| average_floods(floods.iter().map(|flood| &flood.times[kind])));
        let is_near = distances[act.user as usize] <= MAX_NEAR_DISTANCE;
        if !is_near && !(act.index + observer as usize).is_multiple_of(FAR_INTERVAL) {
            continue;
        }
        let find_first =
            |times: &SendTimes| Some(*times.iter().min_by(|a, b| a.1.total_cmp(b.1))?.0);
        let mut neighbours: Vec<NodeId> = times.iter().filter_map(find_first).collect();
        neighbours.dedup();
        for neighbour in neighbours {
            let mut case = testbed.create_case(act, observer, neighbour);
            case.weight = if is_near { 1.0 } else { FAR_INTERVAL as f64 };
            write_leads(testbed, &mut case, &times[0], OFFER_FEATURES);
            write_leads(testbed, &mut case, &times[1], SUMMARY_FEATURES);
            cases.push(case);
        }
    }
    cases
}

fn write_leads(testbed: &Testbed, case: &mut Case, times: &SendTimes, features: [Feature; 4]) {
    let (neighbour, own_s) = (case.neighbour, *times.get(&case.neighbour).unwrap_or(&f32::NAN));
    let collect_leads = |is_selected: &dyn Fn(NodeId) -> bool| -> Samples {
        let others =
            times.iter().filter(|&(&friend, _)| friend != neighbour && is_selected(friend));
        others.map(|(_, sent_s)| sent_s - own_s).collect()
    };
    let leads = collect_leads(&|_| true);
    let values = [
        leads.get_min(),
        leads.compute_mean(),
        collect_leads(&|friend| testbed.are_friends(friend, neighbour)).compute_mean(),
        collect_leads(&|friend| !testbed.are_friends(friend, neighbour)).compute_mean(),
    ];
    features.into_iter().zip(values).for_each(|(feature, value)| case.features[feature] = value);
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::anonymity::build_query;

    #[test]
    fn friend_that_is_seconds_late_keeps_its_lag() {
        let query = build_query(&mut StdRng::seed_from_u64(0), "word");
        let (id, target, act) =
            (query.body.compute_id(), query.body.target, Act { index: 0, user: 9 });
        let times =
            [(10, 1), (10, 2), (14, 3)].map(|(at_s, friend)| (Duration::from_secs(at_s), friend));
        let log = Log {
            offers: times.map(|(at, friend)| (at, friend, id)).into(),
            summaries: times.map(|(at, friend)| (at, friend, target)).into(),
            queries: vec![(Duration::ZERO, 1, query)],
            ..Log::default()
        };
        let floods = &collect_floods(&log, |_| Some(act), |_| 0.0)[&act];
        for kind in [0, 1] {
            let lags = average_floods(floods.iter().map(|flood| &flood.times[kind]));
            assert_eq!(lags, SendTimes::from([(1, 0.0), (2, 0.0), (3, 4.0)]));
        }
    }
}
