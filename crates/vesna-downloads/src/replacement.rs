//! Keeps the stable link of a request until its collection arrives. The publisher may replace the
//! edition before that, and then no longer offers it.

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, Time};

use crate::request::Request;
use crate::{DownloadState, Downloads, NewRequest};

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

/// Orders the results of the lookups of one stable link. A later lookup finds an older edition if
/// the holders of the newer one are offline.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EditionRank {
    /// The stable link that was looked up.
    pub link: String,
    /// The serials of the redirects from the key of `link` on, which take precedence over `serial`.
    pub statement_serials: Vec<u64>,
    /// The serial of the edition.
    pub serial: u64,
}

impl Downloads {
    /// Returns whether `rank` is that of an older edition than the request `id` waits for.
    pub fn is_older_edition(&self, id: u64, rank: &EditionRank) -> bool {
        let stored = self.requests.get(id).and_then(|request| request.edition_rank.as_deref());
        stored.is_some_and(|stored| {
            rank.link == stored.link
                && (&rank.statement_serials, rank.serial)
                    < (&stored.statement_serials, stored.serial)
        })
    }

    /// Stores `rank` as that of the hash of `id`, if that has a fallback to its link and no newer rank.
    pub fn set_edition_rank(&mut self, id: u64, rank: EditionRank) {
        let is_waiting =
            self.requests.get(id).is_some_and(|request| request.has_fallback_link(&rank.link));
        if is_waiting && !self.is_older_edition(id, &rank) {
            self.requests.update(id, |request| request.edition_rank = Some(rank.into()));
        }
    }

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

    /// Makes `id` a request for `hash`, if it is running, only a stable link has asked for it, its
    /// collection has not arrived, and `rank` is not that of an older edition.
    pub fn replace_hash(&mut self, now: Time, id: u64, hash: ContentHash, rank: EditionRank) {
        if self.requests.get(id).is_some_and(|request| self.can_replace_hash(request, hash))
            && !self.is_older_edition(id, &rank)
        {
            self.set_hash(now, id, hash);
            self.set_edition_rank(id, rank);
        }
    }

    /// Returns the requests for `link` that wait for another edition than the unopened collection
    /// `id`, in its destination, and that [`Self::replace_hash`] may change.
    pub fn list_replaceable_ids(&self, id: u64, link: &str) -> Vec<u64> {
        let Some(unopened) = self.requests.get(id).filter(|request| request.is_renamable()) else {
            return Vec::new();
        };
        let waiting = self.requests.iter_top_level().filter(|request| {
            request.output_path == unopened.output_path
                && request.has_fallback_link(link)
                && self.can_replace_hash(request, unopened.hash)
        });
        waiting.map(|request| request.id).collect()
    }

    /// Adds to the unopened collection `id` the selections of the other running requests for its
    /// hash and destination. Each of them is opened as the next edition of `id`, and would then
    /// count the files that `id` has not selected as declined.
    pub(crate) fn merge_duplicate_selections(&mut self, id: u64) {
        let is_waiting = |request: &&Request| request.is_active() && request.is_renamable();
        let Some(request) = self.requests.get(id).filter(is_waiting) else { return };
        let duplicates = (self.requests.iter_by_hash(request.hash).filter(is_waiting))
            .filter(|other| other.id != id && other.output_path == request.output_path);
        let selections = duplicates.flat_map(|other| {
            let other_selection = other.other_selection.as_deref().cloned().map(Some);
            other_selection.into_iter().chain([other.selection.as_deref().cloned()])
        });
        for selection in Vec::from_iter(selections) {
            self.requests.update(id, |request| request.add_selection(selection));
        }
    }

    /// Discards the fallbacks to `link` in the destination of the collection `id`, which has just
    /// been opened. They would undo what the user selects or deletes there from now on.
    /// A running request for the stable link keeps it, since it opens the newest edition anyway.
    pub fn discard_fallbacks(&mut self, id: u64, link: &str) {
        self.requests.update(id, |request| request.edition_rank = None);
        let Some(opened) = self.requests.get(id) else { return };
        let waiting = self.requests.iter_top_level().filter(|request| {
            request.output_path == opened.output_path
                && request.has_fallback_link(link)
                && !(request.is_active() && request.keeps_selection())
        });
        for waiting_id in Vec::from_iter(waiting.map(|request| request.id)) {
            self.requests.update(waiting_id, |request| request.fallbacks.clear());
        }
    }

    /// Returns the request for the stable link of `new` that waits for another edition.
    pub(crate) fn find_replaced_request(&self, new: &NewRequest) -> Option<&Request> {
        let link = new.stable_link.as_ref()?;
        self.requests.iter_top_level().find(|request| {
            request.has_fallback_link(link)
                && request.output_path == new.output_path
                && self.is_replaceable(request)
        })
    }

    /// Sets the link of the [`FallbackSelection::Unchanged`] fallback of `id`, or discards that.
    pub(crate) fn set_stable_link(&mut self, id: u64, link: Option<String>) {
        let selection = FallbackSelection::Unchanged;
        self.requests.update(id, |request| {
            request.fallbacks.retain(|fallback| fallback.selection != selection);
            request.fallbacks.extend(link.map(|link| EditionFallback { link, selection }));
        });
    }

    /// Changes the hash of `id`, which must be replaceable unless it has `hash` already.
    pub(crate) fn set_hash(&mut self, now: Time, id: u64, hash: ContentHash) {
        let Some(request) = self.requests.get(id).filter(|old| old.hash != hash) else { return };
        let (old_hash, state) = (request.hash, request.state);
        self.requests.update(id, |request| {
            (request.hash, request.label.size, request.verified_bytes) = (hash, None, 0);
        });
        self.advance_transfer(now, old_hash);
        if state == DownloadState::Running {
            self.change_state(now, id, state);
        }
    }

    fn can_replace_hash(&self, request: &Request, hash: ContentHash) -> bool {
        request.hash != hash && request.is_active() && self.is_replaceable(request)
    }

    fn is_replaceable(&self, request: &Request) -> bool {
        request.keeps_selection()
            && !request.fallbacks.is_empty()
            && request.removal.is_none()
            && request.is_renamable()
            && !self.is_storage_busy(request.hash)
    }
}

impl Request {
    /// The paths that the user has chosen from a replaced edition may now have other content.
    fn keeps_selection(&self) -> bool {
        self.fallbacks.iter().all(|fallback| fallback.selection == FallbackSelection::Unchanged)
    }

    fn has_fallback_link(&self, link: &str) -> bool {
        self.fallbacks.iter().any(|fallback| fallback.link == link)
    }
}
