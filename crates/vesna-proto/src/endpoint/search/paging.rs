//! When a search asks for another page, and when its list is complete.
//!
//! A search goes in *rounds* of one query each. The first is a sample, in which a holder of many
//! matches sends one hit that says so. Each later round excludes the files found so far, and asks
//! for the share of the others that fills a page. Two rounds that bring nothing new end the search,
//! so a lost hit costs a round and not a result. Silence proves nothing: in each of them, the holders
//! that had more must each say that they have no more, and in the second the
//! [`Probes`] must return.
//!
//! One round is no evidence, since a lost query or hit leaves no sign. A sample in which no holder has
//! more counts as the first of the two rounds, and a later check must *confirm* it. A busy network
//! carries that check only if hits are likely to be lost, or if the user asks for it.
//!
//! The list of a directory counts as one file here, under a key of its own.
//!
//! Lost hits must not look like few matches, which would raise the share and so the load. So the
//! share rises only as far as the holders' end hits arrive, and while no holder has said that it has
//! more, a round is only a *check* of the holders of few matches.

use std::collections::BTreeSet;
use std::time::Duration;

use super::holder_count::estimate_holder_count;
use super::pages::PAGE_SPREAD;
use super::probes::Probes;
use super::replies::MAX_SAMPLE_LEN;
use crate::scheduler::MIN_NARROW_HIT_COUNT;
use crate::wire::QueryId;
use crate::wire::hit::HitFlags;
use crate::wire::list::ListId;
use crate::wire::page::{MAX_LISTED_COUNT, PageRequest, compute_false_positive_rate};
use crate::{ContentHash, FileInfo, SearchState, Time};

/// The hits that all holders together send for one page.
const PAGE_LEN: usize = 600;

/// The matches that each holder with more is assumed to have until the first page has arrived.
const ASSUMED_MATCH_COUNT: usize = 300;

/// The files and rounds that a search gets by itself, and again whenever the user asks for more.
const FILE_ALLOWANCE: usize = 1000;
const ROUND_ALLOWANCE: u32 = 9;

/// The rounds for a common query. Its hits are the first to be dropped, which looks like few matches.
const COMMON_ROUND_ALLOWANCE: u32 = 4;

/// Above this many holders with more, a query is broad, unless their hits repeat each other.
const MAX_HOLDER_COUNT: usize = 64;

/// In a busy network, a search pages by itself only through what may be a series: few holders with
/// more, few other files beside theirs, and a short list.
const MAX_SERIES_HOLDER_COUNT: usize = 16;
const MAX_SERIES_SAMPLE_LEN: usize = 48;
const MAX_SERIES_LEN: usize = 400;

/// Above this many hits, a common query is broad. Only a part of its holders answer it.
///
/// One common word is broad with any number, since a full relay may have dropped all other hits.
const MAX_COMMON_HIT_COUNT: usize = 10;

/// The files from which a common query is broad although no holder has more.
const MIN_COMMON_FILE_COUNT: usize = 24;

/// The files of holders with few matches that a page asks for again.
const MAX_REPEATED_COUNT: usize = 24;

/// The holders whose confirmation is enough, if their matches repeat each other.
const MIN_QUORUM: usize = 16;

/// The probability that the rounds that confirm a list have missed a given file.
const MAX_MISS_PROBABILITY: f64 = 0.001;

/// The assumed probability that a round loses a given file but none of its probes and ends. Two
/// rounds reach [`MAX_MISS_PROBABILITY`].
const UNDETECTED_LOSS_PROBABILITY: f64 = 0.03;

/// The rounds in a row without a new file or a confirmation after which a search is incomplete.
const MAX_FAILED_ROUND_COUNT: u32 = 3;

/// A round lasts as long as the first hit took, and this much more, but at least the minimum.
const ROUND_MARGIN: Duration = Duration::from_millis(1500);
const MIN_ROUND_TIME: Duration = Duration::from_millis(3500);

/// The time that the first hit is assumed to take until it has arrived.
const MAX_LATENCY: Duration = Duration::from_secs(8);

/// The time from a sample to the query that confirms it, so that one fault cannot lose the hits of
/// both. It covers the delay of a hit and the link timeout of 5 s, after which a dead friend is replaced.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(6300);

/// The time from the start of a search in which the hits of its second query arrive, if a hit takes 2.7 s.
pub const CONFIRMATION_TIMEOUT: Duration =
    CONFIRMATION_DELAY.saturating_add(PAGE_SPREAD).saturating_add(Duration::from_millis(2700));

