//! Congestion control for one circuit, at the downloader.
//!
//! Virtual hops make a round trip about 2 s, so a small file ends before any slow start would. The
//! controller therefore takes its rate from the marks that relays leave on cells. While nothing
//! queues, it adds the path's spare capacity. Once its cells queue, the delivered rate is its fair
//! share, and it keeps one round trip of that in flight, plus a short queue at the bottleneck.
//!
//! Rates here are in chunks per second.

use std::collections::VecDeque;
use std::time::Duration;

use crate::endpoint::transfer::CELL_LEN;
use crate::rate::TokenBucket;
use crate::wire::Marks;
use crate::wire::frame::MAX_REQUEST_LEN;
use crate::{Time, Tuning};

/// Less than one chunk per round trip, so that 30 circuits fit into each Mbit/s.
pub(super) const MIN_RATE: f64 = 0.25;

/// The arrivals from which the delivered rate is measured: this long, and at least this many.
const SAMPLE_WINDOW: Duration = Duration::from_millis(700);
const MIN_SAMPLE_COUNT: usize = 4;

/// Cells are queueing if none in the sample window has waited less than this.
const QUEUED_DELAY: Duration = Duration::from_millis(64);

/// The growth per round trip without spare capacity, which claims a share from other circuits.
const PROBE_GAIN: f64 = 1.25;

/// The decrease after a loss. With the constant that is added, circuits converge to equal rates.
const LOSS_GAIN: f64 = 0.9;

/// The share of the spare capacity that one circuit takes per round trip.
const SPARE_GAIN: f64 = 0.9;

/// The bounds of the interval between requests, and the chunks that it aims to cover.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(100);
const MAX_REQUEST_INTERVAL: Duration = Duration::from_millis(250);
const CHUNKS_PER_REQUEST: f64 = 4.0;

pub(super) struct Controller {
    rate: f64,
    delivered_rate: Option<f64>,
    /// Smoothed, without the time in the bottleneck's queue.
    round_trip: Duration,
    queue_delay: Duration,
    /// Arrival times and queueing delays. The first one precedes the sample window.
    samples: VecDeque<(Time, Duration)>,
    lost_at: Option<Time>,
    /// Whether requests have timed out since the last arrival.
    is_stalled: bool,
    has_round_trip: bool,
    pacer: TokenBucket,
    requested_at: Option<Time>,
}

impl Controller {
    /// Starts at `rate`, with a guess at the round trip.
    pub(super) fn new(rate: f64, round_trip: Duration) -> Self {
        let mut controller = Self {
            rate,
            delivered_rate: None,
            round_trip,
            queue_delay: Duration::ZERO,
            samples: VecDeque::new(),
            lost_at: None,
            is_stalled: false,
            has_round_trip: false,
            pacer: TokenBucket::new(rate, 0.0),
            requested_at: None,
        };
        controller.set_rate(rate, 1.0);
        controller
    }

