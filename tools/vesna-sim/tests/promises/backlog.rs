//! One user's downloads fill a slow line with verified bytes, however many of them wait.

use std::ops::Range;

use rand::rngs::StdRng;
use vesna_proto::{ContentHash, StallReason};
use vesna_scenario::{File, HistoryEvent, Id, Link, Scenario};
use vesna_sim::{Network, NodeId};

use crate::breaks::BlackHole;
use crate::recorder::Recorder;
use crate::support::*;

const USER: NodeId = 0;
const SLOW_HOLDER: NodeId = 3;
const FAST_HOLDER: NodeId = 4;

/// Where the line is slow.
#[derive(Clone, Copy, Debug)]
enum Bottleneck {
    Holder,
    Relay,
    Downlink,
}

/// The user's unrelated downloads.
struct Backlog {
    network: Network,
    files: Vec<(ContentHash, u64)>,
}

/// The figures of an interval.
#[derive(Debug)]
struct Measurement {
    verified_kbit: f64,
    /// The bytes that the user has received for each verified one.
    received_ratio: f64,
}

/// Returns the user, its entry, a relay and [`SLOW_HOLDER`] in a row, and [`FAST_HOLDER`] at the
/// entry. Each of `groups` is a number of files, their size and their holders.
fn build_line(
    rng: &mut StdRng,
    (bottleneck, kbit): (Bottleneck, f64),
    groups: &[(usize, u64, &[NodeId])],
) -> Scenario {
    let links = [(0, 1), (1, 2), (2, 3), (1, 4)].map(|(a, b)| Link { a, b });
    let mut scenario = build_scenario(rng, links.into(), &[FAST_HOLDER], 1);
    scenario.lines.iter_mut().for_each(|line| (line.up_kbit, line.down_kbit) = (5e4, 1e5));
    scenario.lines[USER as usize].up_kbit = 12_000.0;
    match bottleneck {
        Bottleneck::Holder => scenario.lines[SLOW_HOLDER as usize].up_kbit = kbit,
        Bottleneck::Relay => scenario.lines[2].up_kbit = kbit,
        Bottleneck::Downlink => scenario.lines[USER as usize].down_kbit = kbit,
    }
    let files = groups.iter().flat_map(|group| std::iter::repeat_n(group, group.0));
    scenario.files.extend((1..).zip(files).map(|(number, &(_, size, holders))| File {
        id: Id::Number(number),
        name: format!("lecture {number}.mp3"),
        size,
        holders: holders.to_vec(),
    }));
    scenario
}

impl Backlog {
    /// Starts `scenario`, and the downloads of its first `started_count` files.
    fn start(rng: &mut StdRng, scenario: &Scenario, started_count: usize) -> Self {
        let mut network = start_network(rng, scenario);
        network.run_for(to_duration(2.0));
        let infos = scenario.files[1..].iter().map(|file| network.catalog().get_info(&file.id));
        let files = infos.map(|info| (info.hash, info.size)).collect();
        let mut backlog = Self { network, files };
        backlog.start_downloads(0..started_count);
        backlog
    }

    fn start_downloads(&mut self, indexes: Range<usize>) {
        let (protocol, now) = self.network.node_mut(USER).protocol_mut().unwrap();
        self.files[indexes].iter().for_each(|&(hash, _)| protocol.start_download(now, hash, None));
    }

    /// Returns the verified bytes of each started download among `indexes`.
    fn list_verified_bytes(&self, indexes: Range<usize>) -> Vec<u64> {
        let protocol = self.network.node(USER).protocol().unwrap();
        let get_bytes = |&(hash, size): &(ContentHash, u64)| {
            protocol.get_download_status(&hash).map_or(size, |status| status.verified_bytes)
        };
        self.files[indexes].iter().map(get_bytes).collect()
    }

    fn count_completed(&self, indexes: Range<usize>) -> usize {
        let protocol = self.network.node(USER).protocol().unwrap();
        let files = self.files[indexes].iter();
        files.filter(|(hash, _)| protocol.get_download_status(hash).is_none()).count()
    }

