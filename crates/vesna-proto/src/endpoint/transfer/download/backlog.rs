//! The user's downloads that wait, without a circuit, while their routes are overloaded.
//!
//! A [deferred](super::deferral) download costs 9 kbit/s, so hundreds of them would fill the line.
//! While there are more than the routes can afford, the node has a *backlog*: deferred downloads
//! close their circuits, and a download opens one or searches only in a turn.
//!
//! No mark shows which downloads share a bottleneck. So the oldest get turns until four are
//! *saturated*, and the others are probed, first those whose hits promise more than such a share,
//! and then the neighbours of one that has found speed.

use std::cmp::Reverse;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;

use super::deferral::{MAX_SLOW_COUNT, Precedence};
use super::selection::RATE_PER_CIRCUIT;
use super::turns::{TURN_DURATION, TurnKind};
use super::{CircuitTable, Download, DownloadKey, Owner};
use crate::endpoint::Context;
use crate::{BreakReason, Time};

/// The downloads that never form a backlog, so that each advances within 30 s, and their number
/// while a stream needs the line.
const MIN_AFFORDABLE_COUNT: f64 = 16.0;
const MIN_AFFORDABLE_COUNT_BESIDE_STREAM: f64 = 8.0;

/// For this long after a stream, the next episode must not meet all others starting at once.
const STREAM_LINGER_TIME: Duration = Duration::from_secs(60);

/// The deferred downloads that take a fifth of one chunk per second.
const AFFORDABLE_COUNT_PER_RATE: f64 = 3.0;

/// The most that one download adds to the capacity, in chunks per second. A faster one probably
/// shares no bottleneck with the slow ones.
const MAX_COUNTED_RATE: f64 = 8.0;

/// The share of the capacity that is remembered for one more second while chunks arrive.
const CAPACITY_RETENTION: f64 = 0.95;

/// A backlog ends at this share of the count at which it begins, or at the least such count.
const END_SHARE: f64 = 0.5;

/// The most starts at a time that successes earn, and the most searches in a second, which is
/// just below the node's budget of locators.
const MAX_START_COUNT: usize = 128;
const MAX_SEARCH_COUNT: usize = 38;

/// The chunks for which the routes earn one search, whose hits then take 1% of the line, and the
/// longest interval that results.
const CHUNKS_PER_SEARCH: f64 = 8.0;
const MAX_SEARCH_INTERVAL: Duration = Duration::from_secs(4);

/// A hit with this multiple of the promising rate is hardly from a full line, and earns a probe.
const AMPLE_RATE_FACTOR: f64 = 4.0;

/// The most doublings of the wait after a turn without a chunk, and after a probe without speed.
const MAX_TURN_BACKOFF_EXPONENT: u8 = 5;
const MAX_PROBE_BACKOFF_EXPONENT: u8 = 3;

/// The interval between the searches of downloads that have searched before, and the least
/// between those of one download.
const REPEATED_SEARCH_INTERVAL: Duration = Duration::from_secs(15);
const MIN_DOWNLOAD_SEARCH_INTERVAL: Duration = Duration::from_secs(45);

/// For this long after the user has started a download, no failed probe delays its own.
const NEW_DOWNLOAD_AGE: Duration = Duration::from_secs(30);

/// Routes that bring neither a chunk nor congestion for this long are not overloaded, but gone.
const LOAD_TIMEOUT: Duration = Duration::from_secs(12);

#[derive(Default)]
pub(crate) struct Backlog {
    state: Option<Windows>,
    /// What the slow downloads have lately received together, in chunks per second.
    capacity: f64,
    /// Until when the line is kept for a stream.
    stream_until: Time,
}

/// How many further turns the outcomes of the last ones have earned.
#[derive(Default)]
struct Windows {
    /// The starts or probes at a time, beyond the least.
    start_count: usize,
    /// The searches in each second, beyond those that the line earns.
    search_count: usize,
    /// The probes in a row that found no speed, and when the last of them ended.
    failed_probe_count: u8,
    probe_failed_at: Time,
    /// The serial of the download that last found speed, until a probe beside it fails.
    fast_serial: Option<u64>,
    searched_at: Time,
    began_at: Time,
}

