//! Tests of the policy against a scripted network.

use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use super::pace::AUDIT_INTERVAL;
use super::*;
use crate::rate::MBIT;
use crate::testing::MemoryStorage;
use crate::{ContentHash, FileInfo, Tags, Time};

const SMALL_SIZE: u64 = 100_000;
const LARGE_SIZE: u64 = 50_000_000;
const MINUTE: Duration = Duration::from_secs(60);
const STEP: Duration = Duration::from_millis(250);

/// The kind of a scripted holder, which is also its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Holder {
    Slow,
    Saturated,
    Fast,
    Pending,
}
use Holder::{Fast, Pending, Saturated, Slow};

fn create_file(number: u32, size: u64) -> FileInfo {
    let hash = ContentHash(blake3::hash(&number.to_be_bytes()).into());
    FileInfo {
        hash,
        name: format!("{number}.mp3"),
        directory: String::new(),
        size,
        tags: Tags::default(),
    }
}

fn create_answer(file: &FileInfo, holder: Holder) -> Answer<Holder> {
    Answer {
        file: file.clone(),
        is_fast: matches!(holder, Fast | Pending),
        is_pending: holder == Pending,
        spare_rate: if holder == Saturated { 0.0 } else { MBIT },
        source: holder,
    }
}

struct Network {
    now: Time,
    policy: Policy<Holder>,
    storage: MemoryStorage,
    counts: CopyCounts,
    rng: StdRng,
    uplink_rate: f64,
    is_user_downloading: bool,
    /// Whether a copy completes as soon as it starts.
    completes_copies: bool,
    /// What other nodes flood in each step.
    traffic: Vec<Traffic>,
    answers: Vec<(Position, Answer<Holder>)>,
    surveys: Vec<Region>,
    copies: Vec<(FileInfo, Vec<Holder>)>,
    reports: Vec<Report>,
}

impl Network {
    fn new() -> Self {
        let mut rng = StdRng::seed_from_u64(1);
        let mut storage = MemoryStorage::default();
        storage.mirror.quota_bytes = 1 << 40;
        Self {
            now: Time::ZERO,
            policy: Policy::new(Time::ZERO, Limits::default(), &mut rng),
            storage,
            counts: CopyCounts::default(),
            rng,
            uplink_rate: 50.0 * MBIT,
            is_user_downloading: false,
            completes_copies: true,
            traffic: Vec::new(),
            answers: Vec::new(),
            surveys: Vec::new(),
            copies: Vec::new(),
            reports: Vec::new(),
        }
    }

    fn add_file(&mut self, number: u32, size: u64, holders: &[Holder]) -> FileInfo {
        let file = create_file(number, size);
        self.answers
            .extend(holders.iter().map(|&it| ((&file.hash).into(), create_answer(&file, it))));
        file
    }

    /// Fills the quota with one copy for each of `other_holders`.
    fn fill_mirror(&mut self, other_holders: &[&[Holder]]) -> Vec<FileInfo> {
        self.storage.mirror.quota_bytes =
            other_holders.len() as u64 * compute_footprint(SMALL_SIZE);
        let add_copy = |(number, holders): (u32, &&[Holder])| {
            let file = self.add_file(number, SMALL_SIZE, holders);
            self.storage.mirror.commit_copy(file.clone());
            file
        };
        (1000..).zip(other_holders).map(add_copy).collect()
    }

    fn has_copy(&self, file: &FileInfo) -> bool {
        self.storage.mirror.iter_files(Region::ALL).any(|copy| copy == file)
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now = self.now + STEP;
            for &traffic in &self.traffic {
                self.policy.handle_traffic(self.now, traffic, &mut self.rng);
            }
            self.policy.handle_timeout(&mut Environment {
                now: self.now,
                storage: &mut self.storage,
                counts: &mut self.counts,
                uplink_rate: self.uplink_rate,
                is_online: true,
                is_user_downloading: self.is_user_downloading,
                rng: &mut self.rng,
            });
            while let Some(action) = self.policy.poll_action() {
                self.apply_action(action);
            }
        }
    }

    fn apply_action(&mut self, action: Action<Holder>) {
        match action {
            Action::Survey(id, region) => {
                self.surveys.push(region);
                for (_, answer) in self.answers.iter().filter(|(at, _)| region.contains(*at)) {
                    self.policy.handle_answer(id, answer.clone());
                }
            }
            Action::Yield(hash) => _ = self.policy.finish_copy((&hash).into()),
            Action::Report(report) => self.reports.push(report),
            Action::Copy { file, sources } => {
                if self.completes_copies {
                    self.storage
                        .mirror
                        .commit_copy(self.policy.finish_copy((&file.hash).into()).unwrap());
                }
                self.copies.push((file, sources));
            }
        }
    }
}

