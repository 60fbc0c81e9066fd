//! What playing adds to a download: its place in the order of work, a position and a mark.
//!
//! The position belongs to the content, so copies share it. It is erased with the last of them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, Time};

use crate::entry::{Activity, Entry};
use crate::{Action, Download, DownloadState, Downloads, RequestError};

/// How far the user has listened. It has no time of day, which a seized machine would show.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Playback {
    /// Where playing continues, in seconds.
    pub position_s: u32,
    /// The playing time in seconds, or 0 if it is unknown.
    pub duration_s: u32,
    /// Whether the recording has been played to its end, or the user has marked it so.
    pub is_played: bool,
    /// Higher for a position that was saved later.
    pub serial: u64,
}

#[derive(Default)]
pub(crate) struct Playbacks {
    by_hash: BTreeMap<ContentHash, Playback>,
    /// The keys of `by_hash` of which an entry has changed since they were last checked.
    stale_hashes: BTreeSet<ContentHash>,
    unstored_hashes: BTreeSet<ContentHash>,
    /// Those that the last [`Self::take_changes`] has returned.
    taken_hashes: BTreeSet<ContentHash>,
}

impl Playbacks {
    pub(crate) fn restore(by_hash: BTreeMap<ContentHash, Playback>) -> Self {
        Self { stale_hashes: by_hash.keys().copied().collect(), by_hash, ..Self::default() }
    }

    pub(crate) fn get(&self, hash: ContentHash) -> Option<Playback> {
        self.by_hash.get(&hash).copied()
    }

    pub(crate) fn mark_stale(&mut self, hash: ContentHash) {
        if self.by_hash.contains_key(&hash) {
            self.stale_hashes.insert(hash);
        }
    }

    pub(crate) fn take_changes(&mut self) -> Vec<(ContentHash, Option<Playback>)> {
        self.taken_hashes = std::mem::take(&mut self.unstored_hashes);
        self.taken_hashes.iter().map(|&hash| (hash, self.get(hash))).collect()
    }

    pub(crate) fn handle_store_failure(&mut self) {
        self.unstored_hashes.append(&mut self.taken_hashes);
    }
}

impl Downloads {
    /// Runs an unfinished entry for the file `hash`, and returns its ID. A running one is preferred.
    pub fn resume_for_playback(
        &mut self,
        now: Time,
        hash: ContentHash,
    ) -> Result<Option<u64>, RequestError> {
        let entries = self.entries.iter_by_hash(hash).filter(|entry| entry.needs_content());
        let entry = entries.min_by_key(|entry| entry.state != DownloadState::Running);
        let id = entry.map(|entry| entry.id);
        self.resume_requests(now, id.as_slice())?;
        Ok(id)
    }

    /// Starts a member with `hash` that waits for earlier members, since a stream reads it.
    pub fn expedite_member(&mut self, now: Time, hash: ContentHash) {
        let is_ready = |entry: &Entry| {
            entry.activity.is_deferred
                && entry.needs_content()
                && entry.get_membership().is_some_and(|own| self.can_start_members(own.id))
        };
        if let Some(&id) = self.entries.list_ids(hash, is_ready).first() {
            self.entries.update(id, |member| member.activity = Activity::default());
            self.advance_transfer(now, hash);
            self.refresh_collections(now);
        }
    }

    /// Sets the playback of the downloads of `hash`, or erases it if it has no position and no mark.
    ///
    /// Returns `false`, and stores nothing, if `hash` has no download.
    pub fn set_playback(&mut self, hash: ContentHash, playback: Playback) -> bool {
        if self.find_playable_entry(hash).is_none() {
            return false;
        }
        self.claim_prefetched(hash);
        let last_serial = self.entries.playbacks.by_hash.values().map(|own| own.serial).max();
        let playback = Playback { serial: last_serial.unwrap_or(0) + 1, ..playback };
        let is_kept = playback.position_s > 0 || playback.is_played;
        self.store_playback(hash, is_kept.then_some(playback));
        true
    }

    /// Returns a download of the file `hash` that has its content or is fetching it.
    pub fn find_playable_download(&self, hash: ContentHash) -> Option<Download> {
        self.find_playable_entry(hash).map(|entry| self.describe_entry(entry))
    }

    /// Returns up to `max_count` downloads that have a position, the most recently played first.
    pub fn list_begun_downloads(&self, max_count: usize) -> Vec<Download> {
        let playbacks = self.entries.playbacks.by_hash.iter();
        let mut begun = Vec::from_iter(playbacks.filter(|(_, playback)| playback.position_s > 0));
        begun.sort_by_key(|(_, playback)| std::cmp::Reverse(playback.serial));
        let downloads =
            begun.into_iter().filter_map(|(&hash, _)| self.find_playable_download(hash));
        downloads.take(max_count).collect()
    }

    /// Erases the playbacks whose last download has been deleted or cancelled, or is gone.
    pub(crate) fn erase_orphaned_playbacks(&mut self) {
        while let Some(hash) = self.entries.playbacks.stale_hashes.pop_first() {
            if self.find_playable_entry(hash).is_none() {
                self.store_playback(hash, None);
            }
        }
    }

    fn store_playback(&mut self, hash: ContentHash, playback: Option<Playback>) {
        let playbacks = &mut self.entries.playbacks;
        match playback {
            Some(playback) => playbacks.by_hash.insert(hash, playback),
            None => playbacks.by_hash.remove(&hash),
        };
        playbacks.unstored_hashes.insert(hash);
        self.actions.push_back(Action::StoreRequests { extra_delay: Duration::ZERO });
    }

    fn find_playable_entry(&self, hash: ContentHash) -> Option<&Entry> {
        let entries = self.entries.iter_by_hash(hash);
        entries
            .filter(|entry| entry.has_file() || entry.needs_content())
            .min_by_key(|entry| (!entry.is_saved(), entry.state != DownloadState::Running))
    }
}
