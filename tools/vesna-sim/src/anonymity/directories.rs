//! The experiments in which every node logs searches that find directories, and their downloads.
//!
//! A search requests each directory's list at once, and one ticket then opens all its files. An
//! observer is granted which lists and circuits on a link belong to one search, and combines them.

use std::collections::BTreeMap;
use std::time::Duration;

use vesna_scenario::{Action, Search};

use super::case::{Act, Evidence, Feature, Role};
use super::circuit_log::{CircuitLog, Flow};
use super::circuits::{
    DRAIN_TIME, Fetches, build_evidence, draw_fetches, get_start_time, iter_flows, start_logging,
};
use super::fields::format_word;
use super::testbed::Testbed;
use crate::{Network, NodeId};

/// The fewest matches for which a holder sends a list.
const FILES_PER_DIRECTORY: usize = 5;

/// The bytes of all files of one search.
const TOTAL_SIZE: u64 = 3_000_000;

/// The time from a search to the start of its downloads.
const READING_TIME: Duration = Duration::from_secs(8);

/// Runs searches that each find `directory_count` directories of one source.
pub(super) fn run(testbed: &mut Testbed, directory_count: usize) -> (Vec<Evidence>, String) {
    let (fetches, file_count) = (draw_fetches(testbed), directory_count * FILES_PER_DIRECTORY);
    let mut downloads = BTreeMap::new();
    for (&(downloader, source), &index) in &fetches {
        let word = format_word(5_000_000 + index);
        let add_file = |file_index| {
            let file = testbed.add_file(None, source, TOTAL_SIZE / file_count as u64);
            let directory = format!("{word} {}/", file_index % directory_count);
            testbed.scenario.files[file].name.insert_str(0, &directory);
            file
        };
        let files = Vec::from_iter((0..file_count).map(add_file));
        let start = get_start_time(testbed, index);
        let search = Search::new(index.into(), start.as_secs_f64(), downloader, word, Vec::new());
        testbed.scenario.actions.push(Action::Search(search));
        downloads.insert(start + READING_TIME, (downloader, files));
    }
    let mut network = start_logging(testbed);
    for (start, (downloader, files)) in downloads {
        network.run_until(start);
        for file in files {
            let hash = network.catalog().get_info(&file.into()).hash;
            let (protocol, uptime) = network.node_mut(downloader).protocol_mut().expect("it runs");
            protocol.start_download(uptime, hash, None);
        }
    }
    network.run_for(DRAIN_TIME);

    let roles =
        [(Role::DirectoryDownloader, Role::Downloader), (Role::DirectorySource, Role::Source)];
    let evidence = roles.map(|roles| collect_evidence(testbed, &network, &fetches, roles));
    let search_count = fetches.len();
    (
        evidence.into(),
        format!(
            "{search_count} searches, each for {file_count} files in {directory_count} directories."
        ),
    )
}

fn collect_evidence(
    testbed: &Testbed,
    network: &Network,
    fetches: &Fetches,
    (role, end): (Role, Role),
) -> Evidence {
    let mut cases = Vec::new();
    for (observer, node) in (0..).zip(network.nodes()) {
        let log: &CircuitLog = node.get_interceptor().expect("every node has a log");
        let mut flows = BTreeMap::<(Act, NodeId), Vec<&Flow>>::new();
        for (act, neighbour, flow) in iter_flows(testbed, (observer, log), fetches, end) {
            flows.entry((act, neighbour)).or_default().push(flow);
        }
        for ((act, neighbour), flows) in flows {
            let mut case = testbed.create_case(act, observer, neighbour);
            let mut list_features = case.features;
            Flow::merge(end, flows.iter().copied().filter(|flow| flow.is_list))
                .write_all_features(&mut list_features);
            Flow::merge(end, flows.into_iter()).write_all_features(&mut case.features);
            case.features[Feature::ListErasedSlots] = list_features[Feature::ErasedSlots];
            case.features[Feature::ListRoundTrip] = list_features[Feature::MinRoundTrip];
            cases.push(case);
        }
    }
    Evidence { role, ..build_evidence(testbed, fetches, end, cases) }
}