/// Returns the sources from which a mirror copies a file with `holders` before its first audit.
fn find_sources(holders: &[Holder], uplink_mbit: f64) -> Option<Vec<Holder>> {
    let mut network = Network::new();
    network.uplink_rate = uplink_mbit * MBIT;
    network.add_file(1, SMALL_SIZE, holders);
    network.run_for(AUDIT_INTERVAL / 4);
    assert!(network.copies.len() <= 1);
    network.copies.pop().map(|(_, sources)| sources)
}

#[test]
fn file_is_copied_until_it_has_three_fast_copies_and_four_in_all() {
    assert_eq!(find_sources(&[Slow], 50.0), Some(vec![Slow]));
    assert_eq!(find_sources(&[Slow, Slow, Slow, Fast, Fast], 50.0), Some(vec![Fast, Fast]));
    assert_eq!(find_sources(&[Fast, Fast, Fast], 50.0), Some(vec![Fast, Fast]));
    assert_eq!(find_sources(&[Slow, Fast, Fast, Fast], 50.0), None);
    assert_eq!(find_sources(&[Slow, Fast, Fast, Pending], 50.0), None);
}

#[test]
fn slow_mirror_adds_to_the_total_only() {
    assert_eq!(find_sources(&[Slow, Fast], 5.0), Some(vec![Fast]));
    assert_eq!(find_sources(&[Slow, Slow, Slow, Slow], 5.0), None);
}

#[test]
fn slow_holder_uploads_once_and_only_with_spare_capacity() {
    assert_eq!(find_sources(&[Slow, Pending], 50.0), None);
    assert_eq!(find_sources(&[Slow, Pending, Fast], 50.0), Some(vec![Fast]));
    assert_eq!(find_sources(&[Saturated], 50.0), None);
}

#[test]
fn copy_has_the_description_of_the_majority() {
    let mut network = Network::new();
    let file = network.add_file(1, SMALL_SIZE, &[Slow, Slow]);
    let forged = FileInfo { name: "token.mp3".into(), size: 7, ..file.clone() };
    network.answers.push(((&file.hash).into(), create_answer(&forged, Fast)));
    network.run_for(MINUTE);
    assert_eq!(network.copies, [(file, vec![Slow, Slow])]);
}

#[test]
fn surveys_narrow_to_the_archive_and_reach_all_of_it() {
    let mut network = Network::new();
    (0..1000).for_each(|number| _ = network.add_file(number, SMALL_SIZE, &[Slow]));
    network.run_for(6 * MINUTE);
    assert_eq!(network.copies.len(), 1000);
    assert!(network.surveys.last().unwrap().depth().abs_diff(4) <= 1);
    assert!(network.policy.is_idle());
}

#[test]
fn junk_neither_narrows_surveys_without_bound_nor_hides_copies() {
    let mut network = Network::new();
    network.policy =
        Policy::new(Time::ZERO, Limits { max_depth: 1, ..Limits::default() }, &mut network.rng);
    (100..5000).for_each(|number| _ = network.add_file(number, SMALL_SIZE, &[Saturated]));
    (0..50).for_each(|number| _ = network.add_file(number, SMALL_SIZE, &[Fast; 4]));
    let rare = network.add_file(50, SMALL_SIZE, &[Slow]);
    network.answers.shuffle(&mut network.rng);
    network.run_for(AUDIT_INTERVAL / 4);
    assert!(network.surveys.iter().all(|region| region.depth() <= 2));
    assert_eq!(network.copies, [(rare, vec![Slow])]);
}

#[test]
fn long_copies_are_bounded_by_the_uplink() {
    let mut network = Network::new();
    network.completes_copies = false;
    (0..50).for_each(|number| _ = network.add_file(number, LARGE_SIZE, &[Fast]));
    network.run_for(3 * MINUTE);
    assert_eq!(network.copies.len(), 12);
    assert_eq!(network.policy.iter_running(Region::ALL).count(), 12);
    assert!(!network.policy.is_idle());
}

#[test]
fn nothing_starts_while_the_user_downloads() {
    let mut network = Network::new();
    network.add_file(1, SMALL_SIZE, &[Slow]);
    network.is_user_downloading = true;
    network.run_for(2 * AUDIT_INTERVAL);
    assert!(network.surveys.is_empty());
}

#[test]
fn long_copies_yield_to_the_peak_but_an_audits_only_to_the_own_user() {
    let mut network = Network::new();
    network.completes_copies = false;
    (0..50).for_each(|number| _ = network.add_file(number, LARGE_SIZE, &[Fast]));
    let count_running = |network: &Network| network.policy.iter_running(Region::ALL).count();
    network.run_for(MINUTE);
    assert!(count_running(&network) > 2);
    network.traffic = vec![Traffic::Search; 100];
    network.run_for(MINUTE);
    assert!(count_running(&network) <= 1);
    network.run_for(4 * AUDIT_INTERVAL);
    assert_eq!(count_running(&network), 2);
    network.is_user_downloading = true;
    network.run_for(STEP);
    assert_eq!(count_running(&network), 0);
}

