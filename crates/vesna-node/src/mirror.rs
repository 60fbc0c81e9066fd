//! Follows the link of the mirror's catalog, and reports the mirror's status. The protocol runs the
//! mirror, and the store holds its copies.

mod import;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use vesna_proto::Time;
use vesna_proto::mirror::{MirrorProgress, Publication};
use vesna_store::{Announcement, CatalogSample, EditionKind, Resolution, StableLink};

pub(crate) use self::import::Import;
pub use self::import::{ImportProblem, ImportState, ImportStatus};
use crate::context::{Context, get_unix_time};
use crate::documents::Document;
use crate::resolver::ResolutionId;

/// The bounds of the mean time between two polls of the link.
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_hours(6);

/// The greatest mean for a mirror that would take the catalog's next priority file.
const MAX_WATCH_INTERVAL: Duration = Duration::from_mins(4);

const MAX_FIRST_POLL_DELAY: Duration = Duration::from_hours(1);

/// The interval is at least the time since the last change or the start, divided by this.
const UNCHANGED_TIME_DIVISOR: u32 = 8;

/// The state of a node's mirror. It names no file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorStatus {
    /// The space that the user has agreed to, in bytes. Zero if the mirror is off.
    pub quota_bytes: u64,
    /// The part of the quota that deposits and the disk leave for the catalog, in bytes.
    pub capacity_bytes: u64,
    /// The space that the copies take, in bytes.
    pub used_bytes: u64,
    /// Whether the disk has too little free space for any further copy of a file.
    #[serde(default)]
    pub is_disk_full: bool,
    /// Whether the stored copies are still being loaded. The space and the counts are then zero.
    pub is_loading: bool,
    /// Why they cannot be loaded, in English.
    pub load_failure: Option<String>,
    /// Why they are not offered until the disk takes writes again, in English.
    pub write_failure: Option<String>,
    /// Whether the catalog's copies are not offered, because the node has a custodian.
    pub has_custodian: bool,
    /// The catalog that the user has chosen.
    pub catalog: Option<FollowedCatalog>,
    /// The numbers of copies.
    #[serde(flatten)]
    pub progress: MirrorProgress,
}

/// What a mirror knows of its catalog's link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowedCatalog {
    /// The link.
    pub link: StableLink,
    /// Its title. Untrusted text.
    pub title: String,
    /// The number of files that the newest edition lists, if one has been found.
    pub file_count: Option<u32>,
    /// When this node learned of that edition, in seconds since 1970.
    pub updated_at_unix_s: u64,
    /// Whether a key of the link is revoked, so that nothing is copied or removed.
    pub is_revoked: bool,
}

/// The stored choice of a catalog.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Subscription {
    resolution: Resolution,
    updated_at_unix_s: u64,
    /// When the user chose the link, by which a restore finds the later choice. Release 0.3.0 stored none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    followed_at_unix_s: Option<u64>,
    /// Whether the user chose it while the mirror was off, and has set no quota since. `None` in
    /// a document of release fb2d487, until the first quota is applied.
    #[serde(default)]
    is_awaiting_quota: Option<bool>,
}

pub(crate) struct Mirror {
    subscription: Option<Subscription>,
    running_poll: Option<ResolutionId>,
    /// `None` until an entry has reported the network's load.
    timer: Option<PollTimer>,
    changed_at: Time,
    /// The last import since the start.
    pub(crate) import: Option<Arc<Import>>,
    /// The files of the protocol's survey.
    pub(crate) sample: Option<Arc<CatalogSample>>,
}

/// The wait for the next poll.
struct PollTimer {
    started_at: Time,
    min_interval: Duration,
    max_interval: Duration,
    random_factor: f64,
}

