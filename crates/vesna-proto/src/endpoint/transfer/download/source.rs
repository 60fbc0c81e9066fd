//! A way to a holder of a file, and when to try it again.

use std::time::Duration;

use rand::{Rng, RngExt};

use super::controller::MIN_RATE;
use super::loan::Loan;
use crate::endpoint::Path;
use crate::endpoint::transfer::CELL_LEN;
use crate::route::ROUTE_LIFETIME;
use crate::wire::Marks;
use crate::wire::frame::AccessToken;
use crate::{BreakReason, ContentHash, FileInfo, SearchId, Time};

/// The failures that are retried at the shortest interval, about 70 s of them.
const QUICK_RETRY_COUNT: u32 = 40;

/// In chunks per second: half of the lowest rate that marks can express.
pub(super) const MIN_INITIAL_RATE: f64 = 1.0;

/// The rate, in chunks per second, from which a line has too few circuits to be overloaded when all
/// reopen at once.
pub(super) const MAX_REOPEN_RATE: f64 = 2.0;

/// What a hit provides for opening a circuit. Nothing in it identifies the holder.
///
/// A `Source<()>` is what the files of one hit have in common.
#[derive(Clone, PartialEq)]
pub(crate) struct Source<File = FileInfo> {
    pub(crate) file: File,
    /// The file of the hit. It differs from `file` on a route that a batch has lent.
    pub(super) anchor: ContentHash,
    pub(super) loan: Option<Loan>,
    pub(super) token: AccessToken,
    pub(super) path: Path,
    /// The keyword search that the hit answered.
    pub(crate) search: Option<SearchId>,
    /// When the route and the access token arrived.
    issued_at: Time,
    /// The rate at which a circuit starts, in chunks per second.
    pub(super) rate: f64,
    pub(super) retry_at: Time,
    /// The circuits that broke since the last one delivered a chunk.
    pub(super) failure_count: u32,
    /// Whether the last of them broke as [`BreakReason::Congested`].
    pub(super) is_congested: bool,
    /// Those of them that broke so. A new route starts from the download's other congested ones.
    pub(super) congestion_count: u8,
    /// Whether `rate` was measured on a circuit that then broke, and is not a hit's mark.
    is_measured: bool,
}

impl<File> Source<File> {
    /// Returns the present file, and this source for `file` and `anchor`.
    pub(in super::super) fn replace_file<New>(
        self,
        file: New,
        anchor: ContentHash,
    ) -> (File, Source<New>) {
        let source = Source {
            file,
            anchor,
            loan: self.loan,
            token: self.token,
            path: self.path,
            search: self.search,
            issued_at: self.issued_at,
            rate: self.rate,
            retry_at: self.retry_at,
            failure_count: self.failure_count,
            is_congested: self.is_congested,
            congestion_count: self.congestion_count,
            is_measured: self.is_measured,
        };
        (self.file, source)
    }

    pub(crate) fn get_expiry_time(&self) -> Time {
        self.issued_at + ROUTE_LIFETIME
    }
}

impl Source {
    pub(crate) fn new(
        now: Time,
        file: FileInfo,
        token: AccessToken,
        path: Path,
        marks: Marks,
    ) -> Self {
        let rate = (marks.get_spare_rate() / CELL_LEN).max(MIN_INITIAL_RATE);
        Self {
            anchor: file.hash,
            file,
            token,
            path,
            search: None,
            loan: None,
            issued_at: now,
            rate,
            retry_at: now,
            failure_count: 0,
            is_congested: false,
            congestion_count: 0,
            is_measured: false,
        }
    }

    pub(crate) fn with_search(self, search: Option<SearchId>) -> Self {
        Self { search, ..self }
    }

    /// Returns whether the ticket was issued for another file, and may not open this one.
    pub(in super::super) fn is_borrowed(&self) -> bool {
        self.anchor != self.file.hash
    }

