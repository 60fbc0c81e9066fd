//! The targets that a holder has matched in the last seconds, so that a repeat can yield to others.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::wire::Target;

const MAX_LEN: usize = 128;
const LIFETIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct RecentTargets(VecDeque<(Time, Target, u32)>);

impl RecentTargets {
    /// Records `target`, and returns its new [`Self::count_repeats`].
    pub(super) fn record_target(&mut self, now: Time, target: Target) -> u32 {
        let target = target.normalize();
        match self.0.iter_mut().rfind(|(at, other, _)| *other == target && now - *at < LIFETIME / 2)
        {
            Some((.., count)) => *count += 1,
            None => {
                if self.0.len() == MAX_LEN {
                    self.0.pop_front();
                }
                self.0.push_back((now, target, 1));
            }
        }
        self.count_repeats(target)
    }

    /// Returns how often the terms of `target` were recorded in the last 1 to 2 s.
    pub(super) fn count_repeats(&self, target: Target) -> u32 {
        let target = target.normalize();
        self.0.iter().filter(|(_, other, _)| *other == target).map(|&(.., count)| count).sum()
    }

    pub(super) fn remove_expired(&mut self, now: Time) {
        while self.0.pop_front_if(|(at, ..)| now - *at >= LIFETIME).is_some() {}
    }

    pub(super) fn poll_timeout(&self) -> Option<Time> {
        self.0.front().map(|&(at, ..)| at + LIFETIME)
    }
}
