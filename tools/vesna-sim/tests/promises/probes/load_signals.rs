//! What a node's responses to a full line show to a source, a downloader or a relay.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering};

use vesna_proto::BreakReason;
use vesna_proto::wire::{Label, Route};
use vesna_scenario::{Action, FaultAction, Fetch, File, Link};
use vesna_sim::{Context, Interceptor, Message, MessageKind, Verdict};

use super::*;
use crate::recorder::Recorder;
use crate::support::{build_scenario, create_fault, start_network};

/// Returns fast lines with `links`, and no file.
fn build_fast_scenario(rng: &mut StdRng, links: &[(NodeId, NodeId)]) -> Scenario {
    let mut scenario =
        build_scenario(rng, links.iter().map(|&(a, b)| Link { a, b }).collect(), &[], 1);
    scenario.lines.iter_mut().for_each(|line| (line.up_kbit, line.down_kbit) = (5e4, 1e5));
    scenario.files.clear();
    scenario
}

/// Adds a file of `holder`, and its fetch by `node` at `at_s`.
fn add_fetch(scenario: &mut Scenario, at_s: f64, [node, holder]: [NodeId; 2], size: u64) {
    let index = scenario.files.len();
    let name = format!("lecture {}", 10_000 + index);
    let fetch = Fetch::new(index.into(), at_s, node, name.clone(), index.into());
    scenario.actions.push(Action::Fetch(fetch));
    scenario.files.push(File { id: index.into(), name, size, holders: vec![holder] });
}

/// Returns for how many of 200 files of another holder a locator floods in the minute after a source
/// of 100 older downloads stops. All are one user's if `has_one_user`.
fn count_released_locators(rng: &mut StdRng, has_one_user: bool) -> usize {
    let [user, entry, relay, source, holder, other_user] = [0, 1, 2, 3, 4, 5];
    let links =
        [(user, entry), (entry, relay), (relay, source), (relay, holder), (other_user, entry)];
    let mut scenario = build_fast_scenario(rng, &links);
    for node in [source, holder] {
        scenario.lines[node as usize].up_kbit = 1000.0;
    }
    scenario.files.extend((0..300).map(|index: usize| {
        let holders = vec![if index < 100 { source } else { holder }];
        File { id: index.into(), name: format!("lecture {index}"), size: 5_000_000, holders }
    }));
    scenario.actions.push(create_fault(60.0, FaultAction::Pause, source, 100.0));
    let mut network = start_network(rng, &scenario);
    network.run_until(to_duration(2.0));
    let hashes =
        Vec::from_iter(scenario.files.iter().map(|file| network.catalog().get_info(&file.id).hash));
    for (index, &hash) in hashes.iter().enumerate() {
        let node = if index < 100 || has_one_user { user } else { other_user };
        let (protocol, now) = network.node_mut(node).protocol_mut().unwrap();
        protocol.start_download(now, hash, None);
    }
    network.run_until(to_duration(60.0));
    network.node_mut(relay).set_interceptor(TargetLogger::default());
    network.run_until(to_duration(120.0));
    let TargetLogger(targets) = network.node(relay).get_interceptor().unwrap();
    hashes[100..].iter().filter(|hash| targets.contains(&hash.to_locator().0[..])).count()
}

#[derive(Default)]
struct TargetLogger(BTreeSet<Vec<u8>>);

impl Interceptor for TargetLogger {
    fn on_receive(&mut self, _: &mut Context, _: NodeId, message: &mut Message) -> Verdict {
        self.0.extend(message.list_queries().iter().map(|query| query.body.target.0.to_vec()));
        Verdict::Pass
    }
}

/// Returns the bytes that the second of two sources delivers in 20 s in which the first is paused,
/// relative to the 20 s before. With two downloads, none is deferred.
fn measure_rate_change(rng: &mut StdRng, has_one_user: bool) -> f64 {
    let [user, entry, source, holder, other_user] = [0, 1, 2, 3, 4];
    let mut scenario =
        build_fast_scenario(rng, &[user, source, holder, other_user].map(|node| (node, entry)));
    for node in [user, other_user] {
        scenario.lines[node as usize].down_kbit = 4000.0;
    }
    add_fetch(&mut scenario, START_S, [user, source], 40_000_000);
    add_fetch(
        &mut scenario,
        START_S,
        [if has_one_user { user } else { other_user }, holder],
        40_000_000,
    );
    scenario.actions.push(create_fault(35.0, FaultAction::Pause, source, 100.0));
    let mut network = start_network(rng, &scenario);
    let [first, second, third] = [15.0, 35.0, 55.0].map(|time_s| {
        network.run_until(to_duration(time_s));
        network.node(holder).traffic().count_messages(MessageKind::Data) as f64
    });
    (third - second) / (second - first)
}

const OBSERVER: NodeId = 0;
const FRIEND: NodeId = 1;
const HOLDER: NodeId = 2;
const OTHER_HOLDER: NodeId = 3;
const RELAY: NodeId = 4;
const PROBER: NodeId = 5;

/// Returns 30 clients of the observer that overload `HOLDER`, whose entry is `entry`, with 120 files.
fn build_overload(rng: &mut StdRng, entry: NodeId) -> Scenario {
    let mut links =
        vec![(OBSERVER, FRIEND), (FRIEND, RELAY), (entry, HOLDER), (entry, OTHER_HOLDER)];
    links.extend((PROBER..=PROBER + 30).map(|node| (OBSERVER, node)));
    let mut scenario = build_fast_scenario(rng, &links);
    for node in [HOLDER, OTHER_HOLDER] {
        scenario.lines[node as usize].up_kbit = 500.0;
    }
    for index in 0..120 {
        let at_s = START_S + 0.1 * f64::from(index);
        add_fetch(&mut scenario, at_s, [PROBER + 1 + index % 30, HOLDER], 2_000_000);
    }
    scenario
}