    pub(in super::super) fn get_issue_time(&self) -> Time {
        self.issued_at
    }

    pub(super) fn renew(&mut self, now: Time, token: AccessToken, path: Path) {
        self.token = token;
        self.path = path;
        self.issued_at = now;
    }

    /// Takes the ticket and the route of `other`, if they are newer.
    pub(super) fn apply_renewal(&mut self, other: &Self) {
        if other.issued_at > self.issued_at {
            self.renew(other.issued_at, other.token.clone(), other.path.clone());
        }
    }

    /// Lets a route that has broken without a chunk continue from the download's `others`, which
    /// probably share its bottleneck.
    ///
    /// Each hit would otherwise restart the backoff. And after an outage, a slow download would open
    /// all of its routes at once, at the rates that their marks promised long ago.
    pub(super) fn inherit_state(&mut self, others: &[Self]) {
        let measured_rates = others.iter().filter(|it| it.is_measured).map(|it| it.rate);
        if let Some(rate) = measured_rates.reduce(f64::max).filter(|&rate| rate < MAX_REOPEN_RATE) {
            self.rate = self.rate.min(rate);
        }
        if self.failure_count == 0 {
            let congested = others.iter().filter(|it| it.is_congested && it.failure_count > 0);
            self.congestion_count = congested.map(|it| it.congestion_count).max().unwrap_or(0);
        }
    }

    /// Schedules the next attempt after a break, or returns `None` if there should be none.
    /// `is_proven` means that the circuit delivered a chunk.
    ///
    /// A restarted relay still opens the route, so retrying it spares the network a search.
    pub(super) fn into_retry(
        mut self,
        now: Time,
        reason: BreakReason,
        is_proven: bool,
        rng: &mut impl Rng,
    ) -> Option<Self> {
        if is_proven {
            (self.congestion_count, self.is_measured) = (0, true);
        }
        let is_after_outage = self.failure_count > 0 && !self.is_congested;
        let delay_s = match reason {
            // The route had no capacity before, and the downloads that it carried come first.
            BreakReason::LinkDown if self.congestion_count > 0 => 12.0..20.0,
            BreakReason::LinkDown if self.failure_count == 0 => 1.0..2.0,
            BreakReason::LinkDown if self.failure_count < QUICK_RETRY_COUNT => 0.5..3.0,
            BreakReason::Timeout if self.failure_count < QUICK_RETRY_COUNT / 4 => 0.0..1.0,
            BreakReason::SourceBusy => 4.0..12.0,
            BreakReason::Congested if is_proven => 4.0..12.0,
            // All circuits of a relay that has returned open at once, which is no lasting overload.
            BreakReason::Congested if is_after_outage && self.congestion_count == 0 => 1.0..3.0,
            BreakReason::Congested if self.congestion_count == 0 => 15.0..29.0,
            // Each retry costs the full line an error. The next break follows within 12 s of the
            // retry, and a download that gets no chunk must report one every 60 s.
            BreakReason::Congested => 42.0..47.5,
            // A download must advance within 10 s of a relay's return.
            BreakReason::LinkDown => 2.0..5.0,
            BreakReason::Timeout => 2.0..8.0,
            BreakReason::InvalidRoute
            | BreakReason::RouteExpired
            | BreakReason::SourceUnavailable
            | BreakReason::CorruptData => return None,
        };
        self.is_congested = reason == BreakReason::Congested;
        if self.is_congested {
            self.rate = MIN_RATE;
            self.congestion_count = self.congestion_count.saturating_add(u8::from(!is_proven));
        }
        self.retry_at = now + Duration::from_secs_f64(rng.random_range(delay_s));
        self.failure_count += 1;
        Some(self)
    }
}

impl BreakReason {
    /// Returns whether the route works, and its source does not send this file under this size.
    pub(super) fn is_file_error(self) -> bool {
        matches!(self, Self::SourceUnavailable | Self::CorruptData)
    }
}
