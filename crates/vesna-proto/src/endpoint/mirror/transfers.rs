//! A mirror's running copies: ordinary downloads of the lowest weight, which give up by themselves.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Policy;
use crate::endpoint::Context;
use crate::endpoint::transfer::{Downloads, Owner, Source};
use crate::{ContentHash, Time};

const CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// A copy gives up after this time without its first chunk. Another survey will try again.
const START_TIMEOUT: Duration = Duration::from_secs(20);

/// A copy that has chunks searches for new sources after each such time without another.
const RESUME_INTERVAL: Duration = Duration::from_secs(30);

/// It gives up after this time without one, or when it is this far behind [`MIN_RATE`].
const STALL_TIMEOUT: Duration = Duration::from_secs(300);

/// In bytes per second. A source that trickles junk must not keep a mirror's slot.
const MIN_RATE: f64 = 4000.0;

/// A copy with more bytes than this does not yield. From a slow holder, a large file would
/// otherwise start over at every peak.
const MAX_ABANDONED_BYTES: u64 = 64_000_000;

pub(crate) struct Transfers {
    running: BTreeMap<ContentHash, Progress>,
    check_at: Time,
    failed_count: u64,
}

struct Progress {
    started_at: Time,
    verified_bytes: u64,
    advanced_at: Time,
    resume_at: Time,
}

impl Transfers {
    pub(super) fn new() -> Self {
        Self { running: BTreeMap::new(), check_at: Time::ZERO, failed_count: 0 }
    }

    /// Starts the copy of `hash`, unless it is running, and adds `sources` to it.
    pub(super) fn start(
        &mut self,
        context: &mut Context<'_>,
        downloads: &mut Downloads,
        hash: ContentHash,
        sources: Vec<Source>,
    ) {
        let now = context.now;
        let resume_at = now + RESUME_INTERVAL;
        let progress = Progress { started_at: now, verified_bytes: 0, advanced_at: now, resume_at };
        self.running.entry(hash).or_insert(progress);
        downloads.start(context, (Owner::Mirror, hash), None);
        sources.into_iter().for_each(|source| downloads.add_source(source));
    }

    /// Cancels the copy of `hash` unless it has advanced far, and returns whether it did.
    pub(super) fn try_abandon(
        &mut self,
        context: &mut Context<'_>,
        downloads: &mut Downloads,
        hash: ContentHash,
    ) -> bool {
        let is_cheap =
            self.running.get(&hash).is_some_and(|it| it.verified_bytes <= MAX_ABANDONED_BYTES);
        if is_cheap {
            self.cancel(context, downloads, hash);
        }
        is_cheap
    }

    pub(super) fn cancel_all(&mut self, context: &mut Context<'_>, downloads: &mut Downloads) {
        while let Some((&hash, _)) = self.running.first_key_value() {
            self.cancel(context, downloads, hash);
        }
    }

    /// Runs the downloads, commits those that are complete, and ends those that have stalled.
    pub(super) fn handle_timeout(
        &mut self,
        context: &mut Context<'_>,
        downloads: &mut Downloads,
        policy: Option<&mut Policy<Source>>,
    ) {
        let Some(policy) = policy else { return };
        for hash in downloads.take_verified_copies() {
            self.running.remove(&hash);
            if let Some(file) = policy.finish_copy((&hash).into()) {
                context.storage.mirror().commit_copy(file);
            }
        }
        let now = context.now;
        if now < self.check_at {
            return;
        }
        self.check_at = now + CHECK_INTERVAL;
        let mut stalled = Vec::new();
        for (hash, progress) in &mut self.running {
            progress.update(
                now,
                downloads.get_status((Owner::Mirror, *hash)).map_or(0, |it| it.verified_bytes),
            );
            if progress.has_stalled(now) {
                stalled.push(*hash);
            } else if now >= progress.resume_at {
                progress.resume_at = now + RESUME_INTERVAL;
                policy.request_sources(now, hash.into());
            }
        }
        for hash in stalled {
            self.failed_count += 1;
            policy.finish_copy((&hash).into());
            self.cancel(context, downloads, hash);
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<Time> {
        (!self.running.is_empty()).then_some(self.check_at)
    }

    pub(super) fn count_running(&self) -> usize {
        self.running.len()
    }

    pub(super) fn failed_count(&self) -> u64 {
        self.failed_count
    }

    fn cancel(&mut self, context: &mut Context<'_>, downloads: &mut Downloads, hash: ContentHash) {
        self.running.remove(&hash);
        downloads.stop(context, (Owner::Mirror, hash));
        context.storage.mirror().delete_copy((&hash).into());
    }
}

impl Progress {
    fn update(&mut self, now: Time, verified_bytes: u64) {
        if verified_bytes > self.verified_bytes {
            (self.verified_bytes, self.advanced_at) = (verified_bytes, now);
            self.resume_at = now + RESUME_INTERVAL;
        }
    }

    fn has_stalled(&self, now: Time) -> bool {
        let timeout = if self.verified_bytes == 0 { START_TIMEOUT } else { STALL_TIMEOUT };
        let earned_time = Duration::from_secs_f64(self.verified_bytes as f64 / MIN_RATE);
        now - self.advanced_at.min(self.started_at + earned_time) >= timeout
    }
}