    /// Runs for `duration_s`, and measures the downloads of `indexes`.
    fn measure(&mut self, indexes: Range<usize>, duration_s: f64) -> Measurement {
        let read_totals = |backlog: &Self| {
            let history = backlog.network.collect_history();
            let received_bytes = history.into_iter().find_map(|event| match event {
                HistoryEvent::NodeStats(stats) if stats.node == USER => Some(stats.received_bytes),
                _ => None,
            });
            let verified_bytes: u64 = backlog.list_verified_bytes(indexes.clone()).iter().sum();
            (received_bytes.unwrap() as f64, verified_bytes as f64)
        };
        let (old_received, old_verified) = read_totals(self);
        self.network.run_for(to_duration(duration_s));
        let (received, verified) = read_totals(self);
        Measurement {
            verified_kbit: (verified - old_verified) / 125.0 / duration_s,
            received_ratio: (received - old_received) / (verified - old_verified),
        }
    }

    #[track_caller]
    fn wait_for_files(&mut self, indexes: Range<usize>, timeout_s: f64) {
        let deadline = self.network.now() + to_duration(timeout_s);
        while self.count_completed(indexes.clone()) < indexes.len() {
            let count = self.count_completed(indexes.clone());
            assert!(self.network.now() < deadline, "{count} of {indexes:?} are complete");
            self.network.run_for(to_duration(1.0));
        }
    }

    fn start_stream(&mut self, index: usize) {
        self.start_downloads(index..index + 1);
        let (protocol, now) = self.network.node_mut(USER).protocol_mut().unwrap();
        protocol.set_read_offsets(now, self.files[index].0, &[0]);
    }
}

/// Returns 300 downloads from [`SLOW_HOLDER`] after a minute, and the unstarted files of `group`.
fn start_beside_backlog(rng: &mut StdRng, group: (usize, u64, &[NodeId])) -> Backlog {
    let groups = [(300, 5_000_000, &[SLOW_HOLDER][..]), group];
    let scenario = build_line(rng, (Bottleneck::Holder, 1000.0), &groups);
    let mut backlog = Backlog::start(rng, &scenario, 300);
    backlog.network.run_for(to_duration(60.0));
    backlog
}

#[test]
fn slow_line_carries_verified_bytes_under_any_number_of_downloads() {
    let lines =
        [(Bottleneck::Relay, 2000.0), (Bottleneck::Holder, 1000.0), (Bottleneck::Downlink, 2000.0)];
    for (line, count) in lines.into_iter().flat_map(|line| [30, 300, 3000].map(|it| (line, it))) {
        check_seeds(2, |rng| {
            let scenario = build_line(rng, line, &[(count, 2_000_000, &[SLOW_HOLDER])]);
            let mut backlog = Backlog::start(rng, &scenario, count);
            backlog.network.run_for(to_duration(30.0));
            let measurement = backlog.measure(0..count, 150.0);
            let Measurement { verified_kbit, received_ratio } = measurement;
            let completed_count = backlog.count_completed(0..count);
            assert!(
                verified_kbit >= 0.75 * line.1 && received_ratio <= 1.15 && completed_count >= 3,
                "{count} on {line:?}: {measurement:?}, {completed_count} complete"
            );
        });
    }
}

#[test]
#[should_panic(expected = "known issue: a backlog wastes part of a very slow line")]
fn known_issue_large_batch_on_256_kbit_receives_over_1_15_times_its_bytes() {
    check_seeds(4, |rng| {
        let groups = [(100, 1_000_000, &[SLOW_HOLDER][..])];
        let scenario = build_line(rng, (Bottleneck::Downlink, 256.0), &groups);
        let mut backlog = Backlog::start(rng, &scenario, 100);
        backlog.network.run_for(to_duration(30.0));
        let ratio = backlog.measure(0..100, 210.0).received_ratio;
        assert!(ratio <= 1.15, "known issue: a backlog wastes part of a very slow line: {ratio}");
    });
}

