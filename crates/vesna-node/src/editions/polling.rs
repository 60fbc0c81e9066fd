//! Looks up each followed link about every 6 hours.
//!
//! Every node sees a poll, and can tell its link if it knows that. So a link that is due waits for
//! a memoryless delay of its own: a poll then shows neither when its follower came online, nor which
//! other links that follower has.

use std::collections::HashMap;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;

use crate::context::get_unix_time;
use crate::{FollowStatus, Handle, StableLink};

const TICK_INTERVAL: Duration = Duration::from_secs(60);

/// The time after a poll at which the next is due, in seconds.
const POLL_INTERVAL_S: u64 = 330 * 60;

/// The seconds until an unanswered poll is repeated. A holder may be online for an hour at a time.
const RETRY_INTERVAL_S: u64 = 60 * 60;

/// The mean delay of a poll that is due, in ticks.
const MEAN_DELAY_TICK_COUNT: u32 = 30;

/// Polls the followed links until the node stops.
pub(crate) fn poll_follows(handle: &Handle, rng: StdRng) {
    let mut schedule = PollSchedule { rng, polled_unix_s: HashMap::new() };
    while !handle.wait_for_stop(TICK_INTERVAL) {
        let follows = handle.list_follows().wait().unwrap_or_default();
        for link in schedule.select_links(get_unix_time(), &follows) {
            drop(handle.refresh_follows(Some(link)));
        }
    }
}

struct PollSchedule {
    rng: StdRng,
    polled_unix_s: HashMap<StableLink, u64>,
}

impl PollSchedule {
    /// Returns the links to poll at this tick.
    fn select_links(&mut self, now_unix_s: u64, follows: &[FollowStatus]) -> Vec<StableLink> {
        // A clock that was set back must not stop the polls.
        let is_within = |unix_s: u64, interval_s| now_unix_s.abs_diff(unix_s) < interval_s;
        self.polled_unix_s.retain(|_, unix_s| is_within(*unix_s, RETRY_INTERVAL_S));
        let mut links = Vec::new();
        // A revoked link is polled too, since a key before the revoked one can still redirect it.
        for FollowStatus { link, checked_unix_s, .. } in follows {
            if !checked_unix_s.is_some_and(|unix_s| is_within(unix_s, POLL_INTERVAL_S))
                && !self.polled_unix_s.contains_key(link)
                && self.rng.random_ratio(1, MEAN_DELAY_TICK_COUNT)
            {
                self.polled_unix_s.insert(link.clone(), now_unix_s);
                links.push(link.clone());
            }
        }
        links
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use vesna_store::SigningKey;

    use super::*;

    fn create_follow(title: &str) -> FollowStatus {
        FollowStatus {
            link: StableLink::new(SigningKey::from_seed(&[1; 32]).public_key(), title),
            title: title.to_owned(),
            publisher: None,
            is_revoked: title == "revoked",
            file_count: 0,
            new_files: Vec::new(),
            retracted_count: 0,
            // As a wrong clock has left it.
            checked_unix_s: Some(u64::MAX),
            updated_unix_s: None,
        }
    }

    #[test]
    fn links_are_polled_independently_about_four_times_a_day() {
        let mut schedule =
            PollSchedule { rng: StdRng::seed_from_u64(1), polled_unix_s: HashMap::new() };
        let mut follows = ["first", "second", "unanswered", "revoked"].map(create_follow);
        let (mut poll_counts, mut simultaneous_count) = ([0; 4], 0);
        for now_unix_s in (0..100 * 24 * 3600).step_by(60) {
            let links = schedule.select_links(now_unix_s, &follows);
            let valid_count = links.iter().filter(|link| link.title != "revoked").count();
            simultaneous_count += usize::from(valid_count > 1);
            for (follow, poll_count) in follows.iter_mut().zip(&mut poll_counts) {
                if links.contains(&follow.link) {
                    *poll_count += 1;
                    follow.checked_unix_s = Some(now_unix_s)
                        .filter(|_| follow.title != "unanswered" && !follow.is_revoked);
                }
            }
        }
        assert!(
            matches!(poll_counts, [390..410, 390..410, 1500..1700, 1500..1700]),
            "{poll_counts:?}"
        );
        assert!(simultaneous_count < 25, "{simultaneous_count}");
    }
}
