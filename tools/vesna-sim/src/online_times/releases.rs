//! What the release times of a deposited series reveal about its publisher.
//!
//! The publisher deposits files as a Poisson process while it is online. The observer knows the
//! custodian and when each of its friends is online, but not that process's rate.

use std::ops::Range;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

use super::{DAY_COUNTS, PROBES_PER_DAY, Sessions};

const FRIEND_COUNT: usize = 9;

/// The files for each probe at which the publisher is online: about one and five a day.
const FILE_RATES: [f64; 2] = [0.06, 0.3];

/// The probes between two releases, each of which has all files that were deposited.
const PERIODS: [(&str, usize); 3] =
    [("on arrival", 1), ("daily", PROBES_PER_DAY), ("weekly", 7 * PROBES_PER_DAY)];

/// Prints the share of `trial_count` series whose publisher is named, with a posterior above 50%.
pub(super) fn print_table(users: &[Sessions], trial_count: u64) {
    println!("Named among a custodian's {FRIEND_COUNT} friends, at about one / five files a day:");
    for (name, period) in PERIODS {
        let format_share = |day_count, file_rate| {
            let is_named = |&trial: &u64| {
                let rng = &mut StdRng::seed_from_u64(trial);
                let friends: Vec<_> = users.sample(rng, FRIEND_COUNT).collect();
                let intervals =
                    draw_intervals(rng, friends[0].iter_ranges(day_count), file_rate, period);
                compute_posterior(&friends, &intervals, day_count) > 0.5
            };
            let named_count = (0..trial_count).into_par_iter().filter(is_named).count();
            format!("{:.0}%", 100.0 * named_count as f64 / trial_count as f64)
        };
        let shares =
            DAY_COUNTS.map(|days| FILE_RATES.map(|rate| format_share(days, rate)).join(" / "));
        println!("released {name}: {}", shares.join(", "));
    }
}

/// Returns, for each file, the probes at which the observer knows that it may have been deposited.
fn draw_intervals(
    rng: &mut StdRng,
    sessions: impl Iterator<Item = Range<usize>>,
    file_rate: f64,
    period: usize,
) -> Vec<Range<usize>> {
    let mut intervals = Vec::new();
    for start in sessions.flatten().map(|probe| probe - probe % period) {
        let mut product = rng.random::<f64>();
        while product > (-file_rate).exp() {
            intervals.push(start..start + period);
            product *= rng.random::<f64>();
        }
    }
    intervals
}

/// Returns the observer's probability that `friends[0]` is the publisher.
fn compute_posterior(friends: &[&Sessions], intervals: &[Range<usize>], day_count: usize) -> f64 {
    let compute_log_likelihood = |friend: &&Sessions| -> f64 {
        let count_online = |interval: &Range<usize>| -> f64 {
            let overlaps = (friend.iter_ranges(day_count)).map(|session| {
                session.end.min(interval.end).saturating_sub(session.start.max(interval.start))
            });
            overlaps.sum::<usize>() as f64
        };
        let total_count = count_online(&(0..usize::MAX)).max(1.0);
        intervals.iter().map(|interval| (count_online(interval) / total_count).ln()).sum()
    };
    let own = compute_log_likelihood(&friends[0]);
    1.0 / friends.iter().map(|friend| (compute_log_likelihood(friend) - own).exp()).sum::<f64>()
}

impl Sessions {
    fn iter_ranges(&self, day_count: usize) -> impl Iterator<Item = Range<usize>> {
        let offsets = (0..day_count).map(|day| day * PROBES_PER_DAY);
        (offsets.zip(&self.0)).map(|(offset, session)| {
            offset + usize::from(session.start)..offset + usize::from(session.end)
        })
    }
}
