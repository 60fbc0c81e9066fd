use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::ramp::STEP;
use super::*;

const LINK: LinkId = LinkId::from_bytes([0; 6]);

/// Returns the times of the beacons that `schedule` sends from `start` on, in a silent network.
fn collect_beacon_times(schedule: &mut BeaconSchedule, start: Instant) -> Vec<Duration> {
    let mut rng = StdRng::seed_from_u64(1);
    let mut times = Vec::new();
    while let Some(now) = schedule.poll_timeout() {
        times.extend(
            schedule.poll_beacon(now, QueryTotals::default(), &mut rng).map(|_| now - start),
        );
    }
    times
}

#[test]
fn trigger_sends_one_beacon_and_then_needs_no_timer() {
    let (mut schedule, start) = (BeaconSchedule::new(), Instant::now());
    schedule.schedule(start, LINK, Trigger::OwnChange);
    schedule.schedule(start, LINK, Trigger::LinkLoss);
    let times = collect_beacon_times(&mut schedule, start);
    assert!(matches!(times[..], [time] if time <= 14 * STEP), "{times:?}");
}

#[test]
fn link_that_returns_soon_after_a_loss_costs_no_beacon() {
    let (mut schedule, start) = (BeaconSchedule::new(), Instant::now());
    schedule.schedule(start, LINK, Trigger::LinkLoss);
    assert_eq!(schedule.poll_timeout(), Some(start + LINK_LOSS_DELAY));
    schedule.cancel(LINK);
    assert_eq!(schedule.poll_timeout(), None);
}

#[test]
fn open_invite_is_repeated_within_minutes_and_then_three_times_an_hour() {
    let (mut schedule, start) = (BeaconSchedule::new(), Instant::now());
    let (mut rng, mut times) = (StdRng::seed_from_u64(1), Vec::new());
    schedule.schedule(start, LINK, Trigger::FriendWaiting);
    while let Some(now) = schedule.poll_timeout().filter(|&now| now < start + MAX_BACKOFF) {
        if schedule.poll_beacon(now, QueryTotals::default(), &mut rng).is_some() {
            times.push((now - start).as_secs());
            schedule.schedule(now, LINK, Trigger::OpenInvite);
        }
    }
    assert!(times[1] < 125 && (65..=76).contains(&times.len()), "{times:?}");
    assert!(times.is_sorted_by(|earlier, later| later - earlier < 22 * 60), "{times:?}");
}

#[test]
fn beacon_of_a_friend_that_has_missed_ours_is_answered() {
    for (delay_s, expected_s) in [(8, 20), (45, 48)] {
        let (mut schedule, start) = (BeaconSchedule::new(), Instant::now());
        schedule.schedule(start, LINK, Trigger::OwnChange);
        let sent_at = start + collect_beacon_times(&mut schedule, start)[0];
        schedule.schedule(sent_at + Duration::from_secs(delay_s), LINK, Trigger::FriendWaiting);
        assert_eq!(collect_beacon_times(&mut schedule, sent_at), [Duration::from_secs(expected_s)]);
    }
}

#[test]
fn answer_is_not_answered() {
    let (mut schedule, start) = (BeaconSchedule::new(), Instant::now());
    schedule.schedule(start, LINK, Trigger::FriendWaiting);
    assert_eq!(collect_beacon_times(&mut schedule, start), [DIAL_DELAY]);
    schedule.schedule(start + 5 * DIAL_DELAY, LINK, Trigger::FriendWaiting);
    assert_eq!(schedule.poll_timeout(), None);
}

#[test]
fn address_that_changes_constantly_costs_five_beacons_on_the_first_day() {
    let (mut schedule, start) = (BeaconSchedule::new(), Instant::now());
    let mut rng = StdRng::seed_from_u64(1);
    let times = (0..MAX_BACKOFF.as_secs()).map(|second| start + Duration::from_secs(second));
    let beacons = times.filter_map(|now| {
        schedule.schedule(now, LINK, Trigger::OwnChange);
        schedule.poll_beacon(now, QueryTotals::default(), &mut rng)
    });
    assert_eq!(beacons.count(), 5);
}

