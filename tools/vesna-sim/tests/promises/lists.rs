//! A description that no hit has room for arrives whole, or its search is not `complete`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use vesna_proto::wire::{Channel, Kind};
use vesna_proto::{Event, SearchId, SearchState};
use vesna_scenario::{File, Scenario};
use vesna_sim::{Context, Interceptor, Message, MessageKind, Network, NodeId, Verdict};

use crate::support::*;

/// Records the names and the states that its node reports, and alters the pages that it receives.
#[derive(Default)]
struct ListObserver {
    /// The next pages that are dropped, and after those, the next that are altered.
    drop_count: usize,
    alteration_count: usize,
    request_count: usize,
    source_count: u32,
    names: Vec<String>,
    /// The bytes of the results' names, by the time of their report.
    name_lens: BTreeMap<Duration, usize>,
    states: Vec<SearchState>,
    search: Option<SearchId>,
}

impl Interceptor for ListObserver {
    fn on_receive(&mut self, _: &mut Context, _: NodeId, message: &mut Message) -> Verdict {
        if message.get_kind() == MessageKind::List && self.drop_count > 0 {
            self.drop_count -= 1;
            return Verdict::Drop;
        }
        if message.get_kind() == MessageKind::List && self.alteration_count > 0 {
            self.alteration_count -= 1;
            message.bytes[400] ^= 1;
        }
        Verdict::Pass
    }

    fn on_send(&mut self, _: &mut Context, _: NodeId, message: &mut Message) -> Verdict {
        let kind = message.parse_header().and_then(|header| header.kind);
        let is_own = message.get_channel() == Some(Channel::ToEntry);
        self.request_count += usize::from(is_own && kind == Some(Kind::ListRequest));
        Verdict::Pass
    }

    fn on_event(&mut self, context: &mut Context, event: &Event) {
        match event {
            Event::SearchResult { file, source_count, .. } => {
                self.source_count = self.source_count.max(*source_count);
                *self.name_lens.entry(context.now).or_default() += file.name.len();
                self.names.push(file.name.clone());
            }
            Event::DownloadStarted { file } => self.names.push(file.name.clone()),
            Event::SearchProgress { search, state } => {
                self.search = Some(*search);
                self.states.push(*state);
            }
            _ => {}
        }
    }
}

/// Gives the file of `scenario` a name of `letter_count` random letters, followed by the query.
fn rename_file(rng: &mut StdRng, scenario: &mut Scenario, letter_count: usize) -> String {
    let letters = String::from_iter((0..letter_count).map(|_| rng.random_range('а'..='я')));
    scenario.files[0].name = format!("{letters} {QUERY} 12.mp3");
    scenario.files[0].name.clone()
}

fn run_search(rng: &mut StdRng, mut scenario: Scenario, observer: ListObserver) -> Network {
    scenario.actions.push(create_search(0, 5.0, 0, QUERY));
    let mut network = start_network(rng, &scenario);
    network.node_mut(0).set_interceptor(observer);
    network.run_until(to_duration(50.0));
    network
}

fn get_observer(network: &Network) -> &ListObserver {
    network.node(0).get_interceptor().unwrap()
}

#[test]
fn long_description_arrives_whole_despite_lost_and_altered_pages() {
    check_seeds(4, |rng| {
        // One short page, one long page, and nearly the longest description.
        for letter_count in [550, 3000, 7400] {
            let mut scenario = build_chain(rng, 4, 1000);
            scenario.lines.iter_mut().for_each(|line| line.up_kbit = line.up_kbit.max(10_000.0));
            let name = rename_file(rng, &mut scenario, letter_count);
            let observer =
                ListObserver { drop_count: 1, alteration_count: 1, ..ListObserver::default() };
            let network = run_search(rng, scenario, observer);
            let ListObserver { names, states, .. } = get_observer(&network);
            assert!(
                !names.is_empty() && names.iter().all(|other| *other == name),
                "{letter_count}"
            );
            assert_eq!(states.last(), Some(&SearchState::Complete));
        }
    });
}

#[test]
fn list_of_more_pages_than_a_window_arrives_whole_and_in_slices() {
    check_seeds(4, |rng| {
        let mut scenario = build_chain(rng, 4, 1000);
        scenario.lines.iter_mut().for_each(|line| line.up_kbit = line.up_kbit.max(10_000.0));
        let expected_names =
            BTreeSet::from_iter((0..30).map(|_| rename_file(rng, &mut scenario, 3000)));
        let holders = scenario.files.remove(0).holders;
        scenario.files.extend(expected_names.iter().enumerate().map(|(index, name)| File {
            id: index.into(),
            name: format!("A/{name}"),
            size: 32,
            holders: holders.clone(),
        }));
        let observer =
            ListObserver { drop_count: 1, alteration_count: 1, ..ListObserver::default() };
        let network = run_search(rng, scenario, observer);
        let ListObserver { names, name_lens, states, .. } = get_observer(&network);
        assert!(BTreeSet::from_iter(names.clone()) == expected_names, "{} names", names.len());
        assert_eq!(states.last(), Some(&SearchState::Complete));
        assert!(name_lens.values().all(|&len| len < 30_000), "{name_lens:?}");
    });
}

