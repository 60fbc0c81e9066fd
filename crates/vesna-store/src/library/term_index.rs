//! An inverted index from terms to files.
//!
//! File identifiers only grow, so appending keeps each list sorted. A removed file stays in the
//! lists until they are renumbered, and the caller skips it.

mod postings;

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::ops::Range;

use smallvec::SmallVec;
use vesna_proto::Term;

use self::postings::{Cursor, Postings};

/// A file's position in the file table.
pub(crate) type FileId = u32;

/// Growing one hash table of all terms would block its readers for 100 ms at a million files.
pub(crate) const SHARD_COUNT: usize = 64;

/// The parts of the terms that [`TermIndex::retain_in_part`] rewrites one at a time.
pub(crate) const PART_COUNT: usize = 16 * SHARD_COUNT;

#[derive(Clone)]
pub(crate) struct TermIndex {
    shards: Vec<Shard>,
}

impl Default for TermIndex {
    fn default() -> Self {
        Self { shards: vec![Shard::default(); SHARD_COUNT] }
    }
}

/// The terms of a part of the index, each with its files.
#[derive(Clone, Default)]
pub(crate) struct Shard {
    /// Most terms belong to one file, and take a fifth of the memory here.
    singles: HashMap<Term, FileId>,
    lists: HashMap<Term, Postings>,
}

impl Shard {
    /// Replaces each file of the selected terms by the result of `map_id`, or removes it.
    fn renumber_terms(
        &mut self,
        is_selected: impl Fn(&Term) -> bool,
        mut map_id: impl FnMut(FileId) -> Option<FileId>,
    ) {
        self.singles.retain(|term, id| {
            !is_selected(term) || map_id(*id).map(|new_id| *id = new_id).is_some()
        });
        self.lists.retain(|term, ids| {
            if is_selected(term) {
                *ids = ids.iter().filter_map(&mut map_id).collect();
            }
            !ids.is_empty()
        });
    }

    fn iter_pairs(&self) -> impl Iterator<Item = (Term, FileId)> + Clone {
        let pairs = self.lists.iter().flat_map(|(&term, ids)| ids.iter().map(move |id| (term, id)));
        pairs.chain(self.singles.iter().map(|(&term, &id)| (term, id)))
    }
}

/// The terms of all files, which are far faster to collect from an index than to derive.
pub(crate) struct FileTerms {
    /// Where the terms of each file start, and where those of the last one end.
    offsets: Vec<usize>,
    terms: Vec<NonZeroU32>,
}

impl FileTerms {
    /// Collects the terms of the first `file_count` files from all `shards` of an index.
    pub(crate) fn from_shards(shards: &[Shard], file_count: usize) -> Self {
        let pairs = shards.iter().flat_map(Shard::iter_pairs).map(|(term, id)| (term, id as usize));
        let pairs = pairs.filter(|&(_, id)| id < file_count);
        let mut offsets = vec![0; file_count + 1];
        pairs.clone().for_each(|(_, id)| offsets[id] += 1);
        let mut end = 0;
        for offset in &mut offsets {
            end += *offset;
            *offset = end;
        }
        let mut terms = vec![NonZeroU32::MIN; end];
        for (term, id) in pairs {
            offsets[id] -= 1;
            terms[offsets[id]] = term.0;
        }
        Self { offsets, terms }
    }

    pub(crate) fn get(&self, id: FileId) -> Option<&[NonZeroU32]> {
        let end = *self.offsets.get(id as usize + 1)?;
        Some(&self.terms[self.offsets[id as usize]..end])
    }
}

fn get_shard_index(term: Term) -> usize {
    term.0.get() as usize % SHARD_COUNT
}

impl TermIndex {
    /// Adds the distinct `terms` of the file `id`, which is greater than every earlier one.
    pub(crate) fn insert(&mut self, id: FileId, terms: impl IntoIterator<Item = Term>) {
        for term in terms {
            let Shard { singles, lists } = &mut self.shards[get_shard_index(term)];
            if let Some(ids) = lists.get_mut(&term) {
                ids.push(id);
            } else if let Some(first_id) = singles.insert(term, id) {
                singles.remove(&term);
                lists.insert(term, Postings::from_iter([first_id, id]));
            }
        }
    }