#[test]
fn waiting_downloads_cause_no_break_and_few_locators() {
    check_seeds(3, |rng| {
        let mut backlog = start_beside_backlog(rng, (0, 0, &[]));
        let count_costs = |Backlog { network, .. }: &Backlog| {
            (Recorder::get(network, USER).breaks.len(), get_stats(network, USER).own_locator_count)
        };
        let (break_count, locator_count) = count_costs(&backlog);
        // The hits expire meanwhile.
        backlog.network.run_for(to_duration(900.0));
        let (new_break_count, new_locator_count) = count_costs(&backlog);
        assert_eq!(new_break_count, break_count);
        assert!(new_locator_count - locator_count <= 200, "{locator_count}, {new_locator_count}");
        assert_eq!(backlog.count_completed(0..16), 16, "the oldest complete first");
    });
}

#[test]
fn every_download_of_a_backlog_completes() {
    check_seeds(3, |rng| {
        let groups = [30_000, 1_500_000, 300_000].map(|size| (40, size, &[SLOW_HOLDER][..]));
        let scenario = build_line(rng, (Bottleneck::Relay, 2000.0), &groups);
        let mut backlog = Backlog::start(rng, &scenario, 120);
        // The files alone need 293 s of the line.
        backlog.wait_for_files(0..120, 410.0);
    });
}

#[test]
fn played_recording_gets_the_line_before_any_number_of_downloads() {
    for (count, kbit, seed_count) in [(20, 800.0, 9), (200, 800.0, 2), (200, 2600.0, 2)] {
        check_seeds(seed_count, |rng| {
            let groups = [(count, 10_000_000), (1, 40_000_000)];
            let groups = groups.map(|(count, size)| (count, size, &[SLOW_HOLDER][..]));
            let scenario = build_line(rng, (Bottleneck::Holder, kbit), &groups);
            let mut backlog = Backlog::start(rng, &scenario, count);
            backlog.network.run_for(to_duration(60.0));
            backlog.start_stream(count);
            let [first_kbit, later_kbit] =
                [10.0, 60.0].map(|time_s| backlog.measure(count..count + 1, time_s).verified_kbit);
            assert!(
                first_kbit >= 128.0 && later_kbit >= 0.8 * kbit,
                "{first_kbit} and {later_kbit} of {kbit} beside {count}"
            );

            let (protocol, now) = backlog.network.node_mut(USER).protocol_mut().unwrap();
            protocol.stop_download(now, &backlog.files[count].0);
            backlog.network.run_for(to_duration(15.0));
            assert!(backlog.measure(0..count, 30.0).verified_kbit >= 0.7 * kbit);
        });
    }
}

#[test]
fn played_recording_whose_route_is_silent_defers_no_download() {
    check_seeds(3, |rng| {
        let groups = [(3, 10_000_000, &[SLOW_HOLDER][..]), (1, 10_000_000, &[FAST_HOLDER])];
        let mut scenario = build_line(rng, (Bottleneck::Holder, 600.0), &groups);
        scenario.lines[FAST_HOLDER as usize].up_kbit = 2000.0;
        let mut backlog = Backlog::start(rng, &scenario, 3);
        backlog.start_stream(3);
        backlog.network.run_for(to_duration(20.0));
        backlog.network.node_mut(1).set_interceptor(BlackHole(FAST_HOLDER));
        backlog.network.run_for(to_duration(6.0));
        assert!(backlog.measure(0..3, 10.0).verified_kbit >= 400.0);
    });
}

#[test]
fn new_downloads_from_a_fast_holder_pass_a_backlog() {
    for (count, size, timeout_s) in
        [(1, 20_000_000, 12.0), (50, 2_000_000, 35.0), (1000, 30_000, 70.0)]
    {
        check_seeds(2, |rng| {
            let mut backlog = start_beside_backlog(rng, (count, size, &[FAST_HOLDER]));
            backlog.start_downloads(300..300 + count);
            backlog.wait_for_files(300..300 + count, timeout_s);
        });
    }
}