    /// Handles a chunk that arrived `round_trip` after its request, behind lost ones if `is_loss`.
    pub(super) fn handle_chunk(
        &mut self,
        now: Time,
        round_trip: Option<Duration>,
        marks: Marks,
        is_loss: bool,
        tuning: &Tuning,
    ) {
        self.is_stalled = false;
        self.queue_delay = marks.get_queue_delay();
        if let Some(sample) = round_trip.map(|total| total.saturating_sub(self.queue_delay)) {
            let previous = if self.has_round_trip { self.round_trip } else { sample };
            self.round_trip = (previous * 15 + sample) / 16;
            self.has_round_trip = true;
        }
        if is_loss {
            self.lost_at = Some(now);
        }
        self.samples.push_back((now, self.queue_delay));
        while self.samples.len() > MIN_SAMPLE_COUNT && now - self.samples[1].0 >= SAMPLE_WINDOW {
            self.samples.pop_front();
        }
        let span = now - self.samples[0].0;
        if span < SAMPLE_WINDOW {
            return;
        }

        // A queue that is bounded by memory overflows before its delay is high.
        let has_loss = self.lost_at.is_some_and(|lost_at| now - lost_at < span);
        let delays = self.samples.iter().skip(1).map(|&(_, delay)| delay);
        let least_delay = delays.min().unwrap_or_default();
        let delivered_rate = (self.samples.len() - 1) as f64 / span.as_secs_f64();
        // Retransmissions on each hop bunch the arrivals, and a window that followed every dip
        // would drain the queue. Only a long queue shows that a lower rate is real.
        let target = Duration::from_millis(tuning.target_queue_delay_ms);
        let elapsed = now - self.samples[self.samples.len() - 2].0;
        let retained =
            (-elapsed.div_duration_f64(Duration::from_millis(tuning.rate_decay_ms.max(1)))).exp();
        let delivered_rate = match self.delivered_rate {
            Some(previous)
                if previous > delivered_rate && least_delay < 2 * target && !has_loss =>
            {
                delivered_rate + (previous - delivered_rate) * retained
            }
            _ => delivered_rate,
        };
        self.delivered_rate = Some(delivered_rate);
        if has_loss {
            // Lost chunks free the window, so only the pacer can end the loss.
            return self.set_rate(delivered_rate * LOSS_GAIN + MIN_RATE, 1.0);
        }
        if least_delay >= QUEUED_DELAY {
            // The window limits the circuit now. The pacer only smooths its requests.
            return self.set_rate(delivered_rate, PROBE_GAIN);
        }
        let increase = match marks.is_spare_rate_capped() {
            false => SPARE_GAIN * marks.get_spare_rate() / CELL_LEN,
            true => delivered_rate.max(marks.get_spare_rate() / CELL_LEN),
        };
        self.set_rate((delivered_rate * PROBE_GAIN).max(delivered_rate + increase), 1.0);
    }

    /// Handles requests that got no response.
    pub(super) fn handle_timeout(&mut self) {
        if !self.is_stalled {
            self.is_stalled = true;
            self.samples.clear();
            self.set_rate(self.rate / 2.0, 1.0);
        }
    }

    /// Returns how many chunks may be requested now.
    pub(super) fn get_allowance(
        &mut self,
        now: Time,
        in_flight_count: usize,
        tuning: &Tuning,
    ) -> u32 {
        if now < self.get_request_time() {
            return 0;
        }
        let delay = self.round_trip + Duration::from_millis(tuning.target_queue_delay_ms);
        let window = if self.is_stalled { 1.0 } else { self.rate * delay.as_secs_f64() + 1.5 };
        let room = window - in_flight_count as f64;
        (room.min(self.pacer.refill(now)) as u32).min(MAX_REQUEST_LEN)
    }

    pub(super) fn record_request(&mut self, now: Time, chunk_count: usize) {
        self.pacer.take(chunk_count as f64);
        self.requested_at = Some(now);
    }

    /// Returns the earliest time for the next request.
    pub(super) fn get_request_time(&self) -> Time {
        let Some(requested_at) = self.requested_at else { return Time::ZERO };
        let full_at = self.pacer.get_ready_time(f64::from(MAX_REQUEST_LEN) / 2.0);
        self.pacer.get_ready_time(1.0).max(full_at.min(requested_at + self.get_request_interval()))
    }

    /// Returns the measured rate, or the intended one until there is a measurement.
    pub(super) fn get_rate(&self) -> f64 {
        match self.is_stalled {
            true => MIN_RATE,
            false => self.delivered_rate.unwrap_or(self.rate).max(MIN_RATE),
        }
    }

    /// Returns the last measured rate, from before any stall.
    pub(super) fn get_measured_rate(&self) -> Option<f64> {
        self.delivered_rate.map(|rate| rate.max(MIN_RATE))
    }

    /// Returns the expected time from a request to its chunk.
    pub(super) fn get_latency(&self) -> Duration {
        self.round_trip + self.queue_delay
    }

    fn set_rate(&mut self, rate: f64, pacing_gain: f64) {
        self.rate = rate.max(MIN_RATE);
        let pacing_rate = self.rate * pacing_gain;
        let burst = 1.0 + 1.5 * pacing_rate * self.get_request_interval().as_secs_f64();
        self.pacer.set_rate(pacing_rate, burst);
    }

    fn get_request_interval(&self) -> Duration {
        let interval = Duration::from_secs_f64(CHUNKS_PER_REQUEST / self.rate);
        interval.clamp(MIN_REQUEST_INTERVAL, MAX_REQUEST_INTERVAL)
    }
}
