//! Finishing a user's downloads one after another while there is too little capacity for all.
//!
//! Slow downloads of one node nearly always share their bottleneck, so with equal shares all would
//! finish at the very end. The newer ones are therefore *deferred*: they keep their circuits, and
//! request one chunk after each pause. Its marks show whether their route has capacity to spare.

use std::time::Duration;

use super::selection::{MIN_EXTRA_RATE, RATE_PER_CIRCUIT};
use super::{CircuitTable, Download};
use crate::{BreakReason, Time};

/// The slow downloads that run at a time. One that is being played counts as all of them.
pub(super) const MAX_SLOW_COUNT: usize = 4;

/// With the timeout for its next chunk, a download advances or reports a break within 30 s.
const PAUSE: Duration = Duration::from_secs(15);

/// Fair queues give the downloads on a stream's bottleneck at most its rate. This factor allows for
/// the error of both measurements.
const STREAM_RATE_FACTOR: f64 = 1.5;

/// A download that shares a stream's bottleneck gets at most half of what the stream has alone. This
/// share of that leaves the same room for error.
const SHARED_RATE_SHARE: f64 = 0.7;

/// The rate, in chunks per second, from which a stream defers no download: 4 Mbit/s.
const AMPLE_STREAM_RATE: f64 = 32.0;

/// The age of a stream's circuit from which its rate is the base of a trial.
const STREAM_MEASUREMENT_TIME: Duration = Duration::from_secs(2);

/// The time in which the others' pause must raise a stream's rate, and by which factor.
const STREAM_TRIAL_TIME: Duration = Duration::from_secs(20);
const MIN_STREAM_GAIN: f64 = 1.5;

/// What is known about whether a stream shares its bottleneck with the other downloads. No mark
/// shows that, so they pause for a stream below 1 Mbit/s, and go on unless it gains.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Contention {
    Unknown,
    Trial {
        ends_at: Time,
        base_rate: f32,
        peak_rate: f32,
    },
    Shared {
        peak_rate: f32,
    },
    /// The stream had `rate` while the others paused.
    Separate {
        rate: f32,
    },
}

/// What the slow downloads give way to.
#[derive(Clone, Copy)]
pub(in super::super) enum Precedence {
    /// The oldest of them.
    Age,
    /// A stream, whose bottleneck those below `slow_rate` may share. That is in chunks per second.
    Stream { slow_rate: f64 },
}

impl Precedence {
    /// Returns the rate below which a download is slow.
    pub(super) fn get_slow_rate(self) -> f64 {
        match self {
            Self::Age => MIN_EXTRA_RATE,
            Self::Stream { slow_rate } => MIN_EXTRA_RATE.max(slow_rate),
        }
    }
}

/// Defers the slow downloads that older slow ones or a stream precede, and ends the pauses of the
/// others.
pub(in super::super) fn defer_slow_downloads<'a>(
    now: Time,
    table: &mut CircuitTable,
    downloads: impl Iterator<Item = &'a mut Download>,
) -> Precedence {
    let mut downloads = Vec::from_iter(downloads.filter(|download| download.is_deferrable()));
    let is_overloaded = table.has_backlog || table.deferred_count > 0;
    let slow_rates = downloads.iter_mut().filter_map(|it| it.update_contention(now, is_overloaded));
    let stream_slow_rate = slow_rates.reduce(f64::max);
    let precedence =
        stream_slow_rate.map_or(Precedence::Age, |slow_rate| Precedence::Stream { slow_rate });
    let slow_rate = precedence.get_slow_rate();

    downloads.sort_by_key(|download| download.serial);
    let mut running_count = 0;
    // A stream does not wait for the outcome of a probe that began before it.
    let has_stream = downloads.iter().any(|download| download.is_streamed());
    let is_slow = |download: &Download| match has_stream && download.is_old_probe(now) {
        true => download.get_attainable_rate() < slow_rate,
        false => download.is_slower_than(now, slow_rate),
    };
    for download in downloads.iter_mut().filter(|download| is_slow(download)) {
        if download.is_streamed() || (running_count < MAX_SLOW_COUNT && stream_slow_rate.is_none())
        {
            // A download whose requests have timed out uses no capacity, and so defers no other.
            running_count += usize::from(!download.is_stalled());
            download.end_deferral(now);
        } else if download.advanced_at > download.deferred_until {
            download.deferred_until = now + PAUSE;
        }
    }
    let deferred = downloads.iter().filter(|download| download.is_deferred(now));
    table.deferred_count = deferred.map(|download| download.circuits.len()).sum();
    precedence
}

