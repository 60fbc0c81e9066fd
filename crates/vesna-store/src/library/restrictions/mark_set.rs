//! An ordered set of marks, whose clones share the parts that neither has changed.
//!
//! A withdrawn file has about ten marks, and each scan and each command clones the set.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use super::DecisionId;
use crate::library::fingerprint::Fingerprint;

type Mark = (Fingerprint, DecisionId);

#[derive(Clone, Default)]
pub(super) struct MarkSet {
    /// The sorted marks for each tag and first byte of a keyed hash. No shard is empty.
    shards: BTreeMap<[u8; 2], Arc<Vec<Mark>>>,
}

fn get_shard_key((Fingerprint([tag, first_byte, ..]), _): &Mark) -> [u8; 2] {
    [*tag, *first_byte]
}

impl MarkSet {
    pub(super) fn insert(&mut self, mark: Mark) {
        let shard = self.shards.entry(get_shard_key(&mark)).or_default();
        if let Err(index) = shard.binary_search(&mark) {
            let marks = Arc::make_mut(shard);
            if marks.len() == marks.capacity() {
                marks.reserve_exact(marks.len() / 4 + 1);
            }
            marks.insert(index, mark);
        }
    }

    pub(super) fn remove(&mut self, mark: &Mark) {
        if let Some(shard) = self.shards.get_mut(&get_shard_key(mark))
            && let Ok(index) = shard.binary_search(mark)
        {
            Arc::make_mut(shard).remove(index);
            if shard.is_empty() {
                self.shards.remove(&get_shard_key(mark));
            }
        }
    }

    pub(super) fn contains(&self, mark: &Mark) -> bool {
        self.shards.get(&get_shard_key(mark)).is_some_and(|shard| shard.binary_search(mark).is_ok())
    }

    pub(super) fn len(&self) -> usize {
        self.shards.values().map(|shard| shard.len()).sum()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.shards.is_empty()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Mark> {
        self.shards.values().flat_map(|shard| shard.iter())
    }

    pub(super) fn range(&self, range: RangeInclusive<Mark>) -> impl Iterator<Item = &Mark> {
        let (first, last) = range.into_inner();
        self.shards.range(get_shard_key(&first)..=get_shard_key(&last)).flat_map(
            move |(_, shard)| {
                let marks = &shard[shard.partition_point(|mark| *mark < first)..];
                marks.iter().take_while(move |mark| **mark <= last)
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn generate_mark(seed: u32) -> Mark {
        let bytes = <[u8; 32]>::from(blake3::hash(&seed.to_le_bytes())).map(|byte| byte % 6);
        (Fingerprint(std::array::from_fn(|index| bytes[index.min(2)])), bytes[3].into())
    }

    #[test]
    fn operations_agree_with_a_tree() {
        let (mut marks, mut expected) = (MarkSet::default(), BTreeSet::new());
        for seed in 0..3000 {
            let (added, removed) = (generate_mark(seed), generate_mark(!seed));
            marks.insert(added);
            expected.insert(added);
            assert_eq!(marks.contains(&removed), expected.remove(&removed));
            marks.remove(&removed);
            let range = added.min(removed)..=added.max(removed);
            assert!(marks.range(range.clone()).eq(expected.range(range)), "{seed}");
            assert_eq!(marks.len(), expected.len());
        }
        let clone = marks.clone();
        expected.iter().for_each(|mark| marks.remove(mark));
        assert!(marks.is_empty() && clone.iter().eq(&expected));
    }

    #[test]
    fn change_of_a_clone_copies_one_shard() {
        let mut marks = MarkSet::default();
        (0..1000).for_each(|seed| marks.insert(generate_mark(seed)));
        let mut clone = marks.clone();
        clone.remove(&generate_mark(0));
        assert_eq!(clone.shards.values().filter(|shard| Arc::strong_count(shard) == 1).count(), 1);
    }
}
