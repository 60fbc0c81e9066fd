//! What playing adds to a download: its place in the order of work, a position and a mark.
//!
//! The position belongs to the content, so copies share it. It is erased with the last of them.

use std::time::Duration;

use vesna_proto::{ContentHash, Time};

use crate::download::Playback;
use crate::entry::{Activity, DownloadEntry};
use crate::{Action, Download, DownloadState, Downloads, RequestError};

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
    pub fn prioritize_member(&mut self, now: Time, hash: ContentHash) {
        let is_ready = |entry: &DownloadEntry| {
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
    ///
    /// A listed collection that has lost all of its files may have been moved, and the user may locate it.
    /// So it keeps the playbacks of the files that it lists, except those that the user has deleted.
    pub(super) fn erase_orphaned_playbacks(&mut self) {
        let mut hashes = std::mem::take(&mut self.entries.playbacks.stale_hashes);
        hashes.retain(|&hash| self.find_playable_entry(hash).is_none());
        if hashes.is_empty() {
            return;
        }
        let mut retained = Vec::new();
        for (entry, collection) in self.iter_collections() {
            if collection.is_cleared
                || self.entries.iter_members(entry.id).any(DownloadEntry::has_file)
            {
                continue;
            }
            for (index, file) in collection.listing.files.iter().enumerate() {
                if !collection.declined.contains(&index) && hashes.remove(&file.hash) {
                    retained.push((entry.id, file.hash));
                }
            }
        }
        for (id, hash) in retained {
            self.entries.playbacks.retained_hashes.entry(id).or_default().insert(hash);
        }
        hashes.into_iter().for_each(|hash| self.store_playback(hash, None));
    }

    /// Erases the playback of `hash` if the deleted download was its last, even if a collection lists it.
    pub(super) fn erase_deleted_playback(&mut self, hash: ContentHash) {
        if self.entries.playbacks.get(hash).is_some() && self.find_playable_entry(hash).is_none() {
            self.store_playback(hash, None);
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

    fn find_playable_entry(&self, hash: ContentHash) -> Option<&DownloadEntry> {
        let entries = self.entries.iter_by_hash(hash);
        entries
            .filter(|entry| entry.has_file() || entry.needs_content())
            .min_by_key(|entry| (!entry.is_saved(), entry.state != DownloadState::Running))
    }
}
