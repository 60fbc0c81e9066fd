//! The commands that keep the newest episodes of a followed link downloaded.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use vesna_downloads::{NewPrefetch, SeriesId};
use vesna_store::{Announcement, Follow, Prefetch, PublisherError};

use crate::command::Command;
use crate::editions::{
    EditionError, PrefetchPlan, PrefetchedFile, find_active_prefetch, record_requests,
};
use crate::{
    ContentHash, Download, DownloadState, EditionStatus, Error, FollowStatus, Handle,
    MAX_KEEP_COUNT, Reply, StableLink, get_unix_time,
};

/// How long a prefetch waits for the list of its edition, which has just been offered.
const EDITION_TIMEOUT: Duration = Duration::from_secs(180);

const EDITION_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// A plan, and what it was made for.
struct PrefetchStep {
    follow: Arc<Follow>,
    edition: Announcement,
    series_id: SeriesId,
    plan: PrefetchPlan,
}

impl Handle {
    /// Keeps the newest `keep_count` episodes of the followed `link` downloaded. With 0, the saved
    /// ones become ordinary downloads.
    pub fn set_keep_count(&self, link: StableLink, keep_count: usize) -> Reply<FollowStatus> {
        self.run_procedure(move |handle| {
            if keep_count > MAX_KEEP_COUNT {
                return Err(EditionError::KeepCountTooLarge { max_count: MAX_KEEP_COUNT }.into());
            }
            let status = handle.query_library(move |library| {
                let key = library.get_resolution(link.clone()).get_last_key();
                if keep_count > 0 && library.find_publisher_name(key).is_none() {
                    return Err(EditionError::UnverifiedPublisher.into());
                }
                library.update_prefetch(&link, |prefetch| {
                    let (requested_hashes, deleted_unix_s, replacements) = (prefetch.take())
                        .map_or_else(Default::default, |old| {
                            (old.requested_hashes, old.deleted_unix_s, old.replacements)
                        });
                    *prefetch = (keep_count > 0).then_some(Prefetch {
                        keep_count,
                        key,
                        requested_hashes,
                        deleted_unix_s,
                        replacements,
                    });
                })?;
                let follow = library.find_follow(&link).ok_or(PublisherError::NotFollowed)?;
                Ok(FollowStatus::new(library, &follow))
            });
            let status = status.wait()?;
            handle.end_inactive_prefetches()?;
            Ok(status)
        })
    }

    /// Fetches or deletes what the choice of [`Self::set_keep_count`] calls for, after a lookup of
    /// `link`. The node does that by itself, at random times.
    pub fn prefetch_episodes(&self, link: StableLink) -> Reply<()> {
        self.run_procedure(move |handle| {
            if handle.plan_prefetch(&link)?.is_none() {
                return Ok(());
            }
            handle.poll_follow(&link)?;
            let Some(step) = handle.plan_prefetch(&link)? else { return Ok(()) };
            let PrefetchStep { follow, edition, series_id, plan } = step;
            let mut ids = plan.list_deleted_ids();
            if !ids.is_empty() {
                let plan = plan.clone();
                handle.update_prefetch(&link, move |own| {
                    plan.record_deletions(own, get_unix_time())
                })?;
            }
            ids.extend(plan.cancelled_ids);
            (handle.run_when_current(None, move |downloads, context, responder| {
                downloads.discard_prefetched(context, series_id, &ids);
                responder.send(Ok(()));
            }))
            .wait()?;
            let hashes = plan.fetched_hashes;
            if !hashes.is_empty() {
                handle.request_episodes(&link, &edition, hashes.clone())?;
                handle.update_prefetch(&link, move |own| {
                    record_requests(own, &follow.members, &hashes)
                })?;
            }
            handle.end_inactive_prefetches()
        })
    }

    /// Cancels the unfinished prefetches of each link that is no longer kept, or whose key is retired.
    pub(crate) fn end_inactive_prefetches(&self) -> Result<(), Error> {
        let series_ids = self.list_active_series()?;
        (self.call(Command::Downloads, move |downloads, context| {
            downloads.retain_prefetches(context, &series_ids);
            Ok(())
        }))
        .wait()
    }

