//! What online times reveal about the nodes that serve a file.
//!
//! A friend sees when a user is online, and can count a file's hits every 10 minutes. The model
//! grants it the online times of all users, and perfect counts. It is statistical, and runs none of
//! the protocol.

mod releases;

use clap::Args;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use vesna_scenario::generate::draw_log_normal;

const PROBES_PER_HOUR: usize = 6;
const PROBES_PER_DAY: usize = 24 * PROBES_PER_HOUR;
const DAY_COUNTS: [usize; 6] = [1, 2, 3, 5, 14, 28];
const DAY_COUNT: usize = DAY_COUNTS[DAY_COUNTS.len() - 1];

/// A user has one session on this share of the days. Days start at noon.
const SESSION_PROBABILITY: f64 = 0.8;

/// The medians and logarithmic spreads of a user's usual start in hours after noon, of each day's
/// start around that, and of a session's length in hours.
const USUAL_START: (f64, f64) = (7.0, 0.2);
const START_SIGMA: f64 = 0.15;
const DURATION: (f64, f64) = (3.0, 0.5);

/// The most nodes whose hits the observer cannot tell apart: a fast holder and three mirrors.
const MAX_SERVER_COUNT: usize = 4;

/// The sets of users from which the transitions of a count are estimated.
const SAMPLE_COUNT: usize = 20_000;

/// The arguments of the `online-times` command.
#[derive(Args, Debug)]
pub struct Arguments {
    /// The number of users, online or not.
    #[arg(long, default_value_t = 80_000)]
    users: usize,
    /// The number of files for each row.
    #[arg(long, default_value_t = 300)]
    trials: u64,
    /// Seeds the sessions.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// The probes at which a user is online, on each day.
struct Sessions([std::ops::Range<u8>; DAY_COUNT]);

/// For each probe of a day, the probability of each count after each count at the previous probe.
type Transitions = Vec<[[f64; MAX_SERVER_COUNT]; MAX_SERVER_COUNT]>;

impl Arguments {
    /// Prints the share of files for which the observer names a given server of the file, with a
    /// posterior above 50%.
    pub fn run(&self) -> anyhow::Result<()> {
        anyhow::ensure!(
            self.users >= MAX_SERVER_COUNT,
            "--users must be at least {MAX_SERVER_COUNT}"
        );
        let mut rng = StdRng::seed_from_u64(self.seed);
        let users: Vec<_> = (0..self.users).map(|_| Sessions::draw(&mut rng)).collect();
        println!(
            "Named as a server after {DAY_COUNTS:?} days, among servers whose hits look alike:"
        );
        for server_count in [1, MAX_SERVER_COUNT] {
            let transitions = estimate_transitions(&users, server_count - 1, &mut rng);
            let shares = DAY_COUNTS.map(|day_count| {
                let is_named = |&trial: &u64| {
                    let servers: Vec<_> =
                        users.sample(&mut StdRng::seed_from_u64(trial), server_count).collect();
                    compute_posterior(&users, &servers, &transitions, day_count) > 0.5
                };
                let named_count = (0..self.trials).into_par_iter().filter(is_named).count();
                format!("{:.0}%", 100.0 * named_count as f64 / self.trials as f64)
            });
            println!("{server_count}: {}", shares.join(", "));
        }
        releases::print_table(&users, self.trials);
        Ok(())
    }
}

impl Sessions {
    fn draw(rng: &mut StdRng) -> Self {
        let usual_start = draw_log_normal(rng, USUAL_START.0, USUAL_START.1);
        let to_probe = |hour: f64| (hour * PROBES_PER_HOUR as f64).min(PROBES_PER_DAY as f64) as u8;
        Self(std::array::from_fn(|_| {
            let start = draw_log_normal(rng, usual_start, START_SIGMA);
            let end = start + draw_log_normal(rng, DURATION.0, DURATION.1);
            if rng.random_bool(SESSION_PROBABILITY) { to_probe(start)..to_probe(end) } else { 0..0 }
        }))
    }

    fn count_online(users: &[&Self], probe: usize) -> usize {
        let is_online = |user: &&&Self| {
            user.0[probe / PROBES_PER_DAY].contains(&((probe % PROBES_PER_DAY) as u8))
        };
        users.iter().filter(is_online).count()
    }
}

/// Estimates how the number of online users among `user_count` random ones changes.
fn estimate_transitions(users: &[Sessions], user_count: usize, rng: &mut StdRng) -> Transitions {
    // A transition that the samples lack is rare, and not impossible.
    let mut transitions = vec![[[0.01; MAX_SERVER_COUNT]; MAX_SERVER_COUNT]; PROBES_PER_DAY];
    for _ in 0..SAMPLE_COUNT {
        let sample: Vec<_> = users.sample(rng, user_count).collect();
        for (probe, counts) in (PROBES_PER_DAY..).zip(&mut transitions) {
            counts[Sessions::count_online(&sample, probe - 1)]
                [Sessions::count_online(&sample, probe)] += 1.0;
        }
    }
    for row in transitions.iter_mut().flatten() {
        let sum: f64 = row.iter().sum();
        row.iter_mut().for_each(|count| *count /= sum);
    }
    transitions
}

/// Returns the observer's probability that `servers[0]` is among the servers.
///
/// A candidate's likelihood is that of the counts without it, as those of the other servers.
fn compute_posterior(
    users: &[Sessions],
    servers: &[&Sessions],
    transitions: &Transitions,
    day_count: usize,
) -> f64 {
    let counts: Vec<_> = (0..day_count * PROBES_PER_DAY)
        .map(|probe| Sessions::count_online(servers, probe))
        .collect();
    let compute_log_likelihood = |candidate: &Sessions| {
        let (mut log_likelihood, mut previous) = (0.0, 0);
        for (probe, count) in counts.iter().enumerate() {
            let rest = count.checked_sub(Sessions::count_online(&[candidate], probe));
            let rest = rest.filter(|&rest| rest < servers.len())?;
            log_likelihood += transitions[probe % PROBES_PER_DAY][previous][rest].ln();
            previous = rest;
        }
        Some(log_likelihood)
    };
    let own = compute_log_likelihood(servers[0]).expect("a server's own times fit the counts");
    let is_other = |user: &&Sessions| !servers.iter().any(|server| std::ptr::eq(*server, *user));
    let others = users.iter().filter(is_other).filter_map(compute_log_likelihood);
    // The other users share as many positions as there are servers.
    let other_weight: f64 = others.map(|other| (other - own).exp()).sum();
    1.0 / (1.0 + other_weight / servers.len() as f64)
}