/// Returns whether one open for a further file of `holder` is refused while `HOLDER` is overloaded.
fn is_probe_refused(rng: &mut StdRng, holder: NodeId) -> bool {
    let mut scenario = build_overload(rng, FRIEND);
    add_fetch(&mut scenario, 50.0, [PROBER, holder], 100_000);
    let mut network = start_network(rng, &scenario);
    network.run_until(to_duration(58.0));
    Recorder::get(&network, PROBER)
        .breaks
        .iter()
        .any(|&(_, reason)| reason == BreakReason::Congested)
}

/// Counts the errors from `FRIEND` by their code, and by the slots that their open's route has lost.
#[derive(Default)]
struct ErrorLogger {
    routes: BTreeMap<Label, Route>,
    counts: BTreeMap<(u8, usize), usize>,
}

impl Interceptor for ErrorLogger {
    fn on_send(&mut self, _: &mut Context, _: NodeId, message: &mut Message) -> Verdict {
        if let Some(header) =
            message.parse_header().filter(|_| message.get_kind() == MessageKind::Open)
        {
            self.routes.insert(header.label, header.read_rest().unwrap().0);
        }
        Verdict::Pass
    }

    fn on_receive(&mut self, _: &mut Context, friend: NodeId, message: &mut Message) -> Verdict {
        if let Some(error) =
            message.parse_header().filter(|header| header.kind.is_none() && friend == FRIEND)
            && let Some(route) = self.routes.remove(&error.label)
        {
            let intact_len = route.0.iter().zip(error.forward).take_while(|(a, b)| a == b).count();
            let erased_count = (Route::LEN - intact_len).div_ceil(Route::SLOT_LEN);
            *self.counts.entry((error.rest[0], erased_count)).or_default() += 1;
        }
        Verdict::Pass
    }
}

/// Returns whether a tenth of the refusals have lost as many slots as the errors of `FRIEND` itself.
fn is_friend_taken_for_entry(rng: &mut StdRng, entry: NodeId) -> bool {
    const LINK_DOWN: u8 = 0;
    const CONGESTED: u8 = 1;
    let scenario = build_overload(rng, entry);
    let mut network = start_network(rng, &scenario);
    network.node_mut(OBSERVER).set_interceptor(ErrorLogger::default());
    network.run_until(to_duration(90.0));
    // This stands for any route that the observer has through its friend, and whose next link is down.
    network.node_mut(if entry == FRIEND { HOLDER } else { RELAY }).stop();
    network.run_until(to_duration(120.0));
    let ErrorLogger { counts, .. } = network.node(OBSERVER).get_interceptor().unwrap();
    let iter_counts = |code| counts.iter().filter(move |(key, _)| key.0 == code);
    let (&(_, own_slot_count), _) = iter_counts(LINK_DOWN).max_by_key(|&(_, count)| count).unwrap();
    let refusal_count: usize = iter_counts(CONGESTED).map(|(_, count)| count).sum();
    counts.get(&(CONGESTED, own_slot_count)).is_some_and(|count| 10 * count >= refusal_count)
}

/// Returns on how many of 8 seeds `run_trial` returns true in its first and its second element.
fn count_flags(run_trial: impl Fn(&mut StdRng) -> [bool; 2] + Sync) -> [usize; 2] {
    let counts = [0, 0].map(AtomicUsize::new);
    check_seeds(8, |rng| {
        for (count, is_flagged) in counts.iter().zip(run_trial(rng)) {
            count.fetch_add(is_flagged.into(), Ordering::Relaxed);
        }
    });
    println!("flagged, and controls: {counts:?}");
    counts.map(AtomicUsize::into_inner)
}

#[test]
#[should_panic(expected = "known issue: locators follow")]
fn known_issue_source_that_stops_releases_the_locators_of_a_backlog() {
    let [count, control_count] = count_flags(|rng| {
        [true, false].map(|has_one_user| count_released_locators(rng, has_one_user) >= 15)
    });
    assert!(count <= control_count + 1, "known issue: locators follow on {count} seeds");
}

#[test]
#[should_panic(expected = "known issue: the rate follows")]
fn known_issue_two_sources_learn_that_they_have_one_downloader() {
    let [count, control_count] = count_flags(|rng| {
        [true, false].map(|has_one_user| measure_rate_change(rng, has_one_user) > 1.5)
    });
    assert!(count <= control_count + 1, "known issue: the rate follows on {count} seeds");
}

#[test]
#[should_panic(expected = "known issue: a refusal links")]
fn known_issue_refused_open_shows_that_two_files_have_one_holder() {
    let [count, control_count] =
        count_flags(|rng| [HOLDER, OTHER_HOLDER].map(|holder| is_probe_refused(rng, holder)));
    assert!(count <= control_count + 1, "known issue: a refusal links the files on {count} seeds");
}

#[test]
#[should_panic(expected = "known issue: refusals show")]
fn known_issue_early_refusals_show_the_entry_of_an_overloaded_holder() {
    let [count, control_count] =
        count_flags(|rng| [FRIEND, RELAY].map(|entry| is_friend_taken_for_entry(rng, entry)));
    assert!(count <= control_count + 1, "known issue: refusals show the entry on {count} seeds");
}