#[test]
fn absent_files_beside_a_backlog_are_reported_within_a_minute() {
    check_seeds(2, |rng| {
        let mut backlog = start_beside_backlog(rng, (400, 1, &[]));
        backlog.start_downloads(300..700);
        let files = backlog.files.split_off(300);
        // The simulator's client stops a download that is reported as unavailable.
        wait_until(&mut backlog.network, 60.0, "all are reported", |network| {
            let protocol = network.node(USER).protocol().unwrap();
            let mut statuses = files.iter().filter_map(|it| protocol.get_download_status(&it.0));
            statuses.all(|status| status.stall == Some(StallReason::NotFound))
        });
    });
}

#[test]
fn downloads_move_to_a_fast_holder_that_comes_online() {
    for count in [14, 30, 100] {
        check_seeds(2, |rng| {
            let groups = [(count, 10_000_000, &[SLOW_HOLDER, FAST_HOLDER][..])];
            let mut scenario = build_line(rng, (Bottleneck::Holder, 1000.0), &groups);
            scenario.lines[USER as usize].up_kbit = 600.0;
            let mut backlog = Backlog::start(rng, &scenario, 0);
            backlog.network.node_mut(FAST_HOLDER).kill();
            backlog.network.run_for(to_duration(5.0));
            backlog.start_downloads(0..count);
            backlog.network.run_for(to_duration(30.0));
            backlog.network.node_mut(FAST_HOLDER).start();
            // A slow download searches again after 3 minutes, and each file then needs 2 s. One
            // whose hit or first circuit meets the full line of the others needs a further search.
            backlog.network.run_for(to_duration(200.0 + 2.5 * count as f64));
            let completed_count = backlog.count_completed(0..count);
            assert!(completed_count >= count - 4, "{completed_count} of {count}");
            backlog.wait_for_files(0..count, 360.0);
        });
    }
}

#[test]
fn backlog_goes_on_within_10_s_of_a_relays_return() {
    for outage_s in [5.0, 100.0, 400.0] {
        check_seeds(2, |rng| {
            let mut backlog = start_beside_backlog(rng, (0, 0, &[]));
            backlog.network.node_mut(2).kill();
            backlog.network.run_for(to_duration(outage_s));
            backlog.network.node_mut(2).start();
            assert!(backlog.measure(0..300, 10.0).verified_kbit > 0.0, "after {outage_s} s");
            backlog.network.run_for(to_duration(20.0));
            let measurement = backlog.measure(0..300, 60.0);
            assert!(measurement.verified_kbit >= 750.0, "{measurement:?} after {outage_s} s");
        });
    }
}

/// Returns `count` downloads from [`SLOW_HOLDER`] on `slow_kbit` after 45 s, and one unstarted file of
/// `size` bytes at [`FAST_HOLDER`], which has `other_kbit`.
fn start_two_holders(
    rng: &mut StdRng,
    (count, slow_kbit): (usize, f64),
    (size, other_kbit): (u64, f64),
) -> Backlog {
    let groups = [(count, 10_000_000, &[SLOW_HOLDER][..]), (1, size, &[FAST_HOLDER])];
    let mut scenario = build_line(rng, (Bottleneck::Holder, slow_kbit), &groups);
    scenario.lines[FAST_HOLDER as usize].up_kbit = other_kbit;
    let mut backlog = Backlog::start(rng, &scenario, count);
    backlog.network.run_for(to_duration(45.0));
    backlog
}

#[test]
fn backlog_of_a_departed_holder_blocks_no_download() {
    for delay_s in [1.0, 30.0, 200.0] {
        check_seeds(2, |rng| {
            let mut backlog = start_two_holders(rng, (200, 800.0), (500_000, 5e4));
            backlog.network.node_mut(SLOW_HOLDER).kill();
            backlog.network.run_for(to_duration(delay_s));
            backlog.start_downloads(200..201);
            backlog.wait_for_files(200..201, 20.0);
        });
    }
}

