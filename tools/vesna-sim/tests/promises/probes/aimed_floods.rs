//! A flooder whose queries all match the files of one sole holder.

use vesna_scenario::report::Ratio;
use vesna_scenario::{Action, File, Report, Search};

use super::*;

const FILE_COUNT: usize = 1000;

/// The files of a group share this many words, so a flooder need not repeat a query.
const GROUP_LEN: usize = 8;
const GROUP_WORD_COUNT: usize = 6;

/// Twice the rate that one member gets admitted at the peak.
const FLOOD_RATE: u32 = 2400;

fn format_word(index: usize) -> String {
    (10_000_000 + index).to_string()
}

/// Returns those words of `group` that `mask` selects.
fn format_group_words(group: usize, mask: u32) -> String {
    let positions = (0..GROUP_WORD_COUNT).filter(|position| mask >> position & 1 == 1);
    Vec::from_iter(positions.map(|position| format_word(FILE_COUNT * (1 + position) + group)))
        .join(" ")
}

/// Returns the recall of 200 searches at the peak, for single files of a holder with `up_kbit`.
fn measure_recall(rng: &mut StdRng, up_kbit: f64, matches_groups: bool) -> Ratio {
    let mut setup = Setup::new(rng, Position::FriendOfUser, 20);
    let holder = setup.other_nodes[0];
    for (node, up_kbit) in [(setup.scenario.entries[&holder][0], 100_000.0), (holder, up_kbit)] {
        let line = &mut setup.scenario.lines[node as usize];
        (line.up_kbit, line.down_kbit) = (up_kbit, 100_000.0);
    }
    let create_file = |index: usize| {
        let name = format!(
            "{} {}.mp3",
            format_word(index),
            format_group_words(index / GROUP_LEN, u32::MAX)
        );
        File { id: index.into(), name, size: 100, holders: vec![holder] }
    };
    setup.scenario.files = (0..FILE_COUNT).map(create_file).collect();
    let friends = [&setup.other_friends[..], &[setup.target]].concat();
    for index in 0..10 * FLOOD_RATE {
        let file_index = rng.random_range(0..FILE_COUNT);
        let text = match matches_groups {
            true => format_group_words(
                file_index / GROUP_LEN,
                rng.random_range(1..1 << GROUP_WORD_COUNT),
            ),
            false => format_word(file_index),
        };
        let time = to_duration(START_S + f64::from(index) / f64::from(FLOOD_RATE));
        let friend = *friends.choose(rng).unwrap();
        setup.relay.offer_query(time, friend, &build_query(rng, &text), Duration::ZERO);
    }
    for index in 0..10 * 400 {
        let (at_s, file_index) = (START_S + index as f64 / 400.0, rng.random_range(0..FILE_COUNT));
        let node = *setup.other_nodes[1..].choose(rng).unwrap();
        let (text, expect) = match (4.0..9.0).contains(&at_s) && index % 10 == 0 {
            true => (format_word(file_index), vec![file_index.into()]),
            false => (format!("absent {index}"), Vec::new()),
        };
        setup.scenario.actions.push(Action::Search(Search::new(
            index.into(),
            at_s,
            node,
            text,
            expect,
        )));
    }
    let mut network = setup.start_network(rng, &build_tuning());
    network.run_until(to_duration(20.0));
    setup.scenario.header.duration_s = 20.0;
    Report::build(&[(&setup.scenario, &network.collect_history())]).search.recall
}

#[test]
fn flood_of_queries_with_8_matches_hides_no_file_of_a_fast_holder() {
    for up_kbit in [10_000.0, 50_000.0] {
        check_seeds(1, |rng| {
            let recall = measure_recall(rng, up_kbit, true);
            println!("{up_kbit} kbit/s: {recall}");
            assert!(recall.total == 200 && recall.count >= 198, "{recall} at {up_kbit} kbit/s");
        });
    }
}

#[test]
#[should_panic(expected = "known issue: an aimed flood")]
fn known_issue_aimed_flood_hides_the_files_of_a_slow_holder() {
    check_seeds(1, |rng| {
        let recall = measure_recall(rng, 1000.0, false);
        assert!(recall.total == 200 && recall.count > 0, "{recall}");
        assert!(recall.count >= 198, "known issue: an aimed flood leaves a recall of {recall}");
    });
}
