//! One member that floods, replays work or forges hits.

use std::sync::atomic::{AtomicUsize, Ordering};

use rand::rngs::StdRng;
use vesna_proto::Lane;
use vesna_proto::wire::{Channel, MAX_ID, SearchMessage};
use vesna_scenario::report::Ratio;
use vesna_scenario::{Action, File, Id, Report, Search};
use vesna_sim::{Context, Interceptor, Message, MessageKind, Verdict};

use super::*;
use crate::support::{FILE, QUERY, get_stats};

fn add_search<'a>(
    setup: &'a mut Setup,
    at_s: f64,
    node: NodeId,
    query: &str,
    expect: Vec<Id>,
) -> &'a mut Search {
    let id = setup.scenario.actions.len().into();
    setup.scenario.actions.push(Action::Search(Search::new(id, at_s, node, query.into(), expect)));
    let Some(Action::Search(search)) = setup.scenario.actions.last_mut() else { unreachable!() };
    search
}

fn measure_recall(setup: &mut Setup, network: &mut Network, end_s: f64) -> Ratio {
    network.run_until(to_duration(end_s));
    setup.scenario.header.duration_s = end_s;
    Report::build(&[(&setup.scenario, &network.collect_history())]).search.recall
}

#[test]
fn expired_work_is_not_flooded() {
    check_positions(2, |rng, position| {
        let mut setup = Setup::new(rng, position, 30);
        for age in [0, 5, 100, 10_000] {
            let mut query = build_query(rng, QUERY);
            query.body.epoch = query.body.epoch.wrapping_sub(age);
            query.body.add_work(MAX_ID / 64, u32::MAX);
            setup.offer_to_target(START_S, &query);
        }
        let mut network = setup.start_network(rng, &build_tuning());
        network.run_until(to_duration(6.0));
        for node in [setup.target, setup.user, setup.other_nodes[0]] {
            assert_eq!(get_stats(&network, node).seen_query_count, 1);
        }
    });
}

#[test]
fn prepared_work_on_every_link_leaves_others_their_recall() {
    check_positions(2, |rng, position| {
        let mut setup = Setup::new(rng, position, 40);
        setup.scenario.files[0].holders = vec![setup.other_nodes[0]];
        // Twice what the network admits, as a relay and as a client of every friend.
        let friends = [&setup.other_friends[..], &[setup.target]].concat();
        for (index, &friend) in (0..8000).zip(friends.iter().cycle()) {
            let (time, query) =
                (to_duration(START_S + f64::from(index) / 1000.0), build_query(rng, "filler"));
            match rng.random() {
                true => setup.relay.offer_query(time, friend, &query, Duration::ZERO),
                false => setup.relay.send_message(
                    time,
                    friend,
                    Channel::ToEntry,
                    &SearchMessage::Query(query),
                ),
            }
        }
        for index in 0..100 {
            // The user stays within its own allowance, which is scaled too.
            let node = if index % 10 == 0 {
                setup.user
            } else {
                *setup.other_nodes[1..].choose(rng).unwrap()
            };
            add_search(&mut setup, 3.0 + f64::from(index) / 20.0, node, QUERY, vec![FILE]);
        }
        let mut network = setup.start_network(rng, &build_scaled_tuning());
        let recall = measure_recall(&mut setup, &mut network, 18.0);
        assert!(recall.total == 100 && recall.count >= 99, "{recall}");
    });
}

#[test]
fn repeated_page_query_hides_no_episode_of_a_series() {
    check_series_under_page_queries(1);
}

#[test]
fn varied_page_queries_hide_no_episode_of_a_series() {
    check_series_under_page_queries(63);
}

/// Sends 20 page queries a second for a common word, with `target_count` different targets.
fn check_series_under_page_queries(target_count: u32) {
    check_positions(2, |rng, position| {
        let mut setup = Setup::new(rng, position, 30);
        let holders = setup.other_nodes[1..10].iter().chain([&setup.user]);
        for (index, &holder) in (1..).zip(holders.flat_map(|holder| [holder; 60])) {
            let series = if holder == setup.user && index % 2 == 0 { "lectures" } else { "news" };
            let name = format!("{series} {index} radio.mp3");
            setup.scenario.files.push(File {
                id: index.into(),
                name,
                size: 100,
                holders: vec![holder],
            });
        }
        for index in 0..20 * 25 {
            let mut query = build_page_query(rng, "radio", u16::MAX);
            // Repeating the term in other slots gives further targets with the same matches.
            let slots = query.body.target.0.as_chunks_mut::<4>().0;
            let (term, mask) = (slots[0], index % target_count + 1);
            (0..6).for_each(|slot| slots[slot] = if mask >> slot & 1 == 1 { term } else { [0; 4] });
            query.body.add_work(MAX_ID / 2, u32::MAX);
            setup.offer_to_target(START_S + f64::from(index) / 20.0, &query);
        }
        let series = setup.scenario.files.iter().filter(|file| file.name.starts_with("lectures"));
        let (episodes, searcher) =
            (series.map(|file| file.id.clone()).collect(), setup.other_nodes[0]);
        add_search(&mut setup, 6.0, searcher, "lectures", episodes).timeout_s = Some(20.0);
        let mut network = setup.start_network(rng, &build_tuning());
        let recall = measure_recall(&mut setup, &mut network, 26.0);
        assert_eq!((recall.count, recall.total), (30, 30));
    });
}