/// What a download with circuits takes from its routes.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Load {
    /// It has not shown its rate yet.
    Starting,
    /// One more download on its bottleneck could make it slow.
    Saturated,
    Fast,
    /// It is deferred, its requests have timed out, or it retries a broken route.
    Idle,
}

impl Backlog {
    /// Lets a download that has completed within its turn earn a further one, so that short files
    /// fill the line too.
    pub(crate) fn record_completion(&mut self, download: &Download) {
        if let Some(windows) = &mut self.state
            && matches!(download.turn_kind, TurnKind::Start | TurnKind::Probe)
            && !download.was_chunk_queued
        {
            windows.record_success();
            windows.fast_serial = Some(download.serial);
        }
    }

    /// Begins or ends the backlog, given all of the user's `downloads`.
    fn update_state(&mut self, now: Time, downloads: &[&mut Download], is_stream_first: bool) {
        if is_stream_first {
            self.stream_until = now + STREAM_LINGER_TIME;
        }
        let sum_rates = |is_counted: fn(Load) -> bool| -> f64 {
            let counted = downloads.iter().filter(|it| it.get_load(now).is_some_and(is_counted));
            counted.map(|it| it.get_delivered_rate().min(MAX_COUNTED_RATE)).sum()
        };
        let count = |is_counted: &dyn Fn(&Download) -> bool| {
            downloads.iter().filter(|download| is_counted(download)).count() as f64
        };
        let rate = sum_rates(|load| load != Load::Idle);
        if rate > 0.0 {
            self.capacity = rate.max(self.capacity * CAPACITY_RETENTION);
        }
        let demand_count = count(&|it| !it.lacks_route() && it.get_load(now) != Some(Load::Fast));
        let (min_count, count_per_rate) = match now < self.stream_until {
            true => (MIN_AFFORDABLE_COUNT_BESIDE_STREAM, 0.0),
            false => (MIN_AFFORDABLE_COUNT, AFFORDABLE_COUNT_PER_RATE),
        };
        // Only saturated downloads show what the routes of the waiting ones can afford.
        let saturated_rate = sum_rates(|load| load == Load::Saturated);
        let congested_count = count(&|it| it.is_congested(now));
        let is_loaded = congested_count > 0.0
            || downloads
                .iter()
                .filter_map(|it| it.find_chunk_time())
                .any(|at| now - at < LOAD_TIMEOUT);
        if !is_loaded || demand_count <= min_count.max(END_SHARE * count_per_rate * saturated_rate)
        {
            self.state = None;
        } else if self.state.is_none() {
            let is_slow =
                congested_count > MAX_SLOW_COUNT as f64 || count(&|it| it.is_deferred(now)) > 0.0;
            let is_overloaded = congested_count > demand_count / 2.0
                || (is_slow && demand_count > count_per_rate * self.capacity);
            self.state = is_overloaded.then(|| Windows { began_at: now, ..Windows::default() });
        }
    }
}

impl Windows {
    fn record_success(&mut self) {
        self.start_count = MAX_START_COUNT.min(self.start_count + 1);
        self.failed_probe_count = 0;
    }

    /// Ends the turn of `download` if its outcome is known. Below `slow_rate`, it would be deferred.
    fn finish_turn(&mut self, now: Time, download: &mut Download, slow_rate: f64) {
        let (kind, load) = (download.turn_kind, download.get_load(now));
        let is_running = match (kind, load) {
            (TurnKind::Exemption, _) => return,
            (TurnKind::Search, _) => now < download.turn_end && !download.has_source(),
            (_, None) => now < download.turn_end,
            (_, Some(load)) => load == Load::Starting,
        };
        if is_running {
            return;
        }
        (download.turn_kind, download.turn_end) = (TurnKind::Exemption, download.turn_end.min(now));
        // Looking for an absent file or holder costs the line nothing.
        let is_absent = download.lacks_route();
        if kind == TurnKind::Search {
            let is_promising = |rate| download.find_promising_time(now, rate).is_some();
            let fast_rate = slow_rate.max(RATE_PER_CIRCUIT);
            if is_absent || is_promising(fast_rate) {
                self.search_count = MAX_SEARCH_COUNT.min(self.search_count + 1);
            } else {
                self.search_count /= 2;
            }
            if is_promising(AMPLE_RATE_FACTOR * fast_rate) {
                self.record_success();
            }
            return;
        }
        download.failed_turn_count = match download.count_proven_circuits() {
            0 => MAX_TURN_BACKOFF_EXPONENT.min(download.failed_turn_count + 1),
            _ => 0,
        };
        let is_useful = download.get_attainable_rate() >= slow_rate;
        if is_absent {
            self.record_success();
        } else if is_useful && kind == TurnKind::Probe {
            self.record_success();
            self.fast_serial = Some(download.serial);
        } else if !is_useful {
            if kind == TurnKind::Probe && self.start_count == 0 {
                self.failed_probe_count =
                    MAX_PROBE_BACKOFF_EXPONENT.min(self.failed_probe_count + 1);
                (self.probe_failed_at, self.fast_serial) = (now, None);
            }
            self.start_count = self.start_count.saturating_sub(2);
        }
    }

