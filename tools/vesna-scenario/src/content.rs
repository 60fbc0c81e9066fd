//! The content of a scenario's files.

use std::ops::Range;

use crate::Id;

/// The bytes at the start of each stride of a sparse file that are not zero: one file system block.
pub const EXTENT_LEN: u64 = 4096;

/// The bytes of one file: BLAKE3's extendable output for `file:ID`, with holes if it is sparse.
#[derive(Clone, Debug)]
pub struct Content {
    /// The id of the file.
    pub id: Id,
    /// The length in bytes.
    pub size: u64,
    /// See [`Header::sparse_stride`](crate::Header::sparse_stride).
    pub sparse_stride: Option<u64>,
}

impl Content {
    /// Returns the parts of `range` that are not holes.
    pub fn list_extents(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let (stride, extent_len) = self.get_stride_and_extent_len();
        (range.start / stride..range.end.div_ceil(stride))
            .map(move |index| index * stride)
            .map(move |start| start.max(range.start)..range.end.min(start + extent_len))
            .filter(|extent| !extent.is_empty())
    }

    /// Returns the disk space that the file takes.
    pub fn count_allocated_bytes(&self) -> u64 {
        let (stride, extent_len) = self.get_stride_and_extent_len();
        let last_extent_len = extent_len.min(self.size % stride);
        (self.size / stride * extent_len + last_extent_len).next_multiple_of(EXTENT_LEN)
    }

    /// Fills `buffer` with the bytes from `offset` on.
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) {
        let input = format!("file:{}", self.id);
        let mut reader = blake3::Hasher::new().update(input.as_bytes()).finalize_xof();
        buffer.fill(0);
        for Range { start, end } in self.list_extents(offset..offset + buffer.len() as u64) {
            reader.set_position(start);
            reader.fill(&mut buffer[(start - offset) as usize..(end - offset) as usize]);
        }
    }

    /// Returns the BLAKE3 hash of the file.
    pub fn compute_hash(&self) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new();
        let mut buffer = vec![0; self.size.min(1 << 16) as usize];
        while hasher.count() < self.size {
            let block_len = (self.size - hasher.count()).min(buffer.len() as u64) as usize;
            self.read_at(hasher.count(), &mut buffer[..block_len]);
            hasher.update(&buffer[..block_len]);
        }
        hasher.finalize().into()
    }

    /// A file without holes consists of adjacent extents, whose length suits one write.
    fn get_stride_and_extent_len(&self) -> (u64, u64) {
        self.sparse_stride.map_or((1 << 18, 1 << 18), |stride| (stride, EXTENT_LEN))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_extendable_output(size: u64) -> Vec<u8> {
        let mut bytes = vec![0; size as usize];
        blake3::Hasher::new().update(b"file:12").finalize_xof().fill(&mut bytes);
        bytes
    }

    #[test]
    fn hash_covers_prefix_of_extendable_output() {
        for size in [0, 32, 300_000] {
            let content = Content { id: Id::Number(12), size, sparse_stride: None };
            assert_eq!(blake3::hash(&read_extendable_output(size)), content.compute_hash());
            assert_eq!(content.count_allocated_bytes(), size.next_multiple_of(4096));
        }
    }

    #[test]
    fn sparse_content_is_zero_after_first_block_of_each_stride() {
        let content = Content { id: Id::Number(12), size: 100_000, sparse_stride: Some(12_288) };
        let mut expected = read_extendable_output(content.size);
        expected.chunks_exact_mut(12_288).for_each(|stride| stride[4096..].fill(0));
        assert_eq!(blake3::hash(&expected), content.compute_hash());
        let mut buffer = [1; 9000];
        content.read_at(5000, &mut buffer);
        assert_eq!(buffer, expected[5000..14_000]);
        assert_eq!(content.count_allocated_bytes(), 9 * 4096);
    }
}
