//! Tells the loss that overflow causes from a line's random loss.
//!
//! A buffer that holds little more than one burst overflows before it shows a standing queue, so
//! there loss is the only signal. The random part is learned while the rate is mostly unused.

/// The length of a full packet, in IP bytes.
pub(crate) const FULL_PACKET_LEN: f64 = 1480.0;

/// The random loss that is assumed at first, and the most that is believed.
const INITIAL_RANDOM_LOSS: f64 = 0.01;
const MAX_RANDOM_LOSS: f64 = 0.1;

/// The random loss is a mean over about this many bytes.
const RANDOM_LOSS_MEMORY: f64 = 200.0 * FULL_PACKET_LEN;

/// Overflow is this much loss on top of twice the random loss, and a few packets.
const MIN_EXCESS_LOSS: f64 = 0.015;
const MIN_EXCESS_LEN: f64 = 3.0 * FULL_PACKET_LEN;

/// One epoch's bytes by outcome.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct EpochBytes {
    pub(crate) sent: f64,
    pub(crate) acked: f64,
    pub(crate) lost: f64,
}

/// More loss than the line explains.
#[derive(Clone, Copy)]
pub(crate) struct Overflow {
    /// The share of bytes lost.
    pub(crate) loss: f64,
    /// In bytes per second.
    pub(crate) delivery_rate: f64,
}

pub(crate) struct LossMeter {
    random_loss: f64,
    /// Recent epochs, with exponential decay. The duration is in seconds.
    acked: f64,
    lost: f64,
    duration: f64,
}

impl LossMeter {
    pub(crate) fn new() -> Self {
        Self { random_loss: INITIAL_RANDOM_LOSS, acked: 0.0, lost: 0.0, duration: 0.0 }
    }

    /// Adds an epoch of `duration` seconds.
    pub(crate) fn record_epoch(&mut self, usage: EpochBytes, duration: f64) -> Option<Overflow> {
        let decay = if self.acked + self.lost > 40.0 * FULL_PACKET_LEN { 0.6 } else { 0.8 };
        self.acked = self.acked * decay + usage.acked;
        self.lost = self.lost * decay + usage.lost;
        self.duration = self.duration * decay + duration;
        let total = self.acked + self.lost;
        let max_lost = (2.0 * self.random_loss + MIN_EXCESS_LOSS) * total + MIN_EXCESS_LEN;
        (usage.lost > 0.0 && self.lost > max_lost).then(|| Overflow {
            loss: self.lost / total,
            delivery_rate: self.acked / self.duration,
        })
    }

    /// Learns from an epoch in which our own traffic cannot have filled a buffer.
    pub(crate) fn record_random_loss(&mut self, usage: EpochBytes) {
        let lost = self.random_loss * RANDOM_LOSS_MEMORY + usage.lost;
        let loss = lost / (RANDOM_LOSS_MEMORY + usage.acked + usage.lost);
        self.random_loss = loss.min(MAX_RANDOM_LOSS);
    }
}