    /// Returns whether the marks that led the last probes astray still delay one for `download`.
    fn is_probe_delayed(&self, now: Time, download: &Download) -> bool {
        self.failed_probe_count > 0
            && now - self.probe_failed_at < TURN_DURATION * (1 << self.failed_probe_count)
            && now - download.started_at >= NEW_DOWNLOAD_AGE
    }
}

/// Closes the circuits of the deferred downloads in a backlog, and grants the next turns.
///
/// Returns the downloads that have got a turn.
pub(in super::super) fn serve_backlog<'a>(
    context: &mut Context<'_>,
    table: &mut CircuitTable,
    backlog: &mut Backlog,
    downloads: impl Iterator<Item = &'a mut Download>,
    precedence: Precedence,
) -> Vec<DownloadKey> {
    let (now, slow_rate) = (context.now, precedence.get_slow_rate());
    let is_stream_first = matches!(precedence, Precedence::Stream { .. });
    let mut downloads = Vec::from_iter(downloads.filter(|it| it.is_deferrable()));
    backlog.update_state(now, &downloads, is_stream_first);
    table.has_backlog = backlog.state.is_some();
    let capacity = backlog.capacity;
    let Some(windows) = &mut backlog.state else {
        for download in downloads {
            (download.turn_kind, download.failed_turn_count) = (TurnKind::Exemption, 0);
        }
        return Vec::new();
    };
    let chunk_time = downloads.iter().filter_map(|download| download.find_chunk_time()).max();
    for download in &mut downloads {
        windows.finish_turn(now, download, slow_rate);
        // A waiting download writes nothing, so only another one can show that the disk has room.
        if download.circuits.is_empty() && chunk_time > Some(download.paused_until) {
            download.write_error = None;
        }
    }
    let count = |is_counted: &dyn Fn(&Download) -> bool| {
        downloads.iter().filter(|download| is_counted(download)).count()
    };
    let saturated = downloads.iter().filter(|it| it.get_load(now) == Some(Load::Saturated));
    let mut saturated_serials = Vec::from_iter(saturated.map(|download| download.serial));
    saturated_serials.sort_unstable();
    let saturated_count = saturated_serials.len();
    let starting_count = count(&|it| {
        matches!(it.turn_kind, TurnKind::Start | TurnKind::Probe)
            || it.get_load(now) == Some(Load::Starting)
    });
    let probe_count = count(&|it| it.turn_kind == TurnKind::Probe);
    let (mut waiting, others): (Vec<_>, Vec<_>) =
        downloads.into_iter().partition(|download| download.is_ready_for_turn(now));

    let mut keys = Vec::new();
    let mut grant_turns = |downloads: Vec<&mut Download>, kind| {
        for download in downloads {
            // Only a download without a source searches, and the hit replaces a slow one.
            if kind == TurnKind::Search {
                download.discovery.forget_failures();
                download.sources = Vec::new();
            }
            (download.turn_kind, download.turn_end) = (kind, now + TURN_DURATION);
            keys.push((download.owner, download.hash));
        }
    };
    if saturated_count < MAX_SLOW_COUNT && !is_stream_first {
        let free_count =
            (MAX_SLOW_COUNT + windows.start_count).saturating_sub(saturated_count + starting_count);
        let oldest = take_least(&mut waiting, free_count, |it| Some(it.failed_turn_count));
        grant_turns(oldest, TurnKind::Start);
        // The starts reach the others soon, but a later request must not wait for all of them.
        waiting.retain(|download| download.started_at > windows.began_at);
    } else {
        // A download whose route was congested at its turn takes the place of a newer one.
        let last_serial = saturated_serials.get(MAX_SLOW_COUNT - 1).filter(|_| !is_stream_first);
        let older = take_least(&mut waiting, usize::from(starting_count == 0), |it| {
            (it.serial < *last_serial?).then_some(it.serial)
        });
        grant_turns(older, TurnKind::Start);
    }

    // Marks are coarse and may be old, so a download that has had no circuit is tried in any case.
    // That would halve a stream's rate, so beside one it applies only to new requests.
    let free_count = (1 + windows.start_count).saturating_sub(probe_count);
    let probed = take_least(&mut waiting, free_count, |it| {
        let promising_time = it.find_promising_time(now, slow_rate.max(RATE_PER_CIRCUIT));
        let is_new = now - it.started_at < NEW_DOWNLOAD_AGE;
        let is_untried = it.is_new()
            && it.has_source()
            && (is_new || (!is_stream_first && windows.fast_serial.is_none()));
        let is_candidate = promising_time.is_some() || is_untried;
        (is_candidate && !windows.is_probe_delayed(now, it)).then_some(Reverse((
            is_new,
            promising_time,
            it.serial,
        )))
    });
    let free_count = if is_stream_first { 0 } else { free_count - probed.len() };
    grant_turns(probed, TurnKind::Probe);

    let max_count = match windows.fast_serial {
        Some(_) => free_count,
        None => usize::from(starting_count == 0 && now - windows.probe_failed_at >= TURN_DURATION),
    };
    let probed =
        take_neighbors(context, &mut waiting, windows.fast_serial, free_count.min(max_count));
    grant_turns(probed, TurnKind::Probe);

    // Each search costs every node a query, so only the first of a download follows quickly.
    let since_search = now - windows.searched_at;
    let is_earned = since_search.as_secs_f64() * capacity >= CHUNKS_PER_SEARCH
        || since_search >= MAX_SEARCH_INTERVAL;
    let free_count = usize::from(is_earned) + windows.search_count;
    let mut searching = take_least(&mut waiting, free_count, |it| {
        let is_unsearched = it.sources.is_empty() && !it.has_searched_since(Time::ZERO);
        is_unsearched.then_some((it.turn_end, Reverse(it.serial)))
    });
    if searching.is_empty() {
        let free_count =
            usize::from(since_search >= REPEATED_SEARCH_INTERVAL) + windows.search_count;
        searching = take_least(&mut waiting, free_count, |it| {
            let tried_at = it.turn_end.max(it.started_at);
            (now - tried_at >= MIN_DOWNLOAD_SEARCH_INTERVAL)
                .then_some((tried_at, Reverse(it.serial)))
        });
    }
    if !searching.is_empty() {
        windows.searched_at = now;
    }
    grant_turns(searching, TurnKind::Search);

    // Closing waits for the requested chunks, which would otherwise cross the bottleneck in vain.
    for download in others {
        if download.is_deferred(now)
            && download.can_give_way(now)
            && !download.circuits.iter().any(|circuit| circuit.has_pending())
        {
            download.sources = download.close(context, table);
            download.turn_end = now;
            download.end_deferral(now);
        }
    }
    keys
}