    pub(crate) fn get_shard(&self, index: usize) -> &Shard {
        &self.shards[index]
    }

    fn create_cursor(&self, term: Term) -> Option<Cursor<'_>> {
        let Shard { singles, lists } = &self.shards[get_shard_index(term)];
        let cursor = lists.get(&term).map(Postings::iter);
        cursor.or_else(|| singles.get(&term).copied().map(Cursor::from_single))
    }

    pub(crate) fn contains(&self, term: Term, id: FileId) -> bool {
        self.create_cursor(term).is_some_and(|mut cursor| cursor.skip_to(id) == Some(id))
    }

    /// Replaces each identifier by its element of `new_ids`, which preserves their order.
    pub(crate) fn renumber(&mut self, new_ids: &[Option<FileId>]) {
        for shard in &mut self.shards {
            shard.renumber_terms(|_| true, |id| new_ids[id as usize]);
        }
    }

    /// Keeps only the files that are `is_present` in the part at `index`, of [`PART_COUNT`].
    pub(crate) fn retain_in_part(
        &mut self,
        index: usize,
        mut is_present: impl FnMut(FileId) -> bool,
    ) {
        let is_selected = |term: &Term| term.0.get() as usize % PART_COUNT == index;
        self.shards[index % SHARD_COUNT]
            .renumber_terms(is_selected, |id| is_present(id).then_some(id));
    }

    /// Returns the files below `end_id` that have all of `terms`, from a position that `seed` selects.
    pub(crate) fn find_files(
        &self,
        terms: &[Term],
        end_id: FileId,
        seed: u64,
    ) -> impl Iterator<Item = FileId> + use<'_> {
        let start_id = (seed % u64::from(end_id.max(1))) as FileId;
        self.intersect(terms, start_id..end_id).chain(self.intersect(terms, 0..start_id))
    }

    /// Returns, in order, the files in `range` that have all of `terms`; none if `terms` is empty.
    ///
    /// The lists alternately skip to each other's next file, so the time to exhaust the iterator
    /// is bounded by the length of the shortest.
    fn intersect(
        &self,
        terms: &[Term],
        range: Range<FileId>,
    ) -> impl Iterator<Item = FileId> + use<'_> {
        let lists = terms.iter().map(|&term| self.create_cursor(term));
        let mut lists: SmallVec<[Cursor<'_>; 8]> = lists.collect::<Option<_>>().unwrap_or_default();
        lists.sort_unstable_by_key(Cursor::get_encoded_len);
        let mut candidate = range.start;
        std::iter::from_fn(move || {
            let mut agreeing_count = 0;
            while agreeing_count < lists.len().max(1) {
                let next = lists.get_mut(agreeing_count)?.skip_to(candidate)?;
                if next >= range.end {
                    return None;
                }
                let is_agreeing = agreeing_count == 0 || next == candidate;
                agreeing_count = if is_agreeing { agreeing_count + 1 } else { 0 };
                candidate = next;
            }
            candidate += 1;
            Some(candidate - 1)
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn list_terms(mask: u8) -> Vec<Term> {
        (1..=8)
            .filter(|bit| mask >> (bit - 1) & 1 == 1)
            .map(|bit| Term(bit.try_into().unwrap()))
            .collect()
    }

    proptest! {
        #[test]
        fn intersection_and_inversion_equal_a_linear_scan(
            files in prop::collection::vec(any::<u8>(), 0..300),
            query: u8,
            start in 0u32..100,
            end in 0u32..320,
        ) {
            let mut index = TermIndex::default();
            for (id, &mask) in (0..).zip(&files) {
                index.insert(id, list_terms(mask));
            }
            let is_match = |id: &u32| files.get(*id as usize).is_some_and(|mask| mask & query == query);
            let expected: Vec<u32> = (start..end).filter(is_match).filter(|_| query != 0).collect();
            let found: Vec<u32> = index.intersect(&list_terms(query), start..end).collect();
            prop_assert_eq!(found, expected);

            let file_terms = FileTerms::from_shards(&index.shards, files.len());
            for (id, &mask) in (0..).zip(&files) {
                let mut terms: Vec<Term> = file_terms.get(id).unwrap().iter().copied().map(Term).collect();
                terms.sort();
                prop_assert_eq!(terms, list_terms(mask));
            }
        }
    }
}