#[test]
fn departed_holder_of_a_result_is_reported_beside_a_backlog() {
    check_seeds(3, |rng| {
        let mut backlog = start_two_holders(rng, (30, 400.0), (500_000, 5e4));
        let (protocol, now) = backlog.network.node_mut(USER).protocol_mut().unwrap();
        protocol.start_search(now, "lecture 31").unwrap();
        backlog.network.run_for(to_duration(10.0));
        backlog.network.node_mut(FAST_HOLDER).kill();
        backlog.network.run_for(to_duration(10.0));
        backlog.start_downloads(30..31);
        let hash = backlog.files[30].0;
        wait_until(&mut backlog.network, 45.0, "the holder is reported", |network| {
            let status = network.node(USER).protocol().unwrap().get_download_status(&hash);
            status.unwrap().stall == Some(StallReason::NotFound)
        });
    });
}

#[test]
fn download_from_an_idle_slow_holder_passes_a_backlog() {
    check_seeds(3, |rng| {
        let mut backlog = start_two_holders(rng, (30, 200.0), (2_000_000, 480.0));
        backlog.start_downloads(30..31);
        // Its holder needs 39 s.
        backlog.wait_for_files(30..31, 65.0);
    });
}

#[test]
fn played_recording_from_another_holder_stops_no_download() {
    for (count, kbit) in [(12, 800.0), (30, 800.0), (30, 400.0)] {
        check_seeds(2, |rng| {
            let mut backlog = start_two_holders(rng, (count, 800.0), (40_000_000, kbit));
            backlog.start_stream(count);
            backlog.network.run_for(to_duration(45.0));
            let verified_kbit = backlog.measure(0..count, 60.0).verified_kbit;
            assert!(verified_kbit >= 600.0, "{verified_kbit} for {count} beside {kbit}");
        });
    }
}

#[test]
fn played_recording_keeps_a_very_slow_line_beside_a_few_downloads() {
    for (count, kbit, is_played_first) in [(3, 300.0, true), (2, 300.0, false), (3, 200.0, false)] {
        check_seeds(3, |rng| {
            let groups = [(count + 1, 20_000_000, &[SLOW_HOLDER][..])];
            let scenario = build_line(rng, (Bottleneck::Holder, kbit), &groups);
            let mut backlog = Backlog::start(rng, &scenario, 0);
            for is_stream in [is_played_first, !is_played_first] {
                match is_stream {
                    true => backlog.start_stream(count),
                    false => backlog.start_downloads(0..count),
                }
                backlog.network.run_for(to_duration(25.0));
            }
            backlog.network.run_for(to_duration(50.0));
            let verified_kbit = backlog.measure(count..count + 1, 100.0).verified_kbit;
            assert!(verified_kbit >= 0.5 * kbit, "{verified_kbit} of {kbit} beside {count}");
        });
    }
}

#[test]
fn very_slow_recording_from_another_holder_stops_no_download() {
    for (count, kbit) in [(8, 1500.0), (6, 700.0)] {
        check_seeds(3, |rng| {
            let mut backlog = start_two_holders(rng, (count, kbit), (40_000_000, 200.0));
            backlog.start_stream(count);
            backlog.network.run_for(to_duration(45.0));
            let verified_kbit = backlog.measure(0..count, 80.0).verified_kbit;
            assert!(verified_kbit >= 0.7 * kbit, "{verified_kbit} of {kbit} for {count}");
        });
    }
}

#[test]
fn batch_from_a_faster_holder_is_not_stranded_behind_a_backlog() {
    for (slow_count, count, kbit) in [(30, 20, 1500.0), (300, 60, 4000.0), (30, 20, 700.0)] {
        check_seeds(4, |rng| {
            let groups =
                [(slow_count, 5_000_000, &[SLOW_HOLDER][..]), (count, 400_000, &[FAST_HOLDER])];
            let mut scenario = build_line(rng, (Bottleneck::Holder, 400.0), &groups);
            scenario.lines[FAST_HOLDER as usize].up_kbit = kbit;
            let mut backlog = Backlog::start(rng, &scenario, slow_count + count);
            let line_time_s = count as f64 * 3200.0 / kbit;
            backlog.wait_for_files(slow_count..slow_count + count, 5.0 * line_time_s);
        });
    }
}