/// Removes and returns up to `max_count` of the `downloads` that have a source, nearest to
/// `fast_serial`, or else to the newest or a random one.
///
/// Downloads that were slow only because they shared a line leave it idle when they all wait, and
/// nothing reports that. Those of one request have adjacent serials, and often one holder.
fn take_neighbors<'a>(
    context: &mut Context<'_>,
    downloads: &mut Vec<&'a mut Download>,
    fast_serial: Option<u64>,
    max_count: usize,
) -> Vec<&'a mut Download> {
    if max_count == 0 {
        return Vec::new();
    }
    let serials = downloads.iter().filter(|it| it.has_source()).map(|it| it.serial);
    let serial = fast_serial.or_else(|| match context.rng.random() {
        true => serials.max(),
        false => serials.choose(context.rng),
    });
    take_least(downloads, max_count, |it| it.has_source().then_some(it.serial.abs_diff(serial?)))
}

/// Removes and returns up to `max_count` of the `downloads` that have a rank: the least, and of
/// equal ones the oldest.
fn take_least<'a, Rank: Ord>(
    downloads: &mut Vec<&'a mut Download>,
    max_count: usize,
    find_rank: impl Fn(&Download) -> Option<Rank>,
) -> Vec<&'a mut Download> {
    let count = max_count.min(downloads.iter().filter(|it| find_rank(it).is_some()).count());
    if count == 0 {
        return Vec::new();
    }
    let index = downloads.len() - count;
    downloads
        .select_nth_unstable_by_key(index, |it| (find_rank(it).map(Reverse), Reverse(it.serial)));
    downloads.split_off(index)
}

