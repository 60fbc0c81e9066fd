//! Keeps the stable link of a request until its collection arrives. The publisher may replace the
//! edition before that, and then no longer offers it.

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, Time};

use crate::{DownloadState, Downloads};

/// What to request if a newer edition has replaced that of a request.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EditionFallback {
    /// The stable link.
    pub link: String,
    /// The files to fetch from the newer edition.
    pub selection: FallbackSelection,
}

/// See [`EditionFallback::selection`].
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FallbackSelection {
    /// That of the request, which was made for the stable link.
    Unchanged,
    /// These contents, or else all files. The user has chosen them from the replaced edition.
    Hashes(Option<Vec<ContentHash>>),
}

impl Downloads {
    /// Stores `fallback` with the request `id` and returns true, if it waits for its collection and
    /// does not have that fallback yet.
    pub fn add_fallback(&mut self, id: u64, fallback: EditionFallback) -> bool {
        let is_added = self.requests.update(id, |request| {
            let is_new = request.is_renamable() && !request.fallbacks.contains(&fallback);
            request.fallbacks.extend(is_new.then_some(fallback));
            is_new
        });
        is_added == Some(true)
    }

    /// Returns each stored fallback with the ID of its request.
    pub fn list_fallbacks(&self) -> Vec<(u64, EditionFallback)> {
        (self.requests.iter_top_level())
            .flat_map(|request| request.fallbacks.iter().map(|found| (request.id, found.clone())))
            .collect()
    }

    /// Makes `id` a request for `hash`, if it is running and its collection has not arrived.
    pub fn replace_hash(&mut self, now: Time, id: u64, hash: ContentHash) {
        let request = self.requests.get(id).filter(|request| {
            // The paths that the user has chosen from the replaced edition may now have other content.
            let keeps_selection = (request.fallbacks.iter())
                .all(|fallback| fallback.selection == FallbackSelection::Unchanged);
            keeps_selection
                && request.is_active()
                && request.is_renamable()
                && !self.is_storage_busy(request.hash)
        });
        let Some(old_hash) = request.map(|request| request.hash).filter(|&old| old != hash) else {
            return;
        };
        self.requests.update(id, |request| {
            (request.hash, request.label.size, request.verified_bytes) = (hash, None, 0);
        });
        self.advance_transfer(now, old_hash);
        self.change_state(now, id, DownloadState::Running);
    }
}
