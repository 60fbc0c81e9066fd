//! Reuses the buffers of received packets.
//!
//! quinn takes each packet as a buffer of its own, and keeps it until its data has been read. A full
//! packet is too long for the allocator's thread cache. See `journal/footprint.md`.

use std::ops::RangeInclusive;

use bytes::BytesMut;

const BUFFER_LEN: usize = 1452;

/// quinn bounds its memory by the packets' lengths, so a short packet must not hold a whole buffer.
const POOLED_LENS: RangeInclusive<usize> = 1024..=BUFFER_LEN;

/// The buffers that fit the processor's first cache. More packets should be read before the next batch.
const CACHED_BUFFER_COUNT: usize = 24;

/// Those, and the longest batch that receive offload produces.
const MAX_BUFFER_COUNT: usize = CACHED_BUFFER_COUNT + 64;

#[derive(Default)]
pub(crate) struct PacketPool {
    /// Each shares its allocation with the last packet that was split from it.
    buffers: Vec<BytesMut>,
    next_index: usize,
}

impl PacketPool {
    /// Starts again at the first buffer. Call it when most packets have been read.
    pub(crate) fn rewind(&mut self) {
        self.next_index = 0;
    }

    /// Returns whether the packets should be read now, so that their buffers are reused while cached.
    pub(crate) fn is_read_due(&self) -> bool {
        self.next_index >= CACHED_BUFFER_COUNT
    }

    pub(crate) fn copy_packet(&mut self, packet: &[u8]) -> BytesMut {
        if !POOLED_LENS.contains(&packet.len()) || self.next_index == MAX_BUFFER_COUNT {
            return packet.into();
        }
        if self.next_index == self.buffers.len() {
            self.buffers.push(BytesMut::new());
        }
        let buffer = &mut self.buffers[self.next_index];
        self.next_index += 1;
        if !buffer.try_reclaim(BUFFER_LEN) {
            *buffer = BytesMut::with_capacity(BUFFER_LEN);
        }
        buffer.extend_from_slice(packet);
        buffer.split()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffer_is_reused_only_after_its_packet_is_dropped() {
        let mut pool = PacketPool::default();
        let held = pool.copy_packet(&[1; 1400]);
        let dropped_address = pool.copy_packet(&[2; 1400]).as_ptr();
        pool.rewind();
        let packets = [3, 4].map(|byte| pool.copy_packet(&[byte; 1200]));
        assert_eq!(held, &[1; 1400][..]);
        assert_eq!(packets, [&[3; 1200][..], &[4; 1200]]);
        assert_eq!(packets[1].as_ptr(), dropped_address);
    }
}
