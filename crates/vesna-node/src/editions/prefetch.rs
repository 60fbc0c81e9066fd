//! The rule of `follow add --keep`: which episodes to fetch ahead, and which to delete again.
//!
//! A seized key chooses the list, so every effect of an edition has a limit.

use std::collections::HashSet;

use vesna_downloads::SeriesId;
use vesna_proto::ContentHash;
use vesna_store::{CollectionMember, Follow, Library, Prefetch};

use crate::Download;

/// The most episodes of one programme that the user can choose to keep.
pub const MAX_KEEP_COUNT: usize = 20;

/// The limit of the prefetched bytes of one programme.
const MAX_PREFETCHED_SIZE: u64 = 2_000_000_000;

/// The limit of the prefetched files of one programme, for each that is kept. The others wait for
/// their deletion.
const MAX_FILE_COUNT_FACTOR: usize = 2;

/// The least time between two deletions in one programme, in seconds.
const DELETION_INTERVAL_S: u64 = 24 * 60 * 60;

/// A prefetched file.
pub(crate) struct PrefetchedFile {
    id: u64,
    hash: ContentHash,
    size: u64,
    is_finished: bool,
}

/// The next step of the prefetching of one programme.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct PrefetchPlan {
    /// The episodes to request, the newest first.
    pub(crate) fetched_hashes: Vec<ContentHash>,
    /// The unfinished files that are no longer among the newest.
    pub(crate) cancelled_ids: Vec<u64>,
    pub(crate) deleted_id: Option<u64>,
}

impl From<Download> for PrefetchedFile {
    fn from(Download { id, hash, size, state, .. }: Download) -> Self {
        Self { id, hash, size: size.unwrap_or(0), is_finished: state.is_finished() }
    }
}

impl PrefetchPlan {
    /// Returns the plan for an edition with `members`, the newest first.
    pub(crate) fn new(
        prefetch: &Prefetch,
        members: &[CollectionMember],
        files: Vec<PrefetchedFile>,
        now_unix_s: u64,
    ) -> Self {
        let newest = list_newest_episodes(members, prefetch.keep_count);
        let is_newest = |file: &PrefetchedFile| newest.iter().any(|own| own.hash == file.hash);
        let (kept, cancelled): (Vec<_>, Vec<_>) =
            files.into_iter().partition(|file| file.is_finished || is_newest(file));
        let mut size = kept.iter().map(|file| file.size).fold(0, u64::saturating_add);
        let mut fetched_hashes = Vec::new();
        for episode in &newest {
            if !prefetch.requested_hashes.contains(&episode.hash)
                && kept.iter().all(|file| file.hash != episode.hash)
                && kept.len() + fetched_hashes.len() < MAX_FILE_COUNT_FACTOR * prefetch.keep_count
                && size.saturating_add(episode.size) <= MAX_PREFETCHED_SIZE
            {
                size += episode.size;
                fetched_hashes.push(episode.hash);
            }
        }
        // An episode stays until the newer ones have arrived, or need its space.
        let may_delete = fetched_hashes.is_empty()
            && kept.iter().all(|file| file.is_finished)
            && (prefetch.deleted_unix_s)
                .is_none_or(|unix_s| now_unix_s.abs_diff(unix_s) >= DELETION_INTERVAL_S);
        let find_age = |file: &&PrefetchedFile| {
            members.iter().position(|member| member.hash == file.hash).unwrap_or(usize::MAX)
        };
        let oldest = kept.iter().filter(|file| may_delete && !is_newest(file)).max_by_key(find_age);
        let cancelled_ids = cancelled.iter().map(|file| file.id).collect();
        Self { fetched_hashes, cancelled_ids, deleted_id: oldest.map(|file| file.id) }
    }
}

/// Records in `prefetch` that `hashes` are requested, and forgets those that are no longer the newest.
pub(crate) fn record_requests(
    prefetch: &mut Prefetch,
    members: &[CollectionMember],
    hashes: &[ContentHash],
) {
    let newest = list_newest_episodes(members, prefetch.keep_count);
    prefetch.requested_hashes.extend(hashes);
    prefetch.requested_hashes.retain(|hash| newest.iter().any(|episode| episode.hash == *hash));
}

/// Returns the choice of `follow` and its series, unless its key is retired or no known publisher's.
pub(crate) fn find_active_prefetch<'a>(
    library: &Library,
    follow: &'a Follow,
) -> Option<(&'a Prefetch, SeriesId)> {
    let prefetch = follow.prefetch.as_ref()?;
    let is_active = !library.get_resolution(follow.link.clone()).is_key_retired(prefetch.key)
        && library.find_publisher_name(prefetch.key).is_some();
    is_active.then(|| (prefetch, SeriesId::new(Some(&prefetch.key.to_string()), &follow.title)))
}

fn list_newest_episodes(members: &[CollectionMember], count: usize) -> Vec<&CollectionMember> {
    let mut hashes = HashSet::new();
    let recordings =
        members.iter().filter(|member| vesna_store::is_recording(member.path.as_ref()));
    recordings.filter(|member| hashes.insert(member.hash)).take(count).collect()
}

