//! The vocabulary that the protocol shares with the link layer.

use std::fmt;
use std::time::Duration;

use rand::Rng;

/// The longest message on any lane, in bytes.
pub const MAX_MESSAGE_LEN: usize = 18 * 1024;

/// The longest time that a message waits in a transmit queue.
pub(crate) const MAX_QUEUE_DELAY: Duration = Duration::from_secs(2);

/// The length of a [`Beacon`], in bytes.
pub const BEACON_LEN: usize = 55;

/// Pseudorandom bytes that a node floods to reach a friend whose link is down.
///
/// A beacon travels as a query. Only that friend can tell whom it is from or for.
pub type Beacon = [u8; BEACON_LEN];

/// A link number: 48 random bits, drawn when a friendship is made and stored with it.
///
/// It is never reused, never logged and never leaves the node in the clear.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId([u8; Self::LEN]);

impl LinkId {
    /// The length of a link number, in bytes.
    pub const LEN: usize = 6;

    /// Draws a new link number.
    pub fn generate(rng: &mut impl Rng) -> Self {
        let mut bytes = [0; Self::LEN];
        rng.fill_bytes(&mut bytes);
        Self(bytes)
    }

    /// Restores a stored link number.
    pub const fn from_bytes(bytes: [u8; Self::LEN]) -> Self {
        Self(bytes)
    }

    /// Turns a friend's link number into that of its client link, and back.
    pub(crate) fn toggle_client(mut self) -> Self {
        self.0[0] ^= 1;
        self
    }

    /// Returns the bytes to store.
    pub const fn to_bytes(self) -> [u8; Self::LEN] {
        self.0
    }
}

impl fmt::Debug for LinkId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("LinkId(..)")
    }
}

/// One of a link's message channels, which are reliable except for stale bulk cells on a line that has
/// been cut. Lanes never block each other, and all but
/// [`Lane::Bulk`] keep their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    /// Hits, requests, keepalives and errors. Highest priority.
    Control,
    /// The flood, summaries and statuses.
    Search,
    /// Cells that carry a chunk. Lowest priority.
    Bulk,
}

impl Lane {
    /// Every lane, from the highest priority to the lowest.
    pub const ALL: [Self; 3] = [Self::Control, Self::Search, Self::Bulk];
}
