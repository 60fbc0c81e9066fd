//! Looks up each followed link about every 6 hours, probes some when the page is opened, and starts
//! their prefetches.
//!
//! Every node sees a poll, and can tell its link if it knows that. So a link that is due waits for
//! a memoryless delay of its own: a poll then shows neither when its follower came online, nor which
//! other links that follower has. The delay of a probe is much shorter, and hides less.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;

use crate::context::get_unix_time;
use crate::{Error, FollowStatus, Handle, StableLink};

const TICK_INTERVAL: Duration = Duration::from_secs(60);

/// The ticks of probes in one [`TICK_INTERVAL`].
const PROBE_TICK_COUNT: u32 = 12;

/// The mean delay of a probe, in its ticks: 75 s.
const MEAN_PROBE_DELAY_TICK_COUNT: u32 = 15;

/// The least time from a lookup of a link to a probe of it, in seconds.
const PROBE_INTERVAL_S: u64 = 2 * 60;

/// The most probes for one opening of the page, and in [`PROBE_WINDOW_S`] seconds.
const MAX_PROBE_COUNT: usize = 10;
const PROBE_WINDOW_S: u64 = 10 * 60;

/// The mean time between two steps of the prefetching of a link, in ticks.
const MEAN_PREFETCH_DELAY_TICK_COUNT: u32 = 20;

/// The time after a poll at which the next is due, in seconds.
const POLL_INTERVAL_S: u64 = 330 * 60;

/// The seconds until an unanswered poll is repeated. A holder may be online for an hour at a time.
const RETRY_INTERVAL_S: u64 = 60 * 60;

/// The mean delay of a poll that is due, in ticks.
const MEAN_DELAY_TICK_COUNT: u32 = 30;

/// Polls the followed links until the node stops.
pub(crate) fn poll_follows(handle: &Handle, rng: StdRng) {
    let mut schedule = PollSchedule { rng, polled_unix_s: HashMap::new() };
    let mut probes = ProbeSchedule::default();
    let mut prefetches: HashMap<StableLink, std::thread::JoinHandle<_>> = HashMap::new();
    for tick in (1..=PROBE_TICK_COUNT).cycle() {
        // An error means that the node is stopping.
        let _ = handle.end_inactive_prefetches();
        if handle.wait_for_stop(TICK_INTERVAL / PROBE_TICK_COUNT) {
            return;
        }
        let _ = start_probes(handle, &mut probes, &mut schedule.rng);
        if tick < PROBE_TICK_COUNT {
            continue;
        }
        let follows = handle.list_follows().wait().unwrap_or_default();
        for link in schedule.select_links(get_unix_time(), &follows) {
            drop(handle.refresh_follows(Some(link)));
        }
        prefetches.retain(|_, thread| !thread.is_finished());
        for FollowStatus { link, .. } in follows.into_iter().filter(|own| own.keep_count > 0) {
            if !prefetches.contains_key(&link)
                && schedule.rng.random_ratio(1, MEAN_PREFETCH_DELAY_TICK_COUNT)
            {
                let reply = handle.prefetch_episodes(link.clone());
                prefetches.insert(link, std::thread::spawn(|| reply.wait()));
            }
        }
    }
}

/// Runs one tick of `probes`. Their delays count only while an entry is online.
fn start_probes(
    handle: &Handle,
    probes: &mut ProbeSchedule,
    rng: &mut StdRng,
) -> Result<(), Error> {
    let (is_page_opened, is_online) = (handle.call_editions(|editions, context, responder| {
        let is_online = context.protocol.get_active_entry().is_some();
        responder.send(Ok((std::mem::take(&mut editions.is_page_opened), is_online)));
    }))
    .wait()?;
    if is_page_opened {
        probes.add_links(get_unix_time(), &handle.list_follows().wait()?);
    }
    if is_online {
        for link in probes.select_links(get_unix_time(), rng) {
            drop(handle.probe_follow(link));
        }
    }
    Ok(())
}

#[derive(Default)]
struct ProbeSchedule {
    /// Each with the time of its last lookup.
    due_links: Vec<(StableLink, u64)>,
    probed_unix_s: HashMap<StableLink, u64>,
    /// The times of the probes in the last [`PROBE_WINDOW_S`].
    recent_unix_s: Vec<u64>,
}