impl PollTimer {
    /// The interval grows with the square of the network's queries, which include the polls. So a
    /// few mirrors see a new edition within a minute, and thousands cost a few floods a second.
    /// `query_rate` is the current one, so that a burst delays the poll only while it lasts.
    fn compute_deadline(&self, query_rate: f64, is_watching: bool) -> Time {
        let interval = MIN_POLL_INTERVAL.mul_f64((1.0 + query_rate).powi(2));
        let interval = interval.max(self.min_interval).min(self.max_interval);
        let interval = if is_watching { interval.min(MAX_WATCH_INTERVAL) } else { interval };
        self.started_at + interval.mul_f64(self.random_factor)
    }
}

impl Mirror {
    pub(crate) fn new(context: &mut Context, subscription: Option<Subscription>) -> Self {
        let mirror = Self {
            subscription,
            running_poll: None,
            timer: None,
            changed_at: context.time,
            import: None,
            sample: None,
        };
        mirror.apply_subscription(context);
        mirror
    }

    pub(crate) fn to_document(&self) -> Option<Subscription> {
        self.subscription.clone()
    }

    /// Sets the quota. Turning the mirror off, also between two runs, erases the choice of a catalog too.
    pub(crate) fn set_quota(&mut self, context: &mut Context, quota_bytes: u64) {
        if let Some(Subscription { is_awaiting_quota, .. }) = &mut self.subscription {
            let was_off = is_awaiting_quota
                .unwrap_or_else(|| !vesna_store::has_mirror(context.documents.directory.path()));
            let is_off = quota_bytes == 0;
            if is_off && !was_off {
                self.subscription = None;
                self.apply_subscription(context);
                context.save_later(Document::Mirror);
            } else if is_awaiting_quota.replace(is_off) != Some(is_off) {
                context.save_later(Document::Mirror);
            }
        }
        context.protocol.storage_mut().set_mirror_quota(quota_bytes);
    }

    /// Follows the link of `resolution`. What was known about the same link stays in force.
    pub(crate) fn follow_link(&mut self, context: &mut Context, mut resolution: Resolution) {
        if let Some(known) = self.find_resolution(&resolution.link) {
            let found = std::mem::replace(&mut resolution, known.clone());
            resolution.merge(found.iter_announcements());
        }
        if self.find_resolution(&resolution.link) != Some(&resolution) {
            // A new edition of the same link is no choice.
            let known =
                self.subscription.as_ref().filter(|it| it.resolution.link == resolution.link);
            let followed_at_unix_s =
                known.map_or(Some(get_unix_time()), |it| it.followed_at_unix_s);
            self.subscription = Some(Subscription {
                resolution,
                updated_at_unix_s: get_unix_time(),
                followed_at_unix_s,
                is_awaiting_quota: Some(context.protocol.storage().mirror_quota() == 0),
            });
            self.changed_at = context.time;
            self.apply_subscription(context);
            context.save_later(Document::Mirror);
        }
        self.start_timer(context, MAX_POLL_INTERVAL, 0.5..1.5);
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        // The first poll is early enough for a short session, and too late to show who has started.
        if self.timer.is_none() && context.protocol.get_active_entry().is_some() {
            self.start_timer(context, MAX_FIRST_POLL_DELAY, 0.0..1.0);
        }
        if let Some(resolved) = self.running_poll.and_then(|id| context.resolver.take_result(id)) {
            self.running_poll = None;
            if self.find_resolution(&resolved.resolution.link).is_some() {
                self.follow_link(context, resolved.resolution);
            }
        }
        if self.poll_timeout(context).is_some_and(|poll_at| poll_at <= context.time)
            && let Some(Subscription { resolution, .. }) = self.subscription.clone()
        {
            self.running_poll =
                Some(context.resolver.start(&mut context.protocol, context.time, resolution));
        }
    }

