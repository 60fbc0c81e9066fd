//! How many locators a node may flood. Each costs every node in the network one query.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::rate::TokenBucket;

/// The tokens that a node gains per second, and the most that it holds.
const TOKEN_RATE: f64 = 40.0;
const TOKEN_CAPACITY: f64 = 128.0;

/// The tokens for a locator of [`Priority::Repeat`], and those that it must leave to the others.
const REPEAT_COST: f64 = 10.0;
const RESERVED_TOKENS: f64 = 64.0;

/// The repeats that cost one token after a repeat has brought a chunk, and the most that are saved.
/// A holder that was away has usually missed the locators of many downloads.
const DISCOUNTS_PER_ANSWER: u32 = 8;
const MAX_DISCOUNT_COUNT: u32 = 128;

/// The time without a repeat after which due ones count as displaced by first locators.
const REPEAT_STARVATION_TIME: Duration = Duration::from_secs(1);

/// The wait for a locator's hits, and the shortest interval between locators that bring none.
pub(crate) const HIT_TIMEOUT: Duration = Duration::from_secs(8);

/// The order in which downloads get locators, from first to last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    /// One of the first locators since a restart or a chunk, of a download that has chunks. These
    /// alternate with the others, so that neither kind can block the other.
    Continue,
    /// The first locator of a download that has no chunk.
    Start,
    /// The first locator since a restart, a chunk or a new link.
    Resume,
    /// A locator after one that brought no chunk, or one for more speed.
    Repeat,
}

/// A locator that has brought a chunk. Unlike a hit, that cannot be forged.
#[derive(Clone, Copy)]
pub(super) struct Answer {
    pub(super) priority: Priority,
    /// When its download had started, or had received the chunk before.
    pub(super) waiting_since: Time,
}

pub(super) struct LocatorBudget {
    tokens: TokenBucket,
    /// The repeats that cost one token.
    discount_count: u32,
    /// The time of each answer within [`HIT_TIMEOUT`], and that of the first locator related to it.
    answers: VecDeque<(Time, Time)>,
    /// When the last repeat was sent.
    repeated_at: Time,
}

impl LocatorBudget {
    pub(super) fn new() -> Self {
        Self {
            tokens: TokenBucket::new(TOKEN_RATE, TOKEN_CAPACITY),
            discount_count: 0,
            answers: VecDeque::new(),
            repeated_at: Time::ZERO,
        }
    }

    pub(super) fn record_answer(&mut self, now: Time, answer: Answer) {
        let is_repeat = answer.priority == Priority::Repeat;
        self.answers.push_back((now, if is_repeat { Time::ZERO } else { answer.waiting_since }));
        if is_repeat {
            self.discount_count =
                (self.discount_count + DISCOUNTS_PER_ANSWER).min(MAX_DISCOUNT_COUNT);
        }
    }

    /// Returns the time from which unanswered locators may have missed a holder that answers now.
    ///
    /// An answered repeat shows that locators were lost. An answered first locator says nothing
    /// about those that were sent before its download began to wait, if repeats can test them.
    pub(super) fn find_suspected_loss_start(&mut self, now: Time) -> Option<Time> {
        while self.answers.pop_front_if(|(at, _)| now - *at >= HIT_TIMEOUT).is_some() {}
        let start = self.answers.iter().map(|&(_, start)| start).min()?;
        Some(if now - self.repeated_at >= REPEAT_STARVATION_TIME { Time::ZERO } else { start })
    }

    /// Charges one locator, and returns whether the budget allows it.
    pub(super) fn try_charge(&mut self, now: Time, priority: Priority) -> bool {
        let (cost, reserve) = match priority {
            Priority::Continue | Priority::Start | Priority::Resume => (1.0, 0.0),
            Priority::Repeat if self.discount_count > 0 => (1.0, RESERVED_TOKENS),
            Priority::Repeat => (REPEAT_COST, RESERVED_TOKENS),
        };
        let is_allowed = self.tokens.refill(now) >= cost + reserve;
        if is_allowed {
            self.tokens.take(cost);
            if priority == Priority::Repeat {
                self.discount_count = self.discount_count.saturating_sub(1);
                self.repeated_at = now;
            }
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeats_are_bounded_and_leave_a_burst_for_new_downloads() {
        let mut budget = LocatorBudget::new();
        let mut charge_all = |second: u64, priority| {
            let now = Time::from_micros(second * 1_000_000);
            (0..1000).filter(|_| budget.try_charge(now, priority)).count()
        };
        let repeat_count: usize =
            (0..=100).map(|second| charge_all(second, Priority::Repeat)).sum();
        assert_eq!(repeat_count, 406);
        assert!(charge_all(100, Priority::Start) >= 64);
    }
}