impl Download {
    pub(super) fn is_deferred(&self, now: Time) -> bool {
        now < self.deferred_until
    }

    pub(super) fn end_deferral(&mut self, now: Time) {
        self.deferred_until = self.deferred_until.min(now);
    }

    /// Returns since when the download has waited for a chunk, or from when it will.
    pub(super) fn get_wait_start(&self) -> Time {
        self.advanced_at.max(self.deferred_until)
    }

    /// Returns whether the circuits have shown their rate, and neither have nor expect `rate`.
    fn is_slower_than(&self, now: Time, rate: f64) -> bool {
        self.count_proven_circuits() > 0
            && !self.has_new_circuit(now)
            && self.get_attainable_rate() < rate
    }

    /// Returns whether all requests have timed out, or there is no circuit.
    pub(super) fn is_stalled(&self) -> bool {
        self.circuits.iter().all(|circuit| circuit.controller.is_stalled())
    }

    /// Advances the trial of a stream, and returns the rate below which others give way to it.
    fn update_contention(&mut self, now: Time, is_overloaded: bool) -> Option<f64> {
        let is_congested = self.last_break == Some(BreakReason::Congested);
        // The others cause neither a missing holder nor a silent route.
        if !self.is_streamed() || (self.is_stalled() && !is_congested) {
            if matches!(self.contention, Contention::Trial { .. }) {
                self.contention = Contention::Unknown;
            }
            return None;
        }
        let (rate, attainable_rate) = (self.get_delivered_rate(), self.get_attainable_rate());
        let is_slow = self.is_slower_than(now, MIN_EXTRA_RATE);
        let is_limited = attainable_rate < 2.0 * RATE_PER_CIRCUIT
            && self.circuits.iter().any(|it| now - it.opened_at >= STREAM_MEASUREMENT_TIME);
        let trial = Contention::Trial {
            ends_at: now + STREAM_TRIAL_TIME,
            base_rate: attainable_rate as f32,
            peak_rate: 0.0,
        };
        self.contention = match self.contention {
            Contention::Unknown if is_overloaded && (is_congested || is_limited) => trial,
            // Other downloads may have started on the stream's bottleneck since its trial.
            Contention::Separate { rate }
                if (is_overloaded && is_congested)
                    || (is_slow && MIN_STREAM_GAIN * attainable_rate < f64::from(rate)) =>
            {
                trial
            }
            // The peak counts, since each deferred download requests a chunk within the trial.
            Contention::Trial { ends_at, base_rate, peak_rate } => {
                let peak_rate = peak_rate.max(rate as f32);
                if now < ends_at {
                    Contention::Trial { ends_at, base_rate, peak_rate }
                } else if f64::from(peak_rate) > MIN_STREAM_GAIN * f64::from(base_rate) {
                    Contention::Shared { peak_rate }
                } else {
                    Contention::Separate { rate: peak_rate }
                }
            }
            Contention::Shared { peak_rate } => {
                Contention::Shared { peak_rate: peak_rate.max(rate as f32) }
            }
            contention => contention,
        };
        match self.contention {
            Contention::Trial { .. } => Some(STREAM_RATE_FACTOR * rate.max(RATE_PER_CIRCUIT)),
            // A stream that has become fast by deferring the others must go on deferring them.
            Contention::Shared { peak_rate } => (rate < AMPLE_STREAM_RATE)
                .then_some(SHARED_RATE_SHARE * f64::from(peak_rate).min(AMPLE_STREAM_RATE)),
            Contention::Unknown => is_slow.then_some(MIN_EXTRA_RATE),
            Contention::Separate { .. } => None,
        }
    }
}
