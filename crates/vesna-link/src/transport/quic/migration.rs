//! When a connection moves to another address.
//!
//! One authentic packet from a new address proves little: an observer can copy a packet and
//! deliver it first, to see whether the node answers. So the connection moves only when the
//! friend's newest packets have kept coming from there, and from nowhere else, for a while.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use crate::congestion::delay::{Stamp, is_less};

/// Longer than a copy can be ahead of its original.
const MIGRATION_DELAY: Duration = Duration::from_millis(300);

/// Half of the range of a [`Stamp`]. An older one cannot be compared.
const MAX_STAMP_AGE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct Migration {
    /// The newest stamp, and when it arrived.
    newest_stamp: Option<(Stamp, Instant)>,
    /// The new address, and when its first packet arrived.
    candidate: Option<(SocketAddr, Instant)>,
}

impl Migration {
    /// Records an authentic packet from the current address.
    pub(crate) fn record_current(&mut self, time: Instant, stamp: Stamp) {
        self.record_stamp(time, stamp);
        self.candidate = None;
    }

    /// Records an authentic packet from another address. Returns whether to move there.
    pub(crate) fn record_other(&mut self, time: Instant, source: SocketAddr, stamp: Stamp) -> bool {
        if !self.record_stamp(time, stamp) {
            return false;
        }
        self.candidate.take_if(|(address, _)| *address != source);
        time >= self.candidate.get_or_insert((source, time)).1 + MIGRATION_DELAY
    }

    /// Returns whether `stamp` is the newest so far.
    fn record_stamp(&mut self, time: Instant, stamp: Stamp) -> bool {
        let is_newest = self.newest_stamp.is_none_or(|(newest, arrival_time)| {
            is_less(newest, stamp) || time > arrival_time + MAX_STAMP_AGE
        });
        if is_newest {
            self.newest_stamp = Some((stamp, time));
        }
        is_newest
    }
}