/// 40,000 schedules that see each other's beacons 3 s late, on top of the downloads' locators.
struct Network {
    /// The nodes start evenly over this many seconds, each with 3 offline friends.
    start_period_s: usize,
    download_locators_per_s: u32,
    duration_s: usize,
}

struct Outcome {
    /// The beacons of each second.
    beacon_counts: Vec<u32>,
}

impl Network {
    const NODE_COUNT: usize = 40_000;
    const FLOOD_DELAY_S: usize = 3;

    fn simulate(&self) -> Outcome {
        let (epoch, mut rng) = (Instant::now(), StdRng::seed_from_u64(1));
        let get_start_s = |index: usize| index * self.start_period_s / Self::NODE_COUNT;
        let mut timers = BinaryHeap::new();
        let mut nodes: Vec<BeaconSchedule> = (0..Self::NODE_COUNT)
            .map(|index| {
                let mut schedule = BeaconSchedule::new();
                let start = epoch + Duration::from_secs(get_start_s(index) as u64);
                for link in 0..3 {
                    schedule.schedule(start, LinkId::from_bytes([link; 6]), Trigger::OwnChange);
                }
                timers.push(Reverse((start, index)));
                schedule
            })
            .collect();

        let mut outcome = Outcome { beacon_counts: vec![0; self.duration_s] };
        let mut locator_total = 0;
        for second in 0..self.duration_s {
            let flood_start_s = second.checked_sub(Self::FLOOD_DELAY_S);
            locator_total += flood_start_s.map_or(0, |second| outcome.beacon_counts[second]);
            // Nearly a Poisson variable.
            let trials = 0..10 * self.download_locators_per_s;
            locator_total += trials.filter(|_| rng.random_ratio(1, 10)).count() as u32;
            // The reference peak has 400 keyword queries for about 160 locators.
            let keyword_total = second as u64 * u64::from(self.download_locators_per_s) * 5 / 2;
            let locator_count = u64::from(locator_total);
            let totals = QueryTotals { query_count: keyword_total + locator_count, locator_count };
            let end = epoch + Duration::from_secs(second as u64 + 1);
            while let Some(&Reverse((now, index))) = timers.peek().filter(|timer| timer.0.0 < end) {
                timers.pop();
                let schedule = &mut nodes[index];
                if schedule.poll_beacon(now, totals, &mut rng).is_some() {
                    outcome.beacon_counts[second] += 1;
                }
                timers.extend(schedule.poll_timeout().map(|time| Reverse((time, index))));
            }
        }
        outcome
    }
}

impl Outcome {
    /// Returns the highest rate of beacons over any 10 s, per second.
    fn get_peak_rate(&self) -> u32 {
        self.beacon_counts.windows(10).map(|counts| counts.iter().sum::<u32>() / 10).max().unwrap()
    }
}

#[test]
fn mass_start_adds_few_floods() {
    // Without the ramp, each case would peak at over a thousand beacons a second.
    for (start_period_s, download_locators_per_s, expected) in
        [(1, 0, 4..16), (1, 160, 10..50), (100, 0, 16..48)]
    {
        let network = Network { start_period_s, download_locators_per_s, duration_s: 160 };
        let peak_rate = network.simulate().get_peak_rate();
        assert!(expected.contains(&peak_rate), "{peak_rate} is not in {expected:?}");
    }
}

#[test]
#[should_panic(expected = "known issue: a flood of locators delays beacons")]
fn known_issue_flood_of_locators_delays_beacons_by_hours() {
    let (mut schedule, start) = (BeaconSchedule::new(), Instant::now());
    let mut rng = StdRng::seed_from_u64(1);
    schedule.schedule(start, LINK, Trigger::OwnChange);
    let is_sent = (0..600).any(|second| {
        let totals = QueryTotals { query_count: 1000 * second, locator_count: 1000 * second };
        schedule.poll_beacon(start + Duration::from_secs(second), totals, &mut rng).is_some()
    });
    assert!(is_sent, "known issue: a flood of locators delays beacons");
}