impl Download {
    /// Returns whether the rules for slow downloads apply. The others have limits of their own.
    pub(super) fn is_deferrable(&self) -> bool {
        self.owner == Owner::User && !self.is_background
    }

    /// Returns whether the download has a probe that the user's request did not cause.
    pub(super) fn is_old_probe(&self, now: Time) -> bool {
        self.turn_kind == TurnKind::Probe && now - self.started_at >= NEW_DOWNLOAD_AGE
    }

    /// Returns whether the download needs a turn for its first circuit, and has none.
    pub(super) fn is_in_backlog(&self, now: Time, table: &CircuitTable) -> bool {
        table.has_backlog && self.is_deferrable() && !self.has_turn(now) && !self.lacks_route()
    }

    /// Returns whether the download may search although it is in the backlog.
    pub(super) fn can_search_from_backlog(&self, now: Time) -> bool {
        self.turn_kind == TurnKind::Search && now < self.turn_end && !self.has_source()
    }

    /// Returns whether its locators have brought no hit, or all of its routes are broken. It then
    /// loads no line, and so searches and retries as without a backlog.
    fn lacks_route(&self) -> bool {
        let mut sources = self.circuits.iter().map(|circuit| &circuit.source).chain(&self.sources);
        match self.has_source() {
            true => sources.all(|source| source.failure_count > 0 && !source.is_congested),
            false => self.discovery.has_unanswered_locator(),
        }
    }

    /// Returns whether the download waits to retry a route that has just been congested.
    fn is_congested(&self, now: Time) -> bool {
        self.last_break == Some(BreakReason::Congested)
            && self.sources.iter().any(|source| source.is_congested && now < source.retry_at)
    }

    fn find_chunk_time(&self) -> Option<Time> {
        (self.received_chunk_count > 0).then_some(self.advanced_at)
    }

    /// Returns whether the download waits for a turn. One whose turns bring no chunk waits ever
    /// longer, or the oldest would keep all turns while their holder has no capacity.
    fn is_ready_for_turn(&self, now: Time) -> bool {
        let backoff = TURN_DURATION * ((1 << self.failed_turn_count) - 1);
        self.is_idle(now)
            && !self.lacks_route()
            && now >= (self.turn_end + backoff).max(self.paused_until)
            && (self.sources.is_empty() || self.sources.iter().any(|it| it.retry_at <= now))
    }

    /// Returns the issue time of the newest source that promises `min_rate`.
    fn find_promising_time(&self, now: Time, min_rate: f64) -> Option<Time> {
        let promising = self.sources.iter().filter(|it| it.retry_at <= now && it.rate >= min_rate);
        promising.map(|source| source.get_issue_time()).max()
    }

    fn get_load(&self, now: Time) -> Option<Load> {
        let mut controllers = self.circuits.iter().map(|circuit| &circuit.controller);
        let is_measured = controllers.any(|it| it.get_measured_rate().is_some());
        Some(match self.circuits.iter().map(|circuit| circuit.opened_at).min()? {
            _ if self.is_deferred(now) || self.lacks_route() => Load::Idle,
            _ if is_measured && self.get_delivered_rate() >= 2.0 * RATE_PER_CIRCUIT => Load::Fast,
            opened_at if now - opened_at < TURN_DURATION => Load::Starting,
            _ if self.is_stalled() => Load::Idle,
            _ if self.get_attainable_rate() < RATE_PER_CIRCUIT => Load::Saturated,
            _ => Load::Fast,
        })
    }
}