#[test]
fn description_that_would_stall_its_searcher_is_refused() {
    check_seeds(2, |rng| {
        let mut scenario = build_chain(rng, 4, 1000);
        // Both compress into short pages.
        for word_count in [2000, 50_000] {
            scenario.files[0].name = format!("{}{QUERY}.mp3", "жхщя ".repeat(word_count));
            let network = run_search(rng, scenario.clone(), ListObserver::default());
            let ListObserver { names, states, .. } = get_observer(&network);
            assert!(names.is_empty(), "a name of {word_count} words was reported");
            assert_eq!(states.last(), Some(&SearchState::Incomplete));
        }
    });
}

#[test]
fn search_without_a_description_is_incomplete_until_it_is_continued() {
    check_seeds(4, |rng| {
        let mut scenario = build_chain(rng, 4, 1000);
        let name = rename_file(rng, &mut scenario, 550);
        let observer = ListObserver { drop_count: usize::MAX, ..ListObserver::default() };
        let mut network = run_search(rng, scenario, observer);
        let ListObserver { names, states, search, .. } = get_observer(&network);
        assert!(names.is_empty() && !states.contains(&SearchState::Complete), "{states:?}");
        assert_eq!(states.last(), Some(&SearchState::Incomplete));

        let search = search.unwrap();
        network.node_mut(0).set_interceptor(ListObserver::default());
        let (protocol, now) = network.node_mut(0).protocol_mut().unwrap();
        assert!(protocol.continue_search(now, search));
        network.run_until(to_duration(70.0));
        let ListObserver { names, states, .. } = get_observer(&network);
        assert_eq!((names.first(), states.last()), (Some(&name), Some(&SearchState::Complete)));
    });
}

#[test]
fn equal_descriptions_of_many_holders_are_requested_once() {
    check_seeds(4, |rng| {
        let mut scenario = build_mesh(rng, 30, &Vec::from_iter(20..26), 1000);
        rename_file(rng, &mut scenario, 550);
        let network = run_search(rng, scenario, ListObserver::default());
        let observer = get_observer(&network);
        assert_eq!(observer.source_count, 6);
        assert_eq!(observer.request_count, 1);
    });
}

#[test]
fn download_by_hash_starts_under_the_whole_name() {
    check_seeds(4, |rng| {
        let mut scenario = build_chain(rng, 4, 1000);
        let name = rename_file(rng, &mut scenario, 3000);
        let mut network = start_network(rng, &scenario);
        network.node_mut(0).set_interceptor(ListObserver::default());
        network.run_until(to_duration(5.0));
        let hash = get_hash(&network);
        let (protocol, now) = network.node_mut(0).protocol_mut().unwrap();
        protocol.start_download(now, hash, None);
        network.run_until(to_duration(30.0));
        assert!(get_observer(&network).names == [name]);
    });
}

/// Repeats the first request for a list that its node sends, 100 times a second.
#[derive(Default)]
struct Repeater {
    request: Option<(NodeId, Message)>,
    repeat_at: Duration,
}

impl Interceptor for Repeater {
    fn on_send(&mut self, context: &mut Context, friend: NodeId, message: &mut Message) -> Verdict {
        let kind = message.parse_header().and_then(|header| header.kind);
        if kind == Some(Kind::ListRequest) && self.request.is_none() {
            (self.request, self.repeat_at) = (Some((friend, message.clone())), context.now);
        }
        Verdict::Pass
    }

    fn on_iteration(&mut self, context: &mut Context) {
        if let Some((friend, request)) =
            self.request.as_ref().filter(|_| self.repeat_at <= context.now)
        {
            context.send(*friend, request.lane, request.bytes.clone());
            self.repeat_at = context.now + Duration::from_millis(10);
        }
    }

    fn poll_timeout(&self) -> Option<Duration> {
        self.request.as_ref().map(|_| self.repeat_at)
    }
}

#[test]
fn repeated_requests_for_a_long_list_delay_no_download_with_a_long_name() {
    check_seeds(4, |rng| {
        let mut scenario = build_chain(rng, 4, 1000);
        scenario.lines.iter_mut().for_each(|line| (line.up_kbit, line.down_kbit) = (1e4, 1e4));
        scenario.lines[4].up_kbit = 2000.0;
        let name = rename_file(rng, &mut scenario, 550);
        scenario.files.extend((1..=100).map(|index: usize| {
            let name = format!("A/Night Reading {index}.mp3");
            File { id: index.into(), name, size: 32, holders: vec![4] }
        }));
        scenario.actions.push(create_search(0, 5.0, 0, "night reading"));
        let mut network = start_network(rng, &scenario);
        network.node_mut(0).set_interceptor(ListObserver::default());
        network.node_mut(1).set_interceptor(Repeater::default());
        network.run_until(to_duration(30.0));
        assert_eq!(get_observer(&network).names.len(), 100);
        let hash = get_hash(&network);
        let (protocol, now) = network.node_mut(0).protocol_mut().unwrap();
        protocol.start_download(now, hash, None);
        network.run_for(to_duration(8.0));
        assert!(get_observer(&network).names.last() == Some(&name), "the download has not started");
    });
}