#[derive(Default)]
struct Round {
    query_id: QueryId,
    started_at: Time,
    last_hit_at: Time,
    hit_count: usize,
    new_count: usize,
    /// The file tags of the hits whose holders have more matches than they have sent.
    truncated_tags: Vec<u32>,
    /// The number of those hits that name a known file.
    repeated_count: usize,
    /// The holders of many matches that have sent all that the round asked for.
    end_count: usize,
    /// The probes that have not returned.
    pending_probes: BTreeSet<ContentHash>,
    /// Whether lost hits are so likely that a busy network checks a sample too.
    is_unreliable: bool,
    /// Whether a holder of few matches has sent only one, or has sent them as redundant hits.
    has_omission: bool,
    /// Whether the query asks holders of many matches only to say so.
    is_check: bool,
    /// The hits that call the query common.
    common_count: usize,
}

/// Whether a sample without a hit is sent again.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Repetition {
    Pending,
    Sent,
    Skipped,
}

pub(super) struct Paging {
    found_hashes: BTreeSet<ContentHash>,
    /// The files that holders of few matches have sent. A holder of many may have other names for
    /// them, so the first page for all matches does not exclude them.
    sample_hashes: BTreeSet<ContentHash>,
    probes: Probes,
    round: Round,
    /// The finished rounds.
    round_count: u32,
    /// The share of the matches that the round asks for, or `None` for the sample.
    share: Option<f64>,
    latency: Option<Duration>,
    repetition: Repetition,
    /// The most holders of many matches that one round has heard from.
    holder_count: usize,
    /// The estimate of all holders of many matches, with those whose hits were dropped.
    estimated_holder_count: usize,
    /// The probability that the confirmed rounds since the last new file have missed a given one.
    miss_probability: f64,
    failed_round_count: u32,
    max_file_count: usize,
    max_round_count: u32,
    is_single_word: bool,
    /// Whether the user has asked for more.
    is_continued: bool,
    /// Whether a hit was refused since then.
    has_refusal: bool,
}

impl Paging {
    pub(super) fn new(term_count: usize) -> Self {
        Self {
            found_hashes: BTreeSet::new(),
            sample_hashes: BTreeSet::new(),
            probes: Probes::default(),
            round: Round::default(),
            round_count: 0,
            share: None,
            latency: None,
            repetition: Repetition::Pending,
            holder_count: 0,
            estimated_holder_count: 0,
            miss_probability: 1.0,
            failed_round_count: 0,
            max_file_count: FILE_ALLOWANCE,
            max_round_count: ROUND_ALLOWANCE,
            is_single_word: term_count == 1,
            is_continued: false,
            has_refusal: false,
        }
    }

    /// Returns the extension of the round's query, or `None` for the sample.
    pub(super) fn encode_request(&mut self, public_key: &[u8; 32]) -> Option<Box<[u8]>> {
        let share = self.share?;
        // Probes would compete with unknown files for a congested line, so they follow a confirmation.
        // But holders of few matches send no end, and confirm only by probes.
        let needs_probes = self.miss_probability < 1.0 || self.holder_count == 0;
        let mut probes = if share == 1.0 && needs_probes {
            self.probes.select_hashes(self.holder_count)
        } else {
            BTreeSet::new()
        };
        let mut excluded = Vec::from_iter(self.found_hashes.difference(&probes));
        if share == 1.0 && self.holder_count > 0 {
            let sample_hashes = std::mem::take(&mut self.sample_hashes);
            excluded.retain(|hash| !sample_hashes.contains(hash));
        }
        self.round.is_check = self.holder_count == 0;
        let share = (!self.round.is_check).then_some(share);
        let extension = PageRequest::encode(share, public_key, excluded.into_iter());
        let request = PageRequest::decode(&extension, public_key)?;
        probes.retain(|hash| !request.excludes(hash));
        self.round.pending_probes = probes;
        Some(extension)
    }

    /// Records that the round's query has been sent, or sent again.
    pub(super) fn start_round(&mut self, now: Time, query_id: QueryId) {
        // Holders answer a query that is sent again, and must not count twice.
        let Round {
            new_count,
            truncated_tags,
            end_count,
            pending_probes,
            has_omission,
            is_check,
            ..
        } = std::mem::take(&mut self.round);
        self.holder_count = self.holder_count.max(truncated_tags.len() + end_count);
        self.round = Round {
            query_id,
            started_at: now,
            new_count,
            pending_probes,
            has_omission,
            is_check,
            ..Round::default()
        };
    }