    pub(crate) fn poll_timeout(&self, Context { protocol, .. }: &Context) -> Option<Time> {
        let can_poll =
            protocol.storage().mirror_quota() > 0 && protocol.get_active_entry().is_some();
        let query_rate = protocol.get_network_query_rate();
        let is_watching =
            protocol.mirror_policy().is_some_and(|policy| policy.is_watching(query_rate));
        (self.timer.as_ref())
            .filter(|_| can_poll && self.subscription.is_some() && self.running_poll.is_none())
            .map(|timer| timer.compute_deadline(query_rate, is_watching))
    }

    pub(crate) fn get_status(&self, context: &Context) -> MirrorStatus {
        let (store, policy) = (context.protocol.storage(), context.protocol.mirror_policy());
        let space = store.mirror_storage().get_space().unwrap_or_default();
        let describe_catalog =
            |Subscription { resolution, updated_at_unix_s, .. }: &Subscription| FollowedCatalog {
                link: resolution.link.clone(),
                title: resolution.link.title.clone(),
                file_count: find_catalog(resolution).map(|edition| edition.totals.file_count),
                updated_at_unix_s: *updated_at_unix_s,
                is_revoked: resolution.find_revoked_key().is_some(),
            };
        MirrorStatus {
            quota_bytes: store.mirror_quota(),
            capacity_bytes: space.capacity_bytes,
            used_bytes: space.used_bytes,
            is_disk_full: space.is_disk_full(),
            is_loading: store.mirror_quota() > 0 && policy.is_none(),
            load_failure: store.get_mirror_load_failure(),
            write_failure: store.get_mirror_write_failure(),
            has_custodian: store.has_custodian(),
            catalog: self.subscription.as_ref().map(describe_catalog),
            progress: policy
                .map(|policy| policy.get_progress(store.mirror_storage()))
                .unwrap_or_default(),
        }
    }

    /// Returns whether a valid link is followed whose catalog has not been found.
    pub(crate) fn is_awaiting_catalog(&self) -> bool {
        self.subscription.as_ref().is_some_and(|Subscription { resolution, .. }| {
            find_catalog(resolution).is_none() && resolution.find_revoked_key().is_none()
        })
    }

    pub(crate) fn has_catalog(&self) -> bool {
        self.subscription.as_ref().is_some_and(|it| find_catalog(&it.resolution).is_some())
    }

    pub(crate) fn find_resolution(&self, link: &StableLink) -> Option<&Resolution> {
        Some(&self.subscription.as_ref()?.resolution).filter(|resolution| resolution.link == *link)
    }

    fn apply_subscription(&self, context: &mut Context) {
        let publication =
            self.subscription.as_ref().map(|Subscription { resolution, .. }| Publication {
                edition: find_catalog(resolution).map(Announcement::to_file_info),
                statements: resolution.statements.iter().map(Announcement::to_file_info).collect(),
                is_revoked: resolution.find_revoked_key().is_some(),
            });
        context.protocol.set_mirror_publication(publication.unwrap_or_default());
    }

    fn start_timer(&mut self, context: &mut Context, max_interval: Duration, factors: Range<f64>) {
        self.timer = Some(PollTimer {
            started_at: context.time,
            min_interval: (context.time - self.changed_at) / UNCHANGED_TIME_DIVISOR,
            max_interval,
            random_factor: context.rng.random_range(factors),
        });
    }
}

/// Returns the newest edition of `resolution`, if that is a catalog.
pub(crate) fn find_catalog(resolution: &Resolution) -> Option<&Announcement> {
    resolution.edition.as_ref().filter(|edition| edition.kind == EditionKind::Catalog)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn watching_mirror_polls_every_4_minutes_at_the_peak_and_others_every_6_hours() {
        let timer = PollTimer {
            started_at: Time::ZERO,
            min_interval: Duration::from_hours(3),
            max_interval: MAX_POLL_INTERVAL,
            random_factor: 1.0,
        };
        let delays = [true, false].map(|it| timer.compute_deadline(400.0, it) - Time::ZERO);
        assert_eq!(delays, [Duration::from_mins(4), Duration::from_hours(6)]);
    }
}