/// Follows each of its node's hits with 10,000 copies, at 40 Mbit/s.
struct HitForger {
    relay: ScriptedRelay,
    /// Whether the copies have no body, and so cannot be opened.
    is_empty: bool,
}

impl Interceptor for HitForger {
    fn on_receive(
        &mut self,
        context: &mut Context,
        friend: NodeId,
        message: &mut Message,
    ) -> Verdict {
        self.relay.on_receive(context, friend, message)
    }

    fn on_send(&mut self, context: &mut Context, friend: NodeId, message: &mut Message) -> Verdict {
        if let Some(mut hit) =
            message.parse_header().filter(|_| message.get_kind() == MessageKind::Hit)
        {
            hit.rest = if self.is_empty { &hit.rest[..205] } else { hit.rest };
            for counter in 0..10_000 {
                let mut copy = CellHeader { counter, ..hit.clone() }.encode();
                Channel::ToEntry.write(&mut copy);
                let time = context.now + Duration::from_secs_f64(copy.len() as f64 / 5e6) * counter;
                self.relay.send_bytes(time, friend, Lane::Control, copy);
            }
        }
        Verdict::Pass
    }

    fn on_iteration(&mut self, context: &mut Context) {
        self.relay.on_iteration(context);
    }

    fn poll_timeout(&self) -> Option<Duration> {
        self.relay.poll_timeout()
    }
}

#[test]
fn forged_hits_hide_hardly_any_true_result() {
    for is_empty in [true, false] {
        let miss_count = AtomicUsize::new(0);
        check_positions(8, |rng: &mut StdRng, position| {
            let mut setup = Setup::new(rng, position, 60);
            let (user, observer) = (setup.user, setup.observer);
            setup.scenario.entries.insert(observer, vec![setup.target]);
            let holders = setup.other_nodes.sample(rng, 10).copied().chain([observer]);
            setup.scenario.files = (holders.enumerate())
                .map(|(index, holder)| {
                    let name = format!("{QUERY} {index}.mp3");
                    File { id: index.into(), name, size: 100, holders: vec![holder] }
                })
                .collect();
            add_search(&mut setup, START_S, user, QUERY, (0..10).map(Id::from).collect());
            let mut network = setup.start_network(rng, &build_tuning());
            let forger = HitForger { relay: ScriptedRelay::default(), is_empty };
            network.node_mut(observer).set_interceptor(forger);
            let recall = measure_recall(&mut setup, &mut network, 11.0);
            miss_count.fetch_add(10 - recall.count, Ordering::Relaxed);
        });
        let miss_count = miss_count.into_inner();
        assert!(miss_count <= 2, "{miss_count} of 160 missed with is_empty = {is_empty}");
    }
}

#[test]
fn long_queries_count_against_the_allowance_by_their_length() {
    check_seeds(2, |rng| {
        let mut setup = Setup::new(rng, Position::FriendOfUser, 20);
        // Within the allowance by their number, and 7 times beyond it by their length.
        for index in 0..600 {
            let mut query = build_query(rng, "filler");
            query.body.extension = vec![0; 16 * Query::PLAIN_LEN].into();
            query.body.add_work(MAX_ID / 2, u32::MAX);
            setup.offer_to_target(START_S + f64::from(index) / 100.0, &query);
        }
        // Only the allowance limits them.
        let tuning = Tuning { max_queries_per_s: f64::MAX, ..build_scaled_tuning() };
        let line = &mut setup.scenario.lines[setup.target as usize];
        (line.up_kbit, line.down_kbit) = (100_000.0, 100_000.0);
        let mut network = setup.start_network(rng, &tuning);
        network.run_until(to_duration(8.0));
        let seen_len = 17.0 * get_stats(&network, setup.target).seen_query_count as f64;
        let allowed_len = 6.0 * tuning.max_link_queries_per_s;
        assert!((0.5..1.5).contains(&(seen_len / allowed_len)), "{seen_len} of {allowed_len}");
    });
}