impl ProbeSchedule {
    /// Makes the links due that most probably have a new edition: those that have not been looked
    /// up for the largest part of their edition's age.
    fn add_links(&mut self, now_unix_s: u64, follows: &[FollowStatus]) {
        let compute_age_s = |unix_s: u64| now_unix_s.abs_diff(unix_s);
        let links: HashSet<_> = follows.iter().map(|follow| &follow.link).collect();
        self.probed_unix_s.retain(|link, _| links.contains(link));
        let valid = follows.iter().filter(|follow| !follow.is_revoked);
        let mut candidates = Vec::from_iter(valid.map(|follow| {
            let times = self.probed_unix_s.get(&follow.link).copied().into_iter();
            let times = times.chain(follow.checked_unix_s);
            let lookup_unix_s = times.min_by_key(|&unix_s| compute_age_s(unix_s)).unwrap_or(0);
            let edition_age_s = compute_age_s(follow.updated_unix_s.unwrap_or(0)).max(1);
            let share = compute_age_s(lookup_unix_s) as f64 / edition_age_s as f64;
            (share, (follow.link.clone(), lookup_unix_s))
        }));
        candidates.sort_by(|left, right| right.0.total_cmp(&left.0));
        self.due_links = candidates.into_iter().take(MAX_PROBE_COUNT).map(|(_, due)| due).collect();
    }

    /// Returns the links to probe at this tick.
    fn select_links(&mut self, now_unix_s: u64, rng: &mut StdRng) -> Vec<StableLink> {
        self.recent_unix_s.retain(|&unix_s| now_unix_s.abs_diff(unix_s) < PROBE_WINDOW_S);
        let selected = self.due_links.extract_if(.., |(_, lookup_unix_s)| {
            now_unix_s.abs_diff(*lookup_unix_s) >= PROBE_INTERVAL_S
                && rng.random_ratio(1, MEAN_PROBE_DELAY_TICK_COUNT)
        });
        let max_count = MAX_PROBE_COUNT - self.recent_unix_s.len();
        let links = Vec::from_iter(selected.take(max_count).map(|(link, _)| link));
        for link in &links {
            self.probed_unix_s.insert(link.clone(), now_unix_s);
            self.recent_unix_s.push(now_unix_s);
        }
        links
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
            keep_count: 0,
            is_keep_stopped: false,
        }
    }

    const DAY_S: u64 = 24 * 3600;

    /// Returns 100 links that were polled an hour before day 1000. Link `n` was updated `n + 1` days before.
    fn create_many_follows() -> Vec<FollowStatus> {
        let follows = (0..100).map(|number| FollowStatus {
            checked_unix_s: Some(1000 * DAY_S - 3600),
            updated_unix_s: Some((999 - number) * DAY_S),
            ..create_follow(&number.to_string())
        });
        follows.rev().collect()
    }

    #[test]
    fn opened_page_probes_the_ten_most_active_links_within_minutes() {
        let (follows, mut rng) = (create_many_follows(), StdRng::seed_from_u64(1));
        let mut delays_s = Vec::new();
        for _ in 0..100 {
            let mut schedule = ProbeSchedule::default();
            schedule.add_links(1000 * DAY_S, &follows);
            for delay_s in (5..3600).step_by(5) {
                for link in schedule.select_links(1000 * DAY_S + delay_s, &mut rng) {
                    assert_eq!(link.title.len(), 1);
                    delays_s.push(delay_s);
                }
            }
        }
        delays_s.sort_unstable();
        assert_eq!(delays_s.len(), 1000);
        let percentiles_s = [delays_s[500], delays_s[950]];
        assert!(matches!(percentiles_s, [45..=65, 180..=260]), "{percentiles_s:?}");
    }

    #[test]
    fn page_that_is_reloaded_all_the_time_costs_one_flood_a_minute_at_most() {
        let (follows, mut rng) = (create_many_follows(), StdRng::seed_from_u64(1));
        let (mut schedule, mut probe_count) = (ProbeSchedule::default(), 0);
        for now_unix_s in (1000 * DAY_S..).step_by(5).take(12 * 100) {
            schedule.add_links(now_unix_s, &follows);
            probe_count += schedule.select_links(now_unix_s, &mut rng).len();
        }
        assert!((50..=100).contains(&probe_count), "{probe_count}");
    }

    #[test]
    fn link_that_has_just_been_polled_is_probed_later_and_once() {
        let (mut schedule, mut rng) = (ProbeSchedule::default(), StdRng::seed_from_u64(1));
        let polled_unix_s = 1000 * DAY_S - 3600;
        schedule.add_links(polled_unix_s + 5, &create_many_follows());
        let mut count_probes = |delays_s: std::ops::Range<u64>| -> usize {
            let times = delays_s.step_by(5).map(|delay_s| polled_unix_s + delay_s);
            times.map(|now_unix_s| schedule.select_links(now_unix_s, &mut rng).len()).sum()
        };
        assert_eq!((count_probes(5..120), count_probes(120..DAY_S)), (0, 10));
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
