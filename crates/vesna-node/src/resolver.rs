//! Resolves stable links to their newest valid editions, through ordinary searches.
//!
//! A resolution goes in rounds. Each floods the searches that the known statements call for, and
//! another follows if it has found a redirect. A round has a fixed duration: if the first hit ended
//! it, a neighbour could win with a replayed edition, and learn its distance from the next query.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use vesna_proto::{ContentHash, FileInfo, LinkId, Protocol, SearchId, SearchState, Time};
use vesna_store::{Announcement, Resolution, StableLink, Store};

/// A newer edition or a revocation whose first hit is lost arrives only for the second query.
const ROUND_DURATION: Duration = vesna_proto::CONFIRMATION_TIMEOUT;

/// One for each key of the longest chain.
const MAX_ROUND_COUNT: usize = 4;

/// How long a result spares the download of its edition another lookup: as long as its routes last.
const RESULT_LIFETIME: Duration = Duration::from_secs(10 * 60);

/// How long after a result the loss of its entry may still be due to a cut during its round. A dead
/// link shows after 5 s.
const ENTRY_LOSS_DELAY: Duration = Duration::from_secs(6);

/// Identifies a resolution until its result is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ResolutionId(u64);

/// The result of a resolution.
#[derive(Clone, Debug)]
pub struct Resolved {
    /// What was known before, and what the searches have added.
    pub resolution: Resolution,
    /// Whether a holder has answered with the resolution's edition.
    pub is_offered: bool,
    /// Whether every search was sent, and had one entry online for a whole round. If not, the
    /// lookup has failed, and a revocation may be missing.
    pub is_online: bool,
}

#[derive(Default)]
pub(crate) struct Resolver {
    running: BTreeMap<ResolutionId, Task>,
    finished: BTreeMap<ResolutionId, Resolved>,
    /// With their expiry times, oldest first.
    recent: VecDeque<(Time, Resolution)>,
    started_count: u64,
    /// The active entry at the last poll.
    entry: Option<LinkId>,
}

struct Task {
    resolved: Resolved,
    scope: LookupScope,
    searches: Vec<Search>,
    round_count: usize,
    round_end: Time,
    /// The active entry when the task was last polled.
    entry: Option<LinkId>,
    /// Whether `entry` has changed during this round.
    is_interrupted: bool,
    /// Whether the searches went to an entry that has since gone offline.
    has_lost_entry: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum LookupScope {
    Full,
    /// One flood for a newer edition. It may miss a revocation, so it is never [`Resolved::is_online`].
    Probe,
    /// See [`crate::Handle::restrict_to_network`].
    NetworkOnly,
    /// Only revocations and redirects. The result is not kept, since it shows what was searched for.
    Statements,
}

struct Search {
    id: SearchId,
    text: String,
    /// Whether a holder has more editions than one answer carries.
    is_paging: bool,
}

impl Resolver {
    /// Starts to look for what outranks `previous`. The caller must take the result.
    pub(crate) fn start(
        &mut self,
        protocol: &mut Protocol<Store>,
        now: Time,
        previous: Resolution,
    ) -> ResolutionId {
        self.start_task(protocol, now, previous, LookupScope::Full)
    }

    pub(crate) fn start_task(
        &mut self,
        protocol: &mut Protocol<Store>,
        now: Time,
        previous: Resolution,
        scope: LookupScope,
    ) -> ResolutionId {
        let resolved = Resolved { resolution: previous, is_offered: false, is_online: false };
        let mut task = Task {
            resolved,
            scope,
            searches: Vec::new(),
            round_count: 0,
            round_end: now,
            entry: protocol.get_active_entry(),
            is_interrupted: false,
            has_lost_entry: false,
        };
        // This node's own editions are not searchable while a custodian serves them.
        let link = task.resolved.resolution.link.clone();
        let known = match scope {
            LookupScope::NetworkOnly => protocol.storage().library().get_listener_resolution(link),
            _ => protocol.storage().library().get_resolution(link),
        };
        task.resolved.resolution.merge(known.iter_announcements());
        task.try_start_round(protocol, now);
        self.started_count += 1;
        self.running.insert(ResolutionId(self.started_count), task);
        ResolutionId(self.started_count)
    }

    /// Returns the result of `id`, once, when it has finished.
    pub(crate) fn take_result(&mut self, id: ResolutionId) -> Option<Resolved> {
        self.finished.remove(&id)
    }

    pub(crate) fn has_result(&self, id: ResolutionId) -> bool {
        self.finished.contains_key(&id)
    }

    /// Stops `id`, and drops its result.
    pub(crate) fn cancel_task(&mut self, protocol: &mut Protocol<Store>, id: ResolutionId) {
        let searches = self.running.remove(&id).into_iter().flat_map(|task| task.searches);
        searches.for_each(|search| protocol.stop_search(search.id));
        self.finished.remove(&id);
    }

    /// Returns the latest recent result whose edition has `hash` and `link`. Any key can announce
    /// another's hash.
    pub(crate) fn find_recent(&self, hash: &ContentHash, link: &StableLink) -> Option<&Resolution> {
        let is_match =
            |found: &Announcement| found.hash == *hash && found.to_stable_link() == *link;
        let mut results = self.recent.iter().map(|(_, resolution)| resolution);
        results.rfind(|result| result.edition.as_ref().is_some_and(is_match))
    }