    fn list_active_series(&self) -> Result<HashSet<SeriesId>, Error> {
        (self.query_library(|library| {
            let follows = library.list_follows();
            let active = follows.iter().filter_map(|follow| find_active_prefetch(library, follow));
            Ok(active.map(|(_, series_id)| series_id).collect())
        }))
        .wait()
    }

    /// Returns the next step for the stored edition of `link`, if there is any work.
    fn plan_prefetch(&self, link: &StableLink) -> Result<Option<PrefetchStep>, Error> {
        let Some((follow, series_id)) = self.find_kept_follow(link)? else { return Ok(None) };
        let (Some(prefetch), Some(edition)) = (&follow.prefetch, follow.edition.clone()) else {
            return Ok(None);
        };
        let files = self.run_when_current(None, move |downloads, context, responder| {
            responder.send(Ok(downloads.list_prefetched(context, series_id)));
        });
        let mut files = files.wait()?;
        // The user may be listening to a file in another player.
        let is_read = |file: &mut Download| {
            file.state == DownloadState::Completed
                && file.path.as_ref().is_some_and(|path| vesna_store::has_been_read(path.as_ref()))
        };
        for file in files.extract_if(.., is_read) {
            self.claim_download(file.hash).wait()?;
        }
        let files = files.into_iter().map(PrefetchedFile::read).collect();
        let plan = PrefetchPlan::new(prefetch, &follow.members, files, get_unix_time());
        let has_work = plan != PrefetchPlan::default();
        Ok(has_work.then_some(PrefetchStep { follow, edition, series_id, plan }))
    }

    /// Returns the record of `link` and its series, if it is kept and has the newest known edition.
    fn find_kept_follow(
        &self,
        link: &StableLink,
    ) -> Result<Option<(Arc<Follow>, SeriesId)>, Error> {
        let link = link.clone();
        (self.query_library(move |library| {
            Ok(library.find_follow(&link).and_then(|follow| {
                let (_, series_id) = find_active_prefetch(library, &follow)?;
                let Announcement { key, serial, .. } = *follow.edition.as_ref()?;
                let status = library.get_resolution(link).get_status(key, serial);
                (status == EditionStatus::Current).then_some((follow, series_id))
            }))
        }))
        .wait()
    }

    /// Opens `edition`, and selects its files `file_hashes`.
    fn request_episodes(
        &self,
        link: &StableLink,
        edition: &Announcement,
        file_hashes: Vec<ContentHash>,
    ) -> Result<(), Error> {
        let check_output = self.call(Command::Downloads, |_, context| {
            Ok(context.protocol.storage().create_output_check())
        });
        let mount_point = check_output.wait()?(None)?.mount_point;
        let (hash, name) = (edition.hash, edition.to_file_info().name);
        let new = NewPrefetch { hash, name, mount_point, file_hashes };
        let id = (self
            .call(Command::Downloads, |downloads, context| downloads.start_prefetch(context, new)))
        .wait()?;
        let deadline = Instant::now() + EDITION_TIMEOUT;
        loop {
            let download = self.get_download(id).wait()?;
            if download.collection.is_some() {
                return Ok(());
            }
            if download.state != DownloadState::Running
                || deadline <= Instant::now()
                || self.find_kept_follow(link)?.is_none()
            {
                break;
            }
            self.wait_for_stop(EDITION_CHECK_INTERVAL);
        }
        (self.call(Command::Downloads, move |downloads, context| {
            downloads.cancel_waiting_prefetch(context, id);
            Err(EditionError::CollectionNotFound.into())
        }))
        .wait()
    }

    fn update_prefetch(
        &self,
        link: &StableLink,
        change: impl FnOnce(&mut Prefetch) + Send + 'static,
    ) -> Result<(), Error> {
        let link = link.clone();
        (self.query_library(move |library| {
            Ok(library.update_prefetch(&link, |prefetch| _ = prefetch.as_mut().map(change))?)
        }))
        .wait()
    }
}
