//! Whether a query is that of a friend, or of its client.

use std::collections::BTreeSet;
use std::sync::Mutex;

use rand::rngs::StdRng;
use vesna_proto::Lane;
use vesna_proto::terms::extract_terms;
use vesna_proto::wire::{QueryBody, SearchMessage, Target};
use vesna_scenario::File;
use vesna_sim::anonymity::Log;
use vesna_sim::{Context, Interceptor, Message, MessageKind, Verdict};

use super::*;
use crate::support::{QUERY, build_chain, create_search};

/// Makes the observer a friend of the target alone, and adds the searches of the user and others.
fn add_searches(rng: &mut StdRng, setup: &mut Setup, [own_rate, other_rate]: [f64; 2], end_s: f64) {
    let Setup { scenario, observer, target, .. } = setup;
    scenario
        .links
        .retain(|link| ![link.a, link.b].contains(observer) || [link.a, link.b].contains(target));
    scenario.entries.remove(observer);
    for (text, rate_per_s) in [("own", own_rate), ("other", other_rate)] {
        for _ in 0..(rate_per_s * (end_s - START_S)) as u32 {
            let node =
                if text == "own" { setup.user } else { *setup.other_nodes.choose(rng).unwrap() };
            let (id, at_s) = (scenario.actions.len(), rng.random_range(START_S..end_s));
            scenario.actions.push(create_search(id, at_s, node, text));
        }
    }
    setup.relay.requests_queries = true;
}

/// Returns the user's queries and the others' that the observer got from `start_s` on.
fn list_queries(log: &Log, start_s: f64) -> [Vec<&QueryBody>; 2] {
    ["own", "other"].map(|text| {
        let target = Target::from_terms(&extract_terms(text));
        let recent = log.queries.iter().filter(|(time, ..)| *time >= to_duration(start_s));
        recent.map(|(.., query)| &query.body).filter(|body| body.target == target).collect()
    })
}

#[test]
fn empty_hits_do_not_leave_a_relay_offering_only_the_users_queries() {
    const UP_KBIT: f64 = 2600.0;
    // A relay drops a hit that is shorter than a padded one.
    const CELL_REST_LEN: usize = 880;
    check_positions(3, |rng, position| {
        let mut setup = Setup::new(rng, position, 30);
        setup.scenario.lines[setup.target as usize].up_kbit = UP_KBIT;
        add_searches(rng, &mut setup, [20.0, 80.0], 14.0);
        let mut network = setup.start_network(rng, &build_tuning());
        network.run_until(to_duration(4.0));

        let relay = setup.get_relay(&mut network);
        let mut queries: Vec<_> = relay.log.queries.iter().map(|record| record.2.clone()).collect();
        // Only the outer layer stays valid, so the next hop drops the cell.
        queries.iter_mut().for_each(|query| query.route.0[16] ^= 1);
        let cells_per_s = 0.5 * UP_KBIT * 125.0 / (CELL_REST_LEN + QueryRoute::LEN) as f64;
        for (counter, query) in (0..(10.0 * cells_per_s) as u32).zip(queries.iter().cycle()) {
            let (kind, label) = (Some(Kind::Hit), query.body.compute_id());
            let (forward, rest) = (&query.route.0, &[0; CELL_REST_LEN]);
            let cell = CellHeader { kind, label, counter, forward, rest }.encode();
            let time = to_duration(4.0 + f64::from(counter) / cells_per_s);
            relay.send_bytes(time, setup.target, Lane::Control, cell);
        }
        network.run_until(to_duration(14.0));
        let [own, other] =
            list_queries(&setup.get_relay(&mut network).log, 7.0).map(|queries| queries.len());
        // The user sends a fifth of all queries. A starved entry offers so few that their mix varies.
        let max_share = if position == Position::FriendOfUser { 0.3 } else { 0.5 };
        let share = own as f64 / (own + other) as f64;
        assert!(other >= 20 && share < max_share, "{own} own and {other} other queries");
    });
}

#[test]
fn overload_marks_neither_the_nonce_nor_the_work_of_the_users_queries() {
    check_positions(2, |rng, position| {
        let mut setup = Setup::new(rng, position, 30);
        add_searches(rng, &mut setup, [5.0, 20.0], 17.0);
        setup.overload_target(rng, 400.0, 17.0);
        let mut network = setup.start_network(rng, &build_scaled_tuning());
        network.run_until(to_duration(20.0));
        let [own, other] = list_queries(&setup.get_relay(&mut network).log, 0.0);
        assert!(own.len() >= 76 && other.len() >= 304, "{} and {}", own.len(), other.len());
        let fields: [fn(&QueryBody) -> u64; 2] = [|body| body.nonce.into(), QueryBody::compute_id];
        for read_field in fields {
            let share = compute_greater_share(&own, &other, read_field);
            assert!((0.37..0.63).contains(&share), "{share}");
        }
    });
}

/// Returns the share of all pairs in which the first query has the greater field: 0.5 by chance.
fn compute_greater_share(
    first: &[&QueryBody],
    second: &[&QueryBody],
    read_field: fn(&QueryBody) -> u64,
) -> f64 {
    let values: Vec<u64> = second.iter().map(|body| read_field(body)).collect();
    let count_lower = |value: u64| values.iter().filter(|&&other| other < value).count();
    let count: usize = first.iter().map(|body| count_lower(read_field(body))).sum();
    count as f64 / (first.len() * second.len()) as f64
}

/// Measures the time to a node's first query after a hit, from the latest hit.
#[derive(Default)]
struct ReactionTimer {
    hit_at: Option<Duration>,
    reaction_time: Option<Duration>,
}

impl Interceptor for ReactionTimer {
    fn on_receive(&mut self, context: &mut Context, _: NodeId, message: &mut Message) -> Verdict {
        if message.get_kind() == MessageKind::Hit {
            self.hit_at = Some(context.now);
        }
        Verdict::Pass
    }

    fn on_send(&mut self, context: &mut Context, _: NodeId, message: &mut Message) -> Verdict {
        if let Some((hit_at, SearchMessage::Query(_))) = self.hit_at.zip(message.parse_search()) {
            self.reaction_time.get_or_insert(context.now - hit_at);
        }
        Verdict::Pass
    }
}

/// A constant reaction time would give the sender of the hit the true round trip to the searcher.
#[test]
fn page_query_follows_a_late_hit_after_the_virtual_hops() {
    let reaction_steps = Mutex::new(BTreeSet::new());
    check_seeds(8, |rng| {
        let mut scenario = build_chain(rng, 3, 100);
        scenario.lines.iter_mut().for_each(|line| line.delay_ms = 200.0);
        let create_file = |index: usize| {
            let name = format!("{QUERY} {index}.mp3");
            File { id: index.into(), name, size: 100, holders: vec![3] }
        };
        scenario.files = (0..12).map(create_file).collect();
        scenario.actions.push(create_search(0, 3.0, 0, QUERY));
        let mut network = Network::new(&scenario, &build_tuning(), rng.random());
        network.node_mut(0).set_interceptor(ReactionTimer::default());
        network.run_until(to_duration(24.0));
        let timer: &ReactionTimer = network.node(0).get_interceptor().unwrap();
        reaction_steps.lock().unwrap().insert(timer.reaction_time.unwrap().as_millis() / 100);
    });
    let reaction_steps = reaction_steps.into_inner().unwrap();
    assert!(reaction_steps.len() >= 4, "{reaction_steps:?}");
}
