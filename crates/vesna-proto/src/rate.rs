//! Measuring and limiting rates.

use std::time::Duration;

use crate::Time;

/// One Mbit/s in bytes per second, the unit of every rate inside this crate.
pub const MBIT: f64 = 125_000.0;

/// The time without use after which a relay erases a link's [`TokenBucket`] or [`RateMeter`], whose
/// value and time of last use reflect the searches on that link.
const MAX_IDLE_TIME: Duration = Duration::from_secs(30);

/// A token bucket that may go into debt.
pub struct TokenBucket {
    rate: f64,
    capacity: f64,
    tokens: f64,
    updated_at: Time,
}

impl TokenBucket {
    /// Creates a full bucket that gains `rate` tokens a second.
    pub fn new(rate: f64, capacity: f64) -> Self {
        Self { rate, capacity, tokens: capacity, updated_at: Time::ZERO }
    }

    /// Replaces the rate and the capacity, and keeps the balance.
    pub fn set_rate(&mut self, rate: f64, capacity: f64) {
        (self.rate, self.capacity) = (rate, capacity);
    }

    /// Adds the tokens gained until `now`, and returns the balance.
    pub fn refill(&mut self, now: Time) -> f64 {
        let gained = self.rate * (now - self.updated_at).as_secs_f64();
        self.tokens = self.capacity.min(self.tokens + gained);
        self.updated_at = now;
        self.tokens
    }

    /// Returns the balance as of the last refill.
    pub(crate) fn get_balance(&self) -> f64 {
        self.tokens
    }

    /// Takes `amount` tokens, whether or not the bucket has them.
    pub fn take(&mut self, amount: f64) {
        self.tokens -= amount;
    }

    /// Takes one token if the bucket has one.
    pub(crate) fn try_take_one(&mut self, now: Time) -> bool {
        let is_available = self.refill(now) >= 1.0;
        self.take(f64::from(is_available));
        is_available
    }

    /// Resets a bucket that has been unused for [`MAX_IDLE_TIME`]. Returns whether it is reset.
    pub(crate) fn erase_if_idle(&mut self, now: Time) -> bool {
        let is_idle = is_idle(now, self.updated_at);
        if is_idle {
            *self = Self::new(self.rate, self.capacity);
        }
        is_idle
    }

    /// Returns when the balance reaches `amount`.
    pub fn get_ready_time(&self, amount: f64) -> Time {
        self.updated_at + Duration::from_secs_f64((amount - self.tokens).max(0.0) / self.rate)
    }
}

/// An exponentially weighted average of an amount per second.
pub(crate) struct RateMeter {
    time_constant_s: f64,
    rate: f64,
    updated_at: Time,
}

impl RateMeter {
    pub(crate) fn new(time_constant: Duration) -> Self {
        Self { time_constant_s: time_constant.as_secs_f64(), rate: 0.0, updated_at: Time::ZERO }
    }

    pub(crate) fn record(&mut self, now: Time, amount: usize) {
        self.rate = self.get_rate(now) + amount as f64 / self.time_constant_s;
        self.updated_at = now;
    }

    pub(crate) fn get_rate(&self, now: Time) -> f64 {
        self.rate * (-(now - self.updated_at).as_secs_f64() / self.time_constant_s).exp()
    }

    /// Resets a meter that has been unused for [`MAX_IDLE_TIME`]. Returns whether it is reset.
    pub(crate) fn erase_if_idle(&mut self, now: Time) -> bool {
        let is_idle = is_idle(now, self.updated_at);
        if is_idle {
            (self.rate, self.updated_at) = (0.0, Time::ZERO);
        }
        is_idle
    }
}

/// Returns whether `used_at` is [`MAX_IDLE_TIME`] before `now`, or is unset.
pub(crate) fn is_idle(now: Time, used_at: Time) -> bool {
    used_at == Time::ZERO || now - used_at >= MAX_IDLE_TIME
}
