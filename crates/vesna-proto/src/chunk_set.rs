//! A set of chunk indexes.

use std::ops::Range;

/// A set of the chunks of one file, as a bitmap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChunkSet {
    /// A word has 32 bits because LLVM 22 miscompiles, for 32-bit ARM, a 64-bit shift by an amount
    /// that it knows to be 0 or 32.
    words: Vec<u32>,
    chunk_count: u32,
    member_count: u32,
}

impl ChunkSet {
    /// Creates an empty set over the indexes `0..chunk_count`.
    pub fn new(chunk_count: u32) -> Self {
        Self { words: vec![0; chunk_count.div_ceil(32) as usize], chunk_count, member_count: 0 }
    }

    /// Adds `index`, and returns whether it was absent.
    pub fn insert(&mut self, index: u32) -> bool {
        assert!(index < self.chunk_count, "chunk index {index} is out of range");
        let was_absent = !self.contains(index);
        self.words[index as usize / 32] |= 1 << (index % 32);
        self.member_count += u32::from(was_absent);
        was_absent
    }

    /// Removes `index`, if present.
    pub fn remove(&mut self, index: u32) {
        if self.contains(index) {
            self.words[index as usize / 32] &= !(1 << (index % 32));
            self.member_count -= 1;
        }
    }

    /// Returns whether `index` is in the set.
    pub fn contains(&self, index: u32) -> bool {
        self.words.get(index as usize / 32).is_some_and(|word| word >> (index % 32) & 1 == 1)
    }

    /// Returns the number of chunks in the set.
    pub fn len(&self) -> u32 {
        self.member_count
    }

    /// Returns whether the set has no chunk.
    pub fn is_empty(&self) -> bool {
        self.member_count == 0
    }

    /// Returns the number of the file's chunks that are not in the set.
    pub fn count_absent(&self) -> u32 {
        self.chunk_count - self.member_count
    }

    /// Returns the first run of absent indexes at or after `start`, cut to `max_len`.
    pub fn find_absent_run(&self, start: u32, max_len: u32) -> Option<Range<u32>> {
        let first_word = start as usize / 32;
        let open_word =
            first_word + self.words.get(first_word..)?.iter().position(|&word| word != u32::MAX)?;
        let first = (start.max(open_word as u32 * 32)..self.chunk_count)
            .find(|&index| !self.contains(index))?;
        let limit = first.saturating_add(max_len).min(self.chunk_count);
        Some(first..(first..limit).find(|&index| self.contains(index)).unwrap_or(limit))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn absent_run_equals_linear_scan(
            members in prop::collection::vec(prop::bool::weighted(0.97), 1..400),
            start in 0u32..420,
            max_len in 1u32..10,
        ) {
            let chunk_count = members.len() as u32;
            let mut set = ChunkSet::new(chunk_count);
            for index in (0..chunk_count).filter(|&index| members[index as usize]) {
                prop_assert!(set.insert(index));
            }
            let expected: Vec<u32> = (start..chunk_count)
                .skip_while(|&index| members[index as usize])
                .take_while(|&index| !members[index as usize])
                .take(max_len as usize)
                .collect();
            let run: Vec<u32> = set.find_absent_run(start, max_len).into_iter().flatten().collect();
            prop_assert_eq!(run, expected);
        }
    }
}
