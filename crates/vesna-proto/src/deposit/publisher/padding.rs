//! The padding that continues a transfer, so that its end coincides with no release.
//!
//! From the first chunk on, padding takes each token of the budget that no chunk takes. The rate is
//! therefore the same within files, between them and after the last.

use std::time::Duration;

use super::{Publisher, compute_save_delay};
use crate::deposit::WINDOW;
use crate::route::draw_exponential;
use crate::{CHUNK_LEN, LinkId, Time};

/// The distribution of the duration after the last chunk. It is exponential, and thus memoryless:
/// a restart draws again, and only the fact that padding runs is stored.
const MEAN_DURATION: Duration = Duration::from_secs(2 * 3600);
const MAX_DURATION: Duration = Duration::from_secs(12 * 3600);

/// The most that one interval between two messages counts, which excludes the time offline.
const MAX_COUNTED_INTERVAL: Duration = Duration::from_secs(5);

/// The rest of the padding's duration, as of its last message.
pub(super) struct Countdown {
    remaining: Duration,
    updated_at: Time,
}

impl Publisher {
    /// Ends the padding until the next chunk. A friend that pings the node can see that moment.
    pub fn stop_padding(&mut self) {
        if std::mem::take(&mut self.ledger.is_padding) {
            self.save_at = Some(Time::ZERO);
        }
    }

    /// Starts the duration anew. The caller does this for each chunk.
    pub(super) fn restart_padding(&mut self, now: Time) {
        self.countdown = None;
        if !self.is_either_metered() && !std::mem::replace(&mut self.ledger.is_padding, true) {
            self.save_at.get_or_insert(now + compute_save_delay(&self.ledger));
        }
    }

    pub(super) fn stop_metered_padding(&mut self) {
        if self.is_either_metered() {
            self.stop_padding();
        }
    }

    /// Returns the link on which to send one message of padding. The caller polls requests first.
    pub(in crate::deposit) fn poll_padding(&mut self, now: Time) -> Option<LinkId> {
        if !self.can_send_padding() || self.budget.refill(now) < 0.0 {
            return None;
        }
        let Countdown { remaining, updated_at } = self.countdown.get_or_insert_with(|| Countdown {
            remaining: draw_exponential(MEAN_DURATION, MAX_DURATION, &mut self.rng),
            updated_at: now,
        });
        let interval = now - std::mem::replace(updated_at, now);
        *remaining = remaining.saturating_sub(interval.min(MAX_COUNTED_INTERVAL));
        if remaining.is_zero() {
            self.stop_padding();
        }
        let link = self.choice.custodian?.link();
        self.connections.get_mut(&link)?.unanswered_padding_count += 1;
        self.budget.take(CHUNK_LEN as f64);
        Some(link)
    }

    pub(in crate::deposit) fn handle_padding_reply(&mut self, link: LinkId, spare_rate: f64) {
        if let Some(connection) = self.connections.get_mut(&link)
            && connection.unanswered_padding_count > 0
        {
            connection.unanswered_padding_count -= 1;
            self.set_spare_rate(spare_rate);
        }
    }

    pub(super) fn can_send_padding(&self) -> bool {
        self.ledger.is_padding
            && self.session.report.is_some()
            && self.is_custodian_entry()
            && self
                .find_connection()
                .is_some_and(|connection| connection.count_in_flight() < WINDOW)
    }

    fn is_either_metered(&self) -> bool {
        self.is_metered || self.find_connection().is_some_and(|connection| connection.is_metered)
    }
}
