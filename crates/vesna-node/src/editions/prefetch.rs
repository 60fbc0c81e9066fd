//! The rule of `follow add --keep`: which episodes to fetch ahead, and which to delete again.
//!
//! A seized key chooses the list, so every effect of an edition has a limit.

use std::collections::HashSet;
use std::time::SystemTime;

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

/// The least time between two deletions of the oldest episode of one programme, in seconds.
const DELETION_INTERVAL_S: u64 = 24 * 60 * 60;

/// The most episodes of one programme that yield their space to newer ones within
/// [`DELETION_INTERVAL_S`]. Together they have at most [`MAX_PREFETCHED_SIZE`] bytes.
const MAX_REPLACEMENT_COUNT: usize = 24;

/// A prefetched file.
pub(crate) struct PrefetchedFile {
    id: u64,
    hash: ContentHash,
    size: u64,
    is_finished: bool,
    /// When it was saved, if the disk says that. Unlike its position, no edition can change it.
    saved_time: Option<SystemTime>,
}

/// The next step of the prefetching of one programme.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct PrefetchPlan {
    /// The episodes to request, the newest first.
    pub(crate) fetched_hashes: Vec<ContentHash>,
    /// The unfinished files that are no longer among the newest.
    pub(crate) cancelled_ids: Vec<u64>,
    pub(crate) deleted_id: Option<u64>,
    /// The files that are deleted since `fetched_hashes` need their space, each with its size.
    pub(crate) replaced_files: Vec<(u64, u64)>,
}

impl PrefetchedFile {
    /// Describes `download`, and reads the modification time of its file.
    pub(crate) fn read(Download { id, hash, size, state, path, .. }: Download) -> Self {
        let saved_time = path.and_then(|path| std::fs::metadata(path).ok()?.modified().ok());
        Self { id, hash, size: size.unwrap_or(0), is_finished: state.is_finished(), saved_time }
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
        let (mut kept, cancelled): (Vec<_>, Vec<_>) =
            files.into_iter().partition(|file| file.is_finished || is_newest(file));
        kept.sort_by_key(|file| file.saved_time);
        let mut replaceable = list_replaceable_files(prefetch, &kept, is_newest, now_unix_s);
        let mut size = kept.iter().map(|file| file.size).fold(0, u64::saturating_add);
        let mut count = kept.len();
        let (mut fetched_hashes, mut replaced_files) = (Vec::new(), Vec::new());
        for episode in &newest {
            if prefetch.requested_hashes.contains(&episode.hash)
                || kept.iter().any(|file| file.hash == episode.hash)
            {
                continue;
            }
            let find_usage = |replaced_count: usize| {
                let freed_size: u64 = replaceable[..replaced_count].iter().map(|it| it.1).sum();
                let size = (size - freed_size).saturating_add(episode.size);
                let count = count + 1 - replaced_count;
                (count <= MAX_FILE_COUNT_FACTOR * prefetch.keep_count
                    && size <= MAX_PREFETCHED_SIZE)
                    .then_some((replaced_count, count, size))
            };
            if let Some(usage) = (0..=replaceable.len()).find_map(find_usage) {
                replaced_files.extend(replaceable.drain(..usage.0));
                (_, count, size) = usage;
                fetched_hashes.push(episode.hash);
            }
        }
        // An episode stays until the newer ones have arrived, or need its space.
        let may_delete = (fetched_hashes.is_empty() || !replaced_files.is_empty())
            && kept.iter().all(|file| file.is_finished)
            && prefetch.deleted_unix_s.is_none_or(|unix_s| !is_recent(unix_s, now_unix_s));
        let find_age = |file: &&PrefetchedFile| {
            members.iter().position(|member| member.hash == file.hash).unwrap_or(usize::MAX)
        };
        kept.retain(|file| !is_newest(file) && replaced_files.iter().all(|own| own.0 != file.id));
        let oldest = kept.iter().filter(|_| may_delete).max_by_key(find_age);
        let cancelled_ids = cancelled.iter().map(|file| file.id).collect();
        let deleted_id = oldest.map(|file| file.id);
        Self { fetched_hashes, cancelled_ids, deleted_id, replaced_files }
    }

    /// Records the deletions of this plan in `prefetch`, against which later plans are limited.
    pub(crate) fn record_deletions(&self, prefetch: &mut Prefetch, now_unix_s: u64) {
        prefetch.deleted_unix_s = self.deleted_id.map(|_| now_unix_s).or(prefetch.deleted_unix_s);
        prefetch.replacements.retain(|&(unix_s, _)| is_recent(unix_s, now_unix_s));
        let sizes = self.replaced_files.iter().map(|&(_, size)| size);
        prefetch.replacements.extend(sizes.map(|size| (now_unix_s, size)));
    }

    /// Returns the files that this plan deletes.
    pub(crate) fn list_deleted_ids(&self) -> Vec<u64> {
        self.replaced_files.iter().map(|&(id, _)| id).chain(self.deleted_id).collect()
    }
}

fn is_recent(unix_s: u64, now_unix_s: u64) -> bool {
    now_unix_s.abs_diff(unix_s) < DELETION_INTERVAL_S
}

