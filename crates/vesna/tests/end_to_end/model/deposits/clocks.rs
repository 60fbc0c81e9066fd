//! Rounds in which a day passes, a clock is wrong, or the custodian starts without its disk.
//!
//! They have a generator of their own, so a seed selects the same other rounds with and without them.

use std::time::{SystemTime, UNIX_EPOCH};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::DepositSequence;
use crate::deposit_faults::swap_deposit_directory;
use crate::deposits::get_status;
use crate::harness::wait_until;

/// The probability that one of [`CLOCK_ROUNDS`] follows another round.
const ROUND_PROBABILITY: f64 = 0.4;

const CLOCK_ROUNDS: [fn(&mut DepositSequence); 4] = [
    DepositSequence::pass_release_time,
    DepositSequence::set_custodian_clock_back,
    DepositSequence::shift_publisher_clock,
    DepositSequence::start_without_deposit_disk,
];

pub(super) struct Clocks {
    rng: StdRng,
    /// The offset of a correct clock.
    elapsed_days: i32,
}

impl Clocks {
    pub(super) fn new(seed: u64) -> Self {
        Self { rng: StdRng::seed_from_u64(!seed), elapsed_days: 0 }
    }
}

impl DepositSequence {
    /// Like [`Self::run_rounds`], with [`CLOCK_ROUNDS`] between the rounds.
    pub(in crate::model) fn run_rounds_with_clocks(&mut self, round_count: usize) {
        self.deposit_backlog();
        self.set_daily_schedule();
        for _ in 0..round_count {
            self.run_round();
            self.run_clock_round();
        }
        self.fetch_served_files();
    }

    /// Schedules all waiting files for 12 hours from now, which only a shifted clock reaches.
    fn set_daily_schedule(&self) {
        let hour =
            (SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() / 3600 + 12) % 24;
        let time = format!("{hour:02}:00");
        self.publisher
            .expect_success(&["deposit", "schedule", "--daily", &time, "--count", "1000"]);
        self.wait_for_agreement();
    }

    fn run_clock_round(&mut self) {
        if self.clocks.rng.random_bool(ROUND_PROBABILITY) {
            CLOCK_ROUNDS.choose(&mut self.clocks.rng).unwrap()(self);
            self.check_round();
        }
    }

    /// Restarts the custodian with a clock that is wrong by `error_days`, and waits for the deposit.
    fn restart_custodian(&mut self, error_days: i32) {
        self.custodian.kill();
        wait_until(|| get_status(&self.publisher)["own"]["state"] == "offline");
        self.custodian.set_clock_offset(self.clocks.elapsed_days + error_days);
        self.custodian.run(&[]);
        wait_until(|| get_status(&self.publisher)["own"]["state"] == "complete");
        self.stranger.wait_for_friends();
    }

    fn set_publisher_clock(&mut self, error_days: i32) {
        let offset_days = self.clocks.elapsed_days + error_days;
        self.restart_publisher(|sequence| sequence.publisher.set_clock_offset(offset_days));
    }

    fn pass_release_time(&mut self) {
        let day_count = *[1, 3, 40].choose(&mut self.clocks.rng).unwrap();
        self.history.push(format!("{day_count} days pass"));
        self.clocks.elapsed_days += day_count;
        self.stranger.kill();
        self.stranger.set_clock_offset(self.clocks.elapsed_days);
        self.stranger.run(&[]);
        self.set_publisher_clock(0);
        self.restart_custodian(0);
        // Without a waiting file, the end of the delay of an overdue release is not visible.
        std::thread::sleep(std::time::Duration::from_secs(45));
        wait_until(|| get_status(&self.publisher)["own"]["waiting"]["file_count"] == 0);
        self.record_release();
    }

    fn set_custodian_clock_back(&mut self) {
        let error_days = *[-1, -20, -400].choose(&mut self.clocks.rng).unwrap();
        self.history.push(format!("the custodian's clock is wrong by {error_days} days"));
        // Two wrong clocks would outvote the stranger's, whose queries would then be dropped.
        self.set_publisher_clock(0);
        self.restart_custodian(error_days);
        self.wait_for_agreement();
        self.restart_custodian(0);
    }

    fn shift_publisher_clock(&mut self) {
        let error_days = *[-400, -2, 0, 2, 400].choose(&mut self.clocks.rng).unwrap();
        self.history.push(format!("the publisher's clock is wrong by {error_days} days"));
        self.set_publisher_clock(error_days);
    }

    fn start_without_deposit_disk(&mut self) {
        self.history.push("unmount and mount the custodian's disk".into());
        self.custodian.kill();
        swap_deposit_directory(&self.custodian);
        self.custodian.run(&[]);
        wait_until(|| get_status(&self.publisher)["own"]["state"] == "disk_error");
        swap_deposit_directory(&self.custodian);
        self.restart_custodian(0);
    }
}
