//! What a holder has answered in the last seconds, so that a repeat can yield to something new.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;

const MAX_LEN: usize = 128;
const LIFETIME: Duration = Duration::from_secs(2);

pub(super) struct Recent<K>(VecDeque<(Time, K, u32)>);

impl<K: PartialEq> Recent<K> {
    pub(super) fn new() -> Self {
        Self(VecDeque::new())
    }

    /// Records `key`, and returns whether it is a repeat.
    pub(super) fn record(&mut self, now: Time, key: K) -> bool {
        if let Some((.., count)) =
            self.0.iter_mut().rfind(|(at, other, _)| *other == key && now - *at < LIFETIME / 2)
        {
            *count += 1;
            return true;
        }
        let is_repeat = self.count(&key) > 0;
        if self.0.len() == MAX_LEN {
            self.0.pop_front();
        }
        self.0.push_back((now, key, 1));
        is_repeat
    }

    /// Returns how often `key` was recorded in the last 1 to 2 s.
    pub(super) fn count(&self, key: &K) -> u32 {
        self.0.iter().filter(|(_, other, _)| other == key).map(|&(.., count)| count).sum()
    }

    pub(super) fn remove_expired(&mut self, now: Time) {
        while self.0.pop_front_if(|(at, ..)| now - *at >= LIFETIME).is_some() {}
    }

    pub(super) fn poll_timeout(&self) -> Option<Time> {
        self.0.front().map(|&(at, ..)| at + LIFETIME)
    }
}