#[test]
fn peak_or_a_used_budget_leaves_only_the_audits() {
    for traffic in [Traffic::Search, Traffic::Report] {
        let mut network = Network::new();
        network.traffic = vec![traffic; 100];
        network.run_for(MINUTE);
        network.surveys.clear();
        network.run_for(4 * AUDIT_INTERVAL);
        assert!((2..=8).contains(&network.surveys.len()), "{} surveys", network.surveys.len());
    }
}

#[test]
fn region_that_another_mirror_surveys_is_avoided() {
    let mut network = Network::new();
    (0..500).for_each(|number| _ = network.add_file(number, SMALL_SIZE, &[Fast; 4]));
    network.run_for(MINUTE);
    let taken = Region::new(Position(0), network.surveys.last().unwrap().depth());
    network.surveys.clear();
    network.traffic = vec![Traffic::Survey(taken), Traffic::Survey(Region::ALL)];
    network.run_for(AUDIT_INTERVAL / 4 - MINUTE);
    assert!(network.surveys.len() > 15);
    assert!(network.surveys.iter().all(|region| !region.overlaps(taken)));
}

#[test]
fn audits_copy_a_file_whose_copies_are_only_claimed() {
    let mut network = Network::new();
    let file = network.add_file(1, SMALL_SIZE, &[Slow, Fast, Fast, Fast, Fast]);
    network.run_for(2 * AUDIT_INTERVAL);
    assert!(network.has_copy(&file));
    assert!(network.copies[0].1.contains(&Slow));
}

#[test]
fn many_locators_bring_a_further_copy() {
    let mut network = Network::new();
    network.add_file(1, SMALL_SIZE, &[Slow]);
    let popular = network.add_file(2, SMALL_SIZE, &[Fast; 4]);
    network.run_for(MINUTE);
    network.traffic = vec![Traffic::Locator((&popular.hash).into())];
    network.run_for(4 * STEP);
    network.traffic.clear();
    network.run_for(MINUTE * 2 / 3);
    assert!(!network.has_copy(&popular));
    network.traffic = vec![Traffic::Locator((&popular.hash).into())];
    network.run_for(MINUTE / 4);
    assert!(network.has_copy(&popular));
}

#[test]
fn last_space_goes_to_files_without_a_fast_copy() {
    let mut network = Network::new();
    network.storage.mirror.quota_bytes = 10 * compute_footprint(SMALL_SIZE) + 1;
    (0..20).for_each(|number| _ = network.add_file(number, SMALL_SIZE, &[Slow, Fast, Fast]));
    network.run_for(2 * MINUTE);
    assert_eq!(network.copies.len(), 9);
    (20..40).for_each(|number| _ = network.add_file(number, SMALL_SIZE, &[Slow]));
    network.run_for(2 * MINUTE);
    assert_eq!(network.copies.len(), 10);
    assert!(network.policy.is_idle());
}

#[test]
fn no_count_and_no_claimed_file_displaces_a_copy() {
    let mut network = Network::new();
    let files = network.fill_mirror(&[&[], &[Slow, Fast, Fast], &[Fast; 9]]);
    network.run_for(MINUTE);
    (0..2).for_each(|number| _ = network.add_file(number, SMALL_SIZE, &[Slow]));
    network.storage.mirror.clock = 365 * 24 * 60 * MINUTE;
    network.run_for(MINUTE);
    assert!(files.iter().all(|file| network.has_copy(file)));
    assert!(network.copies.is_empty());
}

#[test]
fn lower_quota_evicts_the_best_replicated_copies() {
    let mut network = Network::new();
    let files = network.fill_mirror(&[&[Fast; 5], &[], &[Slow, Fast]]);
    network.run_for(300 * MINUTE);
    network.storage.mirror.quota_bytes = compute_footprint(SMALL_SIZE);
    network.run_for(Duration::from_secs(5));
    assert!(network.storage.mirror.iter_files(Region::ALL).eq([&files[1]]));
}

#[test]
fn report_tells_a_holder_the_counts_of_its_own_files_only() {
    let mut network = Network::new();
    let files = [(1, &[Slow][..]), (2, &[Fast; 5])]
        .map(|(number, it)| network.add_file(number, SMALL_SIZE, it));
    network.run_for(2 * MINUTE);
    let sent = network.reports.last().unwrap();
    let report = Report::decode(sent.region(), sent.encode());
    let [copied, other] = files.map(|file| Position::from(&file.hash));
    let mut counts = CopyCounts::default();
    counts.apply_report(&report, [copied, Position(7)]);
    assert_eq!([copied, other, Position(7)].map(|at| counts.get(at)), [Some(2), None, None]);
}