    /// Records that hits of the round are likely to be lost, so that a busy network checks a sample too.
    pub(super) fn mark_unreliable(&mut self) {
        self.round.is_unreliable = true;
    }

    /// Returns whether the search has found too much besides its `list_count` lists of directories
    /// to be for a series, and the user has not asked for more.
    pub(super) fn is_beyond_series(&self, list_count: usize) -> bool {
        !self.is_continued && self.found_hashes.len() > list_count + MAX_SERIES_SAMPLE_LEN
    }

    /// Records that the holders of a directory's list answer with it in place of its `files`.
    pub(super) fn record_list(&mut self, id: ListId, files: &[FileInfo]) {
        let Some(key) = files.first().map(|file| id.to_key(file.hash)) else { return };
        files.iter().for_each(|file| self.probes.add_listed_file(file.hash, key));
    }

    /// Records that a hit for `query_id` has named the file `hash`, which stands for the lists that have
    /// it. A holder with copies in two directories answers with either list.
    pub(super) fn record_named_file(&mut self, query_id: QueryId, hash: ContentHash) {
        if query_id == self.round.query_id {
            for key in self.probes.iter_list_keys(hash).chain([hash]) {
                self.round.pending_probes.remove(&key);
            }
        }
    }

    /// Lets the next page ask for `keys` again.
    pub(super) fn clear_requested_keys(&mut self, keys: &[ContentHash]) {
        for key in keys {
            self.found_hashes.remove(key);
        }
    }

    /// Records that the recorded hit for `key` was refused, which ends the search as incomplete.
    pub(super) fn record_refusal(&mut self, key: ContentHash) {
        self.found_hashes.remove(&key);
        self.has_refusal = true;
    }

    pub(super) fn has_found(&self, key: &ContentHash) -> bool {
        self.found_hashes.contains(key)
    }

    /// Returns whether the round is a check, and an earlier hit has named `key`.
    pub(super) fn is_checked_again(&self, key: &ContentHash) -> bool {
        self.round.is_check && self.has_found(key)
    }

    pub(super) fn count_found(&self) -> usize {
        self.found_hashes.len()
    }

    pub(super) fn is_continued(&self) -> bool {
        self.is_continued
    }

    pub(super) fn is_empty(&self) -> bool {
        self.found_hashes.is_empty()
    }

    /// Returns whether the round is the sample.
    pub(super) fn is_sampling(&self) -> bool {
        self.share.is_none()
    }

    /// Returns whether the round is a sample that lacks nothing but its confirmation.
    pub(super) fn is_unconfirmed(&self) -> bool {
        self.is_sampling() && !self.needs_next_round() && !self.round.has_omission
    }

    /// Returns when a sample with hits may be confirmed, and its round ends at the earliest.
    pub(super) fn get_confirmation_time(&self) -> Option<Time> {
        (self.is_unconfirmed() && !self.is_empty())
            .then(|| self.round.started_at + CONFIRMATION_DELAY)
    }

    /// Returns the state of a search whose sample waits for its confirmation.
    pub(super) fn get_waiting_state(&self) -> SearchState {
        if self.is_loss_likely() { SearchState::Paging } else { SearchState::Confirming }
    }

    /// Beyond [`MIN_NARROW_HIT_COUNT`] files, a relay may treat hits as redundant.
    fn is_loss_likely(&self) -> bool {
        self.round.is_unreliable || self.found_hashes.len() >= MIN_NARROW_HIT_COUNT.into()
    }

    /// Returns when a sample without a hit is due to be sent again.
    pub(super) fn get_repeat_time(&self) -> Option<Time> {
        let is_silent = self.share.is_none() && self.latency.is_none();
        (is_silent && self.repetition == Repetition::Pending)
            .then(|| self.round.started_at + CONFIRMATION_DELAY)
    }

    /// Records whether the sample was sent again at its [`Self::get_repeat_time`].
    pub(super) fn record_repetition(&mut self, is_sent: bool) {
        self.repetition = if is_sent { Repetition::Sent } else { Repetition::Skipped };
    }

