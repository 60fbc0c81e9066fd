//! The known files that a confirming round asks for again.
//!
//! An end hit does not say whose it is, nor whether the page before it was lost. A *probe* is a known
//! file that the round's filter does not exclude, so a holder sends it like an unknown one. A probe
//! that does not return shows that hits are lost, or that its holder no longer answers.

use std::collections::{BTreeMap, BTreeSet};

use crate::ContentHash;

/// The probes of a round, unless more holders have named a file.
const MIN_PROBE_COUNT: usize = 8;

/// The hits that all holders together send for the probes, if each has all of them.
const MAX_PROBE_HIT_COUNT: usize = 256;

/// The most hits of a sample's file that is a probe. Relays may have dropped many more of a popular one.
const MAX_SAMPLE_HIT_COUNT: usize = 4;

/// The files of a sample whose hits are counted.
const MAX_SAMPLE_FILE_COUNT: usize = 32;

/// The candidates with the lowest hashes, so that a repeated round asks for the same ones.
#[derive(Default)]
pub(super) struct Probes {
    /// The files named by hits with `has_more` or with an omission. Each stands for its holder.
    holder_hashes: BTreeSet<ContentHash>,
    /// The files that were first found on a page.
    page_hashes: BTreeSet<ContentHash>,
    /// The hits for each file that holders of few matches have sent for the sample.
    sample_hit_counts: BTreeMap<ContentHash, usize>,
    /// The files of the fetched lists, each with the key of every list that has it.
    list_keys: BTreeSet<(ContentHash, ContentHash)>,
}

impl Probes {
    pub(super) fn add_holder_file(&mut self, hash: ContentHash) {
        insert_bounded(&mut self.holder_hashes, hash, MAX_PROBE_HIT_COUNT);
    }

    pub(super) fn add_page_file(&mut self, hash: ContentHash) {
        insert_bounded(&mut self.page_hashes, hash, MIN_PROBE_COUNT);
    }

    pub(super) fn add_listed_file(&mut self, hash: ContentHash, list_key: ContentHash) {
        self.list_keys.insert((hash, list_key));
    }

    /// Returns the keys of the lists that have the file `hash`.
    pub(super) fn iter_list_keys(&self, hash: ContentHash) -> impl Iterator<Item = ContentHash> {
        let range = (hash, ContentHash([0; 32]))..=(hash, ContentHash([u8::MAX; 32]));
        self.list_keys.range(range).map(|&(_, list_key)| list_key)
    }

    pub(super) fn add_sample_hit(&mut self, hash: ContentHash) {
        *self.sample_hit_counts.entry(hash).or_default() += 1;
        if self.sample_hit_counts.len() > MAX_SAMPLE_FILE_COUNT {
            self.sample_hit_counts.pop_last();
        }
    }

    /// Returns the probes of a round that `holder_count` holders of many matches answer.
    pub(super) fn select_hashes(&self, holder_count: usize) -> BTreeSet<ContentHash> {
        let max_count = MAX_PROBE_HIT_COUNT.div_ceil(holder_count.max(1));
        let count = self.holder_hashes.len().max(MIN_PROBE_COUNT).min(max_count);
        let page_hashes = self.page_hashes.difference(&self.holder_hashes);
        // A holder that has omitted matches lacks the budget for more probes than its own.
        let sample_hashes = (self.sample_hit_counts.iter())
            .filter(|&(_, &count)| self.holder_hashes.is_empty() && count <= MAX_SAMPLE_HIT_COUNT)
            .map(|(hash, _)| hash);
        let hashes = self.holder_hashes.iter().chain(page_hashes).chain(sample_hashes).take(count);
        hashes.map(|hash| self.iter_list_keys(*hash).next().unwrap_or(*hash)).collect()
    }
}

fn insert_bounded(hashes: &mut BTreeSet<ContentHash>, hash: ContentHash, max_len: usize) {
    hashes.insert(hash);
    if hashes.len() > max_len {
        hashes.pop_last();
    }
}