#[test]
fn backlog_reports_no_file_of_a_holder_that_has_returned() {
    check_seeds(3, |rng| {
        let groups = [(40, 1_000_000, &[SLOW_HOLDER][..])];
        let scenario = build_line(rng, (Bottleneck::Holder, 600.0), &groups);
        let mut backlog = Backlog::start(rng, &scenario, 0);
        backlog.network.node_mut(SLOW_HOLDER).kill();
        backlog.network.run_for(to_duration(10.0));
        backlog.start_downloads(0..40);
        let count_not_found = |network: &Network| {
            let protocol = network.node(USER).protocol().unwrap();
            let statuses =
                backlog.files.iter().filter_map(|it| protocol.get_download_status(&it.0));
            statuses.filter(|status| status.stall == Some(StallReason::NotFound)).count()
        };
        let network = &mut backlog.network;
        network.run_for(to_duration(60.0));
        assert_eq!(count_not_found(network), 40);
        network.node_mut(SLOW_HOLDER).start();
        network.run_for(to_duration(30.0));
        wait_until(network, 300.0, "all are found", |network| count_not_found(network) == 0);
        for _ in 0..2000 {
            network.run_for(to_duration(0.1));
            assert_eq!(count_not_found(network), 0);
        }
    });
}

#[test]
fn waiting_downloads_find_a_fast_holder_that_comes_online() {
    check_seeds(3, |rng| {
        let groups =
            [(15, 2_000_000, &[SLOW_HOLDER][..]), (15, 2_000_000, &[SLOW_HOLDER, FAST_HOLDER])];
        let mut scenario = build_line(rng, (Bottleneck::Holder, 200.0), &groups);
        scenario.lines[FAST_HOLDER as usize].up_kbit = 4000.0;
        let mut backlog = Backlog::start(rng, &scenario, 0);
        backlog.network.node_mut(FAST_HOLDER).kill();
        backlog.network.run_for(to_duration(5.0));
        backlog.start_downloads(0..30);
        backlog.network.run_for(to_duration(45.0));
        backlog.network.node_mut(FAST_HOLDER).start();
        backlog.network.run_for(to_duration(210.0));
        assert!(backlog.count_completed(15..30) >= 12, "{}", backlog.count_completed(15..30));
    });
}

#[test]
fn backlog_goes_on_within_10_s_of_its_entrys_return() {
    for outage_s in [380.0, 420.0] {
        check_seeds(2, |rng| {
            let mut backlog = start_two_holders(rng, (20, 400.0), (1, 5e4));
            backlog.network.node_mut(1).kill();
            backlog.network.run_for(to_duration(outage_s));
            backlog.network.node_mut(1).start();
            assert!(backlog.measure(0..20, 10.0).verified_kbit > 0.0, "after {outage_s} s");
        });
    }
}

#[test]
fn played_recording_regains_its_precedence_after_a_trial_that_showed_nothing() {
    for is_relay_restarted in [true, false] {
        check_seeds(3, |rng| {
            let groups = [(8, 5_000_000, &[FAST_HOLDER][..]), (9, 20_000_000, &[SLOW_HOLDER])];
            let mut scenario = build_line(rng, (Bottleneck::Holder, 400.0), &groups);
            scenario.lines[FAST_HOLDER as usize].up_kbit = 800.0;
            let mut backlog = Backlog::start(rng, &scenario, 0);
            backlog.start_downloads(if is_relay_restarted { 8..16 } else { 0..8 });
            backlog.network.run_for(to_duration(20.0));
            backlog.start_stream(16);
            backlog.network.run_for(to_duration(15.0));
            if is_relay_restarted {
                backlog.network.node_mut(2).kill();
                backlog.network.run_for(to_duration(16.0));
                backlog.network.node_mut(2).start();
            } else {
                backlog.network.run_for(to_duration(30.0));
                backlog.start_downloads(8..16);
            }
            backlog.network.run_for(to_duration(40.0));
            let verified_kbit = backlog.measure(16..17, 50.0).verified_kbit;
            assert!(verified_kbit >= 128.0, "{verified_kbit}, restart: {is_relay_restarted}");
        });
    }
}