    /// Records a hit that passes the searcher's virtual hops at `now`.
    pub(super) fn record_hit(
        &mut self,
        now: Time,
        (query_id, file_tag): (QueryId, u32),
        hash: ContentHash,
        flags: HitFlags,
    ) {
        let HitFlags { has_more, is_common, is_end, is_throttled } = flags;
        let is_redundant = is_common && self.is_single_word && self.share.is_none() && !has_more;
        let has_omission = is_throttled || is_redundant;
        let round = &mut self.round;
        if self.latency.is_none() {
            let is_repeated = self.repetition == Repetition::Sent;
            let is_current = query_id == round.query_id;
            // A first hit for the repetition shows that the original query or its hits were lost.
            round.is_unreliable |= is_repeated && is_current;
            let offset =
                if is_repeated && !is_current { CONFIRMATION_DELAY } else { Duration::ZERO };
            self.latency = Some((now - round.started_at + offset).min(MAX_LATENCY));
        }
        let is_new = !self.found_hashes.contains(&hash);
        if self.found_hashes.len() <= MAX_LISTED_COUNT {
            self.found_hashes.insert(hash);
        }
        if has_more || has_omission {
            self.probes.add_holder_file(hash);
        } else if is_new && self.share.is_some() && query_id == round.query_id {
            self.probes.add_page_file(hash);
        } else if self.share.is_none() {
            self.probes.add_sample_hit(hash);
            if self.sample_hashes.len() < MAX_REPEATED_COUNT {
                self.sample_hashes.insert(hash);
            }
        }
        round.has_omission |= has_omission;
        round.last_hit_at = round.last_hit_at.max(now);
        round.hit_count += 1;
        round.new_count += usize::from(is_new);
        round.common_count += usize::from(is_common);
        if query_id == round.query_id {
            round.truncated_tags.extend(has_more.then_some(file_tag));
            round.repeated_count += usize::from(has_more && !is_new);
            round.end_count += usize::from(is_end);
            round.pending_probes.remove(&hash);
        } else {
            // The holder of this late hit may answer the current query too.
            self.holder_count = self.holder_count.max(has_more.into());
        }
    }

    pub(super) fn get_round_end(&self) -> Time {
        let latency = self.latency.unwrap_or(match self.repetition {
            Repetition::Sent => MAX_LATENCY.saturating_sub(CONFIRMATION_DELAY),
            Repetition::Pending | Repetition::Skipped => MAX_LATENCY,
        });
        // The holder of a probe may be slower than that of the first hit.
        let awaits_probe = self.round.is_check && !self.round.pending_probes.is_empty();
        let latency = if awaits_probe { MAX_LATENCY } else { latency };
        let round_time = (latency + ROUND_MARGIN).max(MIN_ROUND_TIME);
        let spread = if self.share.is_some() { PAGE_SPREAD } else { Duration::ZERO };
        (self.round.started_at + round_time + spread).max(self.round.last_hit_at + ROUND_MARGIN)
    }

    /// Ends the round. Unless the search is then complete or incomplete, the next one is due.
    ///
    /// A sample that stays unconfirmed goes on collecting late hits, and may be ended again.
    pub(super) fn end_round(&mut self, is_network_busy: bool) -> SearchState {
        if self.confirm_list() {
            return SearchState::Complete;
        }
        let is_series_required = is_network_busy && !self.is_continued;
        let is_unchecked = is_series_required
            && self.is_sampling()
            && !self.needs_next_round()
            && !self.is_loss_likely();
        if is_unchecked && self.is_unconfirmed() {
            return SearchState::Incomplete;
        }
        let mut next_state = SearchState::Paging;
        if self.is_unconfirmed() {
            self.miss_probability = UNDETECTED_LOSS_PROBABILITY;
            next_state = self.get_waiting_state();
        }
        let round = std::mem::take(&mut self.round);
        let (share, is_broad) = match self.share.filter(|_| !round.is_check) {
            None => self.plan_first_page(round, is_series_required),
            Some(share) => {
                let (share, file_count) = self.plan_next_page(&round, share);
                (share, is_series_required && file_count > MAX_SERIES_LEN as f64)
            }
        };
        self.share = Some(share.min(1.0));
        self.round_count += 1;
        let is_exhausted = self.found_hashes.len() >= self.max_file_count
            || self.round_count >= self.max_round_count
            || self.failed_round_count >= MAX_FAILED_ROUND_COUNT;
        if is_broad || is_exhausted || is_unchecked || self.has_refusal {
            SearchState::Incomplete
        } else {
            next_state
        }
    }

    /// Renews the allowances, and returns whether another page can exclude all that is found.
    pub(super) fn renew_allowances(&mut self) -> bool {
        self.max_file_count = (self.found_hashes.len() + PAGE_LEN / 2).min(MAX_LISTED_COUNT + 1);
        self.max_round_count = self.round_count + ROUND_ALLOWANCE;
        self.failed_round_count = 0;
        self.is_continued = true;
        self.has_refusal = false;
        if self.repetition == Repetition::Skipped {
            self.repetition = Repetition::Pending;
        }
        self.found_hashes.len() <= MAX_LISTED_COUNT
    }