/// Returns the IDs and sizes of the files that may yield their space today, the last saved first.
/// `files` are in the order in which they were saved.
///
/// Those that were saved first may be the last copies, so they keep half of each limit. A seized
/// key that publishes many episodes thus replaces its own, and erases one of those a day.
fn list_replaceable_files(
    prefetch: &Prefetch,
    files: &[PrefetchedFile],
    is_newest: impl Fn(&PrefetchedFile) -> bool,
    now_unix_s: u64,
) -> Vec<(u64, u64)> {
    let mut protected_size: u64 = 0;
    let old_files = files.iter().filter(|file| !is_newest(file)).enumerate();
    let unprotected = Vec::from_iter(old_files.skip_while(|(index, file)| {
        protected_size = protected_size.saturating_add(file.size);
        *index < prefetch.keep_count && protected_size <= MAX_PREFETCHED_SIZE / 2
    }));
    let recent = prefetch.replacements.iter().filter(|&&(unix_s, _)| is_recent(unix_s, now_unix_s));
    let mut size = recent.clone().map(|&(_, size)| size).fold(0, u64::saturating_add);
    let replaceable = unprotected.into_iter().rev().take_while(|(_, file)| {
        size = size.saturating_add(file.size);
        size <= MAX_PREFETCHED_SIZE
    });
    let max_count = MAX_REPLACEMENT_COUNT.saturating_sub(recent.count());
    replaceable.take(max_count).map(|(_, file)| (file.id, file.size)).collect()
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
    use std::time::Duration;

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
            let prefetch = Prefetch {
                keep_count,
                key,
                requested_hashes: vec![],
                deleted_unix_s: None,
                replacements: vec![],
            };
            Self { prefetch, members: vec![], saved: vec![], deletion_times: vec![] }
        }

        fn publish_file(&mut self, number: u8, extension: &str, size: u64) {
            let (path, hash) = (format!("{number}.{extension}"), ContentHash([number; 32]));
            self.members.insert(0, CollectionMember { path, size, hash, tags: Default::default() });
        }

        fn plan_step(&self, now_unix_s: u64, is_finished: bool) -> PrefetchPlan {
            let files =
                self.saved.iter().zip(0..).map(|(&CollectionMember { hash, size, .. }, index)| {
                    let saved_time = Some(SystemTime::UNIX_EPOCH + Duration::from_secs(index));
                    PrefetchedFile { id: hash.0[0].into(), hash, size, is_finished, saved_time }
                });
            PrefetchPlan::new(&self.prefetch, &self.members, files.collect(), now_unix_s)
        }

        fn run_step(&mut self, now_unix_s: u64) {
            let plan = self.plan_step(now_unix_s, true);
            let fetched = self.members.iter().filter(|own| plan.fetched_hashes.contains(&own.hash));
            self.saved.extend(fetched.cloned());
            record_requests(&mut self.prefetch, &self.members, &plan.fetched_hashes);
            plan.record_deletions(&mut self.prefetch, now_unix_s);
            let deleted_ids = plan.list_deleted_ids();
            self.saved.retain(|member| !deleted_ids.contains(&member.hash.0[0].into()));
            self.deletion_times.extend(plan.deleted_id.map(|_| now_unix_s));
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
    fn full_prefetch_gets_every_new_episode() {
        for (keep_count, interval_hours) in [(1, 1), (2, 6), (3, 2), (20, 1)] {
            let mut programme = Programme::new(keep_count);
            for hour in 0..10 * 24 {
                let number = hour / interval_hours;
                if hour % interval_hours == 0 {
                    programme.publish_file(number, "mp3", 30_000_000);
                }
                programme.run_step(u64::from(hour) * HOUR_S);
                let newest = Vec::from_iter((number + 1).saturating_sub(keep_count as u8)..=number);
                let saved = programme.list_saved_numbers();
                assert!(saved.ends_with(&newest) && saved.len() <= 2 * keep_count, "{saved:?}");
            }
        }
    }

    #[test]
    fn node_that_runs_once_a_day_gets_the_newest_episodes_in_one_step() {
        let mut programme = Programme::new(3);
        for day in 0..10 {
            (0..6).for_each(|index| programme.publish_file(6 * day + index, "mp3", 100));
            programme.run_step(u64::from(day) * 23 * HOUR_S);
            assert!(programme.list_saved_numbers().ends_with(&[3, 4, 5].map(|it| 6 * day + it)));
        }
    }

    #[test]
    fn seized_key_erases_one_genuine_episode_a_day_and_causes_bounded_traffic() {
        for (size, max_fetched_count) in [(100, 3 + 1 + 24), (600_000_000, 3 + 1 + 3)] {
            let mut programme = Programme::new(3);
            (0..3).for_each(|number| programme.publish_file(number, "mp3", 100));
            programme.run_step(0);
            let genuine = std::mem::take(&mut programme.members);
            let mut fetched_numbers = HashSet::new();
            for step in 1..72 {
                programme.members.clone_from(&genuine);
                (0..3).for_each(|index| programme.publish_file(3 * step + index, "mp3", size));
                // The second step is the one that may delete the oldest episode.
                (0..2).for_each(|_| programme.run_step(u64::from(step) * HOUR_S / 3));
                fetched_numbers
                    .extend(programme.list_saved_numbers().into_iter().filter(|&it| it >= 3));
            }
            let saved = programme.list_saved_numbers();
            assert_eq!(saved.iter().filter(|&&number| number < 3).count(), 2, "{saved:?}");
            assert!(fetched_numbers.len() <= max_fetched_count, "{fetched_numbers:?}");
        }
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
