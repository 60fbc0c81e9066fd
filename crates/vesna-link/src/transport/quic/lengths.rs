//! The lengths of datagrams, none of which is common to all connections.
//!
//! | Datagram | Length |
//! | --- | --- |
//! | Handshake | Random for each datagram; see [`envelope`](super::envelope) |
//! | Capacity probe | Random for each probe |
//! | Full, and MTU probe | Random for each connection and direction |
//! | Acknowledgment, ping | Random for each datagram, in a range of the friendship and direction |
//! | Any other | Its contents and 0 to 15 random bytes |

use std::ops::RangeInclusive;

use rand::{Rng, RngExt};

use super::envelope::MAX_UNSPLIT_LEN;
use super::mask::MASK_OVERHEAD;
use crate::event::Transport;
use crate::friend::identity::Secret;
use crate::transport::datagram::MAX_SEALED_LEN;

/// The QUIC packet length that every path carries: QUIC's minimum, up to that of IPv6.
const BASE_MTUS: RangeInclusive<u16> = 1200..=(MAX_SEALED_LEN - MASK_OVERHEAD) as u16;

/// The QUIC packet length that is probed for. The highest fits 1,500 bytes with IPv6 headers.
const TARGET_MTUS: RangeInclusive<u16> = 1350..=(1452 - MASK_OVERHEAD) as u16;

/// The QUIC packet length on TCP. quinn drops a packet that 128 later ones have overtaken, so
/// longer packets let one TCP connection fall further behind the others.
pub(crate) const TCP_MTUS: RangeInclusive<u16> = 7600..=9600;

const PROBE_LENS: RangeInclusive<usize> = 1000..=MAX_SEALED_LEN;
const SHORT_PROBE_LENS: RangeInclusive<usize> = 600..=MAX_UNSPLIT_LEN;

/// The length of the shortest masked datagram, to which a friendship adds up to 31 bytes.
const MIN_SHORT_LEN: usize = 32;

/// Covers the remainders that the protocol's fixed-size items would leave in a length.
const MAX_JITTER_LEN: usize = 15;

/// Returns a connection's base MTU and target MTU.
pub(crate) fn sample_mtus(transport: Transport, rng: &mut impl Rng) -> [u16; 2] {
    match transport {
        Transport::Udp => [rng.random_range(BASE_MTUS), rng.random_range(TARGET_MTUS)],
        Transport::Tcp => [rng.random_range(TCP_MTUS); 2],
    }
}

pub(crate) fn sample_probe_len(is_splitting: bool, rng: &mut impl Rng) -> usize {
    rng.random_range(if is_splitting { SHORT_PROBE_LENS } else { PROBE_LENS })
}

/// The padding of one direction of a friendship. It is the same on every connection, so that the
/// lengths of many connections do not add up to a distribution that all friendships share.
pub(crate) struct Padding {
    short_lens: RangeInclusive<usize>,
}

impl Padding {
    pub(crate) fn new(secret: &Secret, is_inviter: bool) -> Self {
        let [offset, spread] = secret.derive_key("vesna 2 link padding", is_inviter, 0);
        let min_len = MIN_SHORT_LEN + usize::from(offset % 32);
        Self { short_lens: min_len..=min_len + usize::from(spread % 64) }
    }

    /// Returns how many bytes to add to a datagram of `len` bytes, which may grow to `max_len`.
    pub(crate) fn sample_len(&self, len: usize, max_len: usize, rng: &mut impl Rng) -> u8 {
        if len >= max_len {
            return 0;
        }
        let padded_len = len.max(rng.random_range(self.short_lens.clone()))
            + rng.random_range(0..=MAX_JITTER_LEN);
        (padded_len.min(max_len) - len) as u8
    }
}