#[cfg(test)]
mod tests {
    use vesna_store::SigningKey;

    use super::*;

    const HOUR_S: u64 = 3600;

    /// A programme whose episodes arrive as soon as they are requested. An ID is an episode's number.
    struct Programme {
        prefetch: Prefetch,
        members: Vec<CollectionMember>,
        saved: Vec<CollectionMember>,
        deletion_times: Vec<u64>,
    }

    impl Programme {
        fn new(keep_count: usize) -> Self {
            let key = SigningKey::from_seed(&[1; 32]).public_key();
            let prefetch =
                Prefetch { keep_count, key, requested_hashes: vec![], deleted_unix_s: None };
            Self { prefetch, members: vec![], saved: vec![], deletion_times: vec![] }
        }

        fn publish_file(&mut self, number: u8, extension: &str, size: u64) {
            let (path, hash) = (format!("{number}.{extension}"), ContentHash([number; 32]));
            self.members.insert(0, CollectionMember { path, size, hash, tags: Default::default() });
        }

        fn plan_step(&self, now_unix_s: u64, is_finished: bool) -> PrefetchPlan {
            let files = self.saved.iter().map(|&CollectionMember { hash, size, .. }| {
                PrefetchedFile { id: hash.0[0].into(), hash, size, is_finished }
            });
            PrefetchPlan::new(&self.prefetch, &self.members, files.collect(), now_unix_s)
        }

        fn run_step(&mut self, now_unix_s: u64) {
            let plan = self.plan_step(now_unix_s, true);
            let fetched = self.members.iter().filter(|own| plan.fetched_hashes.contains(&own.hash));
            self.saved.extend(fetched.cloned());
            record_requests(&mut self.prefetch, &self.members, &plan.fetched_hashes);
            if let Some(id) = plan.deleted_id {
                self.saved.retain(|member| u64::from(member.hash.0[0]) != id);
                self.prefetch.deleted_unix_s = Some(now_unix_s);
                self.deletion_times.push(now_unix_s);
            }
        }

        fn list_saved_numbers(&self) -> Vec<u8> {
            let mut numbers = Vec::from_iter(self.saved.iter().map(|member| member.hash.0[0]));
            numbers.sort_unstable();
            numbers
        }
    }

    #[test]
    fn daily_programme_keeps_its_newest_recordings() {
        let mut programme = Programme::new(3);
        for day in 0..10 {
            programme.publish_file(day, "mp3", 100);
            programme.publish_file(100 + day, "exe", 100);
            (0..24).for_each(|hour| programme.run_step((u64::from(day) * 24 + hour) * HOUR_S));
        }
        assert_eq!(programme.list_saved_numbers(), [7, 8, 9]);
    }

    #[test]
    #[should_panic(expected = "known issue: the newest episodes are absent")]
    fn known_issue_full_prefetch_gets_one_new_episode_a_day() {
        let mut programme = Programme::new(2);
        for hour in 0..5 * 24 {
            if hour % 6 == 0 {
                programme.publish_file(hour / 6, "mp3", 100);
            }
            programme.run_step(u64::from(hour) * HOUR_S);
        }
        let saved = programme.list_saved_numbers();
        assert!(saved.ends_with(&[18, 19]), "known issue: the newest episodes are absent");
    }

    #[test]
    fn key_that_replaces_every_episode_each_hour_stays_within_the_limits() {
        for (size, max_count) in [(100, 6), (900_000_000, 2), (u64::MAX, 0)] {
            let (mut programme, mut peak_count) = (Programme::new(3), 0);
            for hour in 0..250 {
                programme.members.clear();
                programme.publish_file(hour, "mp3", size);
                programme.run_step(u64::from(hour) * HOUR_S);
                peak_count = peak_count.max(programme.saved.len());
            }
            assert_eq!(peak_count, max_count);
            assert_eq!(programme.deletion_times.is_empty(), max_count == 0);
            assert!(programme.deletion_times.is_sorted_by(|old, new| new - old >= 24 * HOUR_S));
        }
    }

    #[test]
    fn episode_that_the_user_has_deleted_is_not_requested_again() {
        let mut programme = Programme::new(2);
        programme.publish_file(1, "mp3", 100);
        programme.run_step(0);
        programme.saved.clear();
        programme.publish_file(2, "mp3", 100);
        programme.run_step(HOUR_S);
        assert_eq!(programme.list_saved_numbers(), [2]);
    }

    #[test]
    fn unfinished_episode_is_cancelled_once_it_is_old_and_causes_no_deletion() {
        let mut programme = Programme::new(1);
        for number in 1..=2 {
            programme.publish_file(number, "mp3", 100);
            programme.run_step(0);
        }
        let expected = PrefetchPlan { cancelled_ids: vec![1], ..PrefetchPlan::default() };
        assert_eq!(programme.plan_step(0, false), expected);
        assert_eq!(programme.plan_step(0, true).deleted_id, Some(1));
    }
}
