//! The share of the owner's upload limit that handshakes may use. Rates are in IP bytes per second.
//!
//! A dial goes to all of a friend's addresses at once, which takes seconds of a low limit. Charged to
//! the pacer at once, that would stop the searches. So it is a debt, which the pacer pays at a part
//! of the limit, and no further dial starts until it is paid.

use std::time::{Duration, Instant};

/// The part of the limit for dials and their answers together.
const LIMIT_SHARE: f64 = 0.5;

/// Friends' dials are ignored while the earlier answers take longer than this to pay.
const MAX_ANSWER_DELAY_S: f64 = 2.0;

pub(crate) struct HandshakeBudget {
    /// Infinite without a limit.
    rate: f64,
    /// The unpaid bytes of own dials, and of answers to friends' dials.
    dial_debt: f64,
    answer_debt: f64,
    update_time: Instant,
}

impl HandshakeBudget {
    pub(super) fn new(now: Instant) -> Self {
        Self { rate: f64::INFINITY, dial_debt: 0.0, answer_debt: 0.0, update_time: now }
    }

    pub(super) fn set_limit(&mut self, limit: f64) {
        self.rate = limit * LIMIT_SHARE;
    }

    pub(crate) fn is_limited(&self) -> bool {
        self.rate.is_finite()
    }

    /// Returns the bytes that have been paid since the last call. Neither debt starves the other.
    pub(super) fn advance(&mut self, now: Instant) -> f64 {
        let elapsed = now.saturating_duration_since(std::mem::replace(&mut self.update_time, now));
        let budget = if self.is_limited() { elapsed.as_secs_f64() * self.rate } else { f64::MAX };
        let dial_len = self.dial_debt.min((budget - self.answer_debt).max(budget / 2.0));
        let answer_len = self.answer_debt.min(budget - dial_len);
        self.dial_debt -= dial_len;
        self.answer_debt -= answer_len;
        dial_len + answer_len
    }

    pub(super) fn charge(&mut self, ip_len: usize, is_dialer: bool) {
        *if is_dialer { &mut self.dial_debt } else { &mut self.answer_debt } += ip_len as f64;
    }

    /// Returns the earliest time of the next dial, unless that is now.
    pub(crate) fn get_dial_time(&self) -> Option<Instant> {
        let delay = Duration::from_secs_f64(self.dial_debt / self.rate);
        (self.dial_debt >= 1.0).then(|| self.update_time + delay)
    }

    pub(crate) fn may_answer(&self) -> bool {
        self.answer_debt < self.rate * MAX_ANSWER_DELAY_S
    }
}
