//! A sorted list of file identifiers, in 1 to 3 bytes for each.
//!
//! A block of [`BLOCK_LEN`] bytes has its first identifier in 4 bytes, the differences to the next
//! ones in LEB128, and zeros as padding. So a search skips whole blocks without decoding them.

use smallvec::SmallVec;

use super::FileId;

const BLOCK_LEN: usize = 64;

#[derive(Clone, Default)]
pub(super) struct Postings {
    bytes: SmallVec<[u8; 16]>,
    last_id: FileId,
}

impl Postings {
    /// Appends `id`, which is greater than every earlier one.
    pub(super) fn push(&mut self, id: FileId) {
        let mut delta = id - std::mem::replace(&mut self.last_id, id);
        let (len, delta_len) = (self.bytes.len(), (delta | 1).ilog2() as usize / 7 + 1);
        let block_end = len.next_multiple_of(BLOCK_LEN);
        let is_new_block = len + delta_len > block_end;
        let new_len = if is_new_block { block_end + size_of::<FileId>() } else { len + delta_len };
        // Doubling would leave a third of the memory unused.
        if new_len > self.bytes.capacity() {
            self.bytes.reserve_exact((new_len + len / 8).next_multiple_of(16) - len);
        }
        if is_new_block {
            self.bytes.resize(block_end, 0);
            return self.bytes.extend_from_slice(&id.to_le_bytes());
        }
        while delta >= 0x80 {
            self.bytes.push(delta as u8 | 0x80);
            delta >>= 7;
        }
        self.bytes.push(delta as u8);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub(super) fn iter(&self) -> Cursor<'_> {
        Cursor { bytes: &self.bytes, offset: 0, id: None }
    }
}

impl FromIterator<FileId> for Postings {
    fn from_iter<T: IntoIterator<Item = FileId>>(ids: T) -> Self {
        let mut postings = Self::default();
        ids.into_iter().for_each(|id| postings.push(id));
        postings
    }
}

/// A position in [`Postings`].
#[derive(Clone)]
pub(super) struct Cursor<'a> {
    bytes: &'a [u8],
    /// The offset of the identifier after `id`.
    offset: usize,
    id: Option<FileId>,
}

impl Cursor<'_> {
    /// Returns a cursor for which [`Self::skip_to`] finds only `id`.
    pub(super) fn from_single(id: FileId) -> Self {
        Self { bytes: &[], offset: 0, id: Some(id) }
    }

    pub(super) fn get_encoded_len(&self) -> usize {
        self.bytes.len()
    }

    /// Moves to the first identifier from `target` on by exponential search, and returns it.
    pub(super) fn skip_to(&mut self, target: FileId) -> Option<FileId> {
        if self.id >= Some(target) {
            return self.id;
        }
        let (mut block_index, mut step) = (self.offset / BLOCK_LEN, 1);
        while step > 0 {
            if self.read_first_id(block_index + step).is_some_and(|id| id <= target) {
                block_index += step;
                step *= 2;
            } else {
                step /= 2;
            }
        }
        self.offset = self.offset.max(block_index * BLOCK_LEN);
        self.find(|&id| id >= target)
    }

    fn read_first_id(&self, block_index: usize) -> Option<FileId> {
        Some(FileId::from_le_bytes(*self.bytes.get(block_index * BLOCK_LEN..)?.first_chunk()?))
    }
}

impl Iterator for Cursor<'_> {
    type Item = FileId;

    fn next(&mut self) -> Option<FileId> {
        if *self.bytes.get(self.offset)? == 0 || self.offset.is_multiple_of(BLOCK_LEN) {
            let block_index = self.offset.div_ceil(BLOCK_LEN);
            self.offset = block_index * BLOCK_LEN + size_of::<FileId>();
            self.id = self.read_first_id(block_index);
            return self.id;
        }
        let (mut id, mut shift) = (self.id?, 0);
        loop {
            let byte = self.bytes[self.offset];
            self.offset += 1;
            id += FileId::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                self.id = Some(id);
                return self.id;
            }
            shift += 7;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn generate_ids(max_count: usize) -> impl Strategy<Value = BTreeSet<FileId>> {
        let id = (any::<FileId>(), 0..32u32).prop_map(|(id, shift)| id >> shift);
        prop::collection::btree_set(id, 0..max_count)
    }

    proptest! {
        #[test]
        fn cursor_equals_a_sorted_set(ids in generate_ids(2000), targets in generate_ids(100)) {
            let postings = Postings::from_iter(ids.iter().copied());
            prop_assert!(postings.iter().eq(ids.iter().copied()));
            let mut cursor = postings.iter();
            for target in targets {
                prop_assert_eq!(cursor.skip_to(target), ids.range(target..).next().copied());
            }
        }
    }

    #[test]
    fn frequent_term_takes_about_one_byte_for_each_file() {
        let postings = Postings::from_iter((0..100_000).map(|number| number * 100));
        assert!(postings.bytes.capacity() < 120_000, "{}", postings.bytes.capacity());
    }
}
