//! Mutated real messages never crash a node, and cost only the link that carries them.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};
use vesna_proto::{Lane, MAX_MESSAGE_LEN};
use vesna_scenario::{FaultAction, Link};
use vesna_sim::{Context, Interceptor, Message, MessageKind, NodeId, Verdict};

use crate::recorder::Recorder;
use crate::support::*;

/// Keeps the messages that a node receives, by kind.
#[derive(Default)]
struct Corpus([Vec<(NodeId, Message)>; MessageKind::ALL.len()]);

impl Interceptor for Corpus {
    fn on_receive(&mut self, _: &mut Context, friend: NodeId, message: &mut Message) -> Verdict {
        self.0[message.get_kind() as usize].push((friend, message.clone()));
        Verdict::Pass
    }
}

impl Corpus {
    /// Draws one of the newest messages of a random kind, whose routes and circuits are live.
    fn draw(&self, rng: &mut StdRng) -> Option<(NodeId, Message)> {
        self.0.choose(rng)?.rchunks(4).next()?.choose(rng).cloned()
    }
}

fn mutate(rng: &mut StdRng, message: &mut Message, donor: &[u8]) {
    let bytes = &mut message.bytes;
    // Most fields are in the first few hundred bytes.
    let limit = *[16, 440, usize::MAX].choose(rng).unwrap();
    let index = rng.random_range(0..bytes.len().clamp(1, limit));
    let end = bytes.len().min(index + rng.random_range(1..=8));
    match rng.random_range(0..8) {
        0 => bytes[index..end]
            .iter_mut()
            .take(1)
            .for_each(|byte| *byte ^= 1 << rng.random_range(0..8)),
        1 => bytes[index..end].fill(*[0, 1, 0x7f, 0x80, 0xff].choose(rng).unwrap()),
        2 => rng.fill_bytes(&mut bytes[index..end]),
        3 => bytes.truncate(index),
        4 => bytes.resize(rng.random_range(0..2 * MAX_MESSAGE_LEN), rng.random()),
        5 => drop(bytes.splice(index.., donor.iter().skip(index).copied())),
        6 => message.lane = *Lane::ALL.choose(rng).unwrap(),
        _ => bytes.iter_mut().take(1).for_each(|kind| *kind = rng.random_range(0..7)),
    }
}

#[test]
fn mutated_messages_crash_no_node_and_corrupt_no_download() {
    check_seeds(16, |rng| {
        let mut scenario = build_chain(rng, 3, 4_000_000);
        limit_uplinks(&mut scenario, 1500.0);
        let mut network = start_network(rng, &scenario);
        (0..=3).for_each(|node| network.node_mut(node).set_interceptor(Corpus::default()));
        start_fetch(&mut network, 0);
        wait_for_progress(&mut network, 0, 1);
        // The restart adds errors to the corpus.
        let start_s = network.now().as_secs_f64();
        network.schedule(create_fault(start_s + 8.0, FaultAction::Stop, 2, 3.0));

        let (mut accepted_count, mut rejected_count) = (0, 0);
        for _ in 0..300 {
            network.run_for(to_duration(0.1));
            for _ in 0..60 {
                let node = network.node_mut(rng.random_range(0..=3));
                let corpus: &Corpus = node.get_interceptor().unwrap();
                let Some(((friend, mut message), (_, donor))) =
                    corpus.draw(rng).zip(corpus.draw(rng))
                else {
                    continue;
                };
                (0..rng.random_range(0..4)).for_each(|_| mutate(rng, &mut message, &donor.bytes));
                let link = node.get_link_id(friend).unwrap();
                let Some((protocol, now)) = node.protocol_mut() else { continue };
                match protocol.handle_message(now, link, message.lane, message.bytes) {
                    Ok(()) => accepted_count += 1,
                    Err(_) => rejected_count += 1,
                }
            }
        }
        assert!(accepted_count > 300 && rejected_count > 300, "{accepted_count}, {rejected_count}");

        // New connections, as after the errors. The same processes must then work as before.
        for node in [1, 2] {
            network.schedule(create_fault(start_s + 30.0, FaultAction::Cut, node, 7.0));
        }
        let hash = get_hash(&network);
        wait_until(&mut network, 300.0, "the download ends", |network| {
            network.node(0).protocol().unwrap().get_download_status(&hash).is_none()
        });
        let is_failure = |event: &_| matches!(event, vesna_scenario::HistoryEvent::Failed { .. });
        assert_eq!(network.collect_history().into_iter().find(is_failure), None);
    });
}

#[test]
fn malformed_messages_cost_only_their_link() {
    struct Mutator(StdRng);

    impl Interceptor for Mutator {
        fn on_send(&mut self, _: &mut Context, _: NodeId, message: &mut Message) -> Verdict {
            mutate(&mut self.0, message, &[]);
            Verdict::Pass
        }
    }

    check_seeds(16, |rng| {
        let links = [(0, 1), (1, 2), (1, 3)].map(|(a, b)| Link { a, b }).to_vec();
        let mut scenario = build_scenario(rng, links, &[2], 4_000_000);
        limit_uplinks(&mut scenario, 1500.0);
        let searches =
            (100..400).map(|id| create_search(id, (id - 100) as f64 / 10.0, 3, "absent"));
        scenario.actions.extend(searches);
        let mut network = start_network(rng, &scenario);
        network.node_mut(3).set_interceptor(Mutator(StdRng::from_rng(rng)));
        start_fetch(&mut network, 0);
        wait_for_completion(&mut network, 0, 120.0);
        assert!(network.node(1).traffic().malformed_count > 10);
        for node in [0, 2] {
            assert_eq!(network.node(node).traffic().link_down_count, 0);
            assert_eq!(Recorder::get(&network, node).breaks, []);
        }
    });
}
