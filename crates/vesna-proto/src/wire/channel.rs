//! The four channels that share the connection between two friends.
//!
//! The top two bits of every message's first byte name its channel.

const SHIFT: u32 = 6;

/// Which part of a node sent a message, and which part of its friend receives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Channel {
    /// From a relay to a relay.
    Relay,
    /// From an endpoint to the relay of its entry.
    ToEntry,
    /// From a relay to the endpoint of a friend.
    ToClient,
    /// Between a publisher and its custodian, in both directions.
    Deposit,
}

impl Channel {
    /// Returns the channel of `message`, or `None` if it is empty.
    pub fn read(message: &[u8]) -> Option<Self> {
        let index = usize::from(message.first()? >> SHIFT);
        [Self::Relay, Self::ToEntry, Self::ToClient, Self::Deposit].get(index).copied()
    }

    /// Puts an encoded `message` on this channel.
    pub fn write(self, message: &mut [u8]) {
        if let Some(first) = message.first_mut() {
            *first = strip_channel(*first) | (self as u8) << SHIFT;
        }
    }
}

/// Returns the type code in the first byte of a message.
pub fn strip_channel(first_byte: u8) -> u8 {
    first_byte & ((1 << SHIFT) - 1)
}
