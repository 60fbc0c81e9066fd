//! The proof of work on a node's own queries.

use rand::{Rng, RngExt};

use crate::rate::TokenBucket;
use crate::wire::{QueryBody, QueryId, to_epoch};
use crate::{Time, Tuning};

/// The time for which a node saves up work, and the most of its savings that one query takes.
const SAVING_TIME_S: f64 = 10.0;
const MAX_SHARE: f64 = 1.0 / 8.0;

/// Bounds the processor time that goes into nonces.
pub(crate) struct WorkBudget(TokenBucket);

impl WorkBudget {
    pub(crate) fn new(tuning: &Tuning) -> Self {
        Self(TokenBucket::new(tuning.nonces_per_s, tuning.nonces_per_s * SAVING_TIME_S))
    }

    /// Dates `body`, and lowers its ID to `max_id` as far as the budget allows.
    pub(crate) fn add_work(
        &mut self,
        now: Time,
        body: &mut QueryBody,
        (unix_s, max_id): (u64, QueryId),
        rng: &mut impl Rng,
    ) -> QueryId {
        // A nonce that counted the attempts would show how hard this node has worked.
        body.epoch = to_epoch(unix_s);
        body.nonce = rng.random();
        let (id, attempt_count) = body.add_work(max_id, (self.0.refill(now) * MAX_SHARE) as u32);
        self.0.take(attempt_count.into());
        id
    }
}