    /// Returns the latest recent lookup of `link` that has found the edition `hash`.
    pub(crate) fn find_recent_lookup(&self, hash: ContentHash, link: &str) -> Option<&Resolution> {
        self.recent.iter().map(|(_, resolution)| resolution).rfind(|result| {
            result.edition.as_ref().is_some_and(|found| found.hash == hash)
                && result.link.to_string() == link
        })
    }

    pub(crate) fn handle_search_result(&mut self, id: SearchId, file: &FileInfo) {
        let has_search = |task: &&mut Task| task.searches.iter().any(|search| search.id == id);
        if let Some(Task { resolved, .. }) = self.running.values_mut().find(has_search)
            && let Some(announcement) = Announcement::from_file(file)
        {
            let previous_edition = resolved.resolution.edition.clone();
            resolved.resolution.merge([&announcement]);
            let edition = &resolved.resolution.edition;
            resolved.is_offered = (resolved.is_offered && *edition == previous_edition)
                || *edition == Some(announcement);
        }
    }

    pub(crate) fn handle_search_progress(&mut self, id: SearchId, state: SearchState) {
        let mut searches = self.running.values_mut().flat_map(|task| &mut task.searches);
        if let Some(search) = searches.find(|search| search.id == id) {
            search.is_paging = state == SearchState::Paging;
        }
    }

    fn set_entry(&mut self, now: Time, entry: Option<LinkId>) {
        if std::mem::replace(&mut self.entry, entry) != entry {
            self.recent
                .retain(|&(expiry_time, _)| expiry_time + ENTRY_LOSS_DELAY < now + RESULT_LIFETIME);
        }
        self.running.values_mut().for_each(|task| task.set_entry(entry));
    }

    pub(crate) fn handle_timeout(&mut self, protocol: &mut Protocol<Store>, now: Time) {
        self.set_entry(now, protocol.get_active_entry());
        let is_finished =
            |_: &_, task: &mut Task| task.round_end <= now && !task.try_start_round(protocol, now);
        for (id, task) in Vec::from_iter(self.running.extract_if(.., is_finished)) {
            task.searches.iter().for_each(|search| protocol.stop_search(search.id));
            if task.resolved.is_online && task.scope != LookupScope::Statements {
                self.recent.push_back((now + RESULT_LIFETIME, task.resolved.resolution.clone()));
            }
            self.finished.insert(id, task.resolved);
        }
        while self.recent.pop_front_if(|(expiry_time, _)| *expiry_time <= now).is_some() {}
    }

    pub(crate) fn poll_timeout(&self) -> Option<Time> {
        let expiry_time = self.recent.front().map(|&(time, _)| time);
        self.running.values().map(|task| task.round_end).chain(expiry_time).min()
    }
}

impl Task {
    fn set_entry(&mut self, entry: Option<LinkId>) {
        if entry != self.entry {
            self.has_lost_entry |= self.entry.is_some();
            self.entry = entry;
            self.is_interrupted = true;
        }
    }

    /// Starts another round if there is a search to send or to wait for, and returns whether it did.
    fn try_start_round(&mut self, protocol: &mut Protocol<Store>, now: Time) -> bool {
        let mut texts = self.resolved.resolution.list_search_texts();
        if self.scope == LookupScope::Probe {
            texts = Vec::from_iter(texts.pop());
        } else if self.scope == LookupScope::Statements {
            // The last text is that of the editions, unless a key is revoked.
            texts.pop_if(|_| self.resolved.resolution.find_revoked_key().is_none());
        }
        let is_unsent =
            |searches: &[Search], text: &String| searches.iter().all(|search| search.text != *text);
        // A change of the entry adds a round: a new one has had less than that, and a lost one may return.
        let was_interrupted = std::mem::take(&mut self.is_interrupted);
        let has_come_online = was_interrupted && self.entry.is_some();
        self.resolved.is_online = self.entry.is_some()
            && self.scope != LookupScope::Probe
            && !has_come_online
            && !texts.iter().any(|text| is_unsent(&self.searches, text));
        if self.round_count == MAX_ROUND_COUNT {
            return false;
        }
        if has_come_online && std::mem::take(&mut self.has_lost_entry) {
            self.searches.drain(..).for_each(|search| protocol.stop_search(search.id));
        }
        let search_count = self.searches.len();
        texts.retain(|text| is_unsent(&self.searches, text));
        for text in texts {
            let is_network_only = self.scope == LookupScope::NetworkOnly;
            if let Ok(id) = protocol.start_scoped_search(now, &text, is_network_only) {
                self.searches.push(Search { id, text, is_paging: false });
            }
        }
        self.round_count += 1;
        self.round_end = now + ROUND_DURATION;
        was_interrupted
            || self.searches.len() > search_count
            || self.searches.iter().any(|search| search.is_paging)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn result_is_not_reused_if_its_entry_is_lost_just_after_it() {
        for (age_s, expected_count) in [(4, 0), (60, 1)] {
            let key = vesna_store::SigningKey::from_seed(&[1; 32]).public_key();
            let resolution = Resolution::new(StableLink { key, title: "News".into() });
            let recent = [(Time::ZERO + RESULT_LIFETIME, resolution)].into();
            let mut resolver = Resolver {
                recent,
                entry: Some(LinkId::from_bytes([1; LinkId::LEN])),
                ..Resolver::default()
            };
            resolver.set_entry(Time::ZERO + Duration::from_secs(age_s), None);
            assert_eq!(resolver.recent.len(), expected_count);
        }
    }
}
