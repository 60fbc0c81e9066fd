//! The copies that need not wait for the pace: a new edition, and what it adds with priority.
//!
//! Thousands may want a new recording at once, and until mirrors have it, one holder serves them
//! all. That is most likely at the peak, when the pace starts one copy in 10 minutes.
//! `journal/priority-files.md` has the measurements.

use std::time::Duration;

use crate::rate::TokenBucket;
use crate::{ContentHash, Time};

/// The urgent starts per second, and in a burst. That bounds what a catalog's key can make mirrors flood.
const START_RATE: f64 = 1.0 / 60.0;
const START_BURST: f64 = 8.0;

/// The most copies that are urgent. A further one displaces the oldest.
const MAX_COPY_COUNT: usize = 16;

/// The attempts after which a copy waits like any other.
const MAX_ATTEMPT_COUNT: u32 = 8;

/// The time from the first attempt's start to the second, and the factor by which that grows.
const FIRST_INTERVAL: Duration = Duration::from_secs(25);
const INTERVAL_FACTOR: f64 = 1.4;

struct UrgentCopy {
    hash: ContentHash,
    attempt_count: u32,
    retry_at: Time,
}

pub(super) struct UrgentCopies {
    /// The newest last.
    copies: Vec<UrgentCopy>,
    budget: TokenBucket,
}

impl Default for UrgentCopies {
    fn default() -> Self {
        Self { copies: Vec::new(), budget: TokenBucket::new(START_RATE, START_BURST) }
    }
}

impl UrgentCopies {
    pub(super) fn push(&mut self, hash: ContentHash) {
        if self.copies.len() == MAX_COPY_COUNT {
            self.copies.remove(0);
        }
        self.copies.push(UrgentCopy { hash, attempt_count: 0, retry_at: Time::ZERO });
    }

    /// Forgets the copies that have had all attempts, and those that are no longer missing.
    pub(super) fn retain_missing(&mut self, is_missing: impl Fn(&ContentHash) -> bool) {
        self.copies.retain(|copy| copy.attempt_count < MAX_ATTEMPT_COUNT && is_missing(&copy.hash));
    }

    /// Counts an attempt for the newest copy that is due and not running, and returns its hash.
    pub(super) fn take_due(
        &mut self,
        now: Time,
        is_running: impl Fn(&ContentHash) -> bool,
    ) -> Option<ContentHash> {
        let mut copies = self.copies.iter_mut().rev();
        let copy = copies.find(|copy| copy.retry_at <= now && !is_running(&copy.hash))?;
        if !self.budget.try_take_one(now) {
            return None;
        }
        let factor = INTERVAL_FACTOR.powi(copy.attempt_count.cast_signed());
        copy.retry_at = now + FIRST_INTERVAL.mul_f64(factor);
        copy.attempt_count += 1;
        Some(copy.hash)
    }
}
