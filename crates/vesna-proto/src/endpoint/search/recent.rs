//! The targets that a holder has matched in the last seconds, so that a repeat can yield to others.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::wire::{Scope, Target};

const MAX_LEN: usize = 128;
const LIFETIME: Duration = Duration::from_secs(2);

/// The repeats within 2 s that make a target common. Every holder counts the same ones.
const COMMON_COUNT: u32 = 6;

#[derive(Default)]
pub(super) struct RecentTargets(VecDeque<(Time, Target, Repeats)>);

/// How often the terms of a target were recorded in the last 1 to 2 s.
#[derive(Clone, Copy, Default)]
pub(super) struct Repeats {
    pub(super) query_count: u32,
    /// The queries that start a search, and so are not for a page.
    pub(super) sample_count: u32,
}

impl Repeats {
    /// Returns whether a query with `scope` is common. The pages of a few searches make only further
    /// pages common, since a common sample ends its search.
    pub(super) fn is_common(self, scope: Scope) -> bool {
        COMMON_COUNT <= if scope == Scope::SAMPLE { self.sample_count } else { self.query_count }
    }

    fn merge(self, other: Self) -> Self {
        Self {
            query_count: self.query_count + other.query_count,
            sample_count: self.sample_count + other.sample_count,
        }
    }
}

impl RecentTargets {
    /// Records a query with `scope` for `target`, and returns its new [`Self::count_repeats`].
    pub(super) fn record_target(&mut self, now: Time, scope: Scope, target: Target) -> Repeats {
        let target = target.normalize();
        let repeat = Repeats { query_count: 1, sample_count: (scope == Scope::SAMPLE).into() };
        match self.0.iter_mut().rfind(|(at, other, _)| *other == target && now - *at < LIFETIME / 2)
        {
            Some((.., repeats)) => *repeats = repeats.merge(repeat),
            None => {
                if self.0.len() == MAX_LEN {
                    self.0.pop_front();
                }
                self.0.push_back((now, target, repeat));
            }
        }
        self.count_repeats(target)
    }

    pub(super) fn count_repeats(&self, target: Target) -> Repeats {
        let target = target.normalize();
        let entries = self.0.iter().filter(|(_, other, _)| *other == target);
        entries.map(|&(.., repeats)| repeats).fold(Repeats::default(), Repeats::merge)
    }

    pub(super) fn remove_expired(&mut self, now: Time) {
        while self.0.pop_front_if(|(at, ..)| now - *at >= LIFETIME).is_some() {}
    }

    pub(super) fn poll_timeout(&self) -> Option<Time> {
        self.0.front().map(|&(at, ..)| at + LIFETIME)
    }
}