    /// Returns whether the hits of the round so far call for more than a confirmation.
    pub(super) fn needs_next_round(&self) -> bool {
        let Round { new_count, truncated_tags, .. } = &self.round;
        self.has_refusal
            || !truncated_tags.is_empty()
            || match self.share {
                None => self.holder_count > 0,
                Some(_) => *new_count > 0,
            }
    }

    /// Returns the share after a sample or a check, and whether the query is too broad for pages.
    fn plan_first_page(&mut self, mut round: Round, is_series_required: bool) -> (f64, bool) {
        let holder_count = estimate_holder_count(&mut round.truncated_tags).max(self.holder_count);
        self.estimated_holder_count = holder_count;
        let share = PAGE_LEN as f64 / (holder_count.max(1) * ASSUMED_MATCH_COUNT) as f64;
        // Among n random draws from m files, a share of about n / 2m repeats an earlier one.
        let has_more_files_than = |file_count: usize| {
            holder_count * round.truncated_tags.len() > 2 * round.repeated_count * file_count
        };
        let is_common = 2 * round.common_count > round.hit_count;
        let is_broad = if is_common && !round.is_check {
            self.max_round_count = COMMON_ROUND_ALLOWANCE;
            let is_short = holder_count == 0 && round.new_count < MIN_COMMON_FILE_COUNT;
            let hit_count = holder_count.max(round.hit_count);
            self.is_single_word || (hit_count > MAX_COMMON_HIT_COUNT && !is_short)
        } else {
            holder_count > MAX_HOLDER_COUNT && has_more_files_than(FILE_ALLOWANCE)
        };
        let max_sample_len = if holder_count > 0 { MAX_SERIES_SAMPLE_LEN } else { MAX_SERIES_LEN };
        let is_series = self.found_hashes.len() <= max_sample_len
            && (holder_count <= MAX_SERIES_HOLDER_COUNT || !has_more_files_than(MAX_SERIES_LEN));
        (share, is_broad || (is_series_required && !is_series))
    }

    /// Returns the share after a page with `share`, and an estimate of the files that match.
    fn plan_next_page(&self, round: &Round, share: f64) -> (f64, f64) {
        let holder_count = self.estimated_holder_count.max(self.holder_count).max(1);
        let arrived_share = (round.end_count as f64 / holder_count as f64).min(1.0);
        // The more the hits repeat each other, the less is left to find.
        let page_hit_count = (round.hit_count - round.end_count).max(1) as f64;
        let unknown_count = (round.new_count.max(1) as f64).powi(2) / (share * page_hit_count);
        let lossless_share = PAGE_LEN as f64 / unknown_count;
        let known_count = self.found_hashes.len() as f64;
        (
            lossless_share.min(share.max(lossless_share * arrived_share)),
            known_count + (unknown_count - round.new_count as f64).max(0.0),
        )
    }

    /// Adds the round to the evidence that the list is complete, and returns whether that suffices.
    fn confirm_list(&mut self) -> bool {
        let Round { new_count, end_count, has_omission, .. } = self.round;
        let truncated_count = self.round.truncated_tags.len();
        self.holder_count = self.holder_count.max(truncated_count + end_count);
        // The repetition of a sample confirms that it has no hit.
        let Some(share) = self.share else {
            return self.is_unconfirmed() && self.is_empty() && self.repetition == Repetition::Sent;
        };
        let is_for_all = share == 1.0 && truncated_count == 0 && !has_omission;
        // Each of these holders has more files than a sample, so a quorum has some of them twice.
        let quorum = (self.found_hashes.len() / MAX_SAMPLE_LEN + 1).max(MIN_QUORUM);
        let is_answered =
            end_count >= self.holder_count.min(quorum) && self.round.pending_probes.is_empty();
        if new_count > 0 {
            self.miss_probability = 1.0;
            self.failed_round_count = 0;
        } else if is_for_all && is_answered {
            self.miss_probability *= compute_false_positive_rate(self.found_hashes.len())
                .max(UNDETECTED_LOSS_PROBABILITY);
            self.failed_round_count = 0;
            return self.miss_probability <= MAX_MISS_PROBABILITY;
        } else {
            self.failed_round_count += 1;
        }
        false
    }
}

#[cfg(test)]
mod tests;
